//! One call of `register`: reads the codes, saves and reports progress, and runs sessions.

use std::{convert::Infallible, future::pending, time::Duration};

use qcf_mail::proof::ProofText;
use qcf_protocol::Address;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    Attempt, CodeSource, Event, Proof, ProofEmail, RegisterError, RegisterOptions, Registered,
    is_email_proof_available,
    session::{Challenges, Session},
    state::{State, wait_until},
};
use crate::{
    Profile, ProfileError,
    core::{FreshCheckpoint, Operation},
};

/// A session ends early only if the epoch changes or the notice expires.
const MAX_SESSION_COUNT: usize = 8;
/// How often timeouts are checked while nothing happens.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn run_registration(
    operation: &Operation,
    profile: Option<&Profile>,
    address: &Address,
    proof: Proof<'_>,
    options: &RegisterOptions,
    mut on_event: impl FnMut(Event) + Send,
) -> Result<Registered, RegisterError> {
    let fresh = operation.get_fresh_checkpoint().await?;
    let uses_email = matches!(proof, Proof::Email);
    if uses_email && !is_email_proof_available(fresh.get_network(), address) {
        return Err(RegisterError::UnlistedDomain(address.get_domain().to_owned()));
    }
    let attempt = prepare_attempt(profile, address, &fresh, options).await?;
    if uses_email {
        let network = fresh.get_network();
        on_event(Event::SendEmail(ProofEmail {
            recipients: network.get_config().parameters.intake_addresses.clone(),
            text: ProofText { digest: attempt.claim.compute_digest(network).0 },
        }));
    }
    let challenges = match (uses_email, attempt.is_challenged, options.resend) {
        (true, ..) | (_, true, false) => Challenges::None,
        (_, true, true) => Challenges::IfMissing,
        (_, false, _) => Challenges::All,
    };

    let state = watch::Sender::new(State::new(attempt, fresh, uses_email));
    let read_proof = async {
        match proof {
            Proof::Challenge(source) => read_codes(source, &state).await,
            Proof::Email => pending().await,
        }
    };
    let register = async {
        let result = tokio::select! {
            biased;
            Err(error) = read_proof => Err(error),
            result = run_sessions(operation, &state, challenges) => result,
            Err(error) = supervise(operation, &state, options, on_event) => Err(error),
        };
        state.send_modify(|state| state.is_finished = true);
        Ok::<_, ProfileError>(result)
    };
    // The last save ends before this call does, so that none follows the deletion of the attempt.
    tokio::try_join!(register, save_changes(profile, &state))?.0
}

/// Returns the attempt to resume, or a new one that is on disk before any server hears of it.
async fn prepare_attempt(
    profile: Option<&Profile>,
    address: &Address,
    fresh: &FreshCheckpoint,
    options: &RegisterOptions,
) -> Result<Attempt, ProfileError> {
    let attempt = Attempt::new(address, fresh);
    let Some(profile) = profile else { return Ok(attempt) };
    if !options.restart
        && let Some(stored) = Attempt::load(profile).await?
        && stored.is_resumable(address, fresh)
    {
        return Ok(stored);
    }
    let device_key = attempt.claim.device_key;
    profile.run_blocking(move |profile| profile.add_device_key(device_key)).await?;
    attempt.clone().save(profile).await?;
    Ok(attempt)
}

async fn read_codes(
    source: &mut dyn CodeSource,
    state: &watch::Sender<State>,
) -> Result<Infallible, RegisterError> {
    while let Some(codes) = source.read_codes().await.map_err(RegisterError::Source)? {
        state.send_modify(|state| state.add_codes(codes));
    }
    state.send_modify(|state| state.is_source_exhausted = true);
    pending().await
}

async fn run_sessions(
    operation: &Operation,
    state: &watch::Sender<State>,
    mut challenges: Challenges,
) -> Result<Registered, RegisterError> {
    for _ in 0..MAX_SESSION_COUNT {
        if let Some(registered) = Session::start(operation, state, challenges).run().await? {
            return Ok(registered);
        }
        let fresh = operation.get_fresh_checkpoint().await?;
        state.send_modify(|state| state.fresh = fresh);
        // A new roster may have servers that have mailed no code.
        if !state.borrow().uses_email {
            challenges = Challenges::IfMissing;
        }
    }
    Err(RegisterError::Outdated(MAX_SESSION_COUNT))
}

async fn supervise(
    operation: &Operation,
    state: &watch::Sender<State>,
    options: &RegisterOptions,
    mut on_event: impl FnMut(Event),
) -> Result<Infallible, RegisterError> {
    let (start, mut changes, mut reported) = (Instant::now(), state.subscribe(), None);
    loop {
        let progress = changes.borrow_and_update().get_progress();
        if reported.replace(progress.clone()).as_ref() != Some(&progress) {
            on_event(Event::Progress(progress));
        }
        state.borrow().check_viability(
            operation.get_timing(),
            start.elapsed(),
            options.proof_timeout,
        )?;
        let _ = timeout(CHECK_INTERVAL, changes.changed()).await;
    }
}

/// Saves the attempt whenever it has changed, until the registration is finished.
async fn save_changes(
    profile: Option<&Profile>,
    state: &watch::Sender<State>,
) -> Result<(), ProfileError> {
    let Some(profile) = profile else { return Ok(()) };
    loop {
        wait_until(state, |state| state.is_unsaved || state.is_finished).await;
        if !state.borrow().is_unsaved {
            return Ok(());
        }
        state.send_modify(|state| state.is_unsaved = false);
        let attempt = state.borrow().attempt.clone();
        attempt.save(profile).await?;
    }
}
