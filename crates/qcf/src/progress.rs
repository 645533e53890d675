//! A progress line on standard error, drawn only when that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::terminal::escape_line;

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

/// A spinner with a message and the elapsed time. Clones share one line, which is cleared when the
/// last of them is dropped.
#[derive(Clone)]
pub struct Progress(ProgressBar);

impl Progress {
    pub fn start(message: &str) -> Self {
        let style = ProgressStyle::with_template("{spinner} {elapsed:>3} {wide_msg}")
            .expect("the template is valid");
        let bar = ProgressBar::new_spinner()
            .with_style(style)
            .with_message(escape_line(message))
            .with_finish(ProgressFinish::AndClear);
        if !bar.is_hidden() {
            bar.enable_steady_tick(REDRAW_INTERVAL);
        }
        Self(bar)
    }

    pub fn set_message(&self, message: &str) {
        self.0.set_message(escape_line(message));
    }

    /// Hides the line while `action` prints or prompts.
    pub fn suspend<T>(&self, action: impl FnOnce() -> T) -> T {
        self.0.suspend(action)
    }
}
