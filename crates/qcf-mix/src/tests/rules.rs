//! What the entry and the exit accept from clients and from each other.

use qcf_protocol::envelope::Reservation;
use tempfile::tempdir;

use super::*;
use crate::{
    cover::{get_batch_limit, get_envelope_limit},
    time::MAX_CHECKPOINT_AGE_MS,
};

#[test]
fn every_sender_of_a_batch_of_several_parts_gets_her_own_receipt() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let offer = fixture.get_offer(&route).unwrap();
    let senders =
        Vec::from_iter((0..InnerEnvelope::PART_LENGTH).map(|_| fixture.create_sender(&offer)));
    std::thread::scope(|scope| {
        for chunk in senders.chunks(16) {
            scope.spawn(|| chunk.iter().for_each(|sender| assert!(route.upload(sender).unwrap())));
        }
    });
    assert_rejected(fixture.collect_receipt(&route, &senders[0]), MixRejection::Pending);
    fixture.complete_slot(&route).unwrap();
    for sender in senders.iter().step_by(7) {
        assert!(fixture.collect_receipt(&route, sender).unwrap());
    }
    let unknown_sender = fixture.create_sender(&offer);
    assert_rejected(route.upload(&unknown_sender), MixRejection::Closed);
    assert_rejected(fixture.collect_receipt(&route, &unknown_sender), MixRejection::Absent);
}

#[test]
fn both_mixes_add_cover_and_neither_keeps_the_order_of_its_input() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let offer = fixture.get_offer(&route).unwrap();
    fixture.upload_envelopes(&route, 20);
    let batch = fixture.fix_batch(&route).unwrap();
    let (time, key) = (fixture.get_time(), create_mix_key(0));
    assert!(
        batch.count_envelopes() > 20 && batch.sign_part(&time.network, 0, &key).items.is_sorted()
    );

    // A lying entry knows every record of its batch.
    let records = Vec::from_iter((0..20).map(|_| fixture.create_record()));
    let items =
        records.iter().map(|(log, record)| offer.seal_inner(*log, record, &mut fixture.rng).0);
    let part = Part::sign(&time.network, &fixture.slot, 20, 0, items.collect(), &key);
    let batch = route.exit.add_part(&time, part).unwrap().unwrap();
    let released =
        route.exit.fix_release(&time.network, batch, &mut fixture.rng).unwrap().get_group(0);
    let find_input = |record| records.iter().position(|input| input == record);
    let inputs = Vec::from_iter(released.iter().map(find_input));
    assert!(inputs.len() > 20 && !inputs.iter().flatten().is_sorted());
    assert!(inputs.chunk_by(|left, right| left.is_some() == right.is_some()).count() > 2);
}

#[test]
fn entry_offers_only_its_own_open_slots_under_a_recent_checkpoint() {
    let (directory, fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let (entry, time) = (fixture.open_route(directory.path()).unwrap().entry, fixture.get_time());
    assert!(entry.check_offer(&time, 4).is_ok());
    for number in [1, 6, u64::MAX] {
        assert_rejected(entry.check_offer(&time, number), MixRejection::UnknownSlot);
    }
    let stale = AgreedTime { now_ms: time.now_ms + MAX_CHECKPOINT_AGE_MS + 1, ..time.clone() };
    assert_rejected(entry.check_offer(&stale, 0), MixRejection::NoCheckpoint);
    let ended =
        AgreedTime { checkpoint_ms: fixture.slot.end_ms, now_ms: fixture.slot.end_ms, ..time };
    assert_rejected(entry.check_offer(&ended, 0), MixRejection::Closed);
}

#[test]
fn entry_serves_only_the_first_exit_key_also_after_a_restart() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let get_offer =
        |fixture: &mut Fixture| fixture.get_offer(&fixture.open_route(directory.path())?);
    let first = get_offer(&mut fixture).unwrap();
    assert_eq!(get_offer(&mut fixture).unwrap().get_offer(), first.get_offer());
    std::fs::remove_dir_all(directory.path().join("exit")).unwrap();
    assert_rejected(get_offer(&mut fixture), MixRejection::ExitUnavailable);
}

#[test]
fn entry_takes_one_envelope_for_each_ticket_up_to_the_limit() {
    let settings = SlotSettings { slot_s: 1, pass_limit_per_s: 104, ..SETTINGS };
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(settings));
    let route = fixture.open_route(directory.path()).unwrap();
    let offer = fixture.get_offer(&route).unwrap();
    let first = fixture.upload_envelopes(&route, get_envelope_limit(&fixture.slot)).remove(0);
    drop(route);

    let route = fixture.open_route(directory.path()).unwrap();
    assert!(!route.upload(&first).unwrap());
    let (log, record) = fixture.create_record();
    let (envelope, key) = offer.seal(&first.ticket, FREE_WORK, log, &record, &mut fixture.rng);
    assert_rejected(route.upload(&Sender { envelope, key, ..first }), MixRejection::Invalid);
    assert_rejected(route.upload(&fixture.create_sender(&offer)), MixRejection::SlotFull);
    assert_rejected(fixture.get_offer(&route), MixRejection::SlotFull);
}

pub(super) fn add_reservation(route: &Route, time: &AgreedTime, sender: &Sender) -> Result<()> {
    let reservation =
        Reservation { slot: 0, ticket_hash: sender.ticket.compute_hash(), work: FREE_WORK };
    route.entry.add_reservation(time, &reservation)
}

#[test]
fn no_slot_waits_beyond_its_end_and_only_a_paid_reservation_opens_a_late_batch() {
    for (slot_s, record_difficulty, expected) in
        [(1, 4, true), (1, 1 << 15, false), (19, 4, true), (20, 4, false), (600, 4, false)]
    {
        let mut fixture = Fixture::new(SlotSettings { slot_s, record_difficulty, ..SETTINGS });
        let (directory, slot, time) = (tempdir().unwrap(), fixture.slot, fixture.get_time());
        let route = fixture.open_route(directory.path()).unwrap();
        let offer = fixture.get_offer(&route).unwrap();
        let result = add_reservation(&route, &time, &fixture.create_sender(&offer));
        assert_eq!(result.is_ok(), record_difficulty == 4);
        let is_due = |slot, now_ms| {
            route.entry.poll_batch_due(&AgreedTime { now_ms, ..time.clone() }, &slot)
        };
        assert!(!is_due(slot, slot.end_ms - 1) && is_due(slot, slot.end_ms));
        fixture.fix_batch(&route).unwrap();
        let (late, deadline_ms) = (slot.to_late_batch(), slot.get_upload_deadline_ms());
        assert_eq!(route.entry.is_unanswered(late.number), expected);
        assert_eq!(
            [is_due(late, deadline_ms.max(slot.end_ms + 1) - 1), is_due(late, deadline_ms)],
            [!expected, true]
        );
    }
}

#[test]
fn every_acknowledged_reservation_gets_its_envelope_into_the_slot() {
    let mut fixture = Fixture::new(SlotSettings { slot_s: 1, pass_limit_per_s: 104, ..SETTINGS });
    let (directory, slot, time) = (tempdir().unwrap(), fixture.slot, fixture.get_time());
    let route = fixture.open_route(directory.path()).unwrap();
    let offer = fixture.get_offer(&route).unwrap();
    let senders =
        Vec::from_iter((0..get_envelope_limit(&slot)).map(|_| fixture.create_sender(&offer)));
    senders.iter().for_each(|sender| add_reservation(&route, &time, sender).unwrap());
    let extra_sender = fixture.create_sender(&offer);
    assert_rejected(add_reservation(&route, &time, &extra_sender), MixRejection::SlotFull);
    assert_rejected(route.upload(&extra_sender), MixRejection::SlotFull);

    let ended = AgreedTime { now_ms: slot.end_ms, ..time.clone() };
    assert_rejected(add_reservation(&route, &ended, &extra_sender), MixRejection::Closed);
    assert!(route.upload(&senders[0]).unwrap());
    fixture.fix_batch(&route).unwrap();
    assert!(!route.upload(&senders[0]).unwrap());
    assert_rejected(route.upload(&extra_sender), MixRejection::SlotFull);
    let slot = slot.to_late_batch();
    for sender in &senders[1..] {
        assert!(!route.entry.poll_batch_due(&ended, &slot));
        // A repeat through another relay may arrive before or after the envelope.
        add_reservation(&route, &ended, sender).unwrap();
        assert!(route.upload(sender).unwrap());
        add_reservation(&route, &time, sender).unwrap();
    }
    assert!(route.entry.poll_batch_due(&ended, &slot));
}

#[test]
fn reservation_that_waited_for_a_thread_is_refused_once_the_batch_is_due() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let (route, arrival) = (fixture.open_route(directory.path()).unwrap(), fixture.get_time());
    let offer = fixture.get_offer(&route).unwrap();
    let ended = AgreedTime { now_ms: fixture.slot.end_ms, ..arrival.clone() };
    assert!(route.entry.poll_batch_due(&ended, &fixture.slot));
    let sender = fixture.create_sender(&offer);
    assert_rejected(add_reservation(&route, &arrival, &sender), MixRejection::Closed);
}

#[test]
fn exit_drops_repeats_and_invalid_records_and_answers_every_envelope() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let (offer, (log, record)) = (fixture.get_offer(&route).unwrap(), fixture.create_record());
    let tagged =
        Record::create_cover(&G1Bytes([0; 48]), fixture.slot.expiry_s + 1, &mut fixture.rng);
    let contents =
        [(log, record), (log, record), (log, tagged), (LogId { mailbox: 3, ..log }, record)];
    let senders = contents.map(|content| fixture.seal_record(&offer, content));
    senders.iter().for_each(|sender| assert!(route.upload(sender).unwrap()));
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.send_batch(&route, &batch).unwrap();
    let released = route.exit.list_releases()[0].get_group(0);
    assert_eq!(released.iter().filter(|content| contents.contains(content)).count(), 1);

    fixture.complete_slot(&route).unwrap();
    let are_saved = senders.map(|sender| fixture.collect_receipt(&route, &sender).unwrap());
    assert_eq!(are_saved, [are_saved[0], !are_saved[0], false, false]);
}

#[test]
fn exit_takes_one_batch_from_the_entry_within_the_limit_and_before_the_deadline() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let (route, slot, time) =
        (fixture.open_route(directory.path()).unwrap(), fixture.slot, fixture.get_time());
    let add_part = |time: &AgreedTime, count: usize, signer: usize| {
        let items = vec![InnerEnvelope([0; _]); count.min(InnerEnvelope::PART_LENGTH)];
        let part =
            Part::sign(&time.network, &slot, count as u32, 0, items, &create_mix_key(signer));
        route.exit.add_part(time, part)
    };
    assert_rejected(add_part(&time, 1, 0), MixRejection::Closed);
    let forged = EntryCredential::sign(&time.network, &slot, &create_mix_key(1));
    assert_rejected(route.exit.issue_key(&time, &forged, &mut fixture.rng), MixRejection::Invalid);
    fixture.get_offer(&route).unwrap();
    assert_rejected(add_part(&time, 1, 1), MixRejection::Invalid);
    assert_rejected(add_part(&time, get_batch_limit(&slot) + 1, 0), MixRejection::Invalid);
    let late_ms = time.get_batch_deadline_ms(&slot) + 1;
    let late = AgreedTime { checkpoint_ms: late_ms, now_ms: late_ms, ..time.clone() };
    assert_rejected(add_part(&late, 1, 0), MixRejection::Closed);

    fixture.test.time_ms = slot.end_ms;
    let batch = add_part(&fixture.get_time(), 1, 0).unwrap().unwrap();
    assert!(add_part(&time, 2, 0).unwrap().is_none());
    let release = route.exit.fix_release(&time.network, batch, &mut fixture.rng).unwrap();
    route.exit.finish_release(&release).unwrap();
    assert!(add_part(&time, 2, 0).unwrap().is_none());

    // The exit's clock has stepped back to before the slot's end.
    let credential = fixture.sign_credential();
    route.exit.remove_answers(&time, &credential).unwrap();
    assert_rejected(
        route.exit.issue_key(&time, &credential, &mut fixture.rng),
        MixRejection::Closed,
    );
    assert_rejected(add_part(&time, 2, 0), MixRejection::Closed);
}

/// The groups of an early release would fill the exit's window until the end of their slot, and so
/// hold up the earlier slots of other entries.
#[test]
fn exit_takes_no_batch_before_the_end_of_its_slot() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    let senders = fixture.upload_envelopes(&route, 1);
    let batch = fixture.fix_batch(&route).unwrap();
    fixture.test.time_ms = fixture.slot.end_ms - 1;
    assert_rejected(fixture.send_batch(&route, &batch), MixRejection::Pending);
    assert!(route.exit.list_releases().is_empty());
    fixture.complete_slot(&route).unwrap();
    assert!(fixture.collect_receipt(&route, &senders[0]).unwrap());
}

/// A restarted entry repeats its batch before it asks for the answers.
#[test]
fn exit_without_a_recent_checkpoint_acknowledges_only_a_batch_that_it_has() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.upload_envelopes(&route, 1);
    let (batch, time) = (fixture.fix_batch(&route).unwrap(), fixture.get_time());
    let stale = AgreedTime { now_ms: time.now_ms + MAX_CHECKPOINT_AGE_MS + 1, ..time };
    let part = batch.sign_part(&stale.network, 0, &create_mix_key(0));
    assert_rejected(route.exit.add_part(&stale, part.clone()), MixRejection::NoCheckpoint);
    fixture.send_batch(&route, &batch).unwrap();
    route.exit.finish_release(&route.exit.list_releases()[0]).unwrap();
    assert!(route.exit.add_part(&stale, part).unwrap().is_none());
}

/// Clients ask again until they have the epoch of their slot's answers.
#[test]
fn entry_takes_no_answers_of_an_unknown_epoch() {
    let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
    let route = fixture.open_route(directory.path()).unwrap();
    fixture.upload_envelopes(&route, 1);
    let (batch, time) = (fixture.fix_batch(&route).unwrap(), fixture.get_time());
    fixture.send_batch(&route, &batch).unwrap();
    route.exit.finish_release(&route.exit.list_releases()[0]).unwrap();
    let (epoch, part) = route.exit.read_answers(&time, &fixture.sign_credential(), 0).unwrap();
    let download = route.entry.start_download(&batch).unwrap();
    assert_rejected(download.add_part(&time.network, epoch + 1, &part), MixRejection::Invalid);
    download.add_part(&time.network, epoch, &part).unwrap();
}

#[test]
fn entry_notices_an_exit_that_drops_the_records_of_one_mailbox() {
    for dropped_mailbox in [None, Some(1)] {
        let (directory, mut fixture) = (tempdir().unwrap(), Fixture::new(SETTINGS));
        let route = fixture.open_route(directory.path()).unwrap();
        let offer = fixture.get_offer(&route).unwrap();
        let batch = fixture.fix_batch(&route).unwrap();
        let (network, key) = (fixture.test.network.clone(), create_mix_key(0));
        // The exit releases another record in place of each one of that mailbox.
        let mut items = batch.sign_part(&network, 0, &key).items;
        for (item, mailbox) in items.iter_mut().zip(batch.list_cover_mailboxes()) {
            if mailbox == dropped_mailbox {
                let (log, record) = fixture.create_record();
                *item = offer.seal_inner(log, &record, &mut fixture.rng).0;
            }
        }
        let part = Part::sign(&network, &fixture.slot, items.len() as u32, 0, items, &key);
        let complete = route.exit.add_part(&fixture.get_time(), part).unwrap().unwrap();
        let release = route.exit.fix_release(&network, complete, &mut fixture.rng).unwrap();
        fixture.save_release(&release).unwrap();
        release.complete_answers().unwrap();
        let download = fixture.copy_answers(&route, &batch).unwrap();
        assert_eq!(download.verify_cover(&network), dropped_mailbox.is_none());
    }
}
