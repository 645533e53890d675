//! The list of messages, with the fresh or stale label.

use axum::{
    extract::Query,
    response::{IntoResponse, Redirect},
};
use maud::{Markup, html};
use qcf_client::{Completeness, Error, InputError};

use super::{
    AppState, IdQuery,
    message::{render_body, render_title},
    pagination::{PAGE_SIZE, PageQuery, Pagination},
};
use crate::{
    describe::{describe_completeness, describe_deadline},
    ui::{
        format::{format_short_id, render_line},
        layout::{PageResult, Section, Tone, render_action, render_badge},
        polling::Label,
    },
};

pub async fn show_inbox(app: AppState, Query(query): Query<PageQuery>) -> PageResult {
    let read_page = app.use_profile(move |profile| {
        // In this order, the messages include every record that the label describes.
        let completeness = profile.get_completeness()?;
        let pagination = Pagination::new(&query, profile.count_messages()?);
        let messages = profile.list_newest_messages(pagination.get_offset(), PAGE_SIZE)?;
        Ok((completeness, pagination, messages))
    });
    let (mut completeness, pagination, messages) = read_page.await?;
    let label = app.polling.decide_label(&mut completeness);
    let content = html! {
        .heading {
            h1 { "Inbox" }
            @if !completeness.mailboxes.is_empty() { (render_action("fetch", "Check now")) }
        }
        (render_label(&label, &completeness))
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
        @if let Some(deadline) = describe_deadline(&completeness) { p.muted { (deadline) } }
    };
    app.render_page(Section::Inbox, content).await
}

pub async fn fetch_now(app: AppState) -> PageResult {
    app.polling.fetch_now(&app.client).await?;
    Ok(Redirect::to("./").into_response())
}

pub async fn dismiss_warning(app: AppState, Query(query): Query<IdQuery>) -> PageResult {
    app.use_profile(move |profile| match profile.dismiss_warnings(&[query.id.to_string()]) {
        // It was dismissed in another tab, or has grown and is shown again.
        Ok(_) | Err(Error::Input(InputError::UnknownWarning)) => Ok(()),
        Err(error) => Err(error),
    })
    .await?;
    Ok(Redirect::to("./").into_response())
}

fn render_label(label: &Label, completeness: &Completeness) -> Markup {
    let sentence = describe_completeness(completeness);
    let (tone, name, text) = match label {
        Label::NoMailbox => return html! {},
        Label::Checking => (Tone::Neutral, "Checking", format!("{sentence} Reload in a moment.")),
        Label::Fresh => (Tone::Good, "Fresh", sentence),
        Label::Incomplete => (Tone::Caution, "Incomplete", sentence),
        Label::Stale { cause: None } => (Tone::Caution, "Stale", sentence),
        Label::Stale { cause: Some(cause) } => {
            (Tone::Caution, "Stale", format!("{cause} {sentence}"))
        }
    };
    html! { p.status role="status" { (render_badge(tone, name)) " " (render_line(&text)) } }
}
