//! What the start of a fetch reveals about the fetch before it.

use std::time::Duration;

use anyhow::Result;
use qcf_client::{core::FetchPlan, retry::draw_poisson_interval};
use qcf_protocol::{Address, LogId, ReadRequest, constants::CURSOR_ALIGNMENT, read::RangeRequest};
use rand::rngs::StdRng;
use serde::Serialize;

use super::experiment::{Experiment, Results, TrialQueue, run_workers};
use crate::{
    cover_pool::CoverPool,
    record_writer::{get_work_slot, save_records},
};

/// The reference mailbox: its phones, and the mean time between the fetches of each.
const PHONE_COUNT: u32 = 977;
const FETCH_INTERVAL: Duration = Duration::from_secs(4 * 3600);
/// Records an hour in a mailbox: twice its cover, the median and the 99th percentile at the reference
/// peak, and the busiest reporter's.
const RECORD_RATES: [u32; 4] = [48, 600, 5_600, 94_000];

/// How well a server that sees every fetch of a mailbox links one to the same phone's previous
/// fetch.
#[derive(Serialize)]
pub struct CursorLinkage {
    pub records_per_hour: u32,
    /// The probability of naming the previous fetch, by choosing among those that ended in the
    /// aligned block where this one starts.
    pub success_rate: f64,
    /// The same with exact cursors.
    pub unaligned_success_rate: f64,
    /// Against one other fetch from the same four hours.
    pub pair_auc: f64,
}

impl Experiment<'_> {
    /// Compares the fetches of two phones whose cursors are in one aligned block.
    pub async fn observe_cursors(&self, worker_count: usize) -> Result<Results> {
        let address = Address::parse("cursors@example.org")?;
        let selector = &self.cluster.network.select_mailbox(&address);
        let (mailbox, cover, length) =
            (self.cluster.get_mailbox(&address), CoverPool::generate(), CURSOR_ALIGNMENT / 4);
        let slot = get_work_slot(&self.core).await?;
        let records = (0..length).map(|_| cover.create_record(slot.period, slot.expiry_s, mailbox));
        let log = save_records(&self.core, records.collect()).await?[0].get_proof().log;

        let queue = &TrialQueue::new(&[false, true], self.pair_count);
        let trials = run_workers(&vec![(); worker_count], |()| async move {
            let mut trials = Vec::new();
            while let Some(is_second_phone) = queue.pop() {
                let cursor = if is_second_phone { length - 1 } else { 1 };
                let plan = FetchPlan {
                    cursors: [(log.period, cursor)].into(),
                    ..FetchPlan::new(selector.clone())
                };
                let fetch = self.fetch_from(&plan, log, length);
                let view = self.tap.record_operation(Duration::ZERO, Duration::ZERO, fetch).await?;
                trials.push((is_second_phone, view.extract_features()));
            }
            Ok(trials)
        })?;
        Ok(Results::from_trials("Which of two phones, with cursors in one block?", trials))
    }

    async fn fetch_from(&self, plan: &FetchPlan, log: LogId, length: u64) -> Result<()> {
        let operation = self.core.start_operation();
        if self.is_leaky {
            // A client that starts at its exact cursor.
            let range = RangeRequest { log, length, start: plan.cursors[&log.period], end: length };
            drop(operation.open_stream(0, &ReadRequest::Range(range)).await?);
        } else {
            operation.fetch(plan, |_| {}).await?;
        }
        Ok(())
    }
}

/// Simulates `fetch_count` Poisson fetches of one mailbox at each rate of records.
pub fn simulate_cursor_linkage(fetch_count: usize, rng: &mut StdRng) -> Vec<CursorLinkage> {
    let simulate_rate = |records_per_hour| {
        let draw_record_time = |rng: &mut StdRng| {
            draw_poisson_interval(Duration::from_secs(3600) / records_per_hour, rng)
        };
        let (mut time, mut record_time, mut length) = (Duration::ZERO, draw_record_time(rng), 0);
        let ends: Vec<u64> = (0..fetch_count)
            .map(|_| {
                time += draw_poisson_interval(FETCH_INTERVAL / PHONE_COUNT, rng);
                while record_time <= time {
                    record_time += draw_record_time(rng);
                    length += 1;
                }
                length
            })
            .collect();
        let count_candidates = |alignment| {
            let blocks = ends.chunk_by(move |left, right| left / alignment == right / alignment);
            blocks.map(|block| block.len() as f64)
        };
        // A uniform guess is correct once for each block, on average.
        let compute_success_rate =
            |alignment| count_candidates(alignment).count() as f64 / fetch_count as f64;
        let other_count =
            count_candidates(CURSOR_ALIGNMENT).map(|count| count * (count - 1.0)).sum::<f64>()
                / fetch_count as f64;
        CursorLinkage {
            records_per_hour,
            success_rate: compute_success_rate(CURSOR_ALIGNMENT),
            unaligned_success_rate: compute_success_rate(1),
            pair_auc: 1.0 - other_count / f64::from(PHONE_COUNT) / 2.0,
        }
    };
    RECORD_RATES.map(simulate_rate).into()
}
