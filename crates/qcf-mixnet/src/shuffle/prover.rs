//! The author's side of a hop. Every multiplication by a secret takes constant time.

use rand::{CryptoRng, RngExt, seq::SliceRandom};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::{
    FactorChallenges, Generators, HopContext, MASKED_WEIGHT_SIZE, Shuffle, ShuffleProof,
    Transcript, widen_scalar,
};
use crate::{
    COLUMN_COUNT, DecodedKey, DecodedRows, RowList,
    codec::implement_opaque_debug,
    error::{Result, require_count},
    group::{
        Point, Scalar, derive_scalar, derive_weights, draw_scalars, encode_points, multiply_secret,
        sum_products,
    },
    rows::require_row_count,
};

/// A permutation and randomizers, with the part of a hop's work that needs no input. It takes
/// 2.1 kB for each row. Using them for two inputs would reveal the permutation, so it can be neither
/// cloned nor stored, and shuffling consumes it.
///
/// ```compile_fail,E0599
/// fn copy_secret(secret: qcf_mixnet::ShuffleSecret) -> qcf_mixnet::ShuffleSecret {
///     secret.clone()
/// }
/// ```
pub struct ShuffleSecret {
    key: DecodedKey,
    /// The input index of each output row.
    permutation: Zeroizing<Vec<usize>>,
    /// By output index.
    randomizers: Zeroizing<Vec<Scalar>>,
    /// For each output row, the encryption of the identity with its randomizer.
    pub(super) masks: Zeroizing<Vec<Point>>,
    pub(super) attempt: Attempt,
}

/// The random values of one attempt at a proof, with the commitments that need no input.
pub(super) struct Attempt {
    pub(super) weight_masks: Zeroizing<Vec<Scalar>>,
    randomizer_nonce: Zeroizing<Scalar>,
    factor_nonces: Zeroizing<Vec<Scalar>>,
    product_nonces: Zeroizing<Vec<Scalar>>,
    constant_terms: Zeroizing<Vec<Scalar>>,
    /// To the permutation, the weight masks, the factor nonces and the constant terms.
    commitments: Vec<Point>,
    /// Of those, and of the commitment to the linear terms.
    openings: Zeroizing<Vec<Scalar>>,
}

implement_opaque_debug!(ShuffleSecret);

impl ShuffleSecret {
    /// Does about half of a hop's work.
    pub fn generate(key: &DecodedKey, row_count: usize, rng: &mut impl CryptoRng) -> Result<Self> {
        require_row_count(row_count)?;
        let mut permutation = Zeroizing::new((0..row_count).collect::<Vec<_>>());
        permutation.shuffle(rng);
        Ok(Self::from_permutation(key, permutation, rng))
    }

    /// Like [`Self::generate`], but the hop keeps the order of its rows, and so hides nothing. It exists
    /// for measurements of an observer who knows a hop's permutation.
    pub fn generate_unpermuted(
        key: &DecodedKey,
        row_count: usize,
        rng: &mut impl CryptoRng,
    ) -> Result<Self> {
        require_row_count(row_count)?;
        Ok(Self::from_permutation(key, Zeroizing::new((0..row_count).collect()), rng))
    }

    pub(super) fn from_permutation(
        key: &DecodedKey,
        permutation: Zeroizing<Vec<usize>>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let row_count = permutation.len();
        let (randomizers, tables) = (draw_scalars(row_count, rng), key.get_tables());
        let masks = (0..row_count * COLUMN_COUNT)
            .into_par_iter()
            .map(|index| &tables[index % COLUMN_COUNT] * &randomizers[index / COLUMN_COUNT]);
        let masks = Zeroizing::new(masks.collect::<Vec<_>>());
        let attempt = Attempt::generate(&permutation, rng);
        Self { key: key.clone(), permutation, randomizers, masks, attempt }
    }

    pub fn get_row_count(&self) -> usize {
        self.permutation.len()
    }

    /// Fails only if `input` has another row count than this secret.
    pub fn shuffle(
        mut self,
        context: &HopContext,
        input: &DecodedRows,
        rng: &mut impl CryptoRng,
    ) -> Result<Shuffle> {
        require_count("input row count", input.get_row_count(), self.get_row_count())?;
        let mut points = std::mem::take(&mut *self.masks);
        points.par_iter_mut().enumerate().for_each(|(index, point)| {
            let (row, column) = (index / COLUMN_COUNT, index % COLUMN_COUNT);
            *point += input.points[self.permutation[row] * COLUMN_COUNT + column];
        });
        let output = RowList::encode(&points)?;
        let decoded_output = DecodedRows { digest: output.get_digest(), points };
        // An attempt fails with a probability of row_count / 2^31, whatever the permutation is.
        let proof = loop {
            match self.try_prove(context, input, &decoded_output) {
                Some(bytes) => break ShuffleProof::from_bytes(bytes)?,
                None => self.attempt = Attempt::generate(&self.permutation, rng),
            }
        };
        Ok(Shuffle { output, proof, decoded_output })
    }

    /// Returns `None` if a masked weight is outside the range in which it reveals nothing.
    fn try_prove(
        &self,
        context: &HopContext,
        input: &DecodedRows,
        output: &DecodedRows,
    ) -> Option<Vec<u8>> {
        let Attempt { weight_masks, randomizer_nonce, commitments, openings, .. } = &self.attempt;
        let (row_count, mut announcements) = (self.get_row_count(), commitments[..2].to_vec());
        let columns = self.key.get_tables().par_iter().enumerate();
        announcements.par_extend(columns.map(|(column, table)| {
            multiply_secret(weight_masks, output.select_column(column))
                - table * &**randomizer_nonce
        }));
        let mut proof = encode_points(&announcements).into_flattened();
        let mut transcript = Transcript::new(context, &self.key, input, &output.digest);

        let weights = derive_weights(transcript.add_field(&proof), row_count);
        let weights = collect_secrets(row_count, |row| weights[self.permutation[row]]);
        let masked_weights = collect_secrets(row_count, |row| weights[row] + weight_masks[row]);
        if !masked_weights.iter().fold(true, |all, weight| all & is_masked(weight)) {
            return None;
        }
        let start = proof.len();
        proof.extend((**randomizer_nonce + sum_products(&self.randomizers, &weights)).as_bytes());
        masked_weights.iter().for_each(|it| proof.extend(&it.as_bytes()[..MASKED_WEIGHT_SIZE]));

        let challenges = FactorChallenges::derive(transcript.add_field(&proof[start..]));
        let factors = collect_secrets(row_count, |row| {
            challenges.compute_factor(self.permutation[row], &weights[row])
        });
        let opening = Zeroizing::new(challenges.index_multiplier * openings[0] - openings[1]);
        proof.extend(self.attempt.prove_product(transcript, &factors, &opening));
        Some(proof)
    }
}

impl Attempt {
    fn generate(permutation: &[usize], rng: &mut impl CryptoRng) -> Self {
        let (row_count, step_count) = (permutation.len(), permutation.len() - 1);
        let (weight_masks, openings) = (draw_weight_masks(row_count, rng), draw_scalars(5, rng));
        // The first partial product is the first factor, and the last one is public.
        let (mut factor_nonces, mut product_nonces) =
            (draw_scalars(row_count, rng), draw_scalars(row_count, rng));
        product_nonces[step_count] = Scalar::ZERO;
        factor_nonces[0] = product_nonces[0];
        let constant_terms =
            collect_secrets(step_count, |row| -product_nonces[row] * factor_nonces[row + 1]);
        let indexes = collect_secrets(row_count, |row| Scalar::from(permutation[row] as u64));
        let generators = Generators::load(row_count);
        let vectors = [&indexes, &weight_masks, &factor_nonces, &constant_terms];
        let commitments = (vectors.into_par_iter().zip(&*openings))
            .map(|(values, opening)| generators.commit_to_vector(values, opening))
            .collect();
        Self {
            weight_masks,
            randomizer_nonce: Zeroizing::new(Scalar::random(rng)),
            factor_nonces,
            product_nonces,
            constant_terms,
            commitments,
            openings,
        }
    }

    /// Returns the last two fields of a proof. They show the product of `factors`, to which the earlier
    /// fields commit with `opening`.
    fn prove_product(
        &self,
        mut transcript: Transcript,
        factors: &[Scalar],
        opening: &Scalar,
    ) -> Vec<u8> {
        let Self { factor_nonces, product_nonces, constant_terms, commitments, openings, .. } =
            self;
        let (row_count, mut products) = (factors.len(), Zeroizing::new(factors.to_vec()));
        (1..row_count).for_each(|row| products[row] = products[row - 1] * factors[row]);
        let linear_terms = collect_secrets(row_count - 1, |row| {
            product_nonces[row + 1]
                - factors[row + 1] * product_nonces[row]
                - products[row] * factor_nonces[row + 1]
        });
        let commitment = Generators::load(row_count).commit_to_vector(&linear_terms, &openings[4]);
        let mut elements = encode_points(&[commitments[2], commitments[3], commitment]);

        let challenge = derive_scalar(transcript.add_field(elements.as_flattened()), 0);
        let respond =
            |(nonce, witness): (&Scalar, &Scalar)| (nonce + challenge * witness).to_bytes();
        elements.extend([(&openings[2], opening), (&openings[3], &openings[4])].map(respond));
        elements.par_extend(factor_nonces.par_iter().zip(factors).map(respond));
        elements.par_extend(constant_terms.par_iter().zip(&*linear_terms).map(respond));
        elements.into_flattened()
    }
}

/// Returns scalars that are uniform below 2^159.
fn draw_weight_masks(count: usize, rng: &mut impl CryptoRng) -> Zeroizing<Vec<Scalar>> {
    let draw_mask = |_| {
        let mut bytes = Zeroizing::new(rng.random::<[u8; MASKED_WEIGHT_SIZE]>());
        bytes[MASKED_WEIGHT_SIZE - 1] &= 0x7f;
        widen_scalar(&bytes)
    };
    Zeroizing::new((0..count).map(draw_mask).collect())
}

/// Returns whether `sum`, which is below 2^160, is from 2^128 to 2^159 - 1. Every weight reaches each
/// of those values with exactly one mask.
pub(super) fn is_masked(sum: &Scalar) -> bool {
    let high_bits = u32::from_le_bytes(sum.as_bytes().as_chunks().0[4]);
    high_bits.wrapping_sub(1) < (1 << 31) - 1
}

fn collect_secrets(
    count: usize,
    compute: impl Fn(usize) -> Scalar + Send + Sync,
) -> Zeroizing<Vec<Scalar>> {
    Zeroizing::new((0..count).into_par_iter().map(compute).collect())
}
