//! The exit: issues a slot's key, takes one batch, fixes its release, and serves the answers.
//!
//! | Stage of a slot | File |
//! |---|---|
//! | Keyed | `key-N` |
//! | Releasing | `release-N` |
//! | Answered | `answers-N` |
//!
//! A second release with other cover would expose the clients' records as the ones in both. There
//! is none, because a batch needs the slot's key, the file of a later stage supersedes the key even
//! if it is damaged, the key is erased before a record leaves, and no key is made once the slot has
//! ended. A key on disk at a start may be from a backup, so it opens a batch only once the servers
//! have confirmed that they hold no group of its slot.
//!
//! A late batch has the same stages under a number of its own. Its key's file holds the hashes of the
//! first batch's envelopes, so that no record is in both releases.

mod release;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_crypto::{Digest, ed25519::SigningKey, hash::hash_parts};
use qcf_protocol::{
    Network, Slot,
    envelope::{
        AnswerSecret, EntryCredential, InnerEnvelope, MixRejection, Part, PartItem, Role,
        SealedAnswer, SignedCount, SignedSlotKey, SlotSecret,
    },
};
use rand::CryptoRng;

pub use self::release::Release;
use self::release::ReleaseContent;
use crate::{
    cover::{allows_late_batch, get_batch_limit},
    error::{Result, require},
    files::{ANSWERS, SlotFiles},
    space::{compute_room, require_space},
    time::AgreedTime,
};

const KEY: &str = "key-";
const RELEASE: &str = "release-";

/// Any number of threads may call it.
pub struct Exit {
    identity_key: SigningKey,
    files: SlotFiles,
    /// By number. It is never locked during I/O.
    slots: Mutex<BTreeMap<u64, (Slot, Stage)>>,
    /// The latest end of a slot that was answered. It is locked while a key is created.
    answered_end_ms: Mutex<u64>,
}

enum Stage {
    Keyed(Box<KeyedSlot>),
    /// The whole batch has arrived, and [`Exit::fix_release`] is running.
    Opening {
        envelope_count: usize,
    },
    Releasing(Arc<Release>),
    Answered,
}

struct KeyedSlot {
    secret: SlotSecret,
    signed_key: SignedSlotKey,
    /// Empty unless this is a late batch.
    first_batch: FirstBatch,
    /// The size of the batch for which this mix keeps disk space.
    room: usize,
    /// Whether the key was read from disk and awaits [`Exit::resolve_recovered_key`].
    is_recovered: bool,
    /// The parts of the batch that have arrived, by index. After a restart the entry repeats them.
    parts: BTreeMap<u32, Part<InnerEnvelope>>,
}

/// What a late batch must know of its slot's first one.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct FirstBatch {
    envelope_hashes: BTreeSet<Digest>,
    /// Of its release.
    record_count: u64,
}

/// A batch whose parts have all arrived, with the only copy in memory of the slot's key.
pub struct CompleteBatch {
    pub(crate) slot: Slot,
    count: SignedCount,
    keyed: Box<KeyedSlot>,
    /// Whether the entry has announced a late batch.
    pub(crate) has_late_batch: bool,
}

impl Exit {
    /// Recovers the slots in `directory`. `network` knows every epoch that an earlier caller knew.
    pub fn open(directory: &Path, network: &Network, identity_key: SigningKey) -> Result<Self> {
        let (files, numbers) = SlotFiles::open(directory, &[KEY, RELEASE, ANSWERS])?;
        let (slots, answered_end_ms) = Default::default();
        let exit = Self { identity_key, files, slots, answered_end_ms };
        for number in numbers {
            let slot = network.get_batch_slot(number)?;
            if let Some(stage) = exit.recover_slot(network, &slot)? {
                exit.set_stage(&slot, stage);
            }
        }
        Ok(exit)
    }

    /// Returns the slot's key, which is durable and never changes.
    pub fn issue_key(
        &self,
        time: &AgreedTime,
        credential: &EntryCredential,
        rng: &mut impl CryptoRng,
    ) -> Result<SignedSlotKey> {
        let slot = self.authenticate(time, credential)?;
        require(!slot.is_late_batch(), MixRejection::UnknownSlot)?;
        time.require_offerable(&slot)?;
        let answered_end_ms = self.answered_end_ms.lock();
        match self.slots.lock().get(&slot.number) {
            Some((_, Stage::Keyed(keyed))) => return Ok(keyed.signed_key),
            stage => require(stage.is_none(), MixRejection::Closed)?,
        }
        require(slot.end_ms > *answered_end_ms, MixRejection::Closed)?;
        let keyed = self.sign_key(&time.network, &slot, SlotSecret::generate(rng));
        self.files.write(KEY, slot.number, &keyed.secret)?;
        let signed_key = keyed.signed_key;
        self.set_stage(&slot, Stage::Keyed(keyed));
        Ok(signed_key)
    }

    /// Returns the slots that await [`Self::resolve_recovered_key`], each with the highest pass count
    /// that it can have without a release under that key.
    pub fn list_recovered_keys(&self) -> Vec<(Slot, u64)> {
        let get_slot = |(slot, stage): &(Slot, Stage)| match stage {
            Stage::Keyed(keyed) if keyed.is_recovered => {
                Some((*slot, keyed.first_batch.record_count))
            }
            _ => None,
        };
        self.slots.lock().values().filter_map(get_slot).collect()
    }

    /// Erases the recovered key of slot `number` if the slot `is_released`, and else lets it open a batch.
    pub fn resolve_recovered_key(&self, number: u64, is_released: bool) -> Result<()> {
        let mut slots = self.slots.lock();
        let Some((_, Stage::Keyed(keyed))) = slots.get_mut(&number) else { return Ok(()) };
        if !is_released {
            keyed.is_recovered = false;
            return Ok(());
        }
        slots.remove(&number);
        drop(slots);
        tracing::error!(
            slot = number,
            "erasing the key of a released slot; data_directory was restored"
        );
        self.erase_files(number)
    }

    /// Returns the batch if `part` completes it. The caller passes that to [`Self::fix_release`].
    pub fn add_part(
        &self,
        time: &AgreedTime,
        part: Part<InnerEnvelope>,
    ) -> Result<Option<CompleteBatch>> {
        let (count, slot) = (part.count, self.get_own_slot(time, part.count.slot)?);
        let envelope_count = count.count as usize;
        part.verify(&time.network, &slot, envelope_count)?;
        require(envelope_count <= get_batch_limit(&slot), MixRejection::Invalid)?;
        let available_size = self.files.get_available_size()?;
        let space_check = require_space(available_size, self.count_records() + envelope_count);
        // The first release is complete before the late one starts, so a pass count tells them apart.
        require(
            !(slot.is_late_batch() && self.is_releasing(slot.get_base_number())),
            MixRejection::Pending,
        )?;

        let mut slots = self.slots.lock();
        let (_, stage) = slots.get_mut(&slot.number).ok_or(MixRejection::Closed)?;
        // The entry asks for the answers only once every part is acknowledged, also after a restart.
        let Stage::Keyed(keyed) = stage else { return Ok(None) };
        time.require_recent_checkpoint()?;
        require(!keyed.is_recovered, MixRejection::NoCheckpoint)?;
        space_check.inspect_err(|_| {
            tracing::error!(
                slot = slot.get_base_number(),
                available_size,
                "the disk is too full for a batch"
            );
        })?;
        // An early release would wait in the window of groups, ahead of the slots of other entries.
        require(time.now_ms >= slot.end_ms, MixRejection::Pending)?;
        require(time.now_ms <= time.get_batch_deadline_ms(&slot), MixRejection::Closed)?;
        let is_same_batch = keyed.parts.values().next().is_none_or(|first| first.count == count);
        let total_count = keyed.first_batch.envelope_hashes.len() + envelope_count;
        require(is_same_batch && total_count <= get_batch_limit(&slot), MixRejection::Invalid)?;
        keyed.parts.entry(part.index).or_insert(part);
        if keyed.parts.len() < InnerEnvelope::count_parts(envelope_count) as usize {
            return Ok(None);
        }
        let Stage::Keyed(keyed) = std::mem::replace(stage, Stage::Opening { envelope_count })
        else {
            unreachable!()
        };
        Ok(Some(CompleteBatch { slot, count, keyed, has_late_batch: false }))
    }

    /// Opens `batch`, adds the cover, writes the release and erases the key.
    pub fn fix_release(
        &self,
        network: &Network,
        batch: CompleteBatch,
        rng: &mut impl CryptoRng,
    ) -> Result<Arc<Release>> {
        let CompleteBatch { slot, count, keyed, has_late_batch } = batch;
        let KeyedSlot { secret, first_batch, parts, .. } = *keyed;
        let envelopes = Vec::from_iter(parts.into_values().flat_map(|part| part.items));
        let hash_envelope = |envelope: &InnerEnvelope| hash_parts(&[&envelope.0]);
        let is_released = |envelope: &InnerEnvelope| {
            slot.is_late_batch() && first_batch.envelope_hashes.contains(&hash_envelope(envelope))
        };
        let content =
            ReleaseContent::build(network, &slot, &secret, count, &envelopes, is_released, rng);
        if has_late_batch && !slot.is_late_batch() && allows_late_batch(&slot) {
            let (late, mut keyed) = (slot.to_late_batch(), self.sign_key(network, &slot, secret));
            keyed.first_batch = FirstBatch {
                envelope_hashes: envelopes.iter().map(hash_envelope).collect(),
                record_count: content.count_records() as u64,
            };
            self.files.write(KEY, late.number, &(&keyed.secret, &keyed.first_batch))?;
            self.set_stage(&late, Stage::Keyed(keyed));
        }
        self.files.write(RELEASE, slot.number, &content)?;
        self.files.erase(&[KEY], slot.number)?;
        let release = self.start_release(&slot, content)?;
        self.set_stage(&slot, Stage::Releasing(release.clone()));
        Ok(release)
    }

    /// Returns the releases that are not answered, oldest first.
    pub fn list_releases(&self) -> Vec<Arc<Release>> {
        let get_release = |(_, stage): &(Slot, Stage)| match stage {
            Stage::Releasing(release) => Some(release.clone()),
            _ => None,
        };
        self.slots.lock().values().filter_map(get_release).collect()
    }

    /// Counts the records of [`Self::list_releases`].
    pub fn count_records(&self) -> usize {
        self.list_releases().iter().map(|release| release.count_records()).sum()
    }

    /// Returns the room of slot `number` while its batch is awaited, and else 0.
    pub(crate) fn get_room(&self, number: u64) -> usize {
        match self.slots.lock().get(&number) {
            Some((_, Stage::Keyed(keyed))) => keyed.room,
            _ => 0,
        }
    }

    pub(crate) fn raise_room(&self, number: u64, room: usize) {
        if let Some((_, Stage::Keyed(keyed))) = self.slots.lock().get_mut(&number) {
            keyed.room = keyed.room.max(room);
        }
    }

    /// Returns the room of the awaited batches, plus the records of those that have arrived.
    pub(crate) fn sum_room(&self) -> usize {
        let get_room = |(_, stage): &(Slot, Stage)| match stage {
            Stage::Keyed(keyed) => keyed.room,
            Stage::Opening { envelope_count } => *envelope_count,
            Stage::Releasing(release) => release.count_records(),
            Stage::Answered => 0,
        };
        self.slots.lock().values().map(get_room).sum()
    }

    /// Counts the slots whose answers the entry has yet to copy.
    pub(crate) fn count_answered_slots(&self) -> usize {
        self.slots.lock().values().filter(|(_, stage)| matches!(stage, Stage::Answered)).count()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.slots.lock().is_empty()
    }

    /// Fixes the answers, without a receipt for the groups that have none, and erases `release`.
    pub fn finish_release(&self, release: &Release) -> Result<()> {
        let (slot, (table, header)) = (release.get_slot(), release.complete_answers()?);
        self.files.commit_answers(slot.number, table, &header)?;
        {
            let mut answered_end_ms = self.answered_end_ms.lock();
            *answered_end_ms = slot.end_ms.max(*answered_end_ms);
        }
        self.files.erase(&[RELEASE], slot.number)?;
        self.set_stage(slot, Stage::Answered);
        Ok(())
    }

    /// Returns whether the batch of slot `number` has arrived and its answers are not durable yet.
    pub fn is_releasing(&self, number: u64) -> bool {
        matches!(
            self.slots.lock().get(&number),
            Some((_, Stage::Opening { .. } | Stage::Releasing(_)))
        )
    }

    /// Returns whether the batch of slot `number` has arrived and its answers are not complete yet.
    pub fn is_awaiting_receipts(&self, number: u64) -> bool {
        self.find_complete_release(number).is_none() && self.is_releasing(number)
    }

    /// Returns the release of slot `number` while its answers are complete and not durable.
    fn find_complete_release(&self, number: u64) -> Option<Arc<Release>> {
        match self.slots.lock().get(&number)? {
            (_, Stage::Releasing(release)) => release.get_answers().map(|_| release.clone()),
            _ => None,
        }
    }

    /// Fails unless the answers of `slot` are durable.
    fn require_answered(&self, time: &AgreedTime, slot: &Slot) -> Result<()> {
        let is_batch_awaited = time.now_ms <= time.get_batch_deadline_ms(slot);
        let rejection = match self.slots.lock().get(&slot.number).map(|(_, stage)| stage) {
            Some(Stage::Answered) => return Ok(()),
            Some(Stage::Opening { .. } | Stage::Releasing(_)) => MixRejection::Pending,
            Some(Stage::Keyed(_)) if is_batch_awaited => MixRejection::Absent,
            Some(Stage::Keyed(_)) | None => MixRejection::Closed,
        };
        Err(rejection.into())
    }

    /// Returns the latest epoch of the slot's receipts, and part `index` of its answers.
    pub fn read_answers(
        &self,
        time: &AgreedTime,
        credential: &EntryCredential,
        index: u32,
    ) -> Result<(u64, Part<SealedAnswer>)> {
        let slot = self.authenticate(time, credential)?;
        let (release, durable_table) = (self.find_complete_release(slot.number), &mut None);
        let (table, header) = match release.as_deref().and_then(Release::get_answers) {
            Some(answers) => answers,
            None => {
                self.require_answered(time, &slot)?;
                *durable_table = self.files.open_table::<SealedAnswer>(ANSWERS, slot.number)?;
                let table = durable_table.as_ref().ok_or(MixRejection::Closed)?;
                (table, *table.get_header())
            }
        };
        let positions = SealedAnswer::get_part_range(table.count_rows()?, index);
        let positions = positions.ok_or(MixRejection::Invalid)?;
        let replace_damaged = |(position, answer): (usize, Option<SealedAnswer>)| {
            answer.unwrap_or_else(|| {
                table.report_damaged_row(position);
                AnswerSecret::generate(&mut rand::rng()).seal(None, &mut rand::rng())
            })
        };
        let items = positions.clone().zip(table.read_rows(positions)?).map(replace_damaged);
        let key = &self.identity_key;
        let part =
            Part::sign(&time.network, &slot, header.record_count, index, items.collect(), key);
        Ok((header.epoch, part))
    }

    /// Removes the answers that the entry has copied, or the key of a late batch that it never sends.
    pub fn remove_answers(&self, time: &AgreedTime, credential: &EntryCredential) -> Result<()> {
        let slot = self.authenticate(time, credential)?;
        let is_unused_key = |_: &u64, (slot, stage): &mut (Slot, Stage)| {
            slot.is_late_batch() && matches!(stage, Stage::Keyed(_))
        };
        if self.slots.lock().extract_if(slot.number..=slot.number, is_unused_key).count() == 0 {
            self.require_answered(time, &slot)?;
            self.slots.lock().remove(&slot.number).ok_or(MixRejection::Closed)?;
        }
        self.erase_files(slot.number)
    }

    /// Erases the keys whose batch can no longer come, and the answers that no entry copied.
    pub fn erase_expired(&self, time: &AgreedTime) -> Result<()> {
        let is_expired = |_: &u64, (slot, stage): &mut (Slot, Stage)| match stage {
            Stage::Keyed(_) => time.now_ms > time.get_batch_deadline_ms(slot),
            Stage::Answered => time.now_ms >= time.get_erasure_time_ms(slot),
            Stage::Opening { .. } | Stage::Releasing(_) => false,
        };
        let expired = Vec::from_iter(self.slots.lock().extract_if(.., is_expired));
        expired.into_iter().try_for_each(|(number, _)| self.erase_files(number))
    }

    /// Only the thread that removed the slot from `slots` calls this.
    fn erase_files(&self, number: u64) -> Result<()> {
        self.files.erase(&[KEY], number)?;
        Ok(self.files.remove(ANSWERS, number)?)
    }

    fn set_stage(&self, slot: &Slot, stage: Stage) {
        self.slots.lock().insert(slot.number, (*slot, stage));
    }

    fn get_own_slot(&self, time: &AgreedTime, number: u64) -> Result<Slot> {
        let slot = time.network.get_batch_slot(number)?;
        require(slot.exit == self.identity_key.get_public_key(), MixRejection::UnknownSlot)?;
        Ok(slot)
    }

    /// Returns the slot of `credential` if this mix is its exit and its entry signed it.
    pub fn authenticate(&self, time: &AgreedTime, credential: &EntryCredential) -> Result<Slot> {
        let slot = self.get_own_slot(time, credential.slot)?;
        credential.verify(&time.network, &slot)?;
        Ok(slot)
    }

    fn sign_key(&self, network: &Network, slot: &Slot, secret: SlotSecret) -> Box<KeyedSlot> {
        let signed_key = secret.sign_key(network, slot, Role::Exit, &self.identity_key);
        Box::new(KeyedSlot {
            secret,
            signed_key,
            room: compute_room(slot, 0),
            is_recovered: false,
            first_batch: FirstBatch::default(),
            parts: BTreeMap::new(),
        })
    }

    fn start_release(&self, slot: &Slot, content: ReleaseContent) -> Result<Arc<Release>> {
        Ok(Arc::new(Release::new(*slot, content, self.files.start_answers(slot.number)?)))
    }

    /// A late batch's key counts only once the first batch's is used up, since another first batch
    /// could follow until then. That one has a lower number, and so is recovered already.
    fn read_key(&self, slot: &Slot) -> Result<Option<(SlotSecret, FirstBatch)>> {
        Ok(if !slot.is_late_batch() {
            self.files.read(KEY, slot.number)?.map(|secret| (secret, FirstBatch::default()))
        } else if self.files.has_file(KEY, slot.get_base_number())? {
            None
        } else {
            self.files.read(KEY, slot.number)?
        })
    }

    /// Returns the stage of `slot`, and erases the files that it supersedes.
    fn recover_slot(&self, network: &Network, slot: &Slot) -> Result<Option<Stage>> {
        let (files, number) = (&self.files, slot.number);
        let is_answered = files.has_file(ANSWERS, number)?;
        if !is_answered
            && !files.has_file(RELEASE, number)?
            && let Some((secret, first_batch)) = self.read_key(slot)?
        {
            let mut keyed = self.sign_key(network, slot, secret);
            (keyed.is_recovered, keyed.first_batch) = (true, first_batch);
            return Ok(Some(Stage::Keyed(keyed)));
        }
        files.erase(&[KEY], number)?;
        if !is_answered && let Some(content) = files.read(RELEASE, number)? {
            // The servers would refuse its groups, which would hold up those of later slots.
            require(slot.exit == self.identity_key.get_public_key(), MixRejection::UnknownSlot)?;
            return Ok(Some(Stage::Releasing(self.start_release(slot, content)?)));
        }
        files.erase(&[RELEASE], number)?;
        Ok(is_answered.then_some(Stage::Answered))
    }
}
