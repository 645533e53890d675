//! Creating and verifying a dealing.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest,
    hash::{encode_labeled, hash_labeled, hash_parts},
};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::Dkg;
use crate::{
    KEY_COUNT, KeyShares, MAX_SERVER_COUNT, MAX_THRESHOLD, PointBytes, ScalarBytes, SchnorrProof,
    codec::{implement_opaque_debug, read_vector},
    error::{MixnetError, Result, require_context, require_count, require_servers},
    group::{Point, Scalar, derive_scalar, draw_scalars, get_abscissa},
    keys::{Commitments, SecretScalars},
};

/// One dealer's polynomials, in 810 bytes and 352 for each coefficient and each receiver.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    pub dealer: u16,
    /// The commitments to the 11 polynomials, by degree.
    #[borsh(deserialize_with = "read_vector::<{ MAX_THRESHOLD as usize }, _, _>")]
    pub commitments: Vec<[PointBytes; KEY_COUNT]>,
    /// The dealer's side of the Diffie-Hellman value with each receiver.
    pub ephemeral_point: PointBytes,
    /// For each server that has a receiver key, by index.
    #[borsh(deserialize_with = "read_vector::<{ MAX_SERVER_COUNT as usize }, _, _>")]
    pub encrypted_shares: Vec<[ScalarBytes; KEY_COUNT]>,
    /// For the 11 constant terms, and then for the ephemeral point.
    pub proofs: [SchnorrProof; KEY_COUNT + 1],
}

/// A dealing whose sizes, encodings and proofs are valid. Only a receiver can check its shares.
#[derive(Clone)]
pub struct VerifiedDealing {
    pub(super) dealing: Dealing,
    pub(super) dkg_digest: Digest,
    pub(super) digest: Digest,
    pub(super) commitments: Commitments,
    pub(super) ephemeral_point: Point,
}

implement_opaque_debug!(VerifiedDealing);

impl Dkg {
    /// Fails if a receiver key is invalid. The dealer need not be a receiver.
    pub fn deal(&self, dealer: u16, rng: &mut impl CryptoRng) -> Result<Dealing> {
        self.deal_with_invalid_shares(dealer, &[], rng)
    }

    /// Returns a dealing that verifies, but gives each of `victims` an invalid share. It exists for
    /// tests of complaints.
    pub fn deal_with_invalid_shares(
        &self,
        dealer: u16,
        victims: &[u16],
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing> {
        require_context("dealing", self.source.is_none())?;
        self.create_dealing(dealer, &[], victims, rng)
    }

    /// Deals `shares`, which are of the source of this reshare. Each of `victims` gets an invalid share,
    /// so it is empty except in tests of complaints.
    pub fn deal_shares(
        &self,
        shares: &KeyShares,
        victims: &[u16],
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing> {
        let source = self
            .source
            .as_ref()
            .ok_or(MixnetError::WrongContext { name: "key share" })?
            .decode()?;
        shares.verify(&source)?;
        self.create_dealing(shares.get_server(), &*shares.decode(&source)?, victims, rng)
    }

    /// `constant_terms` is empty if they are random.
    fn create_dealing(
        &self,
        dealer: u16,
        constant_terms: &[Scalar],
        victims: &[u16],
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing> {
        require_servers([dealer], self.get_dealer_sizes().1)?;
        let mut coefficients = draw_scalars(usize::from(self.context.threshold) * KEY_COUNT, rng);
        coefficients[..constant_terms.len()].copy_from_slice(constant_terms);
        let by_degree = coefficients.as_chunks::<KEY_COUNT>().0;
        let ephemeral = Zeroizing::new(Scalar::random(rng));
        let mut encrypted_shares = Vec::new();
        for (server, key) in self.list_receivers() {
            key.verify(&self.context, server)?;
            let agreed_point = Zeroizing::new(key.point.decode()? * *ephemeral);
            let pads = self.derive_pads(dealer, server, &agreed_point);
            let mut shares = evaluate_polynomials(by_degree, server);
            shares[KEY_COUNT - 1] += Scalar::from(u8::from(victims.contains(&server)));
            let encrypt_share = |key: usize| ScalarBytes::encode(&(shares[key] + pads[key]));
            encrypted_shares.push(std::array::from_fn(encrypt_share));
        }
        let commit = |secret: &Scalar| PointBytes::encode(&Point::mul_base(secret));
        let commitments: Vec<_> = by_degree.iter().map(|row| row.each_ref().map(commit)).collect();
        let ephemeral_point = commit(&ephemeral);
        let digest = self.hash_dealing(dealer, &commitments, &ephemeral_point, &encrypted_shares);
        let proofs = std::array::from_fn(|index| {
            SchnorrProof::create(&digest, by_degree[0].get(index).unwrap_or(&ephemeral), rng)
        });
        Ok(Dealing { dealer, commitments, ephemeral_point, encrypted_shares, proofs })
    }

    /// The proofs do not authenticate [`Dealing::dealer`]; the caller checks that server's signature.
    pub fn verify_dealing(&self, dealing: &Dealing) -> Result<VerifiedDealing> {
        let Dealing { dealer, commitments, ephemeral_point, encrypted_shares, proofs } = dealing;
        require_servers([*dealer], self.get_dealer_sizes().1)?;
        require_count("coefficient count", commitments.len(), self.context.threshold.into())?;
        if let Some(source) = &self.source {
            let verification_keys = source.decode()?.compute_verification_keys(*dealer)?;
            require_context("dealt share", commitments[0] == verification_keys)?;
        }
        let receiver_count = self.list_receivers().count();
        require_count("encrypted share count", encrypted_shares.len(), receiver_count)?;
        encrypted_shares.as_flattened().iter().try_for_each(|share| share.decode().map(drop))?;
        let digest = self.hash_dealing(*dealer, commitments, ephemeral_point, encrypted_shares);
        for (proof, point) in proofs.iter().zip(commitments[0].iter().chain([ephemeral_point])) {
            proof.verify(&digest, point)?;
        }
        Ok(VerifiedDealing {
            dealing: dealing.clone(),
            dkg_digest: self.digest,
            digest,
            commitments: Commitments::decode(commitments)?,
            ephemeral_point: ephemeral_point.decode()?,
        })
    }

    /// Returns the scalars that are added to the shares of `receiver`.
    pub(super) fn derive_pads(&self, dealer: u16, receiver: u16, agreed: &Point) -> SecretScalars {
        let header = encode_labeled("qcf-v1-mixing-share-pads", &(self.digest, dealer, receiver));
        let seed = hash_parts(&[&header, Zeroizing::new(agreed.compress()).as_bytes()]);
        Zeroizing::new(std::array::from_fn(|key| derive_scalar(&seed, key)))
    }

    pub(crate) fn hash_dealing(
        &self,
        dealer: u16,
        commitments: &[[PointBytes; KEY_COUNT]],
        ephemeral_point: &PointBytes,
        encrypted_shares: &[[ScalarBytes; KEY_COUNT]],
    ) -> Digest {
        let fields = (self.digest, dealer, commitments, ephemeral_point, encrypted_shares);
        hash_labeled("qcf-v1-mixing-dealing", &fields)
    }
}

impl VerifiedDealing {
    pub fn get_dealer(&self) -> u16 {
        self.dealing.dealer
    }

    /// Returns the digest of the DKG and of every field but the proofs.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }
}

fn evaluate_polynomials(by_degree: &[[Scalar; KEY_COUNT]], server: u16) -> SecretScalars {
    let abscissa = get_abscissa(server);
    Zeroizing::new(std::array::from_fn(|key| {
        by_degree.iter().rev().fold(Scalar::ZERO, |sum, row| sum * abscissa + row[key])
    }))
}
