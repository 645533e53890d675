//! Honest senders at a fixed rate.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail};
use qcf_client::{
    core::{Core, Timing},
    retry::draw_poisson_interval,
};
use serde::Serialize;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    cover_pool::CoverPool,
    send::{Delivery, PendingSend, Sender, plan_send},
    statistics::get_percentile,
    temporary_cluster::TemporaryCluster,
};

pub struct Senders<'a> {
    cluster: &'a TemporaryCluster,
    sender: Arc<Sender>,
    cover: Arc<CoverPool>,
    duration: Duration,
}

#[derive(Serialize)]
pub struct Sends {
    pub count: usize,
    pub saved: usize,
    /// The whole send, with the wait for its slot's end and without its work.
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl<'a> Senders<'a> {
    pub fn new(cluster: &'a TemporaryCluster, duration_s: u32) -> Self {
        let core =
            Core::new(cluster.network.clone(), cluster.create_transport(), Timing::default());
        let duration = Duration::from_secs(duration_s.into());
        Self {
            cluster,
            sender: Arc::new(Sender::new(core)),
            cover: Arc::new(CoverPool::generate()),
            duration,
        }
    }

    /// Starts sends at Poisson times, whether or not earlier ones have ended. The records are
    /// cover, which costs the servers as much as a request.
    pub async fn send_at_rate(
        &self,
        sends_per_s: f64,
        draw_address: impl Fn() -> String,
    ) -> Result<Sends> {
        let (start, mut sends) = (Instant::now(), JoinSet::new());
        let mut send_time = start;
        while send_time < start + self.duration {
            sleep_until(send_time).await;
            let mailbox = self.cluster.get_mailbox(&draw_address().parse()?);
            sends.spawn(send_record(self.sender.clone(), self.cover.clone(), mailbox));
            send_time += draw_poisson_interval(
                Duration::from_secs(1).div_f64(sends_per_s),
                &mut rand::rng(),
            );
        }
        let to_ms = |latency: Result<Duration>| {
            latency.map_or(f64::INFINITY, |latency| latency.as_secs_f64() * 1000.0)
        };
        let mut latencies_ms = Vec::from_iter(sends.join_all().await.into_iter().map(to_ms));
        latencies_ms.sort_unstable_by(f64::total_cmp);
        Ok(Sends {
            count: latencies_ms.len(),
            saved: latencies_ms.iter().filter(|latency_ms| latency_ms.is_finite()).count(),
            p50_ms: get_percentile(&latencies_ms, 50),
            p99_ms: get_percentile(&latencies_ms, 99),
        })
    }
}

/// Returns the time to the verified receipt.
async fn send_record(sender: Arc<Sender>, cover: Arc<CoverPool>, mailbox: u32) -> Result<Duration> {
    let (start, operation) = (Instant::now(), sender.get_core().start_operation());
    let plan = plan_send(&operation).await?;
    let slot = plan.list_slots()[0];
    let record = cover.create_record(slot.period, slot.expiry_s, mailbox);
    let mut send = PendingSend::seal(plan, record);
    sender.submit_envelope(&operation, &mut send).await?;
    match sender.wait_during_progress(&send, sender.get_delivery_timeout()).await? {
        Delivery::Saved(_, time) => Ok(time - start),
        Delivery::Absent => bail!("the manifests of the slot lack the record"),
    }
}
