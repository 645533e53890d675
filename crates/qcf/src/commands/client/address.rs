//! `qcf address`.

use std::time::SystemTime;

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

/// Without a network file there is no mailbox. With one, it is that of the current period by the device's
/// clock, since the command asks no server.
pub fn run(arguments: Arguments) -> CommandResult {
    let address = parse_address(&arguments.address)?;
    let mut text = address.as_str().to_owned();
    let (mut mailbox, mut period) = (None, None);
    if arguments.profile.network.is_some() {
        let network = arguments.profile.load_network()?;
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let log = network.select_request_log(network.get_schedule().get_period(time_ms), &address);
        text += &format!(" (mailbox {} in period {})", log.mailbox, log.period);
        (mailbox, period) = (Some(log.mailbox), Some(log.period));
    }
    Ok(Report::new(json!({ "address": address, "mailbox": mailbox, "period": period }), text))
}
