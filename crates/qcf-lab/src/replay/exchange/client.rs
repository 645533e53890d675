//! The exchange's client. Every call retries while the collector is unreachable.

use std::{
    collections::BTreeSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use qcf_mail::code::{Code, extract_codes};
use qcf_protocol::Address;
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::{Serialize, de::DeserializeOwned};

use super::{Session, Topic, server::WAIT_TIMEOUT};

/// Covers hosts that start at different times, and a partition from the collector.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);

/// A connection pool to the collector, bound to one trace. Cloning is cheap.
#[derive(Clone)]
pub struct Exchange {
    http: reqwest::Client,
    address: String,
    session_id: u64,
    trace_index: usize,
}

/// The codes that are mailed to one address.
pub struct CodeStream {
    exchange: Exchange,
    address: Address,
    response: Option<Response>,
    /// The received text after its last newline.
    partial_line: String,
}

impl Exchange {
    /// Joins the first session that the host at `host_index` has not left. A host that finishes
    /// early and is started again therefore waits for the next collector.
    pub async fn join(address: String, host_index: usize) -> Result<(Self, Session)> {
        let mut exchange = Self { http: create_pool()?, address, session_id: 0, trace_index: 0 };
        loop {
            let url = format!("http://{}/session", exchange.address);
            let body = exchange.send(|| Ok(exchange.http.get(&url).timeout(WAIT_TIMEOUT))).await?;
            let session: Session = serde_json::from_slice(&body.unwrap_or_default())
                .with_context(|| format!("{} is not a collector", exchange.address))?;
            exchange.session_id = session.id;
            // This call fails if the next session has begun meanwhile.
            if let Ok(false) = exchange.is_published(Topic::Exit(host_index)).await {
                return Ok((exchange, session));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns a copy with connections of its own, for use on another runtime.
    pub fn reconnect(&self) -> Result<Self> {
        Ok(Self { http: create_pool()?, ..self.clone() })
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

    pub fn subscribe_to_codes(&self, address: &Address) -> CodeStream {
        let (exchange, address) = (self.clone(), address.clone());
        CodeStream { exchange, address, response: None, partial_line: String::new() }
    }

    fn format_url(&self, topic: Topic) -> String {
        format!("http://{}/files/{}/{}", self.address, self.session_id, self.format_name(topic))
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

impl CodeStream {
    /// Waits for more codes. It retries without limit, and repeats codes after a lost connection.
    pub async fn wait_for_codes(&mut self) -> BTreeSet<Code> {
        loop {
            let Some(chunk) = self.read_chunk().await else {
                (self.response, self.partial_line) = (None, String::new());
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            };
            self.partial_line += &String::from_utf8_lossy(&chunk);
            if let Some(end) = self.partial_line.rfind('\n') {
                return extract_codes(self.partial_line.drain(..=end).as_str());
            }
        }
    }

    async fn read_chunk(&mut self) -> Option<Bytes> {
        if self.response.is_none() {
            let request =
                self.exchange.http.post(format!("http://{}/codes", self.exchange.address));
            self.response = request.body(self.address.as_str().to_owned()).send().await.ok();
        }
        self.response.as_mut()?.chunk().await.ok()?
    }
}

fn create_pool() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().build()?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qcf_mail::inbound::{Mail, Receiver};
    use qcf_protocol::Digest;

    use super::*;
    use crate::replay::{exchange::serve_exchange, mail::MailSink};

    struct Fixture {
        directory: tempfile::TempDir,
        mail_sink: Arc<MailSink>,
        exchange: Exchange,
    }

    async fn start_exchange() -> Fixture {
        let (directory, mail_sink) = (tempfile::tempdir().unwrap(), Arc::<MailSink>::default());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let store_directory = directory.path().join("files");
        std::fs::create_dir(&store_directory).unwrap();
        let session = Session { id: 1, input_digest: Digest([0; 32]) };
        tokio::spawn(serve_exchange(listener, session, store_directory, mail_sink.clone()));
        Fixture { directory, mail_sink, exchange: Exchange::join(address, 0).await.unwrap().0 }
    }

    #[tokio::test]
    async fn reads_wait_for_the_first_write_and_names_cannot_leave_the_directory() {
        let Fixture { directory, exchange, .. } = &start_exchange().await;
        assert!(!exchange.is_published(Topic::Start).await.unwrap());
        let (value, written) = tokio::join!(
            exchange.wait_for::<u64>(Topic::Start),
            exchange.publish(Topic::Start, &7)
        );
        written.unwrap();
        exchange.publish(Topic::Start, &8).await.unwrap();
        assert_eq!((value.unwrap(), exchange.wait_for(Topic::Start).await.unwrap()), (7, 7));
        assert!(!exchange.select_trace(1).is_published(Topic::Start).await.unwrap());

        let url = format!("http://{}/files/1/..%2Foutside", exchange.address);
        assert!(exchange.send(|| Ok(exchange.http.put(&url).body("1"))).await.is_err());
        assert!(!directory.path().join("outside").try_exists().unwrap());
    }

    #[tokio::test]
    async fn host_cannot_join_a_session_that_it_left_or_write_to_another_session() {
        let Fixture { exchange, .. } = &start_exchange().await;
        exchange.publish(Topic::Exit(0), &()).await.unwrap();
        let join = |host_index| Exchange::join(exchange.address.clone(), host_index);
        join(1).await.unwrap();
        assert!(tokio::time::timeout(RETRY_INTERVAL * 5, join(0)).await.is_err());

        let earlier = Exchange { session_id: 0, ..exchange.clone() };
        let error = earlier.publish(Topic::Start, &7).await.unwrap_err();
        assert!(error.to_string().contains("has ended"), "{error}");
    }

    #[tokio::test]
    async fn stream_yields_earlier_and_later_codes_of_its_address_only() {
        let Fixture { mail_sink, exchange, .. } = &start_exchange().await;
        let [own, other] =
            ["a@example.org", "b@example.org"].map(|text| Address::parse(text).unwrap());
        let deliver_code = async |recipient: &Address, server_index| {
            let code = Code { server_index, tag: Default::default(), mac: Default::default() };
            let (recipients, message) = (vec![recipient.clone()], code.to_text().into_bytes());
            mail_sink
                .receive(Mail { peer_ip: [127, 0, 0, 1].into(), sender: None, recipients, message })
                .await
                .unwrap();
            code
        };
        let earlier_codes = [deliver_code(&own, 0).await, deliver_code(&own, 1).await];
        let mut stream = exchange.subscribe_to_codes(&own);
        assert_eq!(stream.wait_for_codes().await, earlier_codes.into());
        deliver_code(&other, 2).await;
        let later_code = deliver_code(&own, 3).await;
        assert_eq!(stream.wait_for_codes().await, [later_code].into());
    }
}
