//! The separate mixes of a cluster, which only their own tests ask for.

use std::{fs, path::Path};

use anyhow::Result;
use qcf_mix::MixConfig;
use qcf_protocol::MixDescriptor;

use super::{
    Cluster, ClusterSpec, Layout, MixEndpoints, Process, Topology,
    files::write_toml,
    layout::{DATA_DIRECTORY, KEY_DIRECTORY, NETWORK_FILE},
};

impl Cluster {
    pub fn list_mixes(&self) -> Vec<Process> {
        (0..self.get_topology().mixes.len()).map(|index| self.layout.get_mix(index)).collect()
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

    pub(super) fn start_mixes(&self) -> Result<()> {
        (0..self.get_topology().mixes.len()).try_for_each(|index| self.start_mix(index).map(drop))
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
