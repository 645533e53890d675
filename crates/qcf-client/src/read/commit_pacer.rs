//! Pauses the commits of a watch, so that other processes get the profile's lock.
//!
//! SQLite's lock has no queue, and on a slow disk the next commit is due as soon as one has ended.

use std::time::Duration;

use tokio::time::Instant;

/// Commits that follow each other for this long are followed by a pause.
const MAX_BUSY_DURATION: Duration = Duration::from_secs(1);
/// More than twice the interval at which a waiting process tries the lock.
const PAUSE_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct CommitPacer {
    /// The start of the first commit since the last `PAUSE_DURATION` without one.
    busy_start: Option<Instant>,
    /// The first call of [`Self::check_pause`] since the last commit.
    idle_start: Option<Instant>,
}

impl CommitPacer {
    pub fn record_commit_start(&mut self, now: Instant) {
        self.busy_start.get_or_insert(now);
        self.idle_start = None;
    }

    /// Returns the end of the pause if no commit may start at `now`. No commit may be running.
    pub fn check_pause(&mut self, now: Instant) -> Option<Instant> {
        let idle_start = *self.idle_start.get_or_insert(now);
        let pause_end = idle_start + PAUSE_DURATION;
        self.busy_start = self.busy_start.filter(|_| now < pause_end);
        (idle_start - self.busy_start? >= MAX_BUSY_DURATION).then_some(pause_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_commits_pause_only_after_a_second_without_a_gap() {
        for (gap_ms, expected_count) in [(0, 2), (250, 0)] {
            let (mut pacer, mut now, mut pause_count) = (CommitPacer::default(), Instant::now(), 0);
            for _ in 0..25 {
                pacer.record_commit_start(now);
                now += Duration::from_millis(100);
                let pause_end = pacer.check_pause(now);
                pause_count += usize::from(pause_end.is_some());
                now = pause_end.unwrap_or(now + Duration::from_millis(gap_ms));
                assert_eq!(pacer.check_pause(now), None);
            }
            assert_eq!(pause_count, expected_count);
        }
    }
}
