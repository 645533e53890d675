//! The gateway's secret keys, which exist only in memory.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::RwLock;
use qcf_crypto::ed25519;
use qcf_protocol::oblivious::{GatewaySecret, SignedGatewayKey};
use tokio::time::sleep;

/// A replaced key still opens requests for this long. Relays learn of its successor within
/// seconds, and then forward no new request for it.
const OVERLAP: Duration = Duration::from_secs(60);

pub struct KeyRing(RwLock<Keys>);

struct Keys {
    current: Arc<GatewaySecret>,
    previous: Option<Arc<GatewaySecret>>,
}

impl KeyRing {
    pub fn generate(identity_key: &ed25519::SigningKey) -> Self {
        let current = Arc::new(GatewaySecret::generate(0, identity_key));
        Self(RwLock::new(Keys { current, previous: None }))
    }

    pub fn get_signed_key(&self) -> SignedGatewayKey {
        *self.0.read().current.get_signed_key()
    }

    pub fn find_secret(&self, sealed_request: &[u8]) -> Option<Arc<GatewaySecret>> {
        let keys = self.0.read();
        keys.previous
            .iter()
            .chain([&keys.current])
            .find(|secret| secret.matches_request(sealed_request))
            .cloned()
    }

    /// Replaces the key every `lifetime`, and erases the replaced key after the overlap.
    pub async fn rotate_keys(
        &self,
        identity_key: &ed25519::SigningKey,
        lifetime: Duration,
    ) -> Infallible {
        let overlap = OVERLAP.min(lifetime);
        loop {
            sleep(overlap).await;
            self.0.write().previous = None;
            sleep(lifetime - overlap).await;
            let key_id = self.get_signed_key().key.key_id.wrapping_add(1);
            let next = Arc::new(GatewaySecret::generate(key_id, identity_key));
            let mut keys = self.0.write();
            keys.previous = Some(std::mem::replace(&mut keys.current, next));
        }
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::Request;

    use super::*;
    use crate::gateway::KEY_LIFETIME;

    #[tokio::test(start_paused = true)]
    async fn replaced_key_opens_requests_during_the_overlap_and_is_then_erased() {
        let identity_key = ed25519::SigningKey::from_bytes(&[1; 32]);
        let ring = KeyRing::generate(&identity_key);
        let first_key = ring.get_signed_key().verify(&identity_key.get_public_key()).unwrap();
        let (sealed, _) = first_key.seal_request(&Request::Transitions(1)).unwrap();
        let first_secret = Arc::downgrade(&ring.find_secret(&sealed).unwrap());

        let check_keys = async {
            sleep(KEY_LIFETIME + OVERLAP / 2).await;
            assert_ne!(ring.get_signed_key(), *first_key.get_signed_key());
            assert!(ring.find_secret(&sealed).unwrap().open_request(&sealed).is_ok());
            sleep(OVERLAP).await;
            assert!(ring.find_secret(&sealed).is_none());
            assert!(first_secret.upgrade().is_none());
        };
        tokio::select! {
            result = ring.rotate_keys(&identity_key, KEY_LIFETIME) => panic!("rotation ended: {result:?}"),
            () = check_keys => {}
        }
    }
}
