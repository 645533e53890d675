//! The mail sink: an SMTP server that keeps one Maildir for each recipient, and stands in for the
//! world's mail system in local clusters and tests. It can also play a provider that signs.

mod config;
pub mod dns;
mod maildir;
mod provider;

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc};

pub use config::{ProviderConfig, SinkConfig};
use qcf_mail::inbound::{self, Mail, Receiver, Refusal, ServerOptions};
use qcf_protocol::address::Address;
use tokio::net::{TcpListener, UdpSocket};

use crate::{maildir::MaildirWriter, provider::Provider};

#[derive(Debug, thiserror::Error)]
pub enum SinkError {
    #[error("cannot load the mail sink configuration {path}: {cause}")]
    Config { path: PathBuf, cause: String },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot create maildir_root {path}: {cause}")]
    MaildirRoot { path: PathBuf, cause: io::Error },
    #[error("cannot set up the provider: {0}")]
    Provider(String),
}

/// Runs the sink until the future is dropped. It returns only if the sink cannot start.
pub async fn run(config: SinkConfig) -> Result<(), SinkError> {
    let sink = MailSink::bind(config).await?;
    tracing::info!(address = %sink.get_smtp_address(), "the mail sink is listening");
    sink.serve().await;
    Ok(())
}

/// A sink whose sockets are bound.
pub struct MailSink {
    listener: TcpListener,
    dns_socket: Option<UdpSocket>,
    options: ServerOptions,
    router: Arc<Router>,
}

impl MailSink {
    pub async fn bind(config: SinkConfig) -> Result<Self, SinkError> {
        let describe = |address| move |cause| SinkError::Listen { address, cause };
        let listener = TcpListener::bind(config.listen).await.map_err(describe(config.listen))?;
        let dns_socket = match config.provider.as_ref().map(|provider| provider.dns_listen) {
            Some(address) => Some(UdpSocket::bind(address).await.map_err(describe(address))?),
            None => None,
        };
        let options = ServerOptions {
            max_message_bytes: config.max_message_bytes,
            max_connections: config.max_connections,
            ..ServerOptions::default()
        };
        let writer = MaildirWriter::create(&config.maildir_root)
            .map_err(|cause| SinkError::MaildirRoot { path: config.maildir_root, cause })?;
        let provider = config.provider.as_ref().map(Provider::new).transpose()?;
        let router = Arc::new(Router { writer: Arc::new(writer), provider });
        Ok(Self { listener, dns_socket, options, router })
    }

    pub fn get_smtp_address(&self) -> SocketAddr {
        self.listener.local_addr().expect("a bound socket has an address")
    }

    pub fn get_dns_address(&self) -> Option<SocketAddr> {
        self.dns_socket.as_ref()?.local_addr().ok()
    }

    /// Serves until the future is dropped.
    pub async fn serve(self) {
        let serve_dns = async {
            if let (Some(socket), Some(provider)) = (&self.dns_socket, &self.router.provider) {
                dns::serve_text_records(socket, provider.get_key_records()).await;
            }
        };
        tokio::join!(inbound::serve(self.listener, self.options, self.router.clone()), serve_dns);
    }
}

/// Forwards mail for intake servers through the provider, and stores all other mail.
struct Router {
    writer: Arc<MaildirWriter>,
    provider: Option<Provider>,
}

impl Receiver for Router {
    fn check_recipient(&self, _: &Address) -> Result<(), Refusal> {
        Ok(())
    }

    async fn receive(&self, mut mail: Mail) -> Result<(), Refusal> {
        if let Some(provider) = &self.provider {
            let intakes: Vec<_> =
                mail.recipients.extract_if(.., |r| provider.has_route(r)).collect();
            if !intakes.is_empty() {
                provider.forward(mail.sender.as_ref(), &intakes, &mail.message).await?;
            }
        }
        let writer = self.writer.clone();
        let store = move || mail.recipients.iter().try_for_each(|r| writer.store(r, &mail.message));
        let result = tokio::task::spawn_blocking(store).await.unwrap_or_else(|e| Err(e.into()));
        result.map_err(|error| {
            tracing::warn!(%error, "writing to a Maildir failed");
            Refusal::temporary("Cannot write to the Maildir")
        })
    }
}
