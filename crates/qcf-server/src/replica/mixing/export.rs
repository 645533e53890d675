//! Writes a finished batch as the file that `docs/reference/auditing.md` describes. An operator's command asks for it
//! through a directory, so only someone who may write the server's data can make it download a batch.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use borsh::BorshSerialize;
use qcf_consensus::Runtime;
use qcf_mixnet::{
    EncryptionKey, EnvelopeContext, HopContext, KEY_COUNT, RecordParts, RowList, ShuffleProof,
    SlicePlaintexts,
};
use qcf_protocol::{Digest, Signers, codec::encode, mixing::BatchId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{BLOB_PART_SIZE, Environment, audit_cache::Transcript};
use crate::replica::Tip;

const DIRECTORY_NAME: &str = "mixing-export";
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The files of one export, which differ by their extension.
pub struct ExportFiles(PathBuf);

#[derive(Serialize, Deserialize)]
pub struct ExportRequest {
    /// The latest finished batch that matches both is exported.
    pub slot: Option<u64>,
    pub index: Option<u16>,
}

/// What the server writes last: the batch, or why it has failed.
pub type ExportResult = Result<ExportedBatch, String>;

/// Its values come from the ledger. The verifier prints the same fields, computed from the file.
#[derive(Serialize, Deserialize)]
pub struct ExportedBatch {
    pub slot: u64,
    pub index: u16,
    pub key_set_digest: Digest,
    pub first_input_digest: Digest,
    pub authors: Vec<u16>,
    pub envelope_count: u32,
    pub log_count: u32,
}

struct Exporter<'a, E: Runtime> {
    environment: &'a Environment<E>,
    tip: Arc<Tip>,
    writer: Arc<File>,
}

impl ExportFiles {
    pub fn new(data_directory: &Path, name: u64) -> Self {
        Self(data_directory.join(DIRECTORY_NAME).join(name.to_string()))
    }

    /// The server removes it when it starts the export.
    pub fn get_request_path(&self) -> PathBuf {
        self.0.with_extension("request")
    }

    pub fn get_batch_path(&self) -> PathBuf {
        self.0.with_extension("batch")
    }

    pub fn get_result_path(&self) -> PathBuf {
        self.0.with_extension("result")
    }
}

/// Also empties the audit cache of the batches whose envelopes are deleted. Returns only after a storage
/// error of that cache.
pub async fn serve_exports<E: Runtime>(environment: Arc<Environment<E>>) -> Result<()> {
    let directory = environment.replica.blobs.get_data_directory().join(DIRECTORY_NAME);
    loop {
        let (tip, cache, directory) = (
            environment.replica.get_tip(),
            environment.get_audit_cache().clone(),
            directory.clone(),
        );
        let poll = move || {
            if let Some(tip) = tip {
                cache.retain_batches(|id| {
                    let slot = tip.network.get_mixing_slot(id.slot);
                    slot.is_ok_and(|slot| tip.ledger.get_length(slot.get_envelope_log()) > 0)
                });
            }
            Ok(take_request(&directory))
        };
        let result = match environment.run_blocking(poll).await? {
            Ok(Some((files, request))) => answer_request(&environment, files, request).await,
            result => result.map(drop),
        };
        if let Err(error) = result {
            tracing::warn!("cannot export a batch: {error:#}");
        }
        environment.context.sleep(POLL_INTERVAL).await;
    }
}

/// Also removes what interrupted commands have left, so that the directory holds one batch at most.
fn take_request(directory: &Path) -> Result<Option<(ExportFiles, ExportRequest)>> {
    fs::create_dir_all(directory)?;
    let paths =
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    let has_extension = |path: &Path, name| path.extension().is_some_and(|it| it == name);
    let Some(path) = paths.iter().find(|path| has_extension(path, "request")) else {
        return Ok(None);
    };
    let bytes = fs::read(path);
    fs::remove_file(path)?;
    for path in paths.iter().filter(|it| has_extension(it, "batch") || has_extension(it, "result"))
    {
        _ = fs::remove_file(path);
    }
    Ok(Some((ExportFiles(path.clone()), serde_json::from_slice(&bytes?)?)))
}

async fn answer_request<E: Runtime>(
    environment: &Environment<E>,
    files: ExportFiles,
    request: ExportRequest,
) -> Result<()> {
    let export = async {
        let ids = environment.get_audit_cache().list_finished_batches();
        let is_requested = |id: &&BatchId| {
            request.slot.is_none_or(|slot| slot == id.slot)
                && request.index.is_none_or(|index| index == id.index)
        };
        let Some(&id) = ids.iter().rfind(is_requested) else {
            let ids = Vec::from_iter(ids.iter().map(BatchId::to_string));
            bail!(
                "no such batch has finished lately while this server ran; it can export [{}]",
                ids.join(", ")
            );
        };
        let transcript =
            environment.get_audit_cache().find_transcript(id).context("the batch is gone")?;
        let path = files.get_batch_path();
        let file = environment.run_blocking(move || Ok(File::create(path)?)).await?;
        let tip = environment.replica.get_tip().context("the server has no checkpoint")?;
        let writer = Arc::new(file);
        Exporter { environment, tip, writer }.write_batch(id, transcript).await
    };
    let result: ExportResult = export.await.map_err(|error| format!("{error:#}"));
    let finish = move || {
        if result.is_err() {
            _ = fs::remove_file(files.get_batch_path());
        }
        Ok(fs::write(files.get_result_path(), serde_json::to_vec(&result)?)?)
    };
    environment.run_blocking(finish).await
}

impl<E: Runtime> Exporter<'_, E> {
    /// It holds one hop's output in memory at a time.
    async fn write_batch(&self, id: BatchId, transcript: Transcript) -> Result<ExportedBatch> {
        let Transcript { batch, key_set, hops, slices } = transcript;
        let (context, row_count) =
            (id.create_context(&self.tip.network, batch.key_number), batch.count_rows());
        let (decoded_key_set, log_count) = (key_set.decode()?, batch.slot.get_log_count());
        // Otherwise the audit would fail for a valid batch.
        if let Some((_, slice)) = slices.first_key_value() {
            (slice.statement.verify(&decoded_key_set, &slice.shares))
                .context("this server has missed a repair of the batch's key; ask another")?;
        }
        let envelopes =
            self.environment.read_envelopes(&batch).await?.context("an envelope is damaged")?;
        let statements = Vec::from_iter(hops.iter().map(|it| it.hop.statement));
        let exported = ExportedBatch {
            slot: id.slot,
            index: id.index,
            key_set_digest: decoded_key_set.get_digest(),
            first_input_digest: statements[0].input_digest,
            authors: statements.iter().map(|it| it.author).collect(),
            envelope_count: batch.envelope_count,
            log_count: log_count.get(),
        };
        let create_envelope_context = |submission| EnvelopeContext {
            network_id: context.network_id,
            key_number: batch.key_number,
            slot: id.slot,
            submission,
            key: EncryptionKey(key_set.commitments[0]),
        };
        let header = json!({
            "key_set": to_hex(&*key_set),
            "key_set_digest": exported.key_set_digest,
            "batch_context": to_hex(&context),
            "cover_count": batch.slot.cover_count,
            "log_count": exported.log_count,
            "envelope_contexts": list_hex(envelopes.iter().map(|it| create_envelope_context(it.submission_digest))),
            "sealed_rows": list_hex(envelopes.iter().map(|it| &it.sealed)),
            "first_input_digest": exported.first_input_digest,
            "hop_count": statements.len(),
            "hop_contexts": list_hex(statements.iter().map(|it| HopContext { batch: context, hop: it.hop.index, author: it.author })),
            "hop_output_digests": list_hex(statements.iter().map(|it| it.output_digest)),
            "hop_proof_digests": list_hex(statements.iter().map(|it| it.proof_digest)),
        });
        self.write_text(move || format!("[{}", header.to_string().trim_end_matches('}'))).await?;
        for (name, is_proof) in [("hop_outputs", false), ("hop_proofs", true)] {
            for (index, hop) in hops.iter().enumerate() {
                let (digest, size, compute_digest): (_, _, fn(_) -> _) = match is_proof {
                    true => (
                        hop.hop.statement.proof_digest,
                        ShuffleProof::get_size(row_count),
                        |bytes| Some(ShuffleProof::from_bytes(bytes).ok()?.compute_digest()),
                    ),
                    false => {
                        (hop.hop.statement.output_digest, RowList::get_size(row_count), |bytes| {
                            Some(RowList::from_bytes(bytes).ok()?.get_digest())
                        })
                    }
                };
                let bytes =
                    self.fetch_blob(hop.attestations.signers, digest, size, compute_digest).await;
                let bytes = bytes.with_context(|| format!("cannot get item {index} of {name}"))?;
                let prefix = if index == 0 { format!(",\"{name}\":[") } else { ",".to_owned() };
                self.write_text(move || format!("{prefix}\"{}\"", to_hex(&bytes))).await?;
            }
            self.write_text(|| "]".to_owned()).await?;
        }
        let (mut tables, mut lists) = (Vec::new(), Vec::new());
        for (index, slice) in slices {
            let row_count = batch.find_missing_slice(index).context("no such slice")?.len();
            let (digest, size) =
                (slice.statement.plaintexts_digest, size_of::<u32>() + row_count * KEY_COUNT * 32);
            let compute_digest = |bytes: Vec<u8>| {
                Some(borsh::from_slice::<SlicePlaintexts>(&bytes).ok()?.compute_digest())
            };
            let bytes = self.fetch_blob(slice.attesters, digest, size, compute_digest).await;
            let bytes =
                bytes.with_context(|| format!("cannot get the plaintexts of slice {index}"))?;
            lists.push(borsh::from_slice::<SlicePlaintexts>(&bytes)?);
            tables.push(json!({
                "slice_plaintexts": hex::encode(bytes),
                "slice_statement": to_hex(&slice.statement),
                "slice_seed": slice.statement.derive_seed(&decoded_key_set),
                "check_shares": list_hex(slice.shares.iter()),
            }));
        }
        let format_rest = move || {
            let plaintexts = lists.iter().flat_map(SlicePlaintexts::extract_plaintexts);
            let (plaintexts, records): (Vec<_>, Vec<_>) = plaintexts
                .map(|it| (hex::encode(it.0), describe_record(&it.decode(log_count))))
                .unzip();
            let rest = json!({ "slices": tables, "plaintexts": plaintexts, "records": records });
            format!(",{}]\n", &rest.to_string()[1..])
        };
        self.write_text(format_rest).await?;
        Ok(exported)
    }

    /// Asks this server's own cache, and then one connected attester after the other.
    async fn fetch_blob(
        &self,
        attesters: Signers,
        digest: Digest,
        size: usize,
        compute_digest: fn(Vec<u8>) -> Option<Digest>,
    ) -> Result<Vec<u8>> {
        let (environment, cache) = (self.environment, self.environment.get_audit_cache().clone());
        let verify = move |bytes: Option<Vec<u8>>| {
            bytes.filter(|it| compute_digest(it.clone()) == Some(digest))
        };
        let read = move || {
            let parts = (0..size as u64)
                .step_by(BLOB_PART_SIZE)
                .map(|offset| cache.read_part(&digest, offset));
            Ok(verify(parts.collect::<Option<Vec<_>>>().map(|parts| parts.concat())))
        };
        if let Some(bytes) = environment.run_blocking(read).await? {
            return Ok(bytes);
        }
        let mut peers = environment.connected_peers.borrow().clone();
        let roster = &self.tip.network.get_config().roster;
        // The indexes may be those of an earlier roster.
        peers.sort_by_key(|peer| !roster.find_index(peer).is_some_and(|it| attesters.contains(it)));
        for peer in peers {
            let bytes = environment.download_blob_promptly(peer, digest, size).await;
            if let Some(bytes) = environment.run_blocking(move || Ok(verify(bytes))).await? {
                return Ok(bytes);
            }
        }
        bail!("no connected server still has it; export a later batch")
    }

    async fn write_text(
        &self,
        format_text: impl FnOnce() -> String + Send + 'static,
    ) -> Result<()> {
        let writer = self.writer.clone();
        let write = move || Ok((&*writer).write_all(format_text().as_bytes())?);
        self.environment.run_blocking(write).await
    }
}

fn describe_record(parts: &RecordParts) -> Value {
    json!({
        "mailbox": parts.mailbox,
        "point": to_hex(&parts.point),
        "ciphertext": hex::encode(parts.ciphertext),
        "tag": hex::encode(parts.tag),
    })
}

fn to_hex(value: &impl BorshSerialize) -> String {
    hex::encode(encode(value))
}

fn list_hex(values: impl Iterator<Item = impl BorshSerialize>) -> Vec<String> {
    values.map(|value| to_hex(&value)).collect()
}
