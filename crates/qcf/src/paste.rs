//! Keeps a secret that is pasted on several lines from the shell, which would run each line that a
//! command leaves unread, and write it to its history.

use std::{
    fs::File,
    io::{self, Read, Write},
    sync::atomic::{AtomicBool, Ordering},
};

use rustix::{
    process::getpgrp,
    termios::{
        InputModes, LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcgetpgrp,
        tcsetattr,
    },
};
use zeroize::Zeroizing;

use crate::terminal::TERMINAL_PATH;

/// A paste has ended after this long without input, in tenths of a second.
const PASTE_TIMEOUT_DS: u8 = 3;
/// The same before a failure, when more of the paste is likely to be on a slow link.
const FAILED_PASTE_TIMEOUT_DS: u8 = 10;
const MAX_TEXT_SIZE: usize = 16_384;
const CTRL_C: u8 = 0x03;
const CTRL_D: u8 = 0x04;
const BACKSPACE: u8 = 0x08;
const CTRL_U: u8 = 0x15;
const CTRL_W: u8 = 0x17;
const ESCAPE: u8 = 0x1b;
const DELETE: u8 = 0x7f;

static HAS_PROMPTED: AtomicBool = AtomicBool::new(false);

/// The terminal without echo, line editing and signals, until it is dropped.
struct HiddenInput {
    terminal: File,
    original_settings: Termios,
}

/// Records that the user may be typing or pasting for this command.
pub fn record_prompt() {
    HAS_PROMPTED.store(true, Ordering::Relaxed);
}

/// Discards what the user has pasted beyond what a prompt has read. Call it when a command fails.
pub fn discard_unread_input() {
    // In the background, the input is the shell's, and reading it would stop the process.
    let is_foreground =
        || File::open(TERMINAL_PATH).is_ok_and(|file| tcgetpgrp(file) == Ok(getpgrp()));
    if HAS_PROMPTED.load(Ordering::Relaxed) && is_foreground() {
        let _ = HiddenInput::open().and_then(|mut input| {
            while input.read_byte(Some(FAILED_PASTE_TIMEOUT_DS))?.is_some() {}
            Ok(())
        });
    }
}

/// Reads lines without echo, until they satisfy `is_complete` or one is empty, and no more follow.
/// Shows `continuation_prompt` once, when a line leaves the text incomplete.
pub fn prompt_hidden_lines(
    prompt: &str,
    mut continuation_prompt: &str,
    is_complete: impl Fn(&str) -> bool,
) -> io::Result<Zeroizing<String>> {
    let mut input = HiddenInput::open()?;
    record_prompt();
    input.terminal.write_all(prompt.as_bytes())?;
    let (mut bytes, mut next_byte) = (Zeroizing::new(Vec::with_capacity(MAX_TEXT_SIZE)), None);
    loop {
        let is_empty_line = input.read_line(&mut bytes, next_byte);
        let text = Zeroizing::new(String::from_utf8_lossy(&bytes).into_owned());
        let has_ended = match is_empty_line {
            Ok(is_empty_line) => is_empty_line || is_complete(&text),
            Err(error) => return writeln!(input.terminal).and(Err(error)),
        };
        next_byte = input.read_byte(Some(PASTE_TIMEOUT_DS))?;
        match next_byte {
            Some(_) => {}
            None if has_ended => return writeln!(input.terminal).map(|()| text),
            None => {
                input.terminal.write_all(std::mem::take(&mut continuation_prompt).as_bytes())?
            }
        }
    }
}

impl HiddenInput {
    fn open() -> io::Result<Self> {
        let terminal = File::options().read(true).write(true).open(TERMINAL_PATH)?;
        let mut input = Self { original_settings: tcgetattr(&terminal)?, terminal };
        input.set_timeout(None)?;
        Ok(input)
    }

    fn set_timeout(&mut self, timeout_ds: Option<u8>) -> io::Result<()> {
        let mut settings = self.original_settings.clone();
        settings.local_modes -=
            LocalModes::ECHO | LocalModes::ECHONL | LocalModes::ICANON | LocalModes::ISIG;
        settings.input_modes -= InputModes::ICRNL;
        settings.special_codes[SpecialCodeIndex::VMIN] = timeout_ds.is_none().into();
        settings.special_codes[SpecialCodeIndex::VTIME] = timeout_ds.unwrap_or_default();
        Ok(tcsetattr(&self.terminal, OptionalActions::Now, &settings)?)
    }

    /// Returns `None` after the timeout, or once the terminal is closed.
    fn read_byte(&mut self, timeout_ds: Option<u8>) -> io::Result<Option<u8>> {
        self.set_timeout(timeout_ds)?;
        let mut byte = [0];
        Ok((self.terminal.read(&mut byte)? == 1).then_some(byte[0]))
    }

    /// Appends one line to `bytes`, and returns whether the user has ended the input with it.
    /// `first_byte` has been read already.
    fn read_line(&mut self, bytes: &mut Vec<u8>, mut first_byte: Option<u8>) -> io::Result<bool> {
        let start = bytes.len();
        loop {
            let byte = first_byte.take().map_or_else(|| self.read_byte(None), |it| Ok(Some(it)))?;
            let find_last = |is_match: fn(&u8) -> bool| bytes[start..].iter().rposition(is_match);
            match byte {
                _ if bytes.len() == MAX_TEXT_SIZE => {
                    return Err(io::Error::other(format!("it is over {MAX_TEXT_SIZE} bytes")));
                }
                None | Some(CTRL_D) => return Ok(true),
                Some(CTRL_C) => return Err(io::ErrorKind::Interrupted.into()),
                Some(byte @ (b'\r' | b'\n')) => {
                    let is_crlf = byte == b'\n' && bytes.ends_with(b"\r");
                    let is_empty = bytes.len() == start && !is_crlf;
                    bytes.push(byte);
                    return Ok(is_empty);
                }
                Some(BACKSPACE | DELETE) => {
                    let offset = find_last(|byte| !matches!(byte, 0x80..0xc0));
                    bytes.truncate(start + offset.unwrap_or_default());
                }
                Some(CTRL_W) => {
                    let line = bytes[start..].trim_ascii_end();
                    let offset = line.iter().rposition(u8::is_ascii_whitespace);
                    bytes.truncate(start + offset.map_or(0, |offset| offset + 1));
                }
                Some(CTRL_U) => bytes.truncate(start),
                Some(ESCAPE) => self.skip_escape_sequence()?,
                Some(byte) => bytes.push(byte),
            }
        }
    }

    /// Skips the code of an arrow key, or the bracket of a paste.
    fn skip_escape_sequence(&mut self) -> io::Result<()> {
        if matches!(self.read_byte(Some(1))?, Some(b'[' | b'O')) {
            while self.read_byte(Some(1))?.is_some_and(|byte| byte < b'@') {}
        }
        Ok(())
    }
}

impl Drop for HiddenInput {
    fn drop(&mut self) {
        let _ = tcsetattr(&self.terminal, OptionalActions::Now, &self.original_settings);
    }
}
