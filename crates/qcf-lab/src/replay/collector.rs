//! The role that moves a replay from phase to phase, and collects its history.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use qcf::runtime::get_unix_time_ms;
use qcf_client::core::Core;
use tokio::time::{Instant, timeout_at};

use super::{
    Host, Job,
    clock::{Clock, convert_ms_to_us},
    exchange::{Exchange, Reference, Topic},
    plan::PRELOAD_MARKER,
    run_blocking,
    supervisor::get_dump_timeout,
};
use crate::{
    history::{Entry, HISTORY_VERSION, Run, ServerEntry},
    holds::Hold,
};

/// Covers the ceremony and the start of 128 servers on a small machine, or writing 50 GB of old
/// records.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);
/// Lets every host learn time 0, and the shards open their connections.
const START_DELAY: Duration = Duration::from_millis(1500);
/// A host that takes longer for one phase is taken to be lost.
const PHASE_TIMEOUT: Duration = Duration::from_secs(300);
/// The servers take 256 unfinished batches, and this allows each 5 s.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(256 * 5);
/// The lowest preload rate for which the collector waits.
const MIN_PRELOAD_RECORDS_PER_S: u64 = 100;
const QUORUM_TIMEOUT: Duration = Duration::from_secs(90);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const KEY_POLL_INTERVAL: Duration = Duration::from_millis(200);

struct Collector<'a> {
    host: &'a Host,
    core: &'a Core,
    job: &'a Job,
    exchange: Exchange,
}

pub(super) async fn run_collector(host: Arc<Host>, exchange: Exchange) -> Result<()> {
    host.progress.set_message("Generating the master key");
    let network = tokio::time::timeout(STARTUP_TIMEOUT, host.wait_for_network(&exchange)).await;
    let network = network.context("no server finished the key ceremony")??;
    let core = host.create_setup_core(&network);
    for (job, exchange) in host.list_pending_jobs(&exchange).await? {
        Collector { host: &host, core: &core, job, exchange }.run_job().await?;
    }
    Ok(())
}

impl Collector<'_> {
    async fn run_job(&self) -> Result<()> {
        let (host, exchange, trace) = (self.host, &self.exchange, &self.job.trace);
        self.prepare_cluster().await?;
        // Checking would take cores from a shard on this host.
        self.announce_phase("Waiting for the previous report");
        host.results.wait_until_idle().await;
        let start_unix_ms = self.choose_start()?;
        exchange.publish(Topic::Start, &start_unix_ms).await?;
        self.announce_phase(&format!("Replaying {} s", trace.get_duration_ms().div_ceil(1000)));
        let clock = Clock::new(start_unix_ms);
        clock.sleep_until_us(convert_ms_to_us(trace.get_duration_ms())).await;
        self.announce_phase("Waiting for the last operations");
        let slot_length =
            Duration::from_secs(self.job.trace.header.get_slot_settings().slot_s.into());
        let timeout = PHASE_TIMEOUT
            + 2 * slot_length
            + host.get_delivery_timeout(&trace.header)
            + BACKLOG_TIMEOUT
            + qcf_client::core::Operation::MAX_DEFERRAL_DELAY;
        self.wait_for_shards(Topic::Drained, timeout).await?;

        self.announce_phase("Ending the faults");
        let restore_us = clock.get_time_us();
        exchange.publish(Topic::Restore, &()).await?;
        self.wait_for_shards(Topic::Resolved, timeout).await?;
        let final_height = self.wait_for_quorum().await;
        exchange.publish(Topic::FinalHeight, final_height.as_ref().unwrap_or(&0)).await?;
        self.announce_phase("Reading the servers' logs");
        let servers = self.collect_server_entries().await?;
        let reference = select_reference(&servers);
        exchange.publish(Topic::Reference, &reference).await?;
        if reference.is_some() {
            self.announce_phase("Reading the reference server's leaves");
            let timeout = PHASE_TIMEOUT.max(2 * get_dump_timeout(&trace.header));
            self.wait_for_all([Topic::ReferenceLogs], timeout).await?;
        }
        self.wait_for_shards(Topic::ShardHistory, PHASE_TIMEOUT).await?;

        let run = Run {
            version: HISTORY_VERSION,
            trace: trace.header.clone(),
            network: self.core.get_network().to_toml(),
            start_unix_ms,
            restore_us,
            restore_error: final_height.as_ref().err().map(|error| format!("{error:#}")),
            final_height: final_height.unwrap_or(0),
            added_round_trip_ms: host.get_added_round_trip_ms(self.job),
            relay_delay_ms: host.options.delays.relay_delay_ms,
            mix_faults_ms: Vec::new(),
        };
        self.start_writing_results(run, servers, reference);
        exchange.publish(Topic::Done, &()).await
    }

    /// Waits for the servers, has the shards preload, and starts the trace's epoch.
    async fn prepare_cluster(&self) -> Result<()> {
        let (host, header) = (self.host, &self.job.trace.header);
        self.announce_phase("Waiting for the servers");
        self.wait_for_all((0..header.nodes).map(Topic::Active), STARTUP_TIMEOUT).await?;
        self.wait_for_quorum().await?;
        let marker = host.cluster.get_layout().get_root().join(PRELOAD_MARKER);
        let record_count = if marker.try_exists()? { 0 } else { header.count_initial_records() };
        // Another slot length applies only beyond the open slots, so the preload runs meanwhile.
        if self.core.get_network().get_config().parameters.get_slot_settings()
            != self.job.trace.header.get_slot_settings()
        {
            self.start_epoch().await?;
        }
        self.announce_phase(&format!("Registering phones and preloading {record_count} records"));
        self.exchange.publish(Topic::Open, &(record_count > 0)).await?;
        let preload_timeout = Duration::from_secs(record_count / MIN_PRELOAD_RECORDS_PER_S);
        self.wait_for_shards(Topic::Ready, PHASE_TIMEOUT + preload_timeout).await?;
        if record_count > 0 {
            std::fs::write(marker, format!("{record_count}\n"))?;
        }
        if header.cold_start {
            self.announce_phase("Restarting the servers with an empty page cache");
            self.exchange.publish(Topic::Evict, &()).await?;
            self.wait_for_all((0..header.nodes).map(Topic::Evicted), STARTUP_TIMEOUT).await?;
            self.wait_for_quorum().await?;
        }
        self.announce_phase("Starting an epoch");
        tokio::try_join!(self.start_epoch(), self.wait_for_mixing_key()).map(drop)
    }

    /// Returns time 0. It lies in a slot with the trace's settings, at the
    /// start of a long one.
    fn choose_start(&self) -> Result<u64> {
        let network = self.core.get_network();
        let first_slot = network.get_mixing_slot(network.get_config().slot_history.first_slot)?;
        let mut start_ms = (get_unix_time_ms() + START_DELAY.as_millis() as u64)
            .max(self.host.options.start_unix_ms.unwrap_or(0))
            .max(first_slot.start_ms);
        if self.job.trace.header.get_slot_settings().slot_s > 1 {
            start_ms = network.get_mixing_slot(network.get_open_slots(start_ms - 1).start)?.end_ms;
        }
        let delay_s = start_ms.saturating_sub(get_unix_time_ms()) / 1000;
        tracing::info!("Time 0 is {start_ms}, in {delay_s} s");
        Ok(start_ms)
    }

    async fn wait_for_mixing_key(&self) -> Result<()> {
        if self.job.trace.header.holds.iter().any(Hold::delays_first_key) {
            return Ok(());
        }
        let deadline = Instant::now() + QUORUM_TIMEOUT;
        loop {
            if self.core.start_operation().get_send_terms().await.is_ok_and(|it| it.has_key()) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "no mixing key after {QUORUM_TIMEOUT:?}");
            tokio::time::sleep(KEY_POLL_INTERVAL).await;
        }
    }

    /// Sets the slot settings with a real change of the parameters. Even a change that alters
    /// nothing clears the leader penalties, so that no trace inherits those of another.
    async fn start_epoch(&self) -> Result<()> {
        let parameters = self.core.get_network().get_genesis().config.parameters.clone();
        let expected = parameters.with_server_mixing(self.job.trace.header.get_slot_settings());
        let cluster = self.host.cluster.clone();
        let change = run_blocking(move || cluster.change_parameters(|current| *current = expected));
        change.await.context("cannot change the parameters")?;
        // A fresh checkpoint shows that the epoch runs, and gives the core its transition.
        self.wait_for_quorum().await.map(drop)
    }

    /// Returns the height of a fresh checkpoint.
    async fn wait_for_quorum(&self) -> Result<u64> {
        let deadline = Instant::now() + QUORUM_TIMEOUT;
        loop {
            match self.core.start_operation().get_fresh_checkpoint().await {
                Ok(fresh) => return Ok(fresh.get_mailbox_heads().checkpoint.get_header().height),
                Err(_) if Instant::now() < deadline => {}
                Err(error) => {
                    return Err(error).context(format!("no quorum for {QUORUM_TIMEOUT:?}"));
                }
            }
        }
    }

    async fn collect_server_entries(&self) -> Result<Vec<ServerEntry>> {
        let deadline = Instant::now() + get_dump_timeout(&self.job.trace.header) + UPLOAD_TIMEOUT;
        let collect_entry = |server| async move {
            let entry = timeout_at(deadline, self.exchange.wait_for(Topic::ServerState(server)));
            let entry = entry.await.ok().transpose()?;
            anyhow::Ok(entry.unwrap_or_else(|| ServerEntry {
                server,
                is_honest: true,
                lie_counts: Default::default(),
                disk_bytes: 0,
                height: None,
                error: Some("its host uploaded no result".into()),
            }))
        };
        futures::future::try_join_all((0..self.job.trace.header.nodes).map(collect_entry)).await
    }

    /// The uploaded parts of the history are in this host's work directory.
    fn start_writing_results(
        &self,
        run: Run,
        servers: Vec<ServerEntry>,
        reference: Option<Reference>,
    ) {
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
        // Reading a part that cannot be examined reports the cause.
        let parts: Vec<_> =
            topics.map(get_path).filter(|path| path.try_exists().unwrap_or(true)).collect();
        let entries = [Entry::Run(run)].into_iter().chain(servers.into_iter().map(Entry::Server));
        self.host.results.start_writing(self.job.outputs.clone(), entries.collect(), parts);
    }

    async fn wait_for_shards(
        &self,
        get_topic: fn(usize) -> Topic,
        timeout: Duration,
    ) -> Result<()> {
        self.wait_for_all((0..self.host.plan.hosts.shards.len()).map(get_topic), timeout).await
    }

    /// Fails unless every one of `topics` is published within `timeout`.
    async fn wait_for_all(
        &self,
        topics: impl IntoIterator<Item = Topic>,
        timeout: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        for topic in topics {
            let published = timeout_at(deadline, self.exchange.wait_until_published(topic)).await;
            published
                .with_context(|| format!("no host reported {topic:?} within {timeout:?}"))??;
        }
        Ok(())
    }

    fn announce_phase(&self, message: &str) {
        self.host.progress.set_message(message);
        tracing::info!("{}: {message}", self.job.outputs.name);
    }
}

fn select_reference(servers: &[ServerEntry]) -> Option<Reference> {
    let height = servers.iter().filter_map(|entry| entry.height).max()?;
    let entry = servers.iter().find(|entry| entry.is_honest && entry.height.is_some())?;
    Some(Reference { server: entry.server, height })
}
