//! The listener's side of a handshake, which the ClientHello selects.

use std::{
    io::{ErrorKind, Write},
    pin::pin,
    sync::{Arc, LazyLock, atomic::AtomicUsize},
    task::{Context, Waker},
};

use bytes::Bytes;
use qcf_crypto::Digest;
use tokio::{io::Interest, net::TcpStream, time::Instant};
use tokio_rustls::{
    LazyConfigAcceptor,
    rustls::server::{Acceptor, CertificateType, ClientHello},
    server::TlsStream,
};

use super::{
    Listener, batched_stream::BatchedStream, bbr_restart::BbrRestarts, skip_writer::SkipWriter,
};
use crate::{
    ChannelError, MAX_HEADER_LIST_BYTES, MAX_STREAMS_PER_CONNECTION,
    budget::QueuedBody,
    greeting::encode_greeting,
    https::{self, encode_early_greeting},
    socket, tls,
    tls_provider::CLIENT_PROVIDER,
};

/// 10 MB/s of requests at a 100 ms round trip, which is 10,000 sends a second on one connection.
const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
/// A relay's greeting in wire protocol 2: its length, epoch 0 and no keys.
const VERSION_2_GREETING: [u8; 16] = [0, 0, 0, 12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// The SETTINGS frame with which `h2` starts a relay's connection. An early greeting must follow it.
static RELAY_SETTINGS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut frame = Vec::new();
    let stream = tokio::io::join(tokio::io::empty(), &mut frame);
    let _ = pin!(create_http2_builder(https::MAX_HEADER_LIST_BYTES).handshake::<_, Bytes>(stream))
        .poll(&mut Context::from_waker(Waker::noop()));
    frame
});

/// It skips the bytes of a wait notice.
pub type Socket = SkipWriter<TcpStream>;
pub type Http2Connection = h2::server::Connection<SkipWriter<BatchedStream>, QueuedBody>;

pub enum Accepted {
    Http1(Box<TlsStream<Socket>>),
    Http2(Box<Http2Connection>, Dialer),
}

/// What a handshake has shown about its connection.
#[derive(Clone, Copy)]
pub enum Dialer {
    /// The listener is a gateway.
    Pinned,
    /// A client of wire protocol 4 or earlier. It has been greeted, so that it asks for an upgrade.
    Outdated,
    /// A client or a visitor of a relay. `certificate` is zeros for HTTP/1, which no client speaks
    /// except through a web server.
    Web { certificate: Digest, has_early_greeting: bool },
}

impl Listener {
    pub(super) async fn accept_handshake(
        &self,
        socket: Socket,
        read_bytes: Arc<AtomicUsize>,
    ) -> Result<Accepted, ChannelError> {
        // A client that has waited in the backlog may have turned to another relay.
        if socket.stream.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(ChannelError::Io(ErrorKind::ConnectionAborted.into()));
        }
        socket::configure_stream(&socket.stream)?;
        // A route's algorithm overrides the listener's. Any refusal was logged at the start.
        let _ = socket::select_bbr(&socket.stream);
        let restarts = self.website.is_some().then(|| BbrRestarts::new(Instant::now()));
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let hello = start.client_hello();
        let (config, early_data, dialer) = match &self.website {
            Some(website) if !is_from_outdated_client(&hello) => {
                let site = website.get_certificate();
                let mut early_data = Vec::new();
                if is_like_client_hello(&hello) {
                    let greeting =
                        site.early_proof.encode_greeting(&self.service.get_greeting())?;
                    let frame = encode_early_greeting(&greeting);
                    early_data.extend(
                        frame.into_iter().flat_map(|frame| [&RELAY_SETTINGS[..], &frame].concat()),
                    );
                }
                let (certificate, has_early_greeting) =
                    (site.early_proof.certificate, !early_data.is_empty());
                (
                    site.tls_config.clone(),
                    early_data,
                    Dialer::Web { certificate, has_early_greeting },
                )
            }
            Some(_) if offers_protocol(&hello, tls::APPLICATION_PROTOCOL) => {
                (self.pinned_config.clone(), encode_greeting(&[])?, Dialer::Outdated)
            }
            Some(_) => (self.pinned_config.clone(), VERSION_2_GREETING.into(), Dialer::Outdated),
            None => {
                let greeting = encode_greeting(&self.service.get_greeting())?;
                (self.pinned_config.clone(), greeting, Dialer::Pinned)
            }
        };
        let mut written = Ok(());
        let handshake =
            start.into_stream_with(config, |tls| written = tls.writer().write_all(&early_data));
        written?;
        let stream = handshake.await?;
        let (header_bytes, skip_bytes) = match dialer {
            Dialer::Pinned | Dialer::Outdated => (MAX_HEADER_LIST_BYTES, 0),
            _ if stream.get_ref().1.alpn_protocol() != Some(https::APPLICATION_PROTOCOLS[0]) => {
                return Ok(Accepted::Http1(Box::new(stream)));
            }
            Dialer::Web { has_early_greeting, .. } => (
                https::MAX_HEADER_LIST_BYTES,
                if has_early_greeting { RELAY_SETTINGS.len() } else { 0 },
            ),
        };
        let stream =
            SkipWriter { stream: BatchedStream::new(stream, restarts, read_bytes), skip_bytes };
        let connection = create_http2_builder(header_bytes).handshake(stream).await?;
        Ok(Accepted::Http2(Box::new(connection), dialer))
    }
}

fn create_http2_builder(max_header_list_bytes: u32) -> h2::server::Builder {
    let mut builder = h2::server::Builder::new();
    builder
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_header_list_size(max_header_list_bytes)
        .initial_window_size(RECEIVE_WINDOW_BYTES)
        .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
        // Hedging cancels requests in bursts. The default limit would close a pooled connection for
        // that, and the memory budget already bounds the cost of a reset flood.
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize);
    builder
}

fn offers_protocol(hello: &ClientHello<'_>, protocol: &[u8]) -> bool {
    hello.alpn().into_iter().flatten().any(|name| name == protocol)
}

fn is_from_outdated_client(hello: &ClientHello<'_>) -> bool {
    hello.server_cert_types() == Some(&[CertificateType::RawPublicKey])
        && [tls::APPLICATION_PROTOCOL, tls::VERSION_2_PROTOCOL]
            .iter()
            .any(|protocol| offers_protocol(hello, protocol))
}

/// Browsers, curl and scanners offer other lists, and so get no early greeting. Nor does a client whose
/// TLS library has changed them, and it then asks for the greeting.
fn is_like_client_hello(hello: &ClientHello<'_>) -> bool {
    let suites = CLIENT_PROVIDER.cipher_suites.iter().map(|suite| suite.suite());
    let groups = CLIENT_PROVIDER.kx_groups.iter().map(|group| group.name());
    hello.alpn().into_iter().flatten().eq(https::APPLICATION_PROTOCOLS)
        && hello.cipher_suites().iter().copied().take(suites.len()).eq(suites)
        && hello.named_groups().into_iter().flatten().copied().eq(groups)
}
