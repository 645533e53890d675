//! Destroying the profile, which also ends `qcf ui`.

use axum::{
    http::StatusCode,
    response::{IntoResponse, Response},
};
use maud::{Markup, html};
use qcf_client::{Digest, Error, Profile, ProfileError, ProfileErrorKind, QueueState, SendStatus};

use super::AppState;
use crate::{
    describe::WIPE_CAVEAT,
    ui::{
        form::PostedForm,
        layout::{PageError, PageResult, Section, Tone, render_banner, render_frame},
    },
};

/// Confirms a wipe although the pending text could not be read.
const UNREADABLE_FIELD: &str = "unreadable";

/// What a wipe would destroy before it has reached the network.
struct PendingText {
    draft_ids: Vec<Digest>,
    queued_ids: Vec<Digest>,
    /// The drafts of the notes that the network has not accepted yet.
    undelivered_ids: Vec<Digest>,
    /// The other records that have no receipt.
    unconfirmed_ids: Vec<Digest>,
    missing_backup_ids: Vec<Digest>,
}

/// Asks again if the profile has pending text of which the form did not warn, or cannot be read.
pub async fn wipe_profile(app: AppState, form: PostedForm) -> PageResult {
    match app.use_profile(|profile| Ok(PendingText::load(profile))).await? {
        Ok(pending) if pending.list_fields().any(|name| !form.has_field(&name)) => {
            let cause = "Nothing was wiped: the profile has changed since that page was shown. Read the warning below, and press Wipe permanently again.";
            let form = render_wipe_form(&app, true).await?;
            return app.render_rejected_form(Section::Profile, cause, form).await;
        }
        // A profile that is gone, as after the first post of a double click, has no text to lose.
        Ok(_) | Err(Error::Profile(ProfileError { kind: ProfileErrorKind::Removed, .. })) => {}
        // A profile that cannot be read must still be wiped.
        Err(_) if form.has_field(UNREADABLE_FIELD) => {}
        Err(error) => return Ok(render_unreadable_warning(&error.into())),
    }
    static IS_WIPED: tokio::sync::Mutex<bool> = tokio::sync::Mutex::const_new(false);
    // On a task of its own, so that closing the tab does not leave the command running.
    let wipe = tokio::spawn(async move {
        let mut is_wiped = IS_WIPED.lock().await;
        // A double click posts twice.
        if !*is_wiped {
            app.use_profile(|profile| Ok(profile.wipe_files()?)).await?;
            *is_wiped = true;
            app.wipe_signal.notify_one();
        }
        Ok::<_, PageError>(())
    });
    wipe.await??;
    let content = html! {
        .card.empty role="status" {
            h2 { "The profile is wiped" }
            p { "qcf ui has stopped. Close its tabs, and clear the browser's history." }
        }
    };
    let clear_cached_pages = [("clear-site-data", r#""cache""#)];
    Ok((clear_cached_pages, render_frame(&[], None, None, content)).into_response())
}

pub async fn render_wipe_form(app: &AppState, is_open: bool) -> Result<Markup, PageError> {
    let read_state =
        app.use_profile(|profile| Ok((profile.has_codename()?, PendingText::load(profile)?)));
    let (has_codename, pending) = read_state.await?;
    let count_notes = |ids: &[Digest], noun| match ids.len() {
        1 => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    };
    Ok(html! {
        details.card open[is_open] {
            summary { "Wipe this profile" }
            @if !pending.queued_ids.is_empty() {
                p { strong { "The queue holds " (count_notes(&pending.queued_ids, "note")) ". If you wipe now, that is never sent: sync until Sent says Accepted." } }
            }
            @if !pending.undelivered_ids.is_empty() {
                p { strong { "This device is still sending " (count_notes(&pending.undelivered_ids, "note")) ". If you wipe now, that is lost and may never arrive: wait until Sent says Accepted." } }
            }
            @if !pending.unconfirmed_ids.is_empty() {
                p { strong { "There is no receipt for " (count_notes(&pending.unconfirmed_ids, "note")) ", which may not have arrived. After a wipe you cannot find out: see Sent first." } }
            }
            p {
                "Every key, note and message of this profile is destroyed, and qcf ui stops. "
                @if !pending.draft_ids.is_empty() { strong { "That includes " (count_notes(&pending.draft_ids, "unsent draft")) ". " } }
                @if !has_codename { "Without a codename, you can read no more replies." }
                @else if !pending.missing_backup_ids.is_empty() { strong { "Your codename may not restore " (pending.missing_backup_ids.len()) " of your requests yet." } }
                @else { "Write your codename down first." }
            }
            @if !app.client.get_profile().is_temporary() { p.hint { (WIPE_CAVEAT) } }
            form method="post" action="wipe" {
                @for name in pending.list_fields() { input type="hidden" name=(name); }
                button.destructive { "Wipe permanently" }
            }
        }
    })
}

/// Reads nothing from the profile, unlike the frame of other pages.
fn render_unreadable_warning(error: &PageError) -> Response {
    let content = html! {
        (render_banner(Tone::Caution, &format!("Nothing was wiped yet. {error}")))
        .card {
            p { strong { "qcf ui cannot read the profile, which may hold unsent drafts or notes that have no receipt. A wipe destroys those too." } }
            form method="post" action="wipe" {
                input type="hidden" name=(UNREADABLE_FIELD);
                button.destructive { "Wipe permanently" }
            }
        }
    };
    (StatusCode::UNPROCESSABLE_ENTITY, render_frame(&[], None, None, content)).into_response()
}

impl PendingText {
    /// Reads in the order in which a send advances, so that it misses none.
    fn load(profile: &Profile) -> Result<Self, Error> {
        let (mut draft_ids, mut undelivered_ids) = (Vec::new(), Vec::new());
        let mut queued_ids = Vec::new();
        let refused_drafts = profile.list_refused_drafts()?.into_iter().map(|draft| (draft, false));
        for (draft, is_sending) in refused_drafts.chain(profile.list_drafts_with_sending_flag()?) {
            match is_sending {
                true => undelivered_ids.push(draft.id),
                false if profile.get_queue_state(&draft.id)? == Some(QueueState::Waiting) => {
                    queued_ids.push(draft.id)
                }
                false => draft_ids.extend((!draft.note.trim().is_empty()).then_some(draft.id)),
            }
        }
        for entry in profile.list_outbox()? {
            if matches!(entry.status, SendStatus::Uploading(..)) {
                let draft = profile.get_sent_draft(&entry.get_id())?;
                undelivered_ids.push(draft.map_or(entry.get_id(), |draft| draft.id));
            }
        }
        let mut unconfirmed = profile.list_unconfirmed_requests()?;
        unconfirmed.retain(|entry| !matches!(entry.status, SendStatus::Uploading(..)));
        let unconfirmed_ids = unconfirmed.iter().map(|entry| entry.get_id()).collect();
        let missing_backup_ids = profile.list_missing_backups()?;
        Ok(Self { draft_ids, queued_ids, undelivered_ids, unconfirmed_ids, missing_backup_ids })
    }

    /// Returns one name of a form field for each fact that the warning covers.
    fn list_fields(&self) -> impl Iterator<Item = String> {
        let groups = [
            ("draft", &self.draft_ids),
            ("queued", &self.queued_ids),
            ("undelivered", &self.undelivered_ids),
            ("unconfirmed", &self.unconfirmed_ids),
            ("backup", &self.missing_backup_ids),
        ];
        groups.into_iter().flat_map(|(kind, ids)| ids.iter().map(move |id| format!("{kind}_{id}")))
    }
}
