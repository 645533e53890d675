//! The loopback HTTP endpoint: `/status` as JSON and `/metrics` for Prometheus.
//!
//! Both render one status value. A metric has no labels, so none can name an address or a mailbox.

use std::fmt::Write;
use std::io;
use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use serde::Serialize;
use serde_json::Value;
use tokio::net::TcpListener;

const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4";

/// Serves the value of `get_status` until the future is dropped.
///
/// Each number or boolean in it becomes the metric `qcf_<path of field names>`, a counter if its
/// name ends in `_total` and a gauge otherwise. A string field becomes `qcf_<field>_<value> 1`, so
/// strings must come from enums. Lists and nulls are omitted.
pub async fn serve<S: Serialize>(
    listener: TcpListener,
    get_status: impl Fn() -> S + Send + Sync + 'static,
) -> io::Result<()> {
    let get_value = Arc::new(move || serde_json::to_value(get_status()).unwrap_or_default());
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
