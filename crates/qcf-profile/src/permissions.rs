//! Keeps other users out of a profile's files.

use std::{fs, io, path::Path};

use crate::{FILE_NAME, ProfileErrorKind, StorageResult, creation::TEMPORARY_FILE_PREFIX};

/// Keeps other users out of `directory`, or fails if they may need it: it holds anything but its
/// owner's profile, or is sticky like `/tmp`.
pub(crate) fn restrict_directory(directory: &Path) -> StorageResult<()> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        const STICKY_BIT: u32 = 0o1000;
        let metadata = fs::metadata(directory)?;
        if metadata.mode() & 0o077 == 0 {
            return Ok(());
        }
        let mut is_shared = metadata.mode() & STICKY_BIT != 0;
        let mut entries = fs::read_dir(directory)?;
        while !is_shared && let Some(entry) = entries.next().transpose()? {
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_profile_file = name.trim_end_matches("-journal") == FILE_NAME
                || name.starts_with(TEMPORARY_FILE_PREFIX);
            is_shared =
                !is_profile_file || entry.metadata().is_ok_and(|it| it.uid() != metadata.uid());
        }
        // A concurrent command may have restricted the directory before it added its files.
        let mode = fs::metadata(directory)?.mode() & 0o7777;
        if is_shared && mode & 0o077 != 0 {
            return Err(ProfileErrorKind::SharedDirectory { mode });
        }
    }
    Ok(restrict_to_owner(directory)?)
}

pub(crate) fn restrict_to_owner(path: &Path) -> io::Result<()> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let mode = fs::metadata(path)?.permissions().mode();
        if mode & 0o077 != 0 {
            match fs::set_permissions(path, fs::Permissions::from_mode(mode & 0o700)) {
                // Nothing can be added to the file either, so reading it exposes no more.
                Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {}
                result => result.map_err(|error| {
                    let (path, mode) = (path.display(), mode & 0o777);
                    add_context(error, format_args!("other users can access {path}, and its mode {mode:04o} cannot be changed"))
                })?,
            }
        }
    }
    Ok(())
}

pub(crate) fn add_context(error: io::Error, context: std::fmt::Arguments) -> io::Error {
    io::Error::new(error.kind(), format!("{context}: {error}"))
}
