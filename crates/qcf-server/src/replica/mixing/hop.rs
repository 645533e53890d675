//! A hop: its author shuffles the rows with a proof, and f + 1 attesters verify that and sync the output.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use qcf_consensus::Runtime;
use qcf_crypto::multisig::Signature;
use qcf_mixnet::{DecodedRows, HopContext, ROW_SIZE, Row, RowList, Shuffle, ShuffleProof};
use qcf_protocol::{
    ServerIndex,
    mixing::{Attestations, HopCertificate, HopStatement, SignedHop, Transaction},
};

use super::{
    JobRequest, JobResult,
    blobs::{BytesOwner, OfferedBlob},
    jobs::JobOutput,
    step::Step,
    stripes::DownloadedHop,
    workers::Priority,
};
use crate::replica::evidence::{Evidence, HopInput};
use crate::{hooks::MixingFault, replica::time::RoundTrips};

/// The prices of one row on the meter.
const DECODING_COST: Duration = Duration::from_micros(50);
const VERIFICATION_COST: Duration = Duration::from_micros(130);
/// The wait for the repair of damaged envelopes.
const REPAIR_INTERVAL: RoundTrips = RoundTrips(10.0);

/// This server's shuffle, whose output and proof it offers.
pub struct OwnHop {
    hop: SignedHop,
    output: RowList,
    proof: ShuffleProof,
    _offered_blobs: Vec<OfferedBlob>,
}

impl<E: Runtime> Step<E> {
    /// Returns once a block holds this hop or another server's.
    pub async fn author_hop(&self) -> anyhow::Result<()> {
        let OwnHop { hop, output, proof, .. } =
            self.own_hop.get_or_try_init(|| self.shuffle_input()).await?;
        let (hop, statement) = (*hop, hop.statement);
        let obtain_signature = |server, _| {
            let (output, proof) = (output.clone(), proof.clone());
            async move {
                if server == self.own_index {
                    return self.save_and_sign(statement, output, proof).await.map(Some);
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
        let signatures = self.collect_values(self.list_responders(0), obtain_signature).await?;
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
        let download = self.download_hop(&statement, failure_count);
        let (downloaded, input) = futures::try_join!(download.map(Ok), self.load_input())?;
        let Some(DownloadedHop { output, proof, own_stripe }) = downloaded else { return Ok(None) };
        let input_digest = input.get_digest();
        // Bytes that the author has not signed are no evidence against it.
        let parse = move || {
            let (output, proof) =
                (RowList::from_bytes(output).ok()?, ShuffleProof::from_bytes(proof).ok()?);
            ([input_digest, output.get_digest(), proof.compute_digest()]
                == [statement.input_digest, statement.output_digest, statement.proof_digest])
            .then_some((output, proof))
        };
        let Some((output, proof)) = self.environment.run_blocking(|| Ok(parse())).await? else {
            return Ok(None);
        };
        let key = self.key_set.get_encryption_key().clone();
        let context = HopContext { batch: self.context, hop: self.id.index, author };
        let verify = {
            let (output, proof) = (output.clone(), proof.clone());
            move |_: &mut _| proof.verify(&key, &context, &input, &output)
        };
        let cost = VERIFICATION_COST * row_count as u32;
        let Ok(decoded) = self.environment.compute(Priority::Batch, cost, verify).await? else {
            self.report_invalid_hop(hop, output, proof).await?;
            return Ok(None);
        };
        self.keep_decoded_output(decoded);
        self.output_verification.notify_one();
        Ok(Some((
            JobResult::HopAttested(self.save_and_sign(statement, output, proof).await?),
            own_stripe,
        )))
    }

    async fn shuffle_input(&self) -> anyhow::Result<OwnHop> {
        let (input_digest, Shuffle { mut output, proof, decoded_output }) =
            self.obtain_shuffle().await?;
        if self.environment.hooks.has_mixing_fault(MixingFault::RepeatedRow) {
            let bytes = output.as_bytes();
            output = RowList::from_bytes(
                [&bytes[..bytes.len() - ROW_SIZE], &bytes[..ROW_SIZE]].concat(),
            )?;
        }
        let hashed_proof = proof.clone();
        let proof_digest =
            self.environment.run_blocking(move || Ok(hashed_proof.compute_digest())).await?;
        self.keep_decoded_output(decoded_output);
        let statement = HopStatement {
            key_number: self.batch.key_number,
            hop: self.id,
            author: self.own_index,
            input_digest,
            output_digest: output.get_digest(),
            proof_digest,
        };
        let (blobs, proof_bytes) = (
            &self.environment.replica.blobs,
            Bytes::from_owner(BytesOwner(proof.clone(), ShuffleProof::as_bytes)),
        );
        let mut offered_blobs =
            self.offer_stripes(&statement, output.clone(), proof.clone()).await?;
        offered_blobs
            .extend([blobs.offer_rows(&output), blobs.offer_blob(proof_digest, proof_bytes)]);
        Ok(OwnHop {
            hop: statement.sign_as_author(&self.network, &self.roster_keys.signing_key),
            _offered_blobs: offered_blobs,
            proof,
            output,
        })
    }

    async fn report_invalid_hop(
        &self,
        hop: SignedHop,
        output: RowList,
        proof: ShuffleProof,
    ) -> anyhow::Result<()> {
        let Some(state) = self.environment.replica.get_tip().map(|tip| tip.prove_state()) else {
            return Ok(());
        };
        let input = match self.batch.output {
            Some(_) => HopInput::Output(self.load_previous_output().await?.clone()),
            None => HopInput::First {
                envelope_rows: self.read_envelope_rows().await?,
                cover_count: self.batch.slot.cover_count,
            },
        };
        let evidence = Evidence::Hop { hop, state, input, output, proof };
        self.environment.report_evidence(&self.network, evidence).await
    }

    fn keep_decoded_output(&self, output: DecodedRows) {
        self.environment.decoded_outputs.lock().insert(self.id.batch, Arc::new(output));
    }

    async fn save_and_sign(
        &self,
        statement: HopStatement,
        output: RowList,
        proof: ShuffleProof,
    ) -> anyhow::Result<Signature> {
        let (blobs, network, keys) = (
            self.environment.replica.blobs.clone(),
            self.network.clone(),
            self.roster_keys.clone(),
        );
        let cache = self.environment.get_audit_cache().clone();
        let save = move || {
            blobs.save_output(statement.hop, &output)?;
            cache.save_blob(statement.hop.batch, statement.output_digest, output.as_bytes());
            cache.save_blob(statement.hop.batch, statement.proof_digest, proof.as_bytes());
            Ok(keys.signing_key.sign(&statement.encode_attestation(&network)))
        };
        self.environment.run_blocking(save).await
    }

    pub async fn load_input(&self) -> anyhow::Result<Arc<DecodedRows>> {
        let cost = DECODING_COST * self.batch.count_rows() as u32;
        let load = async || {
            let kept = self.environment.decoded_outputs.lock().get(&self.id.batch).cloned();
            let digest = self.batch.output.map(|output| output.digest);
            if let Some(rows) = kept.filter(|rows| Some(rows.get_digest()) == digest) {
                return Ok(rows);
            }
            let input = if self.batch.output.is_some() {
                let rows = self.load_previous_output().await?.clone();
                self.environment.compute(Priority::Batch, cost, move |_| rows.decode()).await?
            } else {
                let (rows, context, cover_count) =
                    (self.read_envelope_rows().await?, self.context, self.batch.slot.cover_count);
                self.environment
                    .compute(Priority::Batch, cost, move |_| {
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
        loop {
            match self.environment.read_envelopes(&self.batch).await? {
                Some(envelopes) => return Ok(envelopes.iter().map(|it| it.sealed.row).collect()),
                None => self.environment.sleep(REPAIR_INTERVAL).await,
            }
        }
    }
}
