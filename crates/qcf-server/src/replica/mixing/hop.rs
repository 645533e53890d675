//! A hop: its author shuffles the rows with a proof, and f + 1 attesters verify that and sync the output.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use bytes::Bytes;
use qcf_consensus::Runtime;
use qcf_crypto::multisig::Signature;
use qcf_mixnet::{DecodedRows, HopContext, Row, RowList, Shuffle, ShuffleProof, ShuffleSecret};
use qcf_protocol::{
    ServerIndex,
    mailbox::split_into_pages,
    mixing::{
        Attestations, ENVELOPE_RECORD_COUNT, HopCertificate, HopStatement, SignedHop,
        StoredEnvelope, Transaction,
    },
};

use super::{
    JobRequest, JobResult,
    jobs::JobOutput,
    step::{BytesOwner, Step},
};
use crate::replica::{storage::disk::omit_damaged, time::RoundTrips};

/// The prices of one row on the meter.
const DECODING_COST: Duration = Duration::from_micros(50);
const SHUFFLE_COST: Duration = Duration::from_micros(460);
const VERIFICATION_COST: Duration = Duration::from_micros(180);
/// The wait for the repair of damaged envelopes.
const REPAIR_INTERVAL: RoundTrips = RoundTrips(10.0);

impl<E: Runtime> Step<E> {
    /// Returns once a block holds this hop or another server's.
    pub async fn author_hop(&self) -> anyhow::Result<()> {
        let (input, row_count) = (self.load_input().await?, self.batch.count_rows());
        let (key, context) =
            (self.key_set.get_encryption_key().clone(), self.create_hop_context(self.own_index));
        let input_digest = input.get_digest();
        // The secret lives for this one call, so it never meets a second input.
        let shuffle = move |rng: &mut _| {
            let Shuffle { output, proof, .. } =
                ShuffleSecret::generate(&key, row_count, rng)?.shuffle(&context, &input, rng)?;
            anyhow::Ok((output, proof.compute_digest(), proof))
        };
        let cost = SHUFFLE_COST * row_count as u32;
        let (output, proof_digest, proof) =
            self.environment.compute(self.get_priority(true), cost, shuffle).await??;
        let (key_number, output_digest) = (self.batch.key_number, output.get_digest());
        let statement = HopStatement {
            key_number,
            hop: self.id,
            author: self.own_index,
            input_digest,
            output_digest,
            proof_digest,
        };
        let hop = statement.sign_as_author(&self.network, &self.roster_keys.signing_key);
        let blobs = &self.environment.replica.blobs;
        let _offered_blobs = [
            blobs.offer_blob(
                output_digest,
                Bytes::from_owner(BytesOwner(output.clone(), RowList::as_bytes)),
            ),
            blobs.offer_blob(
                proof_digest,
                Bytes::from_owner(BytesOwner(proof, ShuffleProof::as_bytes)),
            ),
        ];
        let obtain_signature = |server, _| {
            let output = output.clone();
            async move {
                if server == self.own_index {
                    return self.save_and_sign(statement, output).await.map(Some);
                }
                let JobResult::HopAttested(signature) =
                    self.request_job(server, JobRequest::AttestHop(hop)).await
                else {
                    return Ok(None);
                };
                let network = self.network.clone();
                let verify = move || {
                    let message = statement.encode_attestation(&network);
                    Ok(network
                        .verify_server_signature(server, &message, &signature)
                        .ok()
                        .map(|()| signature))
                };
                self.environment.run_blocking(verify).await
            }
        };
        let signatures =
            self.collect_values(self.list_servers_from_own(0), obtain_signature).await?;
        let certificate =
            HopCertificate { hop, attestations: Attestations::aggregate(signatures)? };
        self.environment.submit_until_obsolete(Transaction::Hop(Box::new(certificate))).await
    }

    /// Returns `None` if `author` does not supply a valid hop.
    pub async fn attest_hop(
        &self,
        author: ServerIndex,
        hop: SignedHop,
        failure_count: u32,
    ) -> anyhow::Result<Option<JobOutput>> {
        let (statement, network, row_count) =
            (hop.statement, self.network.clone(), self.batch.count_rows());
        if (statement.author, statement.key_number) != (author, self.batch.key_number)
            || !self.environment.run_blocking(move || Ok(hop.verify(&network).is_ok())).await?
        {
            return Ok(None);
        }
        let download = async {
            let Some(output) =
                self.download_rows(author, statement.output_digest, failure_count).await?
            else {
                return Ok(None);
            };
            let (peer, size) = (self.get_peer_key(author), ShuffleProof::get_size(row_count));
            let proof = self
                .environment
                .download_blob(peer, statement.proof_digest, size, failure_count)
                .await;
            anyhow::Ok(
                proof.and_then(|bytes| ShuffleProof::from_bytes(bytes).ok()).zip(Some(output)),
            )
        };
        let (downloaded, input) = futures::try_join!(download, self.load_input())?;
        let Some((proof, output)) = downloaded else { return Ok(None) };
        let (key, context, rows) = (
            self.key_set.get_encryption_key().clone(),
            self.create_hop_context(author),
            output.clone(),
        );
        let verify = move |_: &mut _| {
            let digests = (input.get_digest(), proof.compute_digest());
            anyhow::ensure!(
                digests == (statement.input_digest, statement.proof_digest),
                "the hop names another input or proof"
            );
            proof.verify(&key, &context, &input, &rows)?;
            Ok(())
        };
        let cost = VERIFICATION_COST * row_count as u32;
        if let Err(error) = self.environment.compute(self.get_priority(false), cost, verify).await?
        {
            self.report_invalid_proof(author, error);
            return Ok(None);
        }
        Ok(Some((JobResult::HopAttested(self.save_and_sign(statement, output).await?), None)))
    }

    async fn save_and_sign(
        &self,
        statement: HopStatement,
        output: RowList,
    ) -> anyhow::Result<Signature> {
        let (blobs, network, keys) = (
            self.environment.replica.blobs.clone(),
            self.network.clone(),
            self.roster_keys.clone(),
        );
        let save = move || {
            blobs.save_output(statement.hop, &output)?;
            Ok(keys.signing_key.sign(&statement.encode_attestation(&network)))
        };
        self.environment.run_blocking(save).await
    }

    fn create_hop_context(&self, author: ServerIndex) -> HopContext {
        HopContext { batch: self.context, hop: self.id.index, author }
    }

    async fn load_input(&self) -> anyhow::Result<Arc<DecodedRows>> {
        let (priority, cost) =
            (self.get_priority(false), DECODING_COST * self.batch.count_rows() as u32);
        let load = async || {
            let input = if self.batch.output.is_some() {
                let rows = self.load_previous_output().await?.clone();
                self.environment.compute(priority, cost, move |_| rows.decode()).await?
            } else {
                let (rows, context, cover_count) =
                    (self.read_envelope_rows().await?, self.context, self.batch.slot.cover_count);
                self.environment
                    .compute(priority, cost, move |_| {
                        DecodedRows::create_first_input(&context, &rows, cover_count)
                    })
                    .await?
            };
            // An honest server has verified each row before a block took it.
            input.map(Arc::new).with_context(|| {
                format!("the committed rows of batch {} are invalid", self.id.batch)
            })
        };
        self.decoded_input.get_or_try_init(load).await.cloned()
    }

    async fn read_envelope_rows(&self) -> anyhow::Result<Vec<Row>> {
        let (log, positions) = (self.batch.slot.get_envelope_log(), self.batch.get_positions());
        loop {
            let (store, positions) = (self.environment.replica.store.clone(), positions.clone());
            let read = move || {
                let (mut rows, mut is_complete) = (Vec::new(), true);
                // It continues after damage, so that the store lists all of it for repair.
                for page in split_into_pages(positions) {
                    let records = omit_damaged(store.read_records(log.period, log.mailbox, page))?;
                    is_complete &= records.is_some();
                    let envelopes = records
                        .iter()
                        .flat_map(|records| records.chunks(ENVELOPE_RECORD_COUNT as usize));
                    rows.extend(
                        envelopes
                            .filter_map(StoredEnvelope::decode)
                            .map(|envelope| envelope.sealed.row),
                    );
                }
                Ok(is_complete.then_some(rows))
            };
            match self.environment.run_blocking(read).await? {
                Some(rows) => return Ok(rows),
                None => self.environment.sleep(REPAIR_INTERVAL).await,
            }
        }
    }
}
