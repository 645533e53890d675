use group::CurveAffine;
use rand::{SeedableRng, rngs::StdRng};

use super::{multiples::Multiples, *};
use crate::threshold::MasterShare;

/// The old sharing has a threshold of 3, unless a test replaces its coefficients.
struct Fixture {
    reshare: Reshare,
    old_coefficients: Vec<Scalar>,
    signing_keys: Vec<SigningKey>,
    member_keys: Vec<PublicKeyBytes>,
    rng: StdRng,
}

impl Fixture {
    fn new(member_count: u16, has_proofs: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let threshold = member_count - (member_count - 1) / 3;
        let signing_keys =
            Vec::from_iter((0..member_count).map(|_| SigningKey::generate(&mut rng)));
        Self {
            reshare: Reshare { id: Digest([1; 32]), member_count, threshold, has_proofs },
            old_coefficients: (0..3).map(|_| Scalar::random(&mut rng)).collect(),
            member_keys: signing_keys.iter().map(SigningKey::get_public_key).collect(),
            signing_keys,
            rng,
        }
    }

    fn create_dealing(&mut self, dealer: u16) -> Dealing {
        let share = evaluate_polynomial(&self.old_coefficients, to_point(dealer)).to_bytes_be();
        let share = MasterShare::from_bytes(&share).unwrap();
        self.reshare.create_dealing(dealer, &share, &self.member_keys, &mut self.rng).unwrap()
    }

    fn create_verifier(&self) -> DealingVerifier {
        DealingVerifier::new(self.reshare, self.member_keys.clone()).unwrap()
    }

    fn get_old_polynomial(&self) -> PublicPolynomial {
        PublicPolynomial(self.old_coefficients.iter().map(|it| commit_scalar(it).into()).collect())
    }
}

/// Each of `shares` has its share index.
fn interpolate_secret(shares: &[(u32, Scalar)]) -> Scalar {
    let weights = compute_lagrange_coefficients(shares.iter().map(|(index, _)| *index));
    shares.iter().zip(weights).map(|((_, share), weight)| share * weight).sum()
}

#[test]
fn every_member_opens_a_share_of_the_same_secret_with_its_own_key_only() {
    for (member_count, has_proofs) in [(4, true), (4, false), (7, false)] {
        let mut fixture = Fixture::new(member_count, has_proofs);
        let (reshare, old) = (fixture.reshare, fixture.get_old_polynomial());
        let dealings = [0, 2, 3].map(|dealer| (dealer, fixture.create_dealing(dealer)));
        for (dealer, dealing) in &dealings {
            assert_eq!(reshare.check_dealing(*dealer, dealing, &old), Ok(()));
            assert!(reshare.check_dealing(dealer + 1, dealing, &old).is_err());
            assert_eq!(borsh::object_length(dealing).unwrap(), reshare.get_dealing_size());
        }
        let dealings = dealings.map(|(dealer, it)| (dealer, it.extract_ciphertexts(|it| it != 1)));
        let dealings = dealings.each_ref().map(|(dealer, dealing)| (*dealer, dealing));
        let polynomial = reshare.combine_commitments(&dealings).unwrap();
        let polynomial = PublicPolynomial::decode(&polynomial).unwrap();
        assert_eq!((polynomial.0.len(), polynomial.0[0]), (reshare.threshold.into(), old.0[0]));
        let open_share = |member, owner: usize| {
            reshare.open_share(member, &fixture.signing_keys[owner], &dealings)
        };
        for member in [0, member_count - 1] {
            let share = decode_scalar(&open_share(member, member.into()).unwrap()).unwrap();
            assert_eq!(G1Affine::from(commit_scalar(&share)), polynomial.evaluate(member.into()));
        }
        assert!(open_share(1, 1).is_err() && open_share(0, 1).is_err());
    }
}

/// The old sharing has 4 servers, and the new one the same threshold or a higher one.
#[test]
fn only_a_threshold_of_shares_of_one_sharing_yields_the_secret() {
    for member_count in [4, 7] {
        let mut fixture = Fixture::new(member_count, false);
        let dealings = [0, 2, 3].map(|dealer| (dealer, fixture.create_dealing(dealer)));
        let dealings = dealings.each_ref().map(|(dealer, dealing)| (*dealer, dealing));
        let Fixture { reshare, old_coefficients, signing_keys, .. } = &fixture;
        let open_share = |(member, key)| {
            decode_scalar(&reshare.open_share(member, key, &dealings).unwrap()).unwrap()
        };
        let new = Vec::from_iter((0..).zip(signing_keys).map(open_share));
        let old = [0, 1, 2, 3].map(|it| evaluate_polynomial(old_coefficients, to_point(it)));
        // Each digit in base 3 selects no share, the old one or the new one of a server.
        for selection in 1..3_u32.pow(member_count.into()) {
            let list_shares = |digit, shares: &[Scalar]| {
                let is_selected =
                    |(index, _): &(u32, _)| selection / 3_u32.pow(*index) % 3 == digit;
                Vec::from_iter((0..).zip(shares.iter().copied()).filter(is_selected))
            };
            let (old, new) = (list_shares(1, &old), list_shares(2, &new));
            let expected = (new.is_empty() && old.len() >= old_coefficients.len())
                || (old.is_empty() && new.len() >= reshare.threshold.into());
            let secret = interpolate_secret(&[old, new].concat());
            assert_eq!(secret == old_coefficients[0], expected, "selection {selection}");
        }
    }
}

/// Servers 0 to 12 are seized and replaced, so the other 27 deal.
#[test]
fn replacing_13_of_40_keeps_the_master_key_and_makes_old_shares_useless() {
    let mut fixture = Fixture::new(40, false);
    fixture.old_coefficients = (0..27).map(|_| Scalar::random(&mut fixture.rng)).collect();
    let dealings = Vec::from_iter((13..40).map(|dealer| (dealer, fixture.create_dealing(dealer))));
    let dealings = Vec::from_iter(dealings.iter().map(|(dealer, dealing)| (*dealer, dealing)));
    let Fixture { reshare, old_coefficients, signing_keys, .. } = &fixture;
    let open_share = |(member, key): (u16, _)| {
        let share = reshare.open_share(member, key, &dealings).unwrap();
        (u32::from(member), decode_scalar(&share).unwrap())
    };
    let get_old_share =
        |server| (u32::from(server), evaluate_polynomial(old_coefficients, to_point(server)));
    let new = Vec::from_iter((0..).zip(signing_keys).map(open_share));
    let old = Vec::from_iter((0..40).map(get_old_share));
    let derives_secret = |shares: &[_]| interpolate_secret(shares) == old_coefficients[0];

    assert!(derives_secret(&old[..27]) && derives_secret(&new[..27]) && derives_secret(&new[13..]));
    for old_count in 0..=13 {
        for new_count in [26, 26.min(27 - old_count)] {
            let shares = [&old[..old_count], &new[13..13 + new_count]].concat();
            assert!(!derives_secret(&shares), "{old_count} old, {new_count} new");
        }
    }
    assert!(old.iter().all(|old| new.iter().all(|new| old.1 != new.1)));
}

#[test]
fn a_proof_covers_every_field_the_dealer_the_attempt_and_the_keys() {
    let mut fixture = Fixture::new(4, true);
    let (dealing, verifier) = (fixture.create_dealing(0), fixture.create_verifier());
    assert_eq!(verifier.verify_proof(0, &dealing), Ok(()));
    assert!(verifier.verify_proof(1, &dealing).is_err());
    let edits: [fn(&mut Dealing); 9] = [
        |dealing| dealing.commitments.swap(1, 2),
        |dealing| dealing.hidden_keys.swap(0, 47),
        |dealing| dealing.ciphertexts[3][47][31] ^= 1,
        |dealing| dealing.ciphertexts[0][0] = [255; 32],
        |dealing| dealing.opened_seeds[143][0] ^= 1,
        |dealing| dealing.challenge.0[31] ^= 1,
        |dealing| _ = dealing.ciphertexts[2].pop(),
        |dealing| _ = dealing.hidden_keys.pop(),
        |dealing| dealing.opened_seeds.truncate(3),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut dealing = dealing.clone();
        edit(&mut dealing);
        assert!(verifier.verify_proof(0, &dealing).is_err(), "edit {index}");
    }
    fixture.member_keys.swap(0, 1);
    assert!(fixture.create_verifier().verify_proof(0, &dealing).is_err());
    fixture.member_keys.swap(0, 1);
    fixture.reshare.id = Digest([2; 32]);
    assert!(fixture.create_verifier().verify_proof(0, &dealing).is_err());
}

/// The second pair of errors would cancel in an unweighted sum.
#[test]
fn a_dealer_cannot_prove_wrong_evaluations() {
    let mut fixture = Fixture::new(4, true);
    let (coefficients, verifier) = (fixture.old_coefficients.clone(), fixture.create_verifier());
    let commitments =
        Vec::from_iter(coefficients.iter().map(|it| G1Bytes(commit_scalar(it).to_compressed())));
    let [zero, one] = [Scalar::ZERO, Scalar::ONE];
    for errors in [[zero; 4], [zero, zero, zero, one], [one, -one, zero, zero]] {
        let evaluations = (0..)
            .zip(errors)
            .map(|(it, error)| evaluate_polynomial(&coefficients, to_point(it)) + error);
        let (evaluations, Fixture { reshare, member_keys, rng, .. }) =
            (Vec::from_iter(evaluations), &mut fixture);
        let dealing =
            reshare.encrypt_evaluations(0, commitments.clone(), &evaluations, member_keys, rng);
        assert_eq!(verifier.verify_proof(0, &dealing.unwrap()).is_ok(), errors == [zero; 4]);
    }
}

/// A dealer that guesses the challenge of a few rounds can make those wrong.
#[test]
fn one_right_round_suffices_and_no_opened_seed_decrypts_it() {
    let mut fixture = Fixture::new(4, true);
    let mut dealing = fixture.create_dealing(0);
    let to_key = |seed| {
        multiply_secret(&G2Affine::generator(), &hash_to_scalar("qcf-v3-reshare-part", seed))
            .to_compressed()
    };
    assert!(
        dealing
            .opened_seeds
            .iter()
            .all(|it| !dealing.hidden_keys.contains(&PublicKeyBytes(to_key(it))))
    );
    let open_share = |dealing: &Dealing| {
        fixture.reshare.open_share(0, &fixture.signing_keys[0], &[(0, dealing)])
    };
    let expected = open_share(&dealing).unwrap();
    dealing.ciphertexts[0][..47].fill([0; 32]);
    assert_eq!(open_share(&dealing), Ok(expected));
}

#[test]
fn a_table_gives_the_same_products() {
    let mut rng = StdRng::seed_from_u64(1);
    let point = multiply_secret(&G2Affine::generator(), &Scalar::random(&mut rng));
    let table = Multiples::new(point);
    for scalar in [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::random(&mut rng)] {
        assert_eq!(table.multiply(&scalar), multiply_secret(&point, &scalar));
    }
}
