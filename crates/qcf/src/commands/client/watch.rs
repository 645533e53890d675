//! `qcf watch`.

use std::{collections::BTreeMap, sync::mpsc, thread, time::Duration};

use clap::Args;
use qcf_client::{Freshness, Mailbox, Message, WatchEvent};
use serde_json::json;

use super::{
    context::{ClientArguments, convert_error},
    render::{MessageJson, format_message, format_message_count, list_warnings},
};
use crate::{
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

/// Prints events, and each problem once while it lasts.
struct Printer {
    format: Format,
    problems: BTreeMap<Mailbox, Vec<String>>,
    messages: Vec<Message>,
    message_count: usize,
    fetch_count: u64,
}

pub fn run(arguments: Arguments, format: Format) -> CommandResult {
    let client = arguments.client.open_client()?;
    let mailbox_count = client.get_profile().list_mailboxes().map_err(convert_error)?.len();
    let interval_s = arguments.interval_s;
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_EVENT_COUNT);
    let printer = thread::spawn(move || {
        let mut printer = Printer {
            format,
            problems: BTreeMap::new(),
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
    let messages: Vec<_> = printer.messages.iter().map(MessageJson::new).collect();
    let json = json!({ "fetch_count": printer.fetch_count, "message_count": printer.message_count, "messages": messages });
    Ok(Report::new(
        json,
        format!("Stopped after {}.", format_message_count(printer.message_count, "new ")),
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
                let mut problems = list_warnings(&report);
                if report.freshness == Freshness::Stale {
                    problems
                        .push("The last fetch is stale: later messages may be missing.".to_owned());
                }
                self.print_problems(report.mailbox, problems);
            }
            WatchEvent::Unreachable(mailbox, _) => {
                self.print_problems(
                    mailbox,
                    vec!["No server answers. Fetching continues.".to_owned()],
                );
            }
            _ => {}
        }
    }

    fn print_problems(&mut self, mailbox: Mailbox, problems: Vec<String>) {
        let previous = self.problems.entry(mailbox).or_default();
        for problem in problems.iter().filter(|problem| !previous.contains(problem)) {
            print_warning(problem);
        }
        if problems.is_empty() && !previous.is_empty() {
            print_diagnostic("The last fetch is fresh.");
        }
        *previous = problems;
    }
}
