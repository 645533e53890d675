//! No evidence file blames an honest server, also if a liar signs whatever it has altered.
//!
//! An input is a network file, a zero byte and an evidence file. The simulation's tests write the seeds.

#![no_main]

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use qcf_fuzz::seeded::TEST_NETWORK;
use qcf_protocol::{CompactTransition, Digest, Network, ServerIndex, codec};
use qcf_server::replica::{Evidence, HopInput, MAX_EVIDENCE_SIZE, verify_evidence};

/// It lies in no seed.
const HONEST_SERVER: ServerIndex = 3;
/// The signer of the seeds' hops and claims.
const LIAR: usize = 2;

/// Parsing one takes longer than most verifications.
static NETWORKS: Mutex<BTreeMap<String, Arc<Network>>> = Mutex::new(BTreeMap::new());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(index) = bytes.iter().position(|byte| *byte == 0) else { return };
    let Some(network) = parse_network(&bytes[..index]) else { return };
    let file = &bytes[index + 1..];
    for file in [Some(file.to_vec()), sign_again(&network, file)].into_iter().flatten() {
        assert!(!verify_evidence(&network, &file).is_ok_and(|it| it.server == HONEST_SERVER));
    }
});

fn parse_network(bytes: &[u8]) -> Option<Arc<Network>> {
    let (text, mut networks) = (str::from_utf8(bytes).ok()?, NETWORKS.lock().unwrap());
    if !networks.contains_key(text) {
        networks.insert(text.into(), Arc::new(Network::parse(text).ok()?));
    }
    networks.get(text).cloned()
}

/// Returns `file` with the liar's signature on its altered hop or claim.
fn sign_again(network: &Network, file: &[u8]) -> Option<Vec<u8>> {
    let content = file.strip_prefix(b"qcf-evidence-1\n")?;
    let (_, _, mut evidence): (Digest, Vec<CompactTransition>, Evidence) =
        codec::decode(content, MAX_EVIDENCE_SIZE).ok()?;
    let key = &TEST_NETWORK.servers[LIAR].signing_key;
    match &mut evidence {
        Evidence::Hop { hop, input, output, proof, .. } => {
            let mut statement = hop.statement;
            let batch = statement.hop.batch.create_context(network, statement.key_number);
            statement.input_digest = match input {
                HopInput::First { cover_count: 1000.., .. } => return None,
                HopInput::First { envelope_rows, cover_count } => {
                    batch.compute_input_digest(envelope_rows, *cover_count)
                }
                HopInput::Output(rows) => rows.get_digest(),
            };
            statement.output_digest = output.get_digest();
            statement.proof_digest = proof.compute_digest();
            *hop = statement.sign_as_author(network, key);
        }
        Evidence::Shares { claim, key_set, .. }
        | Evidence::CheckShare { claim, key_set, .. }
        | Evidence::Combination { claim, key_set, .. } => {
            claim.claim.key_set_digest = key_set.compute_digest();
            claim.signature = claim.claim.sign(key);
        }
        _ => return None,
    }
    Some(evidence.encode(network))
}
