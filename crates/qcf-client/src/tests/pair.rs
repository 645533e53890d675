//! Two registered users on one simulation.

use std::sync::Arc;

use super::{
    simulation::Simulation,
    user::{PERIOD_MS, User, create_note, get_ada, get_bob},
};
use crate::Digest;

/// Ada, and Bob who is registered too.
pub struct Pair {
    pub simulation: Arc<Simulation>,
    pub ada: User,
    pub bob: User,
}

impl Pair {
    pub fn new() -> Self {
        let simulation = Simulation::new(4);
        let [ada, bob] = [get_ada(), get_bob()].map(|it| User::register(&simulation, &it));
        Self { simulation, ada, bob }
    }

    /// Sends anonymous requests from Ada to Bob, who fetches them.
    pub async fn send_requests(&self, count: usize) -> Vec<Digest> {
        let mut ids = Vec::new();
        for _ in 0..count {
            ids.extend(self.ada.send_saved(&get_bob(), "request").await.id);
        }
        self.bob.fetch_fresh().await;
        ids
    }

    pub async fn send_reply(&self, id: &Digest, text: &str) {
        let _ = self.bob.reply(id, &create_note(text)).await.unwrap();
    }

    /// Sends a request to Ada from a third profile.
    pub async fn send_to_ada(&self, text: &str) {
        let _ = User::new(&self.simulation).send_saved(&get_ada(), text).await;
    }

    pub fn advance_to(&self, period: u64, offset_ms: u64) {
        let ledger = &mut self.simulation.lock().ledger;
        ledger.time_ms = ledger.network.get_schedule().start_ms + period * PERIOD_MS + offset_ms;
    }
}
