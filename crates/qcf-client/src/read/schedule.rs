//! When each mailbox is read. No time depends on what decrypts.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{Mailbox, retry::draw_poisson_interval};

/// The reply mailboxes of one call start within this time.
const START_WINDOW: Duration = Duration::from_secs(3);
/// The start window takes at most one part in this many of a call's remaining time.
const TIME_BUDGET_PER_START_WINDOW: u32 = 4;
/// No check falls due during the fetch that made it, which takes this long at most by default.
const MIN_DUE_DELAY: Duration = Duration::from_secs(15 * 60);
const MEAN_OWN_DUE_DELAY: Duration = Duration::from_secs(30 * 60);
const MEAN_REPLY_DUE_DELAY: Duration = Duration::from_secs(4 * 3600);
pub(super) const MAX_DUE_DELAY: Duration = Duration::from_secs(24 * 3600);

/// Returns the delay before the download of each of `mailbox_count` mailboxes, in ascending order.
///
/// The first is zero, because only the distances between downloads can link them.
pub(super) fn draw_start_delays(
    mailbox_count: usize,
    time_budget: Duration,
    rng: &mut impl Rng,
) -> Vec<Duration> {
    let window = START_WINDOW.min(time_budget / TIME_BUDGET_PER_START_WINDOW);
    let draw_delay = |index| if index == 0 { Duration::ZERO } else { window.mul_f64(rng.random()) };
    let mut delays: Vec<_> = (0..mailbox_count).map(draw_delay).collect();
    delays.sort_unstable();
    delays
}

/// Returns the time from a check of `mailbox` until it is due again. Between its bounds the delay
/// is exponential, so the time of one read does not predict the next.
pub(super) fn draw_due_delay(mailbox: Mailbox, rng: &mut impl Rng) -> Duration {
    let mean = match mailbox {
        Mailbox::Own | Mailbox::NoticeArchive | Mailbox::Desk(_) | Mailbox::Random(_) => {
            MEAN_OWN_DUE_DELAY
        }
        Mailbox::Reply(_) | Mailbox::Shared(_) => MEAN_REPLY_DUE_DELAY,
    };
    loop {
        let delay = MIN_DUE_DELAY + draw_poisson_interval(mean - MIN_DUE_DELAY, rng);
        if delay <= MAX_DUE_DELAY {
            return delay;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn reply_mailbox_is_due_after_4_hours_on_average_and_a_day_at_most() {
        const DRAW_COUNT: u32 = 20_000;
        let (mut rng, mailbox) = (StdRng::seed_from_u64(1), Mailbox::Reply(crate::Digest([0; 32])));
        let delays: Vec<_> = (0..DRAW_COUNT).map(|_| draw_due_delay(mailbox, &mut rng)).collect();
        let mean_hours = (delays.iter().sum::<Duration>() / DRAW_COUNT).as_secs_f64() / 3600.0;
        assert!((3.85..4.1).contains(&mean_hours), "{mean_hours}");
        assert!(delays.iter().all(|delay| (15 * 60..=24 * 3600).contains(&delay.as_secs())));
    }

    #[test]
    fn start_delays_fill_the_window_and_fit_the_time_budget() {
        let mut rng = StdRng::seed_from_u64(1);
        for (time_budget_s, expected_window_ms) in [(900, 3000), (2, 500)] {
            let delays = draw_start_delays(200, Duration::from_secs(time_budget_s), &mut rng);
            assert!(delays[0].is_zero() && delays.is_sorted());
            let last_delay_ms = delays[199].as_millis();
            assert!((expected_window_ms * 9 / 10..expected_window_ms).contains(&last_delay_ms));
        }
    }
}
