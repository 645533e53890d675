//! Follows agreed time and the configuration. The system clock is never read.

use std::{collections::VecDeque, convert::Infallible, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use qcf_net::{blocking::run_blocking, core::Core};
use qcf_protocol::Network;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{AgreedTime, MixConfig};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
/// While the servers give no checkpoint, a new request starts this often. Each backs off by seconds,
/// and every sender waits for two mixes to get the first block after an outage.
const OUTAGE_REQUEST_INTERVAL: Duration = Duration::from_millis(250);
const RELAY_QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// Each checkpoint gives a lower bound of the time, late by its way to the mix. The clock takes the
/// best of this many, so a drift of the local timer does not add up.
const SAMPLE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Clock(watch::Sender<Option<Reading>>);

/// The agreed time at `instant`.
#[derive(Clone)]
struct Reading {
    time: AgreedTime,
    instant: Instant,
}

impl Clock {
    /// Returns `None` before the first fresh checkpoint.
    pub fn get_time(&self) -> Option<AgreedTime> {
        let Reading { time, instant } = self.0.borrow().clone()?;
        Some(AgreedTime { now_ms: advance_time(time.now_ms, instant), ..time })
    }

    pub fn set_time(&self, time: AgreedTime) {
        self.0.send_replace(Some(Reading { time, instant: Instant::now() }));
    }

    pub async fn wait_for_time(&self) -> AgreedTime {
        let _ = self.0.subscribe().wait_for(Option::is_some).await;
        self.get_time().expect("a reading is never removed")
    }

    /// Like [`Self::wait_for_time`], until the checkpoint is recent enough for an offer.
    pub async fn wait_for_recent_checkpoint(&self) {
        let mut readings = self.0.subscribe();
        while self.get_time().is_none_or(|time| time.require_recent_checkpoint().is_err()) {
            let _ = readings.changed().await;
        }
    }

    pub async fn wait_for_next_checkpoint(&self) -> AgreedTime {
        let _ = self.0.subscribe().changed().await;
        self.wait_for_time().await
    }

    /// Returns a time that is `time_ms` or later.
    pub async fn sleep_until(&self, time_ms: u64) -> AgreedTime {
        loop {
            let time = self.wait_for_time().await;
            if time.now_ms >= time_ms {
                return time;
            }
            sleep(time.get_duration_until(time_ms).min(CHECKPOINT_INTERVAL)).await;
        }
    }

    /// Asks for fresh checkpoints. A new configuration is written to the data directory before any slot
    /// of it has a file.
    pub async fn follow_network(
        &self,
        core: &Core,
        config: &MixConfig,
        on_outage_end: impl Fn(),
    ) -> anyhow::Result<Infallible> {
        // Mixes offer two periods ahead at most.
        let period = Duration::from_millis(core.get_network().get_schedule().period_ms);
        let (mut samples, mut saved_epoch, mut is_failing) = (VecDeque::new(), None, false);
        let mut queries = JoinSet::new();
        loop {
            let request = || async { core.start_operation().get_fresh_checkpoint().await };
            let result = if is_failing { overlap_requests(request).await } else { request().await };
            match (&result, std::mem::replace(&mut is_failing, result.is_err())) {
                (Err(error), false) => tracing::warn!("{error}"),
                (Ok(_), true) => {
                    tracing::info!("got a fresh checkpoint again");
                    on_outage_end();
                }
                _ => {}
            }
            if let Ok(checkpoint) = result {
                let (checkpoint_ms, network) = (checkpoint.get_time_ms(), core.get_network());
                samples.truncate(SAMPLE_COUNT - 1);
                samples.push_front((checkpoint_ms, Instant::now()));
                let epoch = network.get_config().epoch;
                if saved_epoch.replace(epoch) != Some(epoch) {
                    let (config, network) = (config.clone(), network.clone());
                    run_blocking(move || config.save_state(&network)).await?;
                }
                let bounds_ms =
                    samples.iter().map(|&(time_ms, arrival)| advance_time(time_ms, arrival));
                let now_ms = bounds_ms.fold(checkpoint_ms, u64::max);
                self.set_time(AgreedTime { network, checkpoint_ms, now_ms });
                sleep(CHECKPOINT_INTERVAL.min(period / 4)).await;
            } else {
                // The next attempt does not wait for this.
                let query_core = core.clone();
                while queries.try_join_next().is_some() {}
                if queries.is_empty() {
                    queries.spawn(fetch_transitions(query_core));
                }
                sleep(core.get_timing().round_trip).await;
            }
        }
    }
}

/// After a missed change, every relay that `core` knows may be gone, or every server may be down.
async fn fetch_transitions(core: Core) {
    let ask_relay = async {
        // A relay states its epoch only in a handshake, and `core` keeps its connections.
        let client = Core::with_standard_transport(Network::clone(&core.get_network()), None, None);
        let _ = timeout(RELAY_QUERY_TIMEOUT, client.start_operation().update_network()).await;
        let (core, transitions) = (core.clone(), client.get_network().list_transitions());
        let _ = run_blocking(move || core.add_transitions(transitions)).await;
    };
    tokio::join!(core.fetch_transitions_from_gateways(), ask_relay);
}

/// Starts `request` every [`OUTAGE_REQUEST_INTERVAL`], and returns the first result.
async fn overlap_requests<F: Future>(request: impl Fn() -> F) -> F::Output {
    let mut requests = FuturesUnordered::new();
    loop {
        requests.push(request());
        if let Ok(Some(result)) = timeout(OUTAGE_REQUEST_INTERVAL, requests.next()).await {
            return result;
        }
    }
}

fn advance_time(time_ms: u64, since: Instant) -> u64 {
    time_ms + since.elapsed().as_millis() as u64
}
