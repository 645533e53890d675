//! What a mix keeps, and for how long.

use qcf_protocol::{
    constants::ANSWER_LIFETIME_MS,
    envelope::{Role, SignedCount},
};
use tempfile::tempdir;

use super::*;
use crate::{counts::CountLog, read_counts};

impl Fixture {
    fn erase_at(&mut self, route: &Route, time_ms: u64) {
        self.test.time_ms = time_ms;
        route.entry.erase_expired_answers(&self.get_time()).unwrap();
        route.exit.erase_expired(&self.get_time()).unwrap();
    }
}

#[test]
fn each_stage_overwrites_and_removes_the_files_of_the_one_before() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let mut handles = Vec::new();
    let mut expect_files = |expected: &[&str]| {
        let mut names = list_files(directory.path());
        names.retain(|name| name != "exit/.answers-0");
        assert_eq!(names, expected);
        let open_file = |name| std::fs::File::open(directory.path().join(name)).unwrap();
        for handle in std::mem::replace(&mut handles, expected.iter().map(open_file).collect()) {
            let content = std::io::read_to_string(handle).unwrap();
            assert!(!content.is_empty() && content.bytes().all(|byte| byte == 0));
        }
    };
    fixture.upload_envelopes(&route, 1);
    expect_files(&["entry/envelopes-0", "entry/offer-0", "exit/key-0"]);
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.send_batch(&route, &batch).unwrap();
    expect_files(&["entry/batch-0", "exit/release-0"]);
    fixture.complete_slot(&route).unwrap();
    expect_files(&["entry/answers-0"]);
}

#[test]
fn answer_stays_seven_days_whether_or_not_it_was_collected() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let (senders, end_ms) = (fixture.upload_envelopes(&route, 3), fixture.slot.end_ms);
    fixture.complete_slot(&route).unwrap();
    for age_ms in [0, 3 * 3_600_000, ANSWER_LIFETIME_MS - 1] {
        fixture.erase_at(&route, end_ms + age_ms);
        assert!(fixture.collect_receipt(&route, &senders[0]).unwrap());
    }

    drop(route);
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.erase_at(&route, end_ms + ANSWER_LIFETIME_MS - 1);
    assert!(fixture.collect_receipt(&route, &senders[1]).unwrap());
    fixture.erase_at(&route, end_ms + ANSWER_LIFETIME_MS);
    assert!(list_files(directory.path()).is_empty());
}

#[test]
fn exit_erases_a_slot_whose_entry_never_returns() {
    for has_batch in [false, true] {
        let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
        let route = fixture.open_route(directory.path()).unwrap();
        fixture.upload_envelopes(&route, 1);
        let mut erasure_ms = fixture.get_time().get_batch_deadline_ms(&fixture.slot) + 1;
        if has_batch {
            let batch = fixture.fix_batch(&route).unwrap();
            fixture.send_batch(&route, &batch).unwrap();
            route.exit.finish_release(&route.exit.list_releases()[0]).unwrap();
            erasure_ms = fixture.get_time().get_erasure_time_ms(&fixture.slot);
        }
        route.entry.erase_slot(0).unwrap();
        for (time_ms, file_count) in [(erasure_ms - 1, 1), (erasure_ms, 0)] {
            fixture.erase_at(&route, time_ms);
            assert_eq!(list_files(directory.path()).len(), file_count);
        }
    }
}

#[test]
fn signed_counts_survive_a_restart_and_stay_30_days() {
    let (directory, Fixture { test, slot, .. }) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    for (day, expected) in
        [(0, vec![0]), (1, vec![0, 1]), (30, vec![0, 1, 30]), (31, vec![1, 30, 31])]
    {
        let slot = Slot { number: day.into(), ..slot };
        let count = SignedCount::sign(&test.network, &slot, Role::Entry, day, &create_mix_key(0));
        let log = CountLog::open(directory.path()).unwrap();
        log.append(u64::from(day) * 86_400_000, &count).unwrap();
        let counts = read_counts(directory.path()).unwrap();
        assert_eq!(Vec::from_iter(counts.iter().map(|signed| signed.count)), expected);
    }
}

#[test]
fn counts_are_read_beside_other_files_and_a_day_that_was_just_removed() {
    let (directory, Fixture { test, slot, .. }) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let count = SignedCount::sign(&test.network, &slot, Role::Entry, 7, &create_mix_key(0));
    CountLog::open(directory.path()).unwrap().append(0, &count).unwrap();
    let path = directory.path().join("counts");
    std::fs::create_dir(path.join("lost+found")).unwrap();
    // Like a file that a running mix removes, it is listed and cannot be opened.
    std::os::unix::fs::symlink("missing", path.join("day-1")).unwrap();
    assert_eq!(read_counts(directory.path()).unwrap(), [count]);
}

#[test]
fn file_of_an_interrupted_write_is_overwritten_before_its_removal() {
    let (directory, fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    drop(fixture.open_route(directory.path()).unwrap());
    let names =
        ["entry/.offer-0.new", "entry/.batch-0.new", "exit/.key-0.new", "exit/.release-0.new"];
    let handles = names.map(|name| {
        std::fs::write(directory.path().join(name), "secret").unwrap();
        std::fs::File::open(directory.path().join(name)).unwrap()
    });
    fixture.open_route(directory.path()).unwrap();
    assert!(list_files(directory.path()).is_empty());
    for handle in handles {
        assert_eq!(std::io::read_to_string(handle).unwrap(), "\0".repeat(6));
    }
}
