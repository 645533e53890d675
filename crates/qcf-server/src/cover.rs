//! Cover for notices: records that nobody can decrypt, sent to uniform mailboxes at Poisson times.
//!
//! Each pays a notice's price and takes a notice's path through a relay, so a reader of the logs
//! cannot tell whether anyone in a mailbox has registered. Nothing about a saved record is logged: a
//! seized log would let it be subtracted.

use std::{
    convert::Infallible,
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use qcf_crypto::work::Work;
use qcf_net::{
    core::{Core, Outcome, Timing},
    retry::draw_poisson_interval,
    transport::{Pooling, RelayTransport, Transport},
};
use qcf_protocol::{Digest, Layout, MailboxSelector, Network, WorkTerms, archive::get_archive};
use rand::{Rng, RngExt, rngs::StdRng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    task::{JoinSet, spawn_blocking},
    time::sleep,
};

/// The rate is recomputed at least this often. The process is memoryless, so that adds no bias.
const RATE_UPDATE_INTERVAL: Duration = Duration::from_secs(10);
/// One for the mailbox and one for its archive.
const RECORDS_PER_SEND: f64 = 2.0;
/// Bounds the sends that wait without a quorum, and the threads that compute proof of work.
const MAX_PENDING_SEND_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct CoverConfig {
    /// The mean for all servers together; this server sends its even share. 0 disables cover.
    pub records_per_mailbox_per_day: u32,
    /// The setting of releases without mixes, whose rate would now take most of two cores. Only 0
    /// still has an effect: it disables cover.
    #[serde(skip_serializing_if = "Option::is_none")]
    records_per_mailbox_per_hour: Option<u32>,
}

impl Default for CoverConfig {
    /// 3% of one core of each server in the reference deployment.
    fn default() -> Self {
        Self { records_per_mailbox_per_day: 12, records_per_mailbox_per_hour: None }
    }
}

/// Sends this server's share of the cover until the future is dropped. `get_network` returns the
/// latest network, or `None` while the server has no state. `is_failing` holds whether the last
/// send ended without a receipt.
pub async fn run(
    config: CoverConfig,
    is_failing: Arc<AtomicBool>,
    get_network: impl Fn() -> Option<Arc<Network>>,
) -> Infallible {
    let mut transport: Option<Arc<dyn Transport>> = None;
    let start_send = |network: &Network| {
        let transport = transport.get_or_insert_with(|| {
            // A relay knows a server by its address, so separate connections would hide nothing.
            Arc::new(RelayTransport::new(
                network.get_relays(),
                Pooling::Shared { connections_per_relay: 1 },
            ))
        });
        transport.set_relays(network.get_relays());
        let core = Core::new(network.clone(), transport.clone(), Timing::default());
        let (is_failing, relay_count) = (is_failing.clone(), network.get_relays().len());
        async move {
            let is_saved = send_cover(core).await;
            if !is_failing.swap(!is_saved, Relaxed) && !is_saved {
                tracing::warn!(relay_count, "cannot send cover: no relay or no quorum answers");
            }
        }
    };
    schedule_sends(config, get_network, rand::make_rng(), start_send).await
}

/// Starts each send at its own time, whether or not the earlier ones have ended.
async fn schedule_sends<F: Future<Output = ()> + Send + 'static>(
    config: CoverConfig,
    get_network: impl Fn() -> Option<Arc<Network>>,
    mut rng: StdRng,
    mut start_send: impl FnMut(&Network) -> F,
) -> Infallible {
    let mut sends = JoinSet::new();
    loop {
        let next_send = get_network().and_then(|network| {
            let interval =
                draw_poisson_interval(compute_mean_interval(config, &network)?, &mut rng);
            (interval < RATE_UPDATE_INTERVAL).then_some((interval, network))
        });
        let Some((interval, network)) = next_send else {
            sleep(RATE_UPDATE_INTERVAL).await;
            continue;
        };
        sleep(interval).await;
        while sends.try_join_next().is_some() {}
        if sends.len() < MAX_PENDING_SEND_COUNT {
            sends.spawn(start_send(&network));
        }
    }
}

/// Returns `None` if cover is disabled.
fn compute_mean_interval(config: CoverConfig, network: &Network) -> Option<Duration> {
    let epoch = network.get_config();
    // Around a change of layout, the largest one keeps every mailbox at the configured rate or
    // above.
    let mailbox_count = epoch.parameters.layouts.iter().map(count_used_mailboxes).max()?;
    let records_per_day = f64::from(config.records_per_mailbox_per_day) * f64::from(mailbox_count);
    let interval_s =
        RECORDS_PER_SEND * 86_400.0 * epoch.roster.members.len() as f64 / records_per_day;
    Duration::try_from_secs_f64(interval_s)
        .ok()
        .filter(|_| config.records_per_mailbox_per_hour != Some(0))
}

/// Leaves out the desk mailbox, which has the last index, while no address maps to it.
fn count_used_mailboxes(layout: &Layout) -> u32 {
    layout.get_mailbox_count() - u32::from(layout.desks.is_empty())
}

/// Returns the selector of a uniform mailbox of `layout`.
fn choose_selector(network: &Network, layout: &Layout, rng: &mut impl Rng) -> MailboxSelector {
    let is_desk = rng.random_range(0..count_used_mailboxes(layout)) == layout.get_desk_mailbox();
    match layout.desks.iter().choose(rng).filter(|_| is_desk) {
        Some(address) => network.select_mailbox(address),
        None => MailboxSelector::from_hash(Digest(rng.random())),
    }
}

/// Sends cover for both records of a notice, to a uniform mailbox. Returns whether both were saved.
async fn send_cover(core: Core) -> bool {
    let operation = core.start_operation();
    if let Ok(checkpoint) = operation.get_fresh_checkpoint().await
        && let Some(terms) = checkpoint.get_network().get_work_terms_at(checkpoint.get_time_ms())
    {
        let network = checkpoint.get_network();
        let selector = choose_selector(network, &checkpoint.get_layout(), &mut rand::rng());
        let mut submissions = [terms.period, get_archive(terms.period)].map(|period| {
            let mailbox = network.get_latest_layout(period).get_mailbox(&selector);
            WorkTerms { period, ..terms }.create_cover(mailbox, &mut rand::rng())
        });
        for submission in &mut submissions {
            let challenge = checkpoint.get_beacon().compute_challenge(submission.compute_id());
            submission.work = solve_on_one_thread(challenge, terms.difficulty).await;
        }
        let outcomes =
            tokio::join!(operation.submit(&submissions[0]), operation.submit(&submissions[1]));
        return matches!(outcomes, (Outcome::Saved(_), Outcome::Saved(_)));
    }
    false
}

/// Leaves the other cores to consensus. The thread ends when the future is dropped.
async fn solve_on_one_thread(challenge: Digest, difficulty: u32) -> Option<Work> {
    let (sender, receiver) = oneshot::channel();
    spawn_blocking(move || {
        let poll =
            || if sender.is_closed() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        Work::solve(&challenge, difficulty, poll).map(|work| sender.send(work))
    });
    receiver.await.ok()
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, future};

    use qcf_protocol::{Address, testing::TestNetwork};
    use rand::SeedableRng;
    use tokio::time::{Instant, timeout};

    use super::*;

    const CONFIG: &str = "records_per_mailbox_per_day = 1440";

    /// Returns the start times of one of 4 servers' sends to 16 mailboxes, over 100 hours.
    async fn record_send_times<F: Future<Output = ()> + Send + 'static>(
        config: &str,
        send: impl Fn() -> F,
    ) -> Vec<Instant> {
        let network = Arc::new(TestNetwork::new(4, 4, 1).network);
        let mut times = Vec::new();
        let config = toml::from_str(config).unwrap();
        let schedule = schedule_sends(
            config,
            || Some(network.clone()),
            StdRng::seed_from_u64(1),
            |_| {
                times.push(Instant::now());
                send()
            },
        );
        timeout(Duration::from_secs(100 * 3600), schedule).await.unwrap_err();
        times
    }

    #[tokio::test(start_paused = true)]
    async fn sends_are_poisson_at_the_servers_share_of_the_rate() {
        let times = record_send_times(CONFIG, || sleep(Duration::from_secs(20))).await;
        assert!(times.len().abs_diff(100 * 30 * 16 / 4) < 400, "{} sends", times.len());
        for multiple in [0.1, 1.0, 3.0] {
            let threshold = Duration::from_secs(30).mul_f64(multiple);
            let count = times.windows(2).filter(|pair| pair[1] - pair[0] > threshold).count();
            let fraction = count as f64 / times.len() as f64;
            assert!(
                (fraction - f64::exp(-multiple)).abs() < 0.02,
                "{fraction} above {multiple} means"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn rate_zero_sends_nothing_and_pending_sends_are_bounded() {
        for config in ["records_per_mailbox_per_day = 0", "records_per_mailbox_per_hour = 0"] {
            assert!(record_send_times(config, || future::ready(())).await.is_empty());
        }
        assert_eq!(record_send_times(CONFIG, future::pending).await.len(), MAX_PENDING_SEND_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn the_hourly_rate_of_an_earlier_release_gives_the_default_rate() {
        let times =
            record_send_times("records_per_mailbox_per_hour = 30", || future::ready(())).await;
        assert!(times.len().abs_diff(100 * 6 * 16 / 24 / 4) < 50, "{} sends", times.len());
    }

    #[test]
    fn desk_mailbox_gets_cover_only_while_it_has_addresses() {
        let mut rng = StdRng::seed_from_u64(1);
        let network = TestNetwork::new(4, 2, 1).network;
        let mut list_mailboxes = |layout: &Layout| {
            (0..200)
                .map(|_| layout.get_mailbox(&choose_selector(&network, layout, &mut rng)))
                .collect::<BTreeSet<_>>()
        };
        let mut layout = Layout { first_period: 0, mailbox_bits: 2, desks: Default::default() };
        assert_eq!(list_mailboxes(&layout), (0..4).collect());
        layout.desks.insert("tips@example.org".parse::<Address>().unwrap());
        assert_eq!(list_mailboxes(&layout), (0..5).collect());
    }
}
