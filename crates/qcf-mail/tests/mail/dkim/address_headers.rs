//! The strict reading of `From`, `To` and the other address headers.

use qcf_protocol::Address;

use super::*;

const OWNER: &str = "ada@news.example";

fn encode_word(charset: &str, bytes: &[u8]) -> String {
    format!("=?{charset}?b?{}?=", BASE64.encode(bytes))
}

async fn verify_author(fixture: &Fixture, from: &[u8]) -> Result<Address, ProofError> {
    let message = build_proof_message();
    let (before, after) = message.split_once(OWNER).unwrap();
    let message = [before.as_bytes(), from, after.as_bytes()].concat();
    let signature = fixture.create_signer("news.example", "main", &HEADERS).sign(&message);
    let signed = [signature.unwrap().to_header().into_bytes(), message].concat();
    verify_proof(&fixture.verifier, &signed).await.map(|proof| proof.address)
}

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
        b"=?iso-8859-1?Q?M=FCller=2C_Ada_=28News?= =?Windows-1252?Q?_=96_Desk=29?= <ada@news.example>",
        b"=?koi8-r?B?4cTB?= =?gb2312?B?1cXI/Q==?= =?big5?B?pEA=?= <ada@news.example>",
        b"=?ks_c_5601-1987?B?seg=?= =?shift_jis?B?jlKTYw==?= <ada@news.example>",
        b"=?UTF-8?Q?ada=40news=2Eexample?= <ada@news.example>",
        b"ada@news.example (=?utf-8?q?Ad=c3=a0?=)",
    ] {
        let address = verify_author(&fixture, from).await;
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

/// A provider may decode the whole header before it parses it, with any decoder.
#[tokio::test]
async fn authors_that_decoders_could_read_differently_are_refused() {
    let (fixture, hidden) = (Fixture::start().await, "<eve@news.example>");
    let widen = |width: usize, offset: usize| -> Vec<u8> {
        hidden
            .bytes()
            .flat_map(|it| (0..width).map(move |index| it * u8::from(index == offset)))
            .collect()
    };
    let ebcdic = b"\x4c\x85\xa5\x85\x7c\x95\x85\xa6\xa2\x4b\x85\xa7\x81\x94\x97\x93\x85\x6e";
    let names = [
        encode_word("utf-16", &[&b"\xfe\xff"[..], &widen(2, 1)].concat()),
        encode_word("utf-16", &widen(2, 1)),
        encode_word("ucs-2", &widen(2, 1)),
        encode_word("utf-16be", &[&b"\xff\xfe"[..], &widen(2, 0)].concat()),
        encode_word("utf-16le", hidden.as_bytes()),
        encode_word("utf-32", &widen(4, 3)),
        encode_word("utf-7", b"+ADw-eve+AEA-news.example+AD4-"),
        encode_word("utf-7", b"eve&AEA-news.example"),
        encode_word("iso-2022-jp", format!("\x1b$B{hidden}\x1b(B").as_bytes()),
        encode_word("iso-2022-jp", b"\x1b(I<EVE@NEWS.EXAMPLE>\x1b(B"),
        encode_word("iso-2022-jp", b"\x1b(I<EVE>\x1b(B"),
        encode_word("iso-2022-kr", format!("\x1b$)C\x0e{hidden}\x0f").as_bytes()),
        encode_word("hz-gb-2312", format!("~{{{hidden}~}}").as_bytes()),
        encode_word("ibm037", ebcdic),
        encode_word("unknown-8bit", ebcdic),
        encode_word("shift_jis", b"eve\x81@news.example"),
        encode_word("big5", b"eve\xa4@news.example"),
        encode_word("gbk", b"eve\x81@news") + ".example",
        encode_word("utf-8", b"eve\xc1\x80news.example"),
        encode_word("utf-8", "eve\u{ff20}news.example".as_bytes()),
        encode_word("utf-8", b"eve\r\nComments:"),
        encode_word("utf-8", b"eve\0"),
        encode_word("utf-8", b"eve ("),
        encode_word("utf-8", b"eve \""),
        encode_word("utf-8", encode_word("utf-8", hidden.as_bytes()).as_bytes()),
        // A decoder that skips the inner padding reads "eve@news.example".
        "=?gbk?b?ZXY=lQG5ld3MuZXhhbXBsZQ=?=".to_owned(),
        "=?utf-8?q?eve=4=\r\n 0news.example?=".to_owned(),
        "=?utf-8?q?eve=4?= =?utf-8?q?0news.example?=".to_owned(),
    ];
    let mut headers = Vec::from(names.map(|name| format!("{name} <{OWNER}>").into_bytes()));
    headers.push(b"eve\xc1\x80news.example <ada@news.example>".into());
    headers.push(format!("{OWNER}({})", encode_word("utf-8", b").evil.example(")).into());
    headers.push(format!("{OWNER} ({})", encode_word("utf-16", &widen(2, 1))).into());
    let mut accepted = Vec::new();
    for from in headers {
        if verify_author(&fixture, &from).await != Err(MalformedMessage) {
            accepted.push(from.escape_ascii().to_string());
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
