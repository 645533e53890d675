//! No altered envelope verifies, and every plaintext that a sender can seal is a valid record.

use std::{num::NonZeroU32, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ibe::Ephemeral, work::Work};
use qcf_mixnet::{EnvelopeContext, PLAINTEXT_SIZE, RowPlaintext, SealingSecret};
use qcf_protocol::{
    Record,
    mixing::{
        BatchId, EnvelopeContent, EnvelopeSubmission, MAX_SUBMISSION_ENVELOPE_COUNT, SlotKey,
        StoredEnvelope, WorkBeacon,
    },
};

use super::{MIXING_KEY, TEST_NETWORK, create_rng, decode_input, encode_all};

const BEACON: WorkBeacon = WorkBeacon { number: 0, digest: Digest([1; 32]) };

static SUBMISSIONS: LazyLock<[EnvelopeSubmission; 3]> = LazyLock::new(|| {
    let rng = &mut create_rng();
    [1, 2, MAX_SUBMISSION_ENVELOPE_COUNT as u64].map(|count| {
        let create_content = |slot| {
            let (slot_key, point) = (find_slot_key(slot).unwrap(), Ephemeral::generate(rng));
            let record = Record::create_cover(&point.get_point(), slot_key.slot.expiry_s, rng);
            let (secret, work) = (SealingSecret::generate(rng), Work([0, 1, 2, 3]));
            EnvelopeContent { slot_key, secret, work, mailbox: 1, record }
        };
        let contents = (0..count).map(create_content).collect();
        EnvelopeSubmission::seal(&TEST_NETWORK.network, BEACON.number, contents, rng).unwrap()
    })
});

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    Submission(EnvelopeSubmission),
    Plaintext { log_count: NonZeroU32, bytes: Box<[u8; PLAINTEXT_SIZE]> },
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let plaintexts = [0, 0x55, 0xff].map(|byte| Input::Plaintext {
        log_count: NonZeroU32::new(2049).unwrap(),
        bytes: Box::new([byte; PLAINTEXT_SIZE]),
    });
    encode_all(SUBMISSIONS.clone().map(Input::Submission).into_iter().chain(plaintexts))
}

pub fn check_input(bytes: &[u8]) -> bool {
    decode_input(bytes).is_some_and(|input| match input {
        Input::Submission(submission) => check_submission(&submission),
        Input::Plaintext { log_count, bytes } => check_plaintext(log_count, RowPlaintext(*bytes)),
    })
}

fn find_slot_key(slot: u64) -> Option<SlotKey> {
    let key = *MIXING_KEY.key_set.get_encryption_key().get_bytes();
    Some(SlotKey { slot: TEST_NETWORK.network.get_mixing_slot(slot).ok()?, key_number: 0, key })
}

fn check_submission(submission: &EnvelopeSubmission) -> bool {
    let envelopes = &submission.envelopes;
    for envelope in envelopes {
        let batch = BatchId { slot: envelope.slot, index: 0 };
        let records = StoredEnvelope::new(submission, envelope, batch, 0).encode();
        assert!(StoredEnvelope::decode(&records).unwrap().holds(envelope));
        assert_eq!(StoredEnvelope::compute_key(&records[0]), envelope.compute_key());
    }
    let slot_keys = Vec::from_iter(envelopes.iter().filter_map(|it| find_slot_key(it.slot)));
    // The ledger refuses an empty submission, and anyone can replace the work.
    let is_valid = !envelopes.is_empty()
        && submission.verify(&TEST_NETWORK.network, &BEACON, &slot_keys).is_ok();
    let list_rows = |submission: &EnvelopeSubmission| {
        Vec::from_iter(submission.envelopes.iter().map(|it| (it.slot, it.sealed.clone())))
    };
    assert!(!is_valid || SUBMISSIONS.iter().any(|it| list_rows(it) == list_rows(submission)));
    is_valid
}

fn check_plaintext(log_count: NonZeroU32, plaintext: RowPlaintext) -> bool {
    let (rng, key) = (&mut create_rng(), *MIXING_KEY.key_set.get_encryption_key().get_bytes());
    let network_id = *TEST_NETWORK.network.get_id();
    let context =
        EnvelopeContext { network_id, key_number: 0, slot: 0, submission: Digest([0; 32]), key };
    let secret = SealingSecret::generate(rng);
    let opening = secret.to_opening();
    let sealed = secret.seal(&context, &plaintext, rng).unwrap();
    sealed.verify(&context).unwrap();
    assert_eq!(sealed.open(&context, &opening).unwrap().0, plaintext.0);
    let parts = plaintext.decode(log_count);
    assert!(parts.mailbox < log_count.get() && parts.point.decode().is_ok());
    true
}
