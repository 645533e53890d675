//! The exchange's client. Every call retries while the collector is unreachable.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use qcf_protocol::Address;
use reqwest::{RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Topic;
use super::server::WAIT_TIMEOUT;

/// Covers hosts that start at different times, and a partition from the collector.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);

/// A connection pool to the collector, bound to one trace. Cloning is cheap.
#[derive(Clone)]
pub struct Exchange {
    http: reqwest::Client,
    address: String,
    trace_index: usize,
}

impl Exchange {
    pub fn new(address: String) -> Result<Self> {
        Ok(Self { http: reqwest::Client::builder().no_proxy().build()?, address, trace_index: 0 })
    }

    pub fn select_trace(&self, trace_index: usize) -> Self {
        Self { trace_index, ..self.clone() }
    }

    pub async fn publish(&self, topic: Topic, value: &impl Serialize) -> Result<()> {
        let body = Bytes::from(serde_json::to_vec(value)?);
        self.send(|| Ok(self.http.put(self.format_url(topic)).body(body.clone()))).await.map(drop)
    }

    pub async fn upload_file(&self, topic: Topic, path: &Path) -> Result<()> {
        let build_request = || {
            let file = tokio::fs::File::from_std(std::fs::File::open(path)?);
            let stream = tokio_util::io::ReaderStream::with_capacity(file, 1 << 20);
            let request = self.http.put(self.format_url(topic)).timeout(UPLOAD_TIMEOUT);
            Ok(request.body(reqwest::Body::wrap_stream(stream)))
        };
        self.send(build_request).await.map(drop)
    }

    /// Waits until `topic` is published, and returns its value.
    pub async fn wait_for<T: DeserializeOwned>(&self, topic: Topic) -> Result<T> {
        let build_request = || Ok(self.http.get(self.format_url(topic)).timeout(WAIT_TIMEOUT * 2));
        loop {
            if let Some(body) = self.send(build_request).await? {
                return serde_json::from_slice(&body).with_context(|| format!("invalid {topic:?}"));
            }
        }
    }

    pub async fn is_published(&self, topic: Topic) -> Result<bool> {
        let build_request = || Ok(self.http.head(self.format_url(topic)).timeout(WAIT_TIMEOUT));
        Ok(self.send(build_request).await?.is_some())
    }

    /// Waits for `topic` without downloading it.
    pub async fn wait_until_published(&self, topic: Topic) -> Result<()> {
        while !self.is_published(topic).await? {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    pub fn format_name(&self, topic: Topic) -> String {
        topic.format_name(self.trace_index)
    }

    /// Waits for mail to `address`, and returns each message once.
    pub async fn take_mail(&self, address: &Address) -> Result<Vec<Vec<u8>>> {
        let url = format!("http://{}/mail", self.address);
        let build_request =
            || Ok(self.http.post(&url).body(address.as_str().to_owned()).timeout(WAIT_TIMEOUT * 2));
        loop {
            if let Some(body) = self.send(build_request).await? {
                return Ok(borsh::from_slice(&body)?);
            }
        }
    }

    fn format_url(&self, topic: Topic) -> String {
        format!("http://{}/files/{}", self.address, self.format_name(topic))
    }

    /// Returns the body of the answer, or `None` for status 404.
    async fn send(
        &self,
        build_request: impl Fn() -> Result<RequestBuilder>,
    ) -> Result<Option<Bytes>> {
        let deadline = Instant::now() + UNREACHABLE_TIMEOUT;
        loop {
            let request = build_request()?;
            let call = async {
                let response = request.send().await?;
                reqwest::Result::Ok((response.status(), response.bytes().await?))
            };
            match call.await {
                Ok((StatusCode::OK, body)) => return Ok(Some(body)),
                Ok((StatusCode::NOT_FOUND, _)) => return Ok(None),
                Ok((status, body)) => {
                    bail!("the collector answered {status}: {}", String::from_utf8_lossy(&body))
                }
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_INTERVAL).await,
                Err(error) => {
                    return Err(error)
                        .context(format!("the collector at {} is unreachable", self.address));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replay::exchange::serve_exchange;

    #[tokio::test]
    async fn reads_wait_for_the_first_write_and_names_cannot_leave_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let exchange = Exchange::new(listener.local_addr().unwrap().to_string()).unwrap();
        let store_directory = directory.path().join("files");
        std::fs::create_dir(&store_directory).unwrap();
        tokio::spawn(serve_exchange(listener, store_directory, directory.path().join("mail")));

        assert!(!exchange.is_published(Topic::Start).await.unwrap());
        let (value, written) = tokio::join!(
            exchange.wait_for::<u64>(Topic::Start),
            exchange.publish(Topic::Start, &7)
        );
        written.unwrap();
        exchange.publish(Topic::Start, &8).await.unwrap();
        assert_eq!((value.unwrap(), exchange.wait_for(Topic::Start).await.unwrap()), (7, 7));
        assert!(!exchange.select_trace(1).is_published(Topic::Start).await.unwrap());

        let url = format!("http://{}/files/..%2Foutside", exchange.address);
        assert!(exchange.send(|| Ok(exchange.http.put(&url).body("1"))).await.is_err());
        assert!(!directory.path().join("outside").exists());
    }
}
