//! The algorithms of TLS: those of AWS-LC, with the operating system's random numbers. See
//! [`qcf_crypto::x25519`] for the reason.

use std::sync::{Arc, LazyLock};

use qcf_crypto::x25519::PrivateKey;
use rand::{TryRng, rngs::SysRng};
use tokio_rustls::rustls::{
    Error, NamedGroup, PeerMisbehaved,
    crypto::{
        ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
        SupportedKxGroup, aws_lc_rs,
    },
};

pub static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&X25519Group],
        secure_random: &SystemRandom,
        ..aws_lc_rs::default_provider()
    })
});

#[derive(Debug)]
struct SystemRandom;

#[derive(Debug)]
struct X25519Group;

struct KeyExchange(PrivateKey);

impl SecureRandom for SystemRandom {
    fn fill(&self, output: &mut [u8]) -> Result<(), GetRandomFailed> {
        SysRng.try_fill_bytes(output).map_err(|_| GetRandomFailed)
    }
}

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        Ok(Box::new(KeyExchange(PrivateKey::generate())))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let secret = self.0.compute_shared_secret(peer_key);
        Ok(secret.map_err(|_| PeerMisbehaved::InvalidKeyShare)?.as_slice().into())
    }

    fn pub_key(&self) -> &[u8] {
        self.0.get_public_key()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}
