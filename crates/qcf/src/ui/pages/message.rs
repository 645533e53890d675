//! One message: reading, answering and deleting it.

use axum::{
    Form,
    extract::Query,
    response::{IntoResponse, Redirect},
};
use maud::{Markup, html};
use qcf_client::{Digest, Message, MessageKind};

use super::{
    AppState, IdQuery,
    sent::{redirect_to_entry, render_session_key},
    write::{Draft, render_note_field},
};
use crate::{
    describe::describe_notice,
    ui::{
        format::{format_short_id, render_address, render_note},
        layout::{PageError, PageResult, Section, Tone, render_badge, render_delete_form},
    },
};

pub async fn show_message(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    let content = render_message(&load_message(&app, id).await?, &Draft::default());
    app.render_page(Section::Inbox, content).await
}

pub async fn send_reply(
    app: AppState,
    Query(IdQuery { id }): Query<IdQuery>,
    Form(draft): Form<Draft>,
) -> PageResult {
    let (client, note) = (app.client.clone(), draft.parse_note());
    let send = async move { client.reply(&id, &note?).await };
    match app.submissions.send_once(&[&draft.form_id, &id.to_string(), &draft.note], send).await {
        Ok(record_id) => Ok(redirect_to_entry(&record_id)),
        Err(cause) => {
            let content = render_message(&load_message(&app, id).await?, &draft);
            app.render_rejected_form(Section::Inbox, &cause, content).await
        }
    }
}

pub async fn delete_message(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    app.use_profile(move |profile| profile.delete(&id)).await?;
    Ok(Redirect::to("./").into_response())
}

pub fn render_title(message: &Message) -> Markup {
    html! {
        @match &message.kind {
            MessageKind::Request { sender: None } => strong { "Anonymous source" },
            MessageKind::Request { sender: Some(sender) } => {
                strong { (render_address(sender)) } " " (render_badge(Tone::Good, "Verified sender"))
            }
            MessageKind::Reply { request_id, .. } => strong { "Reply to your request " (format_short_id(request_id)) },
            MessageKind::Notice { is_own_device: true, .. } => strong { "Registration notice" },
            MessageKind::Notice { is_own_device: false, .. } => {
                strong { "Registration notice" } " " (render_badge(Tone::Danger, "Another device"))
            }
        }
    }
}

pub fn render_body(message: &Message) -> Markup {
    match describe_notice(message) {
        Some(text) => html! { p.muted { (text) } },
        None => render_note(&message.note),
    }
}

async fn load_message(app: &AppState, id: Digest) -> Result<Message, PageError> {
    let message = app.use_profile(move |profile| Ok(profile.get_message(&id)?)).await?;
    message.ok_or_else(|| PageError::not_found("The inbox has no such message."))
}

fn render_message(message: &Message, draft: &Draft) -> Markup {
    let consequence = match message.kind {
        MessageKind::Request { .. } => {
            "The message is overwritten on this device, and you can no longer answer it."
        }
        MessageKind::Reply { .. } => {
            "The message and its session key are overwritten on this device."
        }
        MessageKind::Notice { .. } => {
            "The notice and its warning disappear. The device that registered keeps its keys."
        }
    };
    html! {
        .heading { h1.compact { (render_title(message)) } }
        article.card {
            (render_body(message))
            dl {
                @if let MessageKind::Reply { request_id, session_key } = &message.kind {
                    dt { "Request" } dd { a href={ "record?id=" (request_id) } { code { (format_short_id(request_id)) } } }
                    (render_session_key(session_key))
                }
                dt { "Stored at" }
                dd { "Period " (message.log.period) ", mailbox " (message.log.mailbox) ", position " (message.position) }
                dt { "Id" } dd { code { (message.id) } }
            }
        }
        @if matches!(message.kind, MessageKind::Request { .. }) {
            form.card method="post" autocomplete="off" {
                (render_note_field("Your reply", draft))
                p.hint { "A reply tells the sender that you read this address, and gives you both the same session key." }
                button { "Send reply" }
            }
        }
        (render_delete_form(&format!("delete-message?id={}", message.id), consequence))
    }
}
