use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use rusqlite::Connection;

use super::{Row, list_rows, open_storage, open_with_secret, put_row};
use crate::{FILE_NAME, ProfileErrorKind, ProfileSecret, Storage};

/// Holds the lock of a process that is suspended in a commit.
pub fn lock_profile(directory: &Path) -> Connection {
    let connection = Connection::open(directory.join(FILE_NAME)).unwrap();
    connection.execute_batch("BEGIN EXCLUSIVE").unwrap();
    connection
}

fn count_files(directory: &Path) -> usize {
    fs::read_dir(directory).unwrap().count()
}

#[test]
fn locked_profile_opens_and_shows_its_latest_commit() {
    let root = tempfile::tempdir().unwrap();
    // SQLite gets the path within a URI.
    let directory = root.path().join("a b?c=%41#é");
    let (writer, reader) = (open_storage(&directory), open_storage(&directory));
    for text in ["first", "second"] {
        put_row(&writer, 0, text);
        let lock = lock_profile(&directory);
        let late_reader = open_storage(&directory);
        for reader in [&reader, &late_reader] {
            assert_eq!(list_rows(reader), [Row(0, text.into())]);
        }
        drop(lock);
        put_row(&late_reader, 0, "later");
    }
}

#[test]
fn profile_in_memory_is_read_during_a_transaction() {
    let storage = Storage::open_in_memory(std::sync::Arc::new(super::TestSchema)).unwrap();
    put_row(&storage, 0, "committed");
    let rows =
        storage.write(|it| it.put(&Row(0, "uncommitted".into())).map(|()| list_rows(&storage)));
    assert_eq!(rows.unwrap(), [Row(0, "committed".into())]);
}

#[test]
fn reads_beside_commits_see_whole_commits_and_never_an_outdated_one() {
    const ROW_COUNT: u32 = 40;
    for secret in [None, Some(ProfileSecret::Key(&[1; 32]))] {
        let directory = tempfile::tempdir().unwrap();
        let [writer, reader] =
            [(); 2].map(|()| open_with_secret(directory.path(), secret).unwrap());
        let (committed_size, is_done) =
            (std::sync::atomic::AtomicUsize::new(0), AtomicBool::new(false));
        let write_rows = |size| {
            writer
                .write(|it| (0..ROW_COUNT).try_for_each(|key| it.put(&Row(key, "x".repeat(size)))))
                .unwrap();
            committed_size.store(size, Relaxed);
        };
        write_rows(0);
        let check_rows = |storage: &Storage| {
            while !is_done.load(Relaxed) {
                let (min_size, rows) = (committed_size.load(Relaxed), list_rows(storage));
                assert!(rows.len() == ROW_COUNT as usize && rows[0].1.len() >= min_size);
                assert!(rows.iter().all(|row| row.1 == rows[0].1));
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| check_rows(&reader));
            scope.spawn(|| check_rows(&writer));
            let result = scope.spawn(|| (1..=40).for_each(|index| write_rows(100 * index))).join();
            is_done.store(true, Relaxed);
            result.unwrap();
        });
    }
}

#[cfg(target_os = "linux")]
#[test]
fn unlocked_read_keeps_the_lock_of_its_process() {
    const RESERVED_BYTE_OFFSET: i64 = 0x4000_0001;
    let directory = tempfile::tempdir().unwrap();
    let storage = open_storage(&directory);
    let file = fs::File::open(directory.path().join(FILE_NAME)).unwrap();
    let is_locked = storage.write(|_| {
        list_rows(&storage);
        Ok(crate::byte_lock::is_locked(&file, RESERVED_BYTE_OFFSET)?)
    });
    assert!(is_locked.unwrap());
}

#[test]
fn cancelled_handle_waits_for_no_lock() {
    let directory = tempfile::tempdir().unwrap();
    let storage = open_storage(&directory);
    let (handle, cancellation) = storage.with_lock_cancellation();
    let check_cancellation =
        || assert!(matches!(handle.write(|_| Ok(())).unwrap_err().kind, ProfileErrorKind::Locked));
    // A wait for another thread has no timeout.
    let result = storage.write(|_| {
        std::thread::scope(|scope| {
            scope.spawn(check_cancellation);
            drop(cancellation);
        });
        Ok(())
    });
    result.unwrap();
    put_row(&handle, 0, "the lock is free");
}

#[test]
fn deferred_changes_are_sealed_and_precede_the_next_transaction_in_order() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, secret) = (directory.path(), Some(ProfileSecret::Key(&[1; 32])));
    let storage = open_with_secret(directory, secret).unwrap();
    let lock = lock_profile(directory);
    storage.write_or_defer(&Row(1, "secret note".into())).unwrap();
    (0..12).for_each(|index| storage.defer_change(&Row(0, index.to_string())).unwrap());
    drop((storage, lock));
    let contents = Vec::from_iter(
        fs::read_dir(directory).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap()),
    );
    assert!(contents.iter().all(|content| content.windows(6).all(|it| it != b"secret")));
    assert_eq!(std::collections::BTreeSet::from_iter(contents.iter().map(Vec::len)).len(), 2);

    let storage = open_with_secret(directory, secret).unwrap();
    put_row(&storage, 1, "later");
    assert_eq!(list_rows(&storage), [Row(1, "later".into()), Row(0, "11".into())]);
    assert_eq!(count_files(directory), 1);
}

#[test]
fn change_that_is_deferred_beside_a_new_secret_is_kept_or_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (storage, other_process) = (open_storage(&directory), open_storage(&directory));
    let (deferred_count, error) = std::thread::scope(|scope| {
        scope.spawn(|| storage.change_secret(Some(ProfileSecret::Key(&[1; 32]))).unwrap().keep());
        (0..)
            .find_map(|key| {
                std::thread::sleep(std::time::Duration::from_millis(1));
                Some((key, other_process.defer_change(&Row(key, String::new())).err()?))
            })
            .unwrap()
    });
    assert!(matches!(error.kind, ProfileErrorKind::PassphraseChanged), "{error}");
    let keys = Vec::from_iter(list_rows(&storage).into_iter().map(|row| row.0));
    assert!((0..deferred_count).all(|key| keys.contains(&key)), "{keys:?}");
    assert_eq!(count_files(directory.path()), 1);
}

#[test]
fn wipe_removes_deferred_changes_and_admits_no_later_one() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("profile");
    let storage = open_storage(&directory);
    storage.defer_change(&Row(0, "note".into())).unwrap();
    Storage::wipe(&directory).unwrap();
    assert_eq!(count_files(root.path()), 0);
    open_storage(&directory);
    let error = storage.defer_change(&Row(0, "note".into())).unwrap_err();
    assert!(matches!(error.kind, ProfileErrorKind::Removed) && count_files(&directory) == 1);
}

#[test]
fn commits_ask_for_a_full_sync() {
    let directory = tempfile::tempdir().unwrap();
    let read_setting =
        |it: &crate::Transaction| crate::database::read_pragma(it.inner, "fullfsync");
    assert_eq!(open_storage(&directory).write(read_setting).unwrap(), 1);
}
