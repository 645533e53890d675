//! What a server keeps in its data directory: mailbox logs in a [`Store`], and the blocks that are
//! newer than the store's last snapshot in a [`BlockLog`].
//!
//! Every call is synchronous, and the crate starts no thread. `docs/development/storage.md` gives the formats.

mod block_log;
pub mod checksum;
mod damage;
mod deletion_marks;
mod error;
#[cfg(feature = "fault-injection")]
pub mod fault_injection;
pub mod file;
mod index;
mod inspect;
mod layout;
mod os;
mod owner_tables;
mod period;
mod scrubber;
mod snapshot;
mod store;

pub use block_log::BlockLog;
pub use damage::{DamageCounts, ExtentId};
pub use error::{Error, Result};
pub use inspect::{check_period_files, read_snapshot_metadata};
pub use os::is_media_error;
pub use period::MAX_COPY_SIZE;
pub use scrubber::{ScrubProgress, Scrubber};
pub use store::Store;
