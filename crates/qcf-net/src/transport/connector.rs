//! Connecting an operation to the first of its relays that works and hides no servers.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    ErrorKind, FirstRelay, OperationContext,
    dial::{DialAction, DialConditions, DialRace},
    pool::{Pool, Pooling, RelayConnection},
    selection::EpochClaim,
};

#[derive(Clone, Copy)]
pub struct Connector<'a> {
    pub pool: &'a Pool,
    pub context: &'a OperationContext,
}

impl<'a> Connector<'a> {
    pub fn new(pool: &'a Pool, context: &'a OperationContext) -> Self {
        context.selection.lock().initialize_order(|| {
            let (order, relay_count) = pool.order_relays(context);
            if let Some(&relay_index) = order.first() {
                context.record_first_relay(FirstRelay { relay_index, relay_count });
            }
            order
        });
        Self { pool, context }
    }

    /// Returns a connection to a relay that is not in `excluded`. Adds the relays
    /// that fail to `excluded`.
    pub async fn connect(
        self,
        excluded: &mut Vec<usize>,
    ) -> Result<Arc<RelayConnection>, ErrorKind> {
        let selection = &self.context.selection;
        loop {
            let has_fallback = selection.lock().is_avoiding_relays();
            let connection = match self.run_race(excluded, has_fallback).await {
                Err(_) if has_fallback => {
                    selection.lock().accept_outage();
                    continue;
                }
                result => result?,
            };
            // A relay of a later epoch rightly lists other servers.
            let (relay_index, epoch) = (connection.relay_index, connection.get_greeting().epoch);
            if epoch > self.context.get_network().get_config().epoch
                || selection.lock().is_outage()
                || !self.exclude_if_over_unreachable_limit(&connection)
            {
                selection.lock().record_epoch_claim(EpochClaim { relay_index, epoch });
                let is_congested =
                    connection.get_recent_greeting().is_some_and(|greeting| greeting.is_congested);
                self.context.is_congested.fetch_or(is_congested, Relaxed);
                if connection.get_recent_greeting().is_some_and(|it| it.is_deferring_syncs) {
                    self.context.record_deferral();
                }
                return Ok(connection);
            }
        }
    }

    /// Leaves the relay if its key list and its responses together report more than f servers as
    /// unreachable, and returns whether they do.
    pub fn exclude_if_over_unreachable_limit(self, connection: &RelayConnection) -> bool {
        let relay_index = connection.relay_index;
        // The key list of a shared connection may be hours old.
        let is_shared = self.pool.pooling != Pooling::PerOperation;
        let (network, mut selection) = (self.context.get_network(), self.context.selection.lock());
        let exceeds_unreachable_limit = selection.exceeds_unreachable_limit(
            relay_index,
            &network.get_config().roster,
            |server| is_shared || connection.get_greeting().keys.has_entry(server),
        );
        if exceeds_unreachable_limit {
            selection.exclude_relay(relay_index);
        }
        exceeds_unreachable_limit
    }

    /// Returns whether the operation has accepted an outage, and is connected to no relay outside
    /// `excluded`.
    pub fn needs_dial_in_outage(self, excluded: &[usize]) -> bool {
        let selection = self.context.selection.lock();
        let is_open = |index: &usize| self.context.connections.is_open(*index);
        selection.is_outage()
            && self.pool.pooling == Pooling::PerOperation
            && !selection.list_candidates(excluded).iter().any(is_open)
    }

    /// Makes this and other operations try the relay last.
    pub fn record_failure(self, relay_index: usize) {
        self.pool.record_failure(relay_index);
        self.context.selection.lock().demote_relay(relay_index);
    }

    /// Does the I/O of a [`DialRace`] among the relays that are not in `excluded`.
    async fn run_race(
        self,
        excluded: &mut Vec<usize>,
        has_fallback: bool,
    ) -> Result<Arc<RelayConnection>, ErrorKind> {
        let Self { pool, context } = self;
        let candidates = context.selection.lock().list_candidates(excluded);
        let (route, relay_count) = (pool.get_route(), pool.get_relay_count());
        let mut race =
            DialRace::start(route, &candidates, relay_count, has_fallback, self.read_conditions());
        let (stage_sender, mut stages) = mpsc::unbounded_channel();
        let mut dials = FuturesUnordered::new();
        let (result, winner) = loop {
            match race.pop_action() {
                Some(DialAction::Dial { id, relay_index, needs_new_circuit }) => {
                    if needs_new_circuit {
                        context.connections.detach_dial(relay_index);
                    }
                    let stage_sender = &stage_sender;
                    let on_stage = move |stage| _ = stage_sender.send((id, stage));
                    let dial = pool.connect_relay(relay_index, context, on_stage);
                    dials.push(dial.map(move |result| (id, result)));
                }
                Some(DialAction::ExcludeRelay(relay_index)) => excluded.push(relay_index),
                Some(DialAction::Fail(error)) => break (Err(error), None),
                None => tokio::select! {
                    biased;
                    Some((id, stage)) = stages.recv() => race.record_stage(id, stage, Instant::now()),
                    Some((id, result)) = dials.next() => match result {
                        Ok(connection) => break (Ok(connection), Some(id)),
                        Err(error) => race.record_failure(id, error, self.read_conditions()),
                    },
                    () = sleep_until(race.get_timer()) => race.handle_timer(self.read_conditions()),
                },
            }
        };
        let wait_time = race.get_wait_time(winner, Instant::now());
        context.selection.lock().record_dial_wait(wait_time, route.max_counted_wait);
        if let Ok(connection) = &result {
            let superseded = candidates.iter().take_while(|&&it| it != connection.relay_index);
            superseded.for_each(|&relay_index| self.record_failure(relay_index));
            excluded.retain(|&relay_index| relay_index != connection.relay_index);
        }
        result
    }

    fn read_conditions(self) -> DialConditions {
        let meter = self.context.get_meter();
        DialConditions {
            now: Instant::now(),
            round_trip: meter.get_round_trip(),
            has_wait_notice: meter.get_wait_notice_count() > 0,
            received_bytes: self.pool.received_bytes.load(Relaxed),
        }
    }
}
