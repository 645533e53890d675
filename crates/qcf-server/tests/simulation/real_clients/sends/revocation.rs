//! P12: an owner revokes her other devices, while servers fail or lie.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use qcf_client::{
    Credential, Error, Freshness, InputError, KeyStatus, Keyring, Message, Note,
    register::{FixedCodes, MaildirCodes, Proof, RegisterError, RegisterOptions, Registered},
};
use qcf_crypto::{ed25519::SigningKey, multisig, work::Work};
use qcf_protocol::{
    PageRequest, Response, Signers,
    constants::DEFAULT_PERIOD_MS,
    mixing::{MixingResponse, Transaction},
    registration::{
        AddressDigests, Claim, ClaimScope, MAX_HISTORY_LENGTH, Notice, OwnershipCertificate,
        Refusal, RegistrationRequest, RegistrationResponse, Revocation, RevocationList, Step,
        to_seconds,
    },
};
use qcf_store::fault_injection::PowerLoss;

mod follow_ups;
mod list_download;
mod resumption;
mod verdicts;

use super::{outcomes::skip_time, *};

/// The requests of a revoking call. A block has the revocation from the third on.
const REVOCATION_STEPS: [fn(&Request) -> bool; 4] = [
    |it| matches!(it, Request::Registration(it) if matches!(it.step, Step::RedeemCode(_))),
    |it| matches!(it, Request::Mixing(it) if matches!(**it, MixingRequest::Revoke { .. })),
    |it| matches!(it, Request::Submit(_)),
    |it| matches!(it, Request::Registration(it) if matches!(it.step, Step::CollectShares(_))),
];

/// Loses the requests that match while `is_active`.
struct LostRequests {
    is_lost: fn(&Request) -> bool,
    is_active: AtomicBool,
    lost_count: AtomicUsize,
}

/// Servers 0 and 1 omit the last revocation, or answer with the first list that the client has seen.
#[derive(Default)]
struct HiddenRevocations {
    first_response: Mutex<Option<MixingResponse>>,
    lie_count: AtomicUsize,
}

/// Records the size of each request and response.
#[derive(Default)]
struct SizeLog(Mutex<std::collections::BTreeSet<(bool, usize)>>);

impl LostRequests {
    fn new(is_lost: fn(&Request) -> bool) -> Arc<Self> {
        Arc::new(Self { is_lost, is_active: true.into(), lost_count: 0.into() })
    }
}

impl Interceptor for LostRequests {
    fn forward_request(&self, _: usize, request: &Request) -> bool {
        let is_lost = self.is_active.load(Relaxed) && (self.is_lost)(request);
        self.lost_count.fetch_add(is_lost.into(), Relaxed);
        !is_lost
    }
}

impl Interceptor for HiddenRevocations {
    fn alter_response(&self, server: usize, response: Response) -> Option<Response> {
        let Response::Mixing(mut response) = response else { return Some(response) };
        let original = response.clone();
        if let MixingResponse::Revocations(..) = *response {
            let first = self.first_response.lock().get_or_insert((*response).clone()).clone();
            if server == 0 {
                *response = first;
            }
        }
        let suffix = match &mut *response {
            MixingResponse::Terms(terms) if server < 2 => Some(&mut terms.revocations),
            MixingResponse::Revocations(_, suffix) if server == 1 => Some(suffix),
            _ => None,
        };
        if let Some(suffix) = suffix {
            suffix.list_length -= u32::from(suffix.entries.pop().is_some());
        }
        self.lie_count.fetch_add(usize::from(response != original), Relaxed);
        Some(Response::Mixing(response))
    }
}

impl Interceptor for SizeLog {
    fn forward_request(&self, _: usize, request: &Request) -> bool {
        self.0.lock().insert((true, request.encode().len()));
        true
    }

    fn alter_response(&self, _: usize, response: Response) -> Option<Response> {
        self.0.lock().insert((false, response.encode().len()));
        Some(response)
    }
}

fn create_revoking_options() -> RegisterOptions {
    RegisterOptions { revoke_others: true, ..RegisterOptions::default() }
}

fn start_registration(
    cluster: &mut Cluster,
    user: &User,
    options: RegisterOptions,
) -> impl Future<Output = Result<Registered, Error>> + use<> {
    let maildir = cluster.get_maildir_path(&get_address());
    let client = user.client.clone();
    Box::pin(async move {
        let mut codes = MaildirCodes::new(maildir);
        client.register(&get_address(), Proof::Challenge(&mut codes), &options, |_| {}).await
    })
}

async fn revoke_others(cluster: &mut Cluster, user: &User) -> Credential {
    let register = start_registration(cluster, user, create_revoking_options());
    cluster.run_client(TIMEOUT_MS, register).await.unwrap().credential
}

/// Returns the user, and the keys that a thief would copy.
async fn register_device(cluster: &mut Cluster) -> (User, Credential) {
    let user = cluster.create_user();
    let credential = cluster.register_user(&user, &get_address()).await.credential;
    cluster.get_send_terms().await;
    (user, credential)
}

/// Tries every key of `credential`, without the rules of an honest client.
fn can_open(cluster: &Cluster, credential: &Credential, report: &SendReport) -> bool {
    let (proof, address) = (expect_receipt(report).get_proof(), &credential.address);
    let keys = credential.keys.iter().map(|(period, key)| (*period, None, key));
    let later =
        credential.generation_keys.iter().map(|(period, it, key)| (*period, Some(*it), key));
    keys.chain(later).any(|(period, generation, key)| {
        let identity = cluster.network.encode_generation_identity(period, address, generation);
        proof.record.decrypt(&key.prepare(&identity), proof.log).is_some()
    })
}

async fn assert_revoked(cluster: &mut Cluster, user: &User) {
    let report = cluster.fetch_inbox(user).await;
    assert!(matches!(report.key_status, Some(KeyStatus::Revoked { .. })), "{report:?}");
    assert_eq!((report.freshness, report.completeness.is_complete()), (Freshness::Stale, false));
    assert!(!report.completeness.has_all_devices());
    assert!(report.messages.iter().all(|message| message.note.is_empty()));
}

async fn fetch_last_message(cluster: &mut Cluster, user: &User) -> Message {
    cluster.fetch_inbox(user).await.messages.pop().unwrap()
}

fn get_revocations(cluster: &Cluster) -> RevocationList {
    cluster.get_honest_tip().get_revocations()
}

/// Returns the sum of the tokens of the first `signer_count` servers.
fn certify_claim(cluster: &Cluster, claim: &Claim, signer_count: usize) -> OwnershipCertificate {
    let message = claim.encode_token_message(&cluster.network);
    let signers = &cluster.keys.servers[..signer_count];
    let tokens = Vec::from_iter(signers.iter().map(|it| it.signing_key.sign(&message)));
    let mut certificate = cluster.keys.certify_claim(claim, &message);
    certificate.signature = multisig::aggregate(&tokens).unwrap();
    certificate.signers = Signers::from_iter(0..signer_count as u16);
    certificate
}

/// Returns the revocation of `address` that the first `signer_count` servers sign.
fn create_revocation(cluster: &Cluster, address: &Address, signer_count: usize) -> Revocation {
    let list = get_revocations(cluster);
    let generation = list.get_generation(&cluster.network, address);
    let claim = Claim {
        address: address.clone(),
        device_key: SigningKey::from_bytes(&[(list.get_count() + 1) as u8; 32]).get_public_key(),
        time_s: to_seconds(cluster.get_honest_tip().checkpoint.header.time_ms),
        scope: ClaimScope { extended_period: None, generation, is_revoking: true },
    };
    let certificate = certify_claim(cluster, &claim, signer_count);
    let digests = AddressDigests::new(&cluster.network, address);
    let difficulty = 2 * list.compute_price(&cluster.network, &digests, None).unwrap();
    let mut revocation =
        Revocation { digests, listing_index: None, certificate, difficulty, work: Work([0; 4]) };
    let challenge = revocation.compute_work_challenge(&cluster.network);
    revocation.work =
        Work::solve(&challenge, difficulty, || std::ops::ControlFlow::Continue(())).unwrap();
    revocation
}

/// Posts the notice of a registration under the current generation, by a client that chooses its own
/// `device_key` and `time_s`.
async fn post_notice(cluster: &mut Cluster, device_key: &SigningKey, time_s: u32) {
    let (address, network) = (get_address(), &cluster.network);
    let generation = get_revocations(cluster).get_generation(network, &address);
    let scope = ClaimScope { generation, ..ClaimScope::default() };
    let claim = Claim { address, device_key: device_key.get_public_key(), time_s, scope };
    let certificate = certify_claim(cluster, &claim, 3);
    let terms = network.get_work_terms_at(cluster.get_time_ms()).unwrap();
    let notice = Notice::new(certificate, device_key, Default::default(), [7; 32]);
    let [submission, _] = notice.create_submissions(network, &claim.address, &terms);
    submit_with_work(cluster, submission).await;
}

async fn submit_with_work(cluster: &mut Cluster, submission: qcf_protocol::Submission) {
    let (submission, user) = (cluster.add_work(submission), cluster.create_user());
    let operation = user.get_core().start_operation();
    let outcome = cluster.run_client(TIMEOUT_MS, operation.submit(&submission)).await;
    assert!(matches!(outcome, qcf_client::Outcome::Saved(_)), "{outcome:?}");
}

#[test]
fn a_device_that_repeats_its_key_and_time_under_the_new_generation_is_not_listed_as_revoked() {
    Setup::for_mixing(4).run(async |cluster| {
        let (thief_key, owner) = (SigningKey::from_bytes(&[9; 32]), cluster.create_user());
        cluster.get_send_terms().await;
        // A claim may be dated this far ahead, and so after that of the revocation.
        let time_s = to_seconds(cluster.get_time_ms()) + 60;
        post_notice(cluster, &thief_key, time_s).await;
        let generation = revoke_others(cluster, &owner).await.certificate.get_key_generation();
        assert!(generation.unwrap().time_s <= time_s);
        post_notice(cluster, &thief_key, time_s).await;
        cluster.fetch_inbox(&owner).await;
        let devices = owner.get_profile().list_devices().unwrap();
        assert_eq!(devices.iter().filter(|device| device.is_revoked).count(), 1);
        assert_eq!(owner.get_profile().list_foreign_registrations().unwrap().len(), 1);
    });
}

#[test]
fn a_registration_with_a_stolen_device_key_is_foreign_to_the_profile_that_made_the_key() {
    Setup::for_mixing(4).run(async |cluster| {
        let (owner, stolen_keys) = register_device(cluster).await;
        revoke_others(cluster, &owner).await;
        let time_s = to_seconds(cluster.get_time_ms());
        post_notice(cluster, &stolen_keys.device_key, time_s).await;
        cluster.fetch_inbox(&owner).await;
        assert_eq!(owner.get_profile().list_foreign_registrations().unwrap().len(), 1);
    });
}

/// Server 0 is silent after its first shares, and server 1 then repeats those.
#[derive(Default)]
struct FaultySharePages(Mutex<[Option<Response>; 2]>);

impl Interceptor for FaultySharePages {
    fn alter_response(&self, server: usize, response: Response) -> Option<Response> {
        if server > 1
            || !matches!(response, Response::Registration(RegistrationResponse::Shares(_)))
        {
            return Some(response);
        }
        match &mut self.0.lock()[server] {
            Some(first) => (server == 1).then(|| first.clone()),
            first => Some(first.insert(response).clone()),
        }
    }
}

/// journal/bugs/fixed/revocation/revocation-history.md
#[test]
fn an_owner_reads_every_generation_after_33_revocations_while_f_servers_are_faulty() {
    Setup::for_mixing(7).run(async |cluster| {
        let (sender, mut notes) = (cluster.create_user(), Vec::new());
        cluster.get_send_terms().await;
        for count in 1..=2 * MAX_HISTORY_LENGTH as u32 + 1 {
            let revocation = create_revocation(cluster, &get_address(), 5);
            cluster.gossip_transaction(0, Transaction::Revocation(Box::new(revocation)));
            let is_applied = |it: &Cluster| get_revocations(it).get_count() == count;
            cluster.wait_until("a block has the revocation", 30_000, is_applied).await;
            // The first and the last generation of each page.
            if [1, 16, 17, 18, 19].contains(&count) {
                notes.push(format!("generation {count}"));
                expect_receipt(&send_note(cluster, &sender, notes.last().unwrap()).await);
            }
        }
        let owner = cluster.create_intercepted_user(Arc::new(FaultySharePages::default()));
        assert_eq!(
            revoke_others(cluster, &owner)
                .await
                .generation_keys
                .iter()
                .filter(|it| it.0 == 0)
                .count(),
            34
        );
        assert_eq!(fetch_notes(cluster, &owner).await, notes);
        assert!(owner.get_profile().get_completeness().unwrap().is_complete());
    });
}

#[test]
fn a_revoked_device_opens_no_later_request_and_its_owner_loses_none_while_f_servers_are_down() {
    Setup::for_mixing(7).run(async |cluster| {
        let ((phone, stolen_keys), sender) =
            (register_device(cluster).await, cluster.create_user());
        let earlier = send_note(cluster, &sender, "earlier").await;
        cluster.crash_server(0).await;
        cluster.set_paused(3, true);

        // This send has its terms before the revocation, and uploads after it.
        let link = LostRequests::new(is_upload);
        let client = cluster.create_intercepted_user(link.clone());
        let draft = create_draft("meanwhile");
        let slow_client = client.client.clone();
        let send = cluster.spawn_client(async move { slow_client.send_draft(&draft).await });
        cluster
            .wait_until("the upload starts", 30_000, |_| link.lost_count.load(Relaxed) > 0)
            .await;
        link.is_active.store(false, Relaxed);
        let laptop = cluster.create_user();
        let new_keys = revoke_others(cluster, &laptop).await;
        let meanwhile = cluster.run_client(TIMEOUT_MS, send).await.unwrap().unwrap();
        let later = send_note(cluster, &sender, "later").await;

        let reports = [&earlier, &meanwhile, &later];
        assert_eq!(reports.map(|it| can_open(cluster, &stolen_keys, it)), [true, true, false]);
        assert_eq!(reports.map(|it| can_open(cluster, &new_keys, it)), [true; 3]);
        assert_eq!(fetch_notes(cluster, &laptop).await, ["earlier", "meanwhile", "later"]);
        let devices = laptop.get_profile().list_devices().unwrap();
        assert_eq!(Vec::from_iter(devices.iter().map(|it| it.is_revoked)), [false, true]);
        assert_eq!(laptop.get_profile().list_foreign_registrations().unwrap(), []);

        assert_revoked(cluster, &phone).await;
        let phone = cluster.restart_user(phone);
        assert_revoked(cluster, &phone).await;
        cluster.register_user(&phone, &get_address()).await;
        assert_eq!(fetch_notes(cluster, &phone).await, ["earlier", "meanwhile", "later"]);
        assert!(phone.get_profile().get_completeness().unwrap().is_complete());
        assert!(fetch_last_message(cluster, &laptop).await.is_foreign_registration());
    });
}

#[test]
fn a_new_device_reads_every_generation_and_a_later_revocation_cuts_off_the_earlier_revoker() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((phone, _), sender) = (register_device(cluster).await, cluster.create_user());
        expect_receipt(&send_note(cluster, &sender, "first").await);
        let thief = cluster.create_user();
        let thief_keys = revoke_others(cluster, &thief).await;
        expect_receipt(&send_note(cluster, &sender, "second").await);
        assert_revoked(cluster, &phone).await;
        let phone_keys = revoke_others(cluster, &phone).await;
        let third = send_note(cluster, &sender, "third").await;
        assert!(!can_open(cluster, &thief_keys, &third));
        assert_revoked(cluster, &thief).await;
        for user in [phone, register_device(cluster).await.0] {
            assert_eq!(fetch_notes(cluster, &user).await, ["first", "second", "third"]);
        }

        // A library user without a profile needs only the credential.
        let mut keyring = Keyring::new(&cluster.network);
        let address = get_address();
        phone_keys
            .keys
            .iter()
            .for_each(|(period, key)| keyring.add_identity_key(&address, *period, key));
        phone_keys.generation_keys.iter().for_each(|key| keyring.add_generation_key(&address, key));
        let proof = expect_receipt(&third).get_proof();
        assert!(keyring.decrypt_record(proof.log, &proof.record).is_some());
    });
}

#[test]
fn no_code_token_or_notice_from_before_a_revocation_earns_keys_or_revokes() {
    Setup::for_mixing(4).run(async |cluster| {
        let log = Arc::new(RequestLog::default());
        let thief = cluster.create_intercepted_user(log.clone());
        cluster.register_user(&thief, &get_address()).await;
        // A second thief has every token of a revoking claim, and has not used them yet.
        let link = LostRequests::new(|request| {
            matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::Revoke { .. }))
        });
        let second_thief = cluster.create_intercepted_user(link.clone());
        let register = start_registration(cluster, &second_thief, create_revoking_options());
        let registration = cluster.spawn_client(register);
        cluster.wait_until("it has its tokens", 30_000, |_| link.lost_count.load(Relaxed) > 0).await;

        let owner = cluster.create_user();
        revoke_others(cluster, &owner).await;
        link.is_active.store(false, Relaxed);
        let result = cluster.run_client(TIMEOUT_MS, registration).await.unwrap();
        assert!(matches!(result, Err(Error::Register(RegisterError::Superseded))));
        cluster.run_for(2000).await;
        assert_eq!(get_revocations(cluster).get_count(), 1);

        let scope = ClaimScope { extended_period: None,
            generation: get_revocations(cluster).get_generation(&cluster.network, &get_address()),
            is_revoking: false,
        };
        let mut refusals = Vec::new();
        let requests = log.0.lock().clone();
        for request in requests {
            let Request::Registration(mut request) = request else { continue };
            if matches!(request.step, Step::Challenge(_)) {
                continue;
            }
            refusals.extend(list_refusals(cluster, &thief, &request).await);
            // He knows the public generation, and names it.
            request.claim.scope = scope;
            if let Step::CollectShares(shares) = &mut request.step {
                shares.history.extend(scope.generation);
            }
            refusals.extend(list_refusals(cluster, &thief, &request).await);
        }
        assert!(refusals.len() >= 24 && refusals.contains(&Refusal::OtherGeneration));

        // With the stored codes, the second thief only starts a new registration.
        let resume = async {
            let proof = Proof::Challenge(&mut FixedCodes::default());
            Box::pin(second_thief.register(&get_address(), proof, &create_revoking_options(), |_| {})).await
        };
        let result = cluster.run_client(TIMEOUT_MS, resume).await;
        assert!(matches!(result, Err(Error::Register(RegisterError::CodesMissing(_)))));
        assert_eq!(cluster.fetch_inbox(&owner).await.freshness, Freshness::Fresh);
    });
}

/// Fails unless each of the 4 servers refuses `request`.
async fn list_refusals(
    cluster: &mut Cluster,
    user: &User,
    request: &RegistrationRequest,
) -> Vec<Refusal> {
    let (request, operation) =
        (Request::Registration(Box::new(request.clone())), user.get_core().start_operation());
    let calls = futures::future::join_all((0..4).map(|server| operation.call(server, &request)));
    let to_refusal = |response| match response {
        Ok(Response::Registration(RegistrationResponse::Refused(refusal))) => refusal,
        response => panic!("{response:?}"),
    };
    cluster.run_client(TIMEOUT_MS, calls).await.into_iter().map(to_refusal).collect()
}

#[test]
fn f_servers_revoke_nobody_and_hide_no_revocation() {
    Setup::for_mixing(7).run(async |cluster| {
        let (phone, stolen_keys) = register_device(cluster).await;
        // Even with the tokens of two honest servers, the liars lack a quorum.
        let forged = create_revocation(cluster, &get_address(), 4);
        let control = create_revocation(cluster, &Address::parse("bo@news.example").unwrap(), 5);
        for (server, revocation) in [(0, forged), (1, control)] {
            cluster.gossip_transaction(server, Transaction::Revocation(Box::new(revocation)));
        }
        cluster.run_for(5000).await;
        assert_eq!(get_revocations(cluster).get_count(), 1);
        assert_eq!(cluster.fetch_inbox(&phone).await.key_status, Some(KeyStatus::Valid));

        let liars = Arc::new(HiddenRevocations::default());
        let owner = cluster.create_intercepted_user(liars.clone());
        revoke_others(cluster, &owner).await;
        let mut note_count = 0;
        while liars.lie_count.load(Relaxed) < 6 || note_count == 0 {
            let sender = cluster.create_intercepted_user(liars.clone());
            let sends = (0..4).map(async |_| sender.send_draft(&create_draft("note")).await);
            for report in
                cluster.run_client(TIMEOUT_MS, futures::future::try_join_all(sends)).await.unwrap()
            {
                assert!(!can_open(cluster, &stolen_keys, &report));
                note_count += 1;
            }
            let device = cluster.create_intercepted_user(liars.clone());
            device.get_profile().store_credential(&cluster.network, &stolen_keys).unwrap();
            assert_revoked(cluster, &device).await;
            assert!(note_count < 60, "no liar was asked");
        }
        assert_eq!(fetch_notes(cluster, &owner).await.len(), note_count);
    });
}

#[test]
fn a_device_that_gets_no_list_is_stale_and_moves_no_cursor() {
    Setup::for_mixing(4).run(async |cluster| {
        let link = LostRequests::new(|request| {
            matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::ListRevocations(_)))
        });
        let (phone, laptop) = (cluster.create_intercepted_user(link.clone()), cluster.create_user());
        cluster.register_user(&phone, &get_address()).await;
        revoke_others(cluster, &laptop).await;
        expect_receipt(&send_note(cluster, &laptop, "later").await);
        let report = cluster.run_client(TIMEOUT_MS, phone.fetch(&Default::default())).await;
        assert!(report.is_err() || report.is_ok_and(|it| it.freshness == Freshness::Stale));
        link.is_active.store(false, Relaxed);
        cluster.register_user(&phone, &get_address()).await;
        assert_eq!(fetch_notes(cluster, &phone).await, ["later"]);
    });
}

#[test]
fn a_named_request_of_a_revoked_device_is_not_verified_and_its_reply_arrives() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((phone, _), bo) = (register_device(cluster).await, cluster.create_user());
        let address = Address::parse("bo@news.example").unwrap();
        cluster.register_user(&bo, &address).await;
        cluster.fetch_inbox(&bo).await;
        let recipient = Recipient::Address { address: address.as_str().into(), is_named: true };
        let (draft, laptop) = (Draft::new(recipient, "it is me"), cluster.create_user());
        let phone_report = cluster.run_client(TIMEOUT_MS, phone.send_draft(&draft)).await.unwrap();
        revoke_others(cluster, &laptop).await;
        let laptop_report =
            cluster.run_client(TIMEOUT_MS, laptop.send_draft(&draft)).await.unwrap();
        cluster.fetch_inbox(&bo).await;
        let mut ids = Vec::new();
        for (report, is_revoked) in [(laptop_report, false), (phone_report, true)] {
            let id = expect_receipt(&report).compute_record_id();
            let message = bo.get_profile().get_message(&id).unwrap().unwrap();
            let sender = Some(get_address()).filter(|_| !is_revoked);
            assert_eq!(message.kind, MessageKind::Request { sender });
            assert_eq!(message.revoked_sender, Some(get_address()).filter(|_| is_revoked));
            ids.push(id);
        }
        assert_revoked(cluster, &phone).await;
        let draft = Draft::new(draft.recipient.clone(), "again");
        let result = cluster.run_client(TIMEOUT_MS, phone.send_draft(&draft)).await;
        assert!(matches!(result, Err(Error::Input(InputError::DeviceRevoked))));

        cluster.register_user(&phone, &get_address()).await;
        for (sender, id) in [&laptop, &phone].into_iter().zip(ids) {
            expect_receipt(
                &cluster
                    .run_client(TIMEOUT_MS, bo.reply(&id, &Note::new("yes").unwrap()))
                    .await
                    .unwrap(),
            );
            assert_eq!(fetch_notes(cluster, sender).await, ["yes"]);
        }
    });
}

#[test]
fn a_note_that_was_queued_before_a_revocation_reaches_only_the_owner() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((phone, _), source) = (register_device(cluster).await, cluster.create_user());
        cluster.run_client(TIMEOUT_MS, source.sync(&Default::default())).await.unwrap();
        let _ = source.queue_draft(&create_draft("queued"), &SendOptions::default()).unwrap();
        let laptop = cluster.create_user();
        revoke_others(cluster, &laptop).await;
        let sync = cluster.run_client(TIMEOUT_MS, source.sync(&Default::default())).await.unwrap();
        assert_eq!(sync.upload.unwrap().accepted_ids.len(), 1);
        cluster.run_for(15_000).await;
        let message = fetch_last_message(cluster, &laptop).await;
        assert_eq!(message.note, "queued");
        let (log, start) = (message.log, message.position);
        cluster.run_client(TIMEOUT_MS, source.collect_all_receipts()).await.unwrap();
        let SendStatus::Saved(proof) = get_only_entry(&source).status else { panic!("no receipt") };
        assert_eq!((proof.log, proof.position), (log, start));
        let page = PageRequest { log, length: start + 1, start, end: start + 1 };
        let record = cluster.get_replica(0).unwrap().read_page(&page).unwrap().records[0];
        let key = phone.get_profile().export_identity_key(log.period).unwrap().unwrap();
        let key = key.prepare(&cluster.network.encode_identity(log.period, &get_address()));
        assert!(record.decrypt(&key, log).is_none());
    });
}

#[test]
fn a_codename_restores_the_reply_to_a_request_under_a_generation() {
    Setup::for_mixing(4).run(async |cluster| {
        let (owner, source) = (cluster.create_user(), cluster.create_user());
        revoke_others(cluster, &owner).await;
        let id = send_note(cluster, &source, &"tip ".repeat(64)).await.id.unwrap();
        let source = cluster.restart_user(source);
        let codename = cluster.run_client(TIMEOUT_MS, source.get_codename()).await.unwrap();
        cluster.run_client(TIMEOUT_MS, source.back_up_requests()).await.unwrap();
        cluster.fetch_inbox(&owner).await;
        expect_receipt(
            &cluster
                .run_client(TIMEOUT_MS, owner.reply(&id, &Note::new("who?").unwrap()))
                .await
                .unwrap(),
        );
        let (device, address) = (cluster.create_user(), get_address());
        cluster.run_client(TIMEOUT_MS, device.restore_requests(&address, &codename)).await.unwrap();
        assert_eq!(fetch_notes(cluster, &device).await, ["who?"]);
    });
}

#[test]
fn a_revocation_that_is_killed_at_any_step_resumes_only_when_confirmed_and_adds_one_entry() {
    Setup::for_mixing(4).run(async |cluster| {
        let sender = cluster.create_user();
        for (index, is_lost) in (0..).zip(REVOCATION_STEPS) {
            let link = LostRequests::new(is_lost);
            let owner = cluster.create_intercepted_user(link.clone());
            let register = start_registration(cluster, &owner, create_revoking_options());
            let registration = cluster.spawn_client(register);
            cluster
                .wait_until("it reaches the step", 30_000, |_| link.lost_count.load(Relaxed) > 0)
                .await;
            registration.abort();
            assert!(cluster.run_client(TIMEOUT_MS, registration).await.is_err());
            let owner = cluster.restart_user(owner);
            expect_receipt(&send_note(cluster, &sender, "note").await);

            // Once a block has the revocation, an ordinary registration gets the keys.
            let register = start_registration(cluster, &owner, RegisterOptions::default());
            match cluster.run_client(TIMEOUT_MS, register).await {
                Err(Error::Register(RegisterError::UnconfirmedRevocation)) if index < 2 => {
                    assert_eq!(get_revocations(cluster).get_count(), index);
                    revoke_others(cluster, &owner).await;
                }
                result => assert!(result.is_ok() && index >= 2, "step {index}"),
            }
            assert_eq!(fetch_notes(cluster, &owner).await.len(), index as usize + 1);
            assert_eq!(get_revocations(cluster).get_count(), index + 1);
        }
    });
}

#[test]
fn the_list_survives_a_power_loss_a_transfer_and_an_epoch_and_outlasts_the_old_keys() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((_, stolen_keys), owner) = (register_device(cluster).await, cluster.create_user());
        revoke_others(cluster, &owner).await;
        let list = get_revocations(cluster);
        cluster.run_for(30_000).await;
        cluster.restart_founders(PowerLoss::DropAll).await;
        cluster.wait_for_members().await;
        cluster.crash_server(0).await;
        cluster.servers[0].disk.data = qcf_testing::disk::DiskImage::create_empty().data;
        cluster.start_server(0).await;
        cluster.check_convergence().await;
        assert_eq!(cluster.get_status(0).state_transfers_total, 1);
        cluster.propose_change(None);
        cluster
            .wait_until("the change applies", 30_000, |it| it.network.get_config().epoch == 1)
            .await;
        for server in 0..4 {
            assert_eq!(
                cluster.get_replica(server).unwrap().get_tip().unwrap().get_revocations(),
                list
            );
        }

        // The owner renews in the stolen keys' last period, and so has keys for the time after the entry.
        for period_count in [5, 6] {
            skip_time(cluster, period_count * DEFAULT_PERIOD_MS).await;
            if period_count == 5 {
                cluster.register_user(&owner, &get_address()).await;
            }
            cluster.get_send_terms().await;
            let sender = cluster.create_user();
            let report = send_note(cluster, &sender, "note").await;
            assert!(!can_open(cluster, &stolen_keys, &report));
            assert_eq!(fetch_notes(cluster, &owner).await, ["note"]);
        }
    });
}

#[test]
fn sends_to_revoked_registered_and_unregistered_addresses_have_the_same_calls() {
    Setup::for_mixing(4).run(async |cluster| {
        let (owner, bo) = (cluster.create_user(), cluster.create_user());
        revoke_others(cluster, &owner).await;
        cluster.register_user(&bo, &Address::parse("bo@news.example").unwrap()).await;
        let mut sizes = Vec::new();
        for address in ["ada@news.example", "bo@news.example", "nobody@news.example"] {
            let log = Arc::new(SizeLog::default());
            let sender = cluster.create_intercepted_user(log.clone());
            let draft = Draft::new(Recipient::Address { address: address.into(), is_named: false }, "note");
            let options = SendOptions::default().without_waiting();
            let send = sender.send_with_options(&draft, &options, pending());
            assert!(cluster.run_client(TIMEOUT_MS, send).await.unwrap().is_accepted);
            sizes.push(log.0.lock().clone());
        }
        assert!(sizes.iter().all(|it| *it == sizes[0]), "{sizes:?}");

        // A send asks for the terms and uploads, and a later fetch asks for the list once.
        let log = Arc::new(RequestLog::default());
        let sender = cluster.create_intercepted_user(log.clone());
        assert!(send_without_waiting(cluster, &sender, "note").await.is_accepted);
        assert_eq!(log.count(|request| !request.is_send()), 0);
        let is_list_request = |request: &Request| {
            matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::ListRevocations(_)))
        };
        cluster.fetch_inbox(&sender).await;
        let request_count = log.count(is_list_request);
        cluster.fetch_inbox(&sender).await;
        assert!(request_count > 0 && log.count(is_list_request) == request_count);
    });
}
