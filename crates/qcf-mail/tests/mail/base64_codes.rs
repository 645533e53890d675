//! Challenge mails whose provider stores their bodies in base64, and files that cannot be read.

use std::{collections::BTreeSet, fs};

use data_encoding::{BASE64, BASE64_MIME};
use qcf_mail::read::{MAX_MESSAGE_BYTES, MaildirReader, read_codes};

use crate::support::{build_challenge, build_code};

fn build_encoded_mail(server_index: u16) -> String {
    let mail = String::from_utf8(build_challenge(server_index)).unwrap();
    let body = BASE64_MIME.encode(mail.split_once("\r\n\r\n").unwrap().1.as_bytes());
    format!("Subject: code\r\nContent-Transfer-Encoding: base64\r\n\r\n{body}")
}

fn attach_file(media_type: &str, content: &str) -> String {
    let content = BASE64_MIME.encode(content.as_bytes());
    format!(
        "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\nContent-Type: {media_type}\r\n\
         Content-Transfer-Encoding: base64\r\n\r\n{content}--b--\r\n"
    )
}

#[test]
fn codes_in_base64_are_found_without_a_valid_mime_structure() {
    let mails = [0, 1].map(build_encoded_mail);
    let join_mails = |format: fn(&String) -> String| String::from_iter(mails.iter().map(format));
    let mbox = join_mails(|mail| format!("From qcf\n{}\n", mail.replace("\r\n", "\n")));
    let attach_eml = |content: String| attach_file("application/octet-stream", &content);
    let inputs = [
        mails.concat(),
        attach_eml(mails.concat()),
        (0..4).fold(mails.concat(), |content, _| attach_eml(content)),
        attach_file("application/mbox", &mbox),
        format!("\n{mbox}"),
        join_mails(|mail| format!("{}\n{mail}<?xml version=\"1.0\"?>\n", mail.len())),
        join_mails(|mail| format!("From qcf\n{mail}Scanned by the mail gateway!\r\n")),
        mails.concat().replace('\n', "\n> "),
    ];
    let expected = BTreeSet::from([0, 1].map(build_code));
    let is_missed = |index: &usize| read_codes(inputs[*index].as_bytes()).unwrap() != expected;
    assert_eq!(Vec::from_iter((0..inputs.len()).filter(is_missed)), [0; 0]);
}

#[test]
fn encoded_codes_are_found_in_a_utf16_file() {
    let code = build_code(0).to_text();
    let texts = [
        build_encoded_mail(0),
        BASE64_MIME.encode(code.as_bytes()),
        code.replace('-', "=2D"),
        code.replace('-', "&#45;"),
    ];
    for text in texts {
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let file =
                Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(encode_unit));
            assert_eq!(read_codes(&file[..]).unwrap(), [build_code(0)].into(), "{text}");
        }
    }
}

#[test]
fn utf16_mbox_is_read_beyond_the_size_limit_of_a_message() {
    let older_mail = format!("From qcf\n\n{}", "no code, only text\n".repeat(1000));
    let older_mails = older_mail.repeat(MAX_MESSAGE_BYTES / 2 / older_mail.len() + 1);
    let mbox = format!("{older_mails}From qcf\n{}", build_encoded_mail(0).replace('\r', ""));
    for (prefix, line_ending) in [("\u{feff}", "\n"), ("\u{feff}\n", "\r\n"), ("", "\r")] {
        let text = format!("{prefix}{mbox}").replace('\n', line_ending);
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let file = Vec::from_iter(text.encode_utf16().flat_map(encode_unit));
            assert_eq!(read_codes(&file[..]).unwrap(), [build_code(0)].into(), "{line_ending:?}");
        }
    }
}

/// A converter keeps the byte order mark of its input, and may add its own.
#[test]
fn mbox_with_two_byte_order_marks_is_read_beyond_the_size_limit_of_a_message() {
    let older_mail = format!("From qcf\n\n{}", "no code, only text\n".repeat(1000));
    let older_mails = older_mail.repeat(MAX_MESSAGE_BYTES / older_mail.len() + 1);
    let mbox = format!("\u{feff}\u{feff}{older_mails}From qcf\n{}", build_encoded_mail(0));
    let files: [Vec<u8>; 3] = [
        mbox.bytes().collect(),
        mbox.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        mbox.encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ];
    let code_lists = files.map(|file| Vec::from_iter(read_codes(&file[..]).unwrap()));
    assert_eq!(code_lists, [[build_code(0)]; 3]);
}

#[test]
fn base64_text_after_two_byte_order_marks_is_read() {
    let text = BASE64_MIME.encode(build_code(0).to_text().as_bytes());
    let file = format!("\u{feff}\u{feff}{text}");
    assert_eq!(read_codes(file.as_bytes()).unwrap(), [build_code(0)].into());
}

#[test]
fn codes_in_base64_are_found_at_every_line_width() {
    let encoded = BASE64.encode(&build_challenge(0));
    let is_missed = |width: &usize| {
        let lines = Vec::from_iter(encoded.as_bytes().chunks(*width)).join(&b"\n> "[..]);
        let input = [b"> Forwarded\n> ", &lines[..], b"\n> Regards\n"].concat();
        read_codes(&input[..]).unwrap() != [build_code(0)].into()
    };
    assert_eq!(Vec::from_iter((60..=80).filter(is_missed)), [0; 0]);
}

/// Reading this file at offset 0 fails for every user.
#[cfg(target_os = "linux")]
#[test]
fn unreadable_message_hides_no_other() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("new")).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", directory.path().join("new/1")).unwrap();
    let mut reader = MaildirReader::new(directory.path().into());
    assert!(reader.read_new_codes().is_err());
    fs::write(directory.path().join("new/2"), build_challenge(2)).unwrap();
    assert_eq!(reader.read_new_codes().unwrap(), [build_code(2)].into());
}
