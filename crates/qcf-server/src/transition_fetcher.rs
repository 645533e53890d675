//! Fetches the chain of changes as a client does, for a server that its peers no longer accept.
//!
//! Servers connect only to the last two rosters. One that was stopped through later reshares would
//! never learn that it was removed, and would keep its share. Relays and gateways answer anyone, and
//! transitions verify themselves. A new server whose reshare was abandoned learns of its expiry in the
//! same way.

use std::{convert::Infallible, time::Duration};

use qcf_ceremony::KeyDirectory;
use qcf_net::{blocking::run_blocking, core::Core};
use qcf_protocol::Network;
use tokio::time::{sleep, timeout};

use crate::ReplicaHandle;

/// A server that commits nothing for this long asks for transitions. The interval then doubles while
/// nobody has any.
const MIN_INTERVAL: Duration = Duration::from_secs(3);
const MAX_INTERVAL: Duration = Duration::from_secs(60);
const ROUND_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs until the future is dropped. `network` is what the server knew at its start. With
/// `is_disk_full` the process ends before [`MIN_INTERVAL`], so the first round starts at once.
pub async fn run(
    network: Network,
    replica: ReplicaHandle,
    keys: KeyDirectory,
    is_disk_full: bool,
) -> Infallible {
    let core = Core::with_standard_transport(network, None, None);
    let mut interval = if is_disk_full { Duration::ZERO } else { MIN_INTERVAL };
    loop {
        let height = replica.get_status().height;
        sleep(interval).await;
        // The replica publishes its stored height just after its start, which is no progress.
        if !interval.is_zero() && replica.get_status().height > height {
            interval = MIN_INTERVAL;
            continue;
        }
        if let Some(tip) = replica.get_tip() {
            let _ = core.extend_network(&tip.network);
        }
        // Transitions are kept as they arrive, so a silent source only delays the end of the round.
        let _ = timeout(ROUND_TIMEOUT, fetch_transitions(&core, &replica)).await;
        if let Ok(Err(error)) = timeout(ROUND_TIMEOUT, erase_abandoned_keys(&core, &keys)).await {
            tracing::error!("cannot erase the keys of an abandoned reshare: {error}");
        }
        interval = match pass_transitions(&core, &replica).await {
            true => MIN_INTERVAL,
            false => (2 * interval).clamp(MIN_INTERVAL, MAX_INTERVAL),
        };
    }
}

/// Asks one relay and some gateways. The relays may have been replaced, and so may the servers.
async fn fetch_transitions(core: &Core, replica: &ReplicaHandle) {
    let ask_gateways = async {
        core.fetch_transitions_from_gateways().await;
        pass_transitions(core, replica).await;
    };
    let ask_relay = async {
        let _ = core.start_operation().update_network().await;
        pass_transitions(core, replica).await;
    };
    tokio::join!(ask_gateways, ask_relay);
}

/// Erases the keys of each reshare that a fresh checkpoint shows to have expired.
async fn erase_abandoned_keys(core: &Core, keys: &KeyDirectory) -> Result<(), qcf_ceremony::Error> {
    let (network, directory) = (core.get_network(), keys.clone());
    if run_blocking(move || directory.has_later_reshare(network.get_config())).await?
        && let Ok(checkpoint) = core.start_operation().get_fresh_checkpoint().await
    {
        let (network, time_ms, keys) = (core.get_network(), checkpoint.get_time_ms(), keys.clone());
        run_blocking(move || keys.erase_abandoned_keys(network.get_config(), time_ms)).await?;
    }
    Ok(())
}

/// Returns whether `core` knows a later epoch than the replica does.
async fn pass_transitions(core: &Core, replica: &ReplicaHandle) -> bool {
    let network = core.get_network();
    let is_later = network.get_config().epoch > replica.get_status().epoch;
    if is_later {
        replica.adopt_network(Network::clone(&network)).await;
    }
    is_later
}
