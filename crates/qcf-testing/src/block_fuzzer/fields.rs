//! Edits of one field of a Borsh encoding, after which it still decodes. The decoder's own reads show where the
//! fields are, so a new type needs no code here.

use std::{
    io::{self, Read},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};

/// Limits the search for the end of a list or an option.
const MAX_SPAN_FIELD_COUNT: usize = 512;

/// Applies to a field of 8 bytes at most: a number, a length or a tag.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum FieldEdit {
    /// Sets it to 2^`exponent` + `addend`, modulo its range.
    Set {
        exponent: u8,
        addend: i8,
    },
    Add {
        addend: i8,
    },
    /// Sets it to 0 and removes the fields that it has announced, which empties a list or an option.
    Clear,
    /// Removes the first element of a list.
    RemoveElement,
    /// Adds `count` copies of the first element of a list.
    RepeatElement {
        count: u8,
    },
}

struct FieldReader<'a> {
    rest: &'a [u8],
    fields: Vec<Range<usize>>,
}

impl FieldEdit {
    /// `field_index` is one of [`list_integer_fields`], modulo their number. Returns `None` if no result decodes.
    pub fn apply<T: BorshSerialize + BorshDeserialize>(
        self,
        value: &T,
        field_index: usize,
    ) -> Option<T> {
        let (bytes, integers) = (borsh::to_vec(value).unwrap(), list_integer_fields(value));
        let field = integers[field_index % integers.len()].clone();
        let old = bytes[field.clone()].iter().rfold(0, |sum, byte| (sum << 8) | u64::from(*byte));
        // The fields that follow it directly are kept `copy_count` times.
        let (new, copy_count) = match self {
            Self::Set { exponent, addend } => {
                (1_u64.unbounded_shl(exponent.into()).wrapping_add_signed(addend.into()), 1)
            }
            Self::Add { addend } => (old.wrapping_add_signed(addend.into()), 1),
            Self::Clear => (0, 0),
            Self::RemoveElement => (old.checked_sub(1)?, 0),
            Self::RepeatElement { count } => (old.checked_add(count.into())?, 1 + count as usize),
        };
        let head = [&bytes[..field.start], &new.to_le_bytes()[..field.len()]].concat();
        let ends = list_fields::<T>(&bytes).into_iter().map(|it| it.end);
        let span_count = if copy_count == 1 { 1 } else { MAX_SPAN_FIELD_COUNT };
        ends.filter(|end| *end >= field.end).take(span_count).find_map(|end| {
            let span = bytes[field.end..end].repeat(copy_count);
            borsh::from_slice(&[&head, &span, &bytes[end..]].concat()).ok()
        })
    }
}

impl Read for FieldReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (start, size) = (self.fields.last().map_or(0, |it| it.end), self.rest.read(buffer)?);
        self.fields.extend((size > 0).then_some(start..start + size));
        Ok(size)
    }
}

/// Returns the byte range of each field of `value` that a [`FieldEdit`] applies to.
pub fn list_integer_fields<T: BorshSerialize + BorshDeserialize>(value: &T) -> Vec<Range<usize>> {
    let fields = list_fields::<T>(&borsh::to_vec(value).unwrap());
    fields.into_iter().filter(|field| field.len() <= size_of::<u64>()).collect()
}

fn list_fields<T: BorshDeserialize>(bytes: &[u8]) -> Vec<Range<usize>> {
    let mut reader = FieldReader { rest: bytes, fields: Vec::new() };
    T::deserialize_reader(&mut reader).expect("the encoding of a value decodes");
    reader.fields
}
