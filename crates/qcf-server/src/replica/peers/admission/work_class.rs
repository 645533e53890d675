//! The queues in which admitted work waits: one for each peer in each work class, each with a budget.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use qcf_consensus::PeerKey;

use super::budget::{Budget, Rate};

const MIB: usize = 1024 * 1024;

/// A class of work with its own queues and budgets, so that a peer's bulk work does not delay its
/// urgent work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// Proposals and responses that are cheap to decode.
    Blocks,
    /// Queries that are answered from memory.
    Queries,
    /// Queries for a signature on a root of nonces.
    Attestations,
    /// Groups, nonce roots, and records up to the verification of their work.
    Gossip,
    /// Proposals and responses that may be large or hold addresses.
    BlockDecoding,
    /// Gossiped changes.
    GossipChecks,
    /// Checkpoints and transitions.
    RecoveryChecks,
    /// The work of gossiped records, and the proofs of gossiped transactions.
    TransactionChecks,
    /// Queries for pages, summaries and blobs. The mixer paces the answers for blobs.
    Reads,
}

#[derive(Clone, Copy, Debug)]
pub struct WorkClassLimits {
    /// The threads that run the work class's work at once; 0 if the event loop runs it.
    pub worker_count: usize,
    /// The CPU time in each second that the whole roster may use. Each peer gets an equal part.
    pub cpu_time_per_s: Duration,
    /// How far one peer may exceed its part. `None` for work that this server asked for, or that
    /// comes once in a view: its cost only decides which peer is served next.
    pub burst: Option<Duration>,
    /// Of one peer's queue. Beyond either limit, its oldest item is dropped.
    pub max_item_count: usize,
    pub max_size: usize,
}

/// One work class's queues. `T` is the work.
pub struct FairQueue<T> {
    limits: WorkClassLimits,
    /// In nanoseconds of CPU time.
    rate: Rate,
    budgets: BTreeMap<PeerKey, Budget>,
    /// None is empty.
    queues: BTreeMap<PeerKey, PeerQueue<T>>,
    next_sequence: u64,
    running_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Dropped {
    pub item_count: usize,
    pub size: usize,
}

struct PeerQueue<T> {
    /// Each with its sequence number and size.
    items: VecDeque<(u64, usize, T)>,
    size: usize,
}

impl WorkClass {
    /// In order of priority.
    pub const ALL: [Self; 9] = [
        Self::Blocks,
        Self::Queries,
        Self::Attestations,
        Self::Gossip,
        Self::BlockDecoding,
        Self::GossipChecks,
        Self::RecoveryChecks,
        Self::TransactionChecks,
        Self::Reads,
    ];

    /// A third of the rates' sum is what faulty peers can take: 0.3 of a core, and 0.5 more if
    /// they pay the work of that many records or envelopes.
    pub const fn get_limits(self) -> WorkClassLimits {
        let (worker_count, cpu_ms_per_s, burst_ms, max_item_count, max_size) = match self {
            Self::Blocks => (0, 1000, None, 64, 12 * MIB),
            Self::Queries => (0, 80, Some(15), 64, MIB / 4),
            Self::Attestations => (0, 80, Some(5), 16, MIB / 64),
            Self::Gossip => (0, 160, Some(15), 256, 2 * MIB),
            Self::BlockDecoding => (2, 1000, None, 16, 6 * MIB),
            Self::GossipChecks => (1, 120, Some(100), 256, MIB),
            Self::RecoveryChecks => (1, 80, Some(30), 8, MIB / 2),
            Self::TransactionChecks => (2, 1600, Some(200), 256, 2 * MIB),
            Self::Reads => (2, 400, Some(20), 64, MIB / 4),
        };
        WorkClassLimits {
            worker_count,
            cpu_time_per_s: Duration::from_millis(cpu_ms_per_s),
            burst: match burst_ms {
                Some(burst_ms) => Some(Duration::from_millis(burst_ms)),
                None => None,
            },
            max_item_count,
            max_size,
        }
    }
}

impl<T> FairQueue<T> {
    pub fn new(limits: WorkClassLimits) -> Self {
        Self {
            limits,
            rate: Rate { amount_per_s: 0, burst: limits.burst.map_or(u64::MAX, to_ns) },
            budgets: BTreeMap::new(),
            queues: BTreeMap::new(),
            next_sequence: 0,
            running_count: 0,
        }
    }

    /// Gives each peer one of `part_count` equal parts of the work class's CPU time.
    pub fn set_part_count(&mut self, part_count: usize) {
        self.rate.amount_per_s = to_ns(self.limits.cpu_time_per_s) / part_count as u64;
    }

    /// Credits the time until `now_ms` at the current rate, and returns how many peers have a debt.
    pub fn settle_debts(&mut self, now_ms: u64) -> usize {
        let debts = self.budgets.values_mut().map(|budget| budget.settle_debt(self.rate, now_ms));
        debts.filter(|&debt| debt > 0).count()
    }

    pub fn retain_peers(&mut self, is_known: impl Fn(&PeerKey) -> bool) {
        self.budgets.retain(|peer, _| is_known(peer));
        self.queues.retain(|peer, _| is_known(peer));
    }

    /// Returns the older items that were dropped to make room.
    pub fn push_item(&mut self, peer: PeerKey, item: T, size: usize) -> Dropped {
        let WorkClassLimits { max_item_count, max_size, .. } = self.limits;
        assert!(size <= max_size, "an item of {size} bytes exceeds the class's {max_size}");
        let queue =
            self.queues.entry(peer).or_insert_with(|| PeerQueue { items: [].into(), size: 0 });
        let (old_count, old_size) = (queue.items.len(), queue.size);
        while queue.items.len() == max_item_count || queue.size + size > max_size {
            queue.pop_item();
        }
        let dropped =
            Dropped { item_count: old_count - queue.items.len(), size: old_size - queue.size };
        queue.items.push_back((self.next_sequence, size, item));
        queue.size += size;
        self.next_sequence += 1;
        dropped
    }

    /// Takes the oldest item of the peer with the least debt, unless every worker is busy or every
    /// waiting peer has used up its budget. One call of [`Self::finish_item`] must follow.
    pub fn start_item(&mut self, now_ms: u64) -> Option<(PeerKey, T)> {
        if self.running_count == self.limits.worker_count.max(1) {
            return None;
        }
        let get_debt =
            |peer| self.budgets.get(peer).map_or(0, |budget| budget.get_debt(self.rate, now_ms));
        let (debt, _, &peer) = (self.queues.iter())
            .map(|(peer, queue)| (get_debt(peer), queue.items[0].0, peer))
            .min()?;
        if debt >= self.rate.burst {
            return None;
        }
        let queue = self.queues.get_mut(&peer).expect("the peer has a queue");
        let item = queue.pop_item();
        if queue.items.is_empty() {
            self.queues.remove(&peer);
        }
        self.running_count += 1;
        Some((peer, item))
    }

    pub fn finish_item(&mut self, peer: PeerKey, cost: Duration, now_ms: u64) {
        assert!(self.running_count > 0, "an item finished that was not started");
        self.running_count -= 1;
        self.budgets.entry(peer).or_default().charge(self.rate, to_ns(cost), now_ms);
    }

    pub fn list_items(&self) -> impl Iterator<Item = &T> {
        self.queues.values().flat_map(|queue| &queue.items).map(|(.., item)| item)
    }

    pub fn clear_queue(&mut self, peer: &PeerKey) {
        self.queues.remove(peer);
    }

    pub fn get_queued_size(&self) -> usize {
        self.queues.values().map(|queue| queue.size).sum()
    }
}

impl<T> PeerQueue<T> {
    fn pop_item(&mut self) -> T {
        let (_, size, item) = self.items.pop_front().expect("the queue is not empty");
        self.size -= size;
        item
    }
}

fn to_ns(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use qcf_crypto::ed25519::PublicKey;

    use super::*;

    const SERVER_COUNT: usize = 40;
    const FAULT_LIMIT: usize = 13;

    fn create_queue<T>(class: WorkClass) -> FairQueue<T> {
        let mut queue = FairQueue::new(class.get_limits());
        queue.set_part_count(SERVER_COUNT);
        queue
    }

    fn create_key(index: usize) -> PeerKey {
        PublicKey([index as u8; 32])
    }

    /// Runs `class` on one thread for 100 s. The faulty peers always have items of 20 ms waiting, and
    /// each honest peer sends one of 1 ms each second.
    #[test]
    fn faulty_peers_get_their_part_of_each_class_and_delay_no_honest_peer_for_long() {
        const DURATION_MS: u64 = 100_000;
        const FAULTY_COST_MS: u64 = 20;
        for class in WorkClass::ALL {
            let WorkClassLimits { burst: Some(burst), cpu_time_per_s, .. } = class.get_limits()
            else {
                continue;
            };
            let mut queue = create_queue(class);
            let (mut busy_until_ms, mut faulty_ms, mut longest_wait_ms, mut honest_count) =
                (0, 0, 0, 0);
            for now_ms in 0..DURATION_MS {
                queue.push_item(
                    create_key(now_ms as usize % FAULT_LIMIT),
                    (FAULTY_COST_MS, now_ms),
                    1,
                );
                if let index @ FAULT_LIMIT..SERVER_COUNT = now_ms as usize % 1000 {
                    queue.push_item(create_key(index), (1, now_ms), 1);
                }
                if now_ms >= busy_until_ms
                    && let Some((peer, (cost_ms, arrival_ms))) = queue.start_item(now_ms)
                {
                    queue.finish_item(peer, Duration::from_millis(cost_ms), now_ms);
                    busy_until_ms = now_ms + cost_ms;
                    if cost_ms == FAULTY_COST_MS {
                        faulty_ms += cost_ms;
                    } else {
                        honest_count += 1;
                        longest_wait_ms = longest_wait_ms.max(now_ms - arrival_ms);
                    }
                }
            }
            let part_ms = (cpu_time_per_s * 100 / SERVER_COUNT as u32 + burst).as_millis() as u64;
            assert!(
                faulty_ms <= FAULT_LIMIT as u64 * (part_ms + FAULTY_COST_MS),
                "{class:?}: {faulty_ms} ms"
            );
            assert_eq!(honest_count, 100 * (SERVER_COUNT - FAULT_LIMIT), "{class:?}");
            // Each faulty peer's first item may come first.
            assert!(
                longest_wait_ms <= FAULT_LIMIT as u64 * FAULTY_COST_MS,
                "{class:?}: {longest_wait_ms} ms"
            );
        }
    }

    #[test]
    fn a_full_queue_drops_its_own_oldest_items_and_none_of_another_peer() {
        let (mut queue, limits) = (create_queue(WorkClass::Gossip), WorkClass::Gossip.get_limits());
        let (flooder, peer) = (create_key(0), create_key(1));
        queue.push_item(peer, 0, 1);
        let dropped_count: usize =
            (0..1000).map(|item| queue.push_item(flooder, item, 1).item_count).sum();
        assert_eq!(dropped_count, 1000 - limits.max_item_count);
        assert_eq!(
            queue.push_item(flooder, 1000, limits.max_size).item_count,
            limits.max_item_count
        );
        assert_eq!(queue.get_queued_size(), limits.max_size + 1);
        assert_eq!(queue.start_item(0), Some((peer, 0)));
    }

    #[test]
    fn a_class_runs_no_more_items_than_it_has_workers() {
        let mut queue = create_queue(WorkClass::Reads);
        (0..3).for_each(|index| _ = queue.push_item(create_key(index), index, 1));
        assert_eq!([(); 3].map(|()| queue.start_item(0).is_some()), [true, true, false]);
        queue.finish_item(create_key(0), Duration::ZERO, 0);
        assert!(queue.start_item(0).is_some());
    }
}
