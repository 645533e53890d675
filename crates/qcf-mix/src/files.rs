//! The files of one role. Each belongs to one slot, and is named `<kind><slot number>`.

use std::{collections::BTreeSet, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::envelope::MixRejection;
use qcf_store::{
    Result,
    checksum::Format,
    file::{DataFile, Directory},
};
use zeroize::Zeroizing;

use crate::{
    error::require,
    table::{Row, Table},
};

pub(crate) const FORMAT: Format = Format { magic: *b"qcfM", version: 1 };
/// The answers of a slot, at the entry and at the exit.
pub(crate) const ANSWERS: &str = "answers-";
/// Answers that are being written. Opening the directory removes them.
const PARTIAL_ANSWERS: &str = ".answers-";

/// A mix with less free space starts no slot.
const MIN_AVAILABLE_SIZE: u64 = 64 << 20;
/// What an accepted envelope still needs at either mix: its answer, and its row of a batch.
const RESERVED_SIZE_PER_ENVELOPE: u64 = 2560;
const ERASURE_CHUNK_SIZE: u64 = 1 << 20;

pub(crate) struct SlotFiles(Directory);

impl SlotFiles {
    /// Returns the numbers of the slots that have a file of one of `kinds` too.
    pub fn open(path: &Path, kinds: &[&str]) -> Result<(Self, BTreeSet<u64>)> {
        let directory = Directory::open(path, kinds)?;
        let parse_name = |name: String| {
            kinds.iter().find_map(|kind| name.strip_prefix(kind)?.parse::<u64>().ok())
        };
        let numbers = directory.list_names()?.into_iter().filter_map(parse_name).collect();
        Ok((Self(directory), numbers))
    }

    pub fn has_file(&self, kind: &str, slot: u64) -> Result<bool> {
        Ok(self.open_file(kind, slot)?.is_some())
    }

    /// Returns `None` if the file is missing, or damaged, which it logs.
    pub fn read<T: BorshDeserialize>(&self, kind: &str, slot: u64) -> Result<Option<T>> {
        let name = format!("{kind}{slot}");
        let Some(content) = self.0.read_file(&name)?.map(Zeroizing::new) else { return Ok(None) };
        report_damage(FORMAT.decode(&self.0.get_path(&name), &content))
    }

    /// Writes the file atomically and durably.
    pub fn write(&self, kind: &str, slot: u64, value: &impl BorshSerialize) -> Result<()> {
        self.0.replace_files(&[&format!("{kind}{slot}")], &Zeroizing::new(FORMAT.encode(value)))
    }

    pub fn open_table<R: Row>(&self, kind: &str, slot: u64) -> Result<Option<Table<R>>> {
        self.open_file(kind, slot)?.map(Table::open).transpose()
    }

    /// Returns the table, which is durable with all its rows. A missing one is created.
    pub fn open_or_create_table<R: Row>(&self, kind: &str, slot: u64) -> Result<Table<R>> {
        let table = match self.open_table(kind, slot)? {
            Some(table) => table,
            None => Table::create(self.0.get_path(&format!("{kind}{slot}")))?,
        };
        table.sync()?;
        self.0.sync().map(|()| table)
    }

    /// Returns an empty table that [`Self::commit_answers`] makes the slot's answers.
    pub fn start_answers<R: Row>(&self, slot: u64) -> Result<Table<R>> {
        self.discard_answers(slot)?;
        Table::create(self.0.get_path(&format!("{PARTIAL_ANSWERS}{slot}")))
    }

    pub fn commit_answers<R: Row>(
        &self,
        slot: u64,
        table: &Table<R>,
        header: &R::Header,
    ) -> Result<()> {
        table.write_header(header)?;
        table.sync()?;
        self.0.rename_file(&format!("{PARTIAL_ANSWERS}{slot}"), &format!("{ANSWERS}{slot}"))?;
        self.0.sync()
    }

    /// Removes what [`Self::start_answers`] created, unless it was committed.
    pub fn discard_answers(&self, slot: u64) -> Result<()> {
        self.remove(PARTIAL_ANSWERS, slot)
    }

    /// Removes a file that holds no secret, if it exists.
    pub fn remove(&self, kind: &str, slot: u64) -> Result<()> {
        match self.has_file(kind, slot)? {
            true => self.0.remove_file(&format!("{kind}{slot}")),
            false => Ok(()),
        }
    }

    /// Overwrites the existing files of `kinds` with zeros, and removes them durably.
    pub fn erase(&self, kinds: &[&str], slot: u64) -> Result<()> {
        let mut has_removed = false;
        for kind in kinds {
            let Some(file) = self.open_file(kind, slot)? else { continue };
            let size = file.get_size()?;
            let zeros = vec![0; size.min(ERASURE_CHUNK_SIZE) as usize];
            for offset in (0..size).step_by(ERASURE_CHUNK_SIZE as usize) {
                file.write(offset, &zeros[..(size - offset).min(ERASURE_CHUNK_SIZE) as usize])?;
            }
            file.sync()?;
            self.remove(kind, slot)?;
            has_removed = true;
        }
        if has_removed { self.0.sync() } else { Ok(()) }
    }

    pub fn get_available_size(&self) -> Result<u64> {
        self.0.get_available_size()
    }

    /// Fails unless the disk has room to finish `envelope_count` accepted envelopes.
    pub fn require_space(&self, envelope_count: usize) -> crate::Result<()> {
        let needed_size = MIN_AVAILABLE_SIZE + RESERVED_SIZE_PER_ENVELOPE * envelope_count as u64;
        require(self.get_available_size()? >= needed_size, MixRejection::DiskFull)
    }

    fn open_file(&self, kind: &str, slot: u64) -> Result<Option<DataFile>> {
        match DataFile::open(self.0.get_path(&format!("{kind}{slot}"))) {
            Err(error) if error.is_corrupt() => Ok(None),
            result => result.map(Some),
        }
    }
}

/// Logs damage and returns `None` for it. No other party has a copy, so a mix carries on, and the
/// sends of the damaged data stay unknown.
pub(crate) fn report_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_corrupt() => {
            tracing::error!("{error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}
