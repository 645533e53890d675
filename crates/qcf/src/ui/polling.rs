//! The background fetches, and what they say about the inbox.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    ops::Range,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use qcf_client::{
    Client, Error, FetchOptions, FetchReport, Freshness, KeyStatus, Mailbox, WatchEvent,
};

use crate::describe::{describe_key_status, describe_missed_periods};

/// The background fetches continue where a requested one stops.
const REQUESTED_FETCH_BUDGET: Duration = Duration::from_secs(15);
/// A fetch stops counting as fresh after this many mean intervals, as when the machine has slept.
const MAX_FRESH_INTERVALS: u32 = 12;

pub struct Polling {
    mean_interval: Duration,
    state: Mutex<State>,
}

/// Whether the inbox is complete.
#[derive(Debug, PartialEq, Eq)]
pub enum Label {
    NoMailbox,
    /// A mailbox awaits its first fetch, or downloaded records await decryption.
    Checking,
    /// Every mailbox is complete up to this agreed time.
    Fresh {
        time_ms: u64,
    },
    Stale {
        cause: String,
    },
}

#[derive(Default)]
struct State {
    last_fetches: BTreeMap<Mailbox, LastFetch>,
    /// Each is reported by one fetch only, so they accumulate.
    missed_periods: Range<u32>,
    key_status: Option<KeyStatus>,
    /// Why the background fetches ended, until one succeeds again.
    failure: Option<String>,
}

enum LastFetch {
    Fresh { time_ms: u64, local_time: SystemTime },
    Stale,
    Unreachable,
}

impl Polling {
    pub fn new(mean_interval: Duration) -> Self {
        Self { mean_interval, state: Mutex::default() }
    }

    /// Fetches on schedules that do not depend on what the user reads.
    pub async fn run(&self, client: &Client) -> Infallible {
        loop {
            let Err(error) =
                client.watch(self.mean_interval, |event| self.record_event(event)).await;
            self.state.lock().failure = Some(error.to_string());
            tokio::time::sleep(self.mean_interval).await;
        }
    }

    /// Fetches one mailbox, as `qcf fetch` does.
    pub async fn fetch_now(&self, client: &Client) -> Result<(), Error> {
        match client.fetch(&FetchOptions::default().with_time_budget(REQUESTED_FETCH_BUDGET)).await
        {
            Ok(report) => self.record_report(&report),
            Err(error @ Error::Unanswered(_)) => {
                self.state.lock().failure = Some(error.to_string())
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Returns the label of the least complete of `mailboxes`, supposing that all is decrypted.
    pub fn get_label(&self, mailboxes: &[Mailbox]) -> Label {
        let max_age = self.mean_interval.max(Duration::from_secs(5)) * MAX_FRESH_INTERVALS;
        self.state.lock().get_label(mailboxes, SystemTime::now() - max_age)
    }

    pub fn list_warnings(&self) -> Vec<String> {
        let state = self.state.lock();
        let key_warning =
            state.key_status.and_then(|status| describe_key_status(status, "Register"));
        describe_missed_periods(&state.missed_periods).into_iter().chain(key_warning).collect()
    }

    fn record_event(&self, event: WatchEvent) {
        match event {
            WatchEvent::Fetched(report) => self.record_report(&report),
            WatchEvent::Unreachable(mailbox, _) => {
                self.state.lock().last_fetches.insert(mailbox, LastFetch::Unreachable);
            }
            _ => {}
        }
    }

    fn record_report(&self, report: &FetchReport) {
        let mut state = self.state.lock();
        let last_fetch = match report.freshness {
            Freshness::Fresh => {
                LastFetch::Fresh { time_ms: report.time_ms, local_time: SystemTime::now() }
            }
            Freshness::Stale => LastFetch::Stale,
        };
        state.last_fetches.insert(report.mailbox, last_fetch);
        state.key_status = report.key_status.or(state.key_status);
        state.failure = None;
        let (known, missed) = (state.missed_periods.clone(), report.missed_periods.clone());
        if known.is_empty() {
            state.missed_periods = missed;
        } else if !missed.is_empty() {
            state.missed_periods = known.start.min(missed.start)..known.end.max(missed.end);
        }
    }
}

impl State {
    fn get_label(&self, mailboxes: &[Mailbox], oldest_fresh_time: SystemTime) -> Label {
        let describe_stale = |cause: &str| Label::Stale { cause: cause.to_owned() };
        if let Some(failure) = &self.failure {
            return describe_stale(&format!("fetching failed: {failure}"));
        }
        let mut fresh_times = Vec::new();
        for last_fetch in mailboxes.iter().filter_map(|mailbox| self.last_fetches.get(mailbox)) {
            match *last_fetch {
                LastFetch::Fresh { time_ms, local_time } if local_time >= oldest_fresh_time => {
                    fresh_times.push(time_ms)
                }
                LastFetch::Fresh { .. } => return describe_stale("the last fetch is too old"),
                LastFetch::Stale => {
                    return describe_stale("the last fetch did not reach a fresh checkpoint");
                }
                LastFetch::Unreachable => return describe_stale("no server answers"),
            }
        }
        match fresh_times.iter().min() {
            _ if fresh_times.len() < mailboxes.len() => Label::Checking,
            Some(&time_ms) => Label::Fresh { time_ms },
            None => Label::NoMailbox,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn label_is_that_of_the_least_complete_mailbox() {
        let mailboxes = [Mailbox::Own, Mailbox::Reply("ab".repeat(32).parse().unwrap())];
        let create_fresh = |time_ms| LastFetch::Fresh { time_ms, local_time: UNIX_EPOCH };
        let mut state = State::default();
        assert_eq!(state.get_label(&[], UNIX_EPOCH), Label::NoMailbox);
        state.last_fetches.insert(mailboxes[0], create_fresh(20));
        assert_eq!(state.get_label(&mailboxes, UNIX_EPOCH), Label::Checking);
        state.last_fetches.insert(mailboxes[1], create_fresh(10));
        assert_eq!(state.get_label(&mailboxes, UNIX_EPOCH), Label::Fresh { time_ms: 10 });
        let later = UNIX_EPOCH + Duration::from_secs(1);
        assert!(matches!(state.get_label(&mailboxes, later), Label::Stale { .. }));
        state.last_fetches.insert(mailboxes[1], LastFetch::Stale);
        assert!(matches!(state.get_label(&mailboxes, UNIX_EPOCH), Label::Stale { .. }));
    }
}
