//! The limits on concurrent calls that carry an email, which all share the client's link.

use std::{pin::pin, time::Duration};

use qcf_protocol::{ServerIndex, registration::Step};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use super::{
    session::Session,
    state::{IntakeStatus, wait_until},
};
use crate::core::{RoundTrips, Stopwatch};

/// Each answer may be an email. Four of the largest take 4 minutes at 32 kbit/s, within the 5 that a
/// timeout allows for the link.
const MAX_POLL_COUNT: usize = 4;
/// Two of the largest emails, which leaves time for other traffic.
const MAX_UPLOAD_BYTES: usize = 512 << 10;
/// The uploads of emails that may be false. With two, one silent server delays nothing.
const MAX_TRIAL_COUNT: usize = 2;
/// A change of the best email makes all servers queue at once. One that has refused an email queues
/// this much later, or the same f servers could refuse every copy before any other sees one.
const REFUSAL_QUEUE_DELAY: RoundTrips = RoundTrips(1);
/// The largest email at 16 kbit/s. Without a limit, a silent liar could keep the turn for as long as
/// other liars keep the link busy.
const MAX_TURN_WAIT: Duration = Duration::from_secs(120);
/// Bounds what a relay gains by trickling, like the limit on link time.
const MAX_DOWNLOAD_TIME: Duration = Duration::from_secs(5 * 60);
/// After a stall, two connections may carry the same emails at half the rate, and each email waits for
/// the earlier ones. Four of the largest then take 9 minutes at 32 kbit/s.
const MAX_UPLOAD_LINK_TIME: Duration = Duration::from_secs(15 * 60);

pub(super) struct CallWindow {
    polls: Semaphore,
    /// The intakes that wait for the email all get it at the same time, so they are polled in turn.
    repeated_polls: Semaphore,
    upload_bytes: Semaphore,
    trials: Semaphore,
}

/// A poll's turn or an upload's trial, if it needs one, and its share of the link.
pub(super) type Permits<'a> = [Option<SemaphorePermit<'a>>; 2];

impl Default for CallWindow {
    fn default() -> Self {
        Self {
            polls: Semaphore::new(MAX_POLL_COUNT),
            repeated_polls: Semaphore::new(1),
            upload_bytes: Semaphore::new(MAX_UPLOAD_BYTES),
            trials: Semaphore::new(MAX_TRIAL_COUNT),
        }
    }
}

impl Session<'_> {
    /// Waits until `step` may go to the server at `index`.
    pub async fn acquire_permits(&self, index: ServerIndex, step: &Step) -> Permits<'_> {
        match step {
            _ if step.is_poll() => {
                let status = self.state.borrow().servers[usize::from(index)].intake_status;
                let turn = match status {
                    IntakeStatus::AwaitingEmail | IntakeStatus::Omitted => {
                        let turn = timeout(MAX_TURN_WAIT, self.window.repeated_polls.acquire());
                        turn.await.ok().and_then(Result::ok)
                    }
                    _ => None,
                };
                [turn, self.window.polls.acquire().await.ok()]
            }
            Step::RedeemEmail(email) => {
                let is_accepted = wait_until(self.state, |state| {
                    state.emails.select_candidate(index).is_some_and(|it| it.is_mostly_accepted())
                });
                let acquire_trial = async {
                    self.delay_refusing_server(index).await;
                    self.window.trials.acquire().await
                };
                let trial = tokio::select! {
                    biased;
                    () = is_accepted => None,
                    permit = acquire_trial => permit.ok(),
                };
                if trial.is_none() {
                    self.delay_refusing_server(index).await;
                }
                let size = email.len().min(MAX_UPLOAD_BYTES) as u32;
                [trial, self.window.upload_bytes.acquire_many(size).await.ok()]
            }
            _ => [None, None],
        }
    }

    /// Sleeps for `REFUSAL_QUEUE_DELAY` if the server at `index` has refused an email.
    async fn delay_refusing_server(&self, index: ServerIndex) {
        let has_refused = self.state.borrow().emails.count_refusals_from(index) > 0;
        if has_refused {
            sleep(self.operation.get_delay(REFUSAL_QUEUE_DELAY)).await;
        }
    }

    /// Starts the stopwatch for the timeout of a call with `step`.
    pub fn start_call_stopwatch(&self, step: &Step) -> Stopwatch {
        let stopwatch = self.operation.start_stopwatch();
        match step {
            Step::RedeemEmail(_) => stopwatch.with_max_link_time(MAX_UPLOAD_LINK_TIME),
            _ => stopwatch,
        }
    }

    /// Returns `None` if `get_duration()` passes on `start` before `future` ends, link time aside.
    ///
    /// Bytes earn less link time than they take if other traffic shares the slowest link. So if
    /// `may_wait_for_email`, the timeout starts again whenever a quarter of it was link time.
    pub async fn run_with_timeout<T>(
        &self,
        start: Stopwatch,
        may_wait_for_email: bool,
        get_duration: impl Fn() -> Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let (operation, mut future) = (self.operation, pin!(future));
        let mut stopwatch = start;
        loop {
            let output = operation.run_with_timeout(stopwatch, &get_duration, &mut future).await;
            if output.is_some()
                || !(may_wait_for_email && self.was_link_busy(stopwatch))
                || start.get_elapsed_time() > MAX_DOWNLOAD_TIME
            {
                return output;
            }
            stopwatch = operation.start_stopwatch();
        }
    }

    /// Returns whether over a quarter of the time on `stopwatch` was link time.
    pub fn was_link_busy(&self, stopwatch: Stopwatch) -> bool {
        !self.operation.has_expired(stopwatch, stopwatch.get_elapsed_time() * 3 / 4)
    }
}
