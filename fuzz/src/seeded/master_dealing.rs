//! No altered announcement or proof of a reshare of the master key verifies, and a member can try to open any
//! dealing that a block takes.

use std::sync::LazyLock;

use qcf_crypto::{
    Digest,
    multisig::PublicKeyBytes,
    reshare::{Dealing, DealingVerifier, Reshare},
    threshold::{MasterShare, PublicPolynomial},
};
use qcf_protocol::change::reshare::{Announcement, ReshareStep, create_reshare};

use super::{SERVER_COUNT, TEST_NETWORK, create_rng, decode_input, encode_all, refuse_forgery};

const ATTEMPT_ID: Digest = Digest([3; 32]);
const DEALER: u16 = 2;
const MEMBER: u16 = 1;

static OLD_POLYNOMIAL: LazyLock<PublicPolynomial> = LazyLock::new(|| {
    PublicPolynomial::decode(&TEST_NETWORK.network.get_config().roster.polynomial).unwrap()
});
static VERIFIER: LazyLock<DealingVerifier> =
    LazyLock::new(|| DealingVerifier::new(get_reshare(true), list_member_keys()).unwrap());
static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let servers = &TEST_NETWORK.servers;
    let share = MasterShare::from_bytes(&servers[usize::from(DEALER)].share).unwrap();
    let announcement =
        Announcement::new(ATTEMPT_ID, MEMBER, &servers[usize::from(MEMBER)].signing_key);
    let list_inputs = |has_proofs| {
        let (reshare, rng) = (get_reshare(has_proofs), &mut create_rng());
        let dealing = reshare.create_dealing(DEALER, &share, &list_member_keys(), rng).unwrap();
        [ReshareStep::Dealing(dealing), ReshareStep::Announcement(announcement)]
            .map(|step| (has_proofs, step))
    };
    encode_all([true, false].into_iter().flat_map(list_inputs))
});

pub fn list_seeds() -> Vec<Vec<u8>> {
    SEEDS.clone()
}

pub fn check_input(bytes: &[u8]) -> bool {
    let is_valid = match decode_input(bytes) {
        Some((_, ReshareStep::Announcement(it))) => it.verify(ATTEMPT_ID, MEMBER).is_ok(),
        Some((false, ReshareStep::Dealing(dealing))) => return open_dealing(false, &dealing),
        Some((true, ReshareStep::Dealing(dealing))) => {
            let is_opened = open_dealing(true, &dealing);
            VERIFIER.verify_proof(DEALER, &dealing).map(|()| assert!(is_opened)).is_ok()
        }
        _ => false,
    };
    refuse_forgery(is_valid, bytes, &SEEDS)
}

fn get_reshare(has_proofs: bool) -> Reshare {
    create_reshare(ATTEMPT_ID, SERVER_COUNT.into(), has_proofs)
}

fn list_member_keys() -> Vec<PublicKeyBytes> {
    TEST_NETWORK.network.get_config().roster.members.iter().map(|it| it.signing_key).collect()
}

/// Returns whether a block would take `dealing`, and it has a share for [`MEMBER`].
fn open_dealing(has_proofs: bool, dealing: &Dealing) -> bool {
    let (reshare, dealings) = (get_reshare(has_proofs), [(DEALER, dealing)]);
    let signing_key = &TEST_NETWORK.servers[usize::from(MEMBER)].signing_key;
    reshare.check_dealing(DEALER, dealing, &OLD_POLYNOMIAL).is_ok() && {
        reshare.combine_commitments(&dealings).unwrap();
        reshare.open_share(MEMBER, signing_key, &dealings).is_ok()
    }
}
