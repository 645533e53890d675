//! The task that paces the scrub of the mailbox logs.

use std::{convert::Infallible, time::Duration};

use qcf_consensus::Runtime;
use qcf_store::Scrubber;

use crate::replica::disk::{Disk, run_blocking};

/// A pass over 40 GB takes under 3 hours, and about 3% of what a hard disk can read.
const SCRUB_SIZE_PER_S: u64 = 4 << 20;
/// The scrub does not compete with a server's recovery.
const START_DELAY: Duration = Duration::from_secs(5);
/// Matters only while the logs are small.
const PASS_INTERVAL: Duration = Duration::from_secs(20);

/// Returns only after a storage error.
pub async fn run_scrub(context: impl Runtime, disk: Disk) -> anyhow::Result<Infallible> {
    let step_interval = Duration::from_millis(1000 * Scrubber::STEP_SIZE / SCRUB_SIZE_PER_S);
    let loading_disk = disk.clone();
    let load = move || {
        let scrubber = Scrubber::load(loading_disk.store.clone())?;
        loading_disk.publish_scrub_progress(scrubber.get_progress())?;
        Ok(scrubber)
    };
    let (mut scrubber, mut delay) = (run_blocking(&context, load).await?, START_DELAY);
    loop {
        context.sleep(delay).await;
        let disk = disk.clone();
        let scrub = move || {
            let has_ended = scrubber.scrub_next()?;
            disk.publish_scrub_progress(scrubber.get_progress())?;
            Ok((scrubber, if has_ended { PASS_INTERVAL } else { step_interval }))
        };
        (scrubber, delay) = run_blocking(&context, scrub).await?;
    }
}
