mod journal;
mod locks;

use std::{path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockKind, Entry, ProfileSecret, Schema, Storage, StorageResult, Transaction, decode_change,
};

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Row(pub u32, pub String);

impl Entry for Row {
    const TABLE: &'static str = "row";
    type Key = u32;

    fn get_key(&self) -> u32 {
        self.0
    }
}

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

    fn apply_change(&self, transaction: &Transaction, change: &[u8]) -> StorageResult<()> {
        transaction.put(&decode_change::<Row>(change)?)
    }

    fn flush_cache(&self, _: &Transaction) -> StorageResult<()> {
        Ok(())
    }
}

pub fn open_storage(directory: impl AsRef<Path>) -> Storage {
    open_with_secret(directory.as_ref(), None).unwrap()
}

pub fn open_with_secret(
    directory: &Path,
    secret: Option<ProfileSecret>,
) -> Result<Storage, crate::ProfileError> {
    Storage::open(directory.into(), secret, Storage::exists(directory), Arc::new(TestSchema))
}

pub fn list_rows(storage: &Storage) -> Vec<Row> {
    storage.read(|transaction| transaction.list()).unwrap()
}

fn put_row(storage: &Storage, key: u32, text: &str) {
    storage.write(|transaction| transaction.put(&Row(key, text.into()))).unwrap();
}
