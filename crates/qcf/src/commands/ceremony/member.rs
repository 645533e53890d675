//! What the commands that join a ceremony share.

use std::{path::PathBuf, time::Duration};

use clap::Args;
use qcf_ceremony::{Error, JoinOptions, KeyDirectory, Linger};
use qcf_server::config::ServerConfig;

use crate::{
    outcome::{CommandError, OrBadInput, print_diagnostic},
    progress::Progress,
};

#[derive(Args)]
pub struct MemberArguments {
    /// The server's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Fail after this long and name who is missing; joining again resumes [default: no timeout]
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u64>,
}

/// A server that is about to join a ceremony.
pub struct Member {
    pub config: ServerConfig,
    pub keys: KeyDirectory,
    timeout: Option<Duration>,
    progress: Progress,
}

impl MemberArguments {
    pub fn open(&self) -> Result<Member, CommandError> {
        let config = ServerConfig::load(&self.config).or_bad_input()?;
        Ok(Member {
            keys: KeyDirectory::open(&config.key_directory).or_bad_input()?,
            config,
            timeout: self.timeout_s.map(Duration::from_secs),
            progress: Progress::start("Joining the ceremony"),
        })
    }
}

impl Member {
    /// Progress goes to standard error in whole lines, which a list of missing members needs.
    pub fn build_options(&self) -> JoinOptions {
        let line = self.progress.clone();
        let on_progress = move |progress: &qcf_ceremony::Progress| {
            line.set_message(&format!("Ceremony at {}", progress.step));
            line.suspend(|| print_diagnostic(&format!("Ceremony at {progress}")));
        };
        JoinOptions {
            listen: self.config.ceremony_listen,
            timeout: self.timeout,
            on_progress: Box::new(on_progress),
        }
    }

    /// Call it after the result is saved.
    pub fn finish(self, linger: Linger) {
        self.progress.set_message("Complete; offering the result to slower members");
        linger.wait_for_peers();
    }
}

/// Separates a bad file or argument from a ceremony that started and failed.
pub fn classify_error(error: Error) -> CommandError {
    match error {
        Error::Invalid(_) | Error::InvalidFile { .. } => CommandError::bad_input(error),
        _ => error.into(),
    }
}
