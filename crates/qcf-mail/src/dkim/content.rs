//! Checks that a message is the prefilled proof, sent on purpose by its author.
//!
//! Automatic responders and mailing lists sign text that a stranger chose, and not all of them say
//! so in a header. So the subject and the body must be the proof text with nothing before it.

use std::{panic, thread};

use mail_parser::{HeaderValue, Message, MessageParser, MessagePart, MimeHeaders, PartType};
use qcf_protocol::address::Address;

use crate::proof::{MAX_INTAKE_BYTES, ProofError, ProofText, remove_white_space};

/// A verifier and a reader may pick different instances of a repeated header (RFC 6376, 8.15).
const SINGLE_HEADERS: [&str; 8] = [
    "from",
    "to",
    "cc",
    "subject",
    "sender",
    "reply-to",
    "content-type",
    "content-transfer-encoding",
];
/// Prefixes of the names of headers that mark replies, automatic messages and redistribution.
const DERIVED_MESSAGE_HEADERS: [&str; 10] = [
    "in-reply-to",
    "references",
    "list-",
    "mailing-list",
    "resent-",
    "precedence",
    "x-autoreply",
    "x-autorespond",
    "x-loop",
    "x-original-from",
];
/// How the signature blocks that mail programs append begin, without white space.
const SIGNATURE_BLOCK_PREFIXES: [&str; 2] = ["--", "Sentfrom"];
/// The only preamble of a multipart body that is accepted, in lower case without punctuation.
const MIME_PREAMBLE: &str = "thisisamultipartmessageinmimeformat";
/// The MIME parser recurses once for each attached message, whose header takes over 20 bytes of
/// the input. This leaves each level 10 kB, and only the pages in use are backed by memory.
const PARSER_STACK_BYTES: usize = 512 * MAX_INTAKE_BYTES;

/// Returns the author of `raw_message` and its proof text. The signature is not checked here.
pub(super) fn check_message(
    raw_message: &[u8],
    intakes: &[impl AsRef<str>],
) -> Result<(Address, ProofText), ProofError> {
    check_header_section(raw_message)?;
    let intakes: Vec<_> = intakes.iter().map(AsRef::as_ref).collect();
    thread::scope(|scope| {
        let builder = thread::Builder::new().stack_size(PARSER_STACK_BYTES);
        let parser = builder.spawn_scoped(scope, || check_content(raw_message, &intakes));
        let result = parser.expect("the system can start a thread").join();
        result.unwrap_or_else(|payload| panic::resume_unwind(payload))
    })
}

fn check_content(raw_message: &[u8], intakes: &[&str]) -> Result<(Address, ProofText), ProofError> {
    let message = MessageParser::default().parse(raw_message);
    let message = message.ok_or(ProofError::MalformedMessage)?;
    let authors = get_addresses(&message, "From").unwrap_or_default();
    let [author] = <[Address; 1]>::try_from(authors).map_err(|_| ProofError::MalformedMessage)?;
    check_origin(&message, &author)?;
    check_recipients(&message, intakes)?;
    let text = message.subject().and_then(ProofText::parse_subject);
    let text = text.ok_or(ProofError::AlteredText)?;
    let expected_body = remove_white_space(&text.get_body());
    if !message.parts.iter().all(|part| is_proof_part(&message, part, &expected_body)) {
        return Err(ProofError::AlteredText);
    }
    Ok((author, text))
}

/// Accepts only strictly formed header lines, on which the MIME parser and the DKIM parser cannot
/// disagree.
fn check_header_section(raw_message: &[u8]) -> Result<(), ProofError> {
    let mut names: Vec<String> = Vec::new();
    for line in raw_message.split_inclusive(|&byte| byte == b'\n') {
        let line = line.strip_suffix(b"\r\n").filter(|line| !line.contains(&b'\r'));
        match line.ok_or(ProofError::MalformedMessage)? {
            [] => return Ok(()),
            line @ [b' ' | b'\t', ..] if !names.is_empty() && !line.trim_ascii().is_empty() => {}
            line => {
                let name = parse_header_name(line).ok_or(ProofError::MalformedMessage)?;
                if SINGLE_HEADERS.contains(&name.as_str()) && names.contains(&name) {
                    return Err(ProofError::MalformedMessage);
                }
                names.push(name);
            }
        }
    }
    Err(ProofError::MalformedMessage)
}

fn parse_header_name(line: &[u8]) -> Option<String> {
    let name = &line[..line.iter().position(|&byte| byte == b':')?];
    (!name.is_empty() && name.iter().all(u8::is_ascii_graphic))
        .then(|| String::from_utf8_lossy(name).to_ascii_lowercase())
}

fn check_origin(message: &Message, author: &Address) -> Result<(), ProofError> {
    let is_derived = message.headers_raw().any(|(name, value)| {
        let name = name.to_ascii_lowercase();
        DERIVED_MESSAGE_HEADERS.iter().any(|prefix| name.starts_with(prefix))
            || (name == "auto-submitted" && !value.trim().eq_ignore_ascii_case("no"))
    });
    // A list that rewrites From, or a delegate who sends for it, names another address in these.
    let names_only_author = ["Sender", "Reply-To"].into_iter().all(|name| {
        get_addresses(message, name).is_some_and(|list| list.iter().all(|entry| entry == author))
    });
    if is_derived || !names_only_author { Err(ProofError::NotOriginal) } else { Ok(()) }
}

fn check_recipients(message: &Message, intakes: &[&str]) -> Result<(), ProofError> {
    let is_intake = |address: &Address| intakes.contains(&address.as_str());
    match (get_addresses(message, "To"), get_addresses(message, "Cc")) {
        (Some(to), Some(cc)) if !to.is_empty() && to.iter().chain(&cc).all(is_intake) => Ok(()),
        _ => Err(ProofError::WrongRecipient),
    }
}

/// Returns the addresses of a header, or `None` if one of them is invalid.
fn get_addresses(message: &Message, name: &'static str) -> Option<Vec<Address>> {
    let Some(HeaderValue::Address(list)) = message.header(name) else { return Some(Vec::new()) };
    // The parser decodes encoded words and drops comments in an address, and the provider that
    // authorized the sender may not have. So the address must also occur literally.
    let raw_value = message.header_raw(name)?;
    let parse = |text: &str| {
        let address = Address::parse(text).ok().filter(|_| raw_value.contains(text))?;
        // What `Address::parse` strips from pasted input would name another mailbox here.
        let local_part = text.split('@').next()?.to_ascii_lowercase();
        (address.as_str().split('@').next()? == local_part).then_some(address)
    };
    list.iter().map(|entry| parse(entry.address()?)).collect()
}

fn is_proof_part(message: &Message, part: &MessagePart, expected_body: &str) -> bool {
    let text = match &part.body {
        PartType::Text(text) => remove_white_space(text),
        PartType::Html(html) => {
            remove_white_space(&mail_parser::decoders::html::html_to_text(html))
        }
        PartType::Multipart(children) => {
            return !children.is_empty() && has_standard_preamble(message, part);
        }
        _ => return false,
    };
    text.strip_prefix(expected_body).is_some_and(|rest| {
        rest.is_empty() || SIGNATURE_BLOCK_PREFIXES.iter().any(|prefix| rest.starts_with(prefix))
    })
}

/// An unsigned Content-Type header could name a boundary inside quoted text, which would turn an
/// automatic responder's own words into an ignored preamble.
fn has_standard_preamble(message: &Message, part: &MessagePart) -> bool {
    let Some(boundary) = part.content_type().and_then(|header| header.attribute("boundary")) else {
        return false;
    };
    let body = message.raw_message().get(part.offset_body as usize..).unwrap_or_default();
    let body = String::from_utf8_lossy(body);
    let preamble = body.split(&format!("--{boundary}")).next().unwrap_or_default();
    let letters =
        preamble.to_lowercase().replace(|c: char| c.is_whitespace() || "-.".contains(c), "");
    // A boundary with a space could be a separator such as "-----Original Message-----".
    (letters.is_empty() || letters == MIME_PREAMBLE) && !boundary.contains(' ')
}
