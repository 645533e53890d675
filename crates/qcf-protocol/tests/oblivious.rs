//! Sealing: sizes, tampering, key signatures, and conformance with the `ohttp` and `bhttp` crates.

use std::{
    cell::RefCell,
    io::{self, Cursor, Write},
    rc::Rc,
};

use bhttp::{Message, Mode};
use futures::{AsyncReadExt, AsyncWriteExt, executor::block_on, io::AllowStdIo};
use ohttp::{
    KeyConfig, SymmetricSuite,
    hpke::{Aead, Kdf, Kem},
};
use proptest::prelude::*;
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{
    MailboxQuery, Rejection, Request, Response, codec,
    constants::MAX_MESSAGE_SIZE,
    oblivious::{
        GatewayKey, GatewaySecret, KeyList, MAX_SEALED_SIZE, ResponseSealer, Route, SealError,
        SignedGatewayKey, VerifiedGatewayKey,
    },
};

const REQUEST: Request = Request::Transitions(7);
const RESPONSE: Response = Response::Rejected(Rejection::NoQuorum);

fn get_identity_key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

fn generate_keys() -> (GatewaySecret, VerifiedGatewayKey) {
    let secret = GatewaySecret::generate(3, &get_identity_key());
    let key = secret.get_signed_key().verify(&get_identity_key().get_public_key()).unwrap();
    (secret, key)
}

#[test]
fn sealing_adds_a_constant_size() {
    let (secret, key) = generate_keys();
    for request in [REQUEST, Request::Head(MailboxQuery(Vec::new()))] {
        let (sealed, opener) = key.seal_request(&request).unwrap();
        assert_eq!(sealed.len(), REQUEST.encode().len() + 76);
        let (opened, sealer) = secret.open_request(&sealed).unwrap();
        assert_eq!(opened, Ok(request));
        let sealed = sealer.seal_response(&RESPONSE).unwrap();
        assert_eq!(sealed.len(), RESPONSE.encode().len() + 41);
        assert_eq!(opener.open_response(&sealed), Ok(RESPONSE));
    }
}

#[test]
fn largest_message_fits_the_sealed_size_limit() {
    let (secret, key) = generate_keys();
    let (request, _) = key.seal_request(&REQUEST).unwrap();
    let sealed = secret.open_request(&request).unwrap().1.seal_segment(&vec![0; MAX_MESSAGE_SIZE]);
    let request_overhead = Route::SIZE + request.len() - REQUEST.encode().len();
    assert!(sealed.unwrap().len() + request_overhead <= MAX_SEALED_SIZE);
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
    let other_key = *GatewaySecret::generate(3, &other_identity).get_signed_key();
    let spliced_key =
        SignedGatewayKey { key: other_key.key, ..*generate_keys().0.get_signed_key() };
    for key in [other_key, spliced_key] {
        assert_eq!(key.verify(&server), Err(SealError::InvalidSignature));
    }
    let mut list = KeyList::default();
    list.add_key(&server, &other_key.verify(&other_identity.get_public_key()).unwrap());
    assert_eq!(list.find_key(&server), None);
}

fn parse_binary_http(bytes: &[u8]) -> Message {
    Message::read_bhttp::<_, Cursor<&[u8]>>(&mut Cursor::new(bytes)).unwrap()
}

/// Collects what the `ohttp` crate writes.
#[derive(Clone, Default)]
struct SharedBuffer(Rc<RefCell<Vec<u8>>>);

impl Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Write::write(&mut *self.0.borrow_mut(), bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn standard_gateway_reads_the_request_and_its_responses_open() {
    let suite = SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm);
    let config = KeyConfig::new(9, Kem::X25519Sha256, vec![suite]).unwrap();
    let public_key = config.encoded_public_key().unwrap().try_into().unwrap();
    let key = GatewayKey { key_id: 9, public_key }.sign(&get_identity_key());
    let key = key.verify(&get_identity_key().get_public_key()).unwrap();
    let gateway = ohttp::Server::new(config).unwrap();
    // Returns the opener and the sealed bytes of each of `plaintexts`, the last with the final chunk.
    let run_exchange = async |plaintexts: &[&[u8]]| {
        let (sealed, opener) = key.seal_request(&REQUEST).unwrap();
        let (mut request, mut plaintext) =
            (gateway.clone().decapsulate_stream(&sealed[..]), Vec::new());
        request.read_to_end(&mut plaintext).await.unwrap();
        let message = parse_binary_http(&plaintext);
        assert_eq!(message.control().method(), Some(&b"POST"[..]));
        assert_eq!(message.content(), REQUEST.encode());

        let (buffer, mut segments) = (SharedBuffer::default(), Vec::new());
        let mut response = request.response(AllowStdIo::new(buffer.clone())).unwrap();
        for plaintext in plaintexts {
            response.write_all(plaintext).await.unwrap();
            segments.push(buffer.0.take());
        }
        response.close().await.unwrap();
        segments.last_mut().unwrap().extend(buffer.0.take());
        (opener, segments)
    };

    let whole = [b"\x01\x40\xc8\x00\x80\x00\x0c\x00", &RESPONSE.encode()[..]].concat();
    let (opener, segments) = block_on(run_exchange(&[&whole]));
    assert_eq!(opener.open_response(&segments[0]), Ok(RESPONSE));

    let long = [&b"\x80\x00\x50\x00"[..], &[7; 0x5000]].concat();
    let first = b"\x03\x40\xc8\x00\x80\x00\x00\x01a";
    let (mut opener, segments) = block_on(run_exchange(&[first, &long, b"\x00"]));
    let messages = Vec::from_iter(segments.iter().map(|bytes| opener.open_segment(bytes).unwrap()));
    assert_eq!(messages, [Some(b"a".to_vec()), Some(vec![7; 0x5000]), None]);
}

#[test]
fn standard_client_is_understood_and_reads_both_kinds_of_response() {
    let (secret, key) = generate_keys();
    let config =
        [&[3, 0, 0x20][..], &key.get_signed_key().key.public_key, &[0, 4, 0, 1, 0, 1]].concat();
    // Returns the request that the gateway opened, and the content that the client read.
    let run_exchange = async |plaintext: &[u8], respond: fn(ResponseSealer) -> Vec<u8>| {
        let (buffer, client) =
            (SharedBuffer::default(), ohttp::ClientRequest::from_encoded_config(&config));
        let mut request =
            client.unwrap().encapsulate_stream(AllowStdIo::new(buffer.clone())).unwrap();
        for part in plaintext.chunks(100) {
            request.write_all(part).await.unwrap();
        }
        assert_eq!(secret.open_request(&buffer.0.borrow()).err(), Some(SealError::Truncated));
        request.close().await.unwrap();
        let (opened, sealer) = secret.open_request(&buffer.0.take()).unwrap();
        let (sealed, mut plaintext) = (respond(sealer), Vec::new());
        request.response(&sealed[..]).unwrap().read_to_end(&mut plaintext).await.unwrap();
        let message = parse_binary_http(&plaintext);
        assert_eq!(message.control().status().unwrap().code(), 200);
        (opened, message.content().to_vec())
    };

    let plaintext =
        [b"\x00\x04POST\x05https\x00\x01/\x00\x80\x00\x01\x80", &REQUEST.encode()[..]].concat();
    let seal_stream = |mut sealer: ResponseSealer| {
        let segments = [&[1; 3][..], &[1; 40_000]].map(|bytes| sealer.seal_segment(bytes).unwrap());
        [segments.concat(), sealer.finish_stream().unwrap()].concat()
    };
    assert_eq!(block_on(run_exchange(&plaintext, seal_stream)), (Ok(REQUEST), vec![1; 40_003]));

    // A request in any other framing gets a sealed rejection.
    let mut other_framing = Vec::new();
    parse_binary_http(&plaintext)
        .write_bhttp(Mode::IndeterminateLength, &mut other_framing)
        .unwrap();
    let (request, content) =
        block_on(run_exchange(&other_framing, |sealer| sealer.seal_response(&RESPONSE).unwrap()));
    assert_eq!((request.is_err(), content), (true, RESPONSE.encode()));
}

#[test]
fn stream_opens_only_with_every_segment_once_and_in_order() {
    let (secret, key) = generate_keys();
    for (order, expected_count) in
        [(&[0, 1, 2][..], 3), (&[1, 0], 0), (&[0, 0, 1], 1), (&[0, 2, 1], 1), (&[0, 1, 2, 2], 3)]
    {
        let (sealed, mut opener) = key.seal_request(&REQUEST).unwrap();
        let (_, mut sealer) = secret.open_request(&sealed).unwrap();
        let segments =
            [sealer.seal_segment(b"a"), sealer.seal_segment(b"b"), sealer.finish_stream()];
        let segments = segments.map(Result::unwrap);
        let opened = order.iter().filter(|&&index| opener.open_segment(&segments[index]).is_ok());
        assert_eq!(opened.count(), expected_count, "{order:?}");
    }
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
