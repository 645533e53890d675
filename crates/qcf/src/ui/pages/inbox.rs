//! The list of messages, with the fresh or stale label.

use std::collections::HashSet;

use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use qcf_client::{Completeness, Error, InboxFilter, InputError, Message};
use serde::Deserialize;

use super::{
    AppState, IdQuery, Query,
    bulk::{INCLUDED_PREFIX, SHOWN_PREFIX},
    inbox_view::{Category, InboxView},
    message::{render_body, render_title},
};
use crate::{
    describe::{
        describe_answer_state, describe_completeness, describe_deadline, describe_expiring_requests,
    },
    ui::{
        form::PostedForm,
        format::{format_count, format_short_id, render_line, render_time},
        layout::{
            PageResult, Section, Tone, find_section_link, render_action, render_badge,
            render_banner,
        },
        polling::Label,
    },
};

#[derive(Deserialize)]
pub struct FetchQuery {
    /// The link of the section to return to, in place of the inbox.
    next: Option<String>,
}

pub async fn show_inbox(app: AppState, Query(view): Query<InboxView>) -> PageResult {
    let filter = view.get_filter(&app)?;
    let (search_text, is_filtered) = (filter.search_text.clone(), filter != InboxFilter::default());
    let read_ids = app.use_profile(move |profile| {
        // In this order, the messages include every record that the label describes.
        let (completeness, ids) = (profile.get_completeness()?, profile.list_message_ids(&filter)?);
        let selectable = HashSet::<_>::from_iter(profile.select_message_ids(&Default::default())?);
        let selectable_ids =
            Vec::from_iter(ids.iter().copied().filter(|id| selectable.contains(id)));
        Ok((completeness, profile.get_inbox_summary()?, ids, selectable_ids))
    });
    let (mut completeness, summary, ids, selectable_ids) = read_ids.await?;
    let pagination = view.find_page(&app, &ids);
    let (offset, end_offset) = (pagination.get_offset(), pagination.get_end_offset());
    let page_ids = ids[offset as usize..end_offset as usize].to_vec();
    let messages = app.use_profile(move |profile| Ok(profile.get_messages(&page_ids)?)).await?;
    let list_id = app.message_lists.add_list(&ids);
    let view = view.with_offset(list_id, offset);
    let selection = (offset == 0 && !selectable_ids.is_empty())
        .then(|| (app.message_lists.add_list(&selectable_ids), selectable_ids.len() as u32));
    let page_selectable_count = messages.iter().filter(|it| !it.is_foreign_registration()).count();
    let label = app.polling.decide_label(&mut completeness);
    let page_links = pagination.render_with_queries(
        &view.format_query_prefix(),
        &InboxView { is_newer: true, ..view }.format_query(),
        &view.with_offset(list_id, end_offset).format_query(),
    );
    let content = html! {
        .heading {
            h1 { "Inbox" }
            @if !completeness.mailboxes.is_empty() { (render_action(&format!("fetch?{}", view.to_first_page().format_query()), "Check now")) }
        }
        (render_label(&label, &completeness))
        @if let Some(warning) = describe_expiring_requests(&summary) { (render_banner(Tone::Caution, &warning)) }
        @if is_filtered || !messages.is_empty() { (render_filters(view, &search_text, summary.unread_count)) }
        @if !messages.is_empty() {
            (page_links)
            form.stack method="post" action={ "bulk?" (view.format_query()) } autocomplete="off" {
                // Enter on a checkbox presses the first button that is enabled. Outside a dialog, this one does nothing.
                button hidden formmethod="dialog" {}
                (render_bulk_actions(selection, page_selectable_count))
                ol.list { @for message in &messages { (render_item(message, view, selection.is_some() && !message.is_foreign_registration())) } }
            }
        } @else if label == Label::NoMailbox {
            .card.empty {
                h2 { "Nothing here yet" }
                p { a href="register" { "Register your email address" } " so that sources can reach you, or "
                    a href="write" { "write to someone" } " without giving yours." }
                p { "If you wrote from another device, " a href="restore" { "enter your codename" } "." }
                @let profile = app.client.get_profile();
                @if !profile.has_passphrase() && !profile.is_temporary() {
                    p { "First " a href="profile" { "set a passphrase" } ", or whoever gets this device can read what you write and receive." }
                }
            }
        } @else {
            .card.empty { p.muted { @if is_filtered { "No message matches." } @else { "No messages." } } }
        }
        (page_links)
        @if let Some(deadline) = describe_deadline(&completeness) { p.muted { (deadline) } }
    };
    app.render_page(Section::Inbox, content).await
}

pub async fn start_search(
    app: AppState,
    Query(view): Query<InboxView>,
    form: PostedForm,
) -> Response {
    let text = form.get_text("words");
    let search = (!text.trim().is_empty()).then(|| app.searches.add_text(&text));
    InboxView { search, ..view.to_first_page() }.redirect_to_inbox()
}

pub async fn fetch_now(
    app: AppState,
    Query(view): Query<InboxView>,
    Query(FetchQuery { next }): Query<FetchQuery>,
) -> PageResult {
    app.polling.fetch_now(&app.client).await?;
    Ok(match next.as_deref().and_then(find_section_link) {
        Some(link) => Redirect::to(link).into_response(),
        None => view.redirect_to_inbox(),
    })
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

fn render_filters(view: InboxView, search_text: &str, unread_count: u32) -> Markup {
    html! {
        .toolbar {
            nav.filters aria-label="Filter" {
                @for show in [Category::All, Category::Unread, Category::Unanswered] {
                    a href={ "./?" (InboxView { show, ..view.to_first_page() }.format_query()) } aria-current=[(show == view.show).then_some("true")] {
                        (format!("{show:?}"))
                        @if show == Category::Unread && unread_count > 0 { " (" (format_count(unread_count)) ")" }
                    }
                }
            }
            form.search role="search" method="post" action={ "search?" (view.format_query()) } autocomplete="off" {
                input type="text" name="words" value=(search_text) aria-label="Words to search for" spellcheck="false";
                button.secondary { "Search" }
            }
        }
    }
}

/// `selection` is the id and the length of the list that Select all covers, of which the page
/// shows `shown_count`.
fn render_bulk_actions(selection: Option<(u64, u32)>, shown_count: usize) -> Markup {
    html! {
        .toolbar.compact {
            @if let Some((list_id, count)) = selection {
                label.choice {
                    input type="checkbox" name="all_from" value=(list_id); "Select all " (format_count(count))
                    @if let hidden_count @ 1.. = count.saturating_sub(shown_count as u32) { ", with " (format_count(hidden_count)) " on older pages" }
                }
            }
            .toolbar {
                @for (action, text) in [("read", "Mark read"), ("unread", "Mark unread"), ("delete", "Delete")] {
                    button.secondary name="action" value=(action) { (text) }
                }
            }
        }
    }
}

/// A row that Select all covers has a second, ticked box. While Select all is ticked, the style sheet
/// shows that one in place of the first, so the rows show the selection without JavaScript.
fn render_item(message: &Message, view: InboxView, is_covered: bool) -> Markup {
    html! {
        li.selectable {
            label.single[is_covered] { input type="checkbox" name=(message.id) aria-label={ "Select message " (format_short_id(&message.id)) }; }
            @if is_covered {
                label.included { input type="checkbox" name={ (INCLUDED_PREFIX) (message.id) } checked aria-label={ "Include message " (format_short_id(&message.id)) }; }
                input type="hidden" name={ (SHOWN_PREFIX) (message.id) };
            }
            a href={ "message?id=" (message.id) "&" (view.format_query()) } {
                .row {
                    span { (render_title(message)) @if !message.is_read { " " (render_badge(Tone::Good, "Unread")) } }
                    @if let Some(time_ms) = message.time_ms { (render_time(time_ms)) }
                }
                (render_body(message))
                @if let Some(thread_id) = &message.thread_id {
                    .row {
                        small { "Thread " (format_short_id(thread_id)) }
                        @if let Some(text) = describe_answer_state(message) { small { (text) } }
                    }
                }
            }
        }
    }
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
