//! `qcf server verify-evidence`.

use std::{fs::File, path::PathBuf};

use anyhow::Context;
use clap::Args;
use qcf_ceremony::load_network;
use qcf_io::files::read_bytes;
use qcf_server::replica::{MAX_EVIDENCE_SIZE, Verdict, verify_evidence};
use serde_json::json;

use crate::{
    commands::status_mixing::describe_fault,
    outcome::{CommandResult, OrBadInput, Report},
};

#[derive(Args)]
pub struct Arguments {
    /// A file from `evidence/` in a server's data directory
    file: PathBuf,
    /// Your own copy of the network file, of any epoch
    #[arg(long, env = "QCF_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

pub fn run(Arguments { file, network }: Arguments) -> CommandResult {
    let trusted = load_network(&network).or_bad_input()?;
    let bytes = File::open(&file).and_then(|file| read_bytes(file, MAX_EVIDENCE_SIZE));
    let bytes = bytes.with_context(|| format!("cannot read {}", file.display())).or_bad_input()?;
    let Verdict { network, server, kind } = verify_evidence(&trusted, &bytes)
        .with_context(|| format!("{} proves nothing", file.display()))?;
    let config = network.get_config();
    let descriptor = &config.roster.members[usize::from(server)].descriptor;
    let text = format!(
        "{} has {}, as server {server} of epoch {}.\nIts identity key is {}.",
        descriptor.name,
        describe_fault(kind),
        config.epoch,
        descriptor.identity_key
    );
    let result = json!({
        "valid": true,
        "epoch": config.epoch,
        "index": server,
        "name": descriptor.name,
        "identity_key": descriptor.identity_key,
        "proof": kind,
    });
    Ok(Report::new(result, text))
}
