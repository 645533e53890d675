//! How clients get the list of revocations: on a slow link, from liars and in an outage.

use std::time::Duration;

use qcf_client::{Client, FetchOptions, Profile};

use super::*;

/// More than one page.
const ENTRY_COUNT: u32 = 1040;

/// Counts the entries in the responses, and loses those beyond `max_count`.
struct EntryBudget {
    count: AtomicUsize,
    max_count: usize,
}

/// Alters the first page that any server sends.
#[derive(Default)]
struct FalsePage(AtomicBool);

impl EntryBudget {
    fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self { count: 0.into(), max_count })
    }
}

impl Interceptor for EntryBudget {
    fn alter_response(&self, _: usize, response: Response) -> Option<Response> {
        let Response::Mixing(mixing) = &response else { return Some(response) };
        let count = match &**mixing {
            MixingResponse::Terms(terms) => terms.revocations.entries.len(),
            MixingResponse::Revocations(_, suffix) => suffix.entries.len(),
            MixingResponse::RevocationPage(page) => page.entries.len(),
            _ => 0,
        };
        (count == 0 || self.count.fetch_add(count, Relaxed) + count <= self.max_count)
            .then_some(response)
    }
}

impl Interceptor for FalsePage {
    fn alter_response(&self, _: usize, mut response: Response) -> Option<Response> {
        if let Response::Mixing(mixing) = &mut response
            && let MixingResponse::RevocationPage(page) = &mut **mixing
            && !self.0.swap(true, Relaxed)
        {
            page.entries[0] = page.entries[1];
        }
        Some(response)
    }
}

async fn add_revocations(cluster: &mut Cluster, count: u32) {
    let first_number = get_revocations(cluster).get_count();
    for start in (first_number..first_number + count).step_by(16) {
        for number in start..start + 16 {
            let address = Address::parse(&format!("user{number}@other.example")).unwrap();
            let revocation = Box::new(create_revocation(cluster, &address, 3));
            cluster.gossip_transaction(0, Transaction::Revocation(revocation));
        }
        let is_applied = |it: &Cluster| get_revocations(it).get_count() == start + 16;
        cluster.wait_until("a block has the revocations", 30_000, is_applied).await;
    }
}

/// Returns the client of another process on the profile of `user`.
fn start_process(cluster: &mut Cluster, user: &User, interceptor: Arc<dyn Interceptor>) -> Client {
    let core = cluster.create_intercepted_user(interceptor).get_core().clone();
    Client::new(core, Profile::open(&user.profile_directory, None).unwrap()).unwrap()
}

/// journal/bugs/fixed/revocation/desk-103.md
#[test]
fn calls_that_each_get_only_a_part_of_a_long_list_finish_it_and_a_false_page_hides_nothing() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((phone, _), owner) = (register_device(cluster).await, cluster.create_user());
        revoke_others(cluster, &owner).await;
        let sender = cluster.create_user();
        expect_receipt(&send_note(cluster, &sender, "tip").await);
        add_revocations(cluster, ENTRY_COUNT).await;

        let options = FetchOptions::default().with_time_budget(Duration::from_secs(20));
        for expected_notes in [&[][..], &["tip"]] {
            let client = start_process(cluster, &owner, EntryBudget::new(800));
            let _ = cluster.run_client(TIMEOUT_MS, client.sync(&options)).await;
            let messages = owner.get_profile().list_messages().unwrap();
            let notes = messages.iter().map(|it| it.note.as_str()).filter(|it| !it.is_empty());
            assert_eq!(Vec::from_iter(notes), expected_notes);
        }

        let (colleague, address) = (cluster.create_user(), get_address());
        for is_finished in [false, true] {
            let client = start_process(cluster, &colleague, EntryBudget::new(800));
            let (mut codes, options) =
                (MaildirCodes::new(cluster.get_maildir_path(&address)), Default::default());
            let register =
                client.register(&address, Proof::Challenge(&mut codes), &options, |_| {});
            assert_eq!(
                cluster.run_client(TIMEOUT_MS, Box::pin(register)).await.is_ok(),
                is_finished
            );
        }

        // The entry that revokes the phone is the first.
        let liar = Arc::new(FalsePage::default());
        let client = start_process(cluster, &phone, liar.clone());
        let report =
            cluster.run_client(TIMEOUT_MS, client.fetch(&Default::default())).await.unwrap();
        assert!(
            liar.0.load(Relaxed) && matches!(report.key_status, Some(KeyStatus::Revoked { .. }))
        );
    });
}

/// journal/bugs/fixed/revocation/desk-109.md
#[test]
fn a_renewal_asks_for_the_revocations_that_a_first_registration_does() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        add_revocations(cluster, 48).await;
        let log = Arc::new(RequestLog::default());
        let user = cluster.create_intercepted_user(log.clone());
        for _ in 0..2 {
            cluster.register_user(&user, &get_address()).await;
            let mut requests = std::mem::take(&mut *log.0.lock());
            requests.retain(|it| matches!(it, Request::Mixing(_)));
            requests.dedup();
            assert_eq!(requests, [Request::Mixing(Box::new(MixingRequest::ListRevocations(0)))]);
        }
    });
}

/// journal/bugs/fixed/revocation/desk-104.md
#[test]
fn a_fetch_of_an_empty_mailbox_with_a_time_budget_is_stale_in_an_outage_after_a_revocation() {
    Setup::for_mixing(4).run(async |cluster| {
        let (reader, _) = register_device(cluster).await;
        // The period with its notice is then closed, and the next has no record.
        skip_time(cluster, DEFAULT_PERIOD_MS * 3 / 2).await;
        cluster.get_send_terms().await;
        cluster.fetch_inbox(&reader).await;
        add_revocations(cluster, 16).await;
        cluster.run_for(2000).await;
        for server in 0..2 {
            cluster.crash_server(server).await;
        }
        let options = FetchOptions::default()
            .with_time_budget(Duration::from_secs(5))
            .with_progress(|it| assert_eq!(it.downloaded_count, 0));
        let report = cluster.run_client(TIMEOUT_MS, reader.fetch(&options)).await.unwrap();
        assert_eq!(
            (report.freshness, reader.get_core().get_revocations().get_count()),
            (Freshness::Stale, 16)
        );
    });
}

/// journal/bugs/open/revocation/revoke-relay-1.md
#[test]
#[should_panic(expected = "the entry appears while its client is connected")]
fn the_time_of_an_entry_does_not_show_the_client_that_made_it() {
    Setup::for_mixing(4).run(async |cluster| {
        let owner = cluster.create_user();
        revoke_others(cluster, &owner).await;
        let generation = get_revocations(cluster).get_generation(&cluster.network, &get_address());
        assert!(generation.is_none(), "the entry appears while its client is connected");
    });
}
