//! The keys that the two mixes of a route hold for one slot.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest,
    ed25519::{Signature, SigningKey},
    hash::{derive_key, hash_labeled},
    sealing::{OpeningKey, SealingKey},
    work::Work,
};
use rand::{CryptoRng, RngExt};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::{Role, Scope, Ticket};
use crate::{Network, Slot, VerifyError};

const KEY_LABEL: &str = "qcf-v1-slot-key";

/// The seed of a mix's HPKE key for one slot.
#[derive(Clone, BorshSerialize, BorshDeserialize, Zeroize, ZeroizeOnDrop)]
pub struct SlotSecret([u8; 32]);

/// A mix's HPKE key for one slot, under its identity key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSlotKey {
    pub key: SealingKey,
    pub signature: Signature,
}

/// The keys of a slot's route, not yet verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub entry_key: SignedSlotKey,
    pub exit_key: SignedSlotKey,
}

/// An offer that [`Offer::verify`] accepted.
#[derive(Clone, Debug)]
pub struct VerifiedOffer {
    pub(super) network_id: Digest,
    pub(super) slot: Slot,
    pub(super) offer: Offer,
}

/// Pays for one envelope before it is uploaded. It holds nothing of the record, so a sender whose
/// reservation fails may take another slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub slot: u64,
    pub ticket_hash: Digest,
    pub work: Work,
}

impl SlotSecret {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(rng.random())
    }

    pub fn derive_key(&self) -> OpeningKey {
        OpeningKey::from_seed(&self.0)
    }

    /// Returns the seed of an exit's cover and order for the batch with `batch_digest`.
    pub fn derive_release_seed(&self, batch_digest: &Digest) -> Zeroizing<[u8; 32]> {
        derive_key("qcf-v2-release-seed", &self.0, &[&batch_digest.0])
    }

    /// Returns the public key, signed with the `identity_key` of the mix that has `role` in `slot`.
    pub fn sign_key(
        &self,
        network: &Network,
        slot: &Slot,
        role: Role,
        identity_key: &SigningKey,
    ) -> SignedSlotKey {
        let key = self.derive_key().get_sealing_key();
        let signature = Scope { network, slot, role }.sign(KEY_LABEL, &key, identity_key);
        SignedSlotKey { key, signature }
    }
}

impl Offer {
    /// Verifies that the entry and the exit of `slot` signed the keys, and that both can be sealed
    /// to.
    pub fn verify(self, network: &Network, slot: &Slot) -> Result<VerifiedOffer, VerifyError> {
        for (role, signed) in [(Role::Entry, &self.entry_key), (Role::Exit, &self.exit_key)] {
            Scope { network, slot, role }.verify(KEY_LABEL, &signed.key, &signed.signature)?;
            signed.key.validate()?;
        }
        Ok(VerifiedOffer { network_id: *network.get_id(), slot: *slot, offer: self })
    }
}

impl VerifiedOffer {
    pub fn get_slot(&self) -> &Slot {
        &self.slot
    }

    /// Returns the same keys for the slot's late batch.
    pub fn to_late_batch(&self) -> Self {
        Self { slot: self.slot.to_late_batch(), ..*self }
    }

    pub fn get_offer(&self) -> &Offer {
        &self.offer
    }

    /// Returns the challenge of the work of the envelope with `ticket`. It does not depend on the
    /// record, so neither does the time that the work takes.
    pub fn compute_challenge(&self, ticket: &Ticket) -> Digest {
        self.compute_challenge_from_hash(&ticket.compute_hash())
    }

    /// Returns whether `work` solves the challenge of the ticket with `ticket_hash`.
    #[must_use]
    pub fn verify_work(&self, ticket_hash: &Digest, work: &Work) -> bool {
        work.verify(&self.compute_challenge_from_hash(ticket_hash), self.slot.record_difficulty)
    }

    fn compute_challenge_from_hash(&self, ticket_hash: &Digest) -> Digest {
        let keys = (self.offer.entry_key.key, self.offer.exit_key.key);
        hash_labeled(
            "qcf-v1-envelope-work",
            &(self.network_id, self.slot.get_base_number(), keys, ticket_hash),
        )
    }
}
