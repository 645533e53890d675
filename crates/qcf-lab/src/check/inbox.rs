//! The end of P1: a sampled or reference phone decrypts exactly what was sent to it, once.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use qcf_protocol::{Digest, LogId};

use super::{
    evidence::{Evidence, Line, get_final_outcome},
    verdict::Findings,
};
use crate::{
    history::{Call, DecryptedMessage, FetchedRange, SendOutcome, digest_note},
    phone::ReadRange,
};

/// What the history says was sent to one address.
#[derive(Default)]
struct Recipient {
    /// By log and position: whether it is a notice, and the digest of its note.
    messages: BTreeMap<(LogId, u64), (bool, Digest)>,
    /// The notes of sends that may be saved at an unknown position.
    unresolved_notes: Vec<Digest>,
    /// The periods of the keys of each registration.
    key_periods: Vec<Vec<u32>>,
}

pub fn check_inboxes(evidence: &Evidence, findings: &mut Findings) {
    let (recipients, unknown_recipient) = (index_recipients(evidence), Recipient::default());
    let find_recipient =
        |call: &Call| recipients.get(call.address.as_str()).unwrap_or(&unknown_recipient);
    let sampled = evidence.fetches.iter().filter(|line| line.entry.inbox.is_some());
    findings.check_lines(sampled, |fetch| {
        let convert =
            |&FetchedRange { log, cursor, end, .. }| ReadRange { log, start: cursor, end };
        let ranges = Vec::from_iter(fetch.ranges.iter().map(convert));
        let messages = fetch.inbox.as_ref().map_or(&[][..], |inbox| &inbox.messages);
        check_inbox(evidence, find_recipient(&fetch.call), &ranges, messages)
    });
    findings.check_lines(&evidence.phones, |phone| {
        check_inbox(evidence, find_recipient(&phone.call), &phone.ranges, &phone.messages)
    });
}

fn index_recipients(evidence: &Evidence) -> HashMap<&str, Recipient> {
    let mut recipients = HashMap::<_, Recipient>::new();
    for Line { entry, .. } in &evidence.registrations {
        let Some(credential) = &entry.credential else { continue };
        let recipient = recipients.entry(entry.call.address.as_str()).or_default();
        let receipt = &credential.notice_receipt;
        recipient.messages.insert((receipt.log, receipt.position), (true, digest_note(b"")));
        recipient.key_periods.push(credential.keys.0.iter().map(|(period, _)| *period).collect());
    }
    for Line { entry, .. } in &evidence.sends {
        let note_digest = entry.submission.as_ref().and_then(|submission| submission.note_digest);
        let recipient = recipients.get_mut(entry.call.address.as_str());
        let Some((recipient, note_digest)) = recipient.zip(note_digest) else { continue };
        match get_final_outcome(entry) {
            (_, Some(receipt)) => {
                recipient.messages.insert((receipt.log, receipt.position), (false, note_digest));
            }
            (SendOutcome::Unknown, None) => recipient.unresolved_notes.push(note_digest),
            _ => {}
        }
    }
    recipients
}

fn check_inbox(
    evidence: &Evidence,
    recipient: &Recipient,
    ranges: &[ReadRange],
    messages: &[DecryptedMessage],
) -> Result<()> {
    let mut decrypted = HashMap::new();
    for message in messages {
        let DecryptedMessage { log, position, .. } = *message;
        let is_new = decrypted.insert((log, position), message).is_none();
        ensure!(is_new, "the phone decrypted position {position} of {log:?} twice");
        ensure!(
            is_sent(evidence, recipient, message),
            "the phone decrypted a message at position {position} of {log:?} that nobody sent"
        );
    }
    // With short periods, the keys of a phone run out.
    let has_key = |period| recipient.key_periods.iter().all(|periods| periods.contains(&period));
    for range in ranges.iter().filter(|range| has_key(range.log.period)) {
        let positions = (range.log, range.start)..(range.log, range.end.max(range.start));
        for (&(log, position), _) in recipient.messages.range(positions) {
            ensure!(
                decrypted.contains_key(&(log, position)),
                "the phone did not decrypt its message at position {position} of {log:?}"
            );
        }
    }
    Ok(())
}

fn is_sent(evidence: &Evidence, recipient: &Recipient, message: &DecryptedMessage) -> bool {
    let DecryptedMessage { log, position, is_notice, note_digest } = *message;
    match recipient.messages.get(&(log, position)) {
        Some(sent) => *sent == (is_notice, note_digest),
        // A registration that failed or was retried leaves a notice that has no line.
        None => {
            is_notice
                || recipient.unresolved_notes.contains(&note_digest)
                || evidence.initial_lengths.get(&log).is_some_and(|length| position < *length)
        }
    }
}
