//! A request with a codename counts as accepted only together with its backup.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::envelope::MixRequest;
use tokio::time::{advance, sleep, timeout};

use super::{SLOT_S, send_without_waiting, take_mix_requests};
use crate::{
    Codename, FetchOptions, Outcome, Recipient, SendOptions, SendProgress,
    tests::{
        simulated_mixes::MixBehavior,
        simulation::{Behavior, Simulation},
        user::{User, create_draft, get_ada, get_bob, list_notes},
    },
};

async fn create_source(simulation: &Arc<Simulation>) -> (User, Codename) {
    let source = User::new(simulation);
    let codename = source.get_codename().await.unwrap();
    (source, codename)
}

fn take_upload_count(simulation: &Simulation) -> usize {
    let is_upload = |request: &&MixRequest| matches!(request, MixRequest::Upload(_));
    take_mix_requests(simulation).iter().filter(is_upload).count()
}

#[tokio::test(start_paused = true)]
async fn interrupted_send_is_accepted_only_if_a_mix_has_its_backup_too() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let (source, _) = create_source(&simulation).await;
    let mut states = Vec::new();
    for delay_ms in (5..5500).step_by(90) {
        let (draft, options) = (create_draft("note"), SendOptions::default());
        let stop = sleep(Duration::from_millis(delay_ms));
        let report = source.send_with_options(&draft, &options, stop).await.unwrap();
        states.push((take_upload_count(&simulation), report.is_accepted));
    }
    states.dedup();
    assert_eq!(states, [(0, false), (1, false), (2, false), (2, true)]);
}

#[tokio::test(start_paused = true)]
async fn send_whose_backup_finds_no_mix_is_not_accepted() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let ((source, _), steps) = (create_source(&simulation).await, Arc::new(Mutex::new(Vec::new())));
    let recorded_steps = steps.clone();
    let options = SendOptions::default().without_waiting();
    let options = options.with_progress(move |step| recorded_steps.lock().push(step));
    simulation.set_mix_behavior(MixBehavior::DeadAfterUpload);
    let report =
        source.send_with_options(&create_draft("note"), &options, pending()).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Unknown(_)) && !report.is_accepted, "{report:?}");
    assert!(!steps.lock().iter().any(|step| matches!(step, SendProgress::Accepted { .. })));
}

#[tokio::test(start_paused = true)]
async fn every_later_call_collects_the_receipt_of_a_backup_and_sends_no_second_one() {
    for caller in ["outbox", "sync", "watch", "codename", "early codename"] {
        let simulation = Simulation::with_mixes(4, 4, SLOT_S);
        let (source, _) = create_source(&simulation).await;
        assert!(send_without_waiting(&source).await.is_accepted);
        if caller != "early codename" {
            simulation.advance_time(2 * u64::from(SLOT_S) * 1000);
        }
        let client = source.reopen();
        match caller {
            "outbox" => drop(client.resolve_outbox().await.unwrap()),
            "sync" => drop(client.sync(&FetchOptions::default()).await.unwrap()),
            "watch" => {
                let watch = client.watch(Duration::from_secs(10), drop);
                timeout(Duration::from_secs(5), watch).await.unwrap_err();
            }
            _ => drop(client.back_up_requests().await.unwrap()),
        }
        assert_eq!(client.get_profile().list_missing_backups().unwrap(), [], "{caller}");
        assert_eq!(take_upload_count(&simulation), 2, "{caller}");
    }
}

#[tokio::test(start_paused = true)]
async fn interrupted_upload_without_a_backup_is_unconfirmed_until_it_is_finished() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let reporter = User::register(&simulation, &get_ada());
    let source = User::register(&simulation, &get_bob());
    source.get_codename().await.unwrap();
    simulation.set_mix_behavior(MixBehavior::StallUpload);
    let (mut draft, options) = (create_draft("tip"), SendOptions::default());
    draft.recipient = Recipient::Address { address: get_ada().as_str().into(), is_named: true };
    let stop = sleep(Duration::from_secs(3));
    let _ = source.send_with_options(&draft, &options, stop).await.unwrap();
    assert_eq!(source.get_profile().list_unconfirmed_requests().unwrap().len(), 1);
    simulation.set_mix_behavior(MixBehavior::Honest);
    assert_eq!(source.reopen().back_up_requests().await.unwrap(), []);
    assert!(source.get_profile().list_unconfirmed_requests().unwrap().is_empty());
    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["tip"]);
}

#[tokio::test(start_paused = true)]
async fn request_whose_upload_was_interrupted_is_saved_with_its_backup_or_stays_unconfirmed() {
    for is_slot_open in [true, false] {
        let simulation = Simulation::with_mixes(4, 4, SLOT_S);
        let reporter = User::register(&simulation, &get_ada());
        let (source, _) = create_source(&simulation).await;
        simulation.set_mix_behavior(MixBehavior::StallUpload);
        let (draft, options) = (create_draft("tip"), SendOptions::default());
        let stop = sleep(Duration::from_secs(3));
        let id = source.send_with_options(&draft, &options, stop).await.unwrap().id.unwrap();
        let list_unconfirmed_ids = || {
            let entries = source.get_profile().list_unconfirmed_requests().unwrap();
            Vec::from_iter(entries.iter().map(|entry| entry.get_id()))
        };
        assert_eq!(list_unconfirmed_ids(), [id]);
        simulation.set_mix_behavior(MixBehavior::Honest);
        if !is_slot_open {
            simulation.advance_time(2 * u64::from(SLOT_S) * 1000);
        }
        assert_eq!(source.reopen().back_up_requests().await.unwrap(), []);
        let counts = (reporter.fetch_fresh().await.messages.len(), list_unconfirmed_ids().len());
        assert_eq!(counts, if is_slot_open { (1, 0) } else { (0, 1) });
    }
}

#[tokio::test(start_paused = true)]
async fn backup_whose_mix_lost_it_is_sent_again_only_on_request() {
    let simulation = Simulation::with_mixes(4, 4, 1);
    let (source, _) = create_source(&simulation).await;
    simulation.set_mix_behavior(MixBehavior::DropEnvelope);
    let id = send_without_waiting(&source).await.id.unwrap();
    simulation.set_mix_behavior(MixBehavior::Honest);
    simulation.advance_time(60_000);
    source.resolve_outbox().await.unwrap();
    assert_eq!(source.get_profile().list_missing_backups().unwrap(), [id]);
    assert_eq!(take_upload_count(&simulation), 2);

    simulation.set_all(Behavior::NoQuorum);
    assert_eq!(source.back_up_requests().await.unwrap(), [id]);
    simulation.set_all(Behavior::Honest);
    assert_eq!(source.back_up_requests().await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn entry_that_a_suspended_send_turns_into_a_draft_again_gets_no_backup() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let ((source, codename), draft) = (create_source(&simulation).await, create_draft("note"));
    simulation.set_mix_behavior(MixBehavior::OfflineUpload);
    let mut send = pin!(source.send_draft(&draft));
    timeout(Duration::from_secs(10), &mut send).await.unwrap_err();
    simulation.advance_time(2 * u64::from(SLOT_S) * 1000);
    advance(Duration::from_secs(2 * u64::from(SLOT_S))).await;
    simulation.set_mix_behavior(MixBehavior::Honest);
    source.reopen().back_up_requests().await.unwrap();
    let id = send.await.unwrap().id.unwrap();
    let report = User::new(&simulation).restore_requests(&get_ada(), &codename).await.unwrap();
    assert_eq!(report.request_ids, [id]);
}
