//! Limits the number of concurrent test clusters.

use std::{
    fs::File,
    thread,
    time::{Duration, Instant},
};

/// A test cluster mostly waits for its slots, but all clusters share the syncs of one disk.
const MAX_SLOT_COUNT: usize = 16;
/// Long enough for every other test to finish first.
const SLOT_TIMEOUT: Duration = Duration::from_secs(3600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Blocks until another cluster can have `cores_per_cluster` of the available cores, or until no
/// other runs. Closing the returned lock file releases the slot.
///
/// The paths of the lock files start with `path_prefix`. Each package passes its own, since CI runs
/// their tests concurrently.
pub fn acquire_slot(path_prefix: &str, cores_per_cluster: usize) -> File {
    let open_lock_file = |name: &str| File::create(format!("{path_prefix}-{name}.lock")).unwrap();
    let core_count = thread::available_parallelism().unwrap().get();
    let slot_count = (core_count / cores_per_cluster).clamp(1, MAX_SLOT_COUNT);
    let try_lock_slot = |index| {
        Some(open_lock_file(&format!("cluster-{index}"))).filter(|file| file.try_lock().is_ok())
    };
    // Without a queue, the next test of the thread that releases a slot takes it before any waiting test.
    let queue = open_lock_file("queue");
    queue.lock().unwrap();
    let start = Instant::now();
    loop {
        if let Some(lock) = (0..slot_count).find_map(try_lock_slot) {
            return lock;
        }
        assert!(start.elapsed() < SLOT_TIMEOUT, "no cluster slot became free");
        thread::sleep(POLL_INTERVAL);
    }
}
