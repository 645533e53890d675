//! `qcf inbox`.

use clap::Args;
use qcf_client::{Message, Profile, ProfileError};
use serde::Serialize;

use super::{
    completeness::CompletenessJson,
    context::{ProfileArguments, convert_error},
    render::{MessageJson, format_message_count, render_messages},
};
use crate::{
    describe::{describe_completeness, describe_deadline},
    outcome::{CommandResult, Format, Report, print_warning},
};

#[derive(Args)]
pub struct ListArguments {
    /// List only the newest N messages
    #[arg(long, value_name = "N")]
    last: Option<u32>,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(Serialize)]
struct InboxJson<'a> {
    #[serde(flatten)]
    completeness: CompletenessJson,
    messages: Vec<MessageJson<'a>>,
}

pub fn run_list(arguments: ListArguments, format: Format) -> CommandResult {
    arguments.profile.warn_if_new();
    let profile = arguments.profile.open_profile()?;
    let completeness = profile.get_completeness().map_err(convert_error)?;
    let messages = match arguments.last {
        Some(count) => list_last_messages(&profile, count),
        None => profile.list_messages(),
    };
    let messages = messages.map_err(convert_error)?;
    let mut unlisted_notices = profile.list_foreign_registrations().map_err(convert_error)?;
    unlisted_notices.retain(|notice| !messages.contains(notice));
    let summary = format_message_count(messages.len(), "");
    let deadline = describe_deadline(&completeness).unwrap_or_default();
    let summary = format!("{summary}. {}\n{deadline}", describe_completeness(&completeness));
    let completeness = CompletenessJson::new(&completeness, &unlisted_notices);
    completeness.warnings.iter().for_each(print_warning);
    let (messages, text) = render_messages(&messages, format);
    Ok(Report::new(InboxJson { completeness, messages }, text + &summary))
}

/// Returns them oldest first.
fn list_last_messages(profile: &Profile, count: u32) -> Result<Vec<Message>, ProfileError> {
    let mut messages = profile.list_newest_messages(0, count)?;
    messages.reverse();
    Ok(messages)
}
