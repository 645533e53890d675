//! Lengthens the consensus timeouts while the network is slower than `round_trip_ms`.
//!
//! Only views that this server saw end count. One that returns after an absence finds its committed
//! view far behind, which says nothing about the network. Nor does a view that was notarized before
//! this server's timeout, and only lacks finalize votes.
//!
//! Long timeouts also lengthen what each faulty leader costs, so they shrink as soon as the network
//! is fast again. The time from a view's notarization to its finalization shows that: it is one hop
//! of votes, whatever the leader waited for, and faulty servers can at most double it.

use super::block_builder::USUAL_VIEW_GAP;

const MAX_FACTOR: u32 = 16;
/// The timed finalizations whose slowest decides whether the timeouts shrink.
const SAMPLE_COUNT: u32 = 16;
/// The finalizations after which longer timeouts are halved in any case.
const RECOVERY_FINALIZATION_COUNT: u32 = 256;

pub struct TimeoutScaler {
    factor: u32,
    /// The views that ended since the last finalization or change of `factor`.
    failed_view_count: u64,
    /// Those of them that were notarized before this server voted to nullify them.
    timely_view_count: u64,
    /// The finalizations since `factor` changed.
    finalization_count: u32,
    /// The latest notarized view, and when its notarization arrived.
    notarization: Option<(u64, u64)>,
    sample_count: u32,
    /// The longest time from a notarization to its finalization among the samples.
    max_vote_delay_ms: u64,
}

impl Default for TimeoutScaler {
    fn default() -> Self {
        Self {
            factor: 1,
            failed_view_count: 0,
            timely_view_count: 0,
            finalization_count: 0,
            notarization: None,
            sample_count: 0,
            max_vote_delay_ms: 0,
        }
    }
}

impl TimeoutScaler {
    pub fn get_factor(&self) -> u32 {
        self.factor
    }

    pub fn get_failed_view_count(&self) -> u64 {
        self.failed_view_count
    }

    pub fn record_view(&mut self) {
        self.failed_view_count += 1;
    }

    /// The view of the last [`Self::record_view`] was notarized before this server's timeout.
    pub fn mark_view_timely(&mut self) {
        self.timely_view_count += 1;
    }

    pub fn record_notarization(&mut self, view: u64, now_ms: u64) {
        self.notarization = Some((view, now_ms));
    }

    pub fn record_finalization(&mut self, view: u64, now_ms: u64) {
        if let Some((_, time_ms)) = self.notarization.take_if(|(notarized, _)| *notarized == view) {
            self.sample_count = self.sample_count.saturating_add(1);
            self.max_vote_delay_ms = self.max_vote_delay_ms.max(now_ms.saturating_sub(time_ms));
        }
        (self.failed_view_count, self.timely_view_count) = (0, 0);
        self.finalization_count = self.finalization_count.saturating_add(1);
    }

    /// Doubles the factor once more views have timed out than `fault_limit` leaders explain,
    /// and lowers it once votes arrive within a smaller multiple of `round_trip_ms`. Returns whether
    /// it changed.
    pub fn adjust_factor(&mut self, fault_limit: usize, round_trip_ms: u64) -> bool {
        let timeout_count = self.failed_view_count - self.timely_view_count;
        // The order is reshuffled, so the faulty leaders can end one rotation and start the next.
        let factor = if timeout_count > 2 * fault_limit as u64 + 2 * USUAL_VIEW_GAP {
            (2 * self.factor).min(MAX_FACTOR)
        } else if self.finalization_count >= RECOVERY_FINALIZATION_COUNT {
            self.factor.div_ceil(2)
        } else if self.sample_count >= SAMPLE_COUNT {
            let needed_factor = self.max_vote_delay_ms.div_ceil(round_trip_ms).next_power_of_two();
            (self.sample_count, self.max_vote_delay_ms) = (0, 0);
            match u32::try_from(needed_factor) {
                Ok(factor) if factor < self.factor => factor,
                _ => return false,
            }
        } else {
            return false;
        };
        std::mem::replace(self, Self { factor, ..Self::default() }).factor != factor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_grow_only_beyond_what_faulty_leaders_explain_and_shrink_again() {
        let mut scaler = TimeoutScaler::default();
        (0..30).for_each(|_| scaler.record_view());
        assert!(!scaler.adjust_factor(13, 100));
        scaler.record_view();
        assert!(scaler.adjust_factor(13, 100));
        assert!(!scaler.adjust_factor(13, 100));
        assert_eq!(scaler.get_factor(), 2);
        (0..RECOVERY_FINALIZATION_COUNT)
            .for_each(|view| scaler.record_finalization(view.into(), 0));
        assert!(scaler.adjust_factor(13, 100));
        assert_eq!(scaler.get_factor(), 1);
    }

    #[test]
    fn timeouts_shrink_to_what_the_slowest_recent_votes_need() {
        let mut scaler = TimeoutScaler { factor: MAX_FACTOR, ..TimeoutScaler::default() };
        for (slowest_delay_ms, expected_factor) in [(900, 16), (350, 4), (5000, 4), (50, 1)] {
            for view in 0..SAMPLE_COUNT.into() {
                assert!(!scaler.adjust_factor(13, 100));
                scaler.record_notarization(view, 1000);
                scaler
                    .record_finalization(view, 1000 + if view == 3 { slowest_delay_ms } else { 0 });
            }
            scaler.adjust_factor(13, 100);
            assert_eq!(scaler.get_factor(), expected_factor, "{slowest_delay_ms} ms");
        }
    }
}
