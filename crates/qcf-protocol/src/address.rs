//! Canonical email addresses.
//!
//! The canonical form is the IBE identity, so two spellings of one address must give the same
//! bytes, and two addresses must never do so. Ambiguous input is refused rather than guessed at.
//! Changing the result for an accepted input changes identities, and requires a new protocol
//! version.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use icu_normalizer::ComposingNormalizerBorrowed as Normalizer;
use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup},
};
use idna::uts46::{AsciiDenyList, DnsLength, Hyphens, Uts46};
use percent_encoding::percent_decode_str;
use qcf_crypto::meter::{self, Operation};

/// Longest canonical address: the SMTP path limit without its angle brackets (RFC 5321, 4.5.3.1.3).
pub const MAX_ADDRESS_BYTES: usize = 254;
/// RFC 5321, 4.5.3.1.1.
const MAX_LOCAL_PART_BYTES: usize = 64;
/// Leaves room for a display name or the query of a `mailto:` link.
const MAX_INPUT_BYTES: usize = 8192;

/// An email address in canonical form. It has no `Display` and a redacted `Debug`, so that it
/// cannot reach a log by accident.
///
/// ```
/// use qcf_protocol::Address;
///
/// assert_eq!(Address::parse("Ada <ADA@News.Example>")?, Address::parse("ada@news.example")?);
/// assert!(Address::parse("ada@news.example, bob@news.example").is_err());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, serde::Serialize)]
#[serde(transparent)]
pub struct Address(String);

/// Why input is not an address. No variant holds any part of the input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("the address is empty")]
    Empty,
    #[error("the address is longer than {MAX_ADDRESS_BYTES} bytes")]
    TooLong,
    #[error("the address contains a line break or another control character")]
    ControlCharacter,
    #[error("the address contains a space or an invisible character")]
    InvisibleCharacter,
    #[error("the input contains more than one address; give exactly one")]
    MultipleAddresses,
    #[error("the address has an unbalanced or misplaced angle bracket")]
    UnbalancedBracket,
    #[error("the mailto: link is not valid percent-encoded UTF-8")]
    InvalidLink,
    #[error("the link has a slash after mailto:; remove it")]
    SlashAfterScheme,
    #[error("a punctuation mark or a symbol follows the address; remove it")]
    TrailingPunctuation,
    #[error(
        "the domain has a full-width or ideographic full stop after a dot; remove any text that \
         follows the address, or write that full stop as a dot"
    )]
    MixedFullStops,
    #[error("the address has no @ sign")]
    MissingAtSign,
    #[error("the address has more than one @ sign")]
    MultipleAtSigns,
    #[error("a quoted local part (the part before the @ sign) is not supported")]
    QuotedLocalPart,
    #[error("the local part (before the @ sign) must have 1 to {MAX_LOCAL_PART_BYTES} bytes")]
    LocalPartLength,
    #[error("the local part (before the @ sign) has a leading, trailing or doubled dot")]
    MisplacedDot,
    #[error("the local part (before the @ sign) contains a character that is not allowed")]
    InvalidCharacter,
    #[error("the address contains a Unicode character that imitates ASCII; retype it")]
    AsciiImitation,
    #[error("the domain is an IP address literal; use a domain name")]
    AddressLiteral,
    #[error("the domain has no dot")]
    DomainWithoutDot,
    #[error("the domain is not a valid domain name")]
    InvalidDomain,
    #[error("the address is not in canonical form")]
    NotCanonical,
}

impl Address {
    /// Canonicalizes what a person typed or pasted: a bare address, `Name <address>`, or a
    /// `mailto:` link.
    pub fn parse(input: &str) -> Result<Self, AddressError> {
        if input.len() > MAX_INPUT_BYTES {
            return Err(AddressError::TooLong);
        }
        let input = trim_invisible(input);
        if input.chars().any(|c| c.is_control() || matches!(c, '\u{2028}' | '\u{2029}')) {
            return Err(AddressError::ControlCharacter);
        }
        // Punctuation is valid at the end of a link's query. Elsewhere it is the likely cause.
        parse_trimmed(input).map_err(|error| {
            let stripped = input.trim_end_matches(['.', ',', ';', ':']);
            parse_trimmed(stripped).map_or(error, |_| AddressError::TrailingPunctuation)
        })
    }

    /// Accepts only the canonical form. Servers and decoders use this function.
    pub fn from_canonical(text: &str) -> Result<Self, AddressError> {
        if text.len() > MAX_ADDRESS_BYTES {
            return Err(AddressError::TooLong);
        }
        let address = parse_bare(text)?;
        if address.0 == text { Ok(address) } else { Err(AddressError::NotCanonical) }
    }

    /// Accepts an address as a mail header holds it. It may differ from the canonical form only in
    /// ASCII case, and by a domain in its Unicode form. Whatever else [`Self::parse`] strips or maps
    /// could be another mailbox to a mail service.
    pub fn from_header(text: &str) -> Result<Self, AddressError> {
        if text.len() > MAX_INPUT_BYTES {
            return Err(AddressError::TooLong);
        }
        let (address, text) = (parse_bare(text)?, text.to_ascii_lowercase());
        let domain = address.get_domain();
        let is_literal =
            text.strip_prefix(&address.0[..address.0.len() - domain.len()]).is_some_and(
                |written| written == domain || written == idna::domain_to_unicode(domain).0,
            );
        if is_literal { Ok(address) } else { Err(AddressError::NotCanonical) }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the domain, in lower-case ASCII.
    pub fn get_domain(&self) -> &str {
        self.0.rsplit('@').next().unwrap_or_default()
    }
}

/// Returns the lower-case ASCII form of a mail domain (UTS 46, non-transitional).
pub fn canonicalize_domain(domain: &str) -> Result<String, AddressError> {
    if domain.starts_with('[') {
        return Err(AddressError::AddressLiteral);
    }
    // IDNA would silently delete most invisible characters. It checks the two joiners itself.
    if domain.chars().any(|c| is_invisible(c) && !matches!(c, '\u{200c}' | '\u{200d}')) {
        return Err(AddressError::InvisibleCharacter);
    }
    let ascii = Uts46::new()
        .to_ascii(
            domain.as_bytes(),
            AsciiDenyList::STD3,
            Hyphens::CheckFirstLast,
            DnsLength::Verify,
        )
        .map_err(|_| AddressError::InvalidDomain)?;
    let (_, top_level) = ascii.rsplit_once('.').ok_or(AddressError::DomainWithoutDot)?;
    if top_level.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(AddressError::AddressLiteral);
    }
    Ok(ascii.into_owned())
}

fn parse_trimmed(input: &str) -> Result<Address, AddressError> {
    let (display_name, target) = split_display_name(input)?;
    let address = parse_link_or_bare(target)?;
    // In `ada@news.example <eve@evil.example>` the user may mean either.
    if display_name.contains('@') && parse_bare(display_name).as_ref() != Ok(&address) {
        return Err(AddressError::MultipleAddresses);
    }
    Ok(address)
}

fn split_display_name(input: &str) -> Result<(&str, &str), AddressError> {
    let Some((name, target)) = input.strip_suffix('>').and_then(|rest| rest.rsplit_once('<'))
    else {
        return Ok(("", input));
    };
    let name = trim_invisible(name);
    let name = match name.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(quoted) => quoted,
        None if name.contains(['<', '>']) && !name.contains('@') => {
            return Err(AddressError::UnbalancedBracket);
        }
        None => name,
    };
    Ok((name.trim_matches('\''), trim_invisible(target)))
}

fn parse_link_or_bare(text: &str) -> Result<Address, AddressError> {
    let link = match text.split_once(':') {
        Some((scheme, link)) if scheme.eq_ignore_ascii_case("mailto") => link,
        _ => return parse_typed(text),
    };
    // A slash is valid in a local part, but `mailto://ada@news.example` is a common mistake.
    if link.starts_with('/') {
        return Err(AddressError::SlashAfterScheme);
    }
    let (path, query) = link.split_once('?').unwrap_or((link, ""));
    let adds_recipient = query.split('&').filter_map(|field| field.split_once('=')).any(|field| {
        !field.1.is_empty() && ["to", "cc", "bcc"].iter().any(|n| field.0.eq_ignore_ascii_case(n))
    });
    if adds_recipient && !path.is_empty() {
        return Err(AddressError::MultipleAddresses);
    }
    let path = percent_decode_str(path).decode_utf8().map_err(|_| AddressError::InvalidLink)?;
    if path.chars().any(char::is_control) {
        return Err(AddressError::ControlCharacter);
    }
    parse_typed(trim_invisible(&path))
}

/// UTS 46 allows punctuation and symbols, and maps some to letters, but no top-level domain has one.
/// [`parse_bare`] accepts them, because stored addresses must still decode.
fn parse_typed(text: &str) -> Result<Address, AddressError> {
    // Input methods for Chinese and Japanese type these for the @ sign.
    let text = &text.replace(['\u{ff20}', '\u{fe6b}'], "@");
    let address = parse_bare(text)?;
    let (domain, _) = idna::domain_to_unicode(address.get_domain());
    let top_level = domain.chars().rev().take_while(|c| *c != '.');
    let signs = GeneralCategoryGroup::Punctuation.union(GeneralCategoryGroup::Symbol);
    let is_sign = |c: char| !c.is_ascii() && signs.contains(get_category(c));
    if top_level.chain(text.chars().next_back()).any(is_sign) {
        return Err(AddressError::TrailingPunctuation);
    }
    // Chinese and Japanese put no space after these, and UTS 46 maps them to a dot.
    let later_labels = text.rsplit('@').next().and_then(|domain| domain.split_once('.'));
    if later_labels.is_some_and(|(_, it)| it.contains(['\u{3002}', '\u{ff0e}', '\u{ff61}'])) {
        return Err(AddressError::MixedFullStops);
    }
    Ok(address)
}

fn parse_bare(text: &str) -> Result<Address, AddressError> {
    meter::record(Operation::AddressByte, text.len());
    if text.is_empty() {
        return Err(AddressError::Empty);
    }
    if text.split([',', ';', ' ']).filter(|part| part.contains('@')).count() > 1 {
        return Err(AddressError::MultipleAddresses);
    }
    if text.contains(['<', '>']) {
        return Err(AddressError::UnbalancedBracket);
    }
    let (local_part, domain) = text.rsplit_once('@').ok_or(AddressError::MissingAtSign)?;
    let address =
        format!("{}@{}", canonicalize_local_part(local_part)?, canonicalize_domain(domain)?);
    if address.len() > MAX_ADDRESS_BYTES {
        return Err(AddressError::TooLong);
    }
    Ok(Address(address))
}

fn canonicalize_local_part(local_part: &str) -> Result<String, AddressError> {
    if local_part.starts_with('"') {
        return Err(AddressError::QuotedLocalPart);
    }
    local_part.chars().try_for_each(check_local_character)?;
    // Some mail software decodes an RFC 2047 encoded word here, and delivers to another address.
    if local_part.contains("=?") {
        return Err(AddressError::InvalidCharacter);
    }
    // Folding case can enable a composition (J with a caron has none, j has one): normalize again.
    let nfc = Normalizer::new_nfc();
    let canonical = nfc.normalize(&nfc.normalize(local_part).to_ascii_lowercase()).into_owned();
    if canonical.is_empty() || canonical.len() > MAX_LOCAL_PART_BYTES {
        return Err(AddressError::LocalPartLength);
    }
    if canonical.split('.').any(str::is_empty) {
        return Err(AddressError::MisplacedDot);
    }
    Ok(canonical)
}

fn check_local_character(character: char) -> Result<(), AddressError> {
    match character {
        '@' => Err(AddressError::MultipleAtSigns),
        c if c.is_ascii_alphanumeric() || "!#$%&'*+-/=?^_`{|}~.".contains(c) => Ok(()),
        c if c.is_control() => Err(AddressError::ControlCharacter),
        c if is_invisible(c) => Err(AddressError::InvisibleCharacter),
        c if c.is_ascii() => Err(AddressError::InvalidCharacter),
        // Typographic quotes are what word processors make of the apostrophe in o'brien@.
        '\u{2010}'..='\u{2015}' | '\u{2018}'..='\u{201f}' | '\u{2212}' => {
            Err(AddressError::AsciiImitation)
        }
        c if Normalizer::new_nfkc().normalize(c.encode_utf8(&mut [0; 4])).is_ascii() => {
            Err(AddressError::AsciiImitation)
        }
        // The normal form of an unassigned code point can change with the Unicode version.
        c if GeneralCategoryGroup::Other.contains(get_category(c)) => {
            Err(AddressError::InvalidCharacter)
        }
        _ => Ok(()),
    }
}

fn get_category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

fn is_invisible(character: char) -> bool {
    character.is_whitespace()
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
        || get_category(character) == GeneralCategory::Format
}

fn trim_invisible(text: &str) -> &str {
    text.trim_matches(is_invisible)
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(input: &str) -> Result<Self, AddressError> {
        Self::parse(input)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Address(<redacted>)")
    }
}

impl BorshDeserialize for Address {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let invalid = |error: AddressError| io::Error::new(io::ErrorKind::InvalidData, error);
        let length = u32::deserialize_reader(reader)? as usize;
        let mut buffer = [0; MAX_ADDRESS_BYTES];
        let bytes = buffer.get_mut(..length).ok_or_else(|| invalid(AddressError::TooLong))?;
        reader.read_exact(bytes)?;
        let text = str::from_utf8(bytes).map_err(|_| invalid(AddressError::NotCanonical))?;
        Self::from_canonical(text).map_err(invalid)
    }
}

impl<'de> serde::Deserialize<'de> for Address {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as serde::Deserialize>::deserialize(deserializer)?;
        Self::from_canonical(&text).map_err(serde::de::Error::custom)
    }
}
