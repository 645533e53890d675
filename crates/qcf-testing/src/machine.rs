//! The hardware under one run of a server: two cores, a disk, a pool of blocking threads, a heap.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{Clock, deterministic};
use parking_lot::Mutex;
use qcf_store::fault_injection::FaultyDisk;
use tokio::sync::{Notify, Semaphore};

use crate::heap::HeapAccount;

const CORE_COUNT: usize = 2;
/// Runnable tasks take turns on the cores in slices of this length.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// The requests that the disk serves at once.
const DISK_QUEUE_DEPTH: usize = 4;
/// As in the server's runtime.
const BLOCKING_THREAD_COUNT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct DiskLatency {
    pub sync: Duration,
    /// Zero for data in the page cache.
    pub read: Duration,
}

pub struct Machine {
    pub heap: HeapAccount,
    pub disk: Arc<FaultyDisk>,
    pub disk_latency: DiskLatency,
    pub blocking_threads: Semaphore,
    pub usage: Mutex<Usage>,
    /// Work takes this many times as long as it is charged, as on a starved virtual machine.
    pub cpu_slowdown: Mutex<u32>,
    clock: deterministic::Context,
    cores: Resource<CORE_COUNT>,
    disk_queue: Resource<DISK_QUEUE_DEPTH>,
    is_running: Mutex<bool>,
    /// A watch channel of tokio would wake the tasks in a random order.
    resumption: Notify,
}

/// Totals over the server's tasks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub charged_cpu_time: Duration,
    /// What the host spent on them. It differs between two runs of a seed, and affects neither.
    pub host_cpu_time: Duration,
    pub peak_heap_size: usize,
}

/// `N` equal units that serve requests in the order of their arrival. It holds the time at which
/// each unit becomes idle.
struct Resource<const N: usize>(Mutex<[SystemTime; N]>);

impl Default for DiskLatency {
    fn default() -> Self {
        Self { sync: Duration::from_micros(1500), read: Duration::ZERO }
    }
}

impl Machine {
    pub fn new(
        clock: deterministic::Context,
        disk: Arc<FaultyDisk>,
        disk_latency: DiskLatency,
    ) -> Self {
        Self {
            heap: HeapAccount::open(),
            disk,
            disk_latency,
            blocking_threads: Semaphore::new(BLOCKING_THREAD_COUNT),
            usage: Mutex::default(),
            cpu_slowdown: Mutex::new(1),
            clock,
            cores: Resource::new(),
            disk_queue: Resource::new(),
            is_running: Mutex::new(true),
            resumption: Notify::new(),
        }
    }

    /// While it does not run, no task is polled and no connection is read, as after `SIGSTOP`.
    pub fn set_running(&self, is_running: bool) {
        *self.is_running.lock() = is_running;
        self.resumption.notify_waiters();
    }

    pub fn is_running(&self) -> bool {
        *self.is_running.lock()
    }

    pub async fn wait_until_running(&self) {
        while !self.is_running() {
            self.resumption.notified().await;
        }
    }

    /// Returns once the caller has had a core for `duration`.
    pub async fn use_core(&self, mut duration: Duration) {
        while !duration.is_zero() {
            let slice = duration.min(TIME_SLICE);
            duration -= slice;
            self.clock.sleep_until(self.reserve_core(slice)).await;
            self.wait_until_running().await;
        }
    }

    /// Queues `duration` of work on a core, and returns when it ends.
    pub fn reserve_core(&self, duration: Duration) -> SystemTime {
        self.cores.reserve(self.clock.current(), duration * *self.cpu_slowdown.lock())
    }

    /// Returns once the disk has served `count` requests of `latency`, one after another.
    pub async fn use_disk(&self, latency: Duration, count: u64) {
        for _ in (0..count).take_while(|_| !latency.is_zero()) {
            self.clock.sleep_until(self.disk_queue.reserve(self.clock.current(), latency)).await;
            self.wait_until_running().await;
        }
    }
}

impl<const N: usize> Resource<N> {
    fn new() -> Self {
        Self(Mutex::new([SystemTime::UNIX_EPOCH; N]))
    }

    fn reserve(&self, now: SystemTime, duration: Duration) -> SystemTime {
        let mut idle_times = self.0.lock();
        let idle_time = idle_times.iter_mut().min().unwrap();
        *idle_time = now.max(*idle_time) + duration;
        *idle_time
    }
}
