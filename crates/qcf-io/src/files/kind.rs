//! What a path names. Unlike the methods of `Path`, these take only `NotFound` for an absent file.

use std::{io, path::Path};

use super::omit_missing;

pub trait PathKind {
    /// Follows links.
    fn try_is_file(&self) -> io::Result<bool>;

    /// Follows links.
    fn try_is_dir(&self) -> io::Result<bool>;

    fn try_is_symlink(&self) -> io::Result<bool>;
}

impl PathKind for Path {
    fn try_is_file(&self) -> io::Result<bool> {
        Ok(omit_missing(self.metadata())?.is_some_and(|metadata| metadata.is_file()))
    }

    fn try_is_dir(&self) -> io::Result<bool> {
        Ok(omit_missing(self.metadata())?.is_some_and(|metadata| metadata.is_dir()))
    }

    fn try_is_symlink(&self) -> io::Result<bool> {
        Ok(omit_missing(self.symlink_metadata())?.is_some_and(|metadata| metadata.is_symlink()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_path_is_absent() {
        let directory = tempfile::tempdir().unwrap();
        let [file, cycle, missing] =
            ["file", "cycle", "missing"].map(|name| directory.path().join(name));
        std::fs::write(&file, "").unwrap();
        std::os::unix::fs::symlink(&cycle, &cycle).unwrap();
        let list_kinds = |path: &Path| {
            [path.try_is_file(), path.try_is_dir(), path.try_is_symlink()].map(Result::ok)
        };
        assert_eq!(list_kinds(&file), [Some(true), Some(false), Some(false)]);
        assert_eq!(list_kinds(directory.path()), [Some(false), Some(true), Some(false)]);
        assert_eq!(list_kinds(&missing), [Some(false); 3]);
        assert_eq!(list_kinds(&cycle), [None, None, Some(true)]);
    }
}
