//! The storage engine of a profile: typed, authenticated rows in one SQLite file.
//!
//! Only the file's owner can read it. Every change is one transaction, so a kill at any moment loses
//! nothing, and several processes may use a profile at once. The engine knows no type that it
//! stores: its user declares [entries](Entry) and a [`Schema`].

mod blocks;
mod byte_lock;
mod cipher;
mod connection;
mod creation;
mod database;
mod database_file;
mod deferred;
mod directory_lock;
mod disk_error;
mod error;
mod file_origin;
mod finished_commit;
mod journal;
mod layout;
mod lock_wait;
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
mod unlocked_read;
mod vfs;
mod wipe;

pub use self::{
    blocks::{BLOCK_SIZE, Blob, BlockKind},
    cipher::{ProfileSecret, hash_passphrase},
    database::StorageResult,
    database_file::{DatabaseFile, FILE_NAME},
    deferred::decode_change,
    directory_lock::DirectoryLock,
    error::{ProfileError, ProfileErrorKind},
    file_origin::FileOrigin,
    lock_wait::LockCancellation,
    passphrase::{PassphraseCharacterError, check_new_passphrase},
    reencryption::SecretChange,
    schema::Schema,
    storage::Storage,
    transaction::{Entry, Transaction, describe_damage, encode},
};
