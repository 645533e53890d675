//! Codes from a Maildir.

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
};

use qcf_io::files::PathKind;
use qcf_protocol::address::Address;

use super::read_codes_from_file;
use crate::code::Code;

/// Returns the Maildir of `recipient` under the mail sink's `root`.
///
/// The name is always one path component of its own: a canonical address has at most 254 bytes,
/// does not start with a dot, and holds no colon, which therefore can stand for a slash.
pub fn get_maildir_path(root: &Path, recipient: &Address) -> PathBuf {
    root.join(recipient.as_str().replace('/', ":"))
}

/// Reads each message of a Maildir once, and changes nothing in it.
pub struct MaildirReader {
    directory: PathBuf,
    seen_names: HashSet<OsString>,
    read_failure: Option<String>,
}

impl MaildirReader {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, seen_names: HashSet::new(), read_failure: None }
    }

    /// Returns the path and the error of a message that the last [`Self::read_new_codes`] could not read.
    pub fn get_read_failure(&self) -> Option<String> {
        self.read_failure.clone()
    }

    /// Returns the codes of the messages that arrived since the last call. A Maildir that does
    /// not exist yet is empty. This call blocks on the file system.
    ///
    /// A message that cannot be read is tried again at the next call. It is an error only while no other
    /// could be read.
    pub fn read_new_codes(&mut self) -> io::Result<BTreeSet<Code>> {
        let (mut codes, mut last_error) = (BTreeSet::new(), None);
        // A mail program may move a message from `new` to `cur` meanwhile, never the other way.
        for subdirectory in ["new", "cur"] {
            let entries = ignore_not_found(fs::read_dir(self.directory.join(subdirectory)))?;
            for entry in entries.into_iter().flatten() {
                let entry = entry?;
                // Reading an entry that cannot be examined reports the cause.
                if self.seen_names.contains(&entry.file_name())
                    || !entry.path().try_is_file().unwrap_or(true)
                {
                    continue;
                }
                match ignore_not_found(read_codes_from_file(&entry.path())) {
                    Ok(Some(found)) => {
                        codes.extend(found);
                        self.seen_names.insert(entry.file_name());
                    }
                    Ok(None) => {}
                    Err(error) => last_error = Some((entry.path(), error)),
                }
            }
        }
        self.read_failure =
            last_error.as_ref().map(|(path, error)| format!("{}: {error}", path.display()));
        last_error.filter(|_| self.seen_names.is_empty()).map_or(Ok(codes), |(_, error)| Err(error))
    }
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
