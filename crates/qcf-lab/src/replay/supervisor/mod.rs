//! The role that runs one server, applies the trace's faults to it, and uploads its logs.

mod faults;
mod schedule;

use std::{collections::HashSet, fs::File, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use qcf::cluster::Process;
use qcf_server::{State, Status, config::ServerConfig};

use self::schedule::Schedule;
use super::{
    Host, Job,
    clock::Clock,
    exchange::{Exchange, Reference, Topic},
    files::{evict_from_page_cache, measure_disk_bytes},
    run_blocking,
    sampler::{ServerProbe, StatusClient, sample_process},
    wait_for_exit,
};
use crate::{
    history::{Encoded, Entry, HistoryWriter, ProcessKind, ServerEntry, SignedVote, VotesEntry},
    serve::control::{
        ControlFiles, DumpRequest, DumpResult, Settings, read_json, read_json_lines, write_json,
    },
    trace::Header,
};

/// How long a server gets to catch up and dump its logs after the faults have ended.
const MIN_DUMP_TIMEOUT: Duration = Duration::from_secs(120);
/// The lowest rate for which the lab waits with logs of more than 24 million records.
const MIN_DUMP_RECORDS_PER_S: u64 = 200_000;
/// No check needs the logs of a Byzantine server, whose peers may have disconnected it for 30 s.
const BYZANTINE_DUMP_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Supervisor {
    host: Arc<Host>,
    index: usize,
    process: Process,
    config: ServerConfig,
    files: ControlFiles,
    status_client: StatusClient,
}

pub(super) async fn run_supervisor(
    host: Arc<Host>,
    exchange: Exchange,
    index: usize,
) -> Result<()> {
    let round_trip_ms = host.estimate_round_trip_ms();
    host.cluster.edit_server_config(index, |config| config.round_trip_ms = round_trip_ms)?;
    let (process, config) =
        (host.cluster.get_server(index)?, host.cluster.load_server_config(index)?);
    let files = ControlFiles::new(process.get_directory());
    let status_client = StatusClient::new(config.admin_listen)?;
    let supervisor = Supervisor { host, index, process, config, files, status_client };
    let holds = supervisor.host.jobs.first().map(|job| job.trace.header.holds.clone());
    let header = Header { holds: holds.unwrap_or_default(), ..Header::default() };
    supervisor.write_settings(&header, None, Settings::default())?;
    supervisor.request_initial_logs()?;
    supervisor.start_server().await?;
    supervisor.watch_process(supervisor.publish_network(&exchange)).await?;
    for (job, exchange) in supervisor.host.list_pending_jobs(&exchange).await? {
        supervisor.run_job(job, &exchange).await?;
    }
    Ok(())
}

pub(super) fn get_dump_timeout(header: &Header) -> Duration {
    Duration::from_secs(header.count_initial_records() / MIN_DUMP_RECORDS_PER_S)
        .max(MIN_DUMP_TIMEOUT)
}

impl Supervisor {
    fn request_initial_logs(&self) -> Result<()> {
        let is_needed =
            self.host.options.is_backlog_direct && !self.config.network_file.try_exists()?;
        if let Some(job) = self.host.jobs.first().filter(|_| is_needed) {
            job.trace.write(std::io::BufWriter::new(File::create(&self.files.backlog_trace)?))?;
        }
        Ok(())
    }

    async fn publish_network(&self, exchange: &Exchange) -> Result<()> {
        while !self.config.network_file.try_exists()? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        exchange.publish(Topic::Network, &std::fs::read_to_string(&self.config.network_file)?).await
    }

    async fn run_job(&self, job: &Job, exchange: &Exchange) -> Result<()> {
        self.write_settings(&job.trace.header, None, Settings::default())?;
        write_json(&self.files.lie_counts, &serde_json::json!({}))?;
        // A dump that timed out left its request.
        let _ = std::fs::remove_file(&self.files.dump_request);
        for path in [&self.files.commits, &self.files.votes, &self.files.invalid_blocks] {
            File::create(path)?;
        }
        self.start_server().await?;
        let clock = self.wait_for_start(job, exchange).await?;
        self.write_settings(
            &job.trace.header,
            Some(clock.get_start_unix_ms()),
            Settings::default(),
        )?;
        let path = self.host.get_part_path(Topic::ServerHistory(self.index));
        let writer = HistoryWriter::create(&path)?;
        let mut schedule = Schedule::new(self, &job.trace, exchange, clock, &writer);
        let identity = (ProcessKind::Server, self.index);
        let probe = ServerProbe { status_client: &self.status_client, config: &self.config };
        tokio::select! {
            result = schedule.run_until_restore() => result?,
            never = sample_process(&self.process, identity, Some(probe), clock, &writer) => match never {},
        }
        let commits = read_json_lines(&self.files.commits).into_iter();
        commits.for_each(|commit| writer.write_entry(&Entry::Commit(commit)));
        let is_honest = schedule.restore().await?;

        // A later trace needs every server connected.
        let is_last_job = self.host.jobs.last().is_some_and(|last| std::ptr::eq(last, job));
        let dump_timeout = get_dump_timeout(&job.trace.header);
        let timeout = if !is_honest && is_last_job { BYZANTINE_DUMP_TIMEOUT } else { dump_timeout };
        let final_height = exchange.wait_for(Topic::FinalHeight).await?;
        let result = self.dump_logs(final_height, false, timeout).await;
        if result.is_ok() {
            exchange.upload_file(Topic::ServerLogs(self.index), &self.files.dump).await?;
        }
        let entry = ServerEntry {
            server: self.index,
            is_honest,
            lie_counts: read_json(&self.files.lie_counts).unwrap_or_default(),
            disk_bytes: measure_disk_bytes(&self.config.data_directory),
            height: result.as_ref().ok().copied(),
            error: result.err().map(|error| format!("{error:#}")),
        };
        self.copy_votes(&writer);
        writer.flush()?;
        exchange.upload_file(Topic::ServerHistory(self.index), &path).await?;
        exchange.publish(Topic::ServerState(self.index), &entry).await?;

        let reference: Option<Reference> = exchange.wait_for(Topic::Reference).await?;
        if let Some(reference) = reference.filter(|reference| reference.server == self.index) {
            self.dump_logs(reference.height, true, dump_timeout).await?;
            exchange.upload_file(Topic::ReferenceLogs, &self.files.dump).await?;
            std::fs::remove_file(&self.files.dump)?;
        }
        exchange.wait_for(Topic::Done).await
    }

    async fn wait_for_start(&self, job: &Job, exchange: &Exchange) -> Result<Clock> {
        // A host that restarts during the trace must apply its faults even if its server lags.
        if !exchange.is_published(Topic::Start).await? {
            self.wait_until_active().await?;
            exchange.publish(Topic::Active(self.index), &()).await?;
            if job.trace.header.cold_start {
                self.watch_process(exchange.wait_for::<()>(Topic::Evict)).await?;
                self.restart_cold().await?;
                exchange.publish(Topic::Evicted(self.index), &()).await?;
            }
        }
        Ok(Clock::new(self.watch_process(exchange.wait_for(Topic::Start)).await?))
    }

    /// A peer that is still blocked for an earlier trace would add a fault to the next one.
    async fn wait_until_active(&self) -> Result<()> {
        let is_ready = |status: &Status| status.height > 0 && status.peers_blocked == 0;
        self.watch_process(self.wait_for_active_status(is_ready).map(Ok)).await
    }

    /// Restarts the server, and returns when it is active with none of its data in the page cache.
    async fn restart_cold(&self) -> Result<()> {
        let process = self.process.clone();
        run_blocking(move || process.stop()).await?;
        self.evict_data().await?;
        self.start_server().await?;
        self.wait_until_active().await?;
        // A starting server reads its unexpired records, and a preloaded backlog is that recent.
        self.evict_data().await
    }

    async fn evict_data(&self) -> Result<()> {
        let directory = self.config.data_directory.clone();
        let result = run_blocking(move || evict_from_page_cache(&directory)).await;
        result.with_context(|| format!("cannot evict the data of server {}", self.index))
    }

    /// Copies the votes and the invalid blocks that the server recorded into the history.
    fn copy_votes(&self, writer: &HistoryWriter) {
        let mut signatures = HashSet::new();
        let votes = read_json_lines(&self.files.votes).into_iter();
        let votes = votes.map(|Encoded(vote): Encoded<SignedVote>| vote);
        // The engine repeats its votes while a view lasts.
        let votes = Encoded(votes.filter(|vote| signatures.insert(vote.signature.0)).collect());
        writer.write_entry(&Entry::Votes(VotesEntry { server: self.index, votes }));
        let blocks = read_json_lines(&self.files.invalid_blocks).into_iter();
        blocks.for_each(|block| writer.write_entry(&Entry::InvalidBlock(block)));
    }

    /// Has the server dump its logs once it is active at `min_height`. Returns the dump's height.
    async fn dump_logs(&self, min_height: u64, has_leaves: bool, timeout: Duration) -> Result<u64> {
        let dump = async {
            self.wait_for_active_status(|status| status.height >= min_height).await;
            write_json(
                &self.files.dump_request,
                &DumpRequest { server: self.index, min_height, has_leaves },
            )?;
            while self.files.dump_request.try_exists()? {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let result: Option<DumpResult> = read_json(&self.files.dump_result);
            result.ok_or(anyhow!("the dump left no result"))?.map_err(|reason| anyhow!(reason))
        };
        let result = tokio::time::timeout(timeout, self.watch_process(dump)).await;
        result.map_err(|_| anyhow!("no dump at height {min_height} within {timeout:?}"))?
    }

    async fn wait_for_active_status(&self, is_ready: impl Fn(&Status) -> bool) {
        loop {
            match self.status_client.fetch_status().await {
                Some(status) if status.state == State::Active && is_ready(&status) => return,
                _ => tokio::time::sleep(POLL_INTERVAL * 2).await,
            }
        }
    }

    /// Runs `future`, but fails if the server exits first.
    async fn watch_process<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            result = future => result,
            error = wait_for_exit(&self.process) => Err(error),
        }
    }

    async fn start_server(&self) -> Result<()> {
        self.host.start_process(&self.process, &["serve"]).await
    }

    /// `start_unix_ms` is time 0 of the holds, once it is known. With 0, all of them have ended.
    fn write_settings(
        &self,
        header: &Header,
        start_unix_ms: Option<u64>,
        settings: Settings,
    ) -> Result<()> {
        let Header { regions, holds, .. } = header;
        let holds = holds.iter().map(|hold| hold.to_unix_time(start_unix_ms)).collect();
        let added_ms = self.host.options.delays.added_round_trip_ms;
        let get_delay_us =
            |round_trip_ms: Option<u64>| round_trip_ms.unwrap_or(added_ms) * 1000 / 2;
        let link_delay_us = get_delay_us(regions.get_relay_round_trip_ms(self.index));
        let peer_delays_us = (0..self.host.plan.hosts.servers.len())
            .map(|peer| get_delay_us(regions.get_round_trip_ms(self.index, peer)))
            .collect();
        write_json(
            &self.files.settings,
            &Settings { link_delay_us, peer_delays_us, holds, ..settings },
        )
    }
}
