//! Checks the files of a store that another process may have open.

use std::{fs, io, path::Path};

use crate::{
    deletion_marks::read_retention,
    error::{Error, Result, WithPath},
    snapshot::Snapshot,
    store::format_name,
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
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let names =
        entries.with_path(directory)?.into_iter().flat_map(|it| it.file_name().into_string());
    let retention = read_retention(names);
    periods.retain(|&number, _| !retention.is_deleted(number));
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
