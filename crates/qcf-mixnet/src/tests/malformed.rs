//! Every altered message gets an error from its decoder or its verifier, and never a panic.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;

use super::fixture::*;
use crate::*;

/// Checks that `is_valid` accepts `message`, and nothing that decodes from altered bytes.
fn assert_alterations_refused<T: BorshSerialize + BorshDeserialize>(
    message: &T,
    is_valid: impl Fn(T) -> bool,
) {
    let (bytes, mut rng) = (borsh::to_vec(message).unwrap(), create_rng(1));
    let is_accepted = |bytes: &[u8]| borsh::from_slice(bytes).is_ok_and(&is_valid);
    assert!(is_accepted(&bytes));
    assert!(!is_accepted(&[&bytes[..], &[0]].concat()));
    assert!((0..bytes.len()).all(|length| !is_accepted(&bytes[..length])));
    // The first bytes hold the indexes and counts.
    let offsets = (0..8).chain((8..bytes.len()).step_by(bytes.len().div_ceil(100)));
    for offset in offsets {
        let mut variants = [(); 3].map(|()| bytes.clone());
        variants[0][offset] ^= 1 << rng.random_range(0..8);
        variants[1][offset..].iter_mut().take(32).for_each(|byte| *byte = 0xff);
        variants[2][offset..].iter_mut().take(64).for_each(|byte| *byte = 0);
        for altered in variants.iter().filter(|altered| **altered != bytes) {
            assert!(!is_accepted(altered), "offset {offset} of {}", std::any::type_name::<T>());
        }
    }
}

#[test]
fn altered_dkg_messages_are_refused() {
    let (context, mut rng) = (create_dkg_context(2, 4), create_rng(1));
    let (dkg, secrets) = start_dkg(context, &[], &mut rng);
    let key = secrets[0].create_key(&context, 0, &mut rng);
    assert_alterations_refused(&key, |key| key.verify(&context, 0).is_ok());
    let dealing = dkg.deal_with_invalid_shares(0, &[1], &mut rng).unwrap();
    assert_alterations_refused(&dealing, |dealing| dkg.verify_dealing(&dealing).is_ok());
    let dealing = dkg.verify_dealing(&dealing).unwrap();
    let complaint = Complaint::create(&dealing, 1, &secrets[1], &mut rng);
    assert_alterations_refused(&complaint, |complaint| {
        dkg.verify_complaint(&dealing, &complaint).is_ok()
    });

    let dealings = create_dealings(&dkg, &mut rng);
    let key_set = dkg.aggregate_dealings(&dealings).unwrap();
    let (decoded, shares) =
        (key_set.decode().unwrap(), open_shares(&dkg, &dealings, 1, &secrets[1]));
    let key_shares = dkg.aggregate_shares(&decoded, 1, &shares).unwrap();
    assert_alterations_refused(&key_shares, |shares| shares.verify(&decoded).is_ok());
    assert_alterations_refused(&key_set, |key_set| {
        key_set.decode().is_ok_and(|key_set| key_shares.verify(&key_set).is_ok())
    });
}

#[test]
fn altered_envelopes_and_hops_are_refused() {
    let mut servers = Servers::new(2, 4, 1);
    let (context, key) = (servers.get_envelope_context(), servers.get_key());
    let sealed = servers.seal_plaintext(&RowPlaintext([1; 330]));
    assert_alterations_refused(&sealed, |row| {
        row.verify(&context).is_ok() || SealedRow::verify_each([(&context, &row)])[0].is_ok()
    });
    let input = DecodedRows::create_first_input(&BATCH, &[sealed.row], 1).unwrap();
    let hop = HopContext { batch: BATCH, hop: 0, author: 0 };
    let Shuffle { output, proof, .. } = servers.shuffle_rows(&hop, &input);
    assert_alterations_refused(&proof, |proof| proof.verify(&key, &hop, &input, &output).is_ok());
    assert_alterations_refused(&output, |output| proof.verify(&key, &hop, &input, &output).is_ok());
}

#[test]
fn altered_decryption_messages_are_refused() {
    let (mut servers, slice) = (Servers::new(2, 4, 1), decode_slice(&create_row_list(2), 0));
    let (list, plaintexts) =
        (servers.create_shares(&slice, 0), servers.decrypt_slice(&slice, &[0, 1]));
    let ((statement, shares), key_set) =
        (servers.attest_slice(&slice, &plaintexts, &[2, 3]), &servers.key_set);
    assert_alterations_refused(&list, |list| slice.verify_shares(key_set, &list).is_ok());
    assert_alterations_refused(&plaintexts, |plaintexts| {
        assert_eq!(plaintexts.decode_records(LOG_COUNT).len(), plaintexts.0.len());
        slice.compute_statement(key_set, &plaintexts) == Ok(statement)
    });
    assert_alterations_refused(&statement, |statement| statement.verify(key_set, &shares).is_ok());
    assert_alterations_refused(&shares, |shares| statement.verify(key_set, &shares).is_ok());
}

#[test]
fn byte_strings_decode_only_at_the_size_of_a_row_count() {
    let list_sizes = |is_valid: fn(Vec<u8>) -> bool| -> Vec<usize> {
        (0..1000).filter(|size| is_valid(vec![0; *size])).collect()
    };
    assert_eq!(list_sizes(|bytes| RowList::from_bytes(bytes).is_ok()), [384, 768]);
    assert_eq!(list_sizes(|bytes| ShuffleProof::from_bytes(bytes).is_ok()), [692, 776, 860, 944]);
}

#[test]
fn row_counts_outside_the_limits_are_refused() {
    let (key, too_many) = (Servers::new(2, 4, 1).get_key(), MAX_ROW_COUNT + 1);
    for error in [
        RowList::from_bytes(vec![0; RowList::get_size(too_many)]).err(),
        ShuffleProof::from_bytes(vec![0; ShuffleProof::get_size(too_many)]).err(),
        ShuffleSecret::generate(&key, 0, &mut create_rng(1)).err(),
        ShuffleSecret::generate(&key, too_many, &mut create_rng(1)).err(),
        DecodedRows::create_first_input(&BATCH, &[], 0).err(),
        DecodedRows::create_first_input(&BATCH, &[], u32::MAX).err(),
    ] {
        assert!(
            matches!(error, Some(MixnetError::OutOfRange { name: "row count", .. })),
            "{error:?}"
        );
    }
    let result = DecodedRows::create_first_input(&BATCH, &[Row([1; ROW_SIZE])], 1);
    assert_eq!(result.err(), Some(MixnetError::InvalidPoint));
}

#[test]
fn decoders_refuse_a_count_above_the_limit_before_reading_items() {
    fn assert_limit<T: BorshDeserialize>(prefix: &[u8], limit: usize) {
        let is_over_limit = |count: usize| {
            let bytes = [prefix, &(count as u32).to_le_bytes()].concat();
            borsh::from_slice::<T>(&bytes).err().unwrap().to_string().contains("exceeds the limit")
        };
        assert!(!is_over_limit(limit) && is_over_limit(limit + 1));
    }
    assert_limit::<RowList>(&[], RowList::get_size(MAX_ROW_COUNT));
    assert_limit::<ShuffleProof>(&[], ShuffleProof::get_size(MAX_ROW_COUNT));
    assert_limit::<SlicePlaintexts>(&[], 1024);
    assert_limit::<ShareList>(&[0; 2], 1024);
    assert_limit::<KeySet>(&[0; 2], 43);
    assert_limit::<Dealing>(&[0; 2], 43);
    assert_limit::<Dealing>(&[0; 2 + 4 + 32], 128);
}
