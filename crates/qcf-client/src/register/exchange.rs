//! The calls to one server: its challenge, its token and its shares.

use std::{future::pending, pin::pin, sync::Arc};

use qcf_crypto::multisig;
use qcf_protocol::{
    Request, Response, ServerIndex,
    registration::{
        Refusal, RegistrationRequest, RegistrationResponse, ShareRequest, Step, WORK_LIFETIME_S,
        to_seconds,
    },
    roster::get_quorum,
};
use tokio::{
    sync::{mpsc::UnboundedSender, watch},
    time::sleep,
};

use super::{
    session::{Challenges, Session},
    shares::SharePage,
    state::{Evidence, State, Status, wait_until},
    window::Permits,
    work::WorkSolver,
};
use crate::{
    core::{Fault, RoundTrips},
    transport::ErrorKind,
};

/// How long a resumed registration reads its source before it asks for a missing code again.
const RESEND_DELAY: RoundTrips = RoundTrips(10);
/// Dead servers are called for as long as the user waits for mail.
pub(super) const RETRY_BACKOFF: [RoundTrips; 2] = [RoundTrips(2), RoundTrips(50)];
/// A repeat costs an overloaded server CPU time, and its backlog takes seconds to change.
const OVERLOAD_BACKOFF: [RoundTrips; 2] = [RoundTrips(40), RoundTrips(160)];
/// A call gives up its permits after this long without link time, so a silent server holds up no other.
const PERMIT_TIMEOUT: RoundTrips = RoundTrips(5);
/// Each timeout of a server doubles the next one this often, to 96 s. A repeat is no faster at a slow server.
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 4;
/// How often a server is shown an email again after its DNS lookup has failed.
const MAX_DNS_RETRY_COUNT: usize = 4;

impl Session<'_> {
    /// Passes on the token and then the sealed shares of the server at `index` for each of `pages`, all
    /// unverified. A server that lags skips the pages that a quorum has answered.
    pub async fn run_exchange(
        &self,
        index: ServerIndex,
        tokens: &UnboundedSender<(ServerIndex, multisig::Signature)>,
        mut pages: watch::Receiver<SharePage>,
    ) {
        let stored_token = self.state.borrow().attempt.responses.tokens.get(&index).copied();
        let token = match stored_token {
            Some(token) => Some(token),
            None => self.obtain_token(index).await,
        };
        let Some(token) = token else { return };
        self.state.send_modify(|state| {
            state.edit_attempt().responses.tokens.insert(index, token);
            let server = &mut state.servers[usize::from(index)];
            (server.has_token, server.status) = (true, Status::Answered);
        });
        // A receiver is dropped only with the session.
        let _ = tokens.send((index, token));

        wait_until(self.state, |state| state.attempt.notice.is_some()).await;
        let Some(notice) = self.state.borrow().attempt.notice.clone() else { return };
        let (sealing_key, signature) = self.signed_sealing_key;
        loop {
            let SharePage { history, answers } = pages.borrow_and_update().clone();
            let request =
                ShareRequest { token, notice: notice.clone(), sealing_key, signature, history };
            match self.call_until_answered(index, Step::CollectShares(Box::new(request))).await {
                RegistrationResponse::Shares(sealed) => drop(answers.send((index, sealed))),
                response => return self.record_failure(index, &response),
            }
            let Ok(()) = pages.changed().await else { return };
        }
    }

    /// Calls once. Returns `None` unless the server answers, in time, in a way that a retry would
    /// not change.
    pub async fn call_once(
        &self,
        index: ServerIndex,
        step: Step,
        permits: Permits<'_>,
    ) -> Option<RegistrationResponse> {
        let (is_poll, start) = (step.is_poll(), self.start_call_stopwatch(&step));
        let request = RegistrationRequest {
            epoch: self.network.get_config().epoch,
            claim: self.claim.clone(),
            delegation: match step {
                Step::CollectShares(_) => None,
                _ => self.state.borrow().delegation.clone(),
            },
            step,
        };
        let request = Request::Registration(Box::new(request));
        let operation = self.operation;
        let mut call = pin!(operation.call(index, &request));
        let get_timeout = || operation.get_timeout() / 2;
        let release_permits = async {
            let get_delay = || operation.get_delay(PERMIT_TIMEOUT);
            let stopwatch = operation.start_stopwatch();
            operation.run_with_timeout(stopwatch, get_delay, pending::<()>()).await;
            // A lost segment stops a download for longer than that, and the next poll would get a copy.
            let _permits = (is_poll && self.was_link_busy(stopwatch)).then_some(permits);
            pending().await
        };
        let mut result = tokio::select! {
            biased;
            result = self.run_with_timeout(start, is_poll, get_timeout, &mut call) => result,
            result = release_permits => result,
        };
        if result.is_none() {
            // The rest of a doubled timeout passes without the permits.
            let timeout_count = self.state.borrow().servers[usize::from(index)].timeout_count;
            let factor = (1 << timeout_count.min(MAX_TIMEOUT_DOUBLING_COUNT)) - 1;
            let get_rest = || factor * get_timeout();
            result = operation.run_with_timeout(operation.start_stopwatch(), get_rest, call).await;
            self.edit_server(index, |server| server.timeout_count += u32::from(result.is_none()));
        }
        self.record_availability(index, result.as_ref());
        match result? {
            Ok(Response::Registration(RegistrationResponse::Refused(
                Refusal::OutdatedEpoch | Refusal::OtherGeneration,
            ))) => {
                self.later_epoch_servers.send_if_modified(|servers| servers.insert(index));
                None
            }
            // After `NoticeExpired` from an honest server, a fresh checkpoint soon ends this session.
            Ok(Response::Registration(RegistrationResponse::Refused(
                Refusal::FutureTime | Refusal::NoticeExpired | Refusal::Overloaded,
            ))) => None,
            Ok(Response::Registration(response)) => Some(response),
            _ => None,
        }
    }

    /// Records what the `result` of an attempt says about the server at `index`. `None` is a timeout.
    fn record_availability(&self, index: ServerIndex, result: Option<&Result<Response, Fault>>) {
        let has_error =
            |kind| matches!(result, Some(Err(Fault::Transport(error))) if error.kind == kind);
        let is_down = has_error(ErrorKind::QuorumUnreachable);
        let is_unreachable = is_down || has_error(ErrorKind::ServerUnreachable);
        let is_overloaded = matches!(
            result,
            Some(Ok(Response::Registration(RegistrationResponse::Refused(Refusal::Overloaded))))
        );
        self.state.send_if_modified(|state| {
            let server = &mut state.servers[usize::from(index)];
            let previous = (server.is_down, server.is_unreachable, server.is_overloaded);
            let current = (is_down, is_unreachable, is_overloaded);
            (server.is_down, server.is_unreachable, server.is_overloaded) = current;
            previous != current
        });
    }

    /// Shows the server each code or email that arrives, until it accepts one or fails.
    async fn obtain_token(&self, index: ServerIndex) -> Option<multisig::Signature> {
        let mut needs_challenge = self.challenges != Challenges::None;
        let mut dns_retry_count = 0;
        loop {
            let evidence = self.wait_for_proof(index, &mut needs_challenge).await;
            let Some(response) = self.redeem_proof(index, &evidence).await else { continue };
            match (response, evidence) {
                (RegistrationResponse::Token(token), evidence) => {
                    if let Evidence::Email(email) = evidence {
                        self.state
                            .send_modify(|state| state.emails.record_acceptance(&email, index));
                    }
                    return Some(token);
                }
                // Anyone can mail a false code, so this is not the server's fault.
                (RegistrationResponse::Refused(Refusal::WrongCode), Evidence::Codes(codes)) => {
                    self.state.send_modify(|state| state.record_refused_codes(index, &codes));
                }
                (RegistrationResponse::Refused(Refusal::Email(reason)), Evidence::Email(email))
                    if reason.is_temporary() && dns_retry_count < MAX_DNS_RETRY_COUNT =>
                {
                    dns_retry_count += 1;
                    self.state.send_modify(|it| it.emails.record_retryable_refusal(&email, index));
                    sleep(self.operation.get_delay(RESEND_DELAY)).await;
                }
                (RegistrationResponse::Refused(Refusal::Email(reason)), Evidence::Email(email)) => {
                    self.state.send_modify(|state| {
                        if state.emails.record_refusal(&email, index, reason) {
                            state.edit_attempt().responses.emails.remove(&*email);
                        }
                    });
                }
                (response, _) => {
                    self.record_failure(index, &response);
                    return None;
                }
            }
        }
    }

    /// Returns `None` if `evidence` is an email that has stopped being the best one for this server.
    async fn redeem_proof(
        &self,
        index: ServerIndex,
        evidence: &Evidence,
    ) -> Option<RegistrationResponse> {
        let email = match evidence {
            Evidence::Codes(codes) => {
                return Some(
                    self.call_until_answered(index, Step::RedeemCode(codes.clone())).await,
                );
            }
            Evidence::Email(email) => email,
        };
        let is_replaced = |state: &State| {
            state.emails.select_candidate(index).is_none_or(|it| !Arc::ptr_eq(&it.bytes, email))
        };
        tokio::select! {
            biased;
            () = wait_until(self.state, is_replaced) => None,
            response = self.call_until_answered(index, Step::RedeemEmail(email.to_vec())) => Some(response),
        }
    }

    /// Returns the next proof. Asks for the challenge mail meanwhile, once, if
    /// `needs_challenge`.
    async fn wait_for_proof(&self, index: ServerIndex, needs_challenge: &mut bool) -> Evidence {
        let receive_proof = async {
            loop {
                wait_until(self.state, |state| state.has_proof(index)).await;
                if let Some(evidence) = self.state.borrow().get_next_proof(index) {
                    return evidence;
                }
            }
        };
        let prompt_server = async {
            if *needs_challenge {
                self.request_challenge(index).await;
                *needs_challenge = false;
            } else {
                self.edit_server(index, |server| server.status = Status::AwaitingProof);
            }
            pending().await
        };
        // The mail may arrive before the answer, which a slow server can withhold.
        tokio::select! {
            biased;
            evidence = receive_proof => evidence,
            evidence = prompt_server => evidence,
        }
    }

    async fn request_challenge(&self, index: ServerIndex) {
        self.edit_server(index, |server| server.status = Status::Preparing);
        if self.challenges == Challenges::IfMissing {
            sleep(self.operation.get_delay(RESEND_DELAY)).await;
        }
        let Some(response) = self.submit_work(index).await else { return };
        match response {
            RegistrationResponse::Accepted => self.state.send_modify(|state| {
                let server = &mut state.servers[usize::from(index)];
                (server.status, server.is_challenged) = (Status::AwaitingProof, true);
                if state.attempt.codes.is_empty() {
                    state.edit_attempt().codes.entry(index).or_default();
                }
                let challenged_count =
                    state.servers.iter().filter(|server| server.is_challenged).count();
                if !state.attempt.is_challenged
                    && challenged_count >= get_quorum(state.servers.len())
                {
                    state.edit_attempt().is_challenged = true;
                }
            }),
            response => self.record_failure(index, &response),
        }
    }

    /// Repeats the work if it has expired when the server at `index` sees it, as after that server's
    /// outage or the device's sleep. Returns `None` only while the runtime shuts down.
    async fn submit_work(&self, index: ServerIndex) -> Option<RegistrationResponse> {
        let get_time_s = |state: &State| to_seconds(state.fresh.get_time_ms());
        loop {
            let solver = self.work.lock().clone();
            let work = solver.wait_for_solution().await?;
            let response = self.call_until_answered(index, Step::Challenge(work)).await;
            if response != RegistrationResponse::Refused(Refusal::InvalidWork) {
                return Some(response);
            }
            // Until a checkpoint confirms the expiry the server counts as silent, so a liar causes no work.
            let stopwatch = self.operation.start_stopwatch();
            self.edit_server(index, |server| server.status = Status::Calling(stopwatch));
            let expiry_s = work.time_s.saturating_add(WORK_LIFETIME_S);
            wait_until(self.state, |state| get_time_s(state) > expiry_s).await;
            self.edit_server(index, |server| server.status = Status::Preparing);
            let time_s = get_time_s(&self.state.borrow());
            let mut current_solver = self.work.lock();
            if Arc::ptr_eq(&current_solver, &solver) {
                *current_solver =
                    Arc::new(WorkSolver::new(&self.network, &self.proof_claim, time_s));
            }
        }
    }

    /// Retries without limit. The supervisor ends the registration if too many servers stay silent.
    async fn call_until_answered(&self, index: ServerIndex, step: Step) -> RegistrationResponse {
        self.edit_server(index, |it| (it.status, it.failed_attempt_count) = (Status::Preparing, 0));
        let mut permits = self.acquire_permits(index, &step).await;
        let stopwatch = self.start_call_stopwatch(&step);
        self.edit_server(index, |server| server.status = Status::Calling(stopwatch));
        let mut backoffs =
            [RETRY_BACKOFF, OVERLOAD_BACKOFF].map(|it| self.operation.create_backoff(it));
        loop {
            if let Some(response) = self.call_once(index, step.clone(), permits).await {
                self.edit_server(index, |server| server.status = Status::Answered);
                return response;
            }
            self.edit_server(index, |server| server.failed_attempt_count += 1);
            let is_overloaded = self.state.borrow().servers[usize::from(index)].is_overloaded;
            let delay = backoffs[usize::from(is_overloaded)].draw_delay(&mut rand::rng());
            sleep(delay).await;
            permits = self.acquire_permits(index, &step).await;
        }
    }

    /// Records a refusal, or an answer to another kind of step.
    fn record_failure(&self, index: ServerIndex, response: &RegistrationResponse) {
        match *response {
            RegistrationResponse::Refused(refusal) => {
                self.edit_server(index, |server| server.status = Status::Refused(refusal))
            }
            _ => self.reject_server(index),
        }
    }
}
