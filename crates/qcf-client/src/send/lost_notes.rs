//! Finds the notes of syncs that may not have arrived, without any request.
//!
//! No sync asks for a receipt. But the terms of every sync say which batches have finished, and the network's
//! parameters say which keys are abandoned. See journal/bugs/fixed/client/abandon-1.md.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, Network};

use super::{Draft, OutboxEntry, PendingReceipt, SendStatus, queue::QueuedSend, status::SendEvent};
use crate::{
    core::FreshTerms,
    profile::{Entry, StorageResult, Transaction},
};

/// The outbox entry `id` of a sync, until a sync has seen its batches finished.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct UndeliveredNote {
    pub id: Digest,
    /// That of its first envelope, which is the lowest.
    pub key_number: u64,
    pub last_slot: u64,
}

/// The id of an outbox entry that every sync reports while it is neither accepted nor uploading, until it is
/// deleted or sent again.
#[derive(BorshSerialize, BorshDeserialize)]
struct LostNote(Digest);

impl Entry for UndeliveredNote {
    const TABLE: &'static str = "undelivered_note";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for LostNote {
    const TABLE: &'static str = "lost_note";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

pub(super) fn is_key_abandoned(network: &Network, key_number: u64) -> bool {
    key_number < network.get_config().parameters.min_key_number.into()
}

impl Transaction<'_> {
    /// Marks the accepted notes whose key `network` has abandoned.
    pub(crate) fn mark_abandoned_notes(&self, network: &Network) -> StorageResult<()> {
        for UndeliveredNote { id, key_number, .. } in self.list()? {
            // For an unconfirmed upload, the manifests of its first slot decide first.
            if is_key_abandoned(network, key_number)
                && self.get::<OutboxEntry>(&id)?.is_some_and(|entry| entry.status.is_accepted())
            {
                self.mark_note_lost(id, SendEvent::KeyAbandoned)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::mark_abandoned_notes`]. Any other note whose slots are finished under `terms` is delivered,
    /// unless they are so late that its batch can have been deleted, and its period is no longer retained.
    pub(super) fn check_undelivered_notes(&self, terms: &FreshTerms) -> StorageResult<()> {
        let (network, time_ms) =
            (terms.checkpoint.get_network(), terms.checkpoint.estimate_time_ms());
        let header = terms.checkpoint.get_mailbox_heads().checkpoint.get_header();
        let first_period = header.get_first_period(network.get_schedule());
        let is_retained = |pending: &PendingReceipt| {
            pending.load_submission().is_some_and(|it| it.get_first_slot().period >= first_period)
        };
        self.mark_abandoned_notes(network)?;
        for UndeliveredNote { id, key_number, last_slot } in self.list()? {
            if is_key_abandoned(network, key_number)
                || last_slot >= terms.get_first_unfinished_slot()
            {
                continue;
            }
            match self.get::<OutboxEntry>(&id)?.map(|entry| entry.status) {
                Some(SendStatus::Accepted(it))
                    if it.can_have_been_dropped(network, time_ms) && !is_retained(&it) =>
                {
                    self.mark_note_lost(id, SendEvent::PossiblyDropped)?
                }
                // The resolution of its upload needs the number of its key.
                Some(SendStatus::Uploading(_)) => {}
                _ => _ = self.delete::<UndeliveredNote>(&id)?,
            }
        }
        Ok(())
    }

    /// Returns whether a sync has seen the batches of the accepted entry `id` finished.
    pub(super) fn is_note_delivered(&self, id: &Digest) -> StorageResult<bool> {
        Ok(self.get::<QueuedSend>(id)?.is_some()
            && self.get::<UndeliveredNote>(id)?.is_none()
            && self.get::<LostNote>(id)?.is_none())
    }

    /// Applies `event` to entry `id`, and has later syncs report it.
    pub(super) fn mark_note_lost(&self, id: Digest, event: SendEvent) -> StorageResult<()> {
        self.apply_event(&id, event)?;
        self.delete::<UndeliveredNote>(&id)?;
        self.report_unless_accepted(id)
    }

    pub(super) fn report_unless_accepted(&self, id: Digest) -> StorageResult<()> {
        self.put(&LostNote(id))
    }

    pub(super) fn list_possibly_lost_ids(&self) -> StorageResult<Vec<Digest>> {
        let mut ids = Vec::new();
        for LostNote(id) in self.list()? {
            let status = self.get::<OutboxEntry>(&id)?.map(|entry| entry.status);
            let is_lost =
                |it: &SendStatus| !it.is_accepted() && !matches!(it, SendStatus::Uploading(_));
            ids.extend(status.filter(is_lost).map(|_| id));
        }
        Ok(ids)
    }

    /// Ends the report of the entries whose note the user sends again as `draft`, which has `own_entry_id`.
    pub(super) fn dismiss_lost_copies(
        &self,
        draft: &Draft,
        own_entry_id: Option<&Digest>,
    ) -> StorageResult<()> {
        for LostNote(id) in
            self.list::<LostNote>()?.into_iter().filter(|it| Some(&it.0) != own_entry_id)
        {
            let sent = self.get_sent_draft(&id)?.map(|sent| sent.draft);
            if sent.is_none_or(|sent| sent.id == draft.id || sent.has_same_text(draft)) {
                self.delete::<LostNote>(&id)?;
            }
        }
        Ok(())
    }

    pub(super) fn delete_lost_note(&self, id: &Digest) -> StorageResult<()> {
        self.delete::<LostNote>(id).map(drop)
    }

    /// Format version 5 has no [`UndeliveredNote`]. A note without an acceptance may have any key.
    pub(crate) fn add_undelivered_notes(&self) -> StorageResult<()> {
        for QueuedSend(id) in self.list()? {
            let entry = self.get::<OutboxEntry>(&id)?;
            if let Some(sent) =
                entry.and_then(|entry| entry.status.get_pending_receipt()?.load_submission())
            {
                let key_number = sent.find_first_key_number().unwrap_or_default();
                self.put(&UndeliveredNote {
                    id,
                    key_number,
                    last_slot: sent.get_last_slot().number,
                })?;
            }
        }
        Ok(())
    }
}
