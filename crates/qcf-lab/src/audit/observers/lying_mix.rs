//! A mix that the observer holds. It adds no cover in either role.
//!
//! As the entry it repeats and tags every envelope, and puts its own records before and after them.
//! As the exit it notes each mailbox's positions in the batch, drops the suspects' records, and
//! answers those without a receipt or with garbage, to see which source reacts.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;
use qcf::runtime::get_unix_time_ms;
use qcf_channel::gateway::{Handler, KEY_LIFETIME};
use qcf_client::Core;
use qcf_crypto::{Digest, ed25519::SigningKey};
use qcf_mix::Submitter;
use qcf_protocol::{
    RecordGroup, Rejection, Request, Response, Slot,
    constants::MAX_GROUP_RECORD_COUNT,
    envelope::{
        AnswerSecret, EntryCredential, InnerEnvelope, MixRejection, MixRequest, MixResponse, Offer,
        OpenedEnvelope, Part, PartItem, Role, SealedAnswer, SlotSecret, VerifiedOffer,
    },
    slot::LATE_BATCH_FLAG,
};
use tokio::{
    sync::SetOnce,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::flood::Flood;
use crate::temporary_cluster::TemporaryCluster;

/// The entry takes envelopes for this long after a slot's end.
const CLOSE_DELAY_MS: u64 = 500;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_WAIT: Duration = Duration::from_secs(5);

pub struct LyingMix {
    identity_key: SigningKey,
    /// The same for all slots.
    secret: SlotSecret,
    core: Core,
    submitter: Submitter,
    flood: Arc<Flood>,
    slots: Mutex<HashMap<u64, Arc<SlotState>>>,
}

#[derive(Default)]
struct SlotState {
    /// As the entry.
    offer: tokio::sync::OnceCell<VerifiedOffer>,
    envelopes: Mutex<Vec<OpenedEnvelope>>,
    ticket_answers: SetOnce<HashMap<Digest, SealedAnswer>>,
    /// As the exit.
    parts: Mutex<HashMap<u32, Vec<InnerEnvelope>>>,
    batch_mailboxes: Mutex<Vec<u32>>,
    batch_answers: SetOnce<Vec<SealedAnswer>>,
}

struct LyingHandler(Arc<LyingMix>);

impl LyingMix {
    /// Stops the process of mix 0, and serves at its address until the tasks are dropped.
    pub fn replace_first_mix(
        cluster: &TemporaryCluster,
        core: Core,
        flood: Arc<Flood>,
    ) -> Result<(Arc<Self>, JoinSet<Result<()>>)> {
        cluster.cluster.get_layout().get_mix(0).stop()?;
        let config = cluster.cluster.load_mix_config(0)?;
        let (identity_key, round_trip) =
            (config.load_identity_key()?, core.get_timing().round_trip);
        let mix = Arc::new(Self {
            identity_key: identity_key.clone(),
            secret: SlotSecret::generate(&mut rand::rng()),
            submitter: Submitter::new(core.clone(), identity_key.clone()),
            core,
            flood,
            slots: Mutex::default(),
        });
        let (listener, handler) =
            (qcf_channel::bind_listener(config.listen)?, Arc::new(LyingHandler(mix.clone())));
        let serve =
            qcf_channel::gateway::serve(listener, identity_key, handler, round_trip, KEY_LIFETIME);
        Ok((mix, JoinSet::from_iter([serve])))
    }

    /// Returns the mailbox of each envelope in the batch of slot `number`, but the observer's own.
    pub fn list_batch_mailboxes(&self, number: u64) -> Vec<u32> {
        [number, number | LATE_BATCH_FLAG]
            .map(|number| self.get_state(number).batch_mailboxes.lock().clone())
            .concat()
    }

    fn get_state(&self, number: u64) -> Arc<SlotState> {
        self.slots.lock().entry(number).or_default().clone()
    }

    async fn answer_request(self: &Arc<Self>, request: MixRequest) -> Result<MixResponse> {
        let (network, key) = (self.core.get_network(), &self.identity_key);
        Ok(match request {
            MixRequest::Offer { slot } => {
                let (state, slot) = (self.get_state(slot), network.get_slot(slot)?);
                MixResponse::Offer(
                    *state.offer.get_or_try_init(|| self.open_slot(slot)).await?.get_offer(),
                )
            }
            MixRequest::Upload(envelope) => {
                let state = self.get_state(envelope.slot);
                let offer = state.offer.get().ok_or(MixRejection::Closed)?;
                state
                    .envelopes
                    .lock()
                    .push(offer.open_envelope(&self.secret.derive_key(), &envelope)?);
                MixResponse::Done
            }
            MixRequest::Collect { slot, ticket } => {
                let state = self.get_state(slot);
                let answers = timeout(MAX_WAIT, state.ticket_answers.wait())
                    .await
                    .or(Err(MixRejection::Pending))?;
                let answer = answers.get(&ticket.compute_hash()).ok_or(MixRejection::Absent)?;
                MixResponse::Answer { epoch: 0, answer: Box::new(*answer) }
            }
            MixRequest::ExitKey { credential, .. } => MixResponse::ExitKey(self.secret.sign_key(
                &network,
                &network.get_slot(credential.slot)?,
                Role::Exit,
                key,
            )),
            MixRequest::Batch { part: Part { count, index, items, .. }, .. } => {
                let (state, slot) =
                    (self.get_state(count.slot), network.get_batch_slot(count.slot)?);
                let mut parts = state.parts.lock();
                let part_count = InnerEnvelope::count_parts(count.count as usize);
                if parts.insert(index, items).is_none() && parts.len() == part_count as usize {
                    let batch = (0..part_count).flat_map(|index| parts[&index].clone()).collect();
                    tokio::spawn(self.clone().release_batch(slot, batch));
                }
                MixResponse::Done
            }
            MixRequest::Answers { credential, index } => {
                let (state, slot) =
                    (self.get_state(credential.slot), network.get_batch_slot(credential.slot)?);
                if state.parts.lock().is_empty() {
                    bail!(MixRejection::Closed);
                }
                let answers = timeout(MAX_WAIT, state.batch_answers.wait())
                    .await
                    .or(Err(MixRejection::Pending))?;
                let positions = SealedAnswer::get_part_range(answers.len(), index)
                    .ok_or(MixRejection::Invalid)?;
                let part = Part::sign(&network, &slot, 0, index, answers[positions].to_vec(), key);
                MixResponse::Answers { epoch: 0, part }
            }
            MixRequest::Finish(credential) => {
                let batch_mailboxes = self.list_batch_mailboxes(credential.slot).into();
                self.slots.lock().insert(
                    credential.slot,
                    Arc::new(SlotState { batch_mailboxes, ..SlotState::default() }),
                );
                MixResponse::Done
            }
            MixRequest::Reserve(reservation)
                if get_unix_time_ms() >= network.get_slot(reservation.slot)?.end_ms =>
            {
                bail!(MixRejection::Closed)
            }
            MixRequest::Reserve(_) | MixRequest::Status => MixResponse::Done,
        })
    }

    async fn call_exit(&self, slot: &Slot, request: MixRequest) -> Result<MixResponse> {
        let operation = self.core.start_operation();
        loop {
            match operation.call_mix(&slot.exit, request.clone(), || CALL_TIMEOUT).await {
                Err(qcf_client::core::MixError::Rejected(MixRejection::Pending)) => {}
                result => return Ok(result?),
            }
        }
    }

    async fn open_slot(self: &Arc<Self>, slot: Slot) -> Result<VerifiedOffer> {
        let network = self.core.get_network();
        let credential = EntryCredential::sign(&network, &slot, &self.identity_key);
        let MixResponse::ExitKey(exit_key) =
            self.call_exit(&slot, MixRequest::ExitKey { credential, room: 0 }).await?
        else {
            bail!("the exit sent no key")
        };
        let entry_key = self.secret.sign_key(&network, &slot, Role::Entry, &self.identity_key);
        let offer = Offer { entry_key, exit_key }.verify(&network, &slot)?;
        let (mix, own_offer) = (self.clone(), offer.clone());
        tokio::spawn(async move {
            sleep(Duration::from_millis(
                (slot.end_ms + CLOSE_DELAY_MS).saturating_sub(get_unix_time_ms()),
            ))
            .await;
            // Without answers the slot's sends are not saved, and so are no trials.
            let answers = mix.deliver_batch(&own_offer, credential).await.unwrap_or_default();
            let _ = mix.get_state(slot.number).ticket_answers.set(answers);
        });
        Ok(offer)
    }

    /// Returns the answer to the first copy of each client's envelope.
    async fn deliver_batch(
        &self,
        offer: &VerifiedOffer,
        credential: EntryCredential,
    ) -> Result<HashMap<Digest, SealedAnswer>> {
        let (network, slot) = (self.core.get_network(), offer.get_slot());
        let seal_flood = || {
            let records = self.flood.create_records(slot).into_iter();
            records.map(|(log, record)| offer.seal_inner(log, &record, &mut rand::rng()).0)
        };
        let (mut batch, mut positions) = (Vec::from_iter(seal_flood()), HashMap::new());
        for &OpenedEnvelope { ticket_hash, inner } in
            self.get_state(slot.number).envelopes.lock().iter()
        {
            positions.entry(ticket_hash).or_insert(batch.len());
            let mut tagged = inner;
            tagged.0[rand::random_range(0..inner.0.len())] ^= 1;
            batch.extend([inner, inner, inner, tagged]);
        }
        batch.extend(seal_flood());
        for (index, items) in (0..).zip(batch.chunks(InnerEnvelope::PART_LENGTH)) {
            let part = Part::sign(
                &network,
                slot,
                batch.len() as u32,
                index,
                items.to_vec(),
                &self.identity_key,
            );
            self.call_exit(slot, MixRequest::Batch { part, has_late_batch: false }).await?;
        }
        let mut answers = Vec::new();
        for index in 0..SealedAnswer::count_parts(batch.len()) {
            match self.call_exit(slot, MixRequest::Answers { credential, index }).await? {
                MixResponse::Answers { part, .. } => answers.extend(part.items),
                _ => bail!("the exit sent no answers"),
            }
        }
        self.call_exit(slot, MixRequest::Finish(credential)).await?;
        Ok(positions
            .into_iter()
            .map(|(ticket_hash, position)| (ticket_hash, answers[position]))
            .collect())
    }

    async fn release_batch(self: Arc<Self>, slot: Slot, batch: Vec<InnerEnvelope>) -> Result<()> {
        let (network, key, state) =
            (self.core.get_network(), self.secret.derive_key(), self.get_state(slot.number));
        // A batch does not open if the stopped mix issued its key.
        let contents =
            Vec::from_iter(batch.iter().filter_map(|inner| inner.open(&network, &slot, &key)));
        let unknown = contents.iter().filter(|content| !self.flood.has_record(&content.record));
        *state.batch_mailboxes.lock() = unknown.map(|content| content.log.mailbox).collect();
        let released =
            contents.iter().filter(|content| !self.flood.mailboxes.contains(&content.log.mailbox));
        let records = Vec::from_iter(released.map(|content| (content.log, content.record)));
        let sign_group = |records: &[_]| {
            RecordGroup::sign(
                &network,
                slot.get_base_number(),
                records.to_vec(),
                &self.identity_key,
            )
        };
        let groups = Vec::from_iter(records.chunks(MAX_GROUP_RECORD_COUNT).map(sign_group));
        let receipts =
            join_all(groups.iter().map(|group| self.submitter.submit_group(group))).await;
        let receipts = Vec::from_iter(receipts.into_iter().flatten().flatten());

        let rng = &mut rand::rng();
        let mut answers = vec![AnswerSecret::generate(rng).seal(None, rng); batch.len()];
        for (answer, content) in answers.iter_mut().zip(&contents) {
            let proof = receipts
                .iter()
                .filter_map(|receipt| receipt.get_proof().to_log_proof())
                .find(|proof| proof.record == content.record);
            if proof.is_some() || rand::random() {
                *answer = content.answer_secret.seal(proof.as_ref(), rng);
            }
        }
        state.batch_answers.set(answers).ok().context("the slot has two batches")
    }
}

#[async_trait]
impl Handler for LyingHandler {
    async fn handle(&self, request: Request) -> Response {
        let Request::Mix(request) = request else { return Response::Rejected(Rejection::Invalid) };
        let to_rejection = |error: anyhow::Error| {
            MixResponse::Rejected(error.downcast().unwrap_or(MixRejection::Closed))
        };
        Response::Mix(self.0.answer_request(*request).await.unwrap_or_else(to_rejection))
    }
}
