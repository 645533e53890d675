//! What a ceremony waits for, and who broke its rules.

use std::fmt;

use serde::Serialize;

use crate::message::Step;

/// One member's view of a ceremony. Members appear as `name (index)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// The earliest step that still lacks a message.
    pub step: Step,
    /// The members whose message for `step` is missing.
    pub waiting_for: Vec<String>,
    /// The members with no authenticated connection to this one.
    pub disconnected: Vec<String>,
    /// The members that hold up peers at an earlier step, each with the number of peers that say
    /// so. These are claims: only a count above the fault limit includes an honest peer.
    pub reported_by_peers: Vec<(String, usize)>,
    pub faults: Vec<(String, Fault)>,
}

/// A rule that an authenticated member broke.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    #[error("joined a ceremony with another digest")]
    DifferentCeremony,
    #[error("sent a malformed message")]
    MalformedMessage,
    #[error("announced an invalid signing key or proof of possession")]
    InvalidAnnouncement,
    /// Either of the two members may be the one that copied the key.
    #[error("announced the same signing key as another member")]
    RepeatedSigningKey,
    #[error("signed two different announcements")]
    ConflictingAnnouncements,
    #[error("echoed an announcement that its author did not sign")]
    ForgedEcho,
    #[error("sent an invalid dealing: {0}")]
    InvalidDealing(String),
    #[error("sent an invalid acknowledgement")]
    InvalidAcknowledgement,
    #[error("sent an invalid dealer log: {0}")]
    InvalidDealerLog(String),
    #[error("sent a dealer log that not every member acknowledged")]
    UnacknowledgedDealing,
    #[error("sent an endorsement that does not match this member's roster")]
    InvalidEndorsement,
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Announcement => "step 1 of 6 (signing keys)",
            Self::Echo => "step 2 of 6 (echoes)",
            Self::Dealing => "step 3 of 6 (dealings)",
            Self::Acknowledgement => "step 4 of 6 (acknowledgements)",
            Self::DealerLog => "step 5 of 6 (dealer logs)",
            Self::Endorsement => "step 6 of 6 (endorsements)",
            Self::Complete => "complete",
        })
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.step)?;
        let reported: Vec<_> = (self.reported_by_peers.iter())
            .map(|(member, peer_count)| format!("{member} by {peer_count}"))
            .collect();
        for (heading, members) in [
            ("waiting for", &self.waiting_for),
            ("not connected", &self.disconnected),
            ("reported missing by peers", &reported),
        ] {
            if !members.is_empty() {
                write!(formatter, "; {heading}: {}", members.join(", "))?;
            }
        }
        self.faults.iter().try_for_each(|(member, fault)| write!(formatter, "; {member} {fault}"))
    }
}
