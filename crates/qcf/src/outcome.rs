//! What a command returns, and the only code that writes it to standard output.

use std::{fmt::Display, io, process::ExitCode};

use serde::Serialize;
use serde_json::json;

use crate::{
    output::{write_stderr, write_stdout},
    prompt::discard_unread_input,
    terminal::{escape_json, escape_text},
};

/// The result of every command.
pub type CommandResult = Result<Report, CommandError>;

/// The process exit codes, which scripts rely on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Done = 0,
    /// Includes a receipt that does not verify.
    Failed = 1,
    /// Bad arguments or input. Nothing was sent.
    BadInput = 2,
    /// The write will never appear.
    Refused = 3,
    /// The write is in the outbox.
    Unknown = 4,
    /// The fetch is valid but stale.
    Stale = 5,
}

/// The format of standard output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Json,
}

impl Format {
    pub fn from_json_flag(json: bool) -> Self {
        if json { Self::Json } else { Self::Text }
    }
}

/// The output of a command in both formats. Control characters other than newline and tab are
/// escaped when it is printed.
pub struct Report {
    /// One object in compact form.
    pub json: String,
    pub text: String,
    pub exit: Exit,
    /// Runs once standard output has taken the whole report.
    pub on_written: Option<Box<dyn FnOnce() + Send>>,
    /// Whether [`Exit::Done`] stands if standard output fails.
    pub is_output_optional: bool,
}

impl Report {
    /// `json` must serialize to an object. An empty `text` prints nothing.
    pub fn new(json: impl Serialize, text: impl Into<String>) -> Self {
        match serde_json::to_string(&json) {
            Ok(json) => Self {
                json,
                text: text.into(),
                exit: Exit::Done,
                on_written: None,
                is_output_optional: false,
            },
            Err(error) => Self {
                json: json!({ "error": format!("cannot encode the result as JSON: {error}") })
                    .to_string(),
                text: text.into(),
                exit: Exit::Failed,
                on_written: None,
                is_output_optional: false,
            },
        }
    }

    pub fn with_exit(self, exit: Exit) -> Self {
        Self { exit, ..self }
    }

    /// For a write that has happened, which a script would repeat after a failure code.
    pub fn with_optional_output(self) -> Self {
        Self { is_output_optional: true, ..self }
    }
}

/// A failure with its exit code. `?` converts any error to [`Exit::Failed`].
#[derive(Debug)]
pub struct CommandError {
    pub exit: Exit,
    pub cause: anyhow::Error,
}

impl CommandError {
    pub fn new(exit: Exit, cause: impl Into<anyhow::Error>) -> Self {
        Self { exit, cause: cause.into() }
    }

    pub fn bad_input(cause: impl Into<anyhow::Error>) -> Self {
        Self::new(Exit::BadInput, cause)
    }
}

impl<E: Into<anyhow::Error>> From<E> for CommandError {
    fn from(cause: E) -> Self {
        Self::new(Exit::Failed, cause)
    }
}

/// Classifies an error as the caller's fault.
pub trait OrBadInput<T> {
    /// Maps the error to [`Exit::BadInput`].
    fn or_bad_input(self) -> Result<T, CommandError>;

    /// The same for a service's files, unless the system failed to read one. A service manager does not
    /// restart a process after [`Exit::BadInput`].
    fn or_bad_file(self) -> Result<T, CommandError>;
}

impl<T, E: Into<anyhow::Error>> OrBadInput<T> for Result<T, E> {
    fn or_bad_input(self) -> Result<T, CommandError> {
        self.map_err(CommandError::bad_input)
    }

    fn or_bad_file(self) -> Result<T, CommandError> {
        use io::ErrorKind::{IsADirectory, NotADirectory, NotFound, PermissionDenied};
        let is_system_failure = |error: &io::Error| {
            error.raw_os_error().is_some()
                && !matches!(
                    error.kind(),
                    NotFound | PermissionDenied | IsADirectory | NotADirectory
                )
        };
        self.map_err(Into::into).map_err(|error: anyhow::Error| {
            let has_failed =
                error.chain().filter_map(|cause| cause.downcast_ref()).any(is_system_failure);
            CommandError::new(if has_failed { Exit::Failed } else { Exit::BadInput }, error)
        })
    }
}

/// Joins the chain of causes, omitting each one that the message already quotes.
pub fn format_error(error: &anyhow::Error) -> String {
    let mut message = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !message.contains(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    message
}

/// Prints a line of a long-running command before its report: to standard output in the text
/// format, and to standard error in the JSON format.
pub fn print_line(format: Format, text: &str) {
    // A closed pipe must not interrupt the command, which may have cleanup left to do.
    drop(write_line(format, text));
}

/// Like [`print_line`], and fails if standard output does not take the line.
pub fn write_line(format: Format, text: &str) -> io::Result<()> {
    match format {
        Format::Text => write_stdout(&escape_text(text))?,
        Format::Json => print_diagnostic(text),
    }
    Ok(())
}

/// Prints a line to standard error.
pub fn print_diagnostic(text: &str) {
    drop(write_stderr(&escape_text(text)));
}

pub fn print_warning(text: impl Display) {
    print_diagnostic(&format!("warning: {text}"));
}

/// Prints `result` and returns its exit code.
pub fn print_result(result: CommandResult, format: Format) -> ExitCode {
    let report = result.unwrap_or_else(|error| {
        discard_unread_input();
        let message = format_error(&error.cause);
        print_diagnostic(&format!("error: {message}"));
        Report::new(json!({ "error": message, "exit_code": error.exit as u8 }), "")
            .with_exit(error.exit)
    });
    let output = match format {
        Format::Json => escape_json(&report.json),
        Format::Text => escape_text(report.text.trim_end_matches('\n')),
    };
    let written = if output.is_empty() { Ok(()) } else { write_stdout(&output) };
    if let (Ok(()), Some(on_written)) = (&written, report.on_written) {
        on_written();
    }
    match written {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            print_diagnostic(&format!("error: cannot write to standard output: {error}"));
            // Any other code describes the outcome of a write, which the caller still needs.
            let has_failed = report.exit == Exit::Done && !report.is_output_optional;
            ExitCode::from(if has_failed { Exit::Failed } else { report.exit } as u8)
        }
        _ => ExitCode::from(report.exit as u8),
    }
}
