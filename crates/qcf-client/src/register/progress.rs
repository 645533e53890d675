//! The counts that a registration shows its user.

use std::{fmt, sync::Arc};

use qcf_protocol::{ServerIndex, registration::ProofError};

/// How far a registration is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Progress {
    pub server_count: usize,
    pub quorum: usize,
    /// Servers that have accepted the request for a challenge mail in this call.
    pub challenged_count: usize,
    /// Servers for which a code is at hand.
    pub code_count: usize,
    /// Codes that were supplied but belong to another registration.
    pub foreign_code_count: usize,
    /// Servers that have sent an ownership token.
    pub token_count: usize,
    /// The estimated progress of the notice's proof of work, from its start to the receipt.
    pub notice_work_percent: Option<u8>,
    pub is_notice_saved: bool,
    pub valid_share_count: usize,
    /// Servers that sent an invalid token or share.
    pub rejected_servers: Vec<ServerIndex>,
    /// The most common reason for refusing an email. The server may be lying, or the email be a
    /// stranger's that names this registration.
    pub email_refusal: Option<ProofError>,
    /// In [`RegisterError::CodesMissing`](super::RegisterError::CodesMissing), why the source could not
    /// read every message.
    pub source_failure: Option<String>,
    /// In [`RegisterError::CodesMissing`](super::RegisterError::CodesMissing), whether a revocation by this
    /// profile has applied without yielding its keys, which has ended its codes.
    pub follows_interrupted_revocation: bool,
    /// Servers that have not answered for a timeout, which is 12 s, while no quorum is left without them.
    /// The pointer keeps the error that holds a `Progress` small.
    pub awaited_servers: Arc<Vec<ServerIndex>>,
}

impl Progress {
    /// Returns a warning that names [`Self::awaited_servers`], if there are any.
    pub fn describe_awaited_servers(&self) -> Option<String> {
        let servers = &self.awaited_servers;
        (!servers.is_empty()).then(|| {
            format!(
                "servers {servers:?} have not answered, and too few others are left; the network has a \
                 quorum, so the registration waits for them"
            )
        })
    }

    pub(super) fn describe_missing_codes(&self) -> String {
        let Self { code_count, server_count, quorum, foreign_code_count, challenged_count, .. } =
            self;
        let mut text = format!("there are codes from {code_count} of {server_count} servers");
        text += &match code_count < quorum {
            true => format!(", and {quorum} are needed"),
            false => ", but some of these servers have failed, so the codes of others are needed"
                .to_owned(),
        };
        if *foreign_code_count > 0 {
            text += &format!(" ({foreign_code_count} codes of other registrations were ignored)");
        }
        if *challenged_count > 0 {
            text += &format!("; {challenged_count} servers have just been asked to mail a code");
        }
        if self.follows_interrupted_revocation {
            text += "; the interrupted revocation has cut off the other devices and used up its codes, so \
                this device needs the new ones to read requests";
        }
        if let Some(cause) = &self.source_failure {
            text += &format!("; some mail could not be read: {cause}");
        }
        text
    }
}

/// Fits one line of 80 columns beside a spinner.
impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { server_count, quorum, challenged_count, token_count, valid_share_count, .. } =
            self;
        if self.is_notice_saved {
            return write!(
                formatter,
                "collecting key shares: {valid_share_count} of {quorum} verified"
            );
        }
        if let Some(percent) = self.notice_work_percent {
            return write!(formatter, "computing the notice's proof of work: {percent}%");
        }
        write!(
            formatter,
            "confirmed by {token_count} of {server_count} servers ({quorum} needed)"
        )?;
        if *challenged_count > 0 {
            write!(formatter, "; {challenged_count} are mailing a code")?;
        }
        Ok(())
    }
}
