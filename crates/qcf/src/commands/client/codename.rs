//! `qcf codename`, `qcf restore` and `qcf wipe`.

use std::path::PathBuf;

use anyhow::anyhow;
use clap::Args;
use qcf_client::{
    Client, Codename, Digest, Error, Freshness, InputError, Profile, ThreadEntry,
    explanation::{describe_codename, describe_empty_restore, describe_pending_backups},
};
use serde_json::json;

use super::{
    completeness::list_warnings,
    context::{ClientArguments, ProfileArguments, convert_error},
    input::{ask_confirmation, is_interactive, read_address, read_codename},
    thread::render_entries,
};
use crate::{
    describe::WIPE_CAVEAT,
    describe_send::{ADOPTED_CODENAME_TEXT, UNADOPTED_CODENAME_TEXT, describe_restored_outcomes},
    outcome::{
        CommandError, CommandResult, Exit, OrBadInput, Report, print_diagnostic, print_warning,
    },
    progress::Progress,
    runtime::{block_on, listen_for_termination},
};

#[derive(Args)]
pub struct CodenameArguments {
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Args)]
pub struct RestoreArguments {
    /// The address that the requests were sent to [default: a prompt, or standard input]
    #[arg(allow_hyphen_values = true)]
    address: Option<String>,
    /// Read the codename from FILE [default: a prompt]
    #[arg(long, value_name = "FILE")]
    codename_file: Option<PathBuf>,
    /// Only show the threads, and keep nothing on disk
    #[arg(long)]
    temporary: bool,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Args)]
pub struct WipeArguments {
    /// Do not ask for a confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run_codename(arguments: CodenameArguments) -> CommandResult {
    let client = arguments.client.open_client()?;
    let (words, failure) = block_on(async {
        let words = client.get_codename().await.map_err(convert_error)?.to_words();
        let missing_ids = client.get_profile().list_missing_backups().map_err(convert_error)?;
        if is_interactive() && !missing_ids.is_empty() {
            print_diagnostic(&format!(
                "Your codename: {}\nIt does not restore your requests until this command has ended.",
                *words
            ));
        }
        let _progress =
            Progress::start("backing up the open requests, which takes as long as a send");
        let failure = tokio::select! {
            report = client.back_up_requests_with_report() => {
                report.map_err(convert_error)?.describe_failure()
            }
            () = listen_for_termination()? => None,
        };
        Ok((words, failure.map(|text| format!(" {text}")).unwrap_or_default()))
    })?;
    let unfinished = client.get_profile().list_unfinished_sends().map_err(convert_error)?;
    let (missing_ids, unconfirmed_ids) =
        (&unfinished.missing_backup_ids, unfinished.list_unconfirmed_ids());
    let json = json!({ "codename": *words, "missing_backups": missing_ids, "unconfirmed_requests": unconfirmed_ids, "failed_drafts": unfinished.failed_draft_ids });
    let mut text = format!("{}\n\n{}", *words, describe_codename(&client.get_core().get_network()));
    if let count @ 1.. = missing_ids.len() {
        text += &format!(
            "\nIt may not restore {count} of your requests yet.{failure} Run `qcf codename` again."
        );
    }
    let queued_drafts = client.get_profile().list_queued_drafts().map_err(convert_error)?;
    let queued_count = queued_drafts.iter().filter(|it| unconfirmed_ids.contains(&it.id)).count();
    if queued_count > 0 {
        text += &format!(
            "\nThe queue holds {queued_count} of your notes. A queued note has not left this device, and \
            no codename restores it. Do not wipe the profile until `qcf sync` has sent it."
        );
    }
    if let count @ 1.. = unconfirmed_ids.len() - queued_count {
        text += &format!(
            "\nThere is no receipt for {count} of your requests, which may not have arrived. Do not wipe \
            the profile yet: `qcf outbox` says what to do."
        );
    }
    let failed_count = unfinished.failed_draft_ids.len();
    if failed_count > 0 {
        text += &format!(
            "\nThis profile has not sent {failed_count} of your notes, and will not by itself. \
            `qcf outbox` says why. Send or delete them before you wipe the profile."
        );
    }
    let is_ready = missing_ids.is_empty() && unconfirmed_ids.is_empty() && failed_count == 0;
    Ok(Report::new(json, text).with_exit(if is_ready { Exit::Done } else { Exit::Unknown }))
}

pub fn run_restore(arguments: RestoreArguments) -> CommandResult {
    let (address, codename) = arguments.client.profile.read_input(|| {
        let address = read_address(arguments.address.as_deref())?;
        let codename = Codename::parse(&read_codename(arguments.codename_file.as_deref())?);
        Ok((address, codename.or_bad_input()?))
    })?;
    let client = arguments.client.open_client_in(arguments.temporary)?.without_message_reports();
    let (report, is_fresh) = block_on(async {
        let progress = Progress::start("looking for the requests and their replies");
        let report = client.restore_requests(&address, &codename).await.map_err(convert_error)?;
        if !arguments.temporary && !report.request_ids.is_empty() {
            progress.suspend(|| match report.is_codename_adopted {
                true => print_warning(ADOPTED_CODENAME_TEXT),
                false => print_warning(format!("{UNADOPTED_CODENAME_TEXT} See `qcf codename`.")),
            });
        }
        let has_replies = fetch_replies(&client).await?;
        let is_fresh = has_replies && report.freshness == Freshness::Fresh;
        Ok((report, is_fresh))
    })?;
    let entries = list_entries(client.get_profile(), &report.request_ids).map_err(convert_error)?;
    let outcome_text = describe_restored_outcomes(entries.iter().filter_map(|entry| match entry {
        ThreadEntry::Sent(sent) => Some(sent),
        ThreadEntry::Received(_) => None,
    }));
    let (entries, mut texts) = render_entries(&entries);
    let hint =
        client.find_address_hint(&address).map(|hint| format!(" {hint}")).unwrap_or_default();
    let address = address.as_str();
    texts.push(match (is_fresh, report.request_ids.len()) {
        (false, _) if arguments.temporary => "More requests or replies may exist. Run the command \
            again. Without --temporary, each run continues the last."
            .to_owned(),
        (false, _) => {
            "More requests or replies may exist. Run the command again to continue.".to_owned()
        }
        (true, 0) => {
            format!(
                "This codename has no request to {address}.{hint} {}",
                describe_empty_restore(&client.get_core().get_network())
            )
        }
        (true, count) => format!(
            "Found {count} of your requests to {address}. {outcome_text} {}",
            describe_pending_backups(&client.get_core().get_network())
        ),
    });
    let (freshness, exit) =
        if is_fresh { (Freshness::Fresh, Exit::Done) } else { (Freshness::Stale, Exit::Stale) };
    let json = json!({ "freshness": freshness, "request_ids": report.request_ids, "is_codename_adopted": report.is_codename_adopted, "complete_until_ms": report.complete_until_ms, "entries": entries });
    Ok(Report::new(json, texts.join("\n\n")).with_exit(exit))
}

pub fn run_wipe(arguments: WipeArguments) -> CommandResult {
    let directory = arguments.profile.get_directory()?;
    let name = directory.display();
    if !Profile::has_files(directory) {
        return Err(CommandError::bad_input(anyhow!("{name} holds no profile")));
    }
    let question = format!(
        "Destroy every key, message and draft in {name}, and any note that has not left it?"
    );
    if !arguments.yes && !ask_confirmation(&question)? {
        return Err(CommandError::bad_input(anyhow!(
            "nothing was wiped; pass --yes to wipe {name}"
        )));
    }
    Profile::wipe(directory).map_err(convert_error)?;
    let text = format!("Overwrote and removed the profile {name}. {WIPE_CAVEAT}");
    Ok(Report::new(json!({ "wiped": true }), text))
}

/// Returns whether the profile now has every reply.
async fn fetch_replies(client: &Client) -> Result<bool, CommandError> {
    match client.fetch_restored_replies().await {
        Ok(report) => {
            list_warnings(&report.completeness, &[]).iter().for_each(print_warning);
            Ok(report.freshness == Freshness::Fresh)
        }
        Err(Error::Input(InputError::NoMailbox)) => Ok(true),
        Err(Error::Timeout(_)) => Ok(false),
        Err(error) => Err(convert_error(error)),
    }
}

/// Returns the threads of `request_ids`, one after the other.
fn list_entries(profile: &Profile, request_ids: &[Digest]) -> Result<Vec<ThreadEntry>, Error> {
    let (mut thread_ids, mut entries) = (Vec::new(), Vec::new());
    for id in request_ids {
        if let Some(thread_id) = profile.get_thread_id(id)?.filter(|it| !thread_ids.contains(it)) {
            thread_ids.push(thread_id);
            entries.extend(profile.list_thread(&thread_id)?);
        }
    }
    Ok(entries)
}
