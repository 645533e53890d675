//! `qcf demo`: delivers a request before and after a third of the servers are killed.

use std::{
    ffi::OsString,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use qcf_protocol::roster::{get_fault_limit, get_quorum};
use serde_json::{Value, json};

use crate::{
    cli::run_captured,
    cluster::{
        Cleanup, Cluster, ClusterSpec, DEFAULT_RELAY_COUNT, DEFAULT_SERVER_COUNT, Guard, Program,
        Topology, kill_processes, poll_until,
    },
    outcome::{CommandResult, Exit, Format, OrBadInput, Report, print_line},
    progress::Progress,
    runtime::Interrupt,
    terminal::quote_text,
};

const REPORTER_ADDRESS: &str = "ada@news.example";
const FIRST_NOTE: &str = "I have the procurement files. Can we talk?";
const SECOND_NOTE: &str = "They raided the server rooms. Are you still there?";
/// Every client command has a shorter timeout of its own.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(600);
const OUTBOX_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct Arguments {
    /// The number of servers, 4 to 128
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SERVER_COUNT)]
    servers: usize,
    /// The first of at most 400 loopback ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

struct Demo {
    cluster: Cluster,
    interrupt: Interrupt,
    format: Format,
    start_time: Instant,
}

pub fn run(arguments: Arguments, format: Format) -> CommandResult {
    let start_time = Instant::now();
    let interrupt = Interrupt::install()?;
    let (topology, _ports) =
        Topology::allocate(arguments.base_port, arguments.servers, DEFAULT_RELAY_COUNT)
            .or_bad_input()?;
    let directory = tempfile::Builder::new().prefix("qcf-demo-").tempdir()?;
    let _guard =
        Guard::spawn(&Program::find_current()?, directory.path(), Cleanup::RemoveDirectory)?;
    let cluster = Cluster::create(directory.path(), ClusterSpec::default(), topology)?;
    cluster.check_all_ports().or_bad_input()?;
    Ok(Demo { cluster, interrupt, format, start_time }.run_steps()?)
}

impl Demo {
    fn run_steps(&self) -> Result<Report> {
        let server_count = self.cluster.get_server_count();
        let quorum = get_quorum(server_count);
        self.start_cluster()?;

        self.print_step(&format!("The reporter registers {REPORTER_ADDRESS}."));
        let maildir_root = self.cluster.get_layout().get_maildir_root();
        let options = [("--maildir-root", maildir_root.as_path())];
        let registration =
            self.show_command("reporter", &["register", REPORTER_ADDRESS], &options)?;

        self.print_step("An anonymous source sends her a request.");
        let first = self.send_request("source-1", FIRST_NOTE)?;
        let (leader, killed) = self.kill_servers()?;
        self.print_step(&format!("Another source sends a request through the remaining {quorum}."));
        let second = self.send_request("source-2", SECOND_NOTE)?;

        self.print_step("The servers mix and deliver both. Later, each source gets her receipt.");
        let requests = [
            self.collect_receipt("source-1", FIRST_NOTE, first)?,
            self.collect_receipt("source-2", SECOND_NOTE, second)?,
        ];

        self.print_step("The reporter fetches her mailbox, verifies it and decrypts.");
        let fetch = self.show_command("reporter", &["fetch"], &[])?;
        let inbox: Value = serde_json::from_str(
            &self.run_command("reporter", &["inbox"], &[], Format::Json)?.json,
        )?;
        let messages = inbox["messages"].as_array().context("the inbox lists no messages")?;
        for (request, note) in requests.iter().zip([FIRST_NOTE, SECOND_NOTE]) {
            let is_match = |message: &Value| {
                message["note"] == note && message["position"] == request["receipt"]["position"]
            };
            ensure!(messages.iter().any(is_match), "the inbox lacks the request {note:?}");
        }

        let text = format!(
            "\nBoth requests were decrypted at the positions on their receipts, with {} of \
             {server_count} servers killed.\nAll processes and files are removed.",
            killed.len()
        );
        let json = json!({
            "servers": server_count, "leader": leader, "killed": killed,
            "registration": registration, "requests": requests, "fetch": fetch,
            "elapsed_ms": self.start_time.elapsed().as_millis(),
        });
        Ok(Report::new(json, text))
    }

    fn start_cluster(&self) -> Result<()> {
        let server_count = self.cluster.get_server_count();
        self.print_step(&format!(
            "Starting {server_count} servers, {DEFAULT_RELAY_COUNT} relays and a mail sink."
        ));
        let progress = Progress::start("Starting the servers");
        self.cluster.start(|message| {
            progress.set_message(message);
            self.interrupt.check()
        })?;
        drop(progress);
        let quorum = get_quorum(server_count);
        self.print_detail(&format!("They generated a master key that takes {quorum} to use."));
        Ok(())
    }

    /// Kills the leader and the servers at the following indexes, as many as the network tolerates.
    fn kill_servers(&self) -> Result<(usize, Vec<usize>)> {
        let server_count = self.cluster.get_server_count();
        let leader =
            self.cluster.get_status_with_leader()?.leader.context("no server reports a leader")?;
        let offsets = 0..get_fault_limit(server_count);
        let killed: Vec<_> = offsets.map(|offset| (leader + offset) % server_count).collect();
        let processes = killed.iter().map(|&index| self.cluster.get_server(index));
        kill_processes(&processes.collect::<Result<Vec<_>>>()?)?;
        self.print_step(&format!("{} of {server_count} servers are killed.", killed.len()));
        self.print_detail(&format!("SIGKILL to servers {killed:?}; the leader was {leader}."));
        Ok((leader, killed))
    }

    /// Returns once the servers have accepted the request, which is all that its source waits for.
    fn send_request(&self, profile: &str, note: &str) -> Result<Value> {
        let arguments = ["send", REPORTER_ADDRESS, "--note", note, "--no-wait"];
        self.show_command(profile, &arguments, &[])
    }

    fn collect_receipt(&self, profile: &str, note: &str, acceptance: Value) -> Result<Value> {
        let send = poll_until(COMMAND_TIMEOUT, || {
            let outbox = self.run_command(profile, &["outbox"], &[], Format::Json)?;
            let entry = serde_json::from_str::<Value>(&outbox.json)?["entries"][0].take();
            if entry["outcome"] != "unknown" {
                return Ok(Some(entry));
            }
            thread::sleep(OUTBOX_POLL_INTERVAL);
            Ok(None)
        })?;
        let send = send.with_context(|| format!("the request {note:?} was not delivered"))?;
        let id = send["id"].as_str().context("the outbox entry has no id")?;
        let receipt_file = self.cluster.get_layout().get_root().join(format!("{profile}.receipt"));
        let options = [("--", receipt_file.as_path())];
        self.run_command(profile, &["receipt", "export", id], &options, Format::Json)?;
        let receipt = self.show_command(profile, &["receipt", "verify"], &options)?;
        Ok(json!({ "note": note, "acceptance": acceptance, "send": send, "receipt": receipt }))
    }

    /// Prints a client command and its text, and returns its JSON.
    fn show_command(
        &self,
        profile: &str,
        arguments: &[&str],
        path_options: &[(&str, &Path)],
    ) -> Result<Value> {
        let quote_word =
            |word: &&str| if word.contains(' ') { format!("{word:?}") } else { word.to_string() };
        let words: Vec<_> = arguments.iter().map(quote_word).collect();
        self.print_detail(&format!("$ qcf {}", words.join(" ")));
        let report = self.run_command(profile, arguments, path_options, self.format)?;
        self.print_detail(report.text.trim_end());
        let json: Value = serde_json::from_str(&report.json)?;
        let is_done = report.exit == Exit::Done || json["is_accepted"] == true;
        ensure!(is_done, "`qcf {}` ended as {:?}", arguments[0], report.exit);
        Ok(json)
    }

    /// Runs a client command on a thread of this process, so that it cannot outlive the demo and an
    /// interrupt need not wait for it.
    fn run_command(
        &self,
        profile: &str,
        arguments: &[&str],
        path_options: &[(&str, &Path)],
        format: Format,
    ) -> Result<Report> {
        let layout = self.cluster.get_layout();
        let (network_file, profile) = (layout.get_network_file(), layout.get_root().join(profile));
        let common_options = [("--network", network_file.as_path()), ("--profile", &profile)];
        let mut command_line: Vec<OsString> = arguments.iter().map(Into::into).collect();
        for (option, path) in common_options.iter().chain(path_options) {
            command_line.extend([option.into(), path.into()]);
        }
        let command = thread::spawn(move || run_captured(command_line, format));
        poll_until(COMMAND_TIMEOUT, || {
            self.interrupt.check()?;
            Ok(command.is_finished().then_some(()))
        })?
        .with_context(|| format!("`qcf {}` timed out", arguments[0]))?;
        let result = command.join().map_err(|_| anyhow!("`qcf {}` panicked", arguments[0]))?;
        result.map_err(|error| error.cause)
    }

    fn print_step(&self, text: &str) {
        let elapsed_s = self.start_time.elapsed().as_secs_f64();
        print_line(self.format, &format!("\n[{elapsed_s:5.1} s] {text}"));
    }

    fn print_detail(&self, text: &str) {
        print_line(self.format, &quote_text(text, "          "));
    }
}
