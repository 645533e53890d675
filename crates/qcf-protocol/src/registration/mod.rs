//! Registration: claims, ownership tokens and certificates, notices, named requests and
//! revocations.
//!
//! `docs/reference/registration.md` describes the exchange and the byte formats.

mod certificate;
mod claim;
mod delegation;
mod device_name;
mod generation;
mod message;
mod named;
mod notice;
mod proof_error;
mod revocation;
mod revocation_list;

pub use certificate::{OwnershipCertificate, VerifiedOwnership};
pub use claim::{ChallengeWork, Claim, is_revoking_digest};
pub use delegation::Delegation;
pub use device_name::{DeviceName, DeviceNameError, MAX_DEVICE_NAME_SIZE};
pub use generation::{ClaimScope, Generation, MAX_HISTORY_LENGTH, list_generation_keys};
pub use message::{
    CodeMac, Refusal, RegistrationRequest, RegistrationResponse, ShareRequest, Step,
};
pub use named::{NamedRequest, NamedSender, NoteTooLong};
pub use notice::{Notice, PostedNotice, is_notice_in_time, verify_notice};
pub use proof_error::ProofError;
pub use revocation::{
    AddressDigests, MAX_BLOCK_REVOCATION_COUNT, MAX_REVOCATION_COUNT, Revocation, RevocationError,
};
pub use revocation_list::{
    RevocationEntry, RevocationHead, RevocationList, RevocationPage, RevocationSuffix,
};

/// A registration yields the keys of this many periods after the current one.
pub const FUTURE_PERIOD_COUNT: u32 = 5;
/// A claim earns codes, tokens and shares for this long.
pub const CLAIM_LIFETIME_S: u32 = 24 * 3600;
/// One proof of work earns a challenge mail from each server for this long.
pub const WORK_LIFETIME_S: u32 = 600;
/// A notice earns shares for this long after the expiry of its record.
pub const NOTICE_LIFETIME_S: u32 = 3600 - 180;
/// How far a client's time, which comes from a fresh checkpoint, may be ahead of a lagging
/// server's.
pub const MAX_TIME_LEAD_S: u32 = 60;
/// Anyone can mail a false code, so a client may have several candidates for one server.
pub const MAX_CODES_PER_REQUEST: usize = 256;

/// Converts agreed time to the Unix seconds of claims and work.
pub fn to_seconds(time_ms: u64) -> u32 {
    (time_ms / 1000).try_into().unwrap_or(u32::MAX)
}
