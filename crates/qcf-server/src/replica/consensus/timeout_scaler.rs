//! Lengthens the consensus timeouts while the network is slower than `round_trip_ms`.
//!
//! Only views that this server saw end count. One that returns after an absence finds its committed
//! view far behind, which says nothing about the network. Nor does a view that was notarized before
//! this server's timeout, and only lacks finalize votes.
//!
//! Long timeouts also lengthen what each faulty leader costs, so they shrink as soon as the network
//! is fast again. The time from a view's notarization to its finalization shows that: it is one hop
//! of votes, whatever the leader waited for, and faulty servers can at most double it.

use qcf_protocol::{ServerIndex, Signers};

/// The timeouts that each doubling needs, times the factor. With fewer, a passing fault would lengthen
/// what the next faulty leaders cost.
const MIN_TIMEOUT_COUNT: u64 = 4;
const MAX_FACTOR: u32 = 16;
/// The timed finalizations whose slowest decides whether the timeouts shrink.
const SAMPLE_COUNT: u32 = 16;
/// The finalizations after which longer timeouts are halved in any case.
const RECOVERY_FINALIZATION_COUNT: u32 = 256;

pub struct TimeoutScaler {
    factor: u32,
    /// The views that ended since the last finalization.
    failed_view_count: u64,
    /// Those of them that timed out under this `factor`, although their leader was up.
    timeout_count: u64,
    /// The leaders of those.
    late_leaders: Signers,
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
            timeout_count: 0,
            late_leaders: Signers::default(),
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

    /// A view has timed out at this server, although `leader` is up.
    pub fn record_timeout(&mut self, leader: ServerIndex) {
        self.timeout_count += 1;
        self.late_leaders.insert(leader);
    }

    pub fn record_notarization(&mut self, view: u64, now_ms: u64) {
        self.notarization = Some((view, now_ms));
    }

    pub fn record_finalization(&mut self, view: u64, now_ms: u64) {
        if let Some((_, time_ms)) = self.notarization.take_if(|(notarized, _)| *notarized == view) {
            self.sample_count = self.sample_count.saturating_add(1);
            self.max_vote_delay_ms = self.max_vote_delay_ms.max(now_ms.saturating_sub(time_ms));
        }
        (self.failed_view_count, self.timeout_count) = (0, 0);
        self.late_leaders = Signers::default();
        self.finalization_count = self.finalization_count.saturating_add(1);
    }

    /// Doubles the factor once the leaders that timed out and `down_servers` are more than `fault_limit`,
    /// so that one of them is honest. Lowers it once votes arrive within a smaller multiple of
    /// `round_trip_ms`. Returns whether it changed.
    pub fn adjust_factor(
        &mut self,
        fault_limit: usize,
        down_servers: Signers,
        round_trip_ms: u64,
    ) -> bool {
        let suspects = Signers::from_iter(self.late_leaders.iter().chain(down_servers.iter()));
        let factor = if self.timeout_count >= MIN_TIMEOUT_COUNT * u64::from(self.factor)
            && suspects.get_count() > fault_limit
        {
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
        let next = Self { factor, failed_view_count: self.failed_view_count, ..Self::default() };
        std::mem::replace(self, next).factor != factor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_grow_only_beyond_what_faulty_leaders_explain_and_shrink_again() {
        let mut scaler = TimeoutScaler::default();
        (0..100).for_each(|view| scaler.record_timeout(view % 13));
        assert!(!scaler.adjust_factor(13, Signers::default(), 100));
        assert!(!scaler.adjust_factor(13, Signers::from_iter(0..13), 100));
        scaler.record_timeout(13);
        assert!(scaler.adjust_factor(13, Signers::default(), 100));
        assert!(!scaler.adjust_factor(13, Signers::default(), 100));
        assert_eq!(scaler.get_factor(), 2);
        (0..RECOVERY_FINALIZATION_COUNT)
            .for_each(|view| scaler.record_finalization(view.into(), 0));
        assert!(scaler.adjust_factor(13, Signers::default(), 100));
        assert_eq!(scaler.get_factor(), 1);
    }

    #[test]
    fn servers_that_are_down_count_among_the_faulty_leaders() {
        let (mut scaler, down_servers) = (TimeoutScaler::default(), Signers::from_iter(27..40));
        (0..3).for_each(|_| scaler.record_timeout(0));
        assert!(!scaler.adjust_factor(13, down_servers, 100));
        scaler.record_timeout(1);
        assert!(!scaler.adjust_factor(13, Signers::from_iter(29..40), 100));
        assert!(scaler.adjust_factor(13, down_servers, 100));
    }

    #[test]
    fn timeouts_shrink_to_what_the_slowest_recent_votes_need() {
        let mut scaler = TimeoutScaler { factor: MAX_FACTOR, ..TimeoutScaler::default() };
        for (slowest_delay_ms, expected_factor) in [(900, 16), (350, 4), (5000, 4), (50, 1)] {
            for view in 0..SAMPLE_COUNT.into() {
                assert!(!scaler.adjust_factor(13, Signers::default(), 100));
                scaler.record_notarization(view, 1000);
                scaler
                    .record_finalization(view, 1000 + if view == 3 { slowest_delay_ms } else { 0 });
            }
            scaler.adjust_factor(13, Signers::default(), 100);
            assert_eq!(scaler.get_factor(), expected_factor, "{slowest_delay_ms} ms");
        }
    }
}
