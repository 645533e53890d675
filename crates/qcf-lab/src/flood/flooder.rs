//! A flooder of one mailbox: it buys envelopes with every core, and tries as many without work.

use std::{
    ops::ControlFlow,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::join_all;
use qcf_client::core::{Core, Timing};
use qcf_crypto::{Digest, work};
use qcf_protocol::envelope::Ticket;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::{runtime::Runtime, time::timeout_at};

use crate::{
    send::{CoverPool, SealedSend, get_offer},
    statistics::get_percentile,
    temporary_cluster::TemporaryCluster,
};

#[derive(Serialize)]
pub struct Flood {
    /// The saved records whose work was not solved.
    pub free_per_s: f64,
    pub paid_per_s: f64,
    /// The CPU time that the solving threads got, for each second.
    pub work_cores: f64,
}

/// The CPU time of one proof of work.
#[derive(Serialize)]
pub struct Work {
    pub mean_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

struct Flooder {
    core: Core,
    cover: CoverPool,
    mailbox: u32,
    end: Instant,
}

/// Solves puzzles on `core_count` threads, and counts the receipts.
pub fn flood_mailbox(
    runtime: &Runtime,
    cluster: &TemporaryCluster,
    mailbox: u32,
    duration_s: u32,
    core_count: u32,
) -> Result<Flood> {
    let core = Core::new(cluster.network.clone(), cluster.create_transport(), Timing::default());
    let end = Instant::now() + Duration::from_secs(duration_s.into());
    let flooder = Flooder { core, cover: CoverPool::generate(), mailbox, end };
    let threads = rayon::ThreadPoolBuilder::new().num_threads(core_count as usize).build()?;
    let results =
        threads.broadcast(|_| measure_cpu_time(|| runtime.block_on(flooder.run_thread())));
    let mut flood = Flood { free_per_s: 0.0, paid_per_s: 0.0, work_cores: 0.0 };
    for (counts, cpu_time) in results {
        let [free_count, paid_count] = counts?;
        flood.free_per_s += free_count as f64 / f64::from(duration_s);
        flood.paid_per_s += paid_count as f64 / f64::from(duration_s);
        flood.work_cores += cpu_time.as_secs_f64() / f64::from(duration_s);
    }
    Ok(flood)
}

pub fn measure_work(difficulty: u32, sample_count: usize) -> Work {
    let solve =
        || work::Work::solve(&Digest(rand::random()), difficulty, || ControlFlow::Continue(()));
    let mut times_ms: Vec<_> = (0..sample_count)
        .into_par_iter()
        .map(|_| measure_cpu_time(solve).1.as_secs_f64() * 1000.0)
        .collect();
    times_ms.sort_unstable_by(f64::total_cmp);
    Work {
        mean_ms: times_ms.iter().sum::<f64>() / sample_count as f64,
        p99_ms: get_percentile(&times_ms, 99),
        max_ms: get_percentile(&times_ms, 100),
    }
}

impl Flooder {
    /// Returns how many records without work and with work were saved. It blocks its thread.
    async fn run_thread(&self) -> Result<[usize; 2]> {
        let poll = || {
            if Instant::now() < self.end {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        let (operation, mut sends) = (self.core.start_operation(), [Vec::new(), Vec::new()]);
        while Instant::now() < self.end {
            let (checkpoint, offer) = get_offer(&operation).await?;
            let (slot, ticket) = (offer.get_slot(), Ticket::generate(&mut rand::rng()));
            let create_record = || self.cover.create_record(slot, self.mailbox);
            let free = SealedSend::new(&checkpoint, &offer, create_record());
            let work =
                work::Work::solve(&offer.compute_challenge(&ticket), slot.record_difficulty, poll);
            let paid = work.map(|work| {
                SealedSend::with_work(&checkpoint, &offer, create_record(), ticket, work)
            });
            for (send, accepted) in [Some(free), paid].into_iter().flatten().zip(&mut sends) {
                accepted.extend(send.upload(&operation).await.is_ok().then_some(send));
            }
        }
        Ok([self.count_saved(&sends[0]).await, self.count_saved(&sends[1]).await])
    }

    async fn count_saved(&self, sends: &[SealedSend]) -> usize {
        let core = &self.core;
        let receipts = sends
            .iter()
            .map(|send| timeout_at(send.get_deadline(core), send.collect_receipt(core, || {})));
        join_all(receipts).await.into_iter().flatten().flatten().count()
    }
}

fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock = || {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
    };
    let start = read_clock();
    (run(), read_clock() - start)
}
