//! `qcf inbox`.

use clap::Args;
use qcf_client::{InboxFilter, Message, Profile, ProfileError};
use serde::Serialize;

use super::{
    completeness::CompletenessJson,
    context::{ProfileArguments, convert_error},
    filter::FilterArguments,
    render::{MessageJson, format_message_count, render_messages},
};
use crate::{
    describe::{describe_completeness, describe_deadline, describe_expiring_requests},
    outcome::{CommandResult, Format, Report, print_warning},
};

#[derive(Args)]
pub struct ListArguments {
    /// List only the newest N messages
    #[arg(long, value_name = "N")]
    last: Option<u32>,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(Serialize)]
struct InboxJson<'a> {
    #[serde(flatten)]
    completeness: CompletenessJson,
    unread_count: u32,
    messages: Vec<MessageJson<'a>>,
}

pub fn run_list(arguments: ListArguments, format: Format) -> CommandResult {
    arguments.profile.warn_if_new();
    let profile = arguments.profile.open_profile()?;
    let completeness = profile.get_completeness().map_err(convert_error)?;
    let filter = arguments.filter.to_filter();
    let messages = match arguments.last {
        None if filter == InboxFilter::default() => profile.list_messages(),
        count => list_last_messages(&profile, &filter, count.unwrap_or(u32::MAX)),
    };
    let messages = messages.map_err(convert_error)?;
    let mut unlisted_notices = profile.list_foreign_registrations().map_err(convert_error)?;
    unlisted_notices.retain(|notice| !messages.contains(notice));
    let summary = format_message_count(messages.len(), "");
    let deadline = describe_deadline(&completeness).unwrap_or_default();
    let summary = format!("{summary}. {}\n{deadline}", describe_completeness(&completeness));
    let mut completeness = CompletenessJson::new(&completeness, &unlisted_notices);
    let inbox_summary = profile.get_inbox_summary().map_err(convert_error)?;
    completeness.warnings.extend(describe_expiring_requests(&inbox_summary));
    completeness.warnings.iter().for_each(print_warning);
    let (messages, text) = render_messages(&messages, format);
    Ok(Report::new(
        InboxJson { completeness, unread_count: inbox_summary.unread_count, messages },
        text + &summary,
    ))
}

/// Returns them oldest first.
fn list_last_messages(
    profile: &Profile,
    filter: &InboxFilter,
    count: u32,
) -> Result<Vec<Message>, ProfileError> {
    let (mut messages, _) = profile.search_messages(filter, 0, count)?;
    messages.reverse();
    Ok(messages)
}
