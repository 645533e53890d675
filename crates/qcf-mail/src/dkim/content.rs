//! Checks that a message is the prefilled proof, sent on purpose by its author.
//!
//! Automatic responders and mailing lists sign text that a stranger chose, and not all of them say
//! so in a header. So the subject must be the proof's, the body must begin with the proof text, and
//! the recipients must be two intakes. `docs/reference/mail-proofs.md` gives the argument.

use std::collections::BTreeSet;

use qcf_protocol::address::Address;

use super::{
    body::is_proof_body,
    headers::Headers,
    mailbox_list::{Mailbox, parse_mailbox_list},
    wording::is_classification_label,
};
use crate::proof::{MIN_RECIPIENT_COUNT, ProofError, ProofText, decode_subject};

/// Prefixes of the names of headers that mark automatic messages and redistribution.
const DERIVED_MESSAGE_HEADERS: [&str; 11] = [
    "list-",
    "mailing-list",
    "resent-",
    "x-autoreply",
    "x-autorespond",
    "x-loop",
    "x-ms-exchange-generated-message-source",
    "x-ms-exchange-inbox-rules-loop",
    "x-ms-mail-workflow",
    "x-original-from",
    "x-rt-loop-prevention",
];
/// Headers that mark an automatic message unless they have one of these values.
const ORIGIN_HEADERS: [(&str, &[&str]); 2] =
    [("auto-submitted", &["no"]), ("precedence", &["normal", "first-class"])];

/// Returns the author of `raw_message` and its proof text. The signature is not checked here.
pub(super) fn check_message(
    raw_message: &[u8],
    intakes: &[impl AsRef<str>],
) -> Result<(Address, ProofText), ProofError> {
    let headers = Headers::parse(raw_message)?;
    let intakes: Vec<_> = intakes.iter().map(AsRef::as_ref).collect();
    let authors = headers.get_value("from").and_then(parse_mailbox_list).unwrap_or_default();
    let [author] = <[Mailbox; 1]>::try_from(authors).map_err(|_| ProofError::MalformedMessage)?;
    check_origin(&headers, &author)?;
    check_recipients(&headers, &intakes)?;
    let subject = headers.get_value("subject").and_then(decode_subject);
    let text = subject.as_deref().and_then(ProofText::parse_subject);
    let (text, subject_suffix) = text.ok_or(ProofError::AlteredText)?;
    let domain = author.address.get_domain();
    if !is_classification_label(&subject_suffix, domain)
        || !is_proof_body(raw_message, &text, domain)
    {
        return Err(ProofError::AlteredText);
    }
    Ok((author.address, text))
}

fn check_origin(headers: &Headers, author: &Mailbox) -> Result<(), ProofError> {
    // A list that rewrites From, or a delegate who sends for it, names another address in these.
    let names_only_author = ["sender", "reply-to"].into_iter().all(|name| {
        get_addresses(headers, name).is_some_and(|list| list.iter().all(|it| *it == author.address))
    });
    if is_derived(headers) || !names_only_author || is_reply(headers) || is_list_author(author) {
        return Err(ProofError::NotOriginal);
    }
    Ok(())
}

fn is_derived(headers: &Headers) -> bool {
    let has_other_value = |(name, expected): &(&str, &[&str])| {
        headers.list_values(name).any(|value| {
            let keyword = value.split(|byte| b"(;".contains(byte)).next().unwrap_or_default();
            !expected.iter().any(|it| keyword.trim_ascii().eq_ignore_ascii_case(it.as_bytes()))
        })
    };
    let has_prefix = |name: &str| DERIVED_MESSAGE_HEADERS.iter().any(|it| name.starts_with(it));
    headers.iter().any(|(name, _)| has_prefix(name)) || ORIGIN_HEADERS.iter().any(has_other_value)
}

/// A new message may refer to itself: Delta Chat repeats its Message-ID, and Yahoo adds `.ref`. A
/// provider that replaces the Message-ID leaves the original one in References.
fn is_reply(headers: &Headers) -> bool {
    let decode_id = |id: &[u8]| String::from_utf8_lossy(id.trim_ascii()).into_owned();
    let own_id = headers.get_value("message-id").map(decode_id);
    let count_other_ids = |name| {
        let ids = headers.list_values(name).flat_map(|it| it.split_inclusive(|&byte| byte == b'>'));
        let is_other = |id: &String| own_id != Some(id.replacen(".ref@", "@", 1));
        ids.map(decode_id).filter(|id| !id.is_empty() && is_other(id)).count()
    };
    count_other_ids("in-reply-to") > 0 || count_other_ids("references") > 1
}

/// A list that puts its own address in From writes "Author via List" as the display name. This is
/// signed even where the list's other headers are not.
fn is_list_author(author: &Mailbox) -> bool {
    author.name.split([' ', '\t', '(', '"']).any(|word| word == "via")
}

fn check_recipients(headers: &Headers, intakes: &[&str]) -> Result<(), ProofError> {
    let [Some(to), Some(cc), Some(bcc)] = ["to", "cc", "bcc"].map(|it| get_addresses(headers, it))
    else {
        return Err(ProofError::WrongRecipient);
    };
    let recipients: BTreeSet<_> = to.iter().chain(&cc).chain(&bcc).map(Address::as_str).collect();
    let intakes: BTreeSet<_> = intakes.iter().copied().collect();
    // Few providers sign an absent `Cc`, so a presenter could add one.
    let has_enough = BTreeSet::from_iter(&to).len() >= MIN_RECIPIENT_COUNT;
    (has_enough && recipients.is_subset(&intakes)).then_some(()).ok_or(ProofError::WrongRecipient)
}

/// Returns the addresses of a header, or `None` if it has no strict reading.
fn get_addresses(headers: &Headers, name: &str) -> Option<Vec<Address>> {
    let mailboxes = parse_mailbox_list(headers.get_value(name).unwrap_or_default())?;
    Some(mailboxes.into_iter().map(|mailbox| mailbox.address).collect())
}
