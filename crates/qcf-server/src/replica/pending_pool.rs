//! The records, nonces and change that wait for a block, with the rules by which they enter and
//! leave.

use std::collections::VecDeque;

use qcf_consensus::PeerKey;
use qcf_protocol::{Change, Rejection, Submission, constants::MAX_CLOCK_LEAD_MS};

use super::{
    chain::Chain,
    epoch::Epoch,
    flood_detector::FloodDetector,
    mempool::{Candidate, Entry, Mempool, PositionReply},
    nonces::NoncePool,
    time::{RoundTrips, Time},
};

/// A record that a client repeats after this long is sent to the peers again.
const RESEND_AGE: RoundTrips = RoundTrips(10.0);
/// A record that no block has taken after this long is evicted; its client repeats it.
const MAX_RECORD_AGE: RoundTrips = RoundTrips(100.0);
/// A record without work is evicted if its allowance is used up, once it has waited this long and
/// for this many commits. Two blocks may be in flight when it arrives, and a third may be built
/// before it reaches that leader.
const MAX_UNPAID_AGE: RoundTrips = RoundTrips(6.0);
const MAX_UNPAID_COMMIT_COUNT: usize = 4;
/// The least time between two broadcasts of clients' changes. Anyone can repeat a valid change, and
/// peers block a server that floods them.
const CHANGE_BROADCAST_INTERVAL: RoundTrips = RoundTrips(10.0);
const MAX_NONCE_ROOT_AGE: RoundTrips = RoundTrips(20.0);

#[derive(Default)]
pub struct PendingPool {
    /// The work of every entry meets the difficulty of the latest epoch.
    pub mempool: Mempool,
    pub nonces: NoncePool,
    /// Verified, and leads to the next epoch.
    change: Option<Box<Change>>,
    /// Whether a client has submitted a change since the last broadcast.
    is_change_unsent: bool,
    next_change_broadcast_ms: u64,
    /// Of the last [`MAX_UNPAID_COMMIT_COUNT`] blocks, oldest first.
    commit_times_ms: VecDeque<u64>,
    flood_detector: FloodDetector,
}

/// What a record is checked against.
#[derive(Clone, Copy)]
pub struct ChainView<'a> {
    pub epoch: &'a Epoch,
    pub chain: &'a Chain,
    pub time: &'a Time,
}

impl PendingPool {
    pub fn is_empty(&self) -> bool {
        self.mempool.get_count() == 0 && self.nonces.is_empty() && self.change.is_none()
    }

    pub fn enter_epoch(&mut self, epoch: &Epoch) {
        self.mempool.evict_underpaid_entries(epoch.get_record_difficulty());
        self.nonces.remove_abandoned(u64::MAX);
        self.change = None;
    }

    /// `reply` gets the record's position once it is committed, or the reason why it will not be.
    pub fn accept_client_record(
        &mut self,
        candidate: Candidate,
        reply: PositionReply,
        view: ChainView,
    ) {
        let key = candidate.get_key();
        if let Some(position) = view.find_position(&candidate) {
            let _ = reply.send(Ok(position));
            return;
        }
        let is_disseminated = self.mempool.get_entry(&key).is_some_and(|entry| {
            entry.is_own()
                && !self.is_new_or_adds_work(&candidate)
                && entry.arrival_ms > view.time.subtract(RESEND_AGE)
        });
        if !is_disseminated {
            if let Err(rejection) = self.admit_client_record(&candidate, view) {
                let _ = reply.send(Err(rejection));
                return;
            }
            self.mempool.insert(candidate, None, view.time.now_ms);
        }
        self.mempool.add_waiter(&key, reply);
    }

    /// Notes that `peer` has gossiped `candidate`, before any check.
    pub fn observe_peer_record(&mut self, peer: PeerKey, candidate: &Candidate, time: &Time) {
        if self.mempool.has_excess_records(candidate.select_queue(Some(peer)))
            && self.mempool.get_entry(&candidate.get_key()).is_none()
        {
            self.flood_detector.record_waste(peer, time);
        }
    }

    pub fn record_blocked_peer(&mut self, peer: PeerKey, time: &Time) {
        self.flood_detector.record_block(peer, time);
    }

    /// Returns [`Mempool::list_entries`] without the queues of flooders.
    pub fn list_proposable_records(&self) -> impl Iterator<Item = (Option<PeerKey>, &Entry)> {
        let is_flooder = |peer| self.flood_detector.is_flooder(&peer);
        self.mempool.list_entries().filter(move |(origin, _)| !origin.is_some_and(is_flooder))
    }

    /// Leaves the records of `peer` out of this server's blocks, as those of the worst flooder.
    pub fn mark_flooder(&mut self, peer: PeerKey, time: &Time) {
        self.flood_detector.record_max_waste(peer, time);
    }

    /// Returns whether `candidate` from `peer` would enter the mempool if its work is valid. A record
    /// that is there already needs no check: it enters the queue of `peer`, and this returns `false`.
    pub fn precheck_peer_record(
        &mut self,
        peer: PeerKey,
        candidate: &Candidate,
        view: ChainView,
    ) -> bool {
        let queue = candidate.select_queue(Some(peer));
        if !self.is_new_or_adds_work(candidate) {
            self.mempool.enqueue_entry(&candidate.get_key(), queue, view.time.now_ms);
            return false;
        }
        self.mempool.has_capacity(queue)
            && view.get_validity_delay_ms(&candidate.submission).is_ok()
            && view.find_position(candidate).is_none()
    }

    /// Drops `candidate` unless it is admitted and its work, if any, is verified.
    pub fn accept_peer_record(&mut self, peer: PeerKey, candidate: Candidate, view: ChainView) {
        if candidate.is_verified(view.epoch.get_record_difficulty())
            && self.precheck_peer_record(peer, &candidate, view)
        {
            self.mempool.insert(candidate, Some(peer), view.time.now_ms);
        }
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

    pub fn record_commit(&mut self, time: &Time) {
        if self.commit_times_ms.len() == MAX_UNPAID_COMMIT_COUNT {
            self.commit_times_ms.pop_front();
        }
        self.commit_times_ms.push_back(time.now_ms);
    }

    /// Evicts what no block will take, and what has waited too long.
    pub fn evict_stale_items(&mut self, view: ChainView) {
        let (oldest_ms, oldest_unpaid_ms) =
            (view.time.subtract(MAX_RECORD_AGE), view.time.subtract(MAX_UNPAID_AGE));
        let (ledger, parameters) =
            (view.chain.get_committed(), &view.epoch.network.get_config().parameters);
        let nth_commit_ms = self.commit_times_ms.iter().nth_back(MAX_UNPAID_COMMIT_COUNT - 1);
        self.mempool.evict_entries(|entry| {
            let Submission { log, record, work } = &entry.candidate.submission;
            let has_missed_blocks = Some(&entry.arrival_ms) < nth_commit_ms;
            let outcome = if entry.arrival_ms >= oldest_unpaid_ms {
                None
            } else if let Some(position) = view.find_position(&entry.candidate) {
                Some(Ok(position))
            } else if record.is_expired(ledger.time_ms) {
                Some(Err(Rejection::Expired))
            } else if work.is_none()
                && has_missed_blocks
                && !ledger.has_allowance(parameters, *log, ledger.time_ms, 1, 1)
            {
                Some(Err(Rejection::WorkRequired))
            } else {
                (entry.arrival_ms < oldest_ms).then_some(Err(Rejection::NoQuorum))
            };
            if let (Some(Err(_)), Some(peer), true) =
                (outcome, entry.payer, has_missed_blocks && !entry.is_own())
            {
                self.flood_detector.record_waste(peer, view.time);
            }
            outcome
        });
        self.flood_detector.update_flooders(view.epoch.get_fault_limit(), view.time);
        self.nonces.remove_abandoned(view.time.subtract(MAX_NONCE_ROOT_AGE));
    }

    fn is_new_or_adds_work(&self, candidate: &Candidate) -> bool {
        self.mempool.get_entry(&candidate.get_key()).is_none_or(|entry| {
            candidate.submission.work.is_some() && entry.candidate.submission.work.is_none()
        })
    }

    fn admit_client_record(&self, candidate: &Candidate, view: ChainView) -> Result<(), Rejection> {
        let Submission { log, work, .. } = candidate.submission;
        // A record that waited here to become valid would look like a backlog to the relays. Work
        // was verified at the difficulty of the tip, which may be of the epoch before.
        if view.get_validity_delay_ms(&candidate.submission)? > 0
            || !candidate.is_verified(view.epoch.get_record_difficulty())
        {
            return Err(Rejection::Unavailable);
        }
        if !self.mempool.has_capacity(candidate.select_queue(None)) {
            return Err(Rejection::Overloaded);
        }
        if work.is_some() || self.mempool.get_entry(&candidate.get_key()).is_some() {
            return Ok(());
        }
        let (log_count, overall_count) = self.mempool.get_free_counts(log);
        let (ledger, parameters) =
            (view.chain.get_committed(), &view.epoch.network.get_config().parameters);
        let time_ms = view.time.wall_ms.max(ledger.time_ms);
        match ledger.has_allowance(parameters, log, time_ms, log_count + 1, overall_count + 1) {
            true => Ok(()),
            false => Err(Rejection::WorkRequired),
        }
    }
}

impl ChainView<'_> {
    fn find_position(&self, candidate: &Candidate) -> Option<u64> {
        let expiry_s = candidate.submission.record.get_expiry_s();
        self.chain.get_index().get_position(&candidate.get_key(), expiry_s)
    }

    /// Returns 0 if a block could hold `submission` now, and [`MAX_CLOCK_LEAD_MS`] if only one that
    /// far ahead could: the sender's checkpoint may be ahead of this server's checkpoint and clock.
    fn get_validity_delay_ms(&self, submission: &Submission) -> Result<u64, Rejection> {
        let Submission { log, record, .. } = submission;
        let (agreed_ms, network) = (self.chain.get_committed().time_ms, &self.epoch.network);
        if record.is_expired(agreed_ms) {
            return Err(Rejection::Expired);
        }
        if log.mailbox >= network.get_config().parameters.get_layout(log.period).get_mailbox_count()
        {
            return Err(Rejection::Invalid);
        }
        let is_admitted_at = |time_ms| {
            network.get_schedule().admits_record(time_ms, log.period, record.get_expiry_s())
        };
        if is_admitted_at(agreed_ms) || is_admitted_at(self.time.wall_ms) {
            Ok(0)
        } else if is_admitted_at(self.time.wall_ms + MAX_CLOCK_LEAD_MS) {
            Ok(MAX_CLOCK_LEAD_MS)
        } else {
            Err(Rejection::Invalid)
        }
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::Parameters;
    use tokio::sync::oneshot;

    use super::*;
    use crate::replica::{
        mempool::MAX_OWN_RECORD_COUNT,
        testing::{Fixture, TRIVIAL_WORK, verify_submission},
    };

    type Outcome = oneshot::Receiver<Result<u64, Rejection>>;

    fn submit_record(pool: &mut PendingPool, fixture: &Fixture, submission: Submission) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        pool.accept_client_record(verify_submission(submission), reply, fixture.get_view());
        outcome
    }

    #[test]
    fn a_record_that_is_valid_only_by_a_faster_clock_is_taken_from_a_peer_but_not_a_client() {
        let (mut fixture, mut pool) = (Fixture::new(4), PendingPool::default());
        fixture.advance_time(3_600_000 - 2000);
        let mut submission = fixture.create_submissions(1, None).remove(0);
        submission.log.period = 1;
        let mut outcome = submit_record(&mut pool, &fixture, submission.clone());
        assert_eq!(outcome.try_recv(), Ok(Err(Rejection::Unavailable)));
        let peer = fixture.get_key(1);
        assert!(pool.precheck_peer_record(
            peer,
            &Candidate::new(submission.clone()),
            fixture.get_view()
        ));
        submission.log.period = 2;
        assert!(!pool.precheck_peer_record(peer, &Candidate::new(submission), fixture.get_view()));
    }

    #[test]
    fn a_client_beyond_the_allowance_is_asked_for_work_and_then_accepted() {
        let parameters =
            Parameters { mailbox_allowance_per_s: 1, record_difficulty: 4, ..Parameters::new(2) };
        let (mut fixture, mut pool) =
            (Fixture::with_parameters(4, parameters), PendingPool::default());
        let submissions = fixture.create_submissions(11, None);
        let submit =
            |submission: &Submission| submit_record(&mut pool, &fixture, submission.clone());
        let mut outcomes: Vec<_> = submissions.iter().map(submit).collect();
        assert!(outcomes[9].try_recv().is_err());
        assert_eq!(outcomes[10].try_recv(), Ok(Err(Rejection::WorkRequired)));
        submit_record(
            &mut pool,
            &fixture,
            Submission { work: Some(TRIVIAL_WORK), ..submissions[10] },
        );
        assert_eq!(pool.mempool.get_count(), 11);

        fixture.advance_time(10_001);
        pool.evict_stale_items(fixture.get_view());
        assert_eq!(outcomes[9].try_recv(), Ok(Err(Rejection::NoQuorum)));
        assert!(pool.is_empty());
    }

    #[test]
    fn a_full_queue_of_records_with_work_refuses_no_record_without() {
        let (mut fixture, mut pool) = (Fixture::new(4), PendingPool::default());
        for _ in 0..MAX_OWN_RECORD_COUNT {
            pool.mempool.insert(fixture.create_candidate(Some(TRIVIAL_WORK)), None, 0);
        }
        let outcomes = [Some(TRIVIAL_WORK), None].map(|work| {
            let submission = fixture.create_submissions(1, work).remove(0);
            submit_record(&mut pool, &fixture, submission).try_recv().ok()
        });
        assert_eq!(outcomes, [Some(Err(Rejection::Overloaded)), None]);
    }

    #[test]
    fn a_record_without_work_waits_for_its_turn_however_slow_the_blocks_are() {
        let parameters = Parameters { mailbox_allowance_per_s: 1, ..Parameters::new(2) };
        let (mut fixture, mut pool) =
            (Fixture::with_parameters(4, parameters), PendingPool::default());
        let mut submissions = fixture.create_submissions(11, None);
        let mut outcome = submit_record(&mut pool, &fixture, submissions.pop().unwrap());
        // Other records use up the allowance.
        let executed = fixture.build_block(fixture.chain.get_committed(), 1, submissions);
        fixture.chain.commit_transfer(executed.ledger.clone(), Default::default());
        for _ in 0..MAX_UNPAID_COMMIT_COUNT {
            fixture.advance_time(400);
            pool.evict_stale_items(fixture.get_view());
            assert!(outcome.try_recv().is_err());
            pool.record_commit(&fixture.time);
        }
        pool.evict_stale_items(fixture.get_view());
        assert_eq!(outcome.try_recv(), Ok(Err(Rejection::WorkRequired)));
    }

    #[test]
    fn no_record_of_a_flooder_is_proposed_unless_another_peer_sends_it_too() {
        let (mut fixture, mut pool) = (Fixture::new(4), PendingPool::default());
        let (flood, honest) =
            (fixture.create_submissions(2000, None), fixture.create_submissions(1024, None));
        let receive_records = |pool: &mut PendingPool, index, submissions: &[Submission]| {
            for candidate in submissions.iter().cloned().map(Candidate::new) {
                pool.observe_peer_record(fixture.get_key(index), &candidate, &fixture.time);
                pool.accept_peer_record(fixture.get_key(index), candidate, fixture.get_view());
            }
            pool.evict_stale_items(fixture.get_view());
            pool.list_proposable_records().count()
        };
        assert_eq!(receive_records(&mut pool, 1, &honest), 1024);
        assert_eq!(receive_records(&mut pool, 2, &flood), 1024);
        assert_eq!(receive_records(&mut pool, 1, &flood[..1]), 1025);
        assert_eq!(receive_records(&mut pool, 2, &honest), 1025);
    }

    #[test]
    fn evictions_mark_a_flooder_only_if_blocks_were_committed_meanwhile() {
        for (commit_count, expected_count) in [(0, 1), (MAX_UNPAID_COMMIT_COUNT, 0)] {
            let (mut fixture, mut pool) = (Fixture::new(4), PendingPool::default());
            let peer = fixture.get_key(1);
            (0..1000).for_each(|_| {
                pool.accept_peer_record(peer, fixture.create_candidate(None), fixture.get_view())
            });
            fixture.advance_time(10_001);
            (0..commit_count).for_each(|_| pool.record_commit(&fixture.time));
            pool.evict_stale_items(fixture.get_view());
            pool.accept_peer_record(peer, fixture.create_candidate(None), fixture.get_view());
            assert_eq!(pool.list_proposable_records().count(), expected_count);
        }
    }

    #[test]
    fn work_that_was_verified_before_the_difficulty_rose_enters_no_block() {
        let (mut fixture, mut pool) = (Fixture::new(4), PendingPool::default());
        let submissions = fixture.create_submissions(3, Some(TRIVIAL_WORK));
        let mut earlier = submit_record(&mut pool, &fixture, submissions[0].clone());
        let last_block = fixture
            .build_last_block(Parameters { record_difficulty: 2048, ..fixture.get_parameters() });
        fixture.epoch = fixture.create_next_epoch(&last_block);
        assert!(fixture.epoch.has_raised_difficulty());
        pool.enter_epoch(&fixture.epoch);
        let mut later = submit_record(&mut pool, &fixture, submissions[1].clone());
        pool.accept_peer_record(
            fixture.get_key(1),
            verify_submission(submissions[2].clone()),
            fixture.get_view(),
        );
        assert_eq!(
            [earlier.try_recv(), later.try_recv()],
            [const { Ok(Err(Rejection::Unavailable)) }; 2]
        );
        assert!(pool.is_empty());
    }

    #[test]
    fn a_change_that_clients_repeat_is_broadcast_once_in_an_interval() {
        let (fixture, mut pool) = (Fixture::new(4), PendingPool::default());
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
        let (fixture, mut pool) = (Fixture::new(4), PendingPool::default());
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
