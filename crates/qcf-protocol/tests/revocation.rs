//! The rules of the list of revocations, and what a client accepts of it.

use std::ops::ControlFlow;

use qcf_crypto::{ed25519::SigningKey, work::Work};
use qcf_protocol::{
    Address, Digest, Header, LogId, MailboxQuery, Network, Nonce, Parameters, Schedule, Signers,
    codec::encode,
    constants::DEFAULT_PERIOD_MS,
    registration::{
        AddressDigests, CLAIM_LIFETIME_S, Claim, ClaimScope, Delegation, Generation,
        MAX_REVOCATION_COUNT, OwnershipCertificate, Refusal, Revocation, RevocationEntry,
        RevocationError::{self, *},
        RevocationList, is_revoking_digest, list_generation_keys, to_seconds,
    },
    testing::{START_MS, TestNetwork},
};

const DIFFICULTY: u32 = 32;
const LISTED: &str = "ada@news.example";
const UNLISTED: &str = "bo@other.example";
const DESK: &str = "tips@other.example";
const DESK_AT_LISTED_DOMAIN: &str = "tips@news.example";

fn create_network() -> TestNetwork {
    let mut parameters = Parameters::new(2);
    parameters.record_difficulty = DIFFICULTY;
    parameters.dkim_domains.insert("news.example".into());
    let desks = [DESK, DESK_AT_LISTED_DOMAIN].map(|address| Address::parse(address).unwrap());
    parameters.layouts[0].desks.extend(desks);
    let schedule = Schedule { start_ms: START_MS, period_ms: DEFAULT_PERIOD_MS };
    TestNetwork::with_parameters(4, parameters, schedule, 1)
}

fn create_claim(address: &str, seed: u8, generation: Option<Generation>) -> Claim {
    Claim {
        address: Address::parse(address).unwrap(),
        device_key: SigningKey::from_bytes(&[seed; 32]).get_public_key(),
        time_s: to_seconds(START_MS),
        scope: ClaimScope { extended_period: None, generation, is_revoking: true },
    }
}

fn create_revocation(test: &TestNetwork, claim: &Claim) -> Revocation {
    let digests = AddressDigests::new(&test.network, &claim.address);
    let mut revocation = Revocation {
        digests,
        listing_index: digests.find_listing_index(&test.network),
        certificate: test.certify_claim(claim, &claim.encode_token_message(&test.network)),
        difficulty: 2 * DIFFICULTY,
        work: Work([0; 4]),
    };
    let challenge = revocation.compute_work_challenge(&test.network);
    revocation.work =
        Work::solve(&challenge, 2 * DIFFICULTY, || ControlFlow::Continue(())).unwrap();
    revocation
}

fn apply_claim(
    test: &TestNetwork,
    list: &mut RevocationList,
    claim: &Claim,
) -> Result<(), RevocationError> {
    let revocation = create_revocation(test, claim);
    list.check_revocation(&test.network, START_MS, &revocation).map(|it| list.push_entry(it))
}

/// Returns a list of `count` other addresses, of which each has revoked a day after the one before.
fn create_list(count: usize) -> RevocationList {
    let create_entry = |index: u32| {
        let generation = Generation { time_s: to_seconds(START_MS) + index * 86_400, nonce: 0 };
        RevocationEntry::new(
            &Digest(std::array::from_fn(|it| (index >> (it % 4 * 8)) as u8)),
            generation,
        )
    };
    let entries = Vec::from_iter((0..count as u32).map(create_entry));
    borsh::from_slice(&encode(&(count as u32, entries))).unwrap()
}

fn create_header(test: &TestNetwork, list: &RevocationList) -> Header {
    let query = MailboxQuery(vec![LogId { period: 0, mailbox: 0 }]);
    let header = test.create_heads(&Nonce([0; 32]), &query).0.checkpoint.header;
    Header { revocations: list.get_head(), ..header }
}

fn compute_price(network: &Network, list: &RevocationList, address: &str) -> Option<u32> {
    let digests = AddressDigests::new(network, &Address::parse(address).unwrap());
    // An index that is not the address's own gains nothing.
    let listing_index = digests.find_listing_index(network).or(Some(0));
    list.compute_price(network, &digests, listing_index).ok().map(|price| price / DIFFICULTY)
}

#[test]
fn revocation_needs_its_work_and_a_quorum_of_tokens_for_exactly_its_claim() {
    let (test, claim) = (create_network(), create_claim(LISTED, 1, None));
    let (network, valid) = (&test.network, create_revocation(&test, &claim));
    valid.verify(network).unwrap();
    assert!(is_revoking_digest(&claim.compute_digest(network).0));
    assert!(!encode(&valid).windows(12).any(|bytes| bytes == b"news.example"));

    let ordinary = Claim { scope: ClaimScope::default(), ..claim.clone() };
    assert!(!is_revoking_digest(&ordinary.compute_digest(network).0));
    let other_generation = Some(Generation { time_s: 1, nonce: 1 });
    let signed_messages = [
        ordinary.encode_token_message(network),
        claim.encode_sender_message(network),
        create_claim(UNLISTED, 1, None).encode_token_message(network),
        create_claim(LISTED, 2, None).encode_token_message(network),
        create_claim(LISTED, 1, other_generation).encode_token_message(network),
    ];
    for message in signed_messages {
        let certificate = test.certify_claim(&claim, &message);
        assert!(Revocation { certificate, ..valid.clone() }.verify(network).is_err());
    }
    let mut forged = valid.clone();
    let tokens =
        [0, 1].map(|it| test.servers[it].signing_key.sign(&claim.encode_token_message(network)));
    forged.certificate.signature = qcf_crypto::multisig::aggregate(&tokens).unwrap();
    forged.certificate.signers = Signers(0b11);
    assert!(forged.verify(network).is_err());
    assert!(Revocation { difficulty: 1 << 20, ..valid }.verify(network).is_err());
}

#[test]
fn list_takes_one_claim_for_each_generation_and_never_repeats_a_generation() {
    let (test, list) = (create_network(), &mut RevocationList::default());
    let (first, stockpiled) = (create_claim(LISTED, 1, None), create_claim(LISTED, 2, None));
    assert!(list.is_claim_current(&test.network, &stockpiled));
    apply_claim(&test, list, &first).unwrap();
    assert!(list.is_claim_current(&test.network, &first));
    assert!(!list.is_claim_current(&test.network, &stockpiled));
    assert_eq!(apply_claim(&test, list, &first), Err(OtherGeneration));
    assert_eq!(apply_claim(&test, list, &stockpiled), Err(OtherGeneration));

    let second = create_claim(LISTED, 3, first.get_key_generation());
    let backdated = Claim { time_s: second.time_s - 1, ..second.clone() };
    assert!(!list.is_claim_current(&test.network, &backdated));
    assert_eq!(apply_claim(&test, list, &backdated), Err(InvalidClaim));
    apply_claim(&test, list, &second).unwrap();
    assert!(list.is_revoked(&test.network, &first) && !list.is_revoked(&test.network, &second));
    let repeat = create_claim(LISTED, 1, second.get_key_generation());
    assert_eq!(apply_claim(&test, list, &repeat), Err(OtherGeneration));

    let mut claim = create_claim(UNLISTED, 1, None);
    for time_s in [claim.time_s + 61, claim.time_s - CLAIM_LIFETIME_S - 1] {
        assert_eq!(apply_claim(&test, list, &Claim { time_s, ..claim.clone() }), Err(InvalidClaim));
    }
    claim.scope.is_revoking = false;
    assert_eq!(apply_claim(&test, list, &claim), Err(InvalidClaim));
}

#[test]
fn price_rises_for_all_but_desks_and_half_of_the_list_stays_for_listed_addresses() {
    let test = create_network();
    for (count, unlisted_price, domain_price, desk_price) in [
        (0, Some(2), Some(2), Some(2)),
        (512, Some(4), Some(4), Some(2)),
        (4095, Some(256), Some(256), Some(2)),
        (4096, None, Some(256), Some(2)),
        (MAX_REVOCATION_COUNT - 1, None, Some(256), Some(2)),
        (MAX_REVOCATION_COUNT, None, None, None),
    ] {
        let prices = [UNLISTED, LISTED, DESK, DESK_AT_LISTED_DOMAIN]
            .map(|address| compute_price(&test.network, &create_list(count), address));
        let expected = [unlisted_price, domain_price, desk_price, desk_price];
        assert_eq!(prices, expected, "{count} entries");
    }
    assert_eq!(encode(&create_list(MAX_REVOCATION_COUNT)).len(), 8 + 160 * 1024);
    let result = apply_claim(&test, &mut create_list(512), &create_claim(UNLISTED, 1, None));
    assert_eq!(result, Err(InsufficientWork { difficulty: 4 * DIFFICULTY }));
}

/// journal/bugs/fixed/revocation/revoke-quota-1.md
#[test]
fn entries_of_a_listed_address_end_its_discount_and_never_keep_it_from_revoking() {
    let test = create_network();
    let (list, mut generation) = (&mut create_list(4096), None);
    for seed in 0..9 {
        let claim = create_claim(DESK, seed, generation);
        let error = InsufficientWork { difficulty: 256 * DIFFICULTY };
        assert_eq!(apply_claim(&test, list, &claim).err(), Some(error).filter(|_| seed == 8));
        generation = claim.get_key_generation();
    }
    for (address, first_price) in [(DESK, 2), (LISTED, 256)] {
        let (mut list, mut prices) = (create_list(4096), Vec::new());
        for seed in 0..20 {
            prices.push(compute_price(&test.network, &list, address));
            let revocation = create_revocation(&test, &create_claim(address, seed, None));
            list.push_entry(revocation.to_entry().unwrap());
        }
        assert_eq!(prices, [[Some(first_price); 8].as_slice(), &[Some(256); 12]].concat());
    }
}

/// journal/bugs/open/revocation/revocation-price.md
#[test]
#[should_panic(expected = "the owner cannot revoke")]
fn entries_of_strangers_never_keep_an_owner_from_revoking() {
    let price = compute_price(&create_network().network, &create_list(4096), UNLISTED);
    assert!(price.is_some(), "the owner cannot revoke");
}

/// journal/bugs/open/revocation/revoke-guess-1.md
#[test]
#[should_panic(expected = "the public list shows which address has registered")]
fn the_list_does_not_tell_a_revoked_address_from_an_unregistered_one() {
    let (test, mut list) = (create_network(), RevocationList::default());
    apply_claim(&test, &mut list, &create_claim(LISTED, 1, None)).unwrap();
    let [revoked, unregistered] = [LISTED, "eve@news.example"]
        .map(|it| list.get_generation(&test.network, &Address::parse(it).unwrap()).is_some());
    assert_eq!(revoked, unregistered, "the public list shows which address has registered");
}

#[test]
fn delegation_needs_the_proof_key_and_after_the_block_a_certificate_of_the_same_claim() {
    let (test, claim) = (create_network(), create_claim(LISTED, 1, None));
    let (network, proof_key) = (&test.network, SigningKey::from_bytes(&[2; 32]));
    let (mut list, delegation) =
        (RevocationList::default(), Delegation::new(network, &claim, &proof_key));
    assert_eq!(delegation.get_proof_claim(&claim), create_claim(LISTED, 2, None));
    assert_eq!(delegation.verify(network, &list, &claim), Ok(()));
    // A server has seen the delegation, and wants a token for its own key.
    let other_claim = create_claim(LISTED, 3, None);
    assert_eq!(delegation.verify(network, &list, &other_claim), Err(Refusal::InvalidDelegation));
    let ordinary = Claim { scope: ClaimScope::default(), ..claim.clone() };
    let result = Delegation::new(network, &ordinary, &proof_key).verify(network, &list, &ordinary);
    assert_eq!(result, Err(Refusal::InvalidDelegation));

    apply_claim(&test, &mut list, &claim).unwrap();
    let [valid, other] = [&claim, &other_claim].map(|it| create_revocation(&test, it).certificate);
    let forged = OwnershipCertificate { signature: other.signature, ..valid.clone() };
    let verify = |certificate| {
        Delegation { certificate, ..delegation.clone() }.verify(network, &list, &claim)
    };
    assert_eq!([None, Some(other), Some(forged)].map(verify), [Err(Refusal::OtherGeneration); 3]);
    assert_eq!(verify(Some(valid)), Ok(()));
}

#[test]
fn generation_outlasts_every_key_of_an_earlier_device() {
    let (test, claim) = (create_network(), create_claim(LISTED, 1, None));
    let (network, schedule) = (&test.network, test.network.get_schedule());
    for offset_s in [0, 28 * 86_400, 29 * 86_400 - 60, 29 * 86_400, 30 * 86_400 - 1] {
        let claim = Claim { time_s: claim.time_s + offset_s, ..claim.clone() };
        // The block comes as late as it can, and the thief's claim is dated as far ahead as it can be.
        let time_s = claim.time_s + CLAIM_LIFETIME_S + 60;
        let stolen = Claim { time_s, scope: ClaimScope::default(), ..claim.clone() };
        let (generation, last_period) =
            (claim.get_key_generation(), *stolen.get_periods(network).end());
        let is_changed = |period| {
            network.encode_generation_identity(period, &claim.address, generation)
                != network.encode_identity(period, &claim.address)
        };
        assert!(is_changed(last_period) && !is_changed(last_period + 1));

        let mut list = RevocationList::default();
        list.push_entry(create_revocation(&test, &claim).to_entry().unwrap());
        list.remove_expired(schedule, last_period);
        assert!(list.is_revoked(network, &stolen));
        assert!(!list.is_revoked(network, &Claim { time_s: time_s + 1, ..stolen }));
        list.remove_expired(schedule, last_period + 1);
        assert_eq!((list.get_count(), list.get_entries().len()), (1, 0));
    }
}

#[test]
fn registration_has_the_keys_of_each_generation_in_the_periods_that_it_was_used_in() {
    let schedule = *create_network().network.get_schedule();
    let history =
        [10, 59].map(|day| Generation { time_s: to_seconds(START_MS) + day * 86_400, nonce: 0 });
    let keys = list_generation_keys(&schedule, &Vec::from_iter(0..9), &history);
    let list_periods =
        |generation| Vec::from_iter(keys.iter().filter(|it| it.1 == generation).map(|it| it.0));
    assert_eq!(history.map(list_periods), [vec![0, 1, 2], vec![1, 2, 3, 4, 5, 6, 7]]);
}

#[test]
fn any_earlier_list_and_its_suffix_give_the_list_of_a_header_and_no_altered_suffix_does() {
    let test = create_network();
    let remove_expired = |mut list: RevocationList, first_period| {
        list.remove_expired(test.network.get_schedule(), first_period);
        list
    };
    for (known_count, first_period) in [(0, 0), (31, 0), (32, 0), (70, 7), (10, 8), (100, 99)] {
        let (known, current) =
            (create_list(known_count), remove_expired(create_list(100), first_period));
        let header = borsh::from_slice(&encode(&create_header(&test, &current))).unwrap();
        let suffix = current.create_suffix(known.get_suffix_start());
        assert!(suffix.entries.len() < 100 - known_count + 32);
        assert_eq!(known.join_suffix(&suffix, &header).as_ref(), Ok(&current));
        for index in 0..suffix.entries.len() {
            let (mut shorter, mut altered) = (suffix.clone(), suffix.clone());
            shorter.entries.remove(index);
            shorter.list_length -= 1;
            altered.entries[index].generation.nonce ^= 1;
            assert!([shorter, altered].iter().all(|it| known.join_suffix(it, &header).is_err()));
        }
    }
    let (list, empty) = (create_list(1), RevocationList::default());
    assert!(empty.join_suffix(&empty.create_suffix(0), &create_header(&test, &list)).is_err());
    assert!(empty.join_suffix(&list.create_suffix(0), &create_header(&test, &empty)).is_err());
}

/// journal/bugs/fixed/server/scope-1.md
#[test]
fn default_scope_has_no_second_encoding() {
    let decode = |prefix: &[u8], roster_version: u32| {
        // The device key, the time, the signature and the signers.
        let bytes = [prefix, &roster_version.to_le_bytes(), &[0; 32 + 4 + 48 + 16]].concat();
        borsh::from_slice::<OwnershipCertificate>(&bytes).is_ok()
    };
    let [default_scope, revoking_scope] = [0, 1].map(|flags| [255, 255, 255, 255, 0, flags]);
    assert!(decode(&[], 0) && decode(&revoking_scope, 0));
    // The second would be encoded without its prefix, and its version then read as one.
    assert!(!decode(&default_scope, 0) && !decode(&default_scope, u32::MAX));
}
