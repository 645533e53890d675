//! What the engine needs to know about the rows that it stores.

use crate::{BlockKind, StorageResult, Transaction};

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

    /// Applies a change of [`Storage::defer_change`](crate::Storage::defer_change), which
    /// [`decode_change`](crate::decode_change) decodes. A second call directly afterwards must change nothing.
    fn apply_change(&self, transaction: &Transaction, change: &[u8]) -> StorageResult<()>;

    /// Writes the changes that are only in [`Transaction::get_cache`], before a commit.
    fn flush_cache(&self, transaction: &Transaction) -> StorageResult<()>;
}
