//! `qcf outbox`.

use clap::Args;
use qcf_client::{
    Address, BackupStatus, Client, Digest, Draft, DraftStatus, Error, Network, OutboxEntry,
    Profile, ProfileError, ProfileErrorKind, QueueState, Recipient, SearchResult, SendStatus,
    explanation::{
        SAVED_COPY_TEXT, describe_entry, describe_search_result, describe_status, get_status_name,
    },
};
use serde_json::{Value, json};

use super::{
    context::{ClientArguments, convert_error},
    thread::{encode_sent_note, format_sent_note},
};
use crate::{
    describe::{encode_session_key, format_short_id},
    describe_send::describe_dequeued_draft,
    outcome::{CommandError, CommandResult, Report, print_warning},
    progress::Progress,
    runtime::block_on,
    terminal::{escape_line, quote_text},
};

#[derive(Args)]
pub struct Arguments {
    /// Look in its recipient's mailbox for each record that has no receipt, or only for entry ID. That
    /// makes it saved, or after its expiry refused. It can show a server, or someone who watches the
    /// connection, whom you wrote to
    #[arg(long, value_name = "ID")]
    search: Option<Option<String>>,
    /// Also collect the receipts of queued notes. That shows someone who watches the connection that you
    /// have written
    #[arg(long, conflicts_with = "search")]
    collect: bool,
    #[command(flatten)]
    client: ClientArguments,
}

/// What the profile and this command know of an outbox entry besides its status.
#[derive(Default)]
struct EntryDetails {
    draft: Option<Draft>,
    backup_status: Option<BackupStatus>,
    /// Replaces the explanation of the status.
    explanation: Option<String>,
    search_result: Option<SearchResult>,
    is_uploading_in_queue: bool,
}

pub fn run(arguments: Arguments) -> CommandResult {
    arguments.client.profile.warn_if_new();
    let client = arguments.client.open_client()?;
    let search_results = block_on(async {
        let _progress = Progress::start("collecting receipts");
        match &arguments.search {
            Some(prefix) => search_entries(&client, prefix.as_deref()).await,
            None => collect_receipts(&client, arguments.collect).await.map(|()| Vec::new()),
        }
        .map_err(convert_error)
    })?;
    let network = client.get_core().get_network();
    let render_with_details = |entry: &OutboxEntry| {
        let details = load_details(client.get_profile(), entry, &network).map_err(convert_error)?;
        let search_result = search_results.iter().find(|it| it.0 == entry.get_id()).map(|it| it.1);
        Ok(render_entry(entry, &EntryDetails { search_result, ..details }, &network))
    };
    let entries = client.get_profile().list_outbox().map_err(convert_error)?;
    let (json, lines): (Vec<_>, String) =
        entries.iter().map(render_with_details).collect::<Result<_, CommandError>>()?;
    let restored = client.get_profile().list_restored_requests().map_err(convert_error)?;
    let lines = String::from_iter(restored.iter().map(|it| format_sent_note(it) + "\n")) + &lines;
    let drafts = client.get_profile().list_drafts_with_sending_flag().map_err(convert_error)?;
    let render_with_copy = |(draft, is_sending): &(Draft, bool)| {
        let has_saved_copy = client.get_profile().has_saved_copy(draft).map_err(convert_error)?;
        let is_unanswerable =
            client.get_profile().is_unanswerable_reply(draft).map_err(convert_error)?;
        let queue_state = client.get_profile().get_queue_state(&draft.id).map_err(convert_error)?;
        Ok(render_draft(draft, *is_sending, queue_state, has_saved_copy, is_unanswerable))
    };
    let (drafts_json, draft_lines): (Vec<_>, String) =
        drafts.iter().map(render_with_copy).collect::<Result<_, CommandError>>()?;
    let text = match (lines.is_empty(), drafts.is_empty()) {
        (true, true) => "The outbox is empty.\n".to_owned(),
        _ => lines + &draft_lines,
    };
    let mut json = json!({ "entries": json, "drafts": drafts_json });
    if !restored.is_empty() {
        json["restored"] = restored.iter().map(encode_sent_note).collect();
    }
    Ok(Report::new(json, text))
}

/// Returns the sentence that says how to search for the record of entry `id`.
pub fn format_search_command(id: &Digest) -> String {
    format!("`qcf outbox --search {}` searches for it.", format_short_id(id))
}

/// Returns what `qcf send --draft ID` needs to send `draft` as it is.
pub fn get_named_option(draft: &Draft) -> &'static str {
    if draft.is_named() { " --named" } else { "" }
}

/// The outbox can be listed without a connection, and from a profile that takes no write.
async fn collect_receipts(client: &Client, includes_queued: bool) -> Result<(), Error> {
    let result = match includes_queued {
        true => client.collect_all_receipts().await,
        false => client.collect_receipts().await,
    };
    let cause = match result {
        Ok(None) => return Ok(()),
        Ok(Some(error)) => error.to_string(),
        Err(Error::Profile(
            error @ ProfileError {
                kind: ProfileErrorKind::Io(_) | ProfileErrorKind::Locked, ..
            },
        )) => error.to_string(),
        Err(error) => return Err(error),
    };
    print_warning(format!(
        "the pending receipts could not be collected, so run this command again: {cause}"
    ));
    Ok(())
}

async fn search_entries(
    client: &Client,
    prefix: Option<&str>,
) -> Result<Vec<(Digest, SearchResult)>, Error> {
    let Some(prefix) = prefix else { return client.search_unknown_records().await };
    let id = client.get_profile().find_id(prefix)?;
    Ok(vec![(id, client.search_unknown_record(&id).await?)])
}

fn load_details(
    profile: &Profile,
    entry: &OutboxEntry,
    network: &Network,
) -> Result<EntryDetails, Error> {
    let id = entry.get_id();
    let draft = profile.get_sent_draft(&id)?;
    let resent_id = match draft.as_ref().map(|it| profile.get_draft_status(&it.id)).transpose()? {
        Some(Some(DraftStatus::Sent { record_id })) if record_id != id => Some(record_id),
        _ => profile.find_resent_copy(&id)?,
    };
    let backup_status = profile.get_backup_status(&id)?;
    let (is_queued_send, is_uploading) =
        (profile.is_queued_send(&id)?, matches!(entry.status, SendStatus::Uploading(_)));
    let explanation = match resent_id {
        Some(id) => format!("Its note was sent again, as {}.", format_short_id(&id)),
        None if is_queued_send && !is_uploading => {
            describe_entry(profile, entry, network)? + " `qcf outbox --collect` does it."
        }
        None => describe_entry(profile, entry, network)?,
    };
    Ok(EntryDetails {
        draft,
        backup_status,
        explanation: Some(explanation),
        search_result: None,
        is_uploading_in_queue: is_queued_send && is_uploading,
    })
}

fn render_draft(
    draft: &Draft,
    is_sending: bool,
    queue_state: Option<QueueState>,
    has_saved_copy: bool,
    is_unanswerable: bool,
) -> (Value, String) {
    let (title, address, request_id) = match &draft.recipient {
        Recipient::Address { address, is_named } => {
            let kind = if *is_named { "draft of a named request" } else { "draft" };
            (format!("{kind} to {}", escape_line(address)), Some(address), None)
        }
        Recipient::SenderOf { request_id } => {
            (format!("draft of a reply to {}", format_short_id(request_id)), None, Some(request_id))
        }
    };
    let short_id = format_short_id(&draft.id);
    let is_queued = queue_state == Some(QueueState::Waiting);
    let mut status = match is_sending {
        true => format!("being sent (`qcf delete {short_id}` cancels it)"),
        false if is_queued => format!("queued for `qcf sync` (`qcf delete {short_id}` cancels it)"),
        false if has_saved_copy => {
            format!("not sent (`qcf delete {short_id}` erases it)\n  {SAVED_COPY_TEXT}")
        }
        false if is_unanswerable => {
            format!("not sent, and cannot be sent (`qcf delete {short_id}` erases it)")
        }
        false => {
            format!("not sent (`qcf send --draft {short_id}{}` sends it)", get_named_option(draft))
        }
    };
    status.extend(
        queue_state.as_ref().and_then(describe_dequeued_draft).map(|it| format!("\n  {it}")),
    );
    let text = format!("{}\n  {title}: {status}\n{}\n", draft.id, quote_text(&draft.note, "  | "));
    let json = json!({
        "id": draft.id,
        "address": address,
        "request_id": request_id,
        "note": draft.note,
        "is_named": draft.is_named(),
        "is_sending": is_sending,
        "is_queued": is_queued,
    });
    (json, text)
}

/// Returns the lines that report the new status of `entry`.
pub fn format_entry(entry: &OutboxEntry, network: &Network) -> String {
    render_entry(entry, &EntryDetails::default(), network).1
}

fn render_entry(entry: &OutboxEntry, details: &EntryDetails, network: &Network) -> (Value, String) {
    let (id, log, draft) = (entry.get_id(), entry.get_log(), details.draft.as_ref());
    let (note, is_named) = (draft.map(|draft| draft.note.as_str()), draft.map(Draft::is_named));
    let name = get_status_name(&entry.status, details.backup_status);
    let explanation = describe_status(&entry.status, details.backup_status, network);
    let explanation = details.explanation.as_ref().unwrap_or(&explanation);
    let (outcome, position, mut detail) = match &entry.status {
        SendStatus::Saved(proof) => {
            let (period, mailbox, position) = (log.period, log.mailbox, proof.position);
            (
                "saved",
                Some(position),
                format!(" (period {period}, mailbox {mailbox}, position {position})"),
            )
        }
        SendStatus::Refused => ("refused", None, format!("\n  {explanation}")),
        _ => ("unknown", None, format!("\n  {explanation}")),
    };
    let search_text = details.search_result.and_then(describe_search_result);
    let is_searchable = matches!(entry.status, SendStatus::Unknown | SendStatus::Unresolvable);
    let advice = search_text.clone().or_else(|| is_searchable.then(|| format_search_command(&id)));
    detail.extend(advice.map(|advice| format!("\n  {advice}")));
    // No backup leaves without a note that may return to the queue.
    if details.backup_status == Some(BackupStatus::Missing) && !details.is_uploading_in_queue {
        detail += "\n  Your codename may not restore it: `qcf codename` backs it up.";
    }
    let title = match is_named {
        Some(true) => "named request to",
        _ if entry.is_reply() => "reply to",
        _ => "to",
    };
    let session_key = entry.session_key.as_ref().map(encode_session_key);
    let recipient = entry.address.as_ref().map_or("an anonymous source", Address::as_str);
    let key_line =
        session_key.as_ref().map(|key| format!("  session key {key}\n")).unwrap_or_default();
    let note_lines = note.map(|note| quote_text(note, "  | ") + "\n").unwrap_or_default();
    let text = format!(
        "{id}\n  {title} {recipient}: {}{detail}\n{key_line}{note_lines}",
        name.to_lowercase()
    );
    let json = json!({
        "id": id,
        "outcome": outcome,
        "final": entry.status.is_final(),
        "is_accepted": entry.status.is_accepted(),
        "is_backed_up": details.backup_status.map(BackupStatus::is_agreed),
        "search_result": search_text,
        "receipt_due_ms": entry.status.get_pending_receipt().map(|pending| pending.due_ms),
        "address": entry.address,
        "period": log.period,
        "mailbox": log.mailbox,
        "position": position,
        "session_key": session_key,
        "note": note,
        "is_named": is_named,
    });
    (json, text)
}
