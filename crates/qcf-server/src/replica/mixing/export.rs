//! Writes a finished batch as the file that `docs/reference/auditing.md` describes. An operator's command asks for it
//! through a directory, so only someone who may write the server's data can make it download a batch.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use borsh::BorshSerialize;
use qcf_consensus::Runtime;
use qcf_io::files::list_directory;
use qcf_mixnet::{
    EncryptionKey, EnvelopeContext, HopContext, KEY_COUNT, RecordParts, RowList, ShuffleProof,
    SlicePlaintexts,
};
use qcf_protocol::{Digest, Signers, codec::encode, mixing::BatchId};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value, json};

use super::{BLOB_PART_SIZE, Environment, audit_cache::Transcript};
use crate::replica::Tip;

const DIRECTORY_NAME: &str = "mixing-export";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_BUFFER_SIZE: usize = 64 << 10;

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

    /// The server deletes the files of this export once the result is closed, as by the death of the command.
    pub fn submit_request(&self, request: &ExportRequest) -> io::Result<File> {
        // The server must see neither half of the request nor an unlocked one.
        let temporary_path = self.0.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.lock()?;
        file.write_all(&serde_json::to_vec(request)?)?;
        fs::rename(&temporary_path, self.get_request_path()).map(|()| file)
    }

    /// The server renames it when it starts the export.
    pub fn get_request_path(&self) -> PathBuf {
        self.0.with_extension("request")
    }

    pub fn get_batch_path(&self) -> PathBuf {
        self.0.with_extension("batch")
    }

    pub fn get_result_path(&self) -> PathBuf {
        self.0.with_extension("result")
    }

    pub fn remove_all(&self) {
        let request_paths = [self.get_request_path(), self.get_started_path()];
        for path in [self.get_batch_path(), self.get_result_path()].into_iter().chain(request_paths)
        {
            _ = fs::remove_file(path);
        }
    }

    fn get_started_path(&self) -> PathBuf {
        self.0.with_extension("started")
    }

    fn is_abandoned(&self) -> bool {
        let is_locked = |path| File::open(path).is_ok_and(|file| file.try_lock().is_err());
        !is_locked(self.get_request_path()) && !is_locked(self.get_started_path())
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

/// Also removes what interrupted commands have left, since a batch holds envelopes.
fn take_request(directory: &Path) -> Result<Option<(ExportFiles, ExportRequest)>> {
    fs::create_dir_all(directory)?;
    let mut requested = None;
    for path in list_directory(directory)? {
        let (extension, files) =
            (path.extension().and_then(|it| it.to_str()), ExportFiles(path.clone()));
        match extension {
            // Its command may not have locked it yet.
            Some("new") => {}
            _ if files.is_abandoned() => files.remove_all(),
            Some("request") => requested = Some(files),
            _ => {}
        }
    }
    let Some(files) = requested else { return Ok(None) };
    fs::rename(files.get_request_path(), files.get_started_path())?;
    let request = serde_json::from_slice(&fs::read(files.get_started_path())?)?;
    Ok(Some((files, request)))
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
    /// It holds the envelopes, one hop's output or the plaintexts in memory, and the text of one row.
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
        let key = EncryptionKey(key_set.commitments[0]);
        let create_envelope_context = move |submission| EnvelopeContext {
            network_id: context.network_id,
            key_number: context.key_number,
            slot: id.slot,
            submission,
            key,
        };
        let header = json!({
            "key_set": to_hex(&*key_set),
            "key_set_digest": exported.key_set_digest,
            "batch_context": to_hex(&context),
            "cover_count": batch.slot.cover_count,
            "log_count": exported.log_count,
            "first_input_digest": exported.first_input_digest,
            "hop_count": statements.len(),
            "hop_contexts": list_hex(statements.iter().map(|it| HopContext { batch: context, hop: it.hop.index, author: it.author })),
            "hop_output_digests": list_hex(statements.iter().map(|it| it.output_digest)),
            "hop_proof_digests": list_hex(statements.iter().map(|it| it.proof_digest)),
        });
        let write_header = move |writer: &mut dyn Write| {
            write!(writer, "[{}", header.to_string().trim_end_matches('}'))?;
            let contexts = envelopes.iter().map(|it| create_envelope_context(it.submission_digest));
            write_list(writer, "envelope_contexts", contexts.map(|it| to_hex(&it)))?;
            write_list(writer, "sealed_rows", envelopes.iter().map(|it| to_hex(&it.sealed)))
        };
        self.write_text(write_header).await?;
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
                let write_item = move |writer: &mut dyn Write| {
                    writer.write_all(prefix.as_bytes())?;
                    write_hex_string(writer, &bytes)
                };
                self.write_text(write_item).await?;
            }
            self.write_text(|writer| writer.write_all(b"]")).await?;
        }
        let mut decrypted_slices = Vec::new();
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
            decrypted_slices.push((borsh::from_slice::<SlicePlaintexts>(&bytes)?, slice));
        }
        let write_rest = move |writer: &mut dyn Write| {
            let tables = decrypted_slices.iter().map(|(plaintexts, slice)| {
                json!({
                    "slice_plaintexts": to_hex(plaintexts),
                    "slice_statement": to_hex(&slice.statement),
                    "slice_seed": slice.statement.derive_seed(&decoded_key_set),
                    "check_shares": list_hex(slice.shares.iter()),
                })
            });
            write_list(writer, "slices", tables)?;
            let plaintexts = decrypted_slices.iter().flat_map(|(it, _)| it.extract_plaintexts());
            write_list(writer, "plaintexts", plaintexts.clone().map(|it| hex::encode(it.0)))?;
            write_list(
                writer,
                "records",
                plaintexts.map(|it| describe_record(&it.decode(log_count))),
            )?;
            writer.write_all(b"}]\n")
        };
        self.write_text(write_rest).await?;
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
        write_part: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let file = self.writer.clone();
        let write = move || {
            let mut writer = BufWriter::with_capacity(WRITE_BUFFER_SIZE, &*file);
            Ok(write_part(&mut writer).and_then(|()| writer.flush())?)
        };
        self.environment.run_blocking(write).await
    }
}

/// Writes a further field of a JSON object, and holds one of its `items` at a time.
fn write_list(
    writer: &mut dyn Write,
    name: &str,
    items: impl Iterator<Item = impl Serialize>,
) -> io::Result<()> {
    write!(writer, ",\"{name}\":")?;
    Ok(serde_json::Serializer::new(writer).collect_seq(items)?)
}

/// Writes what [`to_hex`] returns for `bytes`, as a JSON string.
fn write_hex_string(writer: &mut dyn Write, bytes: &[u8]) -> io::Result<()> {
    write!(writer, "\"{}", to_hex(&(bytes.len() as u32)))?;
    for chunk in bytes.chunks(WRITE_BUFFER_SIZE) {
        writer.write_all(hex::encode(chunk).as_bytes())?;
    }
    writer.write_all(b"\"")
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_an_export_last_as_long_as_its_command() {
        let data_directory = tempfile::tempdir().unwrap();
        let directory = data_directory.path().join(DIRECTORY_NAME);
        assert!(take_request(&directory).unwrap().is_none());
        let files = ExportFiles::new(data_directory.path(), 7);
        let lock = files.submit_request(&ExportRequest { slot: Some(3), index: None }).unwrap();
        assert_eq!(take_request(&directory).unwrap().unwrap().1.slot, Some(3));
        fs::write(files.get_batch_path(), "envelopes").unwrap();
        assert!(take_request(&directory).unwrap().is_none());
        assert!(files.get_batch_path().try_exists().unwrap());
        lock.unlock().unwrap();
        assert!(take_request(&directory).unwrap().is_none());
        assert_eq!(list_directory(&directory).unwrap(), Vec::<PathBuf>::new());
    }

    #[test]
    fn each_item_of_a_list_is_written_before_the_next_is_created() {
        let (file, mut sizes) = (tempfile::tempfile().unwrap(), Vec::new());
        let items = (0..3).inspect(|_| sizes.push(file.metadata().unwrap().len()));
        write_list(&mut &file, "a", items).unwrap();
        assert_eq!(sizes, [r#","a":["#, r#","a":[0"#, r#","a":[0,1"#].map(|it| it.len() as u64));
    }
}
