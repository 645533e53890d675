//! Ends a fetch or a sync at its time budget, whatever it waits for.

use std::{io, time::Duration};

use tokio::{sync::watch, time::timeout};

use super::{commit::Summary, plan::Selection, session::SessionResult};
use crate::{Client, Error, FetchReport, Mailbox, Profile};

/// The time after the budget for the last batch of decryptions, a second on a phone, and its commit.
const FINAL_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for reading the stored state once a call has been abandoned.
const FINAL_READ_TIMEOUT: Duration = Duration::from_millis(500);

/// What a call has downloaded, whether or not it is stored.
pub(super) type Downloads = watch::Sender<Option<SessionResult>>;

impl Client {
    /// Returns the report of `call`, or a stale one if the profile's lock or the disk keeps it beyond
    /// `time_budget`. `call` is then dropped, which loses nothing, and none of its writes keeps waiting
    /// for the lock.
    pub(super) async fn run_within_budget<F: Future<Output = Result<FetchReport, Error>>>(
        &self,
        time_budget: Option<Duration>,
        downloads: &Downloads,
        call: impl FnOnce(Client) -> F,
    ) -> Result<FetchReport, Error> {
        let Some(time_budget) = time_budget else { return call(self.clone()).await };
        let (mut client, (profile, cancellation)) =
            (self.clone(), self.profile.with_lock_cancellation());
        client.profile = profile;
        if let Ok(result) =
            timeout(time_budget.saturating_add(FINAL_COMMIT_TIMEOUT), call(client)).await
        {
            return result;
        }
        drop(cancellation);
        let Ok(completeness) =
            timeout(FINAL_READ_TIMEOUT, self.profile.run_blocking(Profile::get_completeness)).await
        else {
            let error = io::Error::new(
                io::ErrorKind::TimedOut,
                "the disk did not answer within the time budget",
            );
            return Err(self.profile.describe_error(error.into()).into());
        };
        let completeness = completeness?;
        let first_mailbox = completeness.mailboxes.first().map_or(Mailbox::Own, |it| it.mailbox);
        let mut session = downloads
            .send_replace(None)
            .unwrap_or_else(|| SessionResult::new(Selection::All, first_mailbox));
        session.skipped_count += 1;
        Ok(FetchReport::new(session, Summary::without_messages(completeness)))
    }
}
