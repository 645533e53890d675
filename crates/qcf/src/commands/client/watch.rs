//! `qcf watch`.

use std::{collections::BTreeMap, sync::mpsc, thread, time::Duration};

use clap::Args;
use qcf_client::{Completeness, Freshness, Mailbox, Message, WatchEvent};
use serde::Serialize;

use super::{
    completeness::{CompletenessJson, list_warnings},
    context::{ClientArguments, convert_error},
    outbox::format_entry,
    render::{MessageJson, format_message, format_message_count},
};
use crate::{
    describe::describe_completeness,
    outcome::{CommandResult, Format, Report, print_diagnostic, print_line, print_warning},
    runtime::{block_on, listen_for_termination},
};

/// The events that wait for a blocked standard output. Later ones are dropped: their messages are
/// in the inbox, and waiting would make the schedule depend on them.
const MAX_QUEUED_EVENT_COUNT: usize = 4096;
/// The final JSON object lists this many messages at most.
const MAX_LISTED_MESSAGE_COUNT: usize = 100_000;

#[derive(Args)]
pub struct Arguments {
    /// The mean time between two fetches of one mailbox
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    interval_s: u32,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Serialize)]
struct WatchJson<'a> {
    fetch_count: u64,
    message_count: usize,
    #[serde(flatten)]
    completeness: CompletenessJson,
    messages: Vec<MessageJson<'a>>,
}

/// Prints events, and each problem once while it lasts.
struct Printer {
    format: Format,
    problems: BTreeMap<Mailbox, &'static str>,
    warnings: Vec<String>,
    /// Whether the profile was fresh when its completeness was last printed.
    was_fresh: bool,
    messages: Vec<Message>,
    message_count: usize,
    fetch_count: u64,
}

pub fn run(arguments: Arguments, format: Format) -> CommandResult {
    let client = arguments.client.open_client()?;
    let profile = client.get_profile().clone();
    let completeness = profile.get_completeness().map_err(convert_error)?;
    let notices = profile.list_foreign_registrations().map_err(convert_error)?;
    let (mailbox_count, warnings) =
        (completeness.mailboxes.len(), list_warnings(&completeness, &notices));
    warnings.iter().for_each(print_warning);
    let interval_s = arguments.interval_s;
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_EVENT_COUNT);
    let printer = thread::spawn(move || {
        let mut printer = Printer {
            format,
            problems: BTreeMap::new(),
            warnings,
            was_fresh: false,
            messages: Vec::new(),
            message_count: 0,
            fetch_count: 0,
        };
        receiver.into_iter().for_each(|event| printer.print_event(event));
        printer
    });
    block_on(async move {
        let termination = listen_for_termination()?;
        print_diagnostic(&format!(
            "Mailboxes: {mailbox_count}. Fetching each about every {interval_s} s; Ctrl-C stops."
        ));
        let watch = client
            .watch(Duration::from_secs(interval_s.into()), |event| drop(sender.try_send(event)));
        tokio::select! {
            Err(error) = watch => Err(convert_error(error)),
            () = termination => Ok(()),
        }
    })?;

    let printer = printer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    let completeness = profile.get_completeness().map_err(convert_error)?;
    let notices = profile.list_foreign_registrations().map_err(convert_error)?;
    let json = WatchJson {
        fetch_count: printer.fetch_count,
        message_count: printer.message_count,
        completeness: CompletenessJson::new(&completeness, &notices),
        messages: printer.messages.iter().map(MessageJson::new).collect(),
    };
    let summary = format_message_count(printer.message_count, "new ");
    Ok(Report::new(
        json,
        format!("Stopped after {summary}. {}", describe_completeness(&completeness)),
    ))
}

impl Printer {
    fn print_event(&mut self, event: WatchEvent) {
        match event {
            WatchEvent::Messages(messages) => {
                messages
                    .iter()
                    .for_each(|message| print_line(self.format, &(format_message(message) + "\n")));
                self.message_count += messages.len();
                if self.format == Format::Json {
                    let free_count = MAX_LISTED_MESSAGE_COUNT - self.messages.len();
                    self.messages.extend(messages.into_iter().take(free_count));
                }
            }
            WatchEvent::Fetched(report) => {
                self.fetch_count += 1;
                let problem = (report.freshness == Freshness::Stale)
                    .then_some("The last fetch is stale: later messages may be missing.");
                self.print_problem(report.mailbox, problem);
                self.print_completeness(&report.completeness);
            }
            WatchEvent::SendFinished(entry) => print_line(self.format, &format_entry(&entry)),
            WatchEvent::Unreachable(mailbox, error) => {
                let problem = match error.is_link_failure() {
                    true => "This device reaches no relay. Fetching continues.",
                    false => "No server answers. Fetching continues.",
                };
                let is_new = self.problems.get(&mailbox) != Some(&problem);
                self.print_problem(mailbox, Some(problem));
                if is_new {
                    print_diagnostic(&format!("Cause: {error}"));
                }
            }
            _ => {}
        }
    }

    fn print_problem(&mut self, mailbox: Mailbox, problem: Option<&'static str>) {
        let Some(problem) = problem else {
            self.problems.remove(&mailbox);
            return;
        };
        self.was_fresh = false;
        if self.problems.insert(mailbox, problem) != Some(problem) {
            print_warning(problem);
        }
    }

    fn print_completeness(&mut self, completeness: &Completeness) {
        let warnings = list_warnings(completeness, &[]);
        let new_warnings: Vec<_> =
            warnings.iter().filter(|warning| !self.warnings.contains(warning)).collect();
        new_warnings.iter().for_each(print_warning);
        let is_fresh = completeness.get_freshness() == Freshness::Fresh;
        if std::mem::replace(&mut self.was_fresh, is_fresh) != is_fresh || !new_warnings.is_empty()
        {
            print_diagnostic(&describe_completeness(completeness));
        }
        self.warnings = warnings;
    }
}
