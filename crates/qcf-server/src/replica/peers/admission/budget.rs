//! A token bucket that is charged after the work, since only then is the cost known.

/// A steady rate, and the debt up to which more work may start. The unit is the caller's.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub amount_per_s: u64,
    pub burst: u64,
}

/// The debt exceeds [`Rate::burst`] by the cost of the work in progress at most.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    debt: u64,
    update_ms: u64,
}

impl Budget {
    pub fn get_debt(&self, rate: Rate, now_ms: u64) -> u64 {
        let elapsed_ms = now_ms.saturating_sub(self.update_ms);
        self.debt.saturating_sub(elapsed_ms.saturating_mul(rate.amount_per_s) / 1000)
    }

    pub fn has_capacity(&self, rate: Rate, now_ms: u64) -> bool {
        self.get_debt(rate, now_ms) < rate.burst
    }

    pub fn charge(&mut self, rate: Rate, amount: u64, now_ms: u64) {
        self.debt = self.get_debt(rate, now_ms).saturating_add(amount);
        self.update_ms = now_ms;
    }

    /// Returns the debt, and makes it independent of `rate`, which is about to change.
    pub fn settle_debt(&mut self, rate: Rate, now_ms: u64) -> u64 {
        self.charge(rate, 0, now_ms);
        self.debt
    }
}
