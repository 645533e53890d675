//! The profile's tables, as the storage engine needs to know them.

use std::{
    cell::{Cell, OnceCell, RefCell},
    ops::Deref,
    sync::Arc,
};

use qcf_profile::{BlockKind, Schema};
use qcf_protocol::constants::RECORD_SIZE;

use super::{
    Entry, SnapshotRows, StorageResult, deferred::DeferredChange, message_store::InboxIndex,
    migration,
};
use crate::read::QueuedPage;

/// An atomic, isolated view of the profile. Each module adds the methods for its own rows.
pub(crate) struct Transaction<'a>(pub(super) &'a qcf_profile::Transaction<'a>);

/// What transactions have decoded.
#[derive(Default)]
pub(super) struct Cache {
    pub inbox_index: OnceCell<RefCell<InboxIndex>>,
    /// With the change count at which they were read.
    pub snapshot_rows: Cell<Option<(u64, Arc<SnapshotRows>)>>,
    pub has_unpublished_origin: Cell<bool>,
}

pub(super) struct ProfileSchema;

impl<'a> Deref for Transaction<'a> {
    type Target = qcf_profile::Transaction<'a>;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}

impl Transaction<'_> {
    /// Returns whether anyone has registered, written or received anything in the profile, even if
    /// she has deleted her notes since.
    pub fn is_used(&self) -> StorageResult<bool> {
        for table in
            ["identity", "registration", "outbox", "draft", "draft_tombstone", "sent_request"]
        {
            if !self.list_indexes(table)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(!self.get_summaries()?.is_empty())
    }

    /// Makes [`Profile::write`](super::Profile::write) publish the queue's origin after this commit.
    pub fn mark_origin_unpublished(&self) {
        self.get_cache().has_unpublished_origin.set(true);
    }

    pub(super) fn get_cache(&self) -> &Cache {
        self.0.get_cache()
    }
}

impl Schema for ProfileSchema {
    fn get_format_version(&self) -> u32 {
        migration::FORMAT_VERSION
    }

    /// Part of the stored format.
    fn select_packed_table(&self, table: &str) -> Option<BlockKind> {
        match table {
            QueuedPage::TABLE => None,
            // Only the upgrade from format version 3 reads these.
            "inbox" | "read_mark" | "unreported" => None,
            "outbox" | "draft" | "sent_draft" | "expired_draft" | "latest_record"
            | "draft_tombstone" | "sent_request" | "restored_request" | "manifest_progress"
            | "unconfirmed_upload" | "reply_generation" => Some(BlockKind::PackedSent),
            // Strangers decide the size of this table, and every fetch rewrites the other.
            "note_part" => Some(BlockKind::PackedSent),
            "revocations" => Some(BlockKind::PackedSent),
            _ => Some(BlockKind::PackedState),
        }
    }

    /// Without padding, a queued page of a reply mailbox would be larger than one of the own mailbox,
    /// and so show that a request was sent.
    fn get_padded_size(&self, table: &str, size: usize) -> usize {
        if table == QueuedPage::TABLE { size.next_multiple_of(RECORD_SIZE) } else { size }
    }

    fn create_rows(&self, transaction: &qcf_profile::Transaction) -> StorageResult<()> {
        Transaction(transaction).create_inbox()
    }

    fn upgrade_rows(
        &self,
        transaction: &qcf_profile::Transaction,
        version: u32,
    ) -> StorageResult<()> {
        migration::upgrade_rows(&Transaction(transaction), version)
    }

    fn apply_change(
        &self,
        transaction: &qcf_profile::Transaction,
        change: &[u8],
    ) -> StorageResult<()> {
        qcf_profile::decode_change::<DeferredChange>(change)?.apply(&Transaction(transaction))
    }

    fn flush_cache(&self, transaction: &qcf_profile::Transaction) -> StorageResult<()> {
        Transaction(transaction).write_inbox()
    }
}
