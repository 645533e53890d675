//! Revocations and own devices in a profile of format version 5, and registrations that end late.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address,
    registration::{AddressDigests, Generation, RevocationEntry, RevocationList, to_seconds},
};

use super::{
    devices::post_notices,
    pair::Pair,
    simulation::Simulation,
    user::{DAY_MS, User, create_note, get_ada, get_bob},
};
use crate::{Client, Error, FetchOptions, KeyStatus, profile::Entry, register::RegisterError};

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
fn store_revocation(simulation: &Simulation, user: &User, address: &Address) {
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
