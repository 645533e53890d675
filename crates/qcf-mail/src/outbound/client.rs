//! Single delivery attempts over pooled SMTP connections.

use std::{error::Error as _, fs, io, iter, path::Path, time::Duration};

use lettre::{
    address::Envelope,
    transport::smtp::{
        Error,
        authentication::{Credentials, Mechanism},
        client::{AsyncSmtpConnection, Certificate, TlsParameters},
        extension::ClientId,
    },
};
use parking_lot::Mutex;
use qcf_protocol::address::Address;
use tokio::{sync::Semaphore, time::timeout};
use zeroize::Zeroizing;

use super::SmtpConfig;
use crate::TlsMode;

/// Limit for connecting, and for one transaction. It is shorter than RFC 5321 (4.5.3.2) suggests,
/// which guards against duplicates: a duplicate challenge mail is harmless, and a late one is not.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum SmtpConfigError {
    #[error("invalid SMTP configuration: {0}")]
    Invalid(&'static str),
    #[error("cannot read {path}: {cause}")]
    File { path: String, cause: io::Error },
    #[error("invalid TLS configuration for the SMTP relay: {0}")]
    Tls(String),
}

/// Why an attempt failed. SMTP replies quote addresses, so only their code is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the connection to the SMTP relay failed: {0}")]
    Connection(io::ErrorKind),
    #[error("TLS with the SMTP relay failed: it offers none, or its certificate is not trusted")]
    Tls,
    #[error("the SMTP relay refused the username or password, or requires them")]
    Authentication,
    #[error("the SMTP relay deferred the mail with reply code {0}")]
    Deferred(u16),
    #[error("the SMTP relay refused the mail with reply code {0}")]
    Refused(u16),
    #[error("the SMTP relay does not support SMTPUTF8, which the mail requires")]
    Unsupported,
}

impl SendError {
    /// Whether a retry may succeed. A failed session says nothing about the mail, so it counts.
    pub fn is_temporary(self) -> bool {
        !matches!(self, Self::Refused(_) | Self::Unsupported)
    }

    fn from_transaction(error: Error) -> Self {
        match error.status().map(u16::from) {
            Some(530) => Self::Authentication,
            Some(code) if error.is_permanent() => Self::Refused(code),
            Some(code) => Self::Deferred(code),
            None if error.is_client() => Self::Unsupported,
            None => Self::from_session(error),
        }
    }

    fn from_session(error: Error) -> Self {
        let io_error = iter::successors(error.source(), |source| (*source).source())
            .find_map(|source| source.downcast_ref::<io::Error>());
        match (error.status(), io_error.map(io::Error::kind)) {
            (Some(code), _) => Self::Deferred(code.into()),
            // rustls reports its errors as invalid data.
            (None, Some(io::ErrorKind::InvalidData)) => Self::Tls,
            (None, kind) => Self::Connection(kind.unwrap_or(io::ErrorKind::UnexpectedEof)),
        }
    }
}

/// A pool of at most `max_connections` connections to one SMTP server.
pub struct SmtpClient {
    host: String,
    port: u16,
    hello_name: ClientId,
    implicit_tls: Option<TlsParameters>,
    starttls: Option<TlsParameters>,
    login: Option<(String, Zeroizing<String>)>,
    connection_slots: Semaphore,
    idle_connections: Mutex<Vec<AsyncSmtpConnection>>,
}

impl SmtpClient {
    /// Checks `config` and reads the files that it names, but does not connect. The client
    /// introduces itself as `hello_domain`.
    pub fn new(config: &SmtpConfig, hello_domain: &str) -> Result<Self, SmtpConfigError> {
        let sizes = [config.max_connections, config.queue_capacity];
        if sizes.iter().any(|size| !(1..=1 << 24).contains(size)) {
            return Err(SmtpConfigError::Invalid(
                "max_connections and queue_capacity must be from 1 to 16777216",
            ));
        }
        let tls_for = |mode| (config.tls == mode).then(|| load_tls_parameters(config)).transpose();
        Ok(Self {
            host: config.host.clone(),
            port: config.port,
            hello_name: ClientId::Domain(hello_domain.to_owned()),
            implicit_tls: tls_for(TlsMode::Implicit)?,
            starttls: tls_for(TlsMode::Starttls)?,
            login: load_login(config)?,
            connection_slots: Semaphore::new(config.max_connections),
            idle_connections: Mutex::default(),
        })
    }

    /// Makes one attempt to send `message`, whose lines end in CRLF.
    pub async fn send(
        &self,
        sender: &Address,
        recipient: &Address,
        message: &[u8],
    ) -> Result<(), SendError> {
        let envelope = Envelope::new(Some(convert(sender)), vec![convert(recipient)])
            .expect("the envelope has a recipient");
        let _slot = self.connection_slots.acquire().await;
        let idle_connection = self.idle_connections.lock().pop();
        if let Some(connection) = idle_connection {
            match self.transact(connection, &envelope, message).await {
                // Servers close idle connections, with or without a 421 reply.
                Err(SendError::Connection(_) | SendError::Tls | SendError::Deferred(421)) => {}
                result => return result,
            }
        }
        let connection = limit_duration(Box::pin(self.connect())).await?;
        self.transact(connection, &envelope, message).await
    }

    async fn transact(
        &self,
        mut connection: AsyncSmtpConnection,
        envelope: &Envelope,
        message: &[u8],
    ) -> Result<(), SendError> {
        let send =
            async { connection.send(envelope, message).await.map_err(SendError::from_transaction) };
        limit_duration(send).await?;
        self.idle_connections.lock().push(connection);
        Ok(())
    }

    async fn connect(&self) -> Result<AsyncSmtpConnection, SendError> {
        let server = (self.host.as_str(), self.port);
        let tls = self.implicit_tls.clone();
        let mut connection =
            AsyncSmtpConnection::connect_tokio1(server, None, &self.hello_name, tls, None)
                .await
                .map_err(SendError::from_session)?;
        if let Some(tls) = &self.starttls {
            connection.starttls(tls.clone(), &self.hello_name).await.map_err(|_| SendError::Tls)?;
        }
        if let Some((username, password)) = &self.login {
            let credentials = Credentials::new(username.clone(), password.to_string());
            let login = connection.auth(&[Mechanism::Plain, Mechanism::Login], &credentials);
            login.await.map_err(|_| SendError::Authentication)?;
        }
        Ok(connection)
    }
}

async fn limit_duration<T>(
    operation: impl Future<Output = Result<T, SendError>>,
) -> Result<T, SendError> {
    let timed_out = Err(SendError::Connection(io::ErrorKind::TimedOut));
    timeout(OPERATION_TIMEOUT, operation).await.unwrap_or(timed_out)
}

/// A canonical address is a valid RFC 6531 mailbox, so it needs no second validation.
fn convert(address: &Address) -> lettre::Address {
    let (local_part, domain) = address.as_str().split_once('@').unwrap_or_default();
    lettre::Address::new_dangerous(local_part, domain)
}

fn load_tls_parameters(config: &SmtpConfig) -> Result<TlsParameters, SmtpConfigError> {
    let to_error = |error: Error| SmtpConfigError::Tls(error.to_string());
    let mut builder = TlsParameters::builder(config.host.clone());
    if let Some(path) = &config.ca_file {
        let certificate = Certificate::from_pem(read_file(path)?.as_bytes()).map_err(to_error)?;
        builder = builder.add_root_certificate(certificate);
    }
    builder.build_rustls().map_err(to_error)
}

fn load_login(config: &SmtpConfig) -> Result<Option<(String, Zeroizing<String>)>, SmtpConfigError> {
    match (&config.username, &config.password_file) {
        (None, None) => Ok(None),
        (Some(_), Some(_)) if config.tls == TlsMode::None => {
            Err(SmtpConfigError::Invalid("username requires tls, or the password would be exposed"))
        }
        (Some(username), Some(path)) => {
            let text = read_file(path)?;
            let password = text.trim_start_matches('\u{feff}').lines().next().unwrap_or_default();
            Ok(Some((username.clone(), Zeroizing::new(password.to_owned()))))
        }
        _ => Err(SmtpConfigError::Invalid("username and password_file must be set together")),
    }
}

fn read_file(path: &Path) -> Result<Zeroizing<String>, SmtpConfigError> {
    fs::read_to_string(path)
        .map(Zeroizing::new)
        .map_err(|cause| SmtpConfigError::File { path: path.display().to_string(), cause })
}
