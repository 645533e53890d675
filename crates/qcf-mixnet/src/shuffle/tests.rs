//! Faulty authors. Each runs the real prover on a false statement, or alters a valid hop.

use std::collections::BTreeSet;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as BASE;
use zeroize::Zeroizing;

use super::*;
use crate::{
    group::decode_scalar,
    tests::fixture::{BATCH, Servers, create_rng, list_other_batches, shift_point},
};

const HOP: HopContext = HopContext { batch: BATCH, hop: 0, author: 2 };
const ROW_COUNT: usize = 5;

fn create_input(row_count: usize) -> DecodedRows {
    DecodedRows::create_first_input(&BATCH, &[], row_count as u32).unwrap()
}

/// Shuffles with `mapping`, after `alter` has changed the points that are added to the input.
fn verify_faulty_hop(mapping: [usize; ROW_COUNT], alter: impl FnOnce(&mut [Point])) -> Result<()> {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(ROW_COUNT));
    let key = servers.get_key();
    let mut secret =
        ShuffleSecret::from_permutation(&key, Zeroizing::new(mapping.into()), &mut servers.rng);
    alter(&mut secret.masks);
    let shuffle = secret.shuffle(&HOP, &input, &mut servers.rng).unwrap();
    shuffle.proof.verify(&key, &HOP, &input, &shuffle.output).map(drop)
}

fn assert_refused(alter: impl FnOnce(&mut [Point])) {
    assert_eq!(verify_faulty_hop([0, 1, 2, 3, 4], alter), Err(MixnetError::InvalidProof));
}

#[test]
fn author_cannot_drop_a_row_by_duplicating_another() {
    assert_eq!(verify_faulty_hop([3, 1, 4, 0, 2], |_| {}), Ok(()));
    assert_eq!(verify_faulty_hop([3, 1, 4, 0, 3], |_| {}), Err(MixnetError::InvalidProof));
}

#[test]
fn author_cannot_replace_a_row() {
    assert_refused(|masks| masks[..COLUMN_COUNT].fill_with(|| Point::random(&mut create_rng(2))));
}

#[test]
fn author_cannot_tag_any_column() {
    for column in 0..COLUMN_COUNT {
        assert_refused(|masks| masks[COLUMN_COUNT + column] += BASE);
    }
}

#[test]
fn author_cannot_add_tags_that_cancel_across_rows_or_columns() {
    for other_index in [4, COLUMN_COUNT + 3] {
        assert_refused(|masks| {
            masks[3] += BASE;
            masks[other_index] -= BASE;
        });
    }
}

#[test]
fn author_cannot_permute_one_column_differently() {
    let input = create_input(ROW_COUNT);
    let difference = input.points[COLUMN_COUNT + 3] - input.points[3];
    assert_refused(|masks| {
        masks[3] += difference;
        masks[COLUMN_COUNT + 3] -= difference;
    });
}

#[test]
fn author_cannot_give_one_column_its_own_randomizer() {
    let key = Servers::new(2, 4, 1).get_key();
    assert_refused(|masks| masks[5] += key.get_bases()[5]);
}

#[test]
fn every_element_of_a_proof_and_of_an_output_is_checked() {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(3));
    let Shuffle { output, proof, .. } = servers.shuffle_rows(&HOP, &input);
    let verify = |proof: &ShuffleProof, output: &RowList| {
        proof.verify(&servers.get_key(), &HOP, &input, output).map(drop)
    };
    let ProofFields { announcements, weight_responses, product_commitments, product_responses } =
        proof.split_fields();
    let elements = [
        (announcements, 32, true),
        (&weight_responses[..32], 32, false),
        (&weight_responses[32..], MASKED_WEIGHT_SIZE, false),
        (product_commitments, 32, true),
        (product_responses, 32, false),
    ];
    let mut offset = 0;
    for (field, size, is_point) in elements {
        for _ in field.chunks(size) {
            let mut bytes = proof.as_bytes().to_vec();
            match is_point {
                true => shift_point(bytes[offset..].first_chunk_mut().unwrap(), 1),
                false => bytes[offset] ^= 1,
            }
            let altered = ShuffleProof::from_bytes(bytes).unwrap();
            assert_eq!(verify(&altered, &output), Err(MixnetError::InvalidProof), "byte {offset}");
            offset += size;
        }
    }
    assert_eq!(offset, proof.as_bytes().len());
    for index in 0..3 * COLUMN_COUNT {
        let mut elements = output.as_bytes().as_chunks().0.to_vec();
        shift_point(&mut elements[index], 1);
        let altered = RowList::from_bytes(elements.into_flattened()).unwrap();
        assert_eq!(verify(&proof, &altered), Err(MixnetError::InvalidProof), "point {index}");
    }
}

/// Adds `error` to the scalar at `offset`.
fn shift_scalar(bytes: &mut [u8], offset: usize, error: Scalar) {
    let element = bytes[offset..].first_chunk_mut().unwrap();
    *element = (decode_scalar(element).unwrap() + error).to_bytes();
}

#[test]
fn errors_in_the_two_opening_equations_do_not_cancel() {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(ROW_COUNT));
    let (key, Shuffle { output, proof, .. }) =
        (servers.get_key(), servers.shuffle_rows(&HOP, &input));
    let known_weight = proof.decode(&key, &HOP, &input, &output).unwrap().equation_weight;
    let start = proof.as_bytes().len() - proof.split_fields().product_responses.len();
    // The author knows the weight of its unaltered proof.
    for weight in [Scalar::ONE, known_weight] {
        let mut bytes = proof.as_bytes().to_vec();
        shift_scalar(&mut bytes, start, weight);
        shift_scalar(&mut bytes, start + 32, -Scalar::ONE);
        let result = ShuffleProof::from_bytes(bytes).unwrap().verify(&key, &HOP, &input, &output);
        assert_eq!(result.err(), Some(MixnetError::InvalidProof));
    }
}

/// The first two rows are the identity, so equation 4 holds whatever their weights are.
#[test]
fn product_equation_alone_refuses_a_mapping_that_is_no_permutation() {
    let (mut servers, mut input) = (Servers::new(2, 4, 1), create_input(ROW_COUNT));
    input.points[..2 * COLUMN_COUNT].fill(Point::default());
    let (key, rng) = (servers.get_key(), &mut servers.rng);
    for (mapping, is_valid) in [([1, 0, 2, 3, 4], true), ([1, 1, 2, 3, 4], false)] {
        let secret = ShuffleSecret::from_permutation(&key, Zeroizing::new(mapping.into()), rng);
        let Shuffle { output, proof, .. } = secret.shuffle(&HOP, &input, rng).unwrap();
        assert_eq!(proof.decode(&key, &HOP, &input, &output).unwrap().check_product(), is_valid);
        assert_eq!(proof.verify(&key, &HOP, &input, &output).is_ok(), is_valid);
    }
}

/// A field that the transcript omitted could be chosen after the challenges that should follow it.
#[test]
fn each_field_and_the_output_change_every_later_challenge() {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(ROW_COUNT));
    let (key, Shuffle { output, proof, .. }) =
        (servers.get_key(), servers.shuffle_rows(&HOP, &input));
    let list_challenges = |bytes: Vec<u8>, output: &RowList| {
        let proof = ShuffleProof::from_bytes(bytes).unwrap();
        let decoded = proof.decode(&key, &HOP, &input, output).unwrap();
        let FactorChallenges { index_multiplier, offset } = decoded.factor_challenges;
        [decoded.weights[0], index_multiplier + offset, decoded.challenge, decoded.equation_weight]
    };
    let original = list_challenges(proof.as_bytes().to_vec(), &output);
    let list_changes =
        |altered: [Scalar; 4]| [0, 1, 2, 3].map(|index| altered[index] != original[index]);
    let other_output = servers.shuffle_rows(&HOP, &input).output;
    assert_eq!(list_changes(list_challenges(proof.as_bytes().to_vec(), &other_output)), [true; 4]);
    let ProofFields { announcements, weight_responses, product_commitments, product_responses } =
        proof.split_fields();
    let fields = [announcements, weight_responses, product_commitments, product_responses];
    for index in 0..fields.len() {
        for offset in [0, fields[index].len() - 32] {
            let mut altered = fields.map(<[u8]>::to_vec);
            altered[index][offset..offset + 32].fill(0);
            let changes = list_changes(list_challenges(altered.concat(), &output));
            assert_eq!(changes, [0, 1, 2, 3].map(|later| later >= index), "field {index}");
        }
    }
}

/// A sum below 2^128 or above 2^159 would show that a row's weight is small or large.
#[test]
fn author_discards_an_attempt_whose_masked_weight_is_out_of_range() {
    let min_sum = Scalar::from(u128::MAX) + Scalar::ONE;
    let end = min_sum * Scalar::from(1_u32 << 31);
    let sums = [min_sum - Scalar::ONE, min_sum, end - Scalar::ONE, end];
    assert_eq!(sums.each_ref().map(prover::is_masked), [false, true, true, false]);
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(ROW_COUNT));
    let (key, rng) = (servers.get_key(), &mut servers.rng);
    for mask in [Scalar::ZERO, end - Scalar::ONE] {
        let mut secret = ShuffleSecret::generate(&key, ROW_COUNT, rng).unwrap();
        // The attempt's commitment is to another mask, so only a new attempt gives a valid proof.
        secret.attempt.weight_masks[3] = mask;
        let Shuffle { output, proof, .. } = secret.shuffle(&HOP, &input, rng).unwrap();
        proof.verify(&key, &HOP, &input, &output).unwrap();
    }
}

#[test]
fn masked_weights_use_all_159_bits() {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(200));
    let proof = servers.shuffle_rows(&HOP, &input).proof;
    let weights = proof.split_fields().weight_responses[32..].as_chunks::<MASKED_WEIGHT_SIZE>().0;
    for bit in 0..160 {
        let count = weights.iter().filter(|bytes| bytes[bit / 8] >> (bit % 8) & 1 == 1).count();
        let expected = if bit < 159 { 70..131 } else { 0..1 };
        assert!(expected.contains(&count), "bit {bit} is set in {count} of 200 weights");
    }
}

#[test]
fn hops_of_one_and_two_rows_verify() {
    for input in [1, 2].map(create_input) {
        let mut servers = Servers::new(2, 4, 1);
        let Shuffle { output, proof, .. } = servers.shuffle_rows(&HOP, &input);
        proof.verify(&servers.get_key(), &HOP, &input, &output).unwrap();
    }
}

#[test]
fn proof_is_valid_for_only_one_author_hop_batch_and_key() {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(ROW_COUNT));
    let (key, Shuffle { output, proof, .. }) =
        (servers.get_key(), servers.shuffle_rows(&HOP, &input));
    let decoded = proof.verify(&key, &HOP, &input, &output).unwrap();
    assert_eq!(decoded.get_digest(), output.get_digest());
    let batches = list_other_batches().map(|batch| HopContext { batch, ..HOP });
    for context in
        [HopContext { author: 3, ..HOP }, HopContext { hop: 1, ..HOP }].iter().chain(&batches)
    {
        let result = proof.verify(&key, context, &input, &output);
        assert_eq!(result.err(), Some(MixnetError::InvalidProof), "{context:?}");
    }
    let result = proof.verify(&Servers::new(2, 4, 2).get_key(), &HOP, &input, &output);
    assert_eq!(result.err(), Some(MixnetError::InvalidProof));
}

#[test]
fn first_input_digest_covers_the_envelopes_and_the_cover() {
    let rows = [BATCH.derive_cover_row(8), BATCH.derive_cover_row(9)];
    let mut digests = vec![
        BATCH.compute_input_digest(&rows, 4),
        BATCH.compute_input_digest(&rows, 5),
        BATCH.compute_input_digest(&rows[..1], 5),
        BATCH.compute_input_digest(&[rows[1], rows[0]], 4),
    ];
    digests.extend(list_other_batches().map(|batch| batch.compute_input_digest(&rows, 4)));
    assert_eq!(BTreeSet::from_iter(&digests).len(), digests.len());

    let mut servers = Servers::new(2, 4, 1);
    let mut input = DecodedRows::create_first_input(&BATCH, &rows, 4).unwrap();
    assert_eq!(input.get_digest(), digests[0]);
    let Shuffle { output, proof, .. } = servers.shuffle_rows(&HOP, &input);
    input.digest = digests[1];
    let result = proof.verify(&servers.get_key(), &HOP, &input, &output);
    assert_eq!(result.err(), Some(MixnetError::InvalidProof));
}

#[test]
fn other_row_counts_are_refused() {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(ROW_COUNT));
    let (key, valid) = (servers.get_key(), servers.shuffle_rows(&HOP, &input));
    for row_count in [ROW_COUNT - 1, ROW_COUNT + 1] {
        let other = servers.shuffle_rows(&HOP, &create_input(row_count));
        for (proof, output) in [(&other, &valid), (&valid, &other), (&other, &other)] {
            let result = proof.proof.verify(&key, &HOP, &input, &output.output);
            assert!(matches!(result, Err(MixnetError::WrongCount { .. })), "{result:?}");
        }
        let secret = ShuffleSecret::generate(&key, row_count, &mut servers.rng).unwrap();
        let result = secret.shuffle(&HOP, &input, &mut servers.rng);
        assert!(matches!(result, Err(MixnetError::WrongCount { .. })), "{result:?}");
    }
}

#[test]
fn two_hops_of_one_author_do_not_reveal_its_permutation() {
    let key = Servers::new(2, 4, 1).get_key();
    let other_input = DecodedRows::create_first_input(&list_other_batches()[0], &[], 50).unwrap();
    let inputs = [create_input(50), other_input];
    let list_differences = |[first, second]: &[DecodedRows; 2]| -> BTreeSet<_> {
        let subtract = |row| first.select_column(0)(row) - second.select_column(0)(row);
        (0..50).map(|row| subtract(row).compress().0).collect()
    };
    let count_traced_rows = |seeds: [u64; 2]| {
        let outputs = [0, 1].map(|index| {
            let mut rng = create_rng(seeds[index]);
            let secret = ShuffleSecret::generate(&key, 50, &mut rng).unwrap();
            secret.shuffle(&HOP, &inputs[index], &mut rng).unwrap().decoded_output
        });
        list_differences(&inputs).intersection(&list_differences(&outputs)).count()
    };
    assert_eq!(count_traced_rows([1, 2]), 0);
    // The control reuses a secret, which only a repeated seed can do.
    assert_eq!(count_traced_rows([1, 1]), 50);
}

#[test]
fn hop_longer_than_one_multiplication_chunk_verifies() {
    let (mut servers, input) = (Servers::new(2, 4, 1), create_input(8193));
    let Shuffle { output, proof, .. } = servers.shuffle_rows(&HOP, &input);
    assert_eq!(output.as_bytes().len(), RowList::get_size(8193));
    assert_eq!(proof.as_bytes().len(), ShuffleProof::get_size(8193));
    proof.verify(&servers.get_key(), &HOP, &input, &output).unwrap();
}
