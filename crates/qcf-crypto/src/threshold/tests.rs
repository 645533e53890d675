use rand::{SeedableRng, rngs::StdRng};

use super::*;

const IDENTITIES: [&str; 3] = ["period 0", "period 1", "period 2"];

struct Fixture {
    coefficients: Vec<Scalar>,
    verifier: ShareVerifier,
    rng: StdRng,
}

impl Fixture {
    fn new(threshold: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let coefficients: Vec<_> = (0..threshold).map(|_| Scalar::random(&mut rng)).collect();
        let commit = |coefficient: &Scalar| {
            G1Bytes((G1Projective::generator() * coefficient).to_compressed())
        };
        let polynomial =
            PublicPolynomial::decode(&coefficients.iter().map(commit).collect::<Vec<_>>()).unwrap();
        Self { verifier: ShareVerifier::new(polynomial, &IDENTITIES, &mut rng), coefficients, rng }
    }

    fn issue(&self, share_index: u32) -> Vec<u8> {
        let x = Scalar::from(u64::from(share_index) + 1);
        let scalar = self
            .coefficients
            .iter()
            .rev()
            .fold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient);
        MasterShare::from_bytes(&scalar.to_bytes_be())
            .unwrap()
            .issue_key_shares(&IDENTITIES)
            .to_vec()
    }

    fn verify(
        &mut self,
        shares: impl IntoIterator<Item = (u32, Vec<u8>)>,
    ) -> (Vec<VerifiedShare>, Vec<u32>) {
        let decoded = shares
            .into_iter()
            .map(|(index, bytes)| self.verifier.decode_share(index, &bytes).unwrap());
        self.verifier.verify_shares(decoded.collect(), &mut self.rng)
    }
}

fn add_to_share(bytes: &mut [u8], identity_index: usize, offset: G2Projective) {
    let chunk = &mut bytes.as_chunks_mut::<KEY_SHARE_SIZE>().0[identity_index];
    *chunk = (G2Projective::from_compressed(chunk).unwrap() + offset).to_compressed();
}

#[test]
fn forged_shares_are_named_and_the_others_give_the_identity_keys() {
    let mut fixture = Fixture::new(27);
    let forged_indexes: Vec<u32> = (0..13).map(|index| index * 3).collect();
    let shares: Vec<_> = (0..40)
        .map(|index| (index, fixture.issue(index + u32::from(forged_indexes.contains(&index)))))
        .collect();
    let (valid, invalid) = fixture.verify(shares);
    assert_eq!(invalid, forged_indexes);
    let keys = fixture.verifier.combine_shares(&valid).unwrap();
    assert_eq!(keys.len(), IDENTITIES.len());
    for (key, identity) in keys.iter().zip(IDENTITIES) {
        assert_eq!(
            key.as_bytes(),
            &(hash_identity(identity.as_bytes()) * fixture.coefficients[0]).to_compressed()
        );
    }
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_detected() {
    let mut fixture = Fixture::new(3);
    let mut shares: Vec<_> = (0..4).map(|index| (index, fixture.issue(index))).collect();
    let offset = G2Projective::generator();
    add_to_share(&mut shares[0].1, 0, offset);
    add_to_share(&mut shares[0].1, 2, -offset);
    assert_eq!(fixture.verify([shares[0].clone()]).1, [0], "across the identities of one server");
    add_to_share(&mut shares[1].1, 1, offset);
    add_to_share(&mut shares[2].1, 1, -offset);
    assert_eq!(fixture.verify(shares.split_off(1)).1, [1, 2], "across servers");
}

#[test]
fn repeated_share_indexes_do_not_reach_the_threshold() {
    let mut fixture = Fixture::new(3);
    let (valid, invalid) = fixture.verify([0, 1, 1].map(|index| (index, fixture.issue(index))));
    assert_eq!((valid.len(), invalid.len()), (3, 0));
    assert!(fixture.verifier.combine_shares(&valid).is_none());
}

#[test]
fn malformed_shares_are_refused_at_decoding() {
    let fixture = Fixture::new(3);
    let outside_subgroup = (1..=u8::MAX).find_map(|x| {
        let mut bytes = [0; KEY_SHARE_SIZE];
        (bytes[0], bytes[KEY_SHARE_SIZE - 1]) = (0x80, x);
        G2Affine::from_compressed_unchecked(&bytes).into_option().map(|_| bytes)
    });
    for point in
        [G2Affine::identity().to_compressed(), outside_subgroup.unwrap(), [0xff; KEY_SHARE_SIZE]]
    {
        let mut bytes = fixture.issue(0);
        bytes[KEY_SHARE_SIZE..][..KEY_SHARE_SIZE].copy_from_slice(&point);
        assert!(fixture.verifier.decode_share(0, &bytes).is_err());
    }
    assert!(fixture.verifier.decode_share(0, &fixture.issue(0)[KEY_SHARE_SIZE..]).is_err());
    assert!(MasterShare::from_bytes(&[0; 32]).is_err());
    assert!(PublicPolynomial::decode(&[]).is_err());
}
