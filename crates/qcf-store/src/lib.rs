//! What a server keeps in its data directory: mailbox logs in a [`Store`], and the blocks that are
//! newer than the store's last snapshot in a [`BlockLog`].
//!
//! Every call is synchronous, and the crate starts no thread. `docs/storage.md` gives the formats.

mod block_log;
mod checksum;
mod error;
#[cfg(feature = "fault-injection")]
pub mod fault_injection;
mod file;
mod index;
mod layout;
mod os;
mod period;
mod store;

pub use block_log::BlockLog;
pub use error::{Error, Result};
pub use store::Store;
