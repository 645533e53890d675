//! `qcf thread`.

use clap::Args;
use qcf_client::{Address, InputError, SendStatus, SentNote, ThreadEntry};
use serde_json::{Value, json};

use super::{
    context::{ProfileArguments, convert_error},
    render::{MessageJson, format_message},
};
use crate::{
    describe::format_time,
    outcome::{CommandResult, Report},
    terminal::quote_text,
};

#[derive(Args)]
pub struct Arguments {
    /// The id of any message or sent record of the thread, or its first 8 digits or more
    id: String,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let profile = arguments.profile.open_profile()?;
    let id = profile.find_id(&arguments.id).map_err(convert_error)?;
    let thread_id = profile.get_thread_id(&id).map_err(convert_error)?.unwrap_or(id);
    let entries = profile.list_thread(&thread_id).map_err(convert_error)?;
    if entries.is_empty() {
        return Err(convert_error(InputError::UnknownId));
    }
    let (entries, texts) = render_entries(&entries);
    Ok(Report::new(json!({ "thread_id": thread_id, "entries": entries }), texts.join("\n\n")))
}

/// Returns the JSON and the text of each entry.
pub fn render_entries(entries: &[ThreadEntry]) -> (Vec<Value>, Vec<String>) {
    let render_entry = |entry: &ThreadEntry| match entry {
        ThreadEntry::Received(message) => {
            (json!(MessageJson::new(message)), format_message(message))
        }
        ThreadEntry::Sent(sent) => (encode_sent_note(sent), format_sent_note(sent)),
    };
    entries.iter().map(render_entry).unzip()
}

pub fn encode_sent_note(sent: &SentNote) -> Value {
    json!({
        "id": sent.id,
        "kind": "sent",
        "address": sent.address,
        "note": sent.note,
        "time_ms": sent.time_ms,
        "outcome": get_outcome_name(sent),
        "is_accepted": sent.is_agreed,
    })
}

pub fn format_sent_note(sent: &SentNote) -> String {
    let recipient = sent.address.as_ref().map_or("the anonymous source", Address::as_str);
    let time = sent.time_ms.map(|time_ms| format!("\n  {}", format_time(time_ms)));
    format!(
        "You wrote to {recipient} ({})\n  id {}{}\n{}",
        match sent.status {
            Some(SendStatus::Accepted(_)) => "accepted, and awaiting its receipt",
            Some(SendStatus::AcceptedWithoutReceipt) => "accepted",
            Some(SendStatus::KeyAbandoned(_)) => "possibly lost: see `qcf outbox`",
            Some(SendStatus::Incomplete) => "incomplete: see `qcf outbox`",
            None if sent.is_agreed => "accepted, and restored",
            Some(SendStatus::Uploading(..)) => {
                "awaiting its receipt: see `qcf outbox`"
            }
            None => "restored, without its outcome",
            _ => get_outcome_name(sent),
        },
        sent.id,
        time.unwrap_or_default(),
        quote_text(&sent.note, "  | ")
    )
}

fn get_outcome_name(sent: &SentNote) -> &'static str {
    match sent.status {
        Some(SendStatus::Saved(_)) => "saved",
        Some(SendStatus::Refused) => "refused",
        Some(_) => "unknown",
        None => "restored",
    }
}
