//! Messages, as JSON and as text.

use qcf_client::{Address, AddressHint, AnsweredReply, Digest, Message, MessageKind};
use serde::Serialize;

use crate::{
    describe::{
        describe_answer_state, describe_answered_reply, describe_foreign_registration,
        describe_log, describe_notice, describe_revoked_sender, encode_session_key,
        format_short_id, format_time,
    },
    outcome::Format,
    terminal::quote_text,
};

/// The JSON form of a message. A field that its kind lacks is null.
#[derive(Serialize)]
pub struct MessageJson<'a> {
    id: Digest,
    kind: &'static str,
    period: u32,
    mailbox: u32,
    position: u64,
    time_ms: Option<u64>,
    thread_id: Option<Digest>,
    is_follow_up: bool,
    is_unverified_follow_up: bool,
    answered_reply: Option<&'static str>,
    answered_reply_id: Option<Digest>,
    is_read: bool,
    is_answered: bool,
    reply_deadline_ms: Option<u64>,
    note: &'a str,
    sender: Option<&'a Address>,
    revoked_sender: Option<&'a Address>,
    sender_warning: Option<String>,
    session_key: Option<String>,
    request_id: Option<Digest>,
    own_device: Option<bool>,
    device_id: Option<Digest>,
    device_name: Option<&'a str>,
    warning: Option<String>,
}

impl<'a> MessageJson<'a> {
    pub fn new(message: &'a Message) -> Self {
        let (answered_reply, answered_reply_id) = match message.answered_reply {
            Some(AnsweredReply::Own(id)) => (Some("own"), Some(id)),
            Some(AnsweredReply::Other) => (Some("other"), None),
            Some(AnsweredReply::Unstated) => (Some("unstated"), None),
            None => (None, None),
        };
        let request = Self {
            id: message.id,
            kind: "request",
            period: message.log.period,
            mailbox: message.log.mailbox,
            position: message.position,
            time_ms: message.time_ms,
            thread_id: message.thread_id,
            is_follow_up: message.is_follow_up,
            is_unverified_follow_up: message.is_unverified_follow_up,
            answered_reply,
            answered_reply_id,
            is_read: message.is_read,
            is_answered: message.is_answered,
            reply_deadline_ms: message.reply_deadline_ms,
            note: &message.note,
            sender: None,
            revoked_sender: message.revoked_sender.as_ref(),
            sender_warning: (message.find_sender_hint().map(|hint| hint.to_string()))
                .or_else(|| describe_revoked_sender(message)),
            session_key: None,
            request_id: None,
            own_device: None,
            device_id: message.device.as_ref().map(|device| device.id),
            device_name: message.device.as_ref().map(|device| device.name.as_str()),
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

/// Builds only the form that `format` prints, since an inbox may be large. Text ends in an empty
/// line.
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
        MessageKind::Request { .. } if message.is_follow_up => (
            format!(
                "Follow-up from the same source (`qcf thread {}`)",
                format_short_id(&message.id)
            ),
            note(),
        ),
        MessageKind::Request { .. } if let Some(warning) = describe_revoked_sender(message) => {
            let title = match message.is_unverified_follow_up {
                true => format!("Follow-up (`qcf thread {}`)", format_short_id(&message.id)),
                false => "Request".to_owned(),
            };
            (format!("{title}, NOT verified\n  WARNING: {warning}"), note())
        }
        MessageKind::Request { sender: None } => ("Anonymous request".to_owned(), note()),
        MessageKind::Request { sender: Some(sender) } => (format_sender_title(sender), note()),
        MessageKind::Reply { request_id, session_key } => (
            format!("Reply to your request {request_id}"),
            format!("  session key {}\n{}", encode_session_key(session_key), note()),
        ),
        MessageKind::Notice { .. } => {
            let title = match message.is_foreign_registration() {
                false => "Notice",
                true => "WARNING: notice of a registration by another device",
            };
            (title.to_owned(), format!("  {}", describe_notice(message).unwrap_or_default()))
        }
    };
    let Message { id, log, position, .. } = message;
    let time = message.time_ms.map(|time_ms| format_time(time_ms) + ", ").unwrap_or_default();
    let mark = if message.is_read { "" } else { " [unread]" };
    let states =
        [describe_answer_state(message), message.answered_reply.map(describe_answered_reply)];
    let answer = String::from_iter(states.iter().flatten().map(|text| format!("\n  {text}")));
    format!(
        "{title}{mark}\n  id {id}\n  {time}{}, position {position}{answer}\n{body}",
        describe_log(*log)
    )
}

fn format_sender_title(sender: &Address) -> String {
    let warning = AddressHint::find_look_alike(sender).map(|hint| format!("\n  WARNING: {hint}"));
    format!("Request from {} (verified){}", sender.as_str(), warning.unwrap_or_default())
}

pub fn format_message_count(count: usize, adjective: &str) -> String {
    format!("{count} {adjective}message{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verified_sender_who_imitates_another_gets_a_warning() {
        let format_title = |address| format_sender_title(&Address::parse(address).unwrap());
        assert_eq!(
            format_title("editor@news.example"),
            "Request from editor@news.example (verified)"
        );
        assert!(
            format_title("\u{435}ditor@news.example").contains("WARNING: The address contains")
        );
    }
}
