//! Changes to a signed response that its signature does not notice.

use super::*;

#[tokio::test]
async fn change_that_keeps_the_signature_valid_does_not_turn_a_response_into_a_proof() {
    let fixture = Fixture::start().await;
    let body = PROOF.get_body();
    let part = |text: &str| format!("Content-Type: text/plain\r\n\r\n{text}");
    let multipart = |parts: &[&str]| {
        replace_entity(&build_multipart("mixed", "This is a MIME message.", parts))
    };
    let ticket = replace_body("", &format!("{body}Your ticket number is 7.\r\n"));
    let quotation = replace_body("Content-Type: text/html\r\n", &format!("<blockquote>{body}"));
    let mut refusals = Vec::new();
    let cases = [
        (ticket, "ticket", "tic\rket", MalformedMessage),
        (quotation, "<block", "<block\r", MalformedMessage),
        (multipart(&[&part("Away"), &part(&body)]), "\n--_", "\n\r--_", MalformedMessage),
        // A line of white space would continue the part's header section.
        (
            multipart(&[&part(&format!("Status: received\r\n\r\n{body}"))]),
            "\r\n\r\nStatus",
            "\r\n \r\nStatus",
            AlteredText,
        ),
    ];
    for (response, old, new, _) in &cases {
        let signed = fixture.sign(response);
        assert_eq!(fixture.get_refusal(&signed).await, Some(AlteredText), "{signed}");
        refusals.push(fixture.get_refusal(&signed.replacen(old, new, 1)).await);
    }
    assert_eq!(refusals, cases.map(|(.., expected)| Some(expected)));
}

#[tokio::test]
async fn form_feed_does_not_hide_a_tag_of_the_signature() {
    let fixture = Fixture::start().await;
    let signer = fixture.create_signer("news.example", "main", &HEADERS).expiration(3600);
    let signed = sign_with(&signer, &build_proof_message());
    assert_eq!(fixture.get_refusal(&signed).await, None);
    let altered = signed.replacen("x=", "x\x0c=", 1);
    assert_eq!(fixture.get_refusal(&altered).await, Some(MalformedMessage));
}

#[tokio::test]
async fn white_space_or_a_comment_in_a_signed_mime_header_does_not_change_the_text() {
    let fixture = Fixture::start().await;
    let names = [&HEADERS[..], &["Content-Type", "Content-Transfer-Encoding"]].concat();
    let signer = fixture.create_signer("news.example", "main", &names);
    let sign_text = |media_type: &str, encoding: &str, body: &str| {
        let headers =
            format!("Content-Type: {media_type}\r\nContent-Transfer-Encoding:{encoding}\r\n");
        sign_with(&signer, &replace_body(&headers, body))
    };
    let encode_text = |text: &str| data_encoding::BASE64_MIME.encode(text.as_bytes());
    let ticket = format!("{}\r\nTicket=C2=A0123\r\n", PROOF.get_body());
    let response = sign_text("text/plain; charset=utf-8", " quoted-printable", &ticket);
    let parts = [
        format!("Content-Type: text/plain\r\n\r\n{}", PROOF.get_body()),
        format!("Content-Transfer-Encoding:\r\n base64\r\n\r\n{}", encode_text("Ticket #4711")),
    ];
    let multipart = replace_entity(&build_multipart("mixed", "", &[&parts[0], &parts[1]]));
    let proof = encode_text(&PROOF.get_body());
    let cases = [
        (response.replacen("quoted-printable", "quoted-printable ", 1), Some(AlteredText)),
        (response.replacen(" quoted-printable", "\r\n\tquoted-printable", 1), Some(AlteredText)),
        (response, Some(AlteredText)),
        (sign_with(&signer, &multipart), Some(AlteredText)),
        (sign_text("text/plain", "\r\n base64", &proof), None),
        (sign_text("text/plain", " Base64 ", &proof), None),
        (sign_text("text/plain (Plain text)", " base64 (encoded)", &proof), None),
    ];
    let mut refusals = Vec::new();
    for (message, _) in &cases {
        refusals.push(fixture.get_refusal(message).await);
    }
    assert_eq!(refusals, cases.map(|(_, expected)| expected));
}

#[tokio::test]
async fn comment_anywhere_in_a_signed_mime_header_does_not_change_the_text() {
    let fixture = Fixture::start().await;
    let names = [&HEADERS[..], &["Content-Type", "Content-Transfer-Encoding"]].concat();
    let signer = fixture.create_signer("news.example", "main", &names);
    let proof = PROOF.get_body();
    let [latin1_ticket, utf8_ticket] =
        ["=A0", "=C2=A0"].map(|space| format!("{proof}\r\nTicket{space}123\r\n"));
    let marked_proof = format!("=EF=BB=BF{proof}");
    let cases = [
        ("text/plain; charset=utf-8", "(Plain text) ", &utf8_ticket, Some(AlteredText)),
        ("text/plain; charset=iso-8859-1 (Plain text)", "", &latin1_ticket, Some(AlteredText)),
        ("text/plain; charset=utf-8 (Plain text)", "", &marked_proof, None),
        (r"(a (b) \) c;) text/plain; charset=utf-8", "", &marked_proof, None),
        (r#"text/plain; name="\"("; charset=utf-8"#, "", &marked_proof, None),
    ];
    let mut refusals = Vec::new();
    for (media_type, comment, body, _) in cases {
        let headers = format!(
            "Content-Type: {media_type}\r\nContent-Transfer-Encoding: {comment}quoted-printable\r\n"
        );
        let message = sign_with(&signer, &replace_body(&headers, body));
        refusals.push(fixture.get_refusal(&message).await);
    }
    assert_eq!(refusals, cases.map(|(.., expected)| expected));
}

#[tokio::test]
async fn comment_after_a_boundary_does_not_change_the_text() {
    let fixture = Fixture::start().await;
    let names = [&HEADERS[..], &["Content-Type"]].concat();
    let signer = fixture.create_signer("news.example", "main", &names);
    let body = format!("--b\r\nContent-Type: text/plain\r\n\r\n{}\r\n--b--\r\n", PROOF.get_body());
    let mut refusals = Vec::new();
    for comment in ["", " (x)"] {
        let headers = format!("Content-Type: multipart/mixed; boundary=\"b\"{comment}\r\n");
        let message = sign_with(&signer, &replace_body(&headers, &body));
        refusals.push(fixture.get_refusal(&message).await);
    }
    assert_eq!(refusals[0], None);
    assert_eq!(refusals[1], None, "a comment after a boundary refuses the proof");
}

/// Returns the refusal of a proof that is followed by the MIME entity `later_part`.
async fn get_refusal_with_part(fixture: &Fixture, later_part: &str) -> Option<ProofError> {
    let proof = build_part("text/plain", &PROOF.get_body());
    let entity = build_multipart("mixed", "", &[&proof, later_part]);
    fixture.get_refusal(&fixture.sign(&replace_entity(&entity))).await
}

/// Each part is accepted unless it has a ticket number.
#[tokio::test]
async fn irregular_mime_header_with_one_reading_does_not_change_the_text() {
    let fixture = Fixture::start().await;
    let mut wrong_parts = Vec::new();
    for (text, expected) in [("Suite #4711", None), ("Ticket #4711", Some(AlteredText))] {
        let part = build_part("text/plain", text);
        let nested = build_multipart("related", "", &[&part]);
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for later_part in [
            nested.replacen("\"_related_\"", "\"_related_\" (x)", 1),
            nested.replacen("\"_related_\"", "(x)\r\n _related_(y)", 1),
            nested.replacen("multipart/related;", "(x) multipart (y) / related; (z)", 1),
            part.replacen("base64", "base64;", 1),
            part.replacen("base64", "\"BASE-64\"", 1),
            part.replacen("Encoding:", "Encoding :", 1),
            part.replacen("text/plain", "text (x) /plain", 1),
            format!("Content-Transfer-Encoding: base64\r\n{part}"),
            format!(
                "Content-Transfer-Encoding: quoted printable;\r\n\r\n{}",
                text.replace('#', "=23")
            ),
            build_part("text/plain; charset=utf-16le x", &utf16),
            build_part("text/plain; name=\"=?utf-8?q?=22=28?=\"; charset=utf-16le", &utf16),
            build_part(
                "text/plain; charset=unknown",
                &text.as_bytes().split(|it| *it == b' ').collect::<Vec<_>>().join(&0xa0),
            ),
        ] {
            if get_refusal_with_part(&fixture, &later_part).await != expected {
                wrong_parts.push(later_part);
            }
        }
    }
    assert_eq!(wrong_parts, [""; 0]);
}

#[tokio::test]
async fn part_whose_mime_headers_have_no_single_reading_is_refused() {
    let fixture = Fixture::start().await;
    let part = build_part("text/plain", "Ticket #4711");
    let nested = build_multipart("related", "", &[&part]);
    let nested_header = "multipart/related; boundary=_related_";
    let mut accepted_parts = Vec::new();
    for later_part in [
        part.replacen("base64", "x-base64", 1),
        part.replacen("base64", "8bit; base64", 1),
        part.replacen("base64", "(base64", 1),
        part.replacen("text/plain", "", 1),
        part.replacen("text/plain", "text", 1),
        part.replacen("text/plain", "\"text/plain\"", 1),
        part.replacen("text/plain", "(text/plain", 1),
        format!("Content-Transfer-Encoding: 7bit\r\n{part}"),
        format!("Content-Type: image/png\r\n{part}"),
        nested.replacen("\"_related_\"", "other", 1),
        nested.replacen("\"_related_\"", "\"_related_\" x", 1),
        nested.replacen("\"_related_\"", "_related_; boundary=x", 1).replacen(
            "\r\n--_related_--",
            "\r\n--x\r\n\r\n--_related_--",
            1,
        ),
        build_part(nested_header, nested.split_once("\r\n\r\n").unwrap().1),
        format!(
            "Content-Type: {nested_header}\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n\
             --_related_\r\n\r\nTicket =234711\r\n--_related_--"
        ),
    ] {
        if get_refusal_with_part(&fixture, &later_part).await != Some(AlteredText) {
            accepted_parts.push(later_part);
        }
    }
    assert_eq!(accepted_parts, [""; 0]);
}

#[tokio::test]
async fn irregular_headers_of_an_attachment_that_is_no_text_are_accepted() {
    let fixture = Fixture::start().await;
    let logo = build_part("image/png; name=logo(1.png", "logo").replacen("base64", "x-uuencode", 1);
    assert_eq!(get_refusal_with_part(&fixture, &logo).await, None);
}
