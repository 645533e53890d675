//! What a profile has read, what it could not read, and why.

use crate::{client::Client, error::Result};

/// What a profile has read, what it could not read, and why. Show it beside the inbox.
#[derive(uniffi::Record)]
pub struct Completeness {
    /// Whether the inbox has received every message up to `checked_time_ms`. If not, the other
    /// fields say why.
    pub is_complete: bool,
    /// The agreed time, in Unix milliseconds, up to which every mailbox has been downloaded.
    pub checked_time_ms: Option<u64>,
    /// The agreed time at which the next mailbox is due for a `sync`.
    pub next_sync_ms: Option<u64>,
    /// The earliest `deadline_ms` of the mailboxes.
    pub deadline_ms: Option<u64>,
    /// Further fetches check them.
    pub unchecked_mailbox_count: u32,
    pub mailboxes: Vec<MailboxStatus>,
    /// The downloaded records that await decryption. The next fetch tries them.
    pub untried_record_count: u64,
    /// Present for a registered profile, from its first fetch on.
    pub key_status: Option<KeyStatus>,
    /// Each stays until `dismiss_warning`.
    pub warnings: Vec<InboxWarning>,
    /// Whether `list_devices` has every device that had registered by the last check.
    #[uniffi(default = false)]
    pub has_all_devices: bool,
    /// Whether `key_status` is `Revoked` by this profile's own unfinished revocation.
    #[uniffi(default = false)]
    pub is_revoked_by_this_profile: bool,
}

/// How far one mailbox has been downloaded.
#[derive(uniffi::Record)]
pub struct MailboxStatus {
    /// The request whose replies arrive in it; absent for the profile's own mailbox.
    pub request_id: Option<String>,
    /// Whether it holds the notices of earlier devices, and is read only until it is checked.
    pub is_notice_archive: bool,
    /// Whether it is the desk mailbox, which an address reads beside its own in the period of its listing.
    pub is_new_desk: bool,
    pub state: MailboxState,
    /// The agreed time, in Unix milliseconds, up to which it has been downloaded.
    pub checked_time_ms: Option<u64>,
    /// The agreed time at which a checked mailbox becomes due.
    pub due_time_ms: Option<u64>,
    /// The agreed time by which it must be checked again, or the servers may delete unread messages.
    pub deadline_ms: Option<u64>,
}

/// Whether a mailbox counts as checked.
#[derive(uniffi::Enum)]
pub enum MailboxState {
    Checked,
    /// Unchecked: it awaits its fetch.
    Due,
    /// Unchecked: its last download found no fresh head, or ended before it.
    Unfinished,
}

/// Whether the user must register again.
#[derive(uniffi::Enum)]
pub enum KeyStatus {
    Valid,
    /// The last key runs out at this agreed time, in Unix milliseconds.
    Expiring {
        end_ms: u64,
    },
    /// New requests cannot be read.
    Expired,
    /// A registration revoked this device at this agreed time. It reads nothing that is sent to the address
    /// until it registers again.
    Revoked {
        time_ms: u64,
    },
}

/// Messages that arrived between two agreed times, if there were any, may never be delivered.
#[derive(uniffi::Record)]
pub struct InboxWarning {
    pub id: String,
    pub cause: WarningCause,
    /// The request whose replies are concerned; absent for the profile's own mailbox.
    pub request_id: Option<String>,
    /// In Unix milliseconds.
    pub start_ms: u64,
    pub end_ms: u64,
}

/// Why the records of a warning were not tried.
#[derive(uniffi::Enum)]
pub enum WarningCause {
    /// The servers deleted them before the profile had read them.
    Deleted,
    /// None of the profile's registrations covers their period.
    MissingKey,
}

#[uniffi::export]
impl Client {
    /// Uses no network.
    pub async fn get_completeness(&self) -> Result<Completeness> {
        self.run_offline(|profile| Ok(profile.get_completeness()?.into())).await
    }

    /// Deletes a warning. Call it only at the user's command.
    pub async fn dismiss_warning(&self, id: String) -> Result<()> {
        self.run_offline(move |profile| Ok(profile.dismiss_warnings(&[id]).map(drop)?)).await
    }
}

impl From<qcf_client::Completeness> for Completeness {
    fn from(completeness: qcf_client::Completeness) -> Self {
        Self {
            is_complete: completeness.is_complete(),
            has_all_devices: completeness.has_all_devices(),
            is_revoked_by_this_profile: completeness.is_revoked_by_this_profile,
            checked_time_ms: completeness.get_checked_time_ms(),
            next_sync_ms: completeness.get_next_sync_ms(),
            deadline_ms: completeness.get_deadline_ms(),
            unchecked_mailbox_count: completeness.count_unchecked_mailboxes() as u32,
            mailboxes: completeness.mailboxes.into_iter().map(Into::into).collect(),
            untried_record_count: completeness.untried_record_count,
            key_status: completeness.key_status.map(Into::into),
            warnings: completeness.warnings.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<qcf_client::MailboxStatus> for MailboxStatus {
    fn from(status: qcf_client::MailboxStatus) -> Self {
        let state = match status.state {
            qcf_client::MailboxState::Checked => MailboxState::Checked,
            qcf_client::MailboxState::Due => MailboxState::Due,
            qcf_client::MailboxState::Unfinished => MailboxState::Unfinished,
        };
        let request_id = format_request_id(status.mailbox);
        Self {
            request_id,
            is_notice_archive: status.mailbox == qcf_client::Mailbox::NoticeArchive,
            is_new_desk: matches!(status.mailbox, qcf_client::Mailbox::Desk(_)),
            state,
            checked_time_ms: status.checked_time_ms,
            due_time_ms: status.due_time_ms,
            deadline_ms: status.deadline_ms,
        }
    }
}

impl From<qcf_client::KeyStatus> for KeyStatus {
    fn from(status: qcf_client::KeyStatus) -> Self {
        match status {
            qcf_client::KeyStatus::Valid => Self::Valid,
            qcf_client::KeyStatus::Expiring { end_ms } => Self::Expiring { end_ms },
            qcf_client::KeyStatus::Expired => Self::Expired,
            qcf_client::KeyStatus::Revoked { time_ms } => Self::Revoked { time_ms },
        }
    }
}

impl From<qcf_client::Warning> for InboxWarning {
    fn from(warning: qcf_client::Warning) -> Self {
        Self {
            id: warning.get_id().to_string(),
            cause: match warning.cause {
                qcf_client::WarningCause::Deleted => WarningCause::Deleted,
                qcf_client::WarningCause::MissingKey => WarningCause::MissingKey,
            },
            request_id: format_request_id(warning.mailbox),
            start_ms: warning.times_ms.start,
            end_ms: warning.times_ms.end,
        }
    }
}

pub(crate) fn format_request_id(mailbox: qcf_client::Mailbox) -> Option<String> {
    mailbox.get_request_id().map(|id| id.to_string())
}
