//! A dealer's polynomial, with a cut-and-choose proof that every member can decrypt its evaluation.
//!
//! In each round, the dealer masks each evaluation with four pads. Each pad comes from the Diffie-Hellman
//! value of the member's key and the ephemeral key of one *part*. The dealer commits to a random
//! combination of each part's pads, and the challenge opens three parts. So a round that is wrong for
//! any member passes with probability 1/4, and the hidden part keeps the evaluations secret. This is
//! additive sharing in the head (Takahashi and Zaverucha), with one proof for all members.

use blstrs::{G1Projective, G2Affine, Scalar};
use borsh::{BorshDeserialize, BorshSerialize};
use group::{CurveAffine, ff::Field};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use super::{
    Reshare, Scalars, commit_scalar, decode_key, decode_scalar, evaluate_polynomial,
    hash_to_scalar, multiples::Multiples, multiply_secret, sum_points, to_point,
};
use crate::{
    CryptoError, Digest,
    hash::hash_labeled,
    ibe::G1Bytes,
    multisig::PublicKeyBytes,
    threshold::{MasterShare, PublicPolynomial},
};

/// A dealing without a right round passes with probability 2^-96. It would deny shares, and leak none.
const ROUND_COUNT: usize = 48;
const PART_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    /// The first commits to the dealer's master share.
    pub commitments: Vec<G1Bytes>,
    /// The ephemeral key of each round's hidden part.
    pub hidden_keys: Vec<PublicKeyBytes>,
    /// For each member and round, the evaluation minus the hidden part's pad.
    pub ciphertexts: Vec<Vec<[u8; 32]>>,
    pub challenge: Digest,
    /// For each round, the seeds of the other parts.
    pub opened_seeds: Vec<[u8; 32]>,
}

/// Verifies the proofs of one attempt's dealings. It holds 0.5 MB for each member.
pub struct DealingVerifier {
    reshare: Reshare,
    member_keys: Vec<PublicKeyBytes>,
    /// Of the generator, and then of each member's key.
    tables: Vec<Multiples>,
}

/// What the first challenge covers of one round.
#[derive(BorshSerialize)]
struct RoundStatement {
    ephemeral_keys: Vec<PublicKeyBytes>,
    /// Each member's evaluation minus all its pads.
    offsets: Vec<[u8; 32]>,
}

struct Part {
    ephemeral_key: PublicKeyBytes,
    /// One for each member.
    pads: Scalars,
}

impl Reshare {
    /// Returns the size of an encoded dealing in bytes.
    pub fn get_dealing_size(&self) -> usize {
        let ((round_count, part_count), length_size) = (self.get_shape(), size_of::<u32>());
        4 * length_size
            + usize::from(self.threshold) * size_of::<G1Bytes>()
            + round_count * (size_of::<PublicKeyBytes>() + (part_count - 1) * 32)
            + usize::from(self.member_count) * (length_size + round_count * 32)
            + size_of::<Digest>()
    }

    /// `member_keys` are the signing keys of the new roster.
    pub fn create_dealing(
        &self,
        dealer: u16,
        share: &MasterShare,
        member_keys: &[PublicKeyBytes],
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing, CryptoError> {
        let mut coefficients =
            Scalars((0..self.threshold).map(|_| Scalar::random(&mut *rng)).collect());
        coefficients.0[0] = share.get_scalar();
        let evaluate = |member| evaluate_polynomial(&coefficients.0, to_point(member));
        let evaluations = Scalars((0..self.member_count).map(evaluate).collect());
        let commitments =
            coefficients.0.iter().map(|it| G1Bytes(commit_scalar(it).to_compressed()));
        self.encrypt_evaluations(dealer, commitments.collect(), &evaluations.0, member_keys, rng)
    }

    /// Checks the sizes, and that `dealing` shares the evaluation of `old_polynomial` for `dealer`. That
    /// takes a few milliseconds, and leaves the proof to a [`DealingVerifier`].
    pub fn check_dealing(
        &self,
        dealer: u16,
        dealing: &Dealing,
        old_polynomial: &PublicPolynomial,
    ) -> Result<(), CryptoError> {
        let is_valid = self.has_exact_sizes(dealing)
            && PublicPolynomial::decode(&dealing.commitments)?.0[0]
                == old_polynomial.evaluate(dealer.into());
        is_valid.then_some(()).ok_or(CryptoError::InvalidSharing)
    }

    pub(super) fn encrypt_evaluations(
        &self,
        dealer: u16,
        commitments: Vec<G1Bytes>,
        evaluations: &[Scalar],
        member_keys: &[PublicKeyBytes],
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing, CryptoError> {
        let (round_count, part_count) = self.get_shape();
        let points =
            [Ok(G2Affine::generator())].into_iter().chain(member_keys.iter().map(decode_key));
        let points = points.collect::<Result<Vec<_>, _>>()?;
        let seeds =
            Zeroizing::new(Vec::from_iter((0..round_count * part_count).map(|_| rng.random())));
        let rounds = Vec::from_iter((0..).zip(seeds.chunks(part_count)).map(|(round, seeds)| {
            let multiply = |index: usize, scalar: &_| multiply_secret(&points[index], scalar);
            Vec::from_iter(seeds.iter().map(|seed| self.expand_part(dealer, round, seed, multiply)))
        }));
        let statements = Vec::from_iter(rounds.iter().map(|parts| {
            RoundStatement::new(
                parts.iter().map(|it| it.ephemeral_key).collect(),
                evaluations,
                parts,
            )
        }));
        let (digest, weight) = self.derive_weight(dealer, &commitments, member_keys, &statements);
        let challenge =
            derive_challenge(digest, rounds.iter().flatten().map(|it| it.commit_pads(weight)));
        let (mut hidden_keys, mut opened_seeds) = (Vec::new(), Vec::new());
        let mut ciphertexts = vec![Vec::new(); evaluations.len()];
        for (round, (parts, seeds)) in rounds.iter().zip(seeds.chunks(part_count)).enumerate() {
            let hidden = select_hidden_part(&challenge, round) % part_count;
            hidden_keys.push(parts[hidden].ephemeral_key);
            opened_seeds.extend(seeds[..hidden].iter().chain(&seeds[hidden + 1..]));
            for ((list, value), pad) in
                ciphertexts.iter_mut().zip(evaluations).zip(&parts[hidden].pads.0)
            {
                list.push((value - pad).to_bytes_be());
            }
        }
        Ok(Dealing { commitments, hidden_keys, ciphertexts, challenge, opened_seeds })
    }

    /// Returns the number of rounds, and of parts in each.
    fn get_shape(&self) -> (usize, usize) {
        if self.has_proofs { (ROUND_COUNT, PART_COUNT) } else { (1, 1) }
    }

    fn has_exact_sizes(&self, dealing: &Dealing) -> bool {
        let (round_count, part_count) = self.get_shape();
        dealing.commitments.len() == usize::from(self.threshold)
            && dealing.hidden_keys.len() == round_count
            && dealing.opened_seeds.len() == round_count * (part_count - 1)
            && dealing.ciphertexts.len() == usize::from(self.member_count)
            && dealing.ciphertexts.iter().all(|list| list.len() == round_count)
    }

    /// `multiply` takes 0 for the generator, and a member's index plus 1 for its key.
    fn expand_part(
        &self,
        dealer: u16,
        round: u16,
        seed: &[u8; 32],
        multiply: impl Fn(usize, &Scalar) -> G2Affine,
    ) -> Part {
        let secret = Scalars(vec![hash_to_scalar("qcf-v3-reshare-part", seed)]);
        let derive_pad = |member: u16| {
            self.derive_pad(
                [dealer, round, member],
                &multiply(usize::from(member) + 1, &secret.0[0]),
            )
        };
        Part {
            ephemeral_key: PublicKeyBytes(multiply(0, &secret.0[0]).to_compressed()),
            pads: Scalars((0..self.member_count).map(derive_pad).collect()),
        }
    }

    /// Returns the first challenge, and the scalar whose powers weight the members.
    fn derive_weight(
        &self,
        dealer: u16,
        commitments: &[G1Bytes],
        member_keys: &[PublicKeyBytes],
        statements: &[RoundStatement],
    ) -> (Digest, Scalar) {
        let fields = (self, dealer, commitments, member_keys, statements);
        let digest = hash_labeled("qcf-v3-reshare-statement", &fields);
        (digest, hash_to_scalar("qcf-v3-reshare-weight", &digest))
    }
}

impl Dealing {
    /// Returns what the members for which `is_kept` holds need to open their shares.
    pub fn extract_ciphertexts(&self, is_kept: impl Fn(u16) -> bool) -> Self {
        let lists = (0..).zip(&self.ciphertexts);
        let lists =
            lists.map(|(member, list)| if is_kept(member) { list.clone() } else { Vec::new() });
        Self { ciphertexts: lists.collect(), opened_seeds: Vec::new(), ..self.clone() }
    }
}

impl DealingVerifier {
    /// `member_keys` are the signing keys of the new roster.
    pub fn new(reshare: Reshare, member_keys: Vec<PublicKeyBytes>) -> Result<Self, CryptoError> {
        if !reshare.has_proofs || member_keys.len() != usize::from(reshare.member_count) {
            return Err(CryptoError::InvalidSharing);
        }
        let points =
            [Ok(G2Affine::generator())].into_iter().chain(member_keys.iter().map(decode_key));
        let tables = points.map(|point| point.map(Multiples::new)).collect::<Result<_, _>>()?;
        Ok(Self { reshare, member_keys, tables })
    }

    /// Verifies that every member can decrypt its evaluation of the committed polynomial.
    pub fn verify_proof(&self, dealer: u16, dealing: &Dealing) -> Result<(), CryptoError> {
        let reshare = &self.reshare;
        if !reshare.has_exact_sizes(dealing) {
            return Err(CryptoError::InvalidSharing);
        }
        let (mut rounds, mut statements) = (Vec::new(), Vec::new());
        for (round, seeds) in dealing.opened_seeds.chunks(PART_COUNT - 1).enumerate() {
            let multiply = |index: usize, scalar: &_| self.tables[index].multiply(scalar);
            let parts =
                seeds.iter().map(|seed| reshare.expand_part(dealer, round as u16, seed, multiply));
            let (parts, hidden_key) = (Vec::from_iter(parts), dealing.hidden_keys[round]);
            decode_key(&hidden_key)?;
            let ciphertexts = dealing.ciphertexts.iter().map(|list| decode_scalar(&list[round]));
            let ciphertexts = ciphertexts.collect::<Result<Vec<_>, _>>()?;
            let hidden = select_hidden_part(&dealing.challenge, round);
            let mut keys = Vec::from_iter(parts.iter().map(|part| part.ephemeral_key));
            keys.insert(hidden, hidden_key);
            statements.push(RoundStatement::new(keys, &ciphertexts, &parts));
            rounds.push((parts, hidden, ciphertexts));
        }
        let (digest, weight) =
            reshare.derive_weight(dealer, &dealing.commitments, &self.member_keys, &statements);
        let total = self.commit_evaluations(dealing, weight)?;
        let commitments = rounds.iter().flat_map(|(parts, hidden, ciphertexts)| {
            let mut points = Vec::from_iter(parts.iter().map(|part| part.commit_pads(weight)));
            points
                .insert(*hidden, total - commit_scalar(&evaluate_polynomial(ciphertexts, weight)));
            points
        });
        let is_valid = derive_challenge(digest, commitments) == dealing.challenge;
        is_valid.then_some(()).ok_or(CryptoError::InvalidSharing)
    }

    /// Returns the commitment to the members' evaluations, combined with the powers of `weight`.
    fn commit_evaluations(
        &self,
        dealing: &Dealing,
        weight: Scalar,
    ) -> Result<G1Projective, CryptoError> {
        let mut powers = vec![Scalar::ONE; self.member_keys.len()];
        let weights = Vec::from_iter(dealing.commitments.iter().map(|_| {
            let sum = evaluate_polynomial(&powers, weight);
            (0..).zip(&mut powers).for_each(|(member, power)| *power *= to_point(member));
            sum
        }));
        Ok(sum_points(PublicPolynomial::decode(&dealing.commitments)?.0.into_iter(), &weights)
            .into())
    }
}

impl RoundStatement {
    /// The offsets are `values` minus the pads of `parts`.
    fn new(ephemeral_keys: Vec<PublicKeyBytes>, values: &[Scalar], parts: &[Part]) -> Self {
        let compute_offset = |(member, value): (usize, &Scalar)| {
            parts.iter().fold(*value, |offset, part| offset - part.pads.0[member]).to_bytes_be()
        };
        Self { ephemeral_keys, offsets: values.iter().enumerate().map(compute_offset).collect() }
    }
}

impl Part {
    fn commit_pads(&self, weight: Scalar) -> G1Projective {
        commit_scalar(&evaluate_polynomial(&self.pads.0, weight))
    }
}

fn derive_challenge(digest: Digest, commitments: impl Iterator<Item = G1Projective>) -> Digest {
    let commitments = Vec::from_iter(commitments.map(|point| point.to_compressed()));
    hash_labeled("qcf-v3-reshare-challenge", &(digest, commitments))
}

/// Each round has two bits of `challenge`.
fn select_hidden_part(challenge: &Digest, round: usize) -> usize {
    usize::from(challenge.0[round / 4] >> (round % 4 * 2)) % PART_COUNT
}
