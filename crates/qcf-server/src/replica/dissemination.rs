//! Takes records, nonces and changes from clients and peers, and carries them to the other servers.

use std::collections::BTreeMap;

use qcf_consensus::{Channel, Dissemination, PeerSender, Runtime};
use qcf_protocol::{Change, Rejection, ServerIndex, Submission, constants::MAX_CLOCK_LEAD_MS};

use super::{
    Replica,
    mempool::{Candidate, PositionReply},
    messages::{PendingMessage, encode_message},
    to_ms,
};

/// How many of the next leaders get a server's nonce root: the third still has it in time if two
/// fail.
const TARGET_LEADER_COUNT: usize = 3;
/// How far ahead of this server's view a leader is looked for, or a proposal is kept.
pub const LOOKAHEAD_VIEW_COUNT: u64 = 8;

// The following times are in round trips.
/// The least time between two messages to a peer: it bounds the messages under load at little
/// latency.
const FLUSH_INTERVAL: f64 = 0.2;
/// A record that a client repeats after this long is sent to the peers again.
const RESEND_AGE: f64 = 10.0;
/// A record that no block has taken after this long is dropped; its client repeats it.
const MAX_RECORD_AGE: f64 = 100.0;
/// A record without work is dropped after this long if its allowance is used up.
const MAX_UNPAID_AGE: f64 = 6.0;
const MAX_NONCE_ROOT_AGE: f64 = 20.0;
const MUTE_DURATION: f64 = 100.0;

/// What this server has sent to one peer.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    /// The first of its own records that the peer lacks.
    record_sequence: u64,
    /// The view that the last nonce root was meant for, and the first nonce that it lacked.
    nonces: (u64, u64),
}

/// The state of the last flush, which tells whether another one has anything to send.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct FlushMark {
    epoch: u64,
    view: u64,
    record_end: u64,
    nonce_end: u64,
}

impl<E: Runtime> Replica<E> {
    pub(super) fn accept_client_record(&mut self, candidate: Candidate, reply: PositionReply) {
        let key = candidate.get_key();
        if let Some(position) =
            self.chain.get_index().get_position(&key, candidate.submission.record.get_expiry_s())
        {
            let _ = reply.send(Ok(position));
            return;
        }
        let is_spread = self.mempool.get_entry(&key).is_some_and(|entry| {
            let adds_work =
                candidate.submission.work.is_some() && entry.candidate.submission.work.is_none();
            entry.is_own() && !adds_work && entry.arrival_ms > self.subtract_round_trips(RESEND_AGE)
        });
        if !is_spread {
            if let Err(rejection) = self.admit_client_record(&candidate) {
                let _ = reply.send(Err(rejection));
                return;
            }
            self.mempool.insert(candidate, None, self.now_ms);
        }
        self.mempool.add_waiter(&key, reply);
    }

    /// `change` is verified, possibly in an earlier epoch.
    pub(super) fn accept_client_change(&mut self, change: Box<Change>) {
        if change.proposal.epoch == self.network.get_config().epoch + 1 {
            let message = PendingMessage { change: Some(change), ..PendingMessage::default() };
            self.peers.send(
                Channel::Pending,
                &self.epoch.list_peer_keys(),
                encode_message(&message),
            );
            self.epoch.change = message.change;
        }
    }

    pub(super) fn handle_pending_message(&mut self, sender: ServerIndex, message: PendingMessage) {
        if let Some(root) = message.nonce_root {
            self.nonces.insert_peer_root(sender, root, self.now_ms);
        }
        if self.epoch.peers[usize::from(sender)].muted_until_ms > self.now_ms {
            return;
        }
        let is_valid = message
            .submissions
            .into_iter()
            .all(|submission| self.accept_peer_record(sender, submission))
            && message.change.is_none_or(|change| self.accept_peer_change(change));
        if !is_valid {
            self.epoch.peers[usize::from(sender)].muted_until_ms =
                self.add_round_trips(MUTE_DURATION);
        }
    }

    /// Sends the new records and nonces of this server's clients. Returns when to try again if it
    /// is too early.
    pub(super) fn flush_pending(&mut self) -> Option<u64> {
        let mark = FlushMark {
            epoch: self.network.get_config().epoch,
            view: self.epoch.get_open_view(),
            record_end: self.mempool.get_own_end(),
            nonce_end: self.nonces.get_own_end(),
        };
        if mark == self.flush_mark || (mark.record_end, mark.nonce_end) == (0, 0) {
            return None;
        }
        if self.now_ms < self.next_flush_ms {
            return Some(self.next_flush_ms);
        }
        self.flush_mark = mark;
        let (leaders, nonce_root) =
            (self.list_next_leaders(mark.view), self.nonces.build_own_root());
        // Peers that lack the same records get the same bytes.
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (index, peer) in
            (0..).zip(&mut self.epoch.peers).filter(|(index, _)| Some(*index) != self.epoch.index)
        {
            let led_view =
                leaders.iter().find(|(leader, _)| *leader == index).map(|&(_, view)| view);
            let takes_records =
                led_view.is_some() || self.tuning.dissemination == Dissemination::Gossip;
            let lacks_records = takes_records && peer.sent.record_sequence < mark.record_end;
            let first_sequence = lacks_records
                .then(|| std::mem::replace(&mut peer.sent.record_sequence, mark.record_end));
            let nonces = led_view
                .map(|view| (view, mark.nonce_end))
                .filter(|&nonces| nonce_root.is_some() && nonces != peer.sent.nonces);
            peer.sent.nonces = nonces.unwrap_or(peer.sent.nonces);
            if lacks_records || nonces.is_some() {
                groups.entry((first_sequence, nonces.is_some())).or_default().push(peer.key);
            }
        }
        for ((first_sequence, has_nonce_root), recipients) in groups {
            let submissions = first_sequence
                .map(|first| self.mempool.list_own_submissions(first))
                .unwrap_or_default();
            let message = PendingMessage {
                submissions,
                nonce_root: nonce_root.filter(|_| has_nonce_root),
                change: None,
            };
            self.peers.send(Channel::Pending, &recipients, encode_message(&message));
            self.next_flush_ms = self.add_round_trips(FLUSH_INTERVAL);
        }
        None
    }

    /// Drops what no block will take, and what has waited too long.
    pub(super) fn evict_pending(&mut self) {
        let (oldest_ms, oldest_unpaid_ms) =
            (self.subtract_round_trips(MAX_RECORD_AGE), self.subtract_round_trips(MAX_UNPAID_AGE));
        let (ledger, parameters) =
            (self.chain.get_committed(), &self.network.get_config().parameters);
        self.mempool.resolve_all(|entry| {
            let Submission { log, record, work } = &entry.candidate.submission;
            if entry.arrival_ms >= oldest_unpaid_ms {
                None
            } else if let Some(position) = self
                .chain
                .get_index()
                .get_position(&entry.candidate.get_key(), record.get_expiry_s())
            {
                Some(Ok(position))
            } else if record.is_expired(ledger.time_ms) {
                Some(Err(Rejection::Expired))
            } else if work.is_none()
                && !ledger.has_allowance(parameters, *log, ledger.time_ms, 1, 1)
            {
                Some(Err(Rejection::WorkRequired))
            } else {
                (entry.arrival_ms < oldest_ms).then_some(Err(Rejection::NoQuorum))
            }
        });
        self.nonces.remove_abandoned(self.subtract_round_trips(MAX_NONCE_ROOT_AGE));
        let oldest_view = self.epoch.view.saturating_sub(LOOKAHEAD_VIEW_COUNT);
        self.epoch.proposals.retain(|&view, _| view >= oldest_view);
    }

    /// Returns the next leaders that are up, each with its view.
    fn list_next_leaders(&self, first_view: u64) -> Vec<(ServerIndex, u64)> {
        let Some(engine) = &self.engine else { return Vec::new() };
        let leaders = (first_view..first_view + LOOKAHEAD_VIEW_COUNT)
            .map(|view| (engine.get_leader(view), view));
        let oldest_ms = self.now_ms.saturating_sub(to_ms(self.timeouts.get_silence_timeout()));
        let mut live_count = 0;
        let is_needed = |&(leader, _): &(ServerIndex, u64)| {
            let is_needed = live_count < TARGET_LEADER_COUNT;
            live_count += usize::from(
                Some(leader) == self.epoch.index
                    || self.epoch.peers[usize::from(leader)].heard_ms >= oldest_ms,
            );
            is_needed
        };
        leaders.take_while(is_needed).collect()
    }

    fn admit_client_record(&self, candidate: &Candidate) -> Result<(), Rejection> {
        let Submission { log, work, .. } = candidate.submission;
        self.check_record(&candidate.submission, MAX_CLOCK_LEAD_MS)?;
        // A record that waited here to become valid would look like a backlog to the relays.
        self.check_record(&candidate.submission, 0).map_err(|_| Rejection::Unavailable)?;
        if !self.mempool.has_room(None) {
            return Err(Rejection::Overloaded);
        }
        let (log_count, overall_count) = self.mempool.get_free_counts(log);
        let (ledger, parameters) =
            (self.chain.get_committed(), &self.network.get_config().parameters);
        let is_covered = work.is_some()
            || self.mempool.get_entry(&candidate.get_key()).is_some()
            || ledger.has_allowance(
                parameters,
                log,
                self.now_ms.max(ledger.time_ms),
                log_count + 1,
                overall_count + 1,
            );
        if is_covered { Ok(()) } else { Err(Rejection::WorkRequired) }
    }

    /// Refuses a record that no block up to `lead_ms` from now could hold. The sender's checkpoint
    /// may be ahead of this server's checkpoint and clock.
    fn check_record(&self, submission: &Submission, lead_ms: u64) -> Result<(), Rejection> {
        let Submission { log, record, .. } = submission;
        let (agreed_ms, schedule) =
            (self.chain.get_committed().time_ms, self.network.get_schedule());
        if record.is_expired(agreed_ms) {
            return Err(Rejection::Expired);
        }
        let times_ms = [agreed_ms, self.now_ms, self.now_ms + lead_ms];
        let is_valid = log.mailbox
            < self.network.get_config().parameters.get_layout(log.period).get_mailbox_count()
            && times_ms
                .into_iter()
                .any(|time_ms| schedule.admits_record(time_ms, log.period, record.get_expiry_s()));
        if is_valid { Ok(()) } else { Err(Rejection::Invalid) }
    }

    /// Returns `false` if the record's work is invalid.
    fn accept_peer_record(&mut self, sender: ServerIndex, submission: Submission) -> bool {
        let candidate = Candidate::new(submission);
        let (key, submission) = (candidate.get_key(), &candidate.submission);
        let adds_nothing = self.mempool.get_entry(&key).is_some_and(|entry| {
            entry.candidate.submission.work.is_some() || submission.work.is_none()
        });
        if adds_nothing
            || !self.mempool.has_room(Some(sender))
            || self.check_record(submission, MAX_CLOCK_LEAD_MS).is_err()
            || self.chain.get_index().get_position(&key, submission.record.get_expiry_s()).is_some()
        {
            return true;
        }
        let difficulty = self.network.get_config().parameters.record_difficulty;
        let is_valid = submission.work.is_none_or(|work| work.verify(&candidate.id, difficulty));
        if is_valid {
            self.mempool.insert(candidate, Some(sender), self.now_ms);
        }
        is_valid
    }

    /// Returns `false` if the change is invalid. The first valid one stays until a block takes it.
    fn accept_peer_change(&mut self, change: Box<Change>) -> bool {
        if self.epoch.change.is_some()
            || change.proposal.epoch != self.network.get_config().epoch + 1
        {
            return true;
        }
        let is_timely = change
            .proposal
            .check_layouts(&self.network, self.chain.get_committed().time_ms)
            .is_ok();
        self.epoch.change =
            Some(change).filter(|change| is_timely && change.verify(&self.network).is_ok());
        self.epoch.change.is_some()
    }
}
