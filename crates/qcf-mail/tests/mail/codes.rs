use std::{collections::BTreeSet, fs};

use data_encoding::BASE64_MIME;
use mail_parser::MessageParser;
use proptest::prelude::*;
use qcf_mail::{
    code::extract_codes,
    read::{MAX_MESSAGE_BYTES, MaildirReader, extract_codes_from_message, read_codes},
};

use crate::support::{build_challenge, build_code};

const SPLITTERS: [&str; 15] = [
    "\r\n",
    "=\r\n",
    "\n> > ",
    "=20\r\n> ",
    "=C2=A0",
    "=E2=80=\r\n=8B",
    "\u{ad}",
    "<wbr>",
    "</span><span style=\"color:red\">",
    "</sp=\r\nan><span class=3D\"x\">",
    "<!-- note -->",
    "&nbsp;",
    "&#8203;",
    "&shy;",
    "<br>&gt; ",
];

#[test]
fn code_text_is_pinned() {
    assert_eq!(build_code(3).to_text(), "QCF-001P2X3M-CNPQ0X1H-B5CNJPAS-B5CNJPAS-B5CZ1AX8");
}

#[test]
fn code_survives_every_splitter_at_every_offset() {
    let code = build_code(3);
    for splitter in SPLITTERS {
        for offset in 0..=code.to_text().len() {
            let mut text = code.to_text();
            text.insert_str(offset, splitter);
            let text = format!("qcf server <qcf@s.example> wrote:\n{text}\nSomeone asked");
            assert_eq!(extract_codes(&text), [code].into(), "{text:?}");
        }
    }
}

#[test]
fn code_survives_retyping_but_not_a_wrong_digit() {
    let text = build_code(3).to_text();
    let retyped = text.replace('0', "O").replace('1', "l").replace('-', " ").to_lowercase();
    assert_eq!(extract_codes(&format!("1 < 2 {retyped}")), [build_code(3)].into());
    assert!(extract_codes(&text.replacen('0', "2", 1)).is_empty());
}

#[test]
fn challenge_mails_thread_together_and_hold_no_link() {
    let raw_mails = [build_challenge(0), build_challenge(39)];
    let [first, last] = [0, 1].map(|i| MessageParser::default().parse(&raw_mails[i]).unwrap());
    assert_eq!(first.subject().unwrap(), last.subject().unwrap());
    assert_eq!(first.references().as_text().unwrap(), last.references().as_text().unwrap());
    assert_ne!(first.message_id(), last.message_id());
    // A link scanner finds no URL, host name or remote content to follow.
    assert_eq!(first.parts.len(), 1);
    let body = first.body_text(0).unwrap();
    assert!(!body.contains(['/', '@', '<']));
    assert!(body.split_whitespace().all(|word| !word.trim_end_matches('.').contains('.')));
}

#[test]
fn codes_are_read_from_every_kind_of_saved_file() {
    let encode = |content_type: &str, body: &[u8]| {
        let headers = format!("Content-Type: {content_type}\r\nContent-Transfer-Encoding: base64");
        format!("{headers}\r\n\r\n{}", BASE64_MIME.encode(body))
    };
    let forwarded = format!(
        "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\
         Content-Type: message/rfc822\r\n\r\n{}\r\n--b\r\n{}\r\n--b--\r\n",
        encode("text/html", build_code(1).to_text().replace('-', "<wbr>").as_bytes()),
        encode("application/octet-stream", &build_challenge(2)),
    );
    let encoded = encode("text/plain", build_code(0).to_text().as_bytes());
    let mbox = format!("From a Fri Jan 8\n{encoded}\nFrom b Fri Jan 8\n{forwarded}");
    let utf16 = format!("\u{feff}{}", build_code(4).to_text());
    for (bytes, indexes) in [
        (mbox.replace("\r\n", "\r").replace('\n', "\r").into_bytes(), vec![0, 1, 2]),
        (mbox.into_bytes(), vec![0, 1, 2]),
        (format!("From server 5: {}\n", build_code(5).to_text()).into_bytes(), vec![5]),
        (format!("\u{feff}{encoded}").into_bytes(), vec![0]),
        (utf16.encode_utf16().flat_map(u16::to_le_bytes).collect(), vec![4]),
        ((0..40).flat_map(build_challenge).collect(), (0..40).collect()),
    ] {
        let expected: BTreeSet<_> = indexes.into_iter().map(build_code).collect();
        assert_eq!(read_codes(bytes.as_slice()).unwrap(), expected);
    }
}

#[test]
fn codes_are_read_from_the_end_of_a_large_mbox_with_cr_line_endings() {
    let filler = format!("From a Fri Jan 8\r\r{}", "no code, only text\r".repeat(1000));
    let mut mbox = filler.repeat(2 * MAX_MESSAGE_BYTES / filler.len() + 2).into_bytes();
    mbox.extend(build_challenge(1).into_iter().filter(|&byte| byte != b'\n'));
    assert_eq!(read_codes(mbox.as_slice()).unwrap(), [build_code(1)].into());
}

#[test]
fn maildir_reader_returns_each_delivered_message_once() {
    let directory = tempfile::tempdir().unwrap();
    let mut reader = MaildirReader::new(directory.path().to_owned());
    assert!(reader.read_new_codes().unwrap().is_empty());
    for (index, name) in [(0, "new"), (1, "cur"), (2, "tmp")] {
        fs::create_dir(directory.path().join(name)).unwrap();
        fs::write(directory.path().join(name).join(name), build_challenge(index)).unwrap();
    }
    assert_eq!(reader.read_new_codes().unwrap(), [build_code(0), build_code(1)].into());
    assert!(reader.read_new_codes().unwrap().is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn surrounding_text_neither_hides_nor_invents_a_code(
        before in "(\\PC|[=<>&;#\r\n]|QCF|=[0-9A-F]){0,60}",
        after in "(\\PC|[=<>&;#\r\n]|QCF|=[0-9A-F]){0,60}",
    ) {
        let text = format!("{before}{}{after}", build_code(5).to_text());
        prop_assert_eq!(extract_codes_from_message(text.as_bytes()), [build_code(5)].into());
    }
}

#[test]
fn finds_a_code_in_deeply_nested_messages() {
    let code = build_code(3);
    let nested = "Content-Type: message/rfc822\n\n".repeat(100_000) + &code.to_text();
    assert_eq!(extract_codes_from_message(nested.as_bytes()), BTreeSet::from([code]));
}
