//! Registering an address, by one email or by pasted codes.

use axum::{
    http::StatusCode,
    response::{IntoResponse, Redirect},
};
use maud::{Markup, html};
use qcf_client::{
    Address, KeyStatus,
    register::{
        DeviceName, FixedCodes, ProofEmail, REVOCATION_WARNING, RegisterOptions,
        UnfinishedRegistration, is_email_proof_available,
    },
};

use super::{AppState, devices::render_devices};
use crate::describe_send::PROOF_EMAIL_WARNING;
use crate::{
    describe::{
        REVOCATION_RESULT_TEXT, describe_key_status, describe_revoking_device, format_time,
        is_only_device,
    },
    ui::{
        form::{PostedForm, TRUNCATION_WARNING},
        format::render_address,
        layout::{
            PageError, PageResult, Section, Tone, add_refresh_header, render_action, render_badge,
            render_banner, render_typed_text,
        },
        registration::Status,
    },
};

const REFRESH_INTERVAL_S: u64 = 5;
const REVOCATION_HINT: &str =
    "For a device that is lost, seized or unknown. The next page says what that does.";

/// What the form that starts a registration holds.
#[derive(Default)]
struct StartForm {
    address: String,
    device_name: String,
    uses_codes: bool,
    revokes_others: bool,
    /// The address that the user may confirm in spite of a hint.
    hinted_address: Option<Address>,
}

impl From<&PostedForm> for StartForm {
    fn from(form: &PostedForm) -> Self {
        Self {
            address: form.get_text("address"),
            device_name: form.get_text("device_name"),
            uses_codes: form.has_field("uses_codes"),
            revokes_others: form.has_field("revokes_others"),
            hinted_address: None,
        }
    }
}

pub async fn show_status(app: AppState) -> PageResult {
    let status = app.registration.get_status();
    let mut response =
        app.render_page(Section::Address, render_status(&app, status.as_ref()).await?).await?;
    // A reload would discard what the user is pasting.
    if status.is_some_and(|status| status.result.is_none() && !is_awaiting_codes(&status)) {
        response = add_refresh_header(response, REFRESH_INTERVAL_S);
    }
    Ok(response)
}

pub async fn start_registration(app: AppState, form: PostedForm) -> PageResult {
    if form.has_field("resend") && load_unfinished_registration(&app).await?.is_none() {
        let cause = "That registration has ended, so no code was mailed.";
        let content = render_status(&app, app.registration.get_status().as_ref()).await?;
        return app.render_rejected_form(Section::Address, cause, content).await;
    }
    let address = Address::parse(&form.get_text("address"))
        .map_err(|error| format!("The address is not valid: {error}."));
    let device_name = DeviceName::parse(&form.get_text("device_name"))
        .map_err(|error| format!("Choose another name: {error}."));
    let (address, device_name) = match (address, device_name) {
        (Ok(address), Ok(name)) => (address, Some(name).filter(|name| !name.as_str().is_empty())),
        (Err(cause), _) | (_, Err(cause)) => {
            let content = render_start(&app, &StartForm::from(&form)).await?;
            return app.render_rejected_form(Section::Address, &cause, content).await;
        }
    };
    let (client, own_address) = (app.client.clone(), address.clone());
    let hint = app.use_profile(move |_| Ok(client.find_registration_hint(&own_address)?)).await?;
    if let Some(hint) = hint.filter(|_| form.get_text("confirmed_address") != address.as_str()) {
        let start_form = StartForm { hinted_address: Some(address), ..StartForm::from(&form) };
        let cause = format!(
            "No server has seen the address yet. {hint} Correct it, or press Register anyway."
        );
        let content = render_start(&app, &start_form).await?;
        return app.render_rejected_form(Section::Address, &cause, content).await;
    }
    if form.has_field("revokes_others") && !form.has_field("confirms_revocation") {
        let content = render_confirmation(&address, &StartForm::from(&form));
        return app.render_page(Section::Address, content).await;
    }
    // The page offers only to continue or to cancel an unfinished registration.
    let unfinished = load_unfinished_registration(&app).await?.filter(|it| it.address == address);
    let uses_email = !form.has_field("uses_codes")
        && is_email_proof_available(&app.client.get_core().get_network(), &address);
    let options = RegisterOptions {
        resend: form.has_field("resend"),
        device_name,
        revoke_others: form.has_field("revokes_others")
            || unfinished.is_some_and(|it| it.is_revoking),
        ..RegisterOptions::default()
    };
    app.registration.start(app.client.clone(), address, uses_email, options);
    redirect_when_settled(&app).await
}

pub async fn add_codes(app: AppState, form: PostedForm) -> PageResult {
    let FixedCodes(codes) = FixedCodes::from_text(&form.get_text("text"));
    if let Err(error) = app.client.store_codes(codes.clone()).await {
        let cause = format!("{} Copy the text, and paste it again later.", PageError::from(error));
        return Ok(render_typed_text(StatusCode::INTERNAL_SERVER_ERROR, &cause, &form));
    }
    let cause = if form.is_truncated {
        &format!("{TRUNCATION_WARNING} Paste the mails in parts.")
    } else if codes.is_empty() {
        "The pasted text holds no code. Copy the whole mails."
    } else if app.registration.add_codes(codes.clone()) {
        return redirect_when_settled(&app).await;
    } else if let Some(unfinished) = load_unfinished_registration(&app).await? {
        app.registration.start(
            app.client.clone(),
            unfinished.address,
            false,
            RegisterOptions { revoke_others: unfinished.is_revoking, ..RegisterOptions::default() },
        );
        app.registration.add_codes(codes);
        return redirect_when_settled(&app).await;
    } else {
        "No registration is waiting for codes. Start one, and paste its mails."
    };
    let content = render_status(&app, app.registration.get_status().as_ref()).await?;
    app.render_rejected_form(Section::Address, cause, content).await
}

pub async fn cancel_registration(app: AppState) -> PageResult {
    app.registration.cancel();
    app.client.get_profile().discard_registration().await?;
    Ok(Redirect::to("register").into_response())
}

async fn load_unfinished_registration(
    app: &AppState,
) -> Result<Option<UnfinishedRegistration>, PageError> {
    app.use_profile(|profile| Ok(profile.get_unfinished_registration()?)).await
}

async fn redirect_when_settled(app: &AppState) -> PageResult {
    app.registration.wait_until_settled(app.client.get_core().get_timing().round_trip).await;
    Ok(Redirect::to("register").into_response())
}

fn is_awaiting_codes(status: &Status) -> bool {
    !status.uses_email
        && status.progress.server_count > 0
        && status.progress.notice_work_percent.is_none()
        && !status.progress.is_notice_saved
}

async fn render_status(app: &AppState, status: Option<&Status>) -> Result<Markup, PageError> {
    // In this order, the list has every device that the completeness describes.
    let read_devices = app.use_profile(|it| Ok((it.get_completeness()?, it.list_devices()?)));
    let (mut completeness, devices) = read_devices.await?;
    app.polling.expire_checks(&mut completeness);
    let is_only_device = is_only_device(&devices);
    let devices = render_devices(&devices, &completeness);
    // `render_start` shows the key status itself, and every page warns of a revoking device.
    let key_warning = html! {
        @if let Some(warning) = describe_key_status(&completeness, "Register") && describe_revoking_device(&completeness).is_none() {
            (render_banner(Tone::Caution, &warning))
        }
    };
    let cause = match status.map(|status| (status, &status.result)) {
        Some((status, None)) => {
            return Ok(html! { (key_warning) (render_running(status)) (devices) });
        }
        Some((_, Some(Err(cause)))) => Some(cause),
        Some((_, Some(Ok(())))) | None => None,
    };
    let start_form = status.map_or_else(StartForm::default, |status| StartForm {
        address: status.address.as_str().to_owned(),
        device_name: status.device_name.as_str().to_owned(),
        ..StartForm::default()
    });
    let content = match load_unfinished_registration(app).await? {
        Some(unfinished) => html! { (key_warning) (render_unfinished(&unfinished)) },
        None => render_start(app, &start_form).await?,
    };
    // A later device or revocation ends the message.
    let has_revoked =
        status.is_some_and(|it| it.is_revoking && it.result == Some(Ok(()))) && is_only_device;
    Ok(html! {
        @if has_revoked { p.banner role="status" { (render_badge(Tone::Good, "Done")) " " (REVOCATION_RESULT_TEXT) } }
        @if let Some(cause) = cause { (render_banner(Tone::Caution, &format!("The registration has stopped. {cause}"))) }
        (content)
        (devices)
    })
}

fn render_unfinished(unfinished: &UnfinishedRegistration) -> Markup {
    html! {
        (render_heading(&unfinished.address, unfinished.is_revoking))
        p.status role="status" {
            (render_badge(Tone::Caution, "Paused")) " It can continue within a day of its start. After that, Continue starts a new one."
            @if unfinished.code_count > 0 { " Codes stored so far: " (unfinished.code_count) "." }
        }
        form method="post" action="register" {
            input type="hidden" name="address" value=(unfinished.address.as_str());
            @if unfinished.uses_codes { input type="hidden" name="uses_codes" value="true"; }
            button { "Continue" }
        }
        @if unfinished.uses_codes { (render_code_forms(&unfinished.address)) }
        (render_revocation_link_target(&unfinished.address, unfinished.is_revoking))
    }
}

fn render_revocation_button() -> Markup {
    html! {
        p #revoke { button.secondary name="revokes_others" value="true" { "Revoke all other devices" } }
        p.hint { (REVOCATION_HINT) }
    }
}

/// The warnings of every page link to `#revoke`, also during a registration.
fn render_revocation_link_target(address: &Address, is_revoking: bool) -> Markup {
    html! {
        @if is_revoking {
            p #revoke .hint { "The other devices are cut off once this has finished." }
        } @else {
            form method="post" action="register" {
                input type="hidden" name="address" value=(address.as_str());
                (render_revocation_button())
            }
        }
    }
}

fn render_heading(address: &Address, is_revoking: bool) -> Markup {
    let action = if is_revoking { "Revoking the other devices of " } else { "Registering " };
    html! { .heading { h1.compact { (action) (render_address(address)) } (render_action("cancel-registration", "Cancel")) } }
}

fn render_confirmation(address: &Address, form: &StartForm) -> Markup {
    html! {
        .heading { h1.compact { "Revoke the other devices of " (render_address(address)) "?" } }
        form.card method="post" action="register" {
            p { (REVOCATION_WARNING) }
            input type="hidden" name="address" value=(address.as_str());
            input type="hidden" name="confirmed_address" value=(address.as_str());
            input type="hidden" name="device_name" value=(form.device_name);
            input type="hidden" name="revokes_others" value="true";
            @if form.uses_codes { input type="hidden" name="uses_codes" value="true"; }
            button name="confirms_revocation" value="true" { "My mail is secure: revoke them" } " "
            a href="register" { "Back" }
        }
    }
}

async fn render_start(app: &AppState, form: &StartForm) -> Result<Markup, PageError> {
    let read_keys = app.use_profile(|profile| {
        Ok((profile.get_address()?, profile.get_key_periods()?, profile.get_completeness()?))
    });
    let (address, key_periods, completeness) = read_keys.await?;
    let key_status = completeness.key_status;
    let schedule = *app.client.get_core().get_network().get_schedule();
    let keys_end_ms = key_periods.map(|periods| schedule.get_period_end_ms(*periods.end()));
    Ok(html! {
        .heading { h1 { "Your address" } }
        @if let Some(address) = &address {
            p.status role="status" {
                @match key_status {
                    Some(KeyStatus::Expired) => { (render_badge(Tone::Danger, "Keys expired")) " Until you renew them, you cannot read new requests to " }
                    Some(KeyStatus::Revoked { .. }) => { (render_badge(Tone::Danger, "Revoked")) " Until you register again, this device reads nothing that is sent to " }
                    Some(KeyStatus::Expiring { .. }) => { (render_badge(Tone::Caution, "Renew soon")) " Sources can reach you at " }
                    Some(KeyStatus::Valid) | None => { (render_badge(Tone::Good, "Registered")) " Sources can reach you at " }
                }
                strong { (render_address(address)) } "."
            }
        } @else {
            p.status { "Prove that an email address is yours, and this device gets the keys that read its requests." }
        }
        form.card method="post" action="register" autocomplete="off" {
            @if let Some(address) = &address {
                input type="hidden" name="address" value=(address.as_str());
                p {
                    @if let Some(KeyStatus::Revoked { .. }) = key_status {
                        (describe_key_status(&completeness, "Renew the keys").unwrap_or_default())
                    } @else if let Some(end_ms) = keys_end_ms {
                        "The keys of this device read requests up to " (format_time(end_ms)) "."
                    } @else { "The keys of this device have run out." }
                }
            } @else {
                label for="address" { "Email address" }
                input #address type="text" inputmode="email" name="address" value=(form.address) required
                    spellcheck="false" autocapitalize="none" placeholder="name@example.org";
                label for="device_name" { "Name of this device (optional)" }
                input #device_name type="text" name="device_name" value=(form.device_name) spellcheck="false" placeholder="Work laptop";
            }
            label.choice {
                input type="checkbox" name="uses_codes" value="true" checked[form.uses_codes];
                span { "I cannot send mail from this address" small { "Each server then mails you a code, even if one email from you would do." } }
            }
            @if address.is_none() {
                label #revoke .choice {
                    input type="checkbox" name="revokes_others" value="true" checked[form.revokes_others];
                    span { "Revoke all other devices" small { (REVOCATION_HINT) } }
                }
            }
            button { @if address.is_some() { "Renew the keys" } @else { "Register" } }
            @if let Some(address) = &form.hinted_address {
                " " button.secondary name="confirmed_address" value=(address.as_str()) { "Register anyway" }
            }
            @if address.is_some() { (render_revocation_button()) }
        }
    })
}

fn render_running(status: &Status) -> Markup {
    let progress = &status.progress;
    html! {
        (render_heading(&status.address, status.is_revoking))
        p.status role="status" {
            @if progress.server_count == 0 { "Contacting the servers." } @else {
                progress value=(progress.token_count) max=(progress.quorum) {} span.sentence { (progress) "." }
            }
            " " a href="register" { "Reload" }
        }
        @if let Some(cause) = progress.email_refusal {
            (render_banner(Tone::Caution, &format!("A server refused the email: {cause}.")))
            form method="post" action="register" {
                input type="hidden" name="address" value=(status.address.as_str());
                input type="hidden" name="uses_codes" value="true";
                button.secondary { "Mail me codes instead" }
            }
        }
        @if let Some(text) = progress.describe_awaited_servers() {
            (render_banner(Tone::Caution, &format!("The {text}.")))
        }
        @if progress.foreign_code_count > 0 {
            (render_banner(Tone::Caution, "Some of the codes belong to an earlier registration. Paste the newest mails."))
        }
        @if let Some(email) = &status.email { (render_email(email)) }
        @if is_awaiting_codes(status) { (render_code_forms(&status.address)) }
        (render_revocation_link_target(&status.address, status.is_revoking))
    }
}

fn render_code_forms(address: &Address) -> Markup {
    html! {
        form.card method="post" action="codes" autocomplete="off" {
            label for="text" { "The mails with your codes" }
            textarea #text name="text" rows="8" spellcheck="false" required {}
            p.hint { "Each server mails you one code. Copy the whole thread and paste it here, at once or in parts. Look in the junk folder too." }
            button { "Add codes" }
        }
        form method="post" action="register" {
            input type="hidden" name="address" value=(address.as_str());
            input type="hidden" name="uses_codes" value="true";
            button.secondary name="resend" value="true" { "Mail the missing codes again" }
        }
    }
}

fn render_email(email: &ProofEmail) -> Markup {
    let recipients: Vec<_> = email.recipients.iter().map(Address::as_str).collect();
    html! {
        article.card {
            p { "Send this email from that address, unchanged and as a new message. This page continues by itself." }
            p.hint { (PROOF_EMAIL_WARNING) }
            dl {
                dt { "To" } dd { code.copyable { (recipients.join(", ")) } }
                dt { "Subject" } dd { code.copyable { (email.text.get_subject()) } }
                dt { "Text" } dd { code.copyable { (email.text.get_body()) } }
            }
            a.button href=(email.build_mailto_link()) { "Open in my mail app" }
        }
    }
}
