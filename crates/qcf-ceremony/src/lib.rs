//! The key directory, the key generation ceremony and the change files of qcf.
//!
//! [`Founding::join`] generates the master key among the servers, without a dealer or a coordinator.
//! Running servers reshare it through the ledger, once a [`ChangeFile`] is approved. `docs/reference/key-ceremony.md`
//! describes the protocol and the files.

mod attempt;
mod change;
mod channel;
mod connections;
mod descriptor;
mod digest;
mod dkg;
mod driver;
mod error;
mod files;
mod founding;
mod handover_size;
mod key_directory;
mod machine;
mod message;
mod mixing_shares;
mod plan;
mod progress;
mod reshare_keys;
mod usability;

pub use attempt::Terms;
pub use change::{Approval, ChangeFile, DEFAULT_PROPOSAL_LIFETIME, MAX_PROPOSAL_LIFETIME};
pub use descriptor::{Addresses, OperatorKey, SignedDescriptor};
pub use digest::ShortDigest;
pub use driver::{JoinOptions, Linger};
pub use error::Error;
pub use files::{Document, load_network, save_network};
pub use founding::{Founding, found_network};
pub use handover_size::remove_surplus_signatures;
pub use key_directory::{KeyDirectory, PendingHandover, RestoreMark, RosterKeys};
/// For the fuzz target.
#[doc(hidden)]
pub use message::Message;
pub use message::Step;
pub use progress::{Fault, Progress};
pub use usability::estimate_desk_limit;
