//! Messages and fetch warnings, as JSON and as text.

use std::{
    ops::Range,
    time::{Duration, UNIX_EPOCH},
};

use qcf_client::{Address, Digest, FetchReport, KeyStatus, Message, MessageKind, SessionKey};
use serde::Serialize;

use crate::{outcome::Format, terminal::quote_text};

/// The JSON form of a message. A field that its kind lacks is null.
#[derive(Serialize)]
pub struct MessageJson<'a> {
    id: Digest,
    kind: &'static str,
    period: u32,
    mailbox: u32,
    position: u64,
    note: &'a str,
    sender: Option<&'a Address>,
    session_key: Option<String>,
    request_id: Option<Digest>,
    own_device: Option<bool>,
    warning: Option<String>,
}

impl<'a> MessageJson<'a> {
    pub fn new(message: &'a Message) -> Self {
        let request = Self {
            id: message.id,
            kind: "request",
            period: message.log.period,
            mailbox: message.log.mailbox,
            position: message.position,
            note: &message.note,
            sender: None,
            session_key: None,
            request_id: None,
            own_device: None,
            warning: describe_foreign_registration(message),
        };
        match &message.kind {
            MessageKind::Request { sender } => Self { sender: sender.as_ref(), ..request },
            MessageKind::Reply { request_id, session_key } => Self {
                kind: "reply",
                session_key: Some(encode_session_key(session_key)),
                request_id: Some(*request_id),
                ..request
            },
            MessageKind::Notice { is_own_device, .. } => {
                Self { kind: "notice", own_device: Some(*is_own_device), ..request }
            }
        }
    }
}

/// Builds only the form that `format` prints, since an inbox may be large. Text ends in an empty line.
pub fn render_messages(messages: &[Message], format: Format) -> (Vec<MessageJson<'_>>, String) {
    match format {
        Format::Json => (messages.iter().map(MessageJson::new).collect(), String::new()),
        Format::Text => {
            (Vec::new(), messages.iter().map(|message| format_message(message) + "\n\n").collect())
        }
    }
}

pub fn format_message(message: &Message) -> String {
    let note = || quote_text(&message.note, "  | ");
    let (title, body) = match &message.kind {
        MessageKind::Request { sender: None } => ("Anonymous request".to_owned(), note()),
        MessageKind::Request { sender: Some(sender) } => {
            (format!("Request from {} (verified)", sender.as_str()), note())
        }
        MessageKind::Reply { request_id, session_key } => (
            format!("Reply to your request {request_id}"),
            format!("  session key {}\n{}", encode_session_key(session_key), note()),
        ),
        MessageKind::Notice { time_s, .. } => match describe_foreign_registration(message) {
            Some(warning) => (
                "WARNING: notice of a registration by another device".to_owned(),
                format!("  {warning}"),
            ),
            None => (
                "Notice".to_owned(),
                format!(
                    "  This device registered the address at {}.",
                    format_time(u64::from(*time_s) * 1000)
                ),
            ),
        },
    };
    let Message { id, log, position, .. } = message;
    format!(
        "{title}\n  id {id}\n  period {}, mailbox {}, position {position}\n{body}",
        log.period, log.mailbox
    )
}

/// Returns what the user should know about a fetch, apart from its messages and its freshness.
pub fn list_warnings(report: &FetchReport) -> Vec<String> {
    let key_warning =
        report.key_status.and_then(|status| describe_key_status(status, "Run `qcf register`"));
    describe_missed_periods(&report.missed_periods).into_iter().chain(key_warning).collect()
}

pub fn describe_missed_periods(missed: &Range<u32>) -> Option<String> {
    let periods = match missed.len() {
        0 => return None,
        1 => format!("period {}", missed.start),
        _ => format!("periods {} to {}", missed.start, missed.end - 1),
    };
    Some(format!(
        "The servers deleted {periods} before this profile had read to the end; messages may have been missed."
    ))
}

/// `action` is the imperative that tells the user to register.
pub fn describe_key_status(status: KeyStatus, action: &str) -> Option<String> {
    match status {
        KeyStatus::Expiring { end_ms } => Some(format!(
            "The keys of this profile run out at {}. {action} again before then.",
            format_time(end_ms)
        )),
        KeyStatus::Expired => Some(format!(
            "The keys of this profile have run out, so new requests cannot be read. {action} again."
        )),
        KeyStatus::Valid => None,
    }
}

pub fn describe_foreign_registration(message: &Message) -> Option<String> {
    let MessageKind::Notice { is_own_device: false, time_s, first_period, last_period } =
        message.kind
    else {
        return None;
    };
    Some(format!(
        "Another device registered this address at {}, and can read its requests of periods {first_period} to \
         {last_period}. If that was not you, secure the email account and tell your sources to use another address.",
        format_time(u64::from(time_s) * 1000)
    ))
}

pub fn encode_session_key(key: &SessionKey) -> String {
    hex::encode(key.as_bytes())
}

/// Formats agreed time, in Unix milliseconds, as UTC.
pub fn format_time(time_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs((time_ms / 1000).min(u32::MAX.into()));
    humantime::format_rfc3339_seconds(time).to_string()
}

pub fn count_messages(count: usize, adjective: &str) -> String {
    format!("{count} {adjective}message{}", if count == 1 { "" } else { "s" })
}
