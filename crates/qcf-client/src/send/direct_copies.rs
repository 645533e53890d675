//! The rule between the queue and direct sends: a text for one recipient has one sender at a time.
//!
//! A direct send takes a waiting note with its text out of the queue, and does not start while a sync's upload
//! of that text is unresolved. No text is queued while its direct send is unresolved. See
//! journal/decisions/one-sender-for-a-text.md.

use super::{Draft, SendStatus};
use crate::profile::{StorageResult, Transaction};

impl Transaction<'_> {
    /// Returns whether the queue has the text of `draft`, be it waiting or uploading.
    pub(crate) fn has_queued_copy(&self, draft: &Draft) -> StorageResult<bool> {
        let is_waiting = self.list_queued_drafts()?.iter().any(|it| it.has_same_text(draft));
        Ok(is_waiting || self.find_uploading_copy(draft)?.is_some())
    }

    /// Returns the queued note with the text of `draft` whose upload is unresolved.
    pub(super) fn find_uploading_copy(&self, draft: &Draft) -> StorageResult<Option<Draft>> {
        Ok(self.list_uploading_drafts()?.into_iter().find(|it| it.has_same_text(draft)))
    }

    /// Returns whether a direct send of the text of `draft` is running or unconfirmed.
    pub(super) fn has_pending_direct_copy(&self, draft: &Draft) -> StorageResult<bool> {
        for copy in self.list::<Draft>()?.iter().filter(|it| it.has_same_text(draft)) {
            if self.has_running_attempt(&copy.id)? {
                return Ok(true);
            }
        }
        for send in self.list_pending_sends(false)? {
            if matches!(send.status, SendStatus::Uploading(_))
                && self.get_sent_draft(&send.id)?.is_some_and(|it| it.draft.has_same_text(draft))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
