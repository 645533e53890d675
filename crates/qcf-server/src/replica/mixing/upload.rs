//! Answers the queries for parts of blobs at a fixed rate, so that they build no queue on this server's
//! link. Peers are served in turn.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use qcf_consensus::{PeerKey, Runtime};
use qcf_protocol::Digest;
use tokio::sync::mpsc;

use super::{BLOB_PART_SIZE, Environment, download::WINDOW_PART_COUNT};
use crate::replica::peers::{costs, messages::QueryResponse};

/// 48 MiB a second, which is four tenths of a link of 1 Gbit/s.
const PART_INTERVAL: Duration = Duration::from_micros(2600);
/// The parts that can leave at once. A vote waits 4 ms for them on such a link.
const BURST_PART_COUNT: u32 = 4;
/// A query of one peer beyond these is refused. An honest peer may still have a window of abandoned ones.
const MAX_QUEUED_COUNT: usize = 2 * WINDOW_PART_COUNT;
/// An answer without data counts as this many bytes.
const MIN_ANSWER_SIZE: usize = 4 << 10;

pub struct PartQuery {
    pub peer: PeerKey,
    pub id: u64,
    pub digest: Digest,
    pub offset: u64,
}

/// Returns only after a storage error.
pub async fn serve_parts<E: Runtime>(
    environment: Arc<Environment<E>>,
    mut queries: mpsc::Receiver<PartQuery>,
) -> anyhow::Result<()> {
    // One for each peer that waits, in the order in which they are served. None is empty.
    let mut queues = VecDeque::<VecDeque<PartQuery>>::new();
    // Each ends when its part is paid for.
    let mut answers = FuturesUnordered::<BoxFuture<anyhow::Result<()>>>::new();
    loop {
        while answers.len() < BURST_PART_COUNT as usize
            && let Some(mut queue) = queues.pop_front()
        {
            answers.extend(queue.pop_front().map(|it| answer_query(&environment, it).boxed()));
            queues.extend((!queue.is_empty()).then_some(queue));
        }
        tokio::select! {
            biased;
            Some(result) = answers.next() => result?,
            Some(query) = queries.recv() => {
                match queues.iter_mut().find(|queue| queue[0].peer == query.peer) {
                    None => queues.push_back([query].into()),
                    Some(queue) if queue.len() < MAX_QUEUED_COUNT => queue.push_back(query),
                    Some(_) => _ = environment.peers.send_response(query.peer, query.id, None),
                }
            }
            else => return Ok(()),
        }
    }
}

async fn answer_query<E: Runtime>(
    environment: &Environment<E>,
    query: PartQuery,
) -> anyhow::Result<()> {
    let (blobs, peers) = (environment.replica.blobs.clone(), environment.peers.clone());
    let cache = environment.get_audit_cache().clone();
    let start_time = environment.context.current();
    let answer = move || {
        let part = match blobs.read_part(&query.digest, query.offset)? {
            None => cache.read_part(&query.digest, query.offset),
            part => part,
        };
        let size = part.as_ref().map_or(0, Vec::len);
        costs::record_disk_reads(1, size);
        peers.send_response(query.peer, query.id, Some(QueryResponse::Blob(part)));
        Ok(size)
    };
    let size = environment.run_blocking(answer).await?.max(MIN_ANSWER_SIZE);
    let duration = PART_INTERVAL * BURST_PART_COUNT * size as u32 / BLOB_PART_SIZE as u32;
    environment.context.sleep_until(start_time + duration).await;
    Ok(())
}

#[cfg(test)]
impl<E: Runtime> Environment<E> {
    /// Runs [`serve_parts`] without the rest of the mixer.
    pub async fn serve_only_parts(self, queries: mpsc::Receiver<PartQuery>) -> anyhow::Result<()> {
        let cache = super::audit_cache::AuditCache::open(self.replica.blobs.get_data_directory())?;
        self.audit_cache.get_or_init(|| Arc::new(cache));
        serve_parts(Arc::new(self), queries).await
    }
}
