//! Keeps the first evidence of each kind against each server, in `evidence/` of the data directory.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use qcf_consensus::PeerKey;
use qcf_io::files::{list_directory, write_atomically};
use qcf_protocol::{
    Network, ServerIndex,
    mixing::{EVIDENCE_PART_SIZE, ProofKind},
};

use super::Evidence;

const DIRECTORY_NAME: &str = "evidence";

/// A fault has the server's identity key, which outlasts its index.
type Fault = (PeerKey, ProofKind);

pub struct EvidenceStore {
    directory: PathBuf,
    /// Those of earlier runs too, if they have a file.
    faults: Mutex<BTreeSet<Fault>>,
    /// Held while evidence is verified and written.
    write_lock: Mutex<()>,
    finding_count: AtomicU64,
}

impl EvidenceStore {
    /// An unreadable directory hides earlier faults, and does not stop the server.
    pub fn open(data_directory: &Path) -> Self {
        let directory = data_directory.join(DIRECTORY_NAME);
        let parse_name = |path: PathBuf| {
            let (key, name) = path.file_name()?.to_str()?.split_once('-')?;
            let kind = ProofKind::ALL.into_iter().find(|kind| kind.get_name() == name)?;
            Some((key.parse().ok()?, kind))
        };
        let paths = list_directory(&directory).unwrap_or_default();
        let faults = Mutex::new(paths.into_iter().filter_map(parse_name).collect());
        Self { directory, faults, write_lock: Mutex::new(()), finding_count: AtomicU64::new(0) }
    }

    /// Returns whether a file holds evidence of `kind` against server `index` of the latest roster.
    fn has_evidence(&self, network: &Network, index: ServerIndex, kind: ProofKind) -> bool {
        find_fault(network, index, kind)
            .is_some_and(|fault| self.get_path(fault).try_exists().unwrap_or(false))
    }

    /// Reports a fault that this server has verified itself, with or without evidence.
    pub fn add_fault(&self, network: &Network, index: ServerIndex, kind: ProofKind) {
        tracing::warn!(index, ?kind, "a server has signed something invalid");
        self.finding_count.fetch_add(1, Ordering::Relaxed);
        self.faults.lock().extend(find_fault(network, index, kind));
    }

    /// Reports the fault that `evidence` proves in the latest epoch of `network`. The first time, that
    /// repeats the failed check and writes a file, which blocks.
    pub fn add_evidence(&self, network: &Network, evidence: &Evidence) {
        let Ok((index, kind)) = evidence.get_fault() else { return };
        let _lock = self.write_lock.lock();
        if let Some(fault) = find_fault(network, index, kind)
            && !self.has_evidence(network, index, kind)
        {
            if let Err(error) = evidence.verify(network) {
                return tracing::debug!(index, ?kind, "the evidence does not verify: {error:#}");
            }
            let write =
                |()| write_atomically(&self.get_path(fault), &evidence.encode(network), 0o600);
            if let Err(error) = fs::create_dir_all(&self.directory).and_then(write) {
                tracing::error!(index, ?kind, "cannot save the evidence: {error}");
            }
        }
        self.add_fault(network, index, kind);
    }

    /// Returns the faults of the servers that are in the latest roster of `network`.
    pub fn list_faults(&self, network: &Network) -> Vec<(ServerIndex, ProofKind)> {
        let (roster, faults) = (&network.get_config().roster, self.faults.lock());
        let faults = faults.iter().filter_map(|(key, kind)| Some((roster.find_index(key)?, *kind)));
        Vec::from_iter(BTreeSet::from_iter(faults))
    }

    /// Returns the bytes of a file from `offset` on, and its size.
    pub fn read_part(
        &self,
        network: &Network,
        (index, kind): (ServerIndex, ProofKind),
        offset: u64,
    ) -> Option<(Vec<u8>, u64)> {
        let mut file = File::open(self.get_path(find_fault(network, index, kind)?)).ok()?;
        let (size, mut bytes) = (file.metadata().ok()?.len(), Vec::new());
        file.seek(SeekFrom::Start(offset)).ok()?;
        file.take(EVIDENCE_PART_SIZE as u64).read_to_end(&mut bytes).ok()?;
        Some((bytes, size))
    }

    pub fn count_findings(&self) -> u64 {
        self.finding_count.load(Ordering::Relaxed)
    }

    fn get_path(&self, (key, kind): Fault) -> PathBuf {
        self.directory.join(format!("{key}-{}", kind.get_name()))
    }
}

fn find_fault(network: &Network, index: ServerIndex, kind: ProofKind) -> Option<Fault> {
    let member = network.get_config().roster.members.get(usize::from(index))?;
    Some((member.descriptor.identity_key, kind))
}
