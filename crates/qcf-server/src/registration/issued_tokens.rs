//! Remembers the tokens that this process has issued, to recognize the first request for their shares.

use parking_lot::Mutex;
use qcf_crypto::{hash::derive_key, multisig::Signature};
use qcf_protocol::{Network, registration::Claim};
use zeroize::Zeroizing;

use super::expiring_map::ExpiringMap;

/// 3.6 minutes at 300 registrations a second, in about 8 MB. An older token only loses its priority.
const MAX_TOKEN_COUNT: usize = 1 << 16;

pub(super) struct IssuedTokens {
    /// Random for each process.
    fingerprint_key: Zeroizing<[u8; 32]>,
    /// Whether shares have been requested, by the fingerprint of the claim and its token.
    tokens: Mutex<ExpiringMap<[u8; 32], bool, MAX_TOKEN_COUNT>>,
}

impl Default for IssuedTokens {
    fn default() -> Self {
        Self { fingerprint_key: Zeroizing::new(rand::random()), tokens: Mutex::default() }
    }
}

impl IssuedTokens {
    /// A token that is issued again keeps its state.
    pub fn record_token(&self, network: &Network, claim: &Claim, token: &Signature) {
        let fingerprint = self.compute_fingerprint(network, claim, token);
        let mut tokens = self.tokens.lock();
        tokens.remove_expired();
        if tokens.get(&fingerprint).is_none() {
            tokens.insert(fingerprint, false, 0);
        }
    }

    /// Returns true once for a recorded `token`, which is then this server's for `claim`.
    pub fn redeem_token(&self, network: &Network, claim: &Claim, token: &Signature) -> bool {
        let fingerprint = self.compute_fingerprint(network, claim, token);
        let mut tokens = self.tokens.lock();
        let is_first = tokens.get(&fingerprint) == Some(&false);
        if is_first {
            tokens.insert(fingerprint, true, 0);
        }
        is_first
    }

    fn compute_fingerprint(&self, network: &Network, claim: &Claim, token: &Signature) -> [u8; 32] {
        // Each roster has new signing keys.
        let version = network.get_config().roster.version.to_le_bytes();
        let context: [&[u8]; 3] = [&version, &claim.compute_digest(network).0, &token.0];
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
            tokens.record_token(&network, &claim, &token);
            assert!(!tokens.redeem_token(&network, &claim, &Signature([2; 48])));
            assert!(!tokens.redeem_token(&network, &Claim { time_s: 1, ..claim.clone() }, &token));
            assert_eq!(tokens.redeem_token(&network, &claim, &token), expected);
        }
    }
}
