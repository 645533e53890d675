//! `qcf inbox` and `qcf delete`.

use std::collections::BTreeMap;

use clap::Args;
use qcf_client::{Message, Profile, ProfileError};
use serde_json::json;

use super::{
    context::{ProfileArguments, convert_error},
    render::{format_message_count, render_messages},
};
use crate::{
    describe::describe_foreign_registration,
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

#[derive(Args)]
pub struct DeleteArguments {
    /// The id of a message or outbox entry, or its first 8 digits or more. A deleted request gets
    /// no more replies
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run_list(arguments: ListArguments, format: Format) -> CommandResult {
    arguments.profile.warn_if_new();
    let profile = arguments.profile.open_profile()?;
    let messages = match arguments.last {
        Some(count) => list_last_messages(&profile, count),
        None => profile.list_messages(),
    };
    let messages = messages.map_err(convert_error)?;
    let (json, text) = render_messages(&messages, format);
    let summary = format_message_count(messages.len(), "");
    Ok(Report::new(BTreeMap::from([("messages", json)]), text + &summary + "."))
}

pub fn run_delete(arguments: DeleteArguments) -> CommandResult {
    let profile = arguments.profile.open_profile()?;
    let mut ids = profile.find_ids(&arguments.ids).map_err(convert_error)?;
    ids.sort();
    ids.dedup();
    profile.delete_all(&ids).map_err(convert_error)?;
    let text: String = ids.iter().map(|id| format!("Deleted {id}\n")).collect();
    Ok(Report::new(json!({ "deleted": ids }), text))
}

/// Returns them oldest first, and warns of each foreign registration among the older ones.
fn list_last_messages(profile: &Profile, count: u32) -> Result<Vec<Message>, ProfileError> {
    let mut messages = profile.list_newest_messages(0, count)?;
    messages.reverse();
    let notices = profile.list_foreign_registrations()?;
    let unlisted_notices = notices.iter().filter(|notice| !messages.contains(notice));
    unlisted_notices.filter_map(describe_foreign_registration).for_each(print_warning);
    Ok(messages)
}
