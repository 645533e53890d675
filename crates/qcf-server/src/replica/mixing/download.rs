//! Downloads a blob from one peer, part by part. The window paces the transfer: a peer's connection never
//! holds more than one window of it ahead of a vote.

use futures::{StreamExt, stream};
use qcf_consensus::{PeerKey, PeerSender, Runtime};
use qcf_protocol::Digest;

use super::{BLOB_PART_SIZE, Environment};
use crate::replica::{
    peers::messages::{Query, QueryResponse},
    time::RoundTrips,
};

/// 1 MiB in flight, which is 84 Mbit/s at a round trip of 100 ms.
const WINDOW_PART_COUNT: usize = 8;
/// The wait for one part, over all its attempts.
const PART_TIMEOUT: RoundTrips = RoundTrips(40.0);
/// A peer refuses a query while its budget for responses is used up.
const RETRY_INTERVAL: RoundTrips = RoundTrips(1.0);

impl<E: Runtime> Environment<E> {
    /// Returns `size` bytes that are not verified, or `None` if `peer` lacks the blob or is too slow.
    /// The timeouts double with each of `failure_count`, so that any link is fast enough in the end.
    pub(super) async fn download_blob(
        &self,
        peer: PeerKey,
        digest: Digest,
        size: usize,
        failure_count: u32,
    ) -> Option<Vec<u8>> {
        let timeout_ms = self.convert_to_ms(PART_TIMEOUT) << failure_count.min(6);
        let download_part = |offset| {
            self.download_part(peer, digest, offset, BLOB_PART_SIZE.min(size - offset), timeout_ms)
        };
        let mut parts = stream::iter((0..size).step_by(BLOB_PART_SIZE))
            .map(download_part)
            .buffered(WINDOW_PART_COUNT);
        let mut bytes = Vec::new();
        while let Some(part) = parts.next().await {
            bytes.extend(part?);
        }
        Some(bytes)
    }

    async fn download_part(
        &self,
        peer: PeerKey,
        digest: Digest,
        offset: usize,
        size: usize,
        timeout_ms: u64,
    ) -> Option<Vec<u8>> {
        let deadline_ms = self.get_now_ms() + timeout_ms;
        while let Some(remaining_ms) = deadline_ms.checked_sub(self.get_now_ms()) {
            let (query, timeout) = (
                Query::Blob { digest, offset: offset as u64 },
                std::time::Duration::from_millis(remaining_ms),
            );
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
