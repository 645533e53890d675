//! The background fetches, and the inbox's label.

use std::{
    convert::Infallible,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use qcf_client::{
    Client, Completeness, Error, FetchOptions, Freshness, KeyStatus, MailboxState, WatchEvent,
};

use crate::describe::describe_outage;

const RETRY_TEXT: &str = "qcf keeps trying, and messages wait on the servers meanwhile.";
/// The background fetches continue where a requested one stops.
const REQUESTED_FETCH_BUDGET: Duration = Duration::from_secs(15);
/// A fetch stops counting as fresh after this many mean intervals, as when the machine has slept.
const MAX_FRESH_INTERVALS: u32 = 12;

pub struct Polling {
    mean_interval: Duration,
    last_fetch: Mutex<LastFetch>,
}

/// Whether the inbox is complete.
#[derive(Debug, PartialEq, Eq)]
pub enum Label {
    NoMailbox,
    /// A mailbox awaits its fetch, or downloaded records await decryption.
    Checking,
    Fresh,
    /// Every mailbox is checked, and a warning says that messages may have been missed.
    Incomplete,
    /// `cause` is present if the profile does not show it.
    Stale {
        cause: Option<String>,
    },
}

/// The last fetch of this process, of any mailbox.
enum LastFetch {
    None,
    Ended(SystemTime),
    Failed(String),
}

impl Polling {
    pub fn new(mean_interval: Duration) -> Self {
        Self { mean_interval, last_fetch: Mutex::new(LastFetch::None) }
    }

    /// Fetches on schedules that do not depend on what the user reads.
    pub async fn run(&self, client: &Client) -> Infallible {
        let record_event = |event| match event {
            WatchEvent::Fetched(_) => self.record_end(),
            WatchEvent::Unreachable(_, timeout_error) => self.record_failure(&timeout_error.into()),
            _ => {}
        };
        loop {
            let Err(error) = client.watch(self.mean_interval, record_event).await;
            self.record_failure(&error);
            tokio::time::sleep(self.mean_interval).await;
        }
    }

    /// Fetches every mailbox, as `qcf fetch` does.
    pub async fn fetch_now(&self, client: &Client) -> Result<(), Error> {
        match client.fetch(&FetchOptions::default().with_time_budget(REQUESTED_FETCH_BUDGET)).await
        {
            Ok(_) => self.record_end(),
            Err(error @ Error::Timeout(_)) => self.record_failure(&error),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Makes those checks of `completeness` due that are too old for a running page.
    pub fn expire_checks(&self, completeness: &mut Completeness) {
        completeness.expire_checks(self.get_max_age());
    }

    /// Also applies [`Self::expire_checks`].
    pub fn decide_label(&self, completeness: &mut Completeness) -> Label {
        self.expire_checks(completeness);
        match &*self.last_fetch.lock() {
            _ if completeness.mailboxes.is_empty() && completeness.is_complete() => {
                Label::NoMailbox
            }
            LastFetch::Failed(error) => {
                Label::Stale { cause: Some(format!("{error} {RETRY_TEXT}")) }
            }
            _ if completeness.key_status.is_some_and(KeyStatus::needs_registration) => {
                Label::Stale { cause: None }
            }
            _ if completeness.mailboxes.iter().any(|it| it.state == MailboxState::Unfinished) => {
                let cause = "The last check did not finish: too few servers are working, or the download was cut short.";
                Label::Stale { cause: Some(format!("{cause} {RETRY_TEXT}")) }
            }
            _ if completeness.get_freshness() == Freshness::Stale => Label::Checking,
            _ if completeness.mailboxes.is_empty() => Label::Incomplete,
            LastFetch::None => Label::Checking,
            LastFetch::Ended(time) if time.elapsed().is_ok_and(|age| age > self.get_max_age()) => {
                Label::Stale {
                    cause: Some("The last check is too old: press Check now.".to_owned()),
                }
            }
            LastFetch::Ended(_) if completeness.is_complete() => Label::Fresh,
            LastFetch::Ended(_) => Label::Incomplete,
        }
    }

    fn get_max_age(&self) -> Duration {
        self.mean_interval.max(Duration::from_secs(5)) * MAX_FRESH_INTERVALS
    }

    fn record_end(&self) {
        *self.last_fetch.lock() = LastFetch::Ended(SystemTime::now());
    }

    fn record_failure(&self, error: &Error) {
        let cause = match error {
            Error::Timeout(error) => describe_outage(error).to_owned(),
            error => format!("The last check failed: {error}."),
        };
        *self.last_fetch.lock() = LastFetch::Failed(cause);
    }
}
