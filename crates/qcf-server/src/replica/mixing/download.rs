//! Downloads blobs part by part: one that only its maker has from that peer, and a committed output from
//! all its holders at once.

use std::ops::Range;

use futures::{StreamExt, stream, stream::FuturesUnordered};
use qcf_consensus::{PeerKey, PeerSender, Runtime};
use qcf_mixnet::{RowList, SLICE_ROW_COUNT};
use qcf_protocol::Digest;

use super::{BLOB_PART_SIZE, Environment, blobs::SLICE_DIGESTS_OFFSET, schedule::Schedule};
use crate::replica::{
    peers::messages::{Query, QueryResponse},
    time::RoundTrips,
};

/// The parts that one peer is asked for at a time, over all downloads. So its connection never holds more
/// than 1 MiB of them ahead of a vote. That is 84 Mbit/s at a round trip of 100 ms.
pub const WINDOW_PART_COUNT: usize = 8;
/// The wait for one part, over all its attempts.
const PART_TIMEOUT: RoundTrips = RoundTrips(40.0);
/// A peer refuses a query while its queue is full.
const RETRY_INTERVAL: RoundTrips = RoundTrips(1.0);
/// A slice that takes longer is asked of other holders too.
const MIN_HEDGE_DELAY: RoundTrips = RoundTrips(4.0);
const SLICE_SIZE: usize = RowList::get_size(SLICE_ROW_COUNT);

/// What has arrived of a committed output. Each slice is verified by itself, so a holder that lies or is
/// slow costs a few slices.
pub struct RowDownload {
    digest: Digest,
    size: usize,
    /// The digests of the slices, as the only item.
    slice_digests: [Option<Vec<u8>>; 1],
    slices: Vec<Option<Vec<u8>>>,
}

impl RowDownload {
    pub fn new(digest: Digest, row_count: usize) -> Self {
        let slices = vec![None; row_count.div_ceil(SLICE_ROW_COUNT)];
        Self { digest, size: RowList::get_size(row_count), slice_digests: [None], slices }
    }

    /// Returns `None` once each of `sources` has failed. A later call continues from there.
    pub async fn run<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        sources: &[PeerKey],
        failure_count: u32,
    ) -> anyhow::Result<Option<RowList>> {
        let (digest, size) = (self.digest, self.size);
        let download = |source: usize, range| {
            environment.download_blob(sources[source], digest, range, failure_count)
        };
        let digests_size = self.slices.len() * size_of::<Digest>();
        let download_digests = |source, _| async move {
            let range = SLICE_DIGESTS_OFFSET..SLICE_DIGESTS_OFFSET + digests_size as u64;
            let bytes = download(source, range).await?;
            (RowList::hash_slice_digests(&split_digests(&bytes)) == digest).then_some(bytes)
        };
        environment.download_items(&mut self.slice_digests, sources.len(), download_digests).await;
        let [Some(bytes)] = &self.slice_digests else { return Ok(None) };
        let slice_digests = &split_digests(bytes);
        let download_slice = |source, index: usize| async move {
            let range = (index * SLICE_SIZE) as u64..size.min((index + 1) * SLICE_SIZE) as u64;
            let bytes = download(source, range).await?;
            (RowList::hash_slice(&bytes) == slice_digests[index]).then_some(bytes)
        };
        environment.download_items(&mut self.slices, sources.len(), download_slice).await;
        if self.slices.contains(&None) {
            return Ok(None);
        }
        let slices = Vec::from_iter(self.slices.iter_mut().flat_map(Option::take));
        environment.run_blocking(move || Ok(Some(RowList::from_bytes(slices.concat())?))).await
    }
}

impl<E: Runtime> Environment<E> {
    /// Returns the bytes of `range`, which are not verified, or `None` if `peer` lacks them or is too slow.
    /// The timeouts double with each of `failure_count`, so that any link is fast enough in the end.
    pub(super) async fn download_blob(
        &self,
        peer: PeerKey,
        digest: Digest,
        range: Range<u64>,
        failure_count: u32,
    ) -> Option<Vec<u8>> {
        let (timeout_ms, end) =
            (self.convert_to_ms(PART_TIMEOUT) << failure_count.min(6), range.end);
        let download_part = |offset| {
            let size = BLOB_PART_SIZE.min((end - offset) as usize);
            self.download_part(peer, digest, offset, size, timeout_ms)
        };
        let mut parts = stream::iter(range.step_by(BLOB_PART_SIZE))
            .map(download_part)
            .buffered(WINDOW_PART_COUNT);
        let mut bytes = Vec::new();
        while let Some(part) = parts.next().await {
            bytes.extend(part?);
        }
        Some(bytes)
    }

    /// Fills `items`, or returns once every source has failed. `download` takes the indexes of a source and
    /// of an item, and verifies the item.
    async fn download_items<F: Future<Output = Option<Vec<u8>>>>(
        &self,
        items: &mut [Option<Vec<u8>>],
        source_count: usize,
        download: impl Fn(usize, usize) -> F,
    ) {
        let missing = (0..items.len()).filter(|&index| items[index].is_none()).collect();
        let mut schedule =
            Schedule::new(missing, source_count, self.convert_to_ms(MIN_HEDGE_DELAY));
        let mut running = FuturesUnordered::new();
        while !schedule.is_finished() {
            while let Some((source, index)) = schedule.start_request(self.get_now_ms()) {
                let item = download(source, index);
                running.push(async move { (source, index, item.await) });
            }
            tokio::select! {
                biased;
                Some((source, index, item)) = running.next() => {
                    schedule.finish_request(source, index, item.is_some(), self.get_now_ms());
                    items[index] = items[index].take().or(item);
                }
                () = self.sleep(RETRY_INTERVAL) => {}
            }
        }
    }

    async fn download_part(
        &self,
        peer: PeerKey,
        digest: Digest,
        offset: u64,
        size: usize,
        timeout_ms: u64,
    ) -> Option<Vec<u8>> {
        let window = self.get_download_window(peer);
        let _permit = window.acquire().await.ok()?;
        let deadline_ms = self.get_now_ms() + timeout_ms;
        while let Some(remaining_ms) = deadline_ms.checked_sub(self.get_now_ms()) {
            let (query, timeout) =
                (Query::Blob { digest, offset }, std::time::Duration::from_millis(remaining_ms));
            if let Some(QueryResponse::Blob(part)) =
                self.peers.send_query(&self.context, peer, query, timeout).await
            {
                let part = part.filter(|part| part.len() == size)?;
                self.peers.refund_received_bytes(&peer, size);
                return Some(part);
            }
            self.sleep(RETRY_INTERVAL).await;
        }
        None
    }
}

fn split_digests(bytes: &[u8]) -> Vec<Digest> {
    bytes.as_chunks().0.iter().copied().map(Digest).collect()
}
