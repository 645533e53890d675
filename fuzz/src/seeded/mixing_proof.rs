//! No altered proof of a hop or a decryption verifies, and honest servers can mix any rows that decode.

use std::{num::NonZeroU32, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;
use qcf_mixnet::{
    BatchContext, CheckShare, DecodedRows, HopContext, ROW_SIZE, RowList, ShareList, Shuffle,
    ShuffleProof, ShuffleSecret, Slice, SliceContext, SlicePlaintexts, SliceStatement,
};

use super::{MIXING_KEY, MixingKey, create_rng, decode_input, encode_all, refuse_forgery};

const BATCH: BatchContext =
    BatchContext { network_id: Digest([7; 32]), key_number: 0, slot: 5, index: 0 };
const HOP: HopContext = HopContext { batch: BATCH, hop: 0, author: 1 };
const ROW_COUNT: u32 = 3;

static INPUT_ROWS: LazyLock<DecodedRows> =
    LazyLock::new(|| DecodedRows::create_first_input(&BATCH, &[], ROW_COUNT).unwrap());
static SHUFFLE: LazyLock<Shuffle> = LazyLock::new(|| shuffle_rows(&INPUT_ROWS));
static SLICE: LazyLock<Slice> = LazyLock::new(|| decode_slice(&SHUFFLE.output));
static DECRYPTION: LazyLock<Decryption> = LazyLock::new(|| decrypt_slice(&SLICE));
static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let Decryption { lists, plaintexts, statement, shares } = &*DECRYPTION;
    let (output, proof) = (SHUFFLE.output.clone(), SHUFFLE.proof.clone());
    let create_check = |shares| Input::Check(*statement, shares);
    let inputs = [
        Input::Hop { output: output.clone(), proof },
        Input::Plaintexts(plaintexts.clone()),
        create_check(shares.clone()),
        create_check(shares.iter().rev().copied().collect()),
        Input::Rows(output),
        Input::Rows(RowList::from_bytes(vec![0; ROW_SIZE]).unwrap()),
    ];
    encode_all(inputs.into_iter().chain(lists.iter().cloned().map(Input::Shares)))
});

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    Hop {
        output: RowList,
        proof: ShuffleProof,
    },
    Shares(ShareList),
    Plaintexts(SlicePlaintexts),
    Check(SliceStatement, Vec<CheckShare>),
    /// The input of an honest hop, which a liar may have chosen.
    Rows(RowList),
}

struct Decryption {
    lists: [ShareList; 2],
    plaintexts: SlicePlaintexts,
    statement: SliceStatement,
    shares: Vec<CheckShare>,
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    SEEDS.clone()
}

pub fn check_input(bytes: &[u8]) -> bool {
    let key_set = &MIXING_KEY.key_set;
    let is_valid = match decode_input(bytes) {
        Some(Input::Hop { output, proof }) => {
            proof.verify(key_set.get_encryption_key(), &HOP, &INPUT_ROWS, &output).is_ok()
        }
        Some(Input::Shares(list)) => SLICE.verify_shares(key_set, &list).is_ok(),
        Some(Input::Plaintexts(plaintexts)) => {
            check_records(&plaintexts);
            SLICE.compute_statement(key_set, &plaintexts) == Ok(DECRYPTION.statement)
        }
        Some(Input::Check(statement, shares)) => statement.verify(key_set, &shares).is_ok(),
        Some(Input::Rows(rows)) => return rows.decode().map(|rows| mix_rows(&rows)).is_ok(),
        None => false,
    };
    refuse_forgery(is_valid, bytes, &SEEDS)
}

fn mix_rows(rows: &DecodedRows) {
    let (Shuffle { output, proof, .. }, key_set) = (shuffle_rows(rows), &MIXING_KEY.key_set);
    proof.verify(key_set.get_encryption_key(), &HOP, rows, &output).unwrap();
    let Decryption { plaintexts, statement, shares, .. } = decrypt_slice(&decode_slice(&output));
    statement.verify(key_set, &shares).unwrap();
    check_records(&plaintexts);
}

fn check_records(plaintexts: &SlicePlaintexts) {
    let records = plaintexts.decode_records(NonZeroU32::MIN);
    assert!(records.iter().all(|parts| parts.mailbox == 0 && parts.point.decode().is_ok()));
}

fn shuffle_rows(rows: &DecodedRows) -> Shuffle {
    let (key, rng) = (MIXING_KEY.key_set.get_encryption_key(), &mut create_rng());
    ShuffleSecret::generate(key, rows.get_row_count(), rng)
        .unwrap()
        .shuffle(&HOP, rows, rng)
        .unwrap()
}

fn decode_slice(output: &RowList) -> Slice {
    let context = SliceContext { batch: BATCH, output_digest: output.get_digest(), index: 0 };
    Slice::decode(&context, output).unwrap()
}

/// Servers 0 and 1 decrypt, and the others attest.
fn decrypt_slice(slice: &Slice) -> Decryption {
    let (MixingKey { key_set, shares, .. }, rng) = (&*MIXING_KEY, &mut create_rng());
    let lists = [0, 1].map(|server| slice.create_shares(key_set, &shares[server], rng).unwrap());
    let verified = lists.each_ref().map(|list| slice.verify_shares(key_set, list).unwrap());
    let plaintexts = slice.combine_shares(key_set, &verified).unwrap();
    let [(statement, first), (_, second)] =
        [2, 3].map(|server| slice.attest(key_set, &shares[server], &plaintexts, rng).unwrap());
    Decryption { lists, plaintexts, statement, shares: vec![first, second] }
}
