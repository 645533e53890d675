//! What the command line and the local page say about a send.

use qcf_client::SendStatus;

use crate::describe::format_time;

pub const NAMED_REQUEST_WARNING: &str =
    "A named request is signed: its recipient can prove to anyone that your address sent the note.";
pub const PROOF_EMAIL_WARNING: &str = "The servers that receive it see its headers, in which many \
    mail programs include your IP address.";
pub const NO_RECEIPT_TEXT: &str = "No receipt will come, so it may or may not have arrived. If you \
    send the note again, use another connection: whoever dropped it may be watching for that.";

/// Returns the name of `status`, and what it means for the sender.
pub fn describe_status(status: &SendStatus) -> (&'static str, String) {
    match status {
        SendStatus::Uploading(pending, _) => ("Unconfirmed", describe_pending(false, pending.due_ms)),
        SendStatus::Accepted(pending) => ("Accepted", describe_pending(true, pending.due_ms)),
        SendStatus::Saved(_) => (
            "Saved",
            "A quorum of servers signed for it. That does not say whether anyone reads it.".into(),
        ),
        SendStatus::Refused => ("Refused", "It will never arrive, so it is safe to send the note again.".into()),
        SendStatus::Unresolvable => ("Unknown", NO_RECEIPT_TEXT.into()),
        SendStatus::Unknown => (
            "Unknown",
            "An earlier release sent it and got no receipt. `qcf outbox --search` looks for it in the \
             recipient's mailbox, which can show an observer whom you wrote to.".into(),
        ),
    }
}

pub fn describe_pending(is_accepted: bool, receipt_due_ms: u64) -> String {
    let state = match is_accepted {
        true => "A mix holds it, so you can go offline. It is not saved yet",
        false => "No mix has confirmed it yet, so it may or may not arrive",
    };
    format!("{state}; its receipt is due at {}. Do not send it again.", format_time(receipt_due_ms))
}
