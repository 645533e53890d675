//! Timeouts and the choice of message patterns.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Message patterns. Only the defaults are tested against lying servers, so the others are for
/// measurements in the lab, and `qcf server run` refuses them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub vote_routing: VoteRouting,
    pub dissemination: Dissemination,
}

/// Who receives votes and certificates. `journal/decisions/vote-routing.md` has the measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VoteRouting {
    /// Every server sends its votes and every certificate to every other. Off: it doubles the
    /// messages of `LazyCertificates` for no lower latency. It is the engine's own pattern, kept to
    /// compare.
    AllToAll,
    /// Votes go to everyone; a certificate goes only to the next leader, and to servers whose votes
    /// show that they lack it.
    #[default]
    LazyCertificates,
    /// Votes go to the next three leaders, who send the certificates. Its messages grow linearly
    /// with the roster. Off: it adds half a round trip to the median receipt, and more at p99.
    /// Three faulty collectors also delay every view of theirs. At about 100 servers it halves
    /// each server's CPU time per block, and would be worth making an agreed parameter.
    Collectors,
}

/// How records reach the voters. `journal/decisions/dissemination.md` has the measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dissemination {
    /// Records go to the next leaders, who send whole blocks. It needs fewer messages at low rates.
    /// Off: the leader's uplink limits throughput. It is the baseline's pattern, kept to
    /// compare.
    WholeBlocks,
    /// The server that takes a record sends it to everyone, and proposals name records by id.
    #[default]
    Gossip,
}

/// Every consensus timeout, as a multiple of the longest usual round trip between two servers.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub round_trip: Duration,
}

impl Timeouts {
    /// The time between two blocks on a network that is fast enough. Half of it is the mean wait of
    /// a record.
    pub fn get_block_interval(&self) -> Duration {
        self.scale(1.5)
    }

    /// How long a leader with nothing to propose waits for a record or nonce.
    pub fn get_idle_wait(&self) -> Duration {
        self.scale(2.6)
    }

    /// One hop for the leader to enter the view, the idle wait, one hop for the proposal, and
    /// slack.
    pub fn get_leader_timeout(&self) -> Duration {
        self.scale(4.0)
    }

    /// The leader timeout, one hop for the votes and one round trip to fetch a missing block.
    pub fn get_certification_timeout(&self) -> Duration {
        self.scale(5.5)
    }

    /// A leader is blamed if its view is not final after this long. An honest leader needs 5.75 round
    /// trips at most, but at 6, overloaded servers blamed many (`journal/decisions/leader-timing.md`).
    pub fn get_finalization_timeout(&self) -> Duration {
        self.scale(10.0)
    }

    /// A server that has cast no vote for this long shows that it is up.
    pub fn get_heartbeat_interval(&self) -> Duration {
        self.scale(2.8)
    }

    /// A leader that was silent this long is skipped at once. A server that crashed before a leader
    /// timeout has been silent for 4 round trips when the next view starts.
    pub fn get_silence_timeout(&self) -> Duration {
        self.scale(3.8)
    }

    /// The engine's own limit of silence, which it requires to exceed its other timeouts.
    pub fn get_skip_timeout(&self) -> Duration {
        self.scale(6.0)
    }

    /// The time after which a vote or a request to a peer is repeated.
    pub fn get_retry_interval(&self) -> Duration {
        self.scale(3.0)
    }

    pub fn scale(&self, round_trip_count: f64) -> Duration {
        self.round_trip.mul_f64(round_trip_count)
    }
}
