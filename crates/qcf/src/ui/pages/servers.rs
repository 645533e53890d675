//! The health of every server.

use maud::{Markup, html};
use qcf_client::core::{HealthState, ServerHealth};

use super::AppState;
use crate::{
    describe::describe_health,
    ui::{
        format::render_line,
        layout::{PageResult, Section, Tone, render_badge},
    },
};

/// The page waits this long for a silent server: 4 s by default.
const PROBE_ROUND_TRIPS: u32 = 40;

pub async fn show_health(app: AppState) -> PageResult {
    app.client.check_proxy().await?;
    let core = app.client.get_core();
    let timing = core.get_timing();
    let health =
        core.check_health((timing.round_trip * PROBE_ROUND_TRIPS).min(timing.timeout)).await;
    let (tone, name) = match health.tolerated_failures {
        None if health.active_count > 0 => (Tone::Danger, "Below a quorum"),
        None => (Tone::Danger, "Down"),
        Some(0) => (Tone::Caution, "At the limit"),
        Some(_) => (Tone::Good, "Working"),
    };
    let content = html! {
        .heading { h1 { "Servers" } a.button.secondary href="servers" { "Check again" } }
        p.status role="status" { (render_badge(tone, name)) " " (describe_health(&health)) }
        ol.servers { @for server in &health.servers { (render_server(server)) } }
        p.hint { "An active server has just proved a fresh checkpoint. That does not show that it is honest." }
    };
    app.render_page(Section::Servers, content).await
}

fn render_server(server: &ServerHealth) -> Markup {
    let tone = match server.state {
        HealthState::Active => Tone::Good,
        HealthState::Stale | HealthState::Recovering => Tone::Caution,
        HealthState::Unreachable | HealthState::Invalid => Tone::Danger,
    };
    html! {
        li.(tone.get_class()) title=[server.cause.as_deref()] {
            strong { (render_line(&server.name)) }
            small {
                (format!("{:?}", server.state))
                @if let Some(latency_ms) = server.latency_ms { " · " (latency_ms) " ms" }
            }
        }
    }
}
