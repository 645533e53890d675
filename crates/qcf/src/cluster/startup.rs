//! Starting a cluster's processes and waiting until they serve.

use std::{
    fs,
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use anyhow::{Context, Result};
use qcf_ceremony::load_network;

use super::{
    Cluster, Process, Program, ServerState, change::run_to_completion, count_running,
    poll::poll_until, ports::check_port_is_free,
};
use crate::operator::connect_to_network;

/// For each phase. It allows for 128 servers on 2 cores; a process that exits is reported at once.
const PHASE_TIMEOUT: Duration = Duration::from_secs(300);
/// A process that was just killed may release its pid file before its ports.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_millis(500);

impl Cluster {
    /// Starts every stopped process, and returns when all servers are active, all relays listen
    /// and the open slots have a mixing key. On their first start, the servers found the network.
    ///
    /// `observe` is called several times a second with a progress message. Its error aborts the
    /// wait and leaves the processes running.
    pub fn start(&self, mut observe: impl FnMut(&str) -> Result<()>) -> Result<()> {
        self.move_finished_replacements()?;
        self.check_all_ports()?;
        self.start_mail_sink()?;
        for index in 0..self.get_server_count() {
            observe("Starting the servers")?;
            self.start_server(index)?;
        }
        self.wait_for_founding(&mut observe)?;
        self.wait_until_active(&mut observe)?;

        if self.has_unfinished_upgrade()? {
            self.start_and_wait_for_relays(&mut observe)?;
            self.finish_upgrade(&mut observe)?;
        }

        // The relays start last, so that none is backing off from a process that was still starting.
        self.start_and_wait_for_relays(&mut observe)?;
        match self.get_spec().parameters.has_server_mixing {
            true => self.wait_for_mixing_key(&mut observe),
            false => Ok(()),
        }
    }

    /// Asks as a sender does, through the relays.
    fn wait_for_mixing_key(&self, observe: &mut impl FnMut(&str) -> Result<()>) -> Result<()> {
        let core = connect_to_network(load_network(&self.layout.get_network_file())?, None)?;
        let processes = self.list_servers();
        wait_for_all("Generating the mixing key", &processes, observe, || {
            let terms = run_to_completion(core.start_operation().get_send_terms())?;
            Ok(vec![terms.is_ok_and(|terms| terms.has_key()); processes.len()])
        })
    }

    fn start_and_wait_for_relays(
        &self,
        observe: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        self.start_relays()?;
        let topology = self.get_topology();
        let mut processes = self.list_relays();
        processes.push(self.layout.get_mail_sink());
        let endpoints = topology.relays.iter().chain([&topology.sink_smtp]);
        let addresses: Vec<_> = endpoints.map(|endpoint| endpoint.listen).collect();
        wait_for_all("Relays and mail sink listening", &processes, observe, || {
            Ok(addresses.iter().map(is_listening).collect())
        })
    }

    /// Spawns server `index` and returns `true`, unless it is running.
    pub fn start_server(&self, index: usize) -> Result<bool> {
        // The query outlasts a server that has received SIGKILL but has yet to exit.
        if self.query_server(index)?.0.pid.is_some() {
            return Ok(false);
        }
        self.start_process(&self.get_server(index)?, &self.get_server_program()?)
    }

    /// Spawns relay `index` and returns `true`, unless it is running.
    pub fn start_relay(&self, index: usize) -> Result<bool> {
        let program = self.get_qcf_program()?.with_arguments(&["relay"]);
        self.start_process(&self.layout.get_relay(index), &program)
    }

    /// Spawns the relays and mail sink if no relay is running, as after [`Self::stop`].
    pub fn start_services_if_stopped(&self) -> Result<()> {
        if count_running(&self.list_relays())? == 0 {
            self.start_mail_sink()?;
            self.start_relays()?;
        }
        Ok(())
    }

    /// Waits until every server is active and has finalized a block.
    pub fn wait_until_active(&self, observe: impl FnMut(&str) -> Result<()>) -> Result<()> {
        self.wait_for_servers(&Vec::from_iter(0..self.get_server_count()), observe)
    }

    /// Like [`Self::wait_until_active`], for the servers at `indexes` only.
    pub fn wait_for_servers(
        &self,
        indexes: &[usize],
        mut observe: impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let processes: Vec<_> =
            indexes.iter().map(|&index| self.get_server(index)).collect::<Result<_>>()?;
        wait_for_all("Servers active", &processes, &mut observe, || {
            let servers = self.query_servers(indexes.iter().copied())?.into_iter();
            let is_ready = |state, height| state == ServerState::Active && height > Some(0);
            Ok(servers.map(|(server, _)| is_ready(server.state, server.height)).collect())
        })
    }

    /// Waits until every server has written its network file, and copies one for the clients.
    pub fn wait_for_founding(&self, mut observe: impl FnMut(&str) -> Result<()>) -> Result<()> {
        let client_file = self.layout.get_network_file();
        if client_file.try_exists()? {
            return Ok(());
        }
        let load_path = |index| Ok(self.load_server_config(index)?.network_file);
        let paths = (0..self.get_server_count()).map(load_path).collect::<Result<Vec<_>>>()?;
        wait_for_all("Generating the master key", &self.list_servers(), &mut observe, || {
            Ok(paths.iter().map(|path| path.try_exists()).collect::<Result<_, _>>()?)
        })?;
        qcf_io::files::write_atomically(&client_file, &fs::read(&paths[0])?, 0o644)
            .with_context(|| format!("cannot write {}", client_file.display()))
    }

    /// Fails if something holds a port of a stopped process.
    pub fn check_all_ports(&self) -> Result<()> {
        self.layout.list_processes().iter().try_for_each(|process| self.check_ports(process))
    }

    /// Returns whether every process of the cluster is running.
    pub fn is_running(&self) -> Result<bool> {
        let mut processes = self.layout.list_processes();
        // An upgrade leaves the directories of the mixes.
        processes.retain(|it| self.needs_upgrade() || !it.get_name().starts_with("mix "));
        Ok(count_running(&processes)? == processes.len())
    }

    pub(super) fn get_server_program(&self) -> Result<Program> {
        match &self.get_spec().server_program {
            Some(program) => Ok(program.clone()),
            None => Ok(self.get_qcf_program()?.with_arguments(&["server", "run"])),
        }
    }

    fn start_relays(&self) -> Result<()> {
        (0..self.get_topology().relays.len())
            .try_for_each(|index| self.start_relay(index).map(drop))
    }

    fn start_mail_sink(&self) -> Result<bool> {
        let program = self.get_qcf_program()?.with_arguments(&["mailsink"]);
        self.start_process(&self.layout.get_mail_sink(), &program)
    }

    pub(super) fn start_process(&self, process: &Process, program: &Program) -> Result<bool> {
        if process.is_running()? {
            return Ok(false);
        }
        self.check_ports(process)?;
        process.spawn(program)?;
        Ok(true)
    }

    /// Fails if `process` is stopped and something else holds one of its ports.
    fn check_ports(&self, process: &Process) -> Result<()> {
        if process.is_running()? {
            return Ok(());
        }
        let listeners = self.get_topology().list_listeners();
        for (name, address) in listeners.iter().filter(|(name, _)| name == process.get_name()) {
            poll_until(PORT_RELEASE_TIMEOUT, || Ok(check_port_is_free(*address, name).ok()))?;
            check_port_is_free(*address, name)?;
        }
        Ok(())
    }
}

/// Polls `probe`, which returns whether each of `processes` is ready, until all are.
fn wait_for_all(
    label: &str,
    processes: &[Process],
    observe: &mut impl FnMut(&str) -> Result<()>,
    probe: impl Fn() -> Result<Vec<bool>>,
) -> Result<()> {
    let mut pending_names = Vec::new();
    let outcome = poll_until(PHASE_TIMEOUT, || {
        pending_names.clear();
        for (process, _) in processes.iter().zip(probe()?).filter(|(_, is_ready)| !is_ready) {
            process.ensure_running()?;
            pending_names.push(process.get_name());
        }
        let ready_count = processes.len() - pending_names.len();
        observe(&format!("{label}: {ready_count}/{}", processes.len()))?;
        Ok(pending_names.is_empty().then_some(()))
    })?;
    outcome.with_context(|| {
        format!("{label}: timed out after {PHASE_TIMEOUT:?} on {}", pending_names.join(", "))
    })
}

fn is_listening(address: &SocketAddr) -> bool {
    TcpStream::connect_timeout(address, Duration::from_secs(1)).is_ok()
}
