//! Crashes, power losses, a full disk and damaged files.

use std::fs;

use qcf_store::fault_injection::{FaultyDisk, PowerLoss};
use tempfile::tempdir;

use super::*;

/// What has left the mixes, across restarts.
#[derive(Default)]
struct Observations {
    acknowledged: Vec<Sender>,
    batches: BTreeSet<Vec<InnerEnvelope>>,
    releases: Vec<Vec<(LogId, Record)>>,
}

/// Runs the slot from its current stage, as the process does after a start.
fn run_slot(fixture: &mut Fixture, route: &Route, observed: &mut Observations) -> Result<()> {
    if fixture.test.time_ms < fixture.slot.end_ms {
        let offer = fixture.get_offer(route)?;
        for _ in 0..2 {
            let sender = fixture.create_sender(&offer);
            route.upload(&sender)?;
            observed.acknowledged.push(sender);
        }
    }
    if route.entry.is_unanswered(0) {
        let batch = fixture.fix_batch(route)?;
        observed
            .batches
            .insert(batch.sign_part(&fixture.test.network, 0, &create_mix_key(0)).items);
        fixture.send_batch(route, &batch)?;
        observed
            .releases
            .extend(route.exit.list_releases().iter().map(|release| release.get_group(0)));
    }
    fixture.complete_slot(route)
}

fn assert_recovery(
    fixture: &mut Fixture,
    directory: &Path,
    mut observed: Observations,
    case: &str,
) {
    let route = fixture.open_route(directory).unwrap();
    run_slot(fixture, &route, &mut observed).unwrap_or_else(|error| panic!("{case}: {error}"));
    for sender in &observed.acknowledged {
        assert!(matches!(fixture.collect_receipt(&route, sender), Ok(true)), "{case}: no receipt");
    }
    observed.releases.dedup();
    assert_eq!((observed.batches.len(), observed.releases.len()), (1, 1), "{case}");
    let is_secret = |name: &String| !name.contains("answers-");
    assert_eq!(list_files(directory).into_iter().find(is_secret), None, "{case}");
}

#[test]
fn crash_at_any_disk_call_loses_no_acknowledged_envelope_and_repeats_no_cover() {
    for call_count in 0.. {
        let power_losses =
            [PowerLoss::KeepAll, PowerLoss::DropAll, PowerLoss::Tear { seed: call_count }];
        for power_loss in power_losses {
            let (directory, image) = (tempdir().unwrap(), tempdir().unwrap());
            let (mut fixture, mut observed) = (Fixture::new(SETTINGS), Observations::default());
            let disk = FaultyDisk::attach(&directory);
            let route = fixture.open_route(directory.path()).unwrap();
            disk.fail_after(call_count);
            if run_slot(&mut fixture, &route, &mut observed).is_ok() {
                return assert!(call_count > 40 && !disk.has_failed(), "{call_count} calls");
            }
            disk.write_image(&image, power_loss);
            let _image_disk = FaultyDisk::attach(&image);
            let case = format!("{power_loss:?} after {call_count} calls");
            assert_recovery(&mut fixture, image.path(), observed, &case);
        }
    }
}

#[test]
fn answers_are_served_before_they_are_durable_and_return_after_a_crash_of_both_mixes() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let acknowledged = fixture.upload_envelopes(&route, 2);
    fixture.publish_answers(&route).unwrap();
    assert!(fixture.collect_receipt(&route, &acknowledged[0]).unwrap());
    let removal = route.exit.remove_answers(&fixture.get_time(), &fixture.sign_credential());
    assert_rejected(removal, MixRejection::Pending);
    drop(route);
    let observed = Observations { acknowledged, ..Observations::default() };
    assert_recovery(&mut fixture, directory.path(), observed, "answers in the page cache");
}

#[test]
fn full_disk_acknowledges_nothing_and_keeps_the_earlier_envelopes() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let disk = FaultyDisk::attach(&directory);
    let route = fixture.open_route(directory.path()).unwrap();
    let acknowledged = fixture.upload_envelopes(&route, 2);
    let offer = fixture.get_offer(&route).unwrap();

    disk.set_full(true);
    let is_full = |error| matches!(error, Error::Storage(qcf_store::Error::DiskFull { .. }));
    assert!(route.upload(&fixture.create_sender(&offer)).is_err_and(is_full));
    assert!(fixture.fix_batch(&route).is_err_and(is_full));
    drop((route, disk));
    let observed = Observations { acknowledged, ..Observations::default() };
    assert_recovery(&mut fixture, directory.path(), observed, "a full disk");
}

#[test]
fn transient_write_and_read_errors_erase_no_acknowledged_envelope() {
    let directory = tempdir().unwrap();
    let (mut fixture, disk) = (Fixture::new(SETTINGS), FaultyDisk::attach(&directory));
    let route = fixture.open_route(directory.path()).unwrap();
    let offer = fixture.get_offer(&route).unwrap();
    let senders = [(); 2].map(|()| fixture.create_sender(&offer));
    route.upload(&senders[0]).unwrap();
    disk.add_transient_errors(2);
    route.upload(&senders[1]).unwrap();
    drop(route);
    let observed = Observations { acknowledged: senders.into(), ..Default::default() };
    assert_recovery(&mut fixture, directory.path(), observed, "2 transient errors");
}

fn flip_bits(path: &Path, offset: usize, mask: u8) {
    let mut content = fs::read(path).unwrap();
    content[offset] ^= mask;
    fs::write(path, content).unwrap();
}

#[test]
fn one_flipped_bit_in_any_file_loses_no_send() {
    let first_stage = ["entry/offer-0", "entry/envelopes-0", "exit/key-0"].map(|name| (0, name));
    let later_stages = [(1, "entry/batch-0"), (1, "exit/release-0"), (2, "entry/answers-0")];
    for (stage, name) in first_stage.into_iter().chain(later_stages) {
        for offset in [5, 30] {
            let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
            let route = fixture.open_route(directory.path()).unwrap();
            let senders = fixture.upload_envelopes(&route, 2);
            if stage == 1 {
                let batch = fixture.fix_batch(&route).unwrap();
                fixture.send_batch(&route, &batch).unwrap();
            } else if stage == 2 {
                fixture.complete_slot(&route).unwrap();
            }
            drop(route);
            flip_bits(&directory.path().join(name), offset, 1);
            let route = fixture.open_route(directory.path()).unwrap();
            let is_saved = fixture.complete_slot(&route).is_ok()
                && senders.iter().all(|it| matches!(fixture.collect_receipt(&route, it), Ok(true)));
            assert!(is_saved, "byte {offset} of {name}");
        }
    }
}

#[test]
fn damaged_batch_or_release_is_never_made_again_from_a_key_that_survived() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.upload_envelopes(&route, 2);
    let paths = list_files(directory.path()).into_iter().map(|name| directory.path().join(name));
    let key_files = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.send_batch(&route, &batch).unwrap();
    drop(route);

    key_files.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    flip_bits(&directory.path().join("entry/batch-0"), 100, 0xff);
    flip_bits(&directory.path().join("exit/release-0"), 100, 0xff);
    let route = fixture.open_route(directory.path()).unwrap();
    assert_rejected(fixture.fix_batch(&route), MixRejection::Absent);
    assert_rejected(fixture.send_batch(&route, &batch), MixRejection::Closed);
    assert!(list_files(directory.path()).is_empty());
}

#[test]
fn damaged_row_costs_only_its_own_sender() {
    for (name, row_size) in [("entry/envelopes-0", 416), ("entry/answers-0", 2084)] {
        for row in 0..5 {
            let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
            let route = fixture.open_route(directory.path()).unwrap();
            let (senders, path) =
                (fixture.upload_envelopes(&route, 5), directory.path().join(name));
            if !path.try_exists().unwrap() {
                fixture.complete_slot(&route).unwrap();
            }
            flip_bits(&path, 30 + row * row_size, 0xff);
            fixture.complete_slot(&route).unwrap();
            let count_saved = |route: Route| {
                let is_saved =
                    |sender: &&Sender| matches!(fixture.collect_receipt(&route, sender), Ok(true));
                senders.iter().filter(is_saved).count()
            };
            // After a restart the answers have no index.
            let counts =
                [count_saved(route), count_saved(fixture.open_route(directory.path()).unwrap())];
            assert_eq!(counts, [4, 4], "row {row} of {name}");
        }
    }
}

#[test]
fn unreadable_answer_is_never_called_absent() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let disk = FaultyDisk::attach(&directory);
    let route = fixture.open_route(directory.path()).unwrap();
    let senders = fixture.upload_envelopes(&route, 1);
    fixture.complete_slot(&route).unwrap();
    drop(route);
    let route = fixture.open_route(directory.path()).unwrap();
    disk.add_bad_range("entry/answers-0", 0..1);
    assert_rejected(fixture.collect_receipt(&route, &senders[0]), MixRejection::Overloaded);
    // The whole volume is offline.
    disk.fail_after(0);
    assert!(matches!(fixture.collect_receipt(&route, &senders[0]), Err(Error::Storage(_))));
    drop(disk);
    assert!(fixture.collect_receipt(&route, &senders[0]).unwrap());
}

/// After a failed sync, only a new write makes the cached envelopes reach the disk.
#[test]
fn start_writes_the_envelopes_of_an_open_slot_again() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.upload_envelopes(&route, 30);
    drop(route);
    let (disk, path) = (FaultyDisk::attach(&directory), directory.path().join("entry/envelopes-0"));
    let content = fs::read(&path).unwrap();
    fixture.open_route(directory.path()).unwrap();
    assert_eq!(disk.get_counters().written_size, content.len() as u64);
    assert_eq!(fs::read(path).unwrap(), content);
}

#[test]
fn last_slot_of_a_period_outlasts_55_minutes_without_its_mixes() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    // The last slot that ends within period 0 and has the route of slot 0.
    fixture.slot = fixture.test.network.get_slot(DEFAULT_PERIOD_MS / 600_000 - 2).unwrap();
    fixture.test.time_ms = fixture.slot.start_ms;
    let senders = fixture.upload_envelopes(&fixture.open_route(directory.path()).unwrap(), 1);
    fixture.test.time_ms = fixture.slot.end_ms + 55 * 60_000;
    let route = fixture.open_route(directory.path()).unwrap();
    route.exit.erase_expired(&fixture.get_time()).unwrap();
    assert!(!Entry::is_expired(&fixture.get_time(), &fixture.slot));
    fixture.complete_slot(&route).unwrap();
    assert!(fixture.collect_receipt(&route, &senders[0]).unwrap());
}

/// Takes the slot to its release, and then restores the exit's key in place of that.
fn release_and_restore(fixture: &mut Fixture, directory: &Path) -> (Batch, Vec<(LogId, Record)>) {
    let route = fixture.open_route(directory).unwrap();
    fixture.upload_envelopes(&route, 1);
    let key_file = fs::read(directory.join("exit/key-0")).unwrap();
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.send_batch(&route, &batch).unwrap();
    fs::remove_file(directory.join("exit/release-0")).unwrap();
    fs::write(directory.join("exit/key-0"), key_file).unwrap();
    (batch, route.exit.list_releases()[0].get_group(0))
}

#[test]
fn restored_exit_does_not_release_a_slot_again() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let (batch, _) = release_and_restore(&mut fixture, directory.path());
    let route = fixture.recover_route(directory.path()).unwrap();
    assert_rejected(fixture.send_batch(&route, &batch), MixRejection::NoCheckpoint);
    route.exit.resolve_recovered_key(0, true).unwrap();
    assert_rejected(fixture.send_batch(&route, &batch), MixRejection::Closed);
    assert_eq!(list_files(directory.path()), ["entry/batch-0"]);
}

/// Lying servers may have seen the groups that no block holds.
#[test]
fn restored_exit_repeats_an_uncommitted_release_exactly_and_only_for_the_same_batch() {
    for is_same_batch in [true, false] {
        let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
        let (batch, first) = release_and_restore(&mut fixture, directory.path());
        let (route, time) = (fixture.open_route(directory.path()).unwrap(), fixture.get_time());
        let mut items = batch.sign_part(&time.network, 0, &create_mix_key(0)).items;
        items.truncate(items.len() - usize::from(!is_same_batch));
        let (count, second) =
            (items.len(), fixture.release_items(&route, items).unwrap().get_group(0));
        match is_same_batch {
            true => assert!(first == second && first.len() > count),
            false => assert_eq!(second.iter().filter(|it| first.contains(it)).count(), count),
        }
    }
}

#[test]
fn start_with_another_identity_key_keeps_a_batch_and_a_release_for_the_right_one() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let senders = fixture.upload_envelopes(&route, 1);
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.send_batch(&route, &batch).unwrap();
    drop(route);
    // Mix 0 holds the batch, and mix 1 the release.
    for key_index in [0, 1] {
        let example = toml::from_str(include_str!("../../../../packaging/mix.example.toml"));
        let config =
            crate::MixConfig { data_directory: directory.path().into(), ..example.unwrap() };
        let result =
            crate::Mix::open(config, create_mix_key(key_index), fixture.test.network.clone());
        let error = result.err().expect("the mix started").to_string();
        assert!(error.contains("another identity key"), "{error}");
    }
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.complete_slot(&route).unwrap();
    assert!(fixture.collect_receipt(&route, &senders[0]).unwrap());
}

#[test]
fn start_with_another_identity_key_names_the_cause_and_keeps_the_slots() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let senders = fixture.upload_envelopes(&fixture.open_route(directory.path()).unwrap(), 1);
    let example = toml::from_str(include_str!("../../../../packaging/mix.example.toml"));
    let config = crate::MixConfig { data_directory: directory.path().into(), ..example.unwrap() };
    let result = crate::Mix::open(config, create_mix_key(2), fixture.test.network.clone());
    let error = result.err().unwrap().to_string();
    assert!(error.contains("another identity key"), "{error}");
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.complete_slot(&route).unwrap();
    assert!(fixture.collect_receipt(&route, &senders[0]).unwrap());
}
