//! Randomness for secrets that must never meet two statements, also if a cloned or restored virtual
//! machine repeats the state of its generator.

use borsh::BorshSerialize;
use qcf_crypto::{
    hash::{derive_key, encode_labeled},
    multisig::SigningKey,
};
use rand::{CryptoRng, RngExt, SeedableRng, rngs::StdRng};
use zeroize::Zeroizing;

/// Returns a generator that is unpredictable if `rng` or `key` is. Two of them are independent unless
/// all arguments are equal, so `statement` must determine everything that the output is combined with.
pub(crate) fn create_hedged_rng(
    rng: &mut impl CryptoRng,
    key: &SigningKey,
    label: &str,
    statement: &impl BorshSerialize,
) -> StdRng {
    let secret = Zeroizing::new([*key.to_bytes(), rng.random()]);
    let context = encode_labeled(label, statement);
    StdRng::from_seed(*derive_key("qcf-v3-hedged-rng", secret.as_flattened(), &[&context]))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn output_depends_on_the_generator_the_key_the_label_and_the_statement() {
        let cases =
            [(0, 0, "a", 0u8), (1, 0, "a", 0), (0, 1, "a", 0), (0, 0, "b", 0), (0, 0, "a", 1)];
        let outputs = cases.map(|(seed, key_seed, label, statement)| {
            let key = SigningKey::generate(&mut StdRng::seed_from_u64(key_seed));
            let mut rng = StdRng::seed_from_u64(seed);
            create_hedged_rng(&mut rng, &key, label, &statement).random::<[u8; 32]>()
        });
        assert_eq!(BTreeSet::from(outputs).len(), cases.len());
    }
}
