//! The exchange: a write-once file store on the collector, through which the hosts of a replay
//! share the network file, agree on times and upload results. Reading a file waits until it exists.

mod client;
mod server;

use qcf_protocol::Digest;
use serde::{Deserialize, Serialize};

pub use self::{
    client::{CodeStream, Exchange},
    server::serve_exchange,
};

/// One invocation of the collector. Requests name its `id`, so no file passes between two of them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    pub id: u64,
    /// Covers the plan, the traces and the delays, which must be equal on all hosts.
    pub input_digest: Digest,
}

/// The files of the exchange. Those from `Active` on exist once for each trace, and appear in this
/// order.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Topic {
    /// The text of the network file, from the first server that finishes the ceremony.
    Network,
    /// Why a host failed.
    Failure,
    /// The host with this index in `Plan::list_hosts` needs the exchange no longer.
    Exit(usize),
    /// This server is active.
    Active(usize),
    /// The cluster serves. Holds whether the backlog has yet to be preloaded.
    Open,
    /// This shard has registered its phones and preloaded its mailboxes.
    Ready(usize),
    /// Only for a cold start: every server restarts with its data evicted from the page cache.
    Evict,
    /// This server is active again after `Evict`.
    Evicted(usize),
    /// Time 0 in Unix milliseconds.
    Start,
    /// The server that "leader" means in the fault with this index.
    Leader(usize),
    /// Every operation of this shard has ended.
    Drained(usize),
    /// The trace is over, and its faults end.
    Restore,
    /// This shard has resolved its unknown sends, and makes no further call in this trace.
    Resolved(usize),
    ShardHistory(usize),
    RelayHistory(usize),
    /// A height that covers every operation.
    FinalHeight,
    ServerLogs(usize),
    ServerHistory(usize),
    /// The `server` line of the history.
    ServerState(usize),
    /// A [`Reference`], or null if no honest server dumped its logs.
    Reference,
    ReferenceLogs,
    Done,
}

/// The server whose dump lists every leaf, and a height above those of all other dumps.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reference {
    pub server: usize,
    pub height: u64,
}

impl Topic {
    /// Returns the file name of this topic for the trace at `trace_index`.
    pub fn format_name(self, trace_index: usize) -> String {
        let name = serde_json::json!(self).to_string().replace(|c: char| !c.is_alphanumeric(), "");
        match self {
            Self::Network | Self::Failure | Self::Exit(_) => name,
            _ => format!("{trace_index}-{name}"),
        }
    }
}
