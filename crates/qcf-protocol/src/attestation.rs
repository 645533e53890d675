//! Freshness without a new block: a quorum signs a root of nonces together with a bound on the views
//! in which each signer has voted to finalize.
//!
//! Every receipt has the finalize votes of a quorum, which shares an honest server with the signers.
//! So a checkpoint at or above the highest bound covers every receipt that is older than the nonces.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::encode_labeled, multisig::Signature};

use crate::{
    Checkpoint, Network, Nonce, NonceProof, Signers, VerifiedCheckpoint, VerifyError,
    codec::read_list,
    error::require,
    merkle::{LeafProof, hash_leaf},
};

/// A root reaches the signers within one view, so their bounds have two values at most. Each part
/// costs a pairing check.
pub const MAX_PART_COUNT: usize = 2;

/// Shows that a checkpoint covers every receipt that is older than a nonce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FreshnessProof {
    /// The checkpoint's block holds the nonce. Honest servers vote for no block whose time is more
    /// than 6 s and a view's timeout behind their clocks, so it is at most that much before the
    /// nonce.
    Block(NonceProof),
    /// The checkpoint may be older than the nonce.
    Attested(AttestationProof),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestationProof {
    /// Leads from the nonce to the attestation's root.
    pub in_root: LeafProof,
    pub attestation: Attestation,
}

/// Not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub epoch: u64,
    pub nonce_root: Digest,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_PART_COUNT>")]
    pub parts: Vec<AttestationPart>,
}

/// The aggregate of the signatures on the [`Statement`] with one `view_bound`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestationPart {
    pub view_bound: u64,
    pub signers: Signers,
    pub signature: Signature,
}

/// Its signer has received `nonce_root`, and had by then cast no finalize vote in a view of `epoch`
/// above `view_bound`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub epoch: u64,
    pub nonce_root: Digest,
    pub view_bound: u64,
}

/// An attestation that [`Attestation::verify`] accepted.
#[derive(Clone, Debug)]
pub struct VerifiedAttestation {
    attestation: Attestation,
    /// Of its epoch.
    config_digest: Digest,
}

impl Statement {
    /// Returns the bytes that a server signs.
    pub fn encode_message(&self, network_id: &Digest) -> Vec<u8> {
        encode_labeled("qcf-v1-attestation", &(network_id, self))
    }
}

impl Attestation {
    /// Verifies that the signers of all parts are a quorum of the roster of `epoch`.
    pub fn verify(self, network: &Network) -> Result<VerifiedAttestation, VerifyError> {
        let Self { epoch, nonce_root, ref parts } = self;
        network.check_quorum(epoch, parts.iter().flat_map(|part| part.signers.iter()).collect())?;
        for part in parts {
            let statement = Statement { epoch, nonce_root, view_bound: part.view_bound };
            let message = statement.encode_message(network.get_id());
            network.verify_signers(epoch, part.signers, &message, &part.signature)?;
        }
        let config_digest = network.get_config_digest(epoch)?;
        Ok(VerifiedAttestation { attestation: self, config_digest })
    }
}

impl VerifiedAttestation {
    pub fn get_attestation(&self) -> &Attestation {
        &self.attestation
    }

    /// Returns whether `checkpoint`, if it is valid, covers every receipt that is older than the
    /// nonces. The last block of an epoch never does, since the signers say nothing of the next.
    pub fn is_covered_by(&self, Checkpoint { header, certificate }: &Checkpoint) -> bool {
        (header.epoch, header.config_digest) == (self.attestation.epoch, self.config_digest)
            && self.attestation.parts.iter().all(|part| part.view_bound <= certificate.view)
    }

    /// Verifies that `checkpoint` covers every receipt that is older than `nonce`.
    pub fn verify_nonce(
        &self,
        nonce: &Nonce,
        in_root: &LeafProof,
        checkpoint: &VerifiedCheckpoint,
    ) -> Result<(), VerifyError> {
        if in_root.compute_root(hash_leaf(&nonce.0))? != self.attestation.nonce_root {
            return Err(VerifyError::InvalidProof);
        }
        let Checkpoint { header, certificate } = checkpoint.get_checkpoint();
        let view_bounds = self.attestation.parts.iter().map(|part| part.view_bound);
        require(
            self.is_covered_by(checkpoint.get_checkpoint()),
            VerifyError::StaleCheckpoint {
                epoch: header.epoch,
                view: certificate.view,
                attested_epoch: self.attestation.epoch,
                view_bound: view_bounds.max().unwrap_or(0),
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Header, LogId, MailboxQuery, codec, testing::TestNetwork};

    const NONCE: Nonce = Nonce([7; 32]);

    /// Servers 0 and 1 sign the bound 4, and server 2 the bound 5. The checkpoint is of view 5.
    fn is_accepted(edit: impl FnOnce(&mut Attestation, &mut Header, &mut Nonce)) -> bool {
        let test = TestNetwork::new(4, 2, 1);
        let query = MailboxQuery(vec![LogId { period: 0, mailbox: 0 }]);
        let header = test.create_heads(&Nonce([0; 32]), &query).0.checkpoint.header;
        let (mut header, mut nonce) = (Header { view: 5, ..header }, NONCE);
        let AttestationProof { in_root, mut attestation } = test.attest_nonce(&NONCE, 5);
        edit(&mut attestation, &mut header, &mut nonce);
        let checkpoint = test.certify(header).verify(&test.network).unwrap();
        let verified = attestation.verify(&test.network);
        verified.and_then(|verified| verified.verify_nonce(&nonce, &in_root, &checkpoint)).is_ok()
    }

    #[test]
    fn a_checkpoint_is_fresh_from_the_highest_bound_until_the_end_of_the_epoch() {
        assert_eq!(
            [4, 5, 6].map(|view| is_accepted(|_, header, _| header.view = view)),
            [false, true, true]
        );
        assert!(!is_accepted(|_, header, _| header.config_digest = Digest([1; 32])));
    }

    #[test]
    fn an_attestation_needs_a_quorum_of_distinct_signers_on_its_own_root_and_bounds() {
        assert!(!is_accepted(|attestation, _, _| attestation.parts.truncate(1)));
        assert!(!is_accepted(
            |attestation, _, _| attestation.parts[1] = attestation.parts[0].clone()
        ));
        assert!(!is_accepted(|attestation, _, _| attestation.parts[1].view_bound = 4));
        assert!(!is_accepted(|_, _, nonce| nonce.0[0] ^= 1));
        assert!(!is_accepted(|attestation, _, nonce| {
            nonce.0[0] ^= 1;
            attestation.nonce_root = hash_leaf(&nonce.0);
        }));
    }

    #[test]
    fn an_attestation_with_too_many_parts_does_not_decode() {
        let mut attestation = TestNetwork::new(4, 2, 1).attest_nonce(&NONCE, 5).attestation;
        for is_decoded in [true, false] {
            assert_eq!(
                codec::decode::<Attestation>(&codec::encode(&attestation), 1024).is_ok(),
                is_decoded
            );
            attestation.parts.extend_from_within(..1);
        }
    }
}
