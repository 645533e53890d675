//! Checks the files of a store that another process may have open.

use std::{fs, io, path::Path};

use qcf_protocol::archive::is_deleted;

use crate::{
    error::{Error, Result, WithPath},
    snapshot::Snapshot,
    store::{DELETION_PREFIX, format_name},
};

/// Returns the number of period files that the last snapshot in `directory` covers. Fails if one is
/// missing or truncated. It takes no lock and changes nothing.
pub fn check_period_files(directory: &Path) -> Result<usize> {
    // The server may have deleted a period between the reads of the first attempt.
    compare_with_snapshot(directory).or_else(|_| compare_with_snapshot(directory))
}

/// Returns the metadata of the last snapshot in `directory`. It takes no lock and changes nothing.
pub fn read_snapshot_metadata(directory: &Path) -> Result<Option<Vec<u8>>> {
    Ok(Snapshot::read_unlocked(directory)?.metadata)
}

fn compare_with_snapshot(directory: &Path) -> Result<usize> {
    match fs::read_dir(directory).map(|mut entries| entries.next()) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(0),
        Ok(None) => return Ok(0),
        result => result.with_path(directory)?,
    };
    let mut periods = Snapshot::read_unlocked(directory)?.periods;
    for entry in fs::read_dir(directory).with_path(directory)? {
        let name = entry.with_path(directory)?.file_name();
        let suffix = name.to_str().and_then(|name| name.strip_prefix(DELETION_PREFIX));
        if let Some(first_period) = suffix.and_then(|suffix| suffix.parse().ok()) {
            periods.retain(|&number, _| !is_deleted(number, first_period));
        }
    }
    for (&number, period) in &periods {
        let path = directory.join(format_name(number));
        let size = match fs::metadata(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                return Err(Error::corrupt(&path, "the file is missing"));
            }
            metadata => metadata.with_path(&path)?.len(),
        };
        if size < period.file_size {
            let reason = format!("it has {size} of {} bytes", period.file_size);
            return Err(Error::corrupt(&path, reason));
        }
    }
    Ok(periods.len())
}
