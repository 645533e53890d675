//! The task that paces the scrub of the mailbox logs.

use std::{convert::Infallible, time::Duration};

use anyhow::ensure;
use qcf_consensus::Runtime;
use qcf_protocol::{Head, LogId};
use qcf_store::{Scrubber, Store};

use crate::replica::storage::disk::{Disk, spawn_blocking_task};

/// A pass over 40 GB takes under 3 hours, and about 3% of what a hard disk can read.
const SCRUB_SIZE_PER_S: u64 = 4 << 20;
/// The scrub does not compete with a server's recovery.
const START_DELAY: Duration = Duration::from_secs(5);
/// Matters only while the logs are small.
const PASS_INTERVAL: Duration = Duration::from_secs(20);

/// Compares the logs with `unchecked_heads` first. Returns only after a storage error.
pub async fn run_scrub(
    context: impl Runtime,
    disk: Disk,
    unchecked_heads: Vec<(LogId, Head)>,
) -> anyhow::Result<Infallible> {
    let step_interval = Duration::from_millis(1000 * Scrubber::STEP_SIZE / SCRUB_SIZE_PER_S);
    let loading_disk = disk.clone();
    let load = move || {
        let scrubber = Scrubber::load(loading_disk.store.clone())?;
        loading_disk.publish_scrub_progress(scrubber.get_progress())?;
        check_heads(&loading_disk.store, &unchecked_heads)?;
        Ok(scrubber)
    };
    let (mut scrubber, mut delay) = (spawn_blocking_task(&context, load).await?, START_DELAY);
    loop {
        context.sleep(delay).await;
        let disk = disk.clone();
        let scrub = move || {
            let has_ended = scrubber.scrub_next()?;
            disk.publish_scrub_progress(scrubber.get_progress())?;
            Ok((scrubber, if has_ended { PASS_INTERVAL } else { step_interval }))
        };
        (scrubber, delay) = spawn_blocking_task(&context, scrub).await?;
    }
}

/// Reads the last records of each log. Their damage is left to the repair.
fn check_heads(store: &Store, heads: &[(LogId, Head)]) -> anyhow::Result<()> {
    for (LogId { period, mailbox }, head) in heads {
        match store.get_frontier(*period, *mailbox, head.length) {
            Err(error) if error.is_corrupt() => {}
            Ok(None) if store.is_deleted(*period) => {}
            frontier => ensure!(
                frontier?.is_some_and(|frontier| frontier.compute_root() == head.root),
                "a log of period {period} differs from the checkpoint"
            ),
        }
    }
    Ok(())
}
