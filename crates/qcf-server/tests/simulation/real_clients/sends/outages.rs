//! Outages of any length, with the default periods and slots. The sender is offline from her acceptance on.

use qcf_client::{FetchReport, Freshness, KeyStatus};
use qcf_consensus::Channel;
use qcf_protocol::{Header, constants::DEFAULT_PERIOD_MS, registration::Step, testing::START_MS};
use qcf_server::replica::messages::{Query, RecoveryMessage, decode_message};
use qcf_testing::{disk::DiskImage, network::Message};

use super::*;

pub(super) const SLOT_MS: u64 = 1_200_000;
pub(super) const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// From the start of the network to the end of period 1.
const PERIOD_END_MS: u64 = 2 * DEFAULT_PERIOD_MS;
/// The ends of a slot within period 1, of its last slot, and of the slot that belongs to period 2.
const SLOT_ENDS_MS: [u64; 3] =
    [PERIOD_END_MS - 10 * DAY_MS, PERIOD_END_MS - SLOT_MS, PERIOD_END_MS];

/// How far a batch has come when the outage begins. Among 4 servers it has 2 hops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Open,
    Closed { hop_count: usize },
    Appended,
}

const STAGES: [Stage; 5] = [
    Stage::Open,
    Stage::Closed { hop_count: 0 },
    Stage::Closed { hop_count: 1 },
    Stage::Closed { hop_count: 2 },
    Stage::Appended,
];

pub(super) fn create_setup() -> Setup {
    Setup {
        slot_s: (SLOT_MS / 1000) as u32,
        cover_per_mailbox_per_hour: 24,
        ..Setup::for_mixing(4)
    }
}

fn get_header(cluster: &Cluster) -> Header {
    cluster.history.headers[&cluster.get_height()].clone()
}

/// Steps every clock to `elapsed_ms` after the start of the network.
fn set_clocks(cluster: &mut Cluster, elapsed_ms: u64) {
    cluster.skip_time(START_MS + elapsed_ms - cluster.get_true_time_ms());
}

/// Like [`set_clocks`], and waits for a block of that time.
pub(super) async fn advance_time(cluster: &mut Cluster, elapsed_ms: u64) {
    set_clocks(cluster, elapsed_ms);
    wait_for_time(cluster, elapsed_ms).await;
}

async fn wait_for_time(cluster: &mut Cluster, elapsed_ms: u64) {
    let has_time = |cluster: &Cluster| get_header(cluster).time_ms >= START_MS + elapsed_ms;
    cluster.wait_until("a block has the new time", 30_000, has_time).await;
}

/// Skips `duration_ms` while no server has power. Afterwards blocks are committed, but no hop or slice is.
pub(super) async fn run_outage(cluster: &mut Cluster, duration_ms: u64) {
    let elapsed_ms = get_header(cluster).time_ms - START_MS + duration_ms;
    for server in 0..4 {
        cluster.crash_server(server).await;
    }
    set_clocks(cluster, elapsed_ms);
    let is_job = |message: &Message| {
        message.channel == Channel::Recovery
            && matches!(
                decode_message(&message.bytes),
                Some(RecoveryMessage::Query(_, Query::Mixing(_)))
            )
    };
    cluster.peers.lock().conditions.filter =
        Some(Box::new(move |message| (!is_job(&message)).then_some(message)));
    for server in 0..4 {
        cluster.start_server(server).await;
    }
    wait_for_time(cluster, elapsed_ms).await;
}

pub(super) async fn finish_batches(cluster: &mut Cluster) {
    cluster.peers.lock().conditions.filter = None;
    let is_idle = |cluster: &Cluster| cluster.get_mixing_state().batches.is_empty();
    cluster.wait_until("the batches are finished", 120_000, is_idle).await;
}

/// Returns a sender whose request is accepted for the slot that ends at `slot_end_ms`.
async fn send_until_stage(cluster: &mut Cluster, slot_end_ms: u64, stage: Stage) -> User {
    advance_time(cluster, slot_end_ms - SLOT_MS / 2).await;
    let sender = cluster.create_user();
    assert!(send_without_waiting(cluster, &sender, "tip").await.is_accepted);
    let slot_ends_ms = cluster.get_mixing_state().batches.into_values().map(|it| it.slot.end_ms);
    assert_eq!(Vec::from_iter(slot_ends_ms), [START_MS + slot_end_ms]);
    if stage != Stage::Open {
        set_clocks(cluster, slot_end_ms);
    }
    let get_stage = |cluster: &Cluster| match cluster.get_mixing_state().batches.values().next() {
        Some(batch) if batch.closing_ms.is_none() => Stage::Open,
        Some(batch) => Stage::Closed { hop_count: batch.authors.len() },
        None => Stage::Appended,
    };
    cluster.wait_until("the batch has its stage", 30_000, |it| get_stage(it) == stage).await;
    sender
}

/// Returns the notes of a fetch that is fresh and has no warning.
pub(super) async fn fetch_completely(cluster: &mut Cluster, user: &User) -> Vec<String> {
    let FetchReport { messages, freshness, completeness, .. } = cluster.fetch_inbox(user).await;
    assert!(freshness == Freshness::Fresh && completeness.is_complete(), "{completeness:?}");
    assert!(completeness.get_deadline_ms().is_none_or(|it| Some(it) > completeness.latest_time_ms));
    let messages = messages.iter().filter(|it| !matches!(it.kind, MessageKind::Notice { .. }));
    messages.map(|message| message.note.as_str().to_owned()).collect()
}

async fn expect_saved_outcome(cluster: &mut Cluster, sender: &User) {
    let status = resolve_only_entry(cluster, sender).await;
    assert!(matches!(status, SendStatus::Saved(_)), "{status:?}");
}

/// The recipient fetches before the batch is finished, which must not close its period for her.
fn check_every_stage(duration_ms: u64) {
    for (index, stage) in STAGES.into_iter().enumerate() {
        // The last slot of a period is tried at every stage, and the other two in turn.
        for slot_end_ms in [SLOT_ENDS_MS[1], SLOT_ENDS_MS[index % 2 * 2]] {
            println!("{stage:?}, slot end {slot_end_ms}");
            create_setup().run(async |cluster| {
                let recipient = create_recipient(cluster).await;
                let sender = send_until_stage(cluster, slot_end_ms, stage).await;
                run_outage(cluster, duration_ms).await;
                let mut notes = fetch_completely(cluster, &recipient).await;
                assert_eq!(notes.is_empty(), stage != Stage::Appended);
                let recipient = cluster.restart_user(recipient);
                finish_batches(cluster).await;
                for _ in 0..2 {
                    notes.extend(fetch_completely(cluster, &recipient).await);
                }
                assert_eq!(notes, ["tip"]);
                expect_saved_outcome(cluster, &sender).await;
                cluster.check_convergence().await;
            });
        }
    }
}

#[test]
fn an_outage_of_an_hour_loses_no_request() {
    check_every_stage(HOUR_MS + SLOT_MS);
}

#[test]
fn an_outage_of_a_day_loses_no_request() {
    check_every_stage(DAY_MS);
}

#[test]
fn an_outage_of_a_month_loses_no_request() {
    check_every_stage(31 * DAY_MS);
}

#[test]
fn an_outage_of_three_months_loses_no_request() {
    check_every_stage(92 * DAY_MS);
}

#[test]
fn a_registration_after_the_outage_gets_the_key_of_the_extended_period() {
    create_setup().run(async |cluster| {
        let (renewing_user, log) =
            (create_recipient(cluster).await, Arc::new(RequestLog::default()));
        let new_user = cluster.create_intercepted_user(log.clone());
        // The keys end with period 5, and the request belongs to period 6.
        advance_time(cluster, 6 * DEFAULT_PERIOD_MS - HOUR_MS).await;
        fetch_completely(cluster, &renewing_user).await;
        send_until_stage(cluster, 6 * DEFAULT_PERIOD_MS, Stage::Open).await;
        run_outage(cluster, 365 * DAY_MS).await;
        finish_batches(cluster).await;
        let report = cluster.fetch_inbox(&renewing_user).await;
        assert_eq!(report.completeness.key_status, Some(KeyStatus::Expired));
        for user in [&renewing_user, &new_user] {
            cluster.register_user(user, &get_address()).await;
            assert_eq!(fetch_completely(cluster, user).await, ["tip"]);
        }

        // journal/bugs/fixed/mixing/batch-3.md. She reads the other device's notice after the extension has ended.
        let first_period = get_header(cluster).get_first_period(cluster.network.get_schedule());
        advance_time(cluster, get_header(cluster).time_ms - START_MS + 40 * DAY_MS).await;
        for _ in 0..2 {
            cluster.fetch_inbox(&renewing_user).await;
        }
        let devices = renewing_user.get_profile().list_devices().unwrap();
        let unknown = devices.iter().find(|device| !device.is_own).unwrap();
        let expected_ms = START_MS + u64::from(first_period) * DEFAULT_PERIOD_MS;
        assert!(first_period <= 6);
        assert_eq!(unknown.keys_start_ms, Some(expected_ms));

        // A claim that hides the extended period gets no key for it.
        let (mut claim, notice) = (log.0.lock().iter())
            .find_map(|request| {
                let Request::Registration(request) = request else { return None };
                let Step::CollectShares(shares) = &request.step else { return None };
                Some((request.claim.clone(), shares.notice.clone()))
            })
            .unwrap();
        claim.scope.extended_period = None;
        assert_eq!(
            notice.list_key_tables(&claim, &cluster.network),
            claim.list_tables(&cluster.network)
        );
    });
}

#[test]
fn a_reply_that_is_appended_after_the_end_of_polling_is_read() {
    create_setup().run(async |cluster| {
        let reporter = create_recipient(cluster).await;
        let source = send_until_stage(cluster, SLOT_ENDS_MS[0], Stage::Appended).await;
        let request = cluster.fetch_inbox(&reporter).await.messages.pop().unwrap();
        let draft = Draft::new(Recipient::SenderOf { request_id: request.id }, "go on");
        let options = SendOptions::default().without_waiting();
        let reply = reporter.send_with_options(&draft, &options, pending());
        assert!(cluster.run_client(TIMEOUT_MS, reply).await.unwrap().is_accepted);
        run_outage(cluster, 40 * DAY_MS).await;
        assert!(fetch_completely(cluster, &source).await.is_empty());
        finish_batches(cluster).await;
        assert_eq!(fetch_completely(cluster, &source).await, ["go on"]);
    });
}

#[test]
fn a_wiped_server_copies_the_extended_period_and_a_codename_restores_from_it() {
    create_setup().run(async |cluster| {
        let (recipient, source) = (create_recipient(cluster).await, cluster.create_user());
        let codename = cluster.run_client(TIMEOUT_MS, source.get_codename()).await.unwrap();
        let sent = send_without_waiting(cluster, &source, "tip").await;
        run_outage(cluster, 92 * DAY_MS).await;
        cluster.run_for(25_000).await;
        cluster.crash_server(3).await;
        cluster.servers[3].disk.data = DiskImage::create_empty().data;
        cluster.start_server(3).await;
        cluster.wait_for_members().await;
        assert_eq!(cluster.get_status(3).state_transfers_total, 1);
        cluster.crash_server(0).await;
        finish_batches(cluster).await;
        assert_eq!(fetch_completely(cluster, &recipient).await, ["tip"]);
        let (device, address) = (cluster.create_user(), get_address());
        let restore = cluster.run_client(TIMEOUT_MS, device.restore_requests(&address, &codename));
        assert_eq!(restore.await.unwrap().request_ids, [sent.id.unwrap()]);
    });
}

#[test]
fn an_extended_period_is_deleted_a_period_after_its_last_batch() {
    const PERIOD_MS: u64 = 30_000;
    Setup { period_ms: PERIOD_MS, ..Setup::for_mixing(4) }.run(async |cluster| {
        let (early_reader, late_reader) = (create_recipient(cluster).await, cluster.create_user());
        cluster.register_user(&late_reader, &get_address()).await;
        let sender = cluster.create_user();
        assert!(send_without_waiting(cluster, &sender, "tip").await.is_accepted);
        let period = get_only_entry(&sender).get_log().period;
        run_outage(cluster, PERIOD_MS).await;
        cluster.run_for(PERIOD_MS + 10_000).await;
        finish_batches(cluster).await;
        let close_ms = get_header(cluster).time_ms;
        cluster.run_for(PERIOD_MS - 3000).await;
        assert_eq!(fetch_notes(cluster, &early_reader).await, ["tip"]);

        let schedule = *cluster.network.get_schedule();
        let is_deleted =
            |cluster: &Cluster| get_header(cluster).get_first_period(&schedule) > period;
        cluster.wait_until("the period is deleted", 5000, is_deleted).await;
        assert!(get_header(cluster).time_ms >= close_ms + PERIOD_MS);
        for (reader, is_missed) in [(early_reader, false), (late_reader, true)] {
            let completeness = cluster.fetch_inbox(&reader).await.completeness;
            assert_eq!(completeness.list_missed_periods().contains(&period), is_missed);
            assert!(reader.get_profile().export_identity_key(period).unwrap().is_none());
        }
    });
}
