//! Read marks, filters and deadlines, and what a locked profile shows.

use super::{
    simulation::Simulation,
    user::{DAY_MS, User, create_note, get_ada},
};
use crate::{Client, Error, InboxFilter, InputError, Outcome, Profile, ProfileSecret};

#[tokio::test(start_paused = true)]
async fn filters_follow_marks_and_replies_and_unread_requests_warn_before_their_deadline() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let mut ids = Vec::new();
    for note in ["The Zürich files", "More files", "Other"] {
        ids.push(source.send_saved(&get_ada(), note).await.id.unwrap());
    }
    let deadline_ms = reporter.fetch_fresh().await.messages[0].reply_deadline_ms;
    let profile = reporter.get_profile();
    let _ = reporter.reply(&ids[1], &create_note("answer")).await.unwrap();
    simulation.take_calls();
    profile.mark_messages(&[ids[0], ids[2]], true).unwrap();
    profile.mark_messages(&ids[..1], false).unwrap();
    for (search_text, is_read, is_unanswered, expected_ids) in [
        ("FILES zurich", None, false, vec![ids[0]]),
        ("files", None, false, vec![ids[1], ids[0]]),
        (&ids[2].to_string()[..8], None, false, vec![ids[2]]),
        ("", Some(false), false, vec![ids[0]]),
        ("", Some(true), true, vec![ids[2]]),
    ] {
        let filter = InboxFilter { search_text: search_text.to_owned(), is_read, is_unanswered };
        assert_eq!(profile.select_message_ids(&filter).unwrap(), expected_ids, "{search_text:?}");
        let (page, total_count) = profile.search_messages(&filter, 1, 1).unwrap();
        assert_eq!(
            (page.first().map(|it| &it.id), total_count as usize),
            (expected_ids.get(1), expected_ids.len())
        );
    }
    assert!(simulation.take_calls().is_empty());

    for (day_count, expected_deadline_ms) in [(20, None), (5, deadline_ms)] {
        simulation.advance_time(day_count * DAY_MS);
        reporter.fetch_fresh().await;
        let summary = profile.get_inbox_summary().unwrap();
        assert_eq!((summary.unread_count, summary.first_deadline_ms), (1, expected_deadline_ms));
    }
    simulation.lock().ledger.time_ms = deadline_ms.unwrap();
    let report = reporter.reply(&ids[2], &create_note("in time")).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Saved(_)));
    simulation.advance_time(DAY_MS / 12);
    let result = reporter.reply(&ids[2], &create_note("late")).await;
    assert!(matches!(result, Err(Error::Input(InputError::ReplyTooLate))));
    profile.delete_all(&ids[1..]).unwrap();
    assert_eq!(profile.get_inbox_summary().unwrap().unread_count, 1);
}

#[tokio::test(start_paused = true)]
async fn locked_profile_has_the_same_rows_and_size_after_20_sends_as_without_any() {
    let simulation = Simulation::new(4);
    let mut observations = Vec::new();
    for send_count in [0, 20] {
        let directory = tempfile::tempdir().unwrap();
        let profile =
            Profile::open_with_secret(&directory, Some(ProfileSecret::Key(&[1; 32]))).unwrap();
        let client = Client::new(simulation.create_core(), profile).unwrap();
        for _ in 0..send_count {
            let _ = client.send(&get_ada(), &create_note(&"x".repeat(256))).await.unwrap();
        }
        assert_eq!(client.get_profile().count_outbox_entries().unwrap(), send_count);
        let path = directory.path().join("profile.db");
        let query = "SELECT group_concat(id || kind || length(value)) FROM entry";
        let connection = rusqlite::Connection::open(&path).unwrap();
        let rows: String = connection.query_row(query, [], |row| row.get(0)).unwrap();
        observations.push((rows, path.metadata().unwrap().len()));
    }
    assert_eq!(observations[0], observations[1]);
}
