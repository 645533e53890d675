//! One message in its thread: reading, answering and deleting it.

use maud::{Markup, html};
use qcf_client::{AddressHint, AnsweredReply, Message, MessageKind, ThreadEntry};

use super::{
    AppState, IdQuery, Query,
    bulk::{DELETED_REPLIES_TEXT, KEPT_FOLLOW_UPS_TEXT},
    inbox_view::InboxView,
    sent::{RESTORED_EXCERPT_TEXT, render_restored_badge, render_session_key, render_status_badge},
    write::{DraftQuery, render_reply_form},
};
use crate::{
    describe::{
        describe_answer_state, describe_answered_reply, describe_log, describe_notice,
        describe_revoked_sender,
    },
    ui::{
        format::{render_address, render_note, render_time},
        layout::{PageError, PageResult, Section, Tone, render_badge, render_delete_box},
    },
};

pub async fn show_message(
    app: AppState,
    Query(IdQuery { id }): Query<IdQuery>,
    Query(view): Query<InboxView>,
    Query(draft_query): Query<DraftQuery>,
) -> PageResult {
    let read_thread = app.use_profile(move |profile| {
        let message = profile.get_message(&id)?;
        if message.as_ref().is_some_and(|message| !message.is_read) {
            // A full or locked disk must not hide the message.
            let _ = profile.mark_messages(&[id], true);
        }
        let thread_id = message.as_ref().and_then(|message| message.thread_id);
        let thread = thread_id.map(|thread_id| profile.list_thread(&thread_id)).transpose()?;
        // Another row's damage must not hide the message.
        Ok((message, thread, profile.list_deletion_warnings(&[id]).unwrap_or_default()))
    });
    let (message, thread, warnings) = read_thread.await?;
    let message = message.ok_or_else(|| PageError::not_found("The inbox has no such message."))?;
    let thread = thread.unwrap_or_else(|| vec![ThreadEntry::Received(message.clone())]);
    // The forms act on the opened message, so they come directly below it.
    let is_opened = |it: &ThreadEntry| matches!(it, ThreadEntry::Received(it) if it.id == id);
    let opened_end = thread.iter().position(is_opened).map_or(thread.len(), |index| index + 1);
    let (earlier_entries, later_entries) = thread.split_at(opened_end);
    let reply_form = match message.kind {
        MessageKind::Notice { .. } => html! {},
        _ => render_reply_form(&app, &message, draft_query.draft).await?,
    };
    let content = html! {
        .heading {
            h1.compact { (render_title(&message)) }
            a href={ "./?" (view.format_query()) } { "Back to the inbox" }
        }
        @for entry in earlier_entries { (render_thread_entry(entry, &message, view)) }
        (reply_form)
        (render_actions(&message, view, &warnings))
        @if !later_entries.is_empty() { h2 { "Later in this thread" } }
        @for entry in later_entries { (render_thread_entry(entry, &message, view)) }
    };
    app.render_page(Section::Inbox, content).await
}

pub fn render_title(message: &Message) -> Markup {
    html! {
        @match &message.kind {
            MessageKind::Request { .. } if message.is_follow_up => strong { "Follow-up from the same source" },
            MessageKind::Request { .. } if message.is_unverified_follow_up => {
                strong { "Unverified follow-up" } " " (render_badge(Tone::Danger, "May be forged"))
            }
            MessageKind::Request { .. } if message.revoked_sender.is_some() => {
                strong { "Unverified sender" } " " (render_badge(Tone::Danger, "Revoked device"))
            }
            MessageKind::Request { sender: None } => strong { "Anonymous source" },
            MessageKind::Request { sender: Some(sender) } => {
                strong { (render_address(sender)) } " " (render_badge(Tone::Good, "Verified sender"))
                @if AddressHint::find_look_alike(sender).is_some() {
                    " " (render_badge(Tone::Danger, "Look-alike address"))
                }
            }
            MessageKind::Reply { .. } => strong { "Reply to your request" },
            MessageKind::Notice { .. } if message.has_revoked_keys && !message.is_foreign_registration() => {
                strong { "Registration notice" } " " (render_badge(Tone::Caution, "Revoked device"))
            }
            MessageKind::Notice { is_own_device: true, .. } => strong { "Registration notice" },
            MessageKind::Notice { is_own_device: false, .. } => {
                strong { "Registration notice" } " " (render_badge(Tone::Danger, "Another device"))
            }
        }
    }
}

pub fn render_body(message: &Message) -> Markup {
    html! {
        @if let Some(warning) = describe_revoked_sender(message) { p.banner.danger { (warning) } }
        (render_text(message))
    }
}

fn render_text(message: &Message) -> Markup {
    match describe_notice(message) {
        Some(text) => html! { p.muted { (text) } },
        None => render_note(&message.note),
    }
}

fn render_thread_entry(entry: &ThreadEntry, opened: &Message, view: InboxView) -> Markup {
    match entry {
        ThreadEntry::Sent(sent) => html! {
            article.card.own {
                .row {
                    span {
                        strong { "You" } @if let Some(address) = &sent.address { " to " (render_address(address)) } " "
                        @if let Some(status) = &sent.status { a href={ "record?id=" (sent.id) } { (render_status_badge(status, sent.backup_status)) } }
                        @else { (render_restored_badge(sent)) }
                    }
                    (sent.time_ms.map(render_time).unwrap_or_default())
                }
                (render_note(&sent.note))
                @if sent.status.is_none() { p.hint { "Restored from a codename. " (RESTORED_EXCERPT_TEXT) } }
            }
        },
        ThreadEntry::Received(message) => html! {
            article.card.opened[message.id == opened.id] {
                .row {
                    @if message.id == opened.id { strong { "Received" } } @else {
                        span {
                            a href={ "message?id=" (message.id) "&" (view.format_query()) } { span { "Received: open it to answer or delete" } }
                            @if !message.is_read { " " (render_badge(Tone::Good, "Unread")) }
                        }
                    }
                    (message.time_ms.map(render_time).unwrap_or_default())
                }
                @match message.answered_reply {
                    Some(reply @ AnsweredReply::Own(id)) => p.hint { a href={ "record?id=" (id) } { (describe_answered_reply(reply)) } },
                    Some(reply) => p.banner.caution { (describe_answered_reply(reply)) },
                    None => {}
                }
                (render_body(message))
                @if message.id == opened.id { (render_details(message)) }
            }
        },
    }
}

fn render_details(message: &Message) -> Markup {
    html! {
        @if let Some(text) = describe_answer_state(message) { p.hint { (text) } }
        @if let MessageKind::Reply { session_key, .. } = &message.kind { (render_session_key(session_key)) }
        details {
            summary { "Technical details" }
            dl {
                dt { "Stored at" }
                dd { (describe_log(message.log)) ", position " (message.position) }
                dt { "Id" } dd { code { (message.id) } }
            }
        }
    }
}

fn render_actions(message: &Message, view: InboxView, warnings: &[&str]) -> Markup {
    let consequence = match message.kind {
        MessageKind::Request { .. } => &*format!(
            "The message above is overwritten on this device, and you can no longer answer it. {DELETED_REPLIES_TEXT}"
        ),
        MessageKind::Reply { .. } => &*format!(
            "The message above and its session key are overwritten on this device. {KEPT_FOLLOW_UPS_TEXT}"
        ),
        MessageKind::Notice { .. } => {
            "The notice disappears. The device keeps its keys, and the warning of an unknown one stays until you trust it."
        }
    };
    html! {
        form.stack method="post" action={ "bulk?" (view.format_query()) } {
            input type="hidden" name=(message.id);
            div { button.secondary name="action" value="unread" { "Mark unread" } }
            (render_delete_box(&[&[consequence], warnings].concat().join(" "), html! {
                button.destructive name="action" value="confirm-delete" { "Delete permanently" }
            }))
        }
    }
}
