//! What an audit of a recent batch needs: the certificates that blocks held, in memory, and the outputs,
//! proofs and plaintexts that this server has attested, in files. It is a cache, which a restart empties.

use std::{
    collections::{BTreeMap, VecDeque},
    path::Path,
};

use parking_lot::Mutex;
use qcf_mixnet::{CheckShare, KeySet, SliceStatement};
use qcf_protocol::{
    Digest, Signers,
    mixing::{BatchId, HopCertificate, Transaction},
};
use qcf_store::{
    Result,
    file::{DataFile, Directory},
};

use super::blobs::read_file_part;
use crate::ledger::{
    MixingState,
    mixing::{Batch, Hashed},
};

const DIRECTORY_NAME: &str = "mixing-audit";
/// The oldest files beyond either limit are deleted. That is three batches at the peak rate for a server
/// that has attested all of their hops.
const MAX_TOTAL_SIZE: u64 = 2 << 30;
const MAX_FILE_COUNT: usize = 4096;
/// No file is written that would leave less free space.
const MIN_AVAILABLE_SIZE: u64 = 4 << 30;
const MAX_TRANSCRIPT_COUNT: usize = 64;

pub struct AuditCache {
    directory: Directory,
    /// Oldest first. It is locked while files change.
    files: Mutex<VecDeque<CachedFile>>,
    transcripts: Mutex<BTreeMap<BatchId, Transcript>>,
}

struct CachedFile {
    digest: Digest,
    batch: BatchId,
    size: u64,
}

/// The committed steps of a batch's latest attempt.
#[derive(Clone)]
pub struct Transcript {
    pub batch: Batch,
    /// The sharing that decrypts it, once that has begun.
    pub key_set: Hashed<KeySet>,
    pub hops: Vec<HopCertificate>,
    pub slices: BTreeMap<u32, CertifiedSlice>,
}

#[derive(Clone)]
pub struct CertifiedSlice {
    pub statement: SliceStatement,
    pub shares: Vec<CheckShare>,
    pub attesters: Signers,
}

impl AuditCache {
    pub fn open(data_directory: &Path) -> Result<Self> {
        let directory = Directory::open(&data_directory.join(DIRECTORY_NAME), &[])?;
        directory.list_names()?.iter().try_for_each(|name| directory.remove_file(name))?;
        Ok(Self { directory, files: Mutex::default(), transcripts: Mutex::default() })
    }

    /// Does not sync the file. Like every later failure of the cache, a failed write is only logged.
    pub fn save_blob(&self, batch: BatchId, digest: Digest, bytes: &[u8]) {
        if log_failure(self.write_blob(batch, digest, bytes)).is_none() {
            _ = self.directory.remove_file(&hex::encode(digest.0));
        }
    }

    fn write_blob(&self, batch: BatchId, digest: Digest, bytes: &[u8]) -> Result<()> {
        let (mut files, size) = (self.files.lock(), bytes.len() as u64);
        if files.iter().any(|file| file.digest == digest) {
            return Ok(());
        }
        let mut total_size = size + files.iter().map(|file| file.size).sum::<u64>();
        while (total_size > MAX_TOTAL_SIZE || files.len() >= MAX_FILE_COUNT)
            && let Some(oldest) = files.pop_front()
        {
            self.directory.remove_file(&hex::encode(oldest.digest.0))?;
            total_size -= oldest.size;
        }
        if self.directory.get_available_size()? >= MIN_AVAILABLE_SIZE + size {
            DataFile::create(self.directory.get_path(&hex::encode(digest.0)))?.write(0, bytes)?;
            files.push_back(CachedFile { digest, batch, size });
        }
        Ok(())
    }

    /// Accepts any arguments. The bytes are not verified.
    pub fn read_part(&self, digest: &Digest, offset: u64) -> Option<Vec<u8>> {
        if self.files.lock().iter().all(|file| file.digest != *digest) {
            return None;
        }
        log_failure(read_file_part(self.directory.get_path(&hex::encode(digest.0)), offset))?
    }

    /// `mixing` is a state near the block that holds `transaction`.
    pub fn add_transaction(&self, mixing: &MixingState, transaction: &Transaction) {
        let mut transcripts = self.transcripts.lock();
        match transaction {
            Transaction::Hop(certificate) => {
                let hop = certificate.hop.statement.hop;
                if hop.index == 0
                    && let Some(batch) = mixing.batches.get(&hop.batch)
                    && let Some(key) = mixing.keys.find_key(batch.key_number)
                {
                    let (batch, key_set, (hops, slices)) =
                        (batch.clone(), key.public.clone(), Default::default());
                    transcripts.insert(hop.batch, Transcript { batch, key_set, hops, slices });
                }
                if let Some(transcript) = transcripts.get_mut(&hop.batch) {
                    transcript.hops.push(**certificate);
                }
            }
            Transaction::Slice(certificate) => {
                let id = certificate.result.get_batch();
                if let Some(transcript) = transcripts.get_mut(&id) {
                    let (statement, shares) =
                        (certificate.result.statement, certificate.shares.clone());
                    let attesters = certificate.attestations.signers;
                    let slice = CertifiedSlice { statement, shares, attesters };
                    transcript.slices.insert(statement.context.index, slice);
                }
                while transcripts.range(..=id).count() > MAX_TRANSCRIPT_COUNT {
                    transcripts.pop_first();
                }
            }
            _ => {}
        }
    }

    /// A repair can replace the sharing of a batch's key at any time before its decryption.
    pub fn set_key_set(&self, id: BatchId, key_set: &Hashed<KeySet>) {
        if let Some(transcript) = self.transcripts.lock().get_mut(&id) {
            transcript.key_set = key_set.clone();
        }
    }

    /// Returns the finished batches of which this server has seen every step, oldest first.
    pub fn list_finished_batches(&self) -> Vec<BatchId> {
        let transcripts = self.transcripts.lock();
        transcripts.iter().filter(|(_, it)| it.is_complete()).map(|(id, _)| *id).collect()
    }

    pub fn find_transcript(&self, id: BatchId) -> Option<Transcript> {
        self.transcripts.lock().get(&id).filter(|transcript| transcript.is_complete()).cloned()
    }

    pub fn retain_batches(&self, is_retained: impl Fn(BatchId) -> bool) {
        self.transcripts.lock().retain(|id, _| is_retained(*id));
        let mut files = self.files.lock();
        let (retained, obsolete): (_, VecDeque<_>) =
            files.drain(..).partition(|it| is_retained(it.batch));
        *files = retained;
        for file in obsolete {
            log_failure(self.directory.remove_file(&hex::encode(file.digest.0)));
        }
    }
}

fn log_failure<T>(result: Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "cannot use the audit cache")).ok()
}

impl Transcript {
    fn is_complete(&self) -> bool {
        let statements = Vec::from_iter(self.hops.iter().map(|it| it.hop.statement));
        let is_last_output = |slice: &CertifiedSlice| {
            statements
                .last()
                .is_some_and(|it| it.output_digest == slice.statement.context.output_digest)
        };
        statements.is_sorted_by(|earlier, later| earlier.output_digest == later.input_digest)
            && self.slices.len() == self.batch.count_slices() as usize
            && self.slices.values().all(is_last_output)
    }
}
