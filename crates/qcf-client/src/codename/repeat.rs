//! Repeats the downloads of a restore that a failing link has ended. A temporary profile has no
//! later call to continue in.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{
    Client, Error, FetchOptions, FetchProgress, FetchReport, Freshness, Profile, core::LogRange,
};

/// Longer than any download, and too short to overflow the clock.
const REPLY_TIME_BUDGET: Duration = Duration::from_secs(30 * 24 * 3600);
/// A fetch is repeated a multiple of this time after its last page, which hides how long its
/// decryption took.
const REPEAT_STEP: Duration = Duration::from_secs(20);
/// A temporary profile gives up after this many downloads in a row without a new record. A profile on
/// disk gives up after one.
const MAX_TEMPORARY_IDLE_COUNT: u32 = 4;

/// Decides whether an unfinished download is repeated. None is before one has made progress.
pub(super) struct RepeatLimit {
    max_idle_count: u32,
    remaining_count: u32,
}

impl RepeatLimit {
    pub fn new(profile: &Profile) -> Self {
        let max_idle_count = if profile.is_temporary() { MAX_TEMPORARY_IDLE_COUNT } else { 1 };
        Self { max_idle_count, remaining_count: 0 }
    }

    /// `has_advanced` says whether the last download has moved a cursor.
    pub fn allows_repeat(&mut self, has_advanced: bool) -> bool {
        self.remaining_count = match has_advanced {
            true => self.max_idle_count,
            false => self.remaining_count.saturating_sub(1),
        };
        self.remaining_count > 0
    }
}

impl Client {
    /// Like [`Self::fetch`], without its time limit, and repeated if the link ends it after some
    /// progress.
    pub async fn fetch_restored_replies(&self) -> Result<FetchReport, Error> {
        let last_step = Arc::new(Mutex::new((Instant::now(), FetchProgress::default())));
        let recorded_step = last_step.clone();
        let record_step = move |progress: FetchProgress| {
            let (time, last_progress) = &mut *recorded_step.lock();
            if progress.downloaded_count != last_progress.downloaded_count {
                *time = Instant::now();
            }
            *last_progress = progress;
        };
        let options =
            FetchOptions::default().with_time_budget(REPLY_TIME_BUDGET).with_progress(record_step);
        let mut repeat_limit = RepeatLimit::new(&self.profile);
        let mut report = self.fetch(&options).await?;
        let mut has_advanced = has_new_records(&report.logs);
        loop {
            let (mut repeat_time, progress) = *last_step.lock();
            let is_interrupted = progress.downloaded_count < progress.total_count
                || report.reads.iter().any(|read| read.failure.is_some());
            if report.freshness == Freshness::Fresh
                || !is_interrupted
                || !repeat_limit.allows_repeat(std::mem::take(&mut has_advanced))
            {
                return Ok(report);
            }
            while repeat_time <= Instant::now() {
                repeat_time += REPEAT_STEP;
            }
            sleep_until(repeat_time).await;
            match self.fetch(&options).await {
                Ok(next) => {
                    let messages = [report.messages, next.messages].concat();
                    report = FetchReport { messages, ..next };
                    has_advanced = has_new_records(&report.logs);
                }
                Err(Error::Timeout(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
}

fn has_new_records(logs: &[LogRange]) -> bool {
    logs.iter().any(|range| !range.positions.is_empty())
}
