//! `qcf fetch`.

use std::time::Duration;

use clap::Args;
use qcf_client::{FetchOptions, FetchReport, Freshness, Mailbox};
use serde_json::json;

use super::{
    context::{ClientArguments, convert_error},
    render::{format_message_count, list_warnings, render_messages},
};
use crate::{
    describe::{describe_foreign_registration, format_time},
    outcome::{CommandResult, Exit, Format, Report, print_warning},
    progress::Progress,
    runtime::block_on,
};

#[derive(Args)]
pub struct Arguments {
    /// Read the replies to this request [default: the profile's own mailbox, or else the reply
    /// mailbox polled longest ago]
    #[arg(long, value_name = "ID")]
    request: Option<String>,
    /// Stop after about this long with a stale result; the next fetch continues from there
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    time_budget_s: Option<u32>,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run(arguments: Arguments, format: Format) -> CommandResult {
    let client = arguments.client.open_client()?;
    let mut options = FetchOptions::default();
    if let Some(prefix) = &arguments.request {
        options = options.with_mailbox(Mailbox::Reply(
            client.get_profile().find_id(prefix).map_err(convert_error)?,
        ));
    }
    if let Some(time_budget_s) = arguments.time_budget_s {
        options = options.with_time_budget(Duration::from_secs(time_budget_s.into()));
    }
    let progress = Progress::start("waiting for a checkpoint");
    let options = options.with_progress(move |counts| {
        let (downloaded, total, decrypted) =
            (counts.downloaded_count, counts.total_count, counts.decrypted_count);
        progress.set_message(&format!(
            "records: {downloaded}/{total} downloaded, {decrypted} decrypted"
        ));
    });
    let report = block_on(async move { client.fetch(&options).await.map_err(convert_error) })?;

    let mut warnings = list_warnings(&report);
    warnings.extend(report.messages.iter().filter_map(describe_foreign_registration));
    warnings.iter().for_each(print_warning);
    let (messages, text) = render_messages(&report.messages, format);
    let mailboxes = report.logs.iter().map(|range| {
        json!({ "period": range.log.period, "mailbox": range.log.mailbox, "start": range.positions.start, "end": range.positions.end })
    });
    let json = json!({
        "freshness": report.freshness,
        "time_ms": report.time_ms,
        "request_id": if let Mailbox::Reply(id) = report.mailbox { Some(id) } else { None },
        "bytes_sent": report.traffic.bytes_sent,
        "bytes_received": report.traffic.bytes_received,
        "mailboxes": mailboxes.collect::<Vec<_>>(),
        "missed_periods": report.missed_periods.clone().collect::<Vec<_>>(),
        "warnings": warnings,
        "messages": messages,
    });
    let exit = if report.freshness == Freshness::Fresh { Exit::Done } else { Exit::Stale };
    Ok(Report::new(json, text + &summarize_fetch(&report)).with_exit(exit))
}

fn summarize_fetch(report: &FetchReport) -> String {
    let logs = report.logs.iter().map(|range| {
        let (log, positions) = (range.log, &range.positions);
        format!(
            "\n  period {}, mailbox {}: read from position {} up to {}",
            log.period, log.mailbox, positions.start, positions.end
        )
    });
    let time = format_time(report.time_ms);
    let freshness = match report.freshness {
        Freshness::Fresh => format!("Fresh: complete up to {time}."),
        Freshness::Stale => format!(
            "STALE: verified, but later messages may be missing (checkpoint of {time}). Fetch again later."
        ),
    };
    format!(
        "{}. {freshness}{}",
        format_message_count(report.messages.len(), "new "),
        logs.collect::<String>()
    )
}
