//! Finds damage before a reader does, by reading the period files in an endless cycle.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Store,
    checksum::Format,
    damage::ExtentId,
    error::Result,
    layout::{EXTENT_SIZE, GROUP_EXTENT_COUNT},
};

pub(crate) const SCRUB_NAME: &str = "scrub";
const FORMAT: Format = Format { magic: *b"qcfC", version: 1 };
/// 685 kB in one read.
const STEP_EXTENT_COUNT: u32 = 64;
/// A restart repeats at most this many steps, which are 44 MB.
const SAVE_INTERVAL_STEP_COUNT: u32 = 64;
/// The scrub pauses while this many extents wait for a repair, so that the list drops none.
const MAX_PENDING_COUNT: u64 = 4096;

const _: () = assert!(GROUP_EXTENT_COUNT.is_multiple_of(STEP_EXTENT_COUNT));

/// The position of the scrub in a [`Store`], which it keeps in the file `scrub`. The caller sets
/// the pace.
pub struct Scrubber {
    store: Arc<Store>,
    cursor: Cursor,
    unsaved_step_count: u32,
    scrubbed_size: u64,
}

/// Sizes are in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubProgress {
    /// The passes that have ended in this data directory.
    pub pass_count: u64,
    /// What the current pass has covered.
    pub covered_size: u64,
    /// The size of all extents.
    pub total_size: u64,
    /// What was read since [`Scrubber::load`].
    pub scrubbed_size: u64,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Cursor {
    pass_count: u64,
    period: u32,
    /// In steps from the start of the period file.
    step: u32,
}

impl Scrubber {
    /// The most bytes that [`Self::scrub_next`] reads, apart from one owner table.
    pub const STEP_SIZE: u64 = STEP_EXTENT_COUNT as u64 * EXTENT_SIZE;

    /// Resumes at the saved position, and lists the extents that were damaged then. Starts a new
    /// pass if the file is missing or damaged.
    pub fn load(store: Arc<Store>) -> Result<Self> {
        let (cursor, damaged_extents): (Cursor, Vec<ExtentId>) =
            match store.directory.read_value(SCRUB_NAME, &FORMAT) {
                Err(error) if error.is_corrupt() => Default::default(),
                saved => saved?,
            };
        for extent in damaged_extents {
            if extent.get_start() < store.get_length(extent.log.period, extent.log.mailbox) {
                store.damage.insert(extent);
            }
        }
        Ok(Self { store, cursor, unsaved_step_count: 0, scrubbed_size: 0 })
    }

    /// Verifies the next extents, and adds the damaged ones to [`Store::list_damaged_extents`].
    /// While a period file is missing, it restores the next 32 MiB of that instead. Returns whether
    /// a pass has ended.
    pub fn scrub_next(&mut self) -> Result<bool> {
        if self.store.restore_detached_file()?
            || self.store.get_damage_counts().pending >= MAX_PENDING_COUNT
        {
            return Ok(false);
        }
        let next = self.store.list_periods().into_iter().find_map(|(number, period)| {
            let step = if number == self.cursor.period { self.cursor.step } else { 0 };
            let start = step.saturating_mul(STEP_EXTENT_COUNT);
            let end = period.get_extent_count().min(start.saturating_add(STEP_EXTENT_COUNT));
            (number >= self.cursor.period && start < end).then_some((
                number,
                period,
                step,
                start..end,
            ))
        });
        let Some((number, period, step, extents)) = next else {
            self.cursor = Cursor { pass_count: self.cursor.pass_count + 1, period: 0, step: 0 };
            return self.save().map(|()| true);
        };
        self.scrubbed_size += extents.len() as u64 * EXTENT_SIZE;
        period.scrub_extents(extents)?;
        (self.cursor.period, self.cursor.step) = (number, step + 1);
        self.unsaved_step_count += 1;
        if self.unsaved_step_count == SAVE_INTERVAL_STEP_COUNT {
            self.save()?;
        }
        Ok(false)
    }

    pub fn get_progress(&self) -> ScrubProgress {
        let Cursor { pass_count, period: current_period, step } = self.cursor;
        let (mut covered_size, mut total_size) = (0, 0);
        for (number, period) in self.store.list_periods() {
            let size = u64::from(period.get_extent_count()) * EXTENT_SIZE;
            total_size += size;
            covered_size += match number.cmp(&current_period) {
                std::cmp::Ordering::Less => size,
                std::cmp::Ordering::Equal => size.min(u64::from(step) * Self::STEP_SIZE),
                std::cmp::Ordering::Greater => 0,
            };
        }
        ScrubProgress { pass_count, covered_size, total_size, scrubbed_size: self.scrubbed_size }
    }

    /// The damaged extents are saved too, since the cursor has passed them.
    fn save(&mut self) -> Result<()> {
        self.unsaved_step_count = 0;
        let content = FORMAT.encode(&(self.cursor, self.store.list_damaged_extents()));
        self.store.directory.replace_files(&[SCRUB_NAME], &content)
    }
}
