//! The observer's own records in the suspects' mailboxes. He recognizes them in the logs, where they
//! would show any order that the mixes had kept, and any cover that they had displaced.

use std::{collections::HashSet, convert::Infallible, sync::Arc};

use futures::future::join_all;
use parking_lot::Mutex;
use qcf_client::Core;
use qcf_protocol::{Digest, LogId, Record, Slot};

use crate::{
    cover_pool::CoverPool,
    separate_mixes::send::{SealedSend, get_offer},
};

pub struct Flood {
    pub mailboxes: HashSet<u32>,
    cover: CoverPool,
    leaves: Mutex<HashSet<Digest>>,
}

impl Flood {
    pub fn new(mailboxes: HashSet<u32>) -> Self {
        Self { mailboxes, cover: CoverPool::generate(), leaves: Mutex::default() }
    }

    /// Returns one record for each suspect's mailbox.
    pub fn create_records(&self, slot: &Slot) -> Vec<(LogId, Record)> {
        let records = Vec::from_iter(
            self.mailboxes
                .iter()
                .map(|&mailbox| self.cover.create_record(slot.period, slot.expiry_s, mailbox)),
        );
        self.leaves.lock().extend(records.iter().map(|(_, record)| record.hash_leaf()));
        records
    }

    pub fn has_record(&self, record: &Record) -> bool {
        self.has_leaf(&record.hash_leaf())
    }

    pub fn has_leaf(&self, leaf: &Digest) -> bool {
        self.leaves.lock().contains(leaf)
    }

    /// Uploads to the entries as a sender, a few times in each slot.
    pub async fn upload_envelopes(self: Arc<Self>, core: Core) -> Infallible {
        loop {
            let operation = core.start_operation();
            let Ok((checkpoint, offer)) = get_offer(&operation).await else { continue };
            let records = self.create_records(offer.get_slot()).into_iter();
            let sends =
                Vec::from_iter(records.map(|record| SealedSend::new(&checkpoint, &offer, record)));
            join_all(sends.iter().map(|send| send.upload(&operation))).await;
        }
    }
}
