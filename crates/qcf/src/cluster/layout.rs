//! The paths inside a cluster directory.

use std::{
    io,
    path::{Path, PathBuf},
};

use super::process::Process;

pub(super) const OPERATOR_KEY_FILE: &str = "operator.key";
pub(super) const NETWORK_FILE: &str = "network.toml";
pub(super) const FOUNDING_FILE: &str = "founding.toml";
pub(super) const MAILDIR_ROOT: &str = "mail";
pub(super) const DATA_DIRECTORY: &str = "data";
pub(super) const KEY_DIRECTORY: &str = "keys";

/// A cluster directory, which need not exist.
#[derive(Clone, Debug)]
pub struct Layout {
    root: PathBuf,
}

impl Layout {
    pub fn new(directory: &Path) -> io::Result<Self> {
        Ok(Self { root: std::path::absolute(directory)? })
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    /// The clients' network file. It exists once the network has been founded.
    pub fn get_network_file(&self) -> PathBuf {
        self.root.join(NETWORK_FILE)
    }

    pub fn get_founding_file(&self) -> PathBuf {
        self.root.join(FOUNDING_FILE)
    }

    pub fn get_maildir_root(&self) -> PathBuf {
        self.root.join(MAILDIR_ROOT)
    }

    pub fn get_server(&self, index: usize) -> Process {
        Process::new(format!("server {index}"), self.root.join(format!("server-{index}")))
    }

    /// The server that will replace server `index`. Its directory exists only during a change.
    pub fn get_replacement(&self, index: usize) -> Process {
        let directory = self.root.join(format!("server-{index}/replacement"));
        Process::new(format!("the replacement of server {index}"), directory)
    }

    pub fn get_operator_key_file(&self, index: usize) -> PathBuf {
        self.get_server(index).get_directory().join(OPERATOR_KEY_FILE)
    }

    pub fn get_relay(&self, index: usize) -> Process {
        Process::new(format!("relay {index}"), self.root.join(format!("relay-{index}")))
    }

    /// Only a cluster of release 0.2 or 0.3 has such a process.
    fn get_mix(&self, index: usize) -> Process {
        Process::new(format!("mix {index}"), self.root.join(format!("mix-{index}")))
    }

    pub fn get_mail_sink(&self) -> Process {
        Process::new("the mail sink".into(), self.root.join("mailsink"))
    }

    /// Returns whether the directory holds a cluster whose founding has finished on every server.
    pub fn is_founded(&self) -> std::io::Result<bool> {
        let (mut server_count, mut have_network) = (0, true);
        while self.get_server(server_count).get_directory().try_exists()? {
            have_network &=
                self.get_server(server_count).get_directory().join(NETWORK_FILE).try_exists()?;
            server_count += 1;
        }
        Ok(self.has_manifest()?
            && server_count > 0
            && (have_network || self.get_network_file().try_exists()?))
    }

    pub fn has_manifest(&self) -> std::io::Result<bool> {
        self.get_manifest_file().try_exists()
    }

    pub(super) fn get_manifest_file(&self) -> PathBuf {
        self.root.join("cluster.toml")
    }

    /// Returns every process that has a directory, except stopped replacements. It does not read the
    /// manifest, so that a cluster with a damaged one can still be stopped.
    pub fn list_processes(&self) -> Vec<Process> {
        let entries = std::fs::read_dir(&self.root).into_iter().flatten().flatten();
        let find_process = |name: &str| match name.split_once('-') {
            Some(("server", index)) => {
                let index = index.parse().ok()?;
                let replacement = Some(self.get_replacement(index))
                    .filter(|process| process.is_running().unwrap_or(true));
                Some([Some(self.get_server(index)), replacement])
            }
            Some(("relay", index)) => Some([Some(self.get_relay(index.parse().ok()?)), None]),
            Some(("mix", index)) => Some([Some(self.get_mix(index.parse().ok()?)), None]),
            _ => (name == "mailsink").then(|| [Some(self.get_mail_sink()), None]),
        };
        let processes = entries.filter_map(|entry| find_process(entry.file_name().to_str()?));
        processes.flatten().flatten().collect()
    }
}
