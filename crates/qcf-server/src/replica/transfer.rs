//! State transfer: copies the logs of a recent checkpoint from peers that may lie.
//!
//! Every page is verified against the checkpoint before it is stored, and logs only grow, so whatever
//! an interrupted transfer has stored is still right for the next one.

use std::sync::Arc;

use futures::{StreamExt, stream};
use qcf_consensus::{PeerKey, Runtime, Timeouts};
use qcf_protocol::{Checkpoint, Head, LogId, Network, PageRequest, Record, merkle::PartialTree};
use qcf_store::Store;
use rand::seq::SliceRandom;

use super::{
    disk::run_blocking,
    messages::{Answer, Query},
    peers::Peers,
};
use crate::ledger::{Ledger, RecordIndex, Summary};

/// 1.3 MB in one answer.
pub const MAX_TRANSFER_RECORD_COUNT: u64 = 4096;
const CONCURRENT_LOG_COUNT: usize = 64;
/// In round trips.
const QUERY_TIMEOUT: f64 = 20.0;

pub struct Transfer {
    pub network: Arc<Network>,
    pub peers: Arc<Peers>,
    pub sources: Vec<PeerKey>,
    pub store: Arc<Store>,
    pub timeouts: Timeouts,
    /// The committed state before the transfer.
    pub base: Arc<Ledger>,
    pub min_height: u64,
}

pub struct Transferred {
    pub checkpoint: Checkpoint,
    pub ledger: Ledger,
    /// The unexpired records that the base state lacked.
    pub index: RecordIndex,
}

impl Transfer {
    /// Returns `None` if no source supplies the summary or some page; the caller tries again.
    pub async fn run(mut self, mut context: impl Runtime) -> anyhow::Result<Option<Transferred>> {
        self.sources.shuffle(&mut context);
        let Some(summary) = self.fetch_summary(&context).await else { return Ok(None) };
        {
            let heads: Vec<_> =
                summary.list_heads(&self.network).map(|(log, head)| (log, *head)).collect();
            let mut copies = stream::iter(heads)
                .map(|(log, head)| self.copy_log(&context, log, head))
                .buffer_unordered(CONCURRENT_LOG_COUNT);
            while let Some(is_copied) = copies.next().await {
                if !is_copied? {
                    return Ok(None);
                }
            }
        }
        let restore = move || {
            let ledger = summary.restore_ledger(&self.network, &self.store)?;
            let index = RecordIndex::collect(&self.network, &self.store, &self.base, &ledger)?;
            Ok(Some(Transferred { checkpoint: summary.checkpoint, ledger, index }))
        };
        run_blocking(&context, restore).await
    }

    async fn fetch_summary(&self, context: &impl Runtime) -> Option<Summary> {
        for &source in &self.sources {
            if let Some(Answer::Summary(summary)) =
                self.send_query(context, source, Query::Summary).await
                && summary.checkpoint.header.height >= self.min_height
                && summary.verify(&self.network).is_ok()
            {
                return Some(*summary);
            }
        }
        None
    }

    /// Returns whether the store now holds `log` up to `head`.
    async fn copy_log(
        &self,
        context: &impl Runtime,
        log: LogId,
        head: Head,
    ) -> anyhow::Result<bool> {
        let mut sources =
            self.sources.iter().cycle().skip(log.mailbox as usize % self.sources.len());
        let mut failure_count = 0;
        loop {
            let start = self.store.get_length(log.period, log.mailbox);
            if start >= head.length {
                return Ok(true);
            }
            let Some(&source) = sources.next().filter(|_| failure_count < 2 * self.sources.len())
            else {
                return Ok(false);
            };
            let request = PageRequest {
                log,
                length: head.length,
                start,
                end: head.length.min(start + MAX_TRANSFER_RECORD_COUNT),
            };
            let answer = self.send_query(context, source, Query::Page(request)).await;
            let store = self.store.clone();
            let store_page = move || {
                let Some(Answer::Page(page)) = answer else { return Ok(false) };
                let leaves: Vec<_> = page.records.iter().map(Record::hash_leaf).collect();
                let is_valid = leaves.len() as u64 == request.end - start
                    && PartialTree::new(head.length, start, &leaves, &page.proof)
                        .and_then(|tree| tree.verify(&head.root))
                        .is_ok();
                if is_valid {
                    store.append(log.period, log.mailbox, start, &page.records)?;
                }
                Ok(is_valid)
            };
            failure_count =
                if run_blocking(context, store_page).await? { 0 } else { failure_count + 1 };
        }
    }

    async fn send_query(
        &self,
        context: &impl Runtime,
        source: PeerKey,
        query: Query,
    ) -> Option<Answer> {
        self.peers.send_query(context, source, query, self.timeouts.scale(QUERY_TIMEOUT)).await
    }
}
