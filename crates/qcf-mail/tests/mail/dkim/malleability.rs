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
