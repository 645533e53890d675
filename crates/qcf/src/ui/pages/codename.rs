//! Showing the profile's codename, and restoring requests from one.

use axum::response::{IntoResponse, Redirect};
use maud::{Markup, html};
use qcf_client::{
    Address, Codename, Digest, Error, Freshness, InputError, RestoreReport,
    explanation::{describe_codename, describe_empty_restore, describe_pending_backups},
};
use serde::Deserialize;
use zeroize::Zeroizing;

use super::{AppState, Query};
use crate::{
    describe::describe_outage,
    describe_send::{ADOPTED_CODENAME_TEXT, UNADOPTED_CODENAME_TEXT, describe_restored_outcomes},
    ui::{
        form::PostedForm,
        layout::{
            PageResult, Section, Tone, add_refresh_header, render_action, render_badge,
            render_banner,
        },
    },
};

const REFRESH_INTERVAL_S: u64 = 5;

/// The result of the restore that redirected to the page.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct RestoreQuery {
    request_count: usize,
    is_codename_adopted: bool,
}

/// Creates the codename unless there is one, and starts sending the missing backups.
pub async fn start_backups(app: AppState) -> PageResult {
    app.client.get_codename().await?;
    if let Ok(mut failure) = app.backup_lock.clone().try_lock_owned() {
        tokio::spawn(async move {
            *failure = match app.client.back_up_requests_with_report().await {
                Ok(report) => report.describe_failure().map(str::to_owned),
                Err(error) => Some(format!("The backup failed: {error}.")),
            };
        });
    }
    Ok(Redirect::to("codename").into_response())
}

pub async fn show_codename(app: AppState) -> PageResult {
    let failure = app.backup_lock.try_lock().map(|failure| failure.clone());
    let has_running_call = failure.is_err() || app.drafts.has_running_send();
    let read_state = app.use_profile(|it| Ok((it.has_codename()?, it.list_unfinished_sends()?)));
    let (true, unfinished) = read_state.await? else {
        return Ok(Redirect::to("profile").into_response());
    };
    let (queued_drafts, queued_count) =
        app.use_profile(|it| Ok((it.list_queued_drafts()?, it.count_queued_notes()?))).await?;
    let is_queued = |id: &Digest| queued_drafts.iter().any(|draft| draft.id == *id);
    let has_sending_draft = !unfinished.sending_draft_ids.iter().all(is_queued);
    let (is_running, unconfirmed) =
        (has_sending_draft || has_running_call, unfinished.unconfirmed_entries);
    let words = app.client.get_codename().await?.to_words();
    let missing_count = unfinished.missing_backup_ids.len();
    let has_pending_request =
        unconfirmed.iter().any(|it| it.status.get_pending_receipt().is_some());
    // With short slots, a running backup waits until a restore finds it.
    let is_waiting = has_sending_draft
        || failure.is_err()
        || has_pending_request
        || (is_running && missing_count > 0);
    let content = html! {
        .heading { h1 { "Your codename" } }
        p.status role="status" {
            @if (queued_count > 0 || !unfinished.sending_draft_ids.is_empty()) && !is_running {
                (render_badge(Tone::Caution, "Queued")) " A queued note waits for a sync, and the codename restores it only after that. Do not wipe the profile yet: see " a href="sent" { "Sent" } "."
            } @else if missing_count == 0 && unconfirmed.is_empty() && !is_waiting && !unfinished.failed_draft_ids.is_empty() {
                (render_badge(Tone::Caution, "Not sent")) " This profile has not sent " (unfinished.failed_draft_ids.len()) " of your notes, and will not by itself. Send or delete them before you wipe the profile: see " a href="sent" { "Sent" } "."
            } @else if missing_count == 0 && unconfirmed.is_empty() && !is_waiting {
                (render_badge(Tone::Good, "Ready")) " It restores your anonymous requests. Write it down on paper."
            } @else if missing_count == 0 && !unconfirmed.is_empty() && !has_sending_draft {
                (render_badge(Tone::Caution, "Unconfirmed")) " There is no receipt for " (unconfirmed.len()) " of your requests, which may not have arrived. Do not wipe the profile yet: see " a href="sent" { "Sent" } "."
            } @else if is_running {
                (render_badge(Tone::Neutral, "Backing up")) " This takes as long as a send. Keep qcf ui running until this says Ready."
            } @else {
                (render_badge(Tone::Caution, "Incomplete")) " It may not restore " (missing_count) " of your requests: the backup has no receipt."
            }
        }
        @if !is_running && missing_count > 0 {
            @if let Ok(Some(failure)) = &failure { (render_banner(Tone::Caution, failure)) }
            (render_action("codename", "Back up again"))
        }
        .card {
            ol.codename { @for word in words.split(' ') { li { (word) } } }
            p.hint { (describe_codename(&app.client.get_core().get_network())) }
        }
    };
    let response = app.render_page(Section::Profile, content).await?;
    Ok(if is_waiting { add_refresh_header(response, REFRESH_INTERVAL_S) } else { response })
}

pub async fn show_restore_form(app: AppState, Query(query): Query<RestoreQuery>) -> PageResult {
    let restored = app.use_profile(|profile| Ok(profile.list_restored_requests()?)).await?;
    let content = html! {
        @if query.request_count == 0 { (render_restore_form("", "")) } @else {
            .heading { h1 { "Restored" } }
            p.status role="status" { "Found " (query.request_count) " of your requests. " a href="./" { "See the replies" } }
            p.hint { (describe_restored_outcomes(&restored)) }
            p.hint { (describe_pending_backups(&app.client.get_core().get_network())) }
            (render_banner(Tone::Caution, describe_adoption(query.is_codename_adopted)))
        }
    };
    app.render_page(Section::Profile, content).await
}

pub async fn restore_requests(app: AppState, form: PostedForm) -> PageResult {
    let (address, words) = (form.get_text("address"), Zeroizing::new(form.get_text("codename")));
    match find_requests(&app, &address, &words).await {
        Ok(RestoreReport { request_ids, is_codename_adopted, .. }) => {
            let count = request_ids.len();
            let link =
                format!("restore?request_count={count}&is_codename_adopted={is_codename_adopted}");
            Ok(Redirect::to(&link).into_response())
        }
        Err(cause) => {
            let form = render_restore_form(&address, &words);
            app.render_rejected_form(Section::Profile, &cause, form).await
        }
    }
}

/// Fails with the reason unless the search was complete and found a request.
async fn find_requests(
    app: &AppState,
    address: &str,
    words: &str,
) -> Result<RestoreReport, String> {
    let address =
        Address::parse(address).map_err(|error| format!("The address is not valid: {error}."))?;
    let codename =
        Codename::parse(words).map_err(|error| format!("Nothing was restored: {error}."))?;
    let report = app.client.restore_requests(&address, &codename).await.map_err(describe_error)?;
    let fetched = app.polling.fetch_now(&app.client).await;
    let advice = describe_empty_restore(&app.client.get_core().get_network());
    let Some(cause) =
        describe_problem(report.freshness, report.request_ids.len(), fetched, &advice)
    else {
        return Ok(report);
    };
    Err(match report.request_ids.len() {
        0 => cause,
        count => format!(
            "{cause} Found {count} of your requests so far. {}",
            describe_adoption(report.is_codename_adopted)
        ),
    })
}

/// `fetched` is the result of the fetch that has followed the search.
fn describe_problem(
    freshness: Freshness,
    request_count: usize,
    fetched: Result<(), Error>,
    empty_advice: &str,
) -> Option<String> {
    match fetched {
        // An unfinished search opens no mailbox.
        Err(error) if !matches!(error, Error::Input(InputError::NoMailbox)) => Some(describe_error(error)),
        _ if freshness != Freshness::Fresh => Some(
            "The search did not finish, so requests may be missing: too few servers are working, or the download was cut short. Try again: it continues where it stopped.".to_owned(),
        ),
        _ if request_count == 0 => {
            Some(format!("This codename has no request to that address. {empty_advice}"))
        }
        _ => None,
    }
}

fn describe_error(error: Error) -> String {
    match error {
        Error::Timeout(error) => describe_outage(&error).to_owned(),
        error => format!("The restore failed: {error}."),
    }
}

fn describe_adoption(is_adopted: bool) -> &'static str {
    if is_adopted { ADOPTED_CODENAME_TEXT } else { UNADOPTED_CODENAME_TEXT }
}

fn render_restore_form(address: &str, words: &str) -> Markup {
    html! {
        .heading { h1 { "Restore your requests" } }
        form.card method="post" action="restore" autocomplete="off" spellcheck="false" autocapitalize="off" {
            label for="address" { "The address that you wrote to" }
            input #address type="text" name="address" value=(address) inputmode="email" required;
            label for="codename" { "Your ten words" }
            textarea #codename name="codename" rows="3" required { (words) }
            button { "Restore" }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_search_of_a_new_profile_is_named_as_that() {
        let text =
            describe_problem(Freshness::Stale, 0, Err(InputError::NoMailbox.into()), "").unwrap();
        assert!(text.contains("it continues where it stopped"), "{text}");
    }
}
