//! What the concurrent parts of a registration share.

use std::{collections::BTreeSet, sync::Arc};

use qcf_mail::attestation::Attestation;
use qcf_protocol::{
    Network, ServerIndex,
    registration::{CodeMac, MAX_CODES_PER_REQUEST, ProofError, Refusal},
    roster::{Member, get_fault_limit, get_quorum},
};
use tokio::sync::watch;

use super::{
    Attempt, Code, Progress,
    emails::{Emails, find_most_common},
    notice::PendingNotice,
};
use crate::core::{FreshCheckpoint, Stopwatch};

/// Codes of other registrations are kept only to count the distinct ones.
const MAX_FOREIGN_CODE_COUNT: usize = 10_000;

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
    pub emails: Emails,
}

/// What a server is shown to earn its token.
pub(super) enum Evidence {
    Codes(Vec<CodeMac>),
    Email(Arc<[u8]>),
}

#[derive(Clone, Default)]
pub(super) struct Server {
    pub status: Status,
    pub intake_status: IntakeStatus,
    pub is_challenged: bool,
    pub has_token: bool,
    /// Whether it sent an invalid token or share.
    pub is_rejected: bool,
    /// The unverified attestation that came with its email.
    pub attestation: Option<Attestation>,
    /// Why, as an intake server, it has refused a message that names the claim.
    pub intake_refusal: Option<ProofError>,
    /// The attempts of the current call that have failed.
    pub failed_attempt_count: usize,
    /// The indexes that it has had since the claim's time, one of which its mail names.
    code_indexes: BTreeSet<ServerIndex>,
    /// The codes that it has refused, and that another server may accept.
    refused_codes: BTreeSet<CodeMac>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Status {
    /// The client is about to call it.
    #[default]
    Preparing,
    /// A request has been unanswered since this started, retries included.
    Calling(Stopwatch),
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
    /// It has answered no poll, and is still polled.
    Silent,
    /// It is no intake server.
    Absent,
    AwaitingEmail,
    /// It has handed over an email.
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
            emails: Emails::default(),
        }
    }

    /// Returns the attempt for a change that must be saved.
    pub fn edit_attempt(&mut self) -> &mut Attempt {
        self.is_unsaved = true;
        &mut self.attempt
    }

    pub fn add_codes(&mut self, codes: impl IntoIterator<Item = Code>) {
        self.is_unsaved |= self.attempt.add_codes(self.fresh.get_network(), codes, |code| {
            if self.foreign_codes.len() < MAX_FOREIGN_CODE_COUNT {
                self.foreign_codes.insert(code);
            }
        });
    }

    /// Forgets what the servers have answered, and follows the latest roster of `network`.
    pub fn reset_servers(&mut self, network: &Network) {
        let (roster, rosters) = (&network.get_config().roster, self.attempt.list_rosters(network));
        let create_server = |member: &Member| {
            let key = &member.descriptor.identity_key;
            let code_indexes = rosters.iter().filter_map(|it| it.find_index(key)).collect();
            Server { code_indexes, ..Server::default() }
        };
        self.servers = roster.members.iter().map(create_server).collect();
        self.emails = Emails::new(&self.attempt.responses.emails, roster.get_fault_limit());
    }

    pub fn has_proof(&self, index: ServerIndex) -> bool {
        self.has_code(index) || self.emails.select_candidate(index).is_some()
    }

    /// Returns the next untried proof for the server at `index`.
    pub fn get_next_proof(&self, index: ServerIndex) -> Option<Evidence> {
        if self.has_code(index) {
            return Some(Evidence::Codes(
                self.list_codes(index).take(MAX_CODES_PER_REQUEST).collect(),
            ));
        }
        self.emails.select_candidate(index).map(|it| Evidence::Email(it.bytes.clone()))
    }

    /// Deletes the `codes` that the server at `index` has refused, unless another one has had its index.
    pub fn record_refused_codes(&mut self, index: ServerIndex, codes: &[CodeMac]) {
        let mut keeps_codes = false;
        for code_index in self.servers[usize::from(index)].code_indexes.clone() {
            if self.list_servers(|_, server| server.code_indexes.contains(&code_index)).len() > 1 {
                keeps_codes = true;
            } else if let Some(candidates) = self.edit_attempt().codes.get_mut(&code_index) {
                codes.iter().for_each(|code| _ = candidates.remove(code));
            }
        }
        if keeps_codes {
            self.servers[usize::from(index)].refused_codes.extend(codes);
        }
    }

    /// Returns false once an honest server has given a token, while there is an email for the others.
    /// Also returns false while the first email is tried. If that is false, any honest server ends the trial.
    pub fn needs_email(&self) -> bool {
        let token_count = self.list_servers(|_, it| it.has_token && !it.is_rejected).len();
        (token_count <= get_fault_limit(self.servers.len()) && !self.emails.is_first_unrefused())
            || self.emails.list_viable().next().is_none()
    }

    /// Returns whether some intakes have sent an attestation, but no more than f.
    pub fn lacks_attestations(&self) -> bool {
        let attestation_count = self.list_servers(|_, it| it.attestation.is_some()).len();
        (1..=get_fault_limit(self.servers.len())).contains(&attestation_count)
    }

    /// Returns the most common reason, so that one lying server does not hide the true one.
    pub fn get_email_refusal(&self) -> Option<ProofError> {
        let intake_refusals = self.servers.iter().filter_map(|server| server.intake_refusal);
        find_most_common(intake_refusals.chain(self.emails.list_refusals()))
            .or(self.lacks_attestations().then_some(ProofError::MissingAttestation))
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
            notice_work_percent: self
                .attempt
                .pending_notice
                .as_ref()
                .map(PendingNotice::estimate_work_percent),
            is_notice_saved: self.attempt.notice.is_some(),
            valid_share_count: self.valid_share_count,
            rejected_servers: self.list_servers(|_, server| server.is_rejected),
            // Attestations are missing until the email has reached further intake servers.
            email_refusal: self
                .get_email_refusal()
                .filter(|reason| *reason != ProofError::MissingAttestation),
            source_failure: None,
        }
    }

    fn has_code(&self, index: ServerIndex) -> bool {
        self.list_codes(index).next().is_some()
    }

    /// Returns the candidates for the code of the server at `index` that it has not refused.
    fn list_codes(&self, index: ServerIndex) -> impl Iterator<Item = CodeMac> {
        let server = &self.servers[usize::from(index)];
        let codes =
            server.code_indexes.iter().filter_map(|it| self.attempt.codes.get(it)).flatten();
        codes.filter(|code| !server.refused_codes.contains(*code)).copied()
    }

    pub fn list_servers(
        &self,
        is_selected: impl Fn(ServerIndex, &Server) -> bool,
    ) -> Vec<ServerIndex> {
        (0..)
            .zip(&self.servers)
            .filter(|(index, server)| is_selected(*index, server))
            .map(|(index, _)| index)
            .collect()
    }
}
