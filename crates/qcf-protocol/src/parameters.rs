//! The settings that the operators change through the log.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    Address, VerifyError,
    constants::{MAX_LAYOUT_COUNT, MAX_MAILBOX_BITS, MIN_USERS_PER_MAILBOX},
    error::require,
};

/// Twice the reference peak of 500 requests a second.
const DEFAULT_OVERALL_ALLOWANCE_PER_S: u32 = 1000;
/// The busiest reporter gets 26 requests a second at the reference peak. A flooder gets the same
/// allowance, so it is little more (`journal/flood-pricing.md`).
const DEFAULT_MAILBOX_ALLOWANCE_PER_S: u32 = 30;
/// About a quarter of a second on one server core.
const DEFAULT_RECORD_DIFFICULTY: u32 = 2048;
const DEFAULT_CHALLENGE_DIFFICULTY: u32 = 1024;
/// Bounds the work that a lying server can make a sender do: about 10 s.
const MAX_DIFFICULTY: u32 = 1 << 17;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Records a second that need no work, in all mailboxes together.
    pub overall_allowance_per_s: u32,
    /// Records a second that need no work, in one mailbox. The desk mailbox has the overall
    /// allowance.
    pub mailbox_allowance_per_s: u32,
    /// The mean number of Argon2id evaluations for a record past the allowance.
    pub record_difficulty: u32,
    /// The mean number of Argon2id evaluations for the challenge mails of one registration.
    pub challenge_difficulty: u32,
    /// The domains, in canonical form, whose users may register with one DKIM-signed email.
    pub dkim_domains: BTreeSet<String>,
    /// Where users send that email.
    pub intake_addresses: Vec<Address>,
    /// In order of `first_period`.
    pub layouts: Vec<Layout>,
}

/// How addresses map to mailboxes, from `first_period` until the next layout.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    pub first_period: u32,
    pub mailbox_bits: u8,
    /// Public tip desks. They share the desk mailbox.
    pub desks: BTreeSet<Address>,
}

/// What determines a mailbox under any layout: a hash, and the address if there is one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MailboxSelector {
    pub hash: Digest,
    pub address: Option<Address>,
}

/// Returns the largest `mailbox_bits` that leaves a mean of [`MIN_USERS_PER_MAILBOX`] users or
/// more.
pub fn get_default_mailbox_bits(user_count: u64) -> u8 {
    ((user_count / MIN_USERS_PER_MAILBOX).max(1).ilog2() as u8).min(MAX_MAILBOX_BITS)
}

impl Parameters {
    /// Returns the default parameters for a network of `2^mailbox_bits` mailboxes.
    pub fn new(mailbox_bits: u8) -> Self {
        let even_share_per_s = DEFAULT_OVERALL_ALLOWANCE_PER_S.unbounded_shr(mailbox_bits.into());
        Self {
            overall_allowance_per_s: DEFAULT_OVERALL_ALLOWANCE_PER_S,
            mailbox_allowance_per_s: DEFAULT_MAILBOX_ALLOWANCE_PER_S.max(even_share_per_s),
            record_difficulty: DEFAULT_RECORD_DIFFICULTY,
            challenge_difficulty: DEFAULT_CHALLENGE_DIFFICULTY,
            dkim_domains: BTreeSet::new(),
            intake_addresses: Vec::new(),
            layouts: vec![Layout { first_period: 0, mailbox_bits, desks: BTreeSet::new() }],
        }
    }

    /// Returns the layout of `period`. The parameters must have passed [`Self::validate`].
    pub fn get_layout(&self, period: u32) -> &Layout {
        self.layouts
            .iter()
            .rfind(|layout| layout.first_period <= period)
            .unwrap_or(&self.layouts[0])
    }

    pub fn validate(&self, max_mailbox_bits: u8) -> Result<(), VerifyError> {
        require(
            (1..=MAX_LAYOUT_COUNT).contains(&self.layouts.len()),
            "the parameters need 1 to 4 layouts",
        )?;
        let is_ordered =
            self.layouts.is_sorted_by(|left, right| left.first_period < right.first_period);
        require(is_ordered, "first_period must increase from one layout to the next")?;
        let is_within_limit =
            self.layouts.iter().all(|layout| layout.mailbox_bits <= max_mailbox_bits);
        require(is_within_limit, "mailbox_bits exceeds the network's max_mailbox_bits")?;
        let has_allowance = self.overall_allowance_per_s > 0 && self.mailbox_allowance_per_s > 0;
        require(has_allowance, "each allowance must be 1 or more")?;
        require(
            self.record_difficulty.max(self.challenge_difficulty) <= MAX_DIFFICULTY,
            "a difficulty exceeds 131072",
        )
    }
}

impl Layout {
    pub fn get_mailbox(&self, selector: &MailboxSelector) -> u32 {
        if selector.address.as_ref().is_some_and(|address| self.desks.contains(address)) {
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
