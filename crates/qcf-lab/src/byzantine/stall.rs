//! Votes, so that it counts as alive, but as leader proposes nothing or at the last moment.

use std::time::Duration;

use parking_lot::Mutex;
use qcf_consensus::Timeouts;

use super::behavior::{Behavior, RoundRobin, Server};

/// Outlasts every view.
const ENDLESS_DELAY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Stall {
    variants: RoundRobin,
    /// The delay of the turn that follows this height. The replica asks many times in one turn.
    turn: Mutex<Option<(u64, Duration)>>,
}

impl Behavior for Stall {
    fn get_proposal_delay(&self, server: &Server) -> Duration {
        let height = server.replica.get_tip().map_or(0, |tip| tip.checkpoint.header.height);
        let mut turn = self.turn.lock();
        // The block before the turn is committed during it.
        if let Some((_, delay)) = turn.filter(|(first_height, _)| height <= first_height + 1) {
            return delay;
        }
        let timeouts = Timeouts { round_trip: server.replica.get_round_trip() };
        // Leaves half a round trip for the proposal to travel, and a quarter for the sync.
        let last_moment = timeouts.get_leader_timeout() - timeouts.scale(0.75);
        server.record_lie();
        turn.insert((height, self.variants.select_variant(&[last_moment, ENDLESS_DELAY]))).1
    }
}
