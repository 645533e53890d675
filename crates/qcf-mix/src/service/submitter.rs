//! Gets groups of records into the logs: each through one server, and through more while it has no
//! verified receipts. Cover and clients' records share groups, so they are retried alike.

use std::{collections::BTreeSet, sync::OnceLock, time::Duration};

use anyhow::bail;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use qcf_crypto::ed25519::SigningKey;
use qcf_net::{core::Core, retry::Backoff};
use qcf_protocol::{
    Descriptor, GroupSubmission, Receipt, RecordGroup, Rejection, Request, Response, ServerIndex,
};
use tokio::time::{Instant, sleep_until};

use super::{
    gateways::Gateways,
    link_window::{LinkWindow, WindowLimits},
    server_picker::{AttemptResult, Selection, ServerPicker},
    server_reach::ServerReach,
};

/// A server answers a group within 50 round trips, if only to say that it has no quorum.
const ATTEMPT_TIMEOUT_ROUND_TRIP_COUNT: u32 = 60;
/// It leaves room for hedging in the windows of a bare quorum.
const MIN_GROUP_WINDOW: usize = 96;
/// On a slow link, this many attempts run at once at least. Each moves 43 kB out and 107 kB back.
const MIN_ATTEMPT_COUNT: usize = 2;
/// More than the servers' windows hold together.
const MAX_ATTEMPT_COUNT: usize = 1024;
/// While servers are idle, each hedge multiplies a group's attempts by this.
const HEDGE_FACTOR: usize = 3;

/// Submits the groups of one exit.
pub struct Submitter {
    core: Core,
    exit_key: SigningKey,
    gateways: Gateways,
    picker: Mutex<ServerPicker>,
    /// Hedges wait for it like first attempts, so on a full uplink they displace none.
    uplink: LinkWindow,
    reach: ServerReach,
}

/// Room for one group at one server, until it is dropped.
struct Reservation<'a> {
    picker: &'a Mutex<ServerPicker>,
    index: ServerIndex,
    server: Descriptor,
    start: Instant,
    is_saved: bool,
    /// Set once the group is saved. The attempts that began before it were too slow.
    cutoff: &'a OnceLock<Instant>,
}

impl Submitter {
    /// `core` supplies the roster and verifies checkpoints.
    pub fn new(core: Core, exit_key: SigningKey) -> Self {
        let round_trip = core.get_timing().round_trip;
        let picker = Mutex::new(ServerPicker::new(round_trip));
        let uplink = LinkWindow::new(WindowLimits {
            min_size: MIN_ATTEMPT_COUNT,
            initial_size: MAX_ATTEMPT_COUNT,
            max_size: MAX_ATTEMPT_COUNT,
            target_duration: ATTEMPT_TIMEOUT_ROUND_TRIP_COUNT / 2 * round_trip,
        });
        Self {
            core,
            exit_key,
            gateways: Gateways::with_zero_linger(),
            picker,
            uplink,
            reach: ServerReach::default(),
        }
    }

    pub(super) fn get_gateways(&self) -> &Gateways {
        &self.gateways
    }

    pub(super) fn get_reach(&self) -> &ServerReach {
        &self.reach
    }

    /// Forgets what the timeouts during an outage of the servers suggested about the uplink.
    pub(super) fn reset_uplink(&self) {
        self.uplink.reset_size();
    }

    /// Returns how many groups to keep in flight. An eighth of the servers' room is for hedging.
    pub fn get_group_window(&self) -> usize {
        let capacity =
            self.picker.lock().get_capacity(&self.core.get_network().get_config().roster);
        MIN_GROUP_WINDOW.max(capacity - capacity / 8)
    }

    /// Returns the verified receipts of `group`, however long that takes, or `None` once more
    /// servers than can lie have called it expired.
    pub async fn submit_group(&self, group: &RecordGroup) -> Option<Vec<Receipt>> {
        let round_trip = self.core.get_timing().round_trip;
        let mut backoff = Backoff::new(round_trip / 2, 5 * round_trip);
        let cutoff = &OnceLock::new();
        let (mut attempts, mut next_attempt_time) = (FuturesUnordered::new(), Instant::now());
        let (mut asked_keys, mut expiry_witnesses) = (Vec::new(), BTreeSet::new());
        let mut target_count = 1;
        loop {
            let network = self.core.get_network();
            let roster = &network.get_config().roster;
            // One of f + 1 servers is honest, so further attempts would only fill the windows.
            let may_hedge = attempts.len() <= roster.get_fault_limit();
            let wait_for_attempt = async move {
                sleep_until(next_attempt_time).await;
                self.uplink.acquire_permit().await
            };
            tokio::select! {
                Some((key, result)) = attempts.next() => {
                    let error: anyhow::Error = match result {
                        Ok(receipts) => {
                            self.reach.record_saved_group(group.records.len());
                            return Some(receipts);
                        }
                        Err(error) => error,
                    };
                    if !error.is::<Rejection>() {
                        self.reach.record_failed_attempt(key, group.records.len());
                    }
                    tracing::debug!(slot = group.slot, server = %key, "a group failed: {error:#}");
                    if error.downcast_ref() == Some(&Rejection::Expired) {
                        expiry_witnesses.insert(key);
                    }
                    if expiry_witnesses.len() > roster.get_fault_limit() {
                        return None;
                    }
                    let delay = backoff.draw_delay(&mut rand::rng());
                    next_attempt_time = next_attempt_time.min(Instant::now() + delay);
                }
                permit = wait_for_attempt, if may_hedge => {
                    let (start, mut picker) = (Instant::now(), self.picker.lock());
                    let selection = picker.reserve_server(start, roster, &asked_keys, &mut rand::rng());
                    let Some(Selection { index, hedge_delay, is_idle, is_probe }) = selection else {
                        asked_keys.clear();
                        next_attempt_time = start + round_trip;
                        continue;
                    };
                    if attempts.len() >= target_count {
                        target_count = HEDGE_FACTOR * attempts.len();
                    }
                    let is_last = !is_idle || attempts.len() + 1 >= target_count;
                    next_attempt_time = if is_last { start + hedge_delay } else { start };
                    let server = roster.members[usize::from(index)].descriptor.clone();
                    let (key, picker) = (server.identity_key, &self.picker);
                    asked_keys.push(key);
                    let reservation =
                        Reservation { picker, index, server, start, is_saved: false, cutoff };
                    let attempt_timeout = permit.scale_timeout(ATTEMPT_TIMEOUT_ROUND_TRIP_COUNT * round_trip);
                    // A probe's server is probably silent, so it neither fills nor shrinks the window.
                    let permit = (!is_probe).then_some(permit);
                    attempts.push(async move {
                        let result = self.request_receipts(reservation, group, attempt_timeout).await;
                        match (permit, &result) {
                            (None, _) => {}
                            (Some(permit), Ok(_)) => permit.record_success(),
                            (Some(permit), Err(error)) if error.is::<Rejection>() => permit.record_rejection(),
                            (Some(permit), Err(_)) => permit.record_failure(),
                        }
                        (key, result)
                    });
                }
            }
        }
    }

    /// The caller sets the timeout.
    pub(super) async fn call_server(
        &self,
        server: &Descriptor,
        request: &Request,
    ) -> anyhow::Result<Response> {
        self.gateways.call(&server.identity_key, &server.gateway_address, 0, request).await
    }

    async fn request_receipts(
        &self,
        mut reservation: Reservation<'_>,
        group: &RecordGroup,
        attempt_timeout: Duration,
    ) -> anyhow::Result<Vec<Receipt>> {
        let (network, server) = (self.core.get_network(), &reservation.server);
        let submission =
            GroupSubmission::new(&network, group.clone(), &server.identity_key, &self.exit_key);
        let request = Request::SubmitGroup(Box::new(submission));
        let Descriptor { identity_key, gateway_address, .. } = server;
        let call = self.gateways.call_with_timeout(
            identity_key,
            gateway_address,
            &request,
            attempt_timeout,
        );
        let round_trip = self.core.get_timing().round_trip;
        let receipts = match call.await? {
            Response::GroupReceipts(receipts) => receipts,
            Response::Rejected(rejection) => return Err(rejection.into()),
            _ => bail!("the response is of another kind"),
        };
        let operation = self.core.start_operation();
        let checkpoint =
            operation.verify_checkpoint(reservation.index, &receipts.checkpoint).await?;
        let receipts = receipts.verify_under(&self.core.get_network(), checkpoint, group)?;
        reservation.is_saved = reservation.cutoff.set(reservation.start - round_trip).is_ok();
        Ok(receipts)
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let result = match self.cutoff.get() {
            _ if self.is_saved => AttemptResult::Saved { latency: self.start.elapsed() },
            Some(cutoff) if *cutoff <= self.start => AttemptResult::Canceled,
            _ => AttemptResult::Failed,
        };
        self.picker.lock().release_server(Instant::now(), &self.server.identity_key, result);
    }
}
