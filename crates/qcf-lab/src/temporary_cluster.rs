//! A small cluster of unmodified processes in a temporary directory.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use qcf::cluster::{Cleanup, Cluster, ClusterSpec, Guard, PortRange, Program, Topology};
use qcf_client::{
    Client, Core, Profile,
    register::{MaildirCodes, Proof, RegisterOptions, Registered},
    transport::RelayTransport,
};
use qcf_mail::read::get_maildir_path;
use qcf_protocol::{Address, Network, Parameters, SlotSettings};
use tempfile::TempDir;

use crate::{
    desk::DeskBacklog,
    serve::control::{ControlFiles, write_json},
    transport::create_relay_transport,
};

pub const SERVER_COUNT: usize = 4;

/// Dropping it kills the processes and removes their files.
pub struct TemporaryCluster {
    pub cluster: Cluster,
    pub network: Network,
    /// Runs `qcf`.
    pub program: Program,
    _guard: Guard,
    _ports: Option<PortRange>,
    directory: TempDir,
}

impl TemporaryCluster {
    /// Starts the servers, one relay and the mail sink. The relay adds no delay, which would hide
    /// timing differences.
    pub fn start(
        parameters: Parameters,
        slot_settings: SlotSettings,
        log_level: &str,
        base_port: Option<u16>,
    ) -> Result<Self> {
        Self::launch(parameters, slot_settings, log_level, base_port, None, false)
    }

    /// Like [`Self::start`], with servers that follow their [`ControlFiles`] and so can lie.
    pub fn start_with_hooks(
        parameters: Parameters,
        slot_settings: SlotSettings,
        base_port: Option<u16>,
    ) -> Result<Self> {
        Self::launch(parameters, slot_settings, "info", base_port, None, true)
    }

    /// Starts a cluster whose logs hold `backlog`.
    pub fn start_with_backlog(parameters: Parameters, backlog: DeskBacklog) -> Result<Self> {
        Self::launch(parameters, SlotSettings::LOCAL, "info", None, Some(backlog), true)
    }

    fn launch(
        parameters: Parameters,
        slot_settings: SlotSettings,
        log_level: &str,
        base_port: Option<u16>,
        backlog: Option<DeskBacklog>,
        has_hooks: bool,
    ) -> Result<Self> {
        let (base_port, ports) = match base_port {
            Some(port) => (port, None),
            None => {
                let ports = PortRange::reserve(Topology::count_ports(SERVER_COUNT))?;
                (ports.get_base_port(), Some(ports))
            }
        };
        let variable = format!("{}={log_level}", qcf::logging::LEVEL_VARIABLE);
        let executable = std::env::current_exe()?;
        let program = Program::new("env", &[&variable, &executable.to_string_lossy(), "qcf"]);
        let directory = tempfile::tempdir()?;
        let guard = Guard::spawn(&program, directory.path(), Cleanup::RemoveDirectory)?;
        let topology = Topology::on_loopback(base_port, SERVER_COUNT, 1)?;
        let spec = ClusterSpec {
            parameters: parameters.with_server_mixing(slot_settings),
            slot_settings,
            relay_delay_ms: 0,
            qcf_program: Some(program.clone()),
            server_program: has_hooks.then(|| Program::new(&executable, &["serve"])),
            ..ClusterSpec::default()
        };
        let cluster = Cluster::create(directory.path(), spec, topology)?;
        for (index, backlog) in (0..SERVER_COUNT).zip(backlog.iter().cycle()) {
            let files = ControlFiles::new(cluster.get_layout().get_server(index).get_directory());
            write_json(&files.desk_backlog, backlog)?;
        }
        cluster.start(|_| Ok(()))?;
        let network = qcf_ceremony::load_network(&cluster.get_layout().get_network_file())?;
        Ok(Self { cluster, network, program, _guard: guard, _ports: ports, directory })
    }

    /// Returns a transport whose operations share their connections.
    pub fn create_transport(&self) -> Arc<RelayTransport> {
        Arc::new(create_relay_transport(&self.network))
    }

    /// Returns a client with a new profile in the cluster's `profiles` directory.
    pub fn create_client(&self, core: &Core, name: &str) -> Result<Client> {
        let profile = Profile::open(self.get_profile_directory(name), None)?;
        Ok(Client::new(core.clone(), profile)?.with_thread_count(1))
    }

    pub fn get_profile_directory(&self, name: &str) -> PathBuf {
        self.directory.path().join("profiles").join(name)
    }

    pub fn watch_maildir(&self, address: &Address) -> MaildirCodes {
        MaildirCodes::new(get_maildir_path(&self.cluster.get_layout().get_maildir_root(), address))
    }

    pub async fn register(&self, client: &Client, address: &Address) -> Result<Registered> {
        self.register_device(client, address, false).await
    }

    pub async fn register_device(
        &self,
        client: &Client,
        address: &Address,
        revoke_others: bool,
    ) -> Result<Registered> {
        let mut codes = self.watch_maildir(address);
        let options = RegisterOptions { revoke_others, ..RegisterOptions::default() };
        Ok(client.register(address, Proof::Challenge(&mut codes), &options, |_| {}).await?)
    }

    pub fn get_mailbox(&self, address: &Address) -> u32 {
        self.network
            .get_config()
            .parameters
            .get_layout(0)
            .get_mailbox(&self.network.select_mailbox(address))
    }
}
