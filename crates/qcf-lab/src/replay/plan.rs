//! Which host runs what, and the directory that every host starts from.

use std::{
    net::{IpAddr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use qcf::cluster::{
    Cluster, ClusterSpec, Endpoint, Layout, Program, Topology, count_running,
    estimate_round_trip_ms,
};
use qcf_protocol::{Parameters, parameters::get_default_mailbox_bits};
use qcf_server::config::DEFAULT_ROUND_TRIP_MS;
use serde::{Deserialize, Serialize};

use super::files::remove_directory;
use crate::{
    send::FREE_SETTINGS,
    serve::control::{read_json, write_json},
    trace::Header,
};

/// Earlier clusters have separate mixes.
const PLAN_VERSION: u32 = 3;
/// The ports that a topology has for relays.
const MAX_HOST_RELAY_COUNT: usize = 8;
const PLAN_FILE: &str = "lab.json";
/// Holds the parts of histories while a replay runs.
pub(super) const WORK_DIRECTORY: &str = "lab-work";
/// Exists on the collector once a backlog has been preloaded.
pub(super) const PRELOAD_MARKER: &str = "lab-preloaded";

/// Host names or IPv4 addresses, by the index of the process. A host may have several roles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hosts {
    pub servers: Vec<String>,
    pub relays: Vec<String>,
    pub shards: Vec<String>,
    /// Runs the exchange and its mail sink, and writes the results.
    pub collector: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    version: u32,
    /// Random, so that a host notices a copy of another plan.
    pub id: u32,
    pub hosts: Hosts,
    pub listen_ip: IpAddr,
    pub base_port: u16,
    pub user_count: u64,
}

/// The delays of one invocation. They can differ between replays on one cluster.
#[derive(Clone, Copy, Debug)]
pub struct Delays {
    pub added_round_trip_ms: u64,
    pub relay_delay_ms: u64,
}

impl Plan {
    pub fn new(hosts: Hosts, listen_ip: IpAddr, base_port: u16, user_count: u64) -> Self {
        Self { version: PLAN_VERSION, id: rand::random(), hosts, listen_ip, base_port, user_count }
    }

    pub fn load(directory: &Path) -> Result<Self> {
        let plan: Self = read_json(&directory.join(PLAN_FILE))
            .with_context(|| format!("{} holds no readable {PLAN_FILE}", directory.display()))?;
        ensure!(
            plan.version == PLAN_VERSION,
            "{PLAN_FILE} has version {} and not {PLAN_VERSION}; prepare a new directory",
            plan.version
        );
        Ok(plan)
    }

    /// Returns the length of the port range: the cluster's ports, and one for the exchange.
    pub fn count_ports(server_count: usize) -> u16 {
        Topology::count_ports(server_count) + 1
    }

    /// Writes the plan, the identity keys and the configuration files. It replaces a stopped
    /// cluster that the lab created in `directory`.
    pub fn create_directory(&self, directory: &Path, period_ms: u64) -> Result<()> {
        let topology = self.build_topology()?;
        remove_previous_cluster(directory)?;
        let program = Program::find_current()?;
        let spec = ClusterSpec {
            period_ms,
            slot_settings: FREE_SETTINGS,
            parameters: Parameters {
                challenge_difficulty: FREE_SETTINGS.record_difficulty,
                ..Parameters::new(get_default_mailbox_bits(self.user_count))
                    .with_server_mixing(FREE_SETTINGS)
            },
            qcf_program: Some(program.clone().with_arguments(&["qcf"])),
            server_program: Some(program.with_arguments(&["serve"])),
            ..ClusterSpec::default()
        };
        Cluster::create(directory, spec, topology)?;
        write_json(&directory.join(PLAN_FILE), self)
    }

    /// Fails unless a trace with `header` can run on this cluster.
    pub fn check_header(&self, header: &Header) -> Result<()> {
        let (server_count, user_count) = (self.hosts.servers.len(), self.user_count);
        ensure!(
            (header.nodes, header.users) == (server_count, user_count),
            "the trace has {} nodes and {} users, but the cluster has {server_count} and {user_count}",
            header.nodes,
            header.users
        );
        Ok(())
    }

    /// Returns the round trip from which servers and clients derive their timeouts.
    pub fn estimate_round_trip_ms(&self, added_round_trip_ms: u64) -> u64 {
        let servers = &self.hosts.servers;
        let local_count = servers.iter().filter(|host| **host == servers[0]).count();
        let scheduling_ms = estimate_round_trip_ms(local_count) - DEFAULT_ROUND_TRIP_MS;
        added_round_trip_ms.max(DEFAULT_ROUND_TRIP_MS) + scheduling_ms
    }

    pub fn get_exchange_endpoint(&self) -> Endpoint {
        let port = self.base_port + Topology::count_ports(self.hosts.servers.len());
        self.build_endpoint(&self.hosts.collector, port)
    }

    /// Returns every host once.
    pub fn list_hosts(&self) -> Vec<&String> {
        let Hosts { servers, relays, shards, collector } = &self.hosts;
        let mut hosts: Vec<_> =
            servers.iter().chain(relays).chain(shards).chain([collector]).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    fn build_topology(&self) -> Result<Topology> {
        let Hosts { servers, relays, collector, .. } = &self.hosts;
        let port_count = Self::count_ports(servers.len());
        ensure!(
            self.base_port.checked_add(port_count - 1).is_some(),
            "base port {} leaves fewer than {port_count} ports",
            self.base_port
        );
        let mut topology = Topology::on_loopback(self.base_port, servers.len(), 1)?;
        let assign_host = |endpoint: &mut Endpoint, host: &String| {
            *endpoint = self.build_endpoint(host, endpoint.listen.port());
        };
        for (server, host) in topology.servers.iter_mut().zip(servers) {
            let endpoints = [&mut server.peer, &mut server.gateway, &mut server.ceremony];
            endpoints.into_iter().for_each(|endpoint| assign_host(endpoint, host));
        }
        let first_relay_port = topology.relays[0].listen.port();
        topology.relays.clear();
        for (index, host) in relays.iter().enumerate() {
            let local_index = relays[..index].iter().filter(|earlier| *earlier == host).count();
            ensure!(
                local_index < MAX_HOST_RELAY_COUNT,
                "host {host} has more than {MAX_HOST_RELAY_COUNT} relays"
            );
            // Two names may denote one machine, so ports repeat only if there are too few.
            let offset = if relays.len() <= MAX_HOST_RELAY_COUNT { index } else { local_index };
            topology.relays.push(self.build_endpoint(host, first_relay_port + offset as u16));
        }
        ensure!(!relays.is_empty(), "the plan has no relay");
        assign_host(&mut topology.sink_smtp, collector);
        Ok(topology)
    }

    fn build_endpoint(&self, host: &str, port: u16) -> Endpoint {
        Endpoint {
            listen: SocketAddr::new(self.listen_ip, port),
            advertised: format!("{host}:{port}"),
        }
    }
}

fn remove_previous_cluster(directory: &Path) -> Result<()> {
    if !directory.join(PLAN_FILE).try_exists()? {
        return Ok(());
    }
    let layout = Layout::new(directory)?;
    let processes = layout.list_processes();
    ensure!(count_running(&processes)? == 0, "a cluster is running in {}", directory.display());
    processes.iter().try_for_each(|process| remove_directory(process.get_directory()))?;
    remove_directory(&directory.join(WORK_DIRECTORY))?;
    for file in [layout.get_network_file(), directory.join(PRELOAD_MARKER)] {
        if file.try_exists()? {
            std::fs::remove_file(file)?;
        }
    }
    Ok(())
}
