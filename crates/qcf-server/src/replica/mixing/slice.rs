//! The decryption of a slice: its combiner interpolates f + 1 lists of shares, and f + 1 attesters give
//! the shares with which every voter checks the result.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::Runtime;
use qcf_crypto::{hash::hash_parts, multisig::Signature};
use qcf_mixnet::{
    CheckShare, KeyShares, ROW_SIZE, SLICE_ROW_COUNT, ShareList, Slice, SliceContext,
    SlicePlaintexts, VerifiedShareList,
};
use qcf_protocol::{
    ServerIndex,
    codec::encode,
    mixing::{Attestations, MixingSlot, SliceCertificate, SliceResult, Transaction},
};

use super::{
    JobRequest, JobResult,
    blobs::OfferedBlob,
    jobs::{BlobReference, JobOutput},
    step::Step,
};

/// Holds a list of shares or of plaintexts.
const MAX_BLOB_SIZE: usize = SLICE_ROW_COUNT * ROW_SIZE;
/// The prices of one row on the meter.
const DECODING_COST: Duration = Duration::from_micros(50);
const SHARES_COST: Duration = Duration::from_micros(450);
const SHARES_VERIFICATION_COST: Duration = Duration::from_micros(110);
/// For each list.
const COMBINATION_COST: Duration = Duration::from_micros(110);
const ATTESTATION_COST: Duration = Duration::from_micros(190);

impl<E: Runtime> Step<E> {
    /// Returns once a block holds the slice `index`.
    pub async fn combine_slice(&self, index: u32) -> anyhow::Result<()> {
        let slice = self.load_slice(index).await?;
        // A server that was not ready in time may hold shares all the same.
        let mut servers = self.list_servers_from_own(index);
        servers.sort_by_key(|&server| !self.key_holders.contains(server));
        let lists = self
            .collect_values(servers.clone(), |server, failure_count| {
                self.obtain_shares(&slice, server, failure_count)
            })
            .await?;
        let (rows, key_set, slot) = (slice.clone(), self.key_set.clone(), self.batch.slot);
        let combine = move |_: &mut _| {
            let plaintexts = rows.combine_shares(&key_set, lists.iter().map(|(_, list)| list))?;
            let statement = rows.compute_statement(&key_set, &plaintexts)?;
            anyhow::Ok((
                SliceResult { statement, records: decode_records(&slot, &plaintexts) },
                Arc::new(plaintexts),
            ))
        };
        let cost = (COMBINATION_COST * self.threshold as u32 + ATTESTATION_COST)
            * slice.get_row_count() as u32;
        let (result, plaintexts) =
            self.environment.compute(self.get_priority(true), cost, combine).await??;
        let (reference, _offered_blob) = self.offer_value(&*plaintexts);
        let (message, statement) = (Arc::new(result.encode_attestation()), result.statement);
        let obtain_attestation = |server, _| {
            let (slice, plaintexts, message) = (slice.clone(), plaintexts.clone(), message.clone());
            async move {
                if server == self.own_index {
                    return self.attest_slice(slice, plaintexts).await;
                }
                let request = JobRequest::AttestSlice {
                    hop: self.id,
                    slice_index: index,
                    plaintexts: reference,
                };
                let JobResult::SliceAttested(signature, share) =
                    self.request_job(server, request).await
                else {
                    return Ok(None);
                };
                let (network, key_set) = (self.network.clone(), self.key_set.clone());
                let verify = move || {
                    let is_valid = share.server == server
                        && network.verify_server_signature(server, &message, &signature).is_ok()
                        && statement.verify_share(&key_set, &share).is_ok();
                    Ok(is_valid.then_some((signature, share)))
                };
                self.environment.run_blocking(verify).await
            }
        };
        let attestations = self.collect_values(servers, obtain_attestation).await?;
        let certificate = SliceCertificate {
            result,
            shares: attestations.iter().map(|(_, (_, share))| *share).collect(),
            attestations: Attestations::aggregate(
                attestations.into_iter().map(|(server, (signature, _))| (server, signature)),
            )?,
        };
        self.environment.submit_until_obsolete(Transaction::Slice(Box::new(certificate))).await
    }

    /// Returns `None` if this server has no shares of the key.
    pub async fn offer_shares(&self, index: u32) -> anyhow::Result<Option<JobOutput>> {
        let list = self.create_shares(self.load_slice(index).await?).await?;
        Ok(list
            .map(|list| self.offer_value(&list))
            .map(|(reference, blob)| (JobResult::Shares(reference), Some(blob))))
    }

    pub async fn attest_offered_slice(
        &self,
        combiner: ServerIndex,
        index: u32,
        plaintexts: BlobReference,
        failure_count: u32,
    ) -> anyhow::Result<Option<JobOutput>> {
        let Some(plaintexts) = self.download_value(combiner, plaintexts, failure_count).await
        else {
            return Ok(None);
        };
        let attestation =
            self.attest_slice(self.load_slice(index).await?, Arc::new(plaintexts)).await?;
        Ok(attestation.map(|(signature, share)| (JobResult::SliceAttested(signature, share), None)))
    }

    async fn obtain_shares(
        &self,
        slice: &Arc<Slice>,
        server: ServerIndex,
        failure_count: u32,
    ) -> anyhow::Result<Option<VerifiedShareList>> {
        let request =
            JobRequest::CreateShares { hop: self.id, slice_index: slice.get_context().index };
        let list = if server == self.own_index {
            self.create_shares(slice.clone()).await?
        } else if let JobResult::Shares(reference) = self.request_job(server, request).await {
            self.download_value(server, reference, failure_count).await
        } else {
            None
        };
        let Some(list) = list.filter(|list| list.server == server) else { return Ok(None) };
        let (slice, key_set) = (slice.clone(), self.key_set.clone());
        let cost = SHARES_VERIFICATION_COST * slice.get_row_count() as u32;
        let verified = self
            .environment
            .compute(self.get_priority(true), cost, move |_| slice.verify_shares(&key_set, &list))
            .await?;
        Ok(verified.inspect_err(|error| self.report_invalid_proof(server, error)).ok())
    }

    async fn create_shares(&self, slice: Arc<Slice>) -> anyhow::Result<Option<ShareList>> {
        let Some(key_shares) = self.load_key_shares().await? else { return Ok(None) };
        let (key_set, cost) = (self.key_set.clone(), SHARES_COST * slice.get_row_count() as u32);
        let create = move |rng: &mut _| slice.create_shares(&key_set, &key_shares, rng).ok();
        self.environment.compute(self.get_priority(false), cost, create).await
    }

    /// Returns `None` if this server has no shares of the key, or `plaintexts` are malformed.
    async fn attest_slice(
        &self,
        slice: Arc<Slice>,
        plaintexts: Arc<SlicePlaintexts>,
    ) -> anyhow::Result<Option<(Signature, CheckShare)>> {
        let Some(key_shares) = self.load_key_shares().await? else { return Ok(None) };
        let (key_set, slot, roster_keys) =
            (self.key_set.clone(), self.batch.slot, self.roster_keys.clone());
        let cost = ATTESTATION_COST * slice.get_row_count() as u32;
        let attest = move |rng: &mut _| {
            let (statement, share) = slice.attest(&key_set, &key_shares, &plaintexts, rng).ok()?;
            let result = SliceResult { statement, records: decode_records(&slot, &plaintexts) };
            Some((roster_keys.signing_key.sign(&result.encode_attestation()), share))
        };
        self.environment.compute(self.get_priority(false), cost, attest).await
    }

    async fn load_slice(&self, index: u32) -> anyhow::Result<Arc<Slice>> {
        assert!(
            self.batch.is_shuffled(&self.network),
            "batch {} is decrypted before its last hop",
            self.id.batch
        );
        let output = self.load_previous_output().await?.clone();
        let context =
            SliceContext { batch: self.context, output_digest: output.get_digest(), index };
        let cost = DECODING_COST * SLICE_ROW_COUNT.min(output.get_row_count()) as u32;
        let slice = self
            .environment
            .compute(self.get_priority(false), cost, move |_| Slice::decode(&context, &output))
            .await?;
        Ok(Arc::new(slice?))
    }

    /// Returns `None` unless the key directory has valid shares. A later call reads it again.
    async fn load_key_shares(&self) -> anyhow::Result<Option<Arc<KeyShares>>> {
        if let Some(shares) = self.key_shares.get() {
            return Ok(Some(shares.clone()));
        }
        let (keys, number, key_set) =
            (self.environment.keys.clone(), self.batch.key_number, self.key_set.clone());
        let load = move || {
            let shares = keys.load_mixing_shares(number).inspect_err(|error| {
                tracing::error!(number, "cannot read the shares of a mixing key: {error:#}")
            });
            // They may be of dealings that a complaint has replaced since.
            Ok(shares.ok().flatten().filter(|shares| shares.verify(&key_set).is_ok()).map(Arc::new))
        };
        Ok(self
            .environment
            .run_blocking(load)
            .await?
            .inspect(|shares| _ = self.key_shares.set(shares.clone())))
    }

    fn offer_value(&self, value: &impl BorshSerialize) -> (BlobReference, OfferedBlob) {
        let bytes = encode(value);
        let reference = BlobReference { digest: hash_parts(&[&bytes]), size: bytes.len() as u32 };
        (reference, self.environment.replica.blobs.offer_blob(reference.digest, bytes.into()))
    }

    /// The digest only names the blob. The caller verifies the value.
    async fn download_value<T: BorshDeserialize>(
        &self,
        server: ServerIndex,
        reference: BlobReference,
        failure_count: u32,
    ) -> Option<T> {
        let size = Some(reference.size as usize).filter(|&size| size <= MAX_BLOB_SIZE)?;
        let bytes = self
            .environment
            .download_blob(self.get_peer_key(server), reference.digest, size, failure_count)
            .await?;
        borsh::from_slice(&bytes).ok()
    }
}

fn decode_records(
    slot: &MixingSlot,
    plaintexts: &SlicePlaintexts,
) -> Vec<(u32, qcf_protocol::Record)> {
    plaintexts
        .decode_records(slot.get_log_count())
        .iter()
        .map(|parts| slot.create_record(parts))
        .collect()
}
