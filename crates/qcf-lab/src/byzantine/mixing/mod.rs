//! The lies of authors, attesters, combiners and dealers, and those told to senders.

pub mod equivocate_hop;
pub mod false_complaint;
pub mod forge_acceptance;
pub mod forge_attestation;
pub mod forge_manifest;
pub mod forge_value;
pub mod trickle_mixing;
pub mod withhold_mixing;

use bytes::Bytes;
use qcf_consensus::Channel;
use qcf_server::replica::messages::{Query, QueryResponse, RecoveryMessage, decode_message};

/// Returns the message if it asks for a job, or carries a job's result or a part of a blob.
fn decode_mixing_message(channel: Channel, bytes: &Bytes) -> Option<RecoveryMessage> {
    (channel == Channel::Recovery).then(|| decode_message(bytes))?.filter(|message| {
        matches!(
            message,
            RecoveryMessage::Query(_, Query::Mixing(_))
                | RecoveryMessage::Response(
                    _,
                    Some(QueryResponse::Mixing(_) | QueryResponse::Blob(_))
                )
        )
    })
}
