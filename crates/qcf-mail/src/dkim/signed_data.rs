//! The content of an opaque S/MIME signature (RFC 5652, 5.1), which is not verified.
//!
//! Mail programs write it in BER (X.690) with indefinite lengths. The library for that, `yasna`, adds
//! lengths without a check, so a stranger's message made it panic or loop. Here each step consumes
//! input through checked slices.

const INTEGER: u8 = 0x02;
const OCTET_STRING: u8 = 0x04;
const OBJECT_IDENTIFIER: u8 = 0x06;
const SEQUENCE: u8 = 0x30;
const SET: u8 = 0x31;
const FIRST_EXPLICIT_TAG: u8 = 0xa0;
const CONSTRUCTED_BIT: u8 = 0x20;
const END_OF_CONTENTS: &[u8] = &[0, 0];
/// The list of digest algorithms has three levels.
const MAX_DEPTH: usize = 4;

/// Returns the MIME entity in `content_info`.
pub(super) fn extract_signed_content(content_info: &[u8]) -> Option<Vec<u8>> {
    let mut signed_data = enter_typed_content(content_info)?;
    signed_data = enter_element(signed_data, SEQUENCE)?;
    // The version and the digest algorithms.
    for tag in [INTEGER, SET] {
        signed_data = skip_element(signed_data, tag)?;
    }
    let input = enter_typed_content(signed_data)?;
    let mut content = Vec::new();
    (input.first()? & !CONSTRUCTED_BIT == OCTET_STRING).then_some(())?;
    read_element(input, MAX_DEPTH, &mut content)?;
    Some(content)
}

/// Returns the input from the content of a sequence that holds a content type and a content.
fn enter_typed_content(input: &[u8]) -> Option<&[u8]> {
    let fields = enter_element(input, SEQUENCE)?;
    enter_element(skip_element(fields, OBJECT_IDENTIFIER)?, FIRST_EXPLICIT_TAG)
}

fn enter_element(input: &[u8], expected_tag: u8) -> Option<&[u8]> {
    let (tag, length, rest) = read_header(input)?;
    rest.get(..length.unwrap_or(rest.len())).filter(|_| tag == expected_tag)
}

fn skip_element(input: &[u8], expected_tag: u8) -> Option<&[u8]> {
    read_element(input, MAX_DEPTH, &mut Vec::new()).filter(|_| input[0] == expected_tag)
}

/// Appends the primitive values of the first element to `output`, and returns the remaining input.
fn read_element<'a>(input: &'a [u8], depth: usize, output: &mut Vec<u8>) -> Option<&'a [u8]> {
    let (tag, length, mut input) = read_header(input)?;
    let is_constructed = tag & CONSTRUCTED_BIT != 0;
    let Some(length) = length else {
        while !input.starts_with(END_OF_CONTENTS) {
            input = read_element(input, depth.checked_sub(1)?, output)?;
        }
        return input.strip_prefix(END_OF_CONTENTS).filter(|_| is_constructed);
    };
    let (mut value, rest) = input.split_at_checked(length)?;
    while is_constructed && !value.is_empty() {
        value = read_element(value, depth.checked_sub(1)?, output)?;
    }
    output.extend(value);
    Some(rest)
}

/// Returns the tag, the length unless it is indefinite, and the remaining input.
fn read_header(input: &[u8]) -> Option<(u8, Option<usize>, &[u8])> {
    match *input {
        [tag, size @ ..0x80, ref rest @ ..] => Some((tag, Some(size.into()), rest)),
        [tag, 0x80, ref rest @ ..] => Some((tag, None, rest)),
        [tag, size @ 0x81..=0x84, ref rest @ ..] => {
            let (digits, rest) = rest.split_at_checked(usize::from(size - 0x80))?;
            let length = digits.iter().fold(0, |length, &digit| length << 8 | usize::from(digit));
            Some((tag, Some(length), rest))
        }
        _ => None,
    }
}
