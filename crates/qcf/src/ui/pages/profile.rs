//! What protects the profile on this device.

use axum::response::{IntoResponse, Redirect};
use maud::{Markup, html};
use zeroize::Zeroizing;

use super::AppState;
use crate::ui::{
    form::PostedForm,
    layout::{PageResult, Section, Tone, render_badge},
};

pub async fn show_profile(app: AppState) -> PageResult {
    app.render_page(Section::Profile, render_profile(&app)).await
}

/// Only sets a first passphrase, so that an open tab cannot lock the owner out.
pub async fn set_passphrase(app: AppState, form: PostedForm) -> PageResult {
    let [passphrase, repetition] =
        ["passphrase", "repetition"].map(|name| Zeroizing::new(form.get_text(name)));
    let cause = if app.client.get_profile().has_passphrase() {
        "The profile has a passphrase already."
    } else if passphrase != repetition {
        "The two passphrases differ."
    } else if passphrase.trim().is_empty() || qcf_files::check_text(&passphrase).is_err() {
        "The passphrase is blank, or has a control character."
    } else {
        app.use_profile(move |profile| Ok(profile.set_passphrase(Some(&passphrase))?)).await?;
        return Ok(Redirect::to("profile").into_response());
    };
    app.render_rejected_form(Section::Profile, cause, render_profile(&app)).await
}

fn render_profile(app: &AppState) -> Markup {
    html! {
        .heading { h1 { "Profile" } }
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
