//! The snapshot file and its copy. No peer can replace it, so damage to one must not lose it.

use std::{collections::BTreeMap, fs, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    checksum::Format,
    damage::DamageList,
    error::{Error, Result, WithPath},
    file::Directory,
    period::PeriodSnapshot,
};

/// After a power loss either may be one snapshot older than the other. Both are then valid, since
/// nothing is deleted before both are durable.
pub(crate) const SNAPSHOT_NAMES: [&str; 2] = ["snapshot", "snapshot-copy"];
/// The version covers the period files too.
const FORMAT: Format = Format { magic: *b"qcfS", version: 1 };

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    pub first_period: u32,
    pub periods: BTreeMap<u32, PeriodSnapshot>,
    pub metadata: Option<Vec<u8>>,
}

impl Snapshot {
    /// Reads the first intact file, and makes the other equal to it. A new store gets an empty
    /// snapshot before any period file, so that a lost snapshot is not mistaken for a new store.
    pub fn load(directory: &Directory, has_periods: bool, damage: &DamageList) -> Result<Self> {
        let contents =
            [directory.read_file(SNAPSHOT_NAMES[0])?, directory.read_file(SNAPSHOT_NAMES[1])?];
        if contents == [None, None] && !has_periods {
            return Self::default().save(directory).map(|()| Self::default());
        }
        let decode = |index: usize| {
            FORMAT.decode_file::<Self>(
                &directory.get_path(SNAPSHOT_NAMES[index]),
                contents[index].as_deref(),
            )
        };
        let (snapshot, source) = match decode(0) {
            Err(error) if error.is_corrupt() => (decode(1).map_err(|_| error)?, 1),
            snapshot => (snapshot?, 0),
        };
        if contents[0] != contents[1] {
            let target = 1 - source;
            let content = contents[source].as_deref().unwrap_or_default();
            match directory.replace_files(&[SNAPSHOT_NAMES[target]], content) {
                // The store must open to delete expired periods. The next snapshot writes both files.
                Err(Error::DiskFull { .. }) => return Ok(snapshot),
                result => result?,
            }
            // Release 0.1 wrote no copy.
            if let Some(error) = decode(target).err().filter(|_| contents[1].is_some()) {
                tracing::error!(%error, "restored the snapshot file from its other copy");
                damage.count_local_repair();
            }
        }
        Ok(snapshot)
    }

    /// Reads the first intact file, and changes nothing.
    pub fn read_unlocked(directory: &Path) -> Result<Self> {
        let [first, second] = SNAPSHOT_NAMES.map(|name| directory.join(name));
        let read = |path: &Path| FORMAT.decode(path, &fs::read(path).with_path(path)?);
        read(&first).or_else(|error| read(&second).map_err(|_| error))
    }

    pub fn save(&self, directory: &Directory) -> Result<()> {
        directory.replace_files(&SNAPSHOT_NAMES, &FORMAT.encode(self))
    }
}
