//! The author's side of a hop. Every multiplication by a secret takes constant time.

use rand::{CryptoRng, seq::SliceRandom};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::{
    Generators, HopContext, RESPONSE_COUNT, Shuffle, ShuffleProof, derive_challenge,
    get_chain_table,
};
use crate::{
    COLUMN_COUNT, DecodedKey, DecodedRows, RowList,
    codec::implement_opaque_debug,
    error::{Result, require_count},
    group::{
        Element, Point, Scalar, derive_weights, draw_scalars, encode_doubles, encode_points,
        multiply_secret, sum_products,
    },
    rows::require_row_count,
};

/// A permutation and randomizers, with the part of a hop's work that needs no input. It takes
/// 2 kB for each row. Using them for two inputs would reveal the permutation, so it can be neither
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
    /// By input index, as are the commitments.
    openings: Zeroizing<Vec<Scalar>>,
    commitments: Vec<Element>,
}

/// The commitment chain, whose last link commits to the product of the permuted weights.
struct Chain {
    links: Vec<Element>,
    announcements: Vec<Element>,
    openings: Zeroizing<Vec<Scalar>>,
    nonces: Zeroizing<Vec<Scalar>>,
    /// The multiple of G in the last link.
    total_opening: Zeroizing<Scalar>,
}

implement_opaque_debug!(ShuffleSecret);

impl ShuffleSecret {
    /// Does about two fifths of a hop's work.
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
        let (randomizers, openings) = (draw_scalars(row_count, rng), draw_scalars(row_count, rng));
        let tables = key.get_tables();
        let masks = (0..row_count * COLUMN_COUNT)
            .into_par_iter()
            .map(|index| &tables[index % COLUMN_COUNT] * &randomizers[index / COLUMN_COUNT]);
        let masks = Zeroizing::new(masks.collect::<Vec<_>>());
        let generators = Generators::load(row_count);
        let mut commitments: Vec<Point> = openings.par_iter().map(Point::mul_base).collect();
        for (output_index, input_index) in permutation.iter().enumerate() {
            commitments[*input_index] += generators.get_point(output_index);
        }
        let commitments = encode_points(&commitments);
        Self { key: key.clone(), permutation, randomizers, masks, openings, commitments }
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
        let proof = self.prove(context, input, &output, &decoded_output, rng)?;
        Ok(Shuffle { output, proof, decoded_output })
    }

    fn prove(
        self,
        context: &HopContext,
        input: &DecodedRows,
        output: &RowList,
        decoded_output: &DecodedRows,
        rng: &mut impl CryptoRng,
    ) -> Result<ShuffleProof> {
        let row_count = self.get_row_count();
        let seed = context.derive_seed(&self.key, input, output, &self.commitments);
        let weights = derive_weights(&seed, row_count);
        let permuted_weights: Zeroizing<Vec<Scalar>> =
            Zeroizing::new(self.permutation.iter().map(|index| weights[*index]).collect());
        let (nonces, row_nonces) =
            (draw_scalars(RESPONSE_COUNT, rng), draw_scalars(row_count, rng));
        let chain = Chain::create(&permuted_weights, &row_nonces, rng);

        let generators = Generators::load(row_count);
        let mut announcements = vec![
            Point::mul_base(&nonces[0]),
            Point::mul_base(&nonces[1]),
            Point::mul_base(&nonces[2])
                + multiply_secret(&row_nonces, |row| generators.get_point(row)),
        ];
        announcements.extend(self.key.get_tables().iter().enumerate().map(|(column, table)| {
            multiply_secret(&row_nonces, decoded_output.select_column(column)) - table * &nonces[3]
        }));
        let announcements = encode_points(&announcements);

        let challenge =
            derive_challenge(&seed, [&chain.links, &chain.announcements, &announcements]);
        let witnesses = Zeroizing::new([
            self.openings.iter().sum(),
            *chain.total_opening,
            sum_products(&self.openings, &weights),
            sum_products(&self.randomizers, &permuted_weights),
        ]);
        let mut elements =
            [&self.commitments[..], &chain.links, &chain.announcements, &announcements].concat();
        for (nonces, witnesses) in [
            (&nonces, &witnesses[..]),
            (&chain.nonces, &chain.openings),
            (&row_nonces, &permuted_weights),
        ] {
            let pairs = nonces.iter().zip(witnesses);
            elements.extend(pairs.map(|(nonce, witness)| (nonce + challenge * witness).to_bytes()));
        }
        ShuffleProof::from_bytes(elements.into_flattened())
    }
}

impl Chain {
    /// Link i is `openings[i] * G + weights[i] * link[i - 1]`. Tracking each link as multiples of G
    /// and H makes the multiplications fixed-base and independent of each other.
    fn create(weights: &[Scalar], row_nonces: &[Scalar], rng: &mut impl CryptoRng) -> Self {
        let row_count = weights.len();
        let (openings, nonces) = (draw_scalars(row_count, rng), draw_scalars(row_count, rng));
        // Entry i holds the multiples in the link before row i.
        let mut multiples = Zeroizing::new(Vec::with_capacity(row_count + 1));
        multiples.push([Scalar::ZERO, Scalar::ONE]);
        for (row, (opening, weight)) in openings.iter().zip(weights).enumerate() {
            let [of_g, of_h] = multiples[row];
            multiples.push([opening + weight * of_g, weight * of_h]);
        }
        let table = get_chain_table();
        let compute_half = |[of_g, of_h]: [Scalar; 2]| {
            Point::mul_base(&of_g.div_by_2()) + table * &of_h.div_by_2()
        };
        let links = encode_doubles(row_count, |row| compute_half(multiples[row + 1]));
        let announcements = encode_doubles(row_count, |row| {
            let [of_g, of_h] = multiples[row];
            compute_half([nonces[row] + row_nonces[row] * of_g, row_nonces[row] * of_h])
        });
        let total_opening = Zeroizing::new(multiples[row_count][0]);
        Self { links, announcements, openings, nonces, total_opening }
    }
}
