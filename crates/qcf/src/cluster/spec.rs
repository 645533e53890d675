//! What a cluster is created from.

use std::num::NonZero;

use qcf_protocol::{
    Parameters, SlotSettings, constants::DEFAULT_PERIOD_MS, parameters::get_default_mailbox_bits,
};
use qcf_server::config::DEFAULT_ROUND_TRIP_MS;
use serde::{Deserialize, Serialize};

use super::process::Program;

pub const DEFAULT_SERVER_COUNT: usize = 40;
pub const DEFAULT_RELAY_COUNT: usize = 3;
/// The reference deployment: 2,048 mailboxes.
pub const DEFAULT_USER_COUNT: u64 = 2_000_000;
const DEFAULT_RELAY_DELAY_MS: u64 = 50;
/// Twice the CPU time that one view costs one server.
const ROUND_TRIP_MS_PER_SERVER: u64 = 20;

/// The settings of a cluster, apart from its addresses.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    pub period_ms: u64,
    pub relay_delay_ms: u64,
    /// `None` selects [`estimate_round_trip_ms`].
    pub round_trip_ms: Option<u64>,
    /// The `qcf` command line, for the relays and the sink. `None` selects this executable.
    pub qcf_program: Option<Program>,
    /// Runs a server, given `--config FILE`. `None` selects `qcf server run`.
    pub server_program: Option<Program>,
    /// They replace those of `parameters`.
    #[serde(default = "get_default_slot_settings")]
    pub slot_settings: SlotSettings,
    pub parameters: Parameters,
}

impl Default for ClusterSpec {
    fn default() -> Self {
        Self {
            period_ms: DEFAULT_PERIOD_MS,
            relay_delay_ms: DEFAULT_RELAY_DELAY_MS,
            round_trip_ms: None,
            qcf_program: None,
            server_program: None,
            slot_settings: get_default_slot_settings(),
            parameters: Parameters::new(get_default_mailbox_bits(DEFAULT_USER_COUNT)),
        }
    }
}

impl ClusterSpec {
    pub(super) fn get_round_trip_ms(&self, server_count: usize) -> u64 {
        self.round_trip_ms.unwrap_or_else(|| estimate_round_trip_ms(server_count))
    }
}

fn get_default_slot_settings() -> SlotSettings {
    SlotSettings::LOCAL
}

/// Returns a `round_trip_ms` that `server_count` servers on this machine can meet. On loopback, a
/// message waits for a core instead of the network.
pub fn estimate_round_trip_ms(server_count: usize) -> u64 {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    (ROUND_TRIP_MS_PER_SERVER * server_count as u64 / core_count as u64).max(DEFAULT_ROUND_TRIP_MS)
}
