//! `qcf receipt`, and receipt files.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};
use clap::Subcommand;
use qcf_client::{InputError, Network, Receipt};
use qcf_io::files::PathKind;
use qcf_protocol::ReceiptFile;
use serde_json::json;

use super::context::{ClientArguments, ProfileArguments, convert_error};
use crate::{
    commands::output_file::{check_output_file, has_prefix},
    describe::{describe_log, format_time},
    outcome::{CommandError, CommandResult, Exit, OrBadInput, Report, print_diagnostic},
};

#[derive(Subcommand)]
pub enum Command {
    /// Check that a quorum of the network's servers saved a record
    Verify {
        file: PathBuf,
        #[command(flatten)]
        profile: ProfileArguments,
    },
    /// Write the receipt of a saved outbox entry to a file
    Export {
        /// The id of the entry, or its first 8 digits or more
        id: String,
        file: PathBuf,
        #[command(flatten)]
        client: ClientArguments,
    },
}

pub fn run(command: Command) -> CommandResult {
    match command {
        Command::Verify { file, profile } => verify_file(&file, &profile.load_network()?),
        Command::Export { id, file, client } => export_receipt(&id, &file, &client),
    }
}

/// Checks that [`write_receipt`] can create `path`, and creates nothing.
pub fn check_receipt_path(path: &Path) -> Result<(), CommandError> {
    check_file_type(path)
        .and_then(|()| Ok(qcf_io::files::check_parent_is_writable(path)?))
        .with_context(|| describe_write_failure(path))
        .or_bad_input()
}

/// Replaces `path` atomically, with a file that only its owner can read.
pub fn write_receipt(path: &Path, receipt: &Receipt, network: &Network) -> anyhow::Result<()> {
    anyhow::ensure!(
        receipt.get_proof().is_transferable(),
        "the record is saved, but without its acceptance nobody else can verify that; `qcf outbox \
         --search {}` gets a receipt that they can, and shows the recipient's mailbox to a server",
        receipt.compute_record_id()
    );
    let bytes = receipt.to_file(network).encode();
    check_file_type(path)
        .and_then(|()| Ok(qcf_io::files::write_atomically(path, &bytes, 0o600)?))
        .with_context(|| describe_write_failure(path))
}

pub fn describe_receipt(receipt: &Receipt) -> String {
    let proof = receipt.get_proof();
    let (log, signer_count) = (describe_log(proof.log), receipt.list_signers().len());
    format!("{log}, position {}, signed by {signer_count} servers", proof.position)
}

fn verify_file(path: &Path, network: &Network) -> CommandResult {
    let file = File::open(path)
        .and_then(|file| match file.metadata()?.is_dir() {
            true => Err(io::ErrorKind::IsADirectory.into()),
            false => Ok(file),
        })
        .with_context(|| format!("cannot read the receipt {}", path.display()))
        .or_bad_input()?;
    let receipt = qcf_io::files::read_receipt_file(file)
        .map_err(anyhow::Error::from)
        .and_then(|bytes| Ok(ReceiptFile::decode(&bytes)?.verify(network)?));
    match receipt {
        Ok(receipt) => Ok(create_report(&receipt, "Valid")),
        Err(cause) => {
            let error = format!("the receipt {} is not valid: {cause}", path.display());
            print_diagnostic(&format!("error: {error}"));
            let json = json!({ "valid": false, "error": error, "id": null, "period": null, "mailbox": null, "position": null, "signers": null, "time_ms": null });
            Ok(Report::new(json, "").with_exit(Exit::Failed))
        }
    }
}

fn export_receipt(prefix: &str, path: &Path, arguments: &ClientArguments) -> CommandResult {
    check_receipt_path(path)?;
    let client = arguments.open_client()?;
    let (profile, network) = (client.get_profile(), client.get_core().get_network());
    let entry = profile
        .get_outbox_entry(&profile.find_id(prefix).map_err(convert_error)?)
        .map_err(convert_error)?;
    let receipt = entry.ok_or(InputError::UnknownId).or_bad_input()?.get_receipt(&network)?;
    let receipt = receipt.ok_or_else(|| {
        anyhow!("the record is not saved, so it has no receipt; `qcf outbox` shows its outcome")
    })?;
    write_receipt(path, &receipt, &network)?;
    Ok(create_report(&receipt, &format!("Wrote {}", path.display())))
}

fn create_report(receipt: &Receipt, title: &str) -> Report {
    let (proof, id) = (receipt.get_proof(), receipt.compute_record_id());
    let time_ms = proof.checkpoint.header.time_ms;
    let json = json!({
        "valid": true,
        "id": id,
        "period": proof.log.period,
        "mailbox": proof.log.mailbox,
        "position": proof.position,
        "signers": receipt.list_signers(),
        "time_ms": time_ms,
    });
    Report::new(
        json,
        format!(
            "{title}: {}\n  id {id}\n  signed at {}",
            describe_receipt(receipt),
            format_time(time_ms)
        ),
    )
}

fn check_file_type(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(!path.as_os_str().as_encoded_bytes().ends_with(b"/"), "it names a directory");
    anyhow::ensure!(
        !path.try_exists()? || path.try_is_file()?,
        "it exists and is not a regular file"
    );
    check_output_file(path, "receipt", |path| has_prefix(path, b"qcf-receipt"))
}

fn describe_write_failure(path: &Path) -> String {
    format!("cannot write the receipt {}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipt_path_of_another_file_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (content, is_accepted) in
            [("", true), ("qcf-receipt, damaged", true), ("passphrase", false)]
        {
            std::fs::write(&file, content).unwrap();
            assert_eq!(check_receipt_path(file.path()).is_ok(), is_accepted, "{content}");
        }
    }
}
