//! The qcf client library: send, fetch and register.
//!
//! An app needs [`Client`] and [`Profile`]:
//!
//! ```no_run
//! use qcf_client::{Address, Client, FetchOptions, Network, Note, Outcome, Profile};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let network = Network::parse(&std::fs::read_to_string("network.toml")?)?;
//! let client = Client::open(network, Profile::open("profile", None)?)?;
//!
//! let recipient = Address::parse("ada@news.example")?;
//! match client.send(&recipient, &Note::new("I have the documents.")?).await?.outcome {
//!     Outcome::Saved(receipt) => println!("saved at position {}", receipt.get_proof().position),
//!     Outcome::Refused(reason) => println!("safe to send again: {reason}"),
//!     Outcome::Unknown(_) => println!("sync or resolve_outbox collects the receipt later"),
//!     Outcome::Unresolvable => println!("it may have arrived; search_unknown_records tells"),
//! }
//!
//! let report = client.fetch(&FetchOptions::default()).await?;
//! println!("{} new messages, {:?}", report.messages.len(), report.freshness);
//! println!("{} unchecked mailboxes", report.completeness.count_unchecked_mailboxes());
//! # Ok(())
//! # }
//! ```
//!
//! [`Core`] and [`Keyring`] are the same protocol without storage, for load generators and servers.
//! Every async method needs a tokio runtime.

mod client;
mod codename;
mod error;
pub mod explanation;
mod profile;
mod read;
pub mod register;
mod send;
#[cfg(test)]
mod tests;

pub use qcf_net::{blocking, core, retry, transport};
pub use qcf_protocol::{Address, Digest, Network, NetworkFile, Receipt, reply::SessionKey};

pub use self::{
    client::Client,
    codename::{Codename, CodenameError, RestoreReport},
    core::{Core, Freshness, Outcome, Timing},
    error::{Error, InputError},
    profile::{
        AnsweredReply, Credential, DatabaseFile, Device, DeviceLabel, InboxFilter, InboxSummary,
        Listing, LockCancellation, Message, MessageKind, PassphraseCharacterError, Profile,
        ProfileError, ProfileErrorKind, ProfileSecret, ReportGuard, SecretChange, SentNote,
        ThreadEntry, Warning, WarningCause, check_new_passphrase,
    },
    read::{
        Completeness, Content, Decryptor, FetchOptions, FetchProgress, FetchReport, KeyStatus,
        Keyring, Mailbox, MailboxRead, MailboxState, MailboxStatus, PartPosition,
        RequestGenerations, WatchEvent,
    },
    send::{
        AddressHint, BackupReport, BackupStatus, ClaimedDraft, Deletion, Draft, DraftConflict,
        DraftStatus, MAX_SHORT_SLOT_S, Note, NoteSize, OutboxEntry, PaddingReport, PendingReceipt,
        PrivacyWarning, QueueDelay, QueueReport, QueueState, Recipient, RecordBuilder,
        SearchResult, SendOptions, SendProgress, SendReport, SendStatus, SyncDifference,
        SyncUpload, UnfinishedSends, upload_padding,
    },
};
