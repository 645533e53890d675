//! Decides which damaged extents are repaired now, and which peers are asked for their copies.
//!
//! A repair first tries the local bytes, then two random peers, and then all. Each step has a
//! timeout, so faulty peers delay it by [`FIRST_TIMEOUT`] at most. A copy that does not verify
//! counts against nobody, since an honest peer's may be damaged too.

use std::collections::BTreeMap;

use qcf_consensus::PeerKey;
use qcf_protocol::{Head, LogId};
use qcf_store::ExtentId;
use rand::{Rng, seq::SliceRandom};

use crate::replica::time::{RoundTrips, Time};

/// Bounds the copies in memory to 16 MB at 40 servers, and repairs about 1 MB a second.
const MAX_REPAIR_COUNT: usize = 16;
/// If a third of the peers are faulty, so are both of these a ninth of the time.
const FIRST_PEER_COUNT: usize = 2;
const FIRST_TIMEOUT: RoundTrips = RoundTrips(3.0);
/// A repair that all peers have failed stays for this long, which limits the rate of its retries.
const LAST_TIMEOUT: RoundTrips = RoundTrips(10.0);

#[derive(Default)]
pub struct Repairer {
    repairs: BTreeMap<ExtentId, Repair>,
    /// Extents start in cyclic order, so those that no peer can repair do not starve the others.
    last_started: Option<ExtentId>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum RepairAction {
    Query {
        peer: PeerKey,
        extent: ExtentId,
        length: u64,
    },
    /// Must end in one call of [`Repairer::finish_attempt`].
    Attempt {
        extent: ExtentId,
        head: Head,
        copies: Vec<Vec<u8>>,
    },
}

struct Repair {
    head: Head,
    unasked_peers: Vec<PeerKey>,
    /// The peers that were asked and have not responded.
    pending_peers: Vec<PeerKey>,
    copies: Vec<Vec<u8>>,
    /// Whether no attempt has had all of `copies`.
    needs_attempt: bool,
    is_attempting: bool,
    /// The end of the wait for `pending_peers`. `None` before the first query.
    deadline_ms: Option<u64>,
}

impl Repairer {
    /// Starts repairs of the sorted `damaged_extents`, each against the head of its log.
    pub fn start_repairs(
        &mut self,
        damaged_extents: &[ExtentId],
        get_head: impl Fn(LogId) -> Option<Head>,
        peers: &[PeerKey],
        rng: &mut impl Rng,
    ) {
        let split = damaged_extents.partition_point(|&extent| Some(extent) <= self.last_started);
        for &extent in damaged_extents[split..].iter().chain(&damaged_extents[..split]) {
            if self.repairs.len() == MAX_REPAIR_COUNT {
                return;
            }
            // During a state transfer, the store holds extents that no known head covers yet.
            if let Some(head) = get_head(extent.log).filter(|head| extent.get_start() < head.length)
                && !self.repairs.contains_key(&extent)
            {
                let mut unasked_peers = peers.to_vec();
                unasked_peers.shuffle(rng);
                self.repairs.insert(extent, Repair::new(head, unasked_peers));
                self.last_started = Some(extent);
            }
        }
    }

    /// `copy` is `None` for a refusal. Ignores a response that no current repair has asked for.
    pub fn receive_copy(
        &mut self,
        peer: PeerKey,
        extent: ExtentId,
        length: u64,
        copy: Option<Vec<u8>>,
    ) {
        if let Some(repair) = self.repairs.get_mut(&extent).filter(|r| r.head.length == length)
            && let Some(index) = repair.pending_peers.iter().position(|&key| key == peer)
        {
            repair.pending_peers.swap_remove(index);
            repair.needs_attempt |= copy.is_some();
            repair.copies.extend(copy);
        }
    }

    pub fn finish_attempt(&mut self, extent: ExtentId, is_repaired: bool) {
        let repair = self.repairs.get_mut(&extent).filter(|repair| repair.is_attempting);
        repair.expect("an attempt finished that was not started").is_attempting = false;
        if is_repaired {
            self.repairs.remove(&extent);
        }
    }

    pub fn take_actions(&mut self, time: &Time) -> Vec<RepairAction> {
        let mut actions = Vec::new();
        self.repairs.retain(|&extent, repair| repair.advance(extent, time, &mut actions));
        actions
    }
}

impl Repair {
    fn new(head: Head, unasked_peers: Vec<PeerKey>) -> Self {
        Self {
            head,
            unasked_peers,
            pending_peers: Vec::new(),
            copies: Vec::new(),
            needs_attempt: true,
            is_attempting: false,
            deadline_ms: None,
        }
    }

    /// Returns `false` once the repair has failed.
    fn advance(&mut self, extent: ExtentId, time: &Time, actions: &mut Vec<RepairAction>) -> bool {
        if self.is_attempting {
            return true;
        }
        if std::mem::take(&mut self.needs_attempt) {
            self.is_attempting = true;
            actions.push(RepairAction::Attempt {
                extent,
                head: self.head,
                copies: self.copies.clone(),
            });
            return true;
        }
        let (peer_count, timeout) = match self.deadline_ms {
            None if self.unasked_peers.len() > FIRST_PEER_COUNT => {
                (FIRST_PEER_COUNT, FIRST_TIMEOUT)
            }
            Some(deadline_ms) if self.unasked_peers.is_empty() => return time.now_ms < deadline_ms,
            Some(deadline_ms) if time.now_ms < deadline_ms && !self.pending_peers.is_empty() => {
                return true;
            }
            _ => (self.unasked_peers.len(), LAST_TIMEOUT),
        };
        self.deadline_ms = Some(time.add(timeout));
        for peer in self.unasked_peers.drain(..peer_count) {
            self.pending_peers.push(peer);
            actions.push(RepairAction::Query { peer, extent, length: self.head.length });
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qcf_consensus::Timeouts;
    use qcf_crypto::ed25519::PublicKey;
    use qcf_protocol::Digest;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    const HEAD: Head = Head { length: 3200, root: Digest([1; 32]), allowance_full_us: 0 };
    const EXTENT: ExtentId = create_extent(0);

    const fn create_extent(index: u32) -> ExtentId {
        ExtentId { log: LogId { period: 0, mailbox: 0 }, index }
    }

    fn take_actions(repairer: &mut Repairer, now_ms: u64) -> Vec<RepairAction> {
        let timeouts = Timeouts { round_trip: Duration::from_millis(100) };
        repairer.take_actions(&Time { now_ms, wall_ms: 0, timeouts })
    }

    fn start_repairs(repairer: &mut Repairer, extents: &[ExtentId]) {
        let peers: Vec<_> = (0..6).map(|index| PublicKey([index; 32])).collect();
        repairer.start_repairs(extents, |_| Some(HEAD), &peers, &mut StdRng::seed_from_u64(1));
    }

    /// Expects only queries, and returns their recipients.
    fn take_queries(repairer: &mut Repairer, now_ms: u64) -> Vec<PeerKey> {
        let get_peer = |action| match action {
            RepairAction::Query { peer, length, .. } if length == HEAD.length => peer,
            action => panic!("unexpected {action:?}"),
        };
        take_actions(repairer, now_ms).into_iter().map(get_peer).collect()
    }

    fn run_attempt(repairer: &mut Repairer, expected_copies: &[&[u8]], is_repaired: bool) {
        let copies = expected_copies.iter().map(|copy| copy.to_vec()).collect();
        assert_eq!(
            take_actions(repairer, 0),
            [RepairAction::Attempt { extent: EXTENT, head: HEAD, copies }]
        );
        assert_eq!(take_actions(repairer, u64::MAX / 2), []);
        repairer.finish_attempt(EXTENT, is_repaired);
    }

    /// Returns a repairer whose local attempt has failed, and the peers that it has then asked.
    fn create_querying_repairer() -> (Repairer, Vec<PeerKey>) {
        let mut repairer = Repairer::default();
        start_repairs(&mut repairer, &[EXTENT]);
        run_attempt(&mut repairer, &[], false);
        let peers = take_queries(&mut repairer, 0);
        assert_eq!(peers.len(), 2);
        (repairer, peers)
    }

    #[test]
    fn a_local_repair_asks_no_peer() {
        let mut repairer = Repairer::default();
        start_repairs(&mut repairer, &[EXTENT]);
        run_attempt(&mut repairer, &[], true);
        assert_eq!(take_actions(&mut repairer, 5000), []);
    }

    #[test]
    fn asks_all_peers_as_soon_as_the_first_have_failed() {
        let (mut repairer, peers) = create_querying_repairer();
        repairer.receive_copy(peers[0], EXTENT, HEAD.length, Some(b"forged".to_vec()));
        run_attempt(&mut repairer, &[b"forged"], false);
        assert_eq!(take_queries(&mut repairer, 10), []);
        repairer.receive_copy(peers[1], EXTENT, HEAD.length, None);
        let others = take_queries(&mut repairer, 10);
        assert!(others.len() == 4 && others.iter().all(|peer| !peers.contains(peer)));
        repairer.receive_copy(others[3], EXTENT, HEAD.length, Some(b"valid".to_vec()));
        run_attempt(&mut repairer, &[b"forged", b"valid"], true);
        repairer.receive_copy(others[0], EXTENT, HEAD.length, Some(b"late".to_vec()));
        assert_eq!(take_actions(&mut repairer, 5000), []);
    }

    #[test]
    fn silent_peers_cost_one_timeout_and_a_failed_repair_starts_again_after_another() {
        let (mut repairer, _) = create_querying_repairer();
        assert_eq!(take_queries(&mut repairer, 299), []);
        let others = take_queries(&mut repairer, 300);
        assert_eq!(others.len(), 4);
        others.iter().for_each(|&peer| repairer.receive_copy(peer, EXTENT, HEAD.length, None));
        for now_ms in [1299, 1300] {
            start_repairs(&mut repairer, &[EXTENT]);
            assert_eq!(take_actions(&mut repairer, now_ms), []);
        }
        start_repairs(&mut repairer, &[EXTENT]);
        run_attempt(&mut repairer, &[], true);
    }

    #[test]
    fn takes_one_copy_from_each_peer_that_it_has_asked() {
        let (mut repairer, peers) = create_querying_repairer();
        repairer.receive_copy(PublicKey([9; 32]), EXTENT, HEAD.length, Some(b"unasked".to_vec()));
        repairer.receive_copy(peers[0], EXTENT, HEAD.length - 1, Some(b"earlier head".to_vec()));
        repairer.receive_copy(peers[0], EXTENT, HEAD.length, Some(b"first".to_vec()));
        repairer.receive_copy(peers[0], EXTENT, HEAD.length, Some(b"second".to_vec()));
        run_attempt(&mut repairer, &[b"first"], false);
    }

    #[test]
    fn extents_without_a_good_copy_starve_no_other_and_none_starts_beyond_its_head() {
        let (mut repairer, mut started) = (Repairer::default(), Vec::new());
        let extents: Vec<_> = (60..110).map(create_extent).collect();
        for now_ms in (0..12).map(|step| step * 1000) {
            start_repairs(&mut repairer, &extents);
            assert!(repairer.repairs.len() <= MAX_REPAIR_COUNT);
            for action in take_actions(&mut repairer, now_ms) {
                if let RepairAction::Attempt { extent, .. } = action {
                    started.push(extent.index);
                    repairer.finish_attempt(extent, false);
                }
            }
        }
        started.sort_unstable();
        started.dedup();
        assert_eq!(started, (60..100).collect::<Vec<_>>());
    }
}
