//! The loopback HTTP endpoint of a process: `/status` as JSON and `/metrics` for Prometheus.
//!
//! Both render one status value. A metric has no labels, so none can name an address or a mailbox.

use std::{collections::VecDeque, convert::Infallible, fmt::Write, sync::Arc, time::Duration};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use serde_json::Value;
use tokio::{
    net::TcpListener,
    task::{AbortHandle, JoinSet},
    time::sleep,
};

/// A new connection closes the oldest beyond these, so a local user can neither exhaust the file
/// descriptors nor lock the monitoring out.
pub const MAX_CONNECTION_COUNT: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4";

/// Serves until the future is dropped. The name of each metric starts with `metric_prefix`.
pub async fn serve(
    listener: TcpListener,
    metric_prefix: &'static str,
    get_status: impl Fn() -> Value + Send + Sync + 'static,
) -> Infallible {
    let get_status = Arc::new(get_status);
    let render_status = {
        let get_status = get_status.clone();
        move || std::future::ready(([(CONTENT_TYPE, "application/json")], get_status().to_string()))
    };
    let render_metrics = move || {
        let mut text = String::new();
        write_metrics(&mut text, metric_prefix, &get_status());
        std::future::ready(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
    };
    let router =
        Router::new().route("/status", get(render_status)).route("/metrics", get(render_metrics));
    serve_router(listener, router).await
}

async fn serve_router(listener: TcpListener, router: Router) -> Infallible {
    let (mut tasks, mut oldest_first) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while tasks.try_join_next().is_some() {}
        oldest_first.retain(|task| !task.is_finished());
        if tasks.len() >= MAX_CONNECTION_COUNT {
            oldest_first.pop_front().inspect(AbortHandle::abort);
            tasks.join_next().await;
        }
        let connection = http1::Builder::new()
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        oldest_first.push_back(tasks.spawn(connection));
    }
}

/// Each number or boolean becomes the metric `<name>_<path of field names>`: a counter if that ends
/// in `_total`, and otherwise a gauge. An enum value or a version is appended to the name of a
/// gauge of 1.
fn write_metrics(text: &mut String, name: &str, value: &Value) {
    match value {
        Value::Object(fields) => fields
            .iter()
            .for_each(|(field, value)| write_metrics(text, &format!("{name}_{field}"), value)),
        Value::Bool(flag) => write_metrics(text, name, &u8::from(*flag).into()),
        Value::String(variant)
            if variant
                .bytes()
                .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'.')) =>
        {
            write_metrics(text, &format!("{name}_{}", variant.replace('.', "_")), &1.into());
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
            "peers": [1, 2], "state": "active", "version": "0.2.0",
        });
        let mut text = String::new();
        write_metrics(&mut text, "qcf", &status);
        assert_eq!(
            text,
            "# TYPE qcf_height gauge\nqcf_height 7\n\
             # TYPE qcf_mail_sent_total counter\nqcf_mail_sent_total 2\n\
             # TYPE qcf_state_active gauge\nqcf_state_active 1\n\
             # TYPE qcf_version_0_2_0 gauge\nqcf_version_0_2_0 1\n"
        );
    }
}
