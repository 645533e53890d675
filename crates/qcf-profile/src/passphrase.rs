//! The rule for the characters of a new passphrase.

/// A passphrase has a character that the prompt of the command line drops.
#[derive(Debug, thiserror::Error)]
#[error("it has {0}, which cannot be typed at the prompt")]
pub struct PassphraseCharacterError(&'static str);

/// Refuses control characters and a byte order mark. Call it only for a passphrase that is being set:
/// earlier releases accepted these characters.
pub fn check_new_passphrase(passphrase: &str) -> Result<(), PassphraseCharacterError> {
    let name = match passphrase.chars().find(|it| it.is_control() || *it == '\u{feff}') {
        None => return Ok(()),
        Some('\t') => "a tab",
        Some('\r' | '\n') => "a line break",
        Some('\u{feff}') => "a byte order mark",
        Some(_) => "a control character",
    };
    Err(PassphraseCharacterError(name))
}
