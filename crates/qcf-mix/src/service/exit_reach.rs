//! Notices a link to an exit that passes the calls for keys, but no batch or no answers. The entry
//! then offers no slot with that exit. Its other routes continue, so a lying exit stops only its own.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{
    Slot,
    envelope::{InnerEnvelope, MixRejection, PartItem},
};
use tokio::time::{Instant, sleep};

use super::{Service, transfer::ExitLink};
use crate::{Result, error::require};

/// A transfer that moves no part for this long, while its exit answers small calls, blocks its link.
const FAILURE_DURATION: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PART_SIZE: usize = InnerEnvelope::PART_LENGTH * size_of::<InnerEnvelope>();

/// Follows the attempts of one transfer.
pub(super) struct TransferMonitor<'a> {
    is_link_blocked: &'a AtomicBool,
    /// Of the first failure since the last progress.
    failure_time: Option<Instant>,
}

impl<'a> TransferMonitor<'a> {
    pub fn new(link: &'a ExitLink) -> Self {
        Self { is_link_blocked: &link.is_blocked, failure_time: None }
    }

    /// Another transfer's progress unblocks nothing, since its parts may be smaller.
    pub fn record_progress(&mut self) {
        if self.failure_time.take().is_some() {
            self.is_link_blocked.store(false, Relaxed);
        }
    }

    /// For a failed part, after which the exit has answered a small call.
    pub fn record_failure(&mut self, slot: &Slot) {
        if self.failure_time.get_or_insert_with(Instant::now).elapsed() >= FAILURE_DURATION
            && !self.is_link_blocked.swap(true, Relaxed)
        {
            tracing::error!(exit = %slot.exit, "the link to an exit passes only small calls; offering no slot with it");
        }
    }
}

impl Service {
    pub(super) fn require_open_link(&self, slot: &Slot) -> Result<()> {
        let links = self.deliveries.lock();
        let is_blocked = links.get(&slot.exit).is_some_and(|link| link.is_blocked.load(Relaxed));
        require(!is_blocked, MixRejection::ExitUnavailable)
    }

    pub(super) fn list_blocked_links(&self) -> Vec<(PublicKey, Arc<ExitLink>)> {
        let links = self.deliveries.lock();
        let blocked = links.iter().filter(|(_, link)| link.is_blocked.load(Relaxed));
        blocked.map(|(exit, link)| (*exit, link.clone())).collect()
    }

    /// Tests each blocked link once no transfer is left that would.
    pub(super) async fn probe_blocked_links(&self) -> Infallible {
        loop {
            sleep(PROBE_INTERVAL).await;
            let network = &self.core.get_network();
            let probe_link = |(key, link): (PublicKey, Arc<ExitLink>)| async move {
                let is_blocked = match network.find_mix(&key) {
                    Some(exit) => {
                        !self.exits.send_large_probe(&key, &exit.address, PART_SIZE).await
                    }
                    None => false,
                };
                link.is_blocked.fetch_and(is_blocked, Relaxed);
            };
            let idle = self.list_blocked_links().into_iter().filter(|(_, link)| link.is_idle());
            join_all(idle.map(probe_link)).await;
        }
    }
}
