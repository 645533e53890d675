//! How many records a draft takes, and what its writer is told about that.

use std::fmt;

use qcf_protocol::{
    constants::MAX_NOTE_SIZE,
    note::{EncodedNote, ExcessText, MAX_PART_COUNT},
    thread::{MAX_FOLLOW_UP_NOTE_SIZE, MAX_TAGGED_NOTE_SIZE},
};

use super::{Draft, Recipient};
use crate::{Profile, ProfileError, profile::Identity};

/// The size of a draft's note, in characters: Unicode scalar values. `Display` is a counter in English.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct NoteSize {
    pub character_count: usize,
    /// `None` if the note is too long to be sent.
    pub record_count: Option<usize>,
    /// About how many characters to cut, so that a note of several records fits in one, or one that is too
    /// long can be sent. Zero for a note of one record.
    pub excess_count: usize,
}

/// What shares the last record of a note with its text.
#[derive(Clone, Copy)]
pub(super) enum NoteKind {
    RequestOrReply,
    FollowUp,
    Named { field_size: usize },
}

impl Profile {
    /// Returns the size of the note of `draft`, whose recipient need not be valid yet. It compresses the
    /// note, so call it off the user interface's thread.
    pub fn measure_draft(&self, draft: &Draft) -> Result<NoteSize, ProfileError> {
        let kind = self.read(|transaction| {
            Ok(match &draft.recipient {
                Recipient::Address { is_named: false, .. } => None,
                Recipient::Address { is_named: true, .. } => {
                    let identity = transaction.get::<Identity>(&())?;
                    let size = identity.map(|it| it.get_note_field_size().unwrap_or_default());
                    size.map(|field_size| NoteKind::Named { field_size })
                }
                Recipient::SenderOf { request_id } => {
                    let entry = transaction.get_inbox_entry(request_id)?;
                    entry.and_then(|it| it.message.get_request_id()).map(|_| NoteKind::FollowUp)
                }
            })
        })?;
        Ok(kind.unwrap_or(NoteKind::RequestOrReply).measure_text(&draft.note))
    }
}

impl NoteSize {
    /// How long a note can be, in English.
    pub const LIMIT_TEXT: &str = "One record holds about 500 characters of English, or 300 of Russian, \
        Arabic or Hindi. A longer note takes up to four records.";

    /// Returns what the user must confirm before a note of several records is sent, in English.
    pub fn describe_cost(&self) -> Option<String> {
        let (record_count, excess) = (self.record_count.filter(|it| *it > 1)?, self.excess_count);
        Some(format!(
            "This note takes {record_count} records instead of one. Someone who watches your connection \
             sees that, and has a better chance to guess whom you wrote to. It also arrives later. To \
             send one record, cut about {}.",
            format_characters(excess)
        ))
    }
}

impl fmt::Display for NoteSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (size, excess) = (format_characters(self.character_count), self.excess_count);
        match self.record_count {
            Some(1) => write!(formatter, "{size}, in one record."),
            Some(count) => write!(
                formatter,
                "{size}, in {count} records, which show a watcher more. Cut about {excess} for one record."
            ),
            None => write!(formatter, "{size}, which is too long. Cut about {excess}."),
        }
    }
}

impl NoteKind {
    /// Encodes `text` in `max_record_count` records at most.
    pub fn encode_text(
        self,
        text: &str,
        max_record_count: usize,
    ) -> Result<EncodedNote, ExcessText> {
        match self {
            Self::RequestOrReply => EncodedNote::new(text, MAX_NOTE_SIZE, max_record_count),
            Self::Named { field_size } => EncodedNote::new(text, field_size, max_record_count),
            // A text of this size always takes one record. Only one that does not compress at all loses the tag
            // of the answered reply for that.
            Self::FollowUp if text.len() <= MAX_FOLLOW_UP_NOTE_SIZE => {
                EncodedNote::new(text, MAX_TAGGED_NOTE_SIZE, 1)
                    .or_else(|_| EncodedNote::new(text, MAX_FOLLOW_UP_NOTE_SIZE, 1))
            }
            Self::FollowUp => EncodedNote::new(text, MAX_TAGGED_NOTE_SIZE, max_record_count),
        }
    }

    pub fn measure_text(self, text: &str) -> NoteSize {
        let (record_count, excess_count) = match self.encode_text(text, 1) {
            Ok(_) => (Some(1), 0),
            Err(excess) => match self.encode_text(text, MAX_PART_COUNT) {
                Ok(note) => (Some(note.get_part_count()), excess.character_count),
                Err(excess) => (None, excess.character_count),
            },
        };
        NoteSize { character_count: text.chars().count(), record_count, excess_count }
    }
}

pub(crate) fn format_characters(count: usize) -> String {
    format!("{count} character{}", if count == 1 { "" } else { "s" })
}
