//! Decides which peer is asked for which pages, and puts the answers back in order. No I/O and no
//! clock.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use qcf_consensus::PeerKey;
use qcf_protocol::{
    Digest, Head, LogId, Page, PageRequest, Record, constants::PAGE_RECORD_COUNT,
    mailbox::split_into_pages, merkle::PartialTree,
};

/// 336 kB, which delays the votes behind it by 27 ms on a link of 100 Mbit/s.
pub const MAX_BATCH_RECORD_COUNT: u64 = 4 * PAGE_RECORD_COUNT;
pub const MAX_BATCH_PAGE_COUNT: usize = 128;
/// Divided among the peers. It allows 160 MB/s at a round trip of 100 ms.
const IN_FLIGHT_BATCH_COUNT: usize = 48;
/// Bounds the answers that wait for an earlier one to 86 MB.
const WINDOW_BATCH_COUNT: usize = 256;

/// The pages of one query.
pub struct Batch {
    number: u64,
    pub requests: Vec<PageRequest>,
    /// The root that each page must prove.
    roots: Vec<Digest>,
}

/// What became of one query.
pub enum Outcome {
    Verified(Vec<Page>),
    /// The peer declined or did not answer.
    Unavailable,
    Invalid,
}

/// A sliding window over the batches of a transfer.
pub struct Window {
    /// The logs with positions that are in no batch yet, each with the first such position.
    remaining: VecDeque<(LogId, Head, u64)>,
    next_number: u64,
    slots: BTreeMap<u64, Slot>,
    sources: Vec<Source>,
    /// How long a query is outstanding before it may be repeated, and how long a peer that
    /// declined is not asked.
    retry_interval: Duration,
}

struct Slot {
    batch: Arc<Batch>,
    /// `None` unless a query is outstanding.
    requested_at: Option<SystemTime>,
    pages: Option<Vec<Page>>,
}

struct Source {
    key: PeerKey,
    outstanding: BTreeSet<u64>,
    paused_until: Option<SystemTime>,
}

impl Batch {
    pub fn verify_pages(&self, pages: Vec<Page>) -> Outcome {
        let is_valid = |((request, root), page): ((&PageRequest, &Digest), &Page)| {
            let leaves: Vec<_> = page.records.iter().map(Record::hash_leaf).collect();
            leaves.len() as u64 == request.end - request.start
                && PartialTree::new(request.length, request.start, &leaves, &page.proof)
                    .is_ok_and(|tree| tree.verify(root).is_ok())
        };
        if pages.len() == self.roots.len()
            && self.requests.iter().zip(&self.roots).zip(&pages).all(is_valid)
        {
            Outcome::Verified(pages)
        } else {
            Outcome::Invalid
        }
    }
}

impl Window {
    /// `logs` yields each log with its verified head and the length that is already stored.
    pub fn new(
        logs: impl Iterator<Item = (LogId, Head, u64)>,
        sources: &[PeerKey],
        retry_interval: Duration,
    ) -> Self {
        Self {
            remaining: logs
                .filter(|(_, head, stored_length)| *stored_length < head.length)
                .collect(),
            next_number: 0,
            slots: BTreeMap::new(),
            sources: sources
                .iter()
                .map(|&key| Source { key, outstanding: BTreeSet::new(), paused_until: None })
                .collect(),
            retry_interval,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty() && self.slots.is_empty()
    }

    /// Returns the queries to send now. Each must end in one call of [`Self::record_outcome`].
    ///
    /// A batch goes to a second peer only when no other is left in the window. A slow peer
    /// therefore holds up nothing but its own share, and a slow link carries few duplicates.
    pub fn assign_batches(&mut self, now: SystemTime) -> Vec<(PeerKey, Arc<Batch>)> {
        while self.slots.len() < WINDOW_BATCH_COUNT && !self.remaining.is_empty() {
            let batch = Arc::new(self.create_batch());
            self.slots.insert(batch.number, Slot { batch, requested_at: None, pages: None });
        }
        let mut queries = Vec::new();
        // The peers with the fewest outstanding queries choose first.
        for load in 0..IN_FLIGHT_BATCH_COUNT.div_ceil(self.sources.len().max(1)) {
            let is_ready = |source: &&mut Source| {
                source.outstanding.len() == load && source.paused_until <= Some(now)
            };
            for source in self.sources.iter_mut().filter(is_ready) {
                let candidates = self.slots.values_mut().filter(|slot| {
                    slot.pages.is_none()
                        && slot.requested_at.is_none_or(|time| time + self.retry_interval <= now)
                        && !source.outstanding.contains(&slot.batch.number)
                });
                if let Some(slot) = candidates.min_by_key(|slot| slot.requested_at) {
                    slot.requested_at = Some(now);
                    source.outstanding.insert(slot.batch.number);
                    queries.push((source.key, slot.batch.clone()));
                }
            }
        }
        queries
    }

    /// A peer that sent invalid pages is not asked again.
    pub fn record_outcome(
        &mut self,
        peer: &PeerKey,
        batch: &Batch,
        outcome: Outcome,
        now: SystemTime,
    ) {
        if matches!(outcome, Outcome::Invalid) {
            self.sources.retain(|source| source.key != *peer);
        }
        if let Some(source) = self.sources.iter_mut().find(|source| source.key == *peer) {
            source.outstanding.remove(&batch.number);
            source.paused_until =
                matches!(outcome, Outcome::Unavailable).then_some(now + self.retry_interval);
        }
        match (self.slots.get_mut(&batch.number), outcome) {
            (Some(slot), Outcome::Verified(pages)) => slot.pages = Some(pages),
            (Some(slot), _) => slot.requested_at = None,
            (None, _) => {}
        }
    }

    /// Removes and returns the verified pages that follow those taken before.
    pub fn take_pages(&mut self) -> Vec<(PageRequest, Page)> {
        let mut pages = Vec::new();
        while let Some(entry) = self.slots.first_entry().filter(|entry| entry.get().pages.is_some())
        {
            let slot = entry.remove();
            pages.extend(slot.batch.requests.iter().copied().zip(slot.pages.into_iter().flatten()));
        }
        pages
    }

    fn create_batch(&mut self) -> Batch {
        let mut batch = Batch { number: self.next_number, requests: Vec::new(), roots: Vec::new() };
        self.next_number += 1;
        let mut record_count = 0;
        while batch.requests.len() < MAX_BATCH_PAGE_COUNT
            && let Some((log, head, start)) = self.remaining.front_mut()
            && let Some(page) = split_into_pages(*start..head.length).next()
            && record_count + page.end - page.start <= MAX_BATCH_RECORD_COUNT
        {
            record_count += page.end - page.start;
            batch.requests.push(PageRequest {
                log: *log,
                length: head.length,
                start: page.start,
                end: page.end,
            });
            batch.roots.push(head.root);
            *start = page.end;
            self.remaining.pop_front_if(|(_, head, start)| *start == head.length);
        }
        batch
    }
}
