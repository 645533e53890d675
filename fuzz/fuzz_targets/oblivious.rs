//! Gateway keys, routes and sealed envelopes. The input is also applied to valid envelopes as an XOR mask.

#![no_main]

use std::sync::LazyLock;

use qcf_crypto::ed25519;
use qcf_protocol::oblivious::{GatewaySecret, KeyList, Route, VerifiedGatewayKey};
use qcf_protocol::{Request, Response, codec};

static IDENTITY: LazyLock<ed25519::SigningKey> =
    LazyLock::new(|| ed25519::SigningKey::from_bytes(&[1; 32]));
static SECRET: LazyLock<GatewaySecret> = LazyLock::new(|| GatewaySecret::generate(0, &IDENTITY));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let identity_key = IDENTITY.get_public_key();
    let _ = Route::decode_prefix(bytes);
    let _ = VerifiedGatewayKey::decode(bytes, &identity_key);
    let _ = codec::decode(bytes, usize::MAX).map(|list: KeyList| list.find_key(&identity_key));
    assert!(SECRET.open_request(bytes).is_err());

    let key = SECRET.get_signed_key().verify(&identity_key).unwrap();
    let (request, opener) = key.seal_request(&Request::Transitions(1)).unwrap();
    if let Ok((opened, _)) = SECRET.open_request(&apply_mask(&request, bytes)) {
        assert_eq!(opened.unwrap(), Request::Transitions(1));
    }
    let (_, sealer) = SECRET.open_request(&request).unwrap();
    let response = sealer.seal_response(&Response::Transitions(Vec::new())).unwrap();
    if let Ok(opened) = opener.open_response(&apply_mask(&response, bytes)) {
        assert_eq!(opened, Response::Transitions(Vec::new()));
    }

    let (request, mut opener) = key.seal_request(&Request::Transitions(1)).unwrap();
    let segment = SECRET.open_request(&request).unwrap().1.seal_segment(b"chunk").unwrap();
    if let Ok(opened) = opener.open_segment(&apply_mask(&segment, bytes)) {
        assert_eq!(opened.unwrap(), b"chunk");
    }
});

/// The result is truncated to the length of `mask`.
fn apply_mask(envelope: &[u8], mask: &[u8]) -> Vec<u8> {
    envelope.iter().zip(mask).map(|(byte, mask)| byte ^ mask).collect()
}
