//! The arrival of notes that have several records.

use qcf_protocol::{
    Submission,
    constants::MAX_NOTE_SIZE,
    note::{EncodedNote, MAX_PART_COUNT, NoteField, PartLink},
};
use rand::{
    SeedableRng,
    distr::{Alphanumeric, SampleString},
    rngs::StdRng,
};

use super::{
    pair::Pair,
    user::{PERIOD_MS, User, create_note, get_bob, list_notes},
};
use crate::{Digest, Error, InputError, RecordBuilder};

const HOUR_MS: u64 = 3600 * 1000;

/// Returns a text that compresses badly: 1,000 characters take four records.
pub fn create_long_text(length: usize) -> String {
    Alphanumeric.sample_string(&mut StdRng::seed_from_u64(length as u64), length)
}

/// A note whose parts the test seals and appends one by one.
struct PartWriter {
    note: EncodedNote,
    links: Vec<PartLink>,
}

impl PartWriter {
    fn new(text: &str) -> Self {
        let note = EncodedNote::new(text, MAX_NOTE_SIZE, MAX_PART_COUNT).unwrap();
        Self { note, links: Vec::new() }
    }

    /// Seals the next part for the current slot, as a request to Bob.
    fn seal_request(&mut self, pair: &Pair) -> Submission {
        let (submission, key) =
            self.call_with_builder(pair, |it, field| it.create_request(&get_bob(), field));
        self.links.push(key.get_capability().derive_part_link(&submission.record));
        submission
    }

    /// Seals the next part for the current slot, as Bob's reply to `request_id`.
    fn seal_reply(&mut self, pair: &Pair, request_id: &Digest) -> Submission {
        let entry = pair.bob.get_profile().read(|it| it.get_inbox_entry(request_id)).unwrap();
        let capability = entry.unwrap().capability.unwrap();
        let (submission, key) = self.call_with_builder(pair, |it, field| {
            it.create_reply(&capability, None, field).unwrap()
        });
        self.links.push(key.derive_part_link(&submission.record));
        submission
    }

    fn call_with_builder<T>(
        &self,
        pair: &Pair,
        seal: impl Fn(RecordBuilder, &NoteField) -> T,
    ) -> T {
        pair.simulation.create_record(|builder| seal(builder, &self.note.encode_part(&self.links)))
    }
}

fn append_record(pair: &Pair, submission: &Submission) {
    pair.simulation.lock().ledger.logs.entry(submission.log).or_default().push(submission.record);
}

fn seal_four_parts(pair: &Pair, text: &str) -> [Submission; 4] {
    let mut writer = PartWriter::new(text);
    assert_eq!(writer.note.get_part_count(), 4);
    [(); 4].map(|()| writer.seal_request(pair))
}

fn count_part_rows(user: &User) -> usize {
    user.get_profile().read(|it| it.list_indexes("note_part")).unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn note_appears_once_and_whole_in_any_order_with_a_new_process_for_each_part() {
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [1, 3, 0, 2]] {
        let (pair, text) = (Pair::new(), create_long_text(1000));
        let parts = seal_four_parts(&pair, &text);
        let mut messages = Vec::new();
        for index in order {
            assert_eq!(pair.bob.get_profile().count_messages().unwrap(), 0);
            append_record(&pair, &parts[index]);
            messages = pair.bob.reopen().fetch(&Default::default()).await.unwrap().messages;
        }
        let [message] = &messages[..] else { panic!("{messages:?}") };
        assert_eq!((message.id, &message.note), (parts[3].compute_id(), &text));

        parts.iter().for_each(|part| append_record(&pair, part));
        assert_eq!(pair.bob.fetch_fresh().await.messages, []);
        pair.simulation.advance_time(6 * HOUR_MS);
        assert_eq!(pair.bob.fetch_fresh().await.messages, []);
        assert_eq!(count_part_rows(&pair.bob), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn note_spans_the_end_of_a_period() {
    let (pair, text) = (Pair::new(), create_long_text(500));
    let mut writer = PartWriter::new(&text);
    pair.advance_to(0, PERIOD_MS - 60_000);
    let first = writer.seal_request(&pair);
    append_record(&pair, &first);
    assert_eq!(pair.bob.fetch_fresh().await.messages, []);
    pair.advance_to(1, HOUR_MS);
    assert_eq!(pair.bob.fetch_fresh().await.messages, []);
    let last = writer.seal_request(&pair);
    append_record(&pair, &last);
    assert_eq!((first.log.period, last.log.period), (0, 1));
    assert_eq!(list_notes(&pair.bob.fetch_fresh().await), [text]);
}

#[tokio::test(start_paused = true)]
async fn part_is_shown_as_missing_once_it_can_no_longer_arrive() {
    for missing_index in 0..4 {
        let (pair, text) = (Pair::new(), create_long_text(1000));
        let mut parts = seal_four_parts(&pair, &text).to_vec();
        parts.remove(missing_index);
        parts.iter().for_each(|part| append_record(&pair, part));
        assert_eq!(pair.bob.fetch_fresh().await.messages, []);

        pair.simulation.advance_time(6 * HOUR_MS);
        let [message] = pair.bob.fetch_fresh().await.messages.try_into().unwrap();
        let gap = format!("\n[Part {} of 4 is missing.]\n", missing_index + 1);
        let (start, end) = message.note.split_once(&gap).unwrap();
        assert!(text.starts_with(start) && text.ends_with(end));
        assert!((600..1000).contains(&(start.len() + end.len())));
        assert_eq!(count_part_rows(&pair.bob), 0);
        let reply = pair.bob.reply(&message.id, &create_note("Please repeat it.")).await;
        let is_refused = matches!(reply, Err(Error::Input(InputError::NotARequest)));
        assert_eq!((is_refused, reply.is_ok()), (missing_index == 3, missing_index != 3));
    }
}

#[tokio::test(start_paused = true)]
async fn stranger_who_reads_the_log_can_neither_replace_a_part_nor_claim_one() {
    let (pair, text) = (Pair::new(), create_long_text(500));
    let (mut source, mut stranger) =
        (PartWriter::new(&text), PartWriter::new(&create_long_text(501)));
    let first = source.seal_request(&pair);
    append_record(&pair, &first);
    append_record(&pair, &stranger.seal_request(&pair));
    for public_value in [first.compute_id(), first.record.hash_leaf()] {
        stranger.links = vec![borsh::from_slice(&public_value.0[..16]).unwrap()];
        append_record(&pair, &stranger.seal_request(&pair));
    }
    append_record(&pair, &source.seal_request(&pair));
    assert_eq!(list_notes(&pair.bob.fetch_fresh().await), [&text]);

    pair.simulation.advance_time(6 * HOUR_MS);
    let report = pair.bob.fetch_fresh().await;
    assert_eq!(report.messages.len(), 3);
    assert!(
        list_notes(&report).iter().all(|it| it.contains("missing") && !it.contains(&text[..20]))
    );
}

#[tokio::test(start_paused = true)]
async fn flood_of_first_parts_becomes_one_deletable_message_for_each_record() {
    let (pair, mut writer) = (Pair::new(), PartWriter::new(&create_long_text(1000)));
    for _ in 0..100 {
        writer.links.clear();
        append_record(&pair, &writer.seal_request(&pair));
    }
    assert_eq!(pair.bob.fetch_fresh().await.messages, []);
    assert_eq!(count_part_rows(&pair.bob), 100);
    pair.simulation.advance_time(6 * HOUR_MS);
    pair.bob.fetch_fresh().await;
    assert_eq!(pair.bob.get_profile().count_messages().unwrap(), 100);
    assert_eq!(count_part_rows(&pair.bob), 0);
}

#[tokio::test(start_paused = true)]
async fn deleting_a_request_erases_the_waiting_parts_of_its_reply() {
    let pair = Pair::new();
    let request_id = pair.send_requests(1).await[0];
    append_record(&pair, &PartWriter::new(&create_long_text(500)).seal_reply(&pair, &request_id));
    assert_eq!(pair.ada.fetch_fresh().await.messages, []);
    assert_eq!(count_part_rows(&pair.ada), 1);
    pair.ada.get_profile().delete(&request_id).unwrap();
    assert_eq!(count_part_rows(&pair.ada), 0);
}

#[tokio::test(start_paused = true)]
async fn restore_brings_back_no_part_of_a_deleted_reply() {
    let (pair, text) = (Pair::new(), create_long_text(500));
    let codename = pair.ada.get_codename().await.unwrap();
    let (request_id, mut writer) = (pair.send_requests(1).await[0], PartWriter::new(&text));
    (0..2).for_each(|_| append_record(&pair, &writer.seal_reply(&pair, &request_id)));
    let [reply] = pair.ada.fetch_fresh().await.messages.try_into().unwrap();
    assert_eq!(reply.note, text);
    pair.ada.get_profile().delete(&reply.id).unwrap();
    pair.simulation.advance_time(6 * HOUR_MS);
    pair.ada.fetch_fresh().await;

    let mailbox = crate::Mailbox::Reply(request_id);
    let subscription = crate::read::Subscription::new(mailbox, 0);
    pair.ada.get_profile().write(|it| it.put(&subscription)).unwrap();
    pair.ada.restore_requests(&get_bob(), &codename).await.unwrap();
    pair.ada.fetch_fresh().await;
    assert_eq!(pair.ada.get_profile().count_messages().unwrap(), 0);
    assert_eq!(count_part_rows(&pair.ada), 0);

    let device = User::new(&pair.simulation);
    device.restore_requests(&get_bob(), &codename).await.unwrap();
    assert_eq!(list_notes(&device.fetch_fresh().await), [text]);
}

/// journal/bugs/open/client/parts-1.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "another note has taken the first part")]
async fn note_is_whole_although_another_holder_of_the_key_claims_its_first_part() {
    let (pair, text) = (Pair::new(), create_long_text(500));
    let mut writer = PartWriter::new(&text);
    append_record(&pair, &writer.seal_request(&pair));
    // Any device of Bob can compute this link.
    let mut other_writer =
        PartWriter { links: writer.links.clone(), ..PartWriter::new(&create_long_text(501)) };
    append_record(&pair, &other_writer.seal_request(&pair));
    append_record(&pair, &writer.seal_request(&pair));
    let report = pair.bob.fetch_fresh().await;
    assert_eq!(report.messages.len(), 2);
    assert!(report.messages[1].note == text, "another note has taken the first part");
}
