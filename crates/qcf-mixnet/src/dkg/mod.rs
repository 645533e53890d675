//! A Pedersen DKG of 11 polynomials. The ledger orders its messages and decides which dealings count.
//!
//! The same messages reshare a key: each dealer's constant terms are then its shares, and the dealings
//! are interpolated, not summed (Desmedt and Jajodia, with the check of Wong, Wang and Wing).

mod complaint;
mod dealing;

use borsh::{BorshDeserialize, BorshSerialize};
pub use complaint::{Complaint, DealtShares, Opening, VerifiedComplaint};
use curve25519_dalek::traits::VartimeMultiscalarMul;
pub use dealing::{Dealing, VerifiedDealing};
use qcf_crypto::{Digest, hash::hash_labeled};
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    DecodedKeySet, KEY_COUNT, KeySet, KeyShares, PointBytes, SchnorrProof,
    codec::implement_opaque_debug,
    error::{MixnetError, Result, require_context, require_count, require_range, require_servers},
    group::{Point, Scalar, compute_lagrange_coefficients, record_multiplications},
    keys::{Commitments, SecretScalars, require_sizes},
};

/// Names a DKG. Every proof covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DkgContext {
    pub network_id: Digest,
    pub number: u64,
    pub threshold: u16,
    pub server_count: u16,
}

/// Decrypts one server's shares in one DKG. Borsh gives the bytes for its key directory. Erase it
/// when the DKG ends, since it opens the dealings in the ledger.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct ReceiverSecret([u8; 32]);

/// The public key of a [`ReceiverSecret`], with a proof of possession for one DKG and server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiverKey {
    pub point: PointBytes,
    pub proof: SchnorrProof,
}

/// A DKG whose receivers are fixed.
#[derive(Clone, Debug)]
pub struct Dkg {
    context: DkgContext,
    receivers: Vec<Option<ReceiverKey>>,
    /// The key that it reshares. The dealers have their indexes in that.
    source: Option<KeySet>,
    digest: Digest,
}

implement_opaque_debug!(ReceiverSecret);

impl DkgContext {
    fn require_server(&self, server: u16) -> Result<()> {
        require_sizes(self.threshold.into(), self.server_count)?;
        require_servers([server], self.server_count)
    }

    fn hash_receiver(&self, server: u16) -> Digest {
        hash_labeled("qcf-v1-mixing-receiver", &(self, server))
    }
}

impl ReceiverSecret {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Scalar::random(rng).to_bytes())
    }

    /// Returns the [`ReceiverKey::point`] of this secret.
    pub fn get_point(&self) -> PointBytes {
        PointBytes::encode(&Point::mul_base(&self.get_scalar()))
    }

    pub fn create_key(
        &self,
        context: &DkgContext,
        server: u16,
        rng: &mut impl CryptoRng,
    ) -> ReceiverKey {
        let proof = SchnorrProof::create(&context.hash_receiver(server), &self.get_scalar(), rng);
        ReceiverKey { point: self.get_point(), proof }
    }

    fn get_scalar(&self) -> Zeroizing<Scalar> {
        Zeroizing::new(Scalar::from_bytes_mod_order(self.0))
    }
}

impl ReceiverKey {
    pub fn verify(&self, context: &DkgContext, server: u16) -> Result<()> {
        context.require_server(server)?;
        self.proof.verify(&context.hash_receiver(server), &self.point)
    }
}

impl Dkg {
    /// `receivers` has an entry for each server, and a key in at least threshold many. This does
    /// no curve operation: the ledger takes only keys that passed [`ReceiverKey::verify`].
    pub fn new(context: DkgContext, receivers: Vec<Option<ReceiverKey>>) -> Result<Self> {
        require_sizes(context.threshold.into(), context.server_count)?;
        require_count("receiver entry count", receivers.len(), context.server_count.into())?;
        let points: Vec<_> = receivers.iter().map(|key| key.map(|key| key.point)).collect();
        let digest = hash_labeled("qcf-v1-mixing-dkg", &(context, points));
        let dkg = Self { context, receivers, source: None, digest };
        let counts = context.threshold.into()..=usize::from(context.server_count);
        require_range("receiver count", dkg.list_receivers().count(), counts)?;
        Ok(dkg)
    }

    /// Makes this DKG a reshare of `source`, whose threshold and servers may differ from its own.
    pub fn with_source(self, source: KeySet) -> Self {
        let digest = hash_labeled("qcf-v1-mixing-reshare", &(self.digest, source.compute_digest()));
        Self { source: Some(source), digest, ..self }
    }

    pub fn get_context(&self) -> &DkgContext {
        &self.context
    }

    /// Returns the digest of the context and the receivers' points.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Sums the dealings of at least threshold many distinct dealers, so that one is honest. A reshare
    /// interpolates those of at least the source's threshold.
    pub fn aggregate_dealings<'a>(
        &self,
        dealings: impl IntoIterator<Item = &'a VerifiedDealing>,
    ) -> Result<KeySet> {
        let dealings: Vec<&VerifiedDealing> = dealings.into_iter().collect();
        let server_count = self.context.server_count;
        let weights = self.compute_weights(dealings.iter().map(|it| it.get_dealer()).collect())?;
        dealings.iter().try_for_each(|dealing| self.require_own(dealing))?;
        let mut sums = vec![[Point::default(); KEY_COUNT]; self.context.threshold.into()];
        for (index, sum) in sums.as_flattened_mut().iter_mut().enumerate() {
            let points = dealings.iter().map(|it| it.commitments.0.as_flattened()[index]);
            *sum = match &weights {
                Some(weights) => {
                    record_multiplications(1, weights.len());
                    Point::vartime_multiscalar_mul(weights, points)
                }
                None => points.sum(),
            };
        }
        let key_set = KeySet { server_count, commitments: Commitments(sums).encode() };
        crate::EncryptionKey(key_set.commitments[0]).decode()?;
        Ok(key_set)
    }

    /// Sums what `server` opened from exactly the dealings of `key_set`, and checks the result.
    pub fn aggregate_shares<'a>(
        &self,
        key_set: &DecodedKeySet,
        server: u16,
        dealt_shares: impl IntoIterator<Item = &'a DealtShares>,
    ) -> Result<KeyShares> {
        let mut sums = SecretScalars::default();
        let dealt_shares = Vec::from_iter(dealt_shares);
        let weights = self.compute_weights(dealt_shares.iter().map(|it| it.dealer).collect())?;
        for (index, shares) in dealt_shares.iter().enumerate() {
            let weight = weights.as_ref().map_or(Scalar::ONE, |weights| weights[index]);
            sums.iter_mut().zip(shares.scalars.iter()).for_each(|(sum, it)| *sum += weight * it);
        }
        let key_shares = KeyShares::new(key_set, server, &sums);
        key_shares.verify(key_set)?;
        Ok(key_shares)
    }

    /// Checks `dealers`, and returns their Lagrange coefficients in a reshare.
    fn compute_weights(&self, dealers: Vec<u16>) -> Result<Option<Vec<Scalar>>> {
        let (threshold, server_count) = self.get_dealer_sizes();
        require_servers(dealers.iter().copied(), server_count)?;
        require_range("dealing count", dealers.len(), threshold..=server_count.into())?;
        Ok(self.source.as_ref().map(|_| compute_lagrange_coefficients(&dealers)))
    }

    /// Returns the number of dealings that a key needs, and the number of servers that may deal.
    fn get_dealer_sizes(&self) -> (usize, u16) {
        let own_sizes = (self.context.threshold.into(), self.context.server_count);
        self.source.as_ref().map_or(own_sizes, |it| (it.commitments.len(), it.server_count))
    }

    /// Returns the servers that have a key, in the order of a dealing's encrypted shares.
    fn list_receivers(&self) -> impl Iterator<Item = (u16, &ReceiverKey)> {
        (0..).zip(&self.receivers).filter_map(|(server, key)| Some((server, key.as_ref()?)))
    }

    /// Returns the index of the encrypted shares of `server`, and its key.
    fn find_receiver(&self, server: u16) -> Result<(usize, &ReceiverKey)> {
        let found = self.list_receivers().enumerate().find(|(_, entry)| entry.0 == server);
        found.map(|(index, (_, key))| (index, key)).ok_or(MixnetError::AbsentReceiver { server })
    }

    fn require_own(&self, dealing: &VerifiedDealing) -> Result<()> {
        require_context("dealing", dealing.dkg_digest == self.digest)
    }
}
