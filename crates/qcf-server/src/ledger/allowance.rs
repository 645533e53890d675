//! A token bucket whose whole state is the time at which it is full again.

/// Refills at `rate_per_s` and holds what that rate gives in `burst_s`.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub rate_per_s: u32,
    pub burst_s: u64,
}

impl Allowance {
    /// Takes `token_count` tokens at `time_ms` from the bucket that is full at `full_us`. Returns
    /// its new state, or `None` if it holds too few.
    pub fn take_tokens(&self, full_us: u64, time_ms: u64, token_count: u64) -> Option<u64> {
        let time_us = time_ms.saturating_mul(1000);
        let cost_us = token_count * 1_000_000 / u64::from(self.rate_per_s);
        let next_full_us = full_us.max(time_us).saturating_add(cost_us);
        (next_full_us - time_us <= self.burst_s * 1_000_000).then_some(next_full_us)
    }
}
