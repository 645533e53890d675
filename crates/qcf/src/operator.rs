//! An operator's connection to a running network.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use qcf_client::{
    core::{Core, Timing, Unanswered},
    transport::{Pooling, RelayTransport},
};
use qcf_protocol::{Change, ChangeError, Config, Network, VerifyError};
use tokio::time::sleep;

use crate::describe::format_time;

/// Longer than a phone's, because every server first verifies all the keys of a new roster.
const TIMEOUT: Duration = Duration::from_secs(25);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Why a change has not started its epoch.
#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    /// A fresh checkpoint proves that no block will take it.
    #[error("the change is refused: {0}")]
    Refused(String),
    #[error("another change started epoch {0}, so this one can never apply; propose it again")]
    Superseded(u64),
    #[error("the change is unconfirmed and may still apply; submitting it again is safe: {0}")]
    Unconfirmed(#[from] Unanswered),
}

/// Uses the relays of `network`, through `socks5_proxy` if it is given. Does no I/O.
pub fn connect_to_network(network: Network, socks5_proxy: Option<String>) -> Result<Core> {
    ensure!(!network.get_relays().is_empty(), "the network file lists no relay");
    let transport = Arc::new(match socks5_proxy {
        Some(address) => RelayTransport::with_proxy(network.get_relays(), address),
        None => RelayTransport::new(network.get_relays(), Pooling::PerOperation),
    });
    Ok(Core::new(network, transport, Timing { timeout: TIMEOUT, ..Timing::default() }))
}

/// Returns the configuration that `change` starts, once a verified checkpoint commits to it.
/// Repeating it is safe. `core` must know the epoch that `change` ends.
pub async fn submit_change(core: &Core, change: &Change) -> Result<Config, SubmitError> {
    if change.is_legacy() {
        return Err(SubmitError::Refused(ChangeError::Legacy.to_string()));
    }
    let operation = core.start_operation();
    let config = tokio::select! {
        config = operation.submit_change(change) => config?,
        config = wait_for_outcome(core, change) => config?,
    };
    let has_roster =
        change.handover.as_ref().is_none_or(|handover| handover.roster == config.roster);
    if !has_roster || config.parameters != change.proposal.parameters {
        return Err(SubmitError::Superseded(config.epoch));
    }
    Ok(config)
}

/// Polls until a fresh checkpoint shows that the epoch of `change` has started, or that it is too
/// late for `change`. A server's rejection would prove neither.
async fn wait_for_outcome(core: &Core, change: &Change) -> Result<Config, SubmitError> {
    let operation = core.start_operation();
    loop {
        if let Ok(checkpoint) = operation.get_fresh_checkpoint().await {
            let (network, time_ms) = (checkpoint.get_network(), checkpoint.get_time_ms());
            if let Ok(config) = network.get_config_at(change.proposal.epoch) {
                return Ok(config.clone());
            }
            let result = change.proposal.check_time(network, time_ms);
            result.map_err(|error| SubmitError::Refused(describe_lateness(network, &error)))?;
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn describe_lateness(network: &Network, error: &VerifyError) -> String {
    match error {
        VerifyError::Change(ChangeError::Expired { expiry_ms, .. }) => {
            format!("the proposal expired at {}; propose it again", format_time(*expiry_ms))
        }
        VerifyError::Change(ChangeError::PeriodStarted { period }) => format!(
            "it changes mailbox_bits or desks of period {period}, which started at {}; \
            propose it again for a later period",
            format_time(network.get_schedule().get_period_start_ms(*period))
        ),
        _ => error.to_string(),
    }
}
