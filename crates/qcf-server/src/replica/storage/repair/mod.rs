//! Repairs the extents that a read or the scrub has found damaged, while the server keeps running.
//!
//! This file holds the event loop's steps, which run the actions of the [`Repairer`].

mod repairer;
mod restore;
mod scrub;

use futures::FutureExt;
use qcf_consensus::Runtime;
use qcf_protocol::LogId;

use self::repairer::RepairAction;
pub use self::{repairer::Repairer, restore::restore_state, scrub::run_scrub};
use super::disk::spawn_blocking_task;
use crate::replica::{Completion, Replica, peers::messages::Query};

impl<E: Runtime> Replica<E> {
    /// A state that waits for its restoration has later heads than the tip, if there is a tip.
    pub(in crate::replica) fn start_repairs(&mut self) {
        let damaged_extents = self.disk.store.list_damaged_extents();
        if damaged_extents.is_empty() {
            return;
        }
        let (tip, summary) = (self.handle.get_tip(), self.disk.unrestored_summary.lock().clone());
        let get_head = |log: LogId| {
            let head =
                summary.as_ref().and_then(|summary| summary.get_head(&self.epoch.network, log));
            head.or_else(|| tip.as_ref()?.ledger.get_head(log)).copied()
        };
        let peers = self.epoch.list_peer_keys();
        self.repairer.start_repairs(&damaged_extents, get_head, &peers, &mut self.context);
    }

    pub(in crate::replica) fn poll_repairer(&mut self) {
        for action in self.repairer.take_actions(&self.time) {
            match action {
                RepairAction::Query { peer, extent, length } => {
                    self.peers.send_loop_query(peer, Query::Extent { extent, length }, &self.time)
                }
                RepairAction::Attempt { extent, head, copies } => {
                    let store = self.disk.store.clone();
                    let attempt = move || {
                        let is_repaired = store.repair_extent(extent, &head, &copies)?;
                        if is_repaired {
                            let remaining_count = store.get_damage_counts().pending;
                            tracing::info!(
                                period = extent.log.period,
                                remaining_count,
                                "repaired an extent"
                            );
                        }
                        Ok(Completion::RepairAttempted { extent, is_repaired })
                    };
                    self.tasks.push(spawn_blocking_task(&self.context, attempt).boxed());
                }
            }
        }
    }
}
