//! Keeps a copy of a profile, or a restored backup, from sending what the original may have sent.
//!
//! See journal/bugs/fixed/client/copy-1.md.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_profile::FileOrigin;

use super::sync_store::StoredWork;
use crate::{
    InputError, Profile,
    profile::{Entry, StorageResult, Transaction},
};

/// The file in which the queue and the stored work were written.
#[derive(BorshSerialize, BorshDeserialize)]
struct QueueOrigin(FileOrigin);

impl Entry for QueueOrigin {
    const TABLE: &'static str = "queue_origin";
    type Key = ();

    fn get_key(&self) {}
}

impl Transaction<'_> {
    /// Accompanies every change of the queue, the upload of a sync and a direct send. In a copy, it rejects the
    /// queued notes, erases the stored work, whose secrets must seal one envelope each, and gives up the random
    /// mailbox, which the original may have named to any recipient.
    pub(crate) fn claim_queue(&self) -> StorageResult<()> {
        let stored = self.get::<QueueOrigin>(&())?.map(|origin| origin.0);
        let Some((origin, is_copy)) = self.advance_file_origin(stored.as_ref())? else {
            return Ok(());
        };
        self.put(&QueueOrigin(origin))?;
        self.mark_origin_unpublished();
        if is_copy {
            self.delete::<StoredWork>(&())?;
            if self.find_random_subscription()?.is_some() {
                self.reveal_random_mailbox()?;
            }
            for draft in [self.list_queued_drafts()?, self.list_uploading_drafts()?].concat() {
                self.reject_draft(draft.id, &InputError::ProfileCopied)?;
            }
        }
        Ok(())
    }
}

impl Profile {
    /// Follows the commit of [`Transaction::claim_queue`], and makes every earlier backup count as a copy. A
    /// failure leaves only a backup undetected that overwrites this file.
    pub(crate) fn publish_queue_origin(&self) {
        let _ = self.read(|transaction| {
            let origin = transaction.get::<QueueOrigin>(&())?;
            origin.map_or(Ok(()), |origin| transaction.publish_file_origin(&origin.0))
        });
    }
}
