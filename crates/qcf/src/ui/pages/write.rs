//! The form of a request or a reply. Its URL names its draft, so Back and reload show what became
//! of the text, and never post it again.

use axum::{
    Extension,
    http::StatusCode,
    response::{IntoResponse, Redirect, Response},
};
use maud::{Markup, html};
use qcf_client::{
    Address, Digest, Draft, DraftStatus, Message, MessageKind, NoteSize, QueueState, Recipient,
    explanation::SAVED_COPY_TEXT,
};
use serde::Deserialize;

use super::{
    AppState, Query,
    message::{render_body, render_title},
    queue::{render_queued_draft, take_queued_drafts},
    sending::redirect_by_status,
};
use crate::{
    describe_send::{NAMED_REQUEST_WARNING, describe_dequeued_draft},
    ui::{
        drafts::{Feedback, Post},
        form::{PostedForm, TRUNCATION_WARNING},
        format::{render_address, render_line, render_note},
        layout::{
            PageError, PageResult, Section, Tone, add_refresh_header, find_section_link,
            render_banner, render_delete_box, render_typed_text,
        },
        refresh::IdlePage,
    },
};

/// The characters of a draft that its entry in the list shows.
const PREVIEW_LENGTH: usize = 256;
/// A sync, another tab or a command can take a note out of the queue at any time.
const QUEUED_REFRESH_INTERVAL_S: u64 = 2;

#[derive(Deserialize)]
pub struct DraftQuery {
    pub draft: Option<Digest>,
}

pub async fn show_form(app: AppState, Query(query): Query<DraftQuery>) -> PageResult {
    let Some(id) = query.draft else { return Ok(redirect_to_draft(&Draft::generate_id())) };
    let (status, mut saved_drafts) = app
        .use_profile(move |profile| {
            Ok((profile.get_draft_status(&id)?, profile.list_drafts_with_sending_flag()?))
        })
        .await?;
    let queued_drafts = take_queued_drafts(&app, &mut saved_drafts).await?;
    let draft = match status {
        Some(DraftStatus::Sent { record_id }) => {
            return app.render_page(Section::Write, render_sent_draft(&record_id)).await;
        }
        Some(DraftStatus::Sending(_)) => return Ok(redirect_by_status(&id, status.as_ref())),
        Some(DraftStatus::Deleted) => {
            return Ok(redirect_to_draft(&match app.load_queue_state(id).await? {
                Some(QueueState::Replaced { successor_id }) => successor_id,
                _ => Draft::generate_id(),
            }));
        }
        Some(DraftStatus::Unsent(draft)) if queued_drafts.contains(&draft) => {
            let response =
                app.render_page(Section::Sent, render_queued_draft(&app, &draft)).await?;
            return Ok((
                Extension(IdlePage),
                add_refresh_header(response, QUEUED_REFRESH_INTERVAL_S),
            )
                .into_response());
        }
        Some(DraftStatus::Unsent(draft)) => draft,
        None => {
            let recipient = Recipient::Address { address: String::new(), is_named: false };
            Draft { id, recipient, note: String::new() }
        }
    };
    let (same_drafts, other_drafts): (Vec<_>, Vec<_>) =
        saved_drafts.into_iter().partition(|(saved, _)| saved.id == id);
    let content = html! {
        (render_feedback(&app, id).await?)
        (render_editor(&app, &draft).await?)
        @if !same_drafts.is_empty() {
            (render_delete_box("The draft is overwritten on this device.", html! {
                button.destructive form="editor" formaction={ "delete-draft?id=" (id) } formnovalidate { "Delete permanently" }
            }))
        }
        (render_draft_list("Being sent", &filter_drafts(&other_drafts, true)))
        (render_draft_list("Queued", &queued_drafts))
        (render_draft_list("Drafts that were not sent", &filter_drafts(&other_drafts, false)))
    };
    app.render_page(Section::Write, content).await
}

/// The headers name the draft that has stored the text, and have its counter, whether it has left the
/// queue and whether its warning still holds. The body says why the draft is a new one.
pub async fn autosave_form(app: AppState, form: PostedForm) -> PageResult {
    let post = parse_post(&form);
    let (draft, version) = (post.draft.clone(), post.draft.get_version());
    let Some((id, conflict)) = app.autosave_draft(post).await? else {
        return Ok(StatusCode::CONFLICT.into_response());
    };
    let status = match conflict {
        _ if form.is_truncated => StatusCode::PAYLOAD_TOO_LARGE,
        Some(_) => StatusCode::CONFLICT,
        None => StatusCode::NO_CONTENT,
    };
    let headers = [("qcf-draft-id", id.to_string()), ("qcf-draft-version", version.to_string())];
    // The text is saved, so an error must not say otherwise.
    let counter = measure_draft(&app, draft).await.ok().map(|size| {
        [("qcf-note-size", size.to_string()), ("qcf-note-tone", get_counter_tone(size).to_owned())]
    });
    let queue_state = app.load_queue_state(id).await.ok().flatten();
    let is_dequeued =
        (queue_state == Some(QueueState::Edited)).then_some([("qcf-is-dequeued", "true")]);
    let has_warning = matches!(app.drafts.get_feedback(&id), Some(Feedback::SendWarning { .. }))
        .then_some([("qcf-has-warning", "true")]);
    let body = conflict.unwrap_or_default();
    Ok((status, headers, counter, is_dequeued, has_warning, body).into_response())
}

pub async fn send_form(app: AppState, form: PostedForm) -> Response {
    let (next_link, post) = (find_section_link(&form.get_text("next")), parse_post(&form));
    if let Some(link) = next_link
        && !post.is_edited()
    {
        return Redirect::to(link).into_response();
    }
    // On a task of its own, so that closing the tab does not cancel the send.
    let result = tokio::spawn(async move {
        let (posted_id, is_truncated) = (post.draft.id, post.is_truncated);
        let id = app.0.clone().submit_draft(post).await?;
        if let Some(link) = next_link.filter(|_| id == posted_id && !is_truncated) {
            return Ok(Redirect::to(link).into_response());
        }
        Ok(redirect_by_status(&id, app.load_draft_status(id).await?.as_ref()))
    });
    match result.await.map_err(PageError::from).flatten() {
        Ok(response) => response,
        Err(error) => {
            let cause = format!("{error} Copy your text, and look under Sent before you send it.");
            render_typed_text(StatusCode::INTERNAL_SERVER_ERROR, &cause, &form)
        }
    }
}

pub fn format_draft_link(draft_id: &Digest) -> String {
    format!("write?draft={draft_id}")
}

/// Renders the form that answers `message`, and lists its other drafts. The tab's own draft is
/// `own_id`, which its script adds to the URL. A new tab continues a draft only if that is the single
/// answer, so it never takes one of several tabs' texts, or one that a sent reply has superseded.
pub async fn render_reply_form(
    app: &AppState,
    message: &Message,
    own_id: Option<Digest>,
) -> Result<Markup, PageError> {
    let recipient = Recipient::SenderOf { request_id: message.id };
    let empty_draft = Draft::new(recipient.clone(), "");
    let read_drafts = app.use_profile(move |profile| {
        let own_status = own_id.map(|id| profile.get_draft_status(&id)).transpose()?;
        let is_unanswerable = profile.is_unanswerable_reply(&empty_draft)?;
        Ok((own_status.flatten(), profile.list_drafts_with_sending_flag()?, is_unanswerable))
    });
    let (own_status, mut drafts, is_unanswerable) = read_drafts.await?;
    drafts.retain(|(draft, _)| draft.recipient == recipient);
    let queued_drafts = take_queued_drafts(app, &mut drafts).await?;
    if is_unanswerable {
        return Ok(html! {
            @if let MessageKind::Request { .. } = message.kind {
                p.hint { "You cannot reply to this request, because its last part is missing." }
            } @else {
                p.hint { "You can send no follow-up to this reply, because this device no longer has the request that it answers." }
            }
            (render_draft_list("Being sent", &filter_drafts(&drafts, true)))
            (render_draft_list("Drafts that were not sent", &filter_drafts(&drafts, false)))
        });
    }
    let sending_drafts = filter_drafts(&drafts, true);
    let draft = match (own_id, own_status, &drafts[..]) {
        (_, Some(DraftStatus::Unsent(draft)), _)
            if draft.recipient == recipient && !queued_drafts.contains(&draft) =>
        {
            draft
        }
        _ if !sending_drafts.is_empty() => {
            return Ok(render_draft_list("Being sent", &sending_drafts));
        }
        (Some(id), None, _) => Draft { id, ..Draft::new(recipient, "") },
        (None, _, [(draft, _)]) if !message.is_answered => draft.clone(),
        _ => Draft::new(recipient, ""),
    };
    drafts.retain(|(other, _)| other.id != draft.id);
    Ok(html! {
        (render_feedback(app, draft.id).await?)
        (render_form(app, &draft, None, Some(message)).await?)
        (render_draft_list("Being sent", &sending_drafts))
        (render_draft_list("Queued", &queued_drafts))
        (render_draft_list("Other drafts that were not sent", &filter_drafts(&drafts, false)))
    })
}

/// Renders the form of `draft`. A request can prove the address `sender`. A reply is to `answered`.
async fn render_form(
    app: &AppState,
    draft: &Draft,
    sender: Option<&Address>,
    answered: Option<&Message>,
) -> Result<Markup, PageError> {
    let size = measure_draft(app, draft.clone()).await?;
    let feedback = app.drafts.get_feedback(&draft.id);
    let dequeued_text =
        app.load_queue_state(draft.id).await?.as_ref().and_then(describe_dequeued_draft);
    let is_follow_up = answered.is_some_and(|message| message.get_request_id().is_some());
    Ok(html! {
        @if let Some(warning) = app.client.get_privacy_warning() {
            p.banner.caution role="note" { "Warning: " (warning) "." }
        }
        @if answered.is_some_and(|message| message.is_answered) && !draft.note.is_empty() {
            p.banner.caution role="note" { "You have already replied to this message. This draft has not been sent, and would be one more reply." }
        }
        p.banner.caution #dequeued role="alert" hidden[dequeued_text.is_none()] {
            (dequeued_text.or_else(|| describe_dequeued_draft(&QueueState::Edited)).unwrap_or_default())
        }
        form.card #editor method="post" action="write" autocomplete="off" {
            input type="hidden" name="draft_id" value=(draft.id);
            input type="hidden" name="version" value=(draft.get_version());
            @match &draft.recipient {
                Recipient::Address { address, is_named } => {
                    label for="address" { "To" }
                    input #address type="text" inputmode="email" name="address" value=(address) required
                        spellcheck="false" autocapitalize="none" placeholder="name@example.org";
                    (render_note_field("Note", &draft.note, size))
                    @if let Some(own_address) = sender { (render_name_choice(own_address, *is_named)) }
                    button { "Send" }
                }
                Recipient::SenderOf { request_id } => {
                    input type="hidden" name="request_id" value=(request_id);
                    (render_note_field("Your reply", &draft.note, size))
                    @if is_follow_up {
                        p.hint { "If the recipient has kept one of your earlier notes, she sees that this comes from the same source. Otherwise it appears as a new anonymous request. She learns nothing else about you." }
                    } @else {
                        p.hint { "A reply tells the sender that you read this address, and gives you both the same session key." }
                    }
                    button { "Send reply" }
                }
            }
            @if let Some(Feedback::SendWarning { text, is_queued: false }) = &feedback {
                " " button.secondary.send-warning name="confirmed_warning" value=(text) { "Send anyway" }
            }
            @if !app.client.get_profile().is_temporary() {
                @if let Some(Feedback::SendWarning { text, is_queued: true }) = &feedback {
                    " " button.secondary #queue-anyway name="queue" value=(text) { "Queue anyway" }
                } @else {
                    " " button.secondary name="queue" value="true" title="Works offline. A later sync sends the note, and looks like any other." { "Queue" }
                }
            }
            " " button.secondary name="is_save_only" value="true" formnovalidate { "Save draft" }
            p.hint #preparation hidden {
                button.secondary type="button" { "Prepare" } " "
                span aria-live="polite" { "does the computing of a send while you type. It connects to the network now, which shows a watcher that you are about to write." }
            }
            noscript { p.hint { "Save or send the note before you close this tab. If the browser then shows an error, go back at once to copy it." } }
            p.banner.danger #unsaved role="alert" hidden {
                "Your text could not be saved, so it cannot be sent. Copy the text before you leave this page. "
                span #cause {}
            }
            p.banner.danger #truncated role="alert" hidden { (TRUNCATION_WARNING) " Shorten the text, or copy it." }
            p.banner.caution #moved role="alert" hidden {}
            script src="editor.js" {}
        }
    })
}

async fn measure_draft(app: &AppState, draft: Draft) -> Result<NoteSize, PageError> {
    app.use_profile(move |profile| Ok(profile.measure_draft(&draft)?)).await
}

pub fn redirect_to_draft(draft_id: &Digest) -> Response {
    Redirect::to(&format_draft_link(draft_id)).into_response()
}

fn parse_post(form: &PostedForm) -> Post {
    Post {
        draft: parse_draft(form),
        expected_version: form.get_text("version").parse().ok(),
        is_truncated: form.is_truncated,
        is_save_only: form.has_field("is_save_only") || form.has_field("next"),
        is_queued: form.has_field("queue"),
        confirmed_warning: form.get_text(if form.has_field("queue") {
            "queue"
        } else {
            "confirmed_warning"
        }),
    }
}

fn parse_draft(form: &PostedForm) -> Draft {
    let recipient = match form.get_text("request_id").parse() {
        Ok(request_id) => Recipient::SenderOf { request_id },
        Err(_) => Recipient::Address {
            address: form.get_text("address"),
            is_named: form.has_field("is_named"),
        },
    };
    let id = form.get_text("draft_id").parse().unwrap_or_else(|_| Draft::generate_id());
    Draft { id, recipient, note: form.get_text("note") }
}

async fn render_editor(app: &AppState, draft: &Draft) -> Result<Markup, PageError> {
    let Recipient::SenderOf { request_id } = draft.recipient else {
        let read_state =
            app.use_profile(|profile| Ok((profile.get_address()?, profile.has_codename()?)));
        let (sender, has_codename) = read_state.await?;
        return Ok(html! {
            .heading { h1 { "Write" } }
            p.status { "The servers cannot read the note, and see only a mailbox that the recipient shares with others. You learn that the recipient uses qcf only if they reply." }
            (render_form(app, draft, sender.as_ref(), None).await?)
            @if has_codename { p.hint { "This profile has a codename, which you created or restored. Whoever knows its words can read every anonymous request that you send from here, and its replies." } }
        });
    };
    let request = app.use_profile(move |profile| Ok(profile.get_message(&request_id)?)).await?;
    Ok(html! {
        .heading { h1 { "Reply" } }
        @if let Some(request) = &request {
            article.card { p { (render_title(request)) } (render_body(request)) }
        } @else {
            p.status { "The message that this answers has been deleted, so it can no longer be answered. Your text is below." }
        }
        (render_form(app, draft, None, request.as_ref()).await?)
    })
}

/// Says why the latest post or send of the draft has sent nothing.
async fn render_feedback(app: &AppState, draft_id: Digest) -> Result<Markup, PageError> {
    let failed_drafts = app.use_profile(|profile| Ok(profile.list_failed_drafts()?)).await?;
    let has_saved_copy = match app.load_draft_status(draft_id).await? {
        Some(DraftStatus::Unsent(draft)) => {
            app.use_profile(move |it| Ok(it.has_saved_copy(&draft)?)).await?
        }
        _ => false,
    };
    let is_dequeued = app.load_queue_state(draft_id).await?.is_some();
    Ok(match &app.drafts.get_feedback(&draft_id) {
        None | Some(Feedback::Refused(_)) if has_saved_copy => {
            render_banner(Tone::Caution, &format!("Not sent. {SAVED_COPY_TEXT}"))
        }
        None if !is_dequeued && failed_drafts.iter().any(|draft| draft.id == draft_id) => {
            render_banner(
                Tone::Caution,
                "Not sent. The last send was refused or interrupted before the note left this device, so it is safe to send again.",
            )
        }
        None => html! {},
        Some(Feedback::DraftSaved) => {
            render_banner(Tone::Neutral, "The draft is kept on this device. Nothing was sent.")
        }
        Some(Feedback::SendWarning { text, is_queued }) => {
            let verb = if *is_queued { "Queue" } else { "Send" };
            let text = format!("Nothing was sent yet. {text} Correct it, or press {verb} anyway.");
            html! { .send-warning { (render_banner(Tone::Caution, &text)) } }
        }
        Some(Feedback::InvalidInput(text)) => {
            html! { #invalid { (render_banner(Tone::Caution, text)) } }
        }
        Some(Feedback::Refused(text) | Feedback::Problem(text)) => {
            render_banner(Tone::Caution, text)
        }
    })
}

fn render_note_field(label: &str, note: &str, size: NoteSize) -> Markup {
    html! {
        label for="note" { (label) }
        // A browser drops the first line break of a text area. Some spell checkers upload the text.
        textarea #note name="note" rows="5" dir="auto" spellcheck="false" { "\n" (note) }
        p.hint { span #size class=(get_counter_tone(size)) { (size) } " " (NoteSize::LIMIT_TEXT) }
    }
}

fn get_counter_tone(size: NoteSize) -> &'static str {
    match size.record_count {
        Some(1) => "neutral",
        Some(_) => "caution",
        None => "danger",
    }
}

fn render_name_choice(own_address: &Address, is_named: bool) -> Markup {
    html! {
        label.choice {
            input type="checkbox" name="is_named" value="true" checked[is_named];
            span {
                "Prove that this is from " (render_address(own_address))
                small { (NAMED_REQUEST_WARNING) " The proof takes most of one record. Without this, the request is anonymous." }
            }
        }
    }
}

fn render_sent_draft(record_id: &Digest) -> Markup {
    html! {
        .heading { h1 { "Write" } }
        .card.empty {
            h2 { "This form has been sent" }
            p { a href={ "record?id=" (record_id) } { "See its outcome" } ", or " a href="write" { "write another request" } "." }
        }
    }
}

/// Returns those of `drafts` whose sending flag equals `is_sending`.
pub fn filter_drafts(drafts: &[(Draft, bool)], is_sending: bool) -> Vec<Draft> {
    drafts.iter().filter(|(_, flag)| *flag == is_sending).map(|(draft, _)| draft.clone()).collect()
}

pub fn render_draft_list(heading: &str, drafts: &[Draft]) -> Markup {
    html! {
        @if !drafts.is_empty() {
            h2 { (heading) }
            ol.list {
                @for draft in drafts.iter().rev() {
                    li { a href=(format_draft_link(&draft.id)) {
                        strong { (render_draft_title(draft)) }
                        (render_note(&shorten_text(&draft.note)))
                    } }
                }
            }
        }
    }
}

pub fn render_draft_title(draft: &Draft) -> Markup {
    html! {
        @match &draft.recipient {
            Recipient::Address { address, .. } => { "To " (render_line(&shorten_text(address))) }
            Recipient::SenderOf { .. } => "Reply",
        }
    }
}

fn shorten_text(text: &str) -> String {
    text.chars().take(PREVIEW_LENGTH).collect()
}
