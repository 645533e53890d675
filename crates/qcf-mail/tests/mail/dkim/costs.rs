//! Messages that are built to take the parsers a long time.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

use super::*;

/// Six times the slowest case, and a tenth of what quadratic parsing takes. It is CPU time, which the
/// load of the host does not change.
const MAX_CPU_TIME: Duration = Duration::from_millis(200);

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap().into()
}

#[tokio::test]
async fn no_message_takes_long_to_verify() {
    let fixture = Fixture::start().await;
    let (signed, body) = (fixture.sign(&build_proof_message()), PROOF.get_body());
    let build_words = |size: usize| " =?aa?q?a".repeat(size / 9);
    let (words, filler) = (build_words(216_000), "x \r\n".repeat(30_000));
    let mut messages = Vec::new();
    for name in [
        "From",
        "To",
        "Cc",
        "Subject",
        "Date",
        "Comments",
        "Content-Type",
        "Content-Language",
        "Content-Transfer-Encoding",
        "References",
        "DKIM2-Signature",
        "Message-Instance",
    ] {
        let renamed = signed.replace(&format!("\n{name}:"), "\nOther:");
        messages.push(format!("{name}:{words}\r\n{renamed}"));
        messages.push(format!("{name}:{}\r\n", build_words(30_000)).repeat(7) + &signed);
        messages.push(format!("{name}:{}\r\n", build_words(900)).repeat(240) + &signed);
        let part = format!("Content-ID: 1\r\n{name}:{words}\r\n\r\n{body}");
        messages.push(fixture.sign(&replace_entity(&build_multipart("mixed", "", &[&part]))));
    }
    let list_names = |count: u32| String::from_iter((0..count).map(|it| format!("{it:x}:")));
    let add_names = |count| signed.replacen("h=", &format!("h={}", list_names(count)), 1);
    messages.push("zz_:\r\n".repeat(10_000) + &add_names(35_000));
    let build_signatures = |count: u32| -> String {
        let tags = "v=1;a=rsa-sha256;c=simple/relaxed;d=news.example;s=main;h=from;bh=AA==;b=AA==";
        (1..=count).map(|it| format!("DKIM-Signature:{tags};l={}\r\n", 100_000 + it)).collect()
    };
    messages.extend([7, 1200].map(|count| build_signatures(count) + &signed + &filler));
    let nested: String = (0..99)
        .map(|depth| format!("Content-Type:multipart/a;boundary={depth}.\r\n\r\n--{depth}.\r\n"))
        .collect();
    messages.push(replace_entity(&(nested + &"\n".repeat(240_000))));
    for (content_type, unit) in
        [("text/html", "<!--"), ("text/html", "&#"), ("text/plain", "case is ")]
    {
        let text = format!("{body}{}", unit.repeat(200_000 / unit.len()));
        messages.push(replace_entity(&format!("Content-Type: {content_type}\r\n\r\n{text}")));
    }

    let tags = Vec::from_iter((0..6300_u16).map(|index| {
        let letters =
            [index % 26, index / 26 % 26, index / 676].map(|it| char::from(b'a' + it as u8));
        String::from_iter(letters) + "=;"
    }));
    for name in ["DKIM2-Signature", "Message-Instance"] {
        for (tag_count, header_count) in [(6300, 8), (800, 8), (800, 60)] {
            let header = format!("{name}:{}\r\n", tags[..tag_count].concat());
            messages.push(header.repeat(header_count) + &signed);
        }
    }
    let innermost = format!("\r\n{body}{}", "Σ".repeat(115_000));
    let wrap = |entity: String, depth| build_multipart(&format!("a{depth}"), "", &[&entity]);
    messages.push(replace_entity(&(0..8).fold(innermost, wrap)));
    let first_part = format!("\r\n{body}");
    let long_type = format!("Content-Type: text/plain;{}\r\n\r\n", build_words(2000));
    for (part, count) in
        [("", 18_000), ("Content-Type:text/html\r\n\r\n&", 5000), (&long_type, 110)]
    {
        let parts = [vec![first_part.as_str()], vec![part; count]].concat();
        messages.push(replace_entity(&build_multipart("a", "", &parts)));
    }
    for text in ["\n".repeat(240_000), "case is ".repeat(30_000), "<&#".repeat(80_000)] {
        let part = (0..7).fold(format!("Content-Type: text/html\r\n\r\n{text}"), wrap);
        messages.push(replace_entity(&build_multipart("b", "", &[&first_part, &part])));
    }
    let mut slow_messages = Vec::new();
    for (index, message) in messages.iter().enumerate() {
        assert!(message.len() <= MAX_INTAKE_BYTES, "message {index} is refused for its size");
        let start = read_cpu_time();
        fixture.get_refusal(message).await;
        ProofText::find_in_subject(message.as_bytes());
        let cpu_time = read_cpu_time() - start;
        slow_messages.extend((cpu_time > MAX_CPU_TIME).then_some((index, cpu_time)));
    }
    assert_eq!(slow_messages, []);
}

/// A valid signature without MIME headers makes the verifier search about 20 decodings of the body.
#[tokio::test]
async fn search_of_every_decoding_is_linear() {
    let (fixture, body) = (Fixture::start().await, PROOF.get_body());
    for unit in
        ["Σ", "é=E9+a &#", "<é>case is ", "<style>p{", "<p style=\"", "本a=81b€c\x1b(J+a case is "]
    {
        let text = format!("{body}{}\r\n", unit.repeat(220_000 / unit.len()));
        let message = fixture.sign(&replace_body("", &text));
        let start = read_cpu_time();
        let proof = verify_proof(&fixture.verifier, message.as_bytes()).await.unwrap();
        let cpu_time = read_cpu_time() - start;
        assert!(!proof.needs_attestation && cpu_time < 10 * MAX_CPU_TIME, "{unit}: {cpu_time:?}");
    }
}
