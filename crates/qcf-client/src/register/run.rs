//! One call of `register`: reads the codes, saves and reports progress, and runs sessions.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    future::pending,
    time::{Duration, UNIX_EPOCH},
};

use futures::future::OptionFuture;
use qcf_mail::proof::ProofText;
use qcf_protocol::{
    Address,
    registration::{Claim, DeviceName, RevocationList},
    roster::get_fault_limit,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, timeout},
};

use super::{
    Attempt, Code, CodeSource, Event, Proof, ProofEmail, RegisterError, RegisterOptions,
    Registered, SourceError,
    attempt::round_claim_time,
    is_email_proof_available,
    notice::get_notice_terms,
    revocation::{compute_price, obtain_revocations, set_scope},
    session::{Challenges, HEDGE_WIDTH, Session},
    state::State,
    storage::{synchronize_attempt, wait_until_discarded},
    work::WorkSolver,
};
use crate::{
    Profile, ProfileError,
    core::{FreshCheckpoint, MAX_CALL_DURATION, Operation, TimeoutError},
    profile::{Identity, Transaction},
};

/// A session ends early only if the epoch changes or the notice expires.
const MAX_SESSION_COUNT: usize = 8;
/// How often timeouts are checked while nothing happens.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

type CodeBatch = Result<BTreeSet<Code>, SourceError>;

/// Also returns the claim of the finished attempt.
pub(super) async fn run_registration(
    operation: &Operation,
    profile: Option<&Profile>,
    address: &Address,
    proof: Proof<'_>,
    options: &RegisterOptions,
    on_event: impl FnMut(Event) + Send,
) -> Result<(Registered, Claim), RegisterError> {
    let Proof::Challenge(source) = proof else {
        return run_attempt(operation, profile, address, None, options, on_event).await;
    };
    let (sender, receiver) = mpsc::unbounded_channel();
    let mut result = tokio::select! {
        biased;
        Err(error) = read_source(source, operation, profile, sender) => Err(error.into()),
        result = run_attempt(operation, profile, address, Some(receiver), options, on_event) => result,
    };
    if let Err(RegisterError::CodesMissing(progress)) = &mut result {
        progress.source_failure = source.get_poll_failure();
    }
    result
}

/// Reads `source` from the start of the call, and stores each batch, so that an outage loses no code.
async fn read_source(
    source: &mut dyn CodeSource,
    operation: &Operation,
    profile: Option<&Profile>,
    batches: mpsc::UnboundedSender<CodeBatch>,
) -> Result<(), ProfileError> {
    while let Some(batch) = source.read_codes().await.transpose() {
        let (codes, is_failure) = (batch.as_ref().ok().cloned(), batch.is_err());
        // The receiver lives as long as this future.
        let _ = batches.send(batch);
        if let Some((profile, codes)) = profile.zip(codes.filter(|codes| !codes.is_empty())) {
            Attempt::store_codes(profile, operation.get_network(), codes).await?;
        } else if is_failure {
            break;
        }
    }
    Ok(())
}

/// `batches` is `None` for the one-email proof.
async fn run_attempt(
    operation: &Operation,
    profile: Option<&Profile>,
    address: &Address,
    batches: Option<mpsc::UnboundedReceiver<CodeBatch>>,
    options: &RegisterOptions,
    mut on_event: impl FnMut(Event) + Send,
) -> Result<(Registered, Claim), RegisterError> {
    let uses_email = batches.is_none();
    let (mut attempt, fresh, early_work) = start_attempt(operation, address, uses_email).await?;
    get_notice_terms(&fresh)?;
    if uses_email && !is_email_proof_available(fresh.get_network(), address) {
        return Err(RegisterError::UnlistedDomain(address.get_domain().to_owned()));
    }
    let header = fresh.get_mailbox_heads().checkpoint.get_header();
    let (network, revocations) =
        (fresh.get_network(), obtain_revocations(operation, profile, header).await?);
    set_scope(&mut attempt.claim, network, &revocations, options.revoke_others);
    attempt.claim.scope.extended_period = header.get_extended_tables().first().copied();
    let mut attempt = prepare_attempt(profile, attempt, (&fresh, &revocations), options).await?;
    if revocations.is_revocation_pending(network, &attempt.claim) {
        if !options.revoke_others {
            return Err(RegisterError::UnconfirmedRevocation);
        }
        // A full list fails before any mail is sent.
        compute_price(&attempt.claim, network, &revocations)?;
        attempt.delegate_to_new_key();
    }
    if let Some(profile) = profile {
        let claim = attempt.get_device_claim();
        profile.run_blocking(move |it| it.write(|it| it.add_own_claim(&claim))).await?;
    }
    if uses_email {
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

    let state =
        State::new(attempt.clone(), fresh, revocations, operation.start_stopwatch(), uses_email);
    let state = watch::Sender::new(state);
    let read_proof = async {
        match batches {
            Some(batches) => receive_codes(batches, &state).await,
            None => pending().await,
        }
    };
    let claim = attempt.claim.clone();
    let discard =
        OptionFuture::from(profile.map(|profile| wait_until_discarded(profile, &claim, &state)));
    let register = async {
        let result = tokio::select! {
            biased;
            Err(error) = read_proof => Err(error),
            result = run_sessions(operation, &state, challenges, early_work) => result,
            Err(error) = supervise(operation, &state, options, on_event) => Err(error),
            Some(()) = discard => Err(RegisterError::Replaced),
        };
        state.send_modify(|state| {
            // The servers that have refused mail no code unless the next call asks them again. Up to f
            // refusals can all be lies.
            let overloaded_count = state.servers.iter().filter(|it| it.is_overloaded).count();
            let lacks_quorum = matches!(
                result,
                Err(RegisterError::Overloaded { .. } | RegisterError::NoQuorum { .. })
            );
            if lacks_quorum && overloaded_count > get_fault_limit(state.servers.len()) {
                state.edit_attempt().is_challenged = false;
            }
            state.is_finished = true;
        });
        Ok::<_, ProfileError>(result)
    };
    // The last save ends before this call does, so that none follows the deletion of the attempt.
    let save_changes = async {
        match profile {
            Some(profile) => synchronize_attempt(profile, attempt, &state).await,
            None => Ok(true),
        }
    };
    match tokio::try_join!(register, save_changes)? {
        (Err(RegisterError::CodesMissing(_)), false) => Err(RegisterError::Replaced),
        (Err(RegisterError::Superseded), _)
            if find_own_revocation(profile, &state).await?.is_some() =>
        {
            Err(RegisterError::Replaced)
        }
        (Err(RegisterError::CodesMissing(mut progress)), true) => {
            progress.follows_interrupted_revocation =
                find_own_revocation(profile, &state).await?.is_some_and(|has_keys| !has_keys);
            Err(RegisterError::CodesMissing(progress))
        }
        (result, _) => Ok((result?, claim)),
    }
}

/// If another call on `profile` has introduced the current generation of the address, returns whether the
/// profile has its keys.
async fn find_own_revocation(
    profile: Option<&Profile>,
    state: &watch::Sender<State>,
) -> Result<Option<bool>, ProfileError> {
    let generation = {
        let State { revocations, fresh, attempt, .. } = &*state.borrow();
        revocations.get_generation(fresh.get_network(), &attempt.claim.address)
    };
    let Some((profile, generation)) = profile.zip(generation) else { return Ok(None) };
    let read = move |transaction: &Transaction| {
        let identity = transaction.get::<Identity>(&())?;
        let has_keys =
            identity.is_some_and(|it| it.certificate.get_key_generation() == Some(generation));
        Ok(transaction.is_own_generation(generation)?.then_some(has_keys))
    };
    profile.run_blocking(move |it| it.read(read)).await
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
    agreed_state: (&FreshCheckpoint, &RevocationList),
    options: &RegisterOptions,
) -> Result<Attempt, RegisterError> {
    attempt.device_name = options.device_name.clone().unwrap_or_default();
    let Some(profile) = profile else { return Ok(attempt) };
    if options.device_name.is_none() {
        let devices = profile.run_blocking(Profile::list_devices).await?;
        let earlier = devices.iter().find(|device| device.is_this_profile);
        attempt.device_name =
            earlier.and_then(|it| DeviceName::parse(&it.label.name).ok()).unwrap_or_default();
    }
    let address = attempt.claim.address.clone();
    let mut stored = attempt.select_or_insert(profile, agreed_state, options.restart).await?;
    if stored.claim.address != address {
        return Err(RegisterError::OtherAttempt);
    }
    stored.device_name = options.device_name.clone().unwrap_or(stored.device_name);
    Ok(stored)
}

async fn receive_codes(
    mut batches: mpsc::UnboundedReceiver<CodeBatch>,
    state: &watch::Sender<State>,
) -> Result<Infallible, RegisterError> {
    while let Some(codes) = batches.recv().await.transpose().map_err(RegisterError::Source)? {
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
        state.send_modify(|state| state.record_checkpoint(fresh, operation.start_stopwatch()));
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
    // The deadline moves with each token, share and first refusal of a server, since a large email takes
    // long on a slow link.
    let (mut progress_time, mut max_answer_count) = (Instant::now(), 0);
    let max_duration = options.proof_timeout.saturating_add(MAX_CALL_DURATION);
    loop {
        let mut progress = changes.borrow_and_update().get_progress();
        let answer_count = progress.token_count
            + progress.valid_share_count
            + state.borrow().emails.count_refusing_servers();
        if answer_count > max_answer_count {
            (progress_time, max_answer_count) = (Instant::now(), answer_count);
        } else if progress_time.elapsed() > max_duration {
            let error = operation.describe_timeout("key shares");
            return Err(TimeoutError { timeout: max_duration, ..error }.into());
        }
        let viability = state.borrow().check_viability(operation, stopwatch, options.proof_timeout);
        if viability.is_ok() {
            progress.awaited_servers = state.borrow().list_awaited_servers(operation).into();
        }
        if reported.replace(progress.clone()).as_ref() != Some(&progress) {
            on_event(Event::Progress(progress));
        }
        viability?;
        let _ = timeout(CHECK_INTERVAL, changes.changed()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::register::attempt::AttemptStatus;
    use crate::tests::{
        simulation::Simulation,
        user::{User, get_ada, get_bob},
    };

    #[tokio::test]
    async fn finished_registration_keeps_the_revoking_attempt_that_has_replaced_its_own() {
        let (simulation, options) = (Simulation::new(4), RegisterOptions::default());
        let user = User::new(&simulation);
        let fresh = user.get_core().start_operation().get_fresh_checkpoint().await.unwrap();
        let time_s = round_claim_time(fresh.get_network().get_schedule(), fresh.get_time_ms());
        let (profile, revocations, mut claims) =
            (user.get_profile(), RevocationList::default(), Vec::new());
        for is_revoking in [false, true] {
            let mut attempt = Attempt::new(&get_ada(), time_s);
            attempt.claim.scope.is_revoking = is_revoking;
            let prepare = prepare_attempt(Some(profile), attempt, (&fresh, &revocations), &options);
            claims.push(prepare.await.unwrap().claim);
        }
        for (claim, is_kept) in claims.into_iter().zip([true, false]) {
            Attempt::delete_finished(profile, claim).await.unwrap();
            assert_eq!(profile.get_unfinished_registration().unwrap().is_some(), is_kept);
        }
    }

    #[tokio::test]
    async fn calls_that_start_together_discard_no_attempt() {
        let (simulation, options) = (Simulation::new(4), RegisterOptions::default());
        for other_address in [get_ada(), get_bob()] {
            for _ in 0..10 {
                let user = User::new(&simulation);
                let fresh = user.get_core().start_operation().get_fresh_checkpoint().await.unwrap();
                let time_s =
                    round_claim_time(fresh.get_network().get_schedule(), fresh.get_time_ms());
                let (profile, revocations) = (user.get_profile(), RevocationList::default());
                let prepare = |address| {
                    prepare_attempt(
                        Some(profile),
                        Attempt::new(&address, time_s),
                        (&fresh, &revocations),
                        &options,
                    )
                };
                let (first, second) =
                    tokio::try_join!(prepare(get_ada()), prepare(other_address.clone())).unwrap();
                for claim in [first.claim.clone(), second.claim.clone()] {
                    let status = Attempt::get_status(profile, claim).await.unwrap();
                    assert_eq!(status, AttemptStatus::Unfinished);
                }
                assert_eq!(first.claim == second.claim, other_address == get_ada());
            }
        }
    }
}
