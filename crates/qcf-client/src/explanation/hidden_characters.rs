//! Characters of a note that its writer cannot see. A watermark in copied text, or the bytes of an
//! editing key with the text that it seemed to erase, can identify a source.

use std::fmt;

use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{
        BidiClass, DefaultIgnorableCodePoint, Emoji, EmojiModifier, ExtendedPictographic,
        GeneralCategory, Ideographic, IndicSyllabicCategory, JoiningType, LineBreak,
        NoncharacterCodePoint, PrependedConcatenationMark, Script,
    },
};

const EMOJI_SELECTOR: char = '\u{fe0f}';
const KEYCAP: char = '\u{20e3}';
const BLACK_FLAG: char = '\u{1f3f4}';
/// The only tag sequences that Unicode recommends: the flags of England, Scotland and Wales.
const FLAG_TAGS: [&str; 3] = ["gbeng\x7f", "gbsct\x7f", "gbwls\x7f"];
const TAG_OFFSET: u32 = 0xe0000;

/// The characters of a note that its writer cannot see. `Display` is a sentence for her.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct HiddenCharacters {
    pub count: usize,
    pub first_character: char,
    /// The position of `first_character` among the characters of the note, from 1.
    pub first_position: usize,
}

/// Returns `None` if every character of `note` is visible or belongs to the ordinary writing of the
/// text around it. Show the result before the send, and have the user confirm.
pub fn find_hidden_characters(note: &str) -> Option<HiddenCharacters> {
    let characters = Vec::from_iter(note.chars());
    let bidi_classes = CodePointMapData::<BidiClass>::new();
    let has_right_to_left_letter = characters.iter().any(|it| {
        it.is_alphabetic()
            && matches!(bidi_classes.get(*it), BidiClass::RightToLeft | BidiClass::ArabicLetter)
    });
    let mut indexes = (0..characters.len()).filter(|&index| {
        is_invisible(characters[index])
            && !is_ordinary(&characters, index, has_right_to_left_letter)
    });
    let index = indexes.next()?;
    Some(HiddenCharacters {
        count: 1 + indexes.count(),
        first_character: characters[index],
        first_position: index + 1,
    })
}

impl fmt::Display for HiddenCharacters {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.count {
            1 => write!(formatter, "The note has 1 invisible or control character: ")?,
            count => write!(
                formatter,
                "The note has {count} invisible or control characters, starting with "
            )?,
        }
        write!(
            formatter,
            "U+{:04X} at position {}. Such characters can identify you, as a watermark in copied \
             text or with text that only seems erased. Type the note anew to be rid of them.",
            u32::from(self.first_character),
            self.first_position
        )
    }
}

/// Also matches the spaces that only typesetting uses, and private-use characters, since a reader
/// cannot tell one from another.
fn is_invisible(character: char) -> bool {
    match CodePointMapData::<GeneralCategory>::new().get(character) {
        GeneralCategory::Control => !matches!(character, '\n' | '\t'),
        GeneralCategory::Format => {
            !CodePointSetData::new::<PrependedConcatenationMark>().contains(character)
        }
        GeneralCategory::SpaceSeparator => {
            !matches!(character, ' ' | '\u{a0}' | '\u{202f}' | '\u{3000}')
        }
        GeneralCategory::LineSeparator
        | GeneralCategory::ParagraphSeparator
        | GeneralCategory::PrivateUse => true,
        _ => {
            matches!(character, '\u{2800}' | '\u{fffc}' | '\u{1d159}')
                || CodePointSetData::new::<NoncharacterCodePoint>().contains(character)
                || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
        }
    }
}

/// Returns whether the invisible character at `index` has a function beside its neighbors. No run of
/// them has, except in an emoji.
fn is_ordinary(characters: &[char], index: usize, has_right_to_left_letter: bool) -> bool {
    let previous = index.checked_sub(1).map_or(' ', |index| characters[index]);
    let next = characters.get(index + 1).copied().unwrap_or(' ');
    let has_neighbor = |predicate: &dyn Fn(char) -> bool| predicate(previous) || predicate(next);
    let get_script = |it| CodePointMapData::<Script>::new().get(it);
    let is_pictograph = |it| CodePointSetData::new::<ExtendedPictographic>().contains(it);
    match characters[index] {
        '\r' => next == '\n',
        '\u{200d}' if is_pictograph(next) => {
            is_pictograph(previous)
                || previous == EMOJI_SELECTOR
                || CodePointSetData::new::<EmojiModifier>().contains(previous)
        }
        '\u{e0020}'..='\u{e007f}' => is_in_flag(characters, index),
        '\u{2800}' => has_neighbor(&|it| it != '\u{2800}' && get_script(it) == Script::Braille),
        _ if is_invisible(previous) => false,
        '\u{200c}' | '\u{200d}' => has_neighbor(&is_shaped_letter),
        // Thai, Lao, Khmer and Burmese mark the end of a word with it.
        '\u{200b}' => has_neighbor(&|it| {
            CodePointMapData::<LineBreak>::new().get(it) == LineBreak::ComplexContext
        }),
        '\u{200e}' | '\u{200f}' | '\u{61c}' => {
            let is_left_to_right =
                |it| CodePointMapData::<BidiClass>::new().get(it) == BidiClass::LeftToRight;
            has_right_to_left_letter && !(is_left_to_right(previous) && is_left_to_right(next))
        }
        '\u{fe0e}' | EMOJI_SELECTOR => {
            CodePointSetData::new::<Emoji>().contains(previous)
                && (!previous.is_ascii() || next == KEYCAP)
        }
        '\u{fe00}'..='\u{fe02}' | '\u{e0100}'..='\u{e01ef}' => {
            CodePointSetData::new::<Ideographic>().contains(previous)
        }
        '\u{180b}'..='\u{180f}' => get_script(previous) == Script::Mongolian,
        _ => false,
    }
}

/// Returns whether a joiner can change the shape of `character`, as in Arabic and Indic scripts.
fn is_shaped_letter(character: char) -> bool {
    let category = CodePointMapData::<IndicSyllabicCategory>::new().get(character);
    let joining_type = CodePointMapData::<JoiningType>::new().get(character);
    matches!(joining_type, JoiningType::DualJoining | JoiningType::RightJoining)
        || matches!(
            category,
            IndicSyllabicCategory::Consonant
                | IndicSyllabicCategory::Virama
                | IndicSyllabicCategory::PureKiller
                | IndicSyllabicCategory::VowelDependent
        )
}

fn is_in_flag(characters: &[char], index: usize) -> bool {
    let mut starts = index.saturating_sub(FLAG_TAGS[0].len())..index;
    starts.rfind(|start| characters[*start] == BLACK_FLAG).is_some_and(|start| {
        FLAG_TAGS.iter().any(|tags| {
            let actual = characters[start + 1..].iter().take(tags.len()).map(|it| u32::from(*it));
            actual.eq(tags.bytes().map(|byte| TAG_OFFSET + u32::from(byte)))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const WELSH_FLAG: &str = "\u{1f3f4}\u{e0067}\u{e0062}\u{e0077}\u{e006c}\u{e0073}\u{e007f}";

    #[test]
    fn ordinary_writing_has_no_hidden_characters() {
        for note in [
            "two\r\nlines\n\tGrüße\u{a0}! Quoi\u{202f}? 全角\u{3000}空白",
            "می\u{200c}خواهم ۱۰\u{200c}ساله \u{600}١٢",
            "क्\u{200d}ष അവന്\u{200d} ශ්\u{200d}රී র\u{200d}্যাব",
            "שלום \u{200e}(qcf)\u{200f}",
            "สวัสดี\u{200b}ครับ 葛\u{e0100}城 ⠁\u{2800}⠃",
            "👩🏽\u{200d}💻 ❤\u{fe0f}\u{200d}🔥 🏳\u{fe0f}\u{200d}⚧\u{fe0f} 1\u{fe0f}\u{20e3}",
            WELSH_FLAG,
        ] {
            assert_eq!(find_hidden_characters(note), None, "{note:?}");
        }
    }

    #[test]
    fn editing_keys_and_watermarks_are_counted() {
        for (note, count, first_position) in [
            ("I am Sam\x08\x08\x08", 3, 9),
            ("Sam\x1b[H\x1b[3~\x7f\r\u{9b}", 5, 4),
            ("May\u{200b}\u{2060}\u{feff}", 3, 4),
            ("pl\u{200d}a\u{200c}n\u{ad}t\u{200e} 1\u{fe0f}", 5, 3),
            ("a\u{2004}b\u{3164}c\u{2800}d\u{e000}\u{202e}\u{34f}", 6, 2),
            ("th\u{200e}e א", 1, 3),
            ("a\u{fffc}b\u{1d159}c\u{fdd0}", 3, 2),
            ("June\u{e0034}\u{e0037}", 2, 5),
            ("می\u{200c}\u{200c}\u{200d}خواهم", 2, 4),
            ("❤\u{fe0f}\u{fe0f}\u{e0100}", 2, 3),
            ("\u{1f3f4}\u{e0034}\u{e0037}\u{e007f}", 3, 2),
            (&format!("{WELSH_FLAG}\u{e0034}"), 1, 8),
        ] {
            let found = find_hidden_characters(note).map(|it| (it.count, it.first_position));
            assert_eq!(found, Some((count, first_position)), "{note:?}");
        }
    }
}
