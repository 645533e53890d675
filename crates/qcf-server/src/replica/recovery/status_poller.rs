//! Decides when, and how many, peers are asked for their status.

use crate::replica::time::{RoundTrips, Time};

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

    /// Makes the next round due at once, as when another transition may follow the one just received.
    pub fn request_round(&mut self) {
        self.last_round_ms = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::Fixture;

    #[test]
    fn urgency_sets_the_interval_and_the_number_of_peers() {
        let (mut fixture, mut poller) = (Fixture::new(4), StatusPoller::default());
        assert_eq!(poller.poll_round(Urgency::AllPeers, &fixture.time), usize::MAX);
        fixture.advance_time(299);
        assert_eq!(poller.poll_round(Urgency::SomePeers, &fixture.time), 0);
        fixture.advance_time(1);
        assert_eq!(poller.poll_round(Urgency::Routine, &fixture.time), 0);
        assert_eq!(poller.poll_round(Urgency::SomePeers, &fixture.time), SAMPLE_PEER_COUNT);
        poller.request_round();
        assert_eq!(poller.poll_round(Urgency::Routine, &fixture.time), SAMPLE_PEER_COUNT);
    }
}
