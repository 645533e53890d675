use std::{fs, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};

use qcf_profile::{BlockKind, FILE_NAME};
use qcf_protocol::{
    Address, Digest, LogId, Record,
    constants::RECORD_SIZE,
    registration::{Generation, RevocationEntry, RevocationList},
    testing::TestNetwork,
};

use super::*;
use crate::read::{QueueCounts, QueuedPage};

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Row(u32, String);

impl Entry for Row {
    const TABLE: &'static str = "row";
    type Key = u32;

    fn get_key(&self) -> u32 {
        self.0
    }
}

fn create_profile(directory: &Path, passphrase: Option<&str>, row_count: u32) -> Profile {
    let profile = Profile::open(directory, passphrase).unwrap();
    profile
        .write(|transaction| {
            (0..row_count).try_for_each(|key| transaction.put(&Row(key, "secret note".into())))
        })
        .unwrap();
    profile
}

fn read_rows(directory: &Path, passphrase: Option<&str>) -> Result<Vec<Row>, ProfileErrorKind> {
    let read = |profile: Profile| {
        profile.read(|transaction| transaction.check_structure().and_then(|()| transaction.list()))
    };
    Profile::open(directory, passphrase).and_then(read).map_err(|error| error.kind)
}

fn read_stored_value(directory: &Path) -> Vec<u8> {
    let connection = rusqlite::Connection::open(directory.join(FILE_NAME)).unwrap();
    connection
        .query_row("SELECT value FROM entry WHERE kind = 'row' ORDER BY id LIMIT 1", [], |row| {
            row.get(0)
        })
        .unwrap()
}

fn has_bytes(directory: &Path, bytes: &[u8]) -> bool {
    let mut contents =
        fs::read_dir(directory).unwrap().map(|entry| fs::read(entry.unwrap().path()).unwrap());
    contents.any(|content| content.windows(bytes.len()).any(|window| window == bytes))
}

#[cfg(unix)]
#[test]
fn only_the_owner_can_read_a_profile() {
    use std::os::unix::fs::PermissionsExt;
    let parent = tempfile::tempdir().unwrap();
    let get_mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    let (directory, file) = (parent.path().join("a/b"), parent.path().join("a/b/profile.db"));
    create_profile(&directory, None, 1);
    assert_eq!((get_mode(&directory), get_mode(&file)), (0o700, 0o600));
    fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
    Profile::open(&directory, None).unwrap();
    assert_eq!(get_mode(&file), 0o600);
}

#[cfg(unix)]
#[test]
fn shared_directory_keeps_its_mode_and_gets_no_new_profile() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    let (directory, other_file) = (directory.path(), directory.path().join("notes"));
    let open_with_mode = |mode| {
        fs::set_permissions(directory, fs::Permissions::from_mode(mode)).unwrap();
        let result = read_rows(directory, None).map(|rows| rows.len());
        (result, fs::metadata(directory).unwrap().permissions().mode() & 0o7777)
    };
    let check_refusal = |mode| {
        let (result, new_mode) = open_with_mode(mode);
        assert!(matches!(result, Err(ProfileErrorKind::SharedDirectory { .. })), "{result:?}");
        assert_eq!((new_mode, Profile::exists(directory)), (mode, false));
    };
    check_refusal(0o1777);
    fs::write(&other_file, "").unwrap();
    [0o755, 0o750, 0o711].into_iter().for_each(check_refusal);
    assert!(matches!(open_with_mode(0o700), (Ok(0), 0o700)));

    create_profile(directory, None, 1);
    assert!(matches!(open_with_mode(0o755), (Ok(1), 0o755)));
    fs::remove_file(other_file).unwrap();
    assert!(matches!(open_with_mode(0o1777), (Ok(1), 0o1777)));
    assert!(matches!(open_with_mode(0o755), (Ok(1), 0o700)));
}

/// See journal/bugs/open/client/mode-1.md.
#[cfg(unix)]
#[test]
#[should_panic(expected = "other users can read the size and times of profile.db")]
fn existing_profile_beside_other_files_is_in_a_private_directory() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    create_profile(directory.path(), None, 1);
    fs::write(directory.path().join("notes"), "").unwrap();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
    Profile::open(&directory, None).unwrap();
    let file = directory.path().join("profile.db").canonicalize().unwrap();
    let mode = fs::metadata(file.parent().unwrap()).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o700, "other users can read the size and times of profile.db");
}

#[test]
fn failed_transaction_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let result = create_profile(directory.path(), None, 1).write(|transaction| {
        transaction.delete::<Row>(&0)?;
        Err::<(), _>(ProfileErrorKind::Locked)
    });
    assert!(result.is_err());
    assert_eq!(read_rows(directory.path(), None).unwrap().len(), 1);
}

#[test]
fn concurrent_processes_create_one_profile_and_lose_no_write() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("profile");
    let append_row = || {
        let profile = Profile::open(&directory, None).unwrap();
        profile
            .write(|transaction| {
                transaction.put(&Row(transaction.list::<Row>()?.len() as u32, String::new()))
            })
            .unwrap();
    };
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(append_row))));
    assert_eq!(read_rows(&directory, None).unwrap().len(), 8);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn deletion_overwrites_the_row_in_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let profile = create_profile(directory.path(), None, 500);
    let value = read_stored_value(directory.path());
    assert!(has_bytes(directory.path(), &value));
    assert!(profile.write(|transaction| transaction.delete::<Row>(&0)).unwrap());
    assert!(!has_bytes(directory.path(), &value[16..32]));
}

#[test]
fn passphrase_is_required_once_set_and_replaces_every_row() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let (profile, other_process) =
        (create_profile(path, None, 100), Profile::open(path, None).unwrap());
    let (rows, old_value) = (read_rows(path, None).unwrap(), read_stored_value(path));
    assert!(matches!(
        profile.set_passphrase(Some("")).unwrap_err().kind,
        ProfileErrorKind::EmptyPassphrase
    ));
    profile.set_passphrase(Some("caf\u{e9}")).unwrap();

    assert!(!has_bytes(path, &old_value) && !has_bytes(path, b"secret note"));
    assert!(matches!(read_rows(path, None), Err(ProfileErrorKind::PassphraseRequired)));
    assert!(matches!(read_rows(path, Some("cafe")), Err(ProfileErrorKind::WrongPassphrase)));
    assert_eq!(read_rows(path, Some("cafe\u{301}")).unwrap(), rows);
    assert!(profile.read(|transaction| transaction.get::<Row>(&7)).unwrap().is_some());
    assert!(matches!(
        other_process.list_outbox().unwrap_err().kind,
        ProfileErrorKind::PassphraseChanged
    ));
    profile.set_passphrase(None).unwrap();
    assert_eq!(read_rows(path, None).unwrap(), rows);
}

#[test]
fn damage_is_reported_and_never_changes_what_is_read() {
    let directory = tempfile::tempdir().unwrap();
    let (path, file) = (directory.path(), directory.path().join(FILE_NAME));
    drop(create_profile(path, None, 100));
    let (rows, intact) = (read_rows(path, None).unwrap(), fs::read(&file).unwrap());
    for content in [&[][..], &intact[..intact.len() / 2], &[0x5a; 8192]] {
        fs::write(&file, content).unwrap();
        assert!(
            matches!(read_rows(path, None), Err(ProfileErrorKind::Damaged(_))),
            "{} bytes",
            content.len()
        );
    }
    for offset in (0..intact.len()).step_by(23) {
        let mut content = intact.clone();
        content[offset] ^= 0x11;
        fs::write(&file, content).unwrap();
        assert!(read_rows(path, None).ok().is_none_or(|read| read == rows), "offset {offset}");
    }
}

/// Fills about 130 segments and 20 blocks of the index.
const MESSAGE_COUNT: u32 = 5000;

fn get_message_id(index: u32) -> Digest {
    qcf_crypto::hash::hash_labeled("message", &index)
}

fn create_entry(index: u32) -> InboxEntry {
    let (log, kind) = (LogId { period: 0, mailbox: 0 }, MessageKind::Request { sender: None });
    let fields = (get_message_id(index), log, u64::from(index), format!("{index:0360}"), kind);
    InboxEntry::new(borsh::from_slice(&borsh::to_vec(&fields).unwrap()).unwrap(), None)
}

fn add_messages(profile: &Profile, indexes: std::ops::Range<u32>) {
    profile
        .write(|it| indexes.map(create_entry).try_for_each(|entry| it.add_message(&entry)))
        .unwrap();
}

fn list_positions(profile: &Profile, filter: &InboxFilter) -> Vec<u32> {
    let (messages, _) = profile.search_messages(filter, 0, u32::MAX).unwrap();
    messages.iter().rev().map(|message| message.position as u32).collect()
}

#[test]
fn messages_of_many_segments_keep_their_order_and_marks_in_every_process() {
    let directory = tempfile::tempdir().unwrap();
    let [profile, other_process] = [(); 2].map(|()| Profile::open(&directory, None).unwrap());
    add_messages(&profile, 0..MESSAGE_COUNT);
    assert!(
        list_positions(&other_process, &InboxFilter::default()).into_iter().eq(0..MESSAGE_COUNT)
    );

    let is_deleted = |index: &u32| !(100..4000).contains(index) || index.is_multiple_of(7);
    let (deleted, mut expected): (Vec<_>, Vec<_>) = (0..MESSAGE_COUNT).partition(is_deleted);
    other_process.mark_messages(&[0, 101, 3999].map(get_message_id), true).unwrap();
    profile.delete_all(&Vec::from_iter(deleted.into_iter().map(get_message_id))).unwrap();
    add_messages(&profile, 6000..6100);
    let result = profile.write(|transaction| {
        transaction.mark_message(&get_message_id(102), true)?;
        Err::<(), _>(ProfileErrorKind::Locked)
    });
    assert!(result.is_err());
    expected.extend(6000..6100);
    for profile in [&profile, &other_process] {
        let filter = InboxFilter::default();
        assert_eq!(list_positions(profile, &filter), expected);
        let filter = InboxFilter { is_read: Some(true), ..filter };
        assert_eq!(list_positions(profile, &filter), [101, 3999]);
        let filter = InboxFilter { newest_id: Some(get_message_id(102)), ..filter };
        assert_eq!(list_positions(profile, &filter), [101]);
        let filter = InboxFilter { search_text: "06099".to_owned(), ..InboxFilter::default() };
        assert_eq!(list_positions(profile, &filter), [6099]);
    }

    profile.delete_all(&Vec::from_iter(expected.into_iter().map(get_message_id))).unwrap();
    let segment = profile.read(|it| it.read_block(BlockKind::InboxSegment, 0)).unwrap();
    profile.release_free_pages().unwrap();
    let file_size = fs::metadata(directory.path().join(FILE_NAME)).unwrap().len();
    assert!(segment.is_empty() && file_size < 64 * 1024, "{file_size}");
}

#[test]
fn damaged_missing_or_exchanged_block_is_reported() {
    for statement in [
        "UPDATE entry SET value = zeroblob(64) WHERE id = 100",
        "UPDATE entry SET value = (SELECT value FROM entry WHERE id = 99) WHERE id = 100",
        "DELETE FROM entry WHERE id = 100",
        "DELETE FROM entry WHERE id = (SELECT max(id) - 1 FROM entry)",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::open(&directory, None).unwrap();
        add_messages(&profile, 0..MESSAGE_COUNT);
        let connection = rusqlite::Connection::open(directory.path().join(FILE_NAME));
        connection.unwrap().execute(statement, []).unwrap();
        let kind = profile.list_messages().unwrap_err().kind;
        assert!(matches!(kind, ProfileErrorKind::Damaged(_)), "{statement}");
    }
}

/// journal/bugs/fixed/revocation/revocation-damaged-thread.md
#[test]
fn damaged_request_verifies_nothing_in_its_thread_and_changes_no_other_thread() {
    let directory = tempfile::tempdir().unwrap();
    let profile = Profile::open(&directory, None).unwrap();
    let mut revocations = RevocationList::default();
    let generation = Generation { time_s: 1, nonce: 1 };
    revocations.push_entry(RevocationEntry::new(&Digest([1; 32]), generation));
    let network = TestNetwork::new(4, 0, 1).network;
    profile.write(|it| it.summarize_revocations(&network, &revocations)).unwrap();
    let add_request = |index, first_index, is_follow_up, revoked_sender| {
        let mut entry = create_entry(index);
        let thread_id = Some(get_message_id(first_index));
        entry.message = Message { thread_id, is_follow_up, revoked_sender, ..entry.message };
        profile.write(|it| it.add_message(&entry)).unwrap();
    };
    let revoked_sender = Address::parse("ada@news.example").ok();
    add_request(0, 0, false, revoked_sender.clone());
    // These fill the first segment.
    add_messages(&profile, 1..1000);
    add_request(1000, 0, false, None);
    add_request(1001, 1001, false, revoked_sender);
    add_request(1002, 1001, false, None);
    add_request(1003, 1003, false, None);
    add_request(1004, 1003, true, None);
    let list_unverified_positions = || {
        let messages = profile.list_newest_messages(0, 5).unwrap();
        Vec::from_iter(
            messages.iter().filter(|it| it.is_unverified_follow_up).map(|it| it.position),
        )
    };
    assert_eq!(list_unverified_positions(), [1002, 1000]);

    profile.write(|it| it.write_block(BlockKind::InboxSegment, 0, &[0xff; 64])).unwrap();
    assert!(matches!(profile.list_messages().unwrap_err().kind, ProfileErrorKind::Damaged(_)));
    assert_eq!(list_unverified_positions(), [1002, 1000]);
}

#[test]
fn later_format_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_profile(directory.path(), None, 0));
    let connection = rusqlite::Connection::open(directory.path().join(FILE_NAME)).unwrap();
    connection.pragma_update(None, "user_version", 99).unwrap();
    assert!(matches!(
        read_rows(directory.path(), None),
        Err(ProfileErrorKind::UnsupportedVersion { found: 99, .. })
    ));
}

/// Writes what release 0.1 left after a killed fetch: a cursor and queued pages, in a file without
/// `auto_vacuum`.
fn create_version_1_profile(directory: &Path, page_count: u64) {
    let profile = Profile::open(directory, None).unwrap();
    let subscription = migration::SubscriptionVersion1 {
        mailbox: Mailbox::Own,
        first_open_period: 3,
        cursors: [(3, 200 * page_count)].into(),
        poll_number: 7,
    };
    let create_page = |index| QueuedPage {
        mailbox: Mailbox::Own,
        log: LogId { period: 3, mailbox: 0 },
        start: 200 * index,
        records: vec![Record([1; RECORD_SIZE]); 200],
    };
    let write_rows = |transaction: &Transaction| {
        (0..page_count).try_for_each(|index| transaction.put(&create_page(index)))?;
        transaction.put(&subscription)
    };
    profile.write(write_rows).unwrap();
    let connection = rusqlite::Connection::open(directory.join(FILE_NAME)).unwrap();
    connection
        .execute_batch(
            "DROP TABLE manifest; PRAGMA auto_vacuum = NONE; VACUUM; PRAGMA user_version = 1",
        )
        .unwrap();
}

#[test]
fn version_1_keeps_its_cursors_and_page_queue_and_can_shrink() {
    let directory = tempfile::tempdir().unwrap();
    create_version_1_profile(directory.path(), 30);
    let open = || Profile::open(directory.path(), None).unwrap();
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(open))));

    let profile = open();
    let subscription = profile.read(|it| it.get::<Subscription>(&Mailbox::Own)).unwrap().unwrap();
    assert_eq!((subscription.first_open_period, subscription.first_promised_period), (3, 3));
    assert_eq!(subscription.cursors, [(3, 6000)].into());
    let completeness = profile.get_completeness().unwrap();
    assert_eq!(completeness.count_unchecked_mailboxes(), 1);
    assert_eq!(completeness.untried_record_count, 6000);

    let remove_pages = |transaction: &Transaction| {
        let pages = transaction.list::<QueuedPage>()?;
        pages.iter().try_for_each(|page| transaction.dequeue_page(page).map(drop))
    };
    profile.write(remove_pages).unwrap();
    profile.release_free_pages().unwrap();
    assert!(fs::metadata(directory.path().join(FILE_NAME)).unwrap().len() < 100_000);
    assert_eq!(open().list_mailboxes().unwrap(), [Mailbox::Own]);
}

#[test]
fn upgrade_from_version_4_counts_the_page_queue_again() {
    let directory = tempfile::tempdir().unwrap();
    let counts = QueueCounts { untried_count: 13_000, backlog_count: 0 };
    Profile::open(&directory, None).unwrap().write(|it| it.put(&counts)).unwrap();
    let connection = rusqlite::Connection::open(directory.path().join(FILE_NAME));
    connection.unwrap().execute_batch("DROP TABLE manifest; PRAGMA user_version = 4").unwrap();
    assert!(Profile::open(&directory, None).unwrap().get_completeness().unwrap().is_complete());
}

#[test]
fn key_unlocks_a_profile_in_place_of_a_passphrase() {
    let directory = tempfile::tempdir().unwrap();
    let profile = create_profile(directory.path(), Some("passphrase"), 3000);
    profile.write(|transaction| transaction.put(&Row(0, "replaced".into()))).unwrap();
    let expected_rows = read_rows(directory.path(), Some("passphrase")).unwrap();
    assert!(expected_rows.iter().map(|row| row.0).eq(0..3000));
    profile.set_secret(Some(ProfileSecret::Key(&[1; 32]))).unwrap();
    let open_profile = |secret| Profile::open_with_secret(&directory, secret);
    for secret in
        [None, Some(ProfileSecret::Passphrase("passphrase")), Some(ProfileSecret::Key(&[2; 32]))]
    {
        assert!(
            open_profile(secret).is_err_and(|it| matches!(it.kind, ProfileErrorKind::WrongKey))
        );
    }
    let profile = open_profile(Some(ProfileSecret::Key(&[1; 32]))).unwrap();
    assert_eq!(profile.read(|transaction| transaction.list::<Row>()).unwrap(), expected_rows);
}

#[test]
fn space_check_of_a_secret_change_covers_the_journal_of_its_undo() {
    for (passphrase, row_count) in [(None, 1), (None, 5000), (Some("first"), 1)] {
        let directory = tempfile::tempdir().unwrap();
        let profile = create_profile(directory.path(), passphrase, row_count);
        let get_size = || fs::metadata(directory.path().join(FILE_NAME)).unwrap().len();
        let mut change = profile.change_secret(Some(ProfileSecret::Key(&[1; 32]))).unwrap();
        let required_size = 2 * get_size();
        change.undo().unwrap();
        profile.limit_file_size(required_size);
        assert!(profile.check_undo_space().unwrap_err().is_io_error());
        profile.limit_file_size(2 * required_size + (1 << 20));
        profile.check_undo_space().unwrap();
    }
}

#[test]
fn listings_of_two_profiles_in_memory_do_not_share_a_lock() {
    let profiles = [(); 2].map(|()| Profile::open_temporary().unwrap());
    let claim = |profile: &Profile| {
        let listing = Listing::new(profile);
        profile.write(|transaction| transaction.claim_messages(&listing)).map(|_| listing)
    };
    let _listings = Vec::from_iter(std::iter::from_fn(|| claim(&profiles[0]).ok()).take(256));
    assert!(claim(&profiles[0]).is_err());
    assert!(claim(&profiles[1]).is_ok());
}
