use blstrs::Scalar;
use group::ff::Field;
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{CryptoError, ibe::G1Bytes, multisig::SigningKey, threshold::MasterShare};

/// The last `dealer_count` old members deal, and the last `threshold` new members help.
struct Fixture {
    reshare: Reshare,
    old_coefficients: Vec<Scalar>,
    secrets: Vec<HelperSecret>,
    signing_keys: Vec<SigningKey>,
    dealings: Vec<(u16, Dealing)>,
    rng: StdRng,
}

impl Fixture {
    fn new(old_count: u16, member_count: u16) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let [old_fault_limit, fault_limit] = [old_count, member_count].map(|it| (it - 1) / 3);
        let reshare = Reshare {
            id: Digest([1; 32]),
            dealer_count: old_count - old_fault_limit,
            honest_dealer_count: old_count - 2 * old_fault_limit,
            member_count,
            threshold: member_count - fault_limit,
            helper_threshold: member_count - 2 * fault_limit,
        };
        let old_coefficients =
            Vec::from_iter((0..reshare.dealer_count).map(|_| Scalar::random(&mut rng)));
        let secrets = Vec::from_iter((0..member_count).map(|_| HelperSecret::generate(&mut rng)));
        let signing_keys = (0..member_count).map(|_| SigningKey::generate(&mut rng)).collect();
        let create_dealing = |dealer| {
            let share = evaluate_polynomial(&old_coefficients, dealer).to_bytes_be();
            let keys = (0..).zip(&secrets).map(|(helper, secret): (u16, _)| {
                (helper >= fault_limit).then(|| secret.derive_public_key(dealer))
            });
            let share = MasterShare::from_bytes(&share).unwrap();
            (dealer, reshare.create_dealing(&share, &Vec::from_iter(keys), &mut rng))
        };
        let dealings = (old_fault_limit..old_count).map(create_dealing).collect();
        Self { reshare, old_coefficients, secrets, signing_keys, dealings, rng }
    }

    fn list_dealers(&self) -> Vec<(u16, Vec<G1Bytes>)> {
        self.dealings.iter().map(|(index, dealing)| (*index, dealing.commitments.clone())).collect()
    }

    fn open_row(&self, position: usize, helper: u16) -> Option<Row> {
        let (dealer, dealing) = &self.dealings[position];
        let private_key = self.secrets[usize::from(helper)].derive_private_key(*dealer);
        self.reshare.open_row(dealing, helper, &private_key)
    }

    fn create_deliveries(&mut self) -> Vec<(u16, Delivery)> {
        let keys = Vec::from_iter(self.signing_keys.iter().map(SigningKey::get_public_key));
        let Reshare { member_count, threshold, .. } = self.reshare;
        Vec::from_iter((member_count - threshold..member_count).map(|helper| {
            let rows = (self.dealings.iter().enumerate())
                .map(|(position, (dealer, _))| (*dealer, self.open_row(position, helper).unwrap()));
            let rows = Vec::from_iter(rows);
            (helper, self.reshare.create_delivery(helper, &rows, &keys, &mut self.rng).unwrap())
        }))
    }
}

#[test]
fn every_member_gets_a_share_of_the_same_secret_from_the_honest_helpers_alone() {
    for (old_count, member_count) in [(4, 4), (4, 10), (10, 5), (40, 40)] {
        let mut fixture = Fixture::new(old_count, member_count);
        let (reshare, dealers) = (fixture.reshare, fixture.list_dealers());
        let polynomial = reshare.combine_commitments(&dealers).unwrap();
        let polynomial = PublicPolynomial::decode(&polynomial).unwrap();
        assert_eq!(polynomial.0.len(), usize::from(reshare.threshold));
        assert_eq!(polynomial.0[0], commit_scalar(&fixture.old_coefficients[0]));
        let mut deliveries = fixture.create_deliveries();
        let fault_limit = usize::from(member_count - reshare.threshold);
        for (_, delivery) in &mut deliveries[..fault_limit] {
            delivery.ciphertexts.iter_mut().for_each(|ciphertext| ciphertext[31] ^= 1);
        }
        for member in [0, member_count - 1] {
            let key = &fixture.signing_keys[usize::from(member)];
            let share = reshare.open_share(member, key, &dealers, &deliveries).unwrap();
            assert!(check_evaluation(&polynomial, member, &share).is_some());
            let too_few = &deliveries[..deliveries.len() - 1];
            let result = reshare.open_share(member, key, &dealers, too_few);
            assert_eq!(result, Err(CryptoError::InvalidSharing));
        }
        let other_key = &fixture.signing_keys[1];
        assert!(reshare.open_share(0, other_key, &dealers, &deliveries).is_err());
    }
}

/// Otherwise the faulty dealers would know a linear relation between the new coefficients.
#[test]
fn the_weights_of_each_column_are_a_vandermonde_matrix_of_at_most_the_honest_dealers() {
    let reshare = Fixture::new(7, 13).reshare;
    let combinations = reshare.list_combinations(&[0, 2, 3, 5, 6]);
    assert!(combinations.iter().map(|it| it.column).eq([0, 1, 1, 1, 2, 2, 2, 3, 3]));
    for (combination, exponent) in combinations[1..].iter().zip([0, 1, 2].into_iter().cycle()) {
        assert_eq!(
            combination.weights,
            [1u64, 3, 4, 6, 7].map(|it| Scalar::from(it.pow(exponent)))
        );
    }
}

#[test]
fn a_dealing_must_share_its_dealers_share_and_have_exact_sizes() {
    let fixture = Fixture::new(4, 4);
    let old = PublicPolynomial(fixture.old_coefficients.iter().map(commit_scalar).collect());
    let (dealer, dealing) = &fixture.dealings[0];
    assert_eq!(fixture.reshare.verify_dealing(dealing, &old, *dealer), Ok(()));
    assert!(fixture.reshare.verify_dealing(dealing, &old, dealer + 1).is_err());
    let edits: [fn(&mut Dealing); 4] = [
        |dealing| _ = dealing.commitments.pop(),
        |dealing| dealing.commitments.push(dealing.commitments[1]),
        |dealing| dealing.commitments[2].0[47] ^= 1,
        |dealing| _ = dealing.ciphertexts.pop(),
    ];
    for edit in edits {
        let mut dealing = dealing.clone();
        edit(&mut dealing);
        assert!(fixture.reshare.verify_dealing(&dealing, &old, *dealer).is_err());
    }
}

#[test]
fn a_revealed_key_opens_one_row_and_an_invalid_row_does_not_open() {
    let mut fixture = Fixture::new(4, 4);
    let private_key = fixture.secrets[1].derive_private_key(fixture.dealings[0].0);
    assert!(fixture.reshare.open_row(&fixture.dealings[0].1, 1, &private_key).is_some());
    assert!(fixture.reshare.open_row(&fixture.dealings[1].1, 1, &private_key).is_none());
    fixture.dealings[0].1.ciphertexts.last_mut().unwrap()[31] ^= 1;
    assert!(fixture.open_row(0, 2).is_some() && fixture.open_row(0, 3).is_none());
}
