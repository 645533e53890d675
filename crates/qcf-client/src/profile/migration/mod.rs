//! Upgrades of the stored format.
//!
//! A new kind of row needs no step here. A step is needed when the encoding of a row changes, or
//! when a new row must be derived from existing ones. It declares the layouts that it reads, so
//! that later changes to the current types leave it intact.

mod version_3;
mod version_4;
mod version_5;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    ReceiptProof,
    registration::{Claim, CodeMac, OwnershipCertificate},
};

use super::{
    Device, Entry, Mailbox, OpenRequest, SentRequest, StorageResult, Subscription, Transaction,
};
use crate::{OutboxEntry, read::AgreedTime};

type Step = fn(&Transaction) -> StorageResult<()>;

/// The step at index `i` upgrades version `i + 1`.
const STEPS: [Step; 5] = [
    upgrade_version_1,
    upgrade_version_2,
    version_3::upgrade_rows,
    version_4::upgrade_rows,
    version_5::upgrade_rows,
];

pub(super) const FORMAT_VERSION: u32 = STEPS.len() as u32 + 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SubscriptionVersion1 {
    pub mailbox: Mailbox,
    pub first_open_period: u32,
    pub cursors: BTreeMap<u32, u64>,
    pub poll_number: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SubscriptionVersion2 {
    base: SubscriptionVersion1,
    first_promised_period: u32,
    /// The position and the step of the search for the first cursor.
    search: (u64, Option<u64>),
    /// The round and the agreed time of the last check.
    last_check: Option<(u64, u64)>,
    checked_time_ms: Option<u64>,
    is_unfinished: bool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct RotationVersion2 {
    round: u64,
    is_round_open: bool,
    is_own_due: bool,
    was_own_selected: bool,
    latest_time: Option<AgreedTime>,
}

/// An unfinished registration, whose `Suffix` is `()` in version 2 and the device's name in version 3.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredAttempt<Suffix> {
    /// The claim, the device's seed, whether it is challenged, and the codes.
    prefix: (Claim, [u8; 32], bool, BTreeMap<u16, BTreeSet<CodeMac>>),
    notice: Option<(OwnershipCertificate, [u8; 32], ReceiptProof)>,
    suffix: Suffix,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ResponsesVersion2 {
    roster_version: u32,
    tokens: BTreeMap<u16, [u8; 48]>,
    emails: BTreeSet<Vec<u8>>,
}

impl<Suffix: BorshSerialize + BorshDeserialize> Entry for StoredAttempt<Suffix> {
    const TABLE: &'static str = "registration";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for ResponsesVersion2 {
    const TABLE: &'static str = "registration_responses";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for SubscriptionVersion1 {
    const TABLE: &'static str = Subscription::TABLE;
    type Key = Mailbox;

    fn get_key(&self) -> Mailbox {
        self.mailbox
    }
}

impl Entry for SubscriptionVersion2 {
    const TABLE: &'static str = Subscription::TABLE;
    type Key = Mailbox;

    fn get_key(&self) -> Mailbox {
        self.base.mailbox
    }
}

impl Entry for RotationVersion2 {
    const TABLE: &'static str = "rotation";
    type Key = ();

    fn get_key(&self) {}
}

/// Upgrades the rows of a profile from `version`, which is 1 at least, to [`FORMAT_VERSION`].
pub(super) fn upgrade_rows(transaction: &Transaction, version: u32) -> StorageResult<()> {
    if version <= 4 {
        // The manifest would omit a row that damage has hidden.
        transaction.check_structure()?;
        // This fails if the manifest exists, so a damaged version number repeats no step.
        transaction.create_manifest()?;
    }
    if version == 3 {
        transaction.unpack_version_3_tables()?;
    }
    // The steps use the current containers, which earlier versions lack.
    if version <= 3 {
        transaction.create_inbox()?;
        transaction.pack_rows()?;
    }
    STEPS[version as usize - 1..].iter().try_for_each(|step| step(transaction))
}

/// Makes every mailbox unchecked.
fn upgrade_version_1(transaction: &Transaction) -> StorageResult<()> {
    for base in transaction.list::<SubscriptionVersion1>()? {
        transaction.put(&SubscriptionVersion2 {
            first_promised_period: base.first_open_period,
            base,
            search: (0, None),
            last_check: None,
            checked_time_ms: None,
            is_unfinished: false,
        })?;
    }
    Ok(())
}

fn upgrade_version_2(transaction: &Transaction) -> StorageResult<()> {
    remove_rotation(transaction)?;
    add_devices(transaction)?;
    add_threads(transaction)
}

/// Lists the devices of the stored notices. An unfinished registration keeps its codes and emails,
/// which earn new tokens for a notice with two records.
fn add_devices(transaction: &Transaction) -> StorageResult<()> {
    let notices = version_3::list_notices(transaction)?;
    let mut devices = notices.iter().filter_map(Device::from_notice).filter(|it| !it.is_own);
    devices.try_for_each(|device| transaction.put(&device))?;
    if let Some(StoredAttempt::<()> { prefix, .. }) = transaction.get(&())? {
        transaction.put(&StoredAttempt { prefix, notice: None, suffix: String::new() })?;
    }
    if let Some(responses) = transaction.get::<ResponsesVersion2>(&())? {
        transaction.put(&ResponsesVersion2 { tokens: BTreeMap::new(), ..responses })?;
    }
    Ok(())
}

/// Lets each open request have follow-ups.
fn add_threads(transaction: &Transaction) -> StorageResult<()> {
    for OpenRequest { id, key, .. } in transaction.list()? {
        if let Some(address) = transaction.get::<OutboxEntry>(&id)?.and_then(|entry| entry.address)
        {
            transaction.put(&SentRequest {
                id,
                address,
                token: key.get_capability().derive_thread_token(),
            })?;
        }
    }
    Ok(())
}

/// Keeps the cursors and the agreed time. A check of the last round keeps its 30 minutes.
fn remove_rotation(transaction: &Transaction) -> StorageResult<()> {
    const CHECK_LIFETIME_MS: u64 = 30 * 60 * 1000;
    let rotation = transaction.get::<RotationVersion2>(&())?.unwrap_or_default();
    for old in transaction.list::<SubscriptionVersion2>()? {
        let is_due = old.base.mailbox == Mailbox::Own && rotation.is_own_due;
        let check = old.last_check.filter(|(round, _)| *round >= rotation.round && !is_due);
        transaction.put(&Subscription {
            cursors: old.base.cursors,
            first_promised_period: old.first_promised_period,
            due_time_ms: check.map(|(_, time_ms)| time_ms.saturating_add(CHECK_LIFETIME_MS)),
            checked_time_ms: old.checked_time_ms,
            is_unfinished: old.is_unfinished,
            ..Subscription::new(old.base.mailbox, old.base.first_open_period)
        })?;
    }
    if let Some(time) = rotation.latest_time {
        transaction.put(&time)?;
    }
    transaction.clear_table::<RotationVersion2>()
}
