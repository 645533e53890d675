//! The observer's own records in the suspects' mailboxes. He recognizes them in the manifests, where they
//! would show any order that the hops had kept, and any cover that they had displaced.

use std::collections::HashSet;

use anyhow::Result;
use parking_lot::Mutex;
use qcf_client::Core;
use qcf_protocol::{
    mixing::{Fingerprint, ManifestEntry},
    record::compute_record_id,
};

use crate::{
    cover_pool::CoverPool,
    send::{PendingSend, Sender, plan_send},
};

pub struct Flood {
    sender: Sender,
    cover: CoverPool,
    /// Of the records that he has sent, by mailbox.
    fingerprints: Mutex<HashSet<(u16, Fingerprint)>>,
}

impl Flood {
    pub fn new(core: Core) -> Self {
        Self {
            sender: Sender::new(core),
            cover: CoverPool::generate(),
            fingerprints: Mutex::default(),
        }
    }

    pub fn has_entry(&self, entry: &ManifestEntry) -> bool {
        self.fingerprints.lock().contains(&(entry.mailbox, entry.fingerprint))
    }

    pub async fn submit_record(&self, mailbox: u32) -> Result<()> {
        let operation = self.sender.get_core().start_operation();
        let plan = plan_send(&operation).await?;
        let slot = plan.list_slots()[0];
        let (log, record) = self.cover.create_record(slot.period, slot.expiry_s, mailbox);
        let entry = ManifestEntry::new(mailbox, 0, &compute_record_id(log, &record.hash_leaf()));
        self.fingerprints.lock().insert((entry.mailbox, entry.fingerprint));
        self.sender.submit_envelope(&operation, &mut PendingSend::seal(plan, (log, record))).await
    }
}
