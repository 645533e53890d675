//! Finding the backups of a codename, and reopening their requests.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Address, Digest, Network,
    backup::{BackupKey, RequestBackup},
    constants::SLOT_LIFETIME_MS,
    mailbox::VerifiedPage,
    reply::ReplyKey,
};

use super::{Codename, StoredCodename};
use crate::{
    Client, Error, Freshness, Mailbox,
    blocking::run_blocking,
    core::{FetchEvent, FetchPlan, Traffic},
    profile::{Entry, OpenRequest, SentRequest, StorageResult, Transaction},
};

/// The result of [`Client::restore_requests`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct RestoreReport {
    /// If stale, more requests may exist.
    pub freshness: Freshness,
    /// Every request and follow-up that was found, oldest first, with those that the profile had.
    pub request_ids: Vec<Digest>,
    /// Whether the profile has another codename, under which it will back up its follow-ups.
    pub has_other_codename: bool,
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

impl Entry for RestoredRequest {
    const TABLE: &'static str = "restored_request";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Client {
    /// Finds the requests to `recipient` that were backed up under `codename`, for at least 30 days
    /// after their backup. The next [`Self::fetch`] reads their replies.
    ///
    /// If it finds any, a profile without a codename adopts this one.
    pub async fn restore_requests(
        &self,
        recipient: &Address,
        codename: &Codename,
    ) -> Result<RestoreReport, Error> {
        self.check_proxy().await?;
        let (network, codename) = (self.core.get_network(), codename.clone());
        let stored = run_blocking(move || StoredCodename::new(codename, &network)).await;
        let key = BackupKey::derive(&stored.seed, recipient);
        let (plan, mut pages) = (FetchPlan::new(key.select_mailbox()), Vec::new());
        let download = async {
            let operation = self.core.start_operation();
            let collect_page = |event| {
                if let FetchEvent::Page(page) = event {
                    pages.push(page);
                }
            };
            let fetched = operation.fetch(&plan, collect_page).await?;
            Ok::<_, Error>((fetched.freshness, operation.get_traffic()))
        };
        let (freshness, traffic) = self.store_transitions_during(Box::pin(download)).await?;

        let (network, recipient) = (self.core.get_network(), recipient.clone());
        let report = self.profile.run_blocking(move |profile| {
            let requests = open_backups(&pages, &key, &network, &recipient);
            profile.write(|transaction| {
                for (backup, key) in &requests {
                    transaction.restore_request(backup, key, &recipient)?;
                }
                let codename = stored.codename.clone();
                let has_other_codename = !requests.is_empty()
                    && transaction.adopt_codename(stored, &network)?.codename != codename;
                let request_ids = requests.iter().map(|(backup, _)| backup.id).collect();
                Ok(RestoreReport { freshness, request_ids, has_other_codename, traffic })
            })
        });
        Ok(report.await?)
    }
}

impl Transaction<'_> {
    fn restore_request(
        &self,
        backup: &RequestBackup,
        key: &ReplyKey,
        recipient: &Address,
    ) -> StorageResult<()> {
        let id = backup.id;
        if self.get::<SentRequest>(&id)?.is_some() {
            return Ok(());
        }
        let time_ms = (u64::from(backup.expiry_s) * 1000).saturating_sub(SLOT_LIFETIME_MS + 1);
        self.put(&RestoredRequest { id, note: backup.note.clone(), time_ms })?;
        self.put(&SentRequest { id, address: recipient.clone(), token: backup.token.clone() })?;
        let request = OpenRequest { id, mailbox: Mailbox::Reply(id), key: key.clone() };
        self.open_request(&request, backup.period)
    }
}

/// Returns each request once, oldest first.
fn open_backups(
    pages: &[VerifiedPage],
    key: &BackupKey,
    network: &Network,
    recipient: &Address,
) -> Vec<(RequestBackup, ReplyKey)> {
    let backups = pages.iter().flat_map(|page| {
        page.get_records()
            .iter()
            .filter_map(|record| key.open_backup(record, page.get_head().get_log()))
    });
    let backups: BTreeMap<_, _> = backups.map(|it| ((it.expiry_s, it.id), it)).collect();
    let add_key = |it: RequestBackup| it.restore_key(network, recipient).map(|key| (it, key));
    backups.into_values().filter_map(add_key).collect()
}
