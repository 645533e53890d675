//! The two hedged requests of a fetch: for any head, under which pages can start, and for a
//! fresh one.

use std::time::Duration;

use qcf_protocol::{MailboxSelector, ServerIndex};
use tokio::time::Instant;

use super::{
    MailboxHeads, Operation, Stopwatch,
    hedge::{COMMIT_DELAY, HedgedRequest, READ_DELAY},
    picker::ServerPicker,
};

pub(super) struct HeadRequests<'a> {
    operation: &'a Operation,
    /// Each head comes with the latency of its call.
    head_request: HedgedRequest<'a, (MailboxHeads, Duration)>,
    fresh_request: HedgedRequest<'a, MailboxHeads>,
    stopwatch: Stopwatch,
    /// What congestion has added to the timeout, after which the fetch settles for a stale
    /// checkpoint.
    extension: Duration,
    has_head: bool,
    has_widened: bool,
}

pub(super) struct Arrival {
    pub server: ServerIndex,
    pub mailbox_heads: MailboxHeads,
    /// The latency of the call, if this is the first head.
    pub first_latency: Option<Duration>,
}

impl<'a> HeadRequests<'a> {
    /// Both requests start with the same single server: few servers learn of the fetch, and a
    /// storm of fetches costs half the small calls. A silent server shows within the hedging delay
    /// of the head.
    pub fn new(
        operation: &'a Operation,
        selector: &'a MailboxSelector,
        stopwatch: Stopwatch,
    ) -> Self {
        let request_head = move |server| async move {
            let call_start = Instant::now();
            Ok((operation.request_head(server, selector).await?, call_start.elapsed()))
        };
        let request_fresh = move |server| operation.request_fresh(server, Some(selector));
        let picker = ServerPicker::new(operation);
        let head_picker = picker.copy_order(operation);
        Self {
            operation,
            head_request: HedgedRequest::new(operation, head_picker, 1, READ_DELAY, request_head),
            fresh_request: HedgedRequest::new(operation, picker, 1, COMMIT_DELAY, request_fresh)
                .into_follower(),
            stopwatch,
            extension: Duration::ZERO,
            has_head: false,
            has_widened: false,
        }
    }

    /// Returns the next verified heads, or `None` at the deadline if `may_time_out`. Cancelling
    /// it loses nothing.
    pub async fn wait_for_heads(&mut self, may_time_out: bool) -> Option<Arrival> {
        loop {
            let (operation, stopwatch, extension) =
                (self.operation, self.stopwatch, self.extension);
            let get_timeout = || operation.get_timeout() + extension;
            let get_widening_delay = || get_timeout() - operation.get_timeout() / 4;
            tokio::select! {
                biased;
                (server, mailbox_heads) = self.fresh_request.wait_for_response() => {
                    return Some(Arrival { server, mailbox_heads, first_latency: None });
                }
                () = operation.wait_for_expiry(stopwatch, get_timeout), if may_time_out => return None,
                () = operation.wait_for_expiry(stopwatch, get_widening_delay), if !self.has_widened => self.approach_deadline(),
                (server, (mailbox_heads, latency)) = self.head_request.wait_for_response() => {
                    let first_latency = (!self.has_head).then_some(latency);
                    self.record_head(server);
                    return Some(Arrival { server, mailbox_heads, first_latency });
                }
            }
        }
    }

    /// Returns the time from the start to the deadline.
    pub fn get_timeout(&self) -> Duration {
        self.operation.get_timeout() + self.extension
    }

    fn record_head(&mut self, server: ServerIndex) {
        if !std::mem::replace(&mut self.has_head, true) {
            // This server is alive, which is not known of the others that have the request.
            self.fresh_request.add_server(server);
            if self.operation.is_congested() {
                // Half of the timeout remains for the fresh checkpoint.
                let half_time =
                    self.operation.get_expiry(self.stopwatch, self.operation.get_timeout() / 2);
                self.extension = self.extension.max(half_time.elapsed());
            }
        }
        if !self.has_widened {
            self.head_request.suspend();
        }
    }

    fn approach_deadline(&mut self) {
        let timeout = self.operation.get_timeout();
        if self.has_head || !self.operation.is_congested() {
            // The fetch is about to be stale. One of f + 1 heads is from an honest server.
            self.head_request.start_hedge_round(self.operation.get_fault_limit() + 1);
        } else if self.get_timeout() < timeout * 3 / 2 {
            // The wait so far was for admission, and says nothing about a quorum.
            self.extension += timeout / 4;
            return;
        }
        self.has_widened = true;
    }
}
