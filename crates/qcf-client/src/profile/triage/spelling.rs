//! Unifies the character sequences that different keyboards of one script produce for the same word,
//! and that no Unicode normalization form unifies.

use icu_properties::{CodePointMapData, props::GeneralCategory};

const ARABIC_HAMZA_ABOVE: char = '\u{654}';
const ARABIC_WAW: char = '\u{648}';
const ARABIC_YEH: char = '\u{64a}';
const ARABIC_YEH_BARREE: char = '\u{6d2}';
const DEVANAGARI_ANUSVARA: char = '\u{902}';
const DEVANAGARI_VIRAMA: char = '\u{94d}';
const KHMER_COENG: char = '\u{17d2}';
const MALAYALAM_VIRAMA: char = '\u{d4d}';

/// Returns `characters`, which are in NFKD and have no joiners, with one spelling for each variant.
pub(super) fn unify_spellings(characters: impl Iterator<Item = char>) -> Vec<char> {
    let mut unified = Vec::new();
    for character in characters {
        match get_replacement(character) {
            Some(text) => text.chars().for_each(|it| push_combining(&mut unified, it)),
            None => push_combining(&mut unified, convert_digit(character).unwrap_or(character)),
        }
    }
    unified
}

fn get_replacement(character: char) -> Option<&'static str> {
    Some(match character {
        // The yeh, kaf, heh and alef of the Arabic, Persian, Urdu, Kurdish and Sindhi layouts.
        '\u{649}' | '\u{6cc}' => "\u{64a}",
        '\u{6a9}' | '\u{6aa}' => "\u{643}",
        '\u{629}' | '\u{6be}' | '\u{6c1}' | '\u{6c3}' | '\u{6d5}' => "\u{647}",
        '\u{671}' => "\u{627}",
        // Arabic punctuation and number separators.
        '\u{60c}' | '\u{66c}' => ",",
        '\u{66b}' | '\u{6d4}' => ".",
        '\u{61b}' => ";",
        '\u{61f}' => "?",
        '\u{66a}' => "%",
        // The Hebrew geresh and gershayim.
        '\u{5f3}' => "'",
        '\u{5f4}' => "\"",
        // Hindi and Punjabi writers omit the nukta, and type one nasal sign for the other. In Bengali
        // and Odia, both change the word.
        '\u{93c}' | '\u{a3c}' => "",
        '\u{901}' => "\u{902}",
        '\u{a70}' => "\u{a02}",
        // The Devanagari visarga is often typed as the colon that it resembles.
        '\u{903}' => ":",
        // The Marathi candra a, the Gurmukhi vowel bearers, the Assamese ra, and the Tamil sha of śrī.
        '\u{972}' => "\u{90d}",
        '\u{a72}' | '\u{a73}' => "\u{a05}",
        '\u{9f0}' => "\u{9b0}",
        '\u{bb6}' => "\u{bb8}",
        // The Bengali khanda ta and the Malayalam chillus, which older layouts type as a consonant, a
        // virama and a joiner.
        '\u{9ce}' => "\u{9a4}\u{9cd}",
        '\u{d7a}' => "\u{d23}\u{d4d}",
        '\u{d7b}' => "\u{d28}\u{d4d}",
        '\u{d7c}' => "\u{d30}\u{d4d}",
        '\u{d7d}' => "\u{d32}\u{d4d}",
        '\u{d7e}' => "\u{d33}\u{d4d}",
        '\u{d7f}' => "\u{d15}\u{d4d}",
        _ => return None,
    })
}

/// Unicode encodes the decimal digits of each script in a run from 0 to 9, and runs may adjoin.
fn convert_digit(character: char) -> Option<char> {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let is_digit = |it: &u32| categories.get32(*it) == GeneralCategory::DecimalNumber;
    let run_length = (0..=u32::from(character)).rev().take_while(is_digit).count() as u32;
    char::from_digit(run_length.checked_sub(1)? % 10, 10)
}

fn push_combining(text: &mut Vec<char>, character: char) {
    match (text.as_mut_slice(), character) {
        // A nasal before a stop of its own class is also written as an anusvara. Each class has five
        // letters, and ends with its nasal.
        ([.., nasal @ ('ङ' | 'ञ' | 'ण' | 'न' | 'म'), DEVANAGARI_VIRAMA], _)
            if matches!(u32::from(*nasal).checked_sub(character.into()), Some(1..=4)) =>
        {
            text.truncate(text.len() - 2);
            text.extend([DEVANAGARI_ANUSVARA, character]);
        }
        // A hamza before a waw sits on a yeh or on another waw. Before a yeh barree, it sits on a yeh or
        // on that letter.
        ([.., seat @ ARABIC_YEH, ARABIC_HAMZA_ABOVE], ARABIC_WAW | ARABIC_YEH_BARREE) => {
            *seat = character;
            text.extend((character == ARABIC_WAW).then_some(character));
        }
        // The Khmer subscripts da and ta look the same.
        ([.., KHMER_COENG], 'ដ') => push_combining(text, 'ត'),
        // The Khmer subscript ro is typed before or after another subscript.
        ([.., KHMER_COENG, ro @ 'រ', KHMER_COENG], _) => {
            let ro = std::mem::replace(ro, character);
            text.push(ro);
        }
        // A Thai tone mark is typed before or after the vowel that it stands above.
        ([.., tone @ '\u{e48}'..='\u{e4b}'], '\u{e31}' | '\u{e34}'..='\u{e37}' | '\u{e4d}') => {
            let tone = std::mem::replace(tone, character);
            text.push(tone);
        }
        ([.., last], _) if let Some(combined) = combine_pair(*last, character) => *last = combined,
        _ => text.push(character),
    }
}

/// Returns the one character that looks like `first` followed by `second`.
fn combine_pair(first: char, second: char) -> Option<char> {
    /// From a vowel sign to its independent vowel, in each block that has the layout of ISCII.
    const VOWEL_SIGN_OFFSET: u32 = 0x38;
    let shift = |character: char, offset: u32| char::from_u32(u32::from(character) + offset);
    match (first, second) {
        // The letter a of Devanagari, Bengali, Gurmukhi, Gujarati or Odia, with a vowel sign.
        ('\u{905}' | '\u{985}' | '\u{a05}' | '\u{a85}' | '\u{b05}', _) => {
            let is_vowel_sign = (shift(first, 0x39)?..=shift(first, 0x47)?).contains(&second);
            is_vowel_sign.then(|| char::from_u32(u32::from(second) - VOWEL_SIGN_OFFSET))?
        }
        // The letter or the sign aa of Devanagari or Gujarati, with the sign of e or ai, is o or au.
        ('\u{906}', '\u{945}'..='\u{948}') | ('\u{a86}', '\u{ac5}'..='\u{ac8}') => {
            char::from_u32(u32::from(second) + 4 - VOWEL_SIGN_OFFSET)
        }
        ('\u{93e}', '\u{945}'..='\u{948}') | ('\u{abe}', '\u{ac5}'..='\u{ac8}') => shift(second, 4),
        // A short vowel with the sign that the next vowel adds to it: Devanagari, then Malayalam.
        ('\u{90f}', '\u{947}') | ('\u{d07}' | '\u{d09}', '\u{d57}') | ('\u{d12}', '\u{d3e}') => {
            shift(first, 1)
        }
        ('\u{d12}', '\u{d57}') | ('\u{d0e}', '\u{d46}') => shift(first, 2),
        // The old spelling of the Malayalam au, and a chillu with a virama.
        ('\u{d46}', '\u{d57}') | (MALAYALAM_VIRAMA, MALAYALAM_VIRAMA) => Some(second),
        // The Thai and Lao vowel ae, typed as two e.
        ('\u{e40}', '\u{e40}') | ('\u{ec0}', '\u{ec0}') => shift(first, 1),
        _ => None,
    }
}
