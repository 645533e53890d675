//! Mixes as processes: kills, pauses, a lost disk and a lying entry.

mod blocked_links;
mod disk;
mod restore;
mod slow_links;

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use qcf::cluster::{ClusterSpec, kill_processes};
use qcf_channel::gateway::Handler;
use qcf_client::core::{Collection, Core, SlotSearch, solve_work};
use qcf_crypto::{ed25519::SigningKey, ibe::Ephemeral};
use qcf_mix::Mix;
use qcf_protocol::{
    LogId, Network, Record, Request, Response, Slot,
    constants::UPLOAD_GRACE_MS,
    envelope::{
        AnswerKey, AnswerSecret, MixRejection, MixRequest, MixResponse, Part, Ticket, VerifiedOffer,
    },
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::harness::{QcfCommand, TestCluster, wait_until};

/// A client without a profile, which can stop between the steps of a send.
struct Sender {
    runtime: Runtime,
    core: Core,
}

struct Upload {
    slot: Slot,
    ticket: Ticket,
    key: AnswerKey,
}

/// Acknowledges envelopes and stores none.
struct DroppingEntry(Arc<dyn Handler>);

/// Replaces every answer, as an exit does that has dropped the records.
struct DroppingExit(Arc<dyn Handler>, Network, SigningKey);

fn launch_cluster(mix_count: usize) -> (TestCluster, Sender) {
    launch_cluster_with(mix_count, |_| {})
}

fn launch_cluster_with(
    mix_count: usize,
    edit_spec: impl FnOnce(&mut ClusterSpec),
) -> (TestCluster, Sender) {
    let cluster = TestCluster::create_with_mixes(4, mix_count, edit_spec);
    cluster.start_all();
    let network = qcf_ceremony::load_network(&cluster.get_layout().get_network_file()).unwrap();
    let core = Core::with_standard_transport(network, None, None);
    (cluster, Sender { runtime: Runtime::new().unwrap(), core })
}

fn list_fields(list: &Value, field: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

impl Sender {
    /// With `is_slot_held`, it takes a later slot, so that the entry sends no batch until the upload
    /// grace has passed.
    fn upload_record(&self, is_slot_held: bool) -> Upload {
        let slot = self.core.get_network().get_slot(0).unwrap();
        let lead_ms = if is_slot_held {
            UPLOAD_GRACE_MS - (slot.end_ms - slot.get_reservation_deadline_ms())
        } else {
            0
        };
        self.upload_with_hook(Duration::from_millis(lead_ms), |_| true)
    }

    /// Reserves a slot that leaves `lead`, and calls `on_reservation`. If that returns false, the
    /// envelope has another ticket, so that the reservation stays unused.
    fn upload_with_hook(
        &self,
        lead: Duration,
        on_reservation: impl FnOnce(&Slot) -> bool,
    ) -> Upload {
        self.runtime.block_on(async {
            let (operation, rng) = (self.core.start_operation(), &mut rand::rng());
            let mut pay_ticket = async |offer: &VerifiedOffer| {
                let (ticket, difficulty) =
                    (Ticket::generate(rng), offer.get_slot().record_difficulty);
                (ticket, solve_work(offer.compute_challenge(&ticket), difficulty).await.unwrap())
            };
            let mut search = SlotSearch::new(&operation);
            let (checkpoint, offer, reserved) = loop {
                let (checkpoint, offer) = search.find_offer(|_| lead).await.unwrap();
                let (ticket, work) = pay_ticket(&offer).await;
                if search.reserve_slot(offer.get_slot(), &ticket, work).await.unwrap() {
                    break (checkpoint, offer, (ticket, work));
                }
            };
            let slot = *offer.get_slot();
            let (ticket, work) =
                if on_reservation(&slot) { reserved } else { pay_ticket(&offer).await };
            let record =
                Record::create_cover(&Ephemeral::generate(rng).get_point(), slot.expiry_s, rng);
            let log = LogId { period: slot.period, mailbox: 3 };
            let (envelope, key) = offer.seal(&ticket, work, log, &record, rng);
            let deadline = checkpoint.to_instant(slot.get_upload_deadline_ms());
            operation.upload_envelope(&envelope, deadline).await.unwrap();
            Upload { slot, ticket, key }
        })
    }

    /// Waits until the slot is no longer pending, and returns whether `upload` has a valid receipt.
    fn collect_receipt(&self, upload: &Upload) -> bool {
        let mut collection = Collection::Pending;
        wait_until("the slot is no longer pending", || {
            let collect = async {
                self.core.start_operation().collect_answer(upload.slot.number, &upload.ticket).await
            };
            collection = self.runtime.block_on(collect).unwrap_or(Collection::Pending);
            collection != Collection::Pending
        });
        let Collection::Answer(answer) = collection else { return false };
        let proof = upload.key.open(&answer).unwrap();
        proof.map(|proof| proof.verify(&self.core.get_network()).unwrap()).is_some()
    }

    /// Returns the indexes of the entry and the exit.
    fn get_route(&self, slot: &Slot) -> [usize; 2] {
        let mixes = self.core.get_network().get_mixes().to_vec();
        [slot.entry, slot.exit]
            .map(|key| mixes.iter().position(|mix| mix.identity_key == key).unwrap())
    }
}

#[async_trait]
impl Handler for DroppingEntry {
    async fn handle(&self, request: Request) -> Response {
        let Request::Mix(mix_request) = &request else { return self.0.handle(request).await };
        match **mix_request {
            MixRequest::Upload(_) => Response::Mix(MixResponse::Done),
            MixRequest::Collect { .. } => {
                Response::Mix(MixResponse::Rejected(MixRejection::Absent))
            }
            _ => self.0.handle(request).await,
        }
    }
}

#[async_trait]
impl Handler for DroppingExit {
    async fn handle(&self, request: Request) -> Response {
        let mut response = self.0.handle(request).await;
        if let Response::Mix(MixResponse::Answers { part, .. }) = &mut response {
            let rng = &mut rand::rng();
            let items = part.items.iter().map(|_| AnswerSecret::generate(rng).seal(None, rng));
            let slot = self.1.get_slot(part.count.slot).unwrap();
            *part =
                Part::sign(&self.1, &slot, part.count.count, part.index, items.collect(), &self.2);
        }
        response
    }
}

#[test]
fn entry_counts_a_batch_whose_cover_gets_no_receipts() {
    let (cluster, sender) = launch_cluster_with(2, |spec| {
        spec.slot_settings.cover_per_mailbox_per_hour = 3600;
    });
    let get_count = |index, name: &str| fetch_mix_status(&cluster, index)[name].as_u64();
    wait_until("both entries have answers", || {
        (0..2).all(|index| get_count(index, "answered_batches_total") > Some(1))
    });
    assert_eq!([0, 1].map(|index| get_count(index, "incomplete_batches_total")), [Some(0); 2]);
    cluster.list_mixes()[1].stop().unwrap();
    let config = cluster.load_mix_config(1).unwrap();
    let (key, network) = (config.load_identity_key().unwrap(), config.load_network().unwrap());
    let mix = Mix::open(config, key.clone(), network.clone()).unwrap();
    sender.runtime.spawn(mix.serve_with(|handler| Arc::new(DroppingExit(handler, network, key))));
    wait_until("the honest entry notices", || get_count(0, "incomplete_batches_total") > Some(0));
}

#[test]
fn unused_reservation_does_not_delay_a_short_slot() {
    let (cluster, sender) = launch_cluster(2);
    let upload = sender.upload_with_hook(Duration::ZERO, |_| false);
    let start = std::time::Instant::now();
    assert!(sender.collect_receipt(&upload));
    assert!(start.elapsed() < Duration::from_secs(4), "the slot waited for the upload");
    let directory =
        cluster.load_mix_config(sender.get_route(&upload.slot)[1]).unwrap().data_directory;
    let key_file = directory.join(format!("exit/key-late-{}", upload.slot.number));
    wait_until("the exit has erased the late batch's key", || !key_file.try_exists().unwrap());
}

#[test]
fn envelope_that_arrives_after_its_slot_was_released_gets_a_receipt_from_a_restarted_exit() {
    let (cluster, sender) = launch_cluster(2);
    let mixes = cluster.list_mixes();
    let upload = sender.upload_with_hook(Duration::ZERO, |slot| {
        let exit = &mixes[sender.get_route(slot)[1]];
        let key_file = exit.get_directory().join(format!("data/exit/key-{}", slot.number));
        wait_until("the exit has the first batch", || !key_file.try_exists().unwrap());
        exit.kill().unwrap();
        true
    });
    cluster.start_mix(sender.get_route(&upload.slot)[1]).unwrap();
    assert!(sender.collect_receipt(&upload));
}

#[test]
fn acknowledged_envelope_outlasts_a_killed_entry_and_a_paused_and_killed_exit() {
    let (cluster, sender) = launch_cluster(2);
    let upload = sender.upload_record(true);
    let ([entry, exit], mixes) = (sender.get_route(&upload.slot), cluster.list_mixes());
    mixes[exit].pause().unwrap();
    mixes[entry].kill().unwrap();
    cluster.start_mix(entry).unwrap();
    let batch_file =
        mixes[entry].get_directory().join(format!("data/entry/batch-{}", upload.slot.number));
    wait_until("the entry has fixed its batch", || batch_file.try_exists().unwrap());
    kill_processes(&mixes).unwrap();

    let status = cluster.run_cluster_command(&["status"]).expect_json(0);
    assert_eq!(list_fields(&status["mixes"], "pid"), json!([null, null]));
    let status = cluster.run_cluster_command(&["up", "--mixes", "2"]).expect_json(0);
    assert_eq!(status["mixes"][1]["pid"], mixes[1].get_pid().unwrap().unwrap());
    assert!(sender.collect_receipt(&upload));
    wait_until("the entry has erased its batch", || !batch_file.try_exists().unwrap());

    let command = QcfCommand::new(&["mix", "--counts"]);
    let counts = command.with_option("--config", mixes[exit].get_config_file()).run_json();
    let mut counts = counts.expect_json(0)["counts"].as_array().unwrap().clone();
    counts.retain(|count| count["slot"] == upload.slot.number && count["count"] != 0);
    assert_eq!(list_fields(&counts.into(), "role"), json!(["entry", "exit"]));
}

#[test]
fn senders_pass_over_a_dead_mix_and_its_lost_disk_costs_only_its_open_slots() {
    let (cluster, sender) = launch_cluster(3);
    let lost = sender.upload_record(true);
    let [_, exit] = sender.get_route(&lost.slot);
    cluster.list_mixes()[exit].kill().unwrap();
    let status = cluster.create_client("operator").run(&["status"]).expect_json(0);
    let mut expected_states = ["active"; 3];
    expected_states[exit] = "unreachable";
    assert_eq!(list_fields(&status["mixes"], "state"), json!(expected_states));
    for upload in [(); 4].map(|()| sender.upload_record(false)) {
        assert!(sender.collect_receipt(&upload));
    }

    std::fs::remove_dir_all(cluster.load_mix_config(exit).unwrap().data_directory).unwrap();
    cluster.start_mix(exit).unwrap();
    assert!(!sender.collect_receipt(&lost));
    let mut uploads = std::iter::repeat_with(|| sender.upload_record(false)).take(100);
    let through_exit = uploads.find(|upload| sender.get_route(&upload.slot)[1] == exit).unwrap();
    assert!(sender.collect_receipt(&through_exit));
}

#[test]
fn removed_mix_serves_its_offered_slots_and_keeps_its_answers() {
    // A change applies two periods later.
    let (cluster, sender) = launch_cluster_with(2, |spec| spec.period_ms = 6000);
    let removed_key = sender.core.get_network().get_mixes()[1].identity_key;
    let config = cluster.change_parameters(|parameters| parameters.mixes.truncate(1)).unwrap();
    let mut uploads = vec![sender.upload_record(false)];
    while uploads.last().unwrap().slot.number < config.slot_history.first_slot {
        uploads.push(sender.upload_record(false));
    }
    assert_eq!(sender.get_route(&uploads.last().unwrap().slot), [0, 0]);
    assert!(uploads.iter().any(|upload| upload.slot.entry == removed_key));
    assert!(uploads.iter().all(|upload| sender.collect_receipt(upload)));
    let status = cluster.create_client("operator").run(&["status"]).expect_json(0);
    assert_eq!(list_fields(&status["mixes"], "is_draining"), json!([false, true]));
}

#[test]
fn status_names_a_stopped_mix_that_is_removed_and_still_has_slots() {
    let (cluster, _) = launch_cluster_with(2, |spec| spec.slot_settings.slot_s = 600);
    cluster.change_parameters(|parameters| parameters.mixes.truncate(1)).unwrap();
    cluster.list_mixes()[1].stop().unwrap();
    let text = cluster.create_client("operator").build_command(&["status"]).run_text().stdout;
    assert!(text.contains("still have slots and are not active: mix-1."), "{text}");
}

fn fetch_mix_status(cluster: &TestCluster, index: usize) -> Value {
    let text = qcf::admin_client::fetch_text(cluster.get_topology().mixes[index].admin, "/status");
    serde_json::from_str(&text.unwrap_or_default()).unwrap_or_default()
}

#[test]
fn removed_exit_is_drained_only_once_the_envelopes_at_its_entry_have_their_answers() {
    let (cluster, sender) = launch_cluster_with(2, |spec| {
        (spec.period_ms, spec.slot_settings.slot_s) = (15_000, 12);
    });
    let upload = sender.upload_record(true);
    let [_, exit] = sender.get_route(&upload.slot);
    cluster.change_parameters(|parameters| drop(parameters.mixes.remove(exit))).unwrap();
    wait_until("the removed mix is drained", || {
        let status = fetch_mix_status(&cluster, exit);
        let has_answers = fetch_mix_status(&cluster, 1 - exit)["answered_batches_total"] != 0;
        assert!(has_answers || status["pending_records"] != 0 || status["answered_slots"] != 0);
        status["is_drained"] == true
    });
    cluster.list_mixes()[exit].kill().unwrap();
    assert!(sender.collect_receipt(&upload));
    assert!(sender.collect_receipt(&sender.upload_record(false)));
    assert_eq!(fetch_mix_status(&cluster, 1 - exit)["is_drained"], false);
}

#[test]
fn lone_mix_is_entry_and_exit_and_its_metrics_cover_the_example_alerts() {
    let (cluster, _) = launch_cluster(1);
    let status = cluster.create_client("operator").run(&["status", "--probe-mixes"]).expect_json(0);
    assert_eq!(list_fields(&status["probes"], "outcome"), json!(["saved"]));
    let alert_rules = include_str!("../../../../packaging/mix-alerts.example.yml");
    crate::operations::expect_metrics(cluster.get_topology().mixes[0].admin, alert_rules);
}

#[test]
fn probe_names_a_mix_that_looks_active_and_drops_envelopes() {
    let (cluster, sender) = launch_cluster(3);
    cluster.list_mixes()[1].stop().unwrap();
    let config = cluster.load_mix_config(1).unwrap();
    let (key, network) = (config.load_identity_key().unwrap(), config.load_network().unwrap());
    let mix = Mix::open(config, key, network).unwrap();
    sender.runtime.spawn(mix.serve_with(|handler| Arc::new(DroppingEntry(handler))));
    let client = cluster.create_client("operator");
    wait_until("every mix is active", || {
        list_fields(&client.run(&["status"]).expect_json(0)["mixes"], "state")
            == json!(vec!["active"; 3])
    });

    let status = client.run(&["status", "--probe-mixes"]).expect_json(1);
    assert_eq!(status["suspects"], json!([1]), "{status}");
    assert_eq!(status["probes"].as_array().unwrap().len(), 6);
}
