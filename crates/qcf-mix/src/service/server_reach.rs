//! Notices that the exit cannot deliver to the gateways, although it gets checkpoints through a relay.
//!
//! Durations are counts of those checkpoints, so an outage of the servers or a pause of this process
//! adds nothing to them. Each verdict needs n - f servers, so f faulty ones cause none.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{Descriptor, LogId, Record, Roster, constants::MAX_GROUP_RECORD_COUNT};
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::Service;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// About 20 s, which covers a silent connection, a failed dial and a successful one.
const SILENCE_CHECKPOINT_COUNT: u32 = 10;
/// About 30 s, which covers the longest timeout of an attempt.
const FAILURE_CHECKPOINT_COUNT: u32 = 15;
const GROUP_SIZE: usize = MAX_GROUP_RECORD_COUNT * size_of::<(LogId, Record)>();

/// What the probes and the groups have shown about the links to the gateways.
#[derive(Default)]
pub(super) struct ServerReach(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each server of the roster, the checkpoints since it last answered a probe.
    silence_counts: BTreeMap<PublicKey, u32>,
    /// n - f.
    verdict_server_count: usize,
    failures: GroupFailures,
}

/// The attempts that got no response since a group of `record_count` or more was last saved.
#[derive(Default)]
struct GroupFailures {
    servers: BTreeSet<PublicKey>,
    /// Of the largest group among them. A link may pass a smaller one.
    record_count: usize,
    /// Since the first of them.
    checkpoint_count: u32,
    is_blocked: bool,
}

impl ServerReach {
    pub fn is_blocked(&self) -> bool {
        let state = self.0.lock();
        state.has_too_few_gateways() || state.failures.is_blocked
    }

    pub fn record_failed_attempt(&self, server: PublicKey, record_count: usize) {
        let state = &mut *self.0.lock();
        let failures = &mut state.failures;
        failures.servers.extend(state.silence_counts.contains_key(&server).then_some(server));
        failures.record_count = failures.record_count.max(record_count);
        failures.is_blocked |= failures.checkpoint_count >= FAILURE_CHECKPOINT_COUNT
            && failures.servers.len() >= state.verdict_server_count;
    }

    pub fn record_saved_group(&self, record_count: usize) {
        let failures = &mut self.0.lock().failures;
        if record_count >= failures.record_count {
            *failures = GroupFailures::default();
        }
    }

    /// Forgets failures that an outage may have caused, since no receipt of that group will.
    pub fn record_expired_group(&self) {
        let failures = &mut self.0.lock().failures;
        if !failures.is_blocked {
            *failures = GroupFailures::default();
        }
    }

    /// A new server is silent from the start only while too few gateways answer.
    fn set_roster(&self, roster: &Roster) {
        let state = &mut *self.0.lock();
        let initial_count = if state.has_too_few_gateways() { SILENCE_CHECKPOINT_COUNT } else { 0 };
        let keys = roster.members.iter().map(|member| member.descriptor.identity_key);
        state.silence_counts = keys.map(|key| (key, initial_count)).collect();
        state.verdict_server_count = roster.members.len() - roster.get_fault_limit();
        state.failures.servers.retain(|key| state.silence_counts.contains_key(key));
        state.review_failures();
    }

    fn record_checkpoint(&self) {
        let state = &mut *self.0.lock();
        state.silence_counts.values_mut().for_each(|count| *count = count.saturating_add(1));
        if !state.failures.servers.is_empty() {
            state.failures.checkpoint_count = state.failures.checkpoint_count.saturating_add(1);
        }
    }

    fn record_probe(&self, server: PublicKey) {
        self.0.lock().silence_counts.entry(server).and_modify(|count| *count = 0);
    }

    /// Returns a random server among those whose failures block the exit.
    fn choose_failed_server(&self) -> Option<PublicKey> {
        let failures = &self.0.lock().failures;
        failures.servers.iter().copied().choose(&mut rand::rng()).filter(|_| failures.is_blocked)
    }

    fn record_large_probe(&self, server: &PublicKey) {
        let state = &mut *self.0.lock();
        state.failures.servers.remove(server);
        state.review_failures();
    }
}

impl State {
    /// One of f + 1 gateways is honest, and takes every group.
    fn has_too_few_gateways(&self) -> bool {
        let silent = self.silence_counts.values().filter(|it| **it >= SILENCE_CHECKPOINT_COUNT);
        silent.count() >= self.verdict_server_count.max(1)
    }

    fn review_failures(&mut self) {
        if self.failures.servers.len() < self.verdict_server_count {
            self.failures = GroupFailures::default();
        }
    }
}

impl Service {
    pub(super) async fn monitor_servers(&self) -> Infallible {
        let (reach, mut was_blocked) = (self.submitter.get_reach(), false);
        loop {
            let network = self.core.get_network();
            let (roster, epoch) = (&network.get_config().roster, network.get_config().epoch);
            reach.set_roster(roster);
            let count_checkpoints = async {
                while self.clock.wait_for_next_checkpoint().await.network.get_config().epoch
                    <= epoch
                {
                    reach.record_checkpoint();
                    let is_blocked = reach.is_blocked();
                    match (std::mem::replace(&mut was_blocked, is_blocked), is_blocked) {
                        (false, true) => tracing::error!(
                            "cannot deliver to the servers' gateways; refusing slots as their exit"
                        ),
                        (true, false) => {
                            tracing::info!("the servers' gateways are reachable again")
                        }
                        _ => {}
                    }
                }
            };
            let servers = roster.members.iter().map(|member| &member.descriptor);
            tokio::select! {
                () = count_checkpoints => {}
                _ = join_all(servers.map(|server| self.probe_server(server))) => {}
                never = self.probe_failed_servers(roster) => match never {},
            }
        }
    }

    async fn probe_server(&self, server: &Descriptor) -> Infallible {
        let Descriptor { identity_key, gateway_address, .. } = server;
        loop {
            if self.submitter.get_gateways().send_probe(identity_key, gateway_address).await {
                self.submitter.get_reach().record_probe(*identity_key);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Tests the links once no group is left that would.
    async fn probe_failed_servers(&self, roster: &Roster) -> Infallible {
        let (reach, gateways) = (self.submitter.get_reach(), self.submitter.get_gateways());
        loop {
            sleep(PROBE_INTERVAL).await;
            let mut servers = roster.members.iter().map(|member| &member.descriptor);
            if let Some(key) = reach.choose_failed_server()
                && self.exit.list_releases().is_empty()
                && let Some(server) = servers.find(|server| server.identity_key == key)
                && gateways.send_large_probe(&key, &server.gateway_address, GROUP_SIZE).await
            {
                reach.record_large_probe(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::testing::TestNetwork;

    use super::*;

    const FAULT_LIMIT: usize = 2;

    fn create_reach() -> (ServerReach, Roster, Vec<PublicKey>) {
        let network = TestNetwork::with_mixes(7, 0, 1, 1).network;
        let (reach, roster) = (ServerReach::default(), network.get_config().roster.clone());
        reach.set_roster(&roster);
        let keys = roster.members.iter().map(|member| member.descriptor.identity_key).collect();
        (reach, roster, keys)
    }

    fn pass_checkpoints(reach: &ServerReach, answering: &[PublicKey], failing: &[PublicKey]) {
        for _ in 0..=FAILURE_CHECKPOINT_COUNT {
            reach.record_checkpoint();
            answering.iter().for_each(|key| reach.record_probe(*key));
            failing.iter().for_each(|key| reach.record_failed_attempt(*key, 100));
        }
    }

    #[test]
    fn exit_is_blocked_unless_more_gateways_answer_than_can_lie() {
        let (reach, roster, keys) = create_reach();
        pass_checkpoints(&reach, &keys[..=FAULT_LIMIT], &keys[FAULT_LIMIT + 1..]);
        assert!(!reach.is_blocked());
        pass_checkpoints(&reach, &keys[..FAULT_LIMIT], &[]);
        assert!(reach.is_blocked());
        reach.set_roster(&roster);
        keys[..FAULT_LIMIT].iter().for_each(|key| reach.record_probe(*key));
        assert!(reach.is_blocked());
        reach.record_probe(keys[FAULT_LIMIT]);
        assert!(!reach.is_blocked());
    }

    #[test]
    fn failed_groups_block_the_exit_until_an_equal_group_or_an_honest_large_probe_passes() {
        let (reach, _, keys) = create_reach();
        pass_checkpoints(&reach, &keys, &keys);
        reach.record_saved_group(99);
        assert!(reach.is_blocked());
        reach.record_saved_group(100);
        assert!(!reach.is_blocked());

        pass_checkpoints(&reach, &keys, &keys);
        reach.record_expired_group();
        keys[..FAULT_LIMIT].iter().for_each(|key| reach.record_large_probe(key));
        assert!(reach.is_blocked());
        reach.record_large_probe(&reach.choose_failed_server().unwrap());
        assert!(!reach.is_blocked());
    }

    #[test]
    fn failures_during_an_outage_do_not_block_the_exit() {
        let (reach, _, keys) = create_reach();
        keys.iter().cycle().take(1000).for_each(|key| reach.record_failed_attempt(*key, 100));
        assert!(!reach.is_blocked());
        reach.record_expired_group();
        pass_checkpoints(&reach, &keys[FAULT_LIMIT..], &keys[..FAULT_LIMIT]);
        assert!(!reach.is_blocked());
    }
}
