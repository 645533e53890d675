//! The text of a note in one to four records, its *parts*.
//!
//! The last part is the request or reply, and links to each earlier one. The encoders' duration depends
//! on the text, so a sender calls them before it opens a connection.

mod alphabet;
mod compression;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::derive_key;
use zeroize::Zeroizing;

pub use self::compression::MAX_PART_TEXT_SIZE;
use self::compression::{CompressedText, ENCODING_MASK, decompress_text};
use crate::{Record, constants::MAX_NOTE_SIZE};

pub const MAX_PART_COUNT: usize = 4;

/// The first two bits of a header are `10`, with which no UTF-8 text starts. The number of parts less
/// one, the part's index and the encoding follow, in two bits each.
const HEADER_TAG: u8 = 0b10;
const HEADER_SIZE: usize = 1;
const LINK_SIZE: usize = 16;
const TRUNCATION_MARK: &str = "…";

/// Names an earlier part of a note. Only its sender and its recipient can compute it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PartLink([u8; LINK_SIZE]);

/// A text that has been compressed and divided among records.
#[derive(Clone)]
pub struct EncodedNote(Parts);

#[derive(Clone)]
enum Parts {
    /// Has no header, as in the records of every earlier release.
    Plain(NoteField),
    Compressed(Vec<CompressedText>),
}

/// The bytes that one record has for a note: at most [`MAX_NOTE_SIZE`].
#[derive(Clone, Default)]
pub struct NoteField(Zeroizing<Vec<u8>>);

/// A text that does not fit. It does once this many characters are cut from its end, or about as many elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExcessText {
    pub character_count: usize,
}

/// What the note field of one record says.
#[derive(Clone, PartialEq, Eq)]
pub struct NotePart {
    pub text: String,
    /// One for each earlier part, in order.
    pub links: Vec<PartLink>,
    pub part_count: u8,
}

impl PartLink {
    /// `secret` is one that only the two sides of `record` have.
    pub(crate) fn derive(secret: &[u8; 32], record: &Record) -> Self {
        let key = derive_key("qcf-v1-part-link", secret, &[&record.hash_leaf().0]);
        Self(std::array::from_fn(|index| key[index]))
    }
}

impl EncodedNote {
    /// Encodes `text` in as few records as it needs, and `max_part_count` at most. The note field of the
    /// last one has `last_field_size` bytes.
    pub fn new(
        text: &str,
        last_field_size: usize,
        max_part_count: usize,
    ) -> Result<Self, ExcessText> {
        let divide_text = |text| Self::divide_text(text, last_field_size, max_part_count);
        let mut end = match divide_text(text) {
            Ok(note) => return Ok(note),
            Err(excess_size) => text.len() - excess_size,
        };
        // The parts of a shorter text can end elsewhere, and then compress worse.
        while let Err(excess_size) = divide_text(&text[..end]) {
            end -= excess_size;
        }
        Err(ExcessText { character_count: text[end..].chars().count() })
    }

    /// The error is the size of the end of `text` that the parts do not hold, which is not empty.
    fn divide_text(
        text: &str,
        last_field_size: usize,
        max_part_count: usize,
    ) -> Result<Self, usize> {
        let last_field_size = last_field_size.min(MAX_NOTE_SIZE);
        if text.len() <= last_field_size {
            return Ok(Self(Parts::Plain(NoteField(Zeroizing::new(text.into())))));
        }
        let mut last_size = get_payload_size(last_field_size, 0).ok_or(text.len())?;
        let (mut parts, mut rest) = (Vec::new(), text);
        loop {
            if let Some(last_part) = CompressedText::new(rest, last_size) {
                parts.push(last_part);
                return Ok(Self(Parts::Compressed(parts)));
            }
            let index = parts.len();
            let has_next_part = index + 1 < max_part_count.min(MAX_PART_COUNT);
            let sizes = get_payload_size(MAX_NOTE_SIZE, index)
                .zip(get_payload_size(last_field_size, index + 1));
            let Some((size, next_size)) = sizes.filter(|_| has_next_part) else {
                return Err(CompressedText::from_prefix(rest, "", last_size).1.len());
            };
            let (part, next_text) = CompressedText::from_prefix(rest, "", size);
            parts.push(part);
            (rest, last_size) = (next_text, next_size);
        }
    }

    pub fn get_part_count(&self) -> usize {
        match &self.0 {
            Parts::Plain(_) => 1,
            Parts::Compressed(parts) => parts.len(),
        }
    }

    /// Returns the note field of the part that follows those of `links`, which are fewer than
    /// [`Self::get_part_count`].
    pub fn encode_part(&self, links: &[PartLink]) -> NoteField {
        let parts = match &self.0 {
            Parts::Plain(field) => return field.clone(),
            Parts::Compressed(parts) => parts,
        };
        let CompressedText { encoding, payload } = &parts[links.len()];
        let header = HEADER_TAG << 6 | (parts.len() as u8 - 1) << 4 | (links.len() as u8) << 2;
        let mut field = Zeroizing::new(Vec::with_capacity(MAX_NOTE_SIZE));
        field.push(header | encoding);
        field.extend(links.iter().flat_map(|link| link.0).chain(payload.iter().copied()));
        NoteField(field)
    }
}

impl NoteField {
    /// Encodes as much of `text` as fits in `max_size` bytes, which is 4 at least. An excerpt that is not
    /// all of `text` ends with an ellipsis.
    pub(crate) fn from_excerpt(text: &str, max_size: usize) -> Self {
        if text.len() <= max_size {
            return Self(Zeroizing::new(text.into()));
        }
        let part = CompressedText::from_prefix(text, TRUNCATION_MARK, max_size - HEADER_SIZE).0;
        EncodedNote(Parts::Compressed(vec![part])).encode_part(&[])
    }

    /// `bytes` are part of a record's body.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(Zeroizing::new(bytes.into()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl AsRef<Self> for NoteField {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl NotePart {
    /// A malformed `field` counts as a whole note in UTF-8, and gets replacement characters.
    pub fn decode(field: &[u8]) -> Self {
        Self::decode_with_header(field).unwrap_or_else(|| Self {
            text: String::from_utf8_lossy(field).into_owned(),
            links: Vec::new(),
            part_count: 1,
        })
    }

    fn decode_with_header(field: &[u8]) -> Option<Self> {
        let (&header, rest) = field.split_first().filter(|(it, _)| **it >> 6 == HEADER_TAG)?;
        let (part_count, index) = ((header >> 4 & 3) + 1, header >> 2 & 3);
        let (links, payload) =
            rest.split_at_checked(usize::from(index) * LINK_SIZE).filter(|_| index < part_count)?;
        Some(Self {
            text: decompress_text(header & ENCODING_MASK, payload)?,
            links: links.as_chunks().0.iter().copied().map(PartLink).collect(),
            part_count,
        })
    }
}

/// Returns the bytes that part `index` leaves for text in a note field of `field_size` bytes.
fn get_payload_size(field_size: usize, index: usize) -> Option<usize> {
    field_size.checked_sub(HEADER_SIZE + index * LINK_SIZE)
}
