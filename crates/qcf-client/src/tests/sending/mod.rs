//! Sending through the servers: outcomes, kills, and what the sender's link shows.

mod backups;
mod collection;
mod earlier_releases;
mod explanations;
mod locks;
mod suspensions;

use std::{
    collections::HashSet,
    future::pending,
    pin::pin,
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use qcf_protocol::{
    ReadRequest, Rejection, Request,
    mixing::{BEACON_INTERVAL_MS, EnvelopeSubmission, MixingRequest, TableKind},
};
use tokio::time::{Instant, advance, sleep, timeout};

use super::{
    simulated_mixing::MixingBehavior,
    simulation::{Behavior, COMMIT_TIME, Call, Simulation},
    user::{DAY_MS, PERIOD_MS, User, create_draft, create_note, get_ada, get_bob, list_notes},
};
use crate::{
    DraftStatus, FetchOptions, Outcome, PrivacyWarning, SendOptions, SendProgress, SendReport,
    SendStatus, core::Refusal,
};

pub const SLOT_S: u32 = 1200;

pub async fn send_without_waiting(user: &User) -> SendReport {
    let options = SendOptions::default().without_waiting();
    user.send_with_options(&create_draft("note"), &options, pending()).await.unwrap()
}

pub async fn resolve_status(user: &User) -> SendStatus {
    user.reopen().resolve_outbox().await.unwrap().remove(0).status
}

pub fn count_saved_records(simulation: &Simulation) -> usize {
    simulation.get_records(simulation.get_log(&get_ada())).len()
}

/// Sends a request while the servers have `behavior`.
pub async fn send_into(
    simulation: &Simulation,
    user: &User,
    behavior: MixingBehavior,
) -> SendReport {
    simulation.set_mixing_behavior(behavior);
    let report = user.send(&get_ada(), &create_note("in flight")).await.unwrap();
    simulation.set_mixing_behavior(MixingBehavior::Honest);
    report
}

/// Returns whether a call since the last check has named a mailbox to a server.
pub fn names_a_mailbox(simulation: &Simulation) -> bool {
    simulation.take_calls().iter().any(|call| match &call.request {
        Request::Fresh(_, query) => !query.0.is_empty(),
        Request::Read(ReadRequest::Range(range)) => {
            !matches!(TableKind::from_table(range.log.period), TableKind::Manifests { .. })
        }
        request => !matches!(request, Request::Mixing(_)),
    })
}

/// Returns the status of the only entry after a search.
pub async fn search_status(user: &User) -> SendStatus {
    user.reopen().search_unknown_records().await.unwrap();
    user.get_profile().list_outbox().unwrap().remove(0).status
}

/// Returns the distinct submissions of the calls since the last check.
fn take_uploads(simulation: &Simulation) -> Vec<EnvelopeSubmission> {
    let mut submissions = Vec::new();
    for call in simulation.take_calls() {
        if let Some(MixingRequest::Submit(submission)) = call.get_mixing_request()
            && !submissions.contains(submission)
        {
            submissions.push(submission.clone());
        }
    }
    submissions
}

/// Returns the number of connections that have asked for a manifest since the last check.
pub fn take_collection_count(simulation: &Simulation) -> usize {
    let calls = simulation.take_calls().into_iter().filter(Call::is_collection);
    HashSet::<_>::from_iter(calls.map(|call| call.operation)).len()
}

#[tokio::test(start_paused = true)]
async fn send_reports_each_step_and_collects_its_receipt_on_a_new_connection_when_it_is_due() {
    let simulation = Simulation::with_slots(4, SLOT_S);
    let (user, steps) = (User::new(&simulation), Arc::new(Mutex::new(Vec::new())));
    let recorded_steps = steps.clone();
    let options =
        SendOptions::default().with_progress(move |step| recorded_steps.lock().push(step));
    let start = Instant::now();
    let report = user.send_with_options(&create_draft("note"), &options, pending()).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Saved(_)) && report.privacy_warning.is_none());
    use SendProgress::{Accepted, Connecting, Uploading, Working};
    assert!(matches!(
        steps.lock()[..],
        [Connecting, .., Working { percent: 100 }, Uploading { .. }, Accepted { .. }]
    ));
    let mut calls = simulation.take_calls();
    calls.dedup_by_key(|call| (call.operation, call.is_upload()));
    let [terms, upload, collection] = calls.try_into().unwrap();
    assert!(
        terms.operation == upload.operation && upload.is_upload() && collection.is_collection()
    );
    assert!((1284..=1357).contains(&(collection.time - start).as_secs()));
}

#[tokio::test(start_paused = true)]
async fn envelope_that_may_have_left_is_never_sealed_again_and_refused_only_with_a_proof() {
    let rejections = [Rejection::Expired, Rejection::Invalid, Rejection::Overloaded];
    let rejections = rejections.map(MixingBehavior::RejectUpload);
    let losses = [MixingBehavior::StallUpload, MixingBehavior::AbandonBatch];
    for behavior in rejections.into_iter().chain(losses) {
        let simulation = Simulation::new(4);
        let user = User::new(&simulation);
        let report = send_into(&simulation, &user, behavior).await;
        match (behavior, &report.outcome) {
            (MixingBehavior::RejectUpload(_), Outcome::Unknown(_) | Outcome::Saved(_))
            | (MixingBehavior::StallUpload, Outcome::Refused(Refusal::NotInSlot))
            | (MixingBehavior::AbandonBatch, Outcome::Refused(Refusal::BatchAbandoned)) => {}
            result => panic!("{result:?}"),
        }
        let is_saved = matches!(resolve_status(&user).await, SendStatus::Saved(_));
        assert_eq!(is_saved, rejections.contains(&behavior), "{behavior:?}");
        assert_eq!(count_saved_records(&simulation), usize::from(is_saved));
        assert_eq!(take_uploads(&simulation).len(), 1, "{behavior:?}");
        let draft = user.get_profile().get_sent_draft(&report.id.unwrap()).unwrap();
        assert_eq!(draft.unwrap().note, "in flight");
    }
}

#[tokio::test(start_paused = true)]
async fn send_is_refused_only_with_a_proof_once_a_concurrent_command_may_have_uploaded_it() {
    let simulation = Simulation::new(4);
    let user = User::new(&simulation);
    let resolve_concurrently = async {
        sleep(Duration::from_secs(2)).await;
        // The first step of a process that cannot see the running send, as on a system without OFD locks.
        let id = user.get_profile().list_outbox().unwrap()[0].get_id();
        user.reopen().get_profile().defer_upload_repeat(id).unwrap();
    };
    let (report, ()) = tokio::join!(
        send_into(&simulation, &user, MixingBehavior::OfflineUpload),
        resolve_concurrently
    );
    assert!(matches!(report.outcome, Outcome::Refused(Refusal::NotInSlot)), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn interrupted_send_reports_what_is_true_and_a_later_call_finishes_it() {
    let mut observed_states = Vec::new();
    for delay_ms in (5..2500).step_by(45).chain([4000, 6000]) {
        let simulation = Simulation::new(4);
        let (user, draft) = (User::new(&simulation), create_draft("note"));
        let stop = sleep(Duration::from_millis(delay_ms));
        let report = user.send_with_options(&draft, &SendOptions::default(), stop).await.unwrap();
        user.reopen().resolve_outbox().await.unwrap();
        simulation.advance_time(10_000);
        let entries = user.reopen().resolve_outbox().await.unwrap();
        assert_eq!(take_uploads(&simulation).len(), entries.len(), "{delay_ms} ms");
        if let Outcome::Refused(_) = report.outcome {
            let status = user.get_profile().get_draft_status(&draft.id).unwrap();
            assert_eq!(
                (status, count_saved_records(&simulation)),
                (Some(DraftStatus::Unsent(draft)), 0)
            );
        } else {
            assert!(matches!(entries[0].status, SendStatus::Saved(_)), "{delay_ms} ms");
            assert_eq!(count_saved_records(&simulation), 1);
        }
        observed_states.push((report.receipt_due_ms.is_some(), report.is_accepted));
    }
    observed_states.dedup();
    assert_eq!(observed_states, [(false, false), (true, false), (true, true), (false, true)]);
}

#[tokio::test(start_paused = true)]
async fn nothing_leaves_before_the_envelope_is_stored_and_no_later_disk_failure_is_an_error() {
    for write_count in 0..4 {
        let simulation = Simulation::new(4);
        let user = User::new(&simulation);
        let client = user.reopen();
        client.get_profile().kill_after_writes(write_count);
        let result = client.send_draft(&create_draft("note")).await;
        let has_left = simulation.take_calls().iter().any(Call::is_upload);
        assert_eq!((result.is_ok(), has_left), (write_count >= 2, write_count >= 2));
        simulation.advance_time(10_000);
        assert!(!has_left || matches!(resolve_status(&user).await, SendStatus::Saved(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn request_without_a_receipt_still_gets_its_reply() {
    let simulation = Simulation::new(4);
    let (reporter, source) = (User::register(&simulation, &get_ada()), User::new(&simulation));
    let id = send_into(&simulation, &source, MixingBehavior::RepeatFingerprint).await.id.unwrap();
    reporter.fetch_fresh().await;
    let _ = reporter.reply(&id, &create_note("answer")).await.unwrap();
    assert_eq!(list_notes(&source.fetch_fresh().await), ["answer"]);
}

#[tokio::test(start_paused = true)]
async fn slots_with_little_cover_cause_a_warning() {
    let user = User::new(&Simulation::with_slots(4, 150));
    let expected = Some(PrivacyWarning::ShortSlots { slot_s: 150, cover_mean: 1.0 });
    assert_eq!(user.get_privacy_warning(), expected);
    assert_eq!(send_without_waiting(&user).await.privacy_warning, expected);
}

#[tokio::test(start_paused = true)]
async fn prepared_work_serves_one_send_with_its_backup_unless_it_is_too_old() {
    for (age_ms, is_valid) in [(30 * 60_000 - 5000, true), (80 * 60_000, false)] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let user = User::new(&simulation);
        user.get_codename().await.unwrap();
        // The beacon is as old as it can be.
        simulation.advance_time(BEACON_INTERVAL_MS - 1000);
        user.prepare_send().await.unwrap().unwrap();
        assert_eq!(take_uploads(&simulation), []);
        simulation.advance_time(age_ms);
        for expects_work in [!is_valid, true] {
            let has_worked = Arc::new(Mutex::new(false));
            let recorded = has_worked.clone();
            let options = SendOptions::default().without_waiting().with_progress(move |step| {
                *recorded.lock() |= matches!(step, SendProgress::Working { .. });
            });
            let report = user.send_with_options(&create_draft("note"), &options, pending()).await;
            assert!(report.unwrap().is_accepted);
            assert_eq!(*has_worked.lock(), expects_work, "after {age_ms} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn request_with_a_backup_is_accepted_after_two_blocks_and_one_padded_commit() {
    let simulation = Simulation::with_slots(40, SLOT_S);
    let user = User::new(&simulation);
    user.get_codename().await.unwrap();
    let start = Instant::now();
    assert!(send_without_waiting(&user).await.is_accepted);
    let limit = 2 * COMMIT_TIME + Duration::from_millis(1050);
    assert!(start.elapsed() < limit, "{:?}", start.elapsed());
}
