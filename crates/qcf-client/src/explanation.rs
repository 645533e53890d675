//! English sentences without protocol terms, which every interface shows for a send or an outage.

mod hidden_characters;
mod retention;

use std::time::{Duration, UNIX_EPOCH};

use qcf_protocol::{Network, version::WIRE_VERSION};

pub use self::{
    hidden_characters::{HiddenCharacters, find_hidden_characters},
    retention::{
        describe_codename, describe_empty_restore, describe_pending_backups,
        describe_reply_retention, describe_search,
    },
};
use crate::{
    BackupStatus, OutboxEntry, Outcome, Profile, ProfileError, SearchResult, SendReport,
    SendStatus,
    core::{LastFault, OfferError, Refusal, SendFailure, TimeoutError},
    transport::ErrorKind,
};

/// A delivery time is given as approximate, so it has passed only this much later.
const OVERDUE_MARGIN: Duration = Duration::from_secs(5 * 60);
/// For the deletion of a sent request or follow-up.
pub const FOLLOW_UP_LOSS_TEXT: &str = "Without a request that you sent, you can no longer answer the \
    replies to it with a follow-up.";
/// For the deletion of a received request.
pub const SOURCE_LOSS_TEXT: &str = "Once all of a source's requests are deleted, a later follow-up \
    appears as a new anonymous request, and nothing shows that it is from the same source.";
const REFUSED_TEXT: &str = "Nothing will arrive, so it is safe to send again.";
/// For a refused send whose text is queued.
pub const QUEUED_COPY_TEXT: &str =
    "Nothing of this send will arrive. The same note is queued, so a sync can still deliver it.";
const PERIOD_DELETED_TEXT: &str = "The servers have deleted the records of that time, so the recipient \
    has it only if she fetched it before. If you write again, she may get it twice.";
const LINK_FAILURE_TEXT: &str =
    "This device cannot reach the network: check its connection, and its proxy if it has one.";
const DIAL_REFUSAL_TEXT: &str = "qcf refuses to connect, because the profile on disk has another proxy or \
    cannot be read, as after a new passphrase. If that lasts, start qcf again. If you use a temporary \
    profile, note its codename first.";
const OVERLOAD_TEXT: &str = "The network's relays are overloaded at the moment. Try again later.";
pub const NO_QUORUM_TEXT: &str = "Too few of the network's servers are working at the moment.";
pub const NO_RECEIPT_TEXT: &str = "No receipt will come, so it may or may not have arrived. If you \
    send the note again, use another connection: whoever dropped it may be watching for that.";
const ACCEPTED_WITHOUT_RECEIPT_TEXT: &str = "The servers accepted it, so you are done, although you get \
    no receipt for it. Do not send it again.";
const INCOMPLETE_TEXT: &str = "Too many servers lost their keys, so the operators gave up a part of this \
    note. The recipient gets only the rest, and may be unable to answer it. Send the note again.";
const KEY_ABANDONED_TEXT: &str = "Too many servers lost their keys, so the operators gave up the notes that \
    were not delivered yet. This note may be one of them. You can send it again, and it may then arrive twice. \
    Or collect its receipt to find out, which shows someone who watches your connection that you have written.";
/// For a draft of which [`Profile::has_saved_copy`] is true.
pub const SAVED_COPY_TEXT: &str = "Another send of this note to this recipient is saved, so sending it again \
    would deliver it twice.";
const MISSING_BACKUP_TEXT: &str = "The servers have accepted the note, but not the backup \
    from which your codename restores it. Stay online while it is being sent. If the send has ended, \
    back up your requests again. Do not send the note again.";

/// Returns the name of an outbox entry's `status`. `backup_status` is that of
/// [`Profile::get_backup_status`](crate::Profile::get_backup_status).
pub fn get_status_name(status: &SendStatus, backup_status: Option<BackupStatus>) -> &'static str {
    match status {
        SendStatus::Accepted(_) if status.is_accepted_with(backup_status) => "Accepted",
        SendStatus::AcceptedWithoutReceipt => "Accepted",
        SendStatus::Accepted(_) => "Accepted without backup",
        SendStatus::Uploading(..) => "Unconfirmed",
        SendStatus::Saved(_) => "Saved",
        SendStatus::Refused => "Refused",
        SendStatus::Incomplete => "Incomplete",
        SendStatus::Unresolvable | SendStatus::Unknown | SendStatus::KeyAbandoned(_) => "Unknown",
    }
}

/// Returns what `status` means for the sender. The arguments are those of [`get_status_name`].
pub fn describe_status(
    status: &SendStatus,
    backup_status: Option<BackupStatus>,
    network: &Network,
) -> String {
    match status {
        SendStatus::Uploading(pending) => describe_unconfirmed(pending.due_ms),
        SendStatus::Accepted(pending) if status.is_accepted_with(backup_status) => {
            match is_overdue(pending.due_ms) {
                true => describe_overdue(pending.due_ms),
                false => describe_accepted(pending.due_ms),
            }
        }
        SendStatus::Accepted(_) => MISSING_BACKUP_TEXT.into(),
        SendStatus::AcceptedWithoutReceipt => ACCEPTED_WITHOUT_RECEIPT_TEXT.into(),
        SendStatus::Saved(_) => describe_saved(backup_status, network),
        SendStatus::Refused => REFUSED_TEXT.into(),
        SendStatus::Incomplete => INCOMPLETE_TEXT.into(),
        SendStatus::KeyAbandoned(_) => KEY_ABANDONED_TEXT.into(),
        SendStatus::Unresolvable => format!("{NO_RECEIPT_TEXT} {}", describe_search(network)),
        SendStatus::Unknown => {
            format!("An earlier release sent it and got no receipt. {}", describe_search(network))
        }
    }
}

const QUEUED_ACCEPTED_TEXT: &str = "A sync has sent it, and the servers have accepted it. They deliver it with no \
    further step by you. Its receipt is not collected unless you ask, because that shows someone who watches \
    your connection that you have written.";
const QUEUED_UNCONFIRMED_TEXT: &str = "A sync has started to send it, and got no answer. Later syncs find out \
    whether it has arrived, and send it again only if it has not.";

/// Returns what `entry` means for the sender. Unlike [`describe_status`], it does not advise sending a
/// refused note again that another entry holds, and it knows of a period's deletion.
pub fn describe_entry(
    profile: &Profile,
    entry: &OutboxEntry,
    network: &Network,
) -> Result<String, ProfileError> {
    let id = entry.get_id();
    if entry.status == SendStatus::Refused
        && let Some(draft) = profile.get_sent_draft(&id)?
    {
        if profile.read(|transaction| transaction.has_queued_copy(&draft))? {
            return Ok(QUEUED_COPY_TEXT.into());
        } else if profile.find_resent_copy(&id)?.is_some() {
            return Ok("Nothing of this send will arrive. Its note was sent again.".into());
        } else if profile.has_saved_copy(&draft)? {
            return Ok(format!("Nothing of this send will arrive. {SAVED_COPY_TEXT}"));
        }
    }
    let first_period = profile.read(|transaction| transaction.get_first_retained_period())?;
    if entry.status != SendStatus::Refused && entry.get_log().period < first_period {
        return Ok(PERIOD_DELETED_TEXT.into());
    }
    if profile.is_queued_send(&id)? && !matches!(entry.status, SendStatus::KeyAbandoned(_)) {
        let is_accepted = entry.status.is_accepted();
        return Ok(if is_accepted { QUEUED_ACCEPTED_TEXT } else { QUEUED_UNCONFIRMED_TEXT }.into());
    }
    Ok(describe_status(&entry.status, profile.get_backup_status(&id)?, network))
}

/// Returns what the outcome of `report` means for the sender.
pub fn describe_outcome(report: &SendReport, network: &Network) -> String {
    // A backup leaves with its note, and is unconfirmed for as long as that is.
    let lacks_only_backup =
        report.backup_status == Some(BackupStatus::Missing) && report.acceptance_signers.is_some();
    match &report.outcome {
        Outcome::Saved(_) => describe_saved(report.backup_status, network),
        Outcome::Refused(refusal) if report.has_queued_copy => {
            format!("{} {QUEUED_COPY_TEXT}", describe_refusal(refusal))
        }
        Outcome::Refused(refusal) => format!("{} {REFUSED_TEXT}", describe_refusal(refusal)),
        Outcome::Unknown(_) if lacks_only_backup => MISSING_BACKUP_TEXT.into(),
        Outcome::Unknown(_) => {
            match (report.is_accepted, report.receipt_due_ms.unwrap_or_default()) {
                (true, due_ms) => describe_accepted(due_ms),
                (false, due_ms) => describe_unconfirmed(due_ms),
            }
        }
        Outcome::Unresolvable if report.is_incomplete => INCOMPLETE_TEXT.into(),
        Outcome::Unresolvable if report.acceptance_signers.is_some() => {
            ACCEPTED_WITHOUT_RECEIPT_TEXT.into()
        }
        Outcome::Unresolvable => format!("{NO_RECEIPT_TEXT} {}", describe_search(network)),
    }
}

/// Returns what to confirm before a note is sent again whose earlier entry has `status`, and no receipt.
/// `search_instruction` says how to start a search, and is left out if none would help.
pub fn describe_resend(status: &SendStatus, search_instruction: &str, network: &Network) -> String {
    let consequence = match status.get_pending_receipt() {
        _ if status.is_accepted() => {
            "the servers have accepted it, so sending it again would deliver it twice.".to_owned()
        }
        _ if matches!(status, SendStatus::KeyAbandoned(_)) => {
            "it may have arrived before the operators gave up the notes of that time.".to_owned()
        }
        Some(pending) => format!(
            "it may still arrive. Its outcome is due at {}, so wait for that.",
            format_time(pending.due_ms)
        ),
        None => format!("it may have arrived. {} {search_instruction}", describe_search(network)),
    };
    format!("You have sent this note before, and {consequence}")
}

/// Returns why a search has left an entry unknown, or `None` if it has not.
pub fn describe_search_result(result: SearchResult) -> Option<String> {
    Some(match result {
        SearchResult::Resolved => return None,
        SearchResult::NotDue => "Its receipt is not due yet, so nothing was searched.".into(),
        SearchResult::NotNeeded => {
            "Its outcome comes without a search, once the servers have delivered the notes of its time.".into()
        }
        SearchResult::NotExpired { expiry_ms } => format!(
            "The mailbox does not hold it yet. It can arrive until {}, so search again after that.",
            format_time(expiry_ms)
        ),
        SearchResult::PeriodDeleted => {
            "The servers have deleted the records of that time, so no search can tell.".into()
        }
        SearchResult::Unfinished => {
            "The search did not finish. The next one continues where it stopped.".into()
        }
    })
}

/// Returns the cause of `refusal` without protocol terms, and what the sender can do.
pub fn describe_refusal(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::NeverSent(error) | Refusal::NotUploaded(SendFailure::Timeout(error)) => {
            describe_outage(error)
        }
        Refusal::NotInSlot => "The note did not reach the servers in time.",
        Refusal::BatchAbandoned => {
            "Too many servers lost their keys, so the operators gave up the notes of that time."
        }
        Refusal::NoOffer(OfferError::NoMix) => {
            "The network takes no notes until its operators finish its upgrade. Try again later."
        }
        Refusal::NoOffer(OfferError::TooSlow { .. }) => {
            "This device or its connection was too slow. Close other programs and try again."
        }
        Refusal::NoOffer(OfferError::BacklogFull) => {
            "The network is overloaded: it has more notes than it can deliver. Try again in a few minutes."
        }
        Refusal::NoOffer(_) => "The network takes no notes at the moment. Try again later.",
        Refusal::Expired(_) => "The note has expired on its way.",
        _ => "The send ended before the note left this device.",
    }
}

pub fn describe_accepted(receipt_due_ms: u64) -> String {
    format!(
        "You are done, and can go offline. The servers have it, and will deliver it at about {}. \
         The delay hides whom it is for. Do not send it again.",
        format_time(receipt_due_ms)
    )
}

/// Agreed time stands still in an outage, so this reads the device's clock, which selects only a sentence.
fn is_overdue(receipt_due_ms: u64) -> bool {
    let time = UNIX_EPOCH.elapsed().unwrap_or_default();
    time.saturating_sub(OVERDUE_MARGIN) > Duration::from_millis(receipt_due_ms)
}

fn describe_overdue(receipt_due_ms: u64) -> String {
    format!(
        "You are done, and can go offline. The servers have it. Its delivery was due at about {}, and no \
         receipt confirms that yet. After an outage they deliver it late. Do not send it again.",
        format_time(receipt_due_ms)
    )
}

fn describe_unconfirmed(receipt_due_ms: u64) -> String {
    format!(
        "The network has not confirmed it yet, so it may or may not arrive; its receipt is due at {}. Do \
         not send it again.",
        format_time(receipt_due_ms)
    )
}

fn describe_saved(backup_status: Option<BackupStatus>, network: &Network) -> String {
    let caveat = match backup_status {
        Some(BackupStatus::Missing) => {
            " Your codename may not restore it: its backup has no receipt."
        }
        Some(BackupStatus::Accepted | BackupStatus::Saved) | None => "",
    };
    format!(
        "The servers keep it for {} or more. That does not say whether anyone reads it.{caveat}",
        retention::format_retention(network)
    )
}

pub fn describe_outage(error: &TimeoutError) -> &'static str {
    match &error.last_fault {
        Some(LastFault::Link(ErrorKind::RelayVersion { mismatch, .. })) => {
            match mismatch.remote_version > WIRE_VERSION {
                true => "The network uses a later protocol version than this qcf: upgrade qcf.",
                false => {
                    "The network uses an earlier protocol version than this qcf: its operators must upgrade it."
                }
            }
        }
        Some(LastFault::Link(ErrorKind::RelayOutdated { .. })) => {
            "The network uses an earlier protocol version than this qcf: its operators must upgrade it. \
             If they have, a firewall is blocking this device."
        }
        Some(LastFault::Link(ErrorKind::DialRefused(_))) => DIAL_REFUSAL_TEXT,
        Some(LastFault::Link(ErrorKind::RelayOverloaded)) => OVERLOAD_TEXT,
        Some(LastFault::Link(_)) => LINK_FAILURE_TEXT,
        _ => NO_QUORUM_TEXT,
    }
}

/// Formats agreed time, in Unix milliseconds, as UTC.
pub fn format_time(time_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs((time_ms / 1000).min(u32::MAX.into()));
    humantime::format_rfc3339_seconds(time).to_string().replace('T', " ").replace('Z', " UTC")
}

#[cfg(test)]
mod tests {
    use qcf_protocol::version::VersionMismatch;

    use super::*;

    #[test]
    fn version_mismatch_names_the_side_that_must_upgrade() {
        for (remote_version, expected) in
            [(WIRE_VERSION + 1, "upgrade qcf"), (WIRE_VERSION - 1, "operators must upgrade")]
        {
            let mismatch = VersionMismatch { remote_version };
            let kind = ErrorKind::RelayVersion { address: String::new(), mismatch };
            let last_fault = Some(LastFault::Link(kind));
            let error = TimeoutError { subject: "", timeout: Duration::ZERO, last_fault };
            assert!(describe_outage(&error).contains(expected));
        }
    }
}
