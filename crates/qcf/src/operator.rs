//! An operator's connection to a running network.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use qcf_client::{
    core::{Core, Timing},
    transport::{Pooling, RelayTransport, Socks5Transport, Transport},
};
use qcf_protocol::{Change, Config, Network};

/// Longer than a phone's, because every server first verifies all the keys of a new roster.
const TIMEOUT: Duration = Duration::from_secs(25);

/// Uses the relays of `network` unless `socks5_proxy` is given. Does no I/O.
pub fn connect_to_network(network: Network, socks5_proxy: Option<String>) -> Result<Core> {
    let transport: Arc<dyn Transport> = match socks5_proxy {
        Some(address) => Arc::new(Socks5Transport::new(address)),
        None => {
            ensure!(!network.get_relays().is_empty(), "the network file lists no relay");
            Arc::new(RelayTransport::new(network.get_relays(), Pooling::PerLink))
        }
    };
    Ok(Core::new(network, transport, Timing { timeout: TIMEOUT, ..Timing::default() }))
}

/// Returns the configuration that `change` starts, once a verified checkpoint commits to it.
/// Repeating it is safe. `core` must know the epoch that `change` ends.
pub async fn submit_change(core: &Core, change: &Change) -> Result<Config> {
    let config = (core.start_operation().submit_change(change).await)
        .context("the change is unconfirmed and may still apply; submitting it again is safe")?;
    let has_roster =
        change.handover.as_ref().is_none_or(|handover| handover.roster == config.roster);
    ensure!(
        has_roster && config.parameters == change.proposal.parameters,
        "another change started epoch {}, so this one can never apply; propose it again",
        config.epoch
    );
    Ok(config)
}
