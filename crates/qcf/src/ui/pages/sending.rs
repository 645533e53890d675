//! A draft that is being sent, and what deleting a draft does to its send.

use axum::response::{IntoResponse, Redirect, Response};
use maud::html;
use qcf_client::{Digest, DraftStatus, Error, InputError, SendProgress};

use super::{
    AppState, IdQuery, Query,
    sent::redirect_to_entry,
    write::{redirect_to_draft, render_draft_title},
};
use crate::ui::{
    format::render_note,
    layout::{PageResult, Section, Tone, add_refresh_header, render_action, render_badge},
};

const REFRESH_INTERVAL_S: u64 = 1;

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
            @if let Some(progress) = app.drafts.get_progress(&id) {
                br; "Now " (progress) "."
                @if let SendProgress::Working { percent } = progress { progress max="100" value=(percent) {} }
            }
        }
        article.card {
            (render_note(&draft.note))
            (render_action(&format!("delete-draft?id={id}"), "Cancel and delete"))
        }
    };
    Ok(add_refresh_header(app.render_page(Section::Write, content).await?, REFRESH_INTERVAL_S))
}

pub async fn delete_draft(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    let location = app.use_profile(move |profile| match profile.delete_draft(&id) {
        Ok(deletion) if deletion.cancelled_ids.contains(&id) => Ok("cancelled".to_owned()),
        Ok(_) => Ok("write".to_owned()),
        Err(Error::Input(InputError::DraftAlreadySent { record_id })) => {
            Ok(format!("record?id={record_id}&is_too_late=true"))
        }
        Err(error) => Err(error),
    });
    let location = location.await?;
    app.drafts.set_feedback(id, None);
    Ok(Redirect::to(&location).into_response())
}

pub async fn show_cancellation(app: AppState) -> PageResult {
    let content = html! {
        .heading { h1 { "Write" } }
        .card.empty role="status" {
            h2 { "The send is cancelled" }
            p { "The note is deleted, and has not left this device. " a href="write" { "Write another request" } "." }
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
