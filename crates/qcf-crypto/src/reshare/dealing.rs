//! The first round: a dealer's polynomials, with their evaluations encrypted to each helper.

use blstrs::Scalar;
use borsh::{BorshDeserialize, BorshSerialize};
use group::ff::Field;
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use super::{Reshare, Scalars, check_evaluation, commit_scalar, evaluate_polynomial};
use crate::{
    CryptoError,
    hash::derive_key,
    ibe::G1Bytes,
    threshold::{MasterShare, PublicPolynomial},
    x25519,
};

const ROW_LABEL: &str = "qcf-v3-reshare-row";

/// An X25519 public key, to which one dealer encrypts for one helper.
pub type HelperKey = [u8; x25519::KEY_SIZE];

/// The source of a helper's X25519 keys. Each dealer has its own, so a complaint can reveal it.
pub struct HelperSecret(Zeroizing<[u8; 32]>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    /// The coefficients of each column in turn. The first commits to the dealer's master share.
    pub commitments: Vec<G1Bytes>,
    pub ephemeral_key: [u8; x25519::KEY_SIZE],
    /// The evaluations for each member in turn, encrypted. They are zeros if it is not a helper.
    pub ciphertexts: Vec<[u8; 32]>,
}

/// A helper's valid evaluation of each column of one dealing.
pub struct Row(pub(super) Scalars);

impl HelperSecret {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Zeroizing::new(rng.random()))
    }

    /// Returns the private key for `dealer`, which opens nothing but that dealer's row.
    pub fn derive_private_key(&self, dealer: u16) -> Zeroizing<[u8; 32]> {
        derive_key("qcf-v3-reshare-helper-key", &*self.0, &[&dealer.to_le_bytes()])
    }

    pub fn derive_public_key(&self, dealer: u16) -> HelperKey {
        *x25519::PrivateKey::from_bytes(&self.derive_private_key(dealer)).get_public_key()
    }
}

impl Reshare {
    /// `helper_keys` has an entry for each member.
    pub fn create_dealing(
        &self,
        share: &MasterShare,
        helper_keys: &[Option<HelperKey>],
        rng: &mut impl CryptoRng,
    ) -> Dealing {
        let (column_count, degree_count) = (self.count_columns(), self.helper_threshold.into());
        let mut coefficients =
            Scalars((0..column_count * degree_count).map(|_| Scalar::random(&mut *rng)).collect());
        coefficients.0[0] = share.get_scalar();
        let ephemeral = x25519::PrivateKey::from_bytes(&Zeroizing::new(rng.random()));
        let mut ciphertexts = Vec::new();
        for (helper, key) in (0..).zip(helper_keys) {
            // No private key has a public key of small order, so its helper cannot complain.
            let secret = key.and_then(|key| ephemeral.compute_shared_secret(&key).ok());
            for (column, polynomial) in (0..).zip(coefficients.chunks(degree_count)) {
                ciphertexts.push(secret.as_ref().map_or([0; 32], |secret| {
                    let value = evaluate_polynomial(polynomial, helper).to_bytes_be();
                    self.apply_pad(ROW_LABEL, secret, [helper, column], value)
                }));
            }
        }
        let commit = |coefficient| G1Bytes(commit_scalar(coefficient).to_compressed());
        Dealing {
            commitments: coefficients.iter().map(commit).collect(),
            ephemeral_key: *ephemeral.get_public_key(),
            ciphertexts,
        }
    }

    /// Checks the sizes and the points, and that `dealing` shares the evaluation of `old_polynomial` for
    /// `share_index`. Only a helper can check its row.
    pub fn verify_dealing(
        &self,
        dealing: &Dealing,
        old_polynomial: &PublicPolynomial,
        share_index: u16,
    ) -> Result<(), CryptoError> {
        let is_valid = dealing.ciphertexts.len()
            == usize::from(self.member_count) * self.count_columns()
            && self.decode_columns(&dealing.commitments)?[0].0[0]
                == old_polynomial.evaluate(share_index.into());
        is_valid.then_some(()).ok_or(CryptoError::InvalidSharing)
    }

    /// Returns `None` if the row does not match the commitments. If `private_key` is that of the helper's
    /// key for the dealer, this proves the dealer faulty.
    pub fn open_row(&self, dealing: &Dealing, helper: u16, private_key: &[u8; 32]) -> Option<Row> {
        let private_key = x25519::PrivateKey::from_bytes(private_key);
        let secret = private_key.compute_shared_secret(&dealing.ephemeral_key).ok()?;
        let ciphertexts = dealing.ciphertexts.chunks(self.count_columns()).nth(helper.into())?;
        let mut row = Scalars(Vec::with_capacity(ciphertexts.len()));
        let columns = self.decode_columns(&dealing.commitments).ok()?;
        for ((column, polynomial), ciphertext) in (0..).zip(&columns).zip(ciphertexts) {
            let value = self.apply_pad(ROW_LABEL, &secret, [helper, column], *ciphertext);
            row.0.push(check_evaluation(polynomial, helper, &Zeroizing::new(value))?);
        }
        (row.len() == columns.len()).then_some(Row(row))
    }

    pub(super) fn decode_columns(
        &self,
        commitments: &[G1Bytes],
    ) -> Result<Vec<PublicPolynomial>, CryptoError> {
        let degree_count = usize::from(self.helper_threshold);
        if commitments.len() != self.count_columns() * degree_count {
            return Err(CryptoError::InvalidSharing);
        }
        commitments.chunks(degree_count).map(PublicPolynomial::decode).collect()
    }
}
