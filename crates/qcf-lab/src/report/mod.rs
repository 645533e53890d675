//! The report of a replay, computed from its history alone.

mod blocks;
mod eviction;
pub(crate) mod latency;
mod link_rate;
mod outages;
mod phones;
mod ramp;
mod resources;
mod text;
mod uploads;
mod views;
mod warnings;

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result};
use qcf_protocol::{Network, ServerIndex, constants::RECORD_SIZE};
use serde::Serialize;

use self::{
    blocks::BlockGaps,
    eviction::{Eviction, summarize_eviction},
    latency::{
        Span, Summary, compute_mean_ms, find_longest_gap_us, summarize_spans, summarize_windows,
    },
    link_rate::{FetchWindows, LinkRate},
    outages::{InService, Outage, summarize_outages},
    phones::{PhoneDownloads, summarize_downloads},
    ramp::{RampResult, summarize_ramp},
    resources::{Resources, Restart, get_timeout_factor, measure_restart, summarize_samples},
    uploads::UploadOutcomes,
    views::{View, list_initial_exclusions, list_views},
    warnings::list_warnings,
};
use crate::{
    check::{Timeline, Verdict, Verdicts, check_entries, list_first_commits_us},
    history::{
        Call, CommitEntry, CrashEntry, Entry, FaultEntry, FetchEntry, FetchOutcome, PhoneEntry,
        ProcessKind, Run, SampleEntry, SendEntry, SendOutcome, ServerEntry, ShardEntry,
        UploadEntry, UploadOutcome, read_history,
    },
    statistics::{compute_ratio, get_percentile},
    trace::{Action, Header, Mode},
};

/// Error texts name servers, so an outage can produce thousands of them.
const MAX_ERROR_TEXT_COUNT: usize = 16;

/// docs/development/lab-formats.md describes each field.
#[derive(Debug, Serialize)]
pub struct Report {
    pub violations: usize,
    pub violation_examples: Vec<String>,
    /// Each way in which the lab itself may have limited the results.
    pub warnings: Vec<String>,
    pub users_per_mailbox: u64,
    pub longest_write_gap_ms: i64,
    pub longest_write_gap_start_ms: i64,
    pub blocks: BlockGaps,
    pub outages: Vec<Outage>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub eviction: Option<Eviction>,
    pub in_service: InService,
    #[serde(flatten)]
    pub latency: ByOperation<Summary>,
    /// From an acceptance to the mailbox. `None` if an accepted send got no receipt.
    pub mean_delivery_ms: Option<f64>,
    /// The records after a fetch's cursor.
    pub fetch_records: Percentiles,
    /// The simulated fetches for which a person waited, and the others.
    pub foreground_fetch: Summary,
    pub background_fetch: Summary,
    #[serde(flatten)]
    pub link_rate: LinkRate,
    #[serde(flatten)]
    pub downloads: PhoneDownloads,
    pub fetch_bytes: Percentiles,
    /// The bytes that a fetch received beyond 1.1 times its new records.
    pub fetch_excess_bytes: Percentiles,
    /// The requests to servers of one operation, which shows the cost of hedging.
    pub send_calls: Percentiles,
    pub fetch_calls: Percentiles,
    pub outcomes: Outcomes,
    pub upload_outcomes: UploadOutcomes,
    pub setting: Setting,
    pub generator: Generator,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ramp: Option<RampResult>,
    pub verdicts: Vec<Verdict>,
    pub longest_write_gap_views: Vec<View>,
    pub restarts: Vec<Restart>,
    pub crashes: Vec<CrashEntry>,
    /// How often the servers lied in each mode of the trace.
    pub lies: BTreeMap<Mode, u64>,
    pub faults: Vec<FaultEntry>,
    pub servers: Vec<Resources>,
    pub relays: Vec<Resources>,
    /// Empty from version 4 of the history on.
    pub mixes: Vec<Resources>,
    /// One summary for each second, of the operations that were due in it.
    pub series: ByOperation<Vec<Summary>>,
}

#[derive(Debug, Default, Serialize)]
pub struct ByOperation<T> {
    pub accept: T,
    pub send: T,
    pub submit: T,
    pub delivery: T,
    pub fetch: T,
    pub inbox: T,
    pub phone: T,
    pub terms: T,
    pub upload: T,
    pub register: T,
}

#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub p50: i64,
    pub p99: i64,
}

#[derive(Debug, Default, Serialize)]
pub struct Outcomes {
    pub refused_sends: usize,
    pub unknown_sends: usize,
    pub stale_fetches: usize,
    pub decrypted_messages: usize,
    pub invalid_answers: usize,
    /// How often each error text occurred.
    pub errors: BTreeMap<String, usize>,
}

#[derive(Debug, Serialize)]
pub struct Setting {
    pub trace: Header,
    pub mailbox_count: u64,
    /// The records at time 0 in the mailboxes that the trace uses, those of earlier traces
    /// included.
    pub initial_record_count: u64,
    /// The servers that had a leader penalty at time 0.
    pub initial_excluded_leaders: Vec<ServerIndex>,
    /// The highest of any server at time 0.
    pub initial_timeout_factor: Option<u32>,
    pub added_round_trip_ms: u64,
    pub relay_delay_ms: u64,
    pub slot_s: u32,
    pub record_difficulty: u32,
    pub challenge_difficulty: u32,
}

/// Shows whether the load generator kept up.
#[derive(Debug, Serialize)]
pub struct Generator {
    /// From when an operation was due until it started.
    pub start_delay: Summary,
    pub phone_count: usize,
    pub sampled_phone_count: usize,
    pub preloaded_record_count: u64,
    pub preload_ms: u64,
    /// The fraction of its machine's cores that each shard used.
    pub cpu_utilization: Vec<f64>,
}

#[derive(Default)]
struct Accumulator {
    spans: ByOperation<Vec<Span>>,
    /// The latency of each send's second step, moved to the time at which the send was due.
    scheduled_submits: Vec<Span>,
    /// Each send without the time before the end of its slot. Only separate mixes have gaps in them.
    due_sends: Vec<Span>,
    start_delays: Vec<Span>,
    send_calls: Vec<i64>,
    fetch_calls: Vec<i64>,
    fetch_records: Vec<i64>,
    phones: Vec<PhoneEntry>,
    foreground_fetches: Vec<Span>,
    background_fetches: Vec<Span>,
    fetch_windows: FetchWindows,
    fetch_bytes: Vec<i64>,
    fetch_excess_bytes: Vec<i64>,
    outcomes: Outcomes,
    upload_outcomes: UploadOutcomes,
    shards: Vec<ShardEntry>,
    crashes: Vec<CrashEntry>,
    faults: Vec<FaultEntry>,
    commits: Vec<CommitEntry>,
    servers: BTreeMap<usize, ServerEntry>,
    samples: BTreeMap<(ProcessKind, usize), Vec<SampleEntry>>,
}

/// Checks `history_file`, and writes its report to `report_file`.
pub fn write_report(history_file: &Path, report_file: &Path) -> Result<Report> {
    let (run, entries) = read_history(history_file)?;
    let mut accumulator = Accumulator::default();
    let entries = entries.map(|line| line.inspect(|(_, entry)| accumulator.add_entry(entry)));
    let verdicts = check_entries(run.clone(), entries)?;
    let report = accumulator.finish(run, verdicts)?;
    std::fs::write(report_file, serde_json::to_string_pretty(&report)? + "\n")
        .with_context(|| format!("cannot write {}", report_file.display()))?;
    Ok(report)
}

impl<T> ByOperation<T> {
    fn map<U>(&self, convert: impl Fn(&T) -> U) -> ByOperation<U> {
        ByOperation {
            accept: convert(&self.accept),
            delivery: convert(&self.delivery),
            send: convert(&self.send),
            submit: convert(&self.submit),
            fetch: convert(&self.fetch),
            inbox: convert(&self.inbox),
            phone: convert(&self.phone),
            terms: convert(&self.terms),
            upload: convert(&self.upload),
            register: convert(&self.register),
        }
    }
}

impl Accumulator {
    fn add_entry(&mut self, entry: &Entry) {
        match entry {
            Entry::Send(send) if !send.call.is_setup => self.add_send(send),
            Entry::Fetch(fetch) if !fetch.call.is_setup => self.add_fetch(fetch),
            Entry::Phone(phone) => self.add_phone(phone),
            Entry::Upload(upload) => self.add_upload(upload),
            Entry::Register(register) if !register.call.is_setup => {
                let span = self.add_call(&register.call, register.credential.is_some());
                self.spans.register.push(span);
            }
            Entry::Shard(shard) => self.shards.push(shard.clone()),
            Entry::Crash(crash) => self.crashes.push(crash.clone()),
            Entry::Fault(fault) => self.faults.push(fault.clone()),
            Entry::Commit(commit) => self.commits.push(commit.clone()),
            Entry::Server(server) => drop(self.servers.insert(server.server, server.clone())),
            Entry::Sample(sample) => {
                self.samples
                    .entry((sample.process, sample.index))
                    .or_default()
                    .push(sample.clone());
            }
            _ => {}
        }
    }

    fn add_call(&mut self, call: &Call, is_success: bool) -> Span {
        let start_us = call.scheduled_us;
        self.start_delays.push(Span { start_us, end_us: call.start_us, is_success: true });
        self.add_errors(call);
        Span { start_us, end_us: call.end_us, is_success }
    }

    fn add_errors(&mut self, call: &Call) {
        self.outcomes.invalid_answers += call.invalid_answers.len();
        if let Some(error) = &call.error {
            let errors = &mut self.outcomes.errors;
            let has_capacity = errors.len() < MAX_ERROR_TEXT_COUNT || errors.contains_key(error);
            *errors
                .entry(if has_capacity { error.clone() } else { "another error".into() })
                .or_default() += 1;
        }
    }

    fn add_send(&mut self, send: &SendEntry) {
        let span = self.add_call(&send.call, send.outcome == SendOutcome::Saved);
        self.spans.send.push(span);
        let upload_end_us = send.get_upload().map_or(span.end_us, |upload| upload.end_us);
        let is_accepted =
            send.get_upload().map_or(span.is_success, |upload| upload.is_acknowledged);
        self.spans.accept.push(Span { end_us: upload_end_us, is_success: is_accepted, ..span });
        self.spans.delivery.extend(is_accepted.then_some(Span { start_us: upload_end_us, ..span }));
        self.due_sends.push(Span { start_us: send.get_due_us().unwrap_or(span.start_us), ..span });
        self.send_calls.push(send.call.request_count as i64);
        let submit_us = send.submission.as_ref().map_or(0, |step| span.end_us - step.start_us);
        self.scheduled_submits.push(Span { end_us: span.start_us + submit_us, ..span });
        if let Some(submission) = &send.submission {
            self.spans.submit.push(Span { start_us: submission.start_us, ..span });
        }
        self.outcomes.refused_sends += usize::from(send.outcome == SendOutcome::Refused);
        self.outcomes.unknown_sends += usize::from(send.outcome == SendOutcome::Unknown);
    }

    fn add_fetch(&mut self, fetch: &FetchEntry) {
        let span = self.add_call(&fetch.call, fetch.outcome != FetchOutcome::Failed);
        self.spans.fetch.push(span);
        match fetch.is_background {
            true => {
                let start_us = fetch.deferred_us.unwrap_or(span.start_us);
                self.background_fetches.push(Span { start_us, ..span });
            }
            false => self.foreground_fetches.push(span),
        }
        self.fetch_windows.add_fetch(fetch);
        self.fetch_calls.push(fetch.call.request_count as i64);
        self.outcomes.stale_fetches += usize::from(fetch.outcome == FetchOutcome::Stale);
        if let Some(inbox) = &fetch.inbox {
            self.spans.inbox.push(Span { end_us: inbox.end_us, ..span });
            self.outcomes.decrypted_messages += inbox.messages.len();
        }
        if span.is_success {
            let new_count: u64 = fetch.ranges.iter().map(|r| r.end.saturating_sub(r.cursor)).sum();
            let allowed_bytes = new_count as i64 * RECORD_SIZE as i64 * 11 / 10;
            self.fetch_records.push(new_count as i64);
            self.fetch_bytes.push(fetch.bytes_received as i64);
            self.fetch_excess_bytes.push(fetch.bytes_received as i64 - allowed_bytes);
        }
    }

    fn add_phone(&mut self, phone: &PhoneEntry) {
        let span = self.add_call(&phone.call, phone.outcome == FetchOutcome::Fresh);
        self.spans.phone.push(span);
        self.outcomes.stale_fetches += usize::from(phone.outcome == FetchOutcome::Stale);
        self.outcomes.decrypted_messages += phone.messages.len();
        self.phones.push(phone.clone());
    }

    /// It has no start delay, since it starts when its fetch has connected.
    fn add_upload(&mut self, upload: &UploadEntry) {
        let UploadEntry { call, outcome, terms_us, .. } = upload;
        self.add_errors(call);
        let (start_us, end_us) = (call.scheduled_us, call.end_us);
        self.spans.upload.push(Span {
            start_us,
            end_us,
            is_success: *outcome != UploadOutcome::Failed,
        });
        let end_us = terms_us.unwrap_or(end_us);
        self.spans.terms.push(Span { start_us, end_us, is_success: terms_us.is_some() });
        self.upload_outcomes.add_upload(upload);
    }

    fn finish(mut self, run: Run, verdicts: Verdicts) -> Result<Report> {
        let network = Network::parse(&run.network).context("the history's network file")?;
        let parameters = &network.get_config().parameters;
        let period = network.get_schedule().get_period(run.start_unix_ms);
        let mailbox_count = 1 << parameters.get_layout(period).mailbox_bits;
        let writes = if run.has_server_mixing() { &self.spans.accept } else { &self.due_sends };
        let (gap_us, gap_start_us) = find_longest_gap_us(writes);
        self.faults.sort_by_key(|fault| (fault.scheduled_us, fault.server));
        let gap_ms = gap_start_us / 1000..(gap_start_us + gap_us) / 1000;
        let initial_lengths = self.shards.iter().flat_map(|shard| &shard.initial_lengths);
        let first_samples = self.samples.values().filter_map(|samples| samples.first());
        let server_count = network.get_config().roster.members.len();
        let timeline = Timeline::new(server_count, self.faults.iter(), self.crashes.iter(), &[]);
        let (outages, in_service) = summarize_outages(timeline.list_outages(), writes, &self.spans);
        let commits = self.commits.iter().map(|commit| (commit.height, commit.unix_ms));
        let commits_us = list_first_commits_us(commits.collect(), run.start_unix_ms);
        let load_end_us = self.start_delays.iter().map(|span| span.start_us).max().unwrap_or(0);
        let (generator, restarts) =
            (self.summarize_generator(run.restore_us), self.list_restarts());
        let has_requested_phones =
            run.trace.reference_phones.is_some_and(|phones| phones.count > 0);
        let (lies, mut warnings) =
            (self.count_lies(), list_warnings(&generator, &self.phones, has_requested_phones));
        let unused_modes = lies.iter().filter(|(_, count)| **count == 0);
        warnings.extend(
            unused_modes
                .map(|(mode, _)| format!("no server lied in mode {}", serde_json::json!(mode))),
        );
        Ok(Report {
            warnings,
            lies,
            eviction: summarize_eviction(&outages, &self.faults, &restarts),
            blocks: BlockGaps::new(&commits_us, timeline.list_outages(), 0..load_end_us),
            violations: verdicts.violations,
            violation_examples: verdicts.list_examples(),
            verdicts: verdicts.verdicts,
            outages,
            in_service,
            users_per_mailbox: (run.trace.users + mailbox_count / 2) / mailbox_count,
            longest_write_gap_ms: gap_us / 1000,
            longest_write_gap_start_ms: gap_start_us / 1000,
            longest_write_gap_views: list_views(
                gap_ms,
                run.start_unix_ms,
                &self.commits,
                &self.faults,
            ),
            restarts,
            latency: self.spans.map(|spans| summarize_spans(spans)),
            mean_delivery_ms: compute_mean_ms(&self.spans.delivery),
            series: self.spans.map(|spans| summarize_windows(spans, 1)),
            generator,
            ramp: run
                .trace
                .ramp
                .map(|ramp| summarize_ramp(&ramp, &self.scheduled_submits, &self.spans.send)),
            servers: self.summarize_processes(ProcessKind::Server),
            relays: self.summarize_processes(ProcessKind::Relay),
            mixes: self.summarize_processes(ProcessKind::Mix),
            fetch_records: compute_percentiles(self.fetch_records),
            foreground_fetch: summarize_spans(&self.foreground_fetches),
            background_fetch: summarize_spans(&self.background_fetches),
            link_rate: self.fetch_windows.summarize(server_count),
            downloads: summarize_downloads(&run, &self.phones),
            fetch_bytes: compute_percentiles(self.fetch_bytes),
            fetch_excess_bytes: compute_percentiles(self.fetch_excess_bytes),
            send_calls: compute_percentiles(self.send_calls),
            fetch_calls: compute_percentiles(self.fetch_calls),
            outcomes: self.outcomes,
            upload_outcomes: self.upload_outcomes,
            crashes: self.crashes,
            faults: self.faults,
            setting: Setting {
                trace: run.trace,
                mailbox_count,
                initial_record_count: initial_lengths.map(|(_, length)| length).sum(),
                initial_excluded_leaders: list_initial_exclusions(run.start_unix_ms, &self.commits),
                initial_timeout_factor: first_samples.filter_map(get_timeout_factor).max(),
                added_round_trip_ms: run.added_round_trip_ms,
                relay_delay_ms: run.relay_delay_ms,
                slot_s: parameters.slot_s,
                record_difficulty: parameters.record_difficulty,
                challenge_difficulty: parameters.challenge_difficulty,
            },
        })
    }

    fn count_lies(&self) -> BTreeMap<Mode, u64> {
        let count = |mode| self.servers.values().filter_map(|it| it.lie_counts.get(&mode)).sum();
        self.faults.iter().filter_map(|fault| fault.mode).map(|mode| (mode, count(mode))).collect()
    }

    fn list_restarts(&self) -> Vec<Restart> {
        let measure = |restart: &FaultEntry| {
            let samples = self.samples.get(&(ProcessKind::Server, restart.server));
            measure_restart(restart, samples.map_or(&[], Vec::as_slice))
        };
        self.faults.iter().filter(|fault| fault.action == Action::Restart).map(measure).collect()
    }

    fn summarize_generator(&self, duration_us: i64) -> Generator {
        let shards = self.shards.iter();
        let get_utilization = |shard: &ShardEntry| {
            compute_ratio(shard.cpu_ms * 1000, duration_us.max(0) as u64 * shard.core_count as u64)
        };
        Generator {
            start_delay: summarize_spans(&self.start_delays),
            phone_count: shards.clone().map(|shard| shard.phone_count).sum(),
            sampled_phone_count: shards.clone().map(|shard| shard.sampled_phone_count).sum(),
            preloaded_record_count: shards.clone().map(|shard| shard.preloaded_record_count).sum(),
            preload_ms: shards.clone().map(|shard| shard.preload_ms).max().unwrap_or(0),
            cpu_utilization: shards.map(get_utilization).collect(),
        }
    }

    fn summarize_processes(&self, kind: ProcessKind) -> Vec<Resources> {
        let processes = self.samples.range((kind, 0)..=(kind, usize::MAX));
        let summarize = |(&(_, index), samples): (&(_, usize), &Vec<_>)| Resources {
            disk_bytes: (self.servers.get(&index))
                .filter(|_| kind == ProcessKind::Server)
                .map(|server| server.disk_bytes),
            ..summarize_samples(index, samples)
        };
        processes.map(summarize).collect()
    }
}

fn compute_percentiles(mut values: Vec<i64>) -> Percentiles {
    values.sort_unstable();
    Percentiles { p50: get_percentile(&values, 50), p99: get_percentile(&values, 99) }
}
