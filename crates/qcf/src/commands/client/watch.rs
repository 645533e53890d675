//! `qcf watch`.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use anyhow::Context;
use clap::Args;
use qcf_client::{
    Completeness, Digest, Freshness, Listing, Mailbox, Message, Network, Profile, WatchEvent,
};
use serde::Serialize;
use tokio::sync::oneshot;

use super::{
    completeness::{CompletenessJson, list_warnings},
    context::{ClientArguments, convert_error},
    fetch::confirm_messages,
    outbox::format_entry,
    render::{MessageJson, format_message, format_message_count},
};
use crate::{
    describe::describe_completeness,
    outcome::{CommandResult, Format, Report, print_diagnostic, print_warning, write_line},
    runtime::{block_on, listen_for_termination},
};

/// The events that wait for a blocked standard output. Later reports of polls are dropped, since the
/// next poll replaces them, and waiting would make the schedule depend on the output.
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
    profile: Profile,
    network: Arc<Network>,
    listing: Listing,
    /// The foreign registrations, as they were last read.
    notices: Vec<Message>,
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
    let listing = Listing::new(&profile);
    let client = client.with_listing(listing.clone());
    let completeness = profile.get_completeness().map_err(convert_error)?;
    let notices = profile.list_foreign_registrations().map_err(convert_error)?;
    let (mailbox_count, warnings) =
        (completeness.mailboxes.len(), list_warnings(&completeness, &notices));
    warnings.iter().for_each(print_warning);
    let interval_s = arguments.interval_s;
    let (queue_event, mut events) = create_event_queue();
    let (end_sender, mut end_receiver) = oneshot::channel();
    let mut printer = Printer {
        format,
        profile: profile.clone(),
        network: client.get_core().get_network(),
        listing,
        notices,
        problems: BTreeMap::new(),
        warnings,
        was_fresh: false,
        messages: Vec::new(),
        message_count: 0,
        fetch_count: 0,
    };
    thread::Builder::new().spawn(move || {
        let result = events.try_for_each(|event| printer.print_event(event));
        drop(end_sender.send(result.map(|()| printer)));
    })?;
    let printed = block_on(async move {
        let termination = listen_for_termination()?;
        print_diagnostic(&format!(
            "Mailboxes: {mailbox_count}. Fetching each about every {interval_s} s; Ctrl-C stops."
        ));
        let watch = client.watch(Duration::from_secs(interval_s.into()), queue_event);
        tokio::select! {
            Err(error) = watch => return Err(convert_error(error)),
            printed = &mut end_receiver => return Ok(printed?),
            () = termination => {}
        }
        // After a signal, a write to a blocked output fails.
        Ok(end_receiver.await?)
    })?;

    let printer = printed.context("cannot write to standard output")?;
    let completeness = profile.get_completeness().map_err(convert_error)?;
    let notices = profile.list_foreign_registrations().map_err(convert_error)?;
    let json = WatchJson {
        fetch_count: printer.fetch_count,
        message_count: printer.message_count,
        completeness: CompletenessJson::new(&completeness, &notices),
        messages: printer.messages.iter().map(MessageJson::new).collect(),
    };
    let summary = format_message_count(printer.message_count, "new ");
    let text = format!("Stopped after {summary}. {}", describe_completeness(&completeness));
    let report = Report::new(json, text);
    let confirm = move || confirm_messages(&printer.listing, &list_ids(&printer.messages));
    Ok(Report { on_written: Some(Box::new(confirm)), ..report })
}

/// Returns a function that queues an event without waiting, and the queued events. It drops no messages:
/// the watch has claimed them, so no other command lists them while it runs.
fn create_event_queue() -> (impl Fn(WatchEvent) + Sync, impl Iterator<Item = WatchEvent> + Send) {
    let ((sender, receiver), queued_count) = (mpsc::channel(), Arc::new(AtomicUsize::new(0)));
    let shared_count = queued_count.clone();
    let queue_event = move |event| {
        let is_poll_report = matches!(event, WatchEvent::Fetched(_) | WatchEvent::Unreachable(..));
        if !is_poll_report || shared_count.load(Relaxed) < MAX_QUEUED_EVENT_COUNT {
            shared_count.fetch_add(1, Relaxed);
            drop(sender.send(event));
        }
    };
    (queue_event, receiver.into_iter().inspect(move |_| _ = queued_count.fetch_sub(1, Relaxed)))
}

fn list_ids(messages: &[Message]) -> Vec<Digest> {
    messages.iter().map(|message| message.id).collect()
}

impl Printer {
    /// In the JSON format, only the final object lists a message.
    fn print_event(&mut self, event: WatchEvent) -> io::Result<()> {
        match event {
            WatchEvent::Messages(messages) => {
                for message in &messages {
                    write_line(self.format, &(format_message(message) + "\n"))?;
                }
                self.message_count += messages.len();
                match self.format {
                    Format::Text => confirm_messages(&self.listing, &list_ids(&messages)),
                    Format::Json => {
                        let free_count = MAX_LISTED_MESSAGE_COUNT - self.messages.len();
                        self.messages.extend(messages.into_iter().take(free_count));
                    }
                }
            }
            WatchEvent::Fetched(report) => {
                self.fetch_count += 1;
                let problem = (report.freshness == Freshness::Stale)
                    .then_some("The last fetch is stale: later messages may be missing.");
                self.print_problem(report.mailbox, problem);
                self.print_completeness(&report.completeness);
            }
            WatchEvent::SendFinished(entry) => {
                write_line(self.format, &format_entry(&entry, &self.network))?
            }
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
        Ok(())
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
        // Another command may have listed a notice. The watch reports a profile that fails for good.
        if let Ok(notices) = self.profile.list_foreign_registrations() {
            self.notices = notices;
        }
        let warnings = list_warnings(completeness, &self.notices);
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

#[cfg(test)]
mod tests {
    use qcf_client::core::TimeoutError;

    use super::*;

    #[test]
    fn blocked_output_drops_reports_of_polls_and_no_messages() {
        let (queue_event, events) = create_event_queue();
        for _ in 0..2 * MAX_QUEUED_EVENT_COUNT {
            let error = TimeoutError { subject: "", timeout: Duration::ZERO, last_fault: None };
            queue_event(WatchEvent::Unreachable(Mailbox::Own, error));
        }
        queue_event(WatchEvent::Messages(Vec::new()));
        drop(queue_event);
        let events = Vec::from_iter(events);
        assert!(matches!(events[MAX_QUEUED_EVENT_COUNT..], [WatchEvent::Messages(_)]));
    }
}
