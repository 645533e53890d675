//! Marking and deleting the messages that a form selects.

use std::collections::HashSet;

use maud::html;
use qcf_client::{Digest, InboxFilter, Profile};

use super::{AppState, Query, inbox_view::InboxView};
use crate::ui::{
    form::PostedForm,
    format::format_count,
    layout::{PageResult, Section},
};

pub const DELETED_REPLIES_TEXT: &str = "Your replies to a request go with it, and so do their drafts and session keys: \
    one that is still being sent is cancelled, and one that has left is not withdrawn.";
pub const KEPT_FOLLOW_UPS_TEXT: &str = "Your follow-ups to a reply stay, and one that is being sent continues. \
    A draft stays under Write, but cannot be sent as a follow-up.";

/// The form selects its checked ids, or with `all_from` the list that its page has counted. No
/// filter is applied again, since it might select other messages by now.
pub async fn apply_action(
    app: AppState,
    Query(view): Query<InboxView>,
    form: PostedForm,
) -> PageResult {
    let back_link = html! { a href={ "./?" (view.format_query()) } { "Back to the inbox" } };
    let list = form.get_text("all_from").parse().ok().and_then(|id| app.message_lists.get_list(id));
    let (action, checked_ids) = (form.get_text("action"), form.list_ids());
    let cause = match &list {
        None if form.has_field("all_from") => {
            Some("this list is too old. Select its messages again")
        }
        None if checked_ids.is_empty() => Some("no message was selected"),
        _ => None,
    };
    if let Some(cause) = cause {
        let cause = format!("Nothing was done: {cause}.");
        return app.render_rejected_form(Section::Inbox, &cause, back_link).await;
    }
    let select = move |profile: &Profile| select_ids(profile, list.as_deref(), checked_ids);
    let ids = app.use_profile(select).await?;
    match action.as_str() {
        // The first post of a double click may have deleted them.
        "confirm-delete" => {
            app.use_profile(move |profile| profile.delete_existing_messages(&ids)).await?;
        }
        _ if ids.is_empty() => {
            let cause = "Nothing was done: the selected messages have been deleted.";
            return app.render_rejected_form(Section::Inbox, cause, back_link).await;
        }
        action @ ("read" | "unread") => {
            let is_read = action == "read";
            app.use_profile(move |profile| Ok(profile.mark_messages(&ids, is_read)?)).await?;
        }
        _ => {
            let content = html! {
                .heading { h1 { "Delete " (format_count(ids.len() as u32)) @if ids.len() == 1 { " message?" } @else { " messages?" } } }
                form.card method="post" action={ "bulk?" (view.format_query()) } {
                    p { "They are overwritten on this device, and can no longer be answered." }
                    p.muted { (DELETED_REPLIES_TEXT) " " (KEPT_FOLLOW_UPS_TEXT) }
                    @if form.has_field("all_from") {
                        input type="hidden" name="all_from" value=(app.message_lists.add_list(&ids));
                    } @else {
                        @for id in &ids { input type="hidden" name=(id); }
                    }
                    .toolbar { button.destructive name="action" value="confirm-delete" { "Delete permanently" } (back_link) }
                }
            };
            return app.render_page(Section::Inbox, content).await;
        }
    }
    Ok(view.redirect_to_inbox())
}

/// Returns the messages that are still in the inbox. A `list` replaces `checked_ids`, and spares
/// each notice that has become that of an unknown device.
fn select_ids(
    profile: &Profile,
    list: Option<&[Digest]>,
    checked_ids: Vec<Digest>,
) -> Result<Vec<Digest>, qcf_client::Error> {
    let (mut ids, selected_ids) = match list {
        Some(list) => (profile.select_message_ids(&InboxFilter::default())?, list),
        None => (profile.list_message_ids(&InboxFilter::default())?, checked_ids.as_slice()),
    };
    let selected_ids = HashSet::<_>::from_iter(selected_ids);
    ids.retain(|id| selected_ids.contains(id));
    Ok(ids)
}
