//! Revocations and own devices in a profile of format version 5, and registrations that end late.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{
    Address, Plaintext, Record, RecordKind,
    registration::{AddressDigests, Generation, RevocationEntry, RevocationList, to_seconds},
    reply::ReplyCapability,
};

use super::{
    devices::post_notices,
    pair::Pair,
    simulation::Simulation,
    threads::exchange_note,
    user::{DAY_MS, User, create_note, get_ada, get_bob},
};
use crate::{
    Client, Content, Error, FetchOptions, KeyStatus,
    profile::{Entry, Transaction},
    register::RegisterError,
};

#[derive(BorshSerialize, BorshDeserialize)]
struct ListVersion5(RevocationList);

/// The count, and the generation of the profile's address.
#[derive(BorshSerialize, BorshDeserialize)]
struct SummaryVersion5(u32, Option<Generation>);

impl Entry for ListVersion5 {
    const TABLE: &'static str = "revocations";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for SummaryVersion5 {
    const TABLE: &'static str = "revocation_summary";
    type Key = ();

    fn get_key(&self) {}
}

/// Stores a list in which `address` has just revoked its devices.
fn store_revocation(simulation: &Simulation, user: &User, address: &Address) -> Generation {
    let ledger = &simulation.lock().ledger;
    let generation = Generation { time_s: to_seconds(ledger.time_ms), nonce: 1 };
    let mut list = RevocationList::default();
    list.push_entry(RevocationEntry::new(
        &AddressDigests::new(&ledger.network, address).address,
        generation,
    ));
    let own_generation = Some(generation)
        .filter(|_| user.get_profile().get_address().unwrap().as_ref() == Some(address));
    user.get_profile()
        .write(|it| it.put(&ListVersion5(list)).and(it.put(&SummaryVersion5(1, own_generation))))
        .unwrap();
    generation
}

fn upgrade_from_version_5(user: &User) -> Client {
    let connection = rusqlite::Connection::open(user.directory.path().join("profile.db"));
    connection.unwrap().execute_batch("PRAGMA user_version = 5").unwrap();
    user.reopen()
}

#[tokio::test(start_paused = true)]
async fn upgrade_keeps_a_revocation_and_applies_it_to_an_earlier_named_request() {
    let pair = Pair::new();
    let _ = pair.ada.send_named(&get_bob(), &create_note("it is me")).await.unwrap();
    assert_eq!(pair.bob.fetch_fresh().await.messages[0].revoked_sender, None);
    pair.simulation.advance_time(DAY_MS);
    let [ada, bob] = [&pair.ada, &pair.bob].map(|user| {
        store_revocation(&pair.simulation, user, &get_ada());
        upgrade_from_version_5(user)
    });
    let key_status = ada.get_profile().get_completeness().unwrap().key_status;
    assert!(matches!(key_status, Some(KeyStatus::Revoked { .. })));
    assert_eq!(bob.get_profile().list_messages().unwrap()[0].revoked_sender, Some(get_ada()));
}

/// journal/bugs/fixed/revocation/revocation-device-id.md
#[tokio::test(start_paused = true)]
async fn renewal_with_a_device_key_of_an_earlier_release_is_foreign() {
    let simulation = Simulation::new(4);
    let owner = User::new(&simulation);
    let credentials = [(); 2].map(|()| {
        simulation.advance_time(DAY_MS);
        let credential = post_notices(&simulation, simulation.issue_credential(&get_ada()), "own");
        owner.get_profile().add_device_key(credential.device_key.get_public_key()).unwrap();
        credential
    });
    // The profile has only the key of the first registration.
    owner.store_credential(&credentials[1]);
    let client = upgrade_from_version_5(&owner);
    simulation.advance_time(DAY_MS);
    for mut credential in credentials {
        credential.certificate.time_s = to_seconds(simulation.lock().ledger.time_ms);
        post_notices(&simulation, credential, "thief");
    }
    let messages = client.fetch(&FetchOptions::default()).await.unwrap().messages;
    assert_eq!(
        Vec::from_iter(messages.iter().map(|it| it.is_foreign_registration())),
        [false, false, true, true]
    );
}

#[tokio::test(start_paused = true)]
async fn registration_that_is_revoked_before_its_last_commit_replaces_no_other() {
    let Pair { simulation, ada, .. } = Pair::new();
    let (credential, profile) = (simulation.issue_credential(&get_ada()), ada.get_profile());
    store_revocation(&simulation, &ada, &get_ada());
    let devices = profile.list_devices().unwrap();
    let result = profile.store_registration(&ada.get_core().get_network(), &credential, Some(""));
    assert!(matches!(result, Err(Error::Register(RegisterError::Superseded))));
    assert_eq!(profile.list_devices().unwrap(), devices);
}

/// journal/bugs/fixed/revocation/operator-201.md
#[tokio::test(start_paused = true)]
async fn upgrade_verifies_only_the_threads_that_began_under_the_latest_generation() {
    let Pair { simulation, ada, .. } = Pair::new();
    ada.fetch_fresh().await;
    let (generation, log) =
        (store_revocation(&simulation, &ada, &get_ada()), simulation.get_log(&get_ada()));
    let (network, mut credential) =
        (ada.get_core().get_network(), simulation.issue_credential(&get_ada()));
    let identity = network.encode_generation_identity(log.period, &get_ada(), Some(generation));
    credential.generation_keys =
        vec![(log.period, generation, simulation.lock().ledger.extract_identity_key(&identity))];
    ada.store_credential(&credential);
    let mut position = 0;
    let mut add_record = |generation, create_content: &dyn Fn(ReplyCapability) -> Content| {
        position += 1;
        let (record, secret) = Record::encrypt_for_generation(
            &network,
            (&get_ada(), generation),
            log,
            generation.map_or(0, |it: Generation| it.time_s),
            &Ephemeral::from_seed(&[position as u8; 32]),
            &Plaintext::new(RecordKind::Request, b"").unwrap(),
        );
        let add_message = |transaction: &Transaction| {
            let content = create_content(ReplyCapability::new(&record, &secret));
            let entry =
                transaction.create_inbox_entry(log, position, &record, content, &network)?.unwrap();
            transaction.add_message(&entry).map(|()| entry.message.thread_id.unwrap())
        };
        ada.get_profile().write(add_message).unwrap()
    };
    for (note, generation) in [("exposed", None), ("secret", Some(generation))] {
        let thread_id = add_record(generation, &|capability| Content::Request {
            note: String::new(),
            part: None,
            sender: None,
            revoked_sender: None,
            generations: Default::default(),
            capability,
        });
        add_record(generation, &|capability| Content::FollowUp {
            note: note.into(),
            part: None,
            thread_id,
            reply_tag: None,
            capability,
        });
    }
    let messages = upgrade_from_version_5(&ada).get_profile().list_messages().unwrap();
    let verified = messages.iter().filter(|it| it.is_follow_up).map(|it| it.note.as_str());
    assert_eq!(Vec::from_iter(verified), ["secret"]);
}

/// journal/bugs/fixed/revocation/clients-207.md
#[tokio::test(start_paused = true)]
async fn entry_that_ended_unseen_leaves_no_earlier_thread_verified() {
    let Pair { simulation, ada, bob } = Pair::new();
    let start_thread = async |note| {
        let id = ada.send_saved(&get_bob(), "tip").await.id.unwrap();
        bob.fetch_fresh().await;
        let reply = exchange_note(&bob, &id, "who?", &ada).await;
        exchange_note(&ada, &reply.id, note, &bob).await
    };
    assert!(start_thread("earlier").await.is_follow_up);
    let (mut list, network) = (RevocationList::default(), bob.get_core().get_network());
    let generation = Generation { time_s: to_seconds(simulation.lock().ledger.time_ms), nonce: 1 };
    list.push_entry(RevocationEntry::new(
        &AddressDigests::new(&network, &get_bob()).address,
        generation,
    ));
    list.remove_expired(network.get_schedule(), 10);
    bob.get_core().adopt_revocations(list);
    simulation.advance_time(31 * DAY_MS);
    start_thread("later").await;
    let messages = bob.get_profile().list_messages().unwrap();
    let unverified =
        messages.iter().filter(|it| it.is_unverified_follow_up).map(|it| it.note.as_str());
    assert_eq!(Vec::from_iter(unverified), ["earlier"]);
}

/// journal/bugs/fixed/revocation/desk-201.md
#[tokio::test(start_paused = true)]
async fn upgrade_verifies_no_follow_up_of_a_named_request_that_may_precede_the_block_of_its_sender()
{
    for (delay_ms, is_verified) in [(DAY_MS / 2, false), (2 * DAY_MS, true)] {
        let Pair { simulation, ada, bob } = Pair::new();
        store_revocation(&simulation, &bob, &get_ada());
        simulation.advance_time(delay_ms);
        let id = ada.send_named(&get_bob(), &create_note("it is me")).await.unwrap().id.unwrap();
        // Without the summary the list is not used, so the request is stored without a generation.
        bob.get_profile().write(|it| it.delete::<SummaryVersion5>(&())).unwrap();
        bob.fetch_fresh().await;
        let reply = exchange_note(&bob, &id, "who?", &ada).await;
        exchange_note(&ada, &reply.id, "more", &bob).await;
        bob.get_profile().write(|it| it.put(&SummaryVersion5(1, None))).unwrap();
        let messages = upgrade_from_version_5(&bob).get_profile().list_messages().unwrap();
        assert_eq!((messages[1].is_follow_up, &messages[0].revoked_sender), (is_verified, &None));
    }
}
