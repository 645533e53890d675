//! The inbox.

use crate::{
    client::Client,
    completeness::Completeness,
    convert::{convert_key, format_address, parse_id, parse_ids},
    error::{QcfError, Result},
};

/// A record that this profile has decrypted.
#[derive(uniffi::Record)]
pub struct Message {
    /// Equals the id of the sender's outbox entry.
    pub id: String,
    pub period: u32,
    pub mailbox: u32,
    pub position: u64,
    /// Text from a stranger: show it as text, never as markup. Empty for a notice.
    pub note: String,
    pub kind: MessageKind,
    /// The agreed time at which it was sent, to its slot, in Unix milliseconds.
    pub time_ms: Option<u64>,
    /// The same for a request, its replies and its follow-ups. Absent for a notice.
    pub thread_id: Option<String>,
    /// Whether this request proves that it is from the sender of an earlier one in its thread.
    pub is_follow_up: bool,
    /// For a request, the agreed time until which it can be answered, in Unix milliseconds.
    pub reply_deadline_ms: Option<u64>,
    /// Set by `mark_messages`, and by answering the message.
    pub is_read: bool,
    pub is_answered: bool,
    /// The subject of a notice, as in `list_devices`.
    pub device_id: Option<String>,
    /// Present if the verified sender's address imitates another. Show it beside that address.
    #[uniffi(default = None)]
    pub sender_warning: Option<String>,
    /// For a follow-up in a thread in which this profile had replied. Show it beside the note.
    #[uniffi(default = None)]
    pub answered_reply: Option<AnsweredReply>,
    /// The address that a named request claims, if it comes from a revoked device. It then has no
    /// `sender`. Warn the user: whoever holds that device may have written it.
    #[uniffi(default = None)]
    pub revoked_sender: Option<String>,
    /// Set in place of `is_follow_up` if a revoked device may have written it. Warn the user.
    #[uniffi(default = false)]
    pub is_unverified_follow_up: bool,
}

/// What a follow-up answers, by the word of its sender.
#[derive(uniffi::Enum)]
pub enum AnsweredReply {
    /// A reply of this profile.
    Own { id: String },
    /// A reply of another device, or one that this profile has deleted.
    Other,
    /// The note left no room to say it, or an earlier release has sent it.
    Unstated,
}

/// What a message is, with the facts that were verified about it.
#[derive(uniffi::Enum)]
pub enum MessageKind {
    /// `sender` is the proven address of a named request, and absent for an anonymous one.
    Request { sender: Option<String> },
    /// An answer to a request of this profile. Its sender has the same 32-byte session key.
    Reply { request_id: String, session_key: Vec<u8> },
    /// A device registered the profile's address, and can read its requests of these periods.
    Notice { is_own_device: bool, time_ms: u64, first_period: u32, last_period: u32 },
}

/// Selects the messages that meet all conditions.
#[derive(uniffi::Record)]
pub struct InboxFilter {
    /// Each word occurs in the note or the sender's address, whatever its case and accents.
    #[uniffi(default = "")]
    pub search_text: String,
    #[uniffi(default = None)]
    pub is_read: Option<bool>,
    /// Selects only requests without a reply.
    #[uniffi(default = false)]
    pub is_unanswered: bool,
    /// Selects only this message and earlier ones. For an action on a whole list, give the newest
    /// one that the user has seen.
    #[uniffi(default = None)]
    pub newest_id: Option<String>,
}

/// A part of the inbox.
#[derive(uniffi::Record)]
pub struct InboxPage {
    /// Newest first.
    pub messages: Vec<Message>,
    /// The number of messages in the whole inbox that the filter selects.
    pub total_count: u32,
    pub unread_count: u32,
    /// The unread requests whose reply deadline is within 7 days. Warn the user.
    pub expiring_count: u32,
    /// The earliest of those deadlines.
    pub first_deadline_ms: Option<u64>,
    /// Every notice in the whole inbox that another device registered the address. Warn the user.
    pub foreign_registrations: Vec<Message>,
    /// Whether the inbox may lack messages. Show it beside every page.
    pub completeness: Completeness,
}

#[uniffi::export]
impl Client {
    /// Returns at most `max_count` messages after the newest `offset`. Uses no network.
    #[uniffi::method(default(offset = 0, max_count = 50, filter = None))]
    pub async fn list_inbox(
        &self,
        offset: u32,
        max_count: u32,
        filter: Option<InboxFilter>,
    ) -> Result<InboxPage> {
        let filter = filter.map(TryInto::try_into).transpose()?.unwrap_or_default();
        self.run_offline(move |profile| {
            let (completeness, summary) =
                (profile.get_completeness()?, profile.get_inbox_summary()?);
            let (messages, total_count) = profile.search_messages(&filter, offset, max_count)?;
            Ok(InboxPage {
                completeness: completeness.into(),
                messages: convert_messages(messages),
                total_count,
                unread_count: summary.unread_count,
                expiring_count: summary.expiring_count,
                first_deadline_ms: summary.first_deadline_ms,
                foreign_registrations: convert_messages(profile.list_foreign_registrations()?),
            })
        })
        .await
    }

    /// Sets or removes the read mark of these messages. Uses no network.
    pub async fn mark_messages(&self, ids: Vec<String>, is_read: bool) -> Result<()> {
        self.run_offline(move |profile| {
            Ok(profile.mark_messages(&parse_ids(&ids)?, is_read).map(drop)?)
        })
        .await
    }

    /// Like `mark_messages` for all that `filter` selects but `foreign_registrations`. Returns their number.
    pub async fn mark_selected_messages(&self, filter: InboxFilter, is_read: bool) -> Result<u32> {
        self.run_offline(move |profile| {
            let ids = profile.select_message_ids(&filter.try_into()?)?;
            Ok(profile.mark_messages(&ids, is_read)?.len() as u32)
        })
        .await
    }

    /// Like `delete_all` for all that `filter` selects but `foreign_registrations`. Returns their number.
    pub async fn delete_selected_messages(&self, filter: InboxFilter) -> Result<u32> {
        self.run_offline(move |profile| {
            let ids = profile.select_message_ids(&filter.try_into()?)?;
            Ok(profile.delete_all(&ids).map(|_| ids.len() as u32)?)
        })
        .await
    }
}

impl TryFrom<InboxFilter> for qcf_client::InboxFilter {
    type Error = QcfError;

    fn try_from(filter: InboxFilter) -> Result<Self> {
        let InboxFilter { search_text, is_read, is_unanswered, newest_id } = filter;
        let newest_id = newest_id.as_deref().map(parse_id).transpose()?;
        Ok(Self { search_text, is_read, is_unanswered, newest_id })
    }
}

pub(crate) fn convert_messages(messages: Vec<qcf_client::Message>) -> Vec<Message> {
    messages.into_iter().map(Into::into).collect()
}

impl From<qcf_client::Message> for Message {
    fn from(message: qcf_client::Message) -> Self {
        Self {
            sender_warning: message.find_sender_hint().map(|hint| hint.to_string()),
            revoked_sender: message.revoked_sender.as_ref().map(format_address),
            id: message.id.to_string(),
            period: message.log.period,
            mailbox: message.log.mailbox,
            position: message.position,
            note: message.note,
            kind: message.kind.into(),
            time_ms: message.time_ms,
            thread_id: message.thread_id.map(|id| id.to_string()),
            is_follow_up: message.is_follow_up,
            is_unverified_follow_up: message.is_unverified_follow_up,
            answered_reply: message.answered_reply.map(|reply| match reply {
                qcf_client::AnsweredReply::Own(id) => AnsweredReply::Own { id: id.to_string() },
                qcf_client::AnsweredReply::Other => AnsweredReply::Other,
                qcf_client::AnsweredReply::Unstated => AnsweredReply::Unstated,
            }),
            reply_deadline_ms: message.reply_deadline_ms,
            is_read: message.is_read,
            is_answered: message.is_answered,
            device_id: message.device.map(|device| device.id.to_string()),
        }
    }
}

impl From<qcf_client::MessageKind> for MessageKind {
    fn from(kind: qcf_client::MessageKind) -> Self {
        use qcf_client::MessageKind::{Notice, Reply, Request};
        match kind {
            Request { sender } => Self::Request { sender: sender.as_ref().map(format_address) },
            Reply { request_id, session_key } => Self::Reply {
                request_id: request_id.to_string(),
                session_key: convert_key(session_key),
            },
            Notice { is_own_device, time_s, first_period, last_period } => Self::Notice {
                is_own_device,
                time_ms: u64::from(time_s) * 1000,
                first_period,
                last_period,
            },
        }
    }
}
