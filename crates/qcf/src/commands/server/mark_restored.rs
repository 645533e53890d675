//! `qcf server mark-restored`.

use std::path::Path;

use anyhow::Context;
use qcf_ceremony::{KeyDirectory, RestoreMark};
use qcf_consensus::vote_journal::JournalLock;
use qcf_server::config::ServerConfig;
use serde_json::json;

use crate::outcome::{CommandResult, OrBadInput, Report};

pub fn run(config_file: &Path) -> CommandResult {
    let config = ServerConfig::load(config_file).or_bad_input()?;
    let keys = KeyDirectory::open(&config.key_directory).or_bad_input()?;
    // A server reads the mark only at its start.
    let _lock = JournalLock::try_acquire(&keys.get_vote_directory())?.context(
        "the server is running, and counts as faulty until it is marked; stop it and run this command again",
    )?;
    keys.save_restore_mark(RestoreMark::Pending)?;
    let text = "Marked as restored. Start the server: it votes once the others have finalized a new block.";
    Ok(Report::new(json!({ "state": "restored" }), text))
}
