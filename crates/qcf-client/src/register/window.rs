//! The limits on concurrent calls that carry an email, which all share the client's link.

use qcf_protocol::{ServerIndex, registration::Step};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{session::Session, state::wait_until};

/// Each answer may be an email. Four of the largest take 4 minutes at 32 kbit/s, within the 5 that a
/// timeout allows for the link.
const MAX_POLL_COUNT: usize = 4;
/// Two of the largest emails, which leaves time for other traffic.
const MAX_UPLOAD_BYTES: usize = 512 << 10;
/// The uploads of emails that may be false. With two, one silent server delays nothing.
const MAX_TRIAL_COUNT: usize = 2;

pub(super) struct CallWindow {
    polls: Semaphore,
    upload_bytes: Semaphore,
    trials: Semaphore,
}

pub(super) type Permits<'a> = [Option<SemaphorePermit<'a>>; 2];

impl Default for CallWindow {
    fn default() -> Self {
        Self {
            polls: Semaphore::new(MAX_POLL_COUNT),
            upload_bytes: Semaphore::new(MAX_UPLOAD_BYTES),
            trials: Semaphore::new(MAX_TRIAL_COUNT),
        }
    }
}

impl Session<'_> {
    /// Waits until `step` may go to the server at `index`.
    pub async fn acquire_permits(&self, index: ServerIndex, step: &Step) -> Permits<'_> {
        match step {
            Step::CollectEmail => [self.window.polls.acquire().await.ok(), None],
            Step::RedeemEmail(email) => {
                let is_accepted = wait_until(self.state, |state| {
                    state.emails.select_candidate(index).is_some_and(|it| it.is_mostly_accepted())
                });
                let trial = tokio::select! {
                    biased;
                    () = is_accepted => None,
                    permit = self.window.trials.acquire() => permit.ok(),
                };
                let size = email.len().min(MAX_UPLOAD_BYTES) as u32;
                [trial, self.window.upload_bytes.acquire_many(size).await.ok()]
            }
            _ => [None, None],
        }
    }
}
