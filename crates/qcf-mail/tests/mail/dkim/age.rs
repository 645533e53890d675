//! Proofs that were signed long before they are presented: journal/bugs/fixed/mail/revoke-proof-1.md.

use std::time::{Duration, SystemTime};

use mail_auth::common::crypto::SigningKey;

use super::*;

const DAY_S: i64 = 24 * 3600;

/// Returns a proof whose `t=` tag and `Date` header are this many days after the current time. The library's
/// signer always sets the current time.
fn sign_with_times(fixture: &Fixture, signing_day: Option<i64>, date_day: i64) -> String {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let get_time_s = |day: i64| now_s.saturating_add_signed(day * DAY_S);
    let date = SystemTime::UNIX_EPOCH + Duration::from_secs(get_time_s(date_day));
    let (author, intakes) = (parse_address("ada@news.example"), INTAKES.map(parse_address));
    let message = String::from_utf8(PROOF.build_message(&author, &intakes, date)).unwrap();
    let (headers, body) = message.split_once("\r\n\r\n").unwrap();
    let key = Ed25519Key::from_pkcs8_der(&fixture.key_document).unwrap();
    let field = format!(
        "DKIM-Signature: v=1; a=ed25519-sha256; c=simple/simple; d=news.example; s=main; {}\
         h=From:To:Subject:Date; bh={}; b=",
        signing_day.map(|day| format!("t={}; ", get_time_s(day))).unwrap_or_default(),
        BASE64.encode(key.hash(body.as_bytes()).as_ref()),
    );
    let signature = key.sign(format!("{headers}\r\n{field}").as_bytes()).unwrap();
    format!("{field}{}\r\n{message}", BASE64.encode(&signature))
}

#[tokio::test]
async fn proof_counts_only_within_a_week_of_its_signing() {
    let fixture = Fixture::start().await;
    let refused = Some(ExpiredSignature);
    for (signing_day, date_day, expected) in [
        (Some(-6), -6, None),
        (None, -6, None),
        (None, 6, None),
        // The provider's time counts, and not that of the author's device.
        (Some(0), -400, None),
        (Some(-8), 0, refused),
        (None, -8, refused),
        // An intake must not attest a mail that would count months later.
        (None, 210, refused),
    ] {
        let message = sign_with_times(&fixture, signing_day, date_day);
        assert_eq!(fixture.get_refusal(&message).await, expected, "{signing_day:?}, {date_day}");
    }
}

/// An expected failure: see journal/bugs/open/revocation/revoke-proof-2.md.
#[tokio::test]
#[should_panic(expected = "only its author has dated the proof")]
async fn proof_without_a_time_from_its_provider_needs_the_intakes() {
    let fixture = Fixture::start().await;
    let message = sign_with_times(&fixture, None, 0);
    let proof = verify_proof(&fixture.verifier, message.as_bytes()).await.unwrap();
    assert!(proof.needs_attestation, "only its author has dated the proof");
}
