//! The decryption of a slice: its combiner interpolates f + 1 lists of shares, and f + 1 attesters give
//! the shares with which every voter checks the result.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::Runtime;
use qcf_crypto::multisig::Signature;
use qcf_mixnet::{
    CheckShare, KeySet, KeyShares, ROW_SIZE, SLICE_ROW_COUNT, ShareList, Slice, SliceContext,
    SlicePlaintexts, SliceStatement, VerifiedShareList,
};
use qcf_protocol::{
    Digest, ServerIndex,
    codec::encode,
    mixing::{Attestations, MixingSlot, SliceCertificate, SliceResult, Transaction},
};

use super::{
    JobRequest, JobResult,
    blobs::OfferedBlob,
    claims::{ClaimedValue, SignedClaim, SliceClaim, hash_check_share, hash_share_list},
    jobs::{BlobReference, JobOutput},
    share_files::load_valid_shares,
    step::Step,
    workers::Priority,
};
use crate::hooks::MixingFault;
use crate::replica::evidence::Evidence;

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
        let lists = self
            .collect_values(self.list_responders(index), |server, failure_count| {
                self.obtain_shares(&slice, server, failure_count)
            })
            .await?;
        let (rows, key_set, slot) = (slice.clone(), self.key_set.clone(), self.batch.slot);
        let is_faulty = self.environment.hooks.has_mixing_fault(MixingFault::InvalidPlaintexts);
        let combine = move |_: &mut _| {
            let mut plaintexts =
                rows.combine_shares(&key_set, lists.iter().map(|(_, list)| list))?;
            if is_faulty {
                plaintexts.0[0].reverse();
            }
            let statement = rows.compute_statement(&key_set, &plaintexts)?;
            anyhow::Ok((
                SliceResult { statement, records: decode_records(&slot, &plaintexts) },
                Arc::new(plaintexts),
            ))
        };
        let cost = (COMBINATION_COST * self.threshold as u32 + ATTESTATION_COST)
            * slice.get_row_count() as u32;
        let (result, plaintexts) =
            self.environment.compute(Priority::Batch, cost, combine).await??;
        let (reference, _offered_blob) = self.offer_value(
            index,
            &*plaintexts,
            result.statement.plaintexts_digest,
            ClaimedValue::Plaintexts,
        );
        let (message, statement) = (Arc::new(result.encode_attestation()), result.statement);
        let obtain_attestation = |server, _| {
            let (slice, plaintexts, message) = (slice.clone(), plaintexts.clone(), message.clone());
            async move {
                if server == self.own_index {
                    let attestation = self.attest_slice(slice, plaintexts).await?;
                    return Ok(attestation.map(|(_, signature, share)| (signature, share)));
                }
                let request = JobRequest::AttestSlice {
                    hop: self.id,
                    slice_index: index,
                    plaintexts: reference,
                };
                let JobResult::SliceAttested(signature, share, claim_signature) =
                    self.request_job(server, request).await
                else {
                    return Ok(None);
                };
                let value = ClaimedValue::CheckShare(hash_check_share(&statement, &share));
                let Some(claim) = self.verify_claim(server, index, value, claim_signature).await?
                else {
                    return Ok(None);
                };
                let (environment, network, key_set) =
                    (self.environment.clone(), self.network.clone(), self.key_set.clone());
                let encoded_key_set = self.encoded_key_set.clone();
                let verify = move || {
                    if share.server != server || statement.verify_share(&key_set, &share).is_err() {
                        let key_set = KeySet::clone(&encoded_key_set);
                        let evidence = Evidence::CheckShare { claim, key_set, statement, share };
                        environment.replica.evidence.add_evidence(&network, &evidence);
                        return Ok(None);
                    }
                    let is_valid =
                        network.verify_server_signature(server, &message, &signature).is_ok();
                    Ok(is_valid.then_some((signature, share)))
                };
                self.environment.run_blocking(verify).await
            }
        };
        let attestations =
            self.collect_values(self.list_responders(index), obtain_attestation).await?;
        let certificate = SliceCertificate {
            result,
            shares: attestations.iter().map(|(_, (_, share))| *share).collect(),
            attestations: Attestations::aggregate(
                attestations.into_iter().map(|(server, (signature, _))| (server, signature)),
            )?,
        };
        let mut tips = self.environment.replica.tip.clone();
        _ = tips.wait_for(|tip| self.is_appendable(tip.as_deref())).await.map(drop);
        self.environment.submit_until_obsolete(Transaction::Slice(Box::new(certificate))).await
    }

    /// Returns `None` if this server has no shares of the key.
    pub async fn offer_shares(&self, index: u32) -> anyhow::Result<Option<JobOutput>> {
        let Some(mut list) = self.create_shares(self.load_slice(index).await?).await? else {
            return Ok(None);
        };
        if self.environment.hooks.has_mixing_fault(MixingFault::InvalidShares) {
            list.shares[0].reverse();
        }
        let (reference, blob) =
            self.offer_value(index, &list, hash_share_list(&list), ClaimedValue::Shares);
        Ok(Some((JobResult::Shares(reference), Some(blob))))
    }

    pub async fn attest_offered_slice(
        &self,
        combiner: ServerIndex,
        index: u32,
        plaintexts: BlobReference,
        failure_count: u32,
    ) -> anyhow::Result<Option<JobOutput>> {
        let value = ClaimedValue::Plaintexts(plaintexts.digest);
        let Some(claim) = self.verify_claim(combiner, index, value, plaintexts.signature).await?
        else {
            return Ok(None);
        };
        self.environment.combinations.lock().insert((self.id.batch, index, combiner), claim);
        let download = self.download_value(
            combiner,
            plaintexts,
            SlicePlaintexts::compute_digest,
            failure_count,
        );
        let Some(plaintexts) = download.await else { return Ok(None) };
        let attestation = self.attest_slice(self.load_slice(index).await?, Arc::new(plaintexts));
        let Some((statement, signature, mut share)) = attestation.await? else { return Ok(None) };
        if self.environment.hooks.has_mixing_fault(MixingFault::InvalidCheckShares) {
            share.point = statement.ephemeral_sum;
        }
        let claim_signature =
            self.sign_claim(index, ClaimedValue::CheckShare(hash_check_share(&statement, &share)));
        Ok(Some((JobResult::SliceAttested(signature, share, claim_signature), None)))
    }

    async fn obtain_shares(
        &self,
        slice: &Arc<Slice>,
        server: ServerIndex,
        failure_count: u32,
    ) -> anyhow::Result<Option<VerifiedShareList>> {
        let index = slice.get_context().index;
        let (list, claim) = if server == self.own_index {
            (self.create_shares(slice.clone()).await?, None)
        } else if let request = (JobRequest::CreateShares { hop: self.id, slice_index: index })
            && let JobResult::Shares(reference) = self.request_job(server, request).await
            && let value = ClaimedValue::Shares(reference.digest)
            && let Some(claim) =
                self.verify_claim(server, index, value, reference.signature).await?
        {
            (
                self.download_value(server, reference, hash_share_list, failure_count).await,
                Some(claim),
            )
        } else {
            return Ok(None);
        };
        let Some(list) = list else { return Ok(None) };
        let (slice, key_set) = (slice.clone(), self.key_set.clone());
        let cost = SHARES_VERIFICATION_COST * slice.get_row_count() as u32;
        let verify = move |_: &mut _| {
            (slice.verify_shares(&key_set, &list).ok().filter(|_| list.server == server), list)
        };
        let (verified, list) = self.environment.compute(Priority::Batch, cost, verify).await?;
        if let (None, Some(claim)) = (&verified, claim) {
            let output = self.load_previous_output().await?;
            let evidence = Evidence::Shares {
                claim,
                key_set: KeySet::clone(&self.encoded_key_set),
                list,
                slice_digests: output.get_slice_digests().to_vec(),
                rows: output.get_slice_bytes(index).unwrap_or_default().to_vec(),
            };
            self.environment.report_evidence(&self.network, evidence).await?;
        }
        Ok(verified)
    }

    async fn create_shares(&self, slice: Arc<Slice>) -> anyhow::Result<Option<ShareList>> {
        let Some(key_shares) = self.load_key_shares().await? else { return Ok(None) };
        let (key_set, cost) = (self.key_set.clone(), SHARES_COST * slice.get_row_count() as u32);
        let create = move |rng: &mut _| slice.create_shares(&key_set, &key_shares, rng).ok();
        self.environment.compute(Priority::Batch, cost, create).await
    }

    /// Returns `None` if this server has no shares of the key, or `plaintexts` are malformed.
    async fn attest_slice(
        &self,
        slice: Arc<Slice>,
        plaintexts: Arc<SlicePlaintexts>,
    ) -> anyhow::Result<Option<(SliceStatement, Signature, CheckShare)>> {
        let Some(key_shares) = self.load_key_shares().await? else { return Ok(None) };
        let (key_set, slot, roster_keys) =
            (self.key_set.clone(), self.batch.slot, self.roster_keys.clone());
        let cost = ATTESTATION_COST * slice.get_row_count() as u32;
        let bytes = encode(&*plaintexts);
        let attest = move |rng: &mut _| {
            let (statement, share) = slice.attest(&key_set, &key_shares, &plaintexts, rng).ok()?;
            let result = SliceResult { statement, records: decode_records(&slot, &plaintexts) };
            Some((statement, roster_keys.signing_key.sign(&result.encode_attestation()), share))
        };
        let attestation = self.environment.compute(Priority::Batch, cost, attest).await?;
        if let Some((SliceStatement { plaintexts_digest, .. }, ..)) = attestation {
            let (cache, batch) = (self.environment.get_audit_cache().clone(), self.id.batch);
            let save = move || {
                cache.save_blob(batch, plaintexts_digest, &bytes);
                Ok(())
            };
            self.environment.run_blocking(save).await?;
        }
        Ok(attestation)
    }

    async fn load_slice(&self, index: u32) -> anyhow::Result<Arc<Slice>> {
        assert!(
            self.batch.is_shuffled(&self.network),
            "batch {} is decrypted before its last hop",
            self.id.batch
        );
        let decode = async || {
            let output = self.load_previous_output().await?.clone();
            let context = self.create_slice_context(index);
            let cost = DECODING_COST * SLICE_ROW_COUNT.min(output.get_row_count()) as u32;
            let decode = move |_: &mut _| Slice::decode(&context, &output).map(Arc::new);
            Ok(self.environment.compute(Priority::Batch, cost, decode).await??)
        };
        self.slices[index as usize].get_or_try_init(decode).await.cloned()
    }

    /// Returns `None` unless the key directory has valid shares. A later call reads it again.
    async fn load_key_shares(&self) -> anyhow::Result<Option<Arc<KeyShares>>> {
        if let Some(shares) = self.key_shares.get() {
            return Ok(Some(shares.clone()));
        }
        let shares =
            load_valid_shares(&self.environment, self.share_number, self.key_set.clone()).await?;
        Ok(shares.inspect(|shares| _ = self.key_shares.set(shares.clone())))
    }

    fn create_slice_context(&self, index: u32) -> SliceContext {
        let output_digest = self.batch.output.expect("a hop is committed").digest;
        SliceContext { batch: self.context, output_digest, index }
    }

    fn create_claim(&self, server: ServerIndex, index: u32, value: ClaimedValue) -> SliceClaim {
        let (context, key_set_digest) =
            (self.create_slice_context(index), self.key_set.get_digest());
        SliceClaim { context, key_set_digest, server, value }
    }

    fn sign_claim(&self, index: u32, value: ClaimedValue) -> Signature {
        self.create_claim(self.own_index, index, value).sign(&self.roster_keys.signing_key)
    }

    async fn verify_claim(
        &self,
        server: ServerIndex,
        index: u32,
        value: ClaimedValue,
        signature: Signature,
    ) -> anyhow::Result<Option<SignedClaim>> {
        let (claim, network) = (self.create_claim(server, index, value), self.network.clone());
        self.environment.run_blocking(move || Ok(claim.verify(&network, signature))).await
    }

    fn offer_value(
        &self,
        index: u32,
        value: &impl BorshSerialize,
        digest: Digest,
        create_claimed_value: fn(Digest) -> ClaimedValue,
    ) -> (BlobReference, OfferedBlob) {
        let (bytes, signature) =
            (encode(value), self.sign_claim(index, create_claimed_value(digest)));
        let reference = BlobReference { digest, size: bytes.len() as u32, signature };
        (reference, self.environment.replica.blobs.offer_blob(digest, bytes.into()))
    }

    /// Returns the value that has the digest of `reference`.
    async fn download_value<T: BorshDeserialize>(
        &self,
        server: ServerIndex,
        BlobReference { digest, size, .. }: BlobReference,
        compute_digest: fn(&T) -> Digest,
        failure_count: u32,
    ) -> Option<T> {
        let size = Some(u64::from(size)).filter(|&size| size <= MAX_BLOB_SIZE as u64)?;
        let peer = self.get_peer_key(server);
        let bytes =
            self.environment.download_blob(peer, digest, 0..size, failure_count).await.ok()?;
        borsh::from_slice(&bytes).ok().filter(|value| compute_digest(value) == digest)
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
