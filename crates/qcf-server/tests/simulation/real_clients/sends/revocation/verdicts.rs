//! What a profile says about a device follows the list of the checkpoint that it reports.

use std::time::Duration;

use qcf_client::{FetchOptions, SendOptions, WatchEvent};
use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{Record, Submission, registration::NamedSender};

use super::*;

/// Loses each read that is not for server 0, while `is_active`.
#[derive(Default)]
struct LaggingFirstServer {
    is_active: AtomicBool,
}

impl Interceptor for LaggingFirstServer {
    fn forward_request(&self, server: usize, request: &Request) -> bool {
        let is_read = matches!(request, Request::Read(_)) && self.is_active.load(Relaxed);
        !is_read || server == 0
    }
}

fn get_recipient() -> Address {
    Address::parse("bo@news.example").unwrap()
}

fn create_named_draft(note: &str) -> Draft {
    Draft::new(
        Recipient::Address { address: get_recipient().as_str().into(), is_named: true },
        note,
    )
}

/// Returns `sender` and `revoked_sender` of each request, as whether they are present.
fn list_verdicts(messages: &[Message]) -> Vec<(bool, bool)> {
    let get_verdict = |message: &Message| match &message.kind {
        MessageKind::Request { sender } => {
            Some((sender.is_some(), message.revoked_sender.is_some()))
        }
        _ => None,
    };
    messages.iter().filter_map(get_verdict).collect()
}

/// journal/bugs/fixed/revocation/desk-105.md
#[test]
fn no_read_after_a_revocation_shows_a_verified_sender_if_its_first_server_lags() {
    Setup::for_mixing(4).run(async |cluster| {
        let (phone, _) = register_device(cluster).await;
        let mut readers = Vec::new();
        for is_watch in [false, true] {
            let link = Arc::new(LaggingFirstServer::default());
            let reader = cluster.create_intercepted_user(link.clone());
            cluster.register_user(&reader, &get_recipient()).await;
            cluster.fetch_inbox(&reader).await;
            readers.push((reader, link, is_watch));
        }
        let draft = create_named_draft("name the source");
        expect_receipt(&cluster.run_client(TIMEOUT_MS, phone.send_draft(&draft)).await.unwrap());
        cluster.run_for(2000).await;
        cluster.peers.lock().conditions.cut_links = (1..4).map(|peer| (peer, 0)).collect();
        let laptop = cluster.create_user();
        revoke_others(cluster, &laptop).await;

        for (reader, link, is_watch) in readers {
            link.is_active.store(true, Relaxed);
            let (shown, client) = (Arc::new(Mutex::new(Vec::new())), reader.client.clone());
            let output = shown.clone();
            let read = cluster.spawn_client(async move {
                if is_watch {
                    let on_event = |event| {
                        if let WatchEvent::Messages(messages) = event {
                            output.lock().extend(messages);
                        }
                    };
                    let Err(error) = client.watch(Duration::from_secs(60), on_event).await;
                    panic!("{error}");
                }
                let options = FetchOptions::default()
                    .with_message_listener(move |it| output.lock().extend(it));
                client.fetch(&options).await.unwrap()
            });
            let list_stored = || list_verdicts(&reader.get_profile().list_messages().unwrap());
            let is_stored = |_: &Cluster| list_stored() == [(true, false)];
            cluster.wait_until("the page of server 0 is committed", 60_000, is_stored).await;
            link.is_active.store(false, Relaxed);
            let is_shown = |_: &Cluster| !list_verdicts(&shown.lock()).is_empty();
            cluster.wait_until("the request is shown", 60_000, is_shown).await;
            assert_eq!(list_verdicts(&shown.lock()), [(false, true)], "is_watch: {is_watch}");
            if is_watch {
                read.abort();
            } else {
                let report = cluster.run_client(TIMEOUT_MS, read).await.unwrap();
                assert_eq!(report.freshness, Freshness::Fresh);
                assert_eq!(list_verdicts(&report.messages), [(false, true)]);
            }
            assert_eq!(list_stored(), [(false, true)]);
        }
    });
}

#[test]
fn a_revocation_removes_the_sender_of_a_fetched_request_and_of_no_later_one() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((phone, _), reader) = (register_device(cluster).await, cluster.create_user());
        cluster.register_user(&reader, &get_recipient()).await;
        let mut expected = Vec::new();
        for _ in 0..2 {
            let (draft, options) = (create_named_draft("it is me"), SendOptions::default());
            let send = phone.send_with_options(&draft, &options, pending());
            expect_receipt(&cluster.run_client(TIMEOUT_MS, send).await.unwrap());
            // Another address's entry changes nothing.
            let count = get_revocations(cluster).get_count();
            cluster.fetch_inbox(&reader).await;
            let revocation =
                create_revocation(cluster, &Address::parse("cy@news.example").unwrap(), 3);
            cluster.gossip_transaction(0, Transaction::Revocation(Box::new(revocation)));
            let is_applied = |it: &Cluster| get_revocations(it).get_count() > count;
            cluster.wait_until("a block has the revocation", 30_000, is_applied).await;
            cluster.fetch_inbox(&reader).await;
            expected.push((true, false));
            assert_eq!(list_verdicts(&reader.get_profile().list_messages().unwrap()), expected);

            revoke_others(cluster, &phone).await;
            cluster.fetch_inbox(&reader).await;
            expected.fill((false, true));
            assert_eq!(list_verdicts(&reader.get_profile().list_messages().unwrap()), expected);
        }
    });
}

/// journal/bugs/fixed/revocation/desk-101.md
#[test]
fn a_revoked_device_that_has_not_fetched_uploads_no_named_request() {
    Setup::for_mixing(4).run(async |cluster| {
        let log = Arc::new(RequestLog::default());
        let (phone, laptop) = (cluster.create_intercepted_user(log.clone()), cluster.create_user());
        cluster.register_user(&phone, &get_address()).await;
        cluster.get_send_terms().await;
        revoke_others(cluster, &laptop).await;
        let draft = create_named_draft("it is me");
        let result = cluster.run_client(TIMEOUT_MS, phone.send_draft(&draft)).await;
        assert!(matches!(result, Err(Error::Input(InputError::DeviceRevoked))), "{result:?}");
        assert_eq!(log.count(is_upload), 0);
    });
}

/// journal/bugs/fixed/revocation/desk-102.md and page-101.md
#[test]
fn an_unknown_device_keeps_its_warning_unless_this_profile_has_made_the_revocation() {
    Setup::for_mixing(4).run(async |cluster| {
        let link = LostRequests::new(|it| matches!(it, Request::Submit(_)));
        link.is_active.store(false, Relaxed);
        let (owner, intruder) =
            (cluster.create_intercepted_user(link.clone()), cluster.create_user());
        cluster.register_user(&owner, &get_address()).await;
        cluster.register_user(&intruder, &get_address()).await;
        cluster.fetch_inbox(&owner).await;
        let get_verdicts = async |cluster: &mut Cluster| {
            assert_revoked(cluster, &owner).await;
            let profile = owner.get_profile();
            let notices = profile.list_foreign_registrations().unwrap();
            assert!(notices.iter().all(Message::is_foreign_registration));
            (profile.get_completeness().unwrap().is_revoked_by_this_profile, notices.len())
        };
        revoke_others(cluster, &intruder).await;
        assert_eq!(get_verdicts(cluster).await, (false, 1));

        link.is_active.store(true, Relaxed);
        let register = start_registration(cluster, &owner, create_revoking_options());
        let registration = cluster.spawn_client(register);
        cluster
            .wait_until("it posts its notice", 60_000, |_| link.lost_count.load(Relaxed) > 0)
            .await;
        assert_eq!(get_verdicts(cluster).await, (true, 0));
        registration.abort();
        cluster.run_client(TIMEOUT_MS, owner.get_profile().discard_registration()).await.unwrap();
        assert_eq!(get_verdicts(cluster).await, (true, 0));
    });
}

#[test]
fn a_named_request_of_a_client_that_ignores_its_revocation_is_not_verified() {
    Setup::for_mixing(4).run(async |cluster| {
        let (_, Credential { address, certificate, device_key, .. }) =
            register_device(cluster).await;
        let (laptop, reader, recipient) =
            (cluster.create_user(), cluster.create_user(), get_recipient());
        cluster.register_user(&reader, &recipient).await;
        revoke_others(cluster, &laptop).await;
        cluster.fetch_inbox(&reader).await;

        let (network, ephemeral) = (&cluster.network, Ephemeral::from_seed(&[1; 32]));
        let terms = network.get_work_terms_at(cluster.get_time_ms()).unwrap();
        let (log, expiry_s) =
            (network.select_request_log(terms.period, &recipient), terms.expiry_s);
        let sender =
            NamedSender { address: &address, certificate: &certificate, device_key: &device_key };
        let plaintext = sender
            .create_plaintext(network, &recipient, log, expiry_s, &ephemeral.get_point(), b"me")
            .unwrap();
        let (record, _) = Record::encrypt_for_generation(
            network,
            (&recipient, None),
            log,
            expiry_s,
            &ephemeral,
            &plaintext,
        );
        submit_with_work(cluster, Submission { log, record, work: None }).await;
        assert_eq!(list_verdicts(&cluster.fetch_inbox(&reader).await.messages), [(false, true)]);
    });
}
