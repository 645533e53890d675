//! The cover that a network with the default settings adds to each mailbox.

use qcf_protocol::SlotSettings;

use crate::trace::{Header, count_mailboxes};

/// A batch closes once it has this many sends for each record of its cover (docs/reference/mixing.md).
const SENDS_PER_COVER_RECORD: f64 = 4.0;

/// Returns the records an hour in each mailbox, at the send rate of the backlog of `header`.
pub fn compute_default_cover_per_hour(header: &Header) -> f64 {
    let sends_per_hour = header.history_rate * 3600.0 / f64::from(count_mailboxes(header.users));
    compute_cover_per_hour(sends_per_hour)
}

fn compute_cover_per_hour(sends_per_hour: f64) -> f64 {
    let rate = f64::from(SlotSettings::DEFAULT.cover_per_mailbox_per_hour);
    // Each batch of a slot has the whole cover of that slot.
    rate * (sends_per_hour / (SENDS_PER_COVER_RECORD * rate)).ceil().max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cover_follows_the_sends() {
        assert_eq!([0.6, 879.0].map(compute_cover_per_hour), [24.0, 240.0]);
    }
}
