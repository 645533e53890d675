//! The rules for the lines of reference phones.

use super::{History, Promise, expect_no_violation, expect_violation};
use crate::{history::*, phone::ReadRange};

/// Adds the line that `edit` derives from that of a phone which read all 4 records.
fn add_phone(history: &mut History, edit: fn(&mut PhoneEntry)) {
    history.add_fetch();
    let FetchEntry { call, outcome, inbox, .. } = history.fetches.pop().unwrap();
    let ranges = vec![ReadRange { log: history.get_log(), start: 0, end: 4 }];
    let mut phone = PhoneEntry {
        call,
        outcome,
        ranges,
        messages: inbox.unwrap().messages,
        link_bytes: 0,
        host_lag: Default::default(),
    };
    edit(&mut phone);
    history.others.push(Entry::Phone(phone));
}

#[test]
fn every_wrong_answer_of_a_reference_phone_is_a_violation() {
    expect_no_violation(|history| add_phone(history, |_| {}));
    let expect = |promise, cause, edit: fn(&mut PhoneEntry)| {
        expect_violation(promise, cause, |history| add_phone(history, edit))
    };
    expect(Promise::P1, "did not decrypt", |phone| phone.messages.truncate(3));
    expect(Promise::P1, "twice", |phone| phone.messages.extend_from_within(1..2));
    expect(Promise::P1, "nobody sent", |phone| phone.messages[1].note_digest = digest_note(b"x"));
    expect(Promise::P2, "not the address's log", |phone| phone.ranges[0].log.mailbox ^= 1);
    expect(Promise::P2, "skips positions 0..1", |phone| phone.ranges[0].start = 1);
    expect(Promise::P2, "lacks 0..5", |phone| phone.ranges[0].end = 5);
    expect(Promise::P2, "fresh and ends at 3", |phone| phone.ranges[0].end = 3);
    expect(Promise::P2, "fresh and ends at 0", |phone| phone.ranges.clear());
    expect(Promise::P5, "was stale", |phone| phone.outcome = FetchOutcome::Stale);
    expect(Promise::P5, "fetch failed", |phone| phone.outcome = FetchOutcome::Failed);
}
