//! The queue, and the syncs that send it.

use std::time::{Duration, UNIX_EPOCH};

use axum::response::{IntoResponse, Redirect};
use maud::{Markup, html};
use qcf_client::{
    Digest, Draft, Error, FetchOptions, core::UnknownCause, explanation::describe_outage,
};

use super::{
    AppState, IdQuery, Query,
    write::{render_draft_list, render_draft_title},
};
use crate::{
    describe::format_time,
    describe_send::{UNKNOWN_UPLOAD_TEXT, describe_queue_failures, describe_upload},
    ui::{
        drafts::Feedback,
        format::render_note,
        layout::{PageError, PageResult, Tone, render_action, render_banner},
    },
};

/// The browser waits for the sync, and the work of a long note continues in the next one.
const SYNC_TIME_BUDGET: Duration = Duration::from_secs(30);
const SYNC_TEXT: &str = "A sync sends one queued note, usually the second sync after you have queued it. Sync now \
    runs one, but a sync at an unusual time can draw attention. It looks the same with a note and without, so it is \
    safer to run one on a timer, also when nothing is queued. The command is `qcf sync`, with the options for the \
    profile and the network that you gave `qcf ui`.";

/// What the last sync of this page has done. It is shown until the queue changes.
#[derive(Clone)]
pub struct SyncResult {
    text: String,
    queue: QueueSummary,
}

#[derive(Clone, PartialEq, Eq)]
struct QueueSummary {
    waiting_ids: Vec<Digest>,
    queued_count: usize,
    entry_count: u32,
    draft_count: usize,
}

/// On a task of its own, since a sync that is cut off leaves its upload unconfirmed.
pub async fn run_sync(app: AppState) -> PageResult {
    let task = tokio::spawn(async move {
        let options = FetchOptions::default().with_time_budget(SYNC_TIME_BUDGET);
        let text = match app.client.sync(&options).await.map(|report| report.upload) {
            Ok(Some(upload)) => {
                let sentences =
                    describe_upload(&upload).into_iter().chain(describe_queue_failures(&upload));
                sentences.fold("has ended.".to_owned(), |text, it| text + " " + &it)
            }
            Ok(None) => format!("has ended. {UNKNOWN_UPLOAD_TEXT}"),
            Err(Error::Timeout(error)) => {
                format!("has failed. {} Queued notes wait for the next.", describe_outage(&error))
            }
            Err(error) => format!("has failed: {error}. Queued notes wait for the next."),
        };
        let time = format_time(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let (text, queue) = (format!("{time}: The sync {text}"), load_queue_summary(&app).await);
        *app.sync_result.lock() = queue.ok().map(|queue| SyncResult { text, queue });
    });
    task.await?;
    Ok(Redirect::to("sent").into_response())
}

/// Collects the receipts of the queued notes, and returns to entry `id`.
pub async fn collect_receipts(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    let failure = match app.client.collect_all_receipts().await? {
        Some(UnknownCause::Timeout(_)) => "no_answer",
        _ => "no_receipt",
    };
    Ok(Redirect::to(&format!("record?id={id}&collection={failure}")).into_response())
}

/// Removes the queued drafts from `drafts`, and returns them.
pub async fn take_queued_drafts(
    app: &AppState,
    drafts: &mut Vec<(Draft, bool)>,
) -> Result<Vec<Draft>, PageError> {
    let queued_drafts = app.use_profile(|profile| Ok(profile.list_queued_drafts()?)).await?;
    let taken = drafts.extract_if(.., |(draft, _)| queued_drafts.contains(draft));
    Ok(taken.map(|(draft, _)| draft).collect())
}

/// Renders nothing for a profile that has neither a queue nor a sync of this page.
pub async fn render_queue(app: &AppState) -> Result<Markup, PageError> {
    let state = app.use_profile(|it| Ok((it.list_queued_drafts()?, it.list_sync_differences()?)));
    let ((drafts, differences), queue) = (state.await?, load_queue_summary(app).await?);
    let sync_result = app.sync_result.lock().clone();
    Ok(html! {
        @if queue.queued_count > 0 || sync_result.is_some() {
            (render_draft_list("Queued: open one to cancel it", &drafts))
            @if let Some(result) = sync_result.filter(|it| it.queue == queue) { (render_banner(Tone::Neutral, &result.text)) }
            @for difference in differences { (render_banner(Tone::Caution, &difference.to_string())) }
            p.hint { (SYNC_TEXT) }
            (render_action("sync", "Sync now"))
        }
    })
}

async fn load_queue_summary(app: &AppState) -> Result<QueueSummary, PageError> {
    let summary = app.use_profile(|profile| {
        Ok(QueueSummary {
            waiting_ids: profile.list_queued_drafts()?.iter().map(|draft| draft.id).collect(),
            queued_count: profile.count_queued_notes()?,
            entry_count: profile.count_outbox_entries()?,
            draft_count: profile.list_drafts()?.len(),
        })
    });
    summary.await
}

/// It has no editor, since an edit would take the draft out of the queue.
pub fn render_queued_draft(app: &AppState, draft: &Draft) -> Markup {
    html! {
        .heading { h1.compact { (render_draft_title(draft)) } }
        p.status role="status" { "Queued. Nothing has left this device. " (SYNC_TEXT) }
        @if let Some(Feedback::Problem(text)) = app.drafts.get_feedback(&draft.id) {
            (render_banner(Tone::Caution, &text))
        }
        article.card { (render_note(&draft.note)) }
        .row {
            (render_action("sync", "Sync now"))
            form method="post" action={ "delete-draft?id=" (draft.id) } {
                input type="hidden" name="version" value=(draft.get_version());
                button.secondary name="is_cancellation" value="true" { "Cancel and delete" }
            }
        }
    }
}
