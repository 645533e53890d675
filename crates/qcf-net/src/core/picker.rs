//! The random choice of servers.

use std::time::Duration;

use qcf_protocol::ServerIndex;
use rand::{rngs::StdRng, seq::SliceRandom};

use super::{Operation, RoundTrips};
use crate::retry::Backoff;

/// The first and the last ceiling of the delay between retries once every server has been asked.
const RETRY_BACKOFF: [RoundTrips; 2] = [RoundTrips(2), RoundTrips(20)];

/// Draws servers uniformly without replacement, in rounds.
pub(super) struct ServerPicker {
    remaining: Vec<ServerIndex>,
    round_count: usize,
    backoff: Backoff,
    rng: StdRng,
}

impl ServerPicker {
    pub fn new(operation: &Operation) -> Self {
        let backoff = create_retry_backoff(operation);
        let mut rng = operation.core.create_schedule_rng();
        Self { remaining: shuffle_roster(operation, &mut rng), round_count: 1, backoff, rng }
    }

    /// Returns a picker that finishes this round in the same order, with independent delays.
    pub fn copy_order(&self, operation: &Operation) -> Self {
        Self { remaining: self.remaining.clone(), ..Self::new(operation) }
    }

    /// Returns a server that `is_eligible` and has not been drawn before.
    pub fn draw_untried(
        &mut self,
        is_eligible: impl Fn(ServerIndex) -> bool,
    ) -> Option<ServerIndex> {
        if self.round_count > 1 { None } else { self.draw_from_round(&is_eligible) }
    }

    /// Returns a server that `is_eligible`, starting another round if this one has none left.
    pub fn draw(
        &mut self,
        operation: &Operation,
        is_eligible: impl Fn(ServerIndex) -> bool,
    ) -> Option<ServerIndex> {
        self.draw_from_round(&is_eligible).or_else(|| {
            self.remaining = shuffle_roster(operation, &mut self.rng);
            self.round_count += 1;
            self.draw_from_round(&is_eligible)
        })
    }

    /// Counts `server` as drawn in this round.
    pub fn skip_server(&mut self, server: ServerIndex) {
        self.remaining.retain(|&other| other != server);
    }

    /// Makes `server` the next to be drawn, because its request never reached it.
    pub fn undo_draw(&mut self, server: ServerIndex) {
        self.remaining.push(server);
    }

    /// Returns the delay before a server is asked again, or `None` while some have not been asked.
    pub fn draw_retry_delay(&mut self) -> Option<Duration> {
        (self.round_count > 1).then(|| self.draw_backoff_delay())
    }

    /// Returns a jittered delay that grows with each call.
    pub fn draw_backoff_delay(&mut self) -> Duration {
        self.backoff.draw_delay(&mut self.rng)
    }

    fn draw_from_round(
        &mut self,
        is_eligible: &impl Fn(ServerIndex) -> bool,
    ) -> Option<ServerIndex> {
        std::iter::from_fn(|| self.remaining.pop()).find(|&server| is_eligible(server))
    }
}

pub(super) fn create_retry_backoff(operation: &Operation) -> Backoff {
    operation.create_backoff(RETRY_BACKOFF)
}

fn shuffle_roster(operation: &Operation, rng: &mut StdRng) -> Vec<ServerIndex> {
    let server_count = operation.get_network().get_config().roster.members.len();
    let mut servers: Vec<_> = (0..server_count as ServerIndex).collect();
    servers.shuffle(rng);
    servers
}
