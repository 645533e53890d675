//! The token buckets of parameters of version 1, which stored blocks still need. The whole state of
//! a bucket is the time at which it is full again.

use qcf_protocol::constants::ALLOWANCE_BURST_S;

/// Takes a token at `time_ms` from the bucket that refills at `rate_per_s` and is full at `full_us`.
/// Returns its new state, or `None` if it is empty.
pub fn take_token(rate_per_s: u32, full_us: u64, time_ms: u64) -> Option<u64> {
    let time_us = time_ms.saturating_mul(1000);
    let next_full_us = full_us.max(time_us).saturating_add(1_000_000 / u64::from(rate_per_s));
    (next_full_us - time_us <= ALLOWANCE_BURST_S * 1_000_000).then_some(next_full_us)
}
