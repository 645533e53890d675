//! The configuration of `rustyline` for each [`PromptKind`].

use std::{
    borrow::Cow,
    cell::RefCell,
    fs::File,
    io::{self, IsTerminal},
};

use rustyline::{
    Behavior, Cmd, ColorMode, ConditionalEventHandler, Config, Context, Editor, Event,
    EventContext, EventHandler, Helper, KeyCode, KeyEvent, Modifiers, Movement, RepeatCount,
    completion::Completer,
    config::Configurer,
    error::ReadlineError,
    highlight::{CmdKind, Highlighter},
    hint::Hinter,
    history::MemHistory,
    validate::Validator,
};
use unicode_width::UnicodeWidthStr;
use zeroize::Zeroizing;

use super::{
    PromptKind,
    device::{Device, ENCODING_ERROR_TEXT, PASTE_TIMEOUT_DS},
};
use crate::{outcome::print_warning, terminal::TERMINAL_PATH};

pub struct LineEditor {
    editor: Editor<Renderer, MemHistory>,
    device: Device,
}

/// Masks a secret, and copies the text after each edit, since `rustyline` drops it with an error.
struct Renderer {
    is_secret: bool,
    latest_text: RefCell<Zeroizing<String>>,
}

struct KeyBindings {
    kind: PromptKind,
    device: Device,
}

impl LineEditor {
    /// Returns `None` if `rustyline` would not edit: it would then read standard input with echo, and
    /// write to standard output.
    pub fn open(device: &Device) -> io::Result<Option<Self>> {
        let behavior = match io::stdin().is_terminal() && io::stdout().is_terminal() {
            true => Behavior::Stdio,
            false if File::open(TERMINAL_PATH).is_ok() => Behavior::PreferTerm,
            false => return Ok(None),
        };
        // Without colors, `rustyline` would not call the highlighter that masks a secret.
        let config = Config::builder().behavior(behavior).color_mode(ColorMode::Forced).build();
        let mut editor = Editor::with_history(config, MemHistory::new()).map_err(convert_error)?;
        // No other call tells whether `rustyline` supports the terminal.
        let is_supported = editor.create_external_printer().is_ok();
        Ok(is_supported.then(|| Self { editor, device: device.clone() }))
    }

    pub fn read_answer(
        &mut self,
        prompt: &str,
        kind: PromptKind,
        initial_text: &str,
    ) -> io::Result<Zeroizing<String>> {
        let bindings = Box::new(KeyBindings { kind, device: self.device.clone() });
        self.editor.bind_sequence(Event::Any, EventHandler::Conditional(bindings));
        // Elsewhere, a pasted line break ends the answer.
        self.editor.enable_bracketed_paste(kind == PromptKind::Text);
        // The cursor would show the length of a secret.
        let _cursor_guard = kind.is_secret().then(|| self.editor.set_cursor_visibility(false));
        let mut text = Zeroizing::new(initial_text.to_owned());
        loop {
            let latest_text = RefCell::default();
            self.editor.set_helper(Some(Renderer { is_secret: kind.is_secret(), latest_text }));
            let result = self.editor.readline_with_initial(prompt, (&text, ""));
            text = self.editor.helper().map(|it| it.latest_text.take()).unwrap_or_default();
            match result {
                Ok(answer) => return Ok(Zeroizing::new(answer)),
                // A paste ends with a read timeout.
                Err(ReadlineError::Eof) if kind == PromptKind::SecretPaste => return Ok(text),
                Err(ReadlineError::Eof) => return Ok(Zeroizing::default()),
                Err(ReadlineError::Io(error)) if error.kind() == io::ErrorKind::InvalidData => {
                    if kind != PromptKind::Text {
                        return Err(io::Error::other(ENCODING_ERROR_TEXT));
                    }
                    print_warning(format!(
                        "{ENCODING_ERROR_TEXT}. What arrived with that byte was dropped, so the note is only the text below"
                    ));
                }
                Err(error) => return Err(convert_error(error)),
            }
        }
    }
}

impl ConditionalEventHandler for KeyBindings {
    fn handle(
        &self,
        event: &Event,
        _: RepeatCount,
        _: bool,
        context: &EventContext,
    ) -> Option<Cmd> {
        let key = *event.get(0)?;
        let is_enter = key.0 == KeyCode::Enter || key == KeyEvent::ctrl('J');
        let is_at_end = context.pos() == context.line().len();
        if self.kind == PromptKind::SecretPaste {
            let _ = self.device.set_read_timeout(is_enter.then_some(PASTE_TIMEOUT_DS));
        }
        match (self.kind, key) {
            // A yank could paste an erased secret into a later prompt. Ctrl-V and Ctrl-Q would insert
            // the bytes of the next key.
            (_, KeyEvent(KeyCode::Char('Y' | 'V' | 'Q'), Modifiers::CTRL)) => Some(Cmd::Noop),
            (PromptKind::Text, _) if is_enter => Some(Cmd::Newline),
            (PromptKind::Text, KeyEvent(KeyCode::Tab, _)) => Some(Cmd::Insert(1, "\t".to_owned())),
            (PromptKind::Text, KeyEvent(KeyCode::Char('D'), Modifiers::CTRL)) => {
                Some(match context.line().chars().next_back() {
                    _ if !is_at_end => Cmd::Move(Movement::EndOfBuffer),
                    None | Some('\n') => Cmd::AcceptLine,
                    Some(_) => Cmd::Newline,
                })
            }
            (PromptKind::SecretPaste, _) if is_at_end && (is_enter || key.0 == KeyCode::Tab) => {
                Some(Cmd::Insert(1, " ".to_owned()))
            }
            _ => None,
        }
    }
}

impl Highlighter for Renderer {
    /// `rustyline` positions the cursor by the width of `line`, so the mask has the same.
    fn highlight<'a>(&self, line: &'a str, _: usize) -> Cow<'a, str> {
        if self.is_secret { " ".repeat(line.width()).into() } else { line.into() }
    }

    fn highlight_char(&self, _: &str, _: usize, _: CmdKind) -> bool {
        self.is_secret
    }
}

impl Hinter for Renderer {
    type Hint = String;

    fn hint(&self, line: &str, _: usize, _: &Context) -> Option<String> {
        self.latest_text.replace(Zeroizing::new(line.to_owned()));
        None
    }
}

impl Completer for Renderer {
    type Candidate = String;
}

impl Validator for Renderer {}

impl Helper for Renderer {}

fn convert_error(error: ReadlineError) -> io::Error {
    match error {
        ReadlineError::Interrupted => io::ErrorKind::Interrupted.into(),
        ReadlineError::Io(error) => error,
        error => io::Error::other(error),
    }
}
