//! Each way in which a batch can violate P10.

use qcf_protocol::{
    Parameters, Schedule, SlotSettings,
    mixing::{Fingerprint, ManifestEntry, ManifestSalt},
    record::compute_record_id,
    testing::{START_MS, TestNetwork},
};

use super::fixture::{History, SERVER_COUNT, get_status};
use crate::{
    check::verdict::{Promise, Status},
    history::*,
};

const SLOT: u64 = 10;

/// Two accepted sends at positions 0 and 1, and the one row of cover at position 2.
fn create_history() -> History {
    let parameters = Parameters::new(1).with_server_mixing(SlotSettings::LOCAL);
    let schedule = Schedule { start_ms: START_MS, period_ms: 30 * 86_400_000 };
    let mut history =
        History::with_network(TestNetwork::with_parameters(SERVER_COUNT, parameters, schedule, 7));
    for _ in 0..2 {
        history.add_send();
        set_upload(&mut history, true);
    }
    let cover = history.create_record();
    history.get_records().push(cover);
    history
}

fn set_upload(history: &mut History, is_acknowledged: bool) {
    let send = history.sends.last_mut().unwrap();
    let upload = UploadEvidence { slot: SLOT, end_us: send.call.end_us, is_acknowledged };
    send.submission.as_mut().unwrap().upload = Some(upload);
}

/// Dumps the logs, and returns a batch whose manifest lists all of their records.
fn create_batch(history: &mut History) -> BatchEntry {
    history.dump_logs();
    let log = history.get_log();
    let records = history.get_records().iter().zip(0..);
    let entries = records.map(|(record, position)| {
        let id = compute_record_id(log, &record.hash_leaf());
        ManifestEntry::new(log.mailbox, position, &id, Some(ManifestSalt::derive(&[])))
    });
    let manifest = Encoded(entries.collect());
    BatchEntry { slot: SLOT, index: 0, envelope_count: Some(2), period: 0, manifest }
}

#[track_caller]
fn expect_violation(
    cause: &str,
    edit_history: impl FnOnce(&mut History),
    edit_batch: impl FnOnce(BatchEntry) -> Vec<BatchEntry>,
) {
    let mut history = create_history();
    edit_history(&mut history);
    let batches = edit_batch(create_batch(&mut history));
    history.others.extend(batches.into_iter().map(Entry::Batch));
    let verdicts = history.check();
    let is_expected = |example: &String| example.starts_with("P10:") && example.contains(cause);
    assert!(verdicts.list_examples().iter().any(is_expected), "expected {cause:?}:\n{verdicts}");
}

#[test]
fn batch_with_its_envelopes_and_its_cover_holds_p10_also_after_a_restart_and_a_refusal() {
    let mut history = create_history();
    history.add_fault(0, crate::trace::Action::Kill, &[2, 3], false);
    history.add_unsaved_send(SendOutcome::Refused);
    set_upload(&mut history, false);
    let mut batch = create_batch(&mut history);
    batch.manifest.0.extend_from_within(..2);
    history.others.push(Entry::Batch(batch));
    assert_eq!(get_status(&history.check(), Promise::P10), Status::Holds);
}

#[test]
fn dropped_altered_or_repeated_record_violates_p10_without_any_receipt() {
    let expect_cause = |cause, edit: fn(&mut Vec<qcf_protocol::Record>)| {
        let edit_history = |history: &mut History| {
            (history.sends[0].outcome, history.sends[0].receipt) = (SendOutcome::Unknown, None);
            edit(history.get_records())
        };
        expect_violation(cause, edit_history, |batch| vec![batch]);
    };
    expect_cause("lacks the accepted record", |records| _ = records.remove(0));
    expect_cause("lacks the accepted record", |records| records[0].0[100] ^= 1);
    expect_cause("is at positions", |records| records[2] = records[0]);
}

#[test]
fn record_beyond_the_envelopes_and_the_cover_or_missing_cover_violates_p10() {
    let add_record = |history: &mut History| {
        let record = history.create_record();
        history.get_records().push(record);
    };
    expect_violation("appended 4 records for 2 envelopes", add_record, |batch| vec![batch]);
    expect_violation("3 envelopes for 2 sends", add_record, |batch| {
        vec![BatchEntry { envelope_count: Some(3), ..batch }]
    });
    let remove_cover = |history: &mut History| _ = history.get_records().pop();
    expect_violation("appended 2 records for 2 envelopes", remove_cover, |batch| vec![batch]);
}

#[test]
fn refusal_of_a_delivered_or_an_accepted_send_violates_p10() {
    for (cause, is_acknowledged) in [("refused record is at", false), ("and then refused", true)] {
        let refuse = |history: &mut History| {
            set_upload(history, is_acknowledged);
            (history.sends[1].outcome, history.sends[1].receipt) = (SendOutcome::Refused, None);
        };
        expect_violation(cause, refuse, |batch| vec![batch]);
    }
}

#[test]
fn manifest_that_differs_from_the_logs_violates_p10() {
    expect_violation("no manifest of slot 10", |_| {}, |_| Vec::new());
    expect_violation(
        "no manifest of slot 10",
        |_| {},
        |batch| vec![BatchEntry { slot: 9, ..batch }],
    );
    let repeat = |batch: BatchEntry| vec![BatchEntry { index: 1, ..batch.clone() }, batch];
    expect_violation("two batches list position 0", |_| {}, repeat);
    let alter = |mut batch: BatchEntry| {
        let Fingerprint::Salted(_, bytes) = &mut batch.manifest.0[2].fingerprint else {
            unreachable!()
        };
        bytes[0] ^= 1;
        vec![batch]
    };
    expect_violation("lists another record", |_| {}, alter);
}
