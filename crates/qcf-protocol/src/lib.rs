//! Formats, limits and verification rules of qcf, without I/O or a clock.

pub mod address;
pub mod archive;
pub mod attestation;
pub mod backup;
pub mod beacon;
pub mod block;
pub mod change;
pub mod checkpoint;
pub mod codec;
pub mod constants;
pub mod delay;
pub mod endpoint;
pub mod epoch_range;
pub mod error;
mod field;
pub mod listing;
pub mod mailbox;
pub mod merkle;
pub mod message;
pub mod mixing;
pub mod network;
pub mod note;
pub mod oblivious;
pub mod parameters;
pub mod pass;
pub mod read;
pub mod receipt;
pub mod record;
pub mod registration;
pub mod reply;
pub mod roster;
pub mod schedule;
pub mod slot;
#[cfg(feature = "testing")]
pub mod testing;
pub mod thread;
pub mod version;

pub use address::{Address, AddressError};
pub use attestation::{AttestationProof, FreshnessProof};
pub use block::{Block, Body, Nonce, NonceProof};
pub use change::{Change, ChangeError, Handover, Proposal};
pub use checkpoint::{Certificate, Checkpoint, Header, VerifiedCheckpoint, VoteSubject};
pub use epoch_range::EpochRange;
pub use error::{FormatError, VerifyError};
pub use mailbox::{
    Head, HeadProof, LogId, MailboxQuery, Page, PageRequest, VerifiedHead, VerifiedPage,
};
pub use merkle::Frontier;
pub use message::{Heads, Rejection, Request, Response};
pub use network::{
    CompactTransition, Config, EpochTransition, Genesis, Network, NetworkFile, RelayEntry,
    Transition,
};
pub use parameters::{Layout, MailboxSelector, Parameters};
pub use pass::{GroupReceipts, InclusionProof, RecordGroup};
pub use qcf_crypto::Digest;
pub use read::{ReadChunk, ReadRequest};
pub use receipt::{Inclusion, Receipt, ReceiptFile, ReceiptProof, SavedProof};
pub use record::{Plaintext, Record, RecordKind, Submission};
pub use roster::{Descriptor, Member, Roster, ServerIndex, Signers};
pub use schedule::Schedule;
pub use slot::{MixDescriptor, Slot, SlotError, SlotHistory, SlotSettings, WorkTerms};
