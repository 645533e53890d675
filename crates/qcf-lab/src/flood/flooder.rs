//! A flooder of one mailbox: it takes the whole free allowance, and buys more with every core.

use std::{
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use qcf_client::core::{Core, Timing};
use qcf_crypto::{Digest, work};
use qcf_protocol::{Record, Request, Response, ServerIndex, Submission};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::task::JoinSet;

use crate::{
    statistics::get_percentile,
    temporary_cluster::{SERVER_COUNT, TemporaryCluster},
};

/// With 8 cores, this fills the mempool of each of the 4 servers.
pub const UNPRICED_CALLS_PER_CORE: usize = 512;
/// The pause after a rejection. The allowance accumulates meanwhile, so none of it is lost.
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Serialize)]
pub struct Flood {
    /// Includes the allowance's initial burst.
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
    template: Submission,
    end: Instant,
    free_count: AtomicU32,
    paid_count: AtomicU32,
}

/// Keeps `call_count` records without work in flight, and solves puzzles on `core_count` threads.
pub async fn flood_mailbox(
    cluster: &TemporaryCluster,
    mailbox: u32,
    duration_s: u32,
    core_count: u32,
    call_count: usize,
) -> Result<Flood> {
    let core = Core::new(cluster.network.clone(), cluster.create_transport(), Timing::default());
    let template = core.start_operation().get_fresh_checkpoint().await?.create_cover(mailbox);
    let end = Instant::now() + Duration::from_secs(duration_s.into());
    let flooder =
        Arc::new(Flooder { core, template, end, free_count: 0.into(), paid_count: 0.into() });
    let (mut callers, mut solvers) = (JoinSet::new(), JoinSet::new());
    for _ in 0..call_count {
        callers.spawn(flooder.clone().submit_free_records());
    }
    for _ in 0..core_count {
        let flooder = flooder.clone();
        solvers.spawn_blocking(move || measure_cpu_time(|| flooder.submit_paid_records()));
    }
    callers.join_all().await;
    let work_time: Duration = solvers.join_all().await.into_iter().sum();
    let to_rate = |amount: f64| amount / f64::from(duration_s);
    Ok(Flood {
        free_per_s: to_rate(flooder.free_count.load(Relaxed).into()),
        paid_per_s: to_rate(flooder.paid_count.load(Relaxed).into()),
        work_cores: to_rate(work_time.as_secs_f64()),
    })
}

pub fn measure_work(difficulty: u32, sample_count: usize) -> Work {
    let solve =
        || _ = work::Work::solve(&Digest(rand::random()), difficulty, || ControlFlow::Continue(()));
    let mut times_ms: Vec<_> = (0..sample_count)
        .into_par_iter()
        .map(|_| measure_cpu_time(solve).as_secs_f64() * 1000.0)
        .collect();
    times_ms.sort_unstable_by(f64::total_cmp);
    Work {
        mean_ms: times_ms.iter().sum::<f64>() / sample_count as f64,
        p99_ms: get_percentile(&times_ms, 99),
        max_ms: get_percentile(&times_ms, 100),
    }
}

impl Flooder {
    async fn submit_free_records(self: Arc<Self>) {
        while Instant::now() < self.end {
            if !self.clone().submit_record(self.create_submission()).await {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    fn submit_paid_records(self: Arc<Self>) {
        let difficulty = self.core.get_network().get_config().parameters.record_difficulty;
        let poll = || {
            if Instant::now() < self.end {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        loop {
            let submission = self.create_submission();
            let work @ Some(_) = work::Work::solve(&submission.compute_id(), difficulty, poll)
            else {
                return;
            };
            tokio::spawn(self.clone().submit_record(Submission { work, ..submission }));
        }
    }

    /// Calls one server, and counts the record if its receipt arrives before the end.
    async fn submit_record(self: Arc<Self>, submission: Submission) -> bool {
        let count = if submission.work.is_some() { &self.paid_count } else { &self.free_count };
        let (operation, request) =
            (self.core.start_operation(), Request::Submit(Box::new(submission)));
        let call = operation.call(rand::random_range(0..SERVER_COUNT as ServerIndex), &request);
        let is_saved = matches!(
            tokio::time::timeout_at(self.end.into(), call).await,
            Ok(Ok(Response::Receipt(_)))
        );
        count.fetch_add(is_saved.into(), Relaxed);
        is_saved
    }

    fn create_submission(&self) -> Submission {
        let Submission { log, record, .. } = self.template;
        Submission {
            log,
            record: Record::create_cover(
                &record.get_point(),
                record.get_expiry_s(),
                &mut rand::rng(),
            ),
            work: None,
        }
    }
}

fn measure_cpu_time(run: impl FnOnce()) -> Duration {
    let read_clock = || {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
    };
    let start = read_clock();
    run();
    read_clock() - start
}
