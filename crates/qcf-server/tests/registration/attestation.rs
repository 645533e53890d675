//! One-email proofs whose signature omits `To`, as that of Microsoft 365 does, or a MIME header.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use data_encoding::BASE64;
use mail_auth::{
    common::{crypto::Ed25519Key, headers::HeaderWriter},
    dkim::{DkimSigner, Done},
};
use parking_lot::Mutex;
use qcf_client::register::{Event, Proof, Register, RegisterError, RegisterOptions, Registered};
use qcf_crypto::ed25519::SigningKey;
use qcf_mail::{
    attestation::{Attestation, prepend_attestations, split_attestations},
    outbound::{SendError, SmtpClient, SmtpConfig},
    proof::{MAX_PROOF_BYTES, ProofText},
};
use qcf_protocol::{
    registration::{ProofError::*, Refusal, RegistrationResponse::*, Step},
    testing::TestServer,
};
use tokio::{net::UdpSocket, runtime::Handle, task::block_in_place, time::sleep};

use crate::fixture::{Fixture, Lie, get_reporter, list_intakes};

pub type Signer = DkimSigner<Ed25519Key, Done>;

pub const LOOPBACK_POLICY: &str = "v=spf1 ip4:127.0.0.1 -all";
/// The tests connect from loopback, so under this policy they are not the provider.
const OTHER_HOST_POLICY: &str = "v=spf1 ip4:192.0.2.1 -all";
const NO_POLICY: &str = "verification=1";

pub async fn start_network(spf_record: &str) -> (Arc<Fixture>, Signer) {
    start_servers(4, spf_record).await
}

async fn start_servers(server_count: usize, spf_record: &str) -> (Arc<Fixture>, Signer) {
    let signed_headers = ["From", "Date", "Subject", "Message-ID", "Content-Type"];
    start_with_signed_headers(server_count, spf_record, &signed_headers).await
}

pub async fn start_with_signed_headers(
    server_count: usize,
    spf_record: &str,
    signed_headers: &[&str],
) -> (Arc<Fixture>, Signer) {
    let key = Ed25519Key::from_pkcs8_der(&Ed25519Key::generate_pkcs8().unwrap()).unwrap();
    let key_record = format!("k=ed25519; p={}", BASE64.encode(&key.public_key()));
    let records = [("main._domainkey.news.example.", &*key_record), ("news.example.", spf_record)];
    let records = records.map(|(name, text)| (name.into(), text.into())).into();
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let fixture = Fixture::start_with_name_server(server_count, socket.local_addr().ok()).await;
    tokio::spawn(async move { qcf_mailsink::dns::serve_text_records(&socket, &records).await });
    let signer = DkimSigner::from_key(key).domain("news.example").selector("main");
    (fixture, signer.headers(signed_headers.to_vec()))
}

pub fn build_signed_message(signer: &Signer, text: ProofText, footer: &str) -> String {
    let message = text.build_message(&get_reporter(), &list_intakes(), SystemTime::now());
    let message = String::from_utf8(message).unwrap() + footer;
    signer.sign(message.as_bytes()).unwrap().to_header() + &message
}

pub async fn deliver_message(
    fixture: &Fixture,
    index: usize,
    message: &str,
) -> Result<(), SendError> {
    let config = SmtpConfig::for_plaintext(fixture.intake_sockets[index]);
    let client = SmtpClient::new(&config, "localhost").unwrap();
    client.send(&get_reporter(), &list_intakes()[index], message.as_bytes()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_from_the_provider_registers_beside_a_byzantine_intake() {
    for spf_record in [LOOPBACK_POLICY, NO_POLICY] {
        let (fixture, signer) = start_network(spf_record).await;
        // It names an honest intake's key, with a signature for another registration.
        let key = fixture.ledger.lock().servers[3].identity_key.clone();
        let lie =
            prepend_attestations(&[Attestation::sign(&key, &get_reporter(), &[0; 32]); 9], b"");
        fixture.lies.lock().insert(0, Arc::new(move |_, _, _| Some(Email(Some(lie.clone())))));
        let on_event = |event| {
            let Event::SendEmail(email) = event else { return };
            let footer = "Secret\r\n".repeat((MAX_PROOF_BYTES - 1000) / 8);
            let message = build_signed_message(&signer, email.text, &footer);
            for index in 2..4 {
                let (fixture, message) = (fixture.clone(), message.clone());
                tokio::spawn(
                    async move { deliver_message(&fixture, index, &message).await.unwrap() },
                );
            }
        };
        fixture.assert_keys(&fixture.register(Proof::Email, on_event).await.unwrap());
    }
}

/// The response has the bytes of a true proof, once its recipient has rewritten the unsigned headers.
#[tokio::test(flavor = "multi_thread")]
async fn rewritten_echo_earns_no_token() {
    let (fixture, signer) = start_network(OTHER_HOST_POLICY).await;
    let (claim, _) = fixture.create_claim(1);
    let digest = claim.compute_digest(&fixture.get_network()).0;
    let echo = build_signed_message(&signer, ProofText { digest }, "");

    assert_eq!(deliver_message(&fixture, 0, &echo).await, Err(SendError::Refused(550)));
    let response = fixture.call_registrar(0, &claim, Step::CollectEmail).await;
    assert_eq!(response, Refused(Refusal::Email(IndirectDelivery)));

    let attest_as = |index: usize, digest| {
        Attestation::sign(
            &fixture.ledger.lock().servers[index].identity_key,
            &claim.address,
            digest,
        )
    };
    let redeem_echo = async |attestations: &[Attestation]| {
        let step = Step::RedeemEmail(prepend_attestations(attestations, echo.as_bytes()));
        fixture.call_registrar(3, &claim, step).await
    };
    let byzantine = attest_as(0, &digest);
    let unknown = Attestation::sign(&SigningKey::from_bytes(&[9; 32]), &claim.address, &digest);
    for attestations in
        [&[][..], &[byzantine; 2], &[byzantine, unknown], &[byzantine, attest_as(1, &[0; 32])]]
    {
        assert_eq!(redeem_echo(attestations).await, Refused(Refusal::Email(MissingAttestation)));
    }
    assert!(matches!(redeem_echo(&[byzantine, attest_as(1, &digest)]).await, Token(_)));
}

/// With a signed `To`, the recipient has added a `Content-Type` that makes the robot's words a comment.
#[tokio::test(flavor = "multi_thread")]
async fn echo_with_an_unsigned_content_type_earns_no_token() {
    let signed_headers = ["From", "To", "Date", "Subject"];
    let (fixture, signer) = start_with_signed_headers(4, OTHER_HOST_POLICY, &signed_headers).await;
    let (claim, _) = fixture.create_claim(1);
    let text = ProofText { digest: claim.compute_digest(&fixture.get_network()).0 };
    let message = text.build_message(&get_reporter(), &list_intakes(), SystemTime::now());
    let message = String::from_utf8(message).unwrap();
    let response = message.replacen("\r\n\r\n", "\r\n\r\n<!--, thank you. You wrote: -->", 1);
    let redeem = async |message: &str, header: &str| {
        let signature = signer.sign(message.as_bytes()).unwrap().to_header();
        let step = Step::RedeemEmail(format!("{header}{signature}{message}").into_bytes());
        fixture.call_registrar(3, &claim, step).await
    };
    let refusal = redeem(&response, "Content-Type: text/html\r\n").await;
    assert_eq!(refusal, Refused(Refusal::Email(MissingAttestation)));
    assert!(matches!(redeem(&message, "").await, Token(_)));
}

#[tokio::test(flavor = "multi_thread")]
async fn echo_that_the_provider_delivers_to_one_intake_is_not_attested() {
    for spf_record in [LOOPBACK_POLICY, NO_POLICY] {
        let (fixture, signer) = start_network(spf_record).await;
        let (claim, _) = fixture.create_claim(1);
        let digest = claim.compute_digest(&fixture.get_network()).0;
        let rewritten = build_signed_message(&signer, ProofText { digest }, "");
        let echo = list_intakes()[1..].iter().fold(rewritten.clone(), |echo, intake| {
            echo.replace(&format!(",\r\n {}", intake.as_str()), "")
        });
        assert_eq!(deliver_message(&fixture, 0, &echo).await, Err(SendError::Refused(550)));
        let response = fixture.call_registrar(3, &claim, Step::RedeemEmail(rewritten.into())).await;
        assert_eq!(response, Refused(Refusal::Email(MissingAttestation)));
    }
}

#[tokio::test]
async fn attestations_that_arrive_together_cost_one_upload() {
    let (fixture, signer) = start_network(LOOPBACK_POLICY).await;
    let (signer, message) = (Arc::new(signer), Arc::new(std::sync::OnceLock::new()));
    let refusal_count = Arc::new(AtomicUsize::new(0));
    for index in 0..4 {
        let key = fixture.ledger.lock().servers[usize::from(index)].identity_key.clone();
        let (network, signer) = (fixture.get_network(), signer.clone());
        let (message, refusal_count) = (message.clone(), refusal_count.clone());
        let answer_request: Lie = Arc::new(move |_, request, response| {
            let digest = request.claim.compute_digest(&network).0;
            let message =
                message.get_or_init(|| build_signed_message(&signer, ProofText { digest }, ""));
            refusal_count.fetch_add(matches!(response, Refused(Refusal::Email(_))).into(), Relaxed);
            let attestation = Attestation::sign(&key, &get_reporter(), &digest);
            let email = Email(Some(prepend_attestations(&[attestation], message.as_bytes())));
            Some(if request.step.is_poll() { email } else { response })
        });
        fixture.lies.lock().insert(index, answer_request);
    }
    fixture.assert_keys(&fixture.register(Proof::Email, |_| {}).await.unwrap());
    assert_eq!(refusal_count.load(Relaxed), 0);
}

/// Delivers a proof to the first `intake_count` intakes, one second apart, and registers. Also returns the
/// number of attestations in each upload.
async fn register_with_staggered_delivery(
    intake_count: usize,
    proof_timeout: Duration,
) -> (Result<Registered, RegisterError>, Vec<usize>) {
    let (fixture, signer) = start_network(LOOPBACK_POLICY).await;
    let attestation_counts = Arc::new(Mutex::new(Vec::new()));
    let counts = attestation_counts.clone();
    let record_upload: Lie = Arc::new(move |_, request, response| {
        if let Step::RedeemEmail(email) = &request.step {
            counts.lock().push(split_attestations(email).0.len());
        }
        Some(response)
    });
    fixture.lies.lock().extend((0..4).map(|index| (index, record_upload.clone())));
    let on_event = |event| {
        let Event::SendEmail(email) = event else { return };
        let (fixture, message) = (fixture.clone(), build_signed_message(&signer, email.text, ""));
        let deliver_first = deliver_message(&fixture, 0, &message);
        block_in_place(|| Handle::current().block_on(deliver_first)).unwrap();
        tokio::spawn(async move {
            for index in 1..intake_count {
                sleep(Duration::from_secs(1)).await;
                deliver_message(&fixture, index, &message).await.unwrap();
            }
        });
    };
    let operation = fixture.create_core(Duration::from_secs(60)).start_operation();
    let options = RegisterOptions { proof_timeout, ..Default::default() };
    let result = operation.register(&get_reporter(), Proof::Email, &options, on_event).await;
    (result, attestation_counts.lock().clone())
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_is_uploaded_only_with_enough_attestations() {
    let (result, attestation_counts) =
        register_with_staggered_delivery(2, Duration::from_secs(60)).await;
    result.unwrap();
    assert!(attestation_counts.iter().all(|count| *count == 2), "{attestation_counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_at_one_intake_reports_the_missing_attestation_without_an_upload() {
    let (result, attestation_counts) = register_with_staggered_delivery(1, Duration::ZERO).await;
    let error = result.err().unwrap();
    assert!(matches!(error, RegisterError::EmailRefused(MissingAttestation)), "{error}");
    assert_eq!(attestation_counts, [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replayed_earlier_proof_does_not_displace_the_current_one() {
    let (fixture, signer) = start_network(LOOPBACK_POLICY).await;
    let (claim, _) = fixture.create_claim(1);
    let digest = claim.compute_digest(&fixture.get_network()).0;
    deliver_message(&fixture, 0, &build_signed_message(&signer, ProofText { digest }, ""))
        .await
        .unwrap();
    for day_count in 1..8 {
        let time = SystemTime::now() - Duration::from_secs(86_400) * day_count.into();
        let earlier = ProofText { digest: [day_count; 32] }.build_message(
            &get_reporter(),
            &list_intakes(),
            time,
        );
        let signature = signer.sign(&earlier).unwrap().to_header();
        let earlier = String::from_utf8(earlier).unwrap();
        let replay = format!("Date: Fri, 1 Jan 2100 00:00:00 +0000\r\n{signature}{earlier}");
        deliver_message(&fixture, 0, &replay).await.unwrap();
    }
    assert!(matches!(fixture.call_registrar(0, &claim, Step::CollectEmail).await, Email(Some(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn padded_copy_neither_replaces_a_proof_nor_outlasts_it() {
    let (fixture, signer) = start_network(LOOPBACK_POLICY).await;
    let (claim, _) = fixture.create_claim(1);
    let digest = claim.compute_digest(&fixture.get_network()).0;
    let proof = build_signed_message(&signer, ProofText { digest }, "");
    let padded = proof.clone() + &"\r\n".repeat(50_000);
    for (index, messages) in [[&proof, &padded], [&padded, &proof]].into_iter().enumerate() {
        for message in messages {
            deliver_message(&fixture, index, message).await.unwrap();
        }
        let response = fixture.call_registrar(index as _, &claim, Step::CollectEmail).await;
        assert!(matches!(response, Email(Some(email)) if email.len() < 5000), "intake {index}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn attestations_of_the_faulty_servers_earn_no_token() {
    for (server_count, fault_limit, spf_record) in
        [(4, 1, NO_POLICY), (7, 2, OTHER_HOST_POLICY), (10, 3, OTHER_HOST_POLICY)]
    {
        let (fixture, signer) = start_servers(server_count, spf_record).await;
        let (claim, _) = fixture.create_claim(1);
        let digest = claim.compute_digest(&fixture.get_network()).0;
        let echo = build_signed_message(&signer, ProofText { digest }, "");
        let sign = |it: &TestServer| Attestation::sign(&it.identity_key, &claim.address, &digest);
        let attestations = Vec::from_iter(fixture.ledger.lock().servers.iter().map(sign));
        let redeem_echo = async |count: usize| {
            let email = prepend_attestations(&attestations[..count], echo.as_bytes());
            fixture.call_registrar(3, &claim, Step::RedeemEmail(email)).await
        };
        assert_eq!(redeem_echo(fault_limit).await, Refused(Refusal::Email(MissingAttestation)));
        assert!(matches!(redeem_echo(fault_limit + 1).await, Token(_)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn network_with_no_more_intakes_than_faulty_servers_sends_the_user_to_the_codes() {
    let (fixture, signer) = start_servers(13, LOOPBACK_POLICY).await;
    let (claim, _) = fixture.create_claim(1);
    let digest = claim.compute_digest(&fixture.get_network()).0;
    let message = build_signed_message(&signer, ProofText { digest }, "");
    assert_eq!(deliver_message(&fixture, 0, &message).await, Err(SendError::Refused(550)));
    let Refused(refusal) = fixture.call_registrar(0, &claim, Step::CollectEmail).await else {
        panic!("the intake reports no refusal");
    };
    assert!(refusal.to_string().ends_with("for such mail; use the challenge proof"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn proofs_of_further_devices_cause_no_false_refusal() {
    let (fixture, signer) = start_network(LOOPBACK_POLICY).await;
    let claims = [1, 2, 3, 4, 5].map(|seed| fixture.create_claim(seed).0);
    for claim in &claims {
        let digest = claim.compute_digest(&fixture.get_network()).0;
        let message = build_signed_message(&signer, ProofText { digest }, "");
        deliver_message(&fixture, 0, &message).await.unwrap();
    }
    let Refused(refusal) = fixture.call_registrar(0, &claims[0], Step::CollectEmail).await else {
        panic!("the intake keeps five proofs of one sender");
    };
    assert!(refusal.to_string().ends_with("; send it again"), "{refusal}");
    for claim in &claims[1..] {
        assert!(matches!(
            fixture.call_registrar(0, claim, Step::CollectEmail).await,
            Email(Some(_))
        ));
    }
}
