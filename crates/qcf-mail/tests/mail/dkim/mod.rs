mod address_headers;
mod age;
mod costs;
mod malleability;
mod mutations;
mod unsigned_mime;

use data_encoding::{BASE64, BASE64_MIME};
use mail_auth::{
    common::{crypto::Ed25519Key, headers::HeaderWriter},
    dkim::{DkimSigner, Done},
};
use percent_encoding::percent_decode_str;
use qcf_mail::{
    dkim::{ResolverSettings, Verifier},
    proof::{MAX_INTAKE_BYTES, ProofError, ProofError::*, ProofText},
};
use tokio::net::UdpSocket;

use crate::support::*;

type Signer = DkimSigner<Ed25519Key, Done>;

const HEADERS: [&str; 4] = ["From", "To", "Subject", "Date"];
/// Microsoft 365 signs neither the recipients nor the headers that mark a reply.
const MICROSOFT_HEADERS: &str =
    "From:Date:Subject:Message-ID:Content-Type:MIME-Version:X-MS-Exchange-SenderADCheck";
/// The `h=` tags of Microsoft 365, Gmail, Yahoo, Proton and iCloud.
const PROVIDER_HEADERS: [&str; 5] = [
    MICROSOFT_HEADERS,
    "to:subject:message-id:date:from:mime-version:from:to:cc:subject:date:message-id:reply-to",
    "Date:From:To:Subject:References:From:Subject:Reply-To",
    "Date:To:From:Subject:Message-ID:Feedback-ID:From:To:Cc:Date:Subject:Reply-To:Message-ID",
    "Content-Type:From:Mime-Version:Date:Subject:Message-Id:To:x-icloud-hme",
];

struct Fixture {
    key_document: Vec<u8>,
    verifier: Verifier,
}

impl Fixture {
    async fn start() -> Self {
        let key_document = Ed25519Key::generate_pkcs8().unwrap();
        let key = encode_public_key(&key_document);
        let other_key = encode_public_key(&Ed25519Key::generate_pkcs8().unwrap());
        let records = [
            ("main._domainkey.news.example.", format!("h=sha256; s=email; p={key}")),
            ("main._domainkey.tenant.example.", format!("p={key}")),
            ("test._domainkey.news.example.", format!("t=s:y; p={key}")),
            ("other._domainkey.news.example.", format!("s=tlsrpt; p={key}")),
            ("first._domainkey.news.example.", format!("p={key};\nk=ed25519; t=y; p={other_key}")),
            ("second._domainkey.news.example.", format!("p={other_key}\nk=ed25519; p={key}")),
            ("hidden._domainkey.news.example.", format!("p={key}; t=y\nv=spf1 -all")),
            ("revoked._domainkey.news.example.", "p=".to_owned()),
        ];
        let records =
            records.map(|(name, tags)| (name.into(), format!("v=DKIM1; k=ed25519; {tags}")));
        Self { key_document, verifier: start_verifier(records.into()).await }
    }

    fn create_signer(&self, domain: &str, selector: &str, headers: &[&str]) -> Signer {
        let key = Ed25519Key::from_pkcs8_der(&self.key_document).unwrap();
        DkimSigner::from_key(key).domain(domain).selector(selector).headers(headers.to_vec())
    }

    fn sign(&self, message: &str) -> String {
        sign_with(&self.create_signer("news.example", "main", &HEADERS), message)
    }

    fn sign_as_provider(&self, headers: &str, message: &str) -> String {
        let headers: Vec<_> = headers.split(':').collect();
        sign_with(&self.create_signer("news.example", "main", &headers), message)
    }

    async fn get_refusal(&self, message: &str) -> Option<ProofError> {
        verify_proof(&self.verifier, message.as_bytes()).await.err()
    }
}

fn encode_public_key(key_document: &[u8]) -> String {
    BASE64.encode(&Ed25519Key::from_pkcs8_der(key_document).unwrap().public_key())
}

/// Returns a MIME entity, with its header section.
fn build_multipart(subtype: &str, preamble: &str, parts: &[&str]) -> String {
    let boundary = format!("_{subtype}_");
    let parts = parts.join(&format!("\r\n--{boundary}\r\n"));
    format!(
        "Content-Type: multipart/{subtype}; boundary=\"{boundary}\"\r\n\r\n\
         {preamble}\r\n--{boundary}\r\n{parts}\r\n--{boundary}--\r\n"
    )
}

fn build_part(content_type: &str, content: &(impl AsRef<[u8]> + ?Sized)) -> String {
    let content = BASE64_MIME.encode(content.as_ref());
    format!("Content-Type: {content_type}\r\nContent-Transfer-Encoding: base64\r\n\r\n{content}")
}

/// Wraps `entity` in S/MIME signed data with the indefinite lengths of BER, and without signers.
fn build_opaque_signature(entity: &str) -> String {
    let build_header = |kind: u8| {
        [b"\x30\x80\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07", &[kind, 0xa0, 0x80][..]].concat()
    };
    let content = yasna::construct_der(|writer| writer.write_bytes(entity.as_bytes()));
    let (version_and_algorithms, end) =
        (b"\x30\x80\x02\x01\x01\x31\0", b"\0\0\0\0\x31\0\0\0\0\0\0\0");
    let fields = [&build_header(2)[..], version_and_algorithms, &build_header(1), &content, end];
    build_part("application/pkcs7-mime; smime-type=signed-data", &fields.concat())
}

/// Returns the proof's header section, followed by the MIME entity `entity`.
fn replace_entity(entity: &str) -> String {
    build_proof_message().replace(&format!("\r\n{}", PROOF.get_body()), entity)
}

fn sign_with(signer: &Signer, message: &str) -> String {
    signer.sign(message.as_bytes()).unwrap().to_header() + message
}

fn replace_body(headers: &str, body: &str) -> String {
    format!("{headers}{}", build_proof_message().replace(&PROOF.get_body(), body))
}

#[tokio::test]
async fn proof_verifies_as_mail_programs_send_it_and_after_stripping() {
    let fixture = Fixture::start().await;
    let body = PROOF.get_body();
    let html = format!("<div dir=\"ltr\">{}</div>", body.replace("\r\n", "<br>&nbsp;"));
    for message in [
        build_proof_message(),
        build_proof_message().replace("ada@news.example", "\"Reed, Ada\" <Ada@News.Example>"),
        build_proof_message().replace("qcf proof ", "qcf proof\r\n "),
        build_proof_message().replace("\r\nDate: ", " [SEC=OFFICIAL]\r\nDate: "),
        replace_body("Auto-Submitted: no\r\n", &format!("{body}-- \r\nAda Reed\r\n")),
        replace_body(
            "Reply-To: ada@news.example\r\n",
            &format!("{body}\r\nSent from my phone\r\n"),
        ),
        replace_body("Content-Transfer-Encoding: base64\r\n", &BASE64_MIME.encode(body.as_bytes())),
        replace_body(
            "Content-Type: multipart/alternative; boundary=b1\r\n",
            &format!(
                "This is a multi-part message in MIME format.\r\n--b1\r\n\r\n{body}\r\n\
                 --b1\r\nContent-Type: text/html\r\n\r\n{html}\r\n--b1--\r\n"
            ),
        ),
    ] {
        let tenant = fixture.create_signer("tenant.example", "main", &HEADERS);
        let signed = sign_with(&tenant, &fixture.sign(&message));
        let received = format!("Received: from [192.0.2.1]\r\n{signed}");
        let proof = verify_proof(&fixture.verifier, received.as_bytes()).await.expect(&message);
        assert_eq!((proof.address.as_str(), proof.digest), ("ada@news.example", PROOF.digest));
        let stripped = String::from_utf8(proof.message).unwrap();
        assert!(!stripped.contains("192.0.2.1") && !stripped.contains("tenant.example"));
        assert_eq!(fixture.get_refusal(&stripped).await, None);
    }
}

#[tokio::test]
async fn proof_verifies_with_what_programs_providers_and_employers_add() {
    let fixture = Fixture::start().await;
    let body = PROOF.get_body();
    let lines = body.replace("\r\n", "<br>");
    let text = |text: String| build_part("text/plain; charset=utf-8", &text);
    let html = |html: String| build_part("text/html; charset=utf-8", &html);
    let plain = text(format!("{body}\r\nSent with Proton Mail secure email."));
    let word = html(format!(
        "<html xmlns:o=\"urn:schemas-microsoft-com:office:office\"><head><meta name=Generator>\
         <!--[if !mso]><style>v\\:* {{behavior:url(#default#VML);}}</style><![endif]-->\
         <style><!-- p.MsoNormal {{margin:0cm;}} --></style></head><body lang=DE>\
         <p class=MsoNormal>{lines}<o:p></o:p></p><img src=\"cid:logo\">Vertraulich</body></html>"
    ));
    let alternative = build_multipart("alternative", "", &[&plain, &word]);
    let logo = build_part("image/png", &"x".repeat(150_000));
    let key = build_part("application/pgp-keys", "key");
    let entities = [
        text(format!("{body}\r\nEnvoyé de mon iPhone")),
        text(format!("{}本邮件含有保密信息。", body.trim_end())),
        text(format!("-----BEGIN PGP SIGNED MESSAGE-----\r\nHash: SHA256\r\n\r\n{body}-----BEGIN")),
        html(format!("<body dir=\"auto\">\u{feff}{lines}<div>\u{200f}נשלח מה-iPhone שלי</div>")),
        html(format!("<style>div > p {{margin:0}}</style><div>{lines}</div>Get Outlook for iOS")),
        html(format!("<!DOCTYPE html><title>Mail</title><!-- a > b --><p>{lines}</p>")),
        build_multipart("related", "", &[&alternative, &logo]),
        build_multipart("mixed", "", &[&plain, &text("Disclaimer".into())]),
        build_multipart("mixed", "", &[&plain, &build_part("text/vcard", "BEGIN:VCARD")]),
        build_multipart(
            "signed",
            "This is an OpenPGP/MIME signed message (RFC 4880 and 3156)",
            &[
                &build_multipart("mixed", "", &[&plain, &key]),
                &build_part("application/pgp-signature", "signature"),
            ],
        ),
        build_multipart(
            "signed",
            "This is a cryptographically signed message in MIME format.",
            &[&alternative, &build_part("application/pkcs7-signature", "signature")],
        ),
        build_multipart("alternative", "> This message is in MIME format. Since", &[&plain, &word]),
        format!("Message-ID: <1.2@y.example>\r\nReferences: <1.2.ref@y.example>\r\n{plain}"),
        format!("Message-ID: <replaced@provider>\r\nReferences: <1@d>\r\n{plain}"),
        text(format!("[News Official Use Only - Internal Distribution Only]\r\n\r\n{body}")),
        format!("X-RequestId: 4711\r\n{plain}"),
        text(format!("[image: image.png]\r\n{body}")),
        text(format!("[cid:image001.png@01DA0000.00000000]\r\n{body}In case of error, call 112.")),
        html(format!("<p align=center>Classification: Confidential</p>{lines}Company No. 7")),
        text(format!("{body}Staircase No. 3, Case postale 12\r\nRef: 7, Tel. no. 555 0100")),
        html(format!("{lines}<p>Hear our Showcase #12</p><p>Tickets: 555 0100, HRB Nr. 7</p>")),
        alternative.replace("_alternative_", "=_alternative 0012ABCD_="),
        build_opaque_signature(&plain),
        format!("Message-ID: <1@d>\r\nIn-Reply-To: <1@d>\r\nReferences: <1@d>\r\n{plain}"),
    ];
    let (mut refusals, mut attested_indexes) = (Vec::new(), std::collections::BTreeSet::new());
    for (index, entity) in entities.iter().enumerate() {
        for headers in PROVIDER_HEADERS {
            let signed = fixture.sign_as_provider(headers, &replace_entity(entity));
            let refusal = match verify_proof(&fixture.verifier, signed.as_bytes()).await {
                Ok(proof) => {
                    if proof.needs_attestation && headers != MICROSOFT_HEADERS {
                        attested_indexes.insert(index);
                    }
                    verify_proof(&fixture.verifier, &proof.message).await.err()
                }
                Err(error) => Some(error),
            };
            refusals.extend(refusal.map(|refusal| (index, refusal)));
        }
    }
    assert_eq!(refusals, []);
    // Styled HTML, containers, and these multiparts, whose boundaries are words. One intake suffices for the rest.
    assert_eq!(Vec::from_iter(attested_indexes), [4, 5, 6, 7, 8, 9, 10, 11, 18, 21, 22]);
}

/// Whoever presents these has removed the unsigned headers, and has written the recipients.
#[tokio::test]
async fn replies_and_list_copies_prove_nothing_without_their_unsigned_headers() {
    let fixture = Fixture::start().await;
    let (message, body) = (build_proof_message(), PROOF.get_body());
    let (own_text, copy) = (build_part("text/plain", "Away"), build_part("text/plain", &body));
    let attached = format!("Content-Type: message/rfc822\r\n\r\n{message}");
    let send_as =
        |name| message.replace("ada@news.example", &format!("{name} <desk@news.example>"));
    for (message, expected) in [
        (message.replace("Subject: ", "Subject: Automatic reply: "), AlteredText),
        (replace_body("", &format!("Ticket 7\r\n{body}")), AlteredText),
        (replace_entity(&build_multipart("mixed", "", &[&own_text, &copy])), AlteredText),
        (replace_entity(&build_multipart("mixed", "", &[&attached])), AlteredText),
        (replace_entity(&build_part("text/html", &format!("<blockquote>{body}"))), AlteredText),
        (send_as("\"'Eve' via Desk\""), NotOriginal),
        (send_as("\"Eve (via desk Mailing List)\""), NotOriginal),
    ] {
        let signed = fixture.sign_as_provider(MICROSOFT_HEADERS, &message);
        assert_eq!(fixture.get_refusal(&signed).await, Some(expected), "{message}");
    }
}

#[tokio::test]
async fn signed_replies_and_list_copies_prove_nothing() {
    let fixture = Fixture::start().await;
    let (message, body) = (build_proof_message(), PROOF.get_body());
    let quoted = format!("> {}", body.replace("\r\n", "\r\n> "));
    let respond_with = |text| {
        replace_body("", &format!("{body}{text}")).replace(&format!(",\r\n {}", INTAKES[1]), "")
    };
    for (message, expected) in [
        (format!("Auto-Submitted: auto-replied\r\n{message}"), NotOriginal),
        (format!("In-Reply-To: <1@other.example>\r\n{message}"), NotOriginal),
        (format!("References: <1@a><2@a>\r\n{message}"), NotOriginal),
        (format!("X-MS-Exchange-Inbox-Rules-Loop: ada@news.example\r\n{message}"), NotOriginal),
        (format!("List-Id: <desk.news.example>\r\n{message}"), NotOriginal),
        (format!("Reply-To: eve@other.example\r\n{message}"), NotOriginal),
        (format!("Sender: bo@news.example\r\n{message}"), NotOriginal),
        (message.replace(INTAKE, "eve@other.example"), WrongRecipient),
        (format!("Cc: desk@news.example\r\n{message}"), WrongRecipient),
        (message.replace("Subject: ", "Subject: Re: "), AlteredText),
        (message.replace("Subject: ", "Subject: [desk] "), AlteredText),
        (replace_body("", "I am away.\r\n"), AlteredText),
        (replace_body("", &format!("{quoted}\r\n")), AlteredText),
        (replace_body("", &format!("You wrote:\r\n{body}")), AlteredText),
        (replace_body("", &format!("{body}Your ticket is number 7.\r\n")), AlteredText),
        (replace_body("", &format!("{body}\r\n-- \r\nThanks. Case ID: 7\r\n")), AlteredText),
        (replace_body("", &format!("{}Ticket\r\n# 7", body.trim_end())), AlteredText),
        (replace_entity(&build_part("text/html", &format!("{body}Hi<br>Case #7"))), AlteredText),
        (replace_body("", &format!("{body}Ticket 123456\r\n")), AlteredText),
        (replace_body("", &format!("{body}Ticket ID: ABC-123\r\n")), AlteredText),
        (replace_body("", &format!("{body}Ticket: #123456\r\n")), AlteredText),
        (replace_body("", &format!("Hello Internal,\r\n{body}")), AlteredText),
        (replace_body("", &format!("#7\r\n[Public]\r\n{body}")), AlteredText),
        (replace_body("", &format!("-----\r\n[Public]\r\n{body}")), AlteredText),
        (message.replace("\r\nDate: ", " [#7]\r\nDate: "), AlteredText),
        (message.replace("Subject: ", "Subject: [internal] "), AlteredText),
        (message.replace("\r\nDate: ", " [image: - received [#7]\r\nDate: "), AlteredText),
        (message.replace("\r\nDate: ", " [cid: - received]\r\nDate: "), AlteredText),
        (replace_body("", &format!("[image: wrote [#7]\r\n{body}")), AlteredText),
        (replace_body("", &format!("[image: wrote:\r\n]{body}")), AlteredText),
        (replace_body("", &format!("[image: wrote: ]{body}")), AlteredText),
        (
            replace_entity(&build_part(
                "text/html",
                &format!("<p>[image:,</p>\r\n<p>Thanks</p><blockquote>]{body}"),
            )),
            AlteredText,
        ),
        (
            replace_body("", &format!("-----BEGIN PGP SIGNED MESSAGE----- Hash: wrote:\r\n{body}")),
            AlteredText,
        ),
        (respond_with("Your ticket is number 7.\r\n"), WrongRecipient),
        (respond_with("-- \r\nYour ticket is number 7.\r\n"), WrongRecipient),
        (respond_with("").replace("To: ", &format!("To: {INTAKE}, ")), WrongRecipient),
        (replace_body("", &ProofText { digest: [8; 32] }.get_body()), AlteredText),
        (
            replace_body(
                "Content-Type: multipart/mixed; boundary=b\r\n",
                &format!("You wrote:\r\n--b\r\n\r\n{body}\r\n--b--\r\n"),
            ),
            AlteredText,
        ),
    ] {
        for headers in PROVIDER_HEADERS {
            let signed = fixture.sign_as_provider(headers, &message);
            assert_eq!(fixture.get_refusal(&signed).await, Some(expected), "{signed}");
        }
    }
}

/// Returns the refusal of a response with `body`, to which its presenter has added the unsigned `header`.
async fn present_response(header: &str, body: &str) -> Option<ProofError> {
    let fixture = Fixture::start().await;
    let signed = fixture.sign(&replace_body("", body));
    assert_eq!(fixture.get_refusal(&signed).await, Some(AlteredText), "{body}");
    fixture.get_refusal(&format!("{header}\r\n{signed}")).await
}

#[tokio::test]
async fn unsigned_mime_headers_hide_no_ticket_number() {
    let (body, ticket) = (PROOF.get_body(), "\r\nYour ticket number is 4711.\r\n");
    let (html, multipart) =
        ("Content-Type: text/html", "Content-Type: multipart/mixed; boundary=b");
    let quoted_html = format!("{html}\r\nContent-Transfer-Encoding: quoted-printable");
    let encoded_html = format!("{html}\r\nContent-Transfer-Encoding: base64");
    for (header, response) in [
        (html, format!("{body}<{ticket}")),
        (html, format!("<!--,{ticket}> -->{body}")),
        (&encoded_html, BASE64_MIME.encode(format!("{body}<{ticket}").as_bytes())),
        (multipart, format!("--b\r\n\r\n{body}--b--{ticket}")),
        (multipart, format!("--b\r\n\r\n{body}--b\r\n{ticket}")),
        (multipart, format!("--b\r\n\r\n{body}--b\r\n{ticket}--b--\r\n")),
        (
            "Content-Type: multipart/mixed; boundary=\"-\"",
            format!("---\r\n\r\n{body}---\r\n{ticket}----------\r\nHelp desk\r\n"),
        ),
        (multipart, format!("This is a MIME,{ticket}--b\r\n\r\n{body}--b--\r\n")),
        ("Content-Type: text/plain; charset=iso-2022-jp", format!("{body}\x1b$B{ticket}")),
        (&quoted_html, format!("<p>{body}=3C!--</p><p>Ticket <b>4711</b></p>\r\n")),
    ] {
        assert_eq!(present_response(header, &response).await, Some(AlteredText), "{response}");
    }
}

/// Each response fails one condition only, and its presenter changes an unsigned header to meet it.
#[tokio::test]
async fn unsigned_headers_do_not_turn_a_response_into_a_proof() {
    let fixture = Fixture::start().await;
    let (message, body) = (build_proof_message(), PROOF.get_body());
    let with_boundary = |boundary: &str, text: String| {
        let header = format!("Content-Type: multipart/mixed; boundary=\"{boundary}\"");
        (header, replace_body("", &format!("{text}\r\n{body}--{boundary}--\r\n")), AlteredText)
    };
    let preamble = "This is a multi-part message in MIME format.";
    let cases = [
        with_boundary("quoted", format!("{preamble}\r\n--real\r\n\r\nYou wrote:\r\n--quoted\r\n")),
        with_boundary("---", "-----Original Message-----\r\n".into()),
        with_boundary("---", "-----\r\nTicket: 7\r\nContent-Type: text/plain\r\n".into()),
        ("Message-ID: <1@a>".into(), format!("In-Reply-To: <1@a>\r\n{message}"), NotOriginal),
        (
            format!("Cc: {}", INTAKES[1]),
            message.replace(&format!(",\r\n {}", INTAKES[1]), ""),
            WrongRecipient,
        ),
    ];
    let mut refusals = Vec::new();
    for (header, response, _) in &cases {
        let signed = fixture.sign_as_provider("From:To:Subject:Date:In-Reply-To", response);
        refusals.push(fixture.get_refusal(&format!("{header}\r\n{signed}")).await);
    }
    assert_eq!(refusals, cases.map(|(_, _, expected)| Some(expected)));
}

#[tokio::test]
async fn only_a_delivery_by_the_senders_mail_service_is_attested() {
    let records = [
        ("news.example.", "verification=1\nv=spf1 include:provider.example ~all"),
        ("provider.example.", "v=spf1 ip4:192.0.2.0/24 -all"),
    ];
    let verifier =
        start_verifier(records.map(|(name, text)| (name.into(), text.into())).into()).await;
    let (author, without_spf) = ("ada@news.example", "bo@other.example");
    for (author, envelope_sender, peer_ip, expected) in [
        (author, author, "192.0.2.1", Ok(())),
        (author, "prvs=1=ada@news.example", "::ffff:192.0.2.1", Ok(())),
        (author, author, "198.51.100.1", Err(IndirectDelivery)),
        (author, author, "127.0.0.1", Err(IndirectDelivery)),
        (author, "srs0=ada@tenant.example", "192.0.2.1", Err(IndirectDelivery)),
        (author, "eve+srs=1=2=news.example=ada@news.example", "192.0.2.1", Err(IndirectDelivery)),
        (author, "srs0=1=2=news.example=ada@news.example", "192.0.2.1", Err(IndirectDelivery)),
        (author, "prvs=1=eve+srs=ada@news.example", "192.0.2.1", Err(IndirectDelivery)),
        (author, "eve@news.example", "192.0.2.1", Err(IndirectDelivery)),
        (author, "", "192.0.2.1", Err(NotOriginal)),
        (without_spf, without_spf, "192.0.2.1", Err(IndirectDelivery)),
        (without_spf, without_spf, "127.0.0.1", Ok(())),
    ] {
        let (author, sender) = (parse_address(author), envelope_sender.parse().ok());
        let result = verifier.check_delivery(&author, sender.as_ref(), peer_ip.parse().unwrap());
        assert_eq!(result.await, expected, "{envelope_sender} from {peer_ip}");
    }
}

#[tokio::test]
async fn altered_proofs_are_refused() {
    let fixture = Fixture::start().await;
    let signed = fixture.sign(&build_proof_message());
    let other_device = ProofText { digest: [8; 32] };
    let retargeted = signed
        .replace(&PROOF.get_subject(), &other_device.get_subject())
        .replace(&PROOF.get_body(), &other_device.get_body());
    for (message, expected) in [
        (retargeted, InvalidSignature),
        (signed.replace("From: ada@", "From: tips@"), InvalidSignature),
        (format!("{signed}-- \r\nappended\r\n"), InvalidSignature),
        (format!("From: tips@news.example\r\n{signed}"), MalformedMessage),
        (format!("fRoM : tips@news.example\r\n{signed}"), MalformedMessage),
        (format!("X: y\nFrom: tips@news.example\r\n{signed}"), MalformedMessage),
        (format!("X: y\rFrom: tips@news.example\r\n{signed}"), MalformedMessage),
        (format!("Subject: {}\r\n{signed}", other_device.get_subject()), MalformedMessage),
        (format!("{signed}{}", "x".repeat(MAX_INTAKE_BYTES)), TooLarge),
        (build_proof_message(), MissingSignature),
    ] {
        assert_eq!(fixture.get_refusal(&message).await, Some(expected), "{message}");
    }
    for length in 0..signed.len() - "\r\n".len() {
        assert!(fixture.get_refusal(&signed[..length]).await.is_some(), "length {length}");
    }
}

#[tokio::test]
async fn only_the_single_from_address_is_proven() {
    let fixture = Fixture::start().await;
    let sign_as = |from| fixture.sign(&build_proof_message().replace("ada@news.example", from));
    for (from, expected) in [
        ("\"tips@news.example\" <ada@news.example>", MalformedMessage),
        ("ada@news.example, tips@news.example", MalformedMessage),
        ("=?utf-8?q?tips=40news.example?=", MalformedMessage),
        (
            "=?utf-8?q?tips=40news.example?= <ada@news.example> <tips@news.example>",
            MalformedMessage,
        ),
        ("tips@news.example <ada@news.example> <tips@news.example>", MalformedMessage),
        ("\"tips@news.example\"", MalformedMessage),
        ("\u{200b}tips@news.example", MalformedMessage),
        ("ada@sub.news.example", UnlistedDomain),
    ] {
        assert_eq!(fixture.get_refusal(&sign_as(from)).await, Some(expected), "{from}");
    }
}

#[tokio::test]
async fn unacceptable_signatures_are_refused_with_their_reason() {
    let fixture = Fixture::start().await;
    let create_signer = |selector| fixture.create_signer("news.example", selector, &HEADERS);
    for (signer, expected) in [
        (fixture.create_signer("tenant.example", "main", &HEADERS), UnalignedSigner),
        (fixture.create_signer("news.example", "main", &["From", "To"]), UnsignedHeader),
        (create_signer("test"), WeakSignature),
        (create_signer("hidden"), WeakSignature),
        (create_signer("other"), MissingKey),
        (create_signer("revoked"), MissingKey),
        (create_signer("absent"), MissingKey),
    ] {
        let message = sign_with(&signer, &build_proof_message());
        assert_eq!(fixture.get_refusal(&message).await, Some(expected));
    }
    let partial = sign_with(&create_signer("main").body_length(true), &build_proof_message());
    assert_eq!(fixture.get_refusal(&(partial + "-- \r\nappended")).await, Some(PartialSignature));
    let expired = fixture.sign(&build_proof_message()).replacen("v=1;", "v=1; x=1000;", 1);
    assert_eq!(fixture.get_refusal(&expired).await, Some(ExpiredSignature));
    for (tag, expected) in [("x=0", ExpiredSignature), ("\r\n l = 00", PartialSignature)] {
        let message =
            fixture.sign(&build_proof_message()).replacen("v=1;", &format!("v=1; {tag};"), 1);
        assert_eq!(fixture.get_refusal(&message).await, Some(expected), "{tag}");
    }
    assert!(UnalignedSigner.to_string().contains("use the challenge proof"));
}

#[tokio::test]
async fn other_records_at_a_selector_do_not_affect_a_key() {
    let fixture = Fixture::start().await;
    for selector in ["first", "second"] {
        let signer = fixture.create_signer("news.example", selector, &HEADERS);
        let message = sign_with(&signer, &build_proof_message());
        assert_eq!(fixture.get_refusal(&message).await, None, "{selector}");
    }
}

#[tokio::test]
async fn lookup_succeeds_beside_resolvers_that_refuse() {
    let fixture = Fixture::start().await;
    let record = format!("k=ed25519; p={}", encode_public_key(&fixture.key_document));
    let records = [("main._domainkey.news.example.".to_owned(), record)].into();
    let mut name_servers = Vec::new();
    for _ in 0..8 {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        name_servers.push(socket.local_addr().unwrap());
        tokio::spawn(async move {
            let mut packet = [0; 512];
            while let Ok((length, peer)) = socket.recv_from(&mut packet).await {
                // The flags of a response with the code REFUSED.
                packet[2..4].copy_from_slice(&[0x81, 0x05]);
                socket.send_to(&packet[..length], peer).await.unwrap();
            }
        });
    }
    name_servers.push(start_name_server(records).await);
    let verifier = Verifier::new(&ResolverSettings { name_servers }).unwrap();
    let message = fixture.sign(&build_proof_message());
    assert_eq!(verify_proof(&verifier, message.as_bytes()).await.err(), None);
}

#[tokio::test]
async fn silent_resolver_is_a_temporary_failure() {
    let message = Fixture::start().await.sign(&build_proof_message());
    let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let name_servers = vec![silent_socket.local_addr().unwrap()];
    let verifier = Verifier::new(&ResolverSettings { name_servers }).unwrap();
    tokio::time::pause();
    assert_eq!(verify_proof(&verifier, message.as_bytes()).await.err(), Some(DnsFailure));
    let author = parse_address("ada@news.example");
    let delivery = verifier.check_delivery(&author, Some(&author), [127, 0, 0, 1].into());
    assert_eq!(delivery.await, Err(DnsFailure));
}

#[test]
fn mailto_link_holds_the_proof_text() {
    let intakes = [parse_address(INTAKE), parse_address("a&b?c@intake.example")];
    let link = PROOF.build_mailto_link(&intakes);
    let fields: Vec<_> =
        link.split(['?', '&']).map(|field| percent_decode_str(field).decode_utf8_lossy()).collect();
    let expected = [
        format!("mailto:{INTAKE},a&b?c@intake.example"),
        format!("subject={}", PROOF.get_subject()),
        format!("body={}", PROOF.get_body()),
    ];
    assert_eq!(fields, expected);
}

#[tokio::test]
async fn refuses_deeply_nested_messages() {
    let level = "Content-Type:message/rfc822\n\n";
    let nested = level.repeat(6000) + "Subject: text\n\ntext";
    let headers = "Content-Type: message/rfc822\r\nContent-Transfer-Encoding: quoted-printable";
    let message = format!("{headers}\r\n\r\n{}{nested}", level.repeat(2800));
    let multiparts: String = (0..4000)
        .map(|depth| format!("Content-Type:multipart/a;boundary={depth}.\r\n\r\n--{depth}.\r\n"))
        .chain((0..4000).rev().map(|depth| format!("\r\n--{depth}.--")))
        .collect();
    let fixture = Fixture::start().await;
    for entity in [message, multiparts] {
        assert_eq!(fixture.get_refusal(&replace_entity(&entity)).await, Some(AlteredText));
    }
}

#[test]
fn refusal_of_a_delivery_names_the_envelope_sender() {
    assert!(IndirectDelivery.to_string().contains("envelope sender"));
}
