//! The settings that the operators change through the log.

mod desks;
mod encoding;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;
use serde::{Deserialize, Serialize};

pub use self::desks::Desks;
use crate::{
    Address, MixDescriptor, RelayEntry, SlotSettings, VerifyError,
    constants::{
        MAX_LAYOUT_COUNT, MAX_MAILBOX_BITS, MAX_MIX_COUNT, MAX_RELAY_COUNT, MAX_SLOT_S,
        MIN_USERS_PER_MAILBOX,
    },
    error::{Field, require_distinct, require_equal, require_increase, require_range},
    mixing::{MAX_COVER_COUNT, compute_cover_count},
};

const DEFAULT_CHALLENGE_DIFFICULTY: u32 = 1024;
/// 16 s of one server core.
const MAX_DIFFICULTY: u32 = 1 << 17;
/// Above what blocks can take at any round trip.
const MAX_PASS_LIMIT_PER_S: u64 = 1_000_000;
/// The pass limit exceeds twice the mean rate of cover by this much, which the random excess of a
/// short slot's cover does not reach.
const MIN_SPARE_PASS_COUNT_PER_S: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "encoding::TextFields", try_from = "encoding::TextFields")]
pub struct Parameters {
    /// Marks version 1, which has no slots: `slot_s` is 0 and `mixes` is empty.
    pub legacy_allowances: Option<LegacyAllowances>,
    /// The length of a slot.
    pub slot_s: u32,
    /// The mean number of Argon2id evaluations for an envelope or a notice.
    pub record_difficulty: u32,
    /// The records that an exit may release for each second of a slot, cover included.
    pub pass_limit_per_s: u32,
    /// The mean rate of cover that the entry adds, and the exit again.
    pub cover_per_mailbox_per_hour: u32,
    /// In the order from which routes follow.
    pub mixes: Vec<MixDescriptor>,
    /// Marks version 4: the servers [mix](crate::mixing), and `mixes` is empty. Only a network of an
    /// earlier release lacks it, until its operators approve the upgrade.
    pub has_server_mixing: bool,
    /// The mixing keys with a lower number are abandoned, with their unfinished batches. Above 0 it marks
    /// version 5.
    pub min_key_number: u32,
    /// Empty until a change replaces the relays of the network files.
    pub relays: Vec<RelayEntry>,
    /// The mean number of Argon2id evaluations for the challenge mails of one registration.
    pub challenge_difficulty: u32,
    /// The domains, in canonical form, whose users may register with one DKIM-signed email.
    pub dkim_domains: BTreeSet<String>,
    /// Where users send that email.
    pub intake_addresses: Vec<Address>,
    /// In order of `first_period`.
    pub layouts: Vec<Layout>,
}

/// The records a second that needed no work under parameters of version 1. Servers still execute
/// the blocks of such an epoch, but add no record to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct LegacyAllowances {
    /// In all mailboxes together, and in the desk mailbox.
    pub overall_per_s: u32,
    pub mailbox_per_s: u32,
}

/// How addresses map to mailboxes, from `first_period` until the next layout.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    pub first_period: u32,
    pub mailbox_bits: u8,
    /// Public tip desks. They share the desk mailbox.
    pub desks: Desks,
}

/// What determines a mailbox under any layout: a hash, and the address if there is one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MailboxSelector {
    pub hash: Digest,
    pub address: Option<Address>,
    /// Whether a read is of the [notice archives](crate::archive), and not of the periods.
    pub is_for_archives: bool,
    /// Whether it gives the desk mailbox, whatever a layout lists.
    pub is_for_desks: bool,
}

/// Returns the largest `mailbox_bits` that leaves a mean of [`MIN_USERS_PER_MAILBOX`] users or
/// more.
pub fn get_default_mailbox_bits(user_count: u64) -> u8 {
    ((user_count / MIN_USERS_PER_MAILBOX).max(1).ilog2() as u8).min(MAX_MAILBOX_BITS)
}

impl Parameters {
    /// Returns the default parameters for a network of `2^mailbox_bits` mailboxes.
    pub fn new(mailbox_bits: u8) -> Self {
        let SlotSettings {
            slot_s,
            record_difficulty,
            pass_limit_per_s,
            cover_per_mailbox_per_hour,
        } = SlotSettings::DEFAULT;
        Self {
            legacy_allowances: None,
            slot_s,
            record_difficulty,
            pass_limit_per_s,
            cover_per_mailbox_per_hour,
            mixes: Vec::new(),
            has_server_mixing: true,
            min_key_number: 0,
            relays: Vec::new(),
            challenge_difficulty: DEFAULT_CHALLENGE_DIFFICULTY,
            dkim_domains: BTreeSet::new(),
            intake_addresses: Vec::new(),
            layouts: vec![Layout { first_period: 0, mailbox_bits, desks: Desks::default() }],
        }
    }

    /// Returns parameters of version 1 for one hashed mailbox.
    pub fn create_legacy(overall_per_s: u32, mailbox_per_s: u32, record_difficulty: u32) -> Self {
        let legacy_allowances = Some(LegacyAllowances { overall_per_s, mailbox_per_s });
        Self {
            legacy_allowances,
            slot_s: 0,
            record_difficulty,
            has_server_mixing: false,
            ..Self::new(0)
        }
    }

    /// Returns these parameters in version 2 or 3, with the separate `mixes` and `settings`.
    pub fn with_mixes(self, mixes: Vec<MixDescriptor>, settings: SlotSettings) -> Self {
        let SlotSettings {
            slot_s,
            record_difficulty,
            pass_limit_per_s,
            cover_per_mailbox_per_hour,
        } = settings;
        Self {
            legacy_allowances: None,
            slot_s,
            record_difficulty,
            pass_limit_per_s,
            cover_per_mailbox_per_hour,
            mixes,
            has_server_mixing: false,
            ..self
        }
    }

    /// Returns these parameters in version 4, with `settings`.
    pub fn with_server_mixing(self, settings: SlotSettings) -> Self {
        Self { has_server_mixing: true, ..self.with_mixes(Vec::new(), settings) }
    }

    /// Returns whether these parameters have version 1.
    pub fn is_legacy(&self) -> bool {
        self.legacy_allowances.is_some()
    }

    pub fn get_slot_settings(&self) -> SlotSettings {
        let Self {
            slot_s, record_difficulty, pass_limit_per_s, cover_per_mailbox_per_hour, ..
        } = *self;
        SlotSettings { slot_s, record_difficulty, pass_limit_per_s, cover_per_mailbox_per_hour }
    }

    /// Returns the layout of `period`, with the desks that are listed now. The parameters must have passed
    /// [`Self::validate`]. The mailbox of an address, and the layout of a period that was deleted before
    /// these parameters applied, follow from [`crate::Network::get_latest_layout`].
    pub fn get_layout(&self, period: u32) -> &Layout {
        find_layout(&self.layouts, period)
    }

    pub fn validate(&self, max_mailbox_bits: u8) -> Result<(), VerifyError> {
        require_range(Field::LayoutCount, self.layouts.len(), 1..=MAX_LAYOUT_COUNT)?;
        for [previous, layout] in self.layouts.array_windows() {
            require_increase(Field::FirstPeriod, layout.first_period, previous.first_period)?;
        }
        for layout in &self.layouts {
            require_range(Field::MailboxBits, layout.mailbox_bits, 0..=max_mailbox_bits)?;
        }
        require_range(Field::RecordDifficulty, self.record_difficulty, 0..=MAX_DIFFICULTY)?;
        require_range(Field::ChallengeDifficulty, self.challenge_difficulty, 0..=MAX_DIFFICULTY)?;
        require_range(Field::RelayCount, self.relays.len(), 0..=MAX_RELAY_COUNT)?;
        self.relays.iter().try_for_each(RelayEntry::validate)?;
        let addresses = self.relays.iter().map(|relay| &relay.address);
        require_distinct(Field::RelayAddress, addresses)?;
        let Some(allowances) = self.legacy_allowances else { return self.validate_slots() };
        require_range(
            Field::Allowance,
            allowances.overall_per_s.min(allowances.mailbox_per_s),
            1..=u32::MAX,
        )?;
        require_equal(Field::LegacyRelayCount, self.relays.len(), 0)?;
        require_equal(Field::LegacyMixCount, self.mixes.len(), 0)
    }

    fn validate_slots(&self) -> Result<(), VerifyError> {
        require_range(Field::SlotLength, self.slot_s, 1..=MAX_SLOT_S)?;
        let mailbox_count = self.layouts.iter().map(Layout::get_mailbox_count).max().unwrap_or(0);
        let cover_per_hour =
            2 * u64::from(self.cover_per_mailbox_per_hour) * u64::from(mailbox_count);
        let min_limit = 2 * cover_per_hour / 3600 + MIN_SPARE_PASS_COUNT_PER_S;
        require_range(
            Field::PassLimit,
            self.pass_limit_per_s.into(),
            min_limit..=MAX_PASS_LIMIT_PER_S,
        )?;
        if self.has_server_mixing {
            let cover_count = compute_cover_count(&self.get_slot_settings(), mailbox_count);
            require_range(Field::CoverCount, cover_count, 0..=MAX_COVER_COUNT.into())?;
            require_equal(Field::MixCount, self.mixes.len(), 0)?;
        }
        require_range(Field::MixCount, self.mixes.len(), 0..=MAX_MIX_COUNT)?;
        self.mixes.iter().try_for_each(MixDescriptor::validate)?;
        let keys = self.mixes.iter().map(|mix| mix.identity_key);
        require_distinct(Field::MixKey, keys)?;
        require_distinct(Field::MixName, self.mixes.iter().map(|mix| &mix.name))
    }
}

/// Returns the layout of `period` among `layouts`, which are not empty.
pub(crate) fn find_layout(layouts: &[Layout], period: u32) -> &Layout {
    layouts.iter().rfind(|layout| layout.first_period <= period).unwrap_or(&layouts[0])
}

impl MailboxSelector {
    /// Returns the selector of a hashed mailbox.
    pub fn from_hash(hash: Digest) -> Self {
        Self { hash, address: None, is_for_archives: false, is_for_desks: false }
    }
}

impl Layout {
    pub fn get_mailbox(&self, selector: &MailboxSelector) -> u32 {
        if selector.is_for_desks
            || selector.address.as_ref().is_some_and(|address| self.desks.contains(address))
        {
            return self.get_desk_mailbox();
        }
        let [first, second, third, fourth, ..] = selector.hash.0;
        u32::from_be_bytes([first, second, third, fourth])
            .unbounded_shr(32 - u32::from(self.mailbox_bits))
    }

    /// The desk mailbox follows the `2^mailbox_bits` hashed mailboxes.
    pub fn get_desk_mailbox(&self) -> u32 {
        1 << self.mailbox_bits
    }

    /// Returns the number of mailboxes, the desk mailbox included.
    pub fn get_mailbox_count(&self) -> u32 {
        self.get_desk_mailbox() + 1
    }
}
