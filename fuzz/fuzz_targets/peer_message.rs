//! Messages and votes between servers.

#![no_main]

use qcf_fuzz::NETWORK;
use qcf_server::replica::messages::{
    PendingMessage, ProposalMessage, QueryResponse, RecoveryMessage, decode_message,
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = qcf_consensus::votes::decode_vote(&bytes::Bytes::copy_from_slice(bytes));
    if let Some(ProposalMessage::Whole(block)) = decode_message(bytes) {
        block.body.compute_digest();
        block.body.build_nonce_tree();
        block.body.groups.iter().for_each(|group| _ = group.check_records(&NETWORK));
    }
    if let Some(PendingMessage { change: Some(change), .. }) = decode_message(bytes) {
        let _ = change.verify(&NETWORK);
    }
    match decode_message(bytes) {
        Some(RecoveryMessage::Response(_, Some(QueryResponse::Summary(summary)))) => {
            let _ = summary.verify(&NETWORK);
        }
        Some(RecoveryMessage::EpochEnd(checkpoint)) => _ = checkpoint.verify(&NETWORK),
        _ => {}
    }
});
