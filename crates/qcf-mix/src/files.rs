//! The files of one role. Each belongs to one slot, and is named `<kind><slot number>`, or
//! `<kind>late-<slot number>` for its late batch.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::slot::LATE_BATCH_FLAG;
use qcf_store::{
    Result,
    checksum::{Format, correct_frame, verify_frame},
    file::{DataFile, Directory},
};
use zeroize::Zeroizing;

use crate::table::{Row, Table};

pub(crate) const FORMAT: Format = Format { magic: *b"qcfM", version: 1 };
/// The answers of a slot, at the entry and at the exit.
pub(crate) const ANSWERS: &str = "answers-";
/// Answers that are being written. Opening the directory removes them.
const PARTIAL_ANSWERS: &str = ".answers-";
const LATE: &str = "late-";

const ERASURE_CHUNK_SIZE: u64 = 1 << 20;

pub(crate) struct SlotFiles(Directory);

impl SlotFiles {
    /// Returns the numbers of the slots that have a file of one of `kinds` too.
    pub fn open(path: &Path, kinds: &[&str]) -> Result<(Self, BTreeSet<u64>)> {
        let files = Self(Directory::open(path, &[ANSWERS])?);
        let names = files.0.list_names()?;
        for name in &names {
            let target_name = name.strip_prefix('.').and_then(|name| name.strip_suffix(".new"));
            if target_name.and_then(|name| parse_name(name, kinds)).is_some() {
                files.erase_file(name)?;
            }
        }
        Ok((files, names.iter().filter_map(|name| parse_name(name, kinds)).collect()))
    }

    pub fn has_file(&self, kind: &str, slot: u64) -> Result<bool> {
        Ok(self.open_file(kind, slot)?.is_some())
    }

    /// Returns `None` if the file is missing, or damaged beyond one bit, which it logs.
    pub fn read<T: BorshDeserialize>(&self, kind: &str, slot: u64) -> Result<Option<T>> {
        let Some(file) = self.open_file(kind, slot)? else { return Ok(None) };
        let mut content = Zeroizing::new(vec![0; file.get_size()? as usize]);
        read_bytes(&file, 0, &mut content)?;
        decode_frame(file.get_path(), &content)
    }

    /// Writes the file atomically and durably. What a failed write leaves is erased.
    pub fn write(&self, kind: &str, slot: u64, value: &impl BorshSerialize) -> Result<()> {
        let name = format_name(kind, slot);
        let temporary_name = format!(".{name}.new");
        let file = DataFile::create(self.0.get_path(&temporary_name))?;
        (file.write(0, &Zeroizing::new(FORMAT.encode(value))).and_then(|()| file.sync()))
            .and_then(|()| self.0.rename_file(&temporary_name, &name))
            .inspect_err(|_| _ = self.erase_file(&temporary_name))?;
        self.0.sync()
    }

    pub fn open_table<R: Row>(&self, kind: &str, slot: u64) -> Result<Option<Table<R>>> {
        self.open_file(kind, slot)?.map(Table::open).transpose()
    }

    /// Returns the table, which is durable with all its rows. A missing one is created.
    pub fn open_or_create_table<R: Row>(&self, kind: &str, slot: u64) -> Result<Table<R>> {
        let table = match self.open_table(kind, slot)? {
            Some(table) => table,
            None => Table::create(self.0.get_path(&format_name(kind, slot)))?,
        };
        table.rewrite()?;
        table.sync()?;
        self.0.sync().map(|()| table)
    }

    /// Returns an empty table that [`Self::commit_answers`] makes the slot's answers.
    pub fn start_answers<R: Row>(&self, slot: u64) -> Result<Table<R>> {
        self.discard_answers(slot)?;
        Table::create(self.0.get_path(&format_name(PARTIAL_ANSWERS, slot)))
    }

    pub fn commit_answers<R: Row>(
        &self,
        slot: u64,
        table: &Table<R>,
        header: &R::Header,
    ) -> Result<()> {
        table.write_header(header)?;
        table.sync()?;
        self.0.rename_file(&format_name(PARTIAL_ANSWERS, slot), &format_name(ANSWERS, slot))?;
        self.0.sync()
    }

    /// Removes what [`Self::start_answers`] created, unless it was committed.
    pub fn discard_answers(&self, slot: u64) -> Result<()> {
        self.remove(PARTIAL_ANSWERS, slot)
    }

    /// Removes a file that holds no secret, if it exists.
    pub fn remove(&self, kind: &str, slot: u64) -> Result<()> {
        match self.has_file(kind, slot)? {
            true => self.0.remove_file(&format_name(kind, slot)),
            false => Ok(()),
        }
    }

    /// Overwrites the existing files of `kinds` with zeros, and removes them durably.
    pub fn erase(&self, kinds: &[&str], slot: u64) -> Result<()> {
        let mut has_removed = false;
        for kind in kinds {
            if !self.has_file(kind, slot)? {
                continue;
            }
            self.erase_file(&format_name(kind, slot))?;
            has_removed = true;
        }
        if has_removed { self.0.sync() } else { Ok(()) }
    }

    pub fn get_available_size(&self) -> Result<u64> {
        self.0.get_available_size()
    }

    fn erase_file(&self, name: &str) -> Result<()> {
        let file = DataFile::open(self.0.get_path(name))?;
        let size = file.get_size()?;
        let zeros = vec![0; size.min(ERASURE_CHUNK_SIZE) as usize];
        for offset in (0..size).step_by(ERASURE_CHUNK_SIZE as usize) {
            file.write(offset, &zeros[..(size - offset).min(ERASURE_CHUNK_SIZE) as usize])?;
        }
        file.sync()?;
        self.0.remove_file(name)
    }

    fn open_file(&self, kind: &str, slot: u64) -> Result<Option<DataFile>> {
        open_existing_file(self.0.get_path(&format_name(kind, slot)))
    }
}

/// Returns `None` if the file is missing.
pub(crate) fn open_existing_file(path: PathBuf) -> Result<Option<DataFile>> {
    match DataFile::open(path) {
        Err(error) if error.is_corrupt() => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the number in `name` if that is a file of one of `kinds`.
pub(crate) fn parse_name(name: &str, kinds: &[&str]) -> Option<u64> {
    kinds.iter().find_map(|kind| parse_number(name.strip_prefix(kind)?))
}

fn format_name(kind: &str, slot: u64) -> String {
    let prefix = if slot & LATE_BATCH_FLAG == 0 { "" } else { LATE };
    format!("{kind}{prefix}{}", slot & !LATE_BATCH_FLAG)
}

fn parse_number(text: &str) -> Option<u64> {
    let (digits, flag) =
        text.strip_prefix(LATE).map_or((text, 0), |digits| (digits, LATE_BATCH_FLAG));
    Some(digits.parse::<u64>().ok()? | flag)
}

/// Fills `buffer` from `offset`. A block reads as zeros, and so as damage, only if it fails twice on
/// a volume that still syncs. A volume that is offline is an error.
pub(crate) fn read_bytes(file: &DataFile, offset: u64, buffer: &mut [u8]) -> Result<()> {
    file.read_exact(offset, buffer)
        .or_else(|_| file.sync().and_then(|()| file.read(offset, buffer)))
}

/// Decodes a `frame` of [`FORMAT`], and corrects one flipped bit. It logs more damage and returns
/// `None` for it. No other party has a copy, so a mix carries on without the damaged data.
pub(crate) fn decode_frame<T: BorshDeserialize>(path: &Path, frame: &[u8]) -> Result<Option<T>> {
    match FORMAT.decode(path, correct_bit(path, 0, frame).as_deref().map_or(frame, Vec::as_slice)) {
        Err(error) if error.is_corrupt() => {
            tracing::error!("{error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns the corrected `frame` if it has one flipped bit.
pub(crate) fn correct_bit(path: &Path, seed: u32, frame: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    if verify_frame(seed, frame).is_some() {
        return None;
    }
    let corrected = Zeroizing::new(correct_frame(seed, frame)?);
    tracing::warn!(path = %path.display(), "corrected a flipped bit; check the disk");
    Some(corrected)
}
