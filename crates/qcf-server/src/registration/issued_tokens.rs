//! Remembers the tokens that this process has issued, to recognize the first request for their shares.

use parking_lot::Mutex;
use qcf_crypto::{hash::derive_key, multisig::Signature};
use qcf_protocol::{Network, registration::Claim};
use zeroize::Zeroizing;

use super::expiring_map::ExpiringMap;

/// 3.6 minutes at 300 registrations a second, in about 8 MB. An older token only loses its priority.
const MAX_TOKEN_COUNT: usize = 1 << 16;

/// The fingerprint of a claim and its token.
pub(super) type TokenId = [u8; 32];

pub(super) struct IssuedTokens {
    /// Random for each process.
    fingerprint_key: Zeroizing<[u8; 32]>,
    /// Whether each is spent. A proof claim that has delegated has a spent entry, with an empty token.
    tokens: Mutex<ExpiringMap<TokenId, bool, MAX_TOKEN_COUNT>>,
}

impl Default for IssuedTokens {
    fn default() -> Self {
        Self { fingerprint_key: Zeroizing::new(rand::random()), tokens: Mutex::default() }
    }
}

impl IssuedTokens {
    /// A token that is issued again keeps its state. One proof earns a token for any number of delegated
    /// claims, so only the first of each `proof_claim` is recorded.
    pub fn record_token(
        &self,
        network: &Network,
        proof_claim: &Claim,
        claim: &Claim,
        token: &Signature,
    ) {
        let id = self.compute_id(network, claim, &token.0);
        let proof_id = (proof_claim != claim).then(|| self.compute_id(network, proof_claim, &[]));
        let mut tokens = self.tokens.lock();
        tokens.remove_expired();
        if [id].iter().chain(&proof_id).all(|id| tokens.get(id).is_none()) {
            tokens.insert(id, false, 0);
            proof_id.into_iter().for_each(|id| tokens.insert(id, true, 0));
        }
    }

    /// A result shows that `token` is this server's for `claim`.
    pub fn find_unspent_token(
        &self,
        network: &Network,
        claim: &Claim,
        token: &Signature,
    ) -> Option<TokenId> {
        let id = self.compute_id(network, claim, &token.0);
        (self.tokens.lock().get(&id) == Some(&false)).then_some(id)
    }

    pub fn spend_token(&self, id: TokenId) {
        self.tokens.lock().insert(id, true, 0);
    }

    fn compute_id(&self, network: &Network, claim: &Claim, token: &[u8]) -> TokenId {
        // Each roster has new signing keys.
        let version = network.get_config().roster.version.to_le_bytes();
        let context: [&[u8]; 3] = [&version, &claim.compute_digest(network).0, token];
        *derive_key("qcf-v1-issued-token", self.fingerprint_key.as_slice(), &context)
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::ed25519;
    use qcf_protocol::{Address, testing::TestNetwork};

    use super::*;

    #[test]
    fn token_is_redeemed_once_and_only_with_its_claim() {
        let (network, tokens) = (TestNetwork::new(4, 1, 1).network, IssuedTokens::default());
        let claim = Claim {
            address: Address::parse("ada@news.example").unwrap(),
            device_key: ed25519::SigningKey::from_bytes(&[1; 32]).get_public_key(),
            time_s: 0,
            scope: Default::default(),
        };
        let token = Signature([1; 48]);
        for expected in [true, false] {
            tokens.record_token(&network, &claim, &claim, &token);
            let find_token = |claim, token| tokens.find_unspent_token(&network, claim, token);
            let other_claim = Claim { time_s: 1, ..claim.clone() };
            assert!(find_token(&claim, &Signature([2; 48])).is_none());
            assert!(find_token(&other_claim, &token).is_none());
            assert_eq!(
                find_token(&claim, &token).map(|id| tokens.spend_token(id)).is_some(),
                expected
            );
        }
    }
}
