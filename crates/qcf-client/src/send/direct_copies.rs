//! What a direct send does to the queued notes that have its recipient and its text.
//!
//! They wait for its outcome, and leave the queue without a report only if the servers accept it. See
//! journal/bugs/fixed/client/last-201.md.

use qcf_protocol::Digest;

use super::{Draft, QueueState, SendStatus};
use crate::{
    InputError, Profile, ProfileError,
    profile::{StorageResult, Transaction},
};

impl Profile {
    /// Returns whether a note with the recipient and the text of `draft` is queued, or is an unconfirmed
    /// upload of a sync. It can arrive although a direct send of `draft` was refused.
    pub fn has_queued_copy(&self, draft: &Draft) -> Result<bool, ProfileError> {
        self.read(|transaction| {
            let drafts = [transaction.list_queued_drafts()?, transaction.list_uploading_drafts()?];
            Ok(drafts.iter().flatten().any(|it| it.has_same_text(draft)))
        })
    }
}

impl Transaction<'_> {
    /// Returns whether a direct send of the text of `draft` is running or unconfirmed.
    pub(super) fn has_pending_direct_copy(&self, draft: &Draft) -> StorageResult<bool> {
        Ok(self.has_uploading_direct_copy(draft)? || !self.list_sending_copies(draft)?.is_empty())
    }

    /// Returns whether an unconfirmed direct send of the text of `draft` may have left the device.
    pub(super) fn has_uploading_direct_copy(&self, draft: &Draft) -> StorageResult<bool> {
        for send in self.list_pending_sends(false)? {
            if matches!(send.status, SendStatus::Uploading(_))
                && self.get_sent_draft(&send.id)?.is_some_and(|it| it.draft.has_same_text(draft))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the ids of the drafts with the text of `draft` whose direct send has no record yet.
    pub(super) fn list_sending_copies(&self, draft: &Draft) -> StorageResult<Vec<Digest>> {
        let mut ids = Vec::new();
        for copy in self.list::<Draft>()?.iter().filter(|it| it.has_same_text(draft)) {
            ids.extend(self.has_running_attempt(&copy.id)?.then_some(copy.id));
        }
        Ok(ids)
    }

    /// Applies `status`, with which the direct send `entry_id` has stopped being [`SendStatus::Uploading`].
    pub(super) fn resolve_queued_copies(
        &self,
        entry_id: &Digest,
        status: &SendStatus,
    ) -> StorageResult<()> {
        let sent = self.get_sent_draft(entry_id)?.filter(|_| *status != SendStatus::Refused);
        let Some(draft) = sent.map(|sent| sent.draft) else { return Ok(()) };
        let drafts = [self.list::<Draft>()?, self.list_uploading_drafts()?].concat();
        for copy in drafts.iter().filter(|it| it.has_same_text(&draft)) {
            match (self.get_queue_state(&copy.id)?, status.is_accepted()) {
                (Some(QueueState::Uploading { .. }), true) => {
                    self.mark_draft_superseded(copy.id, draft.id)?
                }
                (Some(QueueState::Waiting | QueueState::Rejected(_)), true) => {
                    self.replace_queued_draft(copy.id, draft.id)?
                }
                (Some(QueueState::Waiting | QueueState::Uploading { .. }), false) => {
                    self.reject_draft(copy.id, &InputError::PossiblySentDirectly)?
                }
                _ => {}
            }
        }
        if status.is_accepted() {
            self.dismiss_lost_copies(&draft)?;
        }
        Ok(())
    }
}
