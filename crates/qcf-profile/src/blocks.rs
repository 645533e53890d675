//! Rows of one table and one size, so that an encrypted file does not show what each one holds.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use zeroize::ZeroizeOnDrop;

use crate::{
    Entry, StorageResult, Transaction,
    transaction::{decode_entry, describe_damage},
};

pub(crate) const BLOCK_TABLE: &str = "block";
/// With its overhead, a block fills four pages of SQLite.
pub const BLOCK_SIZE: usize = 16_000;
/// Fewer blocks are decrypted in less time than starting the threads takes.
const MIN_PARALLEL_BLOCK_COUNT: usize = 64;

/// Each kind has its own numbering of blocks. The order is part of the stored format.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockKind {
    PackedState,
    PackedSent,
    InboxIndex,
    InboxSegment,
    HeldPages,
}

/// The stored form of a value that spans consecutive blocks: its block count, and its encoding.
pub struct Blob {
    kind: BlockKind,
    bytes: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct Block {
    #[zeroize(skip)]
    key: (BlockKind, u32),
    content: Vec<u8>,
    #[zeroize(skip)]
    padding: Vec<u8>,
}

impl Entry for Block {
    const TABLE: &'static str = BLOCK_TABLE;
    type Key = (BlockKind, u32);

    fn get_key(&self) -> Self::Key {
        self.key
    }
}

impl BlockKind {
    /// Returns the number of blocks that exist even if they are empty. Part of the stored format.
    fn get_min_block_count(self) -> u32 {
        match self {
            Self::PackedState => 4,
            Self::PackedSent => 16,
            Self::InboxIndex | Self::InboxSegment => 1,
            Self::HeldPages => 0,
        }
    }
}

impl Transaction<'_> {
    /// Returns the result of `convert` for the content of each of `indexes`, whose offset in
    /// `indexes` is its first argument. `None` from `convert` means damage.
    pub fn read_blocks<T: Send>(
        &self,
        kind: BlockKind,
        indexes: &[u32],
        convert: impl Fn(usize, &[u8]) -> Option<T> + Sync,
    ) -> StorageResult<Vec<T>> {
        let rows = indexes.iter().map(|index| self.get_sealed::<Block>(&(kind, *index)));
        let (rows, cipher) = (rows.collect::<StorageResult<Vec<_>>>()?, self.cipher);
        let convert_row = |(offset, sealed): (usize, Option<Vec<u8>>)| {
            let block = decode_entry::<Block>(cipher, &sealed.unwrap_or_default())?;
            let content = (block.key == (kind, indexes[offset])).then_some(&block.content);
            content.and_then(|it| convert(offset, it)).ok_or_else(|| describe_damage(BLOCK_TABLE))
        };
        match rows.len() {
            ..MIN_PARALLEL_BLOCK_COUNT => rows.into_iter().enumerate().map(convert_row).collect(),
            // A failure to start the global pool would last for the life of the process.
            _ => (rayon::ThreadPoolBuilder::new().build().map_err(std::io::Error::other)?)
                .install(|| rows.into_par_iter().enumerate().map(convert_row).collect()),
        }
    }

    pub fn read_block(&self, kind: BlockKind, index: u32) -> StorageResult<Vec<u8>> {
        Ok(self.read_blocks(kind, &[index], |_, content| Some(content.to_vec()))?.remove(0))
    }

    /// `content` has [`BLOCK_SIZE`] bytes at most. An empty block is deleted, unless it is among
    /// those that every profile has.
    pub fn write_block(&self, kind: BlockKind, index: u32, content: &[u8]) -> StorageResult<()> {
        if content.is_empty() && index >= kind.get_min_block_count() {
            return self.delete::<Block>(&(kind, index)).map(drop);
        }
        let padding = vec![0; BLOCK_SIZE - content.len()];
        self.put(&Block { key: (kind, index), content: content.to_vec(), padding })
    }

    /// Stores `value` in blocks that the file does not have yet.
    pub fn create_blob(&self, kind: BlockKind, value: &impl BorshSerialize) -> StorageResult<()> {
        (0..kind.get_min_block_count()).try_for_each(|index| self.write_block(kind, index, &[]))?;
        self.write_blob(&mut Blob { kind, bytes: Vec::new() }, value)
    }

    pub fn read_blob<T: BorshDeserialize>(&self, kind: BlockKind) -> StorageResult<(Blob, T)> {
        let mut bytes = self.read_block(kind, 0)?;
        let block_count = u32::deserialize(&mut bytes.as_slice()).unwrap_or_default();
        let indexes = Vec::from_iter(1..block_count);
        bytes.reserve(indexes.len() * BLOCK_SIZE);
        for content in self.read_blocks(kind, &indexes, |_, content| Some(content.to_vec()))? {
            bytes.extend(content);
        }
        let (_, value): (u32, T) =
            borsh::from_slice(&bytes).map_err(|_| describe_damage(BLOCK_TABLE))?;
        Ok((Blob { kind, bytes }, value))
    }

    /// Replaces the value of `blob`, and writes only the blocks that change.
    pub fn write_blob(&self, blob: &mut Blob, value: &impl BorshSerialize) -> StorageResult<()> {
        let mut bytes = borsh::to_vec(&(0_u32, value))?;
        let block_count = bytes.len().div_ceil(BLOCK_SIZE) as u32;
        bytes[..size_of::<u32>()].copy_from_slice(&block_count.to_le_bytes());
        let (mut old_blocks, mut blocks) =
            (blob.bytes.chunks(BLOCK_SIZE), bytes.chunks(BLOCK_SIZE));
        for index in 0..block_count.max(old_blocks.len() as u32) {
            let content = blocks.next();
            if content != old_blocks.next() {
                self.write_block(blob.kind, index, content.unwrap_or_default())?;
            }
        }
        blob.bytes = bytes;
        Ok(())
    }

    pub(crate) fn delete_blob(&self, Blob { kind, bytes }: &Blob) -> StorageResult<()> {
        let block_count = kind.get_min_block_count().max(bytes.len().div_ceil(BLOCK_SIZE) as u32);
        (0..block_count).try_for_each(|index| self.delete::<Block>(&(*kind, index)).map(drop))
    }
}
