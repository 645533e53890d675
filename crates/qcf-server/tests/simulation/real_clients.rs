//! The real client against real replicas, request handlers and registrars.

mod sends;

use std::time::Duration;

use qcf_client::{Address, FetchOptions, FetchReport, Freshness, MessageKind, Outcome};
use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{LogId, Plaintext, Record, RecordKind, Submission};
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    transport::Link,
    user::User,
};

fn get_address() -> Address {
    Address::parse("ada@news.example").unwrap()
}

fn list_notes(report: &FetchReport) -> Vec<&str> {
    report.messages.iter().map(|message| message.note.as_str()).collect()
}

/// Returns a registered user who has fetched the notice of that registration.
async fn create_recipient(cluster: &mut Cluster) -> User {
    let recipient = cluster.create_user();
    cluster.register_user(&recipient, &get_address()).await;
    let messages = cluster.fetch_inbox(&recipient).await.messages;
    assert!(matches!(&messages[..], [notice] if matches!(notice.kind, MessageKind::Notice { .. })));
    recipient
}

/// Submits a request with work through a new client, which gets its receipt.
async fn save_request(cluster: &mut Cluster, note: &str) {
    let (network, address) = (&cluster.network, get_address());
    let terms = network.get_work_terms_at(cluster.get_time_ms()).unwrap();
    let layout = network.get_latest_layout(terms.period);
    let mailbox = layout.get_mailbox(&network.select_mailbox(&address));
    let log = LogId { period: terms.period, mailbox };
    let plaintext = Plaintext::new(RecordKind::Request, note.as_bytes()).unwrap();
    let ephemeral = Ephemeral::generate(&mut cluster.rng);
    let (record, _) =
        Record::encrypt(network, &address, log, terms.expiry_s, &ephemeral, &plaintext);
    let submission = cluster.add_work(Submission { log, record, work: None });
    let sender = cluster.create_user();
    let submit = async { sender.get_core().start_operation().submit(&submission).await };
    let outcome = cluster.run_client(10_000, submit).await;
    assert!(matches!(outcome, Outcome::Saved(_)), "{outcome:?}");
}

#[test]
fn a_user_registers_and_fetches_a_request_while_f_servers_are_down() {
    Setup::for_real_clients(7).run(async |cluster| {
        cluster.wait_for_members().await;
        cluster.crash_server(0).await;
        cluster.set_paused(3, true);
        let recipient = create_recipient(cluster).await;
        save_request(cluster, "first contact").await;
        let report = cluster.fetch_inbox(&recipient).await;
        assert_eq!(report.freshness, Freshness::Fresh);
        assert_eq!(list_notes(&report), ["first contact"]);
    });
}

#[test]
fn a_fetch_without_a_quorum_has_the_saved_request_and_is_stale() {
    Setup::for_real_clients(4).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        save_request(cluster, "before the outage").await;
        cluster.wait_for_members().await;
        cluster.crash_server(0).await;
        cluster.crash_server(1).await;
        let report = cluster.fetch_inbox(&recipient).await;
        assert_eq!(report.freshness, Freshness::Stale);
        assert_eq!(list_notes(&report), ["before the outage"]);

        cluster.start_server(0).await;
        let report = cluster.fetch_inbox(&recipient).await;
        assert_eq!((report.freshness, report.messages.len()), (Freshness::Fresh, 0));
    });
}

#[test]
fn a_saved_request_is_fetched_once_across_a_power_loss_everywhere() {
    Setup::for_real_clients(4).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        save_request(cluster, "before the power loss").await;
        let client = recipient.client.clone();
        let fetch =
            cluster.spawn_client(async move { client.fetch(&FetchOptions::default()).await });
        // The connection takes 50 ms, so the read is on its way.
        cluster.run_for(60).await;
        cluster.restart_founders(PowerLoss::DropAll).await;
        let report = cluster.run_client(60_000, fetch).await.unwrap().unwrap();
        assert_eq!(report.freshness, Freshness::Fresh);
        assert_eq!(list_notes(&report), ["before the power loss"]);

        let recipient = cluster.restart_user(recipient);
        save_request(cluster, "after it").await;
        assert_eq!(list_notes(&cluster.fetch_inbox(&recipient).await), ["after it"]);
        cluster.check_convergence().await;
    });
}

#[test]
fn a_link_delays_and_drops_the_messages_of_its_own_client_only() {
    Setup::for_real_clients(4).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        *recipient.link.lock() = Link { one_way_delay: Duration::from_millis(400), loss_rate: 1.0 };
        let client = recipient.client.clone();
        let fetch =
            cluster.spawn_client(async move { client.fetch(&FetchOptions::default()).await });
        cluster.run_for(3000).await;
        save_request(cluster, "over a slow link").await;
        assert!(!fetch.is_finished());

        recipient.link.lock().loss_rate = 0.0;
        let start_ms = cluster.get_time_ms();
        let report = cluster.run_client(60_000, fetch).await.unwrap().unwrap();
        assert_eq!(list_notes(&report), ["over a slow link"]);
        assert!(cluster.get_time_ms() >= start_ms + 800);
    });
}
