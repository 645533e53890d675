//! A client's handshake with a relay: TLS, and then the greeting.

use std::{
    net::Ipv4Addr,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use h2::client::SendRequest;
use http::{HeaderValue, Uri};
use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::RelayEntry;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::oneshot,
    time::Instant,
};
use tokio_rustls::{
    TlsConnector,
    client::TlsStream,
    rustls::{AlertDescription, ClientConfig, Error, pki_types::ServerName},
};
use tokio_util::io::InspectReader;

use super::{
    APPLICATION_PROTOCOLS, MAX_RESPONSE_HEADER_LIST_BYTES, RelayProof, SessionId,
    certificate_check::{CertificateCheck, apply_ca_file_variable},
    early_greeting::create_observer,
    hash_certificate,
};
use crate::{
    ChannelError, Connection, ConnectionOptions, LinkMeter, MAX_GREETING_BYTES,
    body::read_body,
    connection::{Handshake, Target, create_http2_builder, observe_stream},
    monitor::Activity,
    tls_provider::CLIENT_PROVIDER,
};

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// A TLS connection to a relay, before its greeting. The caller sets the timeout of each step.
pub struct HttpsHandshake {
    stream: TlsStream<Box<dyn Stream>>,
    uri: Uri,
    key: PublicKey,
    is_pinned: bool,
    check: Arc<CertificateCheck>,
    activity: Arc<Activity>,
    tls_time: Duration,
}

impl HttpsHandshake {
    /// Completes the TLS handshake on `stream`, and records it, the pings and the reads in `meter`.
    pub async fn start(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        relay: &RelayEntry,
        meter: Arc<LinkMeter>,
    ) -> Result<Self, ChannelError> {
        let uri: Uri = relay.get_url().parse().map_err(http::Error::from)?;
        let is_pinned = !relay.has_url();
        if !is_pinned {
            apply_ca_file_variable()?;
        }
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        // No certificate is valid for the fallback, and an IP address is not sent.
        let name = ServerName::try_from(host).unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        let (start, activity) = (Instant::now(), Activity::new(meter));
        let check = CertificateCheck::new(!is_pinned);
        let stream: Box<dyn Stream> = Box::new(observe_stream(stream, &activity));
        let stream = create_connector(check.clone())?.connect(name, stream).await;
        let stream = stream.map_err(|error| match error.downcast() {
            Ok(error) => describe_tls_error(error, is_pinned),
            Err(error) => ChannelError::Io(error),
        })?;
        if stream.get_ref().1.alpn_protocol() != Some(APPLICATION_PROTOCOLS[0]) {
            return Err(describe_web_server(is_pinned, ChannelError::NoHttp2));
        }
        Ok(Self {
            stream,
            uri,
            key: relay.key,
            is_pinned,
            check,
            activity,
            tls_time: start.elapsed(),
        })
    }

    /// Gets the greeting. That takes a round trip, unless the relay has sent it with its handshake.
    /// Large bodies are paced on the connection, so that their upload is measured too.
    pub async fn finish(self, options: ConnectionOptions) -> Result<Connection, ChannelError> {
        let Self { stream, uri, key, is_pinned, check, activity, tls_time } = self;
        let start = Instant::now();
        let leaf = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate = hash_certificate(leaf.ok_or(Error::NoCertificatesPresented)?);
        let (observe, early_greeting) = create_observer();
        let (mut sender, mut connection) = create_http2_builder(options)
            .max_header_list_size(MAX_RESPONSE_HEADER_LIST_BYTES)
            .handshake(InspectReader::new(stream, observe))
            .await?;
        let session: SessionId = rand::random();
        let session_value =
            HeaderValue::try_from(hex::encode(session)).map_err(http::Error::from)?;
        let target = Target::Relay { uri, session: session_value };

        let request = request_greeting(sender.clone(), &target);
        let verify = verify_greeting(early_greeting, request, &key, &session, &check);
        let verified = tokio::select! {
            biased;
            result = verify => result,
            result = &mut connection => Err(result.map_or_else(Into::into, |()| ChannelError::Closed)),
        };
        if !is_pinned
            && matches!(
                verified,
                Ok(VerifiedGreeting { is_early: false, .. }) | Err(ChannelError::Closed)
            )
            && has_graceful_go_away(&mut sender)
        {
            return Err(ChannelError::NoKeepAlive);
        }
        let VerifiedGreeting { proof, content, is_early } =
            verified.map_err(|error| describe_web_server(is_pinned, error))?;
        if (is_pinned || is_early) && proof.certificate != certificate {
            return Err(ChannelError::WrongListener("its key signed another certificate".into()));
        }
        check.check_time(proof.time_s).map_err(ChannelError::Certificate)?;
        proof.check_version()?;
        let duration = if is_early { tls_time + start.elapsed() } else { tls_time };
        let handshake = Handshake { target, greeting: content, duration, activity };
        Ok(Connection::start(handshake, sender, connection, options))
    }
}

struct VerifiedGreeting {
    proof: RelayProof,
    content: Bytes,
    is_early: bool,
}

/// Each connection has its own configuration and so its own session cache: no ticket links two.
fn create_connector(check: Arc<CertificateCheck>) -> Result<TlsConnector, Error> {
    let mut config = ClientConfig::builder_with_provider(CLIENT_PROVIDER.clone())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(check)
        .with_no_client_auth();
    config.alpn_protocols = APPLICATION_PROTOCOLS.map(<[u8]>::to_vec).into();
    Ok(Arc::new(config).into())
}

/// Returns whether the listener has said, without an error, that it takes no further request.
fn has_graceful_go_away(sender: &mut SendRequest<Bytes>) -> bool {
    matches!(
        sender.poll_ready(&mut Context::from_waker(Waker::noop())),
        Poll::Ready(Err(error)) if error.is_go_away() && error.reason() == Some(h2::Reason::NO_ERROR)
    )
}

async fn request_greeting(
    sender: SendRequest<Bytes>,
    target: &Target,
) -> Result<Bytes, ChannelError> {
    let (response, _) = sender.ready().await?.send_request(target.build_request(None, 0)?, true)?;
    let (head, body) = response.await?.into_parts();
    match target.read_status(&head)? {
        http::StatusCode::OK => {}
        status => return Err(ChannelError::Refused { status }),
    }
    read_body(body.into(), RelayProof::SIZE + MAX_GREETING_BYTES, None, None).await
}

/// The answer to `request` has no content if the early greeting, which precedes it, had that.
async fn verify_greeting(
    mut early_greeting: oneshot::Receiver<Bytes>,
    request: impl Future<Output = Result<Bytes, ChannelError>>,
    key: &PublicKey,
    session: &SessionId,
    check: &CertificateCheck,
) -> Result<VerifiedGreeting, ChannelError> {
    let verify_early = |bytes| RelayProof::verify_greeting(bytes, key, &RelayProof::NO_SESSION);
    let mut request = pin!(request);
    let (answer, early_content) = tokio::select! {
        biased;
        Ok(greeting) = &mut early_greeting => {
            let (proof, content) = verify_early(greeting)?;
            if !check.needs_relay_time() {
                return Ok(VerifiedGreeting { proof, content, is_early: true });
            }
            (request.await?, Some(content))
        }
        answer = &mut request => (answer?, None),
    };
    let (proof, content) = RelayProof::verify_greeting(answer, key, session)?;
    Ok(VerifiedGreeting { proof, content: early_content.unwrap_or(content), is_early: false })
}

fn describe_tls_error(error: Error, is_pinned: bool) -> ChannelError {
    match error {
        Error::AlertReceived(
            AlertDescription::HandshakeFailure | AlertDescription::NoApplicationProtocol,
        ) if is_pinned => ChannelError::OutdatedRelay,
        Error::InvalidCertificate(_) => ChannelError::Certificate(error),
        error => ChannelError::WrongListener(format!("TLS: {error}")),
    }
}

/// No web server belongs in front of a relay that is listed by address.
fn describe_web_server(is_pinned: bool, error: ChannelError) -> ChannelError {
    match error {
        ChannelError::NoHttp2 | ChannelError::WebServer { .. } if is_pinned => {
            ChannelError::WrongListener("a web server answers".into())
        }
        error => error,
    }
}
