//! Across random period ends, every saved message is listed, or its period has a warning.

use qcf_client::{FetchOptions, FetchReport, Freshness, Message};
use qcf_protocol::{constants::DEFAULT_PERIOD_MS, testing::START_MS};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    long_notes::create_text,
    outages::{SLOT_MS, advance_time, create_setup, finish_batches, run_outage},
    *,
};

const SEED_COUNT: u64 = 3;

/// A profile, and the accepted notes that are addressed to it.
struct Party {
    user: User,
    /// The text and the period of each.
    expected_notes: Vec<(String, u32)>,
}

impl Party {
    fn new(user: User) -> Self {
        Self { user, expected_notes: Vec::new() }
    }

    /// The network is healthy, so the result must be fresh.
    async fn read(&self, cluster: &mut Cluster, is_sync: bool) -> FetchReport {
        let report = match is_sync {
            true => cluster
                .run_client(TIMEOUT_MS, self.user.sync(&FetchOptions::default()))
                .await
                .unwrap(),
            false => cluster.fetch_inbox(&self.user).await,
        };
        assert_eq!(report.freshness, Freshness::Fresh, "{:?}", report.completeness);
        assert!(report.completeness.get_checked_time_ms() <= Some(report.time_ms));
        report
    }

    /// Every batch must be finished.
    async fn check_notes(&self, cluster: &mut Cluster) {
        let missed_periods = self.read(cluster, false).await.completeness.list_missed_periods();
        let messages = self.user.get_profile().list_messages().unwrap();
        for (note, period) in &self.expected_notes {
            let count = messages.iter().filter(|it| it.note == *note).count();
            assert!(
                count == 1 || (count == 0 && missed_periods.contains(period)),
                "{note:.20} of period {period} is listed {count} times, and {missed_periods:?} are missed"
            );
        }
    }
}

/// Returns the text of `draft` and the period of its last record.
async fn send_accepted(cluster: &mut Cluster, sender: &User, draft: Draft) -> (String, u32) {
    let options = SendOptions::default().with_several_records().without_waiting();
    let send = sender.send_with_options(&draft, &options, pending());
    let report = cluster.run_client(TIMEOUT_MS, send).await.unwrap();
    assert!(report.is_accepted, "{report:?}");
    let entry = sender.get_profile().get_outbox_entry(&report.id.unwrap()).unwrap().unwrap();
    (draft.note, entry.get_log().period)
}

/// Advances to a minute after the start of the next slot, and waits for the batches of earlier ones.
async fn finish_slot(cluster: &mut Cluster) {
    let elapsed_ms = (cluster.get_true_time_ms() - START_MS).next_multiple_of(SLOT_MS);
    advance_time(cluster, elapsed_ms + 60_000).await;
    let is_finished = |cluster: &Cluster| {
        let mut batches = cluster.get_mixing_state().batches.into_values();
        batches.all(|batch| batch.slot.end_ms > START_MS + elapsed_ms)
    };
    cluster.wait_until("the batches of the slot are finished", 120_000, is_finished).await;
    cluster.get_send_terms().await;
}

/// Three sources write and sync in the last slots of a period, and the reporter answers at once. The first
/// note of each is long, and ends in the next period.
async fn run_period_end(cluster: &mut Cluster, rng: &mut StdRng) {
    let mut reporter = Party::new(create_recipient(cluster).await);
    let mut sources = [(); 3].map(|()| Party::new(cluster.create_user()));
    advance_time(cluster, DEFAULT_PERIOD_MS - rng.random_range(3..=4) * SLOT_MS + 60_000).await;
    cluster.get_send_terms().await;
    for slot_index in 0..7 {
        for (index, source) in sources.iter().enumerate() {
            for step in 0..if slot_index < 2 { 4 } else { 0 } {
                let is_first = source.user.get_profile().list_outbox().unwrap().is_empty();
                if rng.random_bool(if is_first { 0.2 } else { 0.6 }) {
                    source.read(cluster, true).await;
                    continue;
                }
                let text = create_text(if is_first { rng.random_range(1100..1500) } else { 10 });
                let draft = create_draft(&format!("{index}:{slot_index}:{step} {text:.1400}"));
                reporter.expected_notes.push(send_accepted(cluster, &source.user, draft).await);
            }
        }
        finish_slot(cluster).await;
        let is_request = |it: &Message| matches!(it.kind, MessageKind::Request { .. });
        let messages = reporter.read(cluster, rng.random()).await.messages;
        for request in messages.into_iter().filter(is_request).filter(|_| slot_index < 6) {
            let recipient = Recipient::SenderOf { request_id: request.id };
            let draft = Draft::new(recipient, format!("Re {:.6}", request.note));
            let source = &mut sources[request.note[..1].parse::<usize>().unwrap()];
            source.expected_notes.push(send_accepted(cluster, &reporter.user, draft).await);
        }
    }
    reporter.check_notes(cluster).await;
    for source in &sources {
        source.check_notes(cluster).await;
    }
}

/// journal/bugs/fixed/client/clients-1.md
#[test]
fn every_message_of_a_period_end_is_listed_or_warned_of() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        Setup { seed, ..create_setup() }.run(async |it| run_period_end(it, &mut rng).await);
    }
}

/// journal/bugs/fixed/client/history-106.md. A step of the clocks uses up no retention, so the periods are short.
#[test]
fn every_request_of_an_extended_period_is_listed_or_warned_of() {
    const PERIOD_MS: u64 = 30_000;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        Setup { seed, period_ms: PERIOD_MS, ..Setup::for_mixing(4) }.run(async |cluster| {
            cluster.get_send_terms().await;
            let sender = cluster.create_user();
            let expected_note = send_accepted(cluster, &sender, create_draft("tip")).await;
            run_outage(cluster, rng.random_range(3 * PERIOD_MS..8 * PERIOD_MS)).await;
            finish_batches(cluster).await;
            let mut devices = Vec::new();
            for _ in 0..3 {
                let user = create_recipient(cluster).await;
                devices.push(Party { user, expected_notes: vec![expected_note.clone()] });
            }
            for device in &devices {
                device.check_notes(cluster).await;
                cluster.run_for(rng.random_range(PERIOD_MS * 2 / 3..PERIOD_MS)).await;
            }
            let has_note = |device: &Party| {
                let messages = device.user.get_profile().list_messages().unwrap();
                messages.iter().any(|it| it.note == "tip")
            };
            assert!(
                has_note(&devices[0]) && !has_note(&devices[2]),
                "no fetch followed the deletion"
            );
        });
    }
}
