//! What protects the profile on this device.

use axum::response::{IntoResponse, Redirect};
use maud::{Markup, html};
use parking_lot::Mutex;
use qcf_client::{Error, Profile};
use zeroize::Zeroizing;

use super::{AppState, wipe::render_wipe_form};
use crate::{
    describe::check_passphrase_characters,
    ui::{
        form::PostedForm,
        layout::{PageError, PageResult, Section, Tone, render_action, render_badge},
    },
};

pub async fn show_profile(app: AppState) -> PageResult {
    app.render_page(Section::Profile, render_profile(&app).await?).await
}

/// Only sets a first passphrase, so that an open tab cannot lock the owner out.
pub async fn set_passphrase(app: AppState, form: PostedForm) -> PageResult {
    let [passphrase, repetition] =
        ["passphrase", "repetition"].map(|name| Zeroizing::new(form.get_text(name)));
    let cause = if passphrase != repetition {
        "The two passphrases differ."
    } else if passphrase.trim().is_empty() || check_passphrase_characters(&passphrase).is_err() {
        "The passphrase is blank, or has a control character."
    } else {
        if app.use_profile(move |profile| set_first_passphrase(profile, &passphrase)).await? {
            return Ok(Redirect::to("profile").into_response());
        }
        "The profile is encrypted already. This form was submitted twice, or another was first; the first passphrase stays."
    };
    app.render_rejected_form(Section::Profile, cause, render_profile(&app).await?).await
}

/// Returns false if the profile has a passphrase.
fn set_first_passphrase(profile: &Profile, passphrase: &str) -> Result<bool, Error> {
    /// Keeps a second post from replacing the passphrase of the first.
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock();
    let is_first = !profile.has_passphrase();
    if is_first {
        profile.set_passphrase(Some(passphrase))?;
    }
    Ok(is_first)
}

async fn render_profile(app: &AppState) -> Result<Markup, PageError> {
    let has_codename = app.use_profile(|profile| Ok(profile.has_codename()?)).await?;
    Ok(html! {
        .heading { h1 { "Profile" } }
        @if !app.client.get_profile().is_temporary() { (render_encryption(app)) }
        .card {
            h2 { "Codename" }
            p { "With ten words, you can read the replies to your anonymous requests on another device, and so can whoever gets them." }
            @if has_codename { a.button.secondary href="codename" { "Show the codename" } } @else {
                p.hint { "A codename cannot be withdrawn, and doubles the work of each request." }
                (render_action("codename", "Create a codename"))
            }
            p { a href="restore" { "Restore from a codename" } }
        }
        (render_wipe_form(app, false).await?)
    })
}

fn render_encryption(app: &AppState) -> Markup {
    html! {
        @if app.client.get_profile().has_passphrase() {
            p.status role="status" {
                (render_badge(Tone::Good, "Encrypted")) " qcf ui asks for the passphrase at each start. " code { "qcf passphrase" } " changes it."
            }
        } @else {
            p.status role="status" { (render_badge(Tone::Caution, "Not encrypted")) " Whoever gets this device can read your keys, notes and messages." }
            form.card method="post" action="passphrase" autocomplete="off" {
                label for="passphrase" { "Passphrase" }
                input #passphrase type="password" name="passphrase" required;
                label for="repetition" { "Repeat it" }
                input #repetition type="password" name="repetition" required;
                p.hint { "Nothing can recover the profile without it. Do not let the browser save it." }
                button { "Encrypt the profile" }
            }
        }
    }
}
