//! Replies, named requests and notices.

use qcf_protocol::LogId;

use super::{
    note_parts::create_long_text,
    simulation::Simulation,
    user::{DAY_MS, User, create_note, get_ada, get_bob, list_notes},
};
use crate::{
    Address, Credential, Error, FetchOptions, InputError, Mailbox, MessageKind, SendReport,
};

#[track_caller]
fn expect_input_error(result: Result<SendReport, Error>) -> InputError {
    let Err(Error::Input(error)) = result else { panic!("{result:?}") };
    error
}

#[tokio::test(start_paused = true)]
async fn anonymous_source_reads_the_reply_and_shares_its_session_key() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let request_id = source.send_saved(&get_ada(), "hello").await.id.unwrap();
    reporter.fetch_fresh().await;
    let reply = reporter.reply(&request_id, &create_note("who is this?")).await.unwrap();

    let report = source.fetch_fresh().await;
    assert_eq!(
        (report.mailbox, list_notes(&report)),
        (Mailbox::Reply(request_id), vec!["who is this?"])
    );
    assert_eq!(
        report.messages[0].kind,
        MessageKind::Reply { request_id, session_key: reply.session_key.unwrap() }
    );
}

#[tokio::test(start_paused = true)]
async fn named_request_proves_its_sender_and_is_answered_in_its_own_mailbox() {
    let simulation = Simulation::new(4);
    let (ada, bob) =
        (User::register(&simulation, &get_ada()), User::register(&simulation, &get_bob()));
    let request_id =
        bob.send_named(&get_ada(), &create_note("it is me")).await.unwrap().id.unwrap();
    assert_eq!(
        ada.fetch_fresh().await.messages[0].kind,
        MessageKind::Request { sender: Some(get_bob()) }
    );
    let reply = ada.reply(&request_id, &create_note("hello Bob")).await.unwrap();
    assert_eq!(reply.log, Some(simulation.get_log(&get_bob())));

    assert_eq!(bob.get_profile().list_mailboxes().unwrap(), [Mailbox::Own]);
    let report =
        bob.fetch(&FetchOptions::default().with_mailbox(Mailbox::Reply(request_id))).await.unwrap();
    assert_eq!(
        report.messages[0].kind,
        MessageKind::Reply { request_id, session_key: reply.session_key.unwrap() }
    );
}

#[tokio::test(start_paused = true)]
async fn named_request_that_cannot_verify_is_not_sent() {
    let simulation = Simulation::new(4);
    let (bob, note) = (User::register(&simulation, &get_bob()), create_note("hi"));
    assert_eq!(
        expect_input_error(User::new(&simulation).send_named(&get_ada(), &note).await),
        InputError::NotRegistered
    );
    let error =
        expect_input_error(bob.send_named(&get_ada(), &create_note(&create_long_text(200))).await);
    assert!(matches!(error, InputError::SeveralRecordsUnconfirmed(_)));
    assert!(simulation.take_calls().is_empty());
    simulation.advance_time(200 * DAY_MS);
    assert_eq!(
        expect_input_error(bob.send_named(&get_ada(), &note).await),
        InputError::RegistrationExpired
    );
}

#[tokio::test(start_paused = true)]
async fn forged_name_and_forged_notice_are_never_listed() {
    let simulation = Simulation::new(4);
    let (reporter, forger) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let credential = simulation.issue_credential(&Address::parse("eve@evil.example").unwrap());
    simulation.post_notice(&get_ada(), &credential);
    forger.store_credential(&Credential { address: get_bob(), ..credential });
    let _ = forger.send_named(&get_ada(), &create_note("trust me")).await.unwrap();
    let report = reporter.fetch_fresh().await;
    assert_eq!((report.logs[0].positions.end, report.messages.len()), (2, 0));
}

#[tokio::test(start_paused = true)]
async fn only_the_notice_of_another_device_is_a_warning() {
    let simulation = Simulation::new(4);
    let reporter = User::new(&simulation);
    for is_own_device in [true, false, true] {
        let credential = simulation.issue_credential(&get_ada());
        simulation.post_notice(&get_ada(), &credential);
        if is_own_device {
            reporter.store_credential(&credential);
        }
    }
    let messages = reporter.fetch_fresh().await.messages;
    assert_eq!(
        messages.iter().map(|message| message.is_foreign_registration()).collect::<Vec<_>>(),
        [false, true, false]
    );
    let result = reporter.reply(&messages[0].id, &create_note("")).await;
    assert_eq!(expect_input_error(result), InputError::NotARequest);
}

#[tokio::test(start_paused = true)]
async fn polling_starts_at_a_day_boundary_and_lasts_a_fixed_time() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let add_cover = |count| {
        (0..2).for_each(|mailbox| simulation.add_cover(LogId { period: 0, mailbox }, count))
    };
    add_cover(330);
    simulation.advance_time(2 * DAY_MS);
    add_cover(100);
    simulation.advance_time(DAY_MS / 24);
    let request_id = source.send_saved(&get_ada(), "hello").await.id.unwrap();
    reporter.fetch_fresh().await;
    let _ = reporter.reply(&request_id, &create_note("answer")).await.unwrap();
    let report = source.fetch_fresh().await;
    assert_eq!((report.logs[0].positions.start, list_notes(&report)), (320, vec!["answer"]));

    simulation.advance_time(29 * DAY_MS);
    source.fetch_fresh().await;
    assert_eq!(source.get_profile().list_mailboxes().unwrap().len(), 1);
    simulation.advance_time(2 * DAY_MS);
    simulation.take_calls();
    assert_eq!(
        expect_input_error(reporter.reply(&request_id, &create_note("late")).await),
        InputError::ReplyTooLate
    );
    assert!(!simulation.take_calls().iter().any(|call| call.is_upload()));
    source.fetch_fresh().await;
    assert!(source.get_profile().list_mailboxes().unwrap().is_empty());
    let open_requests =
        source.get_profile().read(|transaction| transaction.list::<crate::profile::OpenRequest>());
    assert!(open_requests.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn reply_before_midnight_is_read_although_its_request_expires_after_midnight() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let midnight_ms = simulation.lock().ledger.time_ms.next_multiple_of(DAY_MS);
    simulation.lock().ledger.time_ms = midnight_ms - 50 * 60_000;
    let request_id = source.send_saved(&get_ada(), "hello").await.id.unwrap();
    reporter.fetch_fresh().await;
    let reply = reporter.reply(&request_id, &create_note("answer")).await.unwrap();
    // They expire before midnight, as those of an earlier slot do that its exit releases late.
    simulation.add_cover(reply.log.unwrap(), 100);
    assert_eq!(list_notes(&source.fetch_fresh().await), ["answer"]);
}

/// journal/bugs/open/client/replywindow-1.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "ReplyTooLate")]
async fn request_that_an_outage_delays_by_a_month_can_be_answered() {
    let simulation = Simulation::new(4);
    let reporter = User::register(&simulation, &get_ada());
    let request =
        simulation.create_record(|it| it.create_request(&get_ada(), &create_note("tip")).0);
    simulation.advance_time(32 * DAY_MS);
    simulation.lock().ledger.logs.entry(request.log).or_default().push(request.record);
    let id = reporter.fetch_fresh().await.messages[0].id;
    let _ = reporter.reply(&id, &create_note("answer")).await.unwrap();
}
