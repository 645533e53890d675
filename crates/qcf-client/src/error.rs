//! Errors, by whose fault they are.

use qcf_protocol::{
    AddressError, Digest, note::ExcessText, registration::NoteTooLong,
    thread::MAX_FOLLOW_UP_NOTE_SIZE,
};

use crate::{
    CodenameError, NoteSize, core::TimeoutError, profile::ProfileError, register::RegisterError,
    send::format_characters,
};

/// Why a call of [`Client`](crate::Client) failed. A refused or unknown send and a stale fetch are
/// results, not errors.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The caller's fault. No record was sent.
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Profile(#[from] ProfileError),
    /// The network is unreachable.
    #[error(transparent)]
    Timeout(#[from] TimeoutError),
    #[error(transparent)]
    Register(#[from] RegisterError),
    #[error("cannot start the decryption threads: {0}")]
    Threads(#[from] rayon::ThreadPoolBuildError),
}

/// What is wrong with the arguments of a call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum InputError {
    #[error(
        "the note is too long: it has {}, so cut about {excess_count}",
        format_characters(*character_count)
    )]
    NoteTooLong { character_count: usize, excess_count: usize },
    /// See [`SendOptions::with_several_records`](crate::SendOptions::with_several_records).
    #[error("the user has not confirmed a note of several records: it has {0}")]
    SeveralRecordsUnconfirmed(NoteSize),
    #[error(transparent)]
    NamedNoteTooLong(#[from] NoteTooLong),
    #[error("the address is not valid: {0}")]
    Address(#[from] AddressError),
    #[error(transparent)]
    Codename(#[from] CodenameError),
    #[error("this draft was sent already, as the record {record_id}")]
    DraftAlreadySent { record_id: Digest },
    #[error("another call is sending this draft")]
    DraftBeingSent,
    /// A text has one sender at a time: a sync's upload excludes a direct send, and a direct send the queue.
    #[error(
        "an earlier send of this note to this recipient has no outcome yet, and may deliver it; the outbox shows that send, and later syncs resolve it"
    )]
    NoteBeingSent,
    #[error("the draft has been deleted, so this call sent nothing")]
    DraftDeleted,
    #[error("the draft has been edited elsewhere meanwhile, so this call sent nothing")]
    DraftChanged,
    #[error("the profile has no registered address; register one first")]
    NotRegistered,
    #[error("the profile's registration has run out; register the address again")]
    RegistrationExpired,
    #[error("the keys of this device are revoked; register the address again")]
    DeviceRevoked,
    #[error("the profile is registered to another address; use one profile for each address")]
    OtherAddress,
    #[error("the profile has no mailbox to fetch; register an address or send a request first")]
    NoMailbox,
    #[error("an id consists of 8 to 64 hexadecimal digits")]
    MalformedId,
    #[error("the profile has nothing with this id")]
    UnknownId,
    #[error("the profile has no warning with this id; a warning that grows gets a new id")]
    UnknownWarning,
    #[error("the profile knows no other device with this id")]
    UnknownDevice,
    #[error("several ids start with these digits; give more of them")]
    AmbiguousId,
    #[error("the profile is not waiting for a reply to a request with this id")]
    NotPolled,
    #[error(
        "only a request or a reply can be answered, not a notice or a request without its last part"
    )]
    NotARequest,
    /// Only from [`RecordBuilder`](crate::RecordBuilder), which compresses no further than [`Note::new`](crate::Note::new).
    #[error("the note has {size} bytes, and a follow-up holds {MAX_FOLLOW_UP_NOTE_SIZE} at most")]
    FollowUpTooLong { size: usize },
    #[error("the profile no longer has the request that this reply answers; send a new request")]
    RequestDeleted,
    #[error("the request is over 30 days old, and its sender no longer looks for replies")]
    ReplyTooLate,
    /// These six only say why a note has [left the queue](crate::QueueState::Rejected).
    #[error(
        "this profile is a copy or a restored backup, and the original may have sent the note; queue it again if it has not"
    )]
    ProfileCopied,
    #[error("the same text was sent directly, and may have arrived; queue it again if it has not")]
    PossiblySentDirectly,
    #[error(
        "a direct send took it out of the queue, and ended before anything left this device; queue it or send it again"
    )]
    DirectSendFailed,
    #[error(
        "an earlier send of this note has turned out to be saved, so sending it would deliver it twice"
    )]
    NoteAlreadyAccepted,
    #[error(
        "the syncs have too little time for its proof of work, and it held up other notes; shorten it, or queue it again and give the syncs a larger time budget"
    )]
    WorkTooSlow,
    #[error("the draft did not pass the checks of a sync; queue it again")]
    DraftRejected,
}

impl InputError {
    pub(crate) fn from_excess(text: &str, excess: ExcessText) -> Self {
        Self::NoteTooLong {
            character_count: text.chars().count(),
            excess_count: excess.character_count,
        }
    }
}
