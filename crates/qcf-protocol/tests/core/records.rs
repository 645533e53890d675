use qcf_crypto::ibe::{Ephemeral, G1Bytes};
use qcf_protocol::{
    Address, LogId, Plaintext, Record, RecordKind, constants::RECORD_SIZE, testing::TestNetwork,
};

use crate::get_address;

const LOG: LogId = LogId { period: 3, mailbox: 5 };

/// Returns the compressed point at infinity.
fn encode_identity_point<const N: usize>() -> [u8; N] {
    std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 })
}

/// Returns a compressed point with a small x coordinate.
fn encode_small_point<const N: usize>(x: u8) -> [u8; N] {
    let mut bytes = [0; N];
    (bytes[0], bytes[N - 1]) = (0x80, x);
    bytes
}

fn encrypt_note(test: &TestNetwork, note: &[u8]) -> Record {
    let plaintext = Plaintext::new(RecordKind::Request, note).unwrap();
    Record::encrypt(
        &test.network,
        &get_address(),
        LOG,
        120,
        &Ephemeral::from_seed(&[1; 32]),
        &plaintext,
    )
    .0
}

fn decrypt_note(
    test: &TestNetwork,
    record: &Record,
    address: &Address,
    period: u32,
    log: LogId,
) -> Option<Vec<u8>> {
    let key =
        test.extract_key(period, address).prepare(&test.network.encode_identity(period, address));
    record.decrypt(&key, log).map(|(plaintext, _)| plaintext.get_body().to_vec())
}

#[test]
fn only_the_identity_and_log_of_a_record_decrypt_it() {
    let test = TestNetwork::new(4, 3, 1);
    for note in [&[][..], b"hello", &[0xff; 256]] {
        let record = encrypt_note(&test, note);
        assert_eq!(decrypt_note(&test, &record, &get_address(), 3, LOG).as_deref(), Some(note));
        assert_eq!(decrypt_note(&test, &record, &get_address(), 4, LOG), None);
        assert_eq!(
            decrypt_note(&test, &record, &Address::parse("bo@news.example").unwrap(), 3, LOG),
            None
        );
        assert_eq!(
            decrypt_note(&test, &record, &get_address(), 3, LogId { mailbox: 6, ..LOG }),
            None
        );
    }
    assert!(Plaintext::new(RecordKind::Request, &[0; 257]).is_err());
}

#[test]
fn a_record_with_any_changed_byte_decrypts_to_nothing() {
    let test = TestNetwork::new(4, 3, 1);
    let key = test
        .extract_key(3, &get_address())
        .prepare(&test.network.encode_identity(3, &get_address()));
    let record = encrypt_note(&test, b"hello");
    for index in 0..RECORD_SIZE {
        let mut changed = record;
        changed.0[index] ^= 0x20;
        assert!(changed.decrypt(&key, LOG).is_none(), "byte {index}");
    }
}

#[test]
fn a_point_outside_the_group_yields_no_secret_even_if_the_tag_matches() {
    let test = TestNetwork::new(4, 3, 1);
    let key = test.extract_key(3, &get_address()).prepare(b"identity");
    assert!(key.decapsulate(&Ephemeral::from_seed(&[1; 32]).get_point(), Some).is_some());
    // About half of the small x coordinates are on the curve, and none is in the subgroup.
    for point in (0..16).map(encode_small_point).chain([encode_identity_point()]) {
        assert!(key.decapsulate(&G1Bytes(point), Some).is_none());
        assert!(Ephemeral::from_seed(&[1; 32]).agree(&G1Bytes(point)).is_err());
    }
}
