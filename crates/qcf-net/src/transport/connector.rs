//! Connecting an operation to the first of its relays that works and hides no servers.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use qcf_channel::MAX_ROUND_TRIP;
use tokio::time::{Instant, sleep, timeout};

use super::{
    ErrorKind, FirstRelay, OperationContext,
    pool::{CONNECT_TIMEOUT, Pool, Pooling, RelayConnection},
    selection::EpochClaim,
};

/// A direct connection takes two round trips. After this long, plus two round trips if they are
/// measured, the next relay is dialed as well. The delay doubles each time, because the link may be the cause.
const DIAL_STAGGER: Duration = Duration::from_millis(400);
/// The same for a proxy, which takes one round trip to connect once it has a circuit.
const PROXY_CONNECT_STAGGER: Duration = MAX_ROUND_TRIP.saturating_add(PROXY_HANDSHAKE_STAGGER);
/// The TLS handshake behind a proxy may take this much longer than the proxy took to connect.
const PROXY_HANDSHAKE_STAGGER: Duration = Duration::from_secs(2);
/// An operation that has left a relay returns to it if no other connects within this time plus
/// [`REPLACEMENT_ROUND_TRIP_COUNT`] measured round trips.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
const REPLACEMENT_ROUND_TRIP_COUNT: u32 = 5;
/// A later dial on a new circuit would only prolong the failure of an outage.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(30);
/// The wait for overtaken dials takes this much of a step's timeout at most. It covers three paused relays.
const MAX_OVERTAKEN_DIAL_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub struct Connector<'a> {
    pub pool: &'a Pool,
    pub context: &'a OperationContext,
}

impl<'a> Connector<'a> {
    pub fn new(pool: &'a Pool, context: &'a OperationContext) -> Self {
        context.selection.lock().initialize_order(|| {
            let (order, relay_count) = pool.order_relays(context);
            if let Some(&relay_index) = order.first() {
                context.record_first_relay(FirstRelay { relay_index, relay_count });
            }
            order
        });
        Self { pool, context }
    }

    /// Returns a connection to a relay that is not in `excluded`. Adds the relays
    /// that fail to `excluded`.
    pub async fn connect(
        self,
        excluded: &mut Vec<usize>,
    ) -> Result<Arc<RelayConnection>, ErrorKind> {
        let selection = &self.context.selection;
        loop {
            let is_replacement = selection.lock().is_avoiding_relays();
            let round_trip = self.context.get_meter().get_round_trip();
            let duration = match is_replacement {
                true => REPLACEMENT_TIMEOUT + REPLACEMENT_ROUND_TRIP_COUNT * round_trip,
                false => CONNECT_TIMEOUT,
            };
            let start = Instant::now();
            let result = timeout(duration, self.dial_candidates(excluded)).await;
            let describe_timeout =
                |_| Err(ErrorKind::RelayUnavailable(format!("no connection within {duration:?}")));
            let connection = match result.unwrap_or_else(describe_timeout) {
                Ok(connection) => connection,
                Err(_) if is_replacement => {
                    let mut selection = selection.lock();
                    // The round trips of a slow link remain link time.
                    selection.failed_dial_time += start.elapsed().min(REPLACEMENT_TIMEOUT);
                    selection.accept_outage();
                    continue;
                }
                Err(error) => return Err(error),
            };
            // A relay of a later epoch rightly lists other servers.
            let (relay_index, epoch) = (connection.relay_index, connection.get_greeting().epoch);
            if epoch > self.context.get_network().get_config().epoch
                || selection.lock().is_outage()
                || !self.exclude_if_over_unreachable_limit(&connection)
            {
                selection.lock().record_epoch_claim(EpochClaim { relay_index, epoch });
                let is_congested =
                    connection.get_recent_greeting().is_some_and(|greeting| greeting.is_congested);
                self.context.is_congested.fetch_or(is_congested, Relaxed);
                return Ok(connection);
            }
        }
    }

    /// Leaves the relay if its key list and its responses together report more than f servers as
    /// unreachable, and returns whether they do.
    pub fn exclude_if_over_unreachable_limit(self, connection: &RelayConnection) -> bool {
        let relay_index = connection.relay_index;
        // The key list of a shared connection may be hours old.
        let is_shared = self.pool.pooling != Pooling::PerOperation;
        let (network, mut selection) = (self.context.get_network(), self.context.selection.lock());
        let exceeds_unreachable_limit = selection.exceeds_unreachable_limit(
            relay_index,
            &network.get_config().roster,
            |server| is_shared || connection.get_greeting().keys.has_entry(server),
        );
        if exceeds_unreachable_limit {
            selection.exclude_relay(relay_index);
        }
        exceeds_unreachable_limit
    }

    /// Returns whether the operation has accepted an outage, and is connected to no relay outside
    /// `excluded`.
    pub fn needs_dial_in_outage(self, excluded: &[usize]) -> bool {
        let selection = self.context.selection.lock();
        let is_open = |index: &usize| self.context.connections.is_open(*index);
        selection.is_outage()
            && self.pool.pooling == Pooling::PerOperation
            && !selection.list_candidates(excluded).iter().any(is_open)
    }

    /// Makes this and other operations try the relay last.
    pub fn record_failure(self, relay_index: usize) {
        self.pool.record_failure(relay_index);
        self.context.selection.lock().demote_relay(relay_index);
    }

    /// Dials the candidates in order, and returns the first connection.
    async fn dial_candidates(
        self,
        excluded: &mut Vec<usize>,
    ) -> Result<Arc<RelayConnection>, ErrorKind> {
        let candidates = self.context.selection.lock().list_candidates(excluded);
        let mut stagger_factor = 1u32;
        let (mut undialed, mut dials) = (candidates.iter().copied(), FuturesUnordered::new());
        let (start, mut errors) = (Instant::now(), Vec::new());
        let (mut has_redialed, mut redial_index) = (false, None);
        let (mut running_starts, mut deferred_indexes) = (Vec::new(), VecDeque::new());
        loop {
            let dial_start = Instant::now();
            dials.extend(undialed.next().or(redial_index.take()).map(|index| {
                running_starts.push(dial_start);
                self.pool
                    .connect_relay(index, self.context)
                    .map(move |result| (index, dial_start, result))
            }));
            let result = tokio::select! {
                biased;
                result = dials.next() => result,
                () = self.wait_until_dial_is_late(stagger_factor) => {
                    stagger_factor = stagger_factor.saturating_mul(2);
                    if undialed.len() == 0 && dials.len() == 1 && !has_redialed {
                        has_redialed = true;
                        let late_index = candidates.iter().find(|index| !excluded.contains(index));
                        redial_index = late_index.copied().filter(|_| self.should_redial(start));
                        redial_index.inspect(|&index| self.context.connections.detach_dial(index));
                    }
                    continue;
                }
            };
            if let Some((_, dial_start, _)) = &result {
                running_starts.retain(|other| other != dial_start);
            }
            match result {
                Some((index, dial_start, Ok(connection))) => {
                    self.record_overtaken_time(dial_start - start, dial_start.elapsed());
                    let overtaken = candidates.iter().take_while(|&&other| other != index);
                    overtaken.for_each(|&other| self.record_failure(other));
                    excluded.retain(|&other| other != index);
                    return Ok(connection);
                }
                // The proxy may be busy with an earlier dial, so this one is repeated if all others fail.
                Some((
                    index,
                    dial_start,
                    Err(ErrorKind::ProxyUnavailable(_) | ErrorKind::DialRefused(_)),
                )) if running_starts.iter().any(|other| *other < dial_start) => {
                    deferred_indexes.push_back(index);
                }
                Some((
                    _,
                    _,
                    Err(error @ (ErrorKind::ProxyUnavailable(_) | ErrorKind::DialRefused(_))),
                )) => return Err(error),
                // Both dials of one relay have failed.
                Some((index, _, Err(_))) if excluded.contains(&index) => {}
                Some((index, _, Err(error))) => {
                    excluded.push(index);
                    errors.push(error);
                }
                // The repeat is the oldest dial, so a further failure of the proxy ends the call.
                None if !deferred_indexes.is_empty() => redial_index = deferred_indexes.pop_front(),
                None => return Err(select_error(errors, self.pool.get_relay_count())),
            }
        }
    }

    /// Returns whether the only relay that is left, whose dial is late, is dialed on a new circuit too.
    /// A relay that has sent a wait notice is overloaded, and its circuit works.
    fn should_redial(self, start: Instant) -> bool {
        self.pool.proxy_address.is_some()
            && self.context.get_meter().get_wait_notice_count() == 0
            && start.elapsed() < MAX_REDIAL_DELAY
    }

    /// A dial that starts `wait` after the first and connects in a shorter `dial_time` shows that the link
    /// did not cause that wait. Behind a proxy it has another circuit, and so shows nothing.
    fn record_overtaken_time(self, wait: Duration, dial_time: Duration) {
        if dial_time < wait && self.pool.proxy_address.is_none() {
            self.context.selection.lock().failed_dial_time += wait.min(MAX_OVERTAKEN_DIAL_TIME);
        }
    }

    /// Returns when the dial that has just started has taken `factor` times as long as expected.
    async fn wait_until_dial_is_late(self, factor: u32) {
        let (start, meter) = (Instant::now(), self.context.get_meter());
        if self.pool.proxy_address.is_none() {
            sleep(factor * (DIAL_STAGGER + 2 * meter.get_round_trip())).await;
        } else if timeout(PROXY_CONNECT_STAGGER, self.context.proxy_connected.notified())
            .await
            .is_ok()
        {
            sleep(factor * (PROXY_HANDSHAKE_STAGGER + start.elapsed())).await;
        }
    }
}

/// Returns the most informative of `errors`. A minority of the `relay_count` relays cannot end an
/// operation's retries by claiming another version.
fn select_error(mut errors: Vec<ErrorKind>, relay_count: usize) -> ErrorKind {
    let is_mismatch = |error: &ErrorKind| matches!(error, ErrorKind::RelayVersion { .. });
    let mismatch_count = errors.iter().filter(|error| is_mismatch(error)).count();
    errors.sort_by_key(is_mismatch);
    match errors.pop() {
        Some(error) if is_mismatch(&error) && 2 * mismatch_count <= relay_count => {
            ErrorKind::RelayUnavailable(error.to_string())
        }
        Some(error) => error,
        None => ErrorKind::RelayUnavailable("the network file lists no relay".into()),
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::version::VersionMismatch;

    use super::*;

    #[test]
    fn mismatch_is_always_named_but_permanent_only_at_most_relays() {
        let mismatch = VersionMismatch { remote_version: 2 };
        let mismatch = ErrorKind::RelayVersion { address: "relay.example:443".into(), mismatch };
        let refusal = ErrorKind::RelayUnavailable("connection refused".into());
        let errors = vec![mismatch.clone(), mismatch.clone(), refusal];
        assert_eq!(select_error(errors.clone(), 3), mismatch);
        assert_eq!(select_error(errors, 4), ErrorKind::RelayUnavailable(mismatch.to_string()));
    }
}
