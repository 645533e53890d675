//! The devices that hold keys of the profile's address.

use axum::response::{IntoResponse, Redirect};
use maud::{Markup, html};
use qcf_client::{Completeness, Device, Digest};
use serde::Deserialize;

use super::{AppState, Query};
use crate::{
    describe::{
        describe_device_list, describe_exposure, describe_revoking_device, format_device_id,
        format_minute,
    },
    ui::{
        format::render_line,
        layout::{PageResult, Tone, render_action, render_badge},
    },
};

#[derive(Deserialize)]
pub struct MarkQuery {
    id: Digest,
    is_own: bool,
}

pub async fn mark_device(
    app: AppState,
    Query(MarkQuery { id, is_own }): Query<MarkQuery>,
) -> PageResult {
    app.use_profile(move |profile| profile.mark_devices(&[id.to_string()], is_own)).await?;
    Ok(Redirect::to("register").into_response())
}

pub fn render_devices(devices: &[Device], completeness: &Completeness) -> Markup {
    html! {
        @if !devices.is_empty() {
            h2 #devices { "Devices that can read your requests" }
            @if completeness.has_all_devices() {
                p.hint { (describe_device_list(completeness)) }
            } @else {
                .banner.caution { p { (describe_device_list(completeness)) } (render_action("fetch?next=register", "Check now")) }
            }
            p.hint { "Anyone can choose any name. Before you trust a device, compare its id with the one that it shows for itself." }
            @if let Some(text) = describe_revoking_device(completeness) {
                article.card.device {
                    p { (render_badge(Tone::Danger, "Unknown")) br; strong { "The device that revoked this one" } }
                    p { (text) }
                }
            }
            @for (index, device) in devices.iter().enumerate() { (render_device(device, index == 0)) }
        }
    }
}

fn render_device(device: &Device, is_first: bool) -> Markup {
    let (tone, state, action) = match (device.is_this_profile, device.is_own) {
        (true, _) if is_first && device.is_revoked => (Tone::Danger, "This device, revoked", None),
        (true, _) if device.is_revoked => {
            (Tone::Good, "This device's earlier registration, revoked", None)
        }
        _ if device.is_revoked && !device.needs_warning() => (Tone::Caution, "Revoked", None),
        (true, _) if is_first => (Tone::Good, "This device", None),
        (true, _) => (Tone::Good, "This device's other registration", None),
        (false, true) => (Tone::Good, "Trusted", Some("Stop trusting")),
        (false, false) => (Tone::Danger, "Unknown", Some("It is mine or a colleague's")),
    };
    html! {
        article.card.device {
            p {
                // The id comes first, because a stranger may have chosen the name.
                (render_badge(tone, state)) br; code { "id " (format_device_id(&device.label)) } br;
                @if device.label.name.is_empty() { span.muted { "No name" } } @else { strong { "\"" (render_line(&device.label.name)) "\"" } }
            }
            p.hint {
                "Registered " (format_minute(device.time_ms))
                @if let Some(end_ms) = device.label.keys_end_ms.filter(|_| !device.is_revoked) { ", reads requests until " (format_minute(end_ms)) }
            }
            @if let Some(text) = describe_exposure(device) { p { (text) } }
            @if let Some(text) = action {
                (render_action(&format!("mark-device?id={}&is_own={}", device.label.id, !device.is_own), text))
            }
        }
    }
}
