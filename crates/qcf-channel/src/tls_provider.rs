//! The algorithms of TLS: those of AWS-LC, with the operating system's random numbers. See
//! [`qcf_crypto::x25519`] for the reason.

use std::sync::{Arc, LazyLock};

use ::aws_lc_rs::agreement::{self, ECDH_P384, UnparsedPublicKey};
use ml_kem::{Decapsulate, DecapsulationKey, KeyExport, MlKem768};
use qcf_crypto::x25519::{KEY_SIZE, PrivateKey};
use rand::{TryRng, rngs::SysRng};
use tokio_rustls::rustls::{
    CipherSuite, Error, NamedGroup, PeerMisbehaved, ProtocolVersion,
    crypto::{
        ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
        SupportedKxGroup,
        aws_lc_rs::{self, kx_group},
    },
};
use zeroize::Zeroizing;

/// A client's towards a relay. It offers exactly what rustls does by default.
pub static CLIENT_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = aws_lc_rs::default_provider();
    for group in &mut provider.kx_groups {
        match group.name() {
            NamedGroup::X25519 => *group = &X25519Group,
            NamedGroup::X25519MLKEM768 => *group = &HybridGroup,
            NamedGroup::secp384r1 => *group = &P384Group,
            _ => {}
        }
    }
    Arc::new(CryptoProvider { secure_random: &SystemRandom, ..provider })
});

/// A relay's. It prefers the cheapest cipher. Of a client's two key shares it takes the hybrid one,
/// since P-384 costs several times as much.
pub static SERVER_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = CryptoProvider::clone(&CLIENT_PROVIDER);
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider.kx_groups = vec![kx_group::X25519MLKEM768, &X25519Group, kx_group::SECP256R1];
    Arc::new(provider)
});

/// That of both ends of a connection to a gateway.
pub static PINNED_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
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

/// X25519MLKEM768, for a client only. Its ML-KEM part precedes the X25519 part in every value.
#[derive(Debug)]
struct HybridGroup;

#[derive(Debug)]
struct P384Group;

struct P384Exchange(agreement::PrivateKey, agreement::PublicKey);

struct KeyExchange(PrivateKey);

struct HybridExchange {
    classical: Box<dyn ActiveKeyExchange>,
    decapsulation_key: DecapsulationKey<MlKem768>,
    public_key: Vec<u8>,
}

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

impl SupportedKxGroup for P384Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut scalar = Zeroizing::new([0; 48]);
        SystemRandom.fill(&mut *scalar)?;
        // One scalar in 2^194 exceeds the group's order.
        let key = agreement::PrivateKey::from_private_key(&ECDH_P384, &*scalar)
            .or(Err(GetRandomFailed))?;
        let public_key = key.compute_public_key().or(Err(GetRandomFailed))?;
        Ok(Box::new(P384Exchange(key, public_key)))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::secp384r1
    }
}

impl ActiveKeyExchange for P384Exchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let error = Error::from(PeerMisbehaved::InvalidKeyShare);
        // AWS-LC would also accept other encodings than the uncompressed point.
        if peer_key.first() != Some(&4) {
            return Err(error);
        }
        let peer_key = UnparsedPublicKey::new(&ECDH_P384, peer_key);
        agreement::agree(&self.0, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.1.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::secp384r1
    }
}

impl SupportedKxGroup for HybridGroup {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let (classical, mut seed) = (X25519Group.start()?, Zeroizing::new([0; 64]));
        SystemRandom.fill(&mut *seed)?;
        let decapsulation_key = DecapsulationKey::<MlKem768>::from_seed((*seed).into());
        let encapsulation_key = decapsulation_key.encapsulation_key().to_bytes();
        let public_key = [&encapsulation_key, classical.pub_key()].concat();
        Ok(Box::new(HybridExchange { classical, decapsulation_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        version == ProtocolVersion::TLSv1_3
    }
}

impl ActiveKeyExchange for HybridExchange {
    fn complete(self: Box<Self>, peer_share: &[u8]) -> Result<SharedSecret, Error> {
        let (ciphertext, peer_key) =
            peer_share.split_last_chunk::<KEY_SIZE>().ok_or(PeerMisbehaved::InvalidKeyShare)?;
        let ciphertext = ciphertext.try_into().map_err(|_| PeerMisbehaved::InvalidKeyShare)?;
        let secret = Zeroizing::new(self.decapsulation_key.decapsulate(ciphertext).0);
        Ok([&*secret, self.classical.complete(peer_key)?.secret_bytes()].concat().into())
    }

    fn pub_key(&self) -> &[u8] {
        &self.public_key
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }
}
