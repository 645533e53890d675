use std::{path::Path, sync::Arc};

use crate::{BlockKind, Schema, Storage, StorageResult, Transaction, TransactionGuard};

/// Has the blocks of an empty inbox, and packs every table.
struct TestSchema;

impl Schema for TestSchema {
    fn get_format_version(&self) -> u32 {
        1
    }

    fn select_packed_table(&self, _: &str) -> Option<BlockKind> {
        Some(BlockKind::PackedState)
    }

    fn get_padded_size(&self, _: &str, size: usize) -> usize {
        size
    }

    fn create_rows(&self, transaction: &Transaction) -> StorageResult<()> {
        transaction.create_blob(BlockKind::InboxIndex, &())?;
        transaction.write_block(BlockKind::InboxSegment, 0, &[])
    }

    fn upgrade_rows(&self, _: &Transaction, _: u32) -> StorageResult<()> {
        Ok(())
    }

    fn begin_transaction(&self, _: &Transaction) -> StorageResult<TransactionGuard> {
        Ok(Box::new(()))
    }

    fn flush_cache(&self, _: &Transaction) -> StorageResult<()> {
        Ok(())
    }
}

pub fn open_storage(directory: impl AsRef<Path>) -> Storage {
    let directory = directory.as_ref();
    Storage::open(directory.into(), None, Storage::exists(directory), Arc::new(TestSchema)).unwrap()
}
