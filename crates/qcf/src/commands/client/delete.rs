//! `qcf delete`.

use anyhow::anyhow;
use clap::Args;
use qcf_client::{Digest, Error, InputError, Profile};
use serde_json::json;

use super::{
    context::{ProfileArguments, convert_error},
    filter::FilterArguments,
    input::{ask_confirmation, is_interactive},
    render::{format_message, format_message_count},
};
use crate::outcome::{CommandError, CommandResult, Report, print_diagnostic, print_warning};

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
    /// On a terminal, do not ask before deleting by a filter, or ending the follow-ups of a thread
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let profile = arguments.profile.open_profile()?;
    let ids = arguments.filter.select_ids(&profile, &arguments.ids)?;
    // Another row's damage must not prevent a deletion.
    let warnings = profile.list_deletion_warnings(&ids).unwrap_or_default();
    let question = match is_interactive() && !arguments.yes {
        true => prepare_question(&profile, &ids, arguments.ids.is_empty(), !warnings.is_empty()),
        false => Ok(None),
    };
    let question = question.map_err(convert_error)?;
    warnings.iter().for_each(print_warning);
    if let Some(question) = question
        && !ask_confirmation(&question)?
    {
        return Err(CommandError::bad_input(anyhow!("nothing was deleted")));
    }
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
        } else if deletion.possibly_sent_ids.contains(id) {
            ": this profile is a copy or a restored backup, and its original may have sent the note"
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
    Ok(Report::new(json, if ids.is_empty() { "No message matches.".to_owned() } else { text }))
}

/// Lists the messages that a filter has selected. Returns `None` for ids that the user has named,
/// unless their deletion ends the follow-ups of a thread with an answer.
fn prepare_question(
    profile: &Profile,
    ids: &[Digest],
    is_filtered: bool,
    has_warnings: bool,
) -> Result<Option<String>, Error> {
    if is_filtered {
        for message in profile.get_messages(ids)?.iter().rev() {
            print_diagnostic(&format!("{}\n", format_message(message)));
        }
        let count = format_message_count(ids.len(), "");
        return Ok((!ids.is_empty()).then(|| format!("Delete {count}, listed above?")));
    }
    for id in ids.iter().filter(|_| has_warnings) {
        if let Some(thread_id) = profile.get_thread_id(id)?
            && profile.list_thread(&thread_id)?.len() > 1
        {
            return Ok(Some("Delete anyway?".to_owned()));
        }
    }
    Ok(None)
}
