//! What the concurrent parts of a registration share.

use std::{collections::BTreeSet, sync::Arc};

use qcf_mail::attestation::{Attestation, split_attestations};
use qcf_protocol::{
    Network, ServerIndex,
    registration::{
        CodeMac, Delegation, MAX_CODES_PER_REQUEST, ProofError, Refusal, RevocationList, Step,
    },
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
/// A message that is smaller than another by fewer bytes is probably a copy with a signature of its own.
const MIN_SIZE_DIFFERENCE: usize = 4096;

pub(super) struct State {
    pub attempt: Attempt,
    /// Whether `attempt` has changed since it was saved.
    pub is_unsaved: bool,
    /// Whether the call has its result.
    pub is_finished: bool,
    /// At most a few seconds old.
    pub fresh: FreshCheckpoint,
    /// The latest list under which the claim has been checked.
    pub revocations: RevocationList,
    /// Runs from the arrival of `fresh`, which shows that the network had a quorum.
    pub fresh_stopwatch: Stopwatch,
    pub servers: Vec<Server>,
    pub uses_email: bool,
    pub is_source_exhausted: bool,
    foreign_codes: BTreeSet<Code>,
    pub valid_share_count: usize,
    pub emails: Emails,
    /// Present if `attempt` has a delegate key.
    pub delegation: Option<Box<Delegation>>,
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
    /// Its own attestation, verified.
    pub attestation: Option<Attestation>,
    /// The message that came with `attestation`, until there are f + 1 of those.
    pub pending_message: Option<Vec<u8>>,
    /// Why, as an intake server, it has refused a message that names the claim.
    pub intake_refusal: Option<ProofError>,
    /// The attempts of the current call that have failed.
    pub failed_attempt_count: usize,
    /// The attempts of all calls that have timed out. It is then slow or withholds, and is not unreachable.
    pub timeout_count: u32,
    /// Whether its last attempt found it unreachable, together with more servers than may fail.
    pub is_down: bool,
    /// Whether its last attempt found it unreachable.
    pub is_unreachable: bool,
    /// Whether it refused its last attempt with [`Refusal::Overloaded`].
    pub is_overloaded: bool,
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
    /// It has an email, which exceeded the `max_bytes` of its poll.
    Omitted,
    /// It has handed over an email.
    Received,
}

pub(super) async fn wait_until(state: &watch::Sender<State>, condition: impl Fn(&State) -> bool) {
    // The wait fails only once the sender is dropped, which the borrow rules out.
    let _ = state.subscribe().wait_for(condition).await;
}

impl State {
    pub fn new(
        attempt: Attempt,
        fresh: FreshCheckpoint,
        revocations: RevocationList,
        fresh_stopwatch: Stopwatch,
        uses_email: bool,
    ) -> Self {
        Self {
            delegation: attempt.create_delegation(fresh.get_network()).map(Box::new),
            attempt,
            is_unsaved: false,
            is_finished: false,
            servers: vec![Server::default(); fresh.get_network().get_config().roster.members.len()],
            fresh,
            revocations,
            fresh_stopwatch,
            uses_email,
            is_source_exhausted: false,
            foreign_codes: BTreeSet::new(),
            valid_share_count: 0,
            emails: Emails::default(),
        }
    }

    pub fn record_checkpoint(&mut self, fresh: FreshCheckpoint, stopwatch: Stopwatch) {
        (self.fresh, self.fresh_stopwatch) = (fresh, stopwatch);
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

    /// Returns the poll that the server at `index` gets now, if any. A copy of an email takes up to a
    /// minute on a slow link, and the responses to the uploads would wait behind it.
    pub fn select_poll(&self, index: ServerIndex) -> Option<Step> {
        let token_count = self.list_servers(|_, it| it.has_token && !it.is_rejected).len();
        let has_honest_token = token_count > get_fault_limit(self.servers.len());
        if (has_honest_token && self.emails.list_viable().next().is_some())
            || self.emails.list_plausible().any(|it| it.copy_count > 0)
        {
            return None;
        }
        let server = &self.servers[usize::from(index)];
        let is_omitted = server.intake_status == IntakeStatus::Omitted;
        // A stored email may be false, and too large to be refused within a call. A smaller one goes first.
        let stored = self.emails.list_plausible().map(|it| split_attestations(&it.bytes).1);
        // Attestations do not help a pending message if the true one needs none.
        let pending = (self.servers.iter().filter_map(|it| it.pending_message.as_deref()))
            .filter(|_| !is_omitted || server.attestation.is_some());
        match stored.chain(pending).map(<[u8]>::len).min() {
            None => Some(Step::CollectEmail),
            Some(_) if is_omitted => None,
            Some(size) => Some(Step::CollectSmallEmail {
                max_bytes: size.saturating_sub(MIN_SIZE_DIFFERENCE) as u32,
            }),
        }
    }

    /// Returns whether a message waits for further attestations.
    fn lacks_attestations(&self) -> bool {
        self.servers.iter().any(|server| server.pending_message.is_some())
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
            follows_interrupted_revocation: false,
            awaited_servers: Arc::default(),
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
