//! Answers every query at once, with the response that costs the most to decode and refuse.

use qcf_consensus::Channel;
use qcf_crypto::ed25519::Signature;
use qcf_protocol::{
    Block, Body, Header, RecordGroup,
    constants::{MAX_BLOCK_GROUP_COUNT, MAX_BLOCK_RECORD_COUNT, MAX_GROUP_RECORD_COUNT},
};
use qcf_server::replica::messages::{
    Query, QueryResponse, RecoveryMessage, decode_message, encode_message,
};

use super::{Attack, flood::create_costly_status};
use crate::{cluster::Cluster, network::Message};

pub struct CostlyResponses;

impl Attack for CostlyResponses {
    fn alter_received(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        let content =
            decode_message(&message.bytes).filter(|_| message.channel == Channel::Recovery);
        let Some(RecoveryMessage::Query(id, query)) = content else { return Some(message) };
        let submissions = vec![cluster.create_submission(); MAX_BLOCK_RECORD_COUNT];
        let response = match query {
            Query::Blocks { .. } => {
                let body = Body { submissions, ..Body::default() };
                let header = cluster.find_latest_checkpoint()?.header;
                let header = Header { body_digest: body.compute_digest(), ..header };
                QueryResponse::Blocks(vec![Block { header, body }.into()])
            }
            Query::Payloads { .. } => {
                let records =
                    vec![(submissions[0].log, submissions[0].record); MAX_GROUP_RECORD_COUNT];
                let group = RecordGroup { slot: 0, records, pass: Signature([0; 64]) };
                let groups = vec![group.into(); MAX_BLOCK_GROUP_COUNT];
                QueryResponse::Payloads(Box::new(Body { groups, ..Body::default() }))
            }
            Query::Status { .. } => {
                QueryResponse::Status(create_costly_status(cluster, 180 << 10)?)
            }
            _ => QueryResponse::Status(create_costly_status(cluster, 4 << 20)?),
        };
        cluster.peers.lock().send_message(Message {
            sender: message.recipient,
            recipient: message.sender,
            channel: Channel::Recovery,
            bytes: encode_message(&RecoveryMessage::Response(id, Some(response))),
        });
        None
    }
}
