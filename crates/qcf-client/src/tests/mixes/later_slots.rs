//! A send that cannot use its first slot takes a later one.

use std::{future::pending, pin::pin, time::Duration};

use qcf_protocol::envelope::MixRequest;
use tokio::time::{advance, sleep, timeout};

use super::{SLOT_S, count_saved_records, send_without_waiting, take_mix_requests};
use crate::{
    Outcome, SendOptions, SendProgress,
    core::simulate_device_sleep,
    tests::{
        simulated_mixes::MixBehavior,
        simulation::Simulation,
        user::{User, create_draft},
    },
};

/// Runs `call` while agreed time follows the runtime's clock.
async fn run_with_agreed_time<T>(simulation: &Simulation, call: impl Future<Output = T>) -> T {
    let advance_agreed_time = async {
        loop {
            sleep(Duration::from_millis(100)).await;
            simulation.advance_time(100);
        }
    };
    tokio::select! {
        output = call => output,
        output = advance_agreed_time => output,
    }
}

#[tokio::test(start_paused = true)]
async fn one_dead_mix_of_three_refuses_no_send_at_any_time() {
    // A round trip of 6 s leaves no time for a slot that ends within about a minute.
    for (slot_s, link_delay_s) in [(30, 0), (SLOT_S, 0), (SLOT_S, 6)] {
        let remaining_times_s = if link_delay_s == 0 { [2, 9, 25] } else { [25, 70, 200] };
        for dead_index in 0..3 {
            for (number, remaining_s) in (0..6).flat_map(|n| remaining_times_s.map(|s| (n, s))) {
                let simulation = Simulation::with_mixes(4, 3, slot_s);
                let end_ms = simulation.initial_network.get_slot(6 + number).unwrap().end_ms;
                simulation.lock().ledger.time_ms = end_ms - remaining_s * 1000;
                simulation.lock().link_delay = Duration::from_secs(link_delay_s);
                simulation.set_mix_behavior(MixBehavior::OneDead(dead_index));
                let user = User::new(&simulation);
                let report = run_with_agreed_time(&simulation, send_without_waiting(&user)).await;
                assert!(
                    report.is_accepted,
                    "mix {dead_index}, {remaining_s} s before the end of slot {number}: {report:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn send_without_any_working_route_is_refused_without_waiting_for_later_slots() {
    for (mix_count, behavior) in [(2, MixBehavior::OneDead(0)), (4, MixBehavior::Dead)] {
        let simulation = Simulation::with_mixes(4, mix_count, SLOT_S);
        simulation.set_mix_behavior(behavior);
        let user = User::new(&simulation);
        let report = timeout(Duration::from_secs(36), send_without_waiting(&user)).await.unwrap();
        assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
    }
}

/// The monotonic clock runs while a process is stopped, and stands while the device sleeps.
#[tokio::test(start_paused = true)]
async fn send_that_is_suspended_at_any_time_before_its_upload_takes_a_later_slot() {
    for (slot_s, duration_s) in [(1, 14), (1, 600), (SLOT_S, 700), (SLOT_S, 7200)] {
        for is_asleep in [false, true] {
            for delay_ms in (5..).step_by(30) {
                let simulation = Simulation::with_mixes(4, 4, slot_s);
                let (user, draft) = (User::new(&simulation), create_draft("note"));
                let options = SendOptions::default();
                let mut send = pin!(user.send_with_options(&draft, &options, pending()));
                assert!(timeout(Duration::from_millis(delay_ms), &mut send).await.is_err());
                let is_upload = |request: &MixRequest| matches!(request, MixRequest::Upload(_));
                if take_mix_requests(&simulation).iter().any(is_upload) {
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
                for request in take_mix_requests(&simulation) {
                    let MixRequest::Upload(envelope) = request else { continue };
                    let slot = simulation.initial_network.get_slot(envelope.slot).unwrap();
                    assert!(resume_ms < slot.get_upload_deadline_ms(), "{case}: a closed slot");
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn send_that_sleeps_while_it_stores_its_envelope_seals_another() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let (user, agreed_time) = (User::new(&simulation), simulation.clone());
    let first_upload = std::sync::Once::new();
    let options = SendOptions::default().with_progress(move |progress| {
        if let SendProgress::Uploading { .. } = progress {
            first_upload.call_once(|| {
                agreed_time.advance_time(60_000);
                simulate_device_sleep(Duration::from_secs(60));
            });
        }
    });
    let report = user.send_with_options(&create_draft("note"), &options, pending()).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Saved(_)), "{report:?}");
    let requests = take_mix_requests(&simulation);
    use MixRequest::{Collect, Offer, Reserve, Upload};
    assert!(
        matches!(
            requests[..],
            [Offer { .. }, Reserve(_), Offer { .. }, Reserve(_), Upload(_), Collect { .. }]
        ),
        "{requests:?}"
    );
}

/// Returns options under which the device sleeps for `duration_s` just before its first upload.
fn sleep_before_upload(simulation: &std::sync::Arc<Simulation>, duration_s: u64) -> SendOptions {
    let (simulation, first_upload) = (simulation.clone(), std::sync::Once::new());
    SendOptions::default().with_progress(move |progress| {
        if let SendProgress::Uploading { .. } = progress {
            first_upload.call_once(|| {
                simulation.advance_time(1000 * duration_s);
                simulate_device_sleep(Duration::from_secs(duration_s));
                simulation.set_mix_behavior(MixBehavior::Dead);
            });
        }
    })
}

#[tokio::test(start_paused = true)]
async fn note_that_awaits_its_second_envelope_is_being_sent_and_never_refused() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let (user, draft) = (User::new(&simulation), create_draft("note"));
    let (profile, options) = (user.get_profile(), sleep_before_upload(&simulation, 60));
    let mut send = pin!(user.send_with_options(&draft, &options, pending()));
    timeout(Duration::from_secs(5), &mut send).await.unwrap_err();
    assert_eq!(profile.list_drafts_with_sending_flag().unwrap(), [(draft.clone(), true)]);
    assert_eq!(profile.count_outbox_entries().unwrap(), 0);

    simulation.set_mix_behavior(MixBehavior::Honest);
    let report = send.await.unwrap();
    let [entry] = profile.list_outbox().unwrap().try_into().unwrap();
    assert!(matches!(report.outcome, Outcome::Saved(_)) && report.id == Some(entry.get_id()));
    assert_eq!((profile.list_drafts().unwrap(), count_saved_records(&simulation)), (vec![], 1));
    assert_eq!(profile.list_mailboxes().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn suspended_send_that_a_search_has_refused_seals_no_second_envelope() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let (user, draft) = (User::new(&simulation), create_draft("note"));
    simulation.set_mix_behavior(MixBehavior::OfflineUpload);
    let mut send = pin!(user.send_draft(&draft));
    timeout(Duration::from_secs(10), &mut send).await.unwrap_err();
    simulation.advance_time(7_200_000);
    advance(Duration::from_secs(7200)).await;
    simulation.set_mix_behavior(MixBehavior::Honest);
    user.reopen().search_unknown_records().await.unwrap();
    assert_eq!(user.get_profile().list_outbox().unwrap()[0].status, crate::SendStatus::Refused);
    let outcome = send.await.unwrap().outcome;
    assert!(matches!(outcome, Outcome::Refused(_)), "the send has continued");
    assert_eq!(count_saved_records(&simulation), 0);
}
