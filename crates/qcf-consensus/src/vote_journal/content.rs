//! The blobs of the journal, and the order in which its two pairs of copies are written. It does no I/O, so a
//! simulation runs it too.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_formatting::hex;
use commonware_runtime::Error;

use super::{count_votes, pages::extract_urgent_entries};

/// The engine's page of a view is mostly zeros, so only the chunks with other bytes are stored.
const CHUNK_SIZE: usize = 64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct JournalCopy {
    /// It grows with each write of a pair.
    sequence: u64,
    /// The engine has a partition for each epoch, and a blob for each view.
    partitions: BTreeMap<String, BTreeMap<Vec<u8>, SparseBytes>>,
}

#[derive(Default)]
pub struct JournalContent {
    /// Its sequence is that of the newer pair.
    current: JournalCopy,
    /// The pair that is older or damaged. Overwriting the other could lose a vote.
    older_index: usize,
    pending_write_count: usize,
    has_pending_vote: bool,
    vote_sequence: u64,
    /// By partition and name.
    handles: BTreeMap<(String, Vec<u8>), Weak<BlobHandle>>,
}

/// Its blob cannot be opened again until it is dropped.
pub struct BlobHandle {
    partition: String,
    name: Vec<u8>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct SparseBytes {
    size: u64,
    chunks: BTreeMap<u32, [u8; CHUNK_SIZE]>,
}

impl JournalCopy {
    pub(super) fn get_sequence(&self) -> u64 {
        self.sequence
    }

    pub(super) fn insert_blob(&mut self, partition: &str, name: &[u8], bytes: &[u8]) {
        let blobs = self.partitions.entry(partition.to_owned()).or_default();
        blobs.insert(name.to_vec(), SparseBytes::from_bytes(bytes));
    }
}

impl JournalContent {
    /// Takes the newer of `copies`, which has one for each readable pair. Both are then due, since the engine sends the votes
    /// that it replays, and a crash may have left one of those in one copy only.
    pub fn from_copies(mut copies: [Option<JournalCopy>; 2]) -> Self {
        let [first, second] = copies.each_ref().map(|copy| copy.as_ref().map(|it| it.sequence));
        let older_index = usize::from(second < first);
        let current = copies[1 - older_index].take().unwrap_or_default();
        let mut blobs = current.partitions.values().flat_map(BTreeMap::values);
        let has_pending_vote = blobs.any(|blob| count_votes(&blob.to_bytes()) > 0);
        Self { current, older_index, pending_write_count: 2, has_pending_vote, ..Self::default() }
    }

    /// Takes each blob of `source` that the journal lacks, or holds with fewer votes.
    pub(super) fn import_blobs(&mut self, source: JournalCopy) {
        let count_blob_votes = |blob: &SparseBytes| count_votes(&blob.to_bytes());
        for (partition, source_blobs) in source.partitions {
            let blobs = self.current.partitions.entry(partition).or_default();
            for (name, blob) in source_blobs {
                let vote_count = count_blob_votes(&blob);
                if blobs.get(&name).map(count_blob_votes) < Some(vote_count) {
                    self.has_pending_vote |= vote_count > 0;
                    blobs.insert(name, blob);
                }
            }
        }
    }

    /// Returns the index of the pair to write and sync next, and its content. Only
    /// [`Self::finish_write`] may follow.
    pub fn get_pending_write(&self) -> Option<(usize, JournalCopy)> {
        let copy = || JournalCopy { sequence: self.current.sequence + 1, ..self.current.clone() };
        (self.pending_write_count > 0).then(|| (self.older_index, copy()))
    }

    pub fn finish_write(&mut self) {
        self.current.sequence += 1;
        self.older_index = 1 - self.older_index;
        self.pending_write_count -= 1;
        if std::mem::take(&mut self.has_pending_vote) {
            self.vote_sequence = self.current.sequence;
        }
    }

    /// Returns the sequence from which on a copy has every vote, or 0 if there is no vote.
    pub(super) fn get_vote_sequence(&self) -> u64 {
        self.vote_sequence
    }

    /// Creates the blob if needed, and returns its size. The pending writes must follow, since a stopped
    /// engine may have left a vote that its successor replays and sends.
    pub fn open_blob(
        &mut self,
        partition: &str,
        name: &[u8],
    ) -> Result<(Arc<BlobHandle>, u64), Error> {
        let (partition, name) = (partition.to_owned(), name.to_vec());
        let open_handle = self.handles.entry((partition.clone(), name.clone())).or_default();
        if open_handle.strong_count() > 0 {
            return Err(Error::BlobAlreadyOpen(partition, hex(&name)));
        }
        let blobs = self.current.partitions.entry(partition.clone()).or_default();
        let size = blobs.entry(name.clone()).or_default().size;
        let handle = Arc::new(BlobHandle { partition, name });
        *open_handle = Arc::downgrade(&handle);
        Ok((handle, size))
    }

    /// Removes the whole partition if `name` is `None`. That needs no write of its own: the journal
    /// before a removal is as valid.
    pub fn remove_blobs(&mut self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let partitions = &mut self.current.partitions;
        let blobs = partitions.get_mut(partition).ok_or_else(|| to_missing_error(partition))?;
        match name {
            Some(name) => {
                blobs
                    .remove(name)
                    .ok_or_else(|| Error::BlobMissing(partition.into(), hex(name)))?;
            }
            None => _ = partitions.remove(partition),
        }
        self.handles.retain(|key, _| key.0 != partition || name.is_some_and(|name| key.1 != name));
        Ok(())
    }

    pub fn list_names(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let blobs = self.current.partitions.get(partition);
        Ok(blobs.ok_or_else(|| to_missing_error(partition))?.keys().cloned().collect())
    }

    pub fn read_blob(
        &mut self,
        handle: &BlobHandle,
        offset: u64,
        size: usize,
    ) -> Result<Vec<u8>, Error> {
        let bytes = self.get_blob(handle)?.to_bytes();
        let part = bytes.get(offset as usize..).and_then(|rest| rest.get(..size));
        Ok(part.ok_or_else(|| io::Error::from(io::ErrorKind::UnexpectedEof))?.to_vec())
    }

    pub fn write_blob(
        &mut self,
        handle: &BlobHandle,
        offset: u64,
        part: &[u8],
    ) -> Result<(), Error> {
        let range = offset as usize..offset as usize + part.len();
        self.change_blob(handle, |bytes| {
            bytes.resize(bytes.len().max(range.end), 0);
            bytes[range].copy_from_slice(part);
        })
    }

    pub fn resize_blob(&mut self, handle: &BlobHandle, size: u64) -> Result<(), Error> {
        self.change_blob(handle, |bytes| bytes.resize(size as usize, 0))
    }

    fn change_blob(
        &mut self,
        handle: &BlobHandle,
        change: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), Error> {
        let blob = self.get_blob(handle)?;
        let mut bytes = blob.to_bytes();
        let (vote_count, urgent_entries) = (count_votes(&bytes), extract_urgent_entries(&bytes));
        change(&mut bytes);
        *blob = SparseBytes::from_bytes(&bytes);
        self.has_pending_vote |= count_votes(&bytes) > vote_count;
        if urgent_entries.is_none() || extract_urgent_entries(&bytes) != urgent_entries {
            self.pending_write_count = self.pending_write_count.max(1);
        }
        Ok(())
    }

    fn get_blob(
        &mut self,
        BlobHandle { partition, name }: &BlobHandle,
    ) -> Result<&mut SparseBytes, Error> {
        let blob = self.current.partitions.get_mut(partition).and_then(|blobs| blobs.get_mut(name));
        blob.ok_or_else(|| Error::BlobMissing(partition.clone(), hex(name)))
    }
}

impl SparseBytes {
    fn from_bytes(bytes: &[u8]) -> Self {
        let pad_chunk = |(index, part): (u32, &[u8])| {
            let mut chunk = [0; CHUNK_SIZE];
            chunk[..part.len()].copy_from_slice(part);
            (chunk != [0; CHUNK_SIZE]).then_some((index, chunk))
        };
        let chunks = (0..).zip(bytes.chunks(CHUNK_SIZE)).filter_map(pad_chunk).collect();
        Self { size: bytes.len() as u64, chunks }
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut chunks = vec![[0; CHUNK_SIZE]; (self.size as usize).div_ceil(CHUNK_SIZE)];
        self.chunks.iter().for_each(|(&index, chunk)| chunks[index as usize] = *chunk);
        let mut bytes = chunks.into_flattened();
        bytes.truncate(self.size as usize);
        bytes
    }
}

fn to_missing_error(partition: &str) -> Error {
    Error::PartitionMissing(partition.into())
}
