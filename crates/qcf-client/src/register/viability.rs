//! The rule that ends a registration which can no longer finish, and the cause that it reports.

use std::time::Duration;

use qcf_protocol::roster::get_fault_limit;

use super::{
    RegisterError,
    state::{IntakeStatus, Server, State, Status},
};
use crate::Timing;

/// A registration that lacks codes still waits this long for a server to accept its challenge.
const GRACE_ROUND_TRIPS: u32 = 20;

impl State {
    /// Fails if the registration, which started `elapsed` ago, can no longer reach a quorum of
    /// shares.
    pub fn check_viability(
        &self,
        timing: &Timing,
        elapsed: Duration,
        proof_timeout: Duration,
    ) -> Result<(), RegisterError> {
        let fault_limit = get_fault_limit(self.servers.len());
        let has_failed = |server: &Server| {
            server.is_rejected
                || matches!(server.status, Status::Refused(_))
                || server.is_unanswered_for(timing.timeout)
        };
        if self.list_servers(|_, server| has_failed(server)).len() > fault_limit {
            return Err(self.describe_lost_quorum(timing));
        }

        let has_intake_status =
            |status| self.servers.iter().any(|server| server.intake_status == status);
        let may_receive_email = has_intake_status(IntakeStatus::Unknown)
            || has_intake_status(IntakeStatus::AwaitingEmail);
        let has_received_email = has_intake_status(IntakeStatus::Received);
        if self.uses_email && !may_receive_email && !has_received_email && elapsed > timing.timeout
        {
            return Err(RegisterError::NoIntake);
        }
        let is_proof_final = self.is_source_exhausted
            || elapsed > proof_timeout
            || (has_received_email && !may_receive_email);
        let blocked_servers = self.list_servers(|index, server| {
            has_failed(server) || (server.status == Status::AwaitingProof && !self.has_proof(index))
        });
        if !is_proof_final
            || blocked_servers.len() <= fault_limit
            || !self.are_calls_settled(timing)
        {
            return Ok(());
        }
        Err(match (self.uses_email, self.email_refusal) {
            (true, Some(reason)) => RegisterError::EmailRefused(reason),
            (true, None) => RegisterError::EmailMissing,
            (false, _) => RegisterError::CodesMissing(self.get_progress()),
        })
    }

    /// Returns whether a quorum has answered, and the others have had time to.
    fn are_calls_settled(&self, timing: &Timing) -> bool {
        let busy_servers = self
            .servers
            .iter()
            .filter(|server| matches!(server.status, Status::Preparing | Status::Calling(_)));
        busy_servers.clone().count() <= get_fault_limit(self.servers.len())
            && busy_servers
                .into_iter()
                .all(|server| server.is_unanswered_for(GRACE_ROUND_TRIPS * timing.round_trip))
    }

    fn describe_lost_quorum(&self, timing: &Timing) -> RegisterError {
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
        common_refusal.map(RegisterError::Refused).unwrap_or_else(|| RegisterError::NoQuorum {
            fault_limit,
            unresponsive_servers: self
                .list_servers(|_, server| server.is_unanswered_for(timing.timeout)),
            refusing_servers: self
                .list_servers(|_, server| matches!(server.status, Status::Refused(_))),
            rejected_servers: self.list_servers(|_, server| server.is_rejected),
        })
    }
}

impl Server {
    fn is_unanswered_for(&self, duration: Duration) -> bool {
        matches!(self.status, Status::Calling(start) if start.elapsed() >= duration)
    }
}
