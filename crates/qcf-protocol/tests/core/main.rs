//! Tests of the formats and verification rules that every party shares.

mod chain;
mod changes;
mod epochs;
mod merkle;
mod messages;
mod network;
mod notes;
mod read;
mod receipts;
mod records;
mod rules;
mod slots;

use proptest::test_runner::{Config, RngSeed};
use qcf_crypto::ibe::G1Bytes;
use qcf_protocol::{
    Address, LogId, MailboxQuery, Nonce, ReceiptProof, Record, VerifiedHead, mailbox::verify_heads,
    testing::TestNetwork,
};
use rand::{SeedableRng, rngs::StdRng};

fn get_seeded_config() -> Config {
    Config {
        cases: 128,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}

fn get_address() -> Address {
    Address::parse("ada@news.example").unwrap()
}

/// Returns a network of 7 servers with `record_count` records in the mailbox of [`get_address`],
/// and that mailbox's head.
fn create_filled_network(record_count: usize) -> (TestNetwork, VerifiedHead) {
    let (mut test, mut rng) = (TestNetwork::new(7, 3, 1), StdRng::seed_from_u64(2));
    let selector = test.network.select_mailbox(&get_address());
    let query = MailboxQuery::new(&test.network, &selector);
    let records = (0..record_count).map(|_| Record::create_cover(&G1Bytes([0; 48]), 0, &mut rng));
    test.logs
        .insert(LogId { period: 0, mailbox: query.get_mailbox(0).unwrap() }, records.collect());
    let (heads, _) = test.create_heads(&Nonce([0; 32]), &query);
    let checkpoint = heads.checkpoint.verify(&test.network).unwrap();
    let head = verify_heads(&test.network, &checkpoint, &selector, heads.proofs).unwrap().remove(0);
    (test, head)
}

/// Returns the receipt of position 260 of a log of 300 records.
fn create_receipt() -> (TestNetwork, ReceiptProof) {
    let (test, head) = create_filled_network(300);
    let page = head.verify_page(256..300, test.create_page(head.get_log(), 300, 256..300)).unwrap();
    let receipt = page.find_receipt(&test.logs[&head.get_log()][260]).unwrap();
    (test, receipt)
}
