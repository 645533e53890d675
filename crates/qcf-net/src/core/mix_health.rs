//! Whether each mix answers, and whether each route delivers.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{
    LogId, MixDescriptor, Network, Record, Slot,
    constants::UPLOAD_GRACE_MS,
    envelope::{MixRejection, MixRequest, MixResponse, Role, Ticket},
};
use rand::RngExt;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Core, FreshCheckpoint, MixError, Operation, Outcome, PendingReceipt, UploadError,
    get_collection_interval, pad_preparation_time, solve_work,
};

/// A probe takes every route whose slot ends within this time, and later ones only until each mix
/// has had both roles.
const ALL_ROUTES_DURATION_MS: u64 = 120_000;
/// A probe starts this long before its slot's reservations end at the latest, plus the time for its work.
const RESERVATION_LEAD_MS: u64 = 2000;
/// An upper bound of one Argon2 evaluation on one core.
const EVALUATION_TIME_US: u64 = 1000;
/// A route that takes this many slots beyond the upload grace to answer has lost the probe.
const ANSWER_TIMEOUT_SLOT_COUNT: u64 = 2;

#[derive(Clone, Debug, Serialize)]
pub struct MixHealth {
    pub index: usize,
    /// Chosen by the mix's operator.
    pub name: String,
    pub state: MixState,
    /// Whether a change has removed the mix, which still holds answers.
    pub is_draining: bool,
    pub latency_ms: Option<u64>,
    /// Why the mix is not active.
    pub cause: Option<String>,
}

/// Each is the mix's own claim. Only [`Core::probe_routes`] shows that it delivers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum MixState {
    Active,
    /// It has no recent checkpoint.
    Stale,
    /// Its disk is nearly full.
    Full,
    Unreachable,
    Invalid,
}

/// The result of [`Core::probe_routes`].
#[derive(Clone, Debug, Serialize)]
pub struct RouteReport {
    pub probes: Vec<RouteProbe>,
    /// The indexes of the mixes that lost every accepted probe in one of their roles.
    pub suspects: Vec<usize>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RouteProbe {
    pub slot: u64,
    /// Indexes as in [`MixHealth`].
    pub entry: usize,
    pub exit: usize,
    pub outcome: ProbeOutcome,
    /// Why the probe was not saved.
    pub cause: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ProbeOutcome {
    /// Its receipt verifies.
    Saved,
    /// The route made no offer, so a sender would have taken the next slot.
    Refused,
    /// The route made an offer, and returned no receipt.
    Lost,
}

impl Operation {
    /// Asks every mix of the latest configuration for its state.
    pub async fn check_mixes(&self, probe_timeout: Duration) -> Vec<MixHealth> {
        let network = self.get_network();
        let listed_count = network.get_config().parameters.mixes.len();
        let check_mix = |(index, mix): (usize, MixDescriptor)| async move {
            let (start, get_timeout) = (Instant::now(), || probe_timeout + self.get_link_margin());
            let error =
                match self.call_mix(&mix.identity_key, MixRequest::Status, get_timeout).await {
                    Ok(MixResponse::Done) => None,
                    Ok(_) => Some(MixError::UNEXPECTED_RESPONSE),
                    Err(error) => Some(error),
                };
            let state = match error {
                None => MixState::Active,
                Some(MixError::Rejected(MixRejection::NoCheckpoint)) => MixState::Stale,
                Some(MixError::Rejected(MixRejection::DiskFull)) => MixState::Full,
                Some(MixError::Invalid(_)) => MixState::Invalid,
                Some(_) => MixState::Unreachable,
            };
            MixHealth {
                index,
                name: mix.name,
                state,
                is_draining: index >= listed_count,
                latency_ms: error.is_none().then(|| start.elapsed().as_millis() as u64),
                cause: error.map(|error| error.to_string()),
            }
        };
        join_all(network.get_mixes().iter().cloned().enumerate().map(check_mix)).await
    }
}

impl Core {
    /// Sends a record that nobody can decrypt through each of `slots`, as a sender does and at a
    /// random time of the slot, and waits for the receipts.
    pub async fn probe_routes(&self, checkpoint: &FreshCheckpoint, slots: &[Slot]) -> RouteReport {
        let mixes = checkpoint.get_network().get_mixes();
        let probe_slot = |slot: Slot| async move {
            let [entry, exit] = [slot.entry, slot.exit].map(|key| {
                mixes
                    .iter()
                    .position(|mix| mix.identity_key == key)
                    .expect("a route has known mixes")
            });
            let (outcome, cause) = match self.run_probe(checkpoint, &slot).await {
                Ok(()) => (ProbeOutcome::Saved, None),
                Err((outcome, error)) => (outcome, Some(error.to_string())),
            };
            RouteProbe { slot: slot.number, entry, exit, outcome, cause }
        };
        let probes = join_all(slots.iter().copied().map(probe_slot)).await;
        let suspects = (0..mixes.len()).filter(|&index| is_suspect(&probes, index)).collect();
        RouteReport { probes, suspects }
    }

    /// Returns the outcome and its cause unless the probe is saved.
    async fn run_probe(
        &self,
        checkpoint: &FreshCheckpoint,
        slot: &Slot,
    ) -> Result<(), (ProbeOutcome, String)> {
        let start_ms = rand::random_range(slot.start_ms..slot.end_ms) - get_lead_ms(slot);
        sleep_until(checkpoint.to_instant(start_ms)).await;
        let pending = self.upload_probe(checkpoint, slot).await.map_err(|error| {
            let outcome = if error.was_sent { ProbeOutcome::Lost } else { ProbeOutcome::Refused };
            (outcome, error.cause.to_string())
        })?;
        let timeout_ms =
            ANSWER_TIMEOUT_SLOT_COUNT * (slot.end_ms - slot.start_ms) + UPLOAD_GRACE_MS;
        sleep_until(checkpoint.to_instant(pending.due_ms)).await;
        let cause = loop {
            let time_ms = checkpoint.estimate_time_ms();
            match self.collect_receipt(&pending, time_ms).await.0 {
                Outcome::Saved(_) => return Ok(()),
                Outcome::Unknown(_) if time_ms < slot.end_ms + timeout_ms => {
                    sleep(get_collection_interval(slot.start_ms..slot.end_ms, time_ms)).await;
                }
                Outcome::Unknown(cause) => break cause.to_string(),
                _ => break "the entry took the envelope, and returned no valid receipt".into(),
            }
        };
        Err((ProbeOutcome::Lost, cause))
    }

    async fn upload_probe(
        &self,
        checkpoint: &FreshCheckpoint,
        slot: &Slot,
    ) -> Result<PendingReceipt, UploadError> {
        let (operation, ticket) = (self.start_operation(), Ticket::generate(&mut rand::rng()));
        let offer = operation.request_offer(slot).await;
        let offer = offer.map_err(|cause| UploadError { was_sent: false, cause })?;
        let offer_time = Instant::now();
        let work = solve_work(offer.compute_challenge(&ticket), slot.record_difficulty).await;
        let work = work.expect("a valid difficulty has a solution");
        let (envelope, pending) = {
            let rng = &mut rand::rng();
            let log =
                LogId { period: slot.period, mailbox: rng.random_range(0..slot.mailbox_count) };
            let record =
                Record::create_cover(&Ephemeral::generate(rng).get_point(), slot.expiry_s, rng);
            let (envelope, key) = offer.seal(&ticket, work, log, &record, rng);
            (envelope, PendingReceipt::new(*slot, ticket, key, rng))
        };
        // An entry could otherwise recognize a probe by this time, and drop all other envelopes.
        pad_preparation_time(offer_time, checkpoint.to_instant(slot.get_reservation_deadline_ms()))
            .await;
        let reservation = operation.request_reservation(slot, &ticket, work).await;
        reservation.map_err(|cause| UploadError { was_sent: false, cause })?;
        let deadline = checkpoint.to_instant(slot.get_upload_deadline_ms());
        operation.upload_envelope(&envelope, deadline).await.map(|()| pending)
    }
}

/// Returns the slots after agreed time `time_ms` that [`Core::probe_routes`] should take, each with
/// another route. It is empty if the network has no mix.
pub fn list_probe_slots(network: &Network, time_ms: u64) -> Vec<Slot> {
    let mixes = &network.get_config().parameters.mixes;
    let route_count = (mixes.len() * mixes.len().saturating_sub(1)).max(1);
    let first = network.get_slot_at(time_ms).ok();
    let candidates = std::iter::successors(first, |slot| network.get_slot(slot.number + 1).ok())
        .filter(|slot| slot.start_ms >= time_ms + get_lead_ms(slot))
        .take(route_count);
    let mut slots = Vec::<Slot>::new();
    for slot in candidates {
        let count_mixes = |role: Role| {
            BTreeSet::from_iter(slots.iter().map(|slot| role.get_identity_key(slot))).len()
        };
        let has_all_roles = count_mixes(Role::Entry).min(count_mixes(Role::Exit)) >= mixes.len();
        if has_all_roles && slot.end_ms > time_ms + ALL_ROUTES_DURATION_MS {
            break;
        }
        slots.push(slot);
    }
    slots
}

fn get_lead_ms(slot: &Slot) -> u64 {
    (slot.end_ms - slot.get_reservation_deadline_ms())
        + RESERVATION_LEAD_MS
        + u64::from(slot.record_difficulty) * EVALUATION_TIME_US / 1000
}

fn is_suspect(probes: &[RouteProbe], index: usize) -> bool {
    let has_lost_all = |get_index: fn(&RouteProbe) -> usize| {
        let has_outcome = |outcome| {
            probes.iter().any(|probe| get_index(probe) == index && probe.outcome == outcome)
        };
        has_outcome(ProbeOutcome::Lost) && !has_outcome(ProbeOutcome::Saved)
    };
    has_lost_all(|probe| probe.entry) || has_lost_all(|probe| probe.exit)
}
