//! Builds the responses to peers' queries. Each function returns `None` for a refusal.

use std::sync::Arc;

use qcf_consensus::MAX_PEER_MESSAGE_SIZE;
use qcf_protocol::{Block, Digest, PageRequest, constants::RECORD_SIZE};
use qcf_store::{ExtentId, MAX_COPY_SIZE, Store};

use super::{
    costs,
    messages::{MAX_BATCH_RECORD_COUNT, MAX_RESPONSE_BLOCK_COUNT, QueryResponse},
};
use crate::replica::{
    Tip,
    consensus::{candidate::Payload, chain::Chain},
    storage::disk::{omit_damaged, read_page},
};

/// Leaves room for the response's tags and id.
const MAX_CONTENT_SIZE: usize = MAX_PEER_MESSAGE_SIZE - 1024;

/// Returns the block `digest` and its ancestors of the same epoch above `above_height` and after
/// `known_block`, as many as fit.
pub fn list_blocks(
    chain: &Chain,
    digest: &Digest,
    above_height: u64,
    known_block: Option<Digest>,
) -> Option<QueryResponse> {
    let newest = chain.get_block(digest)?;
    let get_parent = |block: &Arc<Block>| {
        chain.get_block(&block.header.parent).filter(|_| Some(block.header.parent) != known_block)
    };
    let ancestors = std::iter::successors(get_parent(newest), |block| get_parent(block))
        .take_while(|block| {
            // A faulty leader's block may name any parent, and only the newest may hold a change.
            block.header.height > above_height
                && block.header.epoch == newest.header.epoch
                && block.body.change.is_none()
        });
    let mut total_size = 0;
    let blocks = std::iter::once(newest)
        .chain(ancestors)
        .take(MAX_RESPONSE_BLOCK_COUNT)
        .take_while(|block| {
            costs::record_table_accesses(1 + block.body.count_records());
            total_size += borsh::object_length(block).expect("a block has a size");
            total_size <= MAX_CONTENT_SIZE
        });
    Some(QueryResponse::Blocks(blocks.cloned().collect()))
}

pub fn list_payloads(chain: &Chain, digest: &Digest, indexes: &[u32]) -> Option<QueryResponse> {
    let body = &chain.get_block(digest)?.body;
    // A repeated index would make the response larger than the block.
    if !indexes.is_sorted_by(|left, right| left < right) {
        return None;
    }
    costs::record_table_accesses(indexes.len());
    let payloads = indexes.iter().map(|&index| Payload::from_body(body, index as usize));
    let payloads: Vec<_> = payloads.collect::<Option<_>>()?;
    Some(QueryResponse::Payloads(Box::new(Payload::split_list(payloads))))
}

pub fn create_summary(tip: &Tip) -> QueryResponse {
    costs::record_table_accesses(tip.ledger.count_logs());
    let mut summary = tip.create_summary();
    summary.omit_heads(MAX_CONTENT_SIZE);
    QueryResponse::Summary(Box::new(summary))
}

pub fn list_heads(tip: &Tip, root: &Digest) -> Option<QueryResponse> {
    let heads = tip.ledger.find_heads(root)?;
    costs::record_table_accesses(heads.len());
    Some(QueryResponse::Heads(heads))
}

/// Blocks on the disk.
pub fn read_pages(
    store: &Store,
    requests: &[PageRequest],
) -> qcf_store::Result<Option<QueryResponse>> {
    if !requests.iter().all(PageRequest::is_valid) {
        return Ok(None);
    }
    let record_count: u64 = requests.iter().map(|request| request.end - request.start).sum();
    if record_count > MAX_BATCH_RECORD_COUNT {
        return Ok(None);
    }
    costs::record_disk_reads(requests.len(), record_count as usize * RECORD_SIZE);
    let pages = requests.iter().map(|request| omit_damaged(read_page(store, request)));
    Ok(pages.collect::<Result<Option<_>, _>>()?.map(QueryResponse::Pages))
}

/// Blocks on the disk. The reads are those of one page and its proof.
pub fn read_extent(
    store: &Store,
    extent: ExtentId,
    length: u64,
) -> qcf_store::Result<Option<QueryResponse>> {
    costs::record_disk_reads(1, MAX_COPY_SIZE);
    Ok(store.read_copy(extent, length)?.map(QueryResponse::Extent))
}
