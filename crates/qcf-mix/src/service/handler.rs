//! Answers the requests of clients and of entries.

use std::{
    collections::{BTreeMap, HashMap},
    num::NonZero,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use qcf_channel::gateway::Handler;
use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{
    Rejection, Request, Response, Slot,
    envelope::{
        EntryCredential, Envelope, InnerEnvelope, MixRejection, MixRequest, MixResponse, Offer,
        Part, SignedSlotKey,
    },
};
use tokio::{sync::Semaphore, time::timeout};

use super::{Service, coalescer::Coalescer, lane::Lane};
use crate::{
    AgreedTime, Error, Result,
    cover::get_batch_limit,
    error::require,
    space::{self, compute_room},
};

/// How long a request for answers is held while the slot has none.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(5);
/// Further clients are told at once that the slot is pending. A relay holds 2,048 requests for one
/// mix, and must have room for uploads.
const MAX_WAITING_CLIENT_COUNT: usize = 1536;
/// The requests of one [`Lane`] that may wait for a thread.
const MAX_QUEUE_LENGTH: usize = 4096;
/// For each core, about 100 ms. A refused reservation only leads to a later slot, so an entry sheds
/// load there and keeps its cores for the uploads.
const RESERVATION_QUEUE_LENGTH: usize = 256;
const READING_THREAD_COUNT: usize = 16;
/// For the keys and the answers that one entry asks for.
const ENTRY_THREAD_COUNT: usize = 8;
/// A client waits for an offer for 30.
const KEY_TIMEOUT_ROUND_TRIP_COUNT: u32 = 20;

/// The key of an exit, and the room that it keeps for the slot.
type ExitConfirmation = (SignedSlotKey, usize);

/// Bounds what the requests of clients and of entries take.
pub(super) struct ClientLimits {
    reservations: Lane,
    uploads: Lane,
    /// Uploads that wait for the disk together share one sync. It yields whether that succeeded.
    syncs: Arc<Coalescer<bool>>,
    new_slots: Lane,
    reading: Lane,
    /// By the entry's identity key, so that a lying entry delays no other.
    entries: Mutex<HashMap<PublicKey, Lane>>,
    waiting_clients: Semaphore,
    /// By the slot's end.
    exit_keys: Mutex<BTreeMap<u64, Arc<Coalescer<Option<ExitConfirmation>>>>>,
}

impl Default for ClientLimits {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            reservations: Lane::new(core_count, core_count * RESERVATION_QUEUE_LENGTH),
            uploads: Lane::new(core_count, MAX_QUEUE_LENGTH),
            syncs: Arc::default(),
            new_slots: Lane::new(1, MAX_QUEUE_LENGTH),
            reading: Lane::new(READING_THREAD_COUNT, MAX_QUEUE_LENGTH),
            entries: Mutex::default(),
            waiting_clients: Semaphore::new(MAX_WAITING_CLIENT_COUNT),
            exit_keys: Mutex::default(),
        }
    }
}

#[async_trait]
impl Handler for Service {
    async fn handle(&self, request: Request) -> Response {
        match request {
            Request::Mix(request) => Response::Mix(self.answer_request(*request).await),
            _ => Response::Rejected(Rejection::Invalid),
        }
    }
}

impl Service {
    /// Boxed, because a lone mix calls itself.
    pub(super) fn answer_request(&self, request: MixRequest) -> BoxFuture<'_, MixResponse> {
        let to_response = |error| match error {
            Error::Rejected(rejection) => MixResponse::Rejected(rejection),
            Error::Storage(_) => MixResponse::Rejected(MixRejection::Overloaded),
        };
        self.dispatch_request(request).map(move |result| result.unwrap_or_else(to_response)).boxed()
    }

    /// Returns the offer of slot `number`, after its exit has confirmed its key.
    pub(super) async fn open_slot(&self, number: u64) -> Result<Offer> {
        self.require_responsive_disk()?;
        self.wait_for_recent_checkpoint().await?;
        let time = self.get_time().await?;
        let slot = self.entry.check_offer(&time, number)?;
        self.require_open_link(&slot)?;
        let (room, current_room) = self.entry.get_room(&slot);
        self.require_space(room.saturating_sub(current_room))?;
        let confirmation = self.fetch_exit_key(&time, &slot).await;
        let (key, room) = confirmation.ok_or(MixRejection::ExitUnavailable)?;
        let time = self.get_time().await?;
        // The offer of an open slot does not wait for the syncs of a new one.
        let is_new = !self.entry.is_unanswered(number);
        let lane = if is_new { &self.limits.new_slots } else { &self.limits.reading };
        self.run_in_lane(lane, move |service| {
            let offer = service.entry.open_slot(&time, number, key, &mut rand::rng())?;
            if is_new {
                service.new_slot.notify_one();
            }
            service.entry.raise_room(number, room).map(|()| offer)
        })
        .await
    }

    async fn dispatch_request(&self, request: MixRequest) -> Result<MixResponse> {
        Ok(match request {
            MixRequest::Status => {
                self.require_responsive_disk()?;
                let time = self.get_time().await?;
                time.require_recent_checkpoint()?;
                self.require_reachable_gateways()?;
                self.require_space_for_new_slot(&time).map(|()| MixResponse::Done)?
            }
            MixRequest::Offer { slot } => {
                let offer = self.open_slot(slot).await;
                let offer = offer.inspect_err(|_| self.counters.refused_offers_total.add(1))?;
                MixResponse::Offer(offer)
            }
            // A full queue must not make a sender abandon her reservation.
            MixRequest::Reserve(reservation) if self.entry.has_reservation(&reservation) => {
                MixResponse::Done
            }
            MixRequest::Reserve(reservation) => {
                self.require_responsive_disk()?;
                let time = self.get_time().await?;
                if let Ok(slot) = time.network.get_slot(reservation.slot) {
                    self.require_open_link(&slot)?;
                }
                if self.entry.is_short_of_room(reservation.slot) {
                    // If this fails, the remaining room decides.
                    let _ = self.open_slot(reservation.slot).await;
                }
                let add = move |service: &Self| service.entry.add_reservation(&time, &reservation);
                let result = self.run_in_lane(&self.limits.reservations, add).await;
                result.inspect_err(|_| self.counters.refused_reservations_total.add(1))?;
                MixResponse::Done
            }
            MixRequest::Upload(envelope) => {
                let result = self.accept_envelope(envelope).await;
                result.inspect_err(|_| self.counters.refused_envelopes_total.add(1))?;
                MixResponse::Done
            }
            MixRequest::Collect { slot, ticket } => {
                if let Ok(_permit) = self.limits.waiting_clients.try_acquire() {
                    self.wait_for_answers(|| self.entry.is_awaiting_answers(slot)).await;
                }
                require(!self.entry.is_awaiting_answers(slot), MixRejection::Pending)?;
                // Answers are served during an outage of the servers too.
                let collect = move |service: &Self| service.entry.collect_answer(slot, &ticket);
                let (epoch, answer) = self.run_in_lane(&self.limits.reading, collect).await?;
                MixResponse::Answer { epoch, answer: Box::new(answer) }
            }
            MixRequest::ExitKey { credential, room } => {
                self.require_responsive_disk()?;
                self.wait_for_recent_checkpoint().await?;
                self.require_reachable_gateways()?;
                let (time, lane) = self.authenticate(&credential).await?;
                let issue = move |service: &Self| {
                    let slot = time.network.get_slot(credential.slot)?;
                    let room = get_batch_limit(&slot).min(room as usize);
                    service
                        .require_space(room.saturating_sub(service.exit.get_room(slot.number)))?;
                    let key = service.exit.issue_key(&time, &credential, &mut rand::rng())?;
                    service.exit.raise_room(slot.number, room);
                    Ok(key)
                };
                MixResponse::ExitKey(self.run_in_lane(&lane, issue).await?)
            }
            MixRequest::Batch { part, has_late_batch } => {
                self.accept_part(part, has_late_batch).await.map(|()| MixResponse::Done)?
            }
            MixRequest::Answers { credential, index } => {
                let (time, lane) = self.authenticate(&credential).await?;
                self.wait_for_answers(|| self.exit.is_awaiting_receipts(credential.slot)).await;
                let read =
                    move |service: &Self| service.exit.read_answers(&time, &credential, index);
                let (epoch, part) = self.run_in_lane(&lane, read).await?;
                MixResponse::Answers { epoch, part }
            }
            MixRequest::Finish(credential) => {
                let (time, lane) = self.authenticate(&credential).await?;
                self.wait_for_answers(|| self.exit.is_releasing(credential.slot)).await;
                let remove = move |service: &Self| service.exit.remove_answers(&time, &credential);
                self.run_in_lane(&lane, remove).await?;
                MixResponse::Done
            }
        })
    }

    fn require_responsive_disk(&self) -> Result<()> {
        require(!self.stall_detector.is_stalled(), MixRejection::Overloaded)
    }

    fn require_reachable_gateways(&self) -> Result<()> {
        require(!self.submitter.get_reach().is_blocked(), MixRejection::NoGateway)
    }

    /// Fails unless the disk holds the room of both roles and `added_room`, and has space to spare.
    fn require_space(&self, added_room: usize) -> Result<()> {
        let room = self.entry.sum_room() + self.exit.sum_room() + added_room;
        space::require_spare_space(self.entry.get_available_size()?, room)
    }

    pub(super) fn require_space_for_new_slot(&self, time: &AgreedTime) -> Result<()> {
        let slot = time.network.get_slot_at(time.now_ms);
        self.require_space(slot.map_or(space::HEADROOM, |slot| compute_room(&slot, 0)))
    }

    /// A sender has a fresh checkpoint, so after an outage this mix is about to get one too. A refusal
    /// would make her back off.
    async fn wait_for_recent_checkpoint(&self) -> Result<()> {
        let wait = timeout(self.get_key_timeout() / 2, self.clock.wait_for_recent_checkpoint());
        Ok(wait.await.map_err(|_| MixRejection::NoCheckpoint)?)
    }

    /// A request that arrives just after the start waits for the first checkpoint.
    async fn get_time(&self) -> Result<AgreedTime> {
        let time = timeout(self.get_key_timeout(), self.clock.wait_for_time()).await;
        Ok(time.map_err(|_| MixRejection::NoCheckpoint)?)
    }

    /// Returns the time, and the lane of the entry that signed `credential`.
    async fn authenticate(&self, credential: &EntryCredential) -> Result<(AgreedTime, Lane)> {
        let time = self.get_time().await?;
        let entry = self.exit.authenticate(&time, credential)?.entry;
        let create_lane = || Lane::new(ENTRY_THREAD_COUNT, MAX_QUEUE_LENGTH);
        Ok((time, self.limits.entries.lock().entry(entry).or_insert_with(create_lane).clone()))
    }

    fn get_key_timeout(&self) -> Duration {
        KEY_TIMEOUT_ROUND_TRIP_COUNT * self.core.get_timing().round_trip
    }

    /// Returns the result of a call that began after this function did.
    async fn fetch_exit_key(&self, time: &AgreedTime, slot: &Slot) -> Option<ExitConfirmation> {
        let calls = {
            let mut exit_keys = self.limits.exit_keys.lock();
            *exit_keys = exit_keys.split_off(&time.now_ms);
            exit_keys.entry(slot.end_ms).or_default().clone()
        };
        let (service, network, slot) = (self.clone(), time.network.clone(), *slot);
        let call = async move {
            let credential = EntryCredential::sign(&network, &slot, &service.identity_key);
            let (room, _) = service.entry.get_room(&slot);
            let request = MixRequest::ExitKey { credential, room: room as u32 };
            match Box::pin(service.call_exit(&slot, None, request)).await {
                Ok(MixResponse::ExitKey(key)) => Some((key, room)),
                _ => None,
            }
        };
        timeout(self.get_key_timeout(), calls.join_call(call)).await.ok().flatten()
    }

    async fn accept_envelope(&self, envelope: Box<Envelope>) -> Result<()> {
        let append = move |service: &Self| {
            let is_new = service.entry.append_envelope(&envelope)?;
            service.counters.envelopes_total.add(is_new.into());
            Ok(())
        };
        self.run_in_lane(&self.limits.uploads, append).await?;
        // The sender repeats her upload, and each repeat would block a further thread.
        self.require_responsive_disk()?;
        let service = self.clone();
        let sync_envelopes = |service: &Self| {
            let _guard = service.stall_detector.track_step();
            service.entry.sync_envelopes()
        };
        let sync = async move { service.run_step(sync_envelopes).await.is_ok() };
        require(self.limits.syncs.join_call(sync).await, MixRejection::Overloaded)
    }

    async fn accept_part(&self, part: Part<InnerEnvelope>, has_late_batch: bool) -> Result<()> {
        let time = self.get_time().await?;
        if let Some(mut batch) = self.exit.add_part(&time, part)? {
            batch.has_late_batch = has_late_batch;
            self.start_step(move |service| {
                let slot = batch.slot;
                service.log_stage(&slot, "batch_received");
                service.exit.fix_release(&time.network, batch, &mut rand::rng())?;
                service.log_stage(&slot, "release_written");
                service.new_release.notify_one();
                Ok(())
            });
        }
        Ok(())
    }

    /// Returns once `is_pending` is false, or after [`MAX_WAIT`].
    async fn wait_for_answers(&self, is_pending: impl Fn() -> bool) {
        let wait = async {
            loop {
                let notified = pin!(self.new_answers.notified());
                if !is_pending() {
                    return;
                }
                notified.await;
            }
        };
        let _ = timeout(MAX_WAIT, wait).await;
    }

    async fn run_in_lane<T: Send + 'static>(
        &self,
        lane: &Lane,
        step: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let service = self.clone();
        let job = move || {
            let _guard = service.stall_detector.track_step();
            service.watch_storage(step)
        };
        lane.run_job(job).await?
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::{Digest, work::Work};
    use qcf_protocol::{
        envelope::Reservation,
        testing::{TestNetwork, create_mix_key},
    };
    use tokio::{sync::oneshot, time::advance};

    use super::*;
    use crate::{Mix, MixConfig, service::stall::STALL_TIMEOUT};

    /// Returns mix 2, the exit of slot 1, whose entry is mix 1, and of slot 4, whose entry is mix 0.
    fn open_service() -> (Service, AgreedTime, tempfile::TempDir) {
        let (test, directory) = (TestNetwork::with_mixes(4, 0, 4, 1), tempfile::tempdir().unwrap());
        let (network, now_ms) = (Arc::new(test.network.clone()), test.time_ms);
        let example = toml::from_str(include_str!("../../../../packaging/mix.example.toml"));
        let config = MixConfig { data_directory: directory.path().into(), ..example.unwrap() };
        let service = Mix::open(config, create_mix_key(2), test.network).unwrap().service;
        (service, AgreedTime { network, checkpoint_ms: now_ms, now_ms }, directory)
    }

    #[tokio::test]
    async fn request_for_a_key_waits_for_the_first_checkpoint_after_an_outage() {
        let (service, time, _directory) = open_service();
        service.clock.set_time(AgreedTime { checkpoint_ms: time.now_ms - 60_000, ..time.clone() });
        let slot = time.network.get_slot(97).unwrap();
        let credential = EntryCredential::sign(&time.network, &slot, &create_mix_key(1));
        let mut request = service.answer_request(MixRequest::ExitKey { credential, room: 0 });
        assert_eq!((&mut request).now_or_never(), None);
        service.clock.set_time(time);
        assert!(matches!(request.await, MixResponse::ExitKey(_)));
    }

    #[tokio::test(start_paused = true)]
    async fn mix_takes_no_new_work_and_is_not_active_while_a_step_is_blocked() {
        let (service, time, _directory) = open_service();
        service.clock.set_time(time.clone());
        let ((start_sender, start), (unblock_sender, unblock)) =
            (oneshot::channel(), oneshot::channel::<()>());
        let block = |_: &Service| Ok((start_sender.send(()), unblock.blocking_recv()));
        let mut step = service.run_in_lane(&service.limits.new_slots, block).boxed();
        assert!(step.as_mut().now_or_never().is_none());
        start.await.unwrap();
        assert_eq!(service.get_status()["state"], "active");

        advance(STALL_TIMEOUT).await;
        assert_eq!(service.get_status()["state"], "stalled");
        let slot = time.network.get_slot(97).unwrap();
        let credential = EntryCredential::sign(&time.network, &slot, &create_mix_key(1));
        let key_request = MixRequest::ExitKey { credential, room: 0 };
        let reservation =
            Reservation { slot: 98, ticket_hash: Digest([0; 32]), work: Work([0, 1, 2, 3]) };
        for request in [
            MixRequest::Status,
            MixRequest::Offer { slot: 98 },
            MixRequest::Reserve(reservation),
            key_request.clone(),
        ] {
            let response = service.answer_request(request).await;
            assert_eq!(response, MixResponse::Rejected(MixRejection::Overloaded));
        }

        drop(unblock_sender);
        assert!(step.await.is_ok());
        assert_eq!(service.get_status()["state"], "active");
        assert!(matches!(service.answer_request(key_request).await, MixResponse::ExitKey(_)));
    }

    #[test]
    fn requests_of_one_entry_fill_only_its_own_queue() {
        let (service, AgreedTime { network, now_ms, .. }, _directory) = open_service();
        let [flooding, honest] = [(1, 1), (4, 0)].map(|(number, entry_index)| {
            let slot = network.get_slot(number).unwrap();
            EntryCredential::sign(&network, &slot, &create_mix_key(entry_index))
        });
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).enable_time().build().unwrap();
        let _context = runtime.enter();
        service.clock.set_time(AgreedTime { network, checkpoint_ms: now_ms, now_ms });
        let (_unblock_sender, unblock_receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || unblock_receiver.recv());

        let mut requests = Vec::new();
        let mut start_request = |credential| {
            let request = MixRequest::Answers { credential, index: 0 };
            requests.push(service.answer_request(request));
            requests.last_mut().unwrap().now_or_never()
        };
        (0..MAX_QUEUE_LENGTH).for_each(|_| assert_eq!(start_request(flooding), None));
        assert_eq!(start_request(flooding), Some(MixResponse::Rejected(MixRejection::Overloaded)));
        assert_eq!(start_request(honest), None);
    }
}
