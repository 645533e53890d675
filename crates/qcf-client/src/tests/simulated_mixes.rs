//! The mixes of a [`Simulation`], which open real envelopes. They add no cover, and release a
//! record when its answer is first asked for.

use std::{collections::HashMap, time::Duration};

use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{
    Digest, LogId, ReceiptProof, Record, RecordGroup, Request, Response, Slot,
    envelope::{
        InnerEnvelope, MixRejection, MixRequest, MixResponse, Offer, Reservation, Role,
        SealedAnswer, SlotSecret, VerifiedOffer,
    },
    testing::create_mix_key,
};
use tokio::time::{Instant, sleep};

use super::simulation::{Behavior, ROUND_TRIP, Simulation, State};
use crate::transport::{
    ErrorKind, OperationContext, OperationId, TransportError, TransportResponse,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MixBehavior {
    #[default]
    Honest,
    /// The relay reports the mix as unreachable.
    Dead,
    /// Only the mix with this index is dead, as an entry and as an exit.
    OneDead(usize),
    /// Is honest until it has stored an envelope, and dead afterwards.
    DeadAfterUpload,
    /// The relay holds each request this long, and the entry refuses a slot that has ended by then.
    DelayRequests(Duration),
    RejectReservation(MixRejection),
    /// Never answers the next reservation, and is honest afterwards.
    StallOneReservation,
    /// Never answers a request for an answer.
    StallCollection,
    /// The device loses its link between the reservation and the upload.
    OfflineUpload,
    /// Stores an envelope, and answers with this rejection.
    RejectUpload(MixRejection),
    /// Neither stores an envelope nor answers.
    StallUpload,
    /// Acknowledges an envelope without storing it.
    DropEnvelope,
    /// Says that the slot is unanswered.
    WithholdAnswer,
    /// Saves the record, and seals an answer without a receipt.
    OmitReceipt,
    /// Alters the position of a receipt.
    ForgeReceipt,
    /// Gives a receipt an epoch that does not exist.
    FalseEpoch,
    /// Flips a bit of the sealed answer.
    CorruptAnswer,
}

#[derive(Default)]
pub struct Mixes {
    pub behavior: MixBehavior,
    pub calls: Vec<(Instant, OperationId, MixRequest)>,
    /// The entry and the exit of a slot share one key.
    offers: HashMap<u64, (SlotSecret, VerifiedOffer)>,
    envelopes: HashMap<Digest, InnerEnvelope>,
    answers: HashMap<Digest, SealedAnswer>,
}

impl Simulation {
    pub fn set_mix_behavior(&self, behavior: MixBehavior) {
        self.lock().mixes.behavior = behavior;
    }

    pub(super) async fn answer_mix_call(
        &self,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let Request::Mix(request) = request else { panic!("a mix got {request:?}") };
        let link_delay = {
            let mut state = self.lock();
            let is_upload = matches!(**request, MixRequest::Upload(_));
            if state.behaviors.iter().all(|behavior| *behavior == Behavior::Offline)
                || (is_upload && state.mixes.behavior == MixBehavior::OfflineUpload)
            {
                let kind = ErrorKind::RelayUnavailable("offline".into());
                return Err(TransportError { kind, was_sent: false });
            }
            state.mixes.calls.push((Instant::now(), context.get_id(), (**request).clone()));
            state.link_delay
        };
        sleep(ROUND_TRIP + link_delay).await;
        let handshake_size = self.lock().handshake_size;
        if handshake_size > 0 && matches!(**request, MixRequest::Collect { .. }) {
            // An answer has about 3 kB.
            self.cross_downlink(handshake_size + 3000, context.get_meter()).await;
            context.get_meter().record_response();
        }
        let behavior = self.lock().mixes.behavior;
        if let MixBehavior::DelayRequests(delay) = behavior {
            sleep(delay).await;
            self.advance_time(delay.as_millis() as u64);
        }
        let unreachable = TransportError { kind: ErrorKind::MixUnreachable, was_sent: true };
        if let (MixBehavior::OneDead(index), MixRequest::Offer { slot }) = (behavior, &**request) {
            let ledger = &self.lock().ledger;
            let (slot, dead) =
                (ledger.network.get_slot(*slot).unwrap(), create_mix_key(index).get_public_key());
            assert!(slot.end_ms <= ledger.network.get_offer_horizon_ms(ledger.time_ms));
            if slot.entry == dead {
                return Err(unreachable);
            } else if slot.exit == dead {
                let response = MixResponse::Rejected(MixRejection::ExitUnavailable);
                return Ok(TransportResponse::from_response(Response::Mix(response)));
            }
        }
        if let (MixBehavior::DeadAfterUpload, MixRequest::Upload(_)) = (behavior, &**request) {
            self.set_mix_behavior(MixBehavior::Dead);
        }
        match (behavior, &**request) {
            (MixBehavior::Dead, _) => Err(unreachable),
            (MixBehavior::StallOneReservation, MixRequest::Reserve(_)) => {
                self.set_mix_behavior(MixBehavior::Honest);
                std::future::pending().await
            }
            (MixBehavior::StallUpload, MixRequest::Upload(_))
            | (MixBehavior::StallCollection, MixRequest::Collect { .. }) => {
                std::future::pending().await
            }
            _ => {
                let response =
                    self.lock().answer_as_mix(request).unwrap_or_else(MixResponse::Rejected);
                Ok(TransportResponse::from_response(Response::Mix(response)))
            }
        }
    }
}

impl State {
    fn answer_as_mix(&mut self, request: &MixRequest) -> Result<MixResponse, MixRejection> {
        match (self.mixes.behavior, request) {
            (
                MixBehavior::DelayRequests(_),
                MixRequest::Offer { slot } | MixRequest::Reserve(Reservation { slot, .. }),
            ) if self.ledger.time_ms >= self.ledger.network.get_slot(*slot).unwrap().end_ms => {
                Err(MixRejection::Closed)
            }
            (MixBehavior::RejectReservation(rejection), MixRequest::Reserve(_)) => Err(rejection),
            (_, MixRequest::Reserve(Reservation { slot, ticket_hash, work })) => {
                assert!(self.get_offer(*slot).1.verify_work(ticket_hash, work));
                Ok(MixResponse::Done)
            }
            (_, MixRequest::Offer { slot }) => {
                Ok(MixResponse::Offer(*self.get_offer(*slot).1.get_offer()))
            }
            (MixBehavior::DropEnvelope, MixRequest::Upload(_)) => Ok(MixResponse::Done),
            (behavior, MixRequest::Upload(envelope)) => {
                let (secret, offer) = self.get_offer(envelope.slot);
                let opened = offer.open_envelope(&secret.derive_key(), envelope).unwrap();
                self.mixes.envelopes.insert(opened.ticket_hash, opened.inner);
                match behavior {
                    MixBehavior::RejectUpload(rejection) => Err(rejection),
                    _ => Ok(MixResponse::Done),
                }
            }
            (MixBehavior::WithholdAnswer, _) => Err(MixRejection::Pending),
            (_, MixRequest::Collect { slot, ticket }) => {
                let hash = ticket.compute_hash();
                if let Some(inner) = self.mixes.envelopes.remove(&hash) {
                    let answer = self.release_envelope(*slot, &inner);
                    self.mixes.answers.insert(hash, answer);
                }
                let answer = Box::new(*self.mixes.answers.get(&hash).ok_or(MixRejection::Absent)?);
                Ok(MixResponse::Answer { epoch: self.ledger.network.get_config().epoch, answer })
            }
            _ => panic!("a sender made the request {request:?}"),
        }
    }

    fn get_offer(&mut self, number: u64) -> (SlotSecret, VerifiedOffer) {
        let network = &self.ledger.network;
        let create_offer = || {
            let (slot, secret) =
                (network.get_slot(number).unwrap(), SlotSecret::generate(&mut rand::rng()));
            let [entry_key, exit_key] = [Role::Entry, Role::Exit]
                .map(|role| secret.sign_key(network, &slot, role, &find_signing_key(&slot, role)));
            (secret, Offer { entry_key, exit_key }.verify(network, &slot).unwrap())
        };
        self.mixes.offers.entry(number).or_insert_with(create_offer).clone()
    }

    fn release_envelope(&mut self, number: u64, inner: &InnerEnvelope) -> SealedAnswer {
        let ((secret, offer), behavior) = (self.get_offer(number), self.mixes.behavior);
        let slot = offer.get_slot();
        let opened = inner.open(&self.ledger.network, slot, &secret.derive_key()).unwrap();
        slot.check_record(opened.log, &opened.record).unwrap();
        if self.ledger.time_ms > slot.get_release_deadline_ms(self.ledger.network.get_schedule()) {
            return opened.answer_secret.seal(None, &mut rand::rng());
        }
        self.ledger.time_ms = self.ledger.time_ms.max(slot.end_ms);
        let mut proof = self.release_record(opened.log, opened.record);
        proof.position += u64::from(behavior == MixBehavior::ForgeReceipt);
        proof.checkpoint.header.epoch += u64::from(behavior == MixBehavior::FalseEpoch);
        let receipt = (behavior != MixBehavior::OmitReceipt).then_some(&proof);
        let mut answer = opened.answer_secret.seal(receipt, &mut rand::rng());
        answer.0[100] ^= u8::from(behavior == MixBehavior::CorruptAnswer);
        answer
    }

    fn release_record(&mut self, log: LogId, record: Record) -> ReceiptProof {
        let period_start_ms = self.ledger.network.get_schedule().get_period_start_ms(log.period);
        self.ledger.time_ms = period_start_ms.max(self.ledger.time_ms + 1);
        // The ledger checks no pass.
        let group =
            RecordGroup::sign(&self.ledger.network, 0, vec![(log, record)], &create_mix_key(0));
        let mut receipts = self.ledger.save_group(&group);
        let proof = receipts.proofs.remove(0);
        let (checkpoint, head, position, path) =
            (receipts.checkpoint, proof.head, proof.position, proof.path);
        ReceiptProof { checkpoint, log, head, position, record, path }
    }
}

fn find_signing_key(slot: &Slot, role: Role) -> SigningKey {
    (0..)
        .map(create_mix_key)
        .find(|key| key.get_public_key() == *role.get_identity_key(slot))
        .unwrap()
}
