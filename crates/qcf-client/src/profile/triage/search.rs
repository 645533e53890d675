//! Compares a search word with a text, whatever their case and accents.

use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{Dash, DefaultIgnorableCodePoint, Script},
};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::spelling::unify_spellings;

const ZERO_WIDTH_NON_JOINER: char = '\u{200c}';

/// A text without the differences that a search ignores.
pub(super) struct FoldedText {
    unaccented: String,
    /// `None` for ASCII, which has no accents.
    accented: Option<String>,
    /// For a search word with a non-joiner, the same with the space that a keyboard without one types.
    spaced: Option<String>,
}

/// Returns `None` if `text` has no word, or one that no note can hold: a word that folds to nothing,
/// or starts with a mark.
pub(super) fn parse_words(text: &str) -> Option<Vec<FoldedText>> {
    let fold_word = |word: &str| FoldedText {
        spaced: word
            .contains(ZERO_WIDTH_NON_JOINER)
            .then(|| FoldedText::new(&word.replace(ZERO_WIDTH_NON_JOINER, " ")).unaccented),
        ..FoldedText::new(word)
    };
    let words = Vec::from_iter(text.split_whitespace().map(fold_word));
    let is_word = |word: &FoldedText| {
        word.unaccented.trim_start().starts_with(|first| !is_combining_mark(first))
    };
    (!words.is_empty() && words.iter().all(is_word)).then_some(words)
}

impl FoldedText {
    pub fn new(text: &str) -> Self {
        if text.is_ascii() {
            return Self { unaccented: text.to_ascii_lowercase(), accented: None, spaced: None };
        }
        let (mut accented, mut unaccented, mut base) = (String::new(), String::new(), ' ');
        for character in unify_spellings(list_characters(text)) {
            let is_mark = is_combining_mark(character);
            if is_mark && is_accent(base, character) {
                accented.push(character);
                continue;
            }
            // Through upper case, which unifies ß with ss, ς with σ and ı with i.
            let upper_case = character.to_lowercase().flat_map(char::to_uppercase);
            for folded in upper_case.flat_map(char::to_lowercase) {
                base = if is_mark { base } else { folded };
                accented.push(folded);
                match get_unaccented_letters(folded) {
                    Some(letters) => unaccented.push_str(letters),
                    None => unaccented.push(folded),
                }
            }
        }
        // Decomposed, a Hangul syllable would match the start of another.
        Self {
            unaccented: unaccented.nfc().collect(),
            accented: Some(accented.nfc().collect()),
            spaced: None,
        }
    }

    pub fn as_str(&self) -> &str {
        &self.unaccented
    }

    /// In Vietnamese the accents are tones and vowels, so a syllable that has any must have the same.
    pub fn contains_word(&self, word: &Self) -> bool {
        if !contains_letters(&self.unaccented, &word.unaccented) {
            return word.spaced.as_ref().is_some_and(|it| contains_letters(&self.unaccented, it));
        }
        let is_vietnamese = (self.has_vietnamese_letter() || word.has_vietnamese_letter())
            && word.get_accented() != word.unaccented
            && word.is_one_syllable();
        if !is_vietnamese {
            return true;
        }
        let (letters, tones) = split_tones(word.get_accented());
        let is_same_syllable = |syllable: &str| {
            let (other_letters, other_tones) = split_tones(syllable);
            other_tones == tones && contains_letters(&other_letters, &letters)
        };
        let is_separator = |it: char| !it.is_alphabetic() && !is_combining_mark(it);
        self.get_accented().split(is_separator).any(is_same_syllable)
            || (!self.has_vietnamese_letter()
                && contains_letters(self.get_accented(), &word.unaccented))
    }

    fn get_accented(&self) -> &str {
        self.accented.as_ref().unwrap_or(&self.unaccented)
    }

    fn has_vietnamese_letter(&self) -> bool {
        let is_vietnamese = |letter| matches!(letter, 'ơ' | 'ư' | 'ạ'..='ỹ');
        self.accented.as_ref().is_some_and(|text| text.contains(is_vietnamese))
    }

    fn is_one_syllable(&self) -> bool {
        let is_consonant = |letter: char| !"aeiouy".contains(letter);
        let vowels = self.unaccented.trim_matches(is_consonant);
        !vowels.contains(is_consonant) && self.unaccented.bytes().all(|it| it.is_ascii_alphabetic())
    }
}

/// Returns the letters of `syllable` and its tone marks, which writers put on either of two vowels.
fn split_tones(syllable: &str) -> (String, String) {
    syllable
        .nfd()
        .partition(|it| !matches!(it, '\u{300}' | '\u{301}' | '\u{303}' | '\u{309}' | '\u{323}'))
}

/// Returns whether `part` occurs in `text` with all marks of its last letter.
fn contains_letters(text: &str, part: &str) -> bool {
    let is_match = |rest: &str| {
        rest.strip_prefix(part).is_some_and(|after| !after.starts_with(is_combining_mark))
    };
    text.contains(part) && text.char_indices().any(|(offset, _)| is_match(&text[offset..]))
}

/// Decomposes `text`, omits its invisible characters, and turns its punctuation into ASCII.
fn list_characters(text: &str) -> impl Iterator<Item = char> {
    const ARABIC_TATWEEL: char = '\u{640}';
    let is_ignorable = |it| CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(it);
    let mut follows_letter = false;
    let replace_acute = move |character: char| {
        let is_apostrophe = character == '´' && follows_letter;
        follows_letter = character.is_alphanumeric();
        if is_apostrophe { '\'' } else { character }
    };
    let characters = text.chars().map(replace_acute).nfkd();
    characters.filter(move |it| *it != ARABIC_TATWEEL && !is_ignorable(*it)).map(|it| match it {
        '‘' | '’' | '‚' | '‛' | 'ʻ' | 'ʼ' | '′' => '\'',
        '“' | '”' | '„' | '‟' => '"',
        _ if CodePointSetData::new::<Dash>().contains(it) => '-',
        _ => it,
    })
}

/// Returns whether the word stays the same without `mark`, which follows the folded character `base`.
/// The vowels and tones of Indic scripts and Thai, the voicing of kana and the breve of й change it.
fn is_accent(base: char, mark: char) -> bool {
    const GRAVE: char = '\u{300}';
    const ACUTE: char = '\u{301}';
    const DIAERESIS: char = '\u{308}';
    match CodePointMapData::<Script>::new().get(base) {
        Script::Latin | Script::Greek | Script::Arabic | Script::Hebrew | Script::Syriac => true,
        Script::Cyrillic => match mark {
            GRAVE | ACUTE => !matches!(base, 'г' | 'к'),
            DIAERESIS => base == 'е',
            _ => false,
        },
        _ => base.is_whitespace(),
    }
}

/// Covers the lower-case letters that Unicode does not decompose.
fn get_unaccented_letters(letter: char) -> Option<&'static str> {
    Some(match letter {
        'æ' => "ae",
        'ƀ' | 'ɓ' => "b",
        'đ' | 'ð' | 'ɖ' | 'ɗ' => "d",
        'ǥ' => "g",
        'ħ' => "h",
        'ɨ' => "i",
        'ƙ' => "k",
        'ł' => "l",
        'ø' => "o",
        'œ' => "oe",
        'ŧ' => "t",
        'þ' => "th",
        'ʉ' => "u",
        'ƴ' => "y",
        'ƶ' => "z",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_found(search_text: &str, note: &str) -> bool {
        let note = FoldedText::new(note);
        parse_words(search_text).is_some_and(|words| words.iter().all(|it| note.contains_word(it)))
    }

    #[test]
    fn case_accents_and_typography_are_ignored_in_both_directions() {
        for (first, second) in [
            ("ΥΠΟΥΡΓΟΣ", "υπουργός"),
            ("ΦΟΡΟΥΣ", "φόρους"),
            ("STRASSE", "Straße"),
            ("STRAẞE", "strasse"),
            ("lodz", "Łódź"),
            ("kobenhavn", "København"),
            ("KIRMIZI", "kırmızı"),
            ("İSTANBUL", "istanbul"),
            ("mayor's", "mayor’s"),
            ("mayor's", "mayor´s"),
            ("COVID-19", "covid‑19"),
            ("oeuvre", "Œuvre"),
            ("Ştefan", "Ștefan"),
            ("Nguyen", "Nguyễn"),
            ("ĐẢNG", "đảng"),
            ("ЕЛКА", "ёлка"),
            ("замок", "за\u{301}мок"),
            ("שלום", "שָׁלוֹם"),
            ("احمد", "أَحْمـد"),
            ("میخواهم", "می\u{200c}خواهم"),
            ("ｶﾞｽ", "ガス"),
            ("bribe", "bri\u{ad}be"),
        ] {
            assert!(is_found(first, second) && is_found(second, first), "{first} {second}");
        }
    }

    #[test]
    fn spellings_that_keyboards_of_one_script_produce_match() {
        for (first, second) in [
            ("\u{6a9}\u{631}\u{6cc}\u{645}", "\u{643}\u{631}\u{64a}\u{645}"),
            ("مصطفى", "مصطفي"),
            ("وزارة", "وزاره"),
            ("شاہد", "شاهد"),
            ("نامۀ", "نامه"),
            ("مؤسسه", "موسسه"),
            ("ٱلله", "الله"),
            ("چرا؟", "چرا?"),
            ("צה\u{5f4}ל", "צה\"ל"),
            ("ג\u{5f3}ון", "ג'ון"),
            ("۱۴۰۳", "١٤٠٣"),
            ("۱۴۰۳", "1403"),
            ("२०२४", "2024"),
            ("১৯৭১", "1971"),
            ("๒๕๖๗", "2567"),
            ("\u{95b}मीन", "जमीन"),
            ("गाँव", "गांव"),
            ("हिन्दी", "हिंदी"),
            ("सम्पर्क", "संपर्क"),
            ("\u{905}\u{93e}म", "आम"),
            ("\u{905}\u{93e}\u{948}र", "और"),
            ("ल\u{93e}\u{947}ग", "लोग"),
            ("दुस\u{931}्या", "दुसर्\u{200d}या"),
            ("\u{985}\u{9be}মি", "আমি"),
            ("হঠাৎ", "হঠাত্\u{200d}"),
            ("\u{a73}\u{a41}ਹ", "ਉਹ"),
            ("ਪੰਜਾਬ", "ਪ\u{a02}ਜਾਬ"),
            ("അവൻ", "അവന്\u{200d}"),
            ("സർക്കാർ", "സര്\u{200d}ക്കാര്\u{200d}"),
            ("എൻ്റെ", "എന്റെ"),
            ("പൗരൻ", "പൌരൻ"),
            ("ஸ்ரீ", "ஶ்ரீ"),
            ("แดง", "เเดง"),
            ("น้ำ", "น\u{e4d}\u{e49}า"),
            ("گئے", "گۓ"),
            ("مسئول", "مسؤول"),
            ("दुःख", "दु:ख"),
            ("ស\u{17d2}ត\u{17d2}រី", "ស\u{17d2}រ\u{17d2}តី"),
            ("កណ\u{17d2}ដាល", "កណ\u{17d2}តាល"),
        ] {
            assert!(is_found(first, second) && is_found(second, first), "{first} {second}");
        }
        assert!(is_found("می\u{200c}خواهم", "من می خواهم"));
        for (word, note) in [
            ("۱۴۰۳", "1404"),
            ("پدر", "بدر"),
            ("گل", "کل"),
            ("می\u{200c}خواهم", "خواهم می"),
            ("अन्य", "अंय"),
            ("आम", "अमर"),
            ("য়", "যে"),
            ("ด", "ค"),
        ] {
            assert!(!is_found(word, note), "{word}");
        }
    }

    #[test]
    fn vietnamese_letter_does_not_make_the_accents_of_other_words_count() {
        for (word, note) in [
            ("García", "Jose Garcia paid Mr Nguyễn"),
            ("Hòa", "Khánh Hoà có hối lộ"),
            ("thuỷ", "thủy điện"),
            ("ọmọ", "ọmọ́ gómìnà"),
        ] {
            assert!(is_found(word, note), "{word}");
        }
    }

    #[test]
    fn mark_that_changes_a_word_counts() {
        for (word, note) in [
            ("लोन", "आंदोलन"),
            ("कल", "कला"),
            ("ข้าว", "ข่าว"),
            ("கல்", "கால்"),
            ("かき", "かぎ"),
            ("하", "한국"),
            ("мои", "мой"),
            ("ніс", "нїс"),
            ("bán", "họ bắn"),
            ("bán", "ủy ban"),
            ("bắn", "bán nhà"),
            ("=", "≠"),
        ] {
            assert!(!is_found(word, note) && is_found(word, &format!("{note} {word}")), "{word}");
        }
    }

    #[test]
    fn text_without_a_word_selects_nothing() {
        for text in ["\u{93e}", "´", "¨", "\u{301}", "\u{3164}", "\u{200b}", " ", "mayor \u{200b}"]
        {
            assert!(!is_found(text, "mayor’s कला ´ ¨ é"), "{text:?}");
        }
    }
}
