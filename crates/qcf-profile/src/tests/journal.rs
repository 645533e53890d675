use std::{
    fs,
    os::unix::fs::{FileExt, symlink},
    path::Path,
};

use super::{Row, list_rows, locks::lock_profile, open_storage, open_with_secret, put_row};
use crate::{
    DatabaseFile, FILE_NAME, ProfileErrorKind, ProfileSecret, Storage, cipher::Cipher,
    journal::remove_foreign_journal,
};

const JOURNAL_NAME: &str = "profile.db-journal";

/// The contents of a profile's files around a commit that was killed.
struct KilledCommit {
    /// From one commit before the killed one started.
    backup: Vec<u8>,
    torn_database: Vec<u8>,
    /// As if the kill had directly preceded the deletion of the journal.
    written_database: Vec<u8>,
    journal: Vec<u8>,
    /// That of `written_database`.
    complete_journal: Vec<u8>,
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
        fs::hard_link(directory.path().join(JOURNAL_NAME), directory.path().join("link"))?;
        Ok((read_file(FILE_NAME), read_file(JOURNAL_NAME)))
    });
    let (torn_database, journal) = files.unwrap();
    KilledCommit {
        backup,
        torn_database,
        written_database: read_file(FILE_NAME),
        journal,
        complete_journal: read_file("link"),
    }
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
fn unlocked_read_sees_no_commit_that_will_be_rolled_back() {
    let KilledCommit { backup, torn_database, written_database, journal, complete_journal } =
        kill_commit();
    for (database, journal) in [(written_database, complete_journal), (torn_database, journal)] {
        let directory = create_directory(Some(&backup), &[]);
        let (reader, lock) = (open_storage(&directory), lock_profile(directory.path()));
        let file = DatabaseFile::open(directory.path()).unwrap();
        fs::write(directory.path().join(JOURNAL_NAME), &journal).unwrap();
        file.get_descriptor().write_all_at(&database, 0).unwrap();
        for reader in [&reader, &open_storage(&directory)] {
            assert!(list_rows(reader) == [Row(0, "x".repeat(50_000))]);
            reader.check_integrity().unwrap();
        }
        drop(lock);
        assert!(list_rows(&reader) == [Row(0, "x".repeat(50_000))] && !has_journal(&directory));
    }
}

#[test]
fn read_beside_a_suspended_writer_sees_neither_its_rows_nor_its_key() {
    let (directory, secret) = (tempfile::tempdir().unwrap(), Some(ProfileSecret::Key(&[1; 32])));
    let storage = open_with_secret(directory.path(), secret).unwrap();
    put_row(&storage, 0, "finished");
    let result = storage.write(|transaction| {
        // Each flush writes one segment of the journal, and then its pages.
        let check_readers = || {
            transaction.inner.cache_flush().unwrap();
            for reader in [&storage, &open_with_secret(directory.path(), secret).unwrap()] {
                assert_eq!(list_rows(reader), [Row(0, "finished".into())]);
            }
        };
        transaction.put(&Row(0, "unfinished".into()))?;
        transaction.write_packed_tables()?;
        transaction.write_manifest()?;
        check_readers();
        transaction.reencrypt(&Cipher::generate(None)?)?;
        check_readers();
        Err::<(), _>(ProfileErrorKind::Locked)
    });
    assert!(result.is_err() && list_rows(&storage) == [Row(0, "finished".into())]);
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
