//! Makes the servers mix in a cluster that an earlier release founded.

use std::time::Duration;

use anyhow::{Context, Result};
use qcf_ceremony::{load_network, save_network};
use qcf_protocol::{SlotSettings, constants::OFFER_LEAD_SLOT_COUNT};
use serde_json::Value;

use super::{Cluster, MANIFEST_VERSION, files::write_toml, poll_until};
use crate::admin_client::fetch_status;

/// For the mixes to deliver their last slot with sends, from that slot's end.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

impl Cluster {
    /// Returns whether the manifest is that of a cluster whose servers do not mix.
    pub fn needs_upgrade(&self) -> bool {
        !self.get_spec().parameters.has_server_mixing
    }

    /// Waits until each separate mix of a running cluster has delivered the sends that it holds.
    /// `observe` is as in [`Self::start`].
    pub fn drain_mixes(&self, mut observe: impl FnMut(&str) -> Result<()>) -> Result<()> {
        let slot = Duration::from_secs(self.get_spec().slot_settings.slot_s.into());
        let timeout = slot * (OFFER_LEAD_SLOT_COUNT as u32 + 1) + DRAIN_TIMEOUT;
        let is_drained =
            |status: Value| status["pending_envelopes"] == 0 && status["backlog_age_ms"] == 0;
        let mut addresses = Vec::from_iter(self.get_topology().mixes.iter().map(|mix| mix.admin));
        let outcome = poll_until(timeout, || {
            observe("Waiting until the mixes have delivered their sends")?;
            addresses.retain(|&address| !fetch_status(address).is_ok_and(is_drained));
            Ok(addresses.is_empty().then_some(()))
        })?;
        outcome.with_context(|| {
            format!(
                "{} mixes still hold sends after {timeout:?}; to upgrade without those, run `qcf cluster down` first",
                addresses.len()
            )
        })
    }

    /// Removes the separate mixes from the manifest of a stopped cluster, and keeps their files. The
    /// next [`Self::start`] approves the change.
    pub fn prepare_upgrade(&mut self, slot_settings: SlotSettings) -> Result<()> {
        let manifest = &mut self.manifest;
        manifest.version = MANIFEST_VERSION;
        manifest.topology.mixes.clear();
        manifest.spec.slot_settings = slot_settings;
        manifest.spec.parameters =
            manifest.spec.parameters.clone().with_server_mixing(slot_settings);
        write_toml(&self.layout.get_manifest_file(), manifest)
    }

    /// Returns whether the clients' network file lacks the change for [`Self::prepare_upgrade`].
    pub(super) fn has_unfinished_upgrade(&self) -> Result<bool> {
        let network = load_network(&self.layout.get_network_file())?;
        Ok(!self.needs_upgrade() && !network.get_config().parameters.has_server_mixing)
    }

    /// Makes the change for [`Self::prepare_upgrade`], unless the servers have it.
    pub(super) fn finish_upgrade(
        &self,
        observe: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        observe("Approving the change that makes the servers mix")?;
        let spec = self.get_spec();
        if !self.fetch_network()?.get_config().parameters.has_server_mixing {
            self.change_parameters(|parameters| {
                let settings = match parameters.get_slot_settings() {
                    _ if parameters.is_legacy() => spec.slot_settings,
                    // `up --slot-s` has asked to keep it.
                    current if current.slot_s == spec.slot_settings.slot_s => current,
                    current => current.upgrade_cover(spec.period_ms),
                };
                *parameters = parameters.clone().with_server_mixing(settings);
            })?;
        }
        Ok(save_network(&self.layout.get_network_file(), &self.fetch_network()?)?)
    }
}
