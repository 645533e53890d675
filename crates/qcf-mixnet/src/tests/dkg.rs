//! Faulty dealers and receivers, and the limits of a DKG's sizes.

use qcf_crypto::{
    Digest,
    meter::{self, Operation},
};
use rand::rngs::StdRng;

use super::fixture::*;
use crate::{
    group::{Point, Scalar, compute_lagrange_coefficients},
    *,
};

/// Returns a DKG of 3 of 5 servers, in which server 1 is absent.
fn create_dkg() -> (Dkg, Vec<ReceiverSecret>, StdRng) {
    let mut rng = create_rng(1);
    let (dkg, secrets) = start_dkg(create_dkg_context(3, 5), &[1], &mut rng);
    (dkg, secrets, rng)
}

fn list_other_contexts(context: DkgContext) -> [DkgContext; 2] {
    [DkgContext { network_id: Digest([0; 32]), ..context }, DkgContext { number: 4, ..context }]
}

/// Returns a dealing by server 4 whose constant terms and ephemeral secret are 1, after `alter`
/// has changed it. Its proofs are made for the altered fields.
fn forge_dealing(dkg: &Dkg, rng: &mut StdRng, alter: impl FnOnce(&mut Dealing)) -> Dealing {
    let mut dealing = dkg.deal(4, rng).unwrap();
    dealing.ephemeral_point = PointBytes::encode(&Point::mul_base(&Scalar::ONE));
    dealing.commitments[0].fill(dealing.ephemeral_point);
    alter(&mut dealing);
    let Dealing { dealer, commitments, ephemeral_point, encrypted_shares, .. } = &dealing;
    let digest = dkg.hash_dealing(*dealer, commitments, ephemeral_point, encrypted_shares);
    dealing.proofs.fill(SchnorrProof::create(&digest, &Scalar::ONE, rng));
    dealing
}

#[test]
fn threshold_many_shares_give_the_key_and_fewer_do_not() {
    let servers = Servers::new(3, 5, 1);
    let interpolate = |indexes: &[u16], key: usize| {
        let get_share = |index: &u16| {
            servers.key_shares[usize::from(*index)].decode(&servers.key_set).unwrap()[key]
        };
        let shares: Vec<_> = indexes.iter().map(get_share).collect();
        Point::mul_base(&group::sum_products(&compute_lagrange_coefficients(indexes), &shares))
    };
    for (key, expected) in servers.get_key().get_bases()[1..].iter().enumerate() {
        assert_eq!(interpolate(&[4, 0, 2], key), *expected);
        assert_ne!(interpolate(&[4, 0], key), *expected);
        let verification_keys = servers.key_set.compute_verification_keys(3).unwrap();
        assert_eq!(verification_keys[key], PointBytes::encode(&interpolate(&[3], key)));
    }
}

#[test]
fn largest_dkg_gives_the_last_server_its_shares() {
    let mut rng = create_rng(1);
    let absent: Vec<u16> = (0..85).collect();
    let (dkg, secrets) = start_dkg(create_dkg_context(43, 128), &absent, &mut rng);
    let dealings = create_dealings(&dkg, &mut rng);
    let bytes = borsh::to_vec(&dkg.aggregate_dealings(&dealings).unwrap()).unwrap();
    assert_eq!(bytes.len(), 6 + 43 * 352);
    let key_set = borsh::from_slice::<KeySet>(&bytes).unwrap().decode().unwrap();
    dkg.aggregate_shares(&key_set, 127, &open_shares(&dkg, &dealings, 127, &secrets[127])).unwrap();
}

#[test]
fn sizes_outside_the_limits_are_refused() {
    for (threshold, server_count) in [(0, 0), (1, 4), (2, 3), (5, 4), (44, 128), (43, 129)] {
        let context = create_dkg_context(threshold, server_count);
        let key = ReceiverSecret::generate(&mut create_rng(1)).create_key(
            &context,
            0,
            &mut create_rng(2),
        );
        assert!(matches!(key.verify(&context, 0), Err(MixnetError::OutOfRange { .. })));
        let result = Dkg::new(context, vec![Some(key); server_count.into()]);
        assert!(matches!(result, Err(MixnetError::OutOfRange { .. })));
        let key_set = KeySet { server_count, commitments: vec![[key.point; 11]; threshold.into()] };
        assert!(matches!(key_set.decode(), Err(MixnetError::OutOfRange { .. })));
    }
    let context = create_dkg_context(2, 4);
    assert!(matches!(Dkg::new(context, vec![None; 4]), Err(MixnetError::OutOfRange { .. })));
    assert!(matches!(Dkg::new(context, vec![None; 5]), Err(MixnetError::WrongCount { .. })));
}

#[test]
fn receiver_key_is_valid_for_only_one_dkg_and_server() {
    let (dkg, secrets, mut rng) = create_dkg();
    let context = *dkg.get_context();
    let key = secrets[0].create_key(&context, 0, &mut rng);
    assert_eq!(key.verify(&context, 0), Ok(()));
    assert_eq!(key.verify(&context, 2), Err(MixnetError::InvalidProof));
    for other in list_other_contexts(context) {
        assert_eq!(key.verify(&other, 0), Err(MixnetError::InvalidProof));
        // No dealer encrypts to the key of an earlier DKG.
        let mut keys: Vec<_> =
            (0..5).map(|server| Some(secrets[3].create_key(&other, server, &mut rng))).collect();
        keys[0] = Some(key);
        assert_eq!(
            Dkg::new(other, keys).unwrap().deal(0, &mut rng),
            Err(MixnetError::InvalidProof)
        );
    }
}

#[test]
fn dealing_is_valid_for_only_one_dkg_dealer_and_receiver_set() {
    let (dkg, _, mut rng) = create_dkg();
    let (context, dealing) = (*dkg.get_context(), dkg.deal(0, &mut rng).unwrap());
    let verified = dkg.verify_dealing(&dealing).unwrap();
    let result = dkg.verify_dealing(&Dealing { dealer: 2, ..dealing.clone() });
    assert_eq!(result.err(), Some(MixnetError::InvalidProof));
    let others = list_other_contexts(context).map(|other| (other, 1));
    for (other, seed) in others.into_iter().chain([(context, 2)]) {
        let (other, secrets) = start_dkg(other, &[1], &mut create_rng(seed));
        assert_eq!(other.verify_dealing(&dealing).err(), Some(MixnetError::InvalidProof));
        let result = other.open_dealing(&verified, 0, &secrets[0], &mut rng);
        assert_eq!(result.err(), Some(MixnetError::WrongContext { name: "dealing" }));
    }
}

#[test]
fn nobody_can_alter_an_honest_dealing_to_have_it_excluded() {
    let (dkg, _, mut rng) = create_dkg();
    let dealing = dkg.deal(0, &mut rng).unwrap();
    let alterations: [fn(&mut Dealing); 2] = [
        |dealing| dealing.encrypted_shares.swap(0, 1),
        |dealing| shift_point(&mut dealing.commitments[2][10].0, 1),
    ];
    for alter in alterations {
        let mut altered = dealing.clone();
        alter(&mut altered);
        assert_eq!(dkg.verify_dealing(&altered).err(), Some(MixnetError::InvalidProof));
    }
}

#[test]
fn dealer_cannot_copy_an_ephemeral_point_to_have_complaints_open_its_shares() {
    let (dkg, _, mut rng) = create_dkg();
    let honest = dkg.deal(0, &mut rng).unwrap();
    let mut copy =
        forge_dealing(&dkg, &mut rng, |copy| copy.ephemeral_point = honest.ephemeral_point);
    assert_eq!(dkg.verify_dealing(&copy).err(), Some(MixnetError::InvalidProof));
    copy.proofs[KEY_COUNT] = honest.proofs[KEY_COUNT];
    assert_eq!(dkg.verify_dealing(&copy).err(), Some(MixnetError::InvalidProof));
}

#[test]
fn dealer_cannot_cancel_any_constant_term_of_another() {
    let (dkg, _, mut rng) = create_dkg();
    let honest = dkg.deal(0, &mut rng).unwrap();
    for key in 0..KEY_COUNT {
        let negated = PointBytes::encode(&-honest.commitments[0][key].decode().unwrap());
        let dealing =
            forge_dealing(&dkg, &mut rng, |dealing| dealing.commitments[0][key] = negated);
        assert_eq!(dkg.verify_dealing(&dealing).err(), Some(MixnetError::InvalidProof));
    }
}

#[test]
fn dealing_with_valid_proofs_needs_exact_counts_and_valid_encodings() {
    let (dkg, _, mut rng) = create_dkg();
    let mut verify =
        |alter: fn(&mut Dealing)| dkg.verify_dealing(&forge_dealing(&dkg, &mut rng, alter)).err();
    let get_error =
        |name, actual, expected| Some(MixnetError::WrongCount { name, actual, expected });
    assert_eq!(verify(|_| {}), None);
    let name = "coefficient count";
    assert_eq!(verify(|dealing| dealing.commitments.clear()), get_error(name, 0, 3));
    assert_eq!(verify(|dealing| dealing.commitments.truncate(2)), get_error(name, 2, 3));
    assert_eq!(
        verify(|dealing| dealing.commitments.extend_from_within(2..)),
        get_error(name, 4, 3)
    );
    let name = "encrypted share count";
    assert_eq!(verify(|dealing| dealing.encrypted_shares.truncate(3)), get_error(name, 3, 4));
    assert_eq!(
        verify(|dealing| dealing.encrypted_shares.extend_from_within(3..)),
        get_error(name, 5, 4)
    );
    let error = verify(|dealing| dealing.encrypted_shares[3][10].0 = [0xff; 32]);
    assert_eq!(error, Some(MixnetError::InvalidScalar));
    assert_eq!(
        verify(|dealing| dealing.commitments[2][10].0 = [1; 32]),
        Some(MixnetError::InvalidPoint)
    );
    assert!(matches!(verify(|dealing| dealing.dealer = 5), Some(MixnetError::OutOfRange { .. })));
}

#[test]
fn complaint_convicts_its_dealer_and_opens_no_other_dealing() {
    let (dkg, secrets, mut rng) = create_dkg();
    let [faulty, honest] = [&[3][..], &[]].map(|victims| {
        dkg.verify_dealing(&dkg.deal_with_invalid_shares(0, victims, &mut rng).unwrap()).unwrap()
    });
    assert!(matches!(dkg.open_dealing(&faulty, 2, &secrets[2], &mut rng), Ok(Opening::Shares(_))));
    let Ok(Opening::Complaint(complaint)) = dkg.open_dealing(&faulty, 3, &secrets[3], &mut rng)
    else {
        panic!("server 3 accepted an invalid share");
    };
    let (result, cost) = meter::measure(|| dkg.verify_complaint(&faulty, &complaint));
    assert_eq!(result.unwrap().get_dealer(), 0);
    assert!(cost > Operation::RistrettoMultiplication.get_cost(2 * KEY_COUNT));
    assert_eq!(dkg.verify_complaint(&honest, &complaint), Err(MixnetError::InvalidProof));
    let other = Complaint::create(&honest, 3, &secrets[3], &mut rng);
    assert_ne!(other.agreed_point, complaint.agreed_point);
}

#[test]
fn receiver_cannot_convict_an_honest_dealer() {
    let (dkg, secrets, mut rng) = create_dkg();
    let dealing = dkg.deal(0, &mut rng).unwrap();
    let (dealing, cost) = meter::measure(|| dkg.verify_dealing(&dealing).unwrap());
    assert!(cost > Operation::RistrettoMultiplication.get_cost(KEY_COUNT + 1));
    let verify = |complaint| dkg.verify_complaint(&dealing, &complaint).unwrap_err();
    let complaint = Complaint::create(&dealing, 3, &secrets[3], &mut rng);
    assert_eq!(verify(complaint), MixnetError::FalseComplaint);
    // With any other Diffie-Hellman value the shares would not match.
    assert_eq!(
        verify(Complaint::create(&dealing, 3, &secrets[2], &mut rng)),
        MixnetError::InvalidProof
    );
    let agreed_point = secrets[3].get_point();
    assert_eq!(verify(Complaint { agreed_point, ..complaint }), MixnetError::InvalidProof);
    assert_eq!(verify(Complaint { receiver: 2, ..complaint }), MixnetError::InvalidProof);
    for server in [1, 5] {
        let error = verify(Complaint { receiver: server, ..complaint });
        assert_eq!(error, MixnetError::AbsentReceiver { server });
    }
    assert!(matches!(
        verify(Complaint { dealer: 2, ..complaint }),
        MixnetError::WrongContext { .. }
    ));
}

#[test]
fn receiver_with_a_lost_secret_gets_an_error_and_no_complaint() {
    let (dkg, secrets, mut rng) = create_dkg();
    let dealing = &create_dealings(&dkg, &mut rng)[0];
    let result = dkg.open_dealing(dealing, 3, &secrets[2], &mut rng);
    assert_eq!(result.err(), Some(MixnetError::WrongContext { name: "receiver secret" }));
    let result = dkg.open_dealing(dealing, 1, &secrets[1], &mut rng);
    assert_eq!(result.err(), Some(MixnetError::AbsentReceiver { server: 1 }));
}

#[test]
fn aggregation_needs_threshold_many_dealers_and_exactly_their_shares() {
    let (dkg, secrets, mut rng) = create_dkg();
    let dealings = create_dealings(&dkg, &mut rng);
    assert!(matches!(dkg.aggregate_dealings(&dealings[..2]), Err(MixnetError::OutOfRange { .. })));
    let result = dkg.aggregate_dealings([&dealings[0], &dealings[1], &dealings[0]]);
    assert_eq!(result, Err(MixnetError::DuplicateServer { server: 0 }));
    let key_set = dkg.aggregate_dealings(&dealings).unwrap().decode().unwrap();
    let shares = open_shares(&dkg, &dealings, 4, &secrets[4]);
    let result = dkg.aggregate_shares(&key_set, 4, &shares[..2]);
    assert!(matches!(result, Err(MixnetError::OutOfRange { name: "dealing count", .. })));
    let result = dkg.aggregate_shares(&key_set, 3, &shares);
    assert_eq!(result.err(), Some(MixnetError::WrongContext { name: "key share" }));

    let mut bytes = borsh::to_vec(&dkg.aggregate_shares(&key_set, 4, &shares).unwrap()).unwrap();
    let verify = |bytes: &[u8]| borsh::from_slice::<KeyShares>(bytes).unwrap().verify(&key_set);
    assert_eq!(verify(&bytes), Ok(()));
    bytes[100] ^= 1;
    assert_eq!(verify(&bytes), Err(MixnetError::WrongContext { name: "key share" }));
}

#[test]
fn secrets_print_only_their_type() {
    let (mut servers, (_, secrets, _)) = (Servers::new(2, 4, 1), create_dkg());
    let shuffle_secret = ShuffleSecret::generate(&servers.get_key(), 1, &mut servers.rng).unwrap();
    let sealing_secret = SealingSecret::generate(&mut servers.rng);
    assert_eq!(
        format!("{:?}", (&secrets[0], &servers.key_shares[0], shuffle_secret, sealing_secret)),
        "(ReceiverSecret(..), KeyShares(..), ShuffleSecret(..), SealingSecret(..))"
    );
}

/// Returns a reshare of the key of `servers` to `threshold` of `server_count`, with its receivers' secrets.
fn start_reshare(
    servers: &mut Servers,
    threshold: u16,
    server_count: u16,
) -> (Dkg, Vec<ReceiverSecret>) {
    let context = DkgContext { number: 9, ..create_dkg_context(threshold, server_count) };
    let (dkg, secrets) = start_dkg(context, &[], &mut servers.rng);
    let (server_count, commitments) =
        (servers.key_set.get_server_count(), servers.key_set.commitments.encode());
    (dkg.with_source(KeySet { server_count, commitments }), secrets)
}

#[test]
fn a_reshare_keeps_the_key_for_a_smaller_an_equal_and_a_larger_roster() {
    for (threshold, server_count) in [(2, 4), (3, 7), (4, 10)] {
        let mut servers = Servers::new(3, 7, 1);
        let (dkg, secrets) = start_reshare(&mut servers, threshold, server_count);
        let dealings = [6, 1, 4].map(|dealer| {
            let dealing = dkg.deal_shares(&servers.key_shares[dealer], &[], &mut servers.rng);
            dkg.verify_dealing(&dealing.unwrap()).unwrap()
        });
        assert!(dkg.aggregate_dealings(&dealings[..2]).is_err());
        let key_set = dkg.aggregate_dealings(&dealings).unwrap().decode().unwrap();
        assert_eq!(key_set.get_encryption_key().get_bytes(), servers.get_key().get_bytes());
        assert_eq!(key_set.get_threshold(), threshold);
        for (server, secret) in (0..).zip(&secrets) {
            let dealt_shares = open_shares(&dkg, &dealings, server, secret);
            let shares = dkg.aggregate_shares(&key_set, server, &dealt_shares).unwrap();
            let old_shares = servers.key_shares[usize::from(server) % 7].decode(&servers.key_set);
            assert_ne!(shares.decode(&key_set).unwrap(), old_shares.unwrap());
        }
    }
}

#[test]
fn a_reshare_refuses_other_constant_terms_and_takes_complaints() {
    let mut servers = Servers::new(3, 7, 1);
    let (dkg, secrets) = start_reshare(&mut servers, 2, 4);
    let rng = &mut servers.rng;
    let mut forged = dkg.deal_shares(&servers.key_shares[4], &[], rng).unwrap();
    forged.ephemeral_point = PointBytes::encode(&Point::mul_base(&Scalar::ONE));
    forged.commitments[0].fill(forged.ephemeral_point);
    let Dealing { dealer, commitments, ephemeral_point, encrypted_shares, .. } = &forged;
    let digest = dkg.hash_dealing(*dealer, commitments, ephemeral_point, encrypted_shares);
    forged.proofs.fill(SchnorrProof::create(&digest, &Scalar::ONE, rng));
    let expected = MixnetError::WrongContext { name: "dealt share" };
    assert_eq!(dkg.verify_dealing(&forged).unwrap_err(), expected);
    assert!(dkg.deal(0, rng).is_err());
    assert!(dkg.deal_shares(&Servers::new(3, 7, 2).key_shares[4], &[], rng).is_err());

    let dealing = dkg.deal_shares(&servers.key_shares[6], &[2], rng).unwrap();
    let dealing = dkg.verify_dealing(&dealing).unwrap();
    let Opening::Complaint(complaint) = dkg.open_dealing(&dealing, 2, &secrets[2], rng).unwrap()
    else {
        panic!("receiver 2 has valid shares")
    };
    assert_eq!(dkg.verify_complaint(&dealing, &complaint).unwrap().get_dealer(), 6);
}
