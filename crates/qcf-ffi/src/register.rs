//! Registration.

use std::{path::PathBuf, sync::Arc, time::Duration};

use qcf_client::register::{
    self, CodeSource, Event, FixedCodes, ImapCodes, ImapConfig, MaildirCodes, RegisterOptions,
    TlsMode,
};

use crate::{
    client::Client,
    convert::{format_address, parse_address},
    error::{QcfError, Result},
};

/// How the user proves that the address is theirs.
#[derive(uniffi::Enum)]
pub enum Proof {
    /// The user sends the one message that the listener receives. The network must list the domain.
    /// The intake servers see its headers, often with the user's IP address: tell the user first.
    Email,
    /// Each server mails a code. Pass empty `text` to have them mailed, which ends in
    /// `CodesMissing`, and then the text that the user pastes.
    PastedCodes { text: String },
    /// Each server mails a code, and the library reads them from this Maildir.
    Maildir { directory: String },
    /// Like `PastedCodes`, with the `.eml`, mbox or text files that the user shares with the app.
    SharedFiles { contents: Vec<Vec<u8>> },
    /// Each server mails a code, and the library reads them from this account, through the proxy if
    /// the client has one.
    Imap { account: ImapAccount },
}

/// An IMAP account, which is opened read-only. The library does not store it.
#[derive(uniffi::Record)]
pub struct ImapAccount {
    pub host: String,
    pub port: u16,
    pub tls: ImapTls,
    pub username: String,
    pub credential: ImapCredential,
    /// The folders to search besides the inbox and the junk folders.
    #[uniffi(default = [])]
    pub folders: Vec<String>,
    /// A file of PEM certificates to trust instead of the public certificate authorities.
    #[uniffi(default = None)]
    pub ca_file: Option<String>,
}

/// How the connection to an IMAP server is encrypted.
#[derive(uniffi::Enum)]
pub enum ImapTls {
    /// Usually on port 993.
    Implicit,
    /// Usually on port 143.
    Starttls,
    /// Allowed only on loopback.
    Plaintext,
}

#[derive(uniffi::Enum)]
pub enum ImapCredential {
    Password {
        password: String,
    },
    /// An OAuth 2.0 access token, which the app obtains from the provider.
    Token {
        token: String,
    },
}

/// The message that the user must send from the address, unchanged.
#[derive(uniffi::Record)]
pub struct ProofEmail {
    pub recipients: Vec<String>,
    pub subject: String,
    pub body: String,
    /// Opens the message in the user's mail app.
    pub mailto_link: String,
}

/// How far a registration is. It ends when the valid shares reach the quorum.
#[derive(uniffi::Record)]
pub struct RegisterProgress {
    pub server_count: u32,
    pub quorum: u32,
    pub code_count: u32,
    pub token_count: u32,
    pub valid_share_count: u32,
    /// The current step and any `email_refusal`, in English.
    pub description: String,
    /// Why a server has refused an email that names this registration. The call keeps waiting, since the
    /// server may be lying or the email be a stranger's. Show it, and offer the mailed codes.
    #[uniffi(default = None)]
    pub email_refusal: Option<String>,
}

/// A finished registration.
#[derive(uniffi::Record)]
pub struct Registration {
    /// The canonical address.
    pub address: String,
    pub valid_share_count: u32,
    /// The indexes of the servers that sent an invalid token or share.
    pub rejected_servers: Vec<u16>,
}

/// Is called on a thread of the library, and must return at once.
#[uniffi::export(with_foreign)]
pub trait RegisterListener: Send + Sync {
    /// Is called once in each registration with the email proof.
    fn on_email(&self, email: ProofEmail);
    fn on_progress(&self, progress: RegisterProgress);
}

/// Returns, in English, what the user must know before she revokes her other devices.
#[uniffi::export]
pub fn get_revocation_warning() -> String {
    register::REVOCATION_WARNING.to_owned()
}

#[uniffi::export]
impl Client {
    /// Registers `address`, or renews its keys. After an error or a cancellation, a call within a
    /// day continues with the codes that were collected.
    ///
    /// `resend` has the missing codes mailed again, and `restart` discards the unfinished
    /// registration. `timeout_s` limits the wait for mail, by default to 15 minutes.
    ///
    /// `revoke_others` cuts off every other device of the address. Have the user confirm
    /// `get_revocation_warning` first, and pass it to each call that continues this one.
    #[uniffi::method(default(resend = false, restart = false, timeout_s = None, device_name = None, revoke_others = false))]
    #[expect(clippy::too_many_arguments, reason = "callers name the optional ones")]
    pub async fn register_address(
        &self,
        address: String,
        proof: Proof,
        listener: Arc<dyn RegisterListener>,
        resend: bool,
        restart: bool,
        timeout_s: Option<u32>,
        device_name: Option<String>,
        revoke_others: bool,
    ) -> Result<Registration> {
        let address = parse_address(&address)?;
        let device_name = device_name.as_deref().map(register::DeviceName::parse).transpose();
        let device_name =
            device_name.map_err(|error| QcfError::from_argument("device_name", error))?;
        let mut options = RegisterOptions {
            resend,
            restart,
            device_name,
            revoke_others,
            ..RegisterOptions::default()
        };
        if let Some(timeout_s) = timeout_s {
            options.proof_timeout = Duration::from_secs(timeout_s.into());
        }
        self.run(|client| async move {
            let mut source = open_code_source(proof, &client).await?;
            let proof = source.as_mut().map_or(register::Proof::Email, |source| {
                register::Proof::Challenge(source.as_mut())
            });
            let registered = client
                .register(&address, proof, &options, |event| notify_listener(&*listener, event))
                .await?;
            Ok(Registration {
                address: format_address(&address),
                valid_share_count: registered.valid_share_count as u32,
                rejected_servers: registered.rejected_servers,
            })
        })
        .await
    }

    /// Returns whether the network accepts the email proof for the domain of `address`.
    pub fn is_email_proof_available(&self, address: String) -> Result<bool> {
        Ok(register::is_email_proof_available(&self.get_network(), &parse_address(&address)?))
    }

    /// Returns the registered address.
    pub async fn get_address(&self) -> Result<Option<String>> {
        self.run_offline(|profile| Ok(profile.get_address()?.as_ref().map(format_address))).await
    }
}

async fn open_code_source(
    proof: Proof,
    client: &qcf_client::Client,
) -> Result<Option<Box<dyn CodeSource>>> {
    if matches!(proof, Proof::Imap { .. }) {
        client.check_proxy().await?;
    }
    let store_codes =
        async |codes: FixedCodes| client.store_codes(codes.0.clone()).await.map(|()| codes);
    Ok(Some(match proof {
        Proof::Email => return Ok(None),
        Proof::PastedCodes { text } => Box::new(store_codes(FixedCodes::from_text(&text)).await?),
        Proof::Maildir { directory } => Box::new(MaildirCodes::new(PathBuf::from(directory))),
        Proof::SharedFiles { contents } => {
            Box::new(store_codes(FixedCodes::from_files(&contents)).await?)
        }
        Proof::Imap { account } => {
            match ImapCodes::connect(account.into(), client.get_core()).await {
                Ok(source) => Box::new(source),
                Err(error) if error.is_temporary() => {
                    return Err(QcfError::Registration(error.to_string()));
                }
                Err(error) => return Err(QcfError::from_argument("account", error)),
            }
        }
    }))
}

impl From<ImapAccount> for ImapConfig {
    fn from(account: ImapAccount) -> Self {
        let ImapAccount { host, port, tls, username, credential, folders, ca_file } = account;
        let tls = match tls {
            ImapTls::Implicit => TlsMode::Implicit,
            ImapTls::Starttls => TlsMode::Starttls,
            ImapTls::Plaintext => TlsMode::None,
        };
        let credential = match credential {
            ImapCredential::Password { password } => {
                register::ImapCredential::Password(password.into())
            }
            ImapCredential::Token { token } => register::ImapCredential::Token(token.into()),
        };
        Self { host, port, tls, username, credential, folders, ca_file: ca_file.map(PathBuf::from) }
    }
}

fn notify_listener(listener: &dyn RegisterListener, event: Event) {
    match event {
        Event::SendEmail(email) => listener.on_email(ProofEmail {
            recipients: email.recipients.iter().map(format_address).collect(),
            subject: email.text.get_subject(),
            body: email.text.get_body(),
            mailto_link: email.build_mailto_link(),
        }),
        Event::Progress(progress) => listener.on_progress(RegisterProgress {
            server_count: progress.server_count as u32,
            quorum: progress.quorum as u32,
            code_count: progress.code_count as u32,
            token_count: progress.token_count as u32,
            valid_share_count: progress.valid_share_count as u32,
            description: match progress.email_refusal {
                Some(reason) => format!("{progress}; a server refused the email: {reason}"),
                None => match progress.describe_awaited_servers() {
                    Some(text) => format!("{progress}; {text}"),
                    None => progress.to_string(),
                },
            },
            email_refusal: progress.email_refusal.map(|reason| reason.to_string()),
        }),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use qcf_protocol::registration::ProofError;

    use super::*;

    impl RegisterListener for mpsc::Sender<RegisterProgress> {
        fn on_email(&self, _: ProofEmail) {}

        fn on_progress(&self, progress: RegisterProgress) {
            self.send(progress).unwrap();
        }
    }

    #[test]
    fn listener_is_told_why_the_email_was_refused() {
        let ((sender, receiver), mut progress) = (mpsc::channel(), register::Progress::default());
        progress.email_refusal = Some(ProofError::AlteredText);
        notify_listener(&sender, Event::Progress(progress));
        let (reported, expected) = (receiver.recv().unwrap(), ProofError::AlteredText.to_string());
        assert!(reported.description.contains(&expected), "{}", reported.description);
        assert_eq!(reported.email_refusal, Some(expected));
    }
}
