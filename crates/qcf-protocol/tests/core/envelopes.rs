//! Offers, envelopes, signed lists and answers.

use qcf_crypto::{ibe::G1Bytes, sealing::SealingKey, work::Work};
use qcf_protocol::{
    LogId, Network, Record, Request, Response, Slot,
    constants::{MAX_MESSAGE_SIZE, MIX_REQUEST_SIZE, RESPONSE_SIZE},
    envelope::{
        AnswerKey, AnswerSecret, Envelope, InnerEnvelope, MixRejection, MixRequest, MixResponse,
        Offer, Part, PartItem, Role, SealedAnswer, SignedSlotKey, SlotSecret, Ticket,
        VerifiedOffer,
    },
    testing::{TestNetwork, create_mix_key},
};
use rand::{SeedableRng, rngs::StdRng};

const TICKET: Ticket = Ticket([7; 32]);
/// It solves every challenge of difficulty 4.
const FREE_WORK: Work = Work([0, 1, 2, 3]);

/// A slot whose route is mix 0 and then mix 1. Every slot has the same secrets.
struct Route {
    network: Network,
    slot: Slot,
    secrets: [SlotSecret; 2],
    offer: VerifiedOffer,
}

fn create_rng() -> StdRng {
    StdRng::seed_from_u64(1)
}

impl Route {
    fn new(network_seed: u64, number: u64, record_difficulty: u32) -> Self {
        let (network, mut rng) =
            (TestNetwork::with_mixes(4, 3, 2, network_seed).network, create_rng());
        let slot = Slot { record_difficulty, ..network.get_slot(number).unwrap() };
        let secrets = [(); 2].map(|()| SlotSecret::generate(&mut rng));
        let offer = Offer {
            entry_key: secrets[0].sign_key(&network, &slot, Role::Entry, &create_mix_key(0)),
            exit_key: secrets[1].sign_key(&network, &slot, Role::Exit, &create_mix_key(1)),
        };
        Self { offer: offer.verify(&network, &slot).unwrap(), network, slot, secrets }
    }

    fn seal_cover(&self) -> (Envelope, AnswerKey) {
        let record = Record::create_cover(&G1Bytes([0; 48]), 0, &mut create_rng());
        self.offer.seal(
            &TICKET,
            FREE_WORK,
            LogId { period: 0, mailbox: 5 },
            &record,
            &mut create_rng(),
        )
    }
}

#[test]
fn each_layer_opens_only_with_its_key_in_its_network_and_slot() {
    let route = Route::new(1, 0, 4);
    let ((envelope, answer_key), [entry_key, exit_key]) =
        (route.seal_cover(), route.secrets.each_ref().map(SlotSecret::derive_key));
    assert!(route.offer.open_envelope(&exit_key, &envelope).is_err());
    let opened = route.offer.open_envelope(&entry_key, &envelope).unwrap();
    assert_eq!(opened.ticket_hash, TICKET.compute_hash());
    assert!(opened.inner.open(&route.network, &route.slot, &entry_key).is_none());
    let content = opened.inner.open(&route.network, &route.slot, &exit_key).unwrap();
    assert_eq!((content.log, content.record), (answer_key.log, answer_key.record));

    let challenge = route.offer.compute_challenge(&TICKET);
    assert_ne!(route.offer.compute_challenge(&Ticket([8; 32])), challenge);
    for other in [Route::new(2, 0, 4), Route::new(1, 2, 4)] {
        assert!(other.offer.open_envelope(&entry_key, &envelope).is_err());
        assert!(opened.inner.open(&other.network, &other.slot, &exit_key).is_none());
        assert!(route.offer.get_offer().verify(&other.network, &other.slot).is_err());
        assert_ne!(other.offer.compute_challenge(&TICKET), challenge);
    }
}

#[test]
fn envelope_without_its_work_is_refused() {
    let route = Route::new(1, 0, 4096);
    assert!(
        route.offer.open_envelope(&route.secrets[0].derive_key(), &route.seal_cover().0).is_err()
    );
}

#[test]
fn offer_needs_a_usable_key_from_the_exit_itself() {
    let Route { network, slot, secrets, offer } = Route::new(1, 0, 4);
    let sign_as_exit = |key: SealingKey| {
        let value = (network.get_id(), slot.number, Role::Exit, key);
        SignedSlotKey { key, signature: create_mix_key(1).sign("qcf-v1-slot-key", &value) }
    };
    let verify = |exit_key| Offer { exit_key, ..*offer.get_offer() }.verify(&network, &slot);
    assert!(verify(sign_as_exit(SealingKey([9; 32]))).is_ok());
    assert!(verify(sign_as_exit(SealingKey([0; 32]))).is_err());
    assert!(verify(secrets[0].sign_key(&network, &slot, Role::Exit, &create_mix_key(0))).is_err());
}

#[test]
fn answer_carries_a_receipt_or_none_to_the_sender_alone() {
    let (route, (_, receipt), rng) =
        (Route::new(1, 0, 4), crate::create_receipt(), &mut create_rng());
    let (inner, key) = route.offer.seal_inner(receipt.log, &receipt.record, rng);
    let opened = inner.open(&route.network, &route.slot, &route.secrets[1].derive_key()).unwrap();
    let mut oversized = receipt.clone();
    oversized.path.resize(64, receipt.path[0]);
    for (sealed, expected) in
        [(Some(&receipt), Some(&receipt)), (None, None), (Some(&oversized), None)]
    {
        let answer = opened.answer_secret.seal(sealed, rng);
        assert_eq!(key.open(&answer).unwrap().as_ref(), expected);
        // A repeated key stream would show the entry which answers hold a receipt.
        assert_ne!(answer.0[2000..2016], opened.answer_secret.seal(sealed, rng).0[2000..2016]);
    }
    assert!(key.open(&AnswerSecret::generate(rng).seal(Some(&receipt), rng)).is_err());
}

#[test]
fn part_verifies_only_whole_and_at_its_own_index() {
    let Route { network, slot, .. } = Route::new(1, 0, 4);
    let (length, items) =
        (InnerEnvelope::PART_LENGTH, vec![InnerEnvelope([1; _]); InnerEnvelope::PART_LENGTH]);
    let part = Part::sign(&network, &slot, 9, 1, items, &create_mix_key(0));
    assert_eq!(part.verify(&network, &slot, 3 * length), Ok(length..2 * length));
    assert!(part.verify(&network, &slot, 2 * length - 1).is_err());
    let edits: [fn(&mut Part<InnerEnvelope>); 4] = [
        |part| part.index = 0,
        |part| part.items[5].0[0] = 0,
        |part| part.count.count += 1,
        |part| part.count.role = Role::Exit,
    ];
    for edit in edits {
        let mut edited = part.clone();
        edit(&mut edited);
        assert!(edited.verify(&network, &slot, 3 * length).is_err());
    }
}

#[test]
fn client_messages_have_one_size_and_parts_fit_a_message() {
    let (route, answer) = (Route::new(1, 0, 4), SealedAnswer([1; _]));
    for request in [
        MixRequest::Status,
        MixRequest::Offer { slot: 0 },
        MixRequest::Upload(Box::new(route.seal_cover().0)),
        MixRequest::Collect { slot: 0, ticket: TICKET },
    ] {
        let request = Request::Mix(Box::new(request));
        assert_eq!(request.encode().len(), MIX_REQUEST_SIZE);
        assert_eq!(Request::decode(&request.encode()), Ok(request));
    }
    for response in [
        MixResponse::Done,
        MixResponse::Offer(*route.offer.get_offer()),
        MixResponse::Answer { epoch: 0, answer: Box::new(answer) },
        MixResponse::Rejected(MixRejection::Pending),
    ] {
        assert_eq!(Response::Mix(response).encode().len(), RESPONSE_SIZE);
    }
    let Route { network, slot, .. } = &route;
    let (key, envelopes) =
        (create_mix_key(0), vec![InnerEnvelope([1; _]); InnerEnvelope::PART_LENGTH]);
    let batch = MixRequest::Batch {
        part: Part::sign(network, slot, 0, 0, envelopes, &key),
        has_late_batch: false,
    };
    assert!(Request::Mix(Box::new(batch)).encode().len() <= MAX_MESSAGE_SIZE);
    let part = Part::sign(network, slot, 0, 0, vec![answer; SealedAnswer::PART_LENGTH], &key);
    assert!(
        Response::Mix(MixResponse::Answers { epoch: 0, part }).encode().len() <= MAX_MESSAGE_SIZE
    );
}
