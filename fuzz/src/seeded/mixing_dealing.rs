//! No altered message of a DKG or a reshare of the mixing keys verifies.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_mixnet::{Complaint, Dealing, Dkg, KeySet, Opening, ReceiverKey, VerifiedDealing};

use super::{
    MIXING_KEY, RECEIVER_SECRETS, create_rng, decode_input, encode_all, refuse_forgery, start_dkg,
};

/// Its shares in the faulty dealings are invalid.
const VICTIM: u16 = 1;

/// A new key's, and a reshare.
static DKGS: LazyLock<[Dkg; 2]> =
    LazyLock::new(|| [start_dkg(1), start_dkg(2).with_source(MIXING_KEY.encoded.clone())]);
static FAULTY_DEALINGS: LazyLock<[VerifiedDealing; 2]> = LazyLock::new(|| {
    [false, true].map(|it| get_dkg(it).verify_dealing(&create_dealing(it, &[VICTIM])).unwrap())
});
static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let list_inputs = |is_reshare| {
        let (dkg, secret) = (get_dkg(is_reshare), &RECEIVER_SECRETS[usize::from(VICTIM)]);
        let (dealing, rng) = (&FAULTY_DEALINGS[usize::from(is_reshare)], &mut create_rng());
        let Ok(Opening::Complaint(complaint)) = dkg.open_dealing(dealing, VICTIM, secret, rng)
        else {
            panic!("server {VICTIM} has no complaint about its invalid shares")
        };
        let messages = [
            Message::Receiver(VICTIM, secret.create_key(dkg.get_context(), VICTIM, rng)),
            Message::Dealing(Box::new(create_dealing(is_reshare, &[]))),
            Message::Dealing(Box::new(create_dealing(is_reshare, &[VICTIM]))),
            Message::Complaint(complaint),
            Message::Key(MIXING_KEY.encoded.clone()),
        ];
        messages.map(|message| (is_reshare, message))
    };
    encode_all([false, true].into_iter().flat_map(list_inputs))
});

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Receiver(u16, ReceiverKey),
    Dealing(Box<Dealing>),
    Complaint(Complaint),
    Key(KeySet),
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    SEEDS.clone()
}

pub fn check_input(bytes: &[u8]) -> bool {
    let Some((is_reshare, message)) = decode_input(bytes) else { return false };
    let (dkg, faulty_dealing) = (get_dkg(is_reshare), &FAULTY_DEALINGS[usize::from(is_reshare)]);
    let is_valid = match message {
        Message::Receiver(server, key) => key.verify(dkg.get_context(), server).is_ok(),
        Message::Dealing(dealing) => {
            dkg.verify_dealing(&dealing).map(|dealing| open_dealing(dkg, &dealing)).is_ok()
        }
        Message::Complaint(complaint) => dkg.verify_complaint(faulty_dealing, &complaint).is_ok(),
        Message::Key(key_set) => key_set.decode().is_ok_and(|key_set| {
            let _ = key_set.compute_verification_keys(key_set.get_server_count() - 1);
            MIXING_KEY.shares[0].verify(&key_set).is_ok()
        }),
    };
    refuse_forgery(is_valid, bytes, &SEEDS)
}

fn get_dkg(is_reshare: bool) -> &'static Dkg {
    &DKGS[usize::from(is_reshare)]
}

fn create_dealing(is_reshare: bool, victims: &[u16]) -> Dealing {
    let (dkg, rng) = (get_dkg(is_reshare), &mut create_rng());
    match is_reshare {
        true => dkg.deal_shares(&MIXING_KEY.shares[0], victims, rng).unwrap(),
        false => dkg.deal_with_invalid_shares(0, victims, rng).unwrap(),
    }
}

/// Each receiver has shares, or a complaint that verifies.
fn open_dealing(dkg: &Dkg, dealing: &VerifiedDealing) {
    for (server, secret) in (0..).zip(&*RECEIVER_SECRETS) {
        let opening = dkg.open_dealing(dealing, server, secret, &mut create_rng()).unwrap();
        if let Opening::Complaint(complaint) = opening {
            dkg.verify_complaint(dealing, &complaint).unwrap();
        }
    }
}
