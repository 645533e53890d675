use std::os::unix::fs::symlink;

use super::*;
use crate::tests::open_storage;

/// Returns the path and the content of the database.
fn create_profile(directory: &Path) -> (PathBuf, Vec<u8>) {
    open_storage(directory);
    let path = directory.join(FILE_NAME);
    let content = fs::read(&path).unwrap();
    (path, content)
}

#[test]
fn file_of_another_program_is_refused_also_through_a_hard_link() {
    let directory = tempfile::tempdir().unwrap();
    let [path, original] = [FILE_NAME, "manuscript"].map(|name| directory.path().join(name));
    let leading_zeros = [vec![0; 10 * PAGE_SIZE], b"disk image".to_vec()].concat();
    for content in [b"short".to_vec(), b"The only copy.\n".repeat(1000), leading_zeros] {
        fs::write(&original, &content).unwrap();
        fs::hard_link(&original, &path).unwrap();
        assert!(Storage::wipe(&directory).is_err());
        fs::remove_file(&original).unwrap();
        assert!(Storage::wipe(&directory).is_err());
        assert_eq!(fs::read(&path).unwrap(), content);
        fs::remove_file(&path).unwrap();
    }
}

#[test]
fn archive_or_linked_disk_image_that_contains_a_profile_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let ((path, profile), original) =
        (create_profile(directory.path()), directory.path().join("backup"));
    let link_file = |is_symbolic| match is_symbolic {
        true => symlink(&original, &path),
        false => fs::hard_link(&original, &path),
    };
    for (header_size, is_symbolic) in [(PAGE_SIZE * 3, true), (PAGE_SIZE * 3, false), (512, true)] {
        let content = [b"x".repeat(header_size), profile.clone()].concat();
        fs::remove_file(&path).unwrap();
        fs::write(&original, &content).unwrap();
        link_file(is_symbolic).unwrap();
        assert!(Storage::wipe(&directory).is_err() && fs::read(&original).unwrap() == content);
    }
    fs::rename(&original, &path).unwrap();
    assert!(Storage::wipe(&directory).is_err());
}

#[test]
fn other_file_with_the_name_of_the_journal_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let (database, _) = create_profile(directory.path());
    let journal = directory.path().join("profile.db-journal");
    fs::write(&journal, "The only copy.").unwrap();
    Storage::wipe(&directory).unwrap();
    assert!(!database.try_exists().unwrap() && fs::read(journal).unwrap() == b"The only copy.");
}

#[test]
fn damaged_or_partly_wiped_profile_is_wiped() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("profile");
    let ranges = [0..1, 70..71, 0..512, 0..PAGE_SIZE, 0..3 * PAGE_SIZE, PAGE_SIZE..usize::MAX];
    let damages = ranges.into_iter().flat_map(|range| [(range.clone(), 0), (range, 0xa5)]);
    for (range, byte) in damages.chain([(0..usize::MAX, 0)]) {
        let (path, mut content) = create_profile(&directory);
        content.iter_mut().take(range.end).skip(range.start).for_each(|it| *it = byte);
        fs::write(path, content).unwrap();
        Storage::wipe(&directory).unwrap();
        assert!(!directory.try_exists().unwrap(), "{range:?}");
    }
}

#[test]
fn client_of_a_wiped_profile_leaves_the_next_one_and_its_journal_alone() {
    let directory = tempfile::tempdir().unwrap();
    let old_profile = open_storage(&directory);
    Storage::wipe(&directory).unwrap();
    let (path, _) = create_profile(directory.path());
    let writer = rusqlite::Connection::open(&path).unwrap();
    writer.execute_batch("PRAGMA synchronous = OFF; BEGIN; CREATE TABLE t (c)").unwrap();
    let journal = directory.path().join("profile.db-journal");
    for result in [
        old_profile.check_integrity(),
        old_profile.write_repeatable(|_| Ok(())),
        old_profile.release_free_pages(),
        old_profile.wipe_files(),
    ] {
        assert!(path.try_exists().unwrap() && journal.try_exists().unwrap());
        assert!(result.unwrap_err().to_string().contains("wiped"));
    }
}

#[test]
fn call_that_waits_for_the_lock_of_a_wiped_profile_keeps_the_journal_of_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let (path, _) = create_profile(directory.path());
    let (old_profile, journal) =
        (open_storage(&directory), directory.path().join("profile.db-journal"));
    let lock_holder = rusqlite::Connection::open(&path).unwrap();
    lock_holder.execute_batch("PRAGMA journal_mode = OFF; BEGIN EXCLUSIVE").unwrap();
    let other_directory = tempfile::tempdir().unwrap();
    let (new_path, _) = create_profile(other_directory.path());
    std::thread::scope(|scope| {
        let call = scope.spawn(|| old_profile.write(|_| Ok(())));
        std::thread::sleep(std::time::Duration::from_millis(500));
        fs::rename(new_path, &path).unwrap();
        fs::write(&journal, [JOURNAL_MAGIC, &[0; 1024]].concat()).unwrap();
        lock_holder.execute_batch("COMMIT").unwrap();
        let result = call.join().unwrap();
        assert!(journal.try_exists().unwrap());
        assert!(result.unwrap_err().to_string().contains("wiped"));
    });
}

#[cfg(target_os = "linux")]
#[test]
fn wipe_waits_for_a_running_commit_and_zeroes_its_pages() {
    let root = tempfile::tempdir().unwrap();
    let (directory, hard_link) = (root.path().join("profile"), root.path().join("link"));
    let (path, _) = create_profile(&directory);
    fs::hard_link(&path, &hard_link).unwrap();
    let writer = rusqlite::Connection::open(&path).unwrap();
    writer.execute_batch("PRAGMA synchronous = OFF; BEGIN; CREATE TABLE t (c)").unwrap();
    std::thread::scope(|scope| {
        let wipe = scope.spawn(|| Storage::wipe(&directory));
        std::thread::sleep(std::time::Duration::from_millis(500));
        let committed = writer.execute_batch("COMMIT");
        wipe.join().unwrap().unwrap();
        assert!(has_only_zeros(&hard_link).unwrap() && !directory.try_exists().unwrap());
        committed.unwrap();
    });
}

#[test]
fn second_of_two_concurrent_wipes_names_the_other() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("profile");
    create_profile(&directory);
    let wipe = || Storage::wipe(&directory);
    let results = std::thread::scope(|scope| {
        [scope.spawn(wipe), scope.spawn(wipe)].map(|thread| thread.join().unwrap())
    });
    assert!(results.iter().any(Result::is_ok) && !directory.try_exists().unwrap());
    for error in results.into_iter().filter_map(Result::err).chain([wipe().unwrap_err()]) {
        assert!(error.to_string().contains("another process has wiped"), "{error}");
    }
}

/// Runs `interrupt` within a transaction of `profile` that has changed a page.
#[cfg(target_os = "linux")]
fn write_around(profile: &Storage, interrupt: impl FnOnce()) -> Result<(), ProfileError> {
    profile.write(|transaction| {
        transaction.inner.execute_batch("CREATE TABLE t (c)")?;
        interrupt();
        Ok(())
    })
}

#[cfg(target_os = "linux")]
#[test]
fn commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data() {
    let directory = tempfile::tempdir().unwrap();
    let profile = open_storage(&directory);
    let file = File::open(directory.path().join(FILE_NAME)).unwrap();
    let result = write_around(&profile, || Storage::wipe(&directory).unwrap());
    let content = Vec::from_iter(BufReader::new(file).bytes().map(Result::unwrap));
    assert!(content.len() > PAGE_SIZE);
    assert!(content.iter().all(|byte| *byte == 0), "the commit has written over the zeros");
    assert!(result.unwrap_err().to_string().contains("wiped"));
}

#[cfg(target_os = "linux")]
#[test]
fn commit_that_outlasts_the_wait_of_a_wipe_leaves_no_data_in_a_hard_link() {
    let root = tempfile::tempdir().unwrap();
    let [directory, hard_link] = ["profile", "link"].map(|name| root.path().join(name));
    let profile = open_storage(&directory);
    fs::hard_link(directory.join(FILE_NAME), &hard_link).unwrap();
    write_around(&profile, || Storage::wipe(&directory).unwrap()).unwrap_err();
    fs::set_permissions(&hard_link, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    assert!(has_only_zeros(&hard_link).unwrap(), "the commit has written over the zeros");
}

#[cfg(target_os = "linux")]
#[test]
fn commit_zeroes_no_file_that_was_renamed_replaced_linked_or_removed() {
    let interruptions: [fn(&Path, &Path) -> io::Result<()>; 4] = [
        |path, backup| fs::rename(path, backup),
        |path, backup| fs::copy(path, backup).and_then(|_| fs::rename(backup, path)),
        |path, backup| fs::hard_link(path, backup).and_then(|()| fs::remove_file(path)),
        |path, _| fs::remove_file(path),
    ];
    for interrupt in interruptions {
        let directory = tempfile::tempdir().unwrap();
        let profile = open_storage(&directory);
        let [path, backup] = [FILE_NAME, "backup"].map(|name| directory.path().join(name));
        let (mut file, mut content) = (File::open(&path).unwrap(), Vec::new());
        let _ = write_around(&profile, || interrupt(&path, &backup).unwrap());
        assert!(profile.check_integrity().is_err());
        drop(profile);
        file.read_to_end(&mut content).unwrap();
        assert!(has_application_id(&content));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn closing_a_profile_keeps_the_lock_of_another_in_its_process() {
    let directory = tempfile::tempdir().unwrap();
    let [profile, other_profile] = [(); 2].map(|()| open_storage(&directory));
    let check_lock = || {
        drop(other_profile);
        let lock = database_lock::lock_database(&directory.path().join(FILE_NAME));
        assert!(!lock.unwrap().is_exclusive);
    };
    write_around(&profile, check_lock).unwrap();
}

#[test]
fn transaction_that_never_ends_does_not_prevent_a_wipe() {
    let directory = tempfile::tempdir().unwrap();
    let (path, _) = create_profile(directory.path());
    let writer = rusqlite::Connection::open(&path).unwrap();
    writer.execute_batch("BEGIN EXCLUSIVE; CREATE TABLE t (c)").unwrap();
    Storage::wipe(&directory).unwrap();
    assert!(!directory.path().try_exists().unwrap());
}

#[test]
fn linked_profile_is_wiped_with_the_journal_of_its_target() {
    let root = tempfile::tempdir().unwrap();
    let [storage, directory, link] =
        ["storage", "profile", "link"].map(|name| root.path().join(name));
    let (path, content) = create_profile(&storage);
    fs::rename(path, storage.join("desk.db")).unwrap();
    fs::write(storage.join("desk.db-journal"), [JOURNAL_MAGIC, &content].concat()).unwrap();
    fs::write(storage.join("notes"), "kept").unwrap();
    fs::create_dir(&directory).unwrap();
    symlink("../storage/desk.db", directory.join(FILE_NAME)).unwrap();
    symlink("profile", &link).unwrap();
    Storage::wipe(link.join("")).unwrap();
    let list_names = |path: &Path| {
        Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name()))
    };
    assert_eq!([list_names(root.path()), list_names(&storage)], [["storage"], ["notes"]]);
}
