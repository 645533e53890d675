//! Marking and deleting the messages that a form selects.

use std::collections::HashSet;

use axum::response::{IntoResponse, Redirect};
use maud::{Markup, html};
use qcf_client::{Digest, InboxFilter, Profile};
use serde::Deserialize;

use super::{
    AppState, Query,
    inbox_view::InboxView,
    message::{render_body, render_title},
    pagination::PAGE_SIZE,
};
use crate::ui::{
    form::PostedForm,
    format::format_count,
    layout::{PageResult, Section},
};

/// With an id, the name of the box that keeps a row in the selection of Select all.
pub const INCLUDED_PREFIX: &str = "included-";
/// With an id, the name of a field that says that the form had such a box.
pub const SHOWN_PREFIX: &str = "shown-";
const OLD_LIST_TEXT: &str = "Nothing was done: this list is too old. Select its messages again.";
pub const DELETED_REPLIES_TEXT: &str = "Your replies to a request go with it, and so do their drafts and session keys: \
    one that is still being sent is cancelled, and one that has left is not withdrawn.";
pub const KEPT_FOLLOW_UPS_TEXT: &str = "Your follow-ups to a reply stay, and one that is being sent continues. \
    A draft stays under Write, but cannot be sent as a follow-up.";

/// The ids of a [`Selection`]'s two lists.
#[derive(Deserialize)]
pub struct SelectionQuery {
    listed: u64,
    checked: u64,
}

/// The messages that the user saw as selected. No filter is applied again, since it might select
/// other messages by now.
struct Selection {
    /// Those of Select all. It spares each notice that has become that of an unknown device.
    listed_ids: Vec<Digest>,
    /// Those that she has ticked one by one.
    checked_ids: Vec<Digest>,
}

pub async fn apply_action(
    app: AppState,
    Query(view): Query<InboxView>,
    form: PostedForm,
) -> PageResult {
    let Some(selection) = Selection::from_form(&app, &form) else {
        return render_refusal(&app, view, OLD_LIST_TEXT).await;
    };
    if selection.is_empty() {
        return render_refusal(&app, view, "Nothing was done: no message was selected.").await;
    }
    let selection = app.use_profile(|profile| selection.retain_stored(profile)).await?;
    let ids = selection.list_ids();
    match form.get_text("action").as_str() {
        // The first post of a double click may have deleted them.
        "confirm-delete" => {
            app.use_profile(move |profile| profile.delete_existing_messages(&ids)).await?;
        }
        _ if ids.is_empty() => {
            let cause = "Nothing was done: the selected messages have been deleted.";
            return render_refusal(&app, view, cause).await;
        }
        action @ ("read" | "unread") => {
            let is_read = action == "read";
            app.use_profile(move |profile| Ok(profile.mark_messages(&ids, is_read)?)).await?;
        }
        // The question has a page of its own, so that going back to it posts nothing.
        _ => {
            let [listed, checked] = [&selection.listed_ids, &selection.checked_ids]
                .map(|ids| app.message_lists.add_list(ids));
            let link = format!("delete?listed={listed}&checked={checked}&{}", view.format_query());
            return Ok(Redirect::to(&link).into_response());
        }
    }
    Ok(view.redirect_to_inbox())
}

pub async fn show_confirmation(
    app: AppState,
    Query(view): Query<InboxView>,
    Query(query): Query<SelectionQuery>,
) -> PageResult {
    let [Some(listed_ids), Some(checked_ids)] =
        [query.listed, query.checked].map(|id| Some(app.message_lists.get_list(id)?.to_vec()))
    else {
        return render_refusal(&app, view, OLD_LIST_TEXT).await;
    };
    let read_selection = app.use_profile(|profile| {
        let selection = Selection { listed_ids, checked_ids }.retain_stored(profile)?;
        let ids = selection.list_ids();
        let messages = profile.get_messages(&ids[..ids.len().min(PAGE_SIZE as usize)])?;
        Ok((selection, ids.len(), messages, profile.list_deletion_warnings(&ids)?))
    });
    let (selection, count, messages, warnings) = read_selection.await?;
    if count == 0 {
        let content = html! { .card.empty { h2 { "These messages have been deleted" } p { (render_back_link(view)) } } };
        return app.render_page(Section::Inbox, content).await;
    }
    let content = html! {
        .heading { h1 { "Delete " (format_count(count as u32)) @if count == 1 { " message?" } @else { " messages?" } } }
        form.card method="post" action={ "bulk?" (view.format_query()) } {
            p { "They are overwritten on this device, and can no longer be answered." @for text in warnings { " " (text) } }
            p.muted { (DELETED_REPLIES_TEXT) " " (KEPT_FOLLOW_UPS_TEXT) }
            @if !selection.listed_ids.is_empty() {
                input type="hidden" name="all_from" value=(app.message_lists.add_list(&selection.listed_ids));
            }
            @for id in &selection.checked_ids { input type="hidden" name=(id); }
            .toolbar { button.destructive name="action" value="confirm-delete" { "Delete permanently" } (render_back_link(view)) }
        }
        ol.list { @for message in &messages { li.excerpt { p { (render_title(message)) } (render_body(message)) } } }
        @if count > messages.len() { p.muted { "And " (format_count((count - messages.len()) as u32)) " more." } }
    };
    app.render_page(Section::Inbox, content).await
}

impl Selection {
    /// Returns `None` if the list of `all_from` is no longer known.
    fn from_form(app: &AppState, form: &PostedForm) -> Option<Self> {
        let mut selection = Self { listed_ids: Vec::new(), checked_ids: form.list_ids("") };
        if form.has_field("all_from") {
            let list = app.message_lists.get_list(form.get_text("all_from").parse().ok()?)?;
            let [shown_ids, included_ids] = [SHOWN_PREFIX, INCLUDED_PREFIX]
                .map(|prefix| HashSet::<_>::from_iter(form.list_ids(prefix)));
            let is_included = |id: &&Digest| !shown_ids.contains(id) || included_ids.contains(id);
            selection.listed_ids = list.iter().filter(is_included).copied().collect();
            // The first box of these rows is not visible.
            selection.checked_ids.retain(|id| !shown_ids.contains(id));
        }
        Some(selection)
    }

    fn is_empty(&self) -> bool {
        self.listed_ids.is_empty() && self.checked_ids.is_empty()
    }

    /// Keeps the messages that are still in the inbox, newest first and each in one list only.
    fn retain_stored(self, profile: &Profile) -> Result<Self, qcf_client::Error> {
        let [listed, checked] = [self.listed_ids, self.checked_ids].map(HashSet::<_>::from_iter);
        let mut listed_ids = profile.select_message_ids(&InboxFilter::default())?;
        listed_ids.retain(|id| listed.contains(id) && !checked.contains(id));
        let mut checked_ids = profile.list_message_ids(&InboxFilter::default())?;
        checked_ids.retain(|id| checked.contains(id));
        Ok(Self { listed_ids, checked_ids })
    }

    fn list_ids(&self) -> Vec<Digest> {
        [self.checked_ids.as_slice(), &self.listed_ids].concat()
    }
}

async fn render_refusal(app: &AppState, view: InboxView, cause: &str) -> PageResult {
    app.render_rejected_form(Section::Inbox, cause, render_back_link(view)).await
}

fn render_back_link(view: InboxView) -> Markup {
    html! { a href={ "./?" (view.format_query()) } { "Back to the inbox" } }
}
