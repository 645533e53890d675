//! A hot address is listed as a desk, with the default periods and slots.

use std::time::Duration;

use qcf_client::{FetchReport, Mailbox};
use qcf_protocol::testing::START_MS;

use super::{
    outages::{
        HOUR_MS, SLOT_MS, advance_time, create_setup, fetch_completely, finish_batches, run_outage,
    },
    *,
};

/// The start of a slot on the second day.
const START_TIME_MS: u64 = 24 * HOUR_MS;
/// The requests to the hot address in each slot. Cover has a mean of 8 for each mailbox.
const HOT_SEND_COUNT: usize = 60;

/// Returns a registered user who shares the hashed mailbox of [`get_address`].
async fn create_neighbor(cluster: &mut Cluster) -> User {
    let get_log = |address: &Address| cluster.network.select_request_log(0, address);
    let mut addresses =
        (0..).map(|index| Address::parse(&format!("user{index}@mail.example")).unwrap());
    let address = addresses.find(|it| get_log(it) == get_log(&get_address())).unwrap();
    let neighbor = cluster.create_user();
    cluster.register_user(&neighbor, &address).await;
    neighbor
}

async fn list_desk(cluster: &mut Cluster) {
    let mut proposal = cluster.create_change(None).proposal;
    proposal.parameters.layouts[0].desks.insert(get_address());
    let (epoch, approvers) = (proposal.epoch, &cluster.keys.servers[..4]);
    cluster.clients.change = Some(Change::create_approved(proposal, approvers));
    let has_epoch = |cluster: &Cluster| cluster.network.get_config().epoch == epoch;
    cluster.wait_until("the listing applies", 60_000, has_epoch).await;
    cluster.wait_for_members().await;
}

/// Has `count` requests accepted at once, and adds their notes to `notes`.
async fn send_requests(
    cluster: &mut Cluster,
    sender: &User,
    count: usize,
    notes: &mut Vec<String>,
) {
    let drafts =
        Vec::from_iter((notes.len()..).take(count).map(|it| create_draft(&format!("{it:04}"))));
    let options = SendOptions::default().without_waiting();
    let sends = drafts.iter().map(|draft| sender.send_with_options(draft, &options, pending()));
    let reports = cluster.run_client(TIMEOUT_MS, futures::future::join_all(sends)).await;
    assert!(reports.into_iter().all(|report| report.unwrap().is_accepted));
    notes.extend((notes.len()..).take(count).map(|index| format!("{index:04}")));
}

fn count_own_records(report: &FetchReport) -> usize {
    let reads = report.reads.iter().filter(|read| read.mailbox == Mailbox::Own);
    reads.flat_map(|read| &read.logs).map(|range| range.positions.clone().count()).sum()
}

async fn expect_notes(
    cluster: &mut Cluster,
    device: &User,
    mut notes: Vec<String>,
    expected: &[String],
) {
    notes.extend(fetch_completely(cluster, device).await);
    notes.sort();
    assert_eq!(notes, expected);
}

/// Returns the hot mailboxes that `qcf status` would show.
async fn list_hot_mailboxes(cluster: &mut Cluster) -> Vec<u32> {
    cluster.run_for(3000).await;
    let (user, timeout) = (cluster.create_user(), Duration::from_secs(10));
    let check_mixing = async {
        let health = user.get_core().check_health(timeout).await;
        user.get_core().check_mixing(&health, timeout).await
    };
    let growth = cluster.run_client(TIMEOUT_MS, check_mixing).await.unwrap().growth;
    growth.hot_mailboxes.iter().map(|it| it.mailbox).collect()
}

#[test]
fn the_neighbors_of_a_hot_address_recover_one_slot_after_its_listing_and_it_loses_nothing() {
    create_setup().run(async |cluster| {
        let (online, offline) = (create_recipient(cluster).await, create_recipient(cluster).await);
        let neighbor = create_neighbor(cluster).await;
        cluster.clients.is_sending_paused = true;
        advance_time(cluster, START_TIME_MS).await;
        cluster.fetch_inbox(&neighbor).await;
        let (mut sent_notes, mut fetched_notes, mut counts) = (Vec::new(), Vec::new(), Vec::new());
        let hot_mailbox = cluster.network.select_request_log(0, &get_address()).mailbox;
        for slot_index in 0..3 {
            // A new sender knows only the first epoch.
            let sender = cluster.create_user();
            send_requests(cluster, &sender, HOT_SEND_COUNT / 2, &mut sent_notes).await;
            if slot_index == 1 {
                list_desk(cluster).await;
            }
            send_requests(cluster, &sender, HOT_SEND_COUNT / 2, &mut sent_notes).await;
            advance_time(cluster, START_TIME_MS + (slot_index + 1) * SLOT_MS).await;
            finish_batches(cluster).await;
            counts.push(count_own_records(&cluster.fetch_inbox(&neighbor).await));
            fetched_notes.extend(fetch_completely(cluster, &online).await);
            assert_eq!(fetched_notes.len(), sent_notes.len());
            if slot_index == 1 {
                assert_eq!(list_hot_mailboxes(cluster).await, [hot_mailbox]);
            }
        }
        advance_time(cluster, START_TIME_MS + SLOT_MS + 2 * HOUR_MS).await;
        assert!(list_hot_mailboxes(cluster).await.is_empty());
        println!("the neighbor's records in each slot: {counts:?}");
        // The rest is cover.
        for (count, hot_count) in counts.into_iter().zip([HOT_SEND_COUNT, HOT_SEND_COUNT / 2, 0]) {
            assert!((hot_count..hot_count + 30).contains(&count), "{count} records");
        }
        expect_notes(cluster, &online, fetched_notes, &sent_notes).await;
        for device in [offline, create_recipient(cluster).await] {
            expect_notes(cluster, &device, Vec::new(), &sent_notes).await;
        }
    });
}

#[test]
fn an_outage_of_40_days_directly_after_a_listing_loses_no_request_of_either_mailbox() {
    create_setup().run(async |cluster| {
        let (recipient, sender) = (create_recipient(cluster).await, cluster.create_user());
        advance_time(cluster, 29 * START_TIME_MS).await;
        let mut sent_notes = Vec::new();
        send_requests(cluster, &sender, 1, &mut sent_notes).await;
        list_desk(cluster).await;
        send_requests(cluster, &sender, 1, &mut sent_notes).await;
        run_outage(cluster, 40 * 24 * HOUR_MS).await;
        assert!(cluster.get_true_time_ms() > START_MS + 2 * cluster.setup.period_ms);
        assert!(fetch_completely(cluster, &recipient).await.is_empty());
        finish_batches(cluster).await;
        for device in [recipient, create_recipient(cluster).await] {
            expect_notes(cluster, &device, Vec::new(), &sent_notes).await;
        }
    });
}
