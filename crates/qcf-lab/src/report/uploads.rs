//! The verdicts of the padded uploads.

use std::fmt;

use serde::Serialize;

use crate::{
    history::{UploadEntry, UploadOutcome},
    statistics::compute_ratio,
};

/// docs/development/lab-formats.md describes each field.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct UploadOutcomes {
    pub settled_count: u64,
    pub unsettled_count: u64,
    pub no_slot_count: u64,
    pub failed_count: u64,
    pub settled_fraction: f64,
}

impl UploadOutcomes {
    pub fn add_upload(&mut self, upload: &UploadEntry) {
        *match upload.outcome {
            UploadOutcome::Failed => &mut self.failed_count,
            // Without a slot no note could have left, whatever the server says of the padding.
            _ if !upload.has_slot => &mut self.no_slot_count,
            UploadOutcome::Settled => &mut self.settled_count,
            UploadOutcome::Unsettled => &mut self.unsettled_count,
        } += 1;
        let count =
            self.settled_count + self.unsettled_count + self.no_slot_count + self.failed_count;
        self.settled_fraction = compute_ratio(self.settled_count, count);
    }
}

impl fmt::Display for UploadOutcomes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { settled_count, unsettled_count, no_slot_count, failed_count, .. } = self;
        write!(
            formatter,
            "uploads: {settled_count} settled ({:.1}%), {unsettled_count} unsettled, {no_slot_count} without a slot, {failed_count} failed",
            100.0 * self.settled_fraction
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Call;

    #[test]
    fn failures_and_uploads_without_a_slot_lower_the_settled_fraction() {
        use UploadOutcome::*;
        let mut outcomes = UploadOutcomes::default();
        for (outcome, has_slot) in
            [(Settled, true), (Settled, false), (Unsettled, true), (Failed, false), (Failed, true)]
        {
            let call = Call::default();
            outcomes.add_upload(&UploadEntry {
                call,
                outcome,
                terms_us: None,
                has_slot,
                bytes_received: 0,
            });
        }
        let expected = "uploads: 1 settled (20.0%), 1 unsettled, 1 without a slot, 2 failed";
        assert_eq!(outcomes.to_string(), expected);
    }
}
