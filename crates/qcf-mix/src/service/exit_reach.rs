//! Notices a link to an exit that passes the calls for keys, but no batch or no answers. The entry
//! then offers no slot with that exit. Its other routes continue, so a lying exit stops only its own.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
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
    link: &'a ExitLink,
    /// Of the first failure since the last progress.
    failure_time: Option<Instant>,
}

impl<'a> TransferMonitor<'a> {
    pub fn new(link: &'a ExitLink) -> Self {
        Self { link, failure_time: None }
    }

    /// Only the last stalled transfer unblocks the link, however briefly the others have stalled. Its own
    /// parts may be smaller than theirs, or go in the other direction.
    pub fn record_progress(&mut self) {
        if self.end_stall() {
            self.link.is_blocked.store(false, Relaxed);
        }
    }

    /// For a failed part, after which the exit has answered a small call.
    pub fn record_failure(&mut self, exit: &PublicKey) {
        let failure_time = self.failure_time.get_or_insert_with(|| {
            self.link.stalled_transfer_count.fetch_add(1, Relaxed);
            Instant::now()
        });
        if failure_time.elapsed() >= FAILURE_DURATION && !self.link.is_blocked.swap(true, Relaxed) {
            tracing::error!(%exit, "the link to an exit passes only small calls; offering no slot with it");
        }
    }

    /// Returns whether this was the link's last stalled transfer.
    fn end_stall(&mut self) -> bool {
        self.failure_time.take().is_some()
            && self.link.stalled_transfer_count.fetch_sub(1, Relaxed) == 1
    }
}

/// A transfer that ends without progress leaves the link to [`Service::probe_blocked_links`].
impl Drop for TransferMonitor<'_> {
    fn drop(&mut self) {
        self.end_stall();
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

#[cfg(test)]
mod tests {
    use qcf_protocol::testing::create_mix_key;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn link_stays_blocked_until_every_stalled_transfer_has_moved() {
        let (link, exit) =
            (ExitLink::new(Duration::from_millis(100)), create_mix_key(0).get_public_key());
        let mut stalled = [(); 2].map(|()| TransferMonitor::new(&link));
        for _ in 0..2 {
            stalled.iter_mut().for_each(|monitor| monitor.record_failure(&exit));
            tokio::time::advance(FAILURE_DURATION).await;
        }
        let mut later = TransferMonitor::new(&link);
        later.record_failure(&exit);
        later.record_progress();
        for monitor in &mut stalled {
            assert!(link.is_blocked.load(Relaxed));
            monitor.record_progress();
        }
        assert!(!link.is_blocked.load(Relaxed));
    }

    /// A batch waits behind answers on a shared connection, and may be the first to fail for 30 s.
    #[tokio::test(start_paused = true)]
    async fn transfer_that_has_blocked_the_link_does_not_open_it_while_another_fails() {
        let (link, exit) =
            (ExitLink::new(Duration::from_millis(100)), create_mix_key(0).get_public_key());
        let [mut batch, mut answers] = [(); 2].map(|()| TransferMonitor::new(&link));
        batch.record_failure(&exit);
        answers.record_failure(&exit);
        tokio::time::advance(FAILURE_DURATION).await;
        batch.record_failure(&exit);
        batch.record_progress();
        assert!(link.is_blocked.load(Relaxed));
        answers.record_progress();
        assert!(!link.is_blocked.load(Relaxed));
    }
}
