//! Reading a mailbox from its cursors up to a fresh checkpoint.
//!
//! One stream carries a server's latest heads, the records under them, and then the fresh checkpoint.
//! [`ReadSession`] decides when more streams are needed, and this file runs its actions. Nothing
//! here holds a key, so nothing can depend on what decrypts.

mod assembler;
mod head_requests;
mod plan;
mod search;
mod session;
mod start;
mod stream;
mod verifier;

use std::{ops::ControlFlow, pin::pin, time::Duration};

use futures::{StreamExt, future::OptionFuture};
use qcf_protocol::{Digest, MailboxSelector, ServerIndex, read::Origin};
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_stream::StreamMap;

use self::{
    head_requests::{HeadRequests, HeadResponse},
    session::{Action, Clock, ReadSession, StreamId},
    stream::{StreamEvent, request_range},
};
pub use self::{
    plan::{FetchEvent, FetchPlan, Fetched, Freshness, LogRange},
    search::PositionSearch,
};
use super::{Fault, MAX_CALL_DURATION, Operation, Stopwatch, TimeoutError};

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

    /// Verifies the last chunk of a random mailbox at `server`, in the period of `time_ms`.
    pub(super) async fn read_random_chunk(
        &self,
        server: ServerIndex,
        time_ms: u64,
    ) -> Result<(), Fault> {
        let selector =
            MailboxSelector { hash: Digest(rand::random()), address: None, is_for_archives: false };
        let first_period = self.get_network().get_schedule().get_period(time_ms);
        let origin = Origin { first_period, time_ms: Some(u64::MAX), ..Origin::default() };
        stream::open_mailbox(self, server, &selector, origin).await.map(drop)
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
    let mut budget_timer = pin!(sleep_until(budget_end));
    let mut session = ReadSession::new(plan.clone(), &operation.get_network());
    let mut head_requests = Some(HeadRequests::new(operation, plan, start));
    let mut streams = StreamMap::new();
    let mut last_progress = start;

    'session: loop {
        let clock = read_clock(operation, start);
        while let Some(action) = session.take_action(clock) {
            match action {
                Action::Report(event) => {
                    last_progress = operation.start_stopwatch();
                    if on_event(event).is_break() {
                        break 'session;
                    }
                }
                Action::Request(id, call) => {
                    drop(streams.insert(id, request_range(operation, call)))
                }
                Action::ExcludeRelay => operation.get_context().exclude_relay(),
                Action::Close(id) => drop(streams.remove(&id)),
            }
        }
        // Dropping the requests cancels their calls.
        head_requests.take_if(|_| session.has_fresh_checkpoint());
        let is_downloading = session.has_missing_records();
        match &mut head_requests {
            Some(requests) if session.needs_fresh_checkpoint(clock) => {
                requests.request_fresh_checkpoint()
            }
            None if !is_downloading => break,
            _ => {}
        }
        // On a slow link, the fresh checkpoint may be queued behind records.
        let head_response =
            head_requests.as_mut().map(|requests| requests.wait_for_response(!is_downloading));
        let timer = session
            .get_timeout(clock)
            .map(|timeout| operation.wait_for_timer(Instant::now() + timeout));
        tokio::select! {
            biased;
            () = &mut budget_timer => break,
            Some((id, event)) = streams.next() => {
                handle_stream_event(operation, &mut session, id, event, read_clock(operation, start));
            }
            Some(response) = OptionFuture::from(head_response) => match response {
                Some(HeadResponse::Stream(stream)) => drop(streams.insert(StreamId::MAILBOX, stream.into_events())),
                Some(HeadResponse::Heads(heads)) => session.add_heads(heads),
                None => {
                    timeout = head_requests.map_or(timeout, |requests| requests.get_timeout());
                    break;
                }
            },
            Some(()) = OptionFuture::from(timer) => session.handle_timeout(read_clock(operation, start)),
            () = operation.wait_for_expiry(last_progress, || operation.get_timeout()), if is_downloading => break,
        }
        if !is_downloading {
            last_progress = operation.start_stopwatch();
        }
    }
    session
        .finish()
        .ok_or_else(|| TimeoutError { timeout, ..operation.describe_timeout("a checkpoint") })
}

fn handle_stream_event(
    operation: &Operation,
    session: &mut ReadSession,
    id: StreamId,
    event: StreamEvent,
    clock: Clock,
) {
    match event {
        StreamEvent::Opened(opening) => session.add_stream(id, opening, clock),
        StreamEvent::Received(server, item) => {
            if let Err(fault) = item.and_then(|item| Ok(session.add_item(id, item, clock)?)) {
                session.close_stream(id);
                operation.record_fault(server, fault);
            }
        }
    }
}

fn read_clock(operation: &Operation, start: Stopwatch) -> Clock {
    let elapsed_time = start.get_elapsed_time();
    Clock {
        elapsed_time,
        idle_time: elapsed_time.saturating_sub(operation.get_link_time_since(start)),
        round_trip: operation.estimate_server_round_trip(),
        link_margin: operation.get_link_margin(),
    }
}
