//! A send that cannot use its first slot takes a later one.

use super::*;
use crate::core::simulate_device_sleep;

/// The monotonic clock runs while a process is stopped, and stands while the device sleeps.
#[tokio::test(start_paused = true)]
async fn send_that_is_suspended_at_any_time_before_its_upload_takes_a_later_slot() {
    for (slot_s, duration_s) in [(1, 14), (1, 600), (SLOT_S, 1300), (SLOT_S, 7200)] {
        for is_asleep in [false, true] {
            for delay_ms in (5..).step_by(30) {
                let simulation = Simulation::with_slots(4, slot_s);
                let (user, draft) = (User::new(&simulation), create_draft("note"));
                let options = SendOptions::default();
                let mut send = pin!(user.send_with_options(&draft, &options, pending()));
                assert!(timeout(Duration::from_millis(delay_ms), &mut send).await.is_err());
                if simulation.take_calls().iter().any(Call::is_upload) {
                    break;
                }
                simulation.advance_time(duration_s * 1000);
                let resume_ms = simulation.lock().ledger.time_ms;
                match is_asleep {
                    true => simulate_device_sleep(Duration::from_secs(duration_s)),
                    false => advance(Duration::from_secs(duration_s)).await,
                }
                let outcome = send.await.unwrap().outcome;
                let case = format!("{duration_s} s after {delay_ms} ms, asleep: {is_asleep}");
                assert!(matches!(outcome, Outcome::Saved(_)), "{case}: {outcome:?}");
                assert_eq!(count_saved_records(&simulation), 1, "{case}");
                for submission in take_uploads(&simulation) {
                    let slot =
                        simulation.initial_network.get_mixing_slot(submission.envelopes[0].slot);
                    assert!(resume_ms < slot.unwrap().end_ms, "{case}: a closed slot");
                }
            }
        }
    }
}

/// Returns options under which the device sleeps for `duration_s` just before its first upload.
fn sleep_before_upload(simulation: &std::sync::Arc<Simulation>, duration_s: u64) -> SendOptions {
    let (simulation, first_upload) = (simulation.clone(), std::sync::Once::new());
    SendOptions::default().with_progress(move |progress| {
        if let SendProgress::Uploading { .. } = progress {
            first_upload.call_once(|| {
                simulation.advance_time(1000 * duration_s);
                simulate_device_sleep(Duration::from_secs(duration_s));
                simulation.set_all(Behavior::Dead);
            });
        }
    })
}

#[tokio::test(start_paused = true)]
async fn note_that_awaits_its_second_envelope_is_being_sent_and_never_refused() {
    let simulation = Simulation::new(4);
    let (user, draft) = (User::new(&simulation), create_draft("note"));
    let (profile, options) = (user.get_profile(), sleep_before_upload(&simulation, 60));
    let mut send = pin!(user.send_with_options(&draft, &options, pending()));
    timeout(Duration::from_secs(5), &mut send).await.unwrap_err();
    assert_eq!(profile.list_drafts_with_sending_flag().unwrap(), [(draft.clone(), true)]);
    assert_eq!(profile.count_outbox_entries().unwrap(), 0);

    simulation.set_all(Behavior::Honest);
    let report = send.await.unwrap();
    let [entry] = profile.list_outbox().unwrap().try_into().unwrap();
    assert!(matches!(report.outcome, Outcome::Saved(_)) && report.id == Some(entry.get_id()));
    assert_eq!((profile.list_drafts().unwrap(), count_saved_records(&simulation)), (vec![], 1));
    assert_eq!(profile.list_mailboxes().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn suspended_send_that_a_manifest_has_refused_seals_no_second_envelope() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (user, draft) = (User::new(&simulation), create_draft("note"));
    simulation.set_mixing_behavior(MixingBehavior::OfflineUpload);
    let mut send = pin!(user.send_draft(&draft));
    timeout(Duration::from_secs(10), &mut send).await.unwrap_err();
    simulation.advance_time(7_200_000);
    advance(Duration::from_secs(7200)).await;
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    user.reopen().resolve_outbox().await.unwrap();
    assert_eq!(user.get_profile().list_outbox().unwrap()[0].status, crate::SendStatus::Refused);
    let outcome = send.await.unwrap().outcome;
    assert!(matches!(outcome, Outcome::Refused(_)), "the send has continued");
    assert_eq!(count_saved_records(&simulation), 0);
}
