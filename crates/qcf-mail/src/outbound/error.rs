//! Why the SMTP client cannot start, or cannot deliver a mail.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum SmtpConfigError {
    #[error("invalid SMTP configuration: {0}")]
    Invalid(&'static str),
    #[error("cannot read {path}: {cause}")]
    File { path: String, cause: io::Error },
    #[error("invalid TLS configuration for the SMTP relay: {0}")]
    Tls(io::Error),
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

    /// Interprets an unexpected reply to a command of a mail transaction.
    pub(super) fn from_reply_code(code: u16) -> Self {
        match code {
            530 => Self::Authentication,
            500.. => Self::Refused(code),
            _ => Self::Deferred(code),
        }
    }
}

impl From<io::Error> for SendError {
    fn from(error: io::Error) -> Self {
        Self::Connection(error.kind())
    }
}

/// Interprets a failure before the first transaction, which never refuses a mail for good.
impl From<mail_send::Error> for SendError {
    fn from(error: mail_send::Error) -> Self {
        match error {
            mail_send::Error::Io(error) => error.into(),
            mail_send::Error::UnexpectedReply(reply) => Self::Deferred(reply.code),
            mail_send::Error::Timeout => Self::Connection(io::ErrorKind::TimedOut),
            _ => Self::Connection(io::ErrorKind::UnexpectedEof),
        }
    }
}
