//! The terminal device of the prompts, and its settings.

use std::{
    fs::File,
    io::{self, IsTerminal, Read, Write},
    os::fd::AsFd,
    sync::Arc,
};

use rustix::{
    process::getpgrp,
    termios::{
        InputModes, LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcgetpgrp,
        tcsetattr,
    },
};
use zeroize::Zeroizing;

use super::PromptKind;
use crate::terminal::TERMINAL_PATH;

/// A paste has ended after this long without input, in tenths of a second.
pub const PASTE_TIMEOUT_DS: u8 = 3;
pub const ENCODING_ERROR_TEXT: &str =
    "the terminal sent a character that is not UTF-8; set its encoding to UTF-8";
/// Linux limits a line in canonical mode to this size.
const MAX_LINE_SIZE: usize = 4096;
const CTRL_C: u8 = 0x03;

#[derive(Clone)]
pub struct Device(Arc<File>);

/// Restores the terminal's settings when it is dropped.
pub struct SettingsGuard {
    device: Device,
    original_settings: Termios,
}

impl Device {
    /// Opens standard input if it is a terminal, and otherwise the controlling terminal.
    pub fn open() -> io::Result<Self> {
        Ok(Self(Arc::new(match io::stdin().is_terminal() {
            true => io::stdin().as_fd().try_clone_to_owned()?.into(),
            false => File::open(TERMINAL_PATH)?,
        })))
    }

    pub fn is_foreground(&self) -> bool {
        tcgetpgrp(&self.0) == Ok(getpgrp())
    }

    pub fn enable_character_erase(&self) -> io::Result<SettingsGuard> {
        self.change_settings(|settings| settings.input_modes |= InputModes::IUTF8)
    }

    /// In raw mode, makes a read return 0 bytes after `timeout_ds` tenths of a second without input.
    pub fn set_read_timeout(&self, timeout_ds: Option<u8>) -> io::Result<()> {
        let mut settings = tcgetattr(&self.0)?;
        set_timeout(&mut settings, timeout_ds);
        Ok(tcsetattr(&self.0, OptionalActions::Now, &settings)?)
    }

    /// Reads without echo until no input has arrived for `timeout_ds` tenths of a second.
    pub fn read_pending_input(&self, timeout_ds: u8) -> io::Result<Zeroizing<Vec<u8>>> {
        let _guard = self.change_settings(|settings| {
            settings.local_modes -=
                LocalModes::ECHO | LocalModes::ECHONL | LocalModes::ICANON | LocalModes::ISIG;
            set_timeout(settings, Some(timeout_ds));
        })?;
        let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_LINE_SIZE));
        self.0.as_ref().read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Reads an answer that the kernel edits, by character.
    pub fn read_answer(&self, prompt: &str, kind: PromptKind) -> io::Result<Zeroizing<String>> {
        let _guard = self.change_settings(|settings| {
            settings.input_modes |= InputModes::IUTF8;
            // Ctrl-C ends the line, because a signal would leave these settings in place.
            settings.local_modes -= LocalModes::ISIG;
            settings.special_codes[SpecialCodeIndex::VEOL] = CTRL_C;
            if kind.is_secret() {
                settings.local_modes -= LocalModes::ECHO;
                settings.local_modes |= LocalModes::ECHONL;
            }
        })?;
        let _ = io::stderr().write_all(prompt.as_bytes());
        let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_LINE_SIZE));
        let mut line = Zeroizing::new([0; MAX_LINE_SIZE]);
        while let size @ 1.. = self.0.as_ref().read(&mut *line)? {
            bytes.extend(&line[..size]);
            match line[size - 1] {
                CTRL_C => return Err(io::ErrorKind::Interrupted.into()),
                b'\n' if kind != PromptKind::Text => break,
                _ => {}
            }
        }
        if kind == PromptKind::SecretPaste {
            bytes.extend(self.read_pending_input(PASTE_TIMEOUT_DS)?.iter());
        }
        let text = str::from_utf8(&bytes).map_err(|_| io::Error::other(ENCODING_ERROR_TEXT))?;
        Ok(Zeroizing::new(text.to_owned()))
    }

    fn change_settings(&self, change: impl FnOnce(&mut Termios)) -> io::Result<SettingsGuard> {
        let original_settings = tcgetattr(&self.0)?;
        let mut settings = original_settings.clone();
        change(&mut settings);
        tcsetattr(&self.0, OptionalActions::Now, &settings)?;
        Ok(SettingsGuard { device: self.clone(), original_settings })
    }
}

impl Drop for SettingsGuard {
    fn drop(&mut self) {
        let _ = tcsetattr(&self.device.0, OptionalActions::Now, &self.original_settings);
    }
}

fn set_timeout(settings: &mut Termios, timeout_ds: Option<u8>) {
    settings.special_codes[SpecialCodeIndex::VMIN] = timeout_ds.is_none().into();
    settings.special_codes[SpecialCodeIndex::VTIME] = timeout_ds.unwrap_or_default();
}
