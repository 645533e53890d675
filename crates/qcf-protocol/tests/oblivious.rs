//! Sealing: sizes, tampering, key signatures, and conformance with RFC 9458 and RFC 9292.

use std::io::Cursor;

use bhttp::{Message, Mode};
use ohttp::{
    KeyConfig, SymmetricSuite,
    hpke::{Aead, Kdf, Kem},
};
use proptest::prelude::*;
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{
    MailboxQuery, Rejection, Request, Response, codec,
    oblivious::{
        GatewayKey, GatewaySecret, KeyList, Route, SealError, SignedGatewayKey, VerifiedGatewayKey,
    },
};

const REQUEST: Request = Request::Transitions(7);
const RESPONSE: Response = Response::Rejected(Rejection::NoQuorum);

fn get_identity_key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

fn generate_keys() -> (GatewaySecret, VerifiedGatewayKey) {
    let secret = GatewaySecret::generate(3, &get_identity_key()).unwrap();
    let key = secret.get_signed_key().verify(&get_identity_key().get_public_key()).unwrap();
    (secret, key)
}

#[test]
fn sealing_adds_a_constant_size() {
    let (secret, key) = generate_keys();
    for request in [REQUEST, Request::Head(MailboxQuery(Vec::new()))] {
        let (sealed, opener) = key.seal_request(&request).unwrap();
        assert_eq!(sealed.len(), REQUEST.encode().len() + 75);
        let (opened, sealer) = secret.open_request(&sealed).unwrap();
        assert_eq!(opened, Ok(request));
        let sealed = sealer.seal_response(&RESPONSE).unwrap();
        assert_eq!(sealed.len(), RESPONSE.encode().len() + 40);
        assert_eq!(opener.open_response(&sealed), Ok(RESPONSE));
    }
}

#[test]
fn every_changed_byte_and_truncation_of_a_request_is_refused() {
    let (secret, key) = generate_keys();
    let (sealed, _) = key.seal_request(&REQUEST).unwrap();
    for index in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[index] ^= 1;
        assert!(
            secret.open_request(&changed).is_err()
                && secret.open_request(&sealed[..index]).is_err()
        );
    }
}

#[test]
fn response_to_another_request_is_refused() {
    let (secret, key) = generate_keys();
    let [(sealed, _), (_, other_opener)] = [(); 2].map(|()| key.seal_request(&REQUEST).unwrap());
    let response = secret.open_request(&sealed).unwrap().1.seal_response(&RESPONSE).unwrap();
    assert!(other_opener.open_response(&response).is_err());
}

#[test]
fn substituted_gateway_key_is_refused() {
    let server = get_identity_key().get_public_key();
    let other_identity = SigningKey::from_bytes(&[2; 32]);
    let other_key = *GatewaySecret::generate(3, &other_identity).unwrap().get_signed_key();
    let spliced_key =
        SignedGatewayKey { key: other_key.key, ..*generate_keys().0.get_signed_key() };
    for key in [other_key, spliced_key] {
        assert_eq!(key.verify(&server), Err(SealError::InvalidSignature));
    }
    let mut list = KeyList::default();
    list.add_key(&server, &other_key.verify(&other_identity.get_public_key()).unwrap());
    assert_eq!(list.find_key(&server), None);
}

#[test]
fn standard_gateway_reads_the_request_and_its_response_is_standard() {
    let suite = SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm);
    let config = KeyConfig::new(9, Kem::X25519Sha256, vec![suite]).unwrap();
    let key = GatewayKey {
        key_id: 9,
        public_key: config.encoded_public_key().unwrap().try_into().unwrap(),
    };
    let signed_key =
        SignedGatewayKey { key, signature: get_identity_key().sign("qcf-v1-gateway-key", &key) };
    let (sealed, _) = signed_key
        .verify(&get_identity_key().get_public_key())
        .unwrap()
        .seal_request(&REQUEST)
        .unwrap();
    let (plaintext, _) = ohttp::Server::new(config).unwrap().decapsulate(&sealed).unwrap();
    let message =
        Message::read_bhttp::<_, Cursor<&[u8]>>(&mut Cursor::new(&plaintext[..])).unwrap();
    assert_eq!(
        (message.control().method(), message.content()),
        (Some(&b"POST"[..]), &REQUEST.encode()[..])
    );

    // A request in any other framing gets a sealed rejection.
    let (secret, key) = generate_keys();
    let config =
        [&[3, 0, 0x20][..], &key.get_signed_key().key.public_key, &[0, 4, 0, 1, 0, 1]].concat();
    let mut plaintext = Vec::new();
    message.write_bhttp(Mode::IndeterminateLength, &mut plaintext).unwrap();
    let (sealed, opener) = ohttp::ClientRequest::from_encoded_config(&config)
        .unwrap()
        .encapsulate(&plaintext)
        .unwrap();
    let (request, sealer) = secret.open_request(&sealed).unwrap();
    assert!(request.is_err());
    let plaintext = opener.decapsulate(&sealer.seal_response(&RESPONSE).unwrap()).unwrap();
    let message =
        Message::read_bhttp::<_, Cursor<&[u8]>>(&mut Cursor::new(&plaintext[..])).unwrap();
    assert_eq!(
        (message.control().status().unwrap().code(), message.content()),
        (200, &RESPONSE.encode()[..])
    );
}

#[test]
fn small_order_gateway_key_is_refused() {
    let key = GatewayKey { key_id: 0, public_key: [0; 32] };
    let signed_key =
        SignedGatewayKey { key, signature: get_identity_key().sign("qcf-v1-gateway-key", &key) };
    assert!(
        signed_key
            .verify(&get_identity_key().get_public_key())
            .unwrap()
            .seal_request(&REQUEST)
            .is_err()
    );
}

proptest! {
    #[test]
    fn arbitrary_bytes_are_refused_without_a_panic(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
        let (secret, key) = generate_keys();
        prop_assert!(secret.open_request(&[&[3, 0, 0x20, 0, 1, 0, 1], &bytes[..]].concat()).is_err());
        prop_assert!(key.seal_request(&REQUEST).unwrap().1.open_response(&bytes).is_err());
        prop_assert!(VerifiedGatewayKey::decode(&bytes, &get_identity_key().get_public_key()).is_err());
        let route = Route::decode_prefix(&bytes).map(|route| codec::encode(&route));
        prop_assert_eq!(route.ok(), bytes.get(..Route::SIZE).map(<[u8]>::to_vec));
    }
}
