//! `qcf register` against real servers, and against mail systems that misbehave.

mod challenge;
mod delivery;
mod email;
mod proxy;

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::harness::{TestCluster, wait_until};
use qcf_io::files::PathKind;

const REPORTER: &str = "ada.reed@news.example";

/// Returns the files in `directory` and in all directories below it.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths
        .flat_map(|path| if path.try_is_dir().unwrap() { list_files(&path) } else { vec![path] })
        .collect()
}

/// Waits until the sink has delivered `count` mails to `address`, and returns their files.
fn wait_for_mails(cluster: &TestCluster, address: &str, count: usize) -> Vec<PathBuf> {
    let directory = cluster.get_layout().get_maildir_root().join(address).join("new");
    wait_until("the mails are delivered", || list_files(&directory).len() >= count);
    list_files(&directory)
}

/// P7: asserts that no file of a server or relay holds the local part of [`REPORTER`].
fn assert_address_is_not_stored(cluster: &TestCluster) {
    let processes = cluster.list_servers().into_iter().chain(cluster.list_relays());
    let files: Vec<_> = processes.flat_map(|process| list_files(process.get_directory())).collect();
    assert!(!files.is_empty());
    for file in files {
        let content = fs::read(&file).unwrap_or_default();
        assert!(
            !content.windows(8).any(|window| window == &REPORTER.as_bytes()[..8]),
            "{}",
            file.display()
        );
    }
}
