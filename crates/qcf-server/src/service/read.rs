//! The chunks that answer a read. Each is read from the store when the gateway asks for it.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::ready, stream, stream::BoxStream};
use qcf_protocol::{
    LogId, ReadChunk, ReadRequest, Rejection,
    read::{
        CHUNK_RECORD_COUNT, Index, MailboxRequest, Origin, RangeRequest, StreamProgress, find_start,
    },
};

use super::{Service, shedding::LoadClass};
use crate::{ReplicaHandle, Tip};

/// How long a range waits for this server to reach the client's checkpoint, in round trips.
const RANGE_TIMEOUT: u32 = 4;
/// The records of one batch of disk reads, which run in parallel if they are not cached.
const BATCH_RECORD_COUNT: u64 = 8 * CHUNK_RECORD_COUNT;

type Chunks = BoxStream<'static, Result<ReadChunk, Rejection>>;

/// A rejection is the last chunk.
pub fn answer_read(service: Arc<Service>, request: ReadRequest) -> BoxStream<'static, ReadChunk> {
    let chunks = stream::once(async move {
        let tip = service.replica.get_serving_tip()?;
        service.check_load(LoadClass::Read)?;
        match request {
            ReadRequest::Mailbox(request) => answer_mailbox(service, &tip, request),
            ReadRequest::Range(range) if range.is_valid() => {
                let growth = service.replica.wait_for_length(range.log, range.length);
                service.limit_wait(RANGE_TIMEOUT, Rejection::Unavailable, growth).await?;
                Ok(stream::iter(read_range(service.replica.clone(), range)).boxed())
            }
            ReadRequest::Range(_) => Err(Rejection::Invalid),
        }
    });
    let take_chunk = |chunks: Option<Chunks>| async {
        let mut chunks = chunks?;
        Some(match chunks.next().await? {
            Ok(chunk) => (chunk, Some(chunks)),
            Err(rejection) => (ReadChunk::Rejected(rejection), None),
        })
    };
    stream::unfold(Some(chunks.try_flatten().boxed()), take_chunk).fuse().boxed()
}

fn answer_mailbox(
    service: Arc<Service>,
    tip: &Tip,
    request: MailboxRequest,
) -> Result<Chunks, Rejection> {
    let MailboxRequest { nonce, query, origin } = request;
    let freshness = service.replica.prove_freshness(nonce);
    let (heads, lengths) = (tip.prove_heads(&query), tip.list_lengths(&query));
    let start = locate_origin(&service.replica, &origin, &lengths)?;
    let mut progress = StreamProgress::new(&origin, start);
    let first_chunks =
        read_ranges(&service.replica, ReadChunk::Heads { heads, start }, lengths, &mut progress);
    let later_chunks = stream::once(async move {
        let (tip, proof) = service.wait_for_commit(freshness).await?;
        let (heads, lengths) = (tip.prove_heads(&query), tip.list_lengths(&query));
        Ok(read_ranges(&service.replica, ReadChunk::Fresh(heads, proof), lengths, &mut progress))
    });
    Ok(first_chunks.chain(later_chunks.try_flatten()).boxed())
}

/// Returns the position for the time of `origin`, or 0.
fn locate_origin(
    replica: &ReplicaHandle,
    origin: &Origin,
    lengths: &[(LogId, u64)],
) -> Result<u64, Rejection> {
    let first_log = lengths.iter().find(|(log, _)| log.period == origin.first_period);
    let Some((time_ms, &(LogId { period, mailbox }, length))) = origin.time_ms.zip(first_log)
    else {
        return Ok(0);
    };
    find_start(length, time_ms, |position| {
        Ok(replica
            .read_store(|store| store.read_records(period, mailbox, position..position + 1))?[0])
    })
}

/// Returns `checkpoint`, and then the ranges that its `lengths` add to `progress`.
fn read_ranges(
    replica: &ReplicaHandle,
    checkpoint: ReadChunk,
    lengths: Vec<(LogId, u64)>,
    progress: &mut StreamProgress,
) -> Chunks {
    let ranges = lengths.into_iter().filter_map(|(log, length)| progress.take_range(log, length));
    let ranges: Vec<_> = ranges.map(|range| read_range(replica.clone(), range)).collect();
    stream::once(ready(Ok(checkpoint))).chain(stream::iter(ranges.into_iter().flatten())).boxed()
}

/// Returns the index of the valid `range`, and then its records.
fn read_range(
    replica: ReplicaHandle,
    range: RangeRequest,
) -> impl Iterator<Item = Result<ReadChunk, Rejection>> {
    let RangeRequest { log: LogId { period, mailbox }, length, start, end } = range;
    let index = replica.read_store(|store| {
        // Both reads run before either result is used, so that all of their damage is listed.
        let roots = store.read_extent_roots(period, mailbox, start..end);
        let proof = store.prove_range(period, mailbox, length, start..end);
        Ok(roots?.zip(proof?).map(|(roots, proof)| ReadChunk::Index(Index { roots, proof })))
    });
    let read_batch = move |start: u64| {
        let positions = start..end.min(start + BATCH_RECORD_COUNT);
        match replica.read_store(|store| store.read_records(period, mailbox, positions)) {
            Ok(records) => {
                let chunks = records.chunks(CHUNK_RECORD_COUNT as usize);
                chunks.map(|records| Ok(ReadChunk::Records(records.to_vec()))).collect()
            }
            Err(rejection) => vec![Err(rejection)],
        }
    };
    std::iter::once(index)
        .chain((start..end).step_by(BATCH_RECORD_COUNT as usize).flat_map(read_batch))
}
