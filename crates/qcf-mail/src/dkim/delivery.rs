//! Checks with SPF (RFC 7208) that a proof came directly from its sender's mail service, so that
//! nobody could change its unsigned headers.

use std::net::IpAddr;

use qcf_protocol::{Address, Network};

use super::{VerifiedProof, Verifier};
use crate::{
    attestation::{Attestation, count_attesters},
    proof::ProofError,
};

impl Verifier {
    /// Checks, at an intake server, the SMTP transaction that delivered a proof from `author`.
    pub async fn check_delivery(
        &self,
        author: &Address,
        envelope_sender: Option<&Address>,
        peer_ip: IpAddr,
    ) -> Result<(), ProofError> {
        let (domain, peer_ip) = (author.get_domain(), peer_ip.to_canonical());
        // Bounces and many automatic responses have no envelope sender.
        let envelope_sender = envelope_sender.ok_or(ProofError::NotOriginal)?;
        match self.0.evaluate_spf(domain, peer_ip).await {
            // A provider's customers share its IP addresses. When it forwards for one of them, it
            // puts that customer's domain in the envelope, which is the author's for a colleague.
            Ok(Some(true)) if is_author(envelope_sender, author) => Ok(()),
            // A local cluster. A private address would not do: another server may have one.
            Ok(None) if peer_ip.is_loopback() => Ok(()),
            Ok(_) => Err(ProofError::IndirectDelivery),
            Err(_) => Err(ProofError::DnsFailure),
        }
    }
}

/// Allows the tag `prvs=TAG=` with which a gateway recognizes true bounces (BATV).
fn is_author(envelope_sender: &Address, author: &Address) -> bool {
    let tagged = envelope_sender.as_str().strip_prefix("prvs=").and_then(|it| it.split_once('='));
    envelope_sender == author || tagged.is_some_and(|(_, address)| address == author.as_str())
}

impl VerifiedProof {
    /// Checks, at any server, that more servers of the roster than may lie have attested this proof, if
    /// it needs that.
    pub fn check_attestations(
        &self,
        attestations: &[Attestation],
        network: &Network,
    ) -> Result<(), ProofError> {
        self.check_attestability(network)?;
        let roster = &network.get_config().roster;
        let is_attested = !self.needs_attestation
            || count_attesters(attestations, roster, &self.address, &self.digest)
                > roster.get_fault_limit();
        is_attested.then_some(()).ok_or(ProofError::MissingAttestation)
    }

    /// Fails if this proof needs more attestations than `network` has intakes.
    pub fn check_attestability(&self, network: &Network) -> Result<(), ProofError> {
        let config = network.get_config();
        let is_attestable = !self.needs_attestation
            || config.parameters.intake_addresses.len() > config.roster.get_fault_limit();
        is_attestable.then_some(()).ok_or(ProofError::TooFewIntakes)
    }
}
