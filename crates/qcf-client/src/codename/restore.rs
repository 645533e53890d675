//! Finding the backups of a codename, and reopening their requests.
//!
//! Which reply mailboxes a restored profile reads must follow from what decrypted. But decoys round
//! their number up, and all have the same periods and schedule, so that without the codename or a
//! request's secret the reads look the same whatever was found.

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, Header, Network, Schedule,
    backup::{BackupKey, RequestBackup},
    constants::SLOT_LIFETIME_MS,
    note::MAX_PART_COUNT,
    registration::to_seconds,
    reply::MailboxPrefix,
};
use tokio::time::{Instant, sleep_until};

use super::{
    Codename, SavedBackup, StoredCodename,
    scan::{BackupScan, ScanResult, is_redacted},
};
use crate::{
    Client, Error, Freshness, Mailbox, OutboxEntry, Profile, ProfileError, WarningCause,
    blocking::run_blocking,
    core::Traffic,
    profile::{Entry, OpenRequest, SentRequest, StorageResult, Transaction},
    read::Subscription,
};

/// A restore opens a multiple of this many reply mailboxes. Each is read from the start of its
/// retention, which is 11 to 23 MB of cover on a real network.
const MAILBOX_COUNT_STEP: usize = 4;
/// A restore returns no sooner after its download, so that the start of the next fetch does not
/// show how much it stored.
const MIN_STORAGE_TIME: Duration = Duration::from_millis(500);

/// The result of [`Client::restore_requests`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct RestoreReport {
    /// If stale, more requests may exist: the download was, or it found more than 1,024.
    pub freshness: Freshness,
    /// Every request and follow-up that was found, oldest first, with those that the profile had.
    pub request_ids: Vec<Digest>,
    /// Whether the profile has another codename, under which it will back up its follow-ups.
    pub has_other_codename: bool,
    /// Whether these words are now the profile's codename, under which it will back up every later
    /// request to any address. Tell the user.
    pub is_codename_adopted: bool,
    /// A fresh restore has found every backup that the servers accepted before this agreed time. A later
    /// backup may still be on its way, and a later call finds it. Tell the user, whatever was found.
    pub complete_until_ms: u64,
    pub traffic: Traffic,
}

/// What stands for the outbox entry of a request that another profile has sent.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RestoredRequest {
    pub id: Digest,
    /// Empty once the request is closed.
    pub note: String,
    /// An agreed time in the request's slot.
    pub time_ms: u64,
}

/// The id of a restored request whose backup shows that a quorum of servers has accepted it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AcceptedRequest(Digest);

impl Entry for AcceptedRequest {
    const TABLE: &'static str = "accepted_request";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Entry for RestoredRequest {
    const TABLE: &'static str = "restored_request";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Client {
    /// Finds the requests to `recipient` that were backed up under `codename`, for at least 30 days
    /// after their backup. The next [`Self::fetch`] reads their replies, in a multiple of four
    /// mailboxes. Fetch also if nothing was found, or the connection shows that.
    ///
    /// It runs for as long as pages arrive, and continues where an earlier call ended. The mailboxes
    /// are opened once the search has reached the end. If it finds any request, a profile that has
    /// never been used adopts the codename.
    pub async fn restore_requests(
        &self,
        recipient: &Address,
        codename: &Codename,
    ) -> Result<RestoreReport, Error> {
        self.check_proxy().await?;
        let (network, codename) = (self.core.get_network(), codename.clone());
        let stored = run_blocking(move || StoredCodename::new(codename, &network)).await;
        let key = BackupKey::derive(&stored.seed, recipient);
        let result = self.store_transitions_during(Box::pin(self.scan_backups(&key))).await?;
        let (download_end, network, recipient) =
            (Instant::now(), self.core.get_network(), recipient.clone());
        let report = self.profile.run_blocking(move |profile| {
            profile.write(|it| it.store_restore(result, stored, &recipient, &network))
        });
        let report = report.await;
        sleep_until(download_end + MIN_STORAGE_TIME).await;
        Ok(report?)
    }
}

impl Profile {
    /// Returns whether `mailbox` is read only to hide what a restore found.
    pub fn is_decoy(&self, mailbox: Mailbox) -> Result<bool, ProfileError> {
        self.read(|transaction| transaction.is_decoy(mailbox))
    }
}

impl Transaction<'_> {
    pub(crate) fn is_decoy(&self, mailbox: Mailbox) -> StorageResult<bool> {
        let Some(id) = mailbox.get_request_id() else { return Ok(false) };
        Ok(self.get::<SentRequest>(&id)?.is_none() && self.get::<OutboxEntry>(&id)?.is_none())
    }

    pub(crate) fn has_open_restored_request(&self) -> StorageResult<bool> {
        for restored in self.list::<RestoredRequest>()? {
            if self.get::<OpenRequest>(&restored.id)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn close_decoys(&self) -> StorageResult<()> {
        for request in self.list::<OpenRequest>()? {
            if self.is_decoy(request.mailbox)? {
                self.close_request(&request.id)?;
            }
        }
        Ok(())
    }

    fn store_restore(
        &self,
        ScanResult { scan, freshness, is_finished, checkpoint, traffic }: ScanResult,
        stored: StoredCodename,
        recipient: &Address,
        network: &Network,
    ) -> StorageResult<RestoreReport> {
        self.store_network(network)?;
        let backups = scan.list_backups();
        // The holder of the words could read whatever another user of the profile sends later.
        let mut is_own = self.get::<StoredCodename>(&())?.map(|it| it.codename == stored.codename);
        if is_own.is_none() && is_finished && !backups.is_empty() && !self.is_used()? {
            self.put(&stored)?;
            is_own = Some(true);
        }
        if is_finished {
            let key = BackupKey::derive(&stored.seed, recipient);
            self.open_mailboxes(&key, &scan, recipient, network, checkpoint.get_header())?;
        }
        self.store_scan(scan.clone())?;
        let (mut request_ids, mut closed_id) = (Vec::new(), None);
        for id in backups.iter().map(|backup| backup.id) {
            if !self.is_decoy(Mailbox::Reply(id))? {
                request_ids.push(id);
            }
            let is_open = self.get::<OpenRequest>(&id)?.is_some();
            if is_own == Some(true) && is_open {
                self.put(&SavedBackup(id))?;
            }
            if !is_open && self.get::<OutboxEntry>(&id)?.is_some() {
                closed_id = Some(id);
            }
        }
        // That request stays closed, so no later closing would erase the scan.
        if let Some(id) = closed_id.filter(|_| is_finished) {
            self.erase_scans_of_request(&id)?;
        }
        let is_own = is_own.filter(|_| !request_ids.is_empty());
        Ok(RestoreReport {
            freshness: if scan.is_truncated { Freshness::Stale } else { freshness },
            request_ids,
            has_other_codename: is_own == Some(false),
            is_codename_adopted: is_own == Some(true),
            complete_until_ms: get_complete_until_ms(network, checkpoint.get_header()),
            traffic,
        })
    }

    /// Opens each distinct reply mailbox of the backups in `scan`, and decoys up to a multiple of
    /// [`MAILBOX_COUNT_STEP`].
    fn open_mailboxes(
        &self,
        key: &BackupKey,
        scan: &BackupScan,
        recipient: &Address,
        network: &Network,
        header: &Header,
    ) -> StorageResult<()> {
        let (schedule, expiry_s) =
            (network.get_schedule(), to_seconds(header.time_ms + SLOT_LIFETIME_MS));
        // A mailbox that starts anew below must first warn of the deleted periods that it has not read.
        self.apply_checkpoint(schedule, header)?;
        let (mut restored_ids, intact_from_ms) = (Vec::new(), find_end_of_abandoned_slots(network));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for backup in scan.list_backups() {
            let Some(key) = backup.restore_key(network, recipient, expiry_s) else { continue };
            if self.get::<OutboxEntry>(&backup.id)?.is_some() || is_redacted(&backup) {
                continue;
            }
            self.restore_request(&backup, scan.get_note(&backup.id), recipient, intact_from_ms)?;
            restored_ids.push(backup.id);
            let prefix = MailboxPrefix::from_selector(&key.get_capability().select_mailbox());
            groups.entry(prefix).or_default().push((backup, key));
        }
        let decoy_count = groups.len().max(1).next_multiple_of(MAILBOX_COUNT_STEP) - groups.len();
        let mut polled_requests = Vec::new();
        for (prefix, requests) in groups {
            let shared = Mailbox::Shared(prefix);
            let is_shared = requests.len() > 1 || self.get::<Subscription>(&shared)?.is_some();
            for (backup, key) in requests {
                let mailbox = if is_shared { shared } else { Mailbox::Reply(backup.id) };
                polled_requests.push((OpenRequest { id: backup.id, mailbox, key }, backup.period));
            }
        }
        for index in 0..MAILBOX_COUNT_STEP {
            let decoy = key.derive_decoy(index as u32);
            if index >= decoy_count {
                self.close_request(&decoy.id)?;
            } else if let Some(key) = decoy.restore_key(network, recipient, expiry_s) {
                let mailbox = Mailbox::Reply(decoy.id);
                polled_requests.push((OpenRequest { id: decoy.id, mailbox, key }, decoy.period));
            }
        }
        // The order of the reads must not show which are decoys.
        polled_requests.sort_by_cached_key(|(request, _)| {
            MailboxPrefix::from_selector(&request.key.get_capability().select_mailbox())
        });
        for (request, period) in polled_requests {
            self.reopen_request(&request, period, schedule, header)?;
        }
        // The upgrade had no key for a request that was already deleted or closed.
        self.add_tombstones_of_answered_replies(|id, _| restored_ids.contains(id))
    }

    /// A request with a slot before `intact_from_ms` may be lost in part or whole, although it was accepted.
    fn restore_request(
        &self,
        backup: &RequestBackup,
        note: &str,
        recipient: &Address,
        intact_from_ms: u64,
    ) -> StorageResult<()> {
        let id = backup.id;
        let time_ms = (u64::from(backup.expiry_s) * 1000).saturating_sub(SLOT_LIFETIME_MS + 1);
        if backup.is_accepted && time_ms >= intact_from_ms {
            self.put(&AcceptedRequest(id))?;
        }
        self.put(&RestoredRequest { id, note: note.to_owned(), time_ms })?;
        self.put(&SentRequest { id, address: recipient.clone(), token: backup.token.clone() })
    }

    /// Makes the next fetch read all that the reply mailbox retains under `header`, or continue if the
    /// profile reads it for `request` already. The request was created in `request_period`.
    fn reopen_request(
        &self,
        request: &OpenRequest,
        request_period: u32,
        schedule: &Schedule,
        header: &Header,
    ) -> StorageResult<()> {
        let (mailbox, periods) = (request.mailbox, header.list_periods(schedule).into_iter());
        let first_period = header.get_first_period(schedule);
        let previous_mailbox = self.get::<OpenRequest>(&request.id)?.map(|it| it.mailbox);
        self.put(request)?;
        // A reply to a request that joins a shared mailbox may lie before that one's cursors.
        if previous_mailbox != Some(mailbox) {
            self.delete::<Subscription>(&mailbox)?;
            self.delete::<Subscription>(&Mailbox::Reply(request.id))?;
            self.move_parts(Mailbox::Reply(request.id), mailbox)?;
        }
        if let Some(mut subscription) = self.get::<Subscription>(&mailbox)? {
            // A period without a cursor would be read from the start of the key's polling window, which is today.
            for period in periods.filter(|period| *period >= subscription.first_open_period) {
                subscription.cursors.entry(period).or_default();
            }
            return self.put(&Subscription { due_time_ms: None, ..subscription });
        }
        let cursors = periods.map(|period| (period, 0)).collect();
        self.put(&Subscription { cursors, ..Subscription::new(mailbox, first_period) })?;
        // The earlier subscription of an open request has read those periods, or has warned of them.
        let first_unread_period = previous_mailbox.map_or(request_period, |_| first_period);
        self.add_warning(
            mailbox,
            WarningCause::Deleted,
            first_unread_period..first_period,
            schedule,
        )
    }
}

/// Returns a bound on the time from a backup's acceptance to the end of its slot, which is that of its note's
/// last record.
pub(crate) fn get_backup_slot_delay_ms(network: &Network) -> u64 {
    let parameters = &network.get_config().parameters;
    let max_record_count = if parameters.has_server_mixing { MAX_PART_COUNT as u64 } else { 1 };
    (max_record_count + 1) * u64::from(parameters.slot_s) * 1000
}

/// Returns a time before which every accepted backup is in the logs under `header`. Its slots may be longer
/// than the latest ones.
fn get_complete_until_ms(network: &Network, header: &Header) -> u64 {
    let appended_ms = header.get_delivery_time_ms().saturating_sub(SLOT_LIFETIME_MS);
    let number = network.get_open_slots(appended_ms).start.saturating_sub(MAX_PART_COUNT as u64);
    let start_ms = network.get_mixing_slot(number).map_or(u64::MAX, |slot| slot.start_ms);
    appended_ms.saturating_sub(get_backup_slot_delay_ms(network)).min(start_ms)
}

/// Returns the end of the slots that were open when the operators last abandoned a mixing key, or else 0.
/// Only the manifests show which batches that has ended, and a download of them would show what was found.
fn find_end_of_abandoned_slots(network: &Network) -> u64 {
    let config = network.get_config();
    let (epochs, min_key_number) =
        (Vec::from_iter(1..=config.epoch), config.parameters.min_key_number);
    if min_key_number == 0 {
        return 0;
    }
    let is_earlier = |epoch: &u64| {
        network.build_config(*epoch).is_ok_and(|it| it.parameters.min_key_number < min_key_number)
    };
    let find_end_ms = || {
        let transition =
            network.get_transition(*epochs.get(epochs.partition_point(is_earlier))?)?;
        let open_slots = network.get_open_slots(transition.checkpoint.header.time_ms);
        Some(network.get_mixing_slot(open_slots.end - 1).ok()?.end_ms)
    };
    find_end_ms().unwrap_or(u64::MAX)
}
