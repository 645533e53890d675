//! What f faulty servers may cost the honest ones: time without progress, memory, disk and CPU.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{LogId, constants::RECORD_SIZE};
use qcf_server::Tip;

use crate::{cluster::Cluster, machine::Usage};

/// The longest time without a receipt for a new record, or without a commit on an honest server.
pub const MAX_STALL_MS: u64 = 3000;
/// The heap of a server under honest load, and what each Byzantine peer may add to it. A flood sends
/// the latter in each second.
const BASE_HEAP_SIZE: usize = 24 << 20;
const HEAP_SIZE_PER_BYZANTINE_SERVER: usize = 20 << 20;
/// What the data directory may hold besides the committed records: the blocks since the snapshot,
/// in segments of 4 MiB.
const MAX_DISK_OVERHEAD_SIZE: u64 = 16 << 20;
/// A committed record is in its log, and for a while in the block log.
const DISK_SIZE_PER_RECORD: u64 = 3 * RECORD_SIZE as u64;
/// The host's CPU time may exceed the charged time by this factor, plus this share of one core.
/// Both leave room for an unoptimized build on a busy host.
const MAX_UNCHARGED_FACTOR: f64 = 3.0;
const MAX_UNCHARGED_CORE_SHARE: f64 = 0.25;

impl Cluster {
    /// Returns the longest time since `start_ms` in which no new record got a receipt.
    pub fn get_longest_stall_ms(&self, start_ms: u64) -> u64 {
        self.get_longest_gap_ms(&self.clients.save_times_ms, start_ms)
    }

    /// Runs for `duration_ms`, in which no honest member starts or stops, and checks every limit.
    pub async fn run_within_limits(&mut self, duration_ms: u64) {
        let start_ms = self.get_time_ms();
        let servers = self.list_honest_members();
        let earlier_usages: Vec<_> = servers.iter().map(|&server| self.get_usage(server)).collect();
        // A failing run ends early, since an exhausted server is slow to simulate.
        while self.get_time_ms() < start_ms + duration_ms {
            self.run_for(100).await;
            let stall_ms = self.get_longest_stall_ms(start_ms);
            assert!(stall_ms <= MAX_STALL_MS, "no new record was saved for {stall_ms} ms");
            servers.iter().for_each(|&server| self.check_server_limits(server, start_ms));
        }
        let duration = Duration::from_millis(duration_ms);
        for (&server, earlier) in servers.iter().zip(earlier_usages) {
            self.check_charged_time(server, earlier, duration);
        }
        let usages = servers.iter().map(|&server| self.get_usage(server));
        println!(
            "longest stall {} ms, largest heap {} kB",
            self.get_longest_stall_ms(start_ms),
            usages.map(|usage| usage.peak_heap_size).max().unwrap() / 1000,
        );
    }

    /// Checks that no honest member has got a leader penalty that `earlier` lacks.
    pub fn check_honest_leaders(&self, earlier: &Tip) {
        let tip = self.get_honest_tip();
        let views = earlier.checkpoint.header.view..tip.checkpoint.header.view + 8;
        for (index, server) in (0..).zip(self.list_members()) {
            let is_new = |view| {
                tip.get_penalties().excludes(index, view)
                    && !earlier.get_penalties().excludes(index, view)
            };
            let is_excluded = views.clone().any(is_new);
            assert!(!is_excluded || self.is_byzantine(server), "server {server} was excluded");
        }
    }

    /// Returns the tip of the last honest member, which has one.
    pub fn get_honest_tip(&self) -> Arc<Tip> {
        self.get_replica(*self.list_honest_members().last().unwrap()).unwrap().get_tip().unwrap()
    }

    pub fn get_usage(&self, server: usize) -> Usage {
        *self.get_machine(server).usage.lock()
    }

    pub fn get_longest_gap_ms(&self, times_ms: &[u64], start_ms: u64) -> u64 {
        let times_ms = &times_ms[times_ms.partition_point(|&time_ms| time_ms <= start_ms)..];
        let times_ms = [&[start_ms], times_ms, &[self.get_time_ms()]].concat();
        times_ms.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    fn check_server_limits(&self, server: usize, start_ms: u64) {
        let gap_ms = self.get_longest_gap_ms(&self.servers[server].commit_times_ms, start_ms);
        assert!(gap_ms <= MAX_STALL_MS, "server {server} committed nothing for {gap_ms} ms");
        let heap_size = self.get_usage(server).peak_heap_size;
        let byzantine_count = self.peers.lock().byzantine_servers.len();
        let max_heap_size = BASE_HEAP_SIZE + byzantine_count * HEAP_SIZE_PER_BYZANTINE_SERVER;
        assert!(heap_size <= max_heap_size, "server {server} used {heap_size} bytes of heap");
        let Some(tip) = self.get_replica(server).unwrap().get_tip() else { return };
        let ledger = tip.get_ledger();
        let mailboxes = 0..1 << self.setup.mailbox_bits;
        let logs = ledger
            .list_periods()
            .flat_map(|period| mailboxes.clone().map(move |mailbox| LogId { period, mailbox }));
        let record_count: u64 = logs.map(|log| ledger.get_length(log)).sum();
        let disk_size = self.servers[server].disk.data.get_size("");
        assert!(
            disk_size <= MAX_DISK_OVERHEAD_SIZE + record_count * DISK_SIZE_PER_RECORD,
            "server {server} uses {disk_size} bytes of disk for {record_count} records"
        );
    }

    /// Work that calls no metered primitive takes no simulated time, so the other checks would miss
    /// it. The time before the run, which is mostly signatures, gives the speed of the host.
    fn check_charged_time(&self, server: usize, earlier: Usage, duration: Duration) {
        let usage = self.get_usage(server);
        let host_factor = earlier.host_cpu_time.div_duration_f64(earlier.charged_cpu_time).max(1.0);
        let spent_time = (usage.host_cpu_time - earlier.host_cpu_time).div_f64(host_factor);
        let charged_time = usage.charged_cpu_time - earlier.charged_cpu_time;
        assert!(
            spent_time
                <= charged_time.mul_f64(MAX_UNCHARGED_FACTOR)
                    + duration.mul_f64(MAX_UNCHARGED_CORE_SHARE),
            "server {server} spent {spent_time:?} of CPU time and was charged {charged_time:?}"
        );
    }
}
