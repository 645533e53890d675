//! A bounded SMTP server (RFC 5321) with SIZE, PIPELINING, CHUNKING, 8BITMIME, SMTPUTF8 and
//! STARTTLS.
//!
//! It holds messages in memory only, adds no `Received` header and never records a peer's address.

mod command;
mod connection;
mod session;
mod sessions;

use std::{io, net::IpAddr, path::Path, sync::Arc, time::Duration};

use qcf_protocol::address::Address;
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

pub use self::session::run_session;
use self::sessions::Sessions;
use crate::proof::{MAX_INTAKE_BYTES, ProofError};

/// The pause after `accept` fails, which it does while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_BACKLOG: usize = 128;
/// The reply after which the server closes the connection.
const CLOSING_CODE: u16 = 421;

/// Decides what the server accepts, and takes the messages.
pub trait Receiver: Send + Sync + 'static {
    /// Runs one session, which parses a stranger's input. A process that exits at a panic catches it here.
    fn isolate_session(
        session: impl Future<Output = ()> + Send + 'static,
    ) -> impl Future<Output = ()> + Send + 'static {
        session
    }

    fn check_recipient(&self, recipient: &Address) -> Result<(), Refusal>;

    fn receive(&self, mail: Mail) -> impl Future<Output = Result<(), Refusal>> + Send;
}

pub struct Mail {
    /// The address of the SMTP client.
    pub peer_ip: IpAddr,
    /// The envelope sender. `None` for a bounce, or a sender that has no canonical form.
    pub sender: Option<Address>,
    /// Distinct, and not empty.
    pub recipients: Vec<Address>,
    /// The message, in which every line break is a CRLF.
    pub message: Vec<u8>,
}

/// A negative SMTP reply. The sender's provider quotes a permanent one to the user in a bounce.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    code: u16,
    text: String,
}

impl Refusal {
    /// Reply 451: the sender should retry.
    pub fn temporary(text: &str) -> Self {
        Self::new(451, text)
    }

    /// Reply 550.
    pub fn permanent(text: &str) -> Self {
        Self::new(550, text)
    }

    fn new(code: u16, text: &str) -> Self {
        // A reply line has at most 512 bytes of printable ASCII (RFC 5321, 4.2 and 4.5.3.1.5).
        Self { code, text: text.chars().filter(|c| matches!(c, ' '..='~')).take(500).collect() }
    }
}

impl From<ProofError> for Refusal {
    fn from(error: ProofError) -> Self {
        let refuse = if error.is_temporary() { Self::temporary } else { Self::permanent };
        refuse(&error.to_string())
    }
}

/// The server's name and limits. Message buffers take at most `max_connections` times
/// `max_message_bytes`. The defaults suit a DKIM intake server.
#[derive(Clone)]
pub struct ServerOptions {
    pub hostname: String,
    pub max_message_bytes: usize,
    pub max_connections: usize,
    /// Limit for reading one command or one whole message, and for writing a reply.
    pub timeout: Duration,
    /// Enables STARTTLS. See [`load_tls_acceptor`].
    pub tls: Option<TlsAcceptor>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            hostname: "localhost".to_owned(),
            max_message_bytes: MAX_INTAKE_BYTES,
            max_connections: 256,
            // RFC 5321, 4.5.3.2.7.
            timeout: Duration::from_secs(300),
            tls: None,
        }
    }
}

/// Loads a PEM certificate chain and its private key for STARTTLS.
pub fn load_tls_acceptor(certificate_file: &Path, key_file: &Path) -> io::Result<TlsAcceptor> {
    let describe =
        |path: &Path, error| io::Error::other(format!("cannot read {}: {error}", path.display()));
    let chain = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect)
        .map_err(|error| describe(certificate_file, error))?;
    let key = PrivateKeyDer::from_pem_file(key_file).map_err(|error| describe(key_file, error))?;
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| io::Error::other(format!("invalid TLS certificate or key: {error}")))?;
    Ok(TlsAcceptor::from(Arc::new(config)))
}

/// Serves SMTP on `listener` until the future is dropped, which also ends every session.
pub async fn serve<R: Receiver>(listener: TcpListener, options: ServerOptions, receiver: Arc<R>) {
    // The default backlog of 128 overflows when many pools connect at once. A client whose
    // connection is dropped there may believe it open, and wait for the greeting until its
    // timeout.
    let backlog = options.max_connections.clamp(MIN_BACKLOG, i32::MAX as usize) as i32;
    if let Err(error) = SockRef::from(&listener).listen(backlog) {
        tracing::warn!(%error, "raising the SMTP listener's backlog failed");
    }
    let options = Arc::new(options);
    let mut sessions = Sessions::default();
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "accepting an SMTP connection failed");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        if sessions.evict_if_full(peer.ip(), options.max_connections) {
            // A failure only delays replies.
            let _ = stream.set_nodelay(true);
            let session = run_session(stream, peer.ip(), options.clone(), receiver.clone());
            // A failed session concerns only its client.
            sessions.spawn(peer.ip(), R::isolate_session(async { drop(session.await) }));
        } else if let Ok(mut stream) = stream.into_std() {
            // The socket is non-blocking and its buffer is empty. If the write fails all the
            // same, the closed connection also makes the sender retry.
            let _ = io::Write::write(&mut stream, b"421 Too many connections; try again later\r\n");
        }
    }
}
