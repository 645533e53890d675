//! The options for challenge codes from an IMAP account.

use std::path::PathBuf;

use anyhow::Context;
use clap::{Args, ValueEnum};
use qcf_client::{
    Address, Core,
    register::{ImapCodes, ImapConfig, ImapCredential, ImapError, TlsMode},
};

use crate::{
    commands::client::input::{prompt_passphrase, read_passphrase},
    outcome::{CommandError, Exit},
};

const PASSWORD_VARIABLE: &str = "QCF_IMAP_PASSWORD";
const TOKEN_VARIABLE: &str = "QCF_IMAP_TOKEN";

#[derive(Args)]
#[command(next_help_heading = "IMAP")]
pub struct ImapArguments {
    /// The port [default: 993 for implicit TLS, or else 143]
    #[arg(long, value_name = "PORT", requires = "imap")]
    imap_port: Option<u16>,
    /// How the connection is encrypted; `none` is allowed only on loopback
    #[arg(long, value_name = "MODE", default_value = "implicit", requires = "imap")]
    imap_tls: Tls,
    /// The user name [default: the address]
    #[arg(long, value_name = "NAME", requires = "imap")]
    imap_user: Option<String>,
    /// Read the password from FILE [default: QCF_IMAP_PASSWORD, or else a prompt]
    #[arg(long, value_name = "FILE", requires = "imap")]
    imap_password_file: Option<PathBuf>,
    /// Log in with the OAuth access token in FILE instead of a password [default: QCF_IMAP_TOKEN]
    #[arg(long, value_name = "FILE", requires = "imap", conflicts_with = "imap_password_file")]
    imap_token_file: Option<PathBuf>,
    /// Search this folder besides the inbox and the junk folders; may be repeated
    #[arg(long, value_name = "NAME", requires = "imap")]
    imap_folder: Vec<String>,
    /// Trust the PEM certificates in FILE instead of the system's
    #[arg(long, value_name = "FILE", requires = "imap")]
    imap_ca_file: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Tls {
    Implicit,
    Starttls,
    None,
}

impl ImapArguments {
    /// Logs in to `host`, so that a wrong password is reported before any mail is requested.
    pub async fn connect(
        &self,
        host: &str,
        address: &Address,
        core: &Core,
    ) -> Result<ImapCodes, CommandError> {
        let (tls, default_port) = match self.imap_tls {
            Tls::Implicit => (TlsMode::Implicit, 993),
            Tls::Starttls => (TlsMode::Starttls, 143),
            Tls::None => (TlsMode::None, 143),
        };
        let config = ImapConfig {
            host: host.to_owned(),
            port: self.imap_port.unwrap_or(default_port),
            tls,
            ca_file: self.imap_ca_file.clone(),
            username: self.imap_user.clone().unwrap_or_else(|| address.as_str().to_owned()),
            credential: self.read_credential()?,
            folders: self.imap_folder.clone(),
        };
        let context = format!("cannot use the IMAP server {host}, port {}", config.port);
        let result = ImapCodes::connect(config, core).await;
        let is_temporary = result.as_ref().is_err_and(ImapError::is_temporary);
        let exit = if is_temporary { Exit::Failed } else { Exit::BadInput };
        result.context(context).map_err(|error| CommandError::new(exit, error))
    }

    fn read_credential(&self) -> Result<ImapCredential, CommandError> {
        if self.imap_password_file.is_none()
            && let Some(token) = read_passphrase(self.imap_token_file.as_deref(), TOKEN_VARIABLE)?
        {
            return Ok(ImapCredential::Token(token));
        }
        let hint = format!(
            "no IMAP password: pass --imap-password-file FILE or --imap-token-file FILE, or set \
             {PASSWORD_VARIABLE} or {TOKEN_VARIABLE}"
        );
        let password = read_passphrase(self.imap_password_file.as_deref(), PASSWORD_VARIABLE)?;
        let password = password.map_or_else(|| prompt_passphrase("IMAP password: ", &hint), Ok)?;
        Ok(ImapCredential::Password(password))
    }
}
