//! Slots of agreed time, their routes through the mixes, and the price of a record.

mod history;
mod table;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{ed25519, ibe::Ephemeral};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

pub use self::history::{DrainingMix, SlotHistory};
pub(crate) use self::table::SlotTable;
use crate::{
    LogId, Record, Schedule, Submission, VerifyError,
    constants::{SLOT_LIFETIME_MS, UPLOAD_GRACE_MS},
    endpoint::require_endpoint,
    error::{Field, require, require_equal},
    roster::require_name,
};

/// Reservations ended this part of a slot before its end at most.
const MAX_GRACE_SLOT_DIVISOR: u64 = 2;

/// What an operator publishes about a mix.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MixDescriptor {
    pub name: String,
    /// Authenticates connections, and signs offers, batches and passes.
    pub identity_key: ed25519::PublicKey,
    /// `host:port`.
    pub address: String,
}

/// The [`Parameters`](crate::Parameters) of the same names. A change of them applies only to the
/// slots that no mix can have offered.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SlotSettings {
    pub slot_s: u32,
    pub record_difficulty: u32,
    pub pass_limit_per_s: u32,
    pub cover_per_mailbox_per_hour: u32,
}

/// An interval of agreed time whose records take one route and are released together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    /// Counted from the schedule's `start_ms`, across all changes of `slot_s`.
    pub number: u64,
    pub start_ms: u64,
    /// The first time that is no longer in the slot, and the first at which its passes count.
    pub end_ms: u64,
    /// The period of `end_ms`, and of every record of the slot.
    pub period: u32,
    /// The expiry of every record of the slot.
    pub expiry_s: u32,
    pub entry: ed25519::PublicKey,
    /// Equals `entry` only in a network with one mix.
    pub exit: ed25519::PublicKey,
    /// The price of an envelope.
    pub record_difficulty: u32,
    /// The most records that the slot's passes may cover, both mixes' cover included.
    pub pass_limit: u64,
    /// The mean rate of cover that each of the route's mixes adds.
    pub cover_per_mailbox_per_hour: u32,
    /// The number of mailboxes of `period`, the desk mailbox included.
    pub mailbox_count: u32,
}

/// What a record that goes straight to the servers must have: a notice, or a server's cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkTerms {
    pub period: u32,
    pub expiry_s: u32,
    /// The earliest time of a block that holds the record.
    pub start_ms: u64,
    pub difficulty: u32,
}

/// Why a slot has no route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SlotError {
    #[error(
        "the network's servers do not mix yet, so it takes no request or reply until its operators finish its upgrade"
    )]
    NoMix,
    #[error("slot {number} lies beyond the range of agreed time")]
    Unknown { number: u64 },
}

impl MixDescriptor {
    pub fn validate(&self) -> Result<(), VerifyError> {
        require_name(Field::MixName, &self.name)?;
        require_endpoint(Field::MixAddress, &self.address)?;
        Ok(self.identity_key.validate()?)
    }
}

impl SlotSettings {
    /// The price is 4 s of one server core, and the pass limit twice the reference peak of sends.
    /// A batch has a mean of 8 cover rows for each log.
    pub const DEFAULT: Self = Self {
        slot_s: 1200,
        record_difficulty: 1 << 15,
        pass_limit_per_s: 1000,
        cover_per_mailbox_per_hour: 24,
    };
    /// The default of releases 0.2 and 0.3.
    pub const SEPARATE_MIXES: Self = Self { slot_s: 600, ..Self::DEFAULT };
    /// For a local cluster: a send takes seconds and a few milliseconds of work, and hides little.
    pub const LOCAL: Self =
        Self { slot_s: 1, record_difficulty: 32, pass_limit_per_s: 100_000, ..Self::DEFAULT };

    /// Returns [`Self::DEFAULT`], with a slot that fits in a period of `period_ms`.
    pub fn get_default(period_ms: u64) -> Self {
        Self { slot_s: (period_ms / 1000).min(Self::DEFAULT.slot_s.into()) as u32, ..Self::DEFAULT }
    }

    /// Returns the settings with which a network with separate mixes starts to mix on its servers. A
    /// batch has its cover once and not twice, so a longer slot or more cover keeps sends as private.
    pub fn upgrade_cover(self, period_ms: u64) -> Self {
        let get_pair = |it: Self| (it.slot_s, it.cover_per_mailbox_per_hour);
        let get_cover = |it: Self| u64::from(it.slot_s) * u64::from(it.cover_per_mailbox_per_hour);
        if get_pair(self) == get_pair(Self::SEPARATE_MIXES)
            && Self::get_default(period_ms) == Self::DEFAULT
        {
            Self { slot_s: Self::DEFAULT.slot_s, ..self }
        } else if (get_cover(Self::SEPARATE_MIXES)..get_cover(Self::DEFAULT))
            .contains(&get_cover(self))
        {
            Self { cover_per_mailbox_per_hour: 2 * self.cover_per_mailbox_per_hour, ..self }
        } else {
            self
        }
    }
}

impl WorkTerms {
    /// Returns a record for `mailbox` that nobody can decrypt. It still lacks its work.
    pub fn create_cover(&self, mailbox: u32, rng: &mut impl CryptoRng) -> Submission {
        let record =
            Record::create_cover(&Ephemeral::generate(rng).get_point(), self.expiry_s, rng);
        Submission { log: LogId { period: self.period, mailbox }, record, work: None }
    }
}

impl Slot {
    pub fn get_expiry_ms(&self) -> u64 {
        u64::from(self.expiry_s) * 1000
    }

    /// Returns the latest time of a block that holds a group of this slot. In a period's last hour that
    /// lies beyond `expiry_s`.
    pub fn get_release_deadline_ms(&self, schedule: &Schedule) -> u64 {
        schedule
            .get_record_deadline_ms(self.expiry_s)
            .min(self.end_ms.saturating_add(SLOT_LIFETIME_MS) / 1000 * 1000)
    }

    /// Returns the first time at which the entry takes no reservation.
    fn get_reservation_deadline_ms(&self) -> u64 {
        self.end_ms - UPLOAD_GRACE_MS.min((self.end_ms - self.start_ms) / MAX_GRACE_SLOT_DIVISOR)
    }

    /// Returns the first time at which the entry takes no envelope, although one is reserved.
    pub fn get_upload_deadline_ms(&self) -> u64 {
        (self.get_reservation_deadline_ms() + UPLOAD_GRACE_MS)
            .min(self.end_ms + self.get_expiry_ms().saturating_sub(self.end_ms) / 4)
    }

    /// Checks that a pass of this slot may cover `record` in `log`.
    pub fn check_record(&self, log: LogId, record: &Record) -> Result<(), VerifyError> {
        require_equal(Field::RecordPeriod, log.period, self.period)?;
        require(
            log.mailbox < self.mailbox_count,
            VerifyError::UnknownMailbox { mailbox_count: self.mailbox_count },
        )?;
        require_equal(Field::RecordExpiry, record.get_expiry_s(), self.expiry_s)
    }
}
