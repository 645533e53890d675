//! Marking and deleting the messages that a form selects.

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

/// The form selects its checked ids, or with `all_from` every message of the view from that id on.
/// Messages that have arrived since the page was shown are therefore left alone.
pub async fn apply_action(
    app: AppState,
    Query(view): Query<InboxView>,
    form: PostedForm,
) -> PageResult {
    let (filter, checked_ids) = (view.get_filter(&app)?, form.list_ids());
    let newest_id = form.get_text("all_from").parse::<Digest>().ok();
    let ids =
        app.use_profile(move |profile| select_ids(profile, filter, checked_ids, newest_id)).await?;
    let back_link = html! { a href={ "./?" (view.format_query()) } { "Back to the inbox" } };
    match form.get_text("action").as_str() {
        _ if ids.is_empty() => {
            let cause = "Nothing was done: no message was selected, or the selected ones are gone.";
            return app.render_rejected_form(Section::Inbox, cause, back_link).await;
        }
        action @ ("read" | "unread") => {
            let is_read = action == "read";
            app.use_profile(move |profile| Ok(profile.mark_messages(&ids, is_read)?)).await?;
        }
        "confirm-delete" => drop(app.use_profile(move |profile| profile.delete_all(&ids)).await?),
        _ => {
            let content = html! {
                .heading { h1 { "Delete " (format_count(ids.len() as u32)) @if ids.len() == 1 { " message?" } @else { " messages?" } } }
                form.card method="post" action={ "bulk?" (view.format_query()) } {
                    p { "They are overwritten on this device, with your replies to them, and can no longer be answered." }
                    @if let Some(id) = newest_id { input type="hidden" name="all_from" value=(id); } @else {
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

fn select_ids(
    profile: &Profile,
    filter: InboxFilter,
    checked_ids: Vec<Digest>,
    newest_id: Option<Digest>,
) -> Result<Vec<Digest>, qcf_client::Error> {
    match newest_id {
        Some(_) => Ok(profile.select_message_ids(&InboxFilter { newest_id, ..filter })?),
        None => Ok(checked_ids),
    }
}
