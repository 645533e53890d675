//! Makes the servers mix in a cluster that an earlier release founded.

use anyhow::Result;
use qcf_ceremony::{load_network, save_network};
use qcf_protocol::SlotSettings;

use super::{Cluster, MANIFEST_VERSION, files::write_toml};

impl Cluster {
    /// Returns whether the manifest is that of a cluster whose servers do not mix.
    pub fn needs_upgrade(&self) -> bool {
        !self.get_spec().parameters.has_server_mixing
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
                    current if current.slot_s == spec.slot_settings.slot_s => current,
                    current => current.upgrade_defaults(spec.period_ms),
                };
                *parameters = parameters.clone().with_server_mixing(settings);
            })?;
        }
        Ok(save_network(&self.layout.get_network_file(), &self.fetch_network()?)?)
    }
}
