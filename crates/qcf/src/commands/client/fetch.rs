//! `qcf fetch` and `qcf sync`.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::anyhow;
use clap::Args;
use qcf_client::{
    Client, Digest, Error, FetchOptions, FetchReport, Freshness, InputError, KeyStatus, Listing,
    Mailbox, MailboxRead, Profile,
};
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    completeness::CompletenessJson,
    context::{ClientArguments, convert_error},
    outbox::format_entry,
    render::{MessageJson, format_message, format_message_count},
};
use crate::{
    describe::{
        describe_completeness, describe_deadline, describe_log, format_short_id, format_time,
    },
    describe_send::{UNKNOWN_UPLOAD_TEXT, describe_queue_failures, describe_upload},
    outcome::{CommandResult, Exit, Format, Report, print_warning, write_line},
    progress::Progress,
    runtime::block_on,
};

#[derive(Args)]
pub struct FetchArguments {
    /// Read only the replies to this request, and label the result by their mailbox alone
    #[arg(long, value_name = "ID")]
    request: Option<String>,
    #[command(flatten)]
    common: SyncArguments,
}

#[derive(Args)]
pub struct SyncArguments {
    /// Stop after about this long with a stale result; the next fetch continues from there
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    time_budget_s: Option<u32>,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Serialize)]
struct FetchJson<'a> {
    #[serde(flatten)]
    download: Value,
    #[serde(flatten)]
    completeness: CompletenessJson,
    messages: Vec<MessageJson<'a>>,
}

/// The messages of one command, which count as listed only once its output has been written.
struct Output {
    format: Format,
    listing: Listing,
    /// The first failure to print a message as text.
    write_error: Arc<OnceLock<std::io::Error>>,
}

pub fn run_fetch(arguments: FetchArguments, format: Format) -> CommandResult {
    let (client, output) = attach_output(arguments.common.client.open_client()?, format);
    let mut options = FetchOptions::default();
    if let Some(prefix) = &arguments.request {
        options = options.with_mailbox(Mailbox::Reply(
            client.get_profile().find_id(prefix).map_err(convert_error)?,
        ));
    }
    let fetch = async { Ok(client.fetch(&add_options(options, &arguments.common, &output)).await) };
    create_report(&client, block_on(fetch)?, output, encode_download)
}

pub fn run_sync(arguments: SyncArguments, format: Format) -> CommandResult {
    let (client, output) = attach_output(arguments.client.open_client()?, format);
    let sync =
        async { Ok(client.sync(&add_options(FetchOptions::default(), &arguments, &output)).await) };
    create_report(&client, block_on(sync)?, output, |report| {
        let mut download = encode_download(report);
        download["next_sync_ms"] = report.completeness.get_next_sync_ms().into();
        download["is_deferred"] = report.is_deferred().into();
        let Some(upload) = &report.upload else {
            print_warning(UNKNOWN_UPLOAD_TEXT);
            (download["stands_out"], download["upload"]) = (Value::Null, Value::Null);
            return download;
        };
        describe_queue_failures(upload).for_each(print_warning);
        upload.differences.iter().for_each(print_warning);
        let encode_rejection =
            |(id, error): &(_, InputError)| json!({ "draft_id": id, "reason": error.to_string() });
        download["stands_out"] = (!upload.differences.is_empty()).into();
        download["upload"] = json!({
            "is_confirmed": upload.is_confirmed,
            "accepted_ids": upload.accepted_ids,
            "queued_count": upload.queued_count,
            "delay": upload.delay,
            "rejected_drafts": Vec::from_iter(upload.rejected_drafts.iter().map(encode_rejection)),
            "possibly_lost_ids": upload.possibly_lost_ids,
        });
        download
    })
}

/// Follows the output of the messages `ids`. A failure only makes the next command list them again.
pub fn confirm_messages(listing: &Listing, ids: &[Digest]) {
    if let Err(error) = listing.confirm_messages(ids) {
        print_warning(format!("the next fetch will list these messages again: {error}"));
    }
}

fn attach_output(client: Client, format: Format) -> (Client, Output) {
    let listing = Listing::new(client.get_profile());
    (client.with_listing(listing.clone()), Output { format, listing, write_error: Arc::default() })
}

/// The progress line stays until the result is dropped.
fn add_options(
    mut options: FetchOptions,
    arguments: &SyncArguments,
    output: &Output,
) -> FetchOptions {
    if let Some(time_budget_s) = arguments.time_budget_s {
        options = options.with_time_budget(Duration::from_secs(time_budget_s.into()));
    }
    let progress = Progress::start("waiting for a checkpoint");
    if output.format == Format::Text {
        let (progress, write_error) = (progress.clone(), output.write_error.clone());
        options = options.with_message_listener(move |messages| {
            let texts: Vec<_> = messages.iter().map(|it| format_message(it) + "\n").collect();
            progress.suspend(|| {
                if let Err(error) = write_line(Format::Text, &texts.join("\n")) {
                    write_error.get_or_init(|| error);
                }
            });
        });
    }
    options.with_progress(move |counts| {
        let (downloaded, total, decrypted) =
            (counts.downloaded_count, counts.total_count, counts.decrypted_count);
        progress.set_message(&format!(
            "records: {downloaded}/{total} downloaded, {decrypted} decrypted"
        ));
    })
}

fn create_report(
    client: &Client,
    result: Result<FetchReport, Error>,
    Output { format, listing, write_error }: Output,
    encode_download: fn(&FetchReport) -> Value,
) -> CommandResult {
    let profile = client.get_profile();
    // Stored warnings are shown even if the fetch has failed.
    let completeness = match &result {
        Ok(report) => report.completeness.clone(),
        Err(_) => profile.get_completeness().map_err(convert_error)?,
    };
    let notices = profile.list_foreign_registrations().map_err(convert_error)?;
    let completeness = CompletenessJson::new(&completeness, &notices);
    completeness.warnings.iter().for_each(print_warning);
    let report = result.map_err(convert_error)?;
    // The listener has printed them as text.
    let messages =
        report.messages.iter().filter(|_| format == Format::Json).map(MessageJson::new).collect();
    let json = FetchJson { download: encode_download(&report), completeness, messages };
    let exit = if report.freshness == Freshness::Fresh { Exit::Done } else { Exit::Stale };
    let network = client.get_core().get_network();
    let send_lines: String =
        report.finished_sends.iter().map(|entry| format_entry(entry, &network)).collect();
    let output = Report::new(json, send_lines + &summarize_fetch(profile, &report)).with_exit(exit);
    match write_error.get() {
        None => {}
        Some(error) if error.kind() == std::io::ErrorKind::BrokenPipe => return Ok(output),
        Some(error) => return Err(anyhow!("cannot write to standard output: {error}").into()),
    }
    let ids = Vec::from_iter(report.messages.iter().map(|message| message.id));
    Ok(Report { on_written: Some(Box::new(move || confirm_messages(&listing, &ids))), ..output })
}

fn encode_download(report: &FetchReport) -> Value {
    let mailboxes = report.reads.iter().flat_map(|read| {
        read.logs.iter().map(|range| {
            json!({
                "request_id": read.mailbox.get_request_id(),
                "period": range.log.period,
                "mailbox": range.log.mailbox,
                "start": range.positions.start,
                "end": range.positions.end,
            })
        })
    });
    json!({
        "freshness": report.freshness,
        "time_ms": report.time_ms,
        "request_id": report.mailbox.get_request_id(),
        "bytes_sent": report.traffic.bytes_sent,
        "bytes_received": report.traffic.bytes_received,
        "mailboxes": mailboxes.collect::<Vec<_>>(),
    })
}

fn summarize_fetch(profile: &Profile, report: &FetchReport) -> String {
    let count = format_message_count(report.messages.len(), "new ");
    let lines = [format!("{count}. {}", describe_result(report))]
        .into_iter()
        .chain(describe_deadline(&report.completeness))
        .chain(report.reads.iter().map(|read| describe_read(profile, read)))
        .chain(report.upload.iter().flat_map(describe_upload));
    lines.collect::<Vec<_>>().join("\n")
}

fn describe_read(profile: &Profile, read: &MailboxRead) -> String {
    let subject = match read.mailbox {
        mailbox if profile.is_decoy(mailbox).unwrap_or_default() => {
            "a decoy of a restore".to_owned()
        }
        Mailbox::Own => "your own mailbox".to_owned(),
        Mailbox::Desk(_) => "the desk mailbox, since your address is listed".to_owned(),
        Mailbox::NoticeArchive => "the notices of earlier devices".to_owned(),
        Mailbox::Random(_) => "this profile's random mailbox".to_owned(),
        Mailbox::Shared(_) => "the replies to several restored requests".to_owned(),
        Mailbox::Reply(id) => format!("the replies to request {}", format_short_id(&id)),
    };
    let logs = read.logs.iter().map(|range| {
        let (log, positions) = (range.log, &range.positions);
        format!(
            "\n  {}: read from position {} up to {}",
            describe_log(log),
            positions.start,
            positions.end
        )
    });
    match &read.failure {
        Some(failure) => format!("Could not read {subject}: {failure}."),
        None => format!("Read {subject}.{}", logs.collect::<String>()),
    }
}

fn describe_result(report: &FetchReport) -> String {
    let completeness = &report.completeness;
    if let Some(time_ms) = completeness.deferred_until_ms {
        let delay_s = time_ms.saturating_sub(report.time_ms).div_ceil(1000);
        return format!(
            "STALE. A congested relay has deferred this sync. Sync again in {delay_s} s, or run `qcf fetch` now."
        );
    }
    let (time_ms, sentence) =
        (completeness.get_checked_time_ms(), describe_completeness(completeness));
    match (report.freshness, completeness.get_freshness()) {
        (Freshness::Fresh, _) if completeness.is_complete() => {
            format!("Fresh: complete up to {}.", format_time(time_ms.unwrap_or(report.time_ms)))
        }
        (Freshness::Fresh, Freshness::Fresh) => sentence,
        (Freshness::Fresh, Freshness::Stale) => format!("What was read is fresh. {sentence}"),
        (Freshness::Stale, Freshness::Fresh) => "STALE. Fetch again later.".to_owned(),
        _ if completeness.key_status.is_some_and(KeyStatus::needs_registration) => {
            format!("STALE. {sentence} No fetch can change that until you run `qcf register`.")
        }
        _ => format!("STALE. {sentence} Fetch again later, or run `qcf watch`."),
    }
}
