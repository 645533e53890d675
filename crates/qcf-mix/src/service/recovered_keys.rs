//! Asks the servers whether the slot of an exit's key from disk was released, as before a restore.

use std::convert::Infallible;

use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use qcf_net::retry::Backoff;
use qcf_protocol::{Descriptor, Request, Response, ServerIndex, Slot};
use tokio::time::{sleep, timeout};

use super::Service;
use crate::{AgreedTime, Result};

/// After it, a query starts again with the latest roster.
const QUERY_TIMEOUT_ROUND_TRIP_COUNT: u32 = 300;
/// A server that names no count directly within this time is also asked through a relay. An exit delivers
/// with f + 1 gateways, but f of those may be faulty.
const RELAY_DELAY_ROUND_TRIP_COUNT: u32 = 50;
/// Each asks every server. With default slots an exit holds 5 keys at most.
const MAX_QUERY_COUNT: usize = 8;

impl Service {
    pub(super) async fn resolve_recovered_keys(&self) -> Result<Infallible> {
        // The first checkpoint is fresh, so it follows whatever an earlier process got committed.
        let time = self.clock.wait_for_time().await;
        let keys = stream::iter(self.exit.list_recovered_keys()).map(Ok);
        keys.try_for_each_concurrent(MAX_QUERY_COUNT, |key| self.resolve_key(key, &time)).await?;
        std::future::pending().await
    }

    /// Ends without a result once the key is about to expire.
    async fn resolve_key(&self, (slot, max_count): (Slot, u64), time: &AgreedTime) -> Result<()> {
        let request =
            Request::PassCount { slot: slot.get_base_number(), min_time_ms: time.checkpoint_ms };
        let query_timeout = QUERY_TIMEOUT_ROUND_TRIP_COUNT * self.core.get_timing().round_trip;
        while self.clock.wait_for_time().await.now_ms <= time.get_batch_deadline_ms(&slot) {
            let network = self.core.get_network();
            let (roster, claims) = (&network.get_config().roster, FuturesUnordered::new());
            let (epoch, request) = (network.get_config().epoch, &request);
            for (index, member) in (0..).zip(&roster.members) {
                claims.push(async move {
                    tokio::select! {
                        count = self.fetch_pass_count(&member.descriptor, request) => count,
                        count = self.fetch_pass_count_through_relay(epoch, index, request) => count,
                    }
                });
            }
            let claim =
                find_honest_claim(claims.map(|count| count > max_count), roster.get_fault_limit());
            if let Ok(Some(is_released)) = timeout(query_timeout, claim).await {
                let resolve = move |service: &Self| {
                    service.exit.resolve_recovered_key(slot.number, is_released)
                };
                return self.run_step(resolve).await;
            }
        }
        Ok(())
    }

    /// Asks `server` until it names a count.
    async fn fetch_pass_count(&self, server: &Descriptor, request: &Request) -> u64 {
        let round_trip = self.core.get_timing().round_trip;
        let mut backoff = Backoff::new(round_trip, 10 * round_trip);
        loop {
            if let Ok(Response::PassCount(count)) =
                self.submitter.call_server(server, request).await
            {
                return count;
            }
            let delay = backoff.draw_delay(&mut rand::rng());
            sleep(delay).await;
        }
    }

    /// Like [`Self::fetch_pass_count`], for the server at `index` in the roster of `epoch`.
    async fn fetch_pass_count_through_relay(
        &self,
        epoch: u64,
        index: ServerIndex,
        request: &Request,
    ) -> u64 {
        loop {
            sleep(RELAY_DELAY_ROUND_TRIP_COUNT * self.core.get_timing().round_trip).await;
            let response = self.core.start_operation().call(index, request).await;
            // In a later roster `index` may name a server that has been counted already.
            if let Ok(Response::PassCount(count)) = response
                && self.core.get_network().get_config().epoch == epoch
            {
                return count;
            }
        }
    }
}

/// Returns the first value that occurs more than `fault_limit` times in `claims`.
async fn find_honest_claim(
    mut claims: impl Stream<Item = bool> + Unpin,
    fault_limit: usize,
) -> Option<bool> {
    let mut counts = [0; 2];
    while let Some(claim) = claims.next().await {
        counts[usize::from(claim)] += 1;
        if counts[usize::from(claim)] > fault_limit {
            return Some(claim);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lying_servers_that_answer_first_decide_nothing() {
        for expected in [false, true] {
            let claims = [!expected; 13].into_iter().chain([expected; 14]);
            assert_eq!(find_honest_claim(stream::iter(claims), 13).await, Some(expected));
        }
    }
}
