//! Runs the executor on blocks that a faulty leader could propose. A voter executes a block before it verifies
//! any signature, so a panic here would end every honest server.
//!
//! An input selects a transaction of a simulation with the state that it was proposed on, and then mutates the
//! block. `fuzz/fuzz_targets/executor.rs` and the simulation's `executor_fuzzing.rs` supply the inputs.

mod corpus;
mod fields;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Body, constants::HEADER_VERSION, mixing::Transaction};
use qcf_server::{Executor, replica::messages::to_record_key};

pub use self::{
    corpus::{Corpus, Sample},
    fields::{FieldEdit, list_integer_fields},
};

const MAX_MUTATION_COUNT: usize = 16;
/// A voter's clock limits the time of a block, which can still follow its parent by an outage of 200 days.
const MAX_DELAY_EXPONENT: u8 = 34;

/// Every index is reduced to its range, so every value is an input.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Input {
    pub kind_index: u8,
    pub sample_index: u8,
    pub mutations: Vec<Mutation>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Mutation {
    /// Alters the last transaction.
    EditField {
        field_index: u16,
        edit: FieldEdit,
    },
    /// Appends the transaction that was proposed `offset` samples after the selected one.
    AppendTransaction {
        offset: i8,
    },
    /// Moves the change of the last transaction, if it has one, into the block's own field.
    EndEpoch,
    /// The block follows its parent by 2^`exponent` ms.
    Delay {
        exponent: u8,
    },
    UseFirstHeaderVersion,
}

impl Input {
    /// Reads mutations up to the first invalid one, so that the fuzzer need not match a length prefix.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[kind_index, sample_index], mut rest) = bytes.split_first_chunk()?;
        let mutations = std::iter::from_fn(|| Mutation::deserialize(&mut rest).ok());
        let mutations = mutations.take(MAX_MUTATION_COUNT).collect();
        Some(Self { kind_index, sample_index, mutations })
    }
}

impl Corpus {
    /// Returns whether the executor takes the block of `input`, whose proofs it then verifies as a voter does.
    pub fn check_input(&self, input: &Input) -> bool {
        let index = self.select_sample(input.kind_index, input.sample_index);
        let Sample { network, parent, transaction } = &self.samples[index];
        let (mut version, mut delay_ms) = (HEADER_VERSION, 1);
        let (mut transactions, mut change) = (vec![transaction.clone()], None);
        for mutation in &input.mutations {
            match (*mutation, transactions.last_mut()) {
                (Mutation::EditField { field_index, edit }, Some(last)) => {
                    if let Some(edited) = edit.apply(last, field_index.into()) {
                        *last = edited;
                    }
                }
                (Mutation::AppendTransaction { offset }, _) => {
                    let sample = self.samples.get(index.saturating_add_signed(offset.into()));
                    transactions.extend(sample.map(|it| it.transaction.clone()));
                }
                (
                    Mutation::EndEpoch,
                    Some(Transaction::Handover(it) | Transaction::Reshare(it)),
                ) => {
                    change = Some(it.clone());
                    transactions.pop();
                }
                (Mutation::Delay { exponent }, _) => {
                    delay_ms = 1 << (exponent % (MAX_DELAY_EXPONENT + 1))
                }
                (Mutation::UseFirstHeaderVersion, _) => version = 1,
                (Mutation::EditField { .. } | Mutation::EndEpoch, _) => {}
            }
        }
        let (view, time_ms) = (parent.view + 1, parent.time_ms + delay_ms);
        let mut executor = Executor::with_version(network, parent, version, view, time_ms).unwrap();
        // An error changes nothing, so the other transactions still make a block.
        let transaction_count = transactions.len();
        transactions.retain(|it| {
            executor.add_transaction(it, to_record_key(&it.compute_id()), |_, _| None).is_ok()
        });
        let is_whole = transactions.len() == transaction_count;
        let transactions = transactions.into_iter().map(Arc::new).collect();
        let Ok(executed) = executor.build_block(Body { transactions, change, ..Body::default() })
        else {
            return false;
        };
        for (context, it) in executed.proof_contexts.iter().zip(&executed.block.body.transactions) {
            let _ = context.verify(network, it);
        }
        is_whole
    }
}
