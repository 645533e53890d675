//! The syntax of an SPF record (RFC 7208, section 12). One error anywhere invalidates the record.

use std::net::IpAddr;

use super::macros::{DomainSpec, is_macro_string};

#[derive(Default)]
pub(super) struct Record {
    pub directives: Vec<Directive>,
    pub redirect: Option<DomainSpec>,
}

pub(super) struct Directive {
    /// Whether the qualifier is `+`. The three others mean the same to a caller and to an `include`.
    pub is_pass: bool,
    pub mechanism: Mechanism,
}

pub(super) enum Mechanism {
    All,
    Include(DomainSpec),
    A(Option<DomainSpec>, PrefixLengths),
    Mx(Option<DomainSpec>, PrefixLengths),
    Ptr(Option<DomainSpec>),
    /// `ip4` or `ip6`.
    Network(IpAddr, PrefixLengths),
    Exists(DomainSpec),
}

/// The leading bits that are compared.
#[derive(Clone, Copy)]
pub(super) struct PrefixLengths {
    ipv4: u32,
    ipv6: u32,
}

impl Record {
    /// `text` begins with the version.
    pub fn parse(text: &str) -> Option<Self> {
        let (mut record, mut explanation) = (Self::default(), None);
        for term in text.split(' ').skip(1).filter(|term| !term.is_empty()) {
            let Some((name, value)) = term.split_once('=').filter(|it| is_modifier_name(it.0))
            else {
                record.directives.push(Directive::parse(term)?);
                continue;
            };
            let is_valid = match name.to_ascii_lowercase().as_str() {
                "redirect" => record.redirect.replace(DomainSpec::parse(value)?).is_none(),
                "exp" => explanation.replace(DomainSpec::parse(value)?).is_none(),
                _ => is_macro_string(value),
            };
            is_valid.then_some(())?;
        }
        Some(record)
    }
}

impl Directive {
    fn parse(term: &str) -> Option<Self> {
        let is_pass = !term.starts_with(['-', '~', '?']);
        let term = term.strip_prefix(['+', '-', '~', '?']).unwrap_or(term);
        let (name, argument) = term.split_at(term.find([':', '/']).unwrap_or(term.len()));
        let parse_target = |argument: &str| match argument {
            "" => Some(None),
            _ => DomainSpec::parse(argument.strip_prefix(':')?).map(Some),
        };
        let mechanism = match name.to_ascii_lowercase().as_str() {
            "all" if argument.is_empty() => Mechanism::All,
            "include" => Mechanism::Include(parse_target(argument)??),
            "exists" => Mechanism::Exists(parse_target(argument)??),
            "ptr" => Mechanism::Ptr(parse_target(argument)?),
            name @ ("a" | "mx") => {
                let (rest, ipv6) = split_prefix_length(argument, "//", u128::BITS)?;
                let (rest, ipv4) = split_prefix_length(rest, "/", u32::BITS)?;
                let create_mechanism = if name == "a" { Mechanism::A } else { Mechanism::Mx };
                create_mechanism(parse_target(rest)?, PrefixLengths { ipv4, ipv6 })
            }
            name @ ("ip4" | "ip6") => {
                let max_length = if name == "ip4" { u32::BITS } else { u128::BITS };
                let (rest, length) = split_prefix_length(argument, "/", max_length)?;
                let address = rest.strip_prefix(':')?.parse::<IpAddr>().ok();
                let address = address.filter(|address| address.is_ipv4() == (name == "ip4"))?;
                Mechanism::Network(address, PrefixLengths { ipv4: length, ipv6: length })
            }
            _ => return None,
        };
        Some(Self { is_pass, mechanism })
    }
}

impl PrefixLengths {
    /// Addresses of different families never match.
    pub fn has_same_prefix(self, left: IpAddr, right: IpAddr) -> bool {
        match (left, right) {
            (IpAddr::V4(left), IpAddr::V4(right)) => {
                (left.to_bits() ^ right.to_bits()).leading_zeros() >= self.ipv4
            }
            (IpAddr::V6(left), IpAddr::V6(right)) => {
                (left.to_bits() ^ right.to_bits()).leading_zeros() >= self.ipv6
            }
            _ => false,
        }
    }
}

impl Default for PrefixLengths {
    fn default() -> Self {
        Self { ipv4: u32::BITS, ipv6: u128::BITS }
    }
}

/// Removes `separator` and a number from the end of `text`. Without them the length is `max_length`.
fn split_prefix_length<'a>(
    text: &'a str,
    separator: &str,
    max_length: u32,
) -> Option<(&'a str, u32)> {
    match text.rsplit_once(separator) {
        Some((rest, digits)) if digits.bytes().all(|byte| byte.is_ascii_digit()) => {
            let length: u32 = digits.parse().ok()?;
            (length <= max_length && length.to_string() == digits).then_some((rest, length))
        }
        _ => Some((text, max_length)),
    }
}

fn is_modifier_name(name: &str) -> bool {
    name.starts_with(|it: char| it.is_ascii_alphabetic())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}
