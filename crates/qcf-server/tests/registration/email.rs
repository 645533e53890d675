//! The one-email proof. The rules for the message itself are tested in `qcf-mail`.

use std::{sync::Arc, time::SystemTime};

use qcf_client::register::{Event, Proof};
use qcf_mail::{
    outbound::{SmtpClient, SmtpConfig},
    proof::{MAX_PROOF_BYTES, ProofText},
};
use qcf_protocol::{
    Address,
    registration::{CLAIM_LIFETIME_S, Claim, ProofError, Refusal, RegistrationResponse::*, Step},
};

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
