//! Turns a rate into the amount that each tick may send.

use std::time::Instant;

/// A tick that comes later than this does not make up for the time before.
const MAX_INTERVAL_S: f64 = 0.1;

#[derive(Default)]
pub struct Pacer {
    last_refill: Option<Instant>,
    /// Negative after a message that was larger than the rest of the budget.
    balance: f64,
}

impl Pacer {
    /// Adds what `rate_per_s` has earned since the last call. Whole unused units are lost.
    pub fn refill(&mut self, rate_per_s: f64) {
        let now = Instant::now();
        let interval_s =
            self.last_refill.replace(now).map_or(0.0, |last| (now - last).as_secs_f64());
        self.balance = self.balance.min(1.0) + rate_per_s * interval_s.min(MAX_INTERVAL_S);
    }

    pub fn has_balance(&self) -> bool {
        self.balance > 0.0
    }

    pub fn charge(&mut self, amount: f64) {
        self.balance -= amount;
    }

    /// Refills at `rate_per_s`, and returns and charges the whole units of the balance.
    pub fn take_count(&mut self, rate_per_s: f64) -> usize {
        self.refill(rate_per_s);
        let count = self.balance as usize;
        self.charge(count as f64);
        count
    }
}
