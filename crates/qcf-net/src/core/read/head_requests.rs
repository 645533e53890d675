//! The hedged requests through which a fetch gets its checkpoints, and the deadline for a fresh one.

use std::time::Duration;

use futures::future::OptionFuture;
use qcf_protocol::MailboxSelector;

use super::{
    plan::FetchPlan,
    stream::{OpenStream, request_mailbox},
};
use crate::core::{
    MailboxHeads, Operation, Stopwatch,
    hedge::{COMMIT_DELAY, HedgedRequest, READ_DELAY},
    picker::ServerPicker,
};

pub struct HeadRequests<'a> {
    operation: &'a Operation,
    selector: &'a MailboxSelector,
    /// Runs until a mailbox stream is open. A healthy fetch makes no other request.
    stream_request: Option<HedgedRequest<'a, OpenStream<'a>>>,
    /// Runs once that stream's fresh checkpoint is overdue.
    fresh_request: Option<HedgedRequest<'a, MailboxHeads>>,
    /// Runs shortly before the deadline, so that a stale result is as recent as an honest server.
    latest_request: Option<HedgedRequest<'a, MailboxHeads>>,
    stopwatch: Stopwatch,
    /// What congestion has added to the timeout.
    extension: Duration,
    is_near_deadline: bool,
}

pub enum HeadResponse<'a> {
    Stream(Box<OpenStream<'a>>),
    Heads(MailboxHeads),
}

impl<'a> HeadRequests<'a> {
    pub fn new(operation: &'a Operation, plan: &'a FetchPlan, stopwatch: Stopwatch) -> Self {
        Self {
            operation,
            selector: &plan.selector,
            stream_request: Some(request_mailbox(operation, &plan.selector, plan.get_origin())),
            fresh_request: None,
            latest_request: None,
            stopwatch,
            extension: Duration::ZERO,
            is_near_deadline: false,
        }
    }

    /// Starts asking other servers for a fresh checkpoint, unless that has begun.
    pub fn request_fresh_checkpoint(&mut self) {
        let (operation, selector) = (self.operation, self.selector);
        self.fresh_request.get_or_insert_with(|| {
            let attempt = move |server| operation.request_fresh(server, Some(selector));
            let (picker, width) =
                (ServerPicker::new(operation), operation.get_timing().hedge_width);
            HedgedRequest::new(operation, picker, width, COMMIT_DELAY, attempt)
                .with_wide_second_round()
        });
    }

    /// Returns the next verified response, or `None` at the deadline if `may_time_out`. Cancelling
    /// it loses nothing.
    pub async fn wait_for_response(&mut self, may_time_out: bool) -> Option<HeadResponse<'a>> {
        loop {
            let (operation, stopwatch, extension) =
                (self.operation, self.stopwatch, self.extension);
            let get_timeout = || operation.get_timeout() + extension - get_outage_wait(operation);
            let get_approach_delay = || get_timeout() - operation.get_timeout() / 4;
            tokio::select! {
                biased;
                Some(stream) = wait_if_running(&mut self.stream_request) => {
                    self.record_opening();
                    return Some(HeadResponse::Stream(Box::new(stream)));
                }
                Some(heads) = wait_if_running(&mut self.fresh_request) => return Some(HeadResponse::Heads(heads)),
                () = operation.wait_for_expiry(stopwatch, get_timeout), if may_time_out => return None,
                () = operation.wait_for_expiry(stopwatch, get_approach_delay), if !self.is_near_deadline => self.approach_deadline(),
                Some(heads) = wait_if_running(&mut self.latest_request) => return Some(HeadResponse::Heads(heads)),
            }
        }
    }

    /// Returns the time from the start to the deadline.
    pub fn get_timeout(&self) -> Duration {
        self.operation.get_timeout() + self.extension
    }

    fn record_opening(&mut self) {
        self.stream_request = None;
        if self.operation.is_congested() {
            // Half of the timeout remains for the fresh checkpoint.
            let half_time =
                self.operation.get_expiry(self.stopwatch, self.operation.get_timeout() / 2);
            self.extension = self.extension.max(half_time.elapsed());
        }
    }

    fn approach_deadline(&mut self) {
        let (operation, selector, timeout) =
            (self.operation, self.selector, self.operation.get_timeout());
        if self.stream_request.is_none() || !operation.is_congested() || operation.has_seen_outage()
        {
            // One of f + 1 heads is from an honest server.
            let attempt = move |server| operation.request_head(server, selector);
            let (picker, width) = (ServerPicker::new(operation), operation.get_fault_limit() + 1);
            self.latest_request =
                Some(HedgedRequest::new(operation, picker, width, READ_DELAY, attempt));
        } else if self.get_timeout() < timeout * 3 / 2 {
            // The wait so far was for admission, and says nothing about a quorum.
            self.extension += timeout / 4;
            return;
        }
        self.is_near_deadline = true;
    }
}

/// Returns the part of the wait in relays' queues that counts towards the deadline, although it is
/// link time: it was for the servers, and not for admission. Half of the timeout always remains.
fn get_outage_wait(operation: &Operation) -> Duration {
    if !operation.has_seen_outage() {
        return Duration::ZERO;
    }
    operation.get_context().get_queue_time().min(operation.get_timeout() / 2)
}

async fn wait_if_running<'a, T: Send + 'a>(
    request: &mut Option<HedgedRequest<'a, T>>,
) -> Option<T> {
    Some(OptionFuture::from(request.as_mut().map(HedgedRequest::wait_for_response)).await?.1)
}
