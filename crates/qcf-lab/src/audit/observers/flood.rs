//! The observer's own records in the suspects' mailboxes. He recognizes them in the manifests, where they
//! would show any order that the hops had kept, and any cover that they had displaced.

use std::collections::HashMap;

use anyhow::Result;
use parking_lot::Mutex;
use qcf_client::Core;
use qcf_protocol::{Digest, mixing::ManifestEntry, record::compute_record_id};

use crate::{
    cover_pool::CoverPool,
    send::{PendingSend, Sender, plan_send},
};

pub struct Flood {
    sender: Sender,
    cover: CoverPool,
    /// Of the records that he has sent, by slot and mailbox.
    record_ids: Mutex<HashMap<(u64, u32), Vec<Digest>>>,
}

impl Flood {
    pub fn new(core: Core) -> Self {
        Self {
            sender: Sender::new(core),
            cover: CoverPool::generate(),
            record_ids: Mutex::default(),
        }
    }

    pub fn has_entry(&self, slot: u64, entry: &ManifestEntry) -> bool {
        let (record_ids, mailbox) = (self.record_ids.lock(), entry.mailbox.into());
        record_ids.get(&(slot, mailbox)).into_iter().flatten().any(|id| entry.matches(mailbox, id))
    }

    pub async fn submit_record(&self, mailbox: u32) -> Result<()> {
        let operation = self.sender.get_core().start_operation();
        let plan = plan_send(&operation).await?;
        let slot = plan.list_slots()[0];
        let (log, record) = self.cover.create_record(slot.period, slot.expiry_s, mailbox);
        let id = compute_record_id(log, &record.hash_leaf());
        self.record_ids.lock().entry((slot.number, mailbox)).or_default().push(id);
        self.sender.submit_envelope(&operation, &mut PendingSend::seal(plan, (log, record))).await
    }
}
