//! Envelopes that arrive after the end of a short slot.

use qcf_store::fault_injection::{FaultyDisk, PowerLoss};
use tempfile::tempdir;

use super::{rules::add_reservation, *};
use crate::cover::{get_batch_limit, get_cover_limit};

/// Each batch gets 12 cover records from each mix.
const SHORT_SETTINGS: SlotSettings = SlotSettings {
    slot_s: 1,
    pass_limit_per_s: 400,
    cover_per_mailbox_per_hour: 14_400,
    ..SETTINGS
};

/// Returns a sender who has uploaded, and one who has only reserved.
fn start_slot(fixture: &mut Fixture, route: &Route) -> [Sender; 2] {
    let offer = fixture.get_offer(route).unwrap();
    let late_sender = fixture.create_sender(&offer);
    add_reservation(route, &fixture.get_time(), &late_sender).unwrap();
    [fixture.upload_envelopes(route, 1).remove(0), late_sender]
}

/// Runs both batches from their current stage, and adds each release to `releases`. It uploads
/// `unacknowledged` after the first one.
fn run_batches(
    fixture: &mut Fixture,
    route: &Route,
    unacknowledged: &mut Option<&Sender>,
    releases: &mut Vec<Vec<(LogId, Record)>>,
) -> Result<()> {
    let first = fixture.test.network.get_slot(0).unwrap();
    for slot in [first, first.to_late_batch()] {
        fixture.slot = slot;
        if route.entry.is_unanswered(slot.number) {
            let batch = fixture.fix_batch(route)?;
            fixture.send_batch(route, &batch)?;
            releases.extend(route.exit.list_releases().first().map(|it| it.get_group(0)));
        }
        let has_release = route.exit.is_releasing(slot.number);
        if has_release || route.entry.is_unanswered(slot.number) {
            fixture.complete_slot(route)?;
        }
        unacknowledged.map(|sender| route.upload(sender)).transpose()?;
        *unacknowledged = None;
    }
    Ok(())
}

#[test]
fn crash_at_any_disk_call_loses_no_late_envelope_and_releases_no_record_twice() {
    for call_count in 0.. {
        for power_loss in [PowerLoss::KeepAll, PowerLoss::DropAll] {
            let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SHORT_SETTINGS));
            let disk = FaultyDisk::attach(&directory);
            let route = fixture.open_route(directory.path()).unwrap();
            let senders = start_slot(&mut fixture, &route);
            let (mut unacknowledged, mut releases) = (Some(&senders[1]), Vec::new());
            disk.fail_after(call_count);
            let result = run_batches(&mut fixture, &route, &mut unacknowledged, &mut releases);

            let (image, case) = (tempdir().unwrap(), format!("{power_loss:?}, call {call_count}"));
            disk.write_image(&image, power_loss);
            let _image_disk = FaultyDisk::attach(&image);
            let route = fixture.open_route(image.path()).unwrap();
            run_batches(&mut fixture, &route, &mut unacknowledged, &mut releases).expect(&case);
            assert!(senders.iter().all(|it| fixture.collect_receipt(&route, it).expect(&case)));
            releases.dedup();
            let [first, late] = &releases[..] else {
                panic!("{case}: {} releases", releases.len())
            };
            assert!(late.len() > 1 && late.iter().all(|record| !first.contains(record)), "{case}");
            assert!(
                list_files(image.path()).iter().all(|name| name.contains("answers-")),
                "{case}"
            );
            if result.is_ok() {
                return assert!(call_count > 80, "{case}");
            }
        }
    }
}

#[test]
fn late_batch_of_a_lying_entry_repeats_no_record_and_stays_within_the_limit() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SHORT_SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    start_slot(&mut fixture, &route);
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.send_batch(&route, &batch).unwrap();
    let items = batch.sign_part(&fixture.test.network, 0, &create_mix_key(0)).items;
    let first = route.exit.list_releases().remove(0);
    fixture.slot = fixture.slot.to_late_batch();
    assert_rejected(fixture.release_items(&route, items.clone()), MixRejection::Pending);
    route.exit.finish_release(&first).unwrap();
    drop(route);

    let route = fixture.recover_route(directory.path()).unwrap();
    assert_eq!(route.exit.list_recovered_keys(), [(fixture.slot, first.count_records() as u64)]);
    route.exit.resolve_recovered_key(fixture.slot.number, false).unwrap();
    let excess = vec![items[0]; get_batch_limit(&fixture.slot) - items.len() + 1];
    assert_rejected(fixture.release_items(&route, excess), MixRejection::Invalid);
    let late = fixture.release_items(&route, items).unwrap();
    let late_records =
        Vec::from_iter((0..late.count_groups()).flat_map(|index| late.get_group(index)));
    assert!(first.get_group(0).iter().all(|record| !late_records.contains(record)));
}

#[test]
fn unused_reservation_causes_no_release_and_leaves_no_key() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SHORT_SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let [sender, killed_sender] = start_slot(&mut fixture, &route);
    fixture.complete_slot(&route).unwrap();
    assert!(fixture.collect_receipt(&route, &sender).unwrap());
    assert_rejected(fixture.collect_receipt(&route, &killed_sender), MixRejection::Pending);

    fixture.slot = fixture.slot.to_late_batch();
    assert_rejected(fixture.fix_batch(&route), MixRejection::Closed);
    assert_rejected(route.upload(&killed_sender), MixRejection::Closed);
    route.entry.erase_slot(fixture.slot.number).unwrap();
    route.exit.remove_answers(&fixture.get_time(), &fixture.sign_credential()).unwrap();
    assert_rejected(fixture.collect_receipt(&route, &killed_sender), MixRejection::Absent);
    assert_eq!(list_files(directory.path()), ["entry/answers-0"]);
}

#[test]
fn slot_whose_pass_limit_holds_only_two_covers_waits_for_a_reserved_envelope() {
    let settings = SlotSettings { pass_limit_per_s: 150, ..SHORT_SETTINGS };
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(settings));
    let (route, slot) = (fixture.open_route(directory.path()).unwrap(), fixture.slot);
    let [sender, late_sender] = start_slot(&mut fixture, &route);
    let mut senders = fixture.upload_envelopes(&route, 150 - 2 * get_cover_limit(&slot) - 2);
    let time = fixture.get_time();
    let is_due = |now_ms| route.entry.poll_batch_due(&AgreedTime { now_ms, ..time.clone() }, &slot);
    let deadline_ms = slot.get_upload_deadline_ms();
    assert!(!is_due(deadline_ms - 1) && is_due(deadline_ms));
    assert!(route.upload(&late_sender).unwrap() && is_due(slot.end_ms));
    fixture.complete_slot(&route).unwrap();
    senders.extend([sender, late_sender]);
    assert!(senders.iter().all(|sender| fixture.collect_receipt(&route, sender).unwrap()));
    assert_eq!(list_files(directory.path()), ["entry/answers-0"]);
}

#[test]
fn exit_takes_the_full_batch_of_an_entry_that_kept_no_room_for_a_late_one() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SHORT_SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let offer = fixture.get_offer(&route).unwrap();
    let count = fixture.slot.pass_limit as usize - get_cover_limit(&fixture.slot);
    let items = Vec::from_iter((0..count).map(|_| {
        let (log, record) = fixture.create_record();
        offer.seal_inner(log, &record, &mut fixture.rng).0
    }));
    fixture.test.time_ms = fixture.slot.end_ms;
    let release = fixture.release_items(&route, items).unwrap();
    assert!((count..=fixture.slot.pass_limit as usize).contains(&release.count_records()));
}

#[test]
fn restarted_entry_accepts_the_work_of_an_envelope_for_its_late_batch() {
    let settings = SlotSettings { record_difficulty: 64, ..SHORT_SETTINGS };
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(settings));
    let offer = fixture.get_offer(&fixture.open_route(directory.path()).unwrap()).unwrap();
    let (ticket, (log, record)) = (Ticket::generate(&mut fixture.rng), fixture.create_record());
    let challenge = offer.compute_challenge(&ticket);
    let work = Work::solve(&challenge, 64, || std::ops::ControlFlow::Continue(())).unwrap();
    let (envelope, key) = offer.seal(&ticket, work, log, &record, &mut fixture.rng);
    let sender = Sender { ticket, envelope, key };

    let route = fixture.open_route(directory.path()).unwrap();
    run_batches(&mut fixture, &route, &mut Some(&sender), &mut Vec::new()).unwrap();
    assert!(fixture.collect_receipt(&route, &sender).unwrap());
}
