//! Destroying a profile.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::Path,
};

use super::{Profile, ProfileError, database::FILE_NAME};

impl Profile {
    /// Overwrites and removes the profile's files, and `directory` if it holds no others. It needs
    /// no passphrase, and works on a damaged profile. Clients that have it open fail from then on.
    ///
    /// Flash storage, snapshots and backups may keep copies.
    pub fn wipe(directory: impl AsRef<Path>) -> Result<(), ProfileError> {
        let directory = directory.as_ref().to_path_buf();
        wipe_directory(&directory).map_err(|error| ProfileError { directory, kind: error.into() })
    }
}

fn wipe_directory(directory: &Path) -> io::Result<()> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        paths.extend(entry.file_name().to_str().is_some_and(is_profile_file).then(|| entry.path()));
    }
    // The database comes last, so that an interrupted wipe leaves a profile to wipe again.
    paths.sort_by_key(|path| path.ends_with(FILE_NAME));
    for path in paths {
        let mut file = File::options().write(true).open(&path)?;
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_all()?;
        fs::remove_file(path)?;
    }
    // It may hold other files, or be a mount point.
    let _ = fs::remove_dir(directory);
    Ok(())
}

/// Includes the temporary files that a killed creation or send has left.
fn is_profile_file(name: &str) -> bool {
    let random_part = name.strip_prefix(".profile-").or(name.strip_prefix(".send-"));
    matches!(name.strip_prefix(FILE_NAME), Some("" | "-journal"))
        || random_part.is_some_and(|part| part.len() == 6)
}
