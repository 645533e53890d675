//! A user's keys, cursors, inbox and outbox on disk.
//!
//! A profile is one SQLite file that only its owner can read. Every change is one durable transaction,
//! so a kill at any moment loses nothing, and several processes may use a profile at once.

mod cipher;
mod credential;
mod database;
mod error;
mod inbox;
mod network;
mod outbox;
mod subscription;
#[cfg(test)]
mod tests;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use qcf_protocol::Digest;
use rusqlite::TransactionBehavior;

use self::database::Database;
pub use self::{
    credential::Credential,
    error::{ProfileError, ProfileErrorKind},
    inbox::{Message, MessageKind},
    outbox::{OutboxEntry, SendStatus},
    subscription::Mailbox,
};
pub(crate) use self::{
    credential::Identity,
    database::{Entry, StorageResult, Transaction},
    inbox::InboxEntry,
    outbox::OpenRequest,
    subscription::{SpooledPage, Subscription},
};
use crate::{Error, InputError};

/// The shortest abbreviation of an id, in hexadecimal digits.
const MIN_ID_PREFIX_LENGTH: usize = 8;

/// An open profile. Clones share one connection. Every method blocks on the disk.
#[derive(Clone)]
pub struct Profile {
    directory: Arc<PathBuf>,
    database: Arc<Mutex<Database>>,
}

impl Profile {
    /// Opens the profile in `directory`, or creates it, encrypted if there is a `passphrase`.
    ///
    /// A profile that was created without a passphrase ignores `passphrase`.
    pub fn open(
        directory: impl AsRef<Path>,
        passphrase: Option<&str>,
    ) -> Result<Self, ProfileError> {
        let directory = directory.as_ref().to_path_buf();
        match Database::open(&directory, passphrase) {
            Ok(database) => Ok(Self {
                directory: Arc::new(directory),
                database: Arc::new(Mutex::new(database)),
            }),
            Err(kind) => Err(ProfileError { directory, kind }),
        }
    }

    pub fn has_passphrase(&self) -> bool {
        self.database.lock().has_passphrase()
    }

    /// Sets, changes or removes the passphrase, and encrypts everything under a new key.
    pub fn set_passphrase(&self, passphrase: Option<&str>) -> Result<(), ProfileError> {
        self.database.lock().set_passphrase(passphrase).map_err(|kind| self.describe_error(kind))
    }

    /// Returns the id of the message or outbox entry that starts with `prefix`: 8 or more hexadecimal digits.
    pub fn find_id(&self, prefix: &str) -> Result<Digest, Error> {
        let prefix = prefix.trim().to_ascii_lowercase();
        if let Ok(id) = prefix.parse() {
            return Ok(id);
        }
        if !(MIN_ID_PREFIX_LENGTH..64).contains(&prefix.len())
            || !prefix.bytes().all(|byte| byte.is_ascii_hexdigit())
        {
            return Err(InputError::MalformedId.into());
        }
        let inbox = self.read(|transaction| transaction.list::<InboxEntry>())?;
        let message_ids = inbox.iter().map(|entry| entry.message.id);
        let ids = message_ids.chain(self.list_outbox()?.into_iter().map(|entry| entry.get_id()));
        let mut matches = ids.filter(|id| id.to_string().starts_with(&prefix));
        let Some(id) = matches.next() else {
            // Damage may have hidden the entry.
            self.check_integrity()?;
            return Err(InputError::UnknownId.into());
        };
        if matches.any(|other| other != id) { Err(InputError::AmbiguousId.into()) } else { Ok(id) }
    }

    /// Overwrites the message or outbox entry `id` with its keys. A request that was sent gets no more replies.
    pub fn delete(&self, id: &Digest) -> Result<(), Error> {
        let existed = self.write(|transaction| {
            transaction.close_request(id)?;
            transaction.delete::<inbox::NoticeId>(id)?;
            Ok(transaction.delete::<InboxEntry>(id)? | transaction.delete::<OutboxEntry>(id)?)
        })?;
        if existed { Ok(()) } else { Err(InputError::UnknownId.into()) }
    }

    /// Checks the whole file for damage that could hide an entry. [`Self::list_messages`] does so
    /// itself; an app that lists pages calls this once after opening the profile.
    pub fn check_integrity(&self) -> Result<(), ProfileError> {
        self.read(|transaction| transaction.check_structure())
    }

    pub(crate) fn read<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        let result = self.database.lock().run_transaction(TransactionBehavior::Deferred, body);
        result.map_err(|kind| self.describe_error(kind))
    }

    /// Returns once the changes of `body` are on disk. If `body` fails, there are none.
    pub(crate) fn write<T>(
        &self,
        body: impl FnOnce(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        let result = self.database.lock().run_transaction(TransactionBehavior::Immediate, body);
        result.map_err(|kind| self.describe_error(kind))
    }

    /// Runs `task` off the async threads. It runs to its end even if the future is dropped.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let profile = self.clone();
        crate::blocking::run_blocking(move || task(&profile)).await
    }

    fn describe_error(&self, kind: ProfileErrorKind) -> ProfileError {
        ProfileError { directory: self.directory.to_path_buf(), kind }
    }
}
