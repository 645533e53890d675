//! The network file.

use qcf_crypto::{Digest, hash::hash_labeled};
use serde::{Deserialize, Serialize};

use super::{Genesis, Network, RelayEntry, Transition};
use crate::{
    FormatError,
    codec::{parse_toml_of_versions, to_malformed},
};

/// Of a file whose parameters all have version 1.
const LEGACY_VERSION: u32 = 1;
/// Of a file whose transitions, if any, hold whole configurations.
const FULL_VERSION: u32 = 2;
const COMPACT_VERSION: u32 = 3;

/// A network file that is parsed and not yet verified.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    version: u32,
    network_id: Digest,
    #[serde(default)]
    relays: Vec<RelayEntry>,
    genesis: Genesis,
    /// Of versions 1 and 2.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    links: Vec<Transition>,
    /// Of version 3. As a table it follows the genesis, so the relays stay at the top of the file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    chain: Option<Chain>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Chain {
    /// Detects damage, and no forgery.
    checksum: Digest,
    transitions: Vec<Transition>,
}

impl NetworkFile {
    pub fn parse(text: &str) -> Result<Self, FormatError> {
        parse_toml_of_versions(text, &[LEGACY_VERSION, FULL_VERSION, COMPACT_VERSION])
    }

    pub fn get_claimed_id(&self) -> &Digest {
        &self.network_id
    }

    /// `trusted_transitions` must be [`Network::list_transitions`] of a network with the claimed id, as the caller
    /// has stored them. They are added without a check of their signatures, which takes a phone about
    /// 20 ms for each transition.
    pub fn verify(
        self,
        trusted_transitions: impl IntoIterator<Item: Into<Transition>>,
    ) -> Result<Network, FormatError> {
        let mut network = Network::new(self.genesis, self.relays).map_err(to_malformed)?;
        if network.id != self.network_id {
            return Err(to_malformed("the genesis does not hash to network_id"));
        }
        let mut transitions = self.links;
        transitions.extend(self.chain.into_iter().flat_map(|chain| chain.transitions));
        network.file_epoch = transitions.last().map_or(0, Transition::get_epoch);
        for transition in trusted_transitions {
            network.add_trusted_transition(transition.into()).map_err(to_malformed)?;
        }
        for transition in transitions {
            if network.contradicts(&transition) {
                return Err(to_malformed(format!(
                    "epoch {} differs from its verified configuration",
                    transition.get_epoch()
                )));
            }
            network.add_transition(transition).map_err(to_malformed)?;
        }
        Ok(network)
    }

    /// For a file that this party wrote into its own private directory. It verifies the signatures
    /// only if the checksum is missing or wrong, so that a start takes no pairing for each epoch.
    pub fn restore(self) -> Result<Network, FormatError> {
        let chain = self.chain.as_ref();
        let intact = chain.filter(|it| it.checksum == compute_checksum(&it.transitions));
        let trusted_transitions = intact.map_or_else(Vec::new, |it| it.transitions.clone());
        self.verify(trusted_transitions)
    }
}

impl Network {
    /// Reads a network file.
    pub fn parse(text: &str) -> Result<Self, FormatError> {
        NetworkFile::parse(text)?.verify(None::<Transition>)
    }

    /// Returns the text of the network file, in the first version that can hold it.
    pub fn to_toml(&self) -> String {
        let transitions = Vec::from_iter(self.list_transitions().into_iter().map(Transition::from));
        let chain = (!transitions.is_empty())
            .then(|| Chain { checksum: compute_checksum(&transitions), transitions });
        let version = match chain {
            Some(_) => COMPACT_VERSION,
            None if self.get_config().parameters.is_legacy() => LEGACY_VERSION,
            None => FULL_VERSION,
        };
        let file = NetworkFile {
            version,
            network_id: self.id,
            relays: self.relays.clone(),
            genesis: Genesis::clone(&self.genesis),
            links: Vec::new(),
            chain,
        };
        toml::to_string(&file).expect("every field has a TOML form")
    }
}

fn compute_checksum(transitions: &[Transition]) -> Digest {
    hash_labeled("qcf-v1-chain-checksum", &transitions)
}
