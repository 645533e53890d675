//! Downloads blobs part by part: one that only its maker has from that peer, and a committed output from
//! all its holders at once.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use futures::{StreamExt, stream, stream::FuturesUnordered};
use parking_lot::Mutex;
use qcf_consensus::{PeerKey, PeerSender, Runtime, p2p::SLOW_FRAME_DURATION};
use qcf_mixnet::{RowList, SLICE_ROW_COUNT};
use qcf_protocol::Digest;

use super::{BLOB_PART_SIZE, Environment, blobs::SLICE_DIGESTS_OFFSET, schedule::Schedule};
use crate::replica::{
    peers::{
        MAX_TRANSFERRING_WAIT,
        messages::{Query, QueryResponse},
    },
    time::{RoundTrips, to_ms},
};

/// The parts that one peer is asked for at a time, over all downloads. That is
/// 1 MiB, or 84 Mbit/s at a round trip of 100 ms.
pub const WINDOW_PART_COUNT: usize = 8;
/// The wait for one part, over all its attempts. It starts again while the peer is transferring.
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
    /// The sources that timed out in the last run. They may hold the output.
    late_sources: Mutex<BTreeSet<PeerKey>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DownloadError {
    /// The peer says that it lacks the blob, or has sent a part of another size.
    Denied,
    Timeout,
}

impl RowDownload {
    pub fn new(digest: Digest, row_count: usize) -> Self {
        let slices = vec![None; row_count.div_ceil(SLICE_ROW_COUNT)];
        let (size, late_sources) = (RowList::get_size(row_count), Mutex::default());
        Self { digest, size, slice_digests: [None], slices, late_sources }
    }

    pub fn count_missing_slices(&self) -> usize {
        self.slices.iter().filter(|slice| slice.is_none()).count()
    }

    /// Returns whether `source` timed out in the last run.
    pub fn has_timed_out(&self, source: &PeerKey) -> bool {
        self.late_sources.lock().contains(source)
    }

    /// Returns `None` once each of `sources` has failed. A later call continues from there.
    pub async fn run<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        sources: &[PeerKey],
        failure_count: u32,
    ) -> anyhow::Result<Option<RowList>> {
        let (digest, size, late_sources) = (self.digest, self.size, &self.late_sources);
        late_sources.lock().clear();
        let download = |source: usize, range| async move {
            let result =
                environment.download_blob(sources[source], digest, range, failure_count).await;
            if result == Err(DownloadError::Timeout) {
                late_sources.lock().insert(sources[source]);
            }
            result.ok()
        };
        let digests_size = self.slices.len() * size_of::<Digest>();
        let download_digests = |source, _| async move {
            let range = SLICE_DIGESTS_OFFSET..SLICE_DIGESTS_OFFSET + digests_size as u64;
            let bytes = download(source, range).await?;
            (RowList::hash_slice_digests(&split_digests(&bytes)) == digest).then_some(bytes)
        };
        environment
            .download_items(&mut self.slice_digests, sources.len(), failure_count, download_digests)
            .await;
        let [Some(bytes)] = &self.slice_digests else { return Ok(None) };
        let slice_digests = &split_digests(bytes);
        let download_slice = |source, index: usize| async move {
            let range = (index * SLICE_SIZE) as u64..size.min((index + 1) * SLICE_SIZE) as u64;
            let bytes = download(source, range).await?;
            (RowList::hash_slice(&bytes) == slice_digests[index]).then_some(bytes)
        };
        environment
            .download_items(&mut self.slices, sources.len(), failure_count, download_slice)
            .await;
        if self.slices.contains(&None) {
            return Ok(None);
        }
        let slices = Vec::from_iter(self.slices.iter_mut().flat_map(Option::take));
        environment.run_blocking(move || Ok(Some(RowList::from_bytes(slices.concat())?))).await
    }
}

impl<E: Runtime> Environment<E> {
    /// Returns the bytes of `range`, which are not verified. The timeouts double with each of `failure_count`.
    pub(super) async fn download_blob(
        &self,
        peer: PeerKey,
        digest: Digest,
        range: Range<u64>,
        failure_count: u32,
    ) -> Result<Vec<u8>, DownloadError> {
        let (timeout_ms, end) = (self.get_part_timeout_ms(failure_count), range.end);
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
        Ok(bytes)
    }

    /// For a caller that asks one peer after the other: it does not wait longer for one that is transferring.
    pub(super) async fn download_blob_promptly(
        &self,
        peer: PeerKey,
        digest: Digest,
        size: usize,
    ) -> Option<Vec<u8>> {
        let window_count = size.div_ceil(WINDOW_PART_COUNT * BLOB_PART_SIZE);
        tokio::select! {
            biased;
            result = self.download_blob(peer, digest, 0..size as u64, 0) => result.ok(),
            () = self.sleep(RoundTrips(PART_TIMEOUT.0 * (window_count + 1) as f64)) => None,
        }
    }

    fn get_part_timeout_ms(&self, failure_count: u32) -> u64 {
        self.convert_to_ms(PART_TIMEOUT) << failure_count.min(6)
    }

    /// Fills `items`, or returns once every source has failed. `download` takes the indexes of a source and
    /// of an item, and verifies the item.
    async fn download_items<F: Future<Output = Option<Vec<u8>>>>(
        &self,
        items: &mut [Option<Vec<u8>>],
        source_count: usize,
        failure_count: u32,
        download: impl Fn(usize, usize) -> F,
    ) {
        let missing = (0..items.len()).filter(|&index| items[index].is_none()).collect();
        let mut schedule =
            Schedule::new(missing, source_count, self.convert_to_ms(MIN_HEDGE_DELAY));
        let mut running = FuturesUnordered::new();
        let (start_ms, interval_ms) =
            (self.get_now_ms(), 2 * self.get_part_timeout_ms(failure_count));
        let mut retry_ms = start_ms + interval_ms;
        while !schedule.is_finished() {
            // A source that trickles must not keep an honest one out that has failed once.
            if (retry_ms..start_ms + to_ms(MAX_TRANSFERRING_WAIT)).contains(&self.get_now_ms()) {
                schedule.retry_failed_sources();
                retry_ms = self.get_now_ms() + interval_ms;
            }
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
    ) -> Result<Vec<u8>, DownloadError> {
        let window = self.get_download_window(peer);
        let _permit = window.acquire().await.expect("the semaphore is never closed");
        let request_part = async {
            loop {
                let query = Query::Blob { digest, offset };
                match self.peers.send_query(&self.context, peer, query, MAX_TRANSFERRING_WAIT).await
                {
                    Some(QueryResponse::Blob(part)) => return part,
                    _ => self.sleep(RETRY_INTERVAL).await,
                }
            }
        };
        let part = tokio::select! {
            biased;
            part = request_part => part,
            () = self.wait_for_silence(peer, timeout_ms) => return Err(DownloadError::Timeout),
        };
        let part = part.filter(|part| part.len() == size).ok_or(DownloadError::Denied)?;
        self.peers.refund_received_bytes(&peer, size);
        Ok(part)
    }

    /// Returns once `peer` has not been transferring for `timeout_ms`, or after [`MAX_TRANSFERRING_WAIT`].
    /// An earlier timeout would ask again for a part that is on its way.
    async fn wait_for_silence(&self, peer: PeerKey, timeout_ms: u64) {
        let start_ms = self.get_now_ms();
        let (mut deadline_ms, max_deadline_ms) =
            (start_ms + timeout_ms, start_ms + timeout_ms.max(to_ms(MAX_TRANSFERRING_WAIT)));
        while let Some(remaining_ms @ 1..) = deadline_ms.checked_sub(self.get_now_ms()) {
            self.context.sleep(Duration::from_millis(remaining_ms).min(SLOW_FRAME_DURATION)).await;
            if self.peers.is_transferring(&peer) {
                deadline_ms = max_deadline_ms.min(self.get_now_ms() + timeout_ms);
            }
        }
    }
}

fn split_digests(bytes: &[u8]) -> Vec<Digest> {
    bytes.as_chunks().0.iter().copied().map(Digest).collect()
}
