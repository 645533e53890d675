//! Faulty share holders, combiners and attesters.

use qcf_crypto::meter::{self, Operation};

use super::fixture::*;
use crate::{
    decryption::Weights,
    group::{Point, compute_lagrange_coefficients, decode_point},
    *,
};

type Alteration = fn(&mut [[[u8; 32]; KEY_COUNT]]);

/// Returns 3 of 5 servers, a slice of 4 rows and its plaintexts.
fn create_slice() -> (Servers, Slice, SlicePlaintexts) {
    let (mut servers, slice) = (Servers::new(3, 5, 1), decode_slice(&create_row_list(4), 0));
    let plaintexts = servers.decrypt_slice(&slice, &[0, 1, 2]);
    (servers, slice, plaintexts)
}

/// Returns ways to alter a table of points, of which the last two keep its unweighted sum.
fn list_alterations() -> [Alteration; 5] {
    [
        |rows| shift_point(&mut rows[3][10], 1),
        |rows| rows[0] = rows[1],
        |rows| rows.swap(0, 1),
        |rows| {
            [(0, 1), (1, -1)].into_iter().for_each(|(row, by)| shift_point(&mut rows[row][2], by))
        },
        |rows| {
            [(0, 1), (1, -1)].into_iter().for_each(|(key, by)| shift_point(&mut rows[2][key], by))
        },
    ]
}

/// Adds errors to two rows that cancel under the weights of `seed`.
fn add_cancelling_errors(rows: &mut [[[u8; 32]; KEY_COUNT]], seed: &qcf_crypto::Digest) {
    let weights = Weights::derive(seed, 2).rows;
    for (row, error) in rows.iter_mut().zip([weights[1], -weights[0]]) {
        row[0] = (decode_point(&row[0]).unwrap() + Point::mul_base(&error)).compress().0;
    }
}

#[test]
fn share_holder_cannot_choose_errors_after_the_weights() {
    let (mut servers, slice, _) = create_slice();
    let (mut shares, key_set) = (servers.create_shares(&slice, 1).shares, servers.key_set);
    let seed = slice.derive_share_seed(&key_set, 1, &shares);
    add_cancelling_errors(&mut shares, &seed);
    let secrets = servers.key_shares[1].decode(&key_set).unwrap();
    let list = slice.prove_shares(&key_set, 1, &*secrets, shares, &mut servers.rng);
    assert_eq!(slice.verify_shares(&key_set, &list).err(), Some(MixnetError::InvalidProof));
}

#[test]
fn combiner_cannot_choose_errors_after_the_weights() {
    let (mut servers, slice, mut plaintexts) = create_slice();
    let statement = slice.compute_statement(&servers.key_set, &plaintexts).unwrap();
    add_cancelling_errors(&mut plaintexts.0, &statement.derive_seed(&servers.key_set));
    let (statement, shares) = servers.attest_slice(&slice, &plaintexts, &[0, 2, 4]);
    assert_eq!(statement.verify(&servers.key_set, &shares), Err(MixnetError::WrongPlaintexts));
}

#[test]
fn any_threshold_many_servers_give_the_same_plaintexts() {
    let (mut servers, slice, plaintexts) = create_slice();
    assert_eq!(servers.decrypt_slice(&slice, &[4, 1, 3]), plaintexts);
}

#[test]
fn altered_shares_are_refused_even_with_a_new_proof() {
    let (mut servers, slice, _) = create_slice();
    let (valid, key_set) = (servers.create_shares(&slice, 1), servers.key_set);
    let secrets = servers.key_shares[1].decode(&key_set).unwrap();
    let mut verify = |shares| {
        let list = slice.prove_shares(&key_set, 1, &*secrets, shares, &mut servers.rng);
        slice.verify_shares(&key_set, &list).map(drop)
    };
    assert_eq!(verify(valid.shares.clone()), Ok(()));
    for alter in list_alterations() {
        let mut shares = valid.shares.clone();
        alter(&mut shares);
        assert_eq!(verify(shares), Err(MixnetError::InvalidProof));
    }
    assert!(matches!(verify(valid.shares[1..].to_vec()), Err(MixnetError::WrongCount { .. })));
}

#[test]
fn share_list_is_valid_for_only_one_server_key_and_batch() {
    let (mut servers, slice, _) = create_slice();
    let (list, key_set) = (servers.create_shares(&slice, 1), &servers.key_set);
    let result = slice.verify_shares(key_set, &ShareList { server: 2, ..list.clone() });
    assert_eq!(result.err(), Some(MixnetError::InvalidProof));
    let result = slice.verify_shares(&Servers::new(3, 5, 2).key_set, &list);
    assert_eq!(result.err(), Some(MixnetError::InvalidProof));
    for batch in list_other_batches() {
        let context = SliceContext { batch, ..*slice.get_context() };
        let result =
            Slice::decode(&context, &create_row_list(4)).unwrap().verify_shares(key_set, &list);
        assert_eq!(result.err(), Some(MixnetError::InvalidProof));
    }
}

#[test]
fn combining_needs_threshold_many_distinct_lists_of_the_slice() {
    let (mut servers, slice, _) = create_slice();
    let other_slice = decode_slice(&create_row_list(3), 0);
    let [first, second, other] =
        [(&slice, 0), (&slice, 1), (&other_slice, 2)].map(|(slice, server)| {
            let list = servers.create_shares(slice, server);
            slice.verify_shares(&servers.key_set, &list).unwrap()
        });
    let combine = |lists: Vec<_>| slice.combine_shares(&servers.key_set, lists).unwrap_err();
    assert!(matches!(combine(vec![&first, &second]), MixnetError::WrongCount { .. }));
    assert_eq!(combine(vec![&first, &second, &first]), MixnetError::DuplicateServer { server: 0 });
    assert!(matches!(combine(vec![&first, &second, &other]), MixnetError::WrongContext { .. }));
}

#[test]
fn server_gets_no_slice_from_rows_outside_the_named_output() {
    let (output, other) = (create_row_list(1025), create_row_list(1026));
    let context = SliceContext { batch: BATCH, output_digest: output.get_digest(), index: 1 };
    let decode = |digests: &RowList, bytes: &RowList, index| {
        let bytes = bytes.get_slice_bytes(index).unwrap();
        Slice::decode_bytes(&context, digests.get_slice_digests(), bytes)
    };
    assert_eq!(decode(&output, &output, 1).unwrap().get_row_count(), 1);
    for result in [
        Slice::decode(&context, &other),
        Slice::decode(&SliceContext { index: 2, ..context }, &output),
        Slice::decode(&SliceContext { index: u32::MAX, ..context }, &output),
        decode(&output, &output, 0),
        decode(&output, &other, 1),
    ] {
        assert!(matches!(result, Err(MixnetError::WrongContext { .. })), "{result:?}");
    }
}

#[test]
fn server_gives_no_shares_with_those_of_another_key() {
    let (mut servers, slice, plaintexts) = create_slice();
    let (key_shares, rng) = (&Servers::new(3, 5, 2).key_shares[0], &mut servers.rng);
    let error = Some(MixnetError::WrongContext { name: "key share" });
    assert_eq!(slice.create_shares(&servers.key_set, key_shares, rng).err(), error);
    assert_eq!(slice.attest(&servers.key_set, key_shares, &plaintexts, rng).err(), error);
}

#[test]
fn combiner_cannot_certify_altered_plaintexts() {
    let (mut servers, slice, mut plaintexts) = create_slice();
    for alter in list_alterations() {
        let mut altered = plaintexts.clone();
        alter(&mut altered.0);
        let (statement, shares) = servers.attest_slice(&slice, &altered, &[0, 2, 4]);
        assert_eq!(statement.verify(&servers.key_set, &shares), Err(MixnetError::WrongPlaintexts));
    }
    plaintexts.0.pop();
    let result = slice.compute_statement(&servers.key_set, &plaintexts);
    assert!(matches!(result, Err(MixnetError::WrongCount { .. })));
}

#[test]
fn one_faulty_attester_cannot_choose_its_share_to_reach_z() {
    let (mut servers, slice, mut plaintexts) = create_slice();
    plaintexts.0.swap(0, 1);
    let (statement, mut shares) = servers.attest_slice(&slice, &plaintexts, &[0, 2, 4]);
    let coefficients = compute_lagrange_coefficients(&[0, 2, 4]);
    let honest_sum: Point =
        (0..2).map(|index| shares[index].point.decode().unwrap() * coefficients[index]).sum();
    let forged = (statement.mask_sum.decode().unwrap() - honest_sum) * coefficients[2].invert();
    shares[2].point = PointBytes::encode(&forged);
    let error = MixnetError::InvalidCheckShare { server: 4 };
    assert_eq!(statement.verify(&servers.key_set, &shares), Err(error));
    assert_eq!(statement.verify_share(&servers.key_set, &shares[2]), Err(error));
    assert_eq!(statement.verify_share(&servers.key_set, &shares[1]), Ok(()));
}

#[test]
fn faulty_attesters_cannot_reuse_an_honest_share_for_another_statement() {
    let (mut servers, slice, plaintexts) = create_slice();
    let (valid, shares) = servers.attest_slice(&slice, &plaintexts, &[0, 1, 2]);
    assert_eq!(valid.verify(&servers.key_set, &shares).unwrap().get_statement(), &valid);
    let (context, digest) = (valid.context, qcf_crypto::Digest([1; 32]));
    let mut contexts = list_other_batches().map(|batch| SliceContext { batch, ..context }).to_vec();
    contexts.extend([
        SliceContext { index: 1, ..context },
        SliceContext { output_digest: digest, ..context },
    ]);
    let statements =
        contexts.into_iter().map(|context| SliceStatement { context, ..valid }).chain([
            SliceStatement { plaintexts_digest: digest, ..valid },
            SliceStatement { ephemeral_sum: valid.mask_sum, ..valid },
            SliceStatement { mask_sum: valid.ephemeral_sum, ..valid },
        ]);
    for statement in statements {
        let [first, second] = [0, 1].map(|server| {
            let key_shares = &servers.key_shares[server];
            statement.create_share(&servers.key_set, key_shares, &mut servers.rng).unwrap()
        });
        let result = statement.verify(&servers.key_set, &[first, second, shares[2]]);
        assert_eq!(result, Err(MixnetError::InvalidCheckShare { server: 2 }), "{statement:?}");
    }
}

#[test]
fn statement_needs_threshold_many_distinct_servers() {
    let (mut servers, slice, plaintexts) = create_slice();
    let (statement, shares) = servers.attest_slice(&slice, &plaintexts, &[0, 1, 2, 3]);
    let verify = |shares: &[CheckShare]| statement.verify(&servers.key_set, shares).unwrap_err();
    assert!(matches!(verify(&shares[..2]), MixnetError::WrongCount { .. }));
    assert!(matches!(verify(&shares), MixnetError::WrongCount { .. }));
    assert_eq!(
        verify(&[shares[0], shares[1], shares[0]]),
        MixnetError::DuplicateServer { server: 0 }
    );
    let unknown = CheckShare { server: 5, ..shares[2] };
    assert!(matches!(verify(&[shares[0], shares[1], unknown]), MixnetError::OutOfRange { .. }));
}

#[test]
fn slice_check_records_its_cost() {
    let (mut servers, slice, plaintexts) = create_slice();
    let (statement, shares) = servers.attest_slice(&slice, &plaintexts, &[0, 1, 2]);
    let (_, cost) = meter::measure(|| statement.verify(&servers.key_set, &shares));
    assert!(cost > Operation::RistrettoMultiplication.get_cost(4 * 3 + 1));
}

#[test]
fn repeated_randomness_does_not_repeat_a_nonce() {
    let (servers, slice, plaintexts) = create_slice();
    let statement = slice.compute_statement(&servers.key_set, &plaintexts).unwrap();
    let weights = Weights::derive(&statement.derive_seed(&servers.key_set), 0).keys;
    let key_shares = &servers.key_shares[0];
    let secret = group::sum_products(&weights, &*key_shares.decode(&servers.key_set).unwrap());
    let other = SliceStatement { mask_sum: statement.ephemeral_sum, ..statement };
    let [first, second] = [statement, other].map(|statement| {
        let proof =
            statement.create_share(&servers.key_set, key_shares, &mut create_rng(1)).unwrap().proof;
        proof.response.decode().unwrap() - proof.challenge.decode().unwrap() * secret
    });
    assert_ne!(first, second);
}
