//! One call of `register`: reads the codes, saves and reports progress, and runs sessions.

use std::{
    convert::Infallible,
    future::pending,
    time::{Duration, UNIX_EPOCH},
};

use qcf_mail::proof::ProofText;
use qcf_protocol::{Address, registration::DeviceName};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    Attempt, CodeSource, Event, Proof, ProofEmail, RegisterError, RegisterOptions, Registered,
    attempt::round_claim_time,
    is_email_proof_available,
    notice::get_notice_terms,
    session::{Challenges, HEDGE_WIDTH, Session},
    state::{State, wait_until},
    work::WorkSolver,
};
use crate::{
    Profile, ProfileError,
    core::{FreshCheckpoint, MAX_CALL_DURATION, Operation, TimeoutError},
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
    let (start, max_duration) =
        (Instant::now(), options.proof_timeout.saturating_add(MAX_CALL_DURATION));
    let uses_email = matches!(proof, Proof::Email);
    let (attempt, fresh, early_work) = start_attempt(operation, address, uses_email).await?;
    get_notice_terms(&fresh)?;
    if uses_email && !is_email_proof_available(fresh.get_network(), address) {
        return Err(RegisterError::UnlistedDomain(address.get_domain().to_owned()));
    }
    let attempt = prepare_attempt(profile, attempt, &fresh, options).await?;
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
            result = run_sessions(operation, &state, challenges, early_work) => result,
            Err(error) = supervise(operation, &state, options, on_event) => Err(error),
            () = sleep(max_duration.saturating_sub(start.elapsed())) => {
                Err(TimeoutError { timeout: max_duration, ..operation.describe_timeout("key shares") }.into())
            }
        };
        state.send_modify(|state| state.is_finished = true);
        Ok::<_, ProfileError>(result)
    };
    // The last save ends before this call does, so that none follows the deletion of the attempt.
    tokio::try_join!(register, save_changes(profile, &state))?.0
}

/// Gets a fresh checkpoint and creates an attempt at its time.
///
/// The proof of work starts meanwhile, for the claim time that the device's clock predicts. A wrong
/// prediction only wastes that work, and never leaves the device.
async fn start_attempt(
    operation: &Operation,
    address: &Address,
    uses_email: bool,
) -> Result<(Attempt, FreshCheckpoint, WorkSolver), TimeoutError> {
    let (operation, network) = (operation.with_hedge_width(HEDGE_WIDTH), operation.get_network());
    let device_time_ms = UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64);
    let mut attempt =
        Attempt::new(address, round_claim_time(network.get_schedule(), device_time_ms));
    let work = WorkSolver::new(&network, &attempt.claim, attempt.claim.time_s);
    let solve_work = async {
        if !uses_email {
            work.wait_for_solution().await;
        }
        pending::<Infallible>().await
    };
    let fresh = tokio::select! {
        biased;
        fresh = operation.get_fresh_checkpoint() => fresh?,
        never = solve_work => match never {},
    };
    attempt.claim.time_s = round_claim_time(network.get_schedule(), fresh.get_time_ms());
    Ok((attempt, fresh, work))
}

/// Returns the attempt to resume, or else `attempt`, which is on disk before any server hears of
/// it.
async fn prepare_attempt(
    profile: Option<&Profile>,
    mut attempt: Attempt,
    fresh: &FreshCheckpoint,
    options: &RegisterOptions,
) -> Result<Attempt, ProfileError> {
    attempt.device_name = options.device_name.clone().unwrap_or_default();
    let Some(profile) = profile else { return Ok(attempt) };
    if !options.restart
        && let Some(mut stored) = Attempt::load(profile).await?
        && stored.is_resumable(&attempt.claim.address, fresh)
    {
        stored.device_name = options.device_name.clone().unwrap_or(stored.device_name);
        return Ok(stored);
    }
    if options.device_name.is_none() {
        let devices = profile.run_blocking(Profile::list_devices).await?;
        let earlier = devices.iter().find(|device| device.is_this_profile);
        attempt.device_name =
            earlier.and_then(|it| DeviceName::parse(&it.label.name).ok()).unwrap_or_default();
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
    early_work: WorkSolver,
) -> Result<Registered, RegisterError> {
    let mut early_work = Some(early_work);
    for _ in 0..MAX_SESSION_COUNT {
        let session = Session::start(operation, state, challenges, early_work.take());
        if let Some(registered) = session.run().await? {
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
    let (stopwatch, mut changes, mut reported) =
        (operation.start_stopwatch(), state.subscribe(), None);
    loop {
        let progress = changes.borrow_and_update().get_progress();
        if reported.replace(progress.clone()).as_ref() != Some(&progress) {
            on_event(Event::Progress(progress));
        }
        state.borrow().check_viability(operation, stopwatch, options.proof_timeout)?;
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
