//! Decides when, and how many, peers are asked for their status.

use super::time::{RoundTrips, Time};

/// The peers asked in one round, unless all are.
const SAMPLE_PEER_COUNT: usize = 4;
const URGENT_INTERVAL: RoundTrips = RoundTrips(3.0);
/// Renews the `ClockMonitor`'s sample of each of 40 peers about every 100 s.
const ROUTINE_INTERVAL: RoundTrips = RoundTrips(100.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// The signing fence needs the responses of a quorum.
    AllPeers,
    /// This server may have missed a checkpoint, or lacks samples of the peers' clocks.
    SomePeers,
    Routine,
}

#[derive(Default)]
pub struct StatusPoller {
    /// `None` if a round is due at once.
    last_round_ms: Option<u64>,
}

impl StatusPoller {
    /// Returns the number of random peers to ask now.
    pub fn poll_round(&mut self, urgency: Urgency, time: &Time) -> usize {
        let interval = if urgency == Urgency::Routine { ROUTINE_INTERVAL } else { URGENT_INTERVAL };
        if self.last_round_ms > Some(time.subtract(interval)) {
            return 0;
        }
        self.last_round_ms = Some(time.now_ms);
        if urgency == Urgency::AllPeers { usize::MAX } else { SAMPLE_PEER_COUNT }
    }

    /// Makes the next round due at once, as when another link may follow the one just received.
    pub fn request_round(&mut self) {
        self.last_round_ms = None;
    }
}
