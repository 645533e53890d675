//! Reading notes and passphrases from files, standard input and the terminal.

use std::{
    fs::File,
    io::{self, BufRead, IsTerminal, Read},
    path::Path,
};

use anyhow::{Context, anyhow, ensure};
use qcf_client::{Address, Codename, CodenameError, NoteSize};
use zeroize::Zeroizing;

use super::context::parse_address;
use crate::{
    describe::check_passphrase_characters,
    outcome::{CommandError, OrBadInput},
    prompt::{PromptKind, edit_answer, read_answer, read_secret_lines},
    terminal::escape_text,
};

/// An OAuth access token can take several kilobytes.
const MAX_PASSPHRASE_FILE_SIZE: usize = 16_384;
const MAX_ADDRESS_LINE_SIZE: u64 = 1024;

/// Returns the content of `file` without the blank lines at its end, or else the environment
/// `variable`.
pub fn read_passphrase(
    file: Option<&Path>,
    variable: &str,
) -> Result<Option<Zeroizing<String>>, CommandError> {
    let Some(path) = file else {
        return match std::env::var(variable) {
            Err(std::env::VarError::NotUnicode(_)) => {
                Err(CommandError::bad_input(anyhow!("{variable} is not UTF-8")))
            }
            value => Ok(value.ok().map(Zeroizing::new)),
        };
    };
    read_passphrase_file(path)
        .map(Some)
        .with_context(|| format!("cannot read the passphrase file {}", path.display()))
        .or_bad_input()
}

/// Refuses a passphrase that nobody could type again.
pub fn check_new_passphrase(passphrase: &str) -> Result<(), CommandError> {
    check_passphrase_characters(passphrase).context("invalid new passphrase").or_bad_input()
}

/// Asks on the terminal without echo. Fails with `hint` if there is no terminal.
pub fn prompt_passphrase(prompt: &str, hint: &str) -> Result<Zeroizing<String>, CommandError> {
    if !io::stderr().is_terminal() {
        return Err(CommandError::bad_input(anyhow!("{hint}")));
    }
    read_answer(prompt, PromptKind::SecretLine).context(hint.to_owned()).or_bad_input()
}

/// Asks twice. Returns `None` if the first answer is empty.
pub fn prompt_new_passphrase(
    prompt: &str,
    hint: &str,
) -> Result<Option<Zeroizing<String>>, CommandError> {
    let passphrase = prompt_passphrase(prompt, hint)?;
    if !passphrase.is_empty() && prompt_passphrase("Repeat it: ", hint)? != passphrase {
        return Err(CommandError::bad_input(anyhow!("the two passphrases differ")));
    }
    Ok(Some(passphrase).filter(|passphrase| !passphrase.is_empty()))
}

/// Returns whether a person types the input and reads the output.
pub fn is_interactive() -> bool {
    io::stdin().is_terminal() && io::stdout().is_terminal() && io::stderr().is_terminal()
}

/// Returns false unless the command is interactive and the user answers yes.
pub fn ask_confirmation(question: &str) -> io::Result<bool> {
    if !is_interactive() {
        return Ok(false);
    }
    let answer = read_answer(&format!("{} [y/N] ", escape_text(question)), PromptKind::Line)?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

pub fn read_address(argument: Option<&str>) -> Result<Address, CommandError> {
    parse_address(&read_address_text(argument)?)
}

/// Returns `argument`, or else the next line of standard input, which no shell's history keeps.
pub fn read_address_text(argument: Option<&str>) -> Result<String, CommandError> {
    if let Some(argument) = argument {
        return Ok(argument.to_owned());
    }
    let mut line = Zeroizing::new(String::new());
    let result = match io::stdin().is_terminal() {
        true => prompt_address("").map(|answer| line = answer),
        false => io::stdin().lock().take(MAX_ADDRESS_LINE_SIZE).read_line(&mut line).map(drop),
    };
    result.context("cannot read the address").or_bad_input()?;
    if line.is_empty() {
        return Err(CommandError::bad_input(anyhow!(
            "no ADDRESS is given, and standard input is empty"
        )));
    }
    Ok(line.trim().to_owned())
}

pub fn prompt_address(initial_text: &str) -> io::Result<Zeroizing<String>> {
    edit_answer("Type the recipient's email address, then Enter.\n", PromptKind::Line, initial_text)
}

/// Returns the content of `file`, or else asks on the terminal.
pub fn read_codename(file: Option<&Path>) -> Result<Zeroizing<String>, CommandError> {
    let Some(path) = file else {
        return prompt_codename().or_bad_input();
    };
    File::open(path)
        .and_then(|file| qcf_io::files::read_utf8(file, MAX_PASSPHRASE_FILE_SIZE))
        .with_context(|| format!("cannot read the codename file {}", path.display()))
        .or_bad_input()
}

/// The words may be on one line or on several.
fn prompt_codename() -> anyhow::Result<Zeroizing<String>> {
    const HINT: &str = "no codename: pass --codename-file FILE";
    ensure!(io::stderr().is_terminal(), HINT);
    let is_complete =
        |text: &str| !matches!(Codename::parse(text), Err(CodenameError::WordCount(..10)));
    let continuation_prompt = "The rest of the ten words, or Enter to stop: ";
    read_secret_lines("Codename: ", continuation_prompt, is_complete).context(HINT)
}

/// Reads standard input without the final line break that an editor or `echo` adds. A terminal starts
/// with `previous_note`.
pub fn read_note_text(max_size: usize, previous_note: &str) -> io::Result<Zeroizing<String>> {
    if io::stdin().is_terminal() {
        // After a prompt that ends with a line break, the line editor redraws one row too low.
        let prompt =
            format!("{}\nType the note, then Ctrl-D on an empty line.\n> ", NoteSize::LIMIT_TEXT);
        let line_break = if previous_note.is_empty() { "" } else { "\n" };
        let initial_text = Zeroizing::new([previous_note, line_break].concat());
        return edit_answer(&prompt, PromptKind::Text, &initial_text);
    }
    let text = qcf_io::files::read_text(io::stdin().lock(), max_size)?;
    let text = text.strip_suffix("\r\n").or_else(|| text.strip_suffix('\n')).unwrap_or(&text);
    Ok(Zeroizing::new(text.to_owned()))
}

/// Spaces in the last line that is not blank belong to the passphrase. Control characters are
/// refused only in a new passphrase, since a profile of release 0.1 may be locked with some.
fn read_passphrase_file(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    let mut text = qcf_io::files::read_utf8(File::open(path)?, MAX_PASSPHRASE_FILE_SIZE)?;
    let visible_length = text.trim_end().len();
    ensure!(visible_length > 0, "it is empty");
    if let Some(offset) = text[visible_length..].find(['\r', '\n']) {
        text.truncate(visible_length + offset);
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passphrase_file_gives_what_a_prompt_would() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_content = |content: &str| {
            std::fs::write(&file, content).unwrap();
            read_passphrase_file(file.path()).ok().map(|text| text.to_string())
        };
        for content in [" a b ", " a b \n", "\u{feff} a b \r\n\r\n", " a b \n  \n", " a b \r"] {
            assert_eq!(read_content(content).as_deref(), Some(" a b "), "{content:?}");
        }
        assert_eq!(read_content("a\nb\n").as_deref(), Some("a\nb"));
        assert_eq!(read_content(" \n\n"), None);
    }
}
