//! The list of messages, with the fresh or stale label.

use axum::{
    extract::Query,
    response::{IntoResponse, Redirect},
};
use maud::{Markup, html};

use super::{
    AppState,
    message::{render_body, render_title},
    pagination::{PAGE_SIZE, PageQuery, Pagination},
};
use crate::{
    describe::format_time,
    ui::{
        format::{format_short_id, render_line},
        layout::{PageResult, Section, Tone, render_action, render_badge},
        polling::Label,
    },
};

pub async fn show_inbox(app: AppState, Query(query): Query<PageQuery>) -> PageResult {
    // In this order, the messages include every record of the downloads that the label describes.
    let label =
        app.polling.get_label(&app.use_profile(|profile| Ok(profile.list_mailboxes()?)).await?);
    let read_page = app.use_profile(move |profile| {
        let is_decrypting = profile.has_undecrypted_records()?;
        let pagination = Pagination::new(&query, profile.count_messages()?);
        let messages = profile.list_newest_messages(pagination.get_offset(), PAGE_SIZE)?;
        Ok((is_decrypting, pagination, messages))
    });
    let (is_decrypting, pagination, messages) = read_page.await?;
    let label =
        if is_decrypting && matches!(label, Label::Fresh { .. }) { Label::Checking } else { label };
    let content = html! {
        .heading {
            h1 { "Inbox" }
            @if label != Label::NoMailbox { (render_action("fetch", "Check now")) }
        }
        (render_label(&label))
        @if !messages.is_empty() {
            ol.list {
                @for message in &messages {
                    li {
                        a href={ "message?id=" (message.id) } {
                            .row { span { (render_title(message)) } code.muted { (format_short_id(&message.id)) } }
                            (render_body(message))
                        }
                    }
                }
            }
        } @else if label == Label::NoMailbox {
            .card.empty {
                h2 { "Nothing here yet" }
                p { a href="register" { "Register your email address" } " so that sources can reach you, or "
                    a href="write" { "write to someone" } " without giving yours." }
            }
        } @else {
            .card.empty { p.muted { "No messages." } }
        }
        (pagination.render())
    };
    app.render_page(Section::Inbox, content).await
}

pub async fn fetch_now(app: AppState) -> PageResult {
    app.polling.fetch_now(&app.client).await?;
    Ok(Redirect::to("./").into_response())
}

fn render_label(label: &Label) -> Markup {
    let (tone, name, text) = match label {
        Label::NoMailbox => return html! {},
        Label::Checking => (
            Tone::Neutral,
            "Checking",
            "Some requests or replies are not fetched yet. Reload in a moment.".to_owned(),
        ),
        Label::Fresh { time_ms } => {
            (Tone::Good, "Fresh", format!("Verified complete up to {}.", format_time(*time_ms)))
        }
        Label::Stale { cause } => {
            (Tone::Caution, "Stale", format!("Later messages may be missing: {cause}."))
        }
    };
    html! { p.status role="status" { (render_badge(tone, name)) " " (render_line(&text)) } }
}
