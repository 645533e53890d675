//! The mail in which a server sends its challenge code.

use std::time::SystemTime;

use qcf_protocol::address::Address;

use crate::{
    code::{BASE32, Code},
    format_date,
};

/// The start of every challenge mail's subject, by which IMAP servers find these mails.
pub const SUBJECT_PREFIX: &str = "Your qcf registration codes";

/// Returns the RFC 5322 message that carries `code` from one of `server_count` servers.
///
/// All mails of one attempt have the same subject and refer to the same absent parent message, so
/// that mail programs thread them. The mail holds no link and no text that the requester chose.
pub fn build_challenge_mail(
    sender: &Address,
    recipient: &Address,
    code: &Code,
    server_count: usize,
    time: SystemTime,
) -> Vec<u8> {
    build_mail((sender, recipient), code, server_count, time, ("", ""))
}

/// Like [`build_challenge_mail`], for a registration that revokes the address's other devices.
pub fn build_revoking_challenge_mail(
    sender: &Address,
    recipient: &Address,
    code: &Code,
    server_count: usize,
    time: SystemTime,
) -> Vec<u8> {
    let warning = "
These codes also REVOKE every other device of this address. Those devices
can then read no new request until they register again, and anyone can
see that this address uses qcf.
";
    build_mail((sender, recipient), code, server_count, time, (", revoking other devices", warning))
}

fn build_mail(
    (sender, recipient): (&Address, &Address),
    code: &Code,
    server_count: usize,
    time: SystemTime,
    (subject_suffix, warning): (&str, &str),
) -> Vec<u8> {
    let attempt = BASE32.encode(&code.tag);
    let server_index = code.server_index;
    let message = format!(
        "\
From: qcf server {server_index} <{from}>
To: <{to}>
Subject: {SUBJECT_PREFIX} (attempt {attempt_prefix}{subject_suffix})
Date: {date}
Message-ID: {message_id}
In-Reply-To: <{attempt}@qcf.invalid>
References: <{attempt}@qcf.invalid>
Auto-Submitted: auto-generated
X-Auto-Response-Suppress: All
MIME-Version: 1.0
Content-Type: text/plain; charset=utf-8

{code}

Someone asked to register this email address with qcf, a service that
lets people contact you privately. Each of its {server_count} independent servers
sends one code; this one is from server {server_index}.
{warning}
If it was you: give this whole thread to your qcf app in one step. Paste
the text, save the mails as files, or let the app read your mailbox.

If it was not you: delete these mails. Nothing happens without the codes.

Never forward these mails or give the codes to another person. Whoever
has them can read the contact requests that are sent to you.
",
        from = sender.as_str(),
        to = recipient.as_str(),
        message_id = generate_message_id(sender),
        attempt_prefix = &attempt[..6],
        date = format_date(time),
        code = code.to_text(),
    );
    message.replace('\n', "\r\n").into_bytes()
}

/// Returns the mail with which an operator tests the delivery of challenge mails.
pub fn build_probe_mail(sender: &Address, recipient: &Address, time: SystemTime) -> Vec<u8> {
    format!(
        "From: <{}>\r\nTo: <{}>\r\nSubject: qcf server check\r\nDate: {}\r\nMessage-ID: {}\r\n\
         Auto-Submitted: auto-generated\r\n\r\n\
         The Authentication-Results header should show that SPF, DKIM and DMARC pass.\r\n",
        sender.as_str(),
        recipient.as_str(),
        format_date(time),
        generate_message_id(sender),
    )
    .into_bytes()
}

/// Providers drop a mail whose ID they have seen, even if the first one was deleted.
fn generate_message_id(sender: &Address) -> String {
    format!("<{}@{}>", BASE32.encode(&rand::random::<[u8; 15]>()), sender.get_domain())
}
