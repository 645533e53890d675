//! The owner learns of every device whose keys still open something.

use qcf_crypto::ibe::{Ephemeral, G1Bytes};
use qcf_protocol::{
    Layout, Plaintext, Record, RecordKind, Submission,
    registration::{DeviceName, NamedSender, Notice},
};

use super::{
    pair::Pair,
    simulation::Simulation,
    user::{DAY_MS, PERIOD_MS, User, get_ada},
};
use crate::{Credential, Device, Error, InputError, Mailbox};

/// Returns the credential of a new device of Ada's address, whose two notices are saved.
fn register_device(simulation: &Simulation, name: &str) -> Credential {
    post_notices(simulation, simulation.issue_credential(&get_ada()), name)
}

pub fn post_notices(simulation: &Simulation, credential: Credential, name: &str) -> Credential {
    let ledger = &mut simulation.lock().ledger;
    let (network, claim) = (ledger.network.clone(), credential.certificate.get_claim(&get_ada()));
    let certificate = ledger.certify_claim(&claim, &claim.encode_token_message(&network));
    let name = DeviceName::parse(name).unwrap();
    let notice = Notice::new(certificate, &credential.device_key, name, rand::random());
    let terms = network.get_work_terms_at(ledger.time_ms).unwrap();
    for Submission { log, record, .. } in notice.create_submissions(&network, &get_ada(), &terms) {
        ledger.logs.entry(log).or_default().push(record);
    }
    credential
}

fn register_owner(pair: &Pair) -> User {
    let (owner, credential) =
        (User::new(&pair.simulation), register_device(&pair.simulation, "phone"));
    let network = pair.simulation.lock().ledger.network.clone();
    owner.get_profile().store_registration(&network, &credential, Some("phone")).unwrap();
    owner
}

fn list_names(user: &User) -> Vec<String> {
    let devices = user.get_profile().list_devices().unwrap().into_iter();
    devices.map(|it| it.label.name + if it.is_own { "" } else { "?" }).collect()
}

fn count_alarms(user: &User) -> usize {
    user.get_profile().list_foreign_registrations().unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn later_owner_sees_a_device_for_as_long_as_its_keys_open_a_retained_period() {
    for (first_period, distance) in [(0, 0), (0, 2), (7, 1), (7, 6), (7, 7), (2, 6), (2, 7)] {
        let pair = Pair::new();
        pair.advance_to(first_period, DAY_MS);
        register_device(&pair.simulation, "intruder");
        pair.advance_to(first_period + distance, 3 * DAY_MS);
        let owner = register_owner(&pair);
        assert!(owner.fetch_fresh().await.completeness.is_complete());
        let expected = if distance <= 6 { &["phone", "intruder?"][..] } else { &["phone"] };
        assert_eq!(list_names(&owner), expected, "{first_period} + {distance}");
        assert_eq!(count_alarms(&owner), expected.len() - 1, "{first_period} + {distance}");
        assert_eq!(owner.fetch_fresh().await.reads.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn owner_who_missed_a_period_sees_its_devices_in_one_fetch_across_a_change_of_layout() {
    let pair = Pair::new();
    pair.advance_to(5, DAY_MS);
    let owner = register_owner(&pair);
    owner.fetch_fresh().await;
    let layout = Layout { first_period: 8, mailbox_bits: 5, desks: Default::default() };
    pair.simulation.change_parameters(|parameters| parameters.layouts.push(layout));
    for name in ["first", "second", "third"] {
        pair.simulation.advance_time(PERIOD_MS);
        register_device(&pair.simulation, name);
    }
    pair.advance_to(10, 3 * DAY_MS);
    let report = owner.fetch_fresh().await;
    assert_eq!(report.reads[1].mailbox, Mailbox::NoticeArchive);
    assert_eq!(list_names(&owner), ["phone", "third?", "second?", "first?"]);
}

#[tokio::test(start_paused = true)]
async fn trusted_device_raises_no_alarm_and_a_deleted_notice_leaves_its_device_listed() {
    let pair = Pair::new();
    let owner = register_owner(&pair);
    for name in ["laptop", "intruder"] {
        pair.simulation.advance_time(DAY_MS);
        register_device(&pair.simulation, name);
    }
    owner.fetch_fresh().await;
    let profile = owner.get_profile();
    let laptop_id = profile.list_devices().unwrap()[2].label.id.to_string();
    let result = profile.mark_devices(&[&laptop_id, "ffffffff"], true);
    assert!(matches!(result, Err(Error::Input(InputError::UnknownDevice))));
    for (is_own, expected_count) in [(true, 1), (false, 2), (true, 1)] {
        profile.mark_devices(&[&laptop_id[..8]], is_own).unwrap();
        assert_eq!(count_alarms(&owner), expected_count);
    }
    profile.delete(&profile.list_foreign_registrations().unwrap()[0].id).unwrap();
    assert_eq!(list_names(&owner), ["phone", "intruder?", "laptop"]);
}

#[tokio::test(start_paused = true)]
async fn second_registration_with_the_same_device_key_raises_its_own_alarm() {
    let pair = Pair::new();
    let owner = register_owner(&pair);
    let mut credential = register_device(&pair.simulation, "intruder");
    owner.fetch_fresh().await;
    pair.simulation.advance_time(PERIOD_MS);
    credential.certificate.time_s += (PERIOD_MS / 1000) as u32;
    post_notices(&pair.simulation, credential, "intruder");
    owner.fetch_fresh().await;
    assert_eq!(count_alarms(&owner), 2);
}

#[tokio::test(start_paused = true)]
async fn alarm_lasts_exactly_while_an_untrusted_device_has_live_keys() {
    let pair = Pair::new();
    let owner = register_owner(&pair);
    pair.simulation.advance_time(DAY_MS);
    register_device(&pair.simulation, "intruder");
    let notice = owner.fetch_fresh().await.messages.pop().unwrap();
    let (profile, id) = (owner.get_profile(), notice.device.unwrap().id.to_string());
    profile.delete(&notice.id).unwrap();
    assert_eq!(count_alarms(&owner), 1);
    for (is_own, expected_count) in [(true, 0), (false, 1)] {
        profile.mark_devices(&[&id], is_own).unwrap();
        assert_eq!(count_alarms(&owner), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn alarm_ends_with_the_keys_of_its_device() {
    let pair = Pair::new();
    let owner = register_owner(&pair);
    register_device(&pair.simulation, "intruder");
    for (period, expected_count) in [(0, 1), (6, 1), (7, 0), (8, 0)] {
        pair.advance_to(period, DAY_MS);
        owner.fetch_all().await;
        let messages = owner.get_profile().list_messages().unwrap();
        let count = messages.iter().filter(|message| message.is_foreign_registration()).count();
        assert_eq!((count_alarms(&owner), count), (expected_count, expected_count), "{period}");
    }
}

#[tokio::test(start_paused = true)]
async fn renewed_device_shows_each_id_that_another_device_lists() {
    let pair = Pair::new();
    let phone = register_owner(&pair);
    pair.simulation.advance_time(DAY_MS);
    let (network, credential) =
        (&pair.simulation.initial_network, register_device(&pair.simulation, "phone"));
    phone.get_profile().store_registration(network, &credential, Some("phone")).unwrap();
    pair.simulation.advance_time(DAY_MS);
    let laptop = register_owner(&pair);
    let list_ids = |user: &User, is_this_profile| {
        let devices = user.get_profile().list_devices().unwrap().into_iter();
        Vec::from_iter(
            devices.filter(|it| it.is_this_profile == is_this_profile).map(|it| it.label.id),
        )
    };
    for user in [&phone, &laptop] {
        user.fetch_fresh().await;
    }
    assert_eq!((list_ids(&phone, true).len(), count_alarms(&phone)), (2, 1));
    assert_eq!(list_ids(&laptop, false), list_ids(&phone, true));

    // Format version 4 had no row for the earlier registration.
    let expected = list_ids(&phone, true);
    phone.get_profile().write(|transaction| transaction.delete::<Device>(&expected[1])).unwrap();
    super::thread_order::downgrade_profile(&phone);
    assert_eq!(list_ids(&User::open(&pair.simulation, phone.directory), true), expected);
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_certificate_or_of_a_notice_is_not_listed() {
    let pair = Pair::new();
    let simulation = &pair.simulation;
    let old_credential = register_device(simulation, "old");
    pair.advance_to(8, DAY_MS);
    let (owner, credential) = (User::new(simulation), register_device(simulation, "phone"));
    owner.store_credential(&credential);
    assert_eq!(owner.fetch_fresh().await.messages.len(), 1);
    let (network, log) = (&simulation.initial_network, simulation.get_log(&get_ada()));
    for credential in [old_credential, credential] {
        let Credential { address, certificate, device_key, .. } = &credential;
        let (sender, point) = (NamedSender { address, certificate, device_key }, G1Bytes([0; 48]));
        let named = sender.create_plaintext(network, address, log, 0, &point, b"").unwrap();
        // The signature and the sender's address follow the certificate.
        let size = named.get_body().len() - 64 - 1 - address.as_str().len();
        let plaintext = Plaintext::new(RecordKind::Notice, &named.get_body()[..size]);
        let slot_number = network.get_open_slots(simulation.lock().ledger.time_ms).start;
        let expiry_s = network.get_mixing_slot(slot_number).unwrap().expiry_s;
        let ephemeral = Ephemeral::generate(&mut rand::rng());
        let (record, _) =
            Record::encrypt(network, &get_ada(), log, expiry_s, &ephemeral, &plaintext.unwrap());
        simulation.save_record(&Submission { log, record, work: None });
        post_notices(simulation, credential, "copy");
    }
    assert_eq!(owner.fetch_fresh().await.messages, []);
    assert_eq!((list_names(&owner).len(), count_alarms(&owner)), (1, 0));
}

/// journal/bugs/fixed/client/history-304.md
#[test]
fn profile_without_a_registration_does_not_have_all_devices() {
    let user = User::new(&Simulation::new(4));
    assert!(!user.get_profile().get_completeness().unwrap().has_all_devices());
}
