//! The strict reading of `From`, `To` and the other address headers.

use super::*;

const OWNER: &str = "ada@news.example";

#[tokio::test]
async fn authors_as_mail_programs_write_them_are_proven() {
    let fixture = Fixture::start().await;
    for from in [
        &b"<ada@news.example>"[..],
        b"Ada R. O'Reed<ada@news.example>",
        b"Ada Reed (News)\r\n\t<ADA@NEWS.EXAMPLE>",
        b"ada@news.example (Ada Reed)",
        b"\"Reed, Ada \\\"Ace\\\" (News; Desk: 1)\" <ada@news.example>",
        b"\"Ada@news.example\" <ada@news.example>",
        b"\"'ada@news.example'\" <ada@news.example>",
        b"=?utf-8?q?Ad=C3=A0?=\r\n =?UTF-8?B?UmVlZA==?= <ada@news.example>",
        b"\"=?iso-2022-jp?B?GyRCQDpLXBsoQg==?=\" <ada@news.example>",
        b"Ad\xc3\xa0 <ada@news.example>",
        b"Ad\xe0 <ada@news.example>",
    ] {
        let message = build_proof_message();
        let (before, after) = message.split_once(OWNER).unwrap();
        let message = [before.as_bytes(), from, after.as_bytes()].concat();
        let signature = fixture.create_signer("news.example", "main", &HEADERS).sign(&message);
        let signed = [signature.unwrap().to_header().into_bytes(), message].concat();
        let address = verify_proof(&fixture.verifier, &signed).await.map(|proof| proof.address);
        assert_eq!(address, Ok(parse_address(OWNER)), "{}", from.escape_ascii());
    }
}

#[tokio::test]
async fn authors_that_parsers_could_read_differently_are_refused() {
    let fixture = Fixture::start().await;
    let mut accepted = Vec::new();
    for from in [
        "Eve (=?utf-8?q?) <eve@news.example> ((?=) <ada@news.example>)",
        "\"=?utf-8?q?\" <eve@news.example> (\"?= <ada@news.example>)",
        "=?utf-8?q?Eve <ada@news.example> (?=)",
        "=?utf-8?q?=3Ceve=40news.example=3E_=28?= <ada@news.example> (=?utf-8?q?=29?=)",
        "=?unknown?q?eve=40news.example?= <ada@news.example>",
        "eve.(x)ada@news.example",
        "eve. ada@news.example",
        "eve ada@news.example",
        "<eve.(x)ada@news.example>",
        "(x)ada@news.example",
        "ada@news.example(x).evil.example",
        "ada@news.example (eve@news.example)",
        "(eve@news.example) <ada@news.example>",
        "eve@news.example <ada@news.example>",
        "\"\\\" <eve@news.example> \\\"\" <ada@news.example>",
        "\"<eve>\" <ada@news.example>",
        "(\\) <eve> () <ada@news.example>",
        "((x) <ada@news.example>",
        "\"Eve <ada@news.example>",
        "<ada@news.example",
        "<ada@news.example> eve",
        "<@relay.example:ada@news.example>",
        "<mailto:ada@news.example>",
        "Desk: ada@news.example;",
        "eve, ada@news.example",
        "eve\0 <ada@news.example>",
        "ada@\u{ff4e}ews.example",
        "ada@news\u{3002}example",
    ] {
        let signed = fixture.sign(&build_proof_message().replace(OWNER, from));
        if fixture.get_refusal(&signed).await != Some(MalformedMessage) {
            accepted.push(from);
        }
    }
    assert_eq!(accepted, [""; 0]);
}

#[tokio::test]
async fn other_address_headers_have_the_same_reading() {
    let fixture = Fixture::start().await;
    let ([first, second], message) = (INTAKES, build_proof_message());
    let address_to = |to: String| message.replace(&INTAKES.join(",\r\n "), &to);
    let hide = |list: &str| format!("Eve (=?utf-8?q?) <eve@other.example> ((?=) {list} ())");
    for (message, expected) in [
        (address_to(format!("\"'{first}'\" <{first}>,\r\n\tProof <{second}>")), None),
        (format!("Cc: \r\nPrecedence: normal\r\nAuto-Submitted: no (typed)\r\n{message}"), None),
        (address_to(hide(&format!("<{first}>, <{second}>"))), Some(WrongRecipient)),
        (address_to(format!("eve.(x){first}, {second}")), Some(WrongRecipient)),
        (format!("Cc: {}\r\n{message}", hide(&format!("<{first}>"))), Some(WrongRecipient)),
        (format!("Bcc: eve@other.example\r\n{message}"), Some(WrongRecipient)),
        (format!("Sender: {}\r\n{message}", hide(&format!("<{OWNER}>"))), Some(NotOriginal)),
        (format!("Reply-To: eve.(x){OWNER}\r\n{message}"), Some(NotOriginal)),
        (format!("Precedence: bulk\r\n{message}"), Some(NotOriginal)),
    ] {
        assert_eq!(fixture.get_refusal(&fixture.sign(&message)).await, expected, "{message}");
    }
}

/// An automatic responder answers one address, which a stranger chooses.
#[tokio::test]
async fn message_to_the_only_intake_of_a_network_proves_nothing() {
    let fixture = Fixture::start().await;
    let signed = fixture.sign(&build_proof_message().replace(&INTAKES.join(",\r\n "), INTAKE));
    let result = fixture.verifier.verify(signed.as_bytes(), &["news.example"], &[INTAKE]).await;
    assert_eq!(result.err(), Some(WrongRecipient));
}
