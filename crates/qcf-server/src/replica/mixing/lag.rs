//! Which servers are short of CPU time or have a slow disk. Each reports its own lag, and is asked to mix only
//! if too few others can, since blocks may wait for its votes.
//!
//! A report exempts its sender alone, which a faulty server achieves by disconnecting too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use qcf_consensus::{PeerKey, Runtime};
use qcf_protocol::{Network, ServerIndex, Signers, mixing::get_threshold};

use super::{Environment, JobRequest};
use crate::replica::{Status, peers::messages::Query, time::RoundTrips};

const SAMPLE_INTERVAL: RoundTrips = RoundTrips(5.0);
const REPORT_SAMPLE_COUNT: usize = 4;
/// A report outlasts the loss of the next two.
const REPORT_LIFETIME: RoundTrips = RoundTrips(70.0);
/// The weight of a sample above the average, and of one below it. The lag falls once a server has stopped
/// mixing, so a quick decline would make it start again.
const RISING_WEIGHT: f64 = 1.0 / 16.0;
const FALLING_WEIGHT: f64 = 1.0 / 64.0;
/// A sync counts as this much lag for each millisecond, and as 10 ms at most, since one can take seconds.
const SYNC_LAG_US: u64 = 30;
const MAX_SYNC_LAG_US: u64 = 10_000;
/// A lower lag is not reported, and counts as this. A healthy server has about 500 µs, and one that loses
/// half of its time to its host 3,000 µs.
const MIN_LAG_US: u32 = 900;
/// A server is exempt above this multiple of the (f + 1)th highest lag. So an overload of all servers exempts
/// none, f are exempt at most, and no report makes another server exempt.
const EXEMPTION_FACTOR: u32 = 2;

/// The latest report of each server, this one included.
#[derive(Default)]
pub struct LagReports(BTreeMap<PeerKey, LagReport>);

struct LagReport {
    lag_us: u32,
    expiry_ms: u64,
}

/// Never returns. It sends nothing while this server's lag is low, or no batch is unfinished.
pub async fn report_lag<E: Runtime>(environment: Arc<Environment<E>>) -> anyhow::Result<()> {
    let mut average_us = 0.0;
    loop {
        for _ in 0..REPORT_SAMPLE_COUNT {
            environment.sleep(SAMPLE_INTERVAL).await;
            average_us = update_average_us(average_us, &environment.replica.get_status());
        }
        let lag_us = average_us as u32;
        if let Some(tip) = environment.replica.get_tip()
            && let Some((own_index, _)) = tip.membership
            && lag_us > MIN_LAG_US
            && tip.ledger.get_mixing().is_some_and(|mixing| !mixing.batches.is_empty())
        {
            for (index, member) in (0..).zip(&tip.network.get_config().roster.members) {
                let peer = member.descriptor.identity_key;
                if index == own_index {
                    environment.record_lag(peer, lag_us);
                } else {
                    let query = Query::Mixing(Box::new(JobRequest::RecordLag { lag_us }));
                    drop(environment.peers.send_query(
                        &environment.context,
                        peer,
                        query,
                        Duration::ZERO,
                    ));
                }
            }
        }
    }
}

impl<E: Runtime> Environment<E> {
    pub(super) fn record_lag(&self, server: PeerKey, lag_us: u32) {
        let (now_ms, mut reports) = (self.get_now_ms(), self.lag_reports.lock());
        reports.0.retain(|_, report| now_ms < report.expiry_ms);
        let expiry_ms = now_ms + self.convert_to_ms(REPORT_LIFETIME);
        reports.0.insert(server, LagReport { lag_us, expiry_ms });
    }

    /// Returns the servers that are skipped as authors and combiners, and asked for jobs after the others.
    pub(super) fn list_exempt_servers(&self, network: &Network, connected: Signers) -> Signers {
        let (roster, now_ms) = (&network.get_config().roster, self.get_now_ms());
        let penalized = self.penalties.lock().authors.list_servers();
        let reports = self.lag_reports.lock();
        let lags = (reports.0.iter())
            .filter(|(_, report)| now_ms < report.expiry_ms)
            .filter_map(|(peer, report)| Some((report.lag_us, roster.find_index(peer)?)));
        let available = connected.iter().filter(|&it| !penalized.contains(it)).collect();
        select_exempt_servers(lags.collect(), available, get_threshold(roster.members.len()))
    }
}

fn update_average_us(average_us: f64, status: &Status) -> f64 {
    let sync_lag_us = MAX_SYNC_LAG_US.min(SYNC_LAG_US * status.storage.block_sync_ms);
    let sample_us = f64::max(1000.0 * status.loop_lag_ms, sync_lag_us as f64);
    let weight = if sample_us > average_us { RISING_WEIGHT } else { FALLING_WEIGHT };
    average_us + weight * (sample_us - average_us)
}

/// Leaves `threshold` of the `available` servers. Otherwise a hop would wait for penalized authors.
fn select_exempt_servers(
    mut lags: Vec<(u32, ServerIndex)>,
    available: Signers,
    threshold: usize,
) -> Signers {
    lags.sort_by(|first, second| second.cmp(first));
    let usual_us = lags.get(threshold - 1).map_or(0, |(lag_us, _)| *lag_us).max(MIN_LAG_US);
    lags.into_iter()
        .filter(|&(lag_us, it)| lag_us / EXEMPTION_FACTOR > usual_us && available.contains(it))
        .map(|(_, server)| server)
        .take(available.get_count().saturating_sub(threshold))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select(lags_us: &[u32], available_count: ServerIndex) -> Vec<ServerIndex> {
        let lags = lags_us.iter().copied().zip(0..).collect();
        select_exempt_servers(lags, (0..available_count).collect(), 14).iter().collect()
    }

    #[test]
    fn the_servers_with_the_highest_lag_are_exempt_while_fourteen_others_remain() {
        let lags_us = [2000, 1500, 9000, 3400];
        assert_eq!(select(&lags_us, 27), [0, 2, 3]);
        assert_eq!(select(&lags_us, 16), [2, 3]);
        assert!(select(&lags_us, 14).is_empty());
    }

    #[test]
    fn lasting_slow_syncs_exempt_a_server_and_one_stalled_sync_does_not() {
        let is_exempt = |block_sync_ms, sample_count| {
            let mut status = Status::default();
            status.storage.block_sync_ms = block_sync_ms;
            let lag_us = (0..sample_count).fold(500.0, |it, _| update_average_us(it, &status));
            select(&[lag_us as u32], 27) == [0]
        };
        assert!(is_exempt(100, 20) && !is_exempt(20, 1000) && !is_exempt(5000, 1));
    }

    #[test]
    fn an_overload_of_all_servers_exempts_none() {
        assert!(select(&Vec::from_iter((0..40).map(|it| 4000 + 100 * it)), 40).is_empty());
    }

    #[test]
    fn no_report_of_thirteen_liars_exempts_an_honest_server() {
        let honest_lags_us = Vec::from_iter((0..27).map(|it| 2000 + 100 * it));
        for lag_us in [0, 3000, u32::MAX] {
            let lags_us = [honest_lags_us.clone(), vec![lag_us; 13]].concat();
            assert!(select(&lags_us, 40).into_iter().all(|server| server >= 27));
        }
    }
}
