//! Samples the CPU time, memory, disk space and status of a process.

use std::{net::SocketAddr, time::Duration};

use anyhow::Result;
use qcf::cluster::Process;
use qcf_protocol::ServerIndex;
use qcf_server::{State, Status, config::ServerConfig};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::MissedTickBehavior;

use super::{
    clock::Clock,
    files::{measure_disk_bytes, measure_disk_bytes_without},
    run_blocking,
};
use crate::history::{Entry, HistoryWriter, ProcessKind, SampleEntry, StatusSample};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Applies while a server is not active, and so is the resolution of its recovery time.
const RECOVERY_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_millis(900);
const AUDIT_CACHE_DIRECTORY: &str = "mixing-audit";

/// Reads one server's admin endpoint.
pub struct StatusClient {
    http: reqwest::Client,
    url: String,
}

/// What a sample reads from a server and not from a relay.
#[derive(Clone, Copy)]
pub struct ServerProbe<'a> {
    pub status_client: &'a StatusClient,
    pub config: &'a ServerConfig,
}

#[derive(Deserialize)]
struct FullStatus {
    #[serde(flatten)]
    status: Status,
    #[serde(default)]
    mixing: MixingFaults,
}

#[derive(Default, Deserialize)]
struct MixingFaults {
    faults: Vec<MixingFault>,
}

#[derive(Deserialize)]
struct MixingFault {
    server: ServerIndex,
}

impl ServerProbe<'_> {
    /// Returns the disk space without the audit cache, and that of the cache.
    async fn measure_disk_bytes(self) -> (u64, u64) {
        let directories = [self.config.data_directory.clone(), self.config.key_directory.clone()];
        let cache = self.config.data_directory.join(AUDIT_CACHE_DIRECTORY);
        run_blocking(move || {
            let others = directories.iter().map(|it| measure_disk_bytes_without(it, Some(&cache)));
            (others.sum(), measure_disk_bytes(&cache))
        })
        .await
    }
}

impl StatusClient {
    pub fn new(address: SocketAddr) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().timeout(STATUS_TIMEOUT).build()?;
        Ok(Self { http, url: format!("http://{address}/status") })
    }

    /// Returns `None` if the server does not answer.
    pub async fn fetch_status(&self) -> Option<Status> {
        self.fetch_json().await
    }

    async fn fetch_json<T: DeserializeOwned>(&self) -> Option<T> {
        let body = self.http.get(&self.url).send().await.ok()?.bytes().await.ok()?;
        serde_json::from_slice(&body).ok()
    }
}

/// Writes a sample of `process` at intervals from time 0, while it exists. Never returns.
pub async fn sample_process(
    process: &Process,
    (kind, index): (ProcessKind, usize),
    server: Option<ServerProbe<'_>>,
    clock: Clock,
    writer: &HistoryWriter,
) -> std::convert::Infallible {
    clock.sleep_until_us(0).await;
    let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        interval.tick().await;
        let Ok(Some(pid)) = process.get_pid() else {
            interval.reset_after(RECOVERY_SAMPLE_INTERVAL);
            continue;
        };
        let (disk_sizes, status) = match server {
            Some(probe) => {
                (Some(probe.measure_disk_bytes().await), probe.status_client.fetch_json().await)
            }
            None => (None, None),
        };
        let status = status.map(|FullStatus { status, mixing }| StatusSample {
            is_active: status.state == State::Active,
            height: status.height,
            timeout_factor: status.timeout_factor,
            blocked_peer_count: status.blocked_peers_total,
            blamed_servers: Vec::from_iter(mixing.faults.into_iter().map(|fault| fault.server)),
            peer_messages_sent: status.peer_messages_total,
            peer_bytes_sent: status.peer_bytes_total,
            agreement_messages_sent: status.agreement_messages_total,
            agreement_bytes_sent: status.agreement_bytes_total,
        });
        if server.is_some() && !status.as_ref().is_some_and(|status| status.is_active) {
            interval.reset_after(RECOVERY_SAMPLE_INTERVAL);
        }
        let Some((cpu_ms, memory_bytes)) = read_usage(pid) else { continue };
        let (at_us, disk_read_bytes) =
            (clock.get_time_us(), read_disk_read_bytes(pid).unwrap_or(0));
        let (disk_bytes, audit_cache_bytes) = disk_sizes.unzip();
        let sample = SampleEntry {
            process: kind,
            index,
            at_us,
            pid,
            cpu_ms,
            memory_bytes,
            disk_read_bytes,
            disk_bytes,
            audit_cache_bytes,
            status,
        };
        writer.write_entry(&Entry::Sample(sample));
    }
}

/// Returns the CPU time in milliseconds and the resident bytes of `pid`, where /proc tells them.
pub fn read_usage(pid: i32) -> Option<(u64, u64)> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Field 2 is the command in parentheses, and may hold spaces.
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    let get_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let (user_ticks, system_ticks, resident_pages) =
        (get_field(14)?, get_field(15)?, get_field(24)?);
    let cpu_ms = (user_ticks + system_ticks) * 1000 / rustix::param::clock_ticks_per_second();
    Some((cpu_ms, resident_pages * rustix::param::page_size() as u64))
}

/// Returns the bytes that `pid` has read from storage, which excludes hits in the page cache.
fn read_disk_read_bytes(pid: i32) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}
