//! The real client sends through real replicas that mix.

mod backups;
mod desks;
mod long_notes;
mod lying_servers;
mod outages;
mod outcomes;
mod period_ends;
mod queue;
mod receipts;
mod revocation;
mod revoked_reads;
mod threads;

use std::{future::pending, sync::Arc};

use parking_lot::Mutex;
use qcf_client::{
    Address, Draft, MessageKind, OutboxEntry, Outcome, PrivacyWarning, Receipt, Recipient,
    SendOptions, SendReport, SendStatus,
};
use qcf_protocol::{
    Change, ReadRequest, Request,
    mixing::{MixingRequest, get_manifest_log},
};
use qcf_testing::{
    cluster::{Cluster, Setup},
    interceptor::Interceptor,
    user::User,
};

/// Longer than a send waits for its receipt.
const TIMEOUT_MS: u64 = 300_000;

/// Records every request of a client.
#[derive(Default)]
struct RequestLog(Mutex<Vec<Request>>);

impl Interceptor for RequestLog {
    fn forward_request(&self, _: usize, request: &Request) -> bool {
        self.0.lock().push(request.clone());
        true
    }
}

impl RequestLog {
    fn count(&self, predicate: impl Fn(&Request) -> bool) -> usize {
        self.0.lock().iter().filter(|request| predicate(request)).count()
    }
}

fn get_address() -> Address {
    Address::parse("ada@news.example").unwrap()
}

fn create_draft(note: &str) -> Draft {
    Draft::new(Recipient::Address { address: get_address().as_str().into(), is_named: false }, note)
}

fn is_upload(request: &Request) -> bool {
    matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::Submit(_)))
}

fn is_manifest_request(request: &Request) -> bool {
    matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::FindManifests { .. }))
}

#[track_caller]
fn expect_receipt(report: &SendReport) -> &Receipt {
    let Outcome::Saved(receipt) = &report.outcome else { panic!("{:?}", report.outcome) };
    receipt
}

#[track_caller]
fn get_only_entry(user: &User) -> OutboxEntry {
    let [entry] = user.get_profile().list_outbox().unwrap().try_into().unwrap();
    entry
}

/// Returns a registered user, once the servers have a mixing key.
async fn create_recipient(cluster: &mut Cluster) -> User {
    let recipient = cluster.create_user();
    cluster.register_user(&recipient, &get_address()).await;
    cluster.get_send_terms().await;
    recipient
}

async fn send_note(cluster: &mut Cluster, sender: &User, note: &str) -> SendReport {
    cluster.run_client(TIMEOUT_MS, sender.send_draft(&create_draft(note))).await.unwrap()
}

async fn send_without_waiting(cluster: &mut Cluster, sender: &User, note: &str) -> SendReport {
    let (draft, options) = (create_draft(note), SendOptions::default().without_waiting());
    cluster
        .run_client(TIMEOUT_MS, sender.send_with_options(&draft, &options, pending()))
        .await
        .unwrap()
}

async fn resolve_only_entry(cluster: &mut Cluster, sender: &User) -> SendStatus {
    cluster.run_client(TIMEOUT_MS, sender.resolve_outbox()).await.unwrap();
    get_only_entry(sender).status
}

/// Returns the notes of the new requests and replies.
async fn fetch_notes(cluster: &mut Cluster, user: &User) -> Vec<String> {
    let messages = cluster.fetch_inbox(user).await.messages.into_iter();
    let messages = messages.filter(|it| !matches!(it.kind, MessageKind::Notice { .. }));
    messages.map(|message| message.note.as_str().to_owned()).collect()
}

#[test]
fn a_request_is_saved_at_the_position_where_its_recipient_reads_it_while_f_servers_are_down() {
    Setup::for_mixing(7).run(async |cluster| {
        let (recipient, sender) = (create_recipient(cluster).await, cluster.create_user());
        cluster.crash_server(0).await;
        cluster.set_paused(3, true);
        let report = send_note(cluster, &sender, "first contact").await;
        let receipt = expect_receipt(&report);
        assert!(matches!(report.privacy_warning, Some(PrivacyWarning::ShortSlots { .. })));

        let message = cluster.fetch_inbox(&recipient).await.messages.pop().unwrap();
        assert_eq!(
            (message.note.as_str(), message.id),
            ("first contact", receipt.compute_record_id())
        );
        assert_eq!(message.position, receipt.get_proof().position);
    });
}

#[test]
fn an_accepted_request_arrives_without_its_sender_who_gets_the_receipt_at_a_later_sync() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, sender) = (create_recipient(cluster).await, cluster.create_user());
        let report = send_without_waiting(cluster, &sender, "offline").await;
        assert!(report.is_accepted && matches!(report.outcome, Outcome::Unknown(_)), "{report:?}");
        assert!(report.acceptance_signers.unwrap().len() >= 3);
        let sender = cluster.restart_user(sender);
        assert!(matches!(get_only_entry(&sender).status, SendStatus::Accepted(_)));

        cluster.run_for(15_000).await;
        assert_eq!(fetch_notes(cluster, &recipient).await, ["offline"]);
        let sync = cluster.run_client(TIMEOUT_MS, sender.sync(&Default::default())).await.unwrap();
        assert!(matches!(
            sync.finished_sends[..],
            [OutboxEntry { status: SendStatus::Saved(_), .. }]
        ));
    });
}

#[test]
fn senders_of_one_batch_read_the_same_range_and_name_no_mailbox() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        let logs = [(); 3].map(|()| Arc::new(RequestLog::default()));
        let senders = logs.clone().map(|log| cluster.create_intercepted_user(log));
        let send = |(index, sender): (usize, &User)| {
            let (client, address) = (sender.client.clone(), format!("reporter{index}@news.example"));
            async move { client.send(&Address::parse(&address).unwrap(), &Default::default()).await }
        };
        let sends = futures::future::try_join_all(senders.iter().enumerate().map(send));
        let reports = cluster.run_client(TIMEOUT_MS, sends).await.unwrap();
        let manifest_log = get_manifest_log(expect_receipt(&reports[0]).get_proof().log.period);

        let list_ranges = |log: Arc<RequestLog>| {
            let requests = log.0.lock().clone().into_iter();
            Vec::from_iter(requests.filter_map(|request| match request {
                Request::Mixing(_) => None,
                Request::Read(ReadRequest::Range(range)) => Some((range.log, range.start, range.end)),
                request => panic!("{request:?}"),
            }))
        };
        let ranges = logs.map(list_ranges);
        assert!(matches!(ranges[0][..], [(log, ..)] if log == manifest_log), "{ranges:?}");
        assert!(ranges.iter().all(|other| *other == ranges[0]), "{ranges:?}");
    });
}

#[test]
fn a_manifest_of_several_chunks_is_downloaded_once() {
    // 1,500 rows of cover, which are 47 parts.
    Setup { cover_per_mailbox_per_hour: 300 * 3600, ..Setup::for_mixing(4) }.run(async |cluster| {
        let log = Arc::new(RequestLog::default());
        let sender = cluster.create_intercepted_user(log.clone());
        expect_receipt(&send_note(cluster, &sender, "note").await);
        let requests = log.0.lock();
        let reads = Vec::from_iter(requests.iter().filter(|it| matches!(it, Request::Read(_))));
        assert!(
            matches!(reads[..], [Request::Read(ReadRequest::Range(range))] if range.end > 32),
            "{reads:?}"
        );
    });
}

#[test]
fn a_client_that_knows_only_the_separate_mixes_follows_the_change_to_server_mixing() {
    Setup::for_real_clients(4).run(async |cluster| {
        let mut proposal = cluster.create_change(None).proposal;
        let settings = proposal.parameters.get_slot_settings();
        proposal.parameters = proposal.parameters.with_server_mixing(settings);
        cluster.clients.change =
            Some(Change::create_approved(proposal, &cluster.keys.servers[..4]));
        cluster
            .wait_until("the change applies", 30_000, |it| it.network.get_config().epoch == 1)
            .await;
        let (recipient, sender) = (create_recipient(cluster).await, cluster.create_user());
        expect_receipt(&send_note(cluster, &sender, "upgraded").await);
        assert_eq!(fetch_notes(cluster, &recipient).await, ["upgraded"]);
    });
}
