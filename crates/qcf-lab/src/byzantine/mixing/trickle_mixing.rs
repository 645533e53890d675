//! Does its jobs, and sends each part of an output, a proof or a list of shares shortly before its
//! timeout. So it is chosen as an attester, and then holds up whoever downloads from it.

use std::{collections::VecDeque, time::Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{Channel, PeerKey};
use qcf_server::replica::messages::{QueryResponse, RecoveryMessage};

use super::decode_mixing_message;
use crate::byzantine::behavior::{Behavior, Server};

/// A server waits 40 round trips for a part.
const PART_DELAY_ROUND_TRIPS: u32 = 35;

/// Holds the delayed parts, each with its due time.
#[derive(Default)]
pub struct TrickleMixing(Mutex<VecDeque<(Instant, Vec<PeerKey>, Bytes)>>);

impl Behavior for TrickleMixing {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        let Some(RecoveryMessage::Response(_, Some(QueryResponse::Blob(_)))) =
            decode_mixing_message(channel, &bytes)
        else {
            return server.peer_sender.send(channel, peers, bytes);
        };
        server.record_lie();
        let due = Instant::now() + server.replica.get_round_trip() * PART_DELAY_ROUND_TRIPS;
        self.0.lock().push_back((due, peers.to_vec(), bytes));
    }

    fn observe_state(&self, server: &Server) {
        let mut parts = self.0.lock();
        while let Some((_, peers, bytes)) = parts.pop_front_if(|(due, ..)| *due <= Instant::now()) {
            server.peer_sender.send(Channel::Recovery, &peers, bytes);
        }
    }
}
