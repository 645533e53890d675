//! The one step that every peer message passes before it is queued or decoded, and the queues and
//! budgets behind it. `docs/reference/peer-messages.md` lists the limits.
//!
//! Admission reads only a message's first bytes. The work that follows is measured with
//! `qcf_crypto::meter` and charged to the sender.

mod budget;
mod kind;
mod work_class;

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
use qcf_consensus::{BLOCK_DURATION, Channel, Inbound, PeerKey, p2p::get_peer_byte_rate};
use qcf_protocol::{ServerIndex, Submission, constants::PROTOCOL_VERSION};

use self::{
    budget::{Budget, Rate},
    kind::Subject,
    work_class::{Dropped, FairQueue},
};
pub use self::{
    kind::MessageKind,
    work_class::{WorkClass, WorkClassLimits},
};
use super::{PendingQuery, messages::QueryKind};
use crate::replica::{
    consensus::candidate::{Candidate, Payload},
    membership::epoch::Epoch,
    time::{RoundTrips, Time, to_ms},
};

/// How long the gossip of a peer that sent invalid work or a forged pass is ignored.
const IGNORE_DURATION: RoundTrips = RoundTrips(100.0);
/// A peer that sent a message this recently counts as connected.
const CONNECTED_DURATION: RoundTrips = RoundTrips(20.0);

/// The bytes of responses that the whole roster sends. A state transfer draws on every server, so
/// this is about its highest rate. Each server divides its part among the peers that are asking now.
const ROSTER_RESPONSE_SIZE_PER_S: u64 = 768 << 20;
/// The limits of one server's part: a tenth and four tenths of a link of 1 Gbit/s.
const MIN_RESPONSE_SIZE_PER_S: u64 = 12 << 20;
const MAX_RESPONSE_SIZE_PER_S: u64 = 48 << 20;
/// While few peers use [`WorkClass::Reads`], they share this fraction of it, which is what f peers get
/// from their equal parts.
const SHARED_READS_DIVISOR: usize = 3;
/// A peer's burst is 1 s of its rate, within these limits.
const MIN_RESPONSE_BURST: u64 = 1 << 20;
const MAX_RESPONSE_BURST: u64 = 8 << 20;
/// A peer with less debt, such as a voter that has fetched some records, does not count as asking.
const MIN_ASKING_DEBT: u64 = MIN_RESPONSE_BURST / 4;
/// The bytes of one peer that may be dropped, each of which was received and decrypted first. The
/// rate is twice the most that a server can gossip at a round trip of 100 ms, and the burst holds what it queues for a peer
/// that is paused.
const DROPPED_SIZE_RATE: Rate = Rate { amount_per_s: 2 << 20, burst: 32 << 20 };
/// Receiving any message costs about as much as receiving this many bytes.
const MIN_DROPPED_SIZE: usize = 4 << 10;

/// One crashed leader ends two views before the next finalization.
const SHEDDING_VIEW_COUNT: u64 = 3;
const SHEDDING_DIVISOR: usize = 4;
const SHEDDING_DURATION: RoundTrips = RoundTrips(50.0);

/// What this server waits for. An item that either method accepts is no longer expected.
pub trait Expectations {
    fn claim_proposal(&mut self, sender: ServerIndex, epoch: u64, view: u64) -> bool;

    /// `kind` is `None` for a refusal.
    fn claim_query(
        &mut self,
        sender: PeerKey,
        id: u64,
        kind: Option<QueryKind>,
    ) -> Option<PendingQuery>;
}

/// What waits in a work class.
pub enum Item {
    /// Not yet decoded.
    Message(MessageKind, Bytes),
    /// Not yet decoded, with the query that it answers.
    Response(PendingQuery, Bytes),
    /// Gossiped records or transactions whose proofs are not yet verified.
    Records(Vec<Candidate>),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// For the engine, from the member with this index.
    Deliver(ServerIndex),
    Queued,
    /// An honest peer may have sent it, but this server has no use for it.
    Dropped,
    /// No honest peer sends it.
    Violation(Violation),
}

/// Why a peer is blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("a message on channel {0:?} is malformed")]
    Malformed(Channel),
    #[error("a message of kind {kind:?} has {size} bytes; the limit is {}", kind.get_size_limit())]
    Oversized { kind: MessageKind, size: usize },
    #[error("more of its messages were of no use than an honest server can send")]
    Flooding,
    #[error("a checkpoint is forged")]
    ForgedCheckpoint,
    #[error("a transition is forged")]
    ForgedTransition,
    #[error("a signature on a root of nonces is forged")]
    ForgedAttestation,
    #[error("a change is forged")]
    ForgedChange,
    #[error("a response holds a block that differs from the requested one")]
    ForgedBlock,
}

pub struct Admission {
    /// The members and guests. Nobody else is admitted.
    accounts: HashMap<PeerKey, Account>,
    /// In the order of [`WorkClass::ALL`].
    work_queues: [FairQueue<Item>; WorkClass::ALL.len()],
    server_count: usize,
    /// The peers with a debt in [`WorkClass::Reads`].
    reading_count: usize,
    response_rate: Rate,
    /// The argument of the last [`Self::adjust_rates`].
    failed_view_count: u64,
    shedding_until_ms: Option<u64>,
    dropped_message_count: u64,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// `None` for a guest, which may only send queries, responses, readiness statements and steps of
    /// a reshare.
    index: Option<ServerIndex>,
    /// A guest that an earlier roster had, and no pending one has. It needs only the status, which
    /// proves its removal.
    is_replaced: bool,
    /// Shows that the connection works. Whether the peer takes part in consensus, which a fenced
    /// one does not, is known to the engine alone.
    last_received_ms: u64,
    /// Every message is dropped until then.
    blocked_until_ms: u64,
    /// Messages on `Channel::Pending` are dropped until then.
    ignored_until_ms: u64,
    response_budget: Budget,
    /// The responses that count against the rate at which the peer reads.
    unread_budget: Budget,
    dropped_budget: Budget,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            accounts: HashMap::new(),
            work_queues: WorkClass::ALL.map(|class| FairQueue::new(class.get_limits())),
            response_rate: Rate { amount_per_s: 0, burst: MIN_RESPONSE_BURST },
            server_count: 0,
            reading_count: 0,
            failed_view_count: 0,
            shedding_until_ms: None,
            dropped_message_count: 0,
        }
    }
}

impl Admission {
    /// Admits the members of `epoch` and these guests from now on. Each keeps its debts.
    pub fn set_peers(
        &mut self,
        epoch: &Epoch,
        new_members: &[PeerKey],
        replaced_servers: &[PeerKey],
    ) {
        let create_account = |key| {
            let previous = self.accounts.get(&key).copied().unwrap_or_default();
            let is_replaced = replaced_servers.contains(&key) && !new_members.contains(&key);
            (
                key,
                Account {
                    index: epoch.find_index(&key),
                    is_replaced,
                    ignored_until_ms: 0,
                    ..previous
                },
            )
        };
        let guests = [new_members, replaced_servers].concat();
        self.accounts =
            epoch.list_peer_keys().into_iter().chain(guests).map(create_account).collect();
        for class in &mut self.work_queues {
            class.retain_peers(|peer| self.accounts.contains_key(peer));
        }
        self.server_count = epoch.get_server_count();
        self.update_class_rates();
    }

    /// `failed_view_count` views have ended since the last finalization. While it keeps reaching
    /// [`SHEDDING_VIEW_COUNT`], the rates are divided by [`SHEDDING_DIVISOR`]: this server may be
    /// short of CPU time. Views end only while a quorum runs, so no state transfer that restores a
    /// quorum is slowed for long.
    pub fn adjust_rates(&mut self, failed_view_count: u64, time: &Time) {
        let has_changed =
            std::mem::replace(&mut self.failed_view_count, failed_view_count) != failed_view_count;
        if has_changed && failed_view_count >= SHEDDING_VIEW_COUNT {
            self.shedding_until_ms = Some(time.add(SHEDDING_DURATION));
        }
        self.shedding_until_ms.take_if(|until_ms| *until_ms <= time.now_ms);
        self.count_reading_peers(time);
        self.divide_response_rate(time);
    }

    pub fn admit_message(
        &mut self,
        message: &Inbound,
        expectations: &mut impl Expectations,
        time: &Time,
    ) -> Verdict {
        let verdict = self.select_verdict(message, expectations, time).unwrap_or(Verdict::Dropped);
        match verdict {
            Verdict::Dropped => {
                let dropped = Dropped { item_count: 1, size: message.bytes.len() };
                self.charge_dropped(&message.sender, dropped, time).unwrap_or(verdict)
            }
            Verdict::Violation(_) => {
                self.dropped_message_count += 1;
                verdict
            }
            Verdict::Deliver(_) | Verdict::Queued => verdict,
        }
    }

    /// Queues the records and transactions of `peer` for the verification of their proofs.
    pub fn queue_candidates(&mut self, peer: PeerKey, candidates: Vec<Candidate>) {
        let get_size = |candidate: &Candidate| match &candidate.payload {
            Payload::Transaction(transaction) => transaction.get_size(),
            _ => size_of::<Candidate>() + size_of::<Submission>(),
        };
        let size = candidates.iter().map(get_size).sum();
        self.get_work_queue(WorkClass::TransactionChecks).push_item(
            peer,
            Item::Records(candidates),
            size,
        );
    }

    /// Returns the gossiped transactions that wait for the verification of their proofs.
    pub fn list_unverified_transactions(&self) -> impl Iterator<Item = &Candidate> {
        let items = self.work_queues[WorkClass::TransactionChecks as usize].list_items();
        items.flat_map(|item| match item {
            Item::Records(candidates) => candidates.as_slice(),
            _ => &[],
        })
    }

    pub fn get_work_queue(&mut self, class: WorkClass) -> &mut FairQueue<Item> {
        &mut self.work_queues[class as usize]
    }

    /// Drops what `peer` has queued, and what it sends while the peer network keeps it blocked.
    pub fn block_peer(&mut self, peer: &PeerKey, time: &Time) {
        if let Some(account) = self.accounts.get_mut(peer) {
            account.blocked_until_ms = time.now_ms + to_ms(BLOCK_DURATION);
        }
        self.work_queues.iter_mut().for_each(|class| class.clear_queue(peer));
    }

    /// Drops the gossip that `peer` has queued, and what it gossips for [`IGNORE_DURATION`] or
    /// until the next epoch. Its votes still count, since it may be honest and an epoch ahead.
    pub fn ignore_gossip(&mut self, peer: &PeerKey, time: &Time) {
        if let Some(account) = self.accounts.get_mut(peer) {
            account.ignored_until_ms = time.add(IGNORE_DURATION);
        }
        for class in [WorkClass::Gossip, WorkClass::GossipChecks, WorkClass::TransactionChecks] {
            self.get_work_queue(class).clear_queue(peer);
        }
    }

    /// Returns whether `peer` may be sent a response of `kind` with content.
    pub fn has_response_capacity(&self, peer: &PeerKey, kind: QueryKind, time: &Time) -> bool {
        let account = self.accounts.get(peer);
        account.is_some_and(|account| {
            account.response_budget.has_capacity(self.response_rate, time.now_ms)
                && (kind.is_refunded()
                    || account.unread_budget.has_capacity(self.get_read_rate(), time.now_ms))
        })
    }

    pub fn charge_response(&mut self, peer: &PeerKey, kind: QueryKind, size: usize, time: &Time) {
        let read_rate = self.get_read_rate();
        if let Some(account) = self.accounts.get_mut(peer) {
            account.response_budget.charge(self.response_rate, size as u64, time.now_ms);
            if !kind.is_refunded() {
                account.unread_budget.charge(read_rate, size as u64, time.now_ms);
            }
        }
        if size as u64 >= MIN_ASKING_DEBT {
            self.divide_response_rate(time);
        }
    }

    /// Ends an item from [`FairQueue::start_item`], and charges its `cost` to `peer`.
    pub fn finish_item(&mut self, class: WorkClass, peer: PeerKey, cost: Duration, time: &Time) {
        self.get_work_queue(class).finish_item(peer, cost, time.now_ms);
        if class == WorkClass::Reads {
            self.count_reading_peers(time);
        }
    }

    /// Returns the members that are not blocked and sent a message within [`CONNECTED_DURATION`].
    pub fn list_connected_peers(&self, epoch: &Epoch, time: &Time) -> Vec<PeerKey> {
        let oldest_ms = time.subtract(CONNECTED_DURATION);
        let is_connected = |key: &PeerKey| {
            let account = &self.accounts[key];
            account.last_received_ms >= oldest_ms && account.blocked_until_ms <= time.now_ms
        };
        epoch.list_peers().map(|(_, key)| key).filter(is_connected).collect()
    }

    pub fn count_blocked_peers(&self, time: &Time) -> usize {
        self.accounts.values().filter(|account| account.blocked_until_ms > time.now_ms).count()
    }

    pub fn get_dropped_message_count(&self) -> u64 {
        self.dropped_message_count
    }

    pub fn get_queued_size(&self) -> usize {
        self.work_queues.iter().map(FairQueue::get_queued_size).sum()
    }

    /// Returns `None` for a message to drop.
    fn select_verdict(
        &mut self,
        Inbound { channel, sender, bytes }: &Inbound,
        expectations: &mut impl Expectations,
        time: &Time,
    ) -> Option<Verdict> {
        let account = self.accounts.get_mut(sender)?;
        if account.blocked_until_ms > time.now_ms {
            return None;
        }
        account.last_received_ms = time.now_ms;
        let content = match channel {
            Channel::Votes | Channel::Certificates | Channel::Resolver => bytes,
            Channel::Pending if account.ignored_until_ms > time.now_ms => return None,
            // A peer that runs another release is not faulty.
            _ => bytes.strip_prefix(&[PROTOCOL_VERSION])?,
        };
        let Some((kind, subject)) = MessageKind::read(*channel, content) else {
            return Some(Verdict::Violation(Violation::Malformed(*channel)));
        };
        let size = bytes.len();
        if size > kind.get_size_limit() {
            return Some(Verdict::Violation(Violation::Oversized { kind, size }));
        }
        if account.index.is_none() && !kind.is_open_to_guests() {
            return None;
        }
        if account.is_replaced
            && (kind == MessageKind::PendingRecords
                || matches!(kind, MessageKind::Query(query) if query != QueryKind::Status))
        {
            return None;
        }
        let Some(class) = kind.get_work_class() else { return account.index.map(Verdict::Deliver) };
        let item = match subject {
            Subject::None => Item::Message(kind, bytes.clone()),
            Subject::View { epoch, view } => expectations
                .claim_proposal(account.index?, epoch, view)
                .then(|| Item::Message(kind, bytes.clone()))?,
            Subject::QueryId(id) => {
                let query_kind =
                    if let MessageKind::Response(kind) = kind { Some(kind) } else { None };
                Item::Response(expectations.claim_query(*sender, id, query_kind)?, bytes.clone())
            }
        };
        let dropped = self.get_work_queue(class).push_item(*sender, item, size);
        Some(self.charge_dropped(sender, dropped, time).unwrap_or(Verdict::Queued))
    }

    /// Returns a violation once `peer` has exceeded [`DROPPED_SIZE_RATE`].
    fn charge_dropped(&mut self, peer: &PeerKey, dropped: Dropped, time: &Time) -> Option<Verdict> {
        self.dropped_message_count += dropped.item_count as u64;
        let account = self
            .accounts
            .get_mut(peer)
            .filter(|account| account.blocked_until_ms <= time.now_ms)?;
        let size = dropped.size.max(dropped.item_count * MIN_DROPPED_SIZE);
        // A server gossips faster when blocks come faster.
        let speed_factor = (100 / to_ms(time.timeouts.round_trip).max(1)).max(1);
        let amount_per_s = DROPPED_SIZE_RATE.amount_per_s * speed_factor;
        let rate = Rate { amount_per_s, ..DROPPED_SIZE_RATE };
        account.dropped_budget.charge(rate, size as u64, time.now_ms);
        let has_capacity = account.dropped_budget.has_capacity(rate, time.now_ms);
        (!has_capacity).then_some(Verdict::Violation(Violation::Flooding))
    }

    fn update_class_rates(&mut self) {
        let divisor = self.get_divisor();
        for (class, queue) in WorkClass::ALL.into_iter().zip(&mut self.work_queues) {
            queue.set_part_count(match class {
                // A voter that lacks gossip must fetch it, which would make its views longer still.
                // Reads depend on attestations most while views fail.
                WorkClass::Gossip | WorkClass::Attestations | WorkClass::TransactionChecks => {
                    self.server_count
                }
                WorkClass::Reads => {
                    divisor
                        * self.server_count.min(SHARED_READS_DIVISOR * self.reading_count.max(1))
                }
                _ => divisor * self.server_count,
            });
        }
    }

    fn count_reading_peers(&mut self, time: &Time) {
        self.reading_count = self.get_work_queue(WorkClass::Reads).settle_debts(time.now_ms);
        self.update_class_rates();
    }

    /// Returns the rate at which a peer reads any response that it does not refund. Responses
    /// beyond it would wait ahead of this server's votes.
    fn get_read_rate(&self) -> Rate {
        let amount_per_s = get_peer_byte_rate(self.server_count) as u64;
        Rate { amount_per_s, burst: amount_per_s.max(MIN_RESPONSE_BURST) }
    }

    fn divide_response_rate(&mut self, time: &Time) {
        let mut asking_count = 0;
        for account in self.accounts.values_mut() {
            // The time until now is credited at the old rate.
            let debt = account.response_budget.settle_debt(self.response_rate, time.now_ms);
            asking_count += u64::from(debt >= MIN_ASKING_DEBT);
        }
        let own_part = ROSTER_RESPONSE_SIZE_PER_S / self.server_count as u64;
        let size_per_s =
            own_part.clamp(MIN_RESPONSE_SIZE_PER_S, MAX_RESPONSE_SIZE_PER_S) / asking_count.max(1);
        self.response_rate = Rate {
            amount_per_s: size_per_s / self.get_divisor() as u64,
            burst: size_per_s.clamp(MIN_RESPONSE_BURST, MAX_RESPONSE_BURST),
        };
    }

    fn get_divisor(&self) -> usize {
        if self.shedding_until_ms.is_some() { SHEDDING_DIVISOR } else { 1 }
    }
}
