//! The entry: offers a slot, stores its envelopes, fixes their batch, and keeps the answers.
//!
//! | Stage of a slot | Files |
//! |---|---|
//! | Open | `offer-N`, `envelopes-N` |
//! | Batched | `batch-N` |
//! | Answered | `answers-N`, unless the slot had only cover |
//!
//! The file of a stage is durable before those of the stage before are erased, and it supersedes
//! them, even if it is damaged. So no envelope is batched again with other cover.
//!
//! A short slot ends before its upload deadline. If a reservation is unused by then, its late batch
//! takes the remaining uploads, and has the same stages under a number of its own.

mod answers;
mod batch;
mod open_slot;

use std::{collections::BTreeMap, path::Path, sync::Arc};

use parking_lot::Mutex;
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{
    Network, Slot,
    envelope::{
        Envelope, MixRejection, Offer, Reservation, Role, SealedAnswer, SignedSlotKey, SlotSecret,
        Ticket, VerifiedOffer,
    },
    slot::LATE_BATCH_FLAG,
};
use rand::CryptoRng;

pub use self::batch::{AnswerDownload, Batch};
use self::{answers::AnswerStore, batch::BatchItem, open_slot::OpenSlot};
use crate::{
    cover::{allows_late_batch, get_envelope_limit},
    error::{Error, Result, require},
    files::{ANSWERS, SlotFiles},
    space::compute_room,
    time::AgreedTime,
};

const OFFER: &str = "offer-";
const ENVELOPES: &str = "envelopes-";
const BATCH: &str = "batch-";

/// Any number of threads may serve clients. One caller at a time takes a slot from
/// [`Self::fix_batch`] on.
pub struct Entry {
    identity_key: SigningKey,
    files: SlotFiles,
    /// The slots that are not answered, by number. It is never locked during I/O.
    slots: Mutex<BTreeMap<u64, (Slot, Stage)>>,
    /// The latest end of a slot that was closed. It is locked while a slot or a late batch is opened.
    closed_end_ms: Mutex<u64>,
    answers: AnswerStore,
}

#[derive(Clone)]
enum Stage {
    Open(Arc<OpenSlot>),
    Batched { envelope_count: usize },
}

impl Entry {
    /// Recovers the slots in `directory`. `network` knows every epoch that an earlier caller knew.
    pub fn open(directory: &Path, network: &Network, identity_key: SigningKey) -> Result<Self> {
        let (files, numbers) = SlotFiles::open(directory, &[OFFER, ENVELOPES, BATCH, ANSWERS])?;
        let (slots, closed_end_ms, answers) = Default::default();
        let entry = Self { identity_key, files, slots, closed_end_ms, answers };
        for number in numbers {
            let slot = network.get_batch_slot(number)?;
            if let Some(stage) = entry.recover_slot(network, &slot)? {
                entry.slots.lock().insert(number, (slot, stage));
            }
        }
        Ok(entry)
    }

    /// Returns the slot `number` if this mix may offer it. The caller then asks its exit for a key.
    pub fn check_offer(&self, time: &AgreedTime, number: u64) -> Result<Slot> {
        let slot = time.network.get_slot(number)?;
        require(slot.entry == self.identity_key.get_public_key(), MixRejection::UnknownSlot)?;
        time.require_offerable(&slot)?;
        match self.get_open_slot(number) {
            Ok(open_slot) => open_slot.require_room()?,
            Err(_) => require(get_envelope_limit(&slot) > 0, MixRejection::SlotFull)?,
        }
        Ok(slot)
    }

    /// Opens the slot unless it is open, and returns its offer. `exit_key` is what the exit has just
    /// sent: an exit that changes its key, as after the loss of its disk, ends the slot's offers.
    pub fn open_slot(
        &self,
        time: &AgreedTime,
        number: u64,
        exit_key: SignedSlotKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Offer> {
        let slot = self.check_offer(time, number)?;
        if !self.is_unanswered(number) {
            self.create_slot(&time.network, &slot, exit_key, rng)?;
        }
        let offer = *self.get_open_slot(number)?.offer.get_offer();
        require(offer.exit_key.key == exit_key.key, MixRejection::ExitUnavailable).map(|()| offer)
    }

    pub fn has_reservation(&self, reservation: &Reservation) -> bool {
        let open_slot = self.find_open_batch(reservation.slot);
        open_slot.is_ok_and(|open_slot| open_slot.is_reserved(&reservation.ticket_hash))
    }

    /// Verifies the work of a `reservation` that arrived at `time`, so that its slot keeps room for the
    /// envelope: under 1 ms of CPU time, and no I/O.
    pub fn add_reservation(&self, time: &AgreedTime, reservation: &Reservation) -> Result<()> {
        let Reservation { slot, ticket_hash, work } = reservation;
        let open_slot = self.find_open_batch(*slot)?;
        if open_slot.is_reserved(ticket_hash) {
            return Ok(());
        }
        let deadline_ms = open_slot.offer.get_slot().get_reservation_deadline_ms();
        require(time.now_ms < deadline_ms, MixRejection::Closed)?;
        require(open_slot.offer.verify_work(ticket_hash, work), MixRejection::Invalid)?;
        open_slot.add_reservation(*ticket_hash)
    }

    /// Removes the outer layer and, unless the ticket is reserved, verifies the work. Returns whether
    /// the envelope is new. It may be acknowledged after [`Self::sync_envelopes`].
    pub fn append_envelope(&self, envelope: &Envelope) -> Result<bool> {
        let open_slot = self.find_open_batch(envelope.slot)?;
        let is_reserved = |ticket_hash: &_| open_slot.is_reserved(ticket_hash);
        let envelope =
            open_slot.offer.open_reserved_envelope(&open_slot.key, envelope, is_reserved)?;
        match open_slot.append(&envelope) {
            Err(Error::Rejected(MixRejection::Closed)) => {
                // `close_slot` may still be opening the late batch.
                drop(self.closed_end_ms.lock());
                self.get_open_slot(open_slot.offer.get_slot().to_late_batch().number)?
                    .append(&envelope)
            }
            result => result,
        }
    }

    /// Makes every appended envelope durable. Those of a slot that is no longer open are in its batch.
    pub fn sync_envelopes(&self) -> Result<()> {
        let slots = self.list_unanswered_slots().into_iter();
        let mut open_slots = slots.filter_map(|slot| self.get_open_slot(slot.number).ok());
        open_slots.try_for_each(|open_slot| open_slot.sync())
    }

    /// Returns the open and the batched slots, oldest first.
    pub fn list_unanswered_slots(&self) -> Vec<Slot> {
        self.slots.lock().values().map(|(slot, _)| *slot).collect()
    }

    pub fn is_unanswered(&self, number: u64) -> bool {
        self.slots.lock().contains_key(&number)
    }

    /// Returns whether `slot` has ended and, unless a late batch can follow, waits for no envelope. Once
    /// it has ended, this also refuses the reservations that are still being verified.
    pub fn poll_batch_due(&self, time: &AgreedTime, slot: &Slot) -> bool {
        let is_waiting = || self.get_open_slot(slot.number).is_ok_and(|it| it.close_reservations());
        time.now_ms >= slot.end_ms
            && (!is_waiting()
                || (!slot.is_late_batch() && allows_late_batch(slot))
                || time.now_ms >= slot.get_upload_deadline_ms())
    }

    /// Closes `slot`, adds the cover, and writes the batch. A later call, also after a restart,
    /// returns the same batch. A late batch without an envelope is [`MixRejection::Closed`].
    pub fn fix_batch(
        &self,
        time: &AgreedTime,
        slot: &Slot,
        rng: &mut impl CryptoRng,
    ) -> Result<Batch> {
        require(time.now_ms >= slot.end_ms, MixRejection::Pending)?;
        let Ok(open_slot) = self.get_open_slot(slot.number) else {
            let items = self.files.read(BATCH, slot.number)?.ok_or(MixRejection::Absent)?;
            return Ok(Batch { slot: *slot, items, is_recovered: true });
        };
        self.close_slot(time, &open_slot)?;
        require(!slot.is_late_batch() || open_slot.count_envelopes() > 0, MixRejection::Closed)?;
        let batch = Batch::build(&open_slot.offer, open_slot.read_envelopes()?, rng);
        self.files.write(BATCH, slot.number, &batch.items)?;
        let stage = Stage::Batched { envelope_count: batch.count_envelopes() };
        self.slots.lock().insert(slot.number, (*slot, stage));
        self.files.erase(&[OFFER, ENVELOPES], slot.number)?;
        Ok(batch)
    }

    pub fn start_download(&self, batch: &Batch) -> Result<AnswerDownload> {
        Ok(AnswerDownload::new(batch, self.files.start_answers(batch.slot.number)?))
    }

    /// Serves the answers of a complete `download`, all at once. If a crash loses them, the exit
    /// still has them.
    pub fn publish_answers(&self, download: &AnswerDownload) {
        if !download.answers.ticket_hashes.is_empty() {
            self.answers.add_slot(&download.slot, Some(download.answers.clone()));
        }
    }

    /// Makes the published answers of `download` durable, and erases the batch.
    pub fn finish_download(&self, download: &AnswerDownload) -> Result<()> {
        let AnswerDownload { slot, answers, .. } = download;
        if !answers.ticket_hashes.is_empty() {
            self.files.commit_answers(slot.number, &answers.table, &answers.get_epoch())?;
            self.answers.mark_durable(slot.number);
        }
        self.erase_slot(slot.number)
    }

    /// Erases everything of slot `number` but its committed answers.
    pub fn erase_slot(&self, number: u64) -> Result<()> {
        self.slots.lock().remove(&number);
        self.files.discard_answers(number)?;
        self.files.erase(&[OFFER, ENVELOPES], number)?;
        Ok(self.files.erase(&[BATCH], number)?)
    }

    pub fn is_awaiting_answers(&self, number: u64) -> bool {
        self.is_unanswered(number) && !self.answers.has_slot(number)
    }

    /// Returns the latest epoch of the slot's receipts, and the answer for `ticket`.
    pub fn collect_answer(&self, number: u64, ticket: &Ticket) -> Result<(u64, SealedAnswer)> {
        let mut rejection = MixRejection::Absent;
        for number in [number, number | LATE_BATCH_FLAG] {
            require(!self.is_awaiting_answers(number), MixRejection::Pending)?;
            match self.answers.collect(&self.files, number, ticket.compute_hash()) {
                Ok(Some(answer)) => return Ok(answer),
                Ok(None) => {}
                Err(Error::Rejected(cause)) => rejection = cause,
                Err(error) => return Err(error),
            }
        }
        Err(rejection.into())
    }

    /// Returns whether the exit has erased `slot`, so that its answers can no longer come.
    pub fn is_expired(time: &AgreedTime, slot: &Slot) -> bool {
        time.now_ms >= time.get_erasure_time_ms(slot)
    }

    pub fn erase_expired_answers(&self, time: &AgreedTime) -> Result<()> {
        self.answers.erase_expired(&self.files, time.now_ms)
    }

    /// Counts the envelopes of the unanswered slots.
    pub fn count_envelopes(&self) -> usize {
        let count_stage = |(_, stage): &(Slot, Stage)| match stage {
            Stage::Open(open_slot) => open_slot.count_envelopes(),
            Stage::Batched { envelope_count } => *envelope_count,
        };
        self.slots.lock().values().map(count_stage).sum()
    }

    pub fn count_answered_slots(&self) -> usize {
        self.answers.count_slots()
    }

    /// Returns the room that `slot` should have next, and the room that it has.
    pub(crate) fn get_room(&self, slot: &Slot) -> (usize, usize) {
        match self.get_open_slot(slot.number) {
            Ok(open_slot) => (compute_room(slot, open_slot.count_tickets()), open_slot.get_room()),
            Err(_) => (compute_room(slot, 0), 0),
        }
    }

    /// Notes that both mixes keep `room` for slot `number`.
    pub(crate) fn raise_room(&self, number: u64, room: usize) -> Result<()> {
        self.get_open_slot(number).map(|open_slot| open_slot.raise_room(room))
    }

    pub(crate) fn is_short_of_room(&self, number: u64) -> bool {
        self.get_open_slot(number).is_ok_and(|open_slot| open_slot.is_short_of_room())
    }

    /// Returns the room of all unanswered slots.
    pub(crate) fn sum_room(&self) -> usize {
        let get_room = |(_, stage): &(Slot, Stage)| match stage {
            Stage::Open(open_slot) => open_slot.get_room(),
            Stage::Batched { envelope_count } => *envelope_count,
        };
        self.slots.lock().values().map(get_room).sum()
    }

    pub fn get_available_size(&self) -> Result<u64> {
        Ok(self.files.get_available_size()?)
    }

    fn get_open_slot(&self, number: u64) -> Result<Arc<OpenSlot>> {
        match self.slots.lock().get(&number) {
            Some((_, Stage::Open(open_slot))) => Ok(open_slot.clone()),
            _ => Err(MixRejection::Closed.into()),
        }
    }

    /// Returns slot `number` while it is open, and then its late batch.
    fn find_open_batch(&self, number: u64) -> Result<Arc<OpenSlot>> {
        self.get_open_slot(number).or_else(|_| self.get_open_slot(number | LATE_BATCH_FLAG))
    }

    /// Closes `open_slot`, and opens its late batch if a reserved envelope may still arrive.
    fn close_slot(&self, time: &AgreedTime, open_slot: &OpenSlot) -> Result<()> {
        let (offer, secret) = (open_slot.offer.to_late_batch(), &open_slot.secret);
        let (late, mut closed_end_ms) = (*offer.get_slot(), self.closed_end_ms.lock());
        *closed_end_ms = late.end_ms.max(*closed_end_ms);
        let ticket_index = open_slot.close()?;
        let is_waiting =
            open_slot.close_reservations() && time.now_ms < late.get_upload_deadline_ms();
        if is_waiting && !self.is_unanswered(late.number) {
            let (exit_key, count) = (offer.get_offer().exit_key, ticket_index.len());
            self.files.write(OFFER, late.number, &((secret, exit_key), count))?;
            let late_slot = self.load_open_slot(offer, secret, count)?;
            late_slot.inherit_tickets(open_slot, ticket_index);
            self.slots.lock().insert(late.number, (late, Stage::Open(late_slot)));
        }
        Ok(())
    }

    /// Does nothing if another thread has just created `slot`.
    fn create_slot(
        &self,
        network: &Network,
        slot: &Slot,
        exit_key: SignedSlotKey,
        rng: &mut impl CryptoRng,
    ) -> Result<()> {
        let closed_end_ms = self.closed_end_ms.lock();
        require(slot.end_ms > *closed_end_ms, MixRejection::Closed)?;
        if !self.is_unanswered(slot.number) {
            let secret = SlotSecret::generate(rng);
            let offer = self.sign_offer(network, slot, &secret, exit_key)?;
            self.files.write(OFFER, slot.number, &(&secret, exit_key))?;
            let stage = Stage::Open(self.load_open_slot(offer, &secret, 0)?);
            self.slots.lock().insert(slot.number, (*slot, stage));
        }
        Ok(())
    }

    fn sign_offer(
        &self,
        network: &Network,
        slot: &Slot,
        secret: &SlotSecret,
        exit_key: SignedSlotKey,
    ) -> Result<VerifiedOffer> {
        let entry_key = secret.sign_key(network, slot, Role::Entry, &self.identity_key);
        let offer = Offer { entry_key, exit_key }.verify(network, slot);
        Ok(offer.map_err(|_| MixRejection::ExitUnavailable)?)
    }

    fn load_open_slot(
        &self,
        offer: VerifiedOffer,
        secret: &SlotSecret,
        earlier_count: usize,
    ) -> Result<Arc<OpenSlot>> {
        let table = self.files.open_or_create_table(ENVELOPES, offer.get_slot().number)?;
        OpenSlot::load(offer, secret, table, earlier_count).map(Arc::new)
    }

    fn read_open_slot(&self, network: &Network, slot: &Slot) -> Result<Option<Arc<OpenSlot>>> {
        let content = match slot.is_late_batch() {
            true => self.files.read(OFFER, slot.number)?,
            false => self.files.read(OFFER, slot.number)?.map(|keys| (keys, 0)),
        };
        let Some(((secret, exit_key), earlier_count)) = content else { return Ok(None) };
        let offer = self.sign_offer(
            network,
            &network.get_slot(slot.get_base_number())?,
            &secret,
            exit_key,
        )?;
        let offer = if slot.is_late_batch() { offer.to_late_batch() } else { offer };
        self.load_open_slot(offer, &secret, earlier_count).map(Some)
    }

    /// Returns the stage of an unanswered slot, and erases the files that it supersedes.
    fn recover_slot(&self, network: &Network, slot: &Slot) -> Result<Option<Stage>> {
        let (files, number) = (&self.files, slot.number);
        if files.has_file(ANSWERS, number)? {
            self.answers.add_slot(slot, None);
        } else if files.has_file(BATCH, number)? {
            files.erase(&[OFFER, ENVELOPES], number)?;
            if let Some(items) = files.read::<Vec<BatchItem>>(BATCH, number)? {
                require(
                    slot.entry == self.identity_key.get_public_key(),
                    MixRejection::UnknownSlot,
                )?;
                return Ok(Some(Stage::Batched { envelope_count: items.len() }));
            }
        } else if let Some(open_slot) = self.read_open_slot(network, slot)? {
            open_slot.mark_recovered();
            return Ok(Some(Stage::Open(open_slot)));
        }
        self.erase_slot(number).map(|()| None)
    }
}
