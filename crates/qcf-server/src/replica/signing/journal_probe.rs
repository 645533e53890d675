//! Notices that the disk of the vote journal does not respond. The replica would otherwise keep
//! following the chain, and seem to vote.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use qcf_consensus::Runtime;

use crate::replica::{
    storage::disk::STALL_TIMEOUT_MS,
    time::{Time, to_unix_ms},
};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Holds the time at which the last probe ended.
pub struct JournalProbe(Arc<AtomicU64>);

impl JournalProbe {
    pub fn start(context: &impl Runtime) -> Self {
        let response_ms = Arc::new(AtomicU64::new(to_unix_ms(context.current())));
        let probe = Self(response_ms.clone());
        context.child("journal_probe").spawn(|context| async move {
            loop {
                // The journal runs its operations in order, so this one waits for every sync.
                let _ = context.scan("probe").await;
                response_ms.store(to_unix_ms(context.current()), Relaxed);
                context.sleep(PROBE_INTERVAL).await;
            }
        });
        probe
    }

    pub fn is_stalled(&self, time: &Time) -> bool {
        time.now_ms > self.0.load(Relaxed) + STALL_TIMEOUT_MS
    }
}
