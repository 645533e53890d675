//! Proofs whose signature covers `To`, but not both MIME headers.

use encoding_rs::Encoding;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const GMAIL_HEADERS: &str = PROVIDER_HEADERS[1];
const ICLOUD_HEADERS: &str = PROVIDER_HEADERS[4];
const HTML: &str = "Content-Type: text/html";
const QUOTED_PRINTABLE: &str = "Content-Transfer-Encoding: quoted-printable";
const BOUNDARY: &str = "000000000000f3a1c2061b7e9d04";

/// Returns whether `message` verifies and needs attestations, which is the same after stripping.
async fn needs_attestation(fixture: &Fixture, message: &str) -> Result<bool, ProofError> {
    let proof = verify_proof(&fixture.verifier, message.as_bytes()).await?;
    let stripped = verify_proof(&fixture.verifier, &proof.message).await.unwrap();
    assert_eq!(stripped.needs_attestation, proof.needs_attestation);
    Ok(proof.needs_attestation)
}

/// Returns a Content-Type header, and a body with `part` whose first line follows `preamble`.
fn build_framing(preamble: &str, boundary: &str, part: &str) -> (String, String) {
    (
        format!("Content-Type: multipart/mixed; boundary=\"{boundary}\""),
        format!("{preamble}--{boundary}\r\n{part}\r\n--{boundary}--\r\n"),
    )
}

#[tokio::test]
async fn unsigned_content_type_hides_no_words_after_a_strangers_name() {
    let (fixture, body) = (Fixture::start().await, PROOF.get_body());
    let (words, part) = (", thank you. You wrote:\r\n", format!("\r\n{body}"));
    let (first_half, second_half) = body.split_at(20);
    let as_html = |text: String| (HTML.to_owned(), text);
    let as_quoted = |text: String| (QUOTED_PRINTABLE.to_owned(), text);
    let (pkcs7_header, pkcs7_content) = build_opaque_signature(&part)
        .split_once("\r\n\r\n")
        .map(|(header, content)| (header.to_owned(), content.to_owned()))
        .unwrap();
    let cases = [
        as_html(format!("<!--{words}> -->{body}")),
        as_html(format!("<style{words}</style>{body}")),
        as_html(format!("<div dir=\"{words}\">{body}")),
        as_html(format!("<div\r\n> {body}")),
        as_html(format!("{first_half}<!--{words}-->{second_half}")),
        (format!("{HTML}\r\n{QUOTED_PRINTABLE}"), format!("=3C!--{words}-->{body}")),
        // No name is needed: the decoder drops these letters, and a separator is a boundary.
        as_quoted(format!("Спасибо. Вы написали:\r\n{body}")),
        build_framing("", "--------", &part),
        build_framing("", "----=_NextPart_000_0001_Original.Received", &part),
        build_framing("", "---Originalnachricht-----", &part),
        build_framing(&format!("This is a MIME{words}"), BOUNDARY, &part),
        build_framing(
            &format!("This is a multi-part message in MIME format.{words}"),
            BOUNDARY,
            &part,
        ),
        build_framing("", &format!("=_{BOUNDARY} wrote"), &part),
        build_framing("", &format!("{BOUNDARY}様"), &part),
        build_framing("", BOUNDARY, &format!("Content-ID:{words}{part}")),
        build_framing(
            "",
            BOUNDARY,
            &format!("Content-Type: text/plain; charset= Thanks\r\n{part}"),
        ),
        build_framing("", BOUNDARY, &format!("{HTML}\r\n\r\n<!--{words}-->{body}")),
        (pkcs7_header, pkcs7_content),
    ];
    let mut accepted_responses = Vec::new();
    for (header, response) in cases {
        let signed = fixture.sign_as_provider(GMAIL_HEADERS, &replace_body("", &response));
        assert_eq!(fixture.get_refusal(&signed).await, Some(AlteredText), "{response}");
        if needs_attestation(&fixture, &format!("{header}\r\n{signed}")).await == Ok(false) {
            accepted_responses.push(response);
        }
    }
    assert_eq!(accepted_responses, [""; 0]);
}

#[tokio::test]
async fn changed_or_removed_transfer_encoding_and_type_hide_no_words() {
    let (fixture, body) = (Fixture::start().await, PROOF.get_body());
    let (html, quoted) = (format!("{HTML}\r\n"), format!("{QUOTED_PRINTABLE}\r\n"));
    let quoted_html = format!("{html}{quoted}");
    let [utf8, latin1] = ["utf-8", "iso-8859-1"]
        .map(|it| format!("Content-Type: text/plain; charset={it}\r\n{quoted}"));
    for (names, true_headers, presented_headers, response) in [
        (ICLOUD_HEADERS, &html, &*quoted_html, format!("=3C!-- wrote: --=3E{body}")),
        (GMAIL_HEADERS, &html, "", format!("{body}Ticket&nbsp;4711")),
        (GMAIL_HEADERS, &quoted, "", format!("{body}Your ticket number is:=20\r\n4711")),
        (GMAIL_HEADERS, &quoted, "", format!("{body}Ticket=C2=A04711")),
        (GMAIL_HEADERS, &utf8, "", format!("{body}Ticket=C2=A04711")),
        (GMAIL_HEADERS, &utf8, "", format!("{body}=FF Ticket=C2=A04711")),
        (GMAIL_HEADERS, &latin1, "", format!("{body}Ticket=A04711")),
    ] {
        let signed = fixture.sign_as_provider(names, &replace_body(true_headers, &response));
        assert_eq!(fixture.get_refusal(&signed).await, Some(AlteredText), "{response}");
        let presented = signed.replacen(true_headers, presented_headers, 1);
        assert_eq!(needs_attestation(&fixture, &presented).await, Ok(true), "{response}");
    }
}

/// Returns `text` in each charset that the verifier decodes and that can encode it, with the label.
fn encode_in_each_charset(text: &str) -> Vec<(String, Vec<u8>)> {
    let labels = "utf-8 big5 euc-jp euc-kr gbk gb18030 iso-2022-jp shift_jis ibm866 koi8-r koi8-u \
        macintosh x-mac-cyrillic windows-874";
    let labels = (labels.split(' ').map(str::to_owned))
        .chain((2..=16).map(|it| format!("iso-8859-{it}")))
        .chain((1250..=1258).map(|it| format!("windows-{it}")));
    let encode_text = |label: String| {
        let (bytes, _, is_lossy) = Encoding::for_label(label.as_bytes())?.encode(text);
        (!is_lossy).then(|| (label, bytes.into_owned()))
    };
    labels.filter_map(encode_text).collect()
}

#[tokio::test]
async fn no_change_of_mime_headers_hides_a_ticket_number() {
    let (fixture, body) = (Fixture::start().await, PROOF.get_body());
    let mut responses = Vec::new();
    for (subtype, text) in [
        ("html", "<p>Ticket&#160;#4711</p>"),
        ("html", "<p>【&#67;ase <b>No.</b>\u{3000}4711】</p>"),
        ("plain", "\r\n【Ticket #4711】"),
        ("plain", "\r\n«Incident ID: AB-7»"),
        ("plain", "\r\nRequest\u{3000}#4711"),
        ("plain", "\r\nTicket\u{a0}#4711"),
        ("plain", "Ticket\u{a0}#4711"),
    ] {
        let encodings = encode_in_each_charset(&format!("{}{text}", body.trim_end()));
        responses.extend(encodings.into_iter().map(|(label, bytes)| (subtype, label, bytes)));
    }
    responses.push(("plain", "utf-7".into(), format!("{body}Ticket +ACM-4711").into()));
    let mut accepted_responses = Vec::new();
    for (subtype, charset, bytes) in responses {
        let quoted = String::from_iter(bytes.iter().map(|it| format!("={it:02X}=\r\n")));
        let encodings = [("base64", BASE64_MIME.encode(&bytes)), ("quoted-printable", quoted)];
        let unencoded = String::from_utf8(bytes).ok().map(|it| ("8bit", it + "\r\n"));
        for (encoding, content) in encodings.into_iter().chain(unencoded) {
            let true_type = format!("Content-Type: text/{subtype}; charset={charset}\r\n");
            let headers = format!("{true_type}Content-Transfer-Encoding: {encoding}\r\n");
            let signed = fixture.sign_as_provider(GMAIL_HEADERS, &replace_body(&headers, &content));
            assert_eq!(fixture.get_refusal(&signed).await, Some(AlteredText), "{signed}");
            let presented = signed.replacen(&true_type, "", 1);
            if needs_attestation(&fixture, &presented).await == Ok(false) {
                accepted_responses.push(headers);
            }
        }
    }
    assert_eq!(accepted_responses, [""; 0]);
}

#[tokio::test]
async fn charset_without_a_decoder_hides_no_ticket_number() {
    let (fixture, body) = (Fixture::start().await, PROOF.get_body());
    // An ideographic space in ISO-2022-KR and in HZ-GB-2312.
    for space in ["\x0e!!\x0f", "~{!!~}"] {
        let response = replace_body("", &format!("{body}Ticket{space}#4711\r\n"));
        let signed = fixture.sign_as_provider(GMAIL_HEADERS, &response);
        assert_eq!(needs_attestation(&fixture, &signed).await, Ok(true), "{space:?}");
    }
}

#[tokio::test]
async fn ticket_number_after_a_hyphen_or_a_bracket_is_refused() {
    let (fixture, body) = (Fixture::start().await, PROOF.get_body());
    let texts = "Ticket-ID: 4711|Ticket [#4711]|Ticket-Nr. 4711|Ticket (4711)|Ticket: [#4711]|Ticket: (4711)|\
        Ticket ID - 4711|Ticket ID [4711]|Ticket-ID: [4711]|Ticket No. (4711)";
    for text in texts.split('|') {
        let signed = fixture.sign(&replace_body("", &format!("{body}{text}\r\n")));
        assert_eq!(fixture.get_refusal(&signed).await, Some(AlteredText), "{text}");
    }
}

#[tokio::test]
async fn ticket_number_in_an_encoded_later_part_is_refused() {
    let fixture = Fixture::start().await;
    let [proof, ticket] =
        [&PROOF.get_body(), "Ticket #4711"].map(|it| build_part("text/plain", it));
    let logo = build_part("image/png", "logo");
    let utf16 = Vec::from_iter("Ticket #4711".encode_utf16().flat_map(u16::to_le_bytes));
    let nest = |entity: String, depth| build_multipart(&format!("a{depth}"), "", &[&entity]);
    let later_parts = [
        format!("{QUOTED_PRINTABLE}\r\n\r\nTicket =234711"),
        format!("{HTML}\r\n\r\nTicket&nbsp;#4711"),
        build_part("text/html", "<p>&#67;ase <b>ID:</b> 7</p>"),
        build_part("text/html", "<!-- Ticket #4711"),
        build_part("text/plain; charset=utf-16le", &utf16),
        build_multipart("related", "", &[&logo, &ticket]),
        // The stranger's text closes the multipart, or the inner boundary extends the outer one.
        format!("\r\nText\r\n--_mixed_--\r\n--_mixed_\r\n{ticket}"),
        build_multipart("mixed_alternative", "", &[&logo, &ticket]),
        // Parts that the verifier does not decode.
        format!("{ticket}!"),
        format!("Content-Type: text/plain; name={}\r\n{ticket}", "x".repeat(2048)),
        (0..20).fold(ticket.clone(), nest),
        ticket,
    ];
    let mut accepted_parts = Vec::new();
    for part in &later_parts {
        let inner = build_multipart("mixed", "", &[&proof, &logo, part]);
        for entity in [
            build_multipart("mixed", "", &[&proof, part]),
            build_multipart("signed", "", &[&inner, &logo]),
            build_opaque_signature(&inner),
            inner,
        ] {
            let signed = fixture.sign_as_provider(ICLOUD_HEADERS, &replace_entity(&entity));
            if fixture.get_refusal(&signed).await != Some(AlteredText) {
                accepted_parts.push(part);
            }
        }
    }
    assert_eq!(accepted_parts, [""; 0]);
}

#[tokio::test]
async fn later_parts_without_a_ticket_number_are_accepted() {
    let fixture = Fixture::start().await;
    let proof = build_part("text/plain", &PROOF.get_body());
    let footer =
        build_part("text/html", "<p style=\"color: #123456\">Suite&#160;#123, the #1 daily</p>");
    // The bytes of an image are no text.
    let logo = build_part("image/png", "Ticket #4711");
    for part in [
        build_multipart("related", "Preamble", &[&footer, &logo]) + " Epilogue",
        build_multipart("mixed_related", "", &[&footer, &logo]),
        build_multipart("related", "", &[logo.as_str(); 200]),
        build_part("text/plain; charset=unknown", b"\xff"),
        String::new(),
    ] {
        let entity = build_multipart("mixed", "", &[&proof, &part]);
        let signed = fixture.sign_as_provider(ICLOUD_HEADERS, &replace_entity(&entity));
        assert_eq!(needs_attestation(&fixture, &signed).await, Ok(false), "{part}");
    }
}

#[tokio::test]
async fn usual_proofs_need_no_attestation() {
    let (fixture, body) = (Fixture::start().await, PROOF.get_body());
    let plain = format!("Content-Type: text/plain; charset=\"UTF-8\"\r\n\r\n{body}");
    let apple_html = format!(
        "Content-Type: text/html;\r\n\tcharset=utf-8\r\nContent-Transfer-Encoding: 7bit\r\n\r\n\
         <html><head><meta http-equiv=\"content-type\" content=\"text/html; charset=utf-8\"></head>\
         <body dir=\"auto\">{}<div style=\"color: red\">Sent from my iPhone</div></body></html>",
        body.replace("\r\n", "<br>")
    );
    let build_entity = |preamble, boundary, part: &str| {
        let (header, content) = build_framing(preamble, boundary, part);
        format!("{header}\r\n\r\n{content}")
    };
    let gmail = build_entity("", BOUNDARY, &plain);
    let footer = "Staircase No. 3, Case postale 12, Genève. In case of error, call 112. 本邮件含有保密信息。";
    let mut random = StdRng::seed_from_u64(1);
    let logo =
        build_part("image/png", &Vec::<u8>::from_iter((0..150_000).map(|_| random.random())));
    for entity in [
        build_entity("", BOUNDARY, &format!("{plain}{footer}\r\n--{BOUNDARY}\r\n{logo}")),
        build_part("text/plain; charset=utf-8", &format!("{body}{footer}")),
        build_entity(
            "This is a multipart message in MIME format.\r\n\r\n",
            "----=_NextPart_000_0001_01DA1234.5678ABC0",
            &plain,
        ),
        format!("\r\n{body}Ticket: +49 30 1234567\r\n"),
        format!("\r\n[Public]\r\n{body}-- \r\nAda Reed <ada@news.example>"),
        format!("{QUOTED_PRINTABLE}\r\n\r\n{body}Envoy=C3=A9 de mon iPhone"),
        build_entity("", "000000000000f3a1c5061b7e9d05", &gmail),
        gmail,
        build_entity("", "----=_Part_1234_5678.1700000000000", &plain),
        build_entity("", "b1=_4fGh7KqLmZ0aXcVbN2sDrTyUiOp", &build_part("text/plain", &body)),
        build_entity("", "Apple-Mail=_0B5A1C2E-7D3F-4A6B-9C8D-1E2F3A4B5C6D", &apple_html),
        build_entity(
            "This is a multi-part message in MIME format.\r\n",
            "------------aBcDeFgHiJkLmNoPqRsTuVwX",
            &plain.replace("\"UTF-8\"", "UTF-8; format=flowed"),
        ),
        apple_html.replace("<html>", "<html class=\"apple-mail-supports-explicit-dark-mode\">"),
        apple_html,
    ] {
        let signed = fixture.sign_as_provider(GMAIL_HEADERS, &replace_entity(&entity));
        assert_eq!(needs_attestation(&fixture, &signed).await, Ok(false), "{entity}");
    }
}

/// Returns a proof in Thunderbird's OpenPGP container, whose first part has `protected_headers`.
fn build_openpgp_proof(protected_headers: &str) -> String {
    let text = build_part("text/plain; charset=UTF-8; format=flowed", &PROOF.get_body());
    let (header, content) = build_framing("", "------------aBcDeFgHiJkLmNoPqRsTuV02", &text);
    let part = format!(
        "{header};\r\n protected-headers=\"v1\"; hp=\"clear\"\r\n{protected_headers}\r\n{content}"
    );
    let preamble = "This is an OpenPGP/MIME signed message (RFC 4880 and 3156)\r\n";
    let (header, content) = build_framing(preamble, "------------aBcDeFgHiJkLmNoPqRsTuV01", &part);
    replace_entity(&format!(
        "Message-ID: <1@news.example>\r\nUser-Agent: Thunderbird\r\n{header}\r\n\r\n{content}"
    ))
}

#[tokio::test]
async fn protected_headers_need_no_attestation_only_as_copies_of_signed_headers() {
    let fixture = Fixture::start().await;
    let (id, agent) = ("Message-ID: <1@news.example>\r\n", "User-Agent: Thunderbird\r\n");
    let subject = format!("Subject: {}\r\n", PROOF.get_subject());
    let copies = format!("From: ada@news.example\r\nTo: {}\r\n{id}{subject}", INTAKES.join(", "));
    let names_with_agent = format!("{GMAIL_HEADERS}:user-agent");
    for (names, protected_headers, added_header, expected) in [
        (GMAIL_HEADERS, copies.clone(), "", false),
        (&names_with_agent, format!("{agent}{copies}"), "", false),
        // The holder of a response can set an unsigned header, or one more instance, to the robot's words.
        (GMAIL_HEADERS, format!("{agent}{copies}"), "", true),
        ("From:To:Subject:Date", copies.clone(), "", true),
        (
            &names_with_agent,
            format!("User-Agent: Thanks\r\n{copies}"),
            "User-Agent: Thanks\r\n",
            true,
        ),
        // A robot's line after a stranger's name, which cannot hold the robot's Message-ID.
        (GMAIL_HEADERS, subject.clone(), "", true),
        (GMAIL_HEADERS, copies.replace("<1@", "<2@"), "", true),
        (GMAIL_HEADERS, format!("{copies} You wrote:\r\n"), "", true),
        (GMAIL_HEADERS, format!("{copies}Subject: You wrote\r\n"), "", true),
        (GMAIL_HEADERS, copies.replace("From: ada@news.example", "From: Thanks"), "", true),
    ] {
        let signed = fixture.sign_as_provider(names, &build_openpgp_proof(&protected_headers));
        let result = needs_attestation(&fixture, &format!("{added_header}{signed}")).await;
        assert_eq!(result, Ok(expected), "{names}: {protected_headers}");
    }
}

/// journal/bugs/fixed/mail/mime-2.md
#[tokio::test]
async fn styled_html_under_an_unsigned_content_type_needs_no_attestation() {
    let fixture = Fixture::start().await;
    let html =
        format!("<style>p {{font-family: \"Times New Roman\"}}</style><p>{}", PROOF.get_body());
    let signed =
        fixture.sign_as_provider(GMAIL_HEADERS, &replace_body(&format!("{HTML}\r\n"), &html));
    assert!(!needs_attestation(&fixture, &signed).await.unwrap(), "one intake does not suffice");
}

/// The start of HTML mails, in the manner of several mail programs.
const STYLED_PREFIXES: [&str; 5] = [
    "<div dir=\"ltr\"><div class=\"gmail_default\" style=\"font-family:verdana,sans-serif;font-size:small;color:rgb(0,0,0)\">",
    "<body style=\"overflow-wrap: break-word; -webkit-nbsp-mode: space; line-break: after-white-space;\">",
    "<style type=\"text/css\">\r\np, li {\r\n margin: 0 0 1.5em;\r\n color: #000000\r\n}\r\ndiv {padding: 0}\r\n</style><p>",
    "<span style=\"font-family: &quot;Segoe UI&quot;, 'Helvetica Neue'; font-size: 12pt; color: rgb(33, 33, 33)\">",
    "<font face=\"Times New Roman, serif\">",
];

#[tokio::test]
async fn usual_styles_need_no_attestation() {
    let fixture = Fixture::start().await;
    for prefix in STYLED_PREFIXES {
        let lines = PROOF.get_body().replace("\r\n", &format!("</span></font><br>{prefix}"));
        let signed = fixture.sign_as_provider(
            GMAIL_HEADERS,
            &replace_entity(&build_part("text/html", &format!("{prefix}{lines}"))),
        );
        assert_eq!(needs_attestation(&fixture, &signed).await, Ok(false), "{prefix}");
    }
}

/// A robot's words stand between a stranger's name and his text, so he can put them at any offset.
#[tokio::test]
async fn no_offset_in_a_style_hides_a_robots_words() {
    let (fixture, mut accepted_responses) = (Fixture::start().await, Vec::new());
    for prefix in STYLED_PREFIXES {
        for (name, text) in (0..prefix.len()).map(|offset| prefix.split_at(offset)) {
            for words in [
                " wrote:\r\n",
                " 471 ",
                " #123456\r\n",
                "\r\nBody\r\n",
                "\r\nText: ",
                "\r\n> ",
                "様",
            ] {
                let response = format!("{name}{words}{text}{}", PROOF.get_body());
                let signed = fixture.sign_as_provider(
                    GMAIL_HEADERS,
                    &replace_body(&format!("{HTML}\r\n"), &response),
                );
                if needs_attestation(&fixture, &signed).await == Ok(false) {
                    accepted_responses.push(response);
                }
            }
        }
    }
    assert_eq!(accepted_responses, [""; 0]);
}

#[tokio::test]
async fn any_signature_over_the_decisive_headers_replaces_attestations() {
    let fixture = Fixture::start().await;
    let html = build_part("text/html", &format!("<!-- Word -->{}", PROOF.get_body()));
    let multipart = build_multipart("alternative", "", &[&html]);
    let all_headers = format!("{ICLOUD_HEADERS}:Content-Transfer-Encoding");
    for (entity, names, expected) in [
        (&html, GMAIL_HEADERS, true),
        (&html, ICLOUD_HEADERS, true),
        (&html, &all_headers, false),
        (&multipart, GMAIL_HEADERS, true),
        (&multipart, ICLOUD_HEADERS, false),
    ] {
        let signed = fixture.sign_as_provider(names, &replace_entity(entity));
        let signed_twice = fixture.sign_as_provider(GMAIL_HEADERS, &signed);
        assert_eq!(needs_attestation(&fixture, &signed_twice).await, Ok(expected), "{names}");
    }
}
