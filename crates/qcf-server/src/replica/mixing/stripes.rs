//! Spreads a large hop through its attesters, so that its author uploads it once and not f times.
//!
//! The author splits the output and the proof into one stripe for each of the first attesters. Each fetches
//! its own stripe from the author and offers it to the others. The author supplies whatever they do not.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use qcf_consensus::Runtime;
use qcf_crypto::hash::{encode_labeled, hash_labeled, hash_parts};
use qcf_mixnet::{RowList, ShuffleProof};
use qcf_protocol::{Digest, ServerIndex, codec::encode, mixing::HopStatement};

use super::{BLOB_PART_SIZE, blobs::OfferedBlob, download::WINDOW_PART_COUNT, step::Step};
use crate::replica::time::RoundTrips;

const WINDOW_SIZE: usize = WINDOW_PART_COUNT * BLOB_PART_SIZE;
/// Stripes cost two more round trips, and a smaller hop takes only one from its author.
const MIN_STRIPED_SIZE: usize = WINDOW_SIZE;
/// Each has a window of its own, so 4 MiB are on their way to this server at most.
const CONCURRENT_STRIPE_COUNT: usize = 4;
/// A holder gets this much longer than a stripe is expected to take.
const HOLDER_DELAY: RoundTrips = RoundTrips(10.0);
/// The same once a holder has been late. The others have had that long to fetch their stripes.
const LATER_HOLDER_DELAY: RoundTrips = RoundTrips(2.0);
/// The pause after a holder has answered that it lacks its stripe.
const POLL_INTERVAL: RoundTrips = RoundTrips(1.0);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Stripe {
    holder: ServerIndex,
    digest: Digest,
}

/// The bytes of a hop, which are not verified.
pub struct DownloadedHop {
    pub output: Vec<u8>,
    pub proof: Vec<u8>,
    pub own_stripe: Option<OfferedBlob>,
}

impl<E: Runtime> Step<E> {
    /// Offers the stripes of this server's hop and their list, unless the hop is small.
    pub async fn offer_stripes(
        &self,
        statement: &HopStatement,
        output: RowList,
        proof: ShuffleProof,
    ) -> anyhow::Result<Vec<OfferedBlob>> {
        let Some(ranges) = self.list_stripe_ranges() else { return Ok(Vec::new()) };
        let (blobs, list_name) = (self.environment.replica.blobs.clone(), name_list(statement));
        let (holders, statement) = (self.list_responders(0).split_off(1), *statement);
        let offer = move || {
            let bytes = Bytes::from([output.as_bytes(), proof.as_bytes()].concat());
            let (mut list, mut offered) = (Vec::new(), Vec::new());
            for (holder, range) in holders.into_iter().zip(ranges) {
                let name = name_stripe(&statement, &range);
                let digest = hash_stripe(&bytes[range.clone()]);
                list.extend(encode(&Stripe { holder, digest }));
                offered.push(blobs.offer_blob(name, bytes.slice(range)));
            }
            offered.push(blobs.offer_blob(list_name, list.into()));
            Ok(offered)
        };
        self.environment.run_blocking(offer).await
    }

    /// Returns `None` if the author fails to supply what no other server does.
    pub async fn download_hop(
        &self,
        statement: &HopStatement,
        failure_count: u32,
    ) -> Option<DownloadedHop> {
        let (environment, row_count) = (&self.environment, self.batch.count_rows());
        let download_from_author = |digest, size: usize| {
            let author = self.get_peer_key(statement.author);
            environment.download_blob(author, digest, 0..size as u64, failure_count).map(Result::ok)
        };
        let output_size = RowList::get_size(row_count);
        let Some(ranges) = self.list_stripe_ranges() else {
            let (output, proof) = futures::join!(
                download_from_author(statement.output_digest, output_size),
                download_from_author(statement.proof_digest, ShuffleProof::get_size(row_count)),
            );
            return Some(DownloadedHop { output: output?, proof: proof?, own_stripe: None });
        };
        let list_size = ranges.len() * Stripe::SIZE;
        let list = download_from_author(name_list(statement), list_size).await?;
        let stripes = list.chunks(Stripe::SIZE).map(|bytes| borsh::from_slice(bytes).ok());
        let stripes: Vec<Stripe> = stripes.collect::<Option<_>>()?;
        let mut bytes = vec![0; ranges.last()?.end];
        let mut missing = Vec::from_iter(stripes.into_iter().zip(ranges));

        let (start_ms, mut own_stripe) = (environment.get_now_ms(), None);
        if let Some(index) = missing.iter().position(|(it, _)| it.holder == self.own_index) {
            // Each attester starts after its own stripe, so that all holders are equally busy.
            missing.rotate_left(index);
            let (Stripe { digest, .. }, range) = missing.remove(0);
            let name = name_stripe(statement, &range);
            let stripe = download_from_author(name, range.len()).await;
            let stripe = self.check_stripe(digest, stripe?).await?;
            bytes[range].copy_from_slice(&stripe);
            own_stripe = Some(environment.replica.blobs.offer_blob(name, stripe.into()));
        }
        let own_duration_ms = environment.get_now_ms().saturating_sub(start_ms);

        let has_late_holder = &AtomicBool::new(false);
        let download_stripe = async |(stripe, range): (Stripe, Range<usize>)| {
            let (name, size) = (name_stripe(statement, &range), range.len());
            let download =
                self.download_from_holder(stripe, name, size, own_duration_ms, has_late_holder);
            let bytes = match download.await {
                None => download_from_author(name, size).await,
                bytes => bytes,
            };
            Some((range, bytes?))
        };
        let downloads = Vec::from_iter(missing.into_iter().map(download_stripe));
        let mut downloads = stream::iter(downloads).buffer_unordered(CONCURRENT_STRIPE_COUNT);
        while let Some(download) = downloads.next().await {
            let (range, stripe) = download?;
            bytes[range].copy_from_slice(&stripe);
        }
        let proof = bytes.split_off(output_size);
        bytes.shrink_to_fit();
        Some(DownloadedHop { output: bytes, proof, own_stripe })
    }

    /// Returns `None` if the holder is not connected, lies or is late. It fetches its stripe at the same
    /// time as this server fetches its own, which took `own_duration_ms`.
    async fn download_from_holder(
        &self,
        Stripe { holder, digest }: Stripe,
        name: Digest,
        size: usize,
        own_duration_ms: u64,
        has_late_holder: &AtomicBool,
    ) -> Option<Vec<u8>> {
        if holder == self.own_index || !self.list_connected_servers().contains(holder) {
            return None;
        }
        let (environment, peer) = (&self.environment, self.get_peer_key(holder));
        let download = async {
            loop {
                match environment.download_blob(peer, name, 0..size as u64, 0).await {
                    Ok(bytes) => return bytes,
                    Err(_) => environment.sleep(POLL_INTERVAL).await,
                }
            }
        };
        let transfer_ms = environment.convert_to_ms(RoundTrips(size as f64 / WINDOW_SIZE as f64));
        let delay =
            if has_late_holder.load(Ordering::Relaxed) { LATER_HOLDER_DELAY } else { HOLDER_DELAY };
        let timeout_ms = environment.convert_to_ms(delay) + own_duration_ms.max(2 * transfer_ms);
        tokio::select! {
            biased;
            bytes = download => self.check_stripe(digest, bytes).await,
            () = environment.context.sleep(Duration::from_millis(timeout_ms)) => {
                has_late_holder.store(true, Ordering::Relaxed);
                None
            }
        }
    }

    async fn check_stripe(&self, digest: Digest, bytes: Vec<u8>) -> Option<Vec<u8>> {
        let check = move || Ok((hash_stripe(&bytes) == digest).then_some(bytes));
        self.environment.run_blocking(check).await.ok()?
    }

    /// Returns the range of each stripe in the output followed by the proof, or `None` for a hop that
    /// every attester fetches from its author.
    fn list_stripe_ranges(&self) -> Option<Vec<Range<usize>>> {
        let (row_count, count) = (self.batch.count_rows(), self.threshold - 1);
        let size = RowList::get_size(row_count) + ShuffleProof::get_size(row_count);
        let ranges = (0..count).map(|index| size * index / count..size * (index + 1) / count);
        (size >= MIN_STRIPED_SIZE && count > 1).then(|| ranges.collect())
    }
}

impl Stripe {
    const SIZE: usize = size_of::<ServerIndex>() + size_of::<Digest>();
}

/// Returns the name under which the author offers the list. Only the author is asked for it.
fn name_list(statement: &HopStatement) -> Digest {
    hash_labeled("qcf-v3-hop-stripes", statement)
}

/// Returns the name under which the stripe with this `range` is offered. With a name from the list, a faulty
/// author could make every attester download any blob of an honest server. See `journal/bugs/fixed/mixing/stripe-1.md`.
fn name_stripe(statement: &HopStatement, range: &Range<usize>) -> Digest {
    hash_labeled("qcf-v3-hop-stripe-name", &(statement, range.start as u64))
}

fn hash_stripe(bytes: &[u8]) -> Digest {
    hash_parts(&[&encode_labeled("qcf-v3-hop-stripe", &()), bytes])
}
