//! The search of a mailbox for the backups of one codename and address. The profile keeps its
//! progress, so each restore continues the last.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_protocol::{
    Digest, VerifiedCheckpoint, VerifiedPage,
    backup::{BackupKey, RequestBackup},
    delay::MAX_PERIOD_COUNT,
    reply::MailboxPrefix,
};
use tokio::{sync::oneshot, time::timeout};

use super::repeat::RepeatLimit;
use crate::{
    Client, Error, Freshness, OutboxEntry,
    core::{FetchEvent, FetchPlan, Fetched, Traffic},
    profile::{Entry, OpenRequest, StorageResult, Transaction},
};

/// A scan keeps the newest this many requests. Only a holder of the codename can add one.
const MAX_REQUEST_COUNT: usize = 1024;
/// A kill repeats this much of a scan. The commits do not depend on what it finds.
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);

/// What has been found before `cursors`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BackupScan {
    /// The hash that selects the mailbox.
    id: Digest,
    cursors: BTreeMap<u32, u64>,
    /// Each with its note. They are ordered by expiry, and then as in the log, because the requests of
    /// a period's last hour have one expiry.
    backups: Vec<(RequestBackup, String)>,
    /// Whether it has dropped a backup for [`MAX_REQUEST_COUNT`].
    pub is_truncated: bool,
    /// The requests of which any backup has [`RequestBackup::is_accepted`].
    #[borsh(deserialize_with = "read_or_default")]
    accepted_ids: BTreeSet<Digest>,
    /// Each [`RequestBackup::reply_mailbox`], by the id of its request.
    #[borsh(deserialize_with = "read_or_default")]
    reply_mailboxes: BTreeMap<Digest, MailboxPrefix>,
}

/// How a call of [`Client::scan_backups`] ended.
pub(super) struct ScanResult {
    pub scan: BackupScan,
    pub freshness: Freshness,
    /// Whether every record under the latest checkpoint has been read. That may be a stale one.
    pub is_finished: bool,
    pub checkpoint: VerifiedCheckpoint,
    pub traffic: Traffic,
}

impl Entry for BackupScan {
    const TABLE: &'static str = "backup_scan";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl BackupScan {
    /// Returns them oldest first. Only [`Self::get_note`] has the note of each.
    pub fn list_backups(&self) -> Vec<RequestBackup> {
        let add_skipped_fields = |(backup, _): &(RequestBackup, String)| {
            let mut backup = backup.clone();
            backup.is_accepted = self.accepted_ids.contains(&backup.id);
            backup.reply_mailbox = self.reply_mailboxes.get(&backup.id).copied();
            backup
        };
        self.backups.iter().map(add_skipped_fields).collect()
    }

    pub fn get_note(&self, request_id: &Digest) -> &str {
        self.backups.iter().find(|(backup, _)| backup.id == *request_id).map_or("", |it| &it.1)
    }

    /// A trial is symmetric, and takes the same microseconds whether or not it matches.
    fn add_page(&mut self, key: &BackupKey, page: &VerifiedPage) {
        let log = page.get_head().get_log();
        for backup in page.get_records().iter().filter_map(|it| key.open_backup(it, log)) {
            self.accepted_ids.extend(backup.is_accepted.then_some(backup.id));
            if self.has_backup(&backup.id) {
                continue;
            }
            self.reply_mailboxes.extend(backup.reply_mailbox.map(|prefix| (backup.id, prefix)));
            let offset = self.backups.partition_point(|(it, _)| it.expiry_s <= backup.expiry_s);
            let note = backup.note.to_text();
            self.backups.insert(offset, (backup, note));
            if self.backups.len() > MAX_REQUEST_COUNT {
                let id = self.backups.remove(0).0.id;
                self.accepted_ids.remove(&id);
                self.reply_mailboxes.remove(&id);
                self.is_truncated = true;
            }
        }
        self.advance_cursor(log.period, page.get_positions().end);
    }

    fn has_backup(&self, request_id: &Digest) -> bool {
        self.backups.iter().any(|(backup, _)| backup.id == *request_id)
    }

    fn advance_cursor(&mut self, period: u32, position: u64) {
        let cursor = self.cursors.entry(period).or_default();
        *cursor = position.max(*cursor);
        if self.cursors.len() > MAX_PERIOD_COUNT {
            self.cursors.pop_first();
        }
    }

    fn has_read_all(&self, fetched: &Fetched) -> bool {
        fetched.mailbox_heads.heads.iter().all(|head| {
            self.cursors.get(&head.get_log().period).map_or(0, |it| *it) >= head.get_length()
        })
    }
}

impl Client {
    /// Reads the mailbox of `key` from the stored cursors, for as long as pages arrive. Fails if no
    /// server shows a checkpoint. The caller stores the result's scan.
    pub(super) async fn scan_backups(&self, key: &BackupKey) -> Result<ScanResult, Error> {
        let id = key.select_mailbox().hash;
        let stored = self.profile.run_blocking(move |it| it.read(|it| it.get(&id))).await?;
        let scan = Mutex::new(stored.unwrap_or_else(|| BackupScan {
            id,
            cursors: BTreeMap::new(),
            backups: Vec::new(),
            is_truncated: false,
            accepted_ids: BTreeSet::new(),
            reply_mailboxes: BTreeMap::new(),
        }));
        let (end_sender, end_receiver) = oneshot::channel::<()>();
        let download = async {
            let _end_sender = end_sender;
            self.download_backups(key, &scan).await
        };
        tokio::join!(download, self.commit_scan_until(&scan, end_receiver)).0
    }

    /// Starts another download after one that the link has ended.
    async fn download_backups(
        &self,
        key: &BackupKey,
        scan: &Mutex<BackupScan>,
    ) -> Result<ScanResult, Error> {
        let (mut last_result, mut traffic) = (None, Traffic::default());
        let mut repeat_limit = RepeatLimit::new(&self.profile);
        loop {
            let plan = FetchPlan {
                cursors: scan.lock().cursors.clone(),
                time_budget: Some(Duration::MAX),
                ..FetchPlan::new(key.select_mailbox())
            };
            let add_event = |event| {
                if let FetchEvent::Page(page) = event {
                    scan.lock().add_page(key, &page);
                }
            };
            let operation = self.core.start_operation();
            let fetched = operation.fetch(&plan, add_event).await;
            traffic += operation.get_traffic();
            let fetched = match fetched {
                Ok(fetched) => fetched,
                Err(_) if repeat_limit.allows_repeat(false) => continue,
                Err(error) => return last_result.ok_or(error.into()),
            };
            let mut scan = scan.lock();
            fetched.logs.iter().for_each(|it| scan.advance_cursor(it.log.period, it.positions.end));
            let is_advanced = |(period, cursor)| plan.cursors.get(period).unwrap_or(&0) < cursor;
            let has_advanced = scan.cursors.iter().any(is_advanced);
            let result = ScanResult {
                scan: scan.clone(),
                freshness: fetched.freshness,
                is_finished: fetched.freshness == Freshness::Fresh || scan.has_read_all(&fetched),
                checkpoint: fetched.mailbox_heads.checkpoint.clone(),
                traffic: traffic.clone(),
            };
            if result.is_finished || !repeat_limit.allows_repeat(has_advanced) {
                return Ok(result);
            }
            last_result = Some(result);
        }
    }

    async fn commit_scan_until(&self, scan: &Mutex<BackupScan>, mut end: oneshot::Receiver<()>) {
        let mut committed_cursors = scan.lock().cursors.clone();
        while timeout(COMMIT_INTERVAL, &mut end).await.is_err() {
            let scan = scan.lock().clone();
            if std::mem::replace(&mut committed_cursors, scan.cursors.clone()) != scan.cursors {
                // The restore's last write reports a failing disk.
                let _ = self
                    .profile
                    .run_blocking(move |it| it.write_repeatable(|it| it.store_scan(scan)))
                    .await;
            }
        }
    }
}

/// Reads a field that a row of release 0.3 ends without.
fn read_or_default<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
    Ok(T::deserialize_reader(reader).unwrap_or_default())
}

/// Returns whether [`Transaction::store_scan`] has left only the id and the times of `backup`.
pub(super) fn is_redacted(backup: &RequestBackup) -> bool {
    qcf_profile::encode(&backup.token).iter().all(|byte| *byte == 0)
}

impl Transaction<'_> {
    /// Stores `scan` without the secrets and notes of the profile's closed requests, which no restore reopens.
    pub(super) fn store_scan(&self, mut scan: BackupScan) -> StorageResult<()> {
        for (backup, note) in &mut scan.backups {
            let has_entry = self.get::<OutboxEntry>(&backup.id)?.is_some();
            if has_entry && self.get::<OpenRequest>(&backup.id)?.is_none() {
                let mut redacted = RequestBackup::deserialize_reader(&mut io::repeat(0))?;
                (redacted.id, redacted.period, redacted.expiry_s) =
                    (backup.id, backup.period, backup.expiry_s);
                scan.reply_mailboxes.remove(&backup.id);
                (*backup, *note) = (redacted, String::new());
            } else if is_redacted(backup) {
                // The entry was deleted during this restore, so the next one must find its secrets again.
                return self.delete::<BackupScan>(&scan.id).map(drop);
            }
        }
        self.put(&scan)
    }

    /// Erases the scans that hold a copy of the secrets of `request_id`.
    pub(crate) fn erase_scans_of_request(&self, request_id: &Digest) -> StorageResult<()> {
        self.erase_scans(|scan| scan.has_backup(request_id))
    }

    /// Erases the scans whose records the servers have all deleted.
    pub(crate) fn erase_scans_before(&self, first_retained_period: u32) -> StorageResult<()> {
        self.erase_scans(|scan| scan.cursors.keys().all(|period| *period < first_retained_period))
    }

    fn erase_scans(&self, predicate: impl Fn(&BackupScan) -> bool) -> StorageResult<()> {
        let scans = self.list::<BackupScan>()?;
        scans
            .iter()
            .filter(|it| predicate(it))
            .try_for_each(|it| self.delete::<BackupScan>(&it.id).map(drop))
    }
}
