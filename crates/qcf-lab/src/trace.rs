//! The trace format: a header, then operations and faults sorted by time, as JSON Lines.

use std::{
    collections::BTreeSet,
    io::{BufRead, Write},
    num::NonZero,
    path::Path,
};

use qcf_protocol::{
    Parameters, SlotSettings,
    address::Address,
    constants::{MAX_NOTE_SIZE, MAX_SERVER_COUNT, MAX_SLOT_S, MIN_SERVER_COUNT},
    parameters::get_default_mailbox_bits,
};
use serde::{Deserialize, Serialize};

use crate::{holds::Hold, phone::PhoneLink, regions::Regions, send::FREE_SETTINGS};

/// At this difficulty every counter solves a record's puzzle. Verifying costs as much as at any other.
pub const FREE_RECORD_DIFFICULTY: u32 = 4;

/// The slot of the profiles `slots` and `hot-spot` at scale 1.
pub const FULL_SLOT_S: u32 = 600;

/// A parsed and validated trace.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    pub header: Header,
    pub events: Vec<Event>,
}

/// The first line of a trace.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub nodes: usize,
    pub users: u64,
    #[serde(default)]
    pub history_s: u64,
    #[serde(default)]
    pub history_rate: f64,
    #[serde(default)]
    pub history_skewed: bool,
    /// The cover that each mailbox received in each hour of `history_s`, beside `history_rate`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_cover_per_hour: Option<f64>,
    /// The expired cover records in each mailbox that precede a direct backlog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_records: Option<usize>,
    /// Whether every server restarts before time 0, with its data evicted from the page cache.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cold_start: bool,
    /// The length of a slot, if it is not one second. Time 0 is then the start of a slot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot_s: Option<u32>,
    /// A slot has the cover of one of [`FULL_SLOT_S`], so that a short one can hold its sends.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub compressed_slot: bool,
    /// Seeds the backlog.
    #[serde(default)]
    pub seed: u64,
    /// The reporter count of the model that generated the sends. With it, a skewed backlog is
    /// drawn from that model; without it, from the recipients of the trace's sends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reporters: Option<u64>,
    /// Each reporter stands for this many consecutive ranks of a larger network. `None` means 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ranks_per_reporter: Option<NonZero<u16>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ramp: Option<Ramp>,
    /// The addresses that share the desk mailbox.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub desks: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference_phones: Option<ReferencePhones>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Hold>,
    #[serde(flatten)]
    pub regions: Regions,
}

/// How many of a trace's phones are reference phones, and their link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReferencePhones {
    pub count: usize,
    #[serde(flatten)]
    pub link: PhoneLink,
}

/// Makes the send rate react to latency: see docs/development/lab-formats.md.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ramp {
    pub step_s: u64,
    pub p99_limit_ms: u64,
    pub overload_s: u64,
    /// Sends per second after the overload.
    pub recovery_rate: f64,
}

/// One line after the header.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub at_ms: u64,
    #[serde(flatten)]
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operation {
    Send {
        to: String,
        body_bytes: usize,
    },
    Fetch {
        address: String,
        offline_s: u64,
        /// Whether no person waits for the result.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_background: bool,
        /// Whether the phone also gets the terms and uploads padding, as a sync does.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_upload: bool,
    },
    Register {
        address: String,
    },
    Fault(Fault),
    /// A fault of the separate mixes of release 0.3. It has no effect.
    MixFault {},
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub action: Action,
    /// May be omitted for `heal`, which then applies to every server.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nodes: Option<Target>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mode: Option<Mode>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "`nodes` must be a list of server indexes or \"leader\"")]
pub enum Target {
    Indexes(Vec<usize>),
    Role(Role),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Restart,
    Pause,
    Resume,
    Isolate,
    Heal,
    Wipe,
    Rollback,
    Byzantine,
}

/// The ways in which a Byzantine server lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Equivocate,
    Withhold,
    Stall,
    Censor,
    ForgeShare,
    SlowShare,
    StaleRead,
    TruncateRead,
    ForgeReceipt,
    FalseRefusal,
    Flood,
    Garbage,
    Exhaust,
    ForgeCertificate,
    FloodRecords,
    InvalidBlock,
    ForgeAttestation,
    EquivocateHop,
    WithholdMixing,
    TrickleMixing,
    FalseComplaint,
    ForgeAcceptance,
    ForgeManifest,
    ForgeHop,
    RepeatRow,
    ForgeDecryptionShare,
    ForgePlaintext,
    ForgeCheckShare,
    ForgeDealing,
}

impl Mode {
    /// The modes that attack the peer network itself. No profile uses them.
    pub const PEER_ABUSE: [Mode; 2] = [Mode::Flood, Mode::Garbage];
    /// The modes of the profile `hostile`, which try to stall the honest servers.
    pub const HOSTILE: [Mode; 4] =
        [Mode::ForgeCertificate, Mode::Exhaust, Mode::FloodRecords, Mode::InvalidBlock];
    /// The modes that the other profiles cycle through.
    pub const IN_PROFILES: [Mode; 10] = [
        Mode::Equivocate,
        Mode::Withhold,
        Mode::Stall,
        Mode::Censor,
        Mode::ForgeShare,
        Mode::SlowShare,
        Mode::StaleRead,
        Mode::TruncateRead,
        Mode::ForgeReceipt,
        Mode::FalseRefusal,
    ];
    /// A server can have one of these beside one of the others.
    pub const OF_MIXING: [Mode; 13] = [
        Mode::ForgeHop,
        Mode::ForgeAttestation,
        Mode::EquivocateHop,
        Mode::WithholdMixing,
        Mode::TrickleMixing,
        Mode::FalseComplaint,
        Mode::ForgeAcceptance,
        Mode::ForgeManifest,
        Mode::RepeatRow,
        Mode::ForgeDecryptionShare,
        Mode::ForgePlaintext,
        Mode::ForgeCheckShare,
        Mode::ForgeDealing,
    ];
}

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("cannot read the trace {path}: {cause}")]
    Read { path: String, cause: std::io::Error },
    #[error("the trace is empty; its first line must be the header with \"op\":\"config\"")]
    Empty,
    #[error("trace line {line_number}: {reason}")]
    Invalid { line_number: usize, reason: String },
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum HeaderLine {
    Config(Header),
}

impl Trace {
    pub fn load(path: &Path) -> Result<Self, TraceError> {
        let file = std::fs::File::open(path)
            .map_err(|cause| TraceError::Read { path: path.display().to_string(), cause })?;
        Self::parse(std::io::BufReader::new(file))
    }

    /// Parses and validates a trace, and puts its addresses in canonical form.
    pub fn parse(reader: impl BufRead) -> Result<Self, TraceError> {
        let mut trace: Option<Trace> = None;
        for (index, line) in reader.lines().enumerate() {
            let to_error = |reason| TraceError::Invalid { line_number: index + 1, reason };
            let line = line.map_err(|error| to_error(error.to_string()))?;
            let line = line.trim_start_matches('\u{feff}').trim();
            match &mut trace {
                _ if line.is_empty() => {}
                Some(trace) => trace.push_line(line).map_err(to_error)?,
                None => {
                    let header = parse_header(line).map_err(to_error)?;
                    trace = Some(Trace { header, events: Vec::new() });
                }
            }
        }
        trace.ok_or(TraceError::Empty)
    }

    pub fn write(&self, mut writer: impl Write) -> std::io::Result<()> {
        serde_json::to_writer(&mut writer, &HeaderLine::Config(self.header.clone()))?;
        writer.write_all(b"\n")?;
        for event in &self.events {
            serde_json::to_writer(&mut writer, event)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    }

    pub fn get_duration_ms(&self) -> u64 {
        self.events.last().map_or(0, |event| event.at_ms)
    }

    /// Returns each fault with its time, in trace order.
    pub fn list_faults(&self) -> Vec<(u64, Fault)> {
        let select_fault = |event: &Event| match &event.operation {
            Operation::Fault(fault) => Some((event.at_ms, fault.clone())),
            _ => None,
        };
        self.events.iter().filter_map(select_fault).collect()
    }

    fn push_line(&mut self, line: &str) -> Result<(), String> {
        let mut event: Event = serde_json::from_str(line).map_err(|error| error.to_string())?;
        let previous_ms = self.get_duration_ms();
        if event.at_ms < previous_ms {
            return Err(format!(
                "at_ms {} follows at_ms {previous_ms}; the trace must be sorted by time",
                event.at_ms
            ));
        }
        match &mut event.operation {
            Operation::Send { body_bytes, .. } if *body_bytes > MAX_NOTE_SIZE => {
                return Err(format!("body_bytes {body_bytes} exceeds {MAX_NOTE_SIZE}"));
            }
            Operation::Send { to: address, .. }
            | Operation::Fetch { address, .. }
            | Operation::Register { address } => {
                let parsed = Address::parse(address).map_err(|error| error.to_string())?;
                parsed.as_str().clone_into(address);
            }
            Operation::Fault(fault) => fault.validate(self.header.nodes)?,
            Operation::MixFault {} => {}
        }
        self.events.push(event);
        Ok(())
    }
}

impl Header {
    pub fn get_slot_settings(&self) -> SlotSettings {
        let Some(slot_s @ 2..) = self.slot_s else { return FREE_SETTINGS };
        let default = SlotSettings::DEFAULT;
        let length_s = self.get_uncompressed_slot_s();
        SlotSettings {
            slot_s,
            pass_limit_per_s: default.pass_limit_per_s * length_s / slot_s,
            cover_per_mailbox_per_hour: default.cover_per_mailbox_per_hour * length_s / slot_s,
            ..FREE_SETTINGS
        }
    }

    /// Returns the time whose sends and cover one slot holds.
    pub fn get_uncompressed_slot_s(&self) -> u32 {
        if self.compressed_slot { FULL_SLOT_S } else { self.slot_s.unwrap_or(FREE_SETTINGS.slot_s) }
    }

    /// Returns the cover records that each mailbox holds before time 0.
    pub fn count_mailbox_cover(&self) -> u64 {
        (self.history_s as f64 / 3600.0 * self.history_cover_per_hour.unwrap_or(0.0)).round() as u64
    }

    /// Returns the records of all logs before time 0 in a network of the default size, with cover.
    pub fn count_initial_records(&self) -> u64 {
        let cover_count =
            self.count_mailbox_cover().saturating_mul(count_mailboxes(self.users).into());
        self.count_backlog_records().saturating_add(cover_count)
    }

    /// Returns the number of sends that the logs hold before time 0.
    pub fn count_backlog_records(&self) -> u64 {
        (self.history_s as f64 * self.history_rate).round() as u64
    }
}

/// Returns the default number of logs for `user_count` users, the desk mailbox included.
pub fn count_mailboxes(user_count: u64) -> u32 {
    Parameters::new(get_default_mailbox_bits(user_count)).get_layout(0).get_mailbox_count()
}

impl Ramp {
    /// Returns the limit of a whole send, so that waiting in its first step cannot hide an
    /// overload. It allows 2 s for the wait until the slot's end.
    pub fn get_send_limit_ms(&self) -> u64 {
        2 * self.p99_limit_ms + 2000
    }
}

impl Fault {
    fn validate(&self, server_count: usize) -> Result<(), String> {
        if self.action == Action::Byzantine && self.mode.is_none() {
            return Err("the action `byzantine` needs a `mode`".into());
        }
        match &self.nodes {
            None if self.action != Action::Heal => Err("missing field `nodes`".into()),
            Some(Target::Indexes(indexes)) => match indexes.iter().max() {
                Some(index) if *index >= server_count => {
                    Err(format!("server index {index} is out of range for {server_count} nodes"))
                }
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }
}

fn parse_header(line: &str) -> Result<Header, String> {
    let HeaderLine::Config(mut header) = serde_json::from_str(line)
        .map_err(|error| format!("expected the header with \"op\":\"config\": {error}"))?;
    if !(MIN_SERVER_COUNT..=MAX_SERVER_COUNT).contains(&header.nodes) {
        let nodes = header.nodes;
        return Err(format!(
            "nodes {nodes} is not between {MIN_SERVER_COUNT} and {MAX_SERVER_COUNT}"
        ));
    }
    if header.users == 0 || header.reporters == Some(0) {
        return Err("users and reporters must be at least 1".into());
    }
    if header.history_rate < 0.0 {
        return Err(format!("history_rate {} is negative", header.history_rate));
    }
    if let Some(rate) = header.history_cover_per_hour.filter(|rate| *rate < 0.0) {
        return Err(format!("history_cover_per_hour {rate} is negative"));
    }
    header.regions.validate(header.nodes).map_err(|error| error.to_string())?;
    if let Some(slot_s) = header.slot_s.filter(|slot_s| !(1..=MAX_SLOT_S).contains(slot_s)) {
        return Err(format!("slot_s {slot_s} is not between 1 and {MAX_SLOT_S}"));
    }
    if header.ramp.is_some_and(|ramp| ramp.step_s == 0) {
        return Err("ramp.step_s must be at least 1".into());
    }
    if let Some(phones) = header.reference_phones {
        phones.link.validate().map_err(|error| error.to_string())?;
    }
    let canonicalize = |text: &String| match Address::parse(text) {
        Ok(address) => Ok(address.as_str().to_owned()),
        Err(error) => Err(format!("desk {text:?}: {error}")),
    };
    header.desks = header.desks.iter().map(canonicalize).collect::<Result<_, _>>()?;
    Ok(header)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = r#"{"op":"config","nodes":4,"users":10,"history_s":3,"history_rate":2}"#;

    fn parse_lines(lines: &[&str]) -> Result<Trace, TraceError> {
        Trace::parse(lines.join("\r\n").as_bytes())
    }

    #[test]
    fn parses_every_operation_with_bom_crlf_and_blank_lines() {
        let trace = parse_lines(&[
            &format!("\u{feff}{HEADER}"),
            "",
            r#"{"at_ms":0,"op":"send","to":"A@Example.org","body_bytes":120}"#,
            r#"{"at_ms":0,"op":"fetch","address":"a@example.org","offline_s":14400}"#,
            r#"{"at_ms":1,"op":"register","address":"a@example.org"}"#,
            r#"{"at_ms":2,"op":"fault","action":"kill","nodes":[1,2]}"#,
            r#"{"at_ms":2,"op":"fault","action":"byzantine","nodes":"leader","mode":"censor"}"#,
            r#"{"at_ms":3,"op":"fault","action":"heal"}"#,
            r#"{"at_ms":3,"op":"mix_fault","action":"kill","mix":"entry","for_ms":3000}"#,
        ])
        .unwrap();
        assert_eq!(trace.header.count_backlog_records(), 6);
        let expected = Operation::Send { to: "a@example.org".into(), body_bytes: 120 };
        assert_eq!(trace.events[0].operation, expected);
        assert_eq!(trace.list_faults()[1].1.nodes, Some(Target::Role(Role::Leader)));

        let mut bytes = Vec::new();
        trace.write(&mut bytes).unwrap();
        assert_eq!(Trace::parse(bytes.as_slice()).unwrap(), trace);
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        let first = r#"{"at_ms":5,"op":"register","address":"a@example.org"}"#;
        for (line, expected) in [
            (r#"{"at_ms":4,"op":"register","address":"a@example.org"}"#, "sorted"),
            (r#"{"at_ms":5,"op":"send","to":"a@example.org","body_bytes":257}"#, "body_bytes"),
            (r#"{"at_ms":5,"op":"fault","action":"kill","nodes":[4]}"#, "out of range"),
            (r#"{"at_ms":5,"op":"fault","action":"kill","nodes":"all"}"#, "leader"),
            (r#"{"at_ms":5,"op":"fault","action":"kill"}"#, "nodes"),
            (r#"{"at_ms":5,"op":"fault","action":"byzantine","nodes":[0]}"#, "mode"),
            (r#"{"at_ms":5,"op":"delete"}"#, "delete"),
        ] {
            let message = parse_lines(&[HEADER, first, line]).unwrap_err().to_string();
            assert!(message.contains("line 3") && message.contains(expected), "{message}");
        }
        assert!(parse_lines(&[first]).unwrap_err().to_string().contains("header"));
        assert!(matches!(parse_lines(&[]), Err(TraceError::Empty)));
    }
}
