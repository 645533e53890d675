//! What the concurrent parts of a registration share, and the rule that ends a stalled one.

use std::{
    collections::{BTreeSet, VecDeque},
    fmt,
    sync::Arc,
    time::Duration,
};

use qcf_protocol::{
    ServerIndex,
    registration::{MAX_CODES_PER_REQUEST, ProofError, Refusal, Step},
    roster::{get_fault_limit, get_quorum},
};
use tokio::{sync::watch, time::Instant};

use super::{Attempt, Code, RegisterError};
use crate::{Timing, core::FreshCheckpoint};

/// The candidates that are kept for one server until it has refused them. The true code is lost if it
/// arrives behind this many false ones, which takes 45 MB of mail.
const MAX_CANDIDATE_COUNT: usize = 1 << 20;
/// Codes of other registrations are kept only to count the distinct ones.
const MAX_FOREIGN_CODE_COUNT: usize = 10_000;
/// A registration that lacks codes still waits this long for a server to accept its challenge.
const GRACE_ROUND_TRIPS: u32 = 20;

/// How far a registration is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Progress {
    pub server_count: usize,
    pub quorum: usize,
    /// Servers that have accepted the request for a challenge mail in this call.
    pub challenged_count: usize,
    /// Servers for which a code is at hand.
    pub code_count: usize,
    /// Codes that were supplied but belong to another registration.
    pub foreign_code_count: usize,
    /// Servers that have sent an ownership token.
    pub token_count: usize,
    pub is_notice_saved: bool,
    pub valid_share_count: usize,
    /// Servers that sent an invalid token or share.
    pub rejected_servers: Vec<ServerIndex>,
    /// The latest reason that a server gave for refusing the email. The server may be lying.
    pub email_refusal: Option<ProofError>,
}

pub(super) struct State {
    pub attempt: Attempt,
    /// Whether `attempt` has changed since it was saved.
    pub is_unsaved: bool,
    /// Whether the call has its result.
    pub is_finished: bool,
    /// At most a few seconds old.
    pub fresh: FreshCheckpoint,
    pub servers: Vec<Server>,
    pub uses_email: bool,
    pub is_source_exhausted: bool,
    foreign_codes: BTreeSet<Code>,
    pub valid_share_count: usize,
    pub email_refusal: Option<ProofError>,
}

#[derive(Clone, Default)]
pub(super) struct Server {
    pub status: Status,
    pub intake_status: IntakeStatus,
    pub is_challenged: bool,
    pub has_token: bool,
    /// Whether it sent an invalid token or share.
    pub is_rejected: bool,
    /// The collected emails that it has not been shown.
    pub emails: VecDeque<Arc<[u8]>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Status {
    /// The client is about to call it.
    #[default]
    Preparing,
    /// A request has been unanswered since this time, retries included.
    Calling(Instant),
    AwaitingProof,
    /// It has answered every request so far.
    Answered,
    Refused(Refusal),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum IntakeStatus {
    /// The first poll is in flight.
    #[default]
    Unknown,
    /// It is no intake server, or has never answered.
    Absent,
    AwaitingEmail,
    /// It has handed over or refused an email.
    Received,
}

pub(super) async fn wait_until(state: &watch::Sender<State>, condition: impl Fn(&State) -> bool) {
    // The wait fails only once the sender is dropped, which the borrow rules out.
    let _ = state.subscribe().wait_for(condition).await;
}

impl State {
    pub fn new(attempt: Attempt, fresh: FreshCheckpoint, uses_email: bool) -> Self {
        Self {
            attempt,
            is_unsaved: false,
            is_finished: false,
            servers: vec![Server::default(); fresh.get_network().get_config().roster.members.len()],
            fresh,
            uses_email,
            is_source_exhausted: false,
            foreign_codes: BTreeSet::new(),
            valid_share_count: 0,
            email_refusal: None,
        }
    }

    /// Returns the attempt for a change that must be saved.
    pub fn edit_attempt(&mut self) -> &mut Attempt {
        self.is_unsaved = true;
        &mut self.attempt
    }

    pub fn add_codes(&mut self, codes: impl IntoIterator<Item = Code>) {
        let tag = self.attempt.claim.compute_attempt_tag(self.fresh.get_network());
        for code in codes {
            if code.tag != tag || usize::from(code.server_index) >= self.servers.len() {
                if self.foreign_codes.len() < MAX_FOREIGN_CODE_COUNT {
                    self.foreign_codes.insert(code);
                }
                continue;
            }
            let candidates = self.attempt.codes.entry(code.server_index).or_default();
            self.is_unsaved |=
                candidates.len() < MAX_CANDIDATE_COUNT && candidates.insert(code.mac);
        }
    }

    pub fn has_proof(&self, index: ServerIndex) -> bool {
        self.has_code(index) || !self.servers[usize::from(index)].emails.is_empty()
    }

    /// Returns the step that shows the next untried proof to the server at `index`.
    pub fn get_next_proof(&self, index: ServerIndex) -> Option<Step> {
        if self.has_code(index) {
            let candidates = self.attempt.codes[&index].iter().take(MAX_CODES_PER_REQUEST);
            return Some(Step::RedeemCode(candidates.copied().collect()));
        }
        self.servers[usize::from(index)]
            .emails
            .front()
            .map(|email| Step::RedeemEmail(email.to_vec()))
    }

    pub fn get_progress(&self) -> Progress {
        Progress {
            server_count: self.servers.len(),
            quorum: get_quorum(self.servers.len()),
            challenged_count: self.list_servers(|_, server| server.is_challenged).len(),
            code_count: self.list_servers(|index, _| self.has_code(index)).len(),
            foreign_code_count: self.foreign_codes.len(),
            token_count: self
                .list_servers(|_, server| server.has_token && !server.is_rejected)
                .len(),
            is_notice_saved: self.attempt.notice.is_some(),
            valid_share_count: self.valid_share_count,
            rejected_servers: self.list_servers(|_, server| server.is_rejected),
            email_refusal: self.email_refusal,
        }
    }

    /// Fails if the registration, which started `elapsed` ago, can no longer reach a quorum of shares.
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

    fn has_code(&self, index: ServerIndex) -> bool {
        self.attempt.codes.get(&index).is_some_and(|candidates| !candidates.is_empty())
    }

    fn list_servers(&self, is_selected: impl Fn(ServerIndex, &Server) -> bool) -> Vec<ServerIndex> {
        (0..)
            .zip(&self.servers)
            .filter(|(index, server)| is_selected(*index, server))
            .map(|(index, _)| index)
            .collect()
    }
}

impl Server {
    fn is_unanswered_for(&self, duration: Duration) -> bool {
        matches!(self.status, Status::Calling(start) if start.elapsed() >= duration)
    }
}

impl Progress {
    pub(super) fn describe_missing_codes(&self) -> String {
        let Self { code_count, server_count, quorum, foreign_code_count, .. } = self;
        let mut text = format!("there are codes from {code_count} of {server_count} servers");
        text += &match code_count < quorum {
            true => format!(", and {quorum} are needed"),
            false => ", but some of these servers have failed, so the codes of others are needed"
                .to_owned(),
        };
        if *foreign_code_count > 0 {
            text += &format!(" ({foreign_code_count} codes of other registrations were ignored)");
        }
        text
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { server_count, quorum, challenged_count, token_count, valid_share_count, .. } =
            self;
        if self.is_notice_saved {
            return write!(
                formatter,
                "collecting key shares: {valid_share_count} of {quorum} verified"
            );
        }
        write!(
            formatter,
            "{token_count} of {server_count} servers have confirmed the address, {quorum} are needed"
        )?;
        if *challenged_count > 0 {
            write!(formatter, "; {challenged_count} are mailing a code")?;
        }
        Ok(())
    }
}
