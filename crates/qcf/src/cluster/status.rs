//! The state of a cluster's processes, from their pid files and admin endpoints.

use std::{path::PathBuf, thread, time::Duration};

use anyhow::Result;
use qcf_protocol::roster::get_quorum;
use serde::{Deserialize, Serialize};

use super::{
    Cluster, Process,
    layout::{DATA_DIRECTORY, KEY_DIRECTORY},
    poll_until,
};
use crate::admin_client::fetch_status;

/// A killed server closes its sockets a moment before it releases its pid file.
const EXIT_GRACE: Duration = Duration::from_millis(100);
/// Longer than the turns of several stopped leaders in a row.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);

/// The output of `qcf cluster status --json`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ClusterStatus {
    /// The current or next proposer, as the active server with the highest block sees it.
    pub leader: Option<usize>,
    pub servers: Vec<ServerStatus>,
    pub relays: Vec<ProcessStatus>,
    /// Always empty. Scripts for release 0.3 read it.
    pub mixes: [(); 0],
    pub mail_sink: ProcessStatus,
    pub network_file: PathBuf,
    pub maildir_root: PathBuf,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ServerStatus {
    pub index: usize,
    pub pid: Option<i32>,
    pub state: ServerState,
    /// `None` if the server did not answer.
    pub height: Option<u64>,
    pub data_directory: PathBuf,
    pub key_directory: PathBuf,
    pub log_file: PathBuf,
    pub config_file: PathBuf,
    pub admin_address: std::net::SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerState {
    Active,
    /// Running, but starting, catching up or not answering.
    Recovering,
    Down,
}

/// A relay or the mail sink.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ProcessStatus {
    pub pid: Option<i32>,
    pub address: String,
    pub log_file: PathBuf,
}

/// The fields of a server's `/status` that the launcher uses.
#[derive(Deserialize)]
struct ReplicaStatus {
    state: ServerState,
    height: u64,
    leader: Option<usize>,
}

impl ClusterStatus {
    pub fn count_active(&self) -> usize {
        self.servers.iter().filter(|server| server.state == ServerState::Active).count()
    }

    fn has_active_leader(&self) -> bool {
        let leader = self.leader.and_then(|index| self.servers.get(index));
        leader.is_some_and(|server| server.state == ServerState::Active)
    }
}

impl Cluster {
    /// Like [`Self::get_status`], but while a quorum is active it waits out the turns of stopped
    /// servers, so that `leader` names a process that a script can signal.
    pub fn get_status_with_leader(&self) -> Result<ClusterStatus> {
        let mut status = self.get_status()?;
        poll_until(LEADER_TIMEOUT, || {
            if status.has_active_leader()
                || status.count_active() < get_quorum(status.servers.len())
            {
                return Ok(Some(()));
            }
            status = self.get_status()?;
            Ok(None)
        })?;
        Ok(status)
    }

    /// Queries all servers in parallel.
    pub fn get_status(&self) -> Result<ClusterStatus> {
        let answers = self.query_servers(0..self.get_server_count())?;
        let active = answers.iter().filter(|(server, _)| server.state == ServerState::Active);
        let leader = active.max_by_key(|(server, _)| server.height).and_then(|(_, leader)| *leader);
        let topology = self.get_topology();
        let relays = self.list_relays().into_iter().zip(&topology.relays);
        Ok(ClusterStatus {
            leader,
            servers: answers.into_iter().map(|(server, _)| server).collect(),
            relays: relays
                .map(|(relay, endpoint)| get_process_status(&relay, &endpoint.advertised))
                .collect::<Result<_>>()?,
            mixes: [],
            mail_sink: get_process_status(
                &self.layout.get_mail_sink(),
                &topology.sink_smtp.advertised,
            )?,
            network_file: self.layout.get_network_file(),
            maildir_root: self.layout.get_maildir_root(),
        })
    }

    /// Calls [`Self::query_server`] for each of `indexes`, in parallel.
    pub(super) fn query_servers(
        &self,
        indexes: impl Iterator<Item = usize>,
    ) -> Result<Vec<(ServerStatus, Option<usize>)>> {
        thread::scope(|scope| {
            let spawn_query = |index| scope.spawn(move || self.query_server(index));
            let queries: Vec<_> = indexes.map(spawn_query).collect();
            queries.into_iter().map(|query| query.join().expect("a query panicked")).collect()
        })
    }

    /// Returns the status of server `index` and the leader that it reports.
    pub(super) fn query_server(&self, index: usize) -> Result<(ServerStatus, Option<usize>)> {
        let process = self.get_server(index)?;
        let (data_directory, key_directory, admin_address) = match self.load_server_config(index) {
            Ok(config) => (config.data_directory, config.key_directory, config.admin_listen),
            // One damaged configuration file must not hide the state of every server.
            Err(_) => {
                let directory = process.get_directory();
                let admin_address = self.get_topology().servers[index].admin;
                (directory.join(DATA_DIRECTORY), directory.join(KEY_DIRECTORY), admin_address)
            }
        };
        let answer = process.get_pid()?.and_then(|_| fetch_status(admin_address).ok());
        if answer.is_none() {
            poll_until(EXIT_GRACE, || Ok((!process.is_running()?).then_some(())))?;
        }
        let pid = process.get_pid()?;
        let answer: Option<ReplicaStatus> = answer.filter(|_| pid.is_some());
        let unanswered_state = pid.map_or(ServerState::Down, |_| ServerState::Recovering);
        let status = ServerStatus {
            index,
            pid,
            state: answer.as_ref().map_or(unanswered_state, |answer| answer.state),
            height: answer.as_ref().map(|answer| answer.height),
            data_directory,
            key_directory,
            log_file: process.get_log_file(),
            config_file: process.get_config_file(),
            admin_address,
        };
        Ok((status, answer.and_then(|answer| answer.leader)))
    }
}

fn get_process_status(process: &Process, address: &str) -> Result<ProcessStatus> {
    Ok(ProcessStatus {
        pid: process.get_pid()?,
        address: address.to_owned(),
        log_file: process.get_log_file(),
    })
}
