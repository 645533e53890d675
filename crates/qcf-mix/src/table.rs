//! A file of rows of one size, each with its own checksum.

use std::{marker::PhantomData, ops::Range, path::PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::codec::encode;
use qcf_store::{
    Result,
    checksum::{CHECKSUM_SIZE, verify_frame, write_frame},
    file::DataFile,
};

use crate::files::{FORMAT, correct_bit, decode_frame, read_bytes};

/// The rows of one read when a whole table is scanned.
const SCAN_ROW_COUNT: usize = 1024;
/// One page, so that an unreadable block keeps no other from being written.
const REWRITE_CHUNK_SIZE: usize = 4096;

pub(crate) trait Row: BorshSerialize + BorshDeserialize {
    /// The encoded size.
    const SIZE: usize;
    /// It follows the format's version, and has a fixed size. The default replaces a damaged one.
    type Header: BorshSerialize + BorshDeserialize + Default;
}

pub(crate) struct Table<R: Row> {
    file: DataFile,
    /// As it was when the table was opened.
    header: R::Header,
    header_size: u64,
    row_type: PhantomData<fn() -> R>,
}

impl<R: Row> Table<R> {
    const FRAME_SIZE: usize = R::SIZE + CHECKSUM_SIZE;

    pub fn create(path: PathBuf) -> Result<Self> {
        let table = Self::new(DataFile::create(path)?);
        table.write_header(&table.header).map(|()| table)
    }

    pub fn open(file: DataFile) -> Result<Self> {
        let table = Self::new(file);
        let mut frame = vec![0; table.header_size as usize];
        read_bytes(&table.file, 0, &mut frame)?;
        let header = decode_frame(table.file.get_path(), &frame)?;
        Ok(Self { header: header.unwrap_or_default(), ..table })
    }

    pub fn get_header(&self) -> &R::Header {
        &self.header
    }

    pub fn write_header(&self, header: &R::Header) -> Result<()> {
        self.file.write(0, &FORMAT.encode(header))
    }

    /// A partly written last row does not count.
    pub fn count_rows(&self) -> Result<usize> {
        Ok(self.file.get_size()?.saturating_sub(self.header_size) as usize / Self::FRAME_SIZE)
    }

    /// A row that is damaged beyond one bit or was never written is `None`.
    pub fn read_rows(&self, indexes: Range<usize>) -> Result<Vec<Option<R>>> {
        let mut frames = vec![0; indexes.len() * Self::FRAME_SIZE];
        read_bytes(&self.file, self.get_offset(indexes.start), &mut frames)?;
        let decode_row = |(index, frame): (usize, &[u8])| {
            let seed = index as u32;
            let decode = |frame: &[u8]| borsh::from_slice(verify_frame(seed, frame)?).ok();
            decode(frame).or_else(|| decode(&correct_bit(self.file.get_path(), seed, frame)?))
        };
        Ok(indexes.zip(frames.chunks(Self::FRAME_SIZE)).map(decode_row).collect())
    }

    /// Calls `visit` with the index and the value of each intact row, in order.
    pub fn scan_rows(&self, mut visit: impl FnMut(usize, R) -> Result<()>) -> Result<()> {
        let row_count = self.count_rows()?;
        for start in (0..row_count).step_by(SCAN_ROW_COUNT) {
            let rows = self.read_rows(start..row_count.min(start + SCAN_ROW_COUNT))?;
            for (index, row) in (start..).zip(rows) {
                match row {
                    Some(row) => visit(index, row)?,
                    None => self.report_damaged_row(index),
                }
            }
        }
        Ok(())
    }

    pub fn report_damaged_row(&self, index: usize) {
        let path = self.file.get_path().display();
        tracing::warn!(%path, index, "skipping a row that is damaged or was never synced");
    }

    pub fn write_row(&self, index: usize, row: &R) -> Result<()> {
        let mut frame = Vec::with_capacity(Self::FRAME_SIZE);
        write_frame(&mut frame, index as u32, &encode(row));
        assert_eq!(frame.len(), Self::FRAME_SIZE, "Row::SIZE differs from the encoded size");
        self.file.write(self.get_offset(index), &frame)
    }

    /// Writes the readable content again. After a failed sync the page cache may hold rows that it
    /// counts as clean, and that no later sync would write.
    pub fn rewrite(&self) -> Result<()> {
        let (size, mut buffer) = (self.file.get_size()?, [0; REWRITE_CHUNK_SIZE]);
        for offset in (0..size).step_by(REWRITE_CHUNK_SIZE) {
            let chunk = &mut buffer[..REWRITE_CHUNK_SIZE.min((size - offset) as usize)];
            if self.file.read_exact(offset, chunk).is_ok() {
                self.file.write(offset, chunk)?;
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync()
    }

    fn new(file: DataFile) -> Self {
        let header = R::Header::default();
        let header_size = FORMAT.encode(&header).len() as u64;
        Self { file, header, header_size, row_type: PhantomData }
    }

    fn get_offset(&self, index: usize) -> u64 {
        self.header_size + (index * Self::FRAME_SIZE) as u64
    }
}
