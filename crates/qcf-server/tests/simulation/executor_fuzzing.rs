//! A short seeded run of the fuzz target `executor`. `QCF_SIMULATION_SEEDS` selects other random inputs.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::LazyLock,
};

use qcf_testing::block_fuzzer::{Corpus, FieldEdit, Input, Mutation, list_integer_fields};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::random_faults::list_seeds;

const KIND_COUNT: usize = 17;
const INPUT_COUNT_PER_SEED: usize = 1000;
/// The values at which an index, a count or a sum is likely to overflow.
const EDITS: [FieldEdit; 11] = [
    FieldEdit::Set { exponent: 0, addend: -1 },
    FieldEdit::Set { exponent: 2, addend: 0 },
    FieldEdit::Set { exponent: 7, addend: 0 },
    FieldEdit::Set { exponent: 63, addend: 0 },
    FieldEdit::Set { exponent: 64, addend: -1 },
    FieldEdit::Add { addend: -1 },
    FieldEdit::Add { addend: 1 },
    FieldEdit::Clear,
    FieldEdit::RemoveElement,
    FieldEdit::RepeatElement { count: 1 },
    FieldEdit::RepeatElement { count: 130 },
];

static CORPUS: LazyLock<Corpus> = LazyLock::new(Corpus::record);

#[test]
fn no_edit_of_one_field_of_an_unverified_transaction_makes_the_executor_panic() {
    assert_eq!(CORPUS.kinds.len(), KIND_COUNT, "{:?}", CORPUS.kinds.keys());
    let mut inputs = Vec::new();
    for (kind_index, (&kind, indexes)) in (0..).zip(&CORPUS.kinds) {
        // The first change is of the parameters, and the last of the roster.
        let sample_indexes = if kind == "change" { vec![0, indexes.len() - 1] } else { vec![0] };
        for sample_index in sample_indexes {
            let transaction = &CORPUS.samples[indexes[sample_index]].transaction;
            for field_index in 0..list_integer_fields(transaction).len() as u16 {
                inputs.extend(EDITS.map(|edit| {
                    let mut mutations = vec![Mutation::EditField { field_index, edit }];
                    mutations.extend((kind == "change").then_some(Mutation::EndEpoch));
                    Input { kind_index, sample_index: sample_index as u8, mutations }
                }));
            }
        }
    }
    check_inputs(inputs);
}

#[test]
fn no_random_block_of_unverified_transactions_makes_the_executor_panic() {
    for seed in list_seeds(0..3) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let create_input = |_| {
            let mutations = (0..rng.random_range(1..8)).map(|_| create_mutation(rng)).collect();
            Input { kind_index: rng.random(), sample_index: rng.random(), mutations }
        };
        check_inputs((0..INPUT_COUNT_PER_SEED).map(create_input).collect());
    }
}

fn create_mutation(rng: &mut StdRng) -> Mutation {
    match rng.random_range(0..12) {
        0 => Mutation::EndEpoch,
        1 => Mutation::Delay { exponent: rng.random() },
        2 => Mutation::UseFirstHeaderVersion,
        3..7 => Mutation::AppendTransaction { offset: rng.random_range(-2..10) },
        _ => Mutation::EditField { field_index: rng.random(), edit: *EDITS.choose(rng).unwrap() },
    }
}

fn check_inputs(inputs: Vec<Input>) {
    let (mut taken_count, mut failures) = (0, Vec::new());
    for input in &inputs {
        match catch_unwind(AssertUnwindSafe(|| CORPUS.check_input(input))) {
            Ok(is_taken) => taken_count += usize::from(is_taken),
            Err(_) => failures.push(input),
        }
    }
    println!("the executor has taken {taken_count} of {} blocks", inputs.len());
    assert!(failures.is_empty(), "{} panics, the first for {:?}", failures.len(), failures[0]);
    assert!(taken_count > inputs.len() / 10, "the inputs fail the first checks");
}
