//! What every member agrees on before the founding starts, and what follows from it.

use commonware_cryptography::ed25519::PublicKey;
use qcf_crypto::{Digest, ed25519, ibe::G1Bytes};
use qcf_protocol::{Descriptor, Member, Roster, change::ENDORSEMENT_LABEL, roster::get_quorum};

use crate::{Error, dkg::convert_public_key, message::Announcement};

pub(crate) struct Plan {
    /// The digest of the founding file.
    pub id: Digest,
    /// The members of the new roster, by index.
    pub members: Vec<Descriptor>,
}

impl Plan {
    pub fn find_member(&self, identity_key: &ed25519::PublicKey) -> Result<usize, Error> {
        self.members.iter().position(|member| member.identity_key == *identity_key).ok_or_else(
            || {
                Error::Invalid(format!(
                    "the new roster does not list the identity key {identity_key}"
                ))
            },
        )
    }

    pub fn format_member(&self, index: usize) -> String {
        format!("{} ({index})", self.members[index].name)
    }

    pub fn convert_identity_keys(&self) -> Result<Vec<PublicKey>, Error> {
        self.members.iter().map(|member| convert_public_key(&member.identity_key)).collect()
    }

    /// Returns the first quorum of members. A quorum includes more than the fault limit of honest
    /// dealers, and the engine would use no further dealing.
    pub fn list_dealers(&self) -> Vec<usize> {
        (0..get_quorum(self.members.len())).collect()
    }

    /// `announcements` are in roster order, with verified proofs of possession.
    pub fn build_roster<'a>(
        &self,
        announcements: impl Iterator<Item = &'a Announcement>,
        polynomial: Vec<G1Bytes>,
    ) -> Roster {
        let build_member = |(descriptor, announcement): (&Descriptor, &Announcement)| {
            // The engine assigns evaluation points in the order of the identity keys.
            let is_lower = |other: &&Descriptor| other.identity_key < descriptor.identity_key;
            Member {
                descriptor: descriptor.clone(),
                signing_key: announcement.signing_key,
                proof_of_possession: announcement.proof_of_possession,
                share_index: self.members.iter().filter(is_lower).count() as u16,
            }
        };
        let members = self.members.iter().zip(announcements).map(build_member).collect();
        Roster { version: 0, polynomial, members }
    }

    pub fn sign_endorsement(
        &self,
        identity: &ed25519::SigningKey,
        roster_digest: &Digest,
    ) -> ed25519::Signature {
        identity.sign(ENDORSEMENT_LABEL, &(self.id, roster_digest))
    }

    pub fn is_valid_endorsement(
        &self,
        index: usize,
        roster_digest: &Digest,
        endorsement: &ed25519::Signature,
    ) -> bool {
        self.members.get(index).is_some_and(|member| {
            let signed = (self.id, roster_digest);
            member.identity_key.verify(ENDORSEMENT_LABEL, &signed, endorsement).is_ok()
        })
    }
}

/// Returns a founding plan and its members' identity keys.
#[cfg(test)]
pub(crate) fn create_test_plan(member_count: u8) -> (Plan, Vec<ed25519::SigningKey>) {
    let identities: Vec<_> =
        (0..member_count).map(|index| ed25519::SigningKey::from_bytes(&[index; 32])).collect();
    let describe = |(identity, index): (&ed25519::SigningKey, u8)| Descriptor {
        name: format!("server-{index}"),
        identity_key: identity.get_public_key(),
        operator_key: ed25519::SigningKey::from_bytes(&[!index; 32]).get_public_key(),
        peer_address: format!("peer-{index}.invalid:1"),
        gateway_address: format!("gateway-{index}.invalid:1"),
        ceremony_address: format!("ceremony-{index}.invalid:1"),
    };
    let members = identities.iter().zip(0..).map(describe).collect();
    (Plan { id: Digest([1; 32]), members }, identities)
}
