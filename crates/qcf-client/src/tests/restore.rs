//! A restore on a slow or failing link or a small disk, and on a profile that is in use.

use std::time::Duration;

use qcf_protocol::LogId;
use tokio::time::{sleep, timeout};

use super::{
    pair::Pair,
    simulation::Behavior,
    thread_order::downgrade_profile,
    user::{DAY_MS, User, create_draft, create_note, get_ada, get_bob, list_notes},
};
use crate::{
    Client, Codename, Digest, FetchOptions, Freshness, Mailbox, Profile, profile::OpenRequest,
    read::Subscription,
};

/// 1.3 MB in each mailbox.
const RECORD_COUNT: usize = 4000;

/// Returns the codename and id of a request whose backup and reply are at the ends of long logs.
async fn prepare_request(pair: &Pair) -> (Codename, Digest) {
    for mailbox in 0..2 {
        pair.simulation.add_invalid_records(LogId { period: 0, mailbox }, RECORD_COUNT);
    }
    let codename = pair.ada.get_codename().await.unwrap();
    let id = pair.send_requests(1).await[0];
    pair.send_reply(&id, "answer").await;
    (codename, id)
}

#[tokio::test(start_paused = true)]
async fn killed_restore_continues_and_opens_no_mailbox_before_its_search_ends() {
    let pair = Pair::new();
    let (codename, id) = prepare_request(&pair).await;
    let (device, address) = (User::new(&pair.simulation), get_bob());
    pair.simulation.lock().bytes_per_s = Some(20_000);
    let run_restore = async || {
        pair.simulation.lock().clear_downlink();
        let client = device.reopen();
        timeout(Duration::from_secs(45), client.restore_requests(&address, &codename)).await
    };
    assert!(run_restore().await.is_err());
    assert_eq!(device.get_profile().list_mailboxes().unwrap(), []);
    assert_eq!(run_restore().await.expect("the search started again").unwrap().request_ids, [id]);
}

#[tokio::test(start_paused = true)]
async fn restore_has_no_time_limit_while_pages_arrive() {
    let pair = Pair::new();
    pair.simulation.add_invalid_records(LogId { period: 0, mailbox: 0 }, 2 * RECORD_COUNT);
    pair.simulation.add_invalid_records(LogId { period: 0, mailbox: 1 }, 2 * RECORD_COUNT);
    let (codename, id) = prepare_request(&pair).await;
    let device = User::new(&pair.simulation);
    pair.simulation.lock().bytes_per_s = Some(4000);
    let report = device.restore_requests(&get_bob(), &codename).await.unwrap();
    assert_eq!((report.freshness, report.request_ids), (Freshness::Fresh, vec![id]));
}

#[tokio::test(start_paused = true)]
async fn one_restore_reaches_the_reply_although_the_link_fails_again_and_again() {
    let pair = Pair::new();
    let (codename, id) = prepare_request(&pair).await;
    let profile = Profile::open_temporary().unwrap();
    let device = Client::new(pair.simulation.create_core(), profile).unwrap().with_thread_count(2);
    pair.simulation.lock().bytes_per_s = Some(40_000);
    let interrupt_link = async {
        loop {
            for (behavior, duration_s) in [(Behavior::Honest, 10), (Behavior::Silent, 23)] {
                pair.simulation.set_all(behavior);
                sleep(Duration::from_secs(duration_s)).await;
            }
        }
    };
    let restore = async {
        let report = device.restore_requests(&get_bob(), &codename).await.unwrap();
        assert_eq!(report.request_ids, [id]);
        assert_eq!(list_notes(&device.fetch_restored_replies().await.unwrap()), ["answer"]);
    };
    tokio::select! { () = restore => {}, _ = interrupt_link => {} }
}

#[tokio::test(start_paused = true)]
async fn repeated_restore_continues_the_reply_mailboxes_on_a_small_disk() {
    let pair = Pair::new();
    let (codename, _) = prepare_request(&pair).await;
    let device = User::new(&pair.simulation);
    device.get_profile().limit_file_size(5 << 20);
    let mut reports = Vec::new();
    for _ in 0..8 {
        device.restore_requests(&get_bob(), &codename).await.unwrap();
        reports.push(device.fetch(&FetchOptions::default()).await.unwrap());
    }
    assert_eq!((reports[0].freshness, reports[7].freshness), (Freshness::Stale, Freshness::Fresh));
    assert_eq!(Vec::from_iter(reports.iter().flat_map(list_notes)), ["answer"]);
}

#[tokio::test(start_paused = true)]
async fn deleted_request_leaves_no_copy_and_can_be_restored_again() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let id = pair.send_requests(1).await[0];
    let device = User::new(&pair.simulation);
    for _ in 0..2 {
        assert_eq!(device.restore_requests(&get_bob(), &codename).await.unwrap().request_ids, [id]);
        device.get_profile().delete(&id).unwrap();
        assert_eq!(count_scans(&device), 0);
    }
}

fn count_scans(user: &User) -> u32 {
    let connection = rusqlite::Connection::open(user.directory.path().join("profile.db"));
    let statement = "SELECT count(*) FROM entry WHERE kind = 'backup_scan'";
    connection.unwrap().query_row(statement, [], |row| row.get(0)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_no_secrets_of_a_closed_request() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let id = pair.send_requests(1).await[0];
    pair.ada.restore_requests(&get_bob(), &codename).await.unwrap();
    assert_eq!(count_scans(&pair.ada), 1);
    pair.advance_to(1, 5 * DAY_MS);
    pair.ada.fetch_fresh().await;
    assert_eq!(count_scans(&pair.ada), 0);
    assert_eq!(pair.ada.restore_requests(&get_bob(), &codename).await.unwrap().request_ids, [id]);
    assert_eq!(count_scans(&pair.ada), 0, "the scan holds the closed request's secrets");
}

#[tokio::test(start_paused = true)]
async fn killed_restore_keeps_no_secrets_of_a_closed_request_and_continues() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let id = pair.send_requests(1).await[0];
    for mailbox in 0..2 {
        pair.simulation.add_invalid_records(LogId { period: 0, mailbox }, RECORD_COUNT);
    }
    pair.advance_to(1, 5 * DAY_MS);
    pair.ada.fetch_fresh().await;
    pair.simulation.lock().bytes_per_s = Some(20_000);
    let (address, profile) = (get_bob(), pair.ada.get_profile());
    assert!(
        timeout(Duration::from_secs(45), pair.ada.restore_requests(&address, &codename))
            .await
            .is_err()
    );
    let scans = profile.read(|it| it.list::<crate::codename::BackupScan>()).unwrap();
    let [backup] = &scans[0].list_backups()[..] else { panic!("the scan has found no backup") };
    let secrets = borsh::to_vec(backup).unwrap().split_off(size_of::<(Digest, u32, u32)>());
    assert!(
        scans[0].get_note(&backup.id).is_empty() && secrets.iter().all(|byte| *byte == 0),
        "the scan holds the closed request's secrets"
    );
    pair.simulation.lock().clear_downlink();
    let report =
        timeout(Duration::from_secs(45), pair.ada.restore_requests(&address, &codename)).await;
    assert_eq!(report.expect("the search started again").unwrap().request_ids, [id]);
}

#[tokio::test(start_paused = true)]
async fn only_a_new_profile_adopts_a_codename() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let id = pair.send_requests(1).await[0];
    let [new, sender, deleter, writer] = [(); 4].map(|()| User::new(&pair.simulation));
    let _ = sender.send_saved(&get_ada(), "tip").await;
    deleter.get_profile().delete(&deleter.send_saved(&get_ada(), "tip").await.id.unwrap()).unwrap();
    writer.get_profile().save_draft(&create_draft("tip")).unwrap();
    // A restore that finds nothing leaves the profile new.
    new.restore_requests(&get_ada(), &codename).await.unwrap();
    new.fetch_fresh().await;
    for (user, is_new) in
        [(&new, true), (&sender, false), (&deleter, false), (&writer, false), (&pair.bob, false)]
    {
        let report = user.restore_requests(&get_bob(), &codename).await.unwrap();
        assert_eq!(report.request_ids, [id]);
        assert_eq!(user.get_profile().has_codename().unwrap(), is_new);
        assert_eq!(report.is_codename_adopted, is_new);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_without_a_quorum_ends_while_three_periods_are_retained() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let id = pair.send_requests(1).await[0];
    pair.advance_to(2, 60_000);
    pair.simulation.set_all(Behavior::NoQuorum);
    let (device, address) = (User::new(&pair.simulation), get_bob());
    let report = timeout(Duration::from_secs(13), device.restore_requests(&address, &codename));
    let report = report.await.unwrap().unwrap();
    assert_eq!((report.freshness, report.request_ids), (Freshness::Stale, vec![id]));
}

#[tokio::test(start_paused = true)]
async fn restore_brings_back_no_deleted_reply_whenever_its_request_was_deleted() {
    // Each step lists what one call deletes: 0 is the request, and 1 its reply.
    for steps in [&[&[0, 1][..]][..], &[&[0], &[1]], &[&[1], &[0]]] {
        let pair = Pair::new();
        let codename = pair.ada.get_codename().await.unwrap();
        let request_id = pair.send_requests(1).await[0];
        pair.send_reply(&request_id, "deleted").await;
        let restored_device = User::new(&pair.simulation);
        restored_device.restore_requests(&get_bob(), &codename).await.unwrap();
        for user in [&pair.ada, &restored_device] {
            let messages = user.fetch_fresh().await.messages;
            let ids = [request_id, messages.iter().find(|it| it.note == "deleted").unwrap().id];
            for step in steps {
                let step_ids = Vec::from_iter(step.iter().map(|index| ids[*index]));
                user.get_profile().delete_all(&step_ids).unwrap();
            }
        }
        pair.send_reply(&request_id, "later").await;
        for user in [&pair.ada, &restored_device] {
            user.restore_requests(&get_bob(), &codename).await.unwrap();
            assert_eq!(list_notes(&user.fetch_fresh().await), ["later"], "{steps:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restore_brings_back_no_reply_that_was_deleted_after_the_end_of_polling() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let request_id = pair.send_requests(1).await[0];
    pair.send_reply(&request_id, "deleted").await;
    pair.advance_to(1, 5 * DAY_MS);
    let messages = pair.ada.fetch_fresh().await.messages;
    assert_eq!(pair.ada.get_profile().list_mailboxes().unwrap(), [Mailbox::Own]);
    let reply = messages.iter().find(|it| it.note == "deleted").unwrap();
    pair.ada.get_profile().delete(&reply.id).unwrap();
    // The outbox entry would keep the request closed.
    pair.ada.get_profile().delete(&request_id).unwrap();
    for (user, expected) in [(&pair.ada, &[][..]), (&User::new(&pair.simulation), &["deleted"])] {
        user.restore_requests(&get_bob(), &codename).await.unwrap();
        assert_eq!(list_notes(&user.fetch_fresh().await), expected);
    }
}

/// Without the request's key, a deletion stores no tombstone, like that of an earlier release.
fn delete_without_tombstone(profile: &Profile, reply_id: &Digest, request_id: &Digest) {
    let request: OpenRequest = profile.read(|it| it.get(request_id)).unwrap().unwrap();
    profile.write(|it| it.delete::<OpenRequest>(request_id)).unwrap();
    profile.delete(reply_id).unwrap();
    profile.write(|it| it.put(&request)).unwrap();
}

/// Upgrades Ada's profile from format version 4, deletes `request_id`, and returns the notes that a
/// restore then brings.
async fn restore_after_upgrade(
    pair: &Pair,
    codename: &Codename,
    request_id: &Digest,
) -> Vec<String> {
    downgrade_profile(&pair.ada);
    let client = pair.ada.reopen();
    client.get_profile().delete(request_id).unwrap();
    client.restore_requests(&get_bob(), codename).await.unwrap();
    let report = client.fetch(&FetchOptions::default()).await.unwrap();
    report.messages.into_iter().map(|message| message.note).collect()
}

/// See journal/bugs/open/client/tombstone-5.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the deleted reply is in the inbox")]
async fn restore_brings_back_no_reply_that_an_earlier_release_deleted() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let request_id = pair.send_requests(1).await[0];
    pair.send_reply(&request_id, "deleted").await;
    let reply_id = pair.ada.fetch_fresh().await.messages[0].id;
    delete_without_tombstone(pair.ada.get_profile(), &reply_id, &request_id);
    let notes = restore_after_upgrade(&pair, &codename, &request_id).await;
    assert!(notes.is_empty(), "the deleted reply is in the inbox");
}

#[tokio::test(start_paused = true)]
async fn restore_brings_back_no_answered_reply_that_an_earlier_release_deleted() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let request_id = pair.send_requests(1).await[0];
    pair.send_reply(&request_id, "deleted").await;
    let reply_id = pair.ada.fetch_fresh().await.messages[0].id;
    let _ = pair.ada.reply(&reply_id, &create_note("follow-up")).await.unwrap();
    delete_without_tombstone(pair.ada.get_profile(), &reply_id, &request_id);
    pair.send_reply(&request_id, "later").await;
    assert_eq!(restore_after_upgrade(&pair, &codename, &request_id).await, ["later"]);
}

#[tokio::test(start_paused = true)]
async fn restore_brings_back_no_answered_reply_that_an_earlier_release_deleted_with_its_request() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let request_id = pair.send_requests(1).await[0];
    pair.send_reply(&request_id, "deleted").await;
    let reply_id = pair.ada.fetch_fresh().await.messages[0].id;
    let _ = pair.ada.reply(&reply_id, &create_note("follow-up")).await.unwrap();
    delete_without_tombstone(pair.ada.get_profile(), &reply_id, &request_id);
    pair.ada.get_profile().delete(&request_id).unwrap();
    pair.send_reply(&request_id, "later").await;
    pair.ada.restore_requests(&get_bob(), &codename).await.unwrap();
    assert_eq!(list_notes(&pair.ada.fetch_fresh().await), ["later"]);
}

/// A copy of an earlier release's profile that overlapped a fetch has the new cursor and the old inbox.
#[tokio::test(start_paused = true)]
async fn restore_finds_a_reply_that_an_earlier_release_skipped() {
    let pair = Pair::new();
    let codename = pair.ada.get_codename().await.unwrap();
    let request_id = pair.send_requests(1).await[0];
    pair.send_reply(&request_id, "skipped").await;
    let copy_directory = tempfile::tempdir().unwrap();
    let [path, copy_path] =
        [&pair.ada.directory, &copy_directory].map(|it| it.path().join("profile.db"));
    std::fs::copy(path, copy_path).unwrap();
    let copy = User::open(&pair.simulation, copy_directory);
    assert_eq!(list_notes(&copy.fetch_fresh().await), ["skipped"]);
    let subscription =
        copy.get_profile().read(|it| it.get::<Subscription>(&Mailbox::Reply(request_id)));
    pair.ada.get_profile().write(|it| it.put(&subscription.unwrap().unwrap())).unwrap();
    assert!(pair.ada.fetch_fresh().await.messages.is_empty());
    assert_eq!(restore_after_upgrade(&pair, &codename, &request_id).await, ["skipped"]);
}

#[tokio::test(start_paused = true)]
async fn repeated_restore_in_a_later_period_skips_no_reply() {
    let pair = Pair::new();
    pair.advance_to(0, 25 * DAY_MS);
    let codename = pair.ada.get_codename().await.unwrap();
    let request_id = pair.send_requests(1).await[0];
    let device = User::new(&pair.simulation);
    device.restore_requests(&get_bob(), &codename).await.unwrap();
    device.fetch_fresh().await;
    pair.advance_to(1, 5 * DAY_MS);
    pair.send_reply(&request_id, "answer").await;
    for mailbox in 0..2 {
        pair.simulation.add_invalid_records(LogId { period: 1, mailbox }, RECORD_COUNT);
    }
    pair.advance_to(2, 2 * DAY_MS);
    assert_eq!(
        device.restore_requests(&get_bob(), &codename).await.unwrap().request_ids,
        [request_id]
    );
    let mailboxes = device.get_profile().list_mailboxes().unwrap();
    let decoy = mailboxes.into_iter().find(|it| *it != Mailbox::Reply(request_id)).unwrap();
    device.fetch(&FetchOptions::default().with_mailbox(decoy)).await.unwrap();
    assert_eq!(list_notes(&device.fetch_fresh().await), ["answer"]);
}
