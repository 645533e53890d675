//! The upgrade from format version 5.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::work::Work;
use qcf_protocol::{
    Address,
    constants::MAX_SLOT_S,
    mixing::{SealingSecret, WorkBeacon},
    registration::{CLAIM_LIFETIME_S, Claim},
};

use crate::profile::{
    Device, Entry, Identity, InboxEntry, ProfileErrorKind, StorageResult, Transaction,
    credential::{EarlierDeviceKey, OwnDevice},
    devices::compute_device_id,
    message_store::SummaryKind,
    thread_origin::ThreadOrigin,
};

/// `Suffix` is `()` in version 5, and the absent unfinished solution in version 6.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredWork<Suffix> {
    terms: Option<(WorkBeacon, u32)>,
    solutions: Vec<(SealingSecret, Work)>,
    suffix: Suffix,
}

impl<Suffix: BorshSerialize + BorshDeserialize> Entry for StoredWork<Suffix> {
    const TABLE: &'static str = "stored_work";
    type Key = ();

    fn get_key(&self) {}
}

pub(super) fn upgrade_rows(transaction: &Transaction) -> StorageResult<()> {
    for step in [
        bind_device_keys,
        revoke_earlier_senders,
        add_thread_generations,
        extend_stored_work,
        upgrade_queue,
    ] {
        match step(transaction) {
            // A damaged row fails only the calls that read it, as it did before.
            Err(ProfileErrorKind::Damaged(_)) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Earlier versions took any claim with one of the profile's device keys for its own, also a thief's.
fn bind_device_keys(transaction: &Transaction) -> StorageResult<()> {
    let identity = transaction.get::<Identity>(&())?;
    let mut claims = transaction.list_unfinished_claims()?;
    claims.extend(identity.map(|it| it.certificate.get_claim(&it.address)));
    claims.iter().try_for_each(|claim| transaction.add_own_claim(claim))?;
    let mut devices = transaction.list::<Device>()?;
    devices.retain(|device| device.is_this_profile);
    for OwnDevice(key) in transaction.list()? {
        transaction.delete::<OwnDevice>(&key)?;
        let Some(latest) = claims.iter().max_by_key(|claim| claim.time_s) else { continue };
        let find_time_s = |device: &Device| {
            let (time_s, scope) = ((device.time_ms / 1000) as u32, Default::default());
            let claim = Claim { device_key: key, time_s, scope, ..latest.clone() };
            (compute_device_id(&claim) == device.label.id).then_some(time_s)
        };
        if claims.iter().all(|claim| claim.device_key != key) {
            let max_time_s = devices.iter().filter_map(find_time_s).min().unwrap_or(latest.time_s);
            transaction.put(&EarlierDeviceKey { key, max_time_s })?;
        }
    }
    Ok(())
}

/// Version 5 kept a sender whose device was revoked after the fetch, and did not store that device.
fn revoke_earlier_senders(transaction: &Transaction) -> StorageResult<()> {
    let list = transaction.get_revocations()?;
    let Some(network_id) = transaction.get_network_id()?.filter(|_| list.get_count() > 0) else {
        return Ok(());
    };
    let precedes = |entry: &InboxEntry, sender: &Address, margin_s: u32| {
        let generation = list.get_generation_by_network_id(&network_id, sender);
        generation.is_some_and(|it| {
            entry.message.time_ms < Some((u64::from(it.time_s) + u64::from(margin_s)) * 1000)
        })
    };
    transaction.revoke_senders(|entry, sender| precedes(entry, sender, 0))?;
    // The block follows its claim by up to a day, so these may be from a revoked device or from a later one.
    let summaries = transaction.select_summaries(|it| it.kind == SummaryKind::Request)?;
    let uncertain_tags = transaction.scan_entries(&summaries, |summary, entry| {
        precedes(&entry, entry.message.get_sender()?, CLAIM_LIFETIME_S + MAX_SLOT_S)
            .then_some(summary.thread_tag)
    })?;
    uncertain_tags.into_iter().try_for_each(|tag| {
        transaction.put(&ThreadOrigin { tag, generation: None, verified_revocation_count: Some(0) })
    })
}

/// Version 5 did not store which key opened a request. The latest generation's key yields its secret again.
fn add_thread_generations(transaction: &Transaction) -> StorageResult<()> {
    let (Some(generation), Some(network_id), Some(identity)) = (
        transaction.get_last_generation()?,
        transaction.get_network_id()?,
        transaction.get::<Identity>(&())?,
    ) else {
        return Ok(());
    };
    let mut keys = BTreeMap::new();
    for (period, _, key) in
        transaction.list_generation_keys()?.iter().filter(|it| it.1 == generation)
    {
        keys.insert(
            *period,
            key.prepare(&generation.encode_identity(&network_id, *period, &identity.address)),
        );
    }
    let summaries = transaction.select_summaries(|it| it.kind == SummaryKind::Request)?;
    let requests = transaction.scan_entries(&summaries, |summary, entry| {
        let (capability, period) = (entry.capability.as_ref()?, entry.message.log.period);
        // No earlier key is tried on a later record, whose own key may be erased by now.
        let is_late =
            entry.message.time_ms > Some(u64::from(generation.get_last_earlier_expiry_s()) * 1000);
        (is_late || capability.is_opened_by(keys.get(&period)?))
            .then_some((summary.thread_tag, entry))
    })?;
    for (tag, entry) in requests {
        if !transaction.claims_thread(&entry)? {
            let origin = transaction.get_thread_origin(tag)?;
            transaction.put(&ThreadOrigin { generation: Some(generation), ..origin })?;
        }
    }
    Ok(())
}

fn extend_stored_work(transaction: &Transaction) -> StorageResult<()> {
    if let Some(StoredWork::<()> { terms, solutions, .. }) = transaction.get(&())? {
        transaction.put(&StoredWork { terms, solutions, suffix: None::<()> })?;
    }
    Ok(())
}

fn upgrade_queue(transaction: &Transaction) -> StorageResult<()> {
    transaction.add_undelivered_notes()?;
    transaction.claim_queue()
}
