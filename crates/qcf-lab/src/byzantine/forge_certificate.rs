//! Sends forged certificates and epoch ends for future views, at the message quota. Each has the
//! signers and the signature of a real checkpoint, so only a pairing check rejects it.

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{Channel, PeerKey, votes::encode_certificate};
use qcf_protocol::{Certificate, Checkpoint, Digest, Header, VoteSubject};
use qcf_server::{
    Tip,
    replica::messages::{QueryResponse, RecoveryMessage, encode_message},
};
use rand::RngExt;

use super::{
    behavior::{Behavior, RoundRobin, Server},
    pacer::Pacer,
};

/// The distance from the current view. A receiver may treat near and distant views differently.
const MAX_VIEW_LEADS: [u64; 3] = [2, 16, 1 << 20];

#[derive(Default)]
pub struct ForgeCertificate {
    view_leads: RoundRobin,
    /// For certificates and for epoch ends.
    pacers: Mutex<[Pacer; 2]>,
}

impl Behavior for ForgeCertificate {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        let Some(tip) = server.replica.get_tip() else { return };
        if server.is_signature_for_honest_server(channel, &bytes) {
            // The message ends with its signature. A wrong one spoils the aggregate, so the
            // receiver verifies the others one by one.
            let signature = tip.checkpoint.certificate.signature.0;
            let forged = [&bytes[..bytes.len() - signature.len()], &signature].concat();
            return server.send_lie(channel, peers, forged.into());
        }
        server.send_falsified_answer(channel, peers, bytes, |answer| {
            let QueryResponse::Status(status) = answer else { return false };
            status.checkpoint = Some(self.forge_checkpoint(server, &tip));
            true
        });
    }

    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let peers = server.list_honest_peers();
        let channels = [Channel::Certificates, Channel::Recovery];
        for (channel, pacer) in channels.into_iter().zip(self.pacers.lock().iter_mut()) {
            for _ in 0..pacer.take_count(Server::get_spare_message_rate(channel)) {
                let checkpoint = self.forge_checkpoint(server, &tip);
                let bytes = match channel {
                    Channel::Recovery => {
                        encode_message(&RecoveryMessage::EpochEnd(checkpoint.into()))
                    }
                    _ => encode_random_certificate(&checkpoint),
                };
                server.send_lie(channel, &peers, bytes);
            }
        }
    }
}

impl ForgeCertificate {
    /// Returns a checkpoint of a future view that no earlier one equals, so that no cache helps.
    fn forge_checkpoint(&self, server: &Server, tip: &Tip) -> Checkpoint {
        let (Checkpoint { header, certificate }, mut rng) = (tip.checkpoint.clone(), rand::rng());
        let view_lead = rng.random_range(1..=self.view_leads.select_variant(&MAX_VIEW_LEADS));
        let view = server.replica.get_status().view + view_lead;
        let (epoch, height) = (tip.network.get_config().epoch, header.height + view_lead);
        Checkpoint {
            header: Header { epoch, view, height, parent: Digest(rng.random()), ..header },
            certificate: Certificate { view, parent_view: view - 1, ..certificate },
        }
    }
}

/// Returns a notarization, a nullification or a finalization with the fields of `checkpoint`.
fn encode_random_certificate(checkpoint: &Checkpoint) -> Bytes {
    let Certificate { view, parent_view, signers, signature } = checkpoint.certificate;
    let block = checkpoint.header.compute_digest();
    let subject = match rand::rng().random_range(0..3) {
        0 => VoteSubject::Notarize { parent_view, block },
        1 => VoteSubject::Nullify,
        _ => VoteSubject::Finalize { parent_view, block },
    };
    encode_certificate(checkpoint.header.epoch, view, subject, signers, signature)
}
