//! The `[mail]` section of the server's configuration file.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use qcf_mail::{
    dkim::ResolverSettings,
    outbound::{SmtpConfig, SmtpConfigError},
};
use qcf_protocol::Address;
use serde::{Deserialize, Serialize};

/// A server without `sender` and `smtp` mails no challenge, and so is faulty for the challenge
/// proof.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct MailConfig {
    /// The address from which challenge mails are sent.
    pub sender: Option<Address>,
    pub smtp: Option<SmtpConfig>,
    /// Where DKIM keys are looked up.
    pub dns: ResolverSettings,
    /// Makes this server receive the emails of one-email proofs.
    pub intake: Option<IntakeConfig>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct IntakeConfig {
    /// The SMTP listener. It accepts mail for the `intake_addresses` of the network's parameters.
    pub listen: SocketAddr,
    /// The name in the SMTP greeting.
    pub hostname: String,
    /// The PEM certificate chain for STARTTLS. It needs `key_file`.
    pub certificate_file: Option<PathBuf>,
    pub key_file: Option<PathBuf>,
}

impl MailConfig {
    /// Returns the configuration that sends challenge mails from `sender` to a mail sink.
    pub fn for_sink(sender: Address, sink_address: SocketAddr) -> Self {
        Self {
            sender: Some(sender),
            smtp: Some(SmtpConfig::for_plaintext(sink_address)),
            ..Self::default()
        }
    }

    /// Makes every relative path relative to `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        let smtp_paths =
            self.smtp.iter_mut().flat_map(|smtp| [&mut smtp.ca_file, &mut smtp.password_file]);
        let intake_paths = self
            .intake
            .iter_mut()
            .flat_map(|intake| [&mut intake.certificate_file, &mut intake.key_file]);
        for path in smtp_paths.chain(intake_paths).flatten() {
            *path = base_directory.join(&*path);
        }
    }

    pub(super) fn get_outbound(&self) -> Result<Option<(&SmtpConfig, &Address)>, SmtpConfigError> {
        if self.smtp.is_some() != self.sender.is_some() {
            return Err(SmtpConfigError::Invalid("mail.sender and mail.smtp require each other"));
        }
        Ok(self.smtp.as_ref().zip(self.sender.as_ref()))
    }
}
