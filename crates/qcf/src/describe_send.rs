//! What the command line and the local page say about a send.

use crate::describe::format_short_id;
use qcf_client::{
    Address, Client, Digest, Draft, Network, Profile, ProfileError, QueueState, Recipient,
    SentNote, SyncUpload,
    explanation::{SAVED_COPY_TEXT, describe_resend, find_hidden_characters},
};

pub const ADOPTED_CODENAME_TEXT: &str = "These words are now this profile's codename. Whoever knows \
    them can read every anonymous request that you send from here, to any address, and its replies.";
pub const UNADOPTED_CODENAME_TEXT: &str = "These words are not this profile's codename, so they will \
    not restore what you send from here, follow-ups included.";
pub const NAMED_REQUEST_WARNING: &str =
    "A named request is signed: its recipient can prove to anyone that your address sent the note.";
pub const PROOF_EMAIL_WARNING: &str = "The servers that receive it see its headers, in which many \
    mail programs include your IP address.";
pub const UNKNOWN_UPLOAD_TEXT: &str = "The profile was busy or unreadable, so this sync cannot say what it has \
    sent, or how many notes are queued.";

/// Returns what their backups say about the restored requests among `notes`.
pub fn describe_restored_outcomes<'a>(
    notes: impl IntoIterator<Item = &'a SentNote>,
) -> &'static str {
    match notes.into_iter().all(|note| note.status.is_some() || note.is_agreed) {
        true => "The servers accepted every restored request, so you need not send any again.",
        false => {
            "Unless it is marked as accepted, a backup does not say whether its request arrived. Only the outcome of the send, or a reply, shows that."
        }
    }
}

/// Returns what the user should confirm before the page sends `draft`.
pub fn describe_send_warnings(
    client: &Client,
    draft: &Draft,
    allows_empty_note: bool,
) -> Option<String> {
    // A profile that cannot be read fails the send itself.
    let get_instruction = |_: &Digest| "Its entry under Sent has a button for that.".to_owned();
    let network = client.get_core().get_network();
    let offer = describe_unknown_copy(client.get_profile(), draft, get_instruction, &network)
        .ok()
        .flatten();
    let warnings = describe_input_warnings(client, draft, allows_empty_note);
    offer.into_iter().chain(warnings).reduce(|offer, warnings| format!("{offer} {warnings}"))
}

/// Returns what to confirm if a running send, or an entry without a receipt, has the note of `draft`.
/// `get_instruction` says how to search for that entry.
pub fn describe_unknown_copy(
    profile: &Profile,
    draft: &Draft,
    get_instruction: impl FnOnce(&Digest) -> String,
    network: &Network,
) -> Result<Option<String>, ProfileError> {
    // A send goes from the first state to the second, so it cannot pass between the two reads.
    if profile.has_sending_copy(draft)? {
        let text = "You have sent this note before, and that send is still running, so sending it again would deliver it twice.";
        return Ok(Some(text.to_owned()));
    }
    let Some(id) = profile.find_unknown_copy(draft)? else { return Ok(None) };
    let entry = profile.get_outbox_entry(&id)?;
    Ok(entry.map(|entry| describe_resend(&entry.status, &get_instruction(&id), network)))
}

/// Returns what looks mistyped in `draft`, and whether it would deliver a saved note twice or take
/// several records.
pub fn describe_input_warnings(
    client: &Client,
    draft: &Draft,
    allows_empty_note: bool,
) -> Option<String> {
    let mut sentences = Vec::new();
    if let Recipient::Address { address, .. } = &draft.recipient
        && let Ok(address) = Address::parse(address)
    {
        sentences.extend(client.find_address_hint(&address).map(|hint| hint.to_string()));
    }
    sentences.extend(find_hidden_characters(&draft.note).map(|hint| hint.to_string()));
    // A profile that cannot be read fails the send itself.
    if client.get_profile().has_saved_copy(draft).unwrap_or_default() {
        sentences.push(SAVED_COPY_TEXT.to_owned());
    }
    if draft.note.trim().is_empty() && !allows_empty_note {
        sentences.push("The note is empty.".to_owned());
    }
    sentences
        .extend(client.get_profile().measure_draft(draft).ok().and_then(|it| it.describe_cost()));
    (!sentences.is_empty()).then(|| sentences.join(" "))
}

/// Returns what a sync has done for the queue, in sentences. There is none if nothing was queued.
pub fn describe_upload(upload: &SyncUpload) -> Vec<String> {
    let accepted = upload.accepted_ids.iter().map(|id| {
        format!("Sent a queued note, which the servers have accepted: {}.", format_short_id(id))
    });
    let waiting = upload.delay.map(|delay| match upload.queued_count {
        1 => format!("1 queued note waits for a later sync: {delay}."),
        count => format!("{count} queued notes wait for later syncs: {delay}."),
    });
    accepted.chain(waiting).collect()
}

/// Returns a sentence for each note that has left the queue, and has not arrived or may not have.
pub fn describe_queue_failures(upload: &SyncUpload) -> impl Iterator<Item = String> {
    let rejected = upload.rejected_drafts.iter().map(|(id, error)| {
        let id = format_short_id(id);
        format!("The queued note {id} cannot be sent, and is a draft again: {error}.")
    });
    let lost = upload.possibly_lost_ids.iter().map(|id| {
        let id = format_short_id(id);
        format!("The queued note {id} may not have arrived. Its outbox entry says what you can do.")
    });
    rejected.chain(lost)
}

/// Returns why a draft with `state` is no longer queued, if it is not.
pub fn describe_dequeued_draft(state: &QueueState) -> Option<String> {
    match state {
        QueueState::Edited => {
            Some("This note has left the queue, because it was edited. No sync sends it until you queue it again.".to_owned())
        }
        QueueState::Rejected(error) => Some(format!("This note has left the queue: {error}.")),
        _ => None,
    }
}
