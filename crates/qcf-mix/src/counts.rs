//! The signed counts of the slots that a mix took part in, which show who flooded. A release that
//! is far above its batch plus cover is the exit's doing, and a large batch is the entry's or its
//! paying clients'.

use std::{collections::BTreeSet, path::Path};

use anyhow::Context;
use parking_lot::Mutex;
use qcf_protocol::envelope::SignedCount;
use qcf_store::Result;

use crate::{
    files::{SlotFiles, open_existing_file, parse_name},
    table::{Row, Table},
};

const DIRECTORY_NAME: &str = "counts";
const DAY: &str = "day-";
const DAY_MS: u64 = 86_400_000;
const RETAINED_DAY_COUNT: u64 = 30;

impl Row for SignedCount {
    const SIZE: usize = 8 + 1 + 4 + 64;
    type Header = ();
}

/// One file for each day of agreed time.
pub(crate) struct CountLog {
    files: SlotFiles,
    state: Mutex<State>,
}

struct State {
    days: BTreeSet<u64>,
    current: Option<(u64, Table<SignedCount>)>,
}

impl CountLog {
    pub fn open(data_directory: &Path) -> Result<Self> {
        let (files, days) = SlotFiles::open(&data_directory.join(DIRECTORY_NAME), &[DAY])?;
        Ok(Self { files, state: Mutex::new(State { days, current: None }) })
    }

    /// Appends without a sync, and removes the days that are no longer retained.
    pub fn append(&self, now_ms: u64, count: &SignedCount) -> Result<()> {
        let (today, state) = (now_ms / DAY_MS, &mut *self.state.lock());
        let table = match state.current.take().filter(|(day, _)| *day == today) {
            Some((_, table)) => table,
            None => self.files.open_or_create_table(DAY, today)?,
        };
        table.write_row(table.count_rows()?, count)?;
        state.current = Some((today, table));
        state.days.insert(today);
        let mut expired = state.days.extract_if(.., |day| day + RETAINED_DAY_COUNT < today);
        expired.try_for_each(|day| self.files.remove(DAY, day))
    }
}

/// Returns the counts in a mix's `data_directory`, by slot and with the entry's first. They are not
/// verified. The mix may be running.
pub fn read_counts(data_directory: &Path) -> anyhow::Result<Vec<SignedCount>> {
    let mut counts = Vec::<SignedCount>::new();
    let directory = data_directory.join(DIRECTORY_NAME);
    for entry in
        directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))?
    {
        let entry = entry?;
        if entry.file_name().to_str().and_then(|name| parse_name(name, &[DAY])).is_none() {
            continue;
        }
        // A running mix removes the oldest day.
        let Some(file) = open_existing_file(entry.path())? else { continue };
        Table::open(file)?.scan_rows(|_, count| {
            counts.push(count);
            Ok(())
        })?;
    }
    counts.sort_by_key(|count| (count.slot, count.role as u8));
    counts.dedup();
    Ok(counts)
}
