//! The tables of logs in which the servers keep envelopes and manifests.
//!
//! They are stored, transferred and repaired like the table of a period, so their numbers stand where
//! a period does.

use super::WORK_LIFETIME_MS;
use crate::{LogId, archive};

const MANIFEST_FLAG: u32 = 1 << 30;
const ENVELOPE_FLAG: u32 = 1 << 29;
/// A table takes the envelopes of the slots that end in one interval of this length.
const ENVELOPE_TABLE_SPAN_MS: u64 = 3600 * 1000;
/// More than the slots that are open at once, so that each batch is one range of a log.
const ENVELOPE_LOG_COUNT: u32 = 128;

/// What the logs of a table hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    /// A period or a notice archive.
    Mailboxes,
    /// One log, with the manifests of a period's batches. It is deleted with that period.
    Manifests { period: u32 },
    /// It is deleted at the first [cutoff](crate::Schedule::get_expiry_cutoff_ms) after `expiry_s`.
    /// Until then its envelopes are needed for mixing, or to refuse work that was used.
    Envelopes { expiry_s: u32 },
}

impl TableKind {
    pub fn from_table(table: u32) -> Self {
        match table.leading_zeros() {
            1 => Self::Manifests { period: table & !MANIFEST_FLAG },
            2 => {
                let end_ms = u64::from((table & !ENVELOPE_FLAG) + 1) * ENVELOPE_TABLE_SPAN_MS;
                let expiry_s = (end_ms + WORK_LIFETIME_MS) / 1000;
                Self::Envelopes { expiry_s: expiry_s.try_into().unwrap_or(u32::MAX) }
            }
            _ => Self::Mailboxes,
        }
    }

    /// Returns `None` for mailboxes, whose number is in their layout.
    pub fn get_log_count(self) -> Option<u32> {
        match self {
            Self::Mailboxes => None,
            Self::Manifests { .. } => Some(1),
            Self::Envelopes { .. } => Some(ENVELOPE_LOG_COUNT),
        }
    }
}

/// Which tables still exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    pub first_period: u32,
    pub expiry_cutoff_ms: u64,
}

impl Retention {
    pub fn is_deleted(&self, table: u32) -> bool {
        match TableKind::from_table(table) {
            TableKind::Envelopes { expiry_s } => u64::from(expiry_s) * 1000 < self.expiry_cutoff_ms,
            _ => archive::is_deleted(table, self.first_period),
        }
    }
}

/// Keeps every table of envelopes.
impl From<u32> for Retention {
    fn from(first_period: u32) -> Self {
        Self { first_period, expiry_cutoff_ms: 0 }
    }
}

pub fn get_manifest_log(period: u32) -> LogId {
    LogId { period: MANIFEST_FLAG | period, mailbox: 0 }
}

pub(super) fn get_envelope_log(slot_number: u64, slot_end_ms: u64) -> LogId {
    let interval = (slot_end_ms / ENVELOPE_TABLE_SPAN_MS).min(u64::from(ENVELOPE_FLAG - 1));
    LogId {
        period: ENVELOPE_FLAG | interval as u32,
        mailbox: (slot_number % u64::from(ENVELOPE_LOG_COUNT)) as u32,
    }
}
