//! The status of a relay, as its admin endpoint shows it. It holds nothing about any one client.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use qcf_channel::{ListenerStatus, StatusCode};
use qcf_protocol::Network;
use serde::Serialize;

use crate::{certificate::CertificateStatus, destinations::UpstreamMap};

#[derive(Serialize)]
pub struct RelayStatus<'a> {
    pub version: &'static str,
    pub wire_version: u16,
    #[serde(flatten)]
    pub destinations: DestinationStatus,
    #[serde(flatten)]
    pub listener: ListenerStatus,
    /// `None` without `certificate_file`.
    pub certificate: Option<CertificateStatus>,
    #[serde(flatten)]
    pub requests: &'a RequestCounters,
    pub requests_in_progress: usize,
    /// The reads that wait in the queue.
    pub waiting_reads: usize,
    pub is_limiting_operations: bool,
    pub is_limiting_sends: bool,
    pub is_deferring_syncs: bool,
}

#[derive(Serialize)]
pub struct DestinationStatus {
    epoch: u64,
    server_count: usize,
    quorum: usize,
    servers_reachable: usize,
    servers_of_other_version: usize,
}

#[derive(Default, Serialize)]
pub struct RequestCounters {
    requests_total: AtomicU64,
    refused_requests_total: AtomicU64,
    failed_requests_total: AtomicU64,
    invalid_requests_total: AtomicU64,
}

impl DestinationStatus {
    pub fn new(network: &Network, upstreams: &UpstreamMap) -> Self {
        let config = network.get_config();
        Self {
            epoch: config.epoch,
            server_count: config.roster.members.len(),
            quorum: config.roster.get_quorum(),
            servers_reachable: upstreams.list_server_sessions().count(),
            servers_of_other_version: upstreams
                .list_servers()
                .filter(|server| server.has_other_version())
                .count(),
        }
    }
}

impl RequestCounters {
    pub fn count_request(&self) {
        self.requests_total.fetch_add(1, Relaxed);
    }

    pub fn count_error(&self, status: StatusCode) {
        let counter = match status {
            StatusCode::TOO_MANY_REQUESTS => &self.refused_requests_total,
            _ if status.is_server_error() => &self.failed_requests_total,
            _ => &self.invalid_requests_total,
        };
        counter.fetch_add(1, Relaxed);
    }
}
