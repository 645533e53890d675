//! A codename as text: ten words of the BIP 39 English list, with 90 random bits and a checksum of 20.

use std::fmt;

use bip39::Language;
use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use unicode_normalization::UnicodeNormalization;
use zeroize::{ZeroizeOnDrop, Zeroizing};

const WORD_COUNT: usize = 10;
const WORD_BITS: usize = 11;
const WORD_MASK: u128 = (1 << WORD_BITS) - 1;
const CHECKSUM_BITS: usize = 20;
/// These letters identify a word of the list.
const PREFIX_LENGTH: usize = 4;
/// A line of ten words with more that are not in the list is other text.
const MAX_UNKNOWN_WORD_COUNT: usize = 2;

/// The words that restore a profile's anonymous requests. Whoever has them, and the recipient's
/// address, can read the replies and write as the source.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct Codename(u128);

/// Why a text is not a codename. Positions count from 1.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodenameError {
    #[error("a codename has {WORD_COUNT} words, and this one has {0}")]
    WordCount(usize),
    #[error("word {position} of the codename, {word:?}, is wrong")]
    WrongWord { position: usize, word: String },
    #[error("words {position} and {} of the codename are swapped", position + 1)]
    SwappedWords { position: usize },
    #[error("the codename has a wrong word, or its words are in the wrong order")]
    Checksum,
    #[error("the text holds more than one codename")]
    MultipleCodenames,
}

impl Codename {
    pub(super) fn generate() -> Self {
        let entropy = rand::random::<u128>() >> (128 - WORD_COUNT * WORD_BITS + CHECKSUM_BITS);
        Self(append_checksum(entropy))
    }

    /// Accepts any case, any separators and numbering, and words that are cut to 4 letters or more.
    /// Other text may surround them, as in the saved output of a command.
    pub fn parse(text: &str) -> Result<Self, CodenameError> {
        let text = Zeroizing::new(text.nfkc().flat_map(char::to_lowercase).collect::<String>());
        let words = split_words(&text);
        let mut found = words.windows(WORD_COUNT).filter_map(|window| {
            let add_word = |codename: Self, (index, word): (usize, &&str)| {
                Some(codename.with_word(index, find_word(word)?))
            };
            window.iter().enumerate().try_fold(Self(0), add_word).filter(Self::is_valid)
        });
        match found.next() {
            Some(first) if found.all(|other| other == first) => Ok(first),
            Some(_) => Err(CodenameError::MultipleCodenames),
            None => {
                let is_mistyped_codename = |words: &Vec<&str>| {
                    let unknown_count = words.iter().filter(|it| find_word(it).is_none()).count();
                    words.len() == WORD_COUNT && unknown_count <= MAX_UNKNOWN_WORD_COUNT
                };
                let line = text.split(['\n', ':', '"']).map(split_words).find(is_mistyped_codename);
                Err(Self::find_error(&line.unwrap_or(words.clone())))
            }
        }
    }

    /// `words` are no valid codename.
    fn find_error(words: &[&str]) -> CodenameError {
        if words.len() != WORD_COUNT {
            return CodenameError::WordCount(words.len());
        }
        let describe_word = |index: usize| CodenameError::WrongWord {
            position: index + 1,
            word: words[index].into(),
        };
        let mut codename = Self(0);
        for (index, word) in words.iter().enumerate() {
            let Some(word) = find_word(word) else { return describe_word(index) };
            codename = codename.with_word(index, word);
        }
        let is_swapped = |index: &usize| {
            let (first, second) = (codename.get_word(index - 1), codename.get_word(*index));
            codename.with_word(index - 1, second).with_word(*index, first).is_valid()
        };
        if let Some(position) = (1..WORD_COUNT).find(is_swapped) {
            return CodenameError::SwappedWords { position };
        }
        let is_wrong =
            |index: &usize| (0..=WORD_MASK).any(|word| codename.with_word(*index, word).is_valid());
        match Vec::from_iter((0..WORD_COUNT).filter(is_wrong))[..] {
            [index] => describe_word(index),
            _ => CodenameError::Checksum,
        }
    }

    /// Returns the words, with a space between them.
    pub fn to_words(&self) -> Zeroizing<String> {
        let list = Language::English.word_list();
        let words: [_; WORD_COUNT] =
            std::array::from_fn(|index| list[self.get_word(index) as usize]);
        Zeroizing::new(words.join(" "))
    }

    fn is_valid(&self) -> bool {
        self.0 == append_checksum(self.0 >> CHECKSUM_BITS)
    }

    fn get_word(&self, index: usize) -> u128 {
        (self.0 >> (index * WORD_BITS)) & WORD_MASK
    }

    fn with_word(&self, index: usize, word: u128) -> Self {
        Self(self.0 ^ ((self.get_word(index) ^ word) << (index * WORD_BITS)))
    }
}

impl fmt::Debug for Codename {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Codename(..)")
    }
}

fn append_checksum(entropy: u128) -> u128 {
    let [a, b, c, d, ..] = hash_labeled("qcf-v1-codename-checksum", &entropy).0;
    (entropy << CHECKSUM_BITS)
        | u128::from(u32::from_be_bytes([a, b, c, d]) >> (32 - CHECKSUM_BITS))
}

fn split_words(text: &str) -> Vec<&str> {
    text.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty()).collect()
}

fn find_word(word: &str) -> Option<u128> {
    let is_match = |it: &&str| *it == word || (word.len() >= PREFIX_LENGTH && it.starts_with(word));
    Language::English.word_list().iter().position(is_match).map(|index| index as u128)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORDS: &str = "tomorrow dust boss abuse sadness quality shadow filter educate able";

    #[test]
    fn words_are_accepted_as_people_retype_them() {
        let expected = Codename(append_checksum(0x01_2345_6789_abcd_ef01_2345));
        assert_eq!(*expected.to_words(), WORDS);
        let map_words = |convert: fn((usize, &str)) -> String| -> String {
            WORDS.split(' ').enumerate().map(convert).collect()
        };
        for text in [
            format!("\u{feff} {}.\r\n", WORDS.to_uppercase()),
            WORDS.replace(' ', "-"),
            WORDS.replace(' ', ",\u{a0}").replace('e', "ｅ"),
            map_words(|(index, word)| format!("{}. {word}\n", index + 1)),
            map_words(|(_, word)| format!("{word:.4} ")),
        ] {
            assert_eq!(Codename::parse(&text).as_ref(), Ok(&expected), "{text}");
        }
    }

    #[test]
    fn words_are_found_in_the_saved_output_of_a_command() {
        let (expected, other) = (Codename::parse(WORDS), Codename(append_checksum(1)).to_words());
        for text in [
            format!(
                "{WORDS}\n\nWith these words, anyone can read your requests and write as you.\n"
            ),
            format!("Your codename: {WORDS}\r\nSaved for ada@news.example\r\n{WORDS}"),
            format!(r#"{{"codename":"{WORDS}","missing_backups":[]}}"#),
            format!("my secret word list\n{}\nkeep safe", WORDS.replace(' ', "\n")),
        ] {
            assert_eq!(Codename::parse(&text), expected, "{text}");
        }
        let error = Codename::parse(&format!("{WORDS}\n{}", *other)).unwrap_err();
        assert!(error.to_string().contains("more than one codename"), "{error}");
        let text = format!("Your codename: {}\nKeep it.", WORDS.replace("boss", "bos"));
        let error = CodenameError::WrongWord { position: 3, word: "bos".into() };
        assert_eq!(Codename::parse(&text), Err(error));
    }

    #[test]
    fn a_wrong_word_is_named() {
        let parse_edited = |edit: &dyn Fn(&mut Vec<&str>)| {
            let mut words = WORDS.split(' ').collect();
            edit(&mut words);
            Codename::parse(&words.join(" ")).unwrap_err()
        };
        for (index, word) in [(0, "zoo"), (4, "qwerty"), (9, "zoo")] {
            let expected = CodenameError::WrongWord { position: index + 1, word: word.into() };
            assert_eq!(parse_edited(&|words| words[index] = word), expected);
        }
        assert_eq!(parse_edited(&|it| it.swap(2, 3)), CodenameError::SwappedWords { position: 3 });
        assert_eq!(parse_edited(&|words| words.reverse()), CodenameError::Checksum);
        assert_eq!(parse_edited(&|words| words.truncate(9)), CodenameError::WordCount(9));
    }

    #[test]
    fn generated_codenames_use_all_110_bits() {
        let union = (0..64).fold(0, |union, _| union | Codename::generate().0);
        assert_eq!(union, (1 << 110) - 1);
    }
}
