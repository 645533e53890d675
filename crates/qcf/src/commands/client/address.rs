//! `qcf address`.

use clap::Args;
use serde_json::json;

use super::context::{ProfileArguments, parse_address};
use crate::outcome::{CommandResult, Report};

#[derive(Args)]
pub struct Arguments {
    /// An email address, as typed or pasted
    #[arg(allow_hyphen_values = true)]
    address: String,
    #[command(flatten)]
    profile: ProfileArguments,
}

/// Without a network file there is no mailbox. With one, it is that of the file's latest layout.
pub fn run(arguments: Arguments) -> CommandResult {
    let address = parse_address(&arguments.address)?;
    let mut text = address.as_str().to_owned();
    let mut mailbox = None;
    if arguments.profile.network.is_some() {
        let network = arguments.profile.load_network()?;
        let index = network
            .get_config()
            .parameters
            .get_layout(u32::MAX)
            .get_mailbox(&network.select_mailbox(&address));
        text += &format!(" (mailbox {index})");
        mailbox = Some(index);
    }
    Ok(Report::new(json!({ "address": address, "mailbox": mailbox }), text))
}
