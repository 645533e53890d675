//! Parsing of SMTP command lines.

use qcf_protocol::address::Address;

use super::{CLOSING_CODE, Refusal};

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Command {
    Hello { is_extended: bool },
    Mail { sender: Option<Address>, declared_bytes: u64 },
    Recipient(Address),
    Data,
    Chunk { size: u64, is_last: bool },
    Reset,
    NoOperation,
    Verify,
    StartTls,
    Quit,
}

impl Command {
    pub(super) fn parse(line: &[u8]) -> Result<Self, Refusal> {
        let line = str::from_utf8(line).map_err(|_| Refusal::new(500, "Command is not UTF-8"))?;
        let (verb, argument) = line.trim_end().split_once(' ').unwrap_or((line.trim_end(), ""));
        match (verb.to_ascii_uppercase().as_str(), argument.is_empty()) {
            ("EHLO", false) => Ok(Self::Hello { is_extended: true }),
            ("HELO", false) => Ok(Self::Hello { is_extended: false }),
            ("MAIL", _) => parse_mail(argument),
            ("RCPT", _) => parse_recipient(argument),
            ("DATA", true) => Ok(Self::Data),
            ("BDAT", _) => parse_chunk(argument),
            ("RSET", true) => Ok(Self::Reset),
            ("NOOP", _) => Ok(Self::NoOperation),
            ("VRFY", false) => Ok(Self::Verify),
            ("STARTTLS", true) => Ok(Self::StartTls),
            ("QUIT", true) => Ok(Self::Quit),
            ("EHLO" | "HELO" | "DATA" | "RSET" | "VRFY" | "STARTTLS" | "QUIT", _) => {
                Err(Refusal::new(501, "Missing or unexpected argument"))
            }
            ("EXPN" | "HELP" | "AUTH", _) => Err(Refusal::new(502, "Command not implemented")),
            _ => Err(Refusal::new(500, "Unknown command")),
        }
    }
}

fn parse_mail(argument: &str) -> Result<Command, Refusal> {
    let (mailbox, parameters) = split_path(argument, "FROM:")?;
    let mut declared_bytes = 0;
    for parameter in parameters.to_ascii_uppercase().split_whitespace() {
        match parameter.split_once('=').unwrap_or((parameter, "")) {
            ("SIZE", size) => {
                declared_bytes = size.parse().map_err(|_| Refusal::new(501, "Invalid SIZE"))?;
            }
            ("BODY", "7BIT" | "8BITMIME") | ("SMTPUTF8", "") => {}
            _ => return Err(Refusal::new(555, "Unknown MAIL parameter")),
        }
    }
    Ok(Command::Mail { sender: Address::from_header(mailbox).ok(), declared_bytes })
}

fn parse_recipient(argument: &str) -> Result<Command, Refusal> {
    let (mailbox, parameters) = split_path(argument, "TO:")?;
    if !parameters.is_empty() {
        return Err(Refusal::new(555, "Unknown RCPT parameter"));
    }
    let recipient = Address::parse(mailbox).map_err(|error| Refusal::new(553, &error.to_string()));
    recipient.map(Command::Recipient)
}

fn parse_chunk(argument: &str) -> Result<Command, Refusal> {
    let (size, marker) = argument.split_once(' ').unwrap_or((argument, ""));
    let is_last = marker.eq_ignore_ascii_case("LAST");
    match size.parse() {
        Ok(size) if is_last || marker.is_empty() => Ok(Command::Chunk { size, is_last }),
        // The end of the chunk is unknown, so its lines would be read as commands.
        _ => Err(Refusal::new(CLOSING_CODE, "Expected BDAT size [LAST]")),
    }
}

/// Splits `FROM:<mailbox> parameters`, and drops a source route (RFC 5321, 4.1.1.3).
fn split_path<'a>(argument: &'a str, keyword: &str) -> Result<(&'a str, &'a str), Refusal> {
    let (path, parameters) = argument
        .split_at_checked(keyword.len())
        .filter(|(prefix, _)| prefix.eq_ignore_ascii_case(keyword))
        .and_then(|(_, rest)| rest.trim_start().strip_prefix('<')?.rsplit_once('>'))
        .ok_or_else(|| Refusal::new(501, &format!("Expected {keyword}<address>")))?;
    let mailbox = match path.split_once(':') {
        Some((route, mailbox)) if route.starts_with('@') => mailbox,
        _ => path,
    };
    Ok((mailbox, parameters))
}
