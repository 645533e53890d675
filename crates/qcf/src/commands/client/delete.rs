//! `qcf delete`.

use clap::Args;
use qcf_client::{Error, InputError};
use serde_json::json;

use super::{
    context::{ProfileArguments, convert_error},
    filter::FilterArguments,
};
use crate::outcome::{CommandError, CommandResult, Report};

#[derive(Args)]
pub struct Arguments {
    /// The id of a message, outbox entry or draft, or its first 8 digits or more. A sent request
    /// then gets no more replies. A received one takes your replies and reply drafts with it
    #[arg(
        value_name = "ID",
        required_unless_present = "FilterArguments",
        conflicts_with = "FilterArguments"
    )]
    ids: Vec<String>,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let profile = arguments.profile.open_profile()?;
    let ids = arguments.filter.select_ids(&profile, &arguments.ids)?;
    let deletion = profile.delete_all(&ids).map_err(|error| match error {
        Error::Input(InputError::DraftAlreadySent { .. }) => CommandError::bad_input(
            anyhow::Error::new(error).context("it is too late to cancel, and nothing was deleted"),
        ),
        error => convert_error(error),
    })?;
    let describe_id = |id| {
        let effect = if deletion.cancelled_ids.contains(id) {
            ": the send is cancelled, and nothing has left this device"
        } else if deletion.not_withdrawn_ids.contains(id) {
            ": it has left this device, so it is too late to withdraw it"
        } else {
            ""
        };
        format!(
            "{} {id}{effect}\n",
            if ids.binary_search(id).is_ok() { "Deleted" } else { "Also deleted" }
        )
    };
    let dependent_ids: Vec<_> =
        deletion.deleted_ids.iter().filter(|id| ids.binary_search(id).is_err()).collect();
    let text: String = ids.iter().chain(dependent_ids.iter().copied()).map(describe_id).collect();
    let json = json!({
        "deleted": ids,
        "also_deleted": dependent_ids,
        "cancelled": deletion.cancelled_ids,
        "not_withdrawn": deletion.not_withdrawn_ids,
    });
    Ok(Report::new(json, text))
}
