//! Writes traces, runs `qcf-lab` in a temporary directory, and reads its results.

use std::{
    collections::BTreeMap,
    fs::File,
    ops::Range,
    path::PathBuf,
    process::{Command, Output, Stdio},
};

use qcf_io::testing::acquire_slot;
use qcf_lab::{
    history::{CommitEntry, Entry, Run, SampleEntry, read_history},
    trace::Mode,
};
use serde_json::{Value, json};

/// Replay is open-loop, so a cluster that lacks cores falls behind and misses its timeouts.
const CORES_PER_CLUSTER: usize = 4;
const SLOT_PATH_PREFIX: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/qcf-lab");

/// A temporary directory, and permission to run one cluster. A test holds at most one at a time.
pub struct Lab {
    directory: tempfile::TempDir,
    _slot: File,
}

/// The results of one trace.
pub struct Replayed {
    pub report: Value,
    pub run: Run,
    pub entries: Vec<Entry>,
}

impl Lab {
    pub fn create() -> Self {
        Self {
            _slot: acquire_slot(SLOT_PATH_PREFIX, CORES_PER_CLUSTER),
            directory: tempfile::tempdir().unwrap(),
        }
    }

    /// For a trace that needs its restarted servers soon. A starting server's syncs can take longer
    /// than the trace while other programs write to its file system.
    pub fn create_in_memory() -> Self {
        let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        Self { _slot: acquire_slot(SLOT_PATH_PREFIX, CORES_PER_CLUSTER), directory }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Writes `NAME.jsonl`, with `events` sorted by time.
    pub fn write_trace(&self, name: &str, mut header: Value, mut events: Vec<Value>) {
        header["op"] = "config".into();
        events.sort_by_key(|event| event["at_ms"].as_u64());
        let text: String = [header].iter().chain(&events).map(|line| format!("{line}\n")).collect();
        std::fs::write(self.get_path(&format!("{name}.jsonl")), text).unwrap();
    }

    /// `arguments` are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_qcf-lab"));
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Replays `NAME.jsonl`, and expects exit code 0.
    pub fn replay(&self, name: &str, options: &str) -> Replayed {
        let files = format!("--history {name}.history.jsonl --report {name}.report.json");
        expect_exit(&self.run(&format!("replay {name}.jsonl --dir cluster {files} {options}")), 0);
        self.read_results(name)
    }

    pub fn read_results(&self, name: &str) -> Replayed {
        let report = std::fs::read(self.get_path(&format!("{name}.report.json"))).unwrap();
        let (run, entries) =
            read_history(&self.get_path(&format!("{name}.history.jsonl"))).unwrap();
        let entries = entries.map(|entry| entry.unwrap().1).collect();
        Replayed { report: serde_json::from_slice(&report).unwrap(), run, entries }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("The history and the logs are in {}", self.directory.path().display());
        }
    }
}

impl Replayed {
    pub fn get_verdict(&self, promise: &str) -> &Value {
        let mut verdicts = self.report["verdicts"].as_array().unwrap().iter();
        verdicts.find(|verdict| verdict["promise"] == promise).unwrap()
    }

    pub fn list_servers_that_lied(&self, mode: Mode) -> Vec<usize> {
        let servers = self.entries.iter().filter_map(|entry| match entry {
            Entry::Server(server) if server.lie_counts.contains_key(&mode) => Some(server.server),
            _ => None,
        });
        servers.collect()
    }

    /// Returns the commits of each server in turn, in order of height.
    pub fn list_commits(&self) -> Vec<&CommitEntry> {
        let commits = self.entries.iter().filter_map(|entry| match entry {
            Entry::Commit(commit) => Some(commit),
            _ => None,
        });
        commits.collect()
    }
}

/// Returns the standard error.
pub fn expect_exit(output: &Output, code: i32) -> String {
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert_eq!(output.status.code(), Some(code), "{stdout}\n{stderr}");
    stderr.into_owned()
}

/// Expects that each of `promises` holds, which one that the trace did not exercise does not.
#[track_caller]
pub fn expect_holds(replayed: &Replayed, promises: &[&str]) {
    for promise in promises {
        let verdict = replayed.get_verdict(promise);
        assert_eq!(verdict["status"], "holds", "{verdict}");
    }
    // The bounds on memory and disk alone would exercise P6.
    if promises.contains(&"P6") {
        expect_note(replayed, "P6", " stalled for ");
    }
}

#[track_caller]
pub fn expect_note(replayed: &Replayed, promise: &str, text: &str) {
    let notes = replayed.get_verdict(promise)["notes"].to_string();
    assert!(notes.contains(text), "no note of {promise} holds {text:?}: {notes}");
}

pub fn expect_no_failure(replayed: &Replayed, expected_counts: &[(&str, usize)]) {
    let report = &replayed.report;
    for (operation, count) in expected_counts {
        let summary = &report[operation];
        assert_eq!(
            (&summary["count"], &summary["failed"]),
            (&json!(count), &json!(0)),
            "{operation}"
        );
    }
    assert_eq!(report["crashes"], json!([]));
    for entry in &replayed.entries {
        if let Entry::Server(server) = entry {
            assert_eq!(server.error, None);
        }
    }
}

/// Counts how often any of `servers` disconnected a peer that broke the protocol.
pub fn count_disconnections(replayed: &Replayed, servers: Range<usize>) -> u64 {
    let mut counts = BTreeMap::new();
    for entry in &replayed.entries {
        if let Entry::Sample(SampleEntry { index, status: Some(status), .. }) = entry {
            counts.insert(*index, status.blocked_peer_count);
        }
    }
    counts.range(servers).map(|(_, count)| count).sum()
}

pub fn create_send(at_ms: u64, user: u64) -> Value {
    json!({"at_ms": at_ms, "op": "send", "to": format!("user{user}@example.org"), "body_bytes": 40})
}

pub fn create_fetch(at_ms: u64, user: u64, offline_s: u64) -> Value {
    let address = format!("user{user}@example.org");
    json!({"at_ms": at_ms, "op": "fetch", "address": address, "offline_s": offline_s})
}

pub fn create_register(at_ms: u64, user: u64) -> Value {
    json!({"at_ms": at_ms, "op": "register", "address": format!("user{user}@example.org")})
}

pub fn create_fault(at_ms: u64, action: &str, nodes: Value) -> Value {
    json!({"at_ms": at_ms, "op": "fault", "action": action, "nodes": nodes})
}

pub fn create_mode_fault(at_ms: u64, mode: Mode, nodes: Value) -> Value {
    let mut fault = create_fault(at_ms, "byzantine", nodes);
    fault["mode"] = json!(mode);
    fault
}
