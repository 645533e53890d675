//! journal/bugs/fixed/revocation/revocation-follow-ups.md

use qcf_client::{AnsweredReply, Draft, FetchOptions, Recipient};
use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{
    Digest, Plaintext, Record, RecordKind, Submission,
    reply::{ReplyCapability, SessionKey},
    thread::{ReplyTag, ThreadToken},
};

use super::*;

/// Returns the session key of a reply, and `None` for a follow-up.
async fn send_answer(
    cluster: &mut Cluster,
    user: &User,
    id: &Digest,
    note: &str,
) -> Option<SessionKey> {
    let report =
        cluster.run_client(TIMEOUT_MS, user.reply(id, &Note::new(note).unwrap())).await.unwrap();
    expect_receipt(&report);
    user.get_profile().get_outbox_entry(&report.id.unwrap()).unwrap().unwrap().session_key
}

/// `recipient` answers her request `id`, and `source` follows up with `note`. Returns the reply's key.
async fn continue_thread(
    cluster: &mut Cluster,
    recipient: &User,
    id: &Digest,
    source: &User,
    note: &str,
) -> SessionKey {
    let session_key = send_answer(cluster, recipient, id, "go on").await.unwrap();
    let reply_id = fetch_last_message(cluster, source).await.id;
    send_answer(cluster, source, &reply_id, note).await;
    session_key
}

fn steal_token(cluster: &Cluster, stolen_keys: &Credential, request: &SendReport) -> ThreadToken {
    let proof = expect_receipt(request).get_proof();
    let identity = cluster.network.encode_identity(proof.log.period, &get_address());
    let key = stolen_keys.keys[&proof.log.period].prepare(&identity);
    ReplyCapability::new(&proof.record, &proof.record.decrypt(&key, proof.log).unwrap().1)
        .derive_thread_token()
}

async fn forge_follow_up(cluster: &mut Cluster, token: &ThreadToken, tag: ReplyTag, note: &str) {
    let (network, address) = (&cluster.network, get_address());
    let terms = network.get_work_terms_at(cluster.get_time_ms()).unwrap();
    let log = network.select_request_log(terms.period, &address);
    let (record, _) = Record::encrypt_for_generation(
        network,
        (&address, get_revocations(cluster).get_generation(network, &address)),
        log,
        terms.expiry_s,
        &Ephemeral::from_seed(&[note.len() as u8; 32]),
        &token.create_follow_up(note.as_bytes(), tag).unwrap(),
    );
    submit_with_work(cluster, Submission { log, record, work: None }).await;
}

/// Fetches, and returns the notes of the verified follow-ups and those of the unverified ones. Fails if the
/// fetch's listener or report says anything else of a message than the inbox does.
async fn fetch_follow_ups(cluster: &mut Cluster, user: &User) -> [Vec<String>; 2] {
    let previews = Arc::new(Mutex::new(Vec::new()));
    let listener_previews = previews.clone();
    let options = FetchOptions::default()
        .with_message_listener(move |it| listener_previews.lock().extend(it));
    let report = cluster.run_client(TIMEOUT_MS, user.fetch(&options)).await.unwrap();
    let inbox = user.get_profile().list_messages().unwrap();
    let get_flags = |it: &Message| [it.is_follow_up, it.is_unverified_follow_up];
    assert_eq!(previews.lock().len(), report.messages.len());
    for message in previews.lock().iter().chain(&report.messages) {
        let stored = inbox.iter().find(|it| it.id == message.id);
        assert_eq!(Some(get_flags(message)), stored.map(get_flags), "{}", message.note);
    }
    [0, 1].map(|index| {
        inbox.iter().filter(|it| get_flags(it)[index]).map(|it| it.note.clone()).collect()
    })
}

#[test]
fn only_the_answer_to_a_later_reply_proves_the_source_of_a_thread_that_a_revoked_device_knows() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((owner, stolen_keys), source) =
            (register_device(cluster).await, cluster.create_user());
        let request = send_note(cluster, &source, "tip").await;
        let (id, token) = (request.id.unwrap(), steal_token(cluster, &stolen_keys, &request));
        cluster.fetch_inbox(&owner).await;
        let stolen_session_key = continue_thread(cluster, &owner, &id, &source, "early").await;
        assert_eq!(fetch_follow_ups(cluster, &owner).await, [&["early"][..], &[]]);

        revoke_others(cluster, &owner).await;
        forge_follow_up(cluster, &token, ReplyTag::new(&stolen_session_key), "forged").await;
        assert_eq!(fetch_follow_ups(cluster, &owner).await, [&[][..], &["early", "forged"]]);

        // The thief gets the session key of a reply to his own record.
        let forged_id = owner.get_profile().list_messages().unwrap().pop().unwrap().id;
        let session_key = send_answer(cluster, &owner, &forged_id, "who?").await.unwrap();
        forge_follow_up(cluster, &token, ReplyTag::new(&session_key), "forged again").await;
        continue_thread(cluster, &owner, &id, &source, "proven").await;
        let genuine_id = fetch_last_message(cluster, &owner).await.id;
        continue_thread(cluster, &owner, &genuine_id, &source, "proven again").await;
        let unverified = ["early", "forged", "forged again"];
        assert_eq!(
            fetch_follow_ups(cluster, &owner).await,
            [&["proven", "proven again"][..], &unverified]
        );

        revoke_others(cluster, &owner).await;
        let [verified, unverified] = fetch_follow_ups(cluster, &owner).await;
        assert_eq!((verified.len(), unverified.len()), (0, 5));
    });
}

/// journal/bugs/fixed/revocation/clients-206.md
#[test]
fn a_follow_up_that_fills_its_record_proves_its_source() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((owner, _), source) = (register_device(cluster).await, cluster.create_user());
        let id = send_note(cluster, &source, "tip").await.id.unwrap();
        revoke_others(cluster, &owner).await;
        cluster.fetch_inbox(&owner).await;
        let mut rng = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
        let text =
            String::from_iter((0..400).map(|_| rand::RngExt::random_range(&mut rng, '!'..='~')));
        send_answer(cluster, &owner, &id, "go on").await;
        let reply_id = fetch_last_message(cluster, &source).await.id;
        let measure_note = |length: usize| {
            let draft = Draft::new(Recipient::SenderOf { request_id: reply_id }, &text[..length]);
            source.get_profile().measure_draft(&draft).unwrap().record_count
        };
        let length = (200..400).rfind(|&length| measure_note(length) == Some(1)).unwrap();
        send_answer(cluster, &source, &reply_id, &text[..length]).await;
        let [verified, unverified] = fetch_follow_ups(cluster, &owner).await;
        assert_eq!(verified.len() + unverified.len(), 1);
        assert!(unverified.is_empty(), "the follow-up is unverified");
    });
}

#[test]
fn a_thread_that_begins_after_a_revocation_is_verified_on_every_device_that_has_its_first_request()
{
    Setup::for_mixing(4).run(async |cluster| {
        let (owner, source) = (cluster.create_user(), cluster.create_user());
        revoke_others(cluster, &owner).await;
        let id = send_note(cluster, &source, "tip").await.id.unwrap();
        cluster.fetch_inbox(&owner).await;
        continue_thread(cluster, &owner, &id, &source, "more").await;
        let (colleague, _) = register_device(cluster).await;
        assert_eq!(fetch_follow_ups(cluster, &colleague).await, [&["more"][..], &[]]);
        colleague.get_profile().delete(&id).unwrap();
        assert_eq!(fetch_follow_ups(cluster, &colleague).await, [&[][..], &["more"]]);
    });
}

#[test]
fn a_follow_up_of_a_named_request_is_unverified_once_its_sender_revokes_that_device() {
    Setup::for_mixing(4).run(async |cluster| {
        let (phone, bo) = (cluster.create_user(), cluster.create_user());
        revoke_others(cluster, &phone).await;
        let address = Address::parse("bo@news.example").unwrap();
        cluster.register_user(&bo, &address).await;
        let recipient = Recipient::Address { address: address.as_str().into(), is_named: true };
        let draft = Draft::new(recipient, "it is me");
        let id =
            cluster.run_client(TIMEOUT_MS, phone.send_draft(&draft)).await.unwrap().id.unwrap();
        cluster.fetch_inbox(&bo).await;
        continue_thread(cluster, &bo, &id, &phone, "genuine").await;
        assert_eq!(fetch_follow_ups(cluster, &bo).await, [&["genuine"][..], &[]]);

        let laptop = cluster.create_user();
        revoke_others(cluster, &laptop).await;
        let reply_id = phone.get_profile().list_messages().unwrap().pop().unwrap().id;
        send_answer(cluster, &phone, &reply_id, "forged").await;
        assert_eq!(fetch_follow_ups(cluster, &bo).await, [&[][..], &["genuine", "forged"]]);
    });
}

/// The record has the first request's point and secret, and so its thread, without any token.
#[test]
fn a_request_that_a_revoked_device_seals_under_the_secret_of_an_earlier_one_is_unverified() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((_, stolen_keys), source) = (register_device(cluster).await, cluster.create_user());
        let request = send_note(cluster, &source, "tip").await;
        let [early_reader, late_reader] = [(); 2].map(|()| cluster.create_user());
        revoke_others(cluster, &early_reader).await;
        cluster.register_user(&late_reader, &get_address()).await;
        cluster.fetch_inbox(&early_reader).await;

        let proof = expect_receipt(&request).get_proof();
        let (log, point) = (proof.log, proof.record.get_point());
        let identity = cluster.network.encode_identity(log.period, &get_address());
        let key = stolen_keys.keys[&log.period].prepare(&identity);
        let (_, secret) = proof.record.decrypt(&key, log).unwrap();
        let expiry_s = cluster.network.get_work_terms_at(cluster.get_time_ms()).unwrap().expiry_s;
        let plaintext = Plaintext::new(RecordKind::Request, b"forged").unwrap();
        let record = Record::seal(&secret, &point, log, expiry_s, &plaintext);
        submit_with_work(cluster, Submission { log, record, work: None }).await;
        for reader in [&early_reader, &late_reader] {
            let follow_ups = fetch_follow_ups(cluster, reader).await;
            let forged = reader.get_profile().list_messages().unwrap().pop().unwrap();
            let thread_id = reader.get_profile().get_thread_id(&request.id.unwrap()).unwrap();
            assert_eq!((forged.note.as_str(), forged.thread_id), ("forged", thread_id));
            assert_eq!(follow_ups, [&[][..], &["forged"]]);
        }
    });
}

#[test]
fn a_follow_up_of_a_named_request_is_unverified_if_its_device_was_revoked_before_the_fetch() {
    Setup::for_mixing(4).run(async |cluster| {
        let [phone, laptop, bo, colleague] = [(); 4].map(|()| cluster.create_user());
        let address = Address::parse("bo@news.example").unwrap();
        cluster.register_user(&phone, &get_address()).await;
        for device in [&bo, &colleague] {
            cluster.register_user(device, &address).await;
        }
        let note = Note::new("it is me").unwrap();
        let send = phone.send_named(&address, &note);
        let id = cluster.run_client(TIMEOUT_MS, send).await.unwrap().id.unwrap();
        cluster.fetch_inbox(&colleague).await;
        continue_thread(cluster, &colleague, &id, &phone, "more").await;
        revoke_others(cluster, &laptop).await;
        assert_eq!(fetch_follow_ups(cluster, &bo).await, [&[][..], &["more"]]);
        assert!(bo.get_profile().get_message(&id).unwrap().unwrap().revoked_sender.is_some());
    });
}

#[test]
fn the_tag_of_an_earlier_build_names_its_reply_and_proves_no_source() {
    Setup::for_mixing(4).run(async |cluster| {
        let ((owner, stolen_keys), source) =
            (register_device(cluster).await, cluster.create_user());
        let request = send_note(cluster, &source, "tip").await;
        let (id, token) = (request.id.unwrap(), steal_token(cluster, &stolen_keys, &request));
        cluster.fetch_inbox(&owner).await;
        let answer_reply = async |cluster: &mut Cluster, note| {
            send_answer(cluster, &owner, &id, "go on").await;
            let reply_id = fetch_last_message(cluster, &source).await.id;
            forge_follow_up(cluster, &token, ReplyTag::from_reply_id(&reply_id), note).await;
            (reply_id, fetch_last_message(cluster, &owner).await)
        };
        let (reply_id, message) = answer_reply(cluster, "genuine").await;
        assert_eq!(
            (message.is_follow_up, message.answered_reply),
            (true, Some(AnsweredReply::Own(reply_id)))
        );
        revoke_others(cluster, &owner).await;
        assert!(answer_reply(cluster, "forged").await.1.is_unverified_follow_up);
    });
}

/// journal/bugs/fixed/revocation/clients-201.md
#[test]
fn the_deletion_of_a_named_request_verifies_no_follow_up_of_its_revoked_device() {
    Setup::for_mixing(4).run(async |cluster| {
        let [phone, laptop, early, late] = [(); 4].map(|()| cluster.create_user());
        let (address, note) =
            (Address::parse("bo@news.example").unwrap(), Note::new("it is me").unwrap());
        cluster.register_user(&phone, &get_address()).await;
        for device in [&early, &late] {
            cluster.register_user(device, &address).await;
        }
        let id = cluster
            .run_client(TIMEOUT_MS, phone.send_named(&address, &note))
            .await
            .unwrap()
            .id
            .unwrap();
        cluster.fetch_inbox(&early).await;
        continue_thread(cluster, &early, &id, &phone, "genuine").await;
        cluster.fetch_inbox(&early).await;
        early.get_profile().delete(&id).unwrap();
        assert_eq!(fetch_follow_ups(cluster, &early).await, [&["genuine"][..], &[]]);

        revoke_others(cluster, &laptop).await;
        cluster.fetch_inbox(&late).await;
        late.get_profile().delete(&id).unwrap();
        let reply_id = phone.get_profile().list_messages().unwrap().pop().unwrap().id;
        send_answer(cluster, &phone, &reply_id, "forged").await;
        for reader in [&early, &late] {
            assert_eq!(fetch_follow_ups(cluster, reader).await, [&[][..], &["genuine", "forged"]]);
        }
    });
}

/// journal/bugs/fixed/revocation/retest-201.md
#[test]
fn a_thread_without_its_first_request_is_verified_only_if_that_is_known_to_be_anonymous() {
    Setup::for_mixing(4).run(async |cluster| {
        let [phone, laptop, source, reader] = [(); 4].map(|()| cluster.create_user());
        let (address, note) =
            (Address::parse("bo@news.example").unwrap(), Note::new("tip").unwrap());
        cluster.register_user(&phone, &get_address()).await;
        cluster.register_user(&reader, &address).await;
        let named = cluster.run_client(TIMEOUT_MS, phone.send_named(&address, &note)).await;
        let anonymous = cluster.run_client(TIMEOUT_MS, source.send(&address, &note)).await;
        let [named_id, anonymous_id] = [named, anonymous].map(|it| it.unwrap().id.unwrap());
        cluster.fetch_inbox(&reader).await;
        continue_thread(cluster, &reader, &anonymous_id, &source, "anonymous").await;
        cluster.fetch_inbox(&reader).await;
        continue_thread(cluster, &reader, &named_id, &phone, "genuine").await;
        for id in [named_id, anonymous_id] {
            reader.get_profile().delete(&id).unwrap();
        }

        revoke_others(cluster, &laptop).await;
        let reply_id = phone.get_profile().list_messages().unwrap().pop().unwrap().id;
        send_answer(cluster, &phone, &reply_id, "forged").await;
        assert_eq!(fetch_follow_ups(cluster, &reader).await, [["anonymous"], ["forged"]]);
    });
}
