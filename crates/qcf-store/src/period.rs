//! All mailbox logs of one period, in one file.

use std::{
    ops::Range,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use qcf_protocol::{
    Digest, Record,
    merkle::{compute_root, hash_leaf, hash_node},
};

use crate::{
    checksum::{compute_checksum, verify_frame, write_frame},
    error::{Error, Result},
    file::DataFile,
    index::{Index, IndexSnapshot},
    layout::{EXTENT_RECORD_COUNT, RECORD_FRAME_SIZE, Span, get_owner_offset},
};

/// A period file with its index. Reads take positions that the caller has checked against
/// [`Self::get_length`], which never decreases.
pub(crate) struct Period {
    number: u32,
    file: DataFile,
    /// Never locked during I/O.
    index: RwLock<Index>,
    append_lock: Mutex<()>,
    /// Set after a write and before the index shows it.
    is_dirty: AtomicBool,
}

/// What a snapshot keeps of a [`Period`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PeriodSnapshot {
    file_size: u64,
    index: IndexSnapshot,
}

impl Period {
    pub fn create(path: PathBuf, number: u32) -> Result<Self> {
        Ok(Self::new(number, DataFile::create(path)?, Index::default()))
    }

    /// Opens the file as it was at `snapshot`.
    pub fn open(path: PathBuf, number: u32, snapshot: &PeriodSnapshot) -> Result<Self> {
        let file = DataFile::open(path)?;
        let (size, expected_size) = (file.get_size()?, snapshot.file_size);
        if size < expected_size {
            let reason = format!("the file has {size} bytes, and {expected_size} were synced");
            return Err(Error::corrupt(file.get_path(), reason));
        }
        let index = Index::load(&file, &snapshot.index)?;
        file.set_size(expected_size)?;
        Ok(Self::new(number, file, index))
    }

    fn new(number: u32, file: DataFile, index: Index) -> Self {
        Self { number, file, index: index.into(), append_lock: ().into(), is_dirty: false.into() }
    }

    pub fn get_length(&self, mailbox: u32) -> u64 {
        self.index.read().get_length(mailbox)
    }

    pub fn append(&self, mailbox: u32, position: u64, records: &[Record]) -> Result<()> {
        let _guard = self.append_lock.lock();
        let length = self.get_length(mailbox);
        if position > length {
            return Err(Error::Gap { position, length });
        }
        let end = position + records.len() as u64;
        let seed = self.compute_seed(mailbox);
        for positions in Span::split_at_extents(length..end) {
            let mut frames = Vec::with_capacity(Span::Records(positions.clone()).get_size());
            for next in positions.clone() {
                let record = &records[(next - position) as usize];
                write_frame(&mut frames, get_record_seed(seed, next), &record.0);
            }
            self.allocate_extent(mailbox, positions.start)?;
            self.write_span(mailbox, &Span::Records(positions.clone()), &frames)?;
            if positions.end.is_multiple_of(EXTENT_RECORD_COUNT) {
                self.write_nodes(mailbox, positions.end)?;
            }
            self.index.write().set_length(mailbox, positions.end);
        }
        Ok(())
    }

    pub fn read_records(&self, mailbox: u32, positions: Range<u64>) -> Result<Vec<Record>> {
        let mut records = Vec::with_capacity((positions.end - positions.start) as usize);
        let spans: Vec<_> = Span::split_at_extents(positions).map(Span::Records).collect();
        self.read_spans(mailbox, &spans, |_, content| {
            records.push(Record(content.try_into().expect("a record frame holds one record")));
        })?;
        Ok(records)
    }

    /// Returns the root of each of `subtrees`, with one batch of reads.
    pub fn read_roots(&self, mailbox: u32, subtrees: Vec<Range<u64>>) -> Result<Vec<Digest>> {
        let spans_by_subtree: Vec<_> = subtrees.into_iter().map(Span::list_subtree).collect();
        let mut roots = self.read_span_roots(mailbox, &spans_by_subtree.concat())?.into_iter();
        let fold_roots = |spans: &Vec<Span>| {
            let roots = roots.by_ref().take(spans.len()).collect::<Vec<_>>().into_iter().rev();
            roots.reduce(|right, left| hash_node(&left, &right)).expect("a subtree has a span")
        };
        Ok(spans_by_subtree.iter().map(fold_roots).collect())
    }

    /// Makes every finished append durable, and returns the state that is then safe to publish.
    pub fn sync(&self) -> Result<PeriodSnapshot> {
        let index = self.index.read().create_snapshot();
        let file_size = self.file.get_size()?;
        if self.is_dirty.swap(false, Ordering::SeqCst) {
            self.file.sync().inspect_err(|_| self.is_dirty.store(true, Ordering::SeqCst))?;
        }
        Ok(PeriodSnapshot { file_size, index })
    }

    /// Gives `mailbox` an extent for `position`, unless it has one.
    fn allocate_extent(&self, mailbox: u32, position: u64) -> Result<()> {
        let index = self.index.read();
        if position / EXTENT_RECORD_COUNT < index.get_extents(mailbox).len() as u64 {
            return Ok(());
        }
        let offset = get_owner_offset(index.get_extent_count());
        drop(index);
        self.write(offset, &mailbox.to_le_bytes())?;
        self.index.write().push_extent(mailbox);
        Ok(())
    }

    /// Writes the root of every complete subtree that ends at `end`, the end of a full extent.
    fn write_nodes(&self, mailbox: u32, end: u64) -> Result<()> {
        let mut start = end - EXTENT_RECORD_COUNT;
        let mut root = self.read_span_roots(mailbox, &[Span::Records(start..end)])?[0];
        loop {
            let mut frame = Vec::new();
            write_frame(&mut frame, get_node_seed(self.compute_seed(mailbox), start, end), &root.0);
            self.write_span(mailbox, &Span::Node(start..end), &frame)?;
            let size = end - start;
            if start.is_multiple_of(2 * size) {
                return Ok(());
            }
            let sibling = self.read_span_roots(mailbox, &[Span::Node(start - size..start)])?[0];
            root = hash_node(&sibling, &root);
            start -= size;
        }
    }

    fn write_span(&self, mailbox: u32, span: &Span, frames: &[u8]) -> Result<()> {
        let offset = span.get_offset(self.index.read().get_extents(mailbox));
        self.write(offset, frames)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let result = self.file.write(offset, bytes);
        self.is_dirty.store(true, Ordering::SeqCst);
        result
    }

    fn read_span_roots(&self, mailbox: u32, spans: &[Span]) -> Result<Vec<Digest>> {
        let mut digests = vec![Vec::new(); spans.len()];
        self.read_spans(mailbox, spans, |index, content| {
            digests[index].push(match spans[index] {
                Span::Records(_) => hash_leaf(content),
                Span::Node(_) => Digest(content.try_into().expect("a node frame holds one digest")),
            });
        })?;
        Ok(digests.iter().map(|digests| compute_root(digests)).collect())
    }

    /// Reads `spans` in one batch, and passes each verified frame's span index and content to
    /// `visit`.
    fn read_spans(
        &self,
        mailbox: u32,
        spans: &[Span],
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<()> {
        let mut buffers: Vec<_> = spans.iter().map(|span| vec![0; span.get_size()]).collect();
        let index = self.index.read();
        let extents = index.get_extents(mailbox);
        let offsets = spans.iter().map(|span| span.get_offset(extents));
        let reads = offsets.zip(buffers.iter_mut().map(Vec::as_mut_slice)).collect();
        drop(index);
        self.file.read_batch(reads)?;

        let seed = self.compute_seed(mailbox);
        for (index, (span, buffer)) in spans.iter().zip(&buffers).enumerate() {
            let verify = |seed, frame| {
                let reason = || format!("checksum mismatch in {span:?} of a mailbox");
                verify_frame(seed, frame)
                    .ok_or_else(|| Error::corrupt(self.file.get_path(), reason()))
            };
            match span {
                Span::Records(positions) => {
                    for (position, frame) in positions.clone().zip(buffer.chunks(RECORD_FRAME_SIZE))
                    {
                        visit(index, verify(get_record_seed(seed, position), frame)?);
                    }
                }
                Span::Node(subtree) => {
                    visit(index, verify(get_node_seed(seed, subtree.start, subtree.end), buffer)?);
                }
            }
        }
        Ok(())
    }

    fn compute_seed(&self, mailbox: u32) -> u32 {
        compute_checksum(0, [self.number, mailbox].map(u32::to_le_bytes).as_flattened())
    }
}

fn get_record_seed(mailbox_seed: u32, position: u64) -> u32 {
    mailbox_seed ^ position as u32
}

fn get_node_seed(mailbox_seed: u32, start: u64, end: u64) -> u32 {
    mailbox_seed ^ (start + end) as u32
}
