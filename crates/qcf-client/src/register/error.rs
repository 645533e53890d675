//! Why a registration did not finish.

use qcf_protocol::{
    ServerIndex, VerifyError,
    registration::{ProofError, Refusal, RevocationError},
};

use super::{Progress, SourceError};
use crate::{ProfileError, core::TimeoutError};

/// With a profile, the registration can be resumed after each of these.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum RegisterError {
    /// No request named the address.
    #[error(
        "the network does not list the domain {0} for one-email proofs, or has fewer than two \
         intake addresses; use the challenge proof"
    )]
    UnlistedDomain(String),
    /// No request named the address.
    #[error(
        "the network still has the parameters of an earlier release, and takes no registration \
         until its operators finish its upgrade"
    )]
    LegacyNetwork,
    #[error("{}{}", if .0.is_link_failure() { "" } else { "no quorum: " }, .0)]
    Timeout(#[from] TimeoutError),
    #[error(
        "no quorum: at most {fault_limit} servers may fail, but servers {unresponsive_servers:?} do not \
         answer, {refusing_servers:?} refuse, and {rejected_servers:?} sent an invalid token or share"
    )]
    NoQuorum {
        fault_limit: usize,
        unresponsive_servers: Vec<ServerIndex>,
        refusing_servers: Vec<ServerIndex>,
        rejected_servers: Vec<ServerIndex>,
    },
    /// More than f + 1 servers say so. The next call asks for the missing mails again.
    #[error(
        "the network is overloaded: too few servers take new registrations now; try again in a few minutes"
    )]
    Overloaded { overloaded_servers: Vec<ServerIndex> },
    /// More servers than can lie give this reason.
    #[error("the servers refuse the registration: {0}")]
    Refused(Refusal),
    /// The challenge mails are requested, and the source has ended or the proof timeout has passed.
    #[error("{}", .0.describe_missing_codes())]
    CodesMissing(Progress),
    #[error("the registration email has not reached an intake server")]
    EmailMissing,
    #[error(
        "no registration email was accepted, and one that names this registration was refused: {0}"
    )]
    EmailRefused(ProofError),
    #[error("no intake server answers; try again later, or use the challenge proof")]
    NoIntake,
    /// No request named the address.
    #[error(
        "the profile has the codes of an unfinished registration of another address; check the \
         address, or restart the registration to discard them"
    )]
    OtherAttempt,
    /// No request named the address.
    #[error(
        "the unfinished registration revokes the other devices; continue it as a revocation, or restart \
         the registration to discard it"
    )]
    UnconfirmedRevocation,
    /// The next call starts a new registration.
    #[error(
        "another device has revoked the devices of this address meanwhile, so the codes or the email of \
         this registration no longer count; if that was not you or a colleague, someone else can read \
         your mail"
    )]
    Superseded,
    /// Nobody has revoked: the entry of the address's last revocation has left the list.
    #[error(
        "an earlier revocation of this address has expired meanwhile, so the codes or the email of this \
         registration no longer count"
    )]
    GenerationExpired,
    /// No device is revoked.
    #[error("no device was revoked: {0}")]
    RevocationRefused(RevocationError),
    #[error("another call has finished, discarded or restarted this registration")]
    Replaced,
    #[error("the notice or the network's configuration was outdated {0} times in a row")]
    Outdated(usize),
    /// The fault of the network file or of a quorum, never of a single server.
    #[error("the roster is invalid: {0}")]
    InvalidRoster(#[from] VerifyError),
    #[error("cannot read the codes: {0}")]
    Source(SourceError),
    #[error(transparent)]
    Profile(#[from] ProfileError),
}
