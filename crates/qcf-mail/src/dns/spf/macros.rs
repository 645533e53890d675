//! The domain names of an SPF record, and their macros (RFC 7208, section 7).

use std::net::IpAddr;

use data_encoding::HEXLOWER;

const MAX_NAME_BYTES: usize = 253;
const DELIMITERS: &str = ".-+,/_=";

pub(super) struct DomainSpec(Vec<Token>);

enum Token {
    Literal(String),
    Macro {
        /// In lower case. Upper case asks for URL escapes, which no expanded value needs.
        letter: char,
        /// How many of the last parts are kept.
        part_count: usize,
        is_reversed: bool,
        delimiters: String,
    },
}

impl DomainSpec {
    pub fn parse(text: &str) -> Option<Self> {
        let tokens = parse_macro_string(text)?;
        let has_valid_end = match tokens.last()? {
            Token::Literal(end) => has_top_label(end.strip_suffix('.').unwrap_or(end)),
            Token::Macro { .. } => true,
        };
        has_valid_end.then_some(Self(tokens))
    }

    /// Returns `None` for the macros of the sender's local part, which a query would reveal, and for
    /// those of the client's host names, which the caller does not know.
    pub fn expand_macros(&self, domain: &str, sender_domain: &str, ip: IpAddr) -> Option<String> {
        let mut name = String::new();
        for token in &self.0 {
            match token {
                Token::Literal(text) => name += text,
                Token::Macro { letter, part_count, is_reversed, delimiters } => {
                    let value = match letter {
                        'd' => domain,
                        'o' => sender_domain,
                        'i' => &format_ip(ip),
                        'v' if ip.is_ipv4() => "in-addr",
                        'v' => "ip6",
                        _ => return None,
                    };
                    let mut parts: Vec<_> = value.split(|it| delimiters.contains(it)).collect();
                    if *is_reversed {
                        parts.reverse();
                    }
                    name += &parts[parts.len().saturating_sub(*part_count)..].join(".");
                }
            }
        }
        let mut name = name.strip_suffix('.').unwrap_or(&name);
        while name.len() > MAX_NAME_BYTES {
            name = name.split_once('.')?.1;
        }
        Some(name.to_owned())
    }
}

pub(super) fn is_macro_string(text: &str) -> bool {
    parse_macro_string(text).is_some()
}

fn parse_macro_string(mut text: &str) -> Option<Vec<Token>> {
    text.bytes().all(|byte| byte.is_ascii_graphic()).then_some(())?;
    let mut tokens = Vec::new();
    while let Some((literal, rest)) = text.split_once('%') {
        let create_literal = |text: &str| (Token::Literal(text.to_owned()), &rest[1..]);
        let (token, rest) = match rest.bytes().next()? {
            b'%' => create_literal("%"),
            b'_' => create_literal(" "),
            b'-' => create_literal("%20"),
            b'{' => rest[1..].split_once('}').and_then(|it| Some((parse_macro(it.0)?, it.1)))?,
            _ => return None,
        };
        tokens.extend([Token::Literal(literal.to_owned()), token]);
        text = rest;
    }
    tokens.extend((!text.is_empty()).then(|| Token::Literal(text.to_owned())));
    Some(tokens)
}

/// `text` is what stands between the braces.
fn parse_macro(text: &str) -> Option<Token> {
    let text = text.to_ascii_lowercase();
    let letter = text.chars().next().filter(|letter| "slodiphv".contains(*letter))?;
    let (digits, rest) =
        text[1..].split_at(text[1..].bytes().take_while(u8::is_ascii_digit).count());
    let part_count = if digits.is_empty() { usize::MAX } else { digits.parse().ok()? };
    let (is_reversed, delimiters) = rest.strip_prefix('r').map_or((false, rest), |it| (true, it));
    let delimiters = if delimiters.is_empty() { "." } else { delimiters }.to_owned();
    (part_count > 0 && delimiters.chars().all(|it| DELIMITERS.contains(it)))
        .then_some(Token::Macro { letter, part_count, is_reversed, delimiters })
}

fn has_top_label(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, label)| {
        label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
            && !label.bytes().all(|byte| byte.is_ascii_digit())
            && label.trim_matches('-') == label
    })
}

fn format_ip(ip: IpAddr) -> String {
    match ip {
        IpAddr::V4(ip) => ip.to_string(),
        IpAddr::V6(ip) => {
            Vec::from_iter(HEXLOWER.encode(&ip.octets()).chars().map(String::from)).join(".")
        }
    }
}
