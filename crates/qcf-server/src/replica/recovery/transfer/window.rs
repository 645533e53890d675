//! Decides which peer is asked for which pages, and puts the answers back in order. No I/O and no
//! clock.

use std::{
    collections::{BTreeMap, VecDeque},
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
/// Both are divided among the peers. At a round trip of 100 ms they allow 160 and 970 MB/s.
const INITIAL_IN_FLIGHT_COUNT: usize = 48;
const MAX_IN_FLIGHT_COUNT: usize = 288;
/// 5 MB, which fits the responses that a peer keeps unsent, and the burst that is read from it.
const MAX_PEER_IN_FLIGHT_COUNT: usize = 15;
/// The batches that are stored at once: 11 MB.
const MAX_TAKEN_COUNT: usize = 32;
/// Bounds the answers that wait for an earlier one to 280 MB. At 500 MB/s, that covers the time until
/// a batch that a peer withholds has come from another.
const WINDOW_BATCH_COUNT: usize = 768;

/// The pages of one query.
pub struct Batch {
    number: u64,
    pub requests: Vec<PageRequest>,
    /// The root that each page must prove.
    roots: Vec<Digest>,
}

pub struct VerifiedPage {
    pub request: PageRequest,
    pub page: Page,
    /// The leaf hash of each record.
    pub leaves: Vec<Digest>,
}

/// What became of one query.
pub enum Outcome {
    Verified(Vec<VerifiedPage>),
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
    /// How long a query is outstanding before it is late and may be repeated, and how long a peer that
    /// declined is not asked.
    retry_interval: Duration,
    /// The time of the latest query whose pages have arrived.
    last_answered_time: Option<SystemTime>,
}

struct Slot {
    batch: Arc<Batch>,
    /// `None` unless a query is outstanding.
    requested_at: Option<SystemTime>,
    pages: Option<Vec<VerifiedPage>>,
}

struct Source {
    key: PeerKey,
    /// The time of each query, by batch number.
    outstanding: BTreeMap<u64, SystemTime>,
    /// It grows with each timely answer and shrinks with each late one, so that the queries fill
    /// the link and do not queue on it.
    in_flight_limit: usize,
    paused_until: Option<SystemTime>,
}

impl Batch {
    pub fn verify_pages(&self, pages: Vec<Page>) -> Outcome {
        if pages.len() != self.roots.len() {
            return Outcome::Invalid;
        }
        let verify_page = |((&request, root), page): ((&PageRequest, &Digest), Page)| {
            let leaves: Vec<_> = page.records.iter().map(Record::hash_leaf).collect();
            PartialTree::new(request.length, request.start, &leaves, &page.proof)
                .ok()?
                .verify(root)
                .ok()?;
            (leaves.len() as u64 == request.end - request.start).then_some(VerifiedPage {
                request,
                page,
                leaves,
            })
        };
        let pages = self.requests.iter().zip(&self.roots).zip(pages).map(verify_page);
        pages.collect::<Option<_>>().map_or(Outcome::Invalid, Outcome::Verified)
    }
}

impl Window {
    /// `logs` yields each log with its verified head and the length that is already stored.
    pub fn new(
        logs: impl Iterator<Item = (LogId, Head, u64)>,
        sources: &[PeerKey],
        retry_interval: Duration,
    ) -> Self {
        let in_flight_limit = divide_in_flight_count(INITIAL_IN_FLIGHT_COUNT, sources.len());
        Self {
            remaining: logs
                .filter(|(_, head, stored_length)| *stored_length < head.length)
                .collect(),
            next_number: 0,
            slots: BTreeMap::new(),
            sources: sources
                .iter()
                .map(|&key| Source {
                    key,
                    outstanding: BTreeMap::new(),
                    in_flight_limit,
                    paused_until: None,
                })
                .collect(),
            retry_interval,
            last_answered_time: None,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty() && self.slots.is_empty()
    }

    /// Returns the queries to send now. Each must end in one call of [`Self::record_outcome`].
    ///
    /// A late batch goes to a second peer that is not late itself, once a much later query was answered, or no other batch is
    /// left in the window. A slow peer therefore holds up nothing but its own share, and a slow link
    /// carries few duplicates.
    pub fn assign_batches(&mut self, now: SystemTime) -> Vec<(PeerKey, Arc<Batch>)> {
        while self.slots.len() < WINDOW_BATCH_COUNT && !self.remaining.is_empty() {
            let batch = Arc::new(self.create_batch());
            self.slots.insert(batch.number, Slot { batch, requested_at: None, pages: None });
        }
        let get_retry_time = |slot: &Slot| slot.requested_at.map(|time| time + self.retry_interval);
        let is_due = |slot: &&mut Slot| slot.pages.is_none() && get_retry_time(slot) <= Some(now);
        let mut candidates = Vec::from_iter(self.slots.values_mut().filter(is_due));
        candidates.sort_by_key(|slot| get_retry_time(slot).max(self.last_answered_time));
        let mut queries = Vec::new();
        // The peers with the fewest outstanding queries choose first.
        for load in 0..MAX_PEER_IN_FLIGHT_COUNT {
            let is_ready = |source: &&mut Source| {
                source.outstanding.len() == load
                    && load < source.in_flight_limit
                    && source.paused_until <= Some(now)
            };
            for source in self.sources.iter_mut().filter(is_ready) {
                let is_late =
                    source.outstanding.values().any(|&time| time + self.retry_interval <= now);
                let is_new = |slot: &&mut Slot| {
                    let is_permitted = !is_late || slot.requested_at.is_none();
                    is_permitted && !source.outstanding.contains_key(&slot.batch.number)
                };
                if let Some(index) = candidates.iter().position(is_new) {
                    let slot = candidates.remove(index);
                    slot.requested_at = Some(now);
                    source.outstanding.insert(slot.batch.number, now);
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
        let max_limit = divide_in_flight_count(MAX_IN_FLIGHT_COUNT, self.sources.len());
        if let Some(source) = self.sources.iter_mut().find(|source| source.key == *peer) {
            let query_time = source.outstanding.remove(&batch.number);
            let is_late = query_time.is_some_and(|time| time + self.retry_interval < now);
            if matches!(outcome, Outcome::Verified(_)) {
                self.last_answered_time = self.last_answered_time.max(query_time);
            }
            source.in_flight_limit = match outcome {
                _ if is_late => (source.in_flight_limit - 1).max(1),
                Outcome::Verified(_) => (source.in_flight_limit + 1).min(max_limit),
                _ => source.in_flight_limit,
            };
            source.paused_until =
                matches!(outcome, Outcome::Unavailable).then_some(now + self.retry_interval);
        }
        match (self.slots.get_mut(&batch.number), outcome) {
            (Some(slot), Outcome::Verified(pages)) => slot.pages = Some(pages),
            (Some(slot), _) => slot.requested_at = None,
            (None, _) => {}
        }
    }

    /// Removes and returns some verified pages that follow those taken before.
    pub fn take_pages(&mut self) -> Vec<VerifiedPage> {
        let take_slot =
            || Some(self.slots.first_entry().filter(|it| it.get().pages.is_some())?.remove());
        std::iter::from_fn(take_slot)
            .take(MAX_TAKEN_COUNT)
            .flat_map(|slot| slot.pages)
            .flatten()
            .collect()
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

fn divide_in_flight_count(batch_count: usize, source_count: usize) -> usize {
    batch_count.div_ceil(source_count.max(1)).min(MAX_PEER_IN_FLIGHT_COUNT)
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use qcf_crypto::ed25519::PublicKey;
    use qcf_protocol::constants::RECORD_SIZE;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(100);
    const BATCH_COUNT: u64 = 6000;

    /// Copies one log from 39 peers over one link. The first 13 add `faulty_delay` to each answer.
    /// Returns the share of the link's rate that the copy reaches, and an honest peer's response time
    /// halfway through it.
    fn simulate_copy(link_bytes_per_s: f64, faulty_delay: Duration) -> (f64, Duration) {
        let length = BATCH_COUNT * MAX_BATCH_RECORD_COUNT;
        let head = Head { length, root: Digest([0; 32]), allowance_full_us: 0 };
        let logs = [(LogId { period: 0, mailbox: 0 }, head, 0)].into_iter();
        let sources: Vec<_> = (0..39).map(|index| PublicKey([index; 32])).collect();
        let mut window = Window::new(logs, &sources, 3 * ROUND_TRIP);
        let batch_size = MAX_BATCH_RECORD_COUNT as f64 * RECORD_SIZE as f64;
        let batch_duration = Duration::from_secs_f64(batch_size / link_bytes_per_s);
        let (mut now, mut link_idle_time, mut wait) = (UNIX_EPOCH, UNIX_EPOCH, Duration::ZERO);
        // By the time at which each reaches the link, or has passed it.
        let mut answers = BTreeMap::new();
        while !window.is_finished() {
            for (peer, batch) in window.assign_batches(now) {
                let delay = ROUND_TRIP + if peer.0[0] < 13 { faulty_delay } else { Duration::ZERO };
                answers.insert((now + delay, peer, batch.number), (now, batch, false));
            }
            now += ROUND_TRIP;
            if let Some(entry) = answers.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((time, peer, number), (query_time, batch, has_arrived)) = entry.remove_entry();
                now = time;
                if !has_arrived {
                    link_idle_time = link_idle_time.max(now) + batch_duration;
                    answers.insert((link_idle_time, peer, number), (query_time, batch, true));
                    continue;
                }
                if number < BATCH_COUNT / 2 && peer.0[0] >= 13 {
                    wait = now.duration_since(query_time).unwrap();
                }
                window.record_outcome(&peer, &batch, Outcome::Verified(Vec::new()), now);
            }
            (0..WINDOW_BATCH_COUNT / MAX_TAKEN_COUNT).for_each(|_| drop(window.take_pages()));
        }
        let duration = now.duration_since(UNIX_EPOCH).unwrap();
        ((batch_duration * BATCH_COUNT as u32).div_duration_f64(duration), wait)
    }

    #[test]
    fn queries_fill_a_fast_link_and_do_not_pile_up_on_a_slow_one() {
        let cases =
            [(800e6, 0), (500e6, 180), (500e6, 1000), (500e6, 9000), (125e6, 9000), (5e6, 0)];
        for (link_bytes_per_s, faulty_delay_ms) in cases {
            let (link_share, wait) =
                simulate_copy(link_bytes_per_s, Duration::from_millis(faulty_delay_ms));
            assert!(link_share > 0.9, "{link_share} of {link_bytes_per_s} bytes a second");
            assert!(wait < Duration::from_secs(3), "{wait:?} at {link_bytes_per_s} bytes a second");
        }
    }
}
