//! Decides which source is asked for which item of a download.

use std::collections::BTreeSet;

/// The requests that may be open and not late. Of slices, that is 3 MiB for each round trip.
const WINDOW_REQUEST_COUNT: usize = 8;
/// A source starts with one request, and may have one more for each item that it has supplied.
const MAX_SOURCE_REQUEST_COUNT: usize = 3;
/// On a slow link, a request is late after this multiple of the fastest one.
const LATE_FACTOR: u64 = 3;

pub struct Schedule {
    missing_items: BTreeSet<usize>,
    /// In the order of preference.
    sources: Vec<Source>,
    requests: Vec<Request>,
    min_late_ms: u64,
    min_duration_ms: Option<u64>,
}

#[derive(Clone, Default)]
struct Source {
    has_failed: bool,
    item_count: usize,
    /// That of its last request. It is 0 at first, so that every source is tried.
    duration_ms: u64,
}

struct Request {
    source: usize,
    item: usize,
    start_ms: u64,
}

impl Schedule {
    pub fn new(missing_items: BTreeSet<usize>, source_count: usize, min_late_ms: u64) -> Self {
        let sources = vec![Source::default(); source_count];
        Self { missing_items, sources, requests: Vec::new(), min_late_ms, min_duration_ms: None }
    }

    /// Returns whether every item has arrived, or every source has failed.
    pub fn is_finished(&self) -> bool {
        self.missing_items.is_empty() || self.sources.iter().all(|source| source.has_failed)
    }

    /// Returns a source and the item to ask it for. A source with a late request gets no other. The
    /// requests for an item double whenever they are late, so f silent sources cost log2(f) delays.
    pub fn start_request(&mut self, now_ms: u64) -> Option<(usize, usize)> {
        let late_ms = self.min_late_ms.max(LATE_FACTOR * self.min_duration_ms.unwrap_or(0));
        let (late, timely): (Vec<_>, Vec<_>) =
            self.requests.iter().partition(|request| now_ms >= request.start_ms + late_ms);
        if timely.len() >= WINDOW_REQUEST_COUNT {
            return None;
        }
        let count_requests = |requests: &[&Request], item| {
            requests.iter().filter(|request| request.item == item).count()
        };
        let item = self
            .missing_items
            .iter()
            .copied()
            .find(|&item| count_requests(&timely, item) < count_requests(&late, item).max(1))?;
        let is_available = |&(index, source): &(usize, &Source)| {
            let own = Vec::from_iter(timely.iter().filter(|request| request.source == index));
            !source.has_failed
                && late.iter().all(|request| request.source != index)
                && own.iter().all(|request| request.item != item)
                && own.len() < MAX_SOURCE_REQUEST_COUNT.min(source.item_count + 1)
        };
        let sources = self.sources.iter().enumerate().filter(is_available);
        let (source, _) = sources.min_by_key(|(_, source)| source.duration_ms)?;
        self.requests.push(Request { source, item, start_ms: now_ms });
        Some((source, item))
    }

    pub fn retry_failed_sources(&mut self) {
        self.sources.iter_mut().for_each(|source| source.has_failed = false);
    }

    pub fn finish_request(&mut self, source: usize, item: usize, is_valid: bool, now_ms: u64) {
        let is_same = |request: &mut Request| (request.source, request.item) == (source, item);
        let request = self.requests.extract_if(.., is_same).next().expect("the request is open");
        let (source, duration_ms) =
            (&mut self.sources[source], now_ms.saturating_sub(request.start_ms));
        source.has_failed |= !is_valid;
        if is_valid {
            (source.item_count, source.duration_ms) = (source.item_count + 1, duration_ms);
            self.min_duration_ms = Some(duration_ms.min(self.min_duration_ms.unwrap_or(u64::MAX)));
            self.missing_items.remove(&item);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slices of a batch at the peak rate.
    const ITEM_COUNT: usize = 80;

    /// Each source has its delay, and whether its items are valid. Returns the duration and the requests.
    fn run_download(sources: &[(u64, bool)], item_count: usize) -> (u64, usize) {
        let mut schedule = Schedule::new((0..item_count).collect(), sources.len(), 400);
        let (mut open, mut request_count) = (Vec::<(u64, usize, usize)>::new(), 0);
        for now_ms in (0..).step_by(10) {
            for (_, source, item) in open.extract_if(.., |(end_ms, ..)| *end_ms <= now_ms) {
                schedule.finish_request(source, item, sources[source].1, now_ms);
            }
            if schedule.is_finished() {
                return (now_ms, request_count);
            }
            while let Some((source, item)) = schedule.start_request(now_ms) {
                open.push((now_ms + sources[source].0, source, item));
                request_count += 1;
            }
        }
        unreachable!()
    }

    #[test]
    fn timely_sources_are_asked_for_each_item_once() {
        assert_eq!(run_download(&[(100, true); 14], ITEM_COUNT), (1000, ITEM_COUNT));
        assert_eq!(run_download(&[(100, true); 14], 1), (100, 1));
    }

    /// The honest source alone takes 2.8 s.
    #[test]
    fn thirteen_faulty_sources_before_an_honest_one_cost_under_two_seconds_at_any_speed() {
        for delay_ms in [10, 390, 410, 1000, 3900, u64::from(u32::MAX)] {
            for (is_valid, item_count, honest_ms) in
                [(true, ITEM_COUNT, 2800), (false, ITEM_COUNT, 2800), (false, 1, 100)]
            {
                let sources = [vec![(delay_ms, is_valid); 13], vec![(100, true)]].concat();
                let (duration_ms, _) = run_download(&sources, item_count);
                // Invalid items that are just in time are asked for one source after the other.
                let limit_ms = if item_count == 1 { 13 * 400 } else { 2000 };
                assert!(duration_ms <= honest_ms + limit_ms, "{delay_ms} ms: {duration_ms} ms");
            }
        }
    }

    #[test]
    fn a_failed_source_can_be_asked_again_while_another_trickles() {
        let mut schedule = Schedule::new([0].into(), 2, 400);
        assert_eq!([0, 400].map(|it| schedule.start_request(it)), [Some((0, 0)), Some((1, 0))]);
        schedule.finish_request(1, 0, false, 4400);
        assert_eq!((schedule.start_request(8000), schedule.is_finished()), (None, false));
        schedule.retry_failed_sources();
        assert_eq!(schedule.start_request(8000), Some((1, 0)));
    }

    #[test]
    fn a_slow_link_repeats_few_items() {
        let (_, request_count) = run_download(&[(5000, true); 14], ITEM_COUNT);
        assert!(request_count <= ITEM_COUNT + 14, "{request_count} requests");
    }
}
