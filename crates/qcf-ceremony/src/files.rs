//! Durable, versioned files: private binary ones for keys, and TOML ones that operators exchange.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
};

use qcf_crypto::ed25519;
use qcf_io::files::PathKind;
use qcf_io::files::{
    self, DurableFile, read_document, read_network_file, sync_parent, verify_network_file,
    write_atomically,
};
use qcf_protocol::Network;
use rustix::{
    fs::{Access, StatVfsMountFlags, access, statvfs},
    io::Errno,
};
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{Error, attempt::is_key_file};

/// A TOML file that operators exchange. It holds no secret.
pub trait Document: Serialize + DeserializeOwned {
    /// The value of the file's `format` field.
    const FORMAT: &'static str;
    /// The earlier formats that this release reads.
    const EARLIER_FORMATS: &'static [&'static str] = &[];

    /// Returns the format that this document's content has.
    fn get_format(&self) -> &'static str {
        Self::FORMAT
    }

    /// Checks everything that needs no other input.
    fn validate(&self) -> Result<(), Error>;

    fn load(path: &Path) -> Result<Self, Error> {
        let invalid =
            |reason: String| Error::InvalidFile { path: path.into(), reason, source: None };
        let mut table: toml::Table =
            toml::from_str(&read_document(path)?).map_err(|error| invalid(error.to_string()))?;
        let format = table.remove("format");
        let require_format = |expected: &str| {
            if format.as_ref().and_then(toml::Value::as_str) == Some(expected) {
                return Ok(());
            }
            let found = format.as_ref().map_or("no format field".into(), ToString::to_string);
            Err(invalid(format!("expected format \"{expected}\", found {found}")))
        };
        if Self::EARLIER_FORMATS.iter().all(|earlier| require_format(earlier).is_err()) {
            require_format(Self::FORMAT)?;
        }
        let document = Self::deserialize(table).map_err(|error| invalid(error.to_string()))?;
        require_format(document.get_format())?;
        document.validate().map_err(|error| invalid(error.to_string()))?;
        Ok(document)
    }

    fn save(&self, path: &Path) -> Result<(), Error> {
        let body = toml::to_string(self).map_err(|error| Error::Invalid(error.to_string()))?;
        let text = format!("format = \"{}\"\n{body}", self.get_format());
        write_atomically(path, text.as_bytes(), 0o644).map_err(Error::wrap_io(path))
    }
}

pub fn load_network(path: &Path) -> Result<Network, Error> {
    Ok(verify_network_file(path, read_network_file(path)?, Vec::new())?)
}

/// Writes the network file durably and atomically.
pub fn save_network(path: &Path, network: &Network) -> Result<(), Error> {
    write_atomically(path, network.to_toml().as_bytes(), 0o644).map_err(Error::wrap_io(path))
}

/// Generates a key unless `path` exists.
pub(crate) fn create_signing_key(path: &Path) -> Result<(), Error> {
    if path.try_exists().map_err(Error::wrap_io(path))? {
        return Ok(());
    }
    Ok(DurableFile::new(path)
        .write(&*ed25519::SigningKey::generate(&mut rand::rng()).to_bytes())?)
}

pub(crate) fn load_signing_key(path: &Path) -> Result<ed25519::SigningKey, Error> {
    let missing =
        || Error::wrap_io(path)(io::Error::new(io::ErrorKind::NotFound, "no such key file"));
    let seed = DurableFile::new(path).read()?.ok_or_else(missing)?;
    Ok(ed25519::SigningKey::from_bytes(&Zeroizing::new(seed)))
}

/// Creates `path` and its missing ancestors, accessible to the owner only.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), Error> {
    (DirBuilder::new().recursive(true).mode(0o700).create(path))
        .and_then(|()| sync_parent(path))
        .map_err(Error::wrap_io(path))
}

/// Overwrites with zeros and removes the file or directory tree at `path`, if it exists.
pub(crate) fn erase_path(path: &Path) -> Result<(), Error> {
    files::erase_path(path).map_err(Error::wrap_io(path))
}

/// Fails if [`erase_path`] would fail at or below `path` for the user `user_id`. Modes do not count,
/// since the erasure changes them.
pub(crate) fn check_erasable(path: &Path, user_id: u32) -> Result<(), Error> {
    // A volume's own directory belongs to root, and no erasure covers it.
    if path.ends_with("lost+found") {
        return Ok(());
    }
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.map_err(Error::wrap_io(path))?,
    };
    let mount = statvfs(path).map_err(io::Error::from).map_err(Error::wrap_io(path))?;
    let cause = if user_id != 0 && metadata.uid() != user_id {
        format!("its owner is user {}, and that of the identity key is {user_id}", metadata.uid())
    } else if mount.f_flag.contains(StatVfsMountFlags::RDONLY) {
        "it is on a read-only mount".into()
    } else if access(path, Access::WRITE_OK) == Err(Errno::PERM) {
        "it is immutable".into()
    } else if path.try_is_symlink().map_err(Error::wrap_io(path))?
        && !metadata.is_dir()
        && !is_key_file(path)
    {
        "it is a symbolic link, whose target would remain".into()
    } else if metadata.is_dir() {
        let mut entries = fs::read_dir(path).map_err(Error::wrap_io(path))?;
        return entries.try_for_each(|entry| {
            check_erasable(&entry.map_err(Error::wrap_io(path))?.path(), user_id)
        });
    } else {
        return Ok(());
    };
    Err(Error::Invalid(format!("the server cannot erase {}: {cause}", path.display())))
}

#[cfg(test)]
mod tests {
    use std::{
        fs::Permissions,
        os::unix::fs::{PermissionsExt, symlink},
    };

    use super::*;

    #[test]
    fn read_only_file_is_erasable_only_for_its_owner_and_root() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("roster.key");
        fs::write(&path, b"secret").unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o400)).unwrap();
        let owner_id = fs::metadata(&path).unwrap().uid();
        check_erasable(directory.path(), owner_id).unwrap();
        check_erasable(directory.path(), 0).unwrap();
        let message = check_erasable(&path, owner_id + 1).unwrap_err().to_string();
        assert!(message.contains("roster.key: its owner is user"), "{message}");
    }

    #[test]
    fn linked_directory_is_made_writable_and_only_a_linked_foreign_file_fails_the_check() {
        let root = tempfile::tempdir().unwrap();
        let [directory, link] = ["volume", "rosters"].map(|name| root.path().join(name));
        fs::create_dir_all(directory.join("0-retired")).unwrap();
        symlink(&directory, &link).unwrap();
        check_erasable(&link, 0).unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(0o500)).unwrap();
        erase_path(&link.join("0-retired")).unwrap();
        // Root may write regardless of the mode.
        assert_eq!(fs::metadata(&directory).unwrap().permissions().mode() & 0o777, 0o700);
        fs::write(root.path().join("share"), b"secret").unwrap();
        symlink(root.path().join("share"), link.join("roster.key")).unwrap();
        check_erasable(&link, 0).unwrap();
        fs::rename(link.join("roster.key"), link.join("roster.bak")).unwrap();
        let message = check_erasable(&link, 0).unwrap_err().to_string();
        assert!(message.contains("roster.bak: it is a symbolic link"), "{message}");
    }

    #[test]
    fn recovery_directory_of_a_volume_is_not_checked() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("lost+found")).unwrap();
        symlink("/bin/sh", root.path().join("lost+found/#12")).unwrap();
        check_erasable(root.path(), 0).unwrap();
        fs::rename(root.path().join("lost+found"), root.path().join("0-retired")).unwrap();
        check_erasable(root.path(), 0).unwrap_err();
    }
}
