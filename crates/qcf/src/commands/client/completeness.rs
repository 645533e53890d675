//! What a profile has and has not read, as JSON and as text, and `qcf dismiss`.

use clap::Args;
use qcf_client::{
    Completeness, Digest, KeyStatus, Mailbox, MailboxState, Message, Warning, WarningCause,
};
use serde::Serialize;
use serde_json::json;

use super::context::{ProfileArguments, convert_error};
use crate::{
    describe::{
        describe_foreign_registration, describe_key_status, describe_warning, format_short_id,
    },
    outcome::{CommandResult, Report},
};

/// Ends a sentence about an unknown device.
pub const REVOCATION_COMMAND: &str =
    "`qcf register ADDRESS --revoke-others` revokes all devices but this one.";

#[derive(Args)]
pub struct DismissArguments {
    /// The id of a warning, or its first 8 digits or more
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
    #[command(flatten)]
    profile: ProfileArguments,
}

/// The fields that `fetch`, `sync`, `inbox` and `watch` share.
#[derive(Serialize)]
pub struct CompletenessJson {
    is_complete: bool,
    checked_time_ms: Option<u64>,
    deadline_ms: Option<u64>,
    unchecked_mailbox_count: usize,
    checks: Vec<CheckJson>,
    untried_record_count: u64,
    key_status: Option<&'static str>,
    missed_periods: Vec<u32>,
    stored_warnings: Vec<WarningJson>,
    pub warnings: Vec<String>,
}

#[derive(Serialize)]
struct CheckJson {
    request_id: Option<Digest>,
    is_notice_archive: bool,
    is_new_desk: bool,
    is_random: bool,
    state: MailboxState,
    checked_time_ms: Option<u64>,
    due_time_ms: Option<u64>,
    deadline_ms: Option<u64>,
}

#[derive(Serialize)]
struct WarningJson {
    id: Digest,
    cause: WarningCause,
    request_id: Option<Digest>,
    is_random: bool,
    first_period: u32,
    last_period: u32,
}

impl CompletenessJson {
    /// `notices` are the foreign registrations to warn of.
    pub fn new(completeness: &Completeness, notices: &[Message]) -> Self {
        let checks = completeness.mailboxes.iter().map(|status| CheckJson {
            request_id: status.mailbox.get_request_id(),
            is_notice_archive: status.mailbox == Mailbox::NoticeArchive,
            is_new_desk: matches!(status.mailbox, Mailbox::Desk(_)),
            is_random: matches!(status.mailbox, Mailbox::Random(_) | Mailbox::Shared(_)),
            state: status.state,
            checked_time_ms: status.checked_time_ms,
            due_time_ms: status.due_time_ms,
            deadline_ms: status.deadline_ms,
        });
        let stored_warnings = completeness.warnings.iter().map(|warning| WarningJson {
            id: warning.get_id(),
            cause: warning.cause,
            request_id: warning.mailbox.get_request_id(),
            is_random: matches!(warning.mailbox, Mailbox::Random(_) | Mailbox::Shared(_)),
            first_period: warning.periods.start,
            last_period: warning.periods.end - 1,
        });
        Self {
            is_complete: completeness.is_complete(),
            checked_time_ms: completeness.get_checked_time_ms(),
            deadline_ms: completeness.get_deadline_ms(),
            unchecked_mailbox_count: completeness.count_unchecked_mailboxes(),
            checks: checks.collect(),
            untried_record_count: completeness.untried_record_count,
            key_status: completeness.key_status.map(|status| match status {
                KeyStatus::Valid => "valid",
                KeyStatus::Expiring { .. } => "expiring",
                KeyStatus::Expired => "expired",
                KeyStatus::Revoked { .. } => "revoked",
            }),
            missed_periods: completeness.list_missed_periods(),
            stored_warnings: stored_warnings.collect(),
            warnings: list_warnings(completeness, notices),
        }
    }
}

pub fn run_dismiss(arguments: DismissArguments) -> CommandResult {
    let profile = arguments.profile.open_profile()?;
    let ids = profile.dismiss_warnings(&arguments.ids).map_err(convert_error)?;
    let text: String = ids.iter().map(|id| format!("Dismissed {id}\n")).collect();
    Ok(Report::new(json!({ "dismissed": ids }), text))
}

/// Returns each warning with the command that ends it.
pub fn list_warnings(completeness: &Completeness, notices: &[Message]) -> Vec<String> {
    let describe_stored = |warning: &Warning| {
        let id = format_short_id(&warning.get_id());
        format!("{} `qcf dismiss {id}` ends this warning.", describe_warning(warning))
    };
    let describe_notice = |notice: &Message| {
        let (text, id) =
            (describe_foreign_registration(notice)?, format_short_id(&notice.device.as_ref()?.id));
        Some(format!(
            "{text} `qcf devices --trust {id}` marks it, and ends this warning. Otherwise, {REVOCATION_COMMAND}"
        ))
    };
    let key_warning = describe_key_status(completeness, "Run `qcf register`");
    let warnings = completeness.warnings.iter().map(describe_stored).chain(key_warning);
    warnings.chain(notices.iter().filter_map(describe_notice)).collect()
}
