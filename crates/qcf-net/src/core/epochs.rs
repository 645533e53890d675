//! Connecting, and following the network from any earlier epoch to the relay's.
//!
//! Transitions come from the relay alone. It knows the roster when no server of an old network file is
//! left, and a server that asked a client for them with a false epoch would measure its link.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{StreamExt, stream::FuturesOrdered};
use qcf_protocol::{
    Checkpoint, EpochRange, Network, Response, ServerIndex, VerifiedCheckpoint, VerifyError,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Core, Fault, Operation, TimeoutError,
    hedge::SILENCE_TIMEOUT,
    picker::create_retry_backoff,
    timing::{MAX_LINK_TIME, Stopwatch},
};
use crate::{blocking::run_blocking, transport::ErrorKind};

/// The epochs of one request. Small changes fill a batch with about this many.
const BATCH_EPOCH_COUNT: u64 = 48;
/// The batches in flight: 1 MiB for each round trip.
const BATCH_WINDOW: usize = 32;

/// The servers whose checkpoints are of an epoch that the relay does not supply.
#[derive(Default)]
pub(super) struct EpochWitnesses(BTreeSet<ServerIndex>);

impl Operation {
    /// Connects to a relay, and verifies the transitions up to that relay's epoch. Every other method
    /// does so first.
    pub async fn update_network(&self) -> Result<(), TimeoutError> {
        self.connect("the network's latest configuration", self.start_stopwatch()).await
    }

    /// Verifies a checkpoint from `server`. If its epoch is new, the relay supplies the transitions.
    pub async fn verify_checkpoint(
        &self,
        server: ServerIndex,
        checkpoint: &Checkpoint,
    ) -> Result<VerifiedCheckpoint, Fault> {
        let epoch = checkpoint.header.epoch;
        if epoch > self.get_epoch() {
            let mut witnesses = self.state.epoch_witnesses.lock().await;
            // One batch shows whether there is a new epoch at all.
            let _ = self.download_transitions(epoch, 1).await;
            if epoch > self.get_epoch() {
                witnesses.0.insert(server);
                if witnesses.0.len() > self.get_fault_limit() {
                    witnesses.0.clear();
                    self.get_context().exclude_relay();
                }
            }
        }
        Ok(self.core.0.certificates.verify(&self.get_network(), checkpoint)?)
    }

    /// Gets the transitions up to `epoch`, which may have started. A relay learns of an epoch a
    /// moment after the servers, so it is asked twice.
    pub(super) async fn follow_claimed_epoch(&self, epoch: u64) -> Result<(), ErrorKind> {
        if self.download_transitions(epoch, 1).await.is_err() {
            sleep(self.get_delay(super::hedge::COMMIT_DELAY)).await;
            self.download_transitions(epoch, 1).await?;
        }
        Ok(())
    }

    /// Retries until the step timeout has passed on `stopwatch`. An attempt in progress is not cut
    /// short, because the link is not yet measured.
    pub(super) async fn connect(
        &self,
        subject: &'static str,
        stopwatch: Stopwatch,
    ) -> Result<(), TimeoutError> {
        let (mut backoff, mut rng) = (create_retry_backoff(self), None);
        let retry = async {
            while let Err(error) = self.try_connect().await {
                let is_permanent = error.is_relay_mismatch()
                    || matches!(error, ErrorKind::ProxyRefusedCredentials(_));
                self.record_link_failure(error);
                let rng = rng.get_or_insert_with(|| self.core.create_schedule_rng());
                let delay = sleep(backoff.draw_delay(rng));
                if is_permanent || self.has_expired(stopwatch, self.get_timeout()) {
                    return None;
                }
                self.run_with_timeout(stopwatch, || self.get_timeout(), delay).await?;
            }
            Some(())
        };
        match timeout(MAX_LINK_TIME, retry).await {
            Ok(connected) => connected.ok_or_else(|| self.describe_timeout(subject)),
            Err(_) => Err(self.describe_slow_connection(subject, MAX_LINK_TIME)),
        }
    }

    /// Returns the error of a [`Self::connect`] that was cut short after `timeout`.
    pub(super) fn describe_slow_connection(
        &self,
        subject: &'static str,
        timeout: Duration,
    ) -> TimeoutError {
        let mut error = TimeoutError { timeout, ..self.describe_timeout(subject) };
        if !error.is_link_failure() {
            error.last_fault = Some(super::LastFault::Link(ErrorKind::RelayUnavailable(format!(
                "connecting and downloading the transitions after epoch {} took over {timeout:.0?}",
                self.get_epoch()
            ))));
        }
        error
    }

    /// Follows the epoch that a relay has claimed, if any, and leaves that relay if it cannot prove
    /// it.
    pub(super) async fn follow_relay_epoch(&self) -> Result<(), ErrorKind> {
        let claim = self.get_context().take_epoch_claim();
        let Some(claim) = claim.filter(|claim| claim.epoch > self.get_epoch()) else {
            return Ok(());
        };
        let _witnesses = self.state.epoch_witnesses.lock().await;
        let result = self.download_transitions(claim.epoch, BATCH_WINDOW).await;
        result.inspect_err(|_| self.get_context().reject_epoch_claim(claim))
    }

    pub(super) async fn try_connect(&self) -> Result<(), ErrorKind> {
        self.state.suspension.start_heartbeat();
        let start = Instant::now();
        // A dial during an earlier call is no part of this attempt.
        self.get_context().take_dial_wait_time();
        let connect = || self.core.0.transport.connect(self.get_context());
        let mut result = connect().await.map_err(|error| error.kind);
        if matches!(result, Err(ErrorKind::RelayUnavailable(_) | ErrorKind::RelayOutdated { .. }))
            && self.ask_former_relays().await
        {
            self.get_context().reset_relays();
            result = connect().await.map_err(|error| error.kind);
        }
        result?;
        // The last quarter of a step is for a stale result.
        let wait_time = self.get_context().take_dial_wait_time().min(self.get_timeout() * 3 / 4);
        self.add_link_time(start.elapsed().saturating_sub(wait_time));
        self.follow_relay_epoch().await
    }

    /// Asks the network file's relays that a change has removed for later transitions, and for nothing
    /// else, once in an operation. Returns whether that has changed the list of relays.
    async fn ask_former_relays(&self) -> bool {
        let network = self.get_network();
        let relays = network.list_former_relays();
        if relays.is_empty() || self.state.has_asked_former_relays.swap(true, Relaxed) {
            return false;
        }
        let Some(transport) = self.core.0.transport.create_sibling(&relays) else { return false };
        let operation = Core::new(Network::clone(&network), transport, *self.get_timing())
            .with_dial_policy(self.core.get_dial_policy())
            .start_operation();
        if operation.core.0.transport.connect(operation.get_context()).await.is_ok() {
            // The transitions before a failure are valid too.
            let _ = operation.follow_relay_epoch().await;
        }
        self.core.adopt_network(Network::clone(&operation.get_network()));
        self.get_network().get_relays() != network.get_relays()
    }

    /// Verifies and adopts the transitions up to `last_epoch`, with `window` batches in flight.
    async fn download_transitions(&self, last_epoch: u64, window: usize) -> Result<(), ErrorKind> {
        let fetch_batch = |epochs| async move { (epochs, self.fetch_transitions(epochs).await) };
        let missing = EpochRange { first: self.get_epoch() + 1, last: last_epoch };
        let (mut ranges, mut batches) = (missing.split(BATCH_EPOCH_COUNT), FuturesOrdered::new());
        while self.get_epoch() < last_epoch {
            let request_count = window.saturating_sub(batches.len());
            batches.extend(ranges.by_ref().take(request_count).map(fetch_batch));
            let (start, stopwatch) = (Instant::now(), self.start_stopwatch());
            let get_timeout = || self.get_hedge_delay(SILENCE_TIMEOUT);
            let Some(batch) = self.run_with_timeout(stopwatch, get_timeout, batches.next()).await
            else {
                return Err(describe_bad_transitions(format_args!(
                    "none within {:.1?}",
                    get_timeout()
                )));
            };
            let Some((epochs, response)) = batch else { break };
            self.adopt_transitions(epochs.first, response?, start).await?;
            // Large changes cut a batch short. Its rest comes in batches of the length that fitted.
            let rest = EpochRange { first: self.get_epoch() + 1, last: epochs.last };
            let rest_ranges = Vec::from_iter(rest.split(rest.first - epochs.first));
            rest_ranges
                .into_iter()
                .rev()
                .for_each(|epochs| batches.push_front(fetch_batch(epochs)));
        }
        Ok(())
    }

    /// Fails unless `first_epoch` is known afterwards.
    async fn adopt_transitions(
        &self,
        first_epoch: u64,
        response: Response,
        start: Instant,
    ) -> Result<(), ErrorKind> {
        if let Response::Transitions(transitions) = response {
            let core = self.core.clone();
            run_blocking(move || core.add_transitions(transitions))
                .await
                .map_err(describe_bad_transitions)?;
        }
        if self.get_epoch() < first_epoch {
            return Err(describe_bad_transitions(VerifyError::UnknownEpoch(first_epoch)));
        }
        self.add_link_time(start.elapsed());
        Ok(())
    }

    async fn fetch_transitions(&self, epochs: EpochRange) -> Result<Response, ErrorKind> {
        let fetch = self.core.0.transport.fetch_transitions(epochs, self.get_context());
        self.count_call(fetch).await.map_err(|error| error.kind)
    }

    fn get_epoch(&self) -> u64 {
        self.get_network().get_config().epoch
    }
}

fn describe_bad_transitions(cause: impl std::fmt::Display) -> ErrorKind {
    ErrorKind::RelayUnavailable(format!(
        "the relay gave no valid transition to the next epoch: {cause}"
    ))
}
