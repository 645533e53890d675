//! A source continues on another device with her codename alone.

use std::{collections::BTreeSet, fs};

use qcf_protocol::{Layout, ReadRequest, Request, constants::MAX_MAILBOX_BITS};

use super::{
    note_parts::create_long_text,
    page_queue::download_without_decryption,
    pair::Pair,
    simulated_mixing::MixingBehavior,
    simulation::{Call, Simulation},
    threads::{exchange_note, list_thread_notes},
    user::{DAY_MS, User, block_decryption, create_note, get_ada, get_bob, list_notes},
};
use crate::{Client, Codename, Digest, FetchOptions, Mailbox, Profile};

async fn restore_user(pair: &Pair, codename: &Codename) -> (User, Vec<Digest>) {
    let user = User::new(&pair.simulation);
    let ids = user.restore_requests(&get_bob(), codename).await.unwrap().request_ids;
    (user, ids)
}

#[tokio::test(start_paused = true)]
async fn restored_devices_continue_a_thread_without_repeating_a_point() {
    let pair = Pair::new();
    let (source, bob) = (User::new(&pair.simulation), &pair.bob);
    let text = "The auditor has left the company. ".to_owned() + &create_long_text(250);
    let report = source.send_saved(&get_bob(), &text).await;
    let (id, codename) = (report.id.unwrap(), source.get_codename().await.unwrap());
    assert_eq!(
        (report.is_backed_up, source.reopen().get_codename().await.unwrap()),
        (None, codename.clone())
    );
    assert_eq!(source.back_up_requests().await.unwrap(), []);
    assert_eq!(source.send_saved(&get_ada(), "other recipient").await.is_backed_up, Some(true));
    bob.fetch_fresh().await;
    let reply = exchange_note(bob, &id, "who?", &source).await;

    for note in ["first", "second"] {
        pair.simulation.advance_time(14 * DAY_MS);
        let (device, _) = restore_user(&pair, &codename).await;
        assert_eq!(device.fetch_fresh().await.messages[0].kind, reply.kind);
        assert_eq!(exchange_note(&device, &reply.id, note, bob).await.thread_id, reply.thread_id);
    }
    let (device, ids) = restore_user(&pair, &codename).await;
    let _ = bob.reply(&ids[2], &create_note("go on")).await.unwrap();
    device.fetch_fresh().await;
    let first_note = list_thread_notes(&device, &id).remove(0);
    let excerpt = first_note.strip_prefix('>').and_then(|it| it.strip_suffix('…')).unwrap();
    assert!(excerpt.len() > 168 && text.starts_with(excerpt), "{excerpt}");
    assert_eq!(
        list_thread_notes(&device, &id),
        [&first_note, "who?", ">first", ">second", "go on"]
    );
    let records = Vec::from_iter(pair.simulation.lock().ledger.logs.values().flatten().copied());
    assert_eq!(BTreeSet::from_iter(records.iter().map(|it| it.get_point().0)).len(), records.len());

    let profile = device.get_profile();
    profile.delete(&profile.find_id(&id.to_string()[..8]).unwrap()).unwrap();
    assert_eq!(
        Vec::from_iter(profile.list_restored_requests().unwrap().iter().map(|it| it.id)),
        ids[1..]
    );
    assert_eq!(profile.list_mailboxes().unwrap().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn reads_after_a_restore_are_the_same_whatever_it_found() {
    let Pair { simulation, ada, bob } = Pair::new();
    let codenames = [ada.get_codename().await.unwrap(), bob.get_codename().await.unwrap()];
    for day_count in [20, 15, 3] {
        simulation.advance_time(day_count * DAY_MS);
        let _ = ada.send_saved(&get_bob(), "tip").await;
    }
    let devices = [(); 2].map(|()| User::new(&simulation));
    for ((device, codename), expected_count) in devices.iter().zip(&codenames).zip([3, 0]) {
        let report = device.restore_requests(&get_bob(), codename).await.unwrap();
        assert_eq!(report.request_ids.len(), expected_count);
    }
    for (day_count, expected_count) in [(0, 4), (20, 4), (9, 4), (60, 4), (0, 0)] {
        simulation.advance_time(day_count * DAY_MS);
        let mut observations = Vec::new();
        for device in &devices {
            simulation.take_calls();
            let _ = device.fetch(&FetchOptions::default()).await;
            let describe_call = |call: Call| match call.request {
                Request::Read(ReadRequest::Mailbox(request)) => Some(request.origin),
                _ => None,
            };
            observations
                .push(Vec::from_iter(simulation.take_calls().into_iter().map(describe_call)));
        }
        assert_eq!((&observations[0], observations[0].len()), (&observations[1], expected_count));
    }
    let count_warnings = |it: &User| it.get_profile().get_completeness().unwrap().warnings.len();
    assert_eq!(devices.each_ref().map(count_warnings), [3, 0]);
}

/// Returns Bob and a source with a codename, on a network in which distinct mailboxes do not collide. All of
/// her requests name one mailbox, which is that of the first unless `has_synced`.
async fn prepare_shared_mailbox(has_synced: bool) -> (std::sync::Arc<Simulation>, User, User) {
    let simulation = Simulation::new(4);
    simulation.change_parameters(|parameters| {
        let (first_period, mailbox_bits) = (2, MAX_MAILBOX_BITS);
        let layout = Layout { first_period, mailbox_bits, ..parameters.layouts[0].clone() };
        parameters.layouts.push(layout);
    });
    simulation.advance_time(91 * DAY_MS);
    let (bob, source) = (User::register(&simulation, &get_bob()), User::new(&simulation));
    source.get_codename().await.unwrap();
    if !has_synced {
        let _ = source.send_saved(&get_bob(), "first").await;
    }
    for _ in 0..2 {
        source.sync(&FetchOptions::default()).await.unwrap();
    }
    (simulation, bob, source)
}

/// journal/bugs/fixed/client/restore-mailbox-1.md
#[tokio::test(start_paused = true)]
async fn restore_reads_a_mailbox_once_however_many_requests_named_it() {
    for has_synced in [true, false] {
        let (simulation, bob, source) = prepare_shared_mailbox(has_synced).await;
        for _ in usize::from(!has_synced)..5 {
            let _ = source.send_saved(&get_bob(), "tip").await;
        }
        for message in bob.fetch_fresh().await.messages {
            let _ = bob.reply(&message.id, &create_note("answer")).await.unwrap();
        }
        let devices = [(); 2].map(|()| User::new(&simulation));
        for (device, owner) in devices.iter().zip([&source, &bob]) {
            let codename = owner.get_codename().await.unwrap();
            device.restore_requests(&get_bob(), &codename).await.unwrap();
        }
        for (day_count, expected_count, reply_count) in
            [(0, 4, 5), (30, 4, 0), (5, 4, 0), (0, 0, 0)]
        {
            simulation.advance_time(day_count * DAY_MS);
            let mut observations = Vec::new();
            for (device, reply_count) in devices.iter().zip([reply_count, 0]) {
                simulation.take_calls();
                let report = device.fetch(&FetchOptions::default()).await;
                assert_eq!(report.map_or(0, |it| it.messages.len()), reply_count);
                let requests =
                    Vec::from_iter(simulation.take_calls().into_iter().filter_map(|it| {
                        match it.request {
                            Request::Read(ReadRequest::Mailbox(request)) => Some(request),
                            _ => None,
                        }
                    }));
                let queries = BTreeSet::from_iter(requests.iter().map(|it| &it.query.0));
                assert_eq!((requests.len(), queries.len()), (expected_count, expected_count));
                observations.push(Vec::from_iter(requests.iter().map(|it| it.origin.first_period)));
            }
            assert_eq!(observations[0], observations[1]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn request_that_joins_a_shared_mailbox_gets_its_earlier_reply_and_outlasts_the_others() {
    let (simulation, bob, source) = prepare_shared_mailbox(true).await;
    let (codename, device) = (source.get_codename().await.unwrap(), User::new(&simulation));
    let mut ids = Vec::new();
    for note in ["first", "second", "third"] {
        ids.extend(source.send_saved(&get_bob(), note).await.id);
        bob.fetch_fresh().await;
        let _ = bob.reply(ids.last().unwrap(), &create_note(note)).await.unwrap();
        // This moves the cursors past the reply, for which the device has no key yet.
        let _ = device.fetch(&FetchOptions::default()).await;
        device.restore_requests(&get_bob(), &codename).await.unwrap();
        assert_eq!(list_notes(&device.fetch_fresh().await), [note]);
        assert_eq!(device.get_profile().list_mailboxes().unwrap().len(), 4);
    }
    device.get_profile().delete_all(&ids[..2]).unwrap();
    let _ = bob.reply(&ids[2], &create_note("last")).await.unwrap();
    let options = FetchOptions::default().with_mailbox(Mailbox::Reply(ids[2]));
    assert_eq!(list_notes(&device.fetch(&options).await.unwrap()), ["last"]);
    device.get_profile().delete(&ids[2]).unwrap();
    assert_eq!(device.get_profile().list_mailboxes().unwrap(), []);
}

/// journal/bugs/fixed/client/restore-keys-1.md. Its second half runs in real time, because virtual time stops
/// while a blocking task runs.
#[tokio::test]
async fn restore_beside_a_decryption_with_earlier_keys_loses_no_reply() {
    tokio::time::pause();
    let (simulation, bob, source) = prepare_shared_mailbox(true).await;
    let (codename, device) = (source.get_codename().await.unwrap(), User::new(&simulation));
    for note in ["first", "second"] {
        let _ = source.send_saved(&get_bob(), note).await;
    }
    device.restore_requests(&get_bob(), &codename).await.unwrap();
    let id = source.send_saved(&get_bob(), "third").await.id.unwrap();
    bob.fetch_fresh().await;
    let _ = bob.reply(&id, &create_note("answer")).await.unwrap();
    tokio::time::resume();
    let options = FetchOptions::default();
    download_without_decryption(&device.reopen(), &options).await;
    let slow_client = device.reopen().with_thread_count(1);
    let blocker = block_decryption(&slow_client);
    let restore = async {
        // The slow call has loaded the queued page and its keys once it has committed a download.
        simulation.advance_time(1000);
        let time_ms = simulation.lock().ledger.time_ms;
        while device.get_profile().get_completeness().unwrap().latest_time_ms < Some(time_ms) {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        device.restore_requests(&get_bob(), &codename).await.unwrap();
        download_without_decryption(&device.reopen(), &options).await;
        drop(blocker);
    };
    let ((), report) = tokio::join!(restore, slow_client.fetch(&options));
    let reports = [report.unwrap(), device.fetch_fresh().await];
    assert_eq!(Vec::from_iter(reports.iter().flat_map(list_notes)), ["answer"]);
}

/// journal/bugs/fixed/client/clients-202.md, journal/bugs/fixed/client/clients-205.md
#[tokio::test(start_paused = true)]
async fn second_restore_warns_of_a_deleted_period_exactly_if_it_was_not_read() {
    for (request_count, is_read) in [(1, false), (2, false), (1, true), (2, true)] {
        let (simulation, _, source) = prepare_shared_mailbox(true).await;
        let (codename, device) = (source.get_codename().await.unwrap(), User::new(&simulation));
        simulation.advance_time(28 * DAY_MS);
        for _ in 0..request_count {
            let _ = source.send_saved(&get_bob(), "early").await;
        }
        device.restore_requests(&get_bob(), &codename).await.unwrap();
        simulation.advance_time(2 * DAY_MS);
        if is_read {
            device.fetch_fresh().await;
        }
        simulation.advance_time(30 * DAY_MS);
        let _ = source.send_saved(&get_bob(), "late").await;
        device.restore_requests(&get_bob(), &codename).await.unwrap();
        let missed_periods = device.fetch_fresh().await.completeness.list_missed_periods();
        assert_eq!(missed_periods.contains(&3), !is_read, "{request_count} requests");
    }
}

/// journal/bugs/fixed/client/clients-8.md
#[tokio::test(start_paused = true)]
async fn restored_profile_stands_out_when_it_queues_until_its_requests_are_deleted() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    pair.send_requests(2).await;
    let (device, ids) = restore_user(&pair, &codename).await;
    let (profile, draft) = (device.get_profile(), super::user::create_draft("news"));
    for (id, expected_count) in ids.iter().zip([3, 0]) {
        assert!(super::queue::queue(&device, &draft).needs_extra_mailbox);
        profile.delete(id).unwrap();
        assert_eq!(profile.list_mailboxes().unwrap().len(), expected_count);
    }
    assert!(!super::queue::queue(&device, &draft).needs_extra_mailbox);
}

#[tokio::test(start_paused = true)]
async fn backup_counts_only_with_a_receipt_and_a_named_request_gets_none() {
    let pair = Pair::new();
    let (ada, codename) = (&pair.ada, pair.ada.get_codename().await.unwrap());
    assert_eq!(ada.send_named(&get_bob(), &create_note("named")).await.unwrap().is_backed_up, None);
    pair.simulation.set_mixing_behavior(MixingBehavior::AbandonBatch);
    let report = ada.send(&get_bob(), &create_note("lost")).await.unwrap();
    assert_eq!(report.is_backed_up, None);
    let (device, ids) = restore_user(&pair, &codename).await;
    assert!(ids.is_empty() && !device.get_profile().has_codename().unwrap());

    pair.simulation.set_mixing_behavior(MixingBehavior::RepeatFingerprint);
    let report = ada.send(&get_bob(), &create_note("tip")).await.unwrap();
    assert_eq!((report.is_accepted, report.is_backed_up), (true, Some(false)));
    for (behavior, missing_count) in
        [(MixingBehavior::AbandonBatch, 1), (MixingBehavior::Honest, 0)]
    {
        pair.simulation.set_mixing_behavior(behavior);
        assert_eq!(ada.back_up_requests().await.unwrap().len(), missing_count);
    }
    pair.simulation.take_calls();
    assert!(ada.back_up_requests().await.is_ok() && pair.simulation.take_calls().is_empty());
    let own_codename = device.get_codename().await.unwrap();
    let restored = device.restore_requests(&get_bob(), &codename).await.unwrap();
    assert_eq!(
        (restored.request_ids, restored.has_other_codename),
        (vec![report.id.unwrap()], true)
    );
    assert_eq!(device.get_codename().await.unwrap(), own_codename);
}

#[tokio::test(start_paused = true)]
async fn request_of_a_temporary_profile_is_restored() {
    let pair = Pair::new();
    let source =
        Client::new(pair.simulation.create_core(), Profile::open_temporary().unwrap()).unwrap();
    assert!(source.get_profile().is_temporary() && !pair.bob.get_profile().is_temporary());
    let codename = source.get_codename().await.unwrap();
    let id = source.send(&get_bob(), &create_note("tip")).await.unwrap().id.unwrap();
    pair.bob.fetch_fresh().await;
    let _ = pair.bob.reply(&id, &create_note("who?")).await.unwrap();
    assert_eq!(list_notes(&restore_user(&pair, &codename).await.0.fetch_fresh().await), ["who?"]);
}

#[test]
fn wipe_overwrites_the_profile_and_leaves_other_files() {
    let directory = tempfile::tempdir().unwrap();
    let (profile, link) = (Profile::open(&directory, None).unwrap(), directory.path().join("link"));
    fs::hard_link(directory.path().join("profile.db"), &link).unwrap();
    Profile::wipe(&directory).unwrap();
    assert_eq!(BTreeSet::from_iter(fs::read(link).unwrap()), [0].into());
    assert!(profile.set_proxy_address(Some("127.0.0.1:1")).is_err());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[cfg(unix)]
#[test]
fn wipe_leaves_other_files_that_are_named_like_those_of_a_profile() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    Profile::open(&directory, None).unwrap();
    fs::copy(get_path("profile.db"), get_path(".profile-killed")).unwrap();
    for (name, text) in [(".send-killed", ""), (".profile-backup", "kept"), ("notes", "kept")] {
        fs::write(get_path(name), text).unwrap();
    }
    std::os::unix::fs::symlink("notes", get_path(".send-linked")).unwrap();
    Profile::wipe(&directory).unwrap();
    for name in [".profile-backup", "notes", ".send-linked"] {
        assert_eq!(fs::read_to_string(get_path(name)).ok().as_deref(), Some("kept"), "{name}");
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 3);
}

#[cfg(unix)]
#[test]
fn wipe_removes_a_damaged_profile_and_refuses_a_foreign_database_or_link() {
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
    let [path, other_path] = ["profile.db", "notes"].map(|name| directory.path().join(name));
    fs::write(&other_path, "kept").unwrap();
    // Nothing tells this from another program's file.
    fs::write(&path, "damaged").unwrap();
    assert!(Profile::wipe(&directory).is_err());
    assert_eq!(fs::read(&path).unwrap(), b"damaged");
    fs::remove_file(&path).unwrap();

    Profile::open(&directory, None).unwrap();
    let damaged = [b"damaged", &fs::read(&path).unwrap()[7..]].concat();
    for size in [damaged.len(), 4096, 100, 0] {
        fs::write(&path, &damaged[..size]).unwrap();
        Profile::wipe(&directory).unwrap();
        assert!(!path.try_exists().unwrap(), "{size} bytes");
    }

    std::os::unix::fs::symlink(&other_path, &path).unwrap();
    assert!(Profile::wipe(&directory).is_err());
    assert_eq!(fs::read(other_path).unwrap(), b"kept");

    fs::remove_file(&path).unwrap();
    rusqlite::Connection::open(&path).unwrap().execute_batch("CREATE TABLE t (c)").unwrap();
    let expected = fs::read(&path).unwrap();
    assert!(Profile::wipe(&directory).is_err());
    assert_eq!(fs::read(path).unwrap(), expected);
}
