//! The history lines that the supervisors of servers and relays write.
//! Times are microseconds from time 0 on the supervisor's clock.

use std::collections::BTreeMap;

use qcf_protocol::{
    Digest, LogId, ServerIndex,
    mixing::{Fingerprint, ManifestEntry},
};
use serde::{Deserialize, Serialize};

use super::Encoded;
use crate::trace::{Action, Mode};

/// A fault that was applied to one server. It stays in force until it is undone or until
/// `Run::restore_us`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultEntry {
    pub server: usize,
    pub scheduled_us: i64,
    /// When the action had taken effect.
    pub applied_us: i64,
    pub action: Action,
    pub mode: Option<Mode>,
    /// Whether the trace named the server as "leader".
    pub is_leader: bool,
}

/// A server process that exited although no fault killed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CrashEntry {
    pub server: usize,
    pub at_us: i64,
    pub reason: String,
}

/// The resource use of one process, taken once a second, or more often while a server recovers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampleEntry {
    pub process: ProcessKind,
    pub index: usize,
    pub at_us: i64,
    /// Counters restart from 0 when this changes.
    pub pid: i32,
    pub cpu_ms: u64,
    pub memory_bytes: u64,
    /// Read from storage, not from the page cache.
    #[serde(default)]
    pub disk_read_bytes: u64,
    /// The disk space of a server's data and key directories, without its audit cache. `None` for a relay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk_bytes: Option<u64>,
    /// `None` for a relay, and in a history whose `disk_bytes` includes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audit_cache_bytes: Option<u64>,
    /// `None` for a relay, and for a server that did not answer.
    pub status: Option<StatusSample>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessKind {
    Server,
    Relay,
    /// Before version 4.
    Mix,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StatusSample {
    /// `false` while the server is recovering.
    pub is_active: bool,
    pub height: u64,
    /// The multiple of `round_trip_ms` that the consensus timeouts derive from.
    #[serde(default)]
    pub timeout_factor: u32,
    /// How often the server has disconnected a peer that provably broke the protocol.
    #[serde(default)]
    pub blocked_peer_count: u64,
    /// The servers whose signature on an invalid proof of mixing this one has seen.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blamed_servers: Vec<ServerIndex>,
    pub peer_messages_sent: u64,
    pub peer_bytes_sent: u64,
    /// The part of the peer traffic that is votes and certificates.
    pub agreement_messages_sent: u64,
    pub agreement_bytes_sent: u64,
}

/// A checkpoint at the time that one server began to serve it. A server can skip checkpoints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitEntry {
    pub server: usize,
    /// The server does not know time 0.
    pub unix_ms: u64,
    pub epoch: u64,
    pub view: u64,
    pub height: u64,
    /// The block's agreed time in Unix milliseconds, which is when its leader proposed it.
    pub time_ms: u64,
    /// The leaders of the views since this server's previous commit. The last is that of `view`.
    pub leaders: Vec<ServerIndex>,
    /// The servers that a penalty excludes from leading the next view.
    pub excluded_leaders: Vec<ServerIndex>,
}

/// The state of one server after the faults were undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerEntry {
    pub server: usize,
    /// `false` if the server was ever Byzantine in this replay.
    pub is_honest: bool,
    /// How many times the server lied in each mode.
    pub lie_counts: BTreeMap<Mode, u64>,
    pub disk_bytes: u64,
    /// The height of the dump, which is `Run::final_height` or more. `None` if the server did not
    /// get there or could not read its logs; `error` then says why, and it has no `log` lines.
    pub height: Option<u64>,
    pub error: Option<String>,
}

/// One non-empty mailbox log, read record by record from one server's disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub server: usize,
    pub log: LogId,
    pub length: u64,
    /// The Merkle root, computed by the lab from the records.
    pub root: Digest,
    /// The leaf hash of every record. Only the reference server lists them; it is honest, and is
    /// read after all others, so that their logs are prefixes of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaves: Option<Encoded<Vec<Digest>>>,
}

/// A batch of which the reference server has envelopes or a manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchEntry {
    pub slot: u64,
    pub index: u16,
    /// `None` if the envelopes have been deleted.
    pub envelope_count: Option<u64>,
    /// The period of its records.
    pub period: u32,
    #[serde(deserialize_with = "deserialize_manifest")]
    pub manifest: Encoded<Vec<ManifestEntry>>,
}

fn deserialize_manifest<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Encoded<Vec<ManifestEntry>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum StoredManifest {
        Current(Encoded<Vec<ManifestEntry>>),
        Version4(Encoded<Vec<(u16, u32, [u8; 4])>>),
    }
    let convert_entry = |(mailbox, position, prefix)| ManifestEntry {
        mailbox,
        position,
        fingerprint: Fingerprint::Unsalted(prefix),
    };
    Ok(match StoredManifest::deserialize(deserializer)? {
        StoredManifest::Current(entries) => entries,
        StoredManifest::Version4(it) => Encoded(it.0.into_iter().map(convert_entry).collect()),
    })
}
