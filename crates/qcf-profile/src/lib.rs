//! The storage engine of a profile: typed, authenticated rows in one SQLite file.
//!
//! Only the file's owner can read it. Every change is one transaction, so a kill at any moment loses
//! nothing, and several processes may use a profile at once. The engine knows no type that it
//! stores: its user declares [entries](Entry) and a [`Schema`].

mod blocks;
mod cipher;
mod database;
mod directory_lock;
mod disk_error;
mod error;
mod manifest;
mod packed_table;
mod passphrase;
mod permissions;
mod reencryption;
mod repair;
mod schema;
mod storage;
#[cfg(test)]
mod tests;
mod transaction;
mod wipe;

pub use self::{
    blocks::{BLOCK_SIZE, Blob, BlockKind},
    cipher::{ProfileSecret, hash_passphrase},
    database::{FILE_NAME, StorageResult},
    directory_lock::DirectoryLock,
    error::{ProfileError, ProfileErrorKind},
    passphrase::{PassphraseCharacterError, check_new_passphrase},
    reencryption::SecretChange,
    schema::{Schema, TransactionGuard},
    storage::Storage,
    transaction::{Entry, Transaction, describe_damage, encode},
};
