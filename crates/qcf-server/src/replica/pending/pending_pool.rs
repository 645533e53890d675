//! The payloads, nonces and change that wait for a block, with the rules by which they enter and
//! leave.

use std::collections::{BTreeMap, BTreeSet};

use qcf_consensus::PeerKey;
use qcf_protocol::{
    Change, Rejection, VerifyError,
    constants::MAX_CLOCK_LEAD_MS,
    mixing::{Envelope, MixingError, TableKind, Transaction},
};

use super::{
    mempool::{Entry, Mempool, Outcome, OutcomeReply, QueueKind, TransactionKind},
    nonces::NoncePool,
};
use crate::ledger::{Executed, ProofContext, RecordKey, to_record_key};
use crate::replica::{
    consensus::{
        candidate::{Candidate, Payload},
        chain::Chain,
    },
    membership::epoch::Epoch,
    time::{RoundTrips, Time},
};

/// The least time before a payload is sent to the peers again. It doubles with each repeat, this often.
const RESEND_AGE: RoundTrips = RoundTrips(10.0);
const MAX_RESEND_DOUBLING_COUNT: u32 = 5;
/// A client's copy of what a peer has just gossiped is gossiped only after this long. A block has usually
/// taken it by then, unless that peer is faulty and has sent it to few servers.
const COPY_DELAY: RoundTrips = RoundTrips(5.0);
/// A younger entry is probably in an uncommitted block, so it is not examined for eviction.
const MIN_EVICTION_AGE: RoundTrips = RoundTrips(6.0);
/// The least time between two broadcasts of clients' changes. Anyone can repeat a valid change, and
/// peers block a server that floods them.
const CHANGE_BROADCAST_INTERVAL: RoundTrips = RoundTrips(10.0);
const MAX_NONCE_ROOT_AGE: RoundTrips = RoundTrips(20.0);

pub struct PendingPool {
    /// The proofs of every entry are valid in the latest epoch.
    pub mempool: Mempool,
    pub nonces: NoncePool,
    /// The large transactions that enough servers hold.
    pub proposable_keys: BTreeSet<RecordKey>,
    last_commit_ms: u64,
    /// When each entry that waits for [`COPY_DELAY`] joins this server's own queue.
    deferred_due_ms: BTreeMap<RecordKey, u64>,
    /// Verified, and leads to the next epoch.
    change: Option<Box<Change>>,
    /// Whether a client has submitted a change since the last broadcast.
    is_change_unsent: bool,
    next_change_broadcast_ms: u64,
}

/// What a record is checked against.
#[derive(Clone, Copy)]
pub struct ChainView<'a> {
    pub epoch: &'a Epoch,
    pub chain: &'a Chain,
    pub time: &'a Time,
}

impl PendingPool {
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            mempool: Mempool::new(epoch.get_server_count()),
            nonces: NoncePool::default(),
            proposable_keys: BTreeSet::new(),
            last_commit_ms: 0,
            deferred_due_ms: BTreeMap::new(),
            change: None,
            is_change_unsent: false,
            next_change_broadcast_ms: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.mempool.is_empty() && self.nonces.is_empty() && self.change.is_none()
    }

    pub fn enter_epoch(&mut self, epoch: &Epoch) {
        self.mempool.server_count = epoch.get_server_count();
        self.mempool.retain_entries(|candidate| candidate.is_verified(&epoch.network));
        self.nonces.remove_abandoned(u64::MAX);
        self.change = None;
    }

    /// `reply` gets the positions of the records once they are committed, or the reason why they
    /// will not be.
    pub fn accept_client_payload(
        &mut self,
        candidate: Candidate,
        reply: OutcomeReply,
        view: ChainView,
    ) {
        let key = candidate.get_key();
        let outcome = view
            .find_positions(&candidate)
            .or_else(|| self.admit_client_payload(candidate, view).err().map(Err));
        match outcome {
            Some(outcome) => _ = reply.send(outcome),
            None => self.mempool.add_waiter(&key, reply),
        }
    }

    /// Returns whether the proof of `candidate` from `peer` is worth verifying. If the payload is
    /// here already, it joins the queue of `peer` instead.
    pub fn precheck_peer_payload(
        &mut self,
        peer: PeerKey,
        candidate: &Candidate,
        view: ChainView,
    ) -> bool {
        let key = candidate.get_key();
        if self.mempool.get_entry(&key).is_some() {
            self.mempool.enqueue_entry(&key, Some(peer), view.time.now_ms);
            return false;
        }
        // The peer's checkpoint and clock may be ahead of this server's.
        let kind = view.check_payload(&candidate.payload, MAX_CLOCK_LEAD_MS);
        kind.is_ok_and(|kind| self.mempool.has_capacity(Some(peer), kind))
            && view.find_positions(candidate).is_none()
    }

    /// Drops `candidate` unless its proof is verified and the queue of `peer` has capacity.
    pub fn accept_peer_payload(&mut self, peer: PeerKey, candidate: Candidate, view: ChainView) {
        if candidate.is_verified(&view.epoch.network)
            && self.precheck_peer_payload(peer, &candidate, view)
        {
            self.mempool.insert(candidate, Some(peer), view.time.now_ms);
        }
    }

    /// `view` has committed `executed`.
    pub fn remove_committed_payloads(&mut self, executed: &Executed, view: ChainView) {
        self.last_commit_ms = view.time.now_ms;
        // The index has dropped a record that expired in a later block of the same commit.
        let get_outcome =
            |candidate: &_| view.find_positions(candidate).unwrap_or(Err(Rejection::Expired));
        executed.payload_keys.iter().for_each(|key| self.mempool.resolve_entry(key, get_outcome));
    }

    /// `change` is verified, possibly in an earlier epoch.
    pub fn accept_client_change(&mut self, change: Box<Change>, epoch: &Epoch) {
        self.is_change_unsent |= self.keep_change(change, epoch);
    }

    /// Returns the held change if it is to be sent to the peers now.
    pub fn take_change_broadcast(&mut self, time: &Time) -> Option<Box<Change>> {
        if !self.is_change_unsent || time.now_ms < self.next_change_broadcast_ms {
            return None;
        }
        self.is_change_unsent = false;
        self.next_change_broadcast_ms = time.add(CHANGE_BROADCAST_INTERVAL);
        self.change.clone()
    }

    /// Returns whether `change` leads to the next epoch, and so was kept.
    fn keep_change(&mut self, change: Box<Change>, epoch: &Epoch) -> bool {
        let is_next = change.proposal.epoch == epoch.number + 1 && !change.is_legacy();
        if is_next {
            self.change = Some(change);
        }
        is_next
    }

    /// `change` is verified, possibly in an earlier epoch. It replaces only one that expires sooner.
    pub fn accept_peer_change(&mut self, change: Box<Change>, view: ChainView) {
        let agreed_ms = view.chain.get_committed().time_ms;
        if self.change.as_ref().is_none_or(|held| held.get_deadline_ms() < change.get_deadline_ms())
            && change.check_time(&view.epoch.network, agreed_ms).is_ok()
        {
            self.keep_change(change, view.epoch);
        }
    }

    /// Returns the change for a block at the agreed time `time_ms`. Drops one that is too late.
    pub fn get_timely_change(&mut self, epoch: &Epoch, time_ms: u64) -> Option<Box<Change>> {
        self.change.take_if(|change| change.check_time(&epoch.network, time_ms).is_err());
        self.change.clone()
    }

    /// Evicts what no block will take. Age is no reason: leaders take the oldest entries first, so
    /// during a stall the voters would always just have evicted those of the next proposal.
    pub fn evict_stale_items(&mut self, view: ChainView) {
        let newest_ms = view.time.subtract(MIN_EVICTION_AGE);
        self.mempool.evict_entries(|Entry { candidate, arrival_ms, .. }| {
            if *arrival_ms >= newest_ms {
                return None;
            }
            let rejection = view.check_payload(&candidate.payload, MAX_CLOCK_LEAD_MS).err();
            view.find_positions(candidate).or(rejection.map(Err))
        });
        self.nonces.remove_abandoned(view.time.subtract(MAX_NONCE_ROOT_AGE));
    }

    pub fn enqueue_deferred_payloads(&mut self, time: &Time) {
        for (key, _) in self.deferred_due_ms.extract_if(.., |_, due_ms| *due_ms <= time.now_ms) {
            self.mempool.enqueue_entry(&key, None, time.now_ms);
        }
    }

    /// Returns whether a payload that last left at `sent_ms` may be sent again. Without a commit since then,
    /// nothing suggests that it was lost.
    pub fn is_repeat_due(&self, sent_ms: u64, repeat_count: u32, time: &Time) -> bool {
        let factor = f64::from(1 << repeat_count.min(MAX_RESEND_DOUBLING_COUNT));
        sent_ms < self.last_commit_ms && sent_ms <= time.subtract(RoundTrips(RESEND_AGE.0 * factor))
    }

    fn admit_client_payload(
        &mut self,
        candidate: Candidate,
        view: ChainView,
    ) -> Result<(), Rejection> {
        let (key, oldest_ms) = (candidate.get_key(), view.time.subtract(RESEND_AGE));
        let entry = self.mempool.get_entry(&key);
        let is_due = |it: &Entry| self.is_repeat_due(it.arrival_ms, it.repeat_count, view.time);
        if entry.is_some_and(|entry| entry.is_own() && !is_due(entry)) {
            return Ok(());
        }
        let recent_entry = entry.filter(|it| it.arrival_ms > oldest_ms);
        // A record that waited here to become valid would look like a backlog to the relays.
        view.check_payload(&candidate.payload, 0)?;
        // So would many requests that wait for one deferred payload, so the second ends the delay.
        if recent_entry.is_some() && !self.deferred_due_ms.contains_key(&key) {
            self.deferred_due_ms.insert(key, view.time.add(COPY_DELAY));
            return Ok(());
        }
        // The proof was verified under the tip, which may be of the epoch before.
        if !candidate.is_verified(&view.epoch.network) {
            return Err(Rejection::Unavailable);
        }
        if !self.mempool.insert(candidate, None, view.time.now_ms) {
            return Err(Rejection::Overloaded);
        }
        // A rejected copy leaves the deferral, since an earlier request waits for that gossip.
        self.deferred_due_ms.remove(&key);
        Ok(())
    }
}

impl ChainView<'_> {
    /// Gives `candidate` the committed state that its proofs depend on. Returns `false` if that is
    /// missing, as when a peer has committed a block that this server has not.
    #[must_use]
    pub fn attach_state(&self, candidate: &mut Candidate) -> bool {
        let Payload::Transaction(transaction) = &candidate.payload else {
            return candidate.attach_beacon(&self.epoch.network, self.chain.get_committed());
        };
        self.check_transaction(transaction).map(|context| candidate.attach_context(context)).is_ok()
    }

    /// Returns `None` unless every record or envelope of `candidate` is committed.
    fn find_positions(&self, candidate: &Candidate) -> Option<Outcome> {
        if let Payload::Transaction(transaction) = &candidate.payload {
            let envelopes = Some(transaction.list_envelopes()).filter(|list| !list.is_empty())?;
            let positions = envelopes.iter().map(|envelope| self.find_envelope(envelope));
            return Some(Ok((
                self.chain.get_committed().height,
                positions.collect::<Option<_>>()?,
            )));
        }
        let records = candidate.payload.list_records().zip(&candidate.hashes);
        let positions = records.map(|((_, record), hashes)| {
            self.chain.get_index().get_position(&hashes.get_key(), record.get_expiry_s())
        });
        Some(Ok((self.chain.get_committed().height, positions.collect::<Option<_>>()?)))
    }

    fn find_envelope(&self, envelope: &Envelope) -> Option<u64> {
        let log = self.epoch.network.get_mixing_slot(envelope.slot).ok()?.get_envelope_log();
        let TableKind::Envelopes { expiry_s } = TableKind::from_table(log.period) else {
            return None;
        };
        self.chain.get_index().get_position(&to_record_key(&envelope.compute_key()), expiry_s)
    }

    fn check_transaction(&self, transaction: &Transaction) -> Result<ProofContext, Rejection> {
        let (ledger, index) = (self.chain.get_committed(), self.chain.get_index());
        if ledger.config_digest != self.epoch.config_digest {
            return Err(Rejection::Unavailable);
        }
        let find_position = |key: &_, expiry_s| index.get_position(key, expiry_s);
        let context = ledger.check_transaction(
            &self.epoch.network,
            ledger.time_ms,
            transaction,
            find_position,
        );
        context.map_err(|error| match error {
            VerifyError::Mixing(MixingError::SlotClosed { .. }) => Rejection::Expired,
            VerifyError::Mixing(MixingError::BacklogFull { .. }) => Rejection::Overloaded,
            VerifyError::Mixing(MixingError::RepeatedEnvelope) => Rejection::Invalid,
            // The sender may have seen a later state.
            VerifyError::Mixing(_) => Rejection::Unavailable,
            _ => Rejection::Invalid,
        })
    }

    /// Checks, except for its proof, that a block could hold `payload` within `lead_ms` from now.
    fn check_payload(&self, payload: &Payload, lead_ms: u64) -> Result<QueueKind, Rejection> {
        let (ledger, network) = (self.chain.get_committed(), &self.epoch.network);
        if payload.is_expired(network, ledger.time_ms) {
            return Err(Rejection::Expired);
        }
        let (kind, start_ms) = match payload {
            Payload::Record(submission) => {
                let terms = submission.find_terms(network).map_err(|_| Rejection::Invalid)?;
                (QueueKind::Work, terms.start_ms)
            }
            Payload::Group(group) => {
                let slot = group.check_records(network).ok();
                let slot = slot.filter(|slot| ledger.has_pass_capacity(slot, group.records.len()));
                slot.map(|slot| (QueueKind::Pass { exit: slot.exit }, slot.end_ms))
                    .ok_or(Rejection::Invalid)?
            }
            Payload::Transaction(transaction) => {
                self.check_transaction(transaction)?;
                return Ok(QueueKind::Transaction(TransactionKind::from_transaction(transaction)));
            }
        };
        let is_open = start_ms <= ledger.time_ms.max(self.time.wall_ms + lead_ms);
        is_open.then_some(kind).ok_or(Rejection::Unavailable)
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{Body, Parameters, pass::get_group_window, testing::START_MS};
    use tokio::sync::oneshot::{self, error::TryRecvError};

    use super::*;
    use crate::replica::testing::Fixture;

    fn submit_payload(
        pool: &mut PendingPool,
        fixture: &Fixture,
        payload: impl Into<Payload>,
    ) -> oneshot::Receiver<Outcome> {
        let (reply, outcome) = oneshot::channel();
        pool.accept_client_payload(fixture.verify_payload(payload), reply, fixture.get_view());
        outcome
    }

    fn create_pool(server_count: usize) -> (Fixture, PendingPool) {
        let fixture = Fixture::new(server_count);
        let pool = PendingPool::new(&fixture.epoch);
        (fixture, pool)
    }

    fn commit_body(pool: &mut PendingPool, fixture: &mut Fixture, body: Body) {
        let executed = fixture.build_block_with_body(fixture.chain.get_committed(), 1, body);
        fixture.chain.insert_executed(executed.clone());
        let branch = fixture.chain.execute_branch(&fixture.epoch.network, executed.ledger.digest);
        fixture.chain.commit_branch(&branch.ok().unwrap());
        pool.remove_committed_payloads(&executed, fixture.get_view());
    }

    /// journal/bugs/fixed/client/sync-2.md
    #[test]
    fn every_copy_of_a_repeated_request_gets_the_position_of_its_payload() {
        let (mut fixture, mut pool) = create_pool(4);
        let submission = fixture.create_submissions(1).remove(0);
        let outcomes = [(); 64].map(|()| submit_payload(&mut pool, &fixture, submission.clone()));
        let body = Body { submissions: vec![submission], ..Body::default() };
        commit_body(&mut pool, &mut fixture, body);
        for mut outcome in outcomes {
            assert_eq!(outcome.try_recv(), Ok(Ok((1, vec![0]))));
        }
    }

    /// journal/bugs/fixed/server/limits-2.md
    #[test]
    fn a_repeated_payload_is_gossiped_again_only_after_a_commit_and_at_doubling_intervals() {
        for (has_commits, expected_times_s) in [(false, &[0][..]), (true, &[0, 1, 3, 7, 15, 31])] {
            let (mut fixture, mut pool) = create_pool(4);
            let (submission, mut times_s) = (fixture.create_submissions(1).remove(0), Vec::new());
            for time_s in 0..40 {
                let earlier_end = pool.mempool.get_own_end();
                submit_payload(&mut pool, &fixture, submission.clone());
                times_s.extend((pool.mempool.get_own_end() > earlier_end).then_some(time_s));
                fixture.advance_time(1000);
                if has_commits {
                    pool.last_commit_ms = fixture.time.now_ms;
                }
            }
            assert_eq!(times_s, expected_times_s);
        }
    }

    #[test]
    fn a_copy_of_what_a_peer_has_gossiped_is_gossiped_only_if_no_block_takes_it() {
        let (mut fixture, mut pool) = create_pool(4);
        let submissions = fixture.create_submissions(2);
        let mut outcomes = Vec::new();
        for submission in &submissions {
            let (peer, candidate) =
                (fixture.get_key(1), fixture.verify_payload(submission.clone()));
            pool.accept_peer_payload(peer, candidate, fixture.get_view());
            outcomes.push(submit_payload(&mut pool, &fixture, submission.clone()));
        }
        let body = Body { submissions: submissions[..1].to_vec(), ..Body::default() };
        fixture.advance_time(499);
        pool.enqueue_deferred_payloads(&fixture.time);
        assert_eq!(pool.mempool.list_own_entries(0).count(), 0);
        commit_body(&mut pool, &mut fixture, body);
        assert_eq!(outcomes[0].try_recv(), Ok(Ok((1, vec![0]))));
        // The gossip of a further peer does not restart the delay.
        let candidate = fixture.verify_payload(submissions[1].clone());
        pool.accept_peer_payload(fixture.get_key(2), candidate, fixture.get_view());
        fixture.advance_time(1);
        pool.enqueue_deferred_payloads(&fixture.time);
        let own_payloads = pool.mempool.list_own_entries(0).map(|it| it.candidate.payload.clone());
        assert_eq!(Vec::from_iter(own_payloads), [submissions[1].clone().into()]);
    }

    /// journal/bugs/fixed/server/copy-1.md
    #[test]
    fn a_repeated_copy_of_what_a_peer_has_gossiped_is_gossiped_at_once() {
        let (mut fixture, mut pool) = create_pool(4);
        let submission = fixture.create_submissions(1).remove(0);
        let candidate = fixture.verify_payload(submission.clone());
        pool.accept_peer_payload(fixture.get_key(1), candidate, fixture.get_view());
        for expected_count in [0, 1] {
            let mut outcome = submit_payload(&mut pool, &fixture, submission.clone());
            assert_eq!(outcome.try_recv(), Err(TryRecvError::Empty));
            assert_eq!(pool.mempool.list_own_entries(0).count(), expected_count);
        }
    }

    /// journal/bugs/fixed/server/copy-2.md
    #[test]
    fn a_rejected_second_copy_does_not_cancel_the_gossip_of_the_first() {
        let (mut fixture, mut pool) = create_pool(4);
        let submission = fixture.create_submissions(1).remove(0);
        let candidate = fixture.verify_payload(submission.clone());
        pool.accept_peer_payload(fixture.get_key(1), candidate, fixture.get_view());
        let mut first_outcome = submit_payload(&mut pool, &fixture, submission.clone());
        let (reply, mut second_outcome) = oneshot::channel();
        pool.accept_client_payload(Candidate::new(submission), reply, fixture.get_view());
        assert_eq!(second_outcome.try_recv(), Ok(Err(Rejection::Unavailable)));
        fixture.advance_time(500);
        pool.enqueue_deferred_payloads(&fixture.time);
        assert_eq!(pool.mempool.list_own_entries(0).count(), 1);
        assert_eq!(first_outcome.try_recv(), Err(TryRecvError::Empty));
    }

    /// journal/bugs/fixed/server/copy-1.md
    #[test]
    fn a_copy_of_a_record_that_a_peer_has_gossiped_before_its_slot_is_refused() {
        let (mut fixture, mut pool) = create_pool(4);
        fixture.time.wall_ms = START_MS + 10_000;
        let submission = fixture.create_submissions(1).remove(0);
        let candidate = fixture.verify_payload(submission.clone());
        fixture.time.wall_ms -= MAX_CLOCK_LEAD_MS;
        pool.accept_peer_payload(fixture.get_key(1), candidate, fixture.get_view());
        assert_eq!(pool.mempool.count_records(), 1);
        let mut outcome = submit_payload(&mut pool, &fixture, submission);
        assert_eq!(outcome.try_recv(), Ok(Err(Rejection::Unavailable)));
    }

    #[test]
    fn a_payload_that_is_valid_only_by_a_faster_clock_is_taken_from_a_peer_but_not_a_client() {
        let (mut fixture, mut pool) = create_pool(4);
        fixture.time.wall_ms = START_MS + 10_000;
        let payloads: [Payload; 2] = [
            fixture.create_submissions(1).remove(0).into(),
            fixture.create_groups(9, 1).remove(0).into(),
        ];
        for (lead_ms, is_taken) in [(1, true), (MAX_CLOCK_LEAD_MS + 1, false)] {
            fixture.time.wall_ms = START_MS + 10_000 - lead_ms;
            for payload in payloads.clone() {
                let mut outcome = submit_payload(&mut pool, &fixture, payload.clone());
                assert_eq!(outcome.try_recv(), Ok(Err(Rejection::Unavailable)));
                let (peer, candidate) = (fixture.get_key(1), Candidate::new(payload));
                assert_eq!(
                    pool.precheck_peer_payload(peer, &candidate, fixture.get_view()),
                    is_taken
                );
            }
        }
    }

    #[test]
    fn a_group_is_taken_once_between_the_last_expiry_of_its_period_and_its_release_deadline() {
        let (mut fixture, mut pool) = create_pool(4);
        // The period ends after 60 minutes, its last expiry after 63, and this slot after 20.
        let [saved, pending, late] = [(); 3].map(|()| fixture.create_groups(1199, 1).remove(0));
        fixture.time.wall_ms = START_MS + 80 * 60_000;
        commit_body(
            &mut pool,
            &mut fixture,
            Body { groups: vec![saved.clone()], ..Body::default() },
        );
        assert_eq!(submit_payload(&mut pool, &fixture, saved).try_recv(), Ok(Ok((1, vec![0]))));
        assert_eq!(
            submit_payload(&mut pool, &fixture, pending).try_recv(),
            Err(TryRecvError::Empty)
        );

        let (mut fixture, mut pool) = create_pool(4);
        fixture.time.wall_ms = START_MS + 80 * 60_000 + 1;
        commit_body(&mut pool, &mut fixture, Body::default());
        assert_eq!(
            submit_payload(&mut pool, &fixture, late).try_recv(),
            Ok(Err(Rejection::Expired))
        );
    }

    #[test]
    fn a_full_queue_of_one_exit_refuses_neither_another_exit_nor_work() {
        let (mut fixture, mut pool) = create_pool(40);
        let mut submit_group = |slot| {
            let group = fixture.create_groups(slot, 1).remove(0);
            submit_payload(&mut pool, &fixture, group).try_recv()
        };
        (0..get_group_window(40))
            .for_each(|_| assert_eq!(submit_group(0), Err(TryRecvError::Empty)));
        assert_eq!(submit_group(0), Ok(Err(Rejection::Overloaded)));
        assert_eq!(submit_group(1), Err(TryRecvError::Empty));
        let submissions = fixture.create_submissions(400).into_iter();
        let outcomes = submissions
            .map(|submission| submit_payload(&mut pool, &fixture, submission).try_recv());
        assert_eq!(
            outcomes.filter(|outcome| *outcome != Ok(Err(Rejection::Overloaded))).count(),
            384
        );
    }

    #[test]
    fn a_commit_answers_a_group_and_later_whatever_it_made_a_repeat_or_excess() {
        let parameters = Parameters { pass_limit_per_s: 100, ..Fixture::create_parameters(2) };
        let mut fixture = Fixture::with_parameters(4, parameters);
        let mut pool = PendingPool::new(&fixture.epoch);
        let [group, excess] = [3, 98].map(|count| fixture.create_groups(0, count).remove(0));
        let repeat = fixture.sign_groups(0, &group.records[1..]).remove(0);
        let mut outcomes =
            [group.clone(), repeat, excess].map(|group| submit_payload(&mut pool, &fixture, group));
        commit_body(&mut pool, &mut fixture, Body { groups: vec![group], ..Body::default() });
        assert_eq!(outcomes[0].try_recv(), Ok(Ok((1, vec![0, 1, 2]))));
        fixture.advance_time(601);
        pool.evict_stale_items(fixture.get_view());
        assert_eq!(outcomes[1].try_recv(), Ok(Ok((1, vec![1, 2]))));
        assert_eq!(outcomes[2].try_recv(), Ok(Err(Rejection::Invalid)));
        assert!(pool.is_empty());
    }

    #[test]
    fn a_record_that_no_block_takes_stays_until_it_expires_in_agreed_time() {
        let (mut fixture, mut pool) = create_pool(4);
        let submission = fixture.create_submissions(1).remove(0);
        let mut outcome = submit_payload(&mut pool, &fixture, submission);
        fixture.advance_time(3_700_000);
        pool.evict_stale_items(fixture.get_view());
        assert_eq!(outcome.try_recv(), Err(TryRecvError::Empty));
        commit_body(&mut pool, &mut fixture, Body::default());
        pool.evict_stale_items(fixture.get_view());
        assert_eq!(outcome.try_recv(), Ok(Err(Rejection::Expired)));
    }

    /// The second record was verified by a clock that was an hour ahead of the change's block.
    #[test]
    fn a_higher_price_evicts_only_work_for_a_slot_beyond_the_offer_horizon() {
        let (mut fixture, mut pool) = create_pool(4);
        let last_block = fixture
            .build_last_block(Parameters { record_difficulty: 2048, ..fixture.get_parameters() });
        let mut outcomes = [0, 2 * qcf_protocol::constants::MIN_OFFER_LEAD_MS].map(|delay_ms| {
            fixture.advance_time(delay_ms);
            let submission = fixture.create_submissions(1).remove(0);
            submit_payload(&mut pool, &fixture, submission)
        });
        pool.enter_epoch(&fixture.create_next_epoch(&last_block));
        assert_eq!(outcomes[0].try_recv(), Err(TryRecvError::Empty));
        assert_eq!(outcomes[1].try_recv(), Ok(Err(Rejection::Unavailable)));
    }

    #[test]
    fn a_change_that_clients_repeat_is_broadcast_once_in_an_interval() {
        let (fixture, mut pool) = create_pool(4);
        let change = fixture.create_change(fixture.get_parameters(), Some(u64::MAX));
        let mut time = fixture.time;
        for is_first in [true, false, false] {
            pool.accept_client_change(change.clone(), &fixture.epoch);
            assert_eq!(pool.take_change_broadcast(&time).is_some(), is_first);
        }
        for is_unsent in [true, false] {
            time.now_ms = time.add(CHANGE_BROADCAST_INTERVAL);
            assert_eq!(pool.take_change_broadcast(&time).is_some(), is_unsent);
        }
    }

    #[test]
    fn a_gossiped_change_replaces_only_one_that_expires_sooner() {
        let (fixture, mut pool) = create_pool(4);
        let now_ms = fixture.time.wall_ms;
        for expiry_ms in [None, Some(now_ms + 1), Some(now_ms + 3), Some(now_ms + 2)] {
            pool.accept_peer_change(
                fixture.create_change(fixture.get_parameters(), expiry_ms),
                fixture.get_view(),
            );
            assert_eq!(pool.is_empty(), expiry_ms.is_none());
        }
        assert!(pool.get_timely_change(&fixture.epoch, now_ms + 3).is_some());
        assert!(pool.get_timely_change(&fixture.epoch, now_ms + 4).is_none());
        assert!(pool.is_empty());
    }
}
