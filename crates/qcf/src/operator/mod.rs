//! An operator's connection to a running network.

mod readiness;
mod reshare;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use qcf_ceremony::remove_surplus_signatures;
use qcf_client::{
    core::{Core, FreshCheckpoint, TimeoutError, Timing},
    transport::{Pooling, RelayHealth, RelayState, RelayTransport},
};
use qcf_protocol::{Change, ChangeError, Config, Network, RelayEntry, VerifyError};
use tokio::time::sleep;

use self::{
    readiness::ReadinessCollector,
    reshare::{is_result_of_other_proposal, wait_for_reshare},
};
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
    Unconfirmed(#[from] TimeoutError),
}

/// Uses the relays of `network`, through `socks5_proxy` if it is given. Does no I/O.
pub fn connect_to_network(network: Network, socks5_proxy: Option<String>) -> Result<Core> {
    connect_with_extra_relays(network, &[], socks5_proxy)
}

/// Also uses `extra_relays`, so that a change can replace a last relay that is already lost.
pub fn connect_with_extra_relays(
    network: Network,
    extra_relays: &[RelayEntry],
    socks5_proxy: Option<String>,
) -> Result<Core> {
    let mut relays = network.get_relays().to_vec();
    relays.retain(|listed| extra_relays.iter().all(|extra| extra.address != listed.address));
    relays.extend_from_slice(extra_relays);
    ensure!(!relays.is_empty(), "the network file lists no relay");
    let transport = Arc::new(match socks5_proxy {
        Some(address) => RelayTransport::with_proxy(&relays, address),
        None => RelayTransport::new(&relays, Pooling::PerOperation),
    });
    Ok(Core::new(network, transport, Timing { timeout: TIMEOUT, ..Timing::default() }))
}

/// Fails if the relays of `change` are unusable, unless its epoch has started already.
pub async fn check_change_relays(core: &Core, change: &Change) -> Result<()> {
    if find_outcome(core, change).is_some() {
        return Ok(());
    }
    let result = check_new_relays(core, &change.proposal.parameters.relays).await;
    if result.is_err() {
        // An earlier submission may have applied. The checkpoint brings its transition.
        let _ = core.start_operation().get_fresh_checkpoint().await;
    }
    result.or_else(|error| find_outcome(core, change).map(drop).ok_or(error))
}

/// Returns the configuration of the epoch of `change`, if `core` knows that it has started.
fn find_outcome(core: &Core, change: &Change) -> Option<Config> {
    core.get_network().build_config(change.proposal.epoch).ok()
}

/// Fails unless each of the `proposed` relays that the network does not list yet answers with its key,
/// and one relay of a changed list reaches a quorum of the servers.
/// Clients that moved to a dead list could not see the change that corrects it.
async fn check_new_relays(core: &Core, proposed: &[RelayEntry]) -> Result<()> {
    let network = core.get_network();
    let new_relays = proposed.iter().filter(|relay| !network.get_relays().contains(relay));
    let new_addresses = Vec::from_iter(new_relays.map(|relay| &relay.address));
    if proposed.is_empty() || proposed == network.get_relays() {
        return Ok(());
    }
    let mut has_active_relay = false;
    for RelayHealth { address, state, cause, .. } in core.check_relays().await {
        has_active_relay |=
            state == RelayState::Active && proposed.iter().any(|relay| relay.address == address);
        if let Some(cause) = cause.filter(|_| new_addresses.contains(&&address)) {
            bail!("the new relay {address} does not answer, so nothing was submitted: {cause}");
        }
    }
    ensure!(
        has_active_relay,
        "no relay of the proposed list answers and reaches a quorum of the servers, so nothing was submitted"
    );
    Ok(())
}

/// Returns the configuration that `change` starts, once a verified checkpoint commits to it.
/// Repeating it is safe. `core` must know the epoch that `change` ends.
///
/// A change of the roster first waits for its reshare and its members, and calls `observe` with a progress line
/// twice a second. An error is that of `observe`, or a [`SubmitError`].
pub async fn submit_change(
    core: &Core,
    mut change: Change,
    mut observe: impl FnMut(&str) -> Result<()>,
) -> Result<Config> {
    ensure!(!change.is_legacy(), SubmitError::Refused(ChangeError::Legacy.to_string()));
    // The timeout of the last submission.
    let mut last_error: Option<TimeoutError> = None;
    let config = loop {
        if let Some(config) = find_outcome(core, &change) {
            break config;
        }
        if let Some(config) = wait_for_reshare(core, &mut change, &mut observe).await? {
            break config;
        }
        let observe = |line: &str| match &last_error {
            Some(error) => observe(&format!("The servers are resharing the mixing keys. {line}"))
                .map_err(|_| SubmitError::Unconfirmed(error.clone()).into()),
            None => observe(line),
        };
        if let Some(config) = collect_readiness(core, &mut change, observe).await? {
            break config;
        }
        let operation = core.start_operation();
        let result = tokio::select! {
            result = operation.submit_change(&change) => result,
            config = wait_for_outcome(core, &change) => break config?,
        };
        let has_reshares = change.handover.is_some()
            && core.get_network().get_config().parameters.has_server_mixing;
        match result {
            // They can outlast the statements, so the next round collects new ones.
            Err(error) if has_reshares => last_error = Some(error),
            result => break result.map_err(SubmitError::from)?,
        }
    };
    let has_roster = match &change.handover {
        Some(handover) => handover.roster == config.roster,
        None => change.proposal.descriptors.as_ref().is_none_or(|descriptors| {
            let previous = core.get_network().get_roster(config.epoch - 1).map(|it| it.version);
            previous != Ok(config.roster.version)
                && config.roster.members.iter().map(|member| &member.descriptor).eq(descriptors)
        }),
    };
    let is_applied = has_roster && config.parameters == change.proposal.parameters;
    ensure!(is_applied, SubmitError::Superseded(config.epoch));
    // Another proposal may have the same servers and parameters, and an earlier reshare.
    if change.needs_reshare() {
        let digest = change.proposal.compute_digest();
        let is_other = is_result_of_other_proposal(core, &config.roster, digest).await;
        ensure!(!is_other, SubmitError::Superseded(config.epoch));
    }
    Ok(config)
}

/// Fills in `change.readiness`, unless the epoch of `change` starts first. Returns its
/// configuration in that case.
async fn collect_readiness(
    core: &Core,
    change: &mut Change,
    mut observe: impl FnMut(&str) -> Result<()>,
) -> Result<Option<Config>> {
    let Some(handover) = &change.handover else { return Ok(None) };
    let (operation, digest) = (core.start_operation(), change.proposal.compute_digest());
    let current = core.get_network().get_config().roster.clone();
    let mut collector = ReadinessCollector::new(digest, current.clone(), handover);
    loop {
        let (checkpoint, statements) =
            tokio::join!(operation.get_fresh_checkpoint(), operation.fetch_readiness(digest));
        let checkpoint = checkpoint.map_err(SubmitError::from)?;
        if let Some(config) = check_outcome(&checkpoint, change)? {
            return Ok(Some(config));
        }
        collector.add_statements(statements.map_err(SubmitError::from)?, checkpoint.get_time_ms());
        observe(&collector.to_string())?;
        if let Some(statements) = collector.get_complete_statements() {
            change.readiness = statements;
            remove_surplus_signatures(change, &current);
            return Ok(None);
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn wait_for_outcome(core: &Core, change: &Change) -> Result<Config, SubmitError> {
    let operation = core.start_operation();
    loop {
        if let Ok(checkpoint) = operation.get_fresh_checkpoint().await
            && let Some(config) = check_outcome(&checkpoint, change)?
        {
            return Ok(config);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the configuration of the epoch of `change` if that has started, and fails if it is too
/// late for `change`. A fresh checkpoint proves both, and a server's rejection would prove neither.
fn check_outcome(
    checkpoint: &FreshCheckpoint,
    change: &Change,
) -> Result<Option<Config>, SubmitError> {
    let network = checkpoint.get_network();
    if let Ok(config) = network.build_config(change.proposal.epoch) {
        return Ok(Some(config));
    }
    let result = change.proposal.check_time(network, checkpoint.get_time_ms());
    result.map(|()| None).map_err(|error| SubmitError::Refused(describe_lateness(network, &error)))
}

fn describe_lateness(network: &Network, error: &VerifyError) -> String {
    match error {
        VerifyError::Change(ChangeError::Expired { expiry_ms, .. }) => {
            format!("the proposal expired at {}; propose it again", format_time(*expiry_ms))
        }
        VerifyError::Change(ChangeError::PeriodStarted { period }) => format!(
            "it changes mailbox_bits of period {period}, which started at {} or has open slots; \
            propose it again for a later period",
            format_time(network.get_schedule().get_period_start_ms(*period))
        ),
        _ => error.to_string(),
    }
}
