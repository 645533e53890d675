//! Applies the faults of one trace to one server.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;

use super::{
    Supervisor,
    faults::{ClusterFaults, ServerFaults, list_kills_before_rollback},
};
use crate::{
    history::{CrashEntry, Entry, FaultEntry, HistoryWriter},
    replay::{
        clock::{Clock, convert_ms_to_us},
        exchange::{Exchange, Topic},
        files::{copy_directory, remove_directory},
        run_blocking, wait_for_exit,
    },
    serve::control::Settings,
    trace::{Action, Fault, Header, Target, Trace},
};

const ROLLBACK_AGE_MS: u64 = 30_000;
/// How long the witness waits for a working server to become the next leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Lets the threads of a paused server return from their writes.
const PAUSE_DELAY: Duration = Duration::from_millis(20);

pub struct Schedule<'a> {
    supervisor: &'a Supervisor,
    exchange: &'a Exchange,
    clock: Clock,
    writer: &'a HistoryWriter,
    header: &'a Header,
    faults: Vec<(u64, Fault)>,
    cluster: ClusterFaults,
    /// The index of the fault that stopped this server.
    last_kill: Option<usize>,
    has_crashed: bool,
}

/// Each holds the index of a fault. At equal times, snapshots come first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Snapshot(usize),
    Fault(usize),
}

impl<'a> Schedule<'a> {
    pub fn new(
        supervisor: &'a Supervisor,
        trace: &'a Trace,
        exchange: &'a Exchange,
        clock: Clock,
        writer: &'a HistoryWriter,
    ) -> Self {
        let (faults, cluster) = (trace.list_faults(), ClusterFaults::new(trace.header.nodes));
        Self {
            supervisor,
            exchange,
            clock,
            writer,
            header: &trace.header,
            faults,
            cluster,
            last_kill: None,
            has_crashed: false,
        }
    }

    pub async fn run_until_restore(&mut self) -> Result<()> {
        let kills = list_kills_before_rollback(&self.faults, self.supervisor.index).into_iter();
        let mut steps: Vec<_> = kills
            .map(|index| {
                (self.faults[index].0.saturating_sub(ROLLBACK_AGE_MS), Step::Snapshot(index))
            })
            .chain(
                self.faults.iter().zip(0..).map(|((at_ms, _), index)| (*at_ms, Step::Fault(index))),
            )
            .collect();
        steps.sort_unstable();
        let (clock, exchange) = (self.clock, self.exchange);
        for (at_ms, step) in steps {
            let scheduled_us = convert_ms_to_us(at_ms);
            self.watch_for_crash(clock.sleep_until_us(scheduled_us)).await;
            match step {
                Step::Snapshot(index) => self.take_snapshot(index, scheduled_us).await?,
                Step::Fault(index) => self.apply_fault(index, scheduled_us).await?,
            }
        }
        self.watch_for_crash(exchange.wait_for(Topic::Restore)).await
    }

    /// Undoes every fault, and returns whether the server never lied.
    pub async fn restore(self) -> Result<bool> {
        self.supervisor.write_settings(self.header, Some(0), Settings::default())?;
        self.supervisor.process.resume()?;
        self.supervisor.start_server().await?;
        for index in list_kills_before_rollback(&self.faults, self.supervisor.index) {
            let snapshot = self.get_snapshot_path(index);
            run_blocking(move || remove_directory(&snapshot)).await?;
        }
        Ok(!self.get_own_faults().is_byzantine())
    }

    async fn apply_fault(&mut self, fault_index: usize, scheduled_us: i64) -> Result<()> {
        let (index, fault) = (self.supervisor.index, self.faults[fault_index].1.clone());
        let targets = match self.cluster.list_targets(&fault) {
            Some(targets) => targets,
            None => Vec::from_iter(self.find_leader(fault_index).await?),
        };
        let before = self.get_own_faults().clone();
        self.cluster.apply_fault(&fault, &targets);
        if matches!(fault.action, Action::Isolate | Action::Heal | Action::Byzantine) {
            let ServerFaults { mode, mixing_mode, .. } = *self.get_own_faults();
            self.supervisor.write_settings(
                self.header,
                Some(self.clock.get_start_unix_ms()),
                Settings {
                    mode,
                    mixing_mode,
                    byzantine_servers: self.cluster.list_byzantine(),
                    unreachable: self.cluster.list_unreachable(index),
                    ..Settings::default()
                },
            )?;
        }
        if targets.contains(&index)
            && let Some(applied_us) = self.perform_action(fault_index, &before).await?
        {
            let is_leader = matches!(fault.nodes, Some(Target::Role(_)));
            let entry = self.describe_action(fault.action, scheduled_us);
            self.writer.write_entry(&Entry::Fault(FaultEntry {
                applied_us,
                mode: fault.mode,
                is_leader,
                ..entry
            }));
        }
        Ok(())
    }

    /// Returns when the action took effect, or `None` if it does not apply to a server with the faults `before`.
    async fn perform_action(
        &mut self,
        fault_index: usize,
        before: &ServerFaults,
    ) -> Result<Option<i64>> {
        let process = self.supervisor.process.clone();
        let data_directory = self.supervisor.config.data_directory.clone();
        match self.faults[fault_index].1.action {
            Action::Kill if !before.is_stopped => {
                self.last_kill = Some(fault_index);
                // The server stops at the signal. On a busy host its exit can outlast a short outage.
                let clock = self.clock;
                let kill_process = move || {
                    let signal_us = clock.get_time_us();
                    process.kill().map(|_| Some(signal_us))
                };
                return run_blocking(kill_process).await;
            }
            Action::Restart if before.is_stopped || self.has_crashed => {
                self.has_crashed = false;
                self.supervisor.start_server().await?;
            }
            Action::Pause if !before.is_stopped && !before.is_paused => process.pause()?,
            Action::Resume if before.is_paused => process.resume()?,
            Action::Wipe if before.is_stopped => {
                run_blocking(move || remove_directory(&data_directory)).await?;
            }
            Action::Rollback if before.is_stopped => {
                let snapshot = self.last_kill.map(|kill| self.get_snapshot_path(kill));
                // A snapshot is missing if the directory was wiped at its time, or was used
                // already.
                let Some(snapshot) = snapshot.filter(|path| path.try_exists().unwrap_or(true))
                else {
                    return Ok(None);
                };
                run_blocking(move || {
                    remove_directory(&data_directory)?;
                    std::fs::rename(snapshot, data_directory)
                })
                .await?;
            }
            Action::Heal if before.group != 0 => {}
            Action::Isolate | Action::Byzantine => {}
            _ => return Ok(None),
        }
        Ok(Some(self.clock.get_time_us()))
    }

    /// One supervisor asks its server, so that all of them agree on one leader.
    async fn find_leader(&self, fault_index: usize) -> Result<Option<usize>> {
        if self.cluster.select_witness() == self.supervisor.index {
            let candidates = self.cluster.list_leader_candidates(&self.faults[fault_index + 1..]);
            let poll_leader = async {
                loop {
                    let status = self.supervisor.status_client.fetch_status().await;
                    match status.and_then(|status| status.leader).map(usize::from) {
                        Some(leader) if candidates.contains(&leader) => return leader,
                        _ => tokio::time::sleep(LEADER_POLL_INTERVAL).await,
                    }
                }
            };
            // Without a quorum the view does not advance, and any candidate may lead next.
            let leader = tokio::time::timeout(LEADER_TIMEOUT, poll_leader).await.ok();
            let leader = leader.or(candidates.first().copied());
            self.exchange.publish(Topic::Leader(fault_index), &leader).await?;
        }
        self.exchange.wait_for(Topic::Leader(fault_index)).await
    }

    /// Copies the data directory as a crash would leave it. The pause is recorded as a fault.
    async fn take_snapshot(&self, kill_index: usize, scheduled_us: i64) -> Result<()> {
        let source = self.supervisor.config.data_directory.clone();
        let destination = self.get_snapshot_path(kill_index);
        let is_running = !self.get_own_faults().is_stopped && !self.get_own_faults().is_paused;
        if is_running {
            self.supervisor.process.pause()?;
            self.writer
                .write_entry(&Entry::Fault(self.describe_action(Action::Pause, scheduled_us)));
            tokio::time::sleep(PAUSE_DELAY).await;
        }
        if source.try_exists()? {
            run_blocking(move || {
                remove_directory(&destination)?;
                copy_directory(&source, &destination)
            })
            .await?;
        }
        if is_running {
            self.supervisor.process.resume()?;
            self.writer
                .write_entry(&Entry::Fault(self.describe_action(Action::Resume, scheduled_us)));
        }
        Ok(())
    }

    /// Runs `future`, and records it if the server exits meanwhile.
    async fn watch_for_crash<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        let is_running = !self.get_own_faults().is_stopped && !self.has_crashed;
        tokio::select! {
            output = &mut future => return output,
            error = wait_for_exit(&self.supervisor.process), if is_running => {
                let (server, at_us) = (self.supervisor.index, self.clock.get_time_us());
                self.writer.write_entry(&Entry::Crash(CrashEntry { server, at_us, reason: error.to_string() }));
                self.has_crashed = true;
            }
        }
        future.await
    }

    fn describe_action(&self, action: Action, scheduled_us: i64) -> FaultEntry {
        let (server, applied_us) = (self.supervisor.index, self.clock.get_time_us());
        FaultEntry { server, scheduled_us, applied_us, action, mode: None, is_leader: false }
    }

    fn get_own_faults(&self) -> &ServerFaults {
        &self.cluster.servers[self.supervisor.index]
    }

    fn get_snapshot_path(&self, kill_index: usize) -> PathBuf {
        self.supervisor.process.get_directory().join(format!("lab-snapshot-{kill_index}"))
    }
}
