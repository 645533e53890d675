//! Every prompt on a terminal. It edits by character, and keeps no history.
//!
//! It also keeps a secret that is pasted on several lines from the shell, which would run each line
//! that a command leaves unread, and write it to its history.

mod device;
mod editor;

use std::{cell::RefCell, io};

use zeroize::Zeroizing;

pub use self::device::SettingsGuard;
use self::{device::Device, editor::LineEditor};
use crate::outcome::print_diagnostic;

/// Before a failure, a paste has ended after this long without input, in tenths of a second. More of it
/// is then likely to be on a slow link.
const FAILED_PASTE_TIMEOUT_DS: u8 = 10;

thread_local! {
    /// Created by the first prompt. It holds the input that one prompt has read beyond its own.
    static SESSION: RefCell<Option<Session>> = const { RefCell::new(None) };
}

/// What a prompt reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PromptKind {
    Line,
    /// Any number of lines, until Ctrl-D on an empty one.
    Text,
    /// One line without echo.
    SecretLine,
    /// One line without echo, and all lines that were pasted with it.
    SecretPaste,
}

struct Session {
    device: Device,
    /// `None` on a terminal that cannot move its cursor, where the kernel edits each line.
    editor: Option<LineEditor>,
}

impl PromptKind {
    fn is_secret(self) -> bool {
        matches!(self, Self::SecretLine | Self::SecretPaste)
    }
}

/// Shows `prompt` and returns the answer without its last line break, which is empty after Ctrl-D.
/// Ctrl-C raises SIGINT.
pub fn read_answer(prompt: &str, kind: PromptKind) -> io::Result<Zeroizing<String>> {
    edit_answer(prompt, kind, "")
}

/// Like [`read_answer`], starting from `initial_text`. Where that cannot be edited, it is only shown.
pub fn edit_answer(
    prompt: &str,
    kind: PromptKind,
    initial_text: &str,
) -> io::Result<Zeroizing<String>> {
    read_or_interrupt(prompt, kind, initial_text).inspect_err(|error| {
        if error.kind() == io::ErrorKind::Interrupted {
            discard_unread_input();
            let _ = signal_hook::low_level::raise(signal_hook::consts::SIGINT);
        }
    })
}

/// Reads lines without echo, until they satisfy `is_complete` or one is empty, and no more follow.
/// Ctrl-C is an error.
pub fn read_secret_lines(
    mut prompt: &'static str,
    continuation_prompt: &'static str,
    is_complete: impl Fn(&str) -> bool,
) -> io::Result<Zeroizing<String>> {
    let mut text = Zeroizing::new(String::new());
    loop {
        let lines = read_or_interrupt(prompt, PromptKind::SecretPaste, "")?;
        text = Zeroizing::new([text.as_str(), &lines].join("\n"));
        if lines.trim().is_empty() || is_complete(&text) {
            return Ok(text);
        }
        prompt = continuation_prompt;
    }
}

/// Makes the kernel erase whole characters until the result is dropped, for input that a command
/// reads from the terminal as a stream.
pub fn enable_character_erase() -> io::Result<SettingsGuard> {
    Device::open()?.enable_character_erase()
}

/// Discards what the user has pasted beyond what a prompt has read. Call it when a command fails.
pub fn discard_unread_input() {
    SESSION.with_borrow(|session| {
        // In the background, the input is the shell's, and reading it would stop the process.
        if let Some(session) = session.as_ref().filter(|session| session.device.is_foreground()) {
            let _ = session.device.read_pending_input(FAILED_PASTE_TIMEOUT_DS);
        }
    });
}

/// Fails with [`io::ErrorKind::Interrupted`] after Ctrl-C.
fn read_or_interrupt(
    prompt: &str,
    kind: PromptKind,
    mut initial_text: &str,
) -> io::Result<Zeroizing<String>> {
    SESSION.with_borrow_mut(|session| {
        let session = match session {
            Some(session) => session,
            None => {
                let device = Device::open()?;
                session.insert(Session { editor: LineEditor::open(&device)?, device })
            }
        };
        // The editor would pass a control character to the terminal.
        let is_plain = initial_text.chars().all(|it| !it.is_control() || matches!(it, '\n' | '\t'));
        let is_editable = is_plain && session.editor.is_some();
        if !is_editable && !initial_text.is_empty() {
            let text = Zeroizing::new(format!("It was:\n{}", std::mem::take(&mut initial_text)));
            print_diagnostic(&text);
        }
        let mut text = match &mut session.editor {
            Some(editor) => editor.read_answer(prompt, kind, initial_text)?,
            None => session.device.read_answer(prompt, kind)?,
        };
        if text.ends_with('\n') {
            text.pop();
        }
        Ok(text)
    })
}
