use std::{fs, os::unix::fs::symlink, path::Path};

use super::{Row, list_rows, open_storage, open_with_secret, put_row};
use crate::{DatabaseFile, FILE_NAME, Storage, journal::remove_foreign_journal};

const JOURNAL_NAME: &str = "profile.db-journal";

/// The contents of a profile's files around a commit that was killed.
struct KilledCommit {
    /// From one commit before the killed one started.
    backup: Vec<u8>,
    torn_database: Vec<u8>,
    /// As if the kill had directly preceded the deletion of the journal.
    written_database: Vec<u8>,
    journal: Vec<u8>,
}

fn kill_commit() -> KilledCommit {
    let directory = tempfile::tempdir().unwrap();
    let read_file = |name| fs::read(directory.path().join(name)).unwrap();
    let storage = open_storage(&directory);
    put_row(&storage, 0, "backup");
    let backup = read_file(FILE_NAME);
    put_row(&storage, 0, &"x".repeat(50_000));
    let files = storage.write(|transaction| {
        (0..10).try_for_each(|key| transaction.put(&Row(key, "y".repeat(60_000))))?;
        transaction.inner.cache_flush()?;
        Ok((read_file(FILE_NAME), read_file(JOURNAL_NAME)))
    });
    let (torn_database, journal) = files.unwrap();
    KilledCommit { backup, torn_database, written_database: read_file(FILE_NAME), journal }
}

fn create_directory(database: Option<&[u8]>, journal: &[u8]) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    database
        .iter()
        .for_each(|content| fs::write(directory.path().join(FILE_NAME), content).unwrap());
    fs::write(directory.path().join(JOURNAL_NAME), journal).unwrap();
    directory
}

fn has_journal(directory: impl AsRef<Path>) -> bool {
    directory.as_ref().join(JOURNAL_NAME).try_exists().unwrap()
}

#[test]
fn journal_of_another_database_is_removed_and_not_rolled_back() {
    let KilledCommit { backup, journal, .. } = kill_commit();
    let databases = [None, Some(backup), Some(kill_commit().backup)];
    for database in databases {
        let directory = create_directory(database.as_deref(), &journal);
        let storage = open_storage(&directory);
        storage.check_integrity().unwrap();
        assert_eq!(list_rows(&storage), Vec::from_iter(database.map(|_| Row(0, "backup".into()))));
        assert!(!has_journal(&directory));
    }
}

#[test]
fn own_journal_is_kept_and_rolled_back() {
    let KilledCommit { mut torn_database, written_database, journal, .. } = kill_commit();
    let directory = create_directory(Some(&written_database), &journal);
    remove_foreign_journal(&DatabaseFile::open(directory.path()).unwrap()).unwrap();
    assert!(has_journal(&directory));
    for damaged_size in [0, 512] {
        torn_database[..damaged_size].fill(0);
        let directory = create_directory(Some(&torn_database), &journal);
        assert!(list_rows(&open_storage(&directory)) == [Row(0, "x".repeat(50_000))]);
    }
}

#[test]
fn wipe_removes_a_journal_without_a_database() {
    let directory = create_directory(None, &kill_commit().journal);
    assert!(Storage::has_files(&directory) && !Storage::exists(&directory));
    Storage::wipe(&directory).unwrap();
    assert!(!has_journal(&directory) && !Storage::has_files(&directory));
}

#[test]
fn profile_that_cannot_be_found_is_not_absent() {
    let root = tempfile::tempdir().unwrap();
    let get_path = |name| root.path().join(name);
    fs::write(get_path("file"), "").unwrap();
    symlink("loop", get_path("loop")).unwrap();
    symlink("unmounted", get_path("link")).unwrap();
    fs::create_dir(get_path("linked")).unwrap();
    symlink("unmounted", get_path("linked/profile.db")).unwrap();
    for name in ["file/profile", "loop", "link", "link/profile", "linked"] {
        assert!(Storage::exists(get_path(name)), "{name}");
        assert!(
            open_with_secret(&get_path(name), None).is_err()
                && Storage::wipe(get_path(name)).is_err(),
            "{name}"
        );
    }
    assert!(!Storage::exists(get_path("missing/profile")));
}

#[test]
fn no_profile_is_created_under_an_unexpanded_tilde() {
    let error = open_with_secret(Path::new("~/profile"), None).err().unwrap();
    assert!(error.to_string().contains("unexpanded ~"), "{error}");
}
