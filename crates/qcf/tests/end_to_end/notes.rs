//! Notes that need compression or several records, in the command line and the page.

use qcf_crypto::hash::hash_labeled;
use serde_json::json;

use crate::{harness::TestCluster, ui::TestUi};

const ADDRESS: &str = "ada@news.example";

/// Returns hexadecimal digits, of which one record holds about 460. Each is a prefix of a longer one.
pub fn create_text(length: usize) -> String {
    let digits: String =
        (0..length).map(|index| hash_labeled("note", &index).to_string()).collect();
    digits[..length].to_owned()
}

#[test]
fn command_asks_before_several_records_and_keeps_a_note_that_is_too_long() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    let short_note = "Документы у меня, и я могу их передать.\r\n".repeat(7) + "📎";
    assert_eq!(source.send(ADDRESS, &short_note)["record_count"], 1);

    let long_note = create_text(1500) + " ошибка";
    let refusal = source.run(&["send", ADDRESS, "--note", &long_note]);
    refusal.expect_error(2, "takes 4 records");
    refusal.expect_error(2, "kept as a draft");
    let draft = source.run(&["outbox"]).expect_json(0)["drafts"][0].take();
    let sent =
        source.run(&["send", "--draft", draft["id"].as_str().unwrap(), "--yes"]).expect_json(0);
    assert_eq!((&sent["outcome"], &sent["record_count"]), (&json!("saved"), &json!(4)));
    assert_eq!(reporter.fetch_notes(), [short_note, long_note]);
    let found = reporter.run(&["inbox", "--search", "ошибка"]).expect_json(0);
    assert_eq!(found["messages"][0]["id"], sent["id"]);

    let oversized_note = create_text(3000);
    let refusal = source.run(&["send", ADDRESS, "--note", &oversized_note, "--yes"]);
    refusal.expect_error(2, "it has 3000 characters, so cut about 1");
    assert_eq!(source.run(&["outbox"]).expect_json(0)["drafts"][0]["note"], oversized_note);
}

#[test]
fn page_sends_several_records_only_after_a_confirmation() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    let (ui, note) = (TestUi::launch(&source), create_text(700));
    let form = format!("draft_id={}&address={ADDRESS}&note={note}", "1".repeat(64));
    let page = ui.submit_draft(&form);
    page.expect(200, "700 characters, in 2 records");
    let warning = page.find_between("name=\"confirmed_warning\" value=\"", "\"");
    assert!(warning.contains("watches your connection"), "{warning}");
    assert_eq!(source.run(&["outbox"]).expect_json(0)["entries"], json!([]));
    ui.submit_draft(&format!("{form}&confirmed_warning={warning}"));
    crate::harness::wait_until("the note arrives", || reporter.fetch_notes() == [note.as_str()]);
}
