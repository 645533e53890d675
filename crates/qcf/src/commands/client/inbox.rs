//! `qcf inbox` and `qcf delete`.

use std::collections::BTreeMap;

use clap::Args;
use serde_json::json;

use super::{
    context::{ProfileArguments, convert_error},
    render::{count_messages, render_messages},
};
use crate::outcome::{CommandResult, Format, Report};

#[derive(Args)]
pub struct ListArguments {
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(Args)]
pub struct DeleteArguments {
    /// The id of a message or outbox entry, or its first 8 digits or more. A deleted request gets no more replies
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run_list(arguments: ListArguments, format: Format) -> CommandResult {
    let messages = arguments.profile.open_profile()?.list_messages().map_err(convert_error)?;
    let (json, text) = render_messages(&messages, format);
    Ok(Report::new(
        BTreeMap::from([("messages", json)]),
        format!("{text}{}.", count_messages(messages.len(), "")),
    ))
}

pub fn run_delete(arguments: DeleteArguments) -> CommandResult {
    let profile = arguments.profile.open_profile()?;
    let ids: Result<Vec<_>, _> =
        arguments.ids.iter().map(|prefix| profile.find_id(prefix)).collect();
    let mut ids = ids.map_err(convert_error)?;
    ids.sort();
    ids.dedup();
    ids.iter().try_for_each(|id| profile.delete(id)).map_err(convert_error)?;
    let text: String = ids.iter().map(|id| format!("Deleted {id}\n")).collect();
    Ok(Report::new(json!({ "deleted": ids }), text))
}
