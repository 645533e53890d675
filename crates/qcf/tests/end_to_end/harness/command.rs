//! One invocation of the `qcf` binary.

use std::{
    ffi::OsStr,
    io::{Seek, Write},
    process::{Command, Stdio},
};

use serde_json::Value;

pub const QCF_PATH: &str = env!("CARGO_BIN_EXE_qcf");

/// A `qcf` command with empty standard input and no `QCF_*` variable from the environment.
pub struct QcfCommand(pub Command);

#[derive(Debug)]
pub struct Output {
    /// `None` if a signal ended the process.
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// Runs `qcf --json ARGUMENTS`.
pub fn run_qcf(arguments: &[&str]) -> Output {
    QcfCommand::new(arguments).run_json()
}

impl QcfCommand {
    pub fn new(arguments: &[&str]) -> Self {
        let mut command = Command::new(QCF_PATH);
        command.args(arguments).stdin(Stdio::null());
        let names = std::env::vars_os().map(|(name, _)| name);
        for name in names.filter(|name| name.as_encoded_bytes().starts_with(b"QCF_")) {
            command.env_remove(name);
        }
        Self(command)
    }

    pub fn with_option(mut self, option: &str, value: impl AsRef<OsStr>) -> Self {
        self.0.arg(option).arg(value);
        self
    }

    pub fn with_variable(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.0.env(name, value);
        self
    }

    pub fn with_stdin(mut self, input: &[u8]) -> Self {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(input).unwrap();
        file.rewind().unwrap();
        self.0.stdin(file);
        self
    }

    pub fn run_json(mut self) -> Output {
        self.0.arg("--json");
        self.run_text()
    }

    pub fn run_text(mut self) -> Output {
        let output = self.0.output().unwrap();
        Output {
            exit_code: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
        }
    }
}

impl Output {
    /// Asserts the exit code and that standard output is one JSON object, and returns the object.
    #[track_caller]
    pub fn expect_json(&self, exit_code: i32) -> Value {
        assert_eq!(self.exit_code, Some(exit_code), "{self:#?}");
        let json = serde_json::from_str(&self.stdout).ok().filter(Value::is_object);
        json.unwrap_or_else(|| panic!("standard output is not one JSON object: {self:#?}"))
    }

    /// Asserts the exit code and that the JSON `error` contains `cause`.
    #[track_caller]
    pub fn expect_error(&self, exit_code: i32, cause: &str) {
        let json = self.expect_json(exit_code);
        let message = json["error"].as_str().unwrap_or_default();
        assert!(message.contains(cause), "the error does not name {cause:?}: {json}");
    }
}
