//! Decides when the payloads and nonce roots of this server's clients go to which peers.
//! [`LargeGossip`](super::large_gossip::LargeGossip) sends the large transactions.

use std::{collections::BTreeMap, sync::Arc};

use qcf_consensus::{Dissemination, PeerKey};
use qcf_protocol::{Body, ServerIndex, mixing::Transaction};

use super::{mempool::Entry, pending_pool::PendingPool};
use crate::replica::{
    consensus::{assembler::LOOKAHEAD_VIEW_COUNT, candidate::Payload},
    membership::epoch::Epoch,
    peers::messages::{
        MAX_PENDING_GROUP_COUNT, MAX_PENDING_RECORD_COUNT, MAX_PENDING_TRANSACTIONS_SIZE,
        PendingMessage,
    },
    time::{RoundTrips, Time},
};

/// How many of the next leaders get a server's nonce root: the third still has it in time if two
/// fail.
const TARGET_LEADER_COUNT: usize = 3;
/// The least time between two messages to a peer: it bounds the messages under load at little
/// latency.
pub(super) const FLUSH_INTERVAL: RoundTrips = RoundTrips(0.2);

/// The state of one epoch.
pub struct Gossip {
    dissemination: Dissemination,
    /// By roster index.
    progress: Vec<PeerProgress>,
    last_flush: FlushMark,
    next_flush_ms: u64,
    /// The own envelopes that arrived by this time have missed a block with a later nonce.
    overdue_ms: u64,
}

/// What this server has sent to one peer.
#[derive(Clone, Copy, Default)]
struct PeerProgress {
    /// The sequence number of the first own record that the peer lacks.
    record_sequence: u64,
    /// The view that the last nonce root was meant for, and the first nonce that it lacked.
    nonces: (u64, u64),
    /// The `overdue_ms` up to which it has got the envelopes again.
    repeated_ms: u64,
}

/// The state at a flush. While it stays the same, another flush has nothing to send.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct FlushMark {
    open_view: u64,
    record_end: u64,
    nonce_end: u64,
}

#[derive(Clone, Copy)]
pub struct Leader {
    pub index: ServerIndex,
    pub is_up: bool,
}

pub enum GossipAction {
    WaitUntil(u64),
    /// Send each message to its recipients.
    Send(Vec<(Vec<PeerKey>, PendingMessage)>),
}

impl Gossip {
    pub fn new(dissemination: Dissemination, epoch: &Epoch) -> Self {
        Self {
            dissemination,
            progress: vec![PeerProgress::default(); epoch.get_server_count()],
            last_flush: FlushMark::default(),
            next_flush_ms: 0,
            overdue_ms: 0,
        }
    }

    /// Lets the next flush ignore [`FLUSH_INTERVAL`].
    pub fn expedite_flush(&mut self) {
        self.next_flush_ms = 0;
    }

    /// Lets the own envelopes that arrived by `arrival_ms` go once more to each leader, with its next nonce root.
    /// A lost root is sent again in each view, so a lost connection would otherwise delay only notes.
    pub fn repeat_envelopes(&mut self, arrival_ms: u64) {
        self.overdue_ms = self.overdue_ms.max(arrival_ms);
    }

    /// Returns the messages with the own records and nonces that the peers lack. `open_view` is the
    /// first view without a proposal, and `get_leader` returns `None` while no engine runs.
    pub fn flush_pending(
        &mut self,
        epoch: &Epoch,
        pending: &mut PendingPool,
        open_view: u64,
        get_leader: impl Fn(u64) -> Option<Leader>,
        time: &Time,
    ) -> Option<GossipAction> {
        assert_eq!(self.progress.len(), epoch.get_server_count(), "the roster has changed");
        let (record_end, nonce_end) = (pending.mempool.get_own_end(), pending.nonces.get_own_end());
        let mark = FlushMark { open_view, record_end, nonce_end };
        if mark == self.last_flush || (record_end, nonce_end) == (0, 0) {
            return None;
        }
        if time.now_ms < self.next_flush_ms {
            return Some(GossipAction::WaitUntil(self.next_flush_ms));
        }
        self.last_flush = mark;
        let (leaders, nonce_root) =
            (list_next_leaders(open_view, get_leader), pending.nonces.build_own_root());
        // Peers that lack the same records get the same message.
        let mut audiences: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (index, key) in epoch.list_peers() {
            let progress = &mut self.progress[usize::from(index)];
            let led_view =
                leaders.iter().find(|(leader, _)| *leader == index).map(|&(_, view)| view);
            let takes_records = led_view.is_some() || self.dissemination == Dissemination::Gossip;
            let lacks_records = takes_records && progress.record_sequence < record_end;
            let first_sequence =
                lacks_records.then(|| std::mem::replace(&mut progress.record_sequence, record_end));
            let nonces = led_view
                .map(|view| (view, nonce_end))
                .filter(|&nonces| nonce_root.is_some() && nonces != progress.nonces);
            progress.nonces = nonces.unwrap_or(progress.nonces);
            if lacks_records || nonces.is_some() {
                let repeated_ms =
                    nonces.map(|_| std::mem::replace(&mut progress.repeated_ms, self.overdue_ms));
                audiences.entry((first_sequence, repeated_ms)).or_default().push(key);
            }
        }
        if audiences.is_empty() {
            return None;
        }
        self.next_flush_ms = time.add(FLUSH_INTERVAL);
        let mut messages = Vec::new();
        for ((first_sequence, repeated_ms), recipients) in audiences {
            let is_repeated = |entry: &&Entry| {
                repeated_ms.is_some_and(|ms| (ms + 1..=self.overdue_ms).contains(&entry.arrival_ms))
                    && entry.candidate.payload.has_envelopes()
            };
            let entries = first_sequence
                .into_iter()
                .flat_map(|first| pending.mempool.list_own_entries(first))
                .filter(|entry| {
                    self.dissemination == Dissemination::WholeBlocks
                        || !entry.candidate.payload.is_large()
                })
                .filter(|entry| !is_repeated(entry))
                .chain(pending.mempool.list_own_entries(0).filter(is_repeated));
            let Body { submissions, groups, transactions, .. } =
                Payload::split_list(entries.map(|entry| entry.candidate.payload.clone()));
            let mut submissions = submissions.chunks(MAX_PENDING_RECORD_COUNT);
            let mut groups = groups.chunks(MAX_PENDING_GROUP_COUNT);
            let mut transactions = transactions.as_slice();
            let mut nonce_root = nonce_root.filter(|_| repeated_ms.is_some());
            while nonce_root.is_some() || submissions.len() + groups.len() + transactions.len() > 0
            {
                let message = PendingMessage {
                    nonce_root: nonce_root.take(),
                    submissions: submissions.next().unwrap_or_default().to_vec(),
                    groups: groups.next().unwrap_or_default().to_vec(),
                    transactions: take_transactions(&mut transactions),
                    ..PendingMessage::default()
                };
                messages.push((recipients.clone(), message));
            }
        }
        Some(GossipAction::Send(messages))
    }
}

/// Removes as many from the start of `transactions` as one message holds.
fn take_transactions(transactions: &mut &[Arc<Transaction>]) -> Vec<Arc<Transaction>> {
    let mut size = 0;
    let fitting = transactions.iter().take(MAX_PENDING_RECORD_COUNT).take_while(|transaction| {
        size += transaction.get_size();
        size <= MAX_PENDING_TRANSACTIONS_SIZE
    });
    // The rules take no transaction that is larger than a message.
    let count = fitting.count().max(1).min(transactions.len());
    transactions.split_off(..count).expect("the count is within the list").to_vec()
}

/// Returns the leaders from `first_view` on, each with its view, until [`TARGET_LEADER_COUNT`] of
/// them are up.
fn list_next_leaders(
    first_view: u64,
    get_leader: impl Fn(u64) -> Option<Leader>,
) -> Vec<(ServerIndex, u64)> {
    let (mut leaders, mut up_count) = (Vec::new(), 0);
    for view in first_view..first_view + LOOKAHEAD_VIEW_COUNT {
        let Some(leader) = get_leader(view) else { break };
        leaders.push((leader.index, view));
        up_count += usize::from(leader.is_up);
        if up_count == TARGET_LEADER_COUNT {
            break;
        }
    }
    leaders
}

#[cfg(test)]
mod tests {
    use qcf_protocol::Nonce;
    use tokio::sync::oneshot;

    use super::*;
    use crate::replica::testing::Fixture;

    struct Scenario {
        fixture: Fixture,
        pending: PendingPool,
        gossip: Gossip,
    }

    impl Scenario {
        fn new(dissemination: Dissemination) -> Self {
            let fixture = Fixture::new(7);
            let gossip = Gossip::new(dissemination, &fixture.epoch);
            Self { pending: PendingPool::new(&fixture.epoch), fixture, gossip }
        }

        fn add_record(&mut self, origin: Option<PeerKey>) {
            self.pending.mempool.insert(self.fixture.create_candidate(), origin, 0);
        }

        /// Server `view` leads each view, and server 2 is down.
        fn flush_pending(&mut self, open_view: u64) -> Option<GossipAction> {
            let get_leader = |view| Some(Leader { index: view as u16, is_up: view != 2 });
            let Fixture { epoch, time, .. } = &self.fixture;
            self.gossip.flush_pending(epoch, &mut self.pending, open_view, get_leader, time)
        }

        /// Returns each message's recipients, payload count and whether it has a nonce root.
        fn list_messages(&mut self, open_view: u64) -> Vec<(Vec<ServerIndex>, usize, bool)> {
            let Some(GossipAction::Send(messages)) = self.flush_pending(open_view) else {
                return Vec::new();
            };
            let summarize_message = |(keys, message): (Vec<PeerKey>, PendingMessage)| {
                let indexes = keys.iter().map(|key| self.fixture.epoch.find_index(key).unwrap());
                (
                    indexes.collect(),
                    message.submissions.len() + message.groups.len(),
                    message.nonce_root.is_some(),
                )
            };
            messages.into_iter().map(summarize_message).collect()
        }
    }

    #[test]
    fn each_own_record_goes_to_every_peer_once_and_flushes_are_paced() {
        let mut scenario = Scenario::new(Dissemination::Gossip);
        scenario.add_record(Some(scenario.fixture.get_key(1)));
        assert_eq!(scenario.list_messages(1), []);
        scenario.add_record(None);
        assert_eq!(scenario.list_messages(1), [((1..7).collect(), 1, false)]);
        scenario.add_record(None);
        scenario.add_record(None);
        let due_ms = scenario.fixture.time.add(FLUSH_INTERVAL);
        assert!(
            matches!(scenario.flush_pending(1), Some(GossipAction::WaitUntil(time_ms)) if time_ms == due_ms)
        );
        scenario.gossip.expedite_flush();
        assert_eq!(scenario.list_messages(1), [((1..7).collect(), 2, false)]);
        scenario.fixture.advance_time(20);
        assert_eq!(scenario.list_messages(2), []);
    }

    #[test]
    fn groups_beyond_the_limit_of_a_message_go_in_another() {
        let mut scenario = Scenario::new(Dissemination::Gossip);
        for _ in 0..=MAX_PENDING_GROUP_COUNT {
            let group = scenario.fixture.create_groups(0, 1).remove(0);
            scenario.pending.mempool.insert(scenario.fixture.verify_payload(group), None, 0);
        }
        let counts = Vec::from_iter(scenario.list_messages(1).iter().map(|message| message.1));
        assert_eq!(counts, [MAX_PENDING_GROUP_COUNT, 1]);
    }

    #[test]
    fn a_nonce_root_goes_to_the_next_three_leaders_that_are_up() {
        let mut scenario = Scenario::new(Dissemination::Gossip);
        scenario.pending.nonces.insert(Nonce([0; 32]), oneshot::channel().0);
        assert_eq!(scenario.list_messages(1), [(vec![1, 2, 3, 4], 0, true)]);
        scenario.fixture.advance_time(20);
        assert_eq!(scenario.list_messages(2), [(vec![5], 0, true)]);
    }

    #[test]
    fn with_whole_blocks_only_the_next_leaders_get_records() {
        let mut scenario = Scenario::new(Dissemination::WholeBlocks);
        scenario.add_record(None);
        assert_eq!(scenario.list_messages(3), [(vec![3, 4, 5], 1, false)]);
    }
}
