//! The one-email proof. The rules for the message itself are tested in `qcf-mail`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};

use qcf_client::{
    Client, Core, Profile, Timing,
    register::{Event, Proof, Register, RegisterOptions},
};
use qcf_mail::{
    dkim::{ResolverSettings, Verifier},
    outbound::{SmtpClient, SmtpConfig},
    proof::{MAX_PROOF_BYTES, ProofText},
};
use qcf_protocol::{
    Address,
    registration::{CLAIM_LIFETIME_S, Claim, ProofError, Refusal, RegistrationResponse::*, Step},
};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};

use crate::fixture::{COPY_RECIPIENT, Fixture, Lie, get_reporter, list_intakes, parse_address};

/// Sends the proof to each intake in turn, through the provider that signs.
pub async fn send_email(fixture: Arc<Fixture>, sender: Address, text: ProofText) {
    let client =
        SmtpClient::new(&SmtpConfig::for_plaintext(fixture.sink_address), "localhost").unwrap();
    let mut message = text.build_message(&sender, &list_intakes(), SystemTime::now());
    // A disclaimer fills the size limit, apart from 1,000 bytes for the signature.
    let line = b"Confidential.\r\n";
    message.extend(line.repeat((MAX_PROOF_BYTES - 1000 - message.len()) / line.len()));
    for recipient in list_intakes().into_iter().chain([parse_address(COPY_RECIPIENT)]) {
        client.send(&sender, &recipient, &message).await.unwrap();
    }
}

/// Returns the signed message in which the address of `claim` names it.
async fn obtain_message(fixture: &Arc<Fixture>, claim: &Claim) -> Vec<u8> {
    let text = ProofText { digest: claim.compute_digest(&fixture.get_network()).0 };
    send_email(fixture.clone(), claim.address.clone(), text).await;
    match fixture.call_registrar(0, claim, Step::CollectEmail).await {
        Email(Some(message)) => message,
        response => panic!("unexpected {response:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replayed_email_earns_no_token() {
    let fixture = Fixture::start(4).await;
    let (claim, _) = fixture.create_claim(1);
    let message = obtain_message(&fixture, &claim).await;
    let redeem = async |claim: &Claim, message: &[u8]| {
        fixture.call_registrar(3, claim, Step::RedeemEmail(message.to_vec())).await
    };
    assert!(matches!(redeem(&claim, &message).await, Token(_)));

    for other_claim in [
        fixture.create_claim(2).0,
        Claim { address: parse_address("tips@news.example"), ..claim.clone() },
        Claim { time_s: claim.time_s + 1, ..claim.clone() },
    ] {
        assert_eq!(
            redeem(&other_claim, &message).await,
            Refused(Refusal::Email(ProofError::OtherRegistration))
        );
        assert_eq!(fixture.call_registrar(0, &other_claim, Step::CollectEmail).await, Email(None));
    }
    let with_second_author = [b"From: tips@news.example\r\n", message.as_slice()].concat();
    assert_eq!(
        redeem(&claim, &with_second_author).await,
        Refused(Refusal::Email(ProofError::MalformedMessage))
    );
    fixture.advance_time(CLAIM_LIFETIME_S + 1);
    assert_eq!(redeem(&claim, &message).await, Refused(Refusal::ClaimExpired));
}

/// journal/bugs/fixed/revocation/preempt-301.md
#[tokio::test(flavor = "multi_thread")]
async fn intake_that_has_a_revoking_email_earns_no_token_with_it() {
    let fixture = Fixture::start(4).await;
    let (mut claim, _) = fixture.create_claim(1);
    claim.scope.is_revoking = true;
    let step = Step::RedeemEmail(obtain_message(&fixture, &claim).await);
    assert_eq!(fixture.call_registrar(3, &claim, step).await, Refused(Refusal::InvalidDelegation));
}

#[tokio::test(flavor = "multi_thread")]
async fn colleague_who_names_the_claim_does_not_displace_its_email() {
    let fixture = Fixture::start(4).await;
    let (claim, _) = fixture.create_claim(1);
    let message = obtain_message(&fixture, &claim).await;
    let text = ProofText { digest: claim.compute_digest(&fixture.get_network()).0 };
    send_email(fixture.clone(), parse_address("bo@news.example"), text).await;
    assert_eq!(fixture.call_registrar(0, &claim, Step::CollectEmail).await, Email(Some(message)));
}

#[tokio::test(flavor = "multi_thread")]
async fn email_from_the_reader_of_an_alias_earns_no_token_for_the_alias() {
    let fixture = Fixture::start(4).await;
    let claim = Claim { address: parse_address("tips@news.example"), ..fixture.create_claim(1).0 };
    let text = ProofText { digest: claim.compute_digest(&fixture.get_network()).0 };
    send_email(fixture.clone(), get_reporter(), text).await;
    let maildir = fixture.directory.path().join("mail").join(COPY_RECIPIENT).join("new");
    let message =
        std::fs::read(maildir.read_dir().unwrap().next().unwrap().unwrap().path()).unwrap();
    for step in [Step::CollectEmail, Step::RedeemEmail(message)] {
        assert_eq!(
            fixture.call_registrar(0, &claim, step).await,
            Refused(Refusal::Email(ProofError::OtherSender))
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lying_intake_only_delays() {
    let lies: [Lie; 4] = [
        Arc::new(|_, _, _| Some(Email(Some(b"From: ada@news.example\r\n\r\n".to_vec())))),
        Arc::new(|_, _, _| Some(Refused(Refusal::Email(ProofError::UnalignedSigner)))),
        Arc::new(|_, _, _| Some(Email(None))),
        Arc::new(|_, _, _| None),
    ];
    for lie in lies {
        let fixture = Fixture::start(4).await;
        fixture.lies.lock().insert(0, lie);
        let on_event = |event| {
            if let Event::SendEmail(email) = event {
                tokio::spawn(send_email(fixture.clone(), get_reporter(), email.text));
            }
        };
        fixture.assert_keys(&fixture.register(Proof::Email, on_event).await.unwrap());
        assert_eq!(fixture.count_mails(1).await, 0);
    }
}

/// Every server learns the claim from the polls, and can mail its digest to the honest intakes.
#[tokio::test(flavor = "multi_thread")]
async fn refusals_of_a_strangers_message_do_not_end_the_wait() {
    let fixture = Fixture::start(4).await;
    let on_event = |event| {
        let Event::SendEmail(email) = event else { return };
        let fixture = fixture.clone();
        tokio::spawn(async move {
            let stranger = parse_address("eve@other.example");
            let message = email.text.build_message(&stranger, &list_intakes(), SystemTime::now());
            for (socket, intake) in fixture.intake_sockets.iter().zip(list_intakes()) {
                let client = SmtpClient::new(&SmtpConfig::for_plaintext(*socket), "localhost");
                client.unwrap().send(&stranger, &intake, &message).await.unwrap_err();
            }
            sleep(Duration::from_secs(2)).await;
            send_email(fixture, get_reporter(), email.text).await;
        });
    };
    fixture.assert_keys(&fixture.register(Proof::Email, on_event).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn false_email_is_uploaded_only_until_an_honest_server_has_refused_it() {
    // Of 13 servers, 5 must refuse it, and one more upload may be in flight.
    for (names_claim, expected_counts) in [(false, 0..=0), (true, 5..=6)] {
        let (fixture, upload_count) = (Fixture::start(13).await, Arc::new(AtomicUsize::new(0)));
        for index in 0..13 {
            let (network, upload_count) = (fixture.get_network(), upload_count.clone());
            let answer_request: Lie = Arc::new(move |index, request, response| {
                upload_count.fetch_add(matches!(request.step, Step::RedeemEmail(_)).into(), SeqCst);
                let digest =
                    if names_claim { request.claim.compute_digest(&network).0 } else { [0; 32] };
                let email = format!("Subject: {}\r\n\r\n", ProofText { digest }.get_subject());
                let is_lie = index == 12 && request.step.is_poll();
                Some(if is_lie { Email(Some(email.into())) } else { response })
            });
            fixture.lies.lock().insert(index, answer_request);
        }
        // With this round trip, no call keeps its permits for so long that another takes them.
        let timing = Timing { round_trip: Duration::from_secs(10), ..Timing::default() };
        let operation = Core::new(fixture.get_network(), fixture.clone(), timing).start_operation();
        let options = RegisterOptions { proof_timeout: Duration::ZERO, ..Default::default() };
        assert!(operation.register(&get_reporter(), Proof::Email, &options, drop).await.is_err());
        assert!(expected_counts.contains(&upload_count.load(SeqCst)), "{upload_count:?}");
    }
}

/// A later answer would count as silence, and a lying intake could make every server seem silent.
#[tokio::test]
async fn email_whose_key_lookups_hang_is_refused_within_the_timeout_of_a_call() {
    let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let fixture = Fixture::start_with_name_server(4, silent_socket.local_addr().ok()).await;
    let (claim, _) = fixture.create_claim(1);
    let text = ProofText { digest: claim.compute_digest(&fixture.get_network()).0 };
    let mut message = text.build_message(&claim.address, &list_intakes(), SystemTime::now());
    for selector in 0..4 {
        let tags = "v=1; a=rsa-sha256; d=news.example; h=from:to:subject; bh=AA==; b=AA==";
        message.splice(..0, format!("DKIM-Signature: {tags}; s=s{selector}\r\n").into_bytes());
    }
    tokio::time::pause();
    let start = Instant::now();
    let response = fixture.call_registrar(3, &claim, Step::RedeemEmail(message)).await;
    assert_eq!(response, Refused(Refusal::Email(ProofError::DnsFailure)));
    assert!(start.elapsed() < Timing::default().timeout / 2, "{:?}", start.elapsed());
}

/// The intakes' sessions run on this test's thread, as they do on the threads that serve clients.
#[tokio::test]
async fn intake_verifies_no_mail_on_the_thread_of_its_session() {
    let fixture = Fixture::start(4).await;
    let (sender, intakes) = (get_reporter(), list_intakes());
    let mut message =
        ProofText { digest: [7; 32] }.build_message(&sender, &intakes, SystemTime::now());
    message.extend(format!("{}\r\n", "case ".repeat(180)).repeat(240).into_bytes());
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let verifier =
        Verifier::new(&ResolverSettings { name_servers: vec![fixture.sink_address] }).unwrap();
    let client =
        SmtpClient::new(&SmtpConfig::for_plaintext(fixture.intake_sockets[0]), "localhost")
            .unwrap();
    let (mut verification_time, mut session_time) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..10 {
        let start = read_cpu_time();
        let result = verifier
            .verify(
                &message,
                &["news.example"],
                &Vec::from_iter(intakes.iter().map(Address::as_str)),
            )
            .await;
        assert_eq!(result.err(), Some(ProofError::MissingSignature));
        let middle = read_cpu_time();
        client.send(&sender, &intakes[0], &message).await.unwrap_err();
        verification_time += middle - start;
        session_time += read_cpu_time() - middle;
    }
    assert!(session_time < verification_time / 2, "{session_time:?} of {verification_time:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_email_outlasts_a_dns_failure_and_a_lying_server() {
    let fixture = Fixture::start(4).await;
    let profile = Profile::open(fixture.directory.path().join("profile"), None).unwrap();
    let client = Client::new(fixture.create_core(Duration::from_secs(60)), profile).unwrap();
    let refuse_email: Lie = Arc::new(|index, request, response| {
        let reason = if index == 0 { ProofError::AlteredText } else { ProofError::DnsFailure };
        let is_email = matches!(request.step, Step::RedeemEmail(_));
        Some(if is_email { Refused(Refusal::Email(reason)) } else { response })
    });
    fixture.lies.lock().extend((0..4).map(|index| (index, refuse_email.clone())));
    let on_event = |event| {
        if let Event::SendEmail(email) = event {
            tokio::spawn(send_email(fixture.clone(), get_reporter(), email.text));
        }
    };
    let (address, options) = (get_reporter(), RegisterOptions::default());
    let error = client.register(&address, Proof::Email, &options, on_event).await.err().unwrap();
    assert!(error.to_string().contains("was refused"), "{error}");

    let forget_email: Lie = Arc::new(|_, request, response| {
        Some(if request.step.is_poll() { Email(None) } else { response })
    });
    fixture.lies.lock().extend((0..4).map(|index| (index, forget_email.clone())));
    let options = RegisterOptions { proof_timeout: Duration::ZERO, ..options };
    fixture.assert_keys(&client.register(&address, Proof::Email, &options, drop).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn false_email_does_not_end_the_wait_while_the_intakes_are_unreachable() {
    let (fixture, start) = (Fixture::start(7).await, Instant::now());
    for index in [0, 1, 2, 3, 6] {
        let network = fixture.get_network();
        let answer_request: Lie = Arc::new(move |index, request, response| {
            let text = ProofText { digest: request.claim.compute_digest(&network).0 };
            Some(match request.step {
                _ if request.step.is_poll() && index == 6 => {
                    Email(Some(format!("Subject: {}\r\n\r\n", text.get_subject()).into()))
                }
                // The client treats this refusal as no answer.
                _ if request.step.is_poll() && start.elapsed().as_secs() < 2 => {
                    Refused(Refusal::FutureTime)
                }
                _ => response,
            })
        });
        fixture.lies.lock().insert(index, answer_request);
    }
    let on_event = |event| {
        if let Event::SendEmail(email) = event {
            tokio::spawn(send_email(fixture.clone(), get_reporter(), email.text));
        }
    };
    fixture.assert_keys(&fixture.register(Proof::Email, on_event).await.unwrap());
}
