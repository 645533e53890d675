//! The outbox and its receipts.

use std::time::UNIX_EPOCH;

use axum::{
    http::header::{CONTENT_DISPOSITION, CONTENT_TYPE},
    response::{IntoResponse, Redirect, Response},
};
use maud::{Markup, html};
use qcf_client::{
    BackupStatus, Digest, DraftStatus, Error, InputError, OutboxEntry, Profile, ProfileError,
    Receipt, Recipient, SearchResult, SendStatus, SentNote, SessionKey,
    explanation::{
        FOLLOW_UP_LOSS_TEXT, describe_entry, describe_reply_retention, describe_search_result,
        get_status_name,
    },
};
use serde::Deserialize;

use super::{
    AppState, IdQuery, Query,
    pagination::{PAGE_SIZE, PageQuery, Pagination},
    queue::render_queue,
    write::{filter_drafts, format_draft_link, redirect_to_draft, render_draft_list},
};
use crate::{
    describe::{encode_session_key, format_time},
    describe_send::{NAMED_REQUEST_WARNING, describe_restored_outcomes},
    ui::{
        format::{format_short_id, render_address, render_note, render_time},
        layout::{
            PageError, PageResult, Section, Tone, add_refresh_header, render_action, render_badge,
            render_banner, render_delete_form,
        },
    },
};

/// Every 30 s at the default slot length.
const REFRESHES_PER_SLOT: u64 = 40;
/// The page says that a receipt is late after this delay.
const OVERDUE_DELAY_MS: u64 = 20_000;
/// While only a backup is unfinished.
const BACKUP_REFRESH_INTERVAL_S: u64 = 2;
pub const RESTORED_EXCERPT_TEXT: &str = "A backup holds about the first 300 characters of a note, so a \
    longer one is cut off here. That does not shorten what the recipient gets.";

#[derive(Deserialize)]
pub struct EntryQuery {
    id: Digest,
    /// Whether the user has just tried to delete the entry's draft.
    #[serde(default)]
    is_too_late: bool,
    /// Why the search that redirected here has left the entry unknown.
    search: Option<SearchFailure>,
    /// Why the collection that redirected here has left the entry without a receipt, if it has.
    collection: Option<CollectionFailure>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum CollectionFailure {
    NoAnswer,
    NoReceipt,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SearchFailure {
    NotDue,
    NotNeeded,
    NotExpired,
    PeriodDeleted,
    Unfinished,
}

/// An outbox entry with the state of its codename backup.
struct ShownEntry {
    entry: OutboxEntry,
    backup_status: Option<BackupStatus>,
    /// Whether a sync has sent it, so that no receipt comes unasked.
    is_queued_send: bool,
}

pub async fn show_outbox(app: AppState, Query(query): Query<PageQuery>) -> PageResult {
    let read_page = app.use_profile(move |profile| {
        let pagination = Pagination::new(&query, profile.count_outbox_entries()?);
        let drafts = profile.list_drafts_with_sending_flag()?;
        let entries = profile.list_newest_outbox_entries(pagination.get_offset(), PAGE_SIZE)?;
        let sent_drafts = entries.iter().map(|entry| profile.get_sent_draft(&entry.get_id()));
        let sent_drafts = sent_drafts.collect::<Result<Vec<_>, _>>()?;
        let entries = entries.into_iter().map(|entry| ShownEntry::load(profile, entry));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        Ok((filter_drafts(&drafts, true), entries, sent_drafts, pagination))
    });
    let (sending_drafts, entries, sent_drafts, pagination) = read_page.await?;
    let failed_drafts = app.use_profile(|profile| Ok(profile.list_failed_drafts()?)).await?;
    let restored = match pagination.get_offset() {
        0 => app.use_profile(|profile| Ok(profile.list_restored_requests()?)).await?,
        _ => Vec::new(),
    };
    let queue = render_queue(&app).await?;
    let has_earlier_list =
        !(sending_drafts.is_empty() && queue.0.is_empty() && failed_drafts.is_empty());
    let content = html! {
        .heading {
            h1 { "Sent" }
        }
        @if !app.client.get_profile().is_temporary() {
            p.status { "This device keeps each entry until you delete it. The note of a saved one is erased after a month." }
        }
        (render_draft_list("Being sent", &sending_drafts))
        (queue)
        (render_draft_list("Not sent: open one to send it again", &failed_drafts))
        @if has_earlier_list && !entries.is_empty() { h2 { "Other notes" } }
        @if entries.is_empty() && sending_drafts.is_empty() && failed_drafts.is_empty() && restored.is_empty() {
            .card.empty { p.muted { "Nothing has been sent." } }
        } @else if !entries.is_empty() {
            ol.list {
                @for (ShownEntry { entry, backup_status, .. }, draft) in entries.iter().zip(&sent_drafts) {
                    @let id = entry.get_id();
                    li { a href={ "record?id=" (id) } { .row {
                        span { strong { (render_title(entry)) } " " (render_status_badge(&entry.status, *backup_status)) }
                        (entry.status.find_send_time_ms().map(render_time).unwrap_or_default())
                    } @if let Some(draft) = draft { (render_note(&draft.note)) } } }
                }
            }
        }
        (pagination.render(""))
        @if !restored.is_empty() { h2 { "Restored from a codename" } p.hint { (describe_restored_outcomes(&restored)) " " (RESTORED_EXCERPT_TEXT) } }
        @for request in &restored {
            article.card {
                .row {
                    @if let Some(address) = &request.address {
                        span { strong { "To " (render_address(address)) } " " (render_restored_badge(request)) }
                    }
                    (request.time_ms.map(render_time).unwrap_or_default())
                }
                (render_note(&request.note))
                (render_delete_form(&format!("delete-record?id={}", request.id), &format!("This device reads no more replies to it. {FOLLOW_UP_LOSS_TEXT} The codename can restore it again.")))
            }
        }
    };
    let response = app.render_page(Section::Sent, content).await?;
    Ok(match sending_drafts.is_empty() {
        true => refresh_while_pending(&app, response, &entries),
        false => add_refresh_header(response, 1),
    })
}

/// Searches for the one record whose page has the button.
pub async fn search_unknown_records(
    app: AppState,
    Query(IdQuery { id }): Query<IdQuery>,
) -> PageResult {
    let failure = match app.client.search_unknown_record(&id).await? {
        SearchResult::Resolved => return Ok(redirect_to_entry(&id)),
        SearchResult::NotDue => "not_due",
        SearchResult::NotNeeded => "not_needed",
        SearchResult::NotExpired { .. } => "not_expired",
        SearchResult::PeriodDeleted => "period_deleted",
        SearchResult::Unfinished => "unfinished",
    };
    Ok(Redirect::to(&format!("record?id={id}&search={failure}")).into_response())
}

pub async fn show_entry(app: AppState, Query(query): Query<EntryQuery>) -> PageResult {
    let id = query.id;
    // A tab may still show an entry whose note has become a draft again, to take a later slot.
    if app.use_profile(move |profile| Ok(profile.get_outbox_entry(&id)?)).await?.is_none() {
        return Ok(Redirect::to("sent").into_response());
    }
    let (shown, receipt) = load_entry(&app, id).await?;
    let (entry, backup_status) = (&shown.entry, shown.backup_status);
    let search_failure = query.search.filter(|_| !entry.status.is_resolved());
    let draft = app.load_sent_draft(id).await?;
    let draft_status = match draft.as_ref().map(|draft| draft.id) {
        Some(draft_id) if entry.status == SendStatus::Refused => {
            app.load_draft_status(draft_id).await?
        }
        _ => None,
    };
    let resent_id = app.use_profile(move |profile| Ok(profile.find_resent_copy(&id)?)).await?;
    let (explained_entry, network) = (entry.clone(), app.client.get_core().get_network());
    let explanation =
        app.use_profile(move |it| Ok(describe_entry(it, &explained_entry, &network)?)).await?;
    let resent_status = resent_id.map(|record_id| DraftStatus::Sent { record_id });
    let consequence = match entry.session_key {
        _ if entry.status == SendStatus::Refused => match draft_status {
            Some(DraftStatus::Unsent(_) | DraftStatus::Sending(_)) => {
                "The note is overwritten on this device, with any edits of it. If it is being sent again, that is cancelled."
            }
            _ => "The note is overwritten on this device.",
        },
        Some(_) => {
            "The note, the receipt and the session key are overwritten on this device. The reply is not withdrawn."
        }
        None if backup_status.is_some() => {
            "The note and the receipt are overwritten on this device, which then reads no more replies. Neither the request nor its backup is withdrawn: whoever has your codename can still restore the note and its replies."
        }
        None => {
            "The note and the receipt are overwritten on this device, which then reads no more replies. Those in the inbox stay. The request is not withdrawn."
        }
    };
    let mut warnings = app.use_profile(move |it| Ok(it.list_deletion_warnings(&[id])?)).await?;
    let is_resendable = matches!(
        entry.status,
        SendStatus::KeyAbandoned(_) | SendStatus::Incomplete | SendStatus::Unresolvable
    );
    warnings.extend(is_resendable.then_some("A draft for sending it again stays under Write."));
    let is_overdue = !shown.is_queued_send && is_receipt_overdue(&app, &entry.status).await?;
    let expiry_ms = entry.get_expiry_ms(app.client.get_core().get_network().get_schedule());
    let search_button = render_action(&format!("search-logs?id={id}"), "Search the mailbox");
    let content = html! {
        @if query.is_too_late {
            (render_banner(Tone::Caution, "It is too late to cancel: the note has left this device. Nothing was deleted."))
        }
        @if let Some(text) = search_failure.and_then(|it| describe_search_result(it.to_result(expiry_ms))) {
            (render_banner(Tone::Caution, &text))
        }
        @if let Some((failure, pending)) = query.collection.zip(entry.status.get_pending_receipt()) {
            (render_banner(Tone::Caution, &failure.describe(pending.due_ms)))
        }
        .heading {
            h1.compact { (render_title(entry)) }
            @if matches!(entry.status, SendStatus::Unknown | SendStatus::Unresolvable) { (search_button) }
        }
        p.status role="status" {
            (render_status_badge(&entry.status, backup_status)) " "
            @match entry.status.get_pending_receipt().filter(|_| is_overdue) {
                Some(pending) => { "Its receipt is late: it was due at " (format_time(pending.due_ms)) ". The note is not known to be saved, and may still arrive. Do not send it again yet." }
                None => (explanation),
            }
        }
        article.card {
            @if let Some(draft) = &draft { (render_note(&draft.note)) }
            @if draft.as_ref().is_some_and(|draft| draft.is_named()) { p.hint { (NAMED_REQUEST_WARNING) } }
            @match resent_status.as_ref().or(draft_status.as_ref()) {
                Some(DraftStatus::Unsent(draft)) => { a.button href=(format_draft_link(&draft.id)) { "Edit and send again" } }
                Some(DraftStatus::Sent { record_id }) => {
                    p { "You have sent it again already. " a href={ "record?id=" (record_id) } { "See that outcome" } }
                }
                Some(DraftStatus::Sending(draft)) => {
                    p { "It is being sent again. " a href=(format_draft_link(&draft.id)) { "See the progress" } }
                }
                None if is_resendable && draft.is_some() => { (render_action(&format!("resend?id={id}"), "Edit and send again")) }
                Some(DraftStatus::Deleted) | None => {}
            }
            @match draft.as_ref().map(|draft| &draft.recipient) {
                Some(Recipient::SenderOf { request_id }) => p { a href={ "message?id=" (request_id) } { "Open the thread" } },
                _ if entry.status.is_accepted() && !entry.is_reply() => p.hint { "Replies appear in your " a href="./" { "inbox" } " and can come for 30 days. " (describe_reply_retention(&app.client.get_core().get_network())) },
                _ => {}
            }
            @if backup_status == Some(BackupStatus::Missing) { p { a href="codename" { "Your codename may not restore this yet" } } }
            @if let Some(session_key) = &entry.session_key { (render_session_key(session_key)) }
            details {
                summary { "Technical details" }
                dl {
                    @if let Some(receipt) = &receipt { (render_receipt(receipt)) }
                    dt { "Id" } dd { code { (id) } }
                }
            }
            @if shown.is_queued_send && !matches!(entry.status, SendStatus::Uploading(_)) { (render_action(&format!("collect?id={id}"), "Collect the receipt")) }
            @if receipt.is_some() { a.button.secondary href={ "receipt?id=" (id) } { "Download the receipt" } }
        }
        (render_delete_form(&format!("delete-record?id={id}"), &[&[consequence], &warnings[..]].concat().join(" ")))
    };
    Ok(refresh_while_pending(&app, app.render_page(Section::Sent, content).await?, &[shown]))
}

/// Opens the one draft under which every tab and command sends the note of entry `id` again.
pub async fn open_resend_draft(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    let store_draft = app.use_profile(move |profile| match profile.begin_resend(&id) {
        Ok(draft) => {
            let conflict = profile.save_edit(&draft, Some(draft.get_version()))?;
            Ok(redirect_to_draft(&conflict.and_then(|it| it.copy_id).unwrap_or(draft.id)))
        }
        Err(Error::Input(InputError::DraftAlreadySent { record_id })) => {
            Ok(redirect_to_entry(&record_id))
        }
        Err(Error::Input(_)) => Ok(Redirect::to("sent").into_response()),
        Err(error) => Err(error),
    });
    store_draft.await
}

pub async fn download_receipt(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    let (_, receipt) = load_entry(&app, id).await?;
    let receipt = receipt
        .ok_or_else(|| PageError::not_found("The record is not saved, so it has no receipt."))?;
    let disposition = format!("attachment; filename=\"{}.receipt\"", format_short_id(&id));
    let headers = [(CONTENT_TYPE, "application/octet-stream"), (CONTENT_DISPOSITION, &disposition)];
    Ok((headers, receipt.to_file(&app.client.get_core().get_network()).encode()).into_response())
}

pub async fn delete_entry(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    app.use_profile(move |profile| profile.delete(&id)).await?;
    Ok(Redirect::to("sent").into_response())
}

pub fn redirect_to_entry(id: &Digest) -> Response {
    Redirect::to(&format!("record?id={id}")).into_response()
}

pub fn render_session_key(key: &SessionKey) -> Markup {
    html! {
        details {
            summary { "Session key" }
            p.hint { "Only the two of you have it. Use it to recognize each other on a messenger, and never send the key itself." }
            code.copyable { (encode_session_key(key)) }
        }
    }
}

impl CollectionFailure {
    fn describe(self, due_ms: u64) -> String {
        match self {
            Self::NoAnswer => {
                "No receipt was collected, because the network did not answer.".into()
            }
            Self::NoReceipt => format!(
                "There is no receipt yet. The servers give none before they have delivered the note, which is planned for {}.",
                format_time(due_ms)
            ),
        }
    }
}

impl SearchFailure {
    fn to_result(self, expiry_ms: u64) -> SearchResult {
        match self {
            Self::NotDue => SearchResult::NotDue,
            Self::NotNeeded => SearchResult::NotNeeded,
            Self::NotExpired => SearchResult::NotExpired { expiry_ms },
            Self::PeriodDeleted => SearchResult::PeriodDeleted,
            Self::Unfinished => SearchResult::Unfinished,
        }
    }
}

impl ShownEntry {
    fn load(profile: &Profile, entry: OutboxEntry) -> Result<Self, ProfileError> {
        let id = entry.get_id();
        Ok(Self {
            backup_status: profile.get_backup_status(&id)?,
            is_queued_send: profile.is_queued_send(&id)?,
            entry,
        })
    }
}

/// Either clock suffices, since this only decides a text. What a quorum has accepted arrives, however
/// late it is.
async fn is_receipt_overdue(app: &AppState, status: &SendStatus) -> Result<bool, PageError> {
    let Some(pending) = status.get_pending_receipt().filter(|_| !status.is_accepted()) else {
        return Ok(false);
    };
    let agreed_ms = app.use_profile(|it| Ok(it.get_completeness()?.latest_time_ms)).await?;
    let device_ms = UNIX_EPOCH.elapsed().ok().map(|time| time.as_millis() as u64);
    Ok(agreed_ms.max(device_ms) > Some(pending.due_ms + OVERDUE_DELAY_MS))
}

/// Returns the entry, and its receipt verified again.
async fn load_entry(
    app: &AppState,
    id: Digest,
) -> Result<(ShownEntry, Option<Receipt>), PageError> {
    let shown = app.use_profile(move |profile| {
        let entry = profile.get_outbox_entry(&id)?;
        Ok(entry.map(|entry| ShownEntry::load(profile, entry)).transpose()?)
    });
    let shown =
        shown.await?.ok_or_else(|| PageError::not_found("The outbox has no such record."))?;
    let receipt = shown.entry.get_receipt(&app.client.get_core().get_network())?;
    Ok((shown, receipt))
}

pub fn render_status_badge(status: &SendStatus, backup_status: Option<BackupStatus>) -> Markup {
    let tone = match status {
        SendStatus::Saved(_) => Tone::Good,
        SendStatus::Refused => Tone::Danger,
        status if !status.is_accepted_with(backup_status) => Tone::Caution,
        _ => Tone::Good,
    };
    render_badge(tone, get_status_name(status, backup_status))
}

/// Renders nothing unless the backup of the restored `request` shows that it is accepted.
pub fn render_restored_badge(request: &SentNote) -> Markup {
    html! { @if request.is_agreed { (render_badge(Tone::Good, "Accepted")) } }
}

/// Makes the page reload itself while one of `entries` or its backup is being sent, or waits for its
/// receipt.
fn refresh_while_pending(app: &AppState, response: Response, entries: &[ShownEntry]) -> Response {
    let get_interval_s = |shown: &ShownEntry| match (&shown.entry.status, shown.backup_status) {
        _ if shown.is_queued_send => None,
        (SendStatus::Uploading(..), _) => Some(1),
        (SendStatus::Accepted(_), Some(BackupStatus::Missing)) if app.drafts.has_running_send() => {
            Some(1)
        }
        (SendStatus::Accepted(pending), _) => {
            let slot_ms = pending.get_slot_range_ms();
            let slot_s = (slot_ms.end - slot_ms.start) / 1000;
            Some(slot_s.div_ceil(REFRESHES_PER_SLOT))
        }
        (_, Some(BackupStatus::Missing)) if app.drafts.has_running_send() => {
            Some(BACKUP_REFRESH_INTERVAL_S)
        }
        _ => None,
    };
    match entries.iter().filter_map(get_interval_s).min() {
        Some(interval_s) => add_refresh_header(response, interval_s),
        None => response,
    }
}

fn render_title(entry: &OutboxEntry) -> Markup {
    html! {
        @if entry.is_reply() { "Reply to " } @else { "To " }
        @match &entry.address {
            Some(address) => (render_address(address)),
            None => "an anonymous source",
        }
    }
}

fn render_receipt(receipt: &Receipt) -> Markup {
    let proof = receipt.get_proof();
    let signers: Vec<_> = receipt.list_signers().iter().map(ToString::to_string).collect();
    html! {
        dt { "Signed at" } dd { (format_time(proof.checkpoint.header.time_ms)) }
        dt { "Stored at" }
        dd { "Period " (proof.log.period) ", mailbox " (proof.log.mailbox) ", position " (proof.position) }
        dt { "Signed by" } dd { (signers.len()) " servers: " span.muted { (signers.join(", ")) } }
    }
}
