//! The loopback HTTP endpoint: `/status` as JSON and `/metrics` for Prometheus.
//!
//! Both render one status value. A metric has no labels, so none can name an address or a mailbox.

use std::{fmt::Write, io, sync::Arc, time::UNIX_EPOCH};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use qcf_mail::outbound::QueueStatistics;
use serde::Serialize;
use serde_json::Value;
use tokio::net::TcpListener;

use crate::{ReplicaHandle, Status, Tip, registration::Registrar};

const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4";

#[derive(Serialize)]
struct AdminStatus {
    #[serde(flatten)]
    replica: Status,
    /// Absent before the first checkpoint.
    #[serde(flatten)]
    tip: Option<TipStatus>,
    registrations_total: u64,
    mail: QueueStatistics,
}

#[derive(Serialize)]
struct TipStatus {
    server_count: usize,
    quorum: usize,
    period: u32,
    /// Excludes the desk mailbox.
    mailbox_count: u32,
    /// The local clock minus the agreed time of the latest checkpoint.
    checkpoint_age_ms: i64,
}

/// Serves until the future is dropped.
pub async fn serve(
    listener: TcpListener,
    replica: ReplicaHandle,
    registrar: Registrar,
) -> io::Result<()> {
    let get_value = Arc::new(move || {
        let status = AdminStatus {
            replica: replica.get_status(),
            tip: replica.get_tip().map(|tip| describe_tip(&tip)),
            registrations_total: registrar.get_registration_count(),
            mail: registrar.get_mail_statistics(),
        };
        serde_json::to_value(status).expect("every field has a JSON form")
    });
    let render_status = {
        let get_value = get_value.clone();
        move || std::future::ready(([(CONTENT_TYPE, "application/json")], get_value().to_string()))
    };
    let render_metrics = move || {
        let mut text = String::new();
        write_metrics(&mut text, "qcf", &get_value());
        std::future::ready(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
    };
    let router =
        Router::new().route("/status", get(render_status)).route("/metrics", get(render_metrics));
    axum::serve(listener, router).await
}

fn describe_tip(tip: &Tip) -> TipStatus {
    let (config, agreed_ms) = (tip.network.get_config(), tip.checkpoint.header.time_ms);
    let period = tip.network.get_schedule().get_period(agreed_ms);
    let local_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    TipStatus {
        server_count: config.roster.members.len(),
        quorum: config.roster.get_quorum(),
        period,
        mailbox_count: 1 << config.parameters.get_layout(period).mailbox_bits,
        checkpoint_age_ms: local_ms as i64 - agreed_ms as i64,
    }
}

/// Each number or boolean becomes the metric `<name>_<path of field names>`: a counter if that ends
/// in `_total`, and otherwise a gauge. An enum value is appended to the name of a gauge of 1.
fn write_metrics(text: &mut String, name: &str, value: &Value) {
    match value {
        Value::Object(fields) => fields
            .iter()
            .for_each(|(field, value)| write_metrics(text, &format!("{name}_{field}"), value)),
        Value::Bool(flag) => write_metrics(text, name, &u8::from(*flag).into()),
        Value::String(variant) if variant.bytes().all(|b| b.is_ascii_lowercase() || b == b'_') => {
            write_metrics(text, &format!("{name}_{variant}"), &1.into());
        }
        Value::Number(number) => {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            writeln!(text, "# TYPE {name} {kind}\n{name} {number}").expect("a string can grow");
        }
        Value::String(_) | Value::Array(_) | Value::Null => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_fields_become_unlabeled_metrics() {
        let status = serde_json::json!({
            "height": 7, "leader": null, "mail": { "sent_total": 2 }, "name": "a@b.example",
            "peers": [1, 2], "state": "active",
        });
        let mut text = String::new();
        write_metrics(&mut text, "qcf", &status);
        assert_eq!(
            text,
            "# TYPE qcf_height gauge\nqcf_height 7\n\
             # TYPE qcf_mail_sent_total counter\nqcf_mail_sent_total 2\n\
             # TYPE qcf_state_active gauge\nqcf_state_active 1\n"
        );
    }
}
