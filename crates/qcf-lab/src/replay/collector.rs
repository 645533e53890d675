//! The role that runs the mail sink, moves a replay from phase to phase, and merges its history.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qcf_client::core::Core;
use qcf_protocol::constants::ALLOWANCE_BURST_S;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::clock::{Clock, convert_ms_to_us, get_unix_time};
use super::exchange::{Exchange, Reference, Topic};
use super::plan::PRELOAD_MARKER;
use super::supervisor::DUMP_TIMEOUT;
use super::{Host, Job, run_blocking, wait_for_exit};
use crate::history::{Entry, HISTORY_VERSION, Run, ServerEntry};

/// Covers the ceremony and the start of 128 servers on a small machine.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
/// Lets every host learn time 0, and the shards open their connections.
const START_DELAY: Duration = Duration::from_millis(1500);
const QUORUM_TIMEOUT: Duration = Duration::from_secs(90);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// Above any rate that the servers can order.
const RAISED_ALLOWANCE_PER_S: u32 = 1_000_000;

struct Collector<'a> {
    host: &'a Host,
    core: &'a Core,
    job: &'a Job,
    exchange: Exchange,
}

pub(super) async fn run_collector(host: Arc<Host>, exchange: Exchange) -> Result<()> {
    let sink = host.cluster.get_layout().get_mail_sink();
    host.start_process(&sink, &["qcf", "mailsink"]).await?;
    let run_jobs = async {
        host.progress.set_message("Generating the master key");
        let network = tokio::time::timeout(STARTUP_TIMEOUT, host.wait_for_network(&exchange)).await;
        let network = network.context("no server finished the key ceremony")??;
        let core = host.create_setup_core(&network);
        for (job, exchange) in host.list_pending_jobs(&exchange).await? {
            Collector { host: &host, core: &core, job, exchange }.run_job().await?;
        }
        Ok(())
    };
    tokio::select! {
        result = run_jobs => result,
        error = wait_for_exit(&sink) => Err(error),
    }
}

impl Collector<'_> {
    async fn run_job(&self) -> Result<()> {
        let (host, exchange, trace) = (self.host, &self.exchange, &self.job.trace);
        self.prepare_cluster().await?;
        let start_unix_ms = (get_unix_time() + START_DELAY).as_millis() as u64;
        let start_unix_ms = start_unix_ms.max(host.options.start_unix_ms.unwrap_or(0));
        exchange.publish(Topic::Start, &start_unix_ms).await?;
        self.announce_phase(&format!("Replaying {} s", trace.get_duration_ms().div_ceil(1000)));
        let clock = Clock::new(start_unix_ms);
        clock.sleep_until_us(convert_ms_to_us(trace.get_duration_ms())).await;
        self.wait_for_shards(Topic::Drained).await?;

        self.announce_phase("Ending the faults");
        let restore_us = clock.get_time_us();
        exchange.publish(Topic::Restore, &()).await?;
        self.wait_for_shards(Topic::ShardHistory).await?;
        let final_height = self.wait_for_quorum().await;
        exchange.publish(Topic::FinalHeight, final_height.as_ref().unwrap_or(&0)).await?;
        self.announce_phase("Reading the servers' logs");
        let servers = self.collect_server_entries().await?;
        let reference = select_reference(&servers);
        exchange.publish(Topic::Reference, &reference).await?;
        if reference.is_some() {
            exchange.wait_until_published(Topic::ReferenceLogs).await?;
        }

        let run = Run {
            version: HISTORY_VERSION,
            trace: trace.header.clone(),
            network: self.core.get_network().to_toml(),
            start_unix_ms,
            restore_us,
            restore_error: final_height.as_ref().err().map(|error| format!("{error:#}")),
            final_height: final_height.unwrap_or(0),
            added_round_trip_ms: host.options.delays.added_round_trip_ms,
            relay_delay_ms: host.options.delays.relay_delay_ms,
        };
        self.merge_history(run, servers, reference).await?;
        exchange.publish(Topic::Done, &()).await
    }

    /// Waits for the servers, has the shards preload, and sets the trace's allowance.
    async fn prepare_cluster(&self) -> Result<()> {
        let (host, header) = (self.host, &self.job.trace.header);
        self.announce_phase("Waiting for the servers");
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        for index in 0..header.nodes {
            let active = self.wait_until::<()>(Topic::Active(index), deadline).await?;
            active.with_context(|| {
                format!("server {index} is not active after {STARTUP_TIMEOUT:?}")
            })?;
        }
        self.wait_for_quorum().await?;
        let marker = host.cluster.get_layout().get_root().join(PRELOAD_MARKER);
        let record_count = if marker.exists() { 0 } else { header.count_backlog_records() };
        // A smaller backlog leaves half of the default allowance, even if it goes to one mailbox.
        let allowance_per_s = u64::from(host.cluster.get_spec().parameters.mailbox_allowance_per_s);
        if record_count > allowance_per_s * ALLOWANCE_BURST_S / 2 {
            self.set_allowance(true).await?;
        }
        self.announce_phase(&format!("Registering phones and preloading {record_count} records"));
        self.exchange.publish(Topic::Open, &(record_count > 0)).await?;
        self.wait_for_shards(Topic::Ready).await?;
        if record_count > 0 {
            std::fs::write(marker, format!("{record_count}\n"))?;
        }
        self.set_allowance(header.ramp.is_some()).await
    }

    /// Raises the free allowance or restores its default, with a real change of the parameters.
    async fn set_allowance(&self, is_raised: bool) -> Result<()> {
        let mut expected = self.core.get_network().get_genesis().config.parameters.clone();
        if is_raised {
            expected.overall_allowance_per_s = RAISED_ALLOWANCE_PER_S;
            expected.mailbox_allowance_per_s = RAISED_ALLOWANCE_PER_S;
        }
        // A fresh checkpoint brings the core up to the current epoch.
        self.wait_for_quorum().await?;
        if self.core.get_network().get_config().parameters == expected {
            return Ok(());
        }
        let cluster = self.host.cluster.clone();
        let change = run_blocking(move || cluster.change_parameters(|current| *current = expected));
        change.await.map(drop).context("cannot change the allowance")
    }

    /// Returns the height of a fresh checkpoint.
    async fn wait_for_quorum(&self) -> Result<u64> {
        let deadline = Instant::now() + QUORUM_TIMEOUT;
        loop {
            match self.core.start_operation().get_fresh_checkpoint().await {
                Ok(fresh) => return Ok(fresh.get_snapshot().checkpoint.get_header().height),
                Err(_) if Instant::now() < deadline => {}
                Err(error) => {
                    return Err(error).context(format!("no quorum for {QUORUM_TIMEOUT:?}"));
                }
            }
        }
    }

    async fn collect_server_entries(&self) -> Result<Vec<ServerEntry>> {
        let deadline = Instant::now() + DUMP_TIMEOUT + UPLOAD_TIMEOUT;
        let collect_entry = |server| async move {
            let entry = self.wait_until(Topic::ServerState(server), deadline).await?;
            anyhow::Ok(entry.unwrap_or_else(|| ServerEntry {
                server,
                is_honest: true,
                lie_counts: Default::default(),
                disk_bytes: 0,
                height: None,
                error: Some("its host handed in no result".into()),
            }))
        };
        futures::future::try_join_all((0..self.job.trace.header.nodes).map(collect_entry)).await
    }

    /// Concatenates the uploaded parts, which lie in this host's work directory.
    async fn merge_history(
        &self,
        run: Run,
        servers: Vec<ServerEntry>,
        reference: Option<Reference>,
    ) -> Result<()> {
        let hosts = &self.host.plan.hosts;
        let get_logs_topic = |index| match reference {
            Some(reference) if reference.server == index => Topic::ReferenceLogs,
            _ => Topic::ServerLogs(index),
        };
        let topics = ((0..servers.len()).map(Topic::ServerHistory))
            .chain((0..hosts.relays.len()).map(Topic::RelayHistory))
            .chain((0..hosts.shards.len()).map(Topic::ShardHistory))
            .chain((0..servers.len()).map(get_logs_topic));
        let get_path = |topic| self.host.work_directory.join(self.exchange.format_name(topic));
        let parts: Vec<_> = topics.map(get_path).filter(|path| path.exists()).collect();
        let path = self.job.history_file.clone();
        let merge = move || {
            let mut file = File::create(&path)?;
            for entry in [Entry::Run(run)].into_iter().chain(servers.into_iter().map(Entry::Server))
            {
                file.write_all(&entry.encode_line())?;
            }
            for part in parts {
                std::io::copy(&mut File::open(&part)?, &mut file)?;
                std::fs::remove_file(part)?;
            }
            Ok(())
        };
        let result = run_blocking(merge).await;
        result.with_context(|| format!("cannot write {}", self.job.history_file.display()))
    }

    async fn wait_for_shards(&self, get_topic: fn(usize) -> Topic) -> Result<()> {
        for shard in 0..self.host.plan.hosts.shards.len() {
            self.exchange.wait_until_published(get_topic(shard)).await?;
        }
        Ok(())
    }

    /// Returns `None` if `topic` is not published by `deadline`.
    async fn wait_until<T: DeserializeOwned>(
        &self,
        topic: Topic,
        deadline: Instant,
    ) -> Result<Option<T>> {
        timeout_at(deadline, self.exchange.wait_for(topic)).await.ok().transpose()
    }

    fn announce_phase(&self, message: &str) {
        self.host.progress.set_message(message);
        tracing::info!("{message}");
    }
}

fn select_reference(servers: &[ServerEntry]) -> Option<Reference> {
    let height = servers.iter().filter_map(|entry| entry.height).max()?;
    let entry = servers.iter().find(|entry| entry.is_honest && entry.height.is_some())?;
    Some(Reference { server: entry.server, height })
}
