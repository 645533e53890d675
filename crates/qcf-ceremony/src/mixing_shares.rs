//! A server's shares of the mixing keys: one file `mixing/NUMBER` for each key in use.

use std::path::{Path, PathBuf};

use qcf_io::files::{DurableFile, erase_path, list_directory};
use qcf_mixnet::KeyShares;

use crate::{Error, KeyDirectory, files::create_private_directory};

const MIXING_DIRECTORY: &str = "mixing";

impl KeyDirectory {
    pub fn load_mixing_shares(&self, key_number: u64) -> Result<Option<KeyShares>, Error> {
        Ok(self.get_shares_file(key_number).read()?)
    }

    /// Returns once `shares` are synced. Earlier shares with that number are erased.
    pub fn save_mixing_shares(&self, key_number: u64, shares: &KeyShares) -> Result<(), Error> {
        create_private_directory(&self.get_mixing_directory())?;
        let file = self.get_shares_file(key_number);
        file.erase()?;
        Ok(file.write(shares)?)
    }

    /// Overwrites and removes the shares whose number `is_unused`, and what an interrupted write left.
    pub fn erase_mixing_shares(&self, is_unused: impl Fn(u64) -> bool) -> Result<(), Error> {
        let _lock = self.acquire_lock()?;
        let directory = self.get_mixing_directory();
        for path in list_directory(&directory).map_err(Error::wrap_io(&directory))? {
            if parse_key_number(&path).is_none_or(&is_unused) {
                erase_path(&path).map_err(Error::wrap_io(&path))?;
            }
        }
        Ok(())
    }

    pub(crate) fn list_share_files(&self) -> Result<Vec<DurableFile>, Error> {
        let directory = self.get_mixing_directory();
        let paths = list_directory(&directory).map_err(Error::wrap_io(&directory))?;
        Ok(paths
            .into_iter()
            .filter(|it| parse_key_number(it).is_some())
            .map(DurableFile::new)
            .collect())
    }

    fn get_shares_file(&self, key_number: u64) -> DurableFile {
        DurableFile::new(self.get_mixing_directory().join(key_number.to_string()))
    }

    pub(crate) fn get_mixing_directory(&self) -> PathBuf {
        self.path.join(MIXING_DIRECTORY)
    }
}

fn parse_key_number(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.parse().ok()
}
