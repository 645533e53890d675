//! The local cluster launcher: real servers, relays and a mail sink, one process each.
//!
//! ```no_run
//! # use qcf::cluster::{Cluster, ClusterSpec, Topology};
//! # fn main() -> anyhow::Result<()> {
//! let topology = Topology::on_loopback(18_000, 7, 2)?;
//! let cluster = Cluster::create("cluster".as_ref(), ClusterSpec::default(), topology)?;
//! cluster.start(|_message| Ok(()))?;
//! cluster.get_server(3)?.kill()?;
//! cluster.start_server(3)?;
//! cluster.stop()
//! # }
//! ```

mod change;
mod files;
mod guard;
mod layout;
mod mail;
mod poll;
mod ports;
mod process;
mod replacement;
mod spec;
mod startup;
mod status;
mod topology;
mod upgrade;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qcf_io::files::{MAX_SETTINGS_FILE_SIZE, read_text_file};
use qcf_protocol::codec::parse_toml_of_versions;
use qcf_server::config::ServerConfig;
use serde::{Deserialize, Serialize};

pub use self::{
    guard::{Cleanup, Guard, run_guard},
    layout::Layout,
    poll::poll_until,
    ports::PortRange,
    process::{Process, Program, count_running, kill_processes, stop_processes},
    spec::*,
    status::{ClusterStatus, ProcessStatus, ServerState, ServerStatus},
    topology::{Endpoint, MixEndpoints, ServerEndpoints, Topology},
};

/// Version 1 has no mixes.
const MANIFEST_VERSION: u32 = 2;

/// A cluster directory. Dropping it leaves the processes running; see [`Guard`].
#[derive(Clone, Debug)]
pub struct Cluster {
    layout: Layout,
    manifest: Manifest,
}

/// The content of `cluster.toml`.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: u32,
    spec: ClusterSpec,
    topology: Topology,
}

impl Cluster {
    /// Writes the identity keys and configuration files, and starts nothing. The paths in those
    /// files are relative, so the directory can be copied. A cluster in `directory` that has not
    /// finished its founding is replaced.
    pub fn create(directory: &Path, mut spec: ClusterSpec, topology: Topology) -> Result<Self> {
        let layout = Layout::new(directory)?;
        files::clear_directory(&layout)?;
        mail::add_intake_addresses(&mut spec, &topology)?;
        let manifest = Manifest { version: MANIFEST_VERSION, spec, topology };
        files::write_toml(&layout.get_manifest_file(), &manifest)?;
        files::write_process_directories(&layout, &manifest.spec, &manifest.topology)?;
        Ok(Self { layout, manifest })
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let layout = Layout::new(directory)?;
        let path = layout.get_manifest_file();
        ensure!(
            layout
                .has_manifest()
                .with_context(|| format!("cannot read {}", directory.display()))?,
            "{} holds no cluster",
            directory.display()
        );
        let read_manifest = || -> Result<Manifest> {
            Ok(parse_toml_of_versions(
                &read_text_file(&path, MAX_SETTINGS_FILE_SIZE)?,
                &[1, MANIFEST_VERSION],
            )?)
        };
        let manifest =
            read_manifest().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { layout, manifest })
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn get_spec(&self) -> &ClusterSpec {
        &self.manifest.spec
    }

    pub fn get_topology(&self) -> &Topology {
        &self.manifest.topology
    }

    pub fn get_server_count(&self) -> usize {
        self.get_topology().servers.len()
    }

    /// Returns the process of server `index`, to kill, stop, pause or resume.
    pub fn get_server(&self, index: usize) -> Result<Process> {
        let count = self.get_server_count();
        ensure!(index < count, "server index {index} is out of range: there are {count} servers");
        Ok(self.layout.get_server(index))
    }

    pub fn list_servers(&self) -> Vec<Process> {
        (0..self.get_server_count()).map(|index| self.layout.get_server(index)).collect()
    }

    pub fn list_relays(&self) -> Vec<Process> {
        (0..self.get_topology().relays.len()).map(|index| self.layout.get_relay(index)).collect()
    }

    /// Returns the configuration of server `index`, with absolute paths.
    pub fn load_server_config(&self, index: usize) -> Result<ServerConfig> {
        Ok(ServerConfig::load(&self.get_server(index)?.get_config_file())?)
    }

    /// Rewrites the configuration file of server `index`. It applies from the server's next start.
    pub fn edit_server_config(
        &self,
        index: usize,
        edit: impl FnOnce(&mut ServerConfig),
    ) -> Result<()> {
        let path = self.get_server(index)?.get_config_file();
        let mut config = toml::from_str(&read_text_file(&path, MAX_SETTINGS_FILE_SIZE)?)?;
        edit(&mut config);
        files::write_toml(&path, &config)
    }

    pub fn get_qcf_program(&self) -> Result<Program> {
        self.get_spec().qcf_program.clone().map_or_else(Program::find_current, Ok)
    }

    /// Shuts down every process.
    pub fn stop(&self) -> Result<()> {
        stop_processes(&self.layout.list_processes())
    }
}
