//! Sends well-formed messages that cost their receiver the most, as fast as the peer network takes
//! them, on every channel.

use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey, votes::encode_vote};
use qcf_protocol::{Block, Body, Digest, Header, VoteSubject};
use qcf_server::{
    Tip,
    replica::messages::{PendingMessage, ProposalMessage, Query, RecoveryMessage, encode_message},
};
use rand::RngExt;

use super::{
    behavior::{Behavior, MODE_QUERY_ID, Server},
    records::RecordFactory,
};

/// 20 a tick are 800 messages a second, which is above the quota of every channel.
const REPEAT_COUNT: usize = 20;
/// 5,120 new records a second are far above a server's quota.
const RECORD_COUNT: usize = 128;
const MAX_VIEW_LEAD: u64 = 1 << 20;

pub struct Flood;

impl Behavior for Flood {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        // Only the engine builds these, so they are multiplied as they pass.
        let is_engine_only = matches!(channel, Channel::Certificates | Channel::Resolver);
        for _ in 0..if is_engine_only { REPEAT_COUNT * REPEAT_COUNT } else { 1 } {
            server.peer_sender.send(channel, peers, bytes.clone());
        }
    }

    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let peers = server.list_peers();
        for (channel, bytes) in create_messages(&tip) {
            for _ in 0..REPEAT_COUNT {
                server.record_lie();
                server.peer_sender.send(channel, &peers, bytes.clone());
            }
        }
    }
}

fn create_messages(tip: &Tip) -> Vec<(Channel, Bytes)> {
    let (header, mut rng) = (&tip.checkpoint.header, rand::rng());
    let submissions = RecordFactory::new(tip).create_batch(RECORD_COUNT);
    let view = header.view + rng.random_range(1..8);
    let block = Block {
        header: Header { view, parent: Digest(rng.random()), ..header.clone() },
        body: Body { submissions: submissions.clone(), ..Body::default() },
    };
    let pending = PendingMessage {
        submissions,
        nonce_root: Some(Digest(rng.random())),
        ..PendingMessage::default()
    };
    let query = match rng.random_range(0..3) {
        0 => Query::Status { epoch: header.epoch },
        1 => Query::Summary,
        _ => Query::Blocks { digest: header.compute_digest(), above_height: 0, known_block: None },
    };
    let mut messages = vec![
        (Channel::Proposals, encode_message(&ProposalMessage::Whole(block.into()))),
        (Channel::Pending, encode_message(&pending)),
        (Channel::Recovery, encode_message(&RecoveryMessage::Query(MODE_QUERY_ID, query))),
    ];
    messages.extend(tip.membership.as_ref().map(|(index, keys)| {
        let (network, view) = (tip.network.clone(), view + rng.random_range(0..MAX_VIEW_LEAD));
        (
            Channel::Votes,
            encode_vote(network, *index, &keys.signing_key, view, VoteSubject::Nullify),
        )
    }));
    messages
}
