use std::collections::BTreeSet;

use proptest::prelude::*;
use qcf_crypto::{ed25519::PublicKey, work::Work};
use qcf_protocol::{
    Digest, Heads, LogId, MailboxQuery, Nonce, NonceProof, Rejection, Request, Response,
    Submission,
    constants::{
        MAX_LAYOUT_COUNT, MAX_MAILBOX_BITS, MAX_MESSAGE_SIZE, REQUEST_SIZE, RESPONSE_SIZE,
    },
    merkle::LeafProof,
    read::{MailboxRequest, Origin, RangeRequest, ReadRequest},
    registration::{Claim, RegistrationRequest, Step},
};

use crate::{create_receipt, get_address};

fn create_path(length: usize) -> Vec<Digest> {
    vec![Digest([1; 32]); length]
}

#[test]
fn a_registration_step_is_costly_only_with_a_long_email() {
    let is_costly = |size| {
        let claim = Claim {
            address: get_address(),
            device_key: PublicKey([0; 32]),
            time_s: 0,
            scope: Default::default(),
        };
        let request = RegistrationRequest {
            epoch: 0,
            claim,
            step: Step::RedeemEmail(vec![0; size]),
            delegation: None,
        };
        Request::is_costly(&Request::Registration(request.into()).encode())
    };
    assert_eq!([1000, 5000].map(is_costly), [false, true]);
}

#[test]
fn every_send_and_fetch_request_has_one_size() {
    let (log, record) = (LogId { period: u32::MAX, mailbox: u32::MAX }, create_receipt().1.record);
    let query = MailboxQuery(vec![log; MAX_LAYOUT_COUNT]);
    let origin = Origin { first_period: 0, cursors: (0..8).zip(0..).collect(), time_ms: Some(1) };
    for request in [
        Request::Head(query.clone()),
        Request::Fresh(Nonce([1; 32]), query.clone()),
        Request::Submit(Box::new(Submission { log, record, work: None })),
        Request::Submit(Box::new(Submission { log, record, work: Some(Work([1; 4])) })),
        Request::Read(ReadRequest::Range(RangeRequest { log, length: 1, start: 0, end: 1 })),
        Request::Read(ReadRequest::Mailbox(MailboxRequest {
            nonce: Nonce([1; 32]),
            query,
            origin,
        })),
        Request::Transitions(1),
    ] {
        assert_eq!(request.encode().len(), REQUEST_SIZE);
        assert_eq!(Request::decode(&request.encode()), Ok(request));
    }
}

#[test]
fn the_largest_receipt_and_fresh_checkpoint_have_the_size_of_a_rejection() {
    let (_, mut receipt) = create_receipt();
    receipt.checkpoint.header.period_roots = create_path(3);
    (receipt.head.path, receipt.path) =
        (create_path(usize::from(MAX_MAILBOX_BITS) + 1), create_path(40));
    let heads =
        Heads { checkpoint: receipt.checkpoint.clone(), proofs: vec![receipt.head.clone(); 3] };
    let [in_server, in_block] =
        [12, 7].map(|length| LeafProof { size: 1 << length, index: 0, path: create_path(length) });
    for response in [
        Response::Receipt(Box::new(receipt)),
        Response::Fresh(
            heads,
            NonceProof { in_server, in_block },
            Some(qcf_protocol::beacon::BeaconProof {
                beacon: Digest([1; 32]),
                state_digest: Digest([2; 32]),
            }),
        ),
        Response::Rejected(Rejection::Expired),
    ] {
        assert_eq!(response.encode().len(), RESPONSE_SIZE);
        assert_eq!(Response::decode(&response.encode()), Ok(response));
    }
}

#[test]
fn an_oversized_message_is_refused() {
    let mut bytes = Request::Transitions(1).encode();
    bytes.resize(MAX_MESSAGE_SIZE + 1, 0);
    assert!(Request::decode(&bytes).unwrap_err().to_string().contains("exceed the limit"));
}

proptest! {
    #![proptest_config(crate::get_seeded_config())]

    #[test]
    fn whatever_decodes_encodes_to_the_same_message(variant in 0..8u8, mut bytes in prop::collection::vec(prop_oneof![0..2u8, any::<u8>()], 0..600)) {
        bytes.splice(..0, [1, variant]);
        if let Ok(request) = Request::decode(&bytes) {
            prop_assert_eq!(Request::decode(&request.encode()), Ok(request));
        }
        if let Ok(response) = Response::decode(&bytes) {
            prop_assert_eq!(Response::decode(&response.encode()), Ok(response));
        }
    }
}

#[test]
fn sets_have_one_encoding() {
    let decode_set = |elements: &[u8]| {
        qcf_protocol::codec::decode::<BTreeSet<u8>>(&qcf_protocol::codec::encode(&elements), 16)
    };
    assert!(decode_set(&[1, 2]).is_ok());
    assert!(decode_set(&[2, 1]).is_err());
    assert!(decode_set(&[1, 1]).is_err());
}
