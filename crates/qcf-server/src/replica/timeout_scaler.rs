//! Lengthens the consensus timeouts while the network is slower than `round_trip_ms`.
//!
//! Only views that this server saw end count. One that returns after an absence finds its committed
//! view far behind, which says nothing about the network.

use super::block_size_limiter::USUAL_VIEW_GAP;

const MAX_FACTOR: u32 = 16;
/// The finalizations after which longer timeouts are halved again.
const RECOVERY_FINALIZATION_COUNT: u32 = 256;

pub struct TimeoutScaler {
    factor: u32,
    /// The views that ended since the last finalization or change of `factor`.
    failed_view_count: u64,
    /// The finalizations since `factor` changed.
    finalization_count: u32,
}

impl Default for TimeoutScaler {
    fn default() -> Self {
        Self { factor: 1, failed_view_count: 0, finalization_count: 0 }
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

    pub fn record_finalization(&mut self) {
        self.failed_view_count = 0;
        self.finalization_count = self.finalization_count.saturating_add(1);
    }

    /// Doubles the factor once more views in a row have failed than `fault_limit` leaders explain,
    /// and halves it after a long run of finalizations. Returns whether it changed.
    pub fn adjust_factor(&mut self, fault_limit: usize) -> bool {
        // The order is reshuffled, so the faulty leaders can end one rotation and start the next.
        let factor = if self.failed_view_count > 2 * fault_limit as u64 + 2 * USUAL_VIEW_GAP {
            (2 * self.factor).min(MAX_FACTOR)
        } else if self.finalization_count >= RECOVERY_FINALIZATION_COUNT {
            self.factor.div_ceil(2)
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
        assert!(!scaler.adjust_factor(13));
        scaler.record_view();
        assert!(scaler.adjust_factor(13));
        assert!(!scaler.adjust_factor(13));
        assert_eq!(scaler.get_factor(), 2);
        (0..RECOVERY_FINALIZATION_COUNT).for_each(|_| scaler.record_finalization());
        assert!(scaler.adjust_factor(13));
        assert_eq!(scaler.get_factor(), 1);
    }
}
