//! Votes and stays connected, so that its turns are awaited. It asks for no attestation, answers no
//! job and supplies no blob.

use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey};

use super::decode_mixing_message;
use crate::byzantine::behavior::{Behavior, Server};

pub struct WithholdMixing;

impl Behavior for WithholdMixing {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        match decode_mixing_message(channel, &bytes) {
            Some(_) => server.record_lie(),
            None => server.peer_sender.send(channel, peers, bytes),
        }
    }
}
