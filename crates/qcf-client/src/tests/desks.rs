//! Listings of desks within a period, as the listed address and its senders see them.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{
    LogId, MailboxQuery, Submission,
    constants::MAX_NOTE_SIZE,
    note::{EncodedNote, MAX_PART_COUNT},
};

use super::{
    note_parts::create_long_text,
    simulation::{Behavior, Simulation},
    user::{DAY_MS, PERIOD_MS, User, create_note, get_ada, get_bob, list_notes},
};
use crate::{Digest, FetchOptions, FetchReport, Freshness, Mailbox, WarningCause, WatchEvent};

const HOUR_MS: u64 = 3600 * 1000;
const DESK_MAILBOX: u32 = 2;

/// Returns a simulation with slots of the default length, on the second day of period 1.
fn create_simulation() -> Arc<Simulation> {
    let simulation = Simulation::with_slots(4, 1200);
    set_time(&simulation, PERIOD_MS + DAY_MS);
    simulation
}

fn set_time(simulation: &Simulation, elapsed_ms: u64) {
    let ledger = &mut simulation.lock().ledger;
    ledger.time_ms = ledger.network.get_schedule().start_ms + elapsed_ms;
}

/// Lists or removes Ada, under the rules of a change.
fn set_listed(simulation: &Simulation, is_listed: bool) {
    let ledger = &mut simulation.lock().ledger;
    let mut parameters = ledger.network.get_config().parameters.clone();
    parameters.layouts[0].desks = is_listed.then(get_ada).into_iter().collect();
    ledger.change_parameters(parameters).unwrap();
    ledger.time_ms += 1;
}

fn create_request(simulation: &Simulation, note: &str) -> Submission {
    simulation.create_record(|builder| builder.create_request(&get_ada(), &create_note(note)).0)
}

/// Returns the log that took the request.
fn save_request(simulation: &Simulation, note: &str) -> LogId {
    let submission = create_request(simulation, note);
    simulation.save_record(&submission);
    submission.log
}

fn list_sorted_notes(report: &FetchReport) -> Vec<&str> {
    let mut notes = list_notes(report);
    notes.sort_unstable();
    notes
}

fn list_read_mailboxes(report: &FetchReport) -> Vec<Mailbox> {
    report.reads.iter().map(|read| read.mailbox).collect()
}

async fn fetch_completely(user: &User) -> FetchReport {
    let report = user.fetch_fresh().await;
    assert!(report.completeness.is_complete(), "{:?}", report.completeness);
    report
}

#[tokio::test(start_paused = true)]
async fn every_device_gets_each_request_around_a_listing_once() {
    // The last two times have open slots of the next period.
    for lead_ms in [20 * DAY_MS, HOUR_MS, 1000] {
        for fetch_delay_ms in [0, 3 * HOUR_MS, 25 * DAY_MS] {
            let simulation = create_simulation();
            let [online, offline] = [(); 2].map(|()| User::register(&simulation, &get_ada()));
            fetch_completely(&offline).await;
            set_time(&simulation, 2 * PERIOD_MS - lead_ms);
            save_request(&simulation, "1 before");
            assert_eq!(list_notes(&fetch_completely(&online).await), ["1 before"]);
            let accepted = create_request(&simulation, "2 accepted before");
            set_listed(&simulation, true);
            assert_eq!(save_request(&simulation, "3 after").mailbox, DESK_MAILBOX);
            assert_eq!(list_notes(&fetch_completely(&online).await), ["3 after"]);
            simulation.save_record(&accepted);
            simulation.advance_time(fetch_delay_ms);
            assert_eq!(save_request(&simulation, "4 later").mailbox, DESK_MAILBOX);

            let expected = ["1 before", "2 accepted before", "3 after", "4 later"];
            let report = fetch_completely(&online).await;
            assert_eq!(list_sorted_notes(&report), [expected[1], expected[3]]);
            for device in [offline, User::register(&simulation, &get_ada())] {
                assert_eq!(list_sorted_notes(&fetch_completely(&device).await), expected);
                assert!(fetch_completely(&device).await.messages.is_empty());
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_read_of_the_desk_mailbox_skips_what_preceded_the_listing() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    let log = LogId { period: 1, mailbox: DESK_MAILBOX };
    simulation.add_invalid_records(log, 3200);
    simulation.advance_time(3 * HOUR_MS);
    set_listed(&simulation, true);
    save_request(&simulation, "tip");
    let report = fetch_completely(&ada).await;
    assert_eq!(list_notes(&report), ["tip"]);
    assert_eq!(report.logs.iter().find(|it| it.log == log).unwrap().positions, 3168..3201);
}

#[tokio::test(start_paused = true)]
async fn a_desk_reads_one_mailbox_once_the_period_of_its_listing_has_closed() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    set_listed(&simulation, true);
    assert_eq!(list_read_mailboxes(&ada.fetch_fresh().await), [Mailbox::Own, Mailbox::Desk(1)]);
    set_time(&simulation, 2 * PERIOD_MS + 2 * HOUR_MS);
    save_request(&simulation, "tip");
    assert_eq!(list_notes(&fetch_completely(&ada).await), ["tip"]);
    for elapsed_ms in [2 * PERIOD_MS + DAY_MS, 3 * PERIOD_MS + DAY_MS] {
        set_time(&simulation, elapsed_ms);
        assert_eq!(list_read_mailboxes(&fetch_completely(&ada).await), [Mailbox::Own]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_profile_that_lacks_the_desk_mailbox_is_not_complete_and_a_sync_or_watch_reads_it() {
    for is_watch in [false, true] {
        let simulation = create_simulation();
        let ada = User::register(&simulation, &get_ada());
        fetch_completely(&ada).await;
        set_listed(&simulation, true);
        save_request(&simulation, "tip");
        let report = ada.fetch(&FetchOptions::default().with_mailbox(Mailbox::Own)).await.unwrap();
        assert!(report.messages.is_empty() && !report.completeness.is_complete());
        simulation.set_all(Behavior::NoQuorum);
        let report = ada.sync(&FetchOptions::default()).await.unwrap();
        assert!(report.freshness == Freshness::Stale && !report.completeness.is_complete());
        simulation.set_all(Behavior::Honest);
        if is_watch {
            let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
            let on_event = |event| {
                if matches!(event, WatchEvent::Fetched(it) if it.completeness.is_complete()) {
                    let _ = sender.send(());
                }
            };
            tokio::select! {
                result = ada.watch(Duration::from_secs(5), on_event) => panic!("{result:?}"),
                _ = receiver.recv() => {}
            }
        } else {
            let report = ada.sync(&FetchOptions::default()).await.unwrap();
            assert!(report.freshness == Freshness::Fresh && report.completeness.is_complete());
        }
        let inbox = ada.get_profile().list_messages().unwrap();
        assert_eq!(Vec::from_iter(inbox.iter().map(|it| it.note.as_str())), ["tip"]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_sync_that_learns_of_a_listing_reads_the_desk_mailbox() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    fetch_completely(&ada).await;
    set_listed(&simulation, true);
    save_request(&simulation, "tip");
    let report = ada.sync(&FetchOptions::default()).await.unwrap();
    assert_eq!((report.freshness, list_notes(&report)), (Freshness::Fresh, vec!["tip"]));
}

#[tokio::test(start_paused = true)]
async fn a_withdrawn_listing_is_read_until_its_last_slot_has_expired_and_may_return() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    set_listed(&simulation, true);
    // The last slot that a sender of this epoch can take.
    simulation.advance_time(80 * 60_000);
    let accepted = create_request(&simulation, "accepted while listed");
    simulation.lock().ledger.time_ms -= 80 * 60_000;
    set_listed(&simulation, false);
    assert_ne!(save_request(&simulation, "not listed").mailbox, DESK_MAILBOX);
    simulation.lock().ledger.time_ms = u64::from(accepted.record.get_expiry_s()) * 1000 - 1000;
    assert_eq!(list_notes(&fetch_completely(&ada).await), ["not listed"]);
    simulation.save_record(&accepted);
    simulation.advance_time(60_000);
    let report = fetch_completely(&ada).await;
    assert_eq!(list_notes(&report), ["accepted while listed"]);
    assert_eq!(list_read_mailboxes(&fetch_completely(&ada).await), [Mailbox::Own]);

    ada.get_profile().delete_existing_messages(&[report.messages[0].id]).unwrap();
    set_listed(&simulation, true);
    save_request(&simulation, "listed again");
    assert_eq!(list_notes(&fetch_completely(&ada).await), ["listed again"]);

    set_listed(&simulation, false);
    for elapsed_ms in [PERIOD_MS + 2 * DAY_MS, 2 * PERIOD_MS + DAY_MS, 3 * PERIOD_MS + DAY_MS] {
        set_time(&simulation, elapsed_ms);
        assert!(fetch_completely(&ada).await.messages.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_desk_of_a_whole_period_leaves_the_desk_mailbox_with_the_next() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    fetch_completely(&ada).await;
    set_listed(&simulation, true);
    set_time(&simulation, 2 * PERIOD_MS + DAY_MS);
    fetch_completely(&ada).await;
    set_listed(&simulation, false);
    assert_eq!(save_request(&simulation, "1").mailbox, DESK_MAILBOX);
    set_time(&simulation, 3 * PERIOD_MS);
    assert_ne!(save_request(&simulation, "2").mailbox, DESK_MAILBOX);
    let report = fetch_completely(&ada).await;
    assert_eq!(list_notes(&report), ["1", "2"]);
    assert_eq!(list_read_mailboxes(&report), [Mailbox::Own]);
}

#[tokio::test(start_paused = true)]
async fn the_deletion_of_an_unread_desk_mailbox_is_a_warning() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    fetch_completely(&ada).await;
    set_listed(&simulation, true);
    save_request(&simulation, "lost");
    let read_own_mailbox = FetchOptions::default().with_mailbox(Mailbox::Own);
    for elapsed_ms in [2 * PERIOD_MS + DAY_MS, 3 * PERIOD_MS + DAY_MS] {
        set_time(&simulation, elapsed_ms);
        ada.fetch(&read_own_mailbox).await.unwrap();
    }
    let report = ada.fetch_fresh().await;
    let [warning] = &report.completeness.warnings[..] else { panic!("{report:?}") };
    assert_eq!((warning.cause, &warning.periods), (WarningCause::Deleted, &(1..2)));
}

#[tokio::test(start_paused = true)]
async fn replies_and_notices_reach_a_new_desk() {
    let simulation = create_simulation();
    let [ada, bob] = [get_ada(), get_bob()].map(|it| User::register(&simulation, &it));
    let id = ada.send_named(&get_bob(), &create_note("named")).await.unwrap().id.unwrap();
    bob.fetch_fresh().await;
    set_listed(&simulation, true);
    let _ = bob.reply(&id, &create_note("reply")).await.unwrap();
    simulation.post_notice(&get_ada(), &simulation.issue_credential(&get_ada()));
    let report = ada.fetch(&FetchOptions::default().with_mailbox(Mailbox::Own)).await.unwrap();
    assert_eq!(list_notes(&report), ["reply", ""]);
    assert!(report.messages[1].is_foreign_registration());
}

#[tokio::test(start_paused = true)]
async fn a_follow_up_is_recognized_across_a_listing_and_its_withdrawal() {
    for is_listed_first in [false, true] {
        let simulation = create_simulation();
        let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
        set_listed(&simulation, is_listed_first);
        // The request gets a higher position than the follow-up.
        simulation.add_invalid_records(create_request(&simulation, "").log, 10);
        let id = source.send_saved(&get_ada(), "1 tip").await.id.unwrap();
        ada.fetch_fresh().await;
        let _ = ada.reply(&id, &create_note("who?")).await.unwrap();
        let reply_id = source.fetch_fresh().await.messages[0].id;
        set_listed(&simulation, !is_listed_first);
        let _ = source.reply(&reply_id, &create_note("2 an insider")).await.unwrap();
        for device in [ada, User::register(&simulation, &get_ada())] {
            fetch_completely(&device).await;
            let mut inbox = device.get_profile().list_messages().unwrap();
            inbox.sort_by(|left, right| left.note.cmp(&right.note));
            assert_eq!(Vec::from_iter(inbox.iter().map(|it| it.is_follow_up)), [false, true]);
            assert_ne!(inbox[0].log, inbox[1].log);
        }
    }
}

/// Returns the id of a request in Ada's own mailbox, whose follow-up is in the desk mailbox.
/// `record_count` other records precede the request.
async fn create_thread_across_listing(record_count: usize) -> (Arc<Simulation>, Digest) {
    let simulation = create_simulation();
    simulation.add_invalid_records(simulation.get_log(&get_ada()), record_count);
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
    ada.fetch_fresh().await;
    let _ = ada.reply(&id, &create_note("who?")).await.unwrap();
    let reply_id = source.fetch_fresh().await.messages[0].id;
    set_listed(&simulation, true);
    let _ = source.reply(&reply_id, &create_note("an insider")).await.unwrap();
    (simulation, id)
}

/// Returns a device of Ada that knows her listing.
fn register_device(simulation: &Arc<Simulation>) -> User {
    let (device, credential) = (User::new(simulation), simulation.issue_credential(&get_ada()));
    let network = simulation.lock().ledger.network.clone();
    device.get_profile().store_credential(&network, &credential).unwrap();
    device
}

/// journal/bugs/fixed/client/desk-107.md
#[tokio::test(start_paused = true)]
async fn a_listener_gets_a_follow_up_as_one_whichever_mailbox_arrives_first() {
    let (simulation, id) = create_thread_across_listing(2000).await;
    simulation.lock().bytes_per_s = Some(100_000);
    for _ in 0..8 {
        let (sender, receiver) = std::sync::mpsc::channel();
        let options = FetchOptions::default().with_message_listener(move |messages| {
            messages.iter().for_each(|it| sender.send((it.id, it.is_follow_up)).unwrap())
        });
        register_device(&simulation).fetch(&options).await.unwrap();
        let flags = Vec::from_iter(receiver.try_iter().filter(|it| it.0 != id).map(|it| it.1));
        assert_eq!(flags, [true]);
    }
}

/// journal/bugs/fixed/client/desk-107.md, journal/bugs/fixed/client/reclient-401.md
#[tokio::test(start_paused = true)]
async fn a_watch_lists_a_follow_up_whose_request_is_in_neither_mailbox_as_a_new_request() {
    // At the second time the period has ended, and has not closed.
    for elapsed_ms in [PERIOD_MS + 2 * DAY_MS, 2 * PERIOD_MS + 60_000] {
        let (simulation, id) = create_thread_across_listing(0).await;
        let device = register_device(&simulation);
        device.fetch(&FetchOptions::default().with_mailbox(Mailbox::Own)).await.unwrap();
        device.get_profile().delete(&id).unwrap();
        set_time(&simulation, elapsed_ms);
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let watch = device.watch(Duration::from_secs(60), |event| {
            let WatchEvent::Messages(messages) = event else { return };
            messages.into_iter().for_each(|it| sender.send((it.note, it.is_follow_up)).unwrap());
        });
        let message = tokio::select! {
            Err(error) = watch => panic!("{error}"),
            message = tokio::time::timeout(Duration::from_secs(1800), receiver.recv()) => message,
        };
        assert_eq!(message, Ok(Some(("an insider".to_owned(), false))), "{elapsed_ms}");
    }
}

/// journal/bugs/fixed/client/desk-107.md
#[tokio::test(start_paused = true)]
async fn a_watch_lists_a_follow_up_as_one_whichever_mailbox_it_polls_first() {
    let (simulation, id) = create_thread_across_listing(0).await;
    for _ in 0..32 {
        let device = register_device(&simulation);
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let watch = device.watch(Duration::from_secs(60), |event| {
            let WatchEvent::Messages(messages) = event else { return };
            for message in messages.iter().filter(|it| it.id != id) {
                sender.send(message.is_follow_up).unwrap();
            }
        });
        let is_follow_up = tokio::select! {
            Err(error) = watch => panic!("{error}"),
            is_follow_up = receiver.recv() => is_follow_up.unwrap(),
        };
        assert!(is_follow_up, "the watch listed a follow-up as a new request");
    }
}

/// journal/bugs/fixed/client/desk-108.md
#[tokio::test(start_paused = true)]
async fn a_follow_up_in_the_last_hour_follows_its_request_across_a_withdrawal() {
    let simulation = Simulation::with_slots(4, 60);
    set_time(&simulation, 2 * PERIOD_MS - HOUR_MS / 2);
    let (ada, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    set_listed(&simulation, true);
    let id = source.send_saved(&get_ada(), "tip").await.id.unwrap();
    let thread_id = ada.fetch_fresh().await.messages[0].thread_id.unwrap();
    let _ = ada.reply(&id, &create_note("who?")).await.unwrap();
    let reply_id = source.fetch_fresh().await.messages[0].id;
    set_listed(&simulation, false);
    let _ = source.reply(&reply_id, &create_note("an insider")).await.unwrap();
    for device in [ada, User::register(&simulation, &get_ada())] {
        fetch_completely(&device).await;
        let thread = device.get_profile().list_thread(&thread_id).unwrap();
        let [crate::ThreadEntry::Received(first), .., crate::ThreadEntry::Received(last)] =
            &thread[..]
        else {
            panic!("{thread:?}");
        };
        assert_eq!((first.id, last.is_follow_up), (id, true));
        assert!(first.time_ms == last.time_ms && first.log > last.log);
    }
}

#[tokio::test(start_paused = true)]
async fn a_note_whose_parts_lie_in_both_mailboxes_of_a_new_desk_arrives_whole() {
    let simulation = create_simulation();
    let ada = User::register(&simulation, &get_ada());
    fetch_completely(&ada).await;
    set_listed(&simulation, true);
    let (text, mut links) = (create_long_text(450), Vec::new());
    let note = EncodedNote::new(&text, MAX_NOTE_SIZE, MAX_PART_COUNT).unwrap();
    for lead_ms in [30 * 60_000, 10 * 60_000] {
        set_time(&simulation, 2 * PERIOD_MS - lead_ms);
        let field = note.encode_part(&links);
        let (part, key) = simulation.create_record(|it| it.create_request(&get_ada(), &field));
        links.push(key.get_capability().derive_part_link(&part.record));
        simulation.save_record(&part);
    }
    simulation.advance_time(DAY_MS);
    let report = ada.fetch(&FetchOptions::default().with_mailbox(Mailbox::Own)).await.unwrap();
    assert!(report.messages.is_empty());
    assert_eq!(list_notes(&fetch_completely(&ada).await), [text]);
}

#[test]
fn a_listing_changes_the_query_of_no_other_address() {
    let simulation = create_simulation();
    let create_query = |address| {
        let network = &simulation.lock().ledger.network;
        MailboxQuery::new(network, &network.select_mailbox(&address))
    };
    let query = create_query(get_bob());
    set_listed(&simulation, true);
    assert_eq!(create_query(get_bob()), query);
    // A later epoch no longer shows the hashed mailbox of the desk.
    set_time(&simulation, 3 * PERIOD_MS + DAY_MS);
    set_listed(&simulation, true);
    assert_eq!(create_query(get_bob()), query);
    assert_eq!(create_query(get_ada()).0, [LogId { period: 0, mailbox: DESK_MAILBOX }]);
}
