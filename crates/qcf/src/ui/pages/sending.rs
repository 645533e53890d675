//! A draft that is being sent, and what deleting a draft does to its send.

use axum::response::{IntoResponse, Redirect, Response};
use maud::html;
use qcf_client::{
    Digest, DraftStatus, Error, InputError, SendProgress, explanation::describe_refusal,
};
use serde::Deserialize;

use super::{
    AppState, IdQuery, Query,
    sent::redirect_to_entry,
    write::{redirect_to_draft, render_draft_title},
};
use crate::ui::{
    form::PostedForm,
    format::render_note,
    layout::{PageResult, Section, Tone, add_refresh_header, render_badge},
    refresh::render_progress,
};

const REFRESH_INTERVAL_S: u64 = 1;

#[derive(Deserialize)]
pub struct CancellationQuery {
    /// Whether the draft had been deleted before.
    #[serde(default)]
    is_missing: bool,
    /// Whether the original of this profile may have sent the draft.
    #[serde(default)]
    is_possibly_sent: bool,
}

pub async fn show_progress(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    let draft = match app.load_draft_status(id).await? {
        Some(DraftStatus::Sending(draft)) => draft,
        status => return Ok(redirect_by_status(&id, status.as_ref())),
    };
    let content = html! {
        .heading { h1.compact { (render_draft_title(&draft)) } }
        p.status role="status" {
            (render_badge(Tone::Neutral, "Sending"))
            " The note is being sent, and has not left this device yet. Closing this tab does not stop it."
        }
        article.card {
            (render_note(&draft.note))
            form method="post" action={ "delete-draft?id=" (id) } {
                input type="hidden" name="version" value=(draft.get_version());
                button.secondary name="is_cancellation" value="true" { "Cancel and delete" }
            }
        }
        // Below the button, which must not move.
        p.status {
            (render_progress(html! {
                @if let Some(progress) = app.drafts.get_progress(&id) {
                    "Now " (progress) "."
                    @if let SendProgress::Working { percent } = progress { progress max="100" value=(percent) {} }
                }
            }))
            noscript { " Reload to see the latest step." }
        }
    };
    Ok(add_refresh_header(app.render_page(Section::Write, content).await?, REFRESH_INTERVAL_S))
}

/// Returns the sentence that `editor.js` shows in place of its button.
pub async fn prepare_send(app: AppState) -> PageResult {
    // On a task of its own, since pressing Send ends this request.
    let result = tokio::spawn(async move { app.client.prepare_send().await }).await??;
    Ok(match result {
        Ok(()) => "Prepared. Your next send skips the work for one record, and a longer note still needs it for the others.",
        Err(refusal) => describe_refusal(&refusal),
    }
    .into_response())
}

/// An editor's form names its draft itself, since its script may have moved the text to a new one.
pub async fn delete_draft(
    app: AppState,
    Query(query): Query<IdQuery>,
    form: PostedForm,
) -> PageResult {
    let id = form.get_text("draft_id").parse().unwrap_or(query.id);
    let version = form.get_text("version").parse().ok();
    app.drafts.set_feedback(id, None);
    let location = match app
        .use_profile(move |it| Ok(it.delete_draft_version(&id, version)))
        .await?
    {
        Err(Error::Input(InputError::DraftChanged)) => {
            app.drafts.report_change(id);
            return Ok(redirect_to_draft(&id));
        }
        Ok(deletion) if !deletion.possibly_sent_ids.is_empty() => {
            "cancelled?is_possibly_sent=true".to_owned()
        }
        Ok(deletion) if !deletion.cancelled_ids.is_empty() => "cancelled".to_owned(),
        // The send has been refused since its page was shown.
        Ok(deletion) if !deletion.deleted_ids.is_empty() && form.has_field("is_cancellation") => {
            "cancelled".to_owned()
        }
        Ok(_) if form.has_field("is_cancellation") => "cancelled?is_missing=true".to_owned(),
        Ok(_) => "write".to_owned(),
        Err(Error::Input(InputError::DraftAlreadySent { record_id })) => {
            format!("record?id={record_id}&is_too_late=true")
        }
        Err(error) => return Err(error.into()),
    };
    Ok(Redirect::to(&location).into_response())
}

pub async fn show_cancellation(
    app: AppState,
    Query(query): Query<CancellationQuery>,
) -> PageResult {
    let content = html! {
        .heading { h1 { "Write" } }
        .card.empty role="status" {
            @if query.is_missing {
                h2 { "Nothing was left to cancel" }
                p { "This note had been deleted or replaced already. " a href="sent" { "Sent" } " lists what is queued and what has left this device." }
            } @else if query.is_possibly_sent {
                h2 { "The note may have been sent" }
                p { "It is deleted here. But this profile is a copy or a restored backup, and its original may have sent the note." }
            } @else {
                h2 { "The send is cancelled" }
                p { "The note is deleted, and has not left this device. " a href="write" { "Write another request" } "." }
            }
        }
    };
    app.render_page(Section::Write, content).await
}

/// Redirects to the page that shows a draft with this `status`.
pub fn redirect_by_status(draft_id: &Digest, status: Option<&DraftStatus>) -> Response {
    match status {
        Some(DraftStatus::Sending(_)) => {
            Redirect::to(&format!("sending?id={draft_id}")).into_response()
        }
        Some(DraftStatus::Sent { record_id }) => redirect_to_entry(record_id),
        Some(DraftStatus::Unsent(_) | DraftStatus::Deleted) | None => redirect_to_draft(draft_id),
    }
}
