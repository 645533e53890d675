//! Honest senders: the real client, which solves a puzzle when a server asks for one.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use qcf_client::{
    core::{Core, Outcome, Timing},
    retry::draw_poisson_interval,
};
use qcf_protocol::{Address, Digest};
use serde::Serialize;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{statistics::get_percentile, temporary_cluster::TemporaryCluster, transport::WorkTap};

pub struct Senders {
    core: Core,
    transport: Arc<WorkTap>,
    duration: Duration,
}

#[derive(Serialize)]
pub struct Sends {
    pub count: usize,
    pub saved: usize,
    /// The sends that carried proof of work.
    pub paid: usize,
    /// From the submission to its outcome, work included.
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Senders {
    pub fn new(cluster: &TemporaryCluster, duration_s: u32) -> Self {
        let transport = Arc::new(WorkTap::new(cluster.create_transport()));
        let core = Core::new(cluster.network.clone(), transport.clone(), Timing::default());
        Self { core, transport, duration: Duration::from_secs(duration_s.into()) }
    }

    /// Starts sends at Poisson times, whether or not earlier ones have ended. The records are
    /// cover, which costs the servers as much as a request.
    pub async fn send_at_rate(
        &self,
        sends_per_s: u32,
        draw_address: impl Fn() -> String,
    ) -> Result<Sends> {
        let (start, mut sends) = (Instant::now(), JoinSet::new());
        let mut send_time = start;
        while send_time < start + self.duration {
            sleep_until(send_time).await;
            sends.spawn(send_record(self.core.clone(), draw_address().parse()?));
            send_time +=
                draw_poisson_interval(Duration::from_secs(1) / sends_per_s, &mut rand::rng());
        }
        let outcomes = sends.join_all().await;
        let mut latencies_ms: Vec<_> = outcomes
            .iter()
            .map(|outcome| {
                outcome.map_or(f64::INFINITY, |(_, latency)| latency.as_secs_f64() * 1000.0)
            })
            .collect();
        latencies_ms.sort_unstable_by(f64::total_cmp);
        let paid_ids = self.transport.list_paid_ids();
        Ok(Sends {
            count: outcomes.len(),
            saved: outcomes.iter().flatten().count(),
            paid: outcomes.iter().flatten().filter(|(id, _)| paid_ids.contains(id)).count(),
            p50_ms: get_percentile(&latencies_ms, 50),
            p99_ms: get_percentile(&latencies_ms, 99),
        })
    }
}

/// Returns the id and the latency of a saved record.
async fn send_record(core: Core, address: Address) -> Option<(Digest, Duration)> {
    let operation = core.start_operation();
    let checkpoint = operation.get_fresh_checkpoint().await.ok()?;
    let submission = checkpoint
        .create_cover(checkpoint.select_log(&core.get_network().select_mailbox(&address)).mailbox);
    let start = Instant::now();
    matches!(operation.submit(&submission).await, Outcome::Saved(_))
        .then(|| (submission.compute_id(), start.elapsed()))
}
