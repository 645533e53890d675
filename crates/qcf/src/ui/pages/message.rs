//! One message: reading, answering and deleting it.

use axum::{
    extract::Query,
    response::{IntoResponse, Redirect},
};
use maud::{Markup, html};
use qcf_client::{Draft, Message, MessageKind, Recipient};

use super::{
    AppState, IdQuery,
    sent::render_session_key,
    write::{render_draft_list, render_form},
};
use crate::{
    describe::describe_notice,
    ui::{
        format::{format_short_id, render_address, render_note},
        layout::{PageError, PageResult, Section, Tone, render_badge, render_delete_form},
    },
};

pub async fn show_message(app: AppState, Query(IdQuery { id }): Query<IdQuery>) -> PageResult {
    let (message, drafts) = app
        .use_profile(move |profile| {
            Ok((profile.get_message(&id)?, profile.list_drafts_with_sending_flag()?))
        })
        .await?;
    let message = message.ok_or_else(|| PageError::not_found("The inbox has no such message."))?;
    let recipient = Recipient::SenderOf { request_id: id };
    let reply_form = match drafts.into_iter().rfind(|(draft, _)| draft.recipient == recipient) {
        Some((draft, true)) => render_draft_list("Being sent", &[draft]),
        Some((draft, false)) => render_form(&app, &draft, None),
        None => render_form(&app, &Draft::new(recipient, ""), None),
    };
    app.render_page(Section::Inbox, render_message(&message, reply_form)).await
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

fn render_message(message: &Message, reply_form: Markup) -> Markup {
    let consequence = match message.kind {
        MessageKind::Request { .. } => {
            "The message is overwritten on this device, with your replies to it, their drafts and their session keys. You can no longer answer it. A reply that has left is not withdrawn."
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
        @if matches!(message.kind, MessageKind::Request { .. }) { (reply_form) }
        (render_delete_form(&format!("delete-message?id={}", message.id), consequence))
    }
}
