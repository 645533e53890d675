//! No altered claim revokes, and no suffix makes a client take another list than the agreed one.

use std::{ops::ControlFlow, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{ed25519::SigningKey, work::Work};
use qcf_protocol::{
    Address, Header,
    registration::{
        AddressDigests, Claim, ClaimScope, Generation, Revocation, RevocationEntry, RevocationList,
        RevocationSuffix,
    },
    testing::START_MS,
};

use super::{TEST_NETWORK, decode_input, encode_all};

const TIME_S: u32 = (START_MS / 1000) as u32;

static ADDRESS: LazyLock<Address> = LazyLock::new(|| Address::parse("ada@news.example").unwrap());
/// A client's list, and the later one of [`HEADER`].
static LISTS: LazyLock<[RevocationList; 2]> = LazyLock::new(|| {
    [34, 40].map(|count| {
        let mut list = RevocationList::default();
        for nonce in 0..count {
            let address = Address::parse(&format!("{}@news.example", nonce % 7)).unwrap();
            let address = if nonce % 2 == 0 { &ADDRESS } else { &address };
            let digest = AddressDigests::new(&TEST_NETWORK.network, address).address;
            list.push_entry(RevocationEntry::new(&digest, Generation { time_s: TIME_S, nonce }));
        }
        list
    })
});
static HEADER: LazyLock<Header> = LazyLock::new(|| Header {
    revocations: LISTS[1].get_head(),
    ..TEST_NETWORK.prove_mailbox(0).checkpoint.header
});
static CLAIM: LazyLock<Claim> = LazyLock::new(|| {
    let generation = LISTS[1].get_generation(&TEST_NETWORK.network, &ADDRESS);
    let scope = ClaimScope { generation, is_revoking: true, extended_period: None };
    let device_key = SigningKey::from_bytes(&[1; 32]).get_public_key();
    Claim { address: ADDRESS.clone(), device_key, time_s: TIME_S, scope }
});

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    Revocation(Box<Revocation>),
    Suffix(RevocationSuffix),
    List(RevocationList),
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let (network, [known, agreed]) = (&TEST_NETWORK.network, &*LISTS);
    let digests = AddressDigests::new(network, &ADDRESS);
    let mut revocation = Revocation {
        digests,
        listing_index: None,
        certificate: TEST_NETWORK.certify_claim(&CLAIM, &CLAIM.encode_token_message(network)),
        difficulty: agreed.compute_price(network, &digests, None).unwrap(),
        work: Work([0; 4]),
    };
    let challenge = revocation.compute_work_challenge(network);
    revocation.work =
        Work::solve(&challenge, revocation.difficulty, || ControlFlow::Continue(())).unwrap();
    let suffixes = [0, known.get_suffix_start()].map(|it| Input::Suffix(agreed.create_suffix(it)));
    let inputs = [Input::Revocation(Box::new(revocation)), Input::List(agreed.clone())];
    encode_all(inputs.into_iter().chain(suffixes))
}

pub fn check_input(bytes: &[u8]) -> bool {
    let [known, agreed] = &*LISTS;
    decode_input(bytes).is_some_and(|input| match input {
        Input::Revocation(revocation) => check_revocation(&revocation),
        Input::Suffix(suffix) => {
            known.join_suffix(&suffix, &HEADER).map(|list| assert_eq!(list, *agreed)).is_ok()
        }
        Input::List(list) => {
            use_list(list.clone());
            list.verify(&HEADER).map(|()| assert_eq!(list, *agreed)).is_ok()
        }
    })
}

/// The rules run before the proofs, as on a server.
fn check_revocation(revocation: &Revocation) -> bool {
    let network = &TEST_NETWORK.network;
    let is_valid = LISTS[1].check_revocation(network, START_MS, revocation).is_ok()
        && revocation.verify(network).is_ok();
    assert!(!is_valid || revocation.certificate.get_claim(&ADDRESS) == *CLAIM);
    assert!(!is_valid || revocation.digests == AddressDigests::new(network, &ADDRESS));
    is_valid
}

/// Runs what a client and a server do with a list, whose entries the owners of addresses have chosen.
fn use_list(mut list: RevocationList) {
    let network = &TEST_NETWORK.network;
    list.list_history(network, &ADDRESS);
    list.is_claim_current(network, &CLAIM);
    list.is_revoked(network, &CLAIM);
    let _ = list.compute_price(network, &AddressDigests::new(network, &ADDRESS), Some(0));
    let _ = list.join_suffix(&list.create_suffix(list.get_suffix_start()), &HEADER);
    list.remove_expired(network.get_schedule(), 7);
}
