//! The rule that ends a registration which can no longer finish, and the cause that it reports.

use std::time::Duration;

use qcf_protocol::{ServerIndex, roster::get_fault_limit};

use super::{
    RegisterError,
    state::{IntakeStatus, Server, State, Status},
};
use crate::core::{Operation, RoundTrips, Stopwatch};

/// A registration that lacks codes still waits this long for a server to accept its challenge.
const GRACE_PERIOD: RoundTrips = RoundTrips(20);
/// While fresh checkpoints arrive there is no outage, so one of f + 1 silent servers is honest and slow. A
/// server then fails only after this many timeouts, unless the relays report it as [`Server::is_down`].
const SLOW_SERVER_TIMEOUT_FACTOR: u32 = 9;
/// Retries can keep a slow link busy, so after this many failures link time no longer excuses a server.
const MAX_EXCUSED_ATTEMPT_COUNT: usize = 3;

impl State {
    /// Fails if the registration, whose sessions started with `stopwatch`, can no longer reach a quorum of
    /// shares.
    pub fn check_viability(
        &self,
        operation: &Operation,
        stopwatch: Stopwatch,
        proof_timeout: Duration,
    ) -> Result<(), RegisterError> {
        let fault_limit = get_fault_limit(self.servers.len());
        let has_failed = |server: &Server| {
            server.is_excluded()
                || matches!(server.status, Status::Calling(stopwatch) if self.is_timed_out(operation, server, stopwatch))
        };
        // At least two of them are honest, so f liars and one slow server cannot cause this.
        let overloaded_servers = self.list_servers(|_, server| server.is_overloaded);
        if overloaded_servers.len() > fault_limit + 1 {
            return Err(RegisterError::Overloaded { overloaded_servers });
        }
        if self.list_servers(|_, server| has_failed(server)).len() > fault_limit {
            return Err(self.describe_lost_quorum(operation));
        }

        let has_intake_status =
            |status| self.servers.iter().any(|server| server.intake_status == status);
        let polled_servers = self.list_servers(|index, server| {
            matches!(server.intake_status, IntakeStatus::Unknown | IntakeStatus::Omitted)
                && self.select_poll(index).is_some()
        });
        let is_polling = self.uses_email && !polled_servers.is_empty();
        let may_receive_email = is_polling
            || has_intake_status(IntakeStatus::Unknown)
            || has_intake_status(IntakeStatus::AwaitingEmail);
        let has_received_email =
            has_intake_status(IntakeStatus::Received) || has_intake_status(IntakeStatus::Omitted);
        let is_slow_intake = |server: &Server| {
            server.intake_status == IntakeStatus::Silent
                && server.timeout_count > 0
                && !self.is_timed_out(operation, server, stopwatch)
        };
        if self.uses_email
            && !may_receive_email
            && !has_received_email
            && !self.servers.iter().any(is_slow_intake)
            && operation.has_expired(stopwatch, operation.get_timeout())
        {
            return Err(find_link_failure(operation).unwrap_or(RegisterError::NoIntake));
        }
        let is_proof_final = self.is_source_exhausted
            || (stopwatch.get_elapsed_time() > proof_timeout && !is_polling)
            // A liar's email says nothing about that of an honest intake which is briefly unreachable.
            || (has_received_email && !may_receive_email && !has_intake_status(IntakeStatus::Silent));
        let lacks_proof = |index, server: &Server| {
            server.status == Status::AwaitingProof && !self.has_proof(index)
        };
        // The user can replace an unreachable server by supplying another's proof, and need not wait for it.
        let has_replacement = !self.list_servers(lacks_proof).is_empty();
        let is_replaceable = |server: &Server| {
            has_replacement
                && server.timeout_count == 0
                && server.is_unanswered_for(operation, operation.get_timeout())
        };
        let blocked_servers = self.list_servers(|index, server| {
            has_failed(server) || is_replaceable(server) || lacks_proof(index, server)
        });
        if !is_proof_final
            || blocked_servers.len() <= fault_limit
            || !self.are_calls_settled(operation)
        {
            return Ok(());
        }
        Err(match (self.uses_email, self.get_email_refusal()) {
            (true, Some(reason)) => RegisterError::EmailRefused(reason),
            (true, None) => RegisterError::EmailMissing,
            (false, _) => RegisterError::CodesMissing(self.get_progress()),
        })
    }

    /// Returns whether a step that any server can answer, and that started with `stopwatch`, has failed.
    pub fn is_step_timed_out(&self, operation: &Operation, stopwatch: Stopwatch) -> bool {
        self.is_timed_out(operation, &Server::default(), stopwatch)
    }

    /// Returns whether `server`, which has not answered since the start of `stopwatch`, counts as failed.
    fn is_timed_out(&self, operation: &Operation, server: &Server, stopwatch: Stopwatch) -> bool {
        let timeout = operation.get_timeout();
        let is_outage =
            server.is_down || server.has_expired(operation, self.fresh_stopwatch, timeout);
        let factor = if is_outage { 1 } else { SLOW_SERVER_TIMEOUT_FACTOR };
        server.has_expired(operation, stopwatch, factor * timeout)
    }

    /// Returns the servers that have been silent for a timeout, if no quorum is left without them.
    pub fn list_awaited_servers(&self, operation: &Operation) -> Vec<ServerIndex> {
        let is_silent =
            |server: &Server| server.is_unanswered_for(operation, operation.get_timeout());
        let missing_servers = self.list_servers(|_, it| it.is_excluded() || is_silent(it));
        let is_blocked = missing_servers.len() > get_fault_limit(self.servers.len());
        self.list_servers(|_, server| is_blocked && !server.is_rejected && is_silent(server))
    }

    /// Returns whether a quorum has answered, and the others have had time to.
    fn are_calls_settled(&self, operation: &Operation) -> bool {
        let busy_servers = self
            .servers
            .iter()
            .filter(|server| matches!(server.status, Status::Preparing | Status::Calling(_)));
        busy_servers.clone().count() <= get_fault_limit(self.servers.len())
            && busy_servers.into_iter().all(|server| {
                server.is_unanswered_for(operation, operation.get_delay(GRACE_PERIOD))
            })
    }

    fn describe_lost_quorum(&self, operation: &Operation) -> RegisterError {
        let fault_limit = get_fault_limit(self.servers.len());
        let common_refusal = self.servers.iter().find_map(|first| match first.status {
            Status::Refused(refusal)
                if self.list_servers(|_, server| server.status == first.status).len()
                    > fault_limit =>
            {
                Some(refusal)
            }
            _ => None,
        });
        common_refusal
            .map(RegisterError::Refused)
            .or_else(|| find_link_failure(operation))
            .unwrap_or_else(|| RegisterError::NoQuorum {
                fault_limit,
                unresponsive_servers: self.list_servers(|_, server| {
                    server.is_unanswered_for(operation, operation.get_timeout())
                }),
                refusing_servers: self
                    .list_servers(|_, server| matches!(server.status, Status::Refused(_))),
                rejected_servers: self.list_servers(|_, server| server.is_rejected),
            })
    }
}

/// Returns an error if the servers are silent because the link, the proxy or the relays have failed.
fn find_link_failure(operation: &Operation) -> Option<RegisterError> {
    let timeout_error = operation.describe_timeout("a response from the servers");
    timeout_error.is_link_failure().then(|| timeout_error.into())
}

impl Server {
    fn is_excluded(&self) -> bool {
        self.is_rejected || matches!(self.status, Status::Refused(_))
    }

    fn is_unanswered_for(&self, operation: &Operation, duration: Duration) -> bool {
        matches!(self.status, Status::Calling(it) if self.has_expired(operation, it, duration))
    }

    fn has_expired(&self, operation: &Operation, stopwatch: Stopwatch, duration: Duration) -> bool {
        operation.has_expired(stopwatch, duration)
            || (self.failed_attempt_count > MAX_EXCUSED_ATTEMPT_COUNT
                && stopwatch.get_elapsed_time() >= duration)
    }
}
