//! What a thread's follow-ups are judged by, beyond what its requests and the list of revocations say.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::registration::Generation;

use super::{
    Entry, ProfileErrorKind, StorageResult, Transaction,
    message_store::{MessageSummary, SummaryKind, ThreadTag},
};

/// It is deleted with the last request of its thread.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ThreadOrigin {
    pub tag: ThreadTag,
    /// That of the key that opened the first request, which format version 5 did not store.
    pub generation: Option<Generation>,
    /// Present once the user has deleted a named request, and with it the address whose revocations count.
    /// Its sender was not revoked after this many revocations, so any further one may be hers. It is 0 for a
    /// request of format version 5 whose device may be revoked.
    pub verified_revocation_count: Option<u32>,
}

impl Entry for ThreadOrigin {
    const TABLE: &'static str = "thread_origin";
    type Key = ThreadTag;

    fn get_key(&self) -> ThreadTag {
        self.tag
    }
}

/// The last period of a request that was stored before a revocation which ended before the profile saw it.
#[derive(BorshSerialize, BorshDeserialize)]
struct LastUncheckedPeriod(u32);

impl Entry for LastUncheckedPeriod {
    const TABLE: &'static str = "last_unchecked_period";
    type Key = ();

    fn get_key(&self) {}
}

impl Transaction<'_> {
    /// Call it when the list has skipped entries. Any of them may be of the profile's address or of a named
    /// sender, so no stored thread proves a source any more.
    pub(super) fn record_missed_revocations(&self) -> StorageResult<()> {
        let summaries = self.select_summaries(|it| it.kind == SummaryKind::Request)?;
        let period = match self.scan_entries(&summaries, |_, it| Some(it.message.log.period)) {
            Err(ProfileErrorKind::Damaged(_)) if !self.is_rolled_back() => {
                self.get_agreed_time()?.map(|it| it.schedule.get_period(it.time_ms))
            }
            periods => periods?.into_iter().max(),
        };
        period.map_or(Ok(()), |period| self.put(&LastUncheckedPeriod(period)))
    }

    pub(super) fn get_last_unchecked_period(&self) -> StorageResult<Option<u32>> {
        Ok(self.get::<LastUncheckedPeriod>(&())?.map(|it| it.0))
    }

    pub(super) fn get_thread_origin(&self, tag: ThreadTag) -> StorageResult<ThreadOrigin> {
        Ok(self.get(&tag)?.unwrap_or(ThreadOrigin { tag, ..ThreadOrigin::default() }))
    }

    /// Call it before the messages of `deleted` are overwritten. `kept` is the rest of the inbox.
    pub(super) fn update_thread_origins(
        &self,
        deleted: &[MessageSummary],
        kept: &[MessageSummary],
    ) -> StorageResult<()> {
        let is_request = |it: &&MessageSummary| it.kind == SummaryKind::Request;
        let kept_tags =
            HashSet::<_>::from_iter(kept.iter().filter(is_request).map(|it| it.thread_tag));
        for summary in deleted.iter().filter(is_request) {
            if !kept_tags.contains(&summary.thread_tag) {
                self.delete::<ThreadOrigin>(&summary.thread_tag)?;
                continue;
            }
            let count = match self.get_inbox_entry(&summary.id) {
                Ok(Some(it)) if it.message.get_sender().is_some() => self.get_revocation_count()?,
                Ok(None) => continue,
                Ok(Some(it)) if it.message.revoked_sender.is_none() => {
                    // The row shows that the thread began without a name.
                    if !self.claims_thread(&it)? {
                        self.put(&self.get_thread_origin(summary.thread_tag)?)?;
                    }
                    continue;
                }
                // A damaged request may have had a revoked sender too.
                Ok(_) => 0,
                Err(ProfileErrorKind::Damaged(_)) if !self.is_rolled_back() => 0,
                Err(error) => return Err(error),
            };
            let mut origin = self.get_thread_origin(summary.thread_tag)?;
            origin.verified_revocation_count =
                Some(count.min(origin.verified_revocation_count.unwrap_or(count)));
            self.put(&origin)?;
        }
        Ok(())
    }
}
