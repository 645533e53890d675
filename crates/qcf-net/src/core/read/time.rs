//! The agreed time, for a read that names none of the user's mailboxes.

use std::pin::pin;

use qcf_protocol::{Digest, MailboxSelector, VerifiedCheckpoint};

use super::Freshness;
use crate::core::{Operation, RoundTrips, TimeoutError};

const HEAD_HEDGE_DELAY: RoundTrips = RoundTrips(3);

impl Operation {
    /// Returns a fresh checkpoint, or without a quorum a stale one. Fails only if
    /// no server shows a checkpoint.
    pub async fn fetch_checkpoint(&self) -> Result<(VerifiedCheckpoint, Freshness), TimeoutError> {
        let (start, selector) = (self.start_stopwatch(), create_random_selector());
        let fetch_stale_heads = async {
            self.wait_for_expiry(start, || self.get_timeout() / 2).await;
            let request_head = |server| self.request_head(server, &selector);
            self.run_hedged("a checkpoint", HEAD_HEDGE_DELAY, request_head).await
        };
        let mut fetch_fresh = pin!(self.get_fresh_checkpoint());
        let (fresh, stale) = tokio::select! {
            biased;
            fresh = &mut fetch_fresh => (fresh, None),
            stale = fetch_stale_heads => (fetch_fresh.await, stale.ok()),
        };
        match (fresh, stale) {
            (Ok(fresh), _) => Ok((fresh.get_mailbox_heads().checkpoint.clone(), Freshness::Fresh)),
            (Err(_), Some((_, heads))) => Ok((heads.checkpoint, Freshness::Stale)),
            (Err(error), None) => Err(error),
        }
    }
}

pub(super) fn create_random_selector() -> MailboxSelector {
    MailboxSelector::from_hash(Digest(rand::random()))
}
