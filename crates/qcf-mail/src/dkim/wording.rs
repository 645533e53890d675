//! Recognizes an employer's classification label, and a ticket system's reference number.

/// The words of classification labels. None is part of a greeting or of the line above a quotation.
const LABEL_WORDS: &str = "as business c0 c1 c2 c3 c4 classification classified company \
    confidencial confidential confidentiel corporate data distribution external for general \
    highly information intern internal interne interno label level non not official only \
    private proprietary protected public restricted riservato sec secret security sensitive \
    sensitivity strictly unclassified unofficial unrestricted use uso vertraulich vertrouwelijk \
    général öffentlich público";
const LABEL_PUNCTUATION: &str = "[]()*:=/|-–—,.";
/// How Outlook and Gmail begin the text that stands for an image, which ends with `]`.
const IMAGE_PREFIXES: [&str; 2] = ["[cid:", "[image: "];
const MAX_LABEL_SIZE: usize = 200;
const TICKET_NOUNS: [&str; 4] = ["ticket", "case", "request", "incident"];
/// The letters before the digits of a ticket number, as in "HELP-7".
const MAX_NUMBER_PREFIX_SIZE: usize = 12;
const NUMBER_MARKERS: [&str; 6] = ["number", "nummer", "no", "nr", "id", "#"];

/// Returns true for white space, and for the zero-width and directional characters that editors insert.
pub(super) fn is_invisible(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
            | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Removes each image that has only a file name or an id. A stranger's `[image:` could otherwise hide
/// what a responder writes after it.
pub(super) fn remove_images(text: &str) -> String {
    let mut output = String::new();
    for piece in text.split_inclusive([']', '\n']) {
        let (before, bracket) = piece.split_at(piece.rfind('[').unwrap_or(piece.len()));
        let name = IMAGE_PREFIXES.iter().find_map(|it| bracket.strip_prefix(it)?.strip_suffix(']'));
        let is_name_character = |it: char| it.is_ascii_alphanumeric() || ".-_@$".contains(it);
        let is_image = name.is_some_and(|name| name.chars().all(is_name_character));
        output.push_str(if is_image { before } else { piece });
    }
    output
}

/// Returns whether `text`, which has no white space, holds only classification words and the labels of
/// `domain`.
pub(super) fn is_classification_label(text: &str, domain: &str) -> bool {
    let text = text.to_lowercase();
    if text.len() > MAX_LABEL_SIZE {
        return false;
    }
    // The offsets at which a sequence of known tokens ends.
    let mut is_token_end = vec![false; text.len() + 1];
    is_token_end[0] = true;
    for (offset, character) in text.char_indices() {
        if !is_token_end[offset] {
            continue;
        }
        let rest = &text[offset..];
        let words = LABEL_WORDS.split(' ').chain(domain.split('.'));
        let word_sizes = words.filter(|word| rest.starts_with(word)).map(str::len);
        let mark_size = LABEL_PUNCTUATION.contains(character).then(|| character.len_utf8());
        for size in word_sizes.chain(mark_size) {
            is_token_end[offset + size] = true;
        }
    }
    // A line of dashes introduces a quotation.
    is_token_end[text.len()] && !text.contains("--")
}

/// Returns whether a word of `text` begins a phrase such as "Ticket 7", "ticket is number 7" or
/// "Case ID: AB-7".
pub(super) fn has_ticket_number(text: &str) -> bool {
    has_ticket_number_after(text, |it| !it.is_alphabetic())
}

/// Like [`has_ticket_number`], but a word begins after each character that satisfies `is_boundary`.
pub(super) fn has_ticket_number_after(text: &str, is_boundary: impl Fn(char) -> bool) -> bool {
    let (original, text) = (text, text.to_ascii_lowercase());
    let is_numbered = |(offset, noun): (usize, &str)| {
        let is_separator = |character| is_invisible(character) || ":.#".contains(character);
        let is_opener = |character| is_invisible(character) || ":-([".contains(character);
        let rest = skip_verb(skip_verb(&text[offset + noun.len()..]).trim_start_matches(is_opener));
        let starts_with_digit = |text: &str| text.starts_with(|it: char| it.is_ascii_digit());
        let is_identifier = |text: &str| {
            let number = skip_verb(text).trim_start_matches(|it| is_separator(it) || is_opener(it));
            let prefix_size = number
                .bytes()
                .take(MAX_NUMBER_PREFIX_SIZE)
                .take_while(|it| it.is_ascii_alphabetic() || *it == b'-')
                .count();
            starts_with_digit(number)
                || (text.starts_with(is_separator) && starts_with_digit(&number[prefix_size..]))
        };
        original[..offset].chars().next_back().is_none_or(&is_boundary)
            && ((noun == "ticket" && starts_with_digit(rest))
                || NUMBER_MARKERS.iter().filter_map(|it| rest.strip_prefix(it)).any(is_identifier))
    };
    TICKET_NOUNS.iter().any(|noun| text.match_indices(noun).any(is_numbered))
}

fn skip_verb(text: &str) -> &str {
    text.trim_start_matches(is_invisible).trim_start_matches("is").trim_start_matches(is_invisible)
}
