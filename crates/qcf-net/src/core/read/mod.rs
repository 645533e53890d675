//! Reading a mailbox from its cursors up to a fresh checkpoint.
//!
//! One stream carries a server's latest heads, the records under them, and then the fresh checkpoint.
//! [`ReadSession`] decides when more streams are needed, and this file runs its actions. Nothing
//! here holds a key, so nothing can depend on what decrypts.

mod assembler;
mod call;
mod deadlines;
mod deferral;
mod opener;
mod plan;
mod requests;
mod search;
mod session;
mod start;
mod stream;
#[cfg(test)]
mod tests;
mod time;
mod verifier;

use std::{ops::ControlFlow, time::Duration};

use futures::StreamExt;
use qcf_protocol::{ServerIndex, read::Origin};
use tokio::time::{Instant, timeout_at};
use tokio_stream::StreamMap;

pub use self::plan::{FetchEvent, FetchPlan, Fetched, Freshness, LogRange};
use self::{
    call::start_call,
    opener::StreamOpener,
    requests::Call,
    session::{Action, ReadSession},
};
use super::{Fault, MAX_CALL_DURATION, Operation, TimeoutError};

/// A longer time budget might overflow the clock.
const MAX_TIME_BUDGET: Duration = Duration::from_secs(365 * 24 * 3600);

impl Operation {
    /// Downloads and verifies the records after the cursors. Fails only if no server shows a
    /// checkpoint.
    ///
    /// `on_event` must return at once: if it waited for decryption, the pace of the download would
    /// depend on what decrypts.
    pub async fn fetch(
        &self,
        plan: &FetchPlan,
        mut on_event: impl FnMut(FetchEvent),
    ) -> Result<Fetched, TimeoutError> {
        let on_event = |event| {
            on_event(event);
            ControlFlow::Continue(())
        };
        run_session(self, plan, on_event).await
    }

    /// Returns the time during which this operation's responses were crossing the link.
    pub fn get_transfer_time(&self) -> Duration {
        self.get_context().get_meter().get_transfer_time()
    }

    /// Verifies the last chunk of a random mailbox at `server`, in the period of `time_ms`.
    pub(super) async fn read_random_chunk(
        &self,
        server: ServerIndex,
        time_ms: u64,
    ) -> Result<(), Fault> {
        let selector = time::create_random_selector();
        let first_period = self.get_network().get_schedule().get_period(time_ms);
        let origin = Origin { first_period, time_ms: Some(u64::MAX), ..Origin::default() };
        let mut items = start_call(self, server, &selector, Call::Mailbox(origin.clone()));
        let mut opener = StreamOpener::for_mailbox(origin);
        while let Some(item) = items.next().await
            && opener.add_item(item?)?.is_none()
        {}
        Ok(())
    }
}

/// Like [`Operation::fetch`], and ends early if `on_event` breaks.
async fn run_session(
    operation: &Operation,
    plan: &FetchPlan,
    mut on_event: impl FnMut(FetchEvent) -> ControlFlow<()>,
) -> Result<Fetched, TimeoutError> {
    let mut timeout = plan.time_budget.unwrap_or(MAX_CALL_DURATION);
    let budget_end = Instant::now() + timeout.min(MAX_TIME_BUDGET);
    let start = operation.start_stopwatch();
    match timeout_at(budget_end, operation.connect("a checkpoint", start)).await {
        Ok(result) => result?,
        Err(_) => return Err(operation.describe_slow_connection("a checkpoint", timeout)),
    }
    let (schedule, rng) =
        (*operation.get_network().get_schedule(), operation.core.create_schedule_rng());
    let mut session = ReadSession::new(plan.clone(), schedule, start, budget_end, rng);
    let mut calls = StreamMap::new();
    loop {
        let conditions = operation.read_conditions();
        match session.take_action(&conditions) {
            Some(Action::Report(event)) => {
                if on_event(event).is_break() {
                    break;
                }
            }
            Some(Action::Start(id, server, call)) => {
                calls.insert(id, start_call(operation, server, &plan.selector, call));
            }
            Some(Action::Cancel(id)) => drop(calls.remove(&id)),
            Some(Action::RecordFault(server, fault)) => operation.record_fault(server, fault),
            Some(Action::RecordCongestion) => operation.record_congestion(),
            Some(Action::ExcludeRelay) => operation.get_context().exclude_relay(),
            Some(Action::Finish { expired_timeout }) => {
                timeout = expired_timeout.unwrap_or(timeout);
                break;
            }
            None => tokio::select! {
                biased;
                Some((id, item)) = calls.next() => session.add_item(id, item, &operation.read_conditions()),
                () = operation.wait_for_timer(session.get_wake_time(&conditions)) => {
                    session.handle_timeout(&operation.read_conditions());
                }
            },
        }
    }
    session
        .finish()
        .ok_or_else(|| TimeoutError { timeout, ..operation.describe_timeout("a checkpoint") })
}
