//! A flooder of one mailbox: it buys envelopes with every core, and tries as many without work.

use std::{
    ops::ControlFlow,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::join_all;
use qcf_client::core::{Core, Timing};
use qcf_crypto::{Digest, work};
use qcf_protocol::mixing::{EnvelopeContent, SealingSecret, SentSubmission, WorkBeacon};
use rand::rngs::StdRng;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::runtime::Runtime;

use crate::{
    cover_pool::CoverPool,
    send::{Delivery, FREE_WORK, PendingSend, Sender},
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
    sender: Sender,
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
    let flooder =
        Arc::new(Flooder { sender: Sender::new(core), cover: CoverPool::generate(), mailbox, end });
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
    async fn run_thread(self: &Arc<Self>) -> Result<[usize; 2]> {
        let poll = || {
            if Instant::now() < self.end {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        let (core, mut sends) = (self.sender.get_core(), [Vec::new(), Vec::new()]);
        let difficulty = core.get_network().get_config().parameters.record_difficulty;
        let beacon = core.start_operation().get_send_terms().await?.get_beacon();
        while Instant::now() < self.end {
            let [free, paid] = [(); 2].map(|()| SealingSecret::generate(&mut rand::rng()));
            let challenge = beacon.compute_challenge(&paid.get_point());
            let work = work::Work::solve(&challenge, difficulty, poll);
            let payments = [Some((free, FREE_WORK)), work.map(|work| (paid, work))];
            for (payment, sends) in payments.into_iter().flatten().zip(&mut sends) {
                // The thread solves the next puzzle meanwhile.
                sends.push(tokio::spawn(self.clone().send_envelope(beacon, payment)));
            }
        }
        let mut counts = [0; 2];
        for (count, sends) in counts.iter_mut().zip(sends) {
            for is_saved in join_all(sends).await {
                *count += usize::from(is_saved??);
            }
        }
        Ok(counts)
    }

    /// Returns whether the record was saved.
    async fn send_envelope(
        self: Arc<Self>,
        beacon: WorkBeacon,
        (secret, work): (SealingSecret, work::Work),
    ) -> Result<bool> {
        let (Self { sender, cover, mailbox, .. }, rng) = (&*self, &mut rand::make_rng::<StdRng>());
        let operation = sender.get_core().start_operation();
        let terms = operation.get_send_terms().await?;
        let slot_key =
            terms.select_slots(&operation, Instant::now().into(), 1).context("no slot is open")?[0];
        let (_, record) =
            cover.create_record(slot_key.slot.period, slot_key.slot.expiry_s, *mailbox);
        let content = EnvelopeContent { slot_key, secret, work, mailbox: *mailbox, record };
        let envelope =
            SentSubmission::seal(&operation.get_network(), beacon.number, vec![content], rng)?;
        let mut send = PendingSend::new(&terms.checkpoint, envelope);
        sender.submit_envelope(&operation, &mut send).await?;
        let delivery = sender.wait_during_progress(&send, sender.get_delivery_timeout()).await?;
        Ok(matches!(delivery, Delivery::Saved(..)))
    }
}

fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock = || {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
    };
    let start = read_clock();
    (run(), read_clock() - start)
}
