//! `qcf passphrase`.

use std::path::PathBuf;

use clap::Args;
use qcf_client::Profile;
use serde_json::json;
use zeroize::Zeroizing;

use super::{
    context::{ProfileArguments, convert_error},
    input::{check_new_passphrase, prompt_new_passphrase, read_passphrase},
};
use crate::outcome::{CommandError, CommandResult, Report};

const NEW_PASSPHRASE_VARIABLE: &str = "QCF_NEW_PASSPHRASE";

#[derive(Args)]
pub struct Arguments {
    /// Read the new passphrase from FILE [default: QCF_NEW_PASSPHRASE, or else a prompt]
    #[arg(long, value_name = "FILE")]
    new_passphrase_file: Option<PathBuf>,
    /// Store the profile unencrypted
    #[arg(long, conflicts_with = "new_passphrase_file")]
    remove: bool,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    // A new profile is encrypted from its creation, so that no failure leaves an unencrypted one.
    let directory = arguments.profile.get_directory()?;
    let existing_profile = Profile::exists(directory).then(|| arguments.profile.open_profile());
    let existing_profile = existing_profile.transpose()?;
    let passphrase = if arguments.remove { None } else { Some(read_new_passphrase(&arguments)?) };
    let new_passphrase = passphrase.as_deref().map(String::as_str);
    let is_new = existing_profile.is_none();
    let create_profile = || Profile::open(directory, new_passphrase).map_err(convert_error);
    let profile =
        existing_profile.map_or_else(|| arguments.profile.open_profile_with(create_profile), Ok)?;
    // Another command may have created the profile during the prompt.
    if !is_new || profile.has_passphrase() != passphrase.is_some() {
        profile.set_passphrase(new_passphrase).map_err(convert_error)?;
    }
    let text = match passphrase {
        Some(_) => "The profile is encrypted. Nothing can recover it without the passphrase.",
        None => "The profile is not encrypted.",
    };
    Ok(Report::new(json!({ "encrypted": passphrase.is_some() }), text))
}

fn read_new_passphrase(arguments: &Arguments) -> Result<Zeroizing<String>, CommandError> {
    if let Some(passphrase) =
        read_passphrase(arguments.new_passphrase_file.as_deref(), NEW_PASSPHRASE_VARIABLE)?
    {
        check_new_passphrase(&passphrase)?;
        return Ok(passphrase);
    }
    let hint = format!(
        "no new passphrase: pass --new-passphrase-file FILE or set {NEW_PASSPHRASE_VARIABLE}"
    );
    Ok(prompt_new_passphrase("New passphrase: ", &hint)?.unwrap_or_default())
}
