//! What the engine needs to know about the rows that it stores.

use std::any::Any;

use crate::{BlockKind, StorageResult, Transaction};

/// Is dropped after its transaction has been committed or rolled back.
pub type TransactionGuard = Box<dyn Any>;

/// The stored format above the engine, and the work that accompanies each transaction.
pub trait Schema: Send + Sync {
    fn get_format_version(&self) -> u32;

    /// Returns the packed table that holds `table` in an encrypted profile, if any.
    fn select_packed_table(&self, table: &str) -> Option<BlockKind>;

    /// Returns the size to which a row of `size` bytes is padded.
    fn get_padded_size(&self, table: &str, size: usize) -> usize;

    /// Writes the rows that every new profile has.
    fn create_rows(&self, transaction: &Transaction) -> StorageResult<()>;

    /// Upgrades the rows from `version`, which may be the current one.
    fn upgrade_rows(&self, transaction: &Transaction, version: u32) -> StorageResult<()>;

    /// Runs before the body of each transaction.
    fn begin_transaction(&self, transaction: &Transaction) -> StorageResult<TransactionGuard>;

    /// Writes the changes that are only in [`Transaction::get_cache`], before a commit.
    fn flush_cache(&self, transaction: &Transaction) -> StorageResult<()>;
}
