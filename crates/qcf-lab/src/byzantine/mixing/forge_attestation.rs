//! As an attester, signs something else in every other job. It alters or denies every part of an
//! output, a proof or a list of shares that it is asked for.

use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey};
use qcf_server::replica::messages::{JobResult, QueryResponse};

use crate::byzantine::behavior::{Behavior, RoundRobin, Server};

#[derive(Default)]
pub struct ForgeAttestation {
    forges_signature: RoundRobin,
    denies_blob: RoundRobin,
}

impl Behavior for ForgeAttestation {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        server.send_falsified_answer(channel, peers, bytes, |answer| match answer {
            QueryResponse::Mixing(result) => self.forge_signature(server, result).is_some(),
            QueryResponse::Blob(part @ Some(_)) => {
                let bytes =
                    part.take().filter(|_| !self.denies_blob.select_variant(&[false, true]));
                *part = bytes.map(|bytes| bytes.into_iter().rev().collect());
                true
            }
            _ => false,
        });
    }
}

impl ForgeAttestation {
    fn forge_signature(&self, server: &Server, result: &mut JobResult) -> Option<()> {
        let (JobResult::HopAttested(signature, ..) | JobResult::SliceAttested(signature, ..)) =
            result
        else {
            return None;
        };
        // With a valid signature it counts as a holder of the output.
        self.forges_signature.select_variant(&[true, false]).then_some(())?;
        *signature = server.replica.get_tip()?.membership.as_ref()?.1.signing_key.sign(b"forged");
        Some(())
    }
}
