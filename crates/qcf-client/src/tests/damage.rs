//! A damaged or inconsistent profile delivers its messages or fails, and never omits one.

use std::{fs, path::Path, sync::Arc};

use super::{
    page_queue::download_without_decryption,
    pair::Pair,
    simulation::Simulation,
    user::{User, get_ada, get_bob},
};
use crate::{
    Client, Error, FetchOptions, Mailbox, Profile, ProfileError, ProfileErrorKind, ProfileSecret,
    read::Subscription,
};

const PAGE_SIZE: usize = 4096;
const SECRET: Option<ProfileSecret> = Some(ProfileSecret::Key(&[1; 32]));

fn read_file(directory: &Path) -> Vec<u8> {
    fs::read(directory.join("profile.db")).unwrap()
}

fn connect(directory: &Path) -> rusqlite::Connection {
    rusqlite::Connection::open(directory.join("profile.db")).unwrap()
}

/// Returns whether a profile with `content` has `note` after a fetch, or `None` if it is damaged.
async fn has_note_after_fetch(
    simulation: &Arc<Simulation>,
    content: &[u8],
    note: &str,
) -> Option<bool> {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("profile.db"), content).unwrap();
    let fetch = async {
        let profile = Profile::open_with_secret(&directory, SECRET)?;
        let client = Client::new(simulation.create_core(), profile.clone())?.with_thread_count(1);
        client.fetch(&FetchOptions::default()).await?;
        Ok(profile.list_newest_messages(0, 10)?.iter().any(|message| message.note == note))
    };
    match fetch.await {
        Ok(has_note) => Some(has_note),
        Err(Error::Profile(ProfileError { kind: ProfileErrorKind::Damaged(_), .. })) => None,
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test(start_paused = true)]
async fn flipped_bit_in_an_index_hides_no_request_and_no_reply() {
    let pair = Pair::new();
    let id = pair.send_requests(1).await[0];
    pair.ada.fetch_fresh().await;
    pair.send_reply(&id, "expected").await;
    let _ = pair.ada.send_saved(&get_bob(), "expected").await;
    let mut damaged_count = 0;
    for user in [&pair.ada, &pair.bob] {
        let (intact, connection) =
            (read_file(user.directory.path()), connect(user.directory.path()));
        let statement =
            "SELECT key, kind FROM entry WHERE kind IN ('request', 'subscription', 'identity')";
        let mut select = connection.prepare(statement).unwrap();
        for row in select.query_map([], |row| <(Vec<u8>, String)>::try_from(row)).unwrap() {
            let (key, table) = row.unwrap();
            for pattern in [&key, table.as_bytes()] {
                let offsets = intact.windows(pattern.len()).enumerate();
                for (offset, _) in offsets.filter(|(_, window)| *window == pattern) {
                    let mut content = intact.clone();
                    content[offset + pattern.len() - 1] ^= 1;
                    let has_note =
                        has_note_after_fetch(&pair.simulation, &content, "expected").await;
                    assert_ne!(has_note, Some(false), "{table} at offset {offset}");
                    damaged_count += usize::from(has_note.is_none());
                }
            }
        }
    }
    assert!(damaged_count > 0);
}

#[tokio::test(start_paused = true)]
async fn copy_that_overlaps_a_fetch_hides_no_request() {
    for secret in [None, SECRET] {
        let pair = Pair::new();
        let directory = pair.ada.directory.path();
        pair.ada.get_profile().set_secret(secret).unwrap();
        pair.ada.fetch_fresh().await;
        pair.send_to_ada("expected").await;
        let old = read_file(directory);
        pair.ada.fetch_fresh().await;
        let new = read_file(directory);
        let mut delivered_count = 0;
        for offset in (0..old.len()).step_by(PAGE_SIZE) {
            if old[offset..][..PAGE_SIZE] == new[offset..][..PAGE_SIZE] {
                continue;
            }
            for (first, second) in [(&old, &new), (&new, &old)] {
                let content = [&first[..offset], &second[offset..]].concat();
                let has_note = has_note_after_fetch(&pair.simulation, &content, "expected").await;
                assert_ne!(has_note, Some(false), "offset {offset}");
                delivered_count += usize::from(has_note.is_some());
            }
        }
        assert!(delivered_count >= 2);
    }
}

#[tokio::test(start_paused = true)]
async fn check_of_integrity_finds_a_flipped_bit_in_a_message() {
    let pair = Pair::new();
    pair.send_to_ada("tip").await;
    pair.ada.fetch_fresh().await;
    let directory = pair.ada.directory.path();
    let statement = "SELECT value FROM entry WHERE kind = 'block' ORDER BY id DESC";
    let block: Vec<u8> = connect(directory).query_row(statement, [], |row| row.get(0)).unwrap();
    let mut content = read_file(directory);
    let offset = content.windows(32).position(|window| window == &block[100..132]).unwrap();
    content[offset] ^= 1;
    fs::write(directory.join("profile.db"), content).unwrap();
    assert!(Profile::open(directory, None).unwrap().check_integrity().is_err());
}

#[tokio::test(start_paused = true)]
async fn flipped_bit_in_the_format_version_repeats_no_upgrade() {
    let pair = Pair::new();
    pair.send_to_ada("expected").await;
    pair.ada.fetch_fresh().await;
    for version in [1, 4] {
        let mut content = read_file(pair.ada.directory.path());
        content[63] = version;
        assert_eq!(has_note_after_fetch(&pair.simulation, &content, "expected").await, None);
    }
}

/// Runs in real time, because virtual time stops while a blocking task runs.
#[tokio::test]
async fn page_that_is_queued_twice_is_counted_once() {
    let simulation = Simulation::new(4);
    let reporter = User::register(&simulation, &get_ada());
    simulation.add_invalid_records(simulation.get_log(&get_ada()), 2000);
    for _ in 0..2 {
        let subscription = Subscription::new(Mailbox::Own, 0);
        reporter.get_profile().write(|transaction| transaction.put(&subscription)).unwrap();
        download_without_decryption(&reporter.reopen(), &FetchOptions::default()).await;
    }
    assert!(reporter.fetch_fresh().await.completeness.is_complete());
}

#[tokio::test(start_paused = true)]
async fn layout_after_a_change_of_key_is_the_same_for_every_use() {
    for first_secret in [None, SECRET] {
        let (simulation, mut layouts) = (Simulation::new(4), Vec::new());
        for (is_registered, sent_count) in [(false, 0), (false, 1), (false, 6), (true, 0)] {
            let user = User::new(&simulation);
            user.get_profile().set_secret(first_secret).unwrap();
            if is_registered {
                user.store_credential(&simulation.issue_credential(&get_ada()));
                user.fetch_fresh().await;
            }
            for _ in 0..sent_count {
                let _ = user.send_saved(&get_bob(), "tip").await;
            }
            user.get_profile().set_secret(Some(ProfileSecret::Key(&[2; 32]))).unwrap();
            let (content, connection) =
                (read_file(user.directory.path()), connect(user.directory.path()));
            let last_id: u32 =
                connection.query_row("SELECT max(id) FROM entry", [], |row| row.get(0)).unwrap();
            // The second page is SQLite's pointer map.
            layouts.push((content.len(), last_id, content[PAGE_SIZE..2 * PAGE_SIZE].to_vec()));
        }
        assert!(layouts.iter().all(|layout| *layout == layouts[0]));
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_repairs_a_damaged_structure_and_hides_no_reply() {
    let pair = Pair::new();
    let id = pair.send_requests(1).await[0];
    pair.send_reply(&id, "expected").await;
    let connection = connect(pair.ada.directory.path());
    connection.execute_batch("DROP TABLE manifest; PRAGMA user_version = 4; VACUUM").unwrap();
    let statement = "SELECT key FROM entry WHERE kind = 'request'";
    let key: Vec<u8> = connection.query_row(statement, [], |row| row.get(0)).unwrap();
    let intact = read_file(pair.ada.directory.path());
    // The pointer map, and the row's table and index, in the table and in SQLite's indexes.
    let mut offsets = vec![PAGE_SIZE + 5 * 6 + 4];
    for pattern in [&key, &b"request"[..]] {
        let windows = intact.windows(pattern.len()).enumerate();
        offsets.extend(
            windows.filter(|(_, it)| *it == pattern).map(|(offset, _)| offset + pattern.len() - 1),
        );
    }
    for offset in offsets {
        let mut content = intact.clone();
        content[offset] ^= 1;
        assert_eq!(
            has_note_after_fetch(&pair.simulation, &content, "expected").await,
            Some(true),
            "{offset}"
        );
    }
    // Each page's count of cells, which hides rows.
    for offset in (2 * PAGE_SIZE + 4..intact.len()).step_by(PAGE_SIZE) {
        for bit in [1, 2, 4] {
            let mut content = intact.clone();
            content[offset] ^= bit;
            assert_ne!(
                has_note_after_fetch(&pair.simulation, &content, "expected").await,
                Some(false),
                "{offset}"
            );
        }
    }
}

/// journal/bugs/fixed/client/privacy-15.md
#[tokio::test]
async fn locked_profile_does_not_show_that_a_fetch_has_added_a_block() {
    let simulation = Simulation::new(4);
    let user = User::register(&simulation, &get_ada());
    let note = super::user::create_note(&"x".repeat(256));
    for _ in 0..60 {
        let (submission, _) = simulation.create_record(|it| it.create_request(&get_ada(), &note));
        simulation.save_record(&submission);
    }
    // Pages are still queued when the first batch of decryptions is committed.
    simulation.add_invalid_records(simulation.get_log(&get_ada()), 3000);
    user.get_profile().set_secret(SECRET).unwrap();
    let profile = Profile::open_with_secret(&user.directory, SECRET).unwrap();
    let client = Client::new(simulation.create_core(), profile).unwrap();
    download_without_decryption(&client, &FetchOptions::default()).await;
    assert_eq!(user.fetch_fresh().await.messages.len(), 60);
    let statement = "SELECT max(id) - count(*) FROM entry";
    let gap = connect(user.directory.path()).query_row(statement, [], |row| row.get::<_, u32>(0));
    assert_eq!(gap.unwrap(), 0, "the row ids have a gap");
}
