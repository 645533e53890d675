//! An operator's key, and the descriptor that the operator publishes about a server.

use std::path::Path;

use qcf_crypto::ed25519;
use qcf_protocol::Descriptor;
use serde::{Deserialize, Serialize};

use crate::{
    Document, Error,
    files::{create_signing_key, load_signing_key},
};

const IDENTITY_PROOF_LABEL: &str = "qcf-v1-descriptor-identity";
const OPERATOR_PROOF_LABEL: &str = "qcf-v1-descriptor-operator";

/// The key that approves changes. A server never reads it.
pub struct OperatorKey(pub(crate) ed25519::SigningKey);

/// Where others reach a server, each as `host:port`.
pub struct Addresses {
    pub peer: String,
    pub gateway: String,
    pub ceremony: String,
}

/// A descriptor with a proof of possession for each of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedDescriptor {
    identity_proof: ed25519::Signature,
    operator_proof: ed25519::Signature,
    pub descriptor: Descriptor,
}

impl OperatorKey {
    pub fn load(path: &Path) -> Result<Self, Error> {
        load_signing_key(path).map(Self)
    }

    /// Generates the key unless `path` exists.
    pub fn load_or_create(path: &Path) -> Result<Self, Error> {
        create_signing_key(path)?;
        Self::load(path)
    }

    pub fn get_public_key(&self) -> ed25519::PublicKey {
        self.0.get_public_key()
    }
}

impl SignedDescriptor {
    pub fn sign(
        name: &str,
        addresses: Addresses,
        identity: &ed25519::SigningKey,
        operator: &OperatorKey,
    ) -> Result<Self, Error> {
        let descriptor = Descriptor {
            name: name.into(),
            identity_key: identity.get_public_key(),
            operator_key: operator.get_public_key(),
            peer_address: addresses.peer,
            gateway_address: addresses.gateway,
            ceremony_address: addresses.ceremony,
        };
        descriptor.validate()?;
        Ok(Self {
            identity_proof: identity.sign(IDENTITY_PROOF_LABEL, &descriptor),
            operator_proof: operator.0.sign(OPERATOR_PROOF_LABEL, &descriptor),
            descriptor,
        })
    }
}

impl Document for SignedDescriptor {
    const FORMAT: &'static str = "qcf-descriptor-1";

    fn validate(&self) -> Result<(), Error> {
        let descriptor = &self.descriptor;
        descriptor.validate()?;
        for (field, key, label, proof) in [
            ("identity_key", descriptor.identity_key, IDENTITY_PROOF_LABEL, self.identity_proof),
            ("operator_key", descriptor.operator_key, OPERATOR_PROOF_LABEL, self.operator_proof),
        ] {
            key.verify(label, descriptor, &proof).map_err(|_| {
                let name = &descriptor.name;
                Error::Invalid(format!("the {field} of server {name} did not sign its descriptor"))
            })?;
        }
        Ok(())
    }
}

/// Applies the protocol's rules, and refuses a repeated name or address, which would make one
/// server unreachable or let it pass for another in reports.
pub(crate) fn validate_members(descriptors: &[Descriptor]) -> Result<(), Error> {
    let mut seen = std::collections::HashSet::new();
    for descriptor in descriptors {
        let Descriptor { name, peer_address, gateway_address, ceremony_address, .. } = descriptor;
        for value in [name, peer_address, gateway_address, ceremony_address] {
            if !seen.insert(value.to_lowercase()) {
                return Err(Error::Invalid(format!("the name or address {value} appears twice")));
            }
        }
    }
    Ok(qcf_protocol::roster::validate_descriptors(descriptors)?)
}
