//! `qcf ui`.

use std::time::Duration;

use anyhow::Context;
use clap::Args;
use serde_json::json;

use super::context::{ClientArguments, convert_error};
use crate::{
    outcome::{CommandResult, Format, Report, print_line},
    runtime::{block_on, listen_for_termination},
    ui::Ui,
};

#[derive(Args)]
pub struct Arguments {
    /// The port on 127.0.0.1 [default: one that is the same at each launch for this profile]
    #[arg(long)]
    port: Option<u16>,
    /// The mean time between two background fetches of one mailbox
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    interval_s: u32,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run(arguments: Arguments, format: Format) -> CommandResult {
    let client = arguments.client.open_client()?;
    client.get_profile().check_integrity().map_err(convert_error)?;
    let profile_directory = arguments.client.profile.get_directory()?.to_owned();
    block_on(async move {
        let termination = listen_for_termination()?;
        let ui = match arguments.port {
            Some(port) => Ui::bind(port)
                .await
                .with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?,
            None => Ui::bind_for_profile(&profile_directory)
                .await
                .context("cannot listen on 127.0.0.1")?,
        };
        let url = ui.get_launch_url();
        print_line(
            format,
            &format!(
                "Open {url}\nAnyone on this machine who has that URL can use the profile. Ctrl-C stops."
            ),
        );
        tokio::select! {
            result = ui.serve(client, Duration::from_secs(arguments.interval_s.into())) => result?,
            () = termination => {}
        }
        Ok(Report::new(json!({ "url": url }), "Stopped."))
    })
}
