//! As an author, signs two statements for one hop. Some attesters get the real one, and the others one
//! whose output is the hop's input, which they already hold and which would shuffle nothing.

use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey};
use qcf_protocol::mixing::HopStatement;
use qcf_server::replica::messages::{JobRequest, Query, RecoveryMessage, encode_message};

use super::decode_mixing_message;
use crate::byzantine::behavior::{Behavior, RoundRobin, Server};

#[derive(Default)]
pub struct EquivocateHop {
    sends_twin: RoundRobin,
}

impl Behavior for EquivocateHop {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        if let Some(RecoveryMessage::Query(id, Query::Mixing(mut request))) =
            decode_mixing_message(channel, &bytes)
            && let JobRequest::AttestHop(hop, ..) = &mut *request
            && let Some(tip) = server.replica.get_tip()
            && let Some((_, keys)) = &tip.membership
            && self.sends_twin.select_variant(&[true, false])
        {
            let twin = HopStatement { output_digest: hop.statement.input_digest, ..hop.statement };
            *hop = twin.sign_as_author(&tip.network, &keys.signing_key);
            let query = RecoveryMessage::Query(id, Query::Mixing(request));
            return server.send_lie(channel, peers, encode_message(&query));
        }
        server.peer_sender.send(channel, peers, bytes);
    }
}
