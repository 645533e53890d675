//! Rebuilds the agreed state from the stored logs, and waits for the repair of what that reads.

use std::sync::Arc;

use qcf_consensus::{Runtime, Timeouts};
use qcf_protocol::Network;

use crate::{
    ledger::{Ledger, Summary},
    replica::{
        recovery::transfer::Transferred,
        storage::disk::{Disk, has_deleted_period, is_corrupt, read_state, spawn_blocking_task},
        time::RoundTrips,
    },
};

/// The wait for any repair, after which a later summary from a peer may be needed: the peers may
/// have deleted the damaged period.
const REPAIR_TIMEOUT: RoundTrips = RoundTrips(30.0);

/// `summary` is verified, and `base` is the committed state. Returns `None` if damage prevents the
/// restoration and no peer repairs it, or if a period of `summary` is deleted.
pub async fn restore_state(
    context: &impl Runtime,
    disk: &Disk,
    network: &Arc<Network>,
    base: &Arc<Ledger>,
    summary: Arc<Summary>,
    timeouts: Timeouts,
) -> anyhow::Result<Option<Transferred>> {
    if has_deleted_period(network, &disk.store, &summary) {
        // Such a summary is tried again at once, so this paces the attempts.
        context.sleep(timeouts.round_trip).await;
        return Ok(None);
    }
    *disk.unrestored_summary.lock() = Some(summary.clone());
    let result = loop {
        let repaired_count = disk.store.get_damage_counts().repaired;
        let (store, network) = (disk.store.clone(), network.clone());
        let (base, summary) = (base.clone(), summary.clone());
        let restore = move || {
            let (ledger, index) = read_state(&network, &store, &base, &summary)?;
            Ok(Some(Transferred { checkpoint: summary.checkpoint.clone(), ledger, index }))
        };
        match spawn_blocking_task(context, restore).await {
            Err(error) if is_corrupt(&error) => {}
            result => break result,
        }
        if !wait_for_repair(context, disk, repaired_count, timeouts).await {
            break Ok(None);
        }
    };
    *disk.unrestored_summary.lock() = None;
    result
}

/// Returns whether more than `repaired_count` repairs were made before the timeout.
async fn wait_for_repair(
    context: &impl Runtime,
    disk: &Disk,
    repaired_count: u64,
    timeouts: Timeouts,
) -> bool {
    let deadline = context.current() + timeouts.scale(REPAIR_TIMEOUT.0);
    while context.current() < deadline {
        context.sleep(timeouts.round_trip).await;
        if disk.store.get_damage_counts().repaired > repaired_count {
            return true;
        }
    }
    false
}
