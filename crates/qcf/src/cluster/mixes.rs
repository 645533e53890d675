//! The mixes of a cluster, and their addition to a cluster that was founded without any.

use std::{fs, path::Path};

use anyhow::Result;
use qcf_ceremony::{load_network, save_network};
use qcf_mix::MixConfig;
use qcf_protocol::{MixDescriptor, SlotSettings};

use super::{
    Cluster, ClusterSpec, Layout, MANIFEST_VERSION, MixEndpoints, Process, Topology,
    files::write_toml,
    layout::{DATA_DIRECTORY, KEY_DIRECTORY, NETWORK_FILE},
};

impl Cluster {
    pub fn list_mixes(&self) -> Vec<Process> {
        (0..self.get_topology().mixes.len()).map(|index| self.layout.get_mix(index)).collect()
    }

    /// Returns whether the cluster was founded without mixes, and its servers do not mix either.
    pub fn lacks_send_path(&self) -> bool {
        self.get_topology().mixes.is_empty() && !self.get_spec().parameters.has_server_mixing
    }

    /// Spawns mix `index` and returns `true`, unless it is running.
    pub fn start_mix(&self, index: usize) -> Result<bool> {
        let program = self.get_qcf_program()?.with_arguments(&["mix"]);
        self.start_process(&self.layout.get_mix(index), &program)
    }

    /// Returns the configuration of mix `index`, with absolute paths.
    pub fn load_mix_config(&self, index: usize) -> Result<MixConfig> {
        MixConfig::load(&self.layout.get_mix(index).get_config_file())
    }

    /// Writes the files of `mix_count` mixes for a cluster without any. The next [`Self::start`]
    /// lists them by a change.
    pub fn add_mixes(&mut self, mix_count: usize, slot_settings: SlotSettings) -> Result<()> {
        let manifest = &mut self.manifest;
        manifest.topology = manifest.topology.clone().with_mixes(mix_count)?;
        (manifest.version, manifest.spec.slot_settings) = (MANIFEST_VERSION, slot_settings);
        write_mixes(&self.layout, &manifest.spec, &manifest.topology)?;
        write_toml(&self.layout.get_manifest_file(), manifest)
    }

    pub(super) fn start_mixes(&self) -> Result<()> {
        (0..self.get_topology().mixes.len()).try_for_each(|index| self.start_mix(index).map(drop))
    }

    /// Returns whether the clients' network file lacks the change for [`Self::add_mixes`].
    pub(super) fn has_unlisted_mixes(&self) -> Result<bool> {
        let network = load_network(&self.layout.get_network_file())?;
        Ok(!self.get_topology().mixes.is_empty() && network.get_config().parameters.is_legacy())
    }

    /// Makes the change for [`Self::add_mixes`], unless the servers have it.
    pub(super) fn list_added_mixes(
        &self,
        observe: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let (path, mix_count) = (self.layout.get_network_file(), self.get_topology().mixes.len());
        observe("Adding the mixes to the network")?;
        if self.fetch_network()?.get_config().parameters.is_legacy() {
            let describe_mix = |index| self.load_mix_config(index)?.create_descriptor();
            let mixes = (0..mix_count).map(describe_mix).collect::<Result<_>>()?;
            self.change_parameters(|parameters| {
                *parameters = parameters.clone().with_mixes(mixes, self.get_spec().slot_settings);
            })?;
        }
        Ok(save_network(&path, &self.fetch_network()?)?)
    }
}

/// Writes each mix's configuration and identity key. Existing keys are kept.
pub(super) fn write_mixes(
    layout: &Layout,
    spec: &ClusterSpec,
    topology: &Topology,
) -> Result<Vec<MixDescriptor>> {
    let write_mix = |(index, endpoints): (usize, &MixEndpoints)| {
        let config = MixConfig {
            name: format!("mix-{index}"),
            address: endpoints.gateway.advertised.clone(),
            listen: endpoints.gateway.listen,
            admin_listen: endpoints.admin,
            network_file: Path::new("..").join(NETWORK_FILE),
            key_directory: KEY_DIRECTORY.into(),
            data_directory: DATA_DIRECTORY.into(),
            round_trip_ms: spec.get_round_trip_ms(topology.servers.len()),
        };
        let process = layout.get_mix(index);
        fs::create_dir_all(process.get_directory())?;
        write_toml(&process.get_config_file(), &config)?;
        MixConfig::load(&process.get_config_file())?.create_descriptor()
    };
    topology.mixes.iter().enumerate().map(write_mix).collect()
}
