//! The large values that this server offers its peers, by digest: in memory while it works on a step,
//! and on disk for each hop's output that it has attested.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_mixnet::RowList;
use qcf_protocol::{Digest, codec::encode, mixing::HopId};
use qcf_store::{
    Result,
    file::{DataFile, Directory},
};

use crate::{ledger::MixingState, replica::storage::disk::omit_damaged};

/// At 1 Gbit/s, a part delays a vote on its connection by 1 ms.
pub const BLOB_PART_SIZE: usize = 128 << 10;
/// Beyond the end of any blob. The digests of 512 slices fit one part.
pub const SLICE_DIGESTS_OFFSET: u64 = 1 << 40;
const DIRECTORY_NAME: &str = "mixing";
/// Followed by the hop and the digest, in Borsh and hexadecimal. The content is the rows.
const OUTPUT_PREFIX: &str = "output-v1-";

/// The blob is offered until every clone is dropped.
pub type OfferedBlob = Arc<Bytes>;

/// Lends the bytes of a row list or a proof to [`Bytes`].
pub struct BytesOwner<T>(pub T, pub fn(&T) -> &[u8]);

#[derive(Default)]
pub struct BlobStore {
    data_directory: PathBuf,
    directory: Mutex<Option<Arc<Directory>>>,
    /// The hop that produced each file.
    outputs: Mutex<BTreeMap<Digest, HopId>>,
    offered: Mutex<BTreeMap<Digest, Weak<Bytes>>>,
    /// Those of each output that is offered or saved, concatenated.
    slice_digests: Mutex<BTreeMap<Digest, Vec<u8>>>,
    /// Held while a file is written or checked. Faulty authors can make two jobs save the same output.
    file_lock: Mutex<()>,
}

impl BlobStore {
    pub fn new(data_directory: &Path) -> Self {
        Self { data_directory: data_directory.to_owned(), ..Self::default() }
    }

    /// Creates the directory if needed, and checks the outputs in it.
    pub fn open(&self) -> Result<()> {
        let directory = self.open_directory()?;
        let parse_name = |name: &String| {
            borsh::from_slice(&hex::decode(name.strip_prefix(OUTPUT_PREFIX)?).ok()?).ok()
        };
        let outputs: Vec<(HopId, Digest)> =
            Vec::from_iter(directory.list_names()?.iter().filter_map(parse_name));
        self.outputs.lock().extend(outputs.iter().map(|&(hop, digest)| (digest, hop)));
        outputs.iter().try_for_each(|(_, digest)| self.load_output(digest).map(drop))
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.data_directory
    }

    pub fn offer_rows(&self, rows: &RowList) -> OfferedBlob {
        let bytes = Bytes::from_owner(BytesOwner(rows.clone(), RowList::as_bytes));
        let blob = self.offer_blob(rows.get_digest(), bytes);
        self.add_slice_digests(rows);
        blob
    }

    pub fn offer_blob(&self, digest: Digest, bytes: Bytes) -> OfferedBlob {
        let mut offered = self.offered.lock();
        offered.retain(|_, blob| blob.strong_count() > 0);
        let blob = offered.get(&digest).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(bytes));
        offered.insert(digest, Arc::downgrade(&blob));
        blob
    }

    /// Returns once `output` is synced.
    pub fn save_output(&self, hop: HopId, output: &RowList) -> Result<()> {
        let (digest, _guard) = (output.get_digest(), self.file_lock.lock());
        // A liar can repeat the output of another hop. The file must last for the later one.
        let known_hop = self.outputs.lock().get(&digest).copied();
        let hop = hop.max(known_hop.unwrap_or(hop));
        let directory = self.get_directory();
        // Its outputs are then lost like damaged ones, which peers supply.
        let directory = if directory.is_detached()? {
            tracing::warn!(
                "the directory {DIRECTORY_NAME} was removed or replaced; opening it again"
            );
            self.open_directory()?
        } else {
            directory
        };
        directory.replace_files(&[&format_name(&hop, &digest)], output.as_bytes())?;
        self.outputs.lock().insert(digest, hop);
        self.add_slice_digests(output);
        known_hop
            .filter(|earlier| *earlier != hop)
            .map_or(Ok(()), |earlier| self.remove_files(&[format_name(&earlier, &digest)]))
    }

    /// Returns `None` if the file is missing or damaged. It is then no longer offered.
    pub fn load_output(&self, digest: &Digest) -> Result<Option<RowList>> {
        let _guard = self.file_lock.lock();
        let Some(name) = self.find_name(digest) else { return Ok(None) };
        let bytes = omit_damaged(self.get_directory().read_file(&name))?;
        let output = bytes
            .and_then(|bytes| RowList::from_bytes(bytes).ok())
            .filter(|output| output.get_digest() == *digest);
        if output.is_none() && self.outputs.lock().remove(digest).is_some() {
            tracing::warn!(name, "a hop's output is damaged; fetching it from a peer");
            self.get_directory().remove_file(&name)?;
        }
        Ok(output.inspect(|output| self.add_slice_digests(output)))
    }

    /// Accepts any arguments. The bytes of a file are not verified.
    pub fn read_part(&self, digest: &Digest, offset: u64) -> Result<Option<Vec<u8>>> {
        if offset == SLICE_DIGESTS_OFFSET {
            let bytes = self.slice_digests.lock().get(digest).cloned();
            return Ok(bytes.filter(|_| self.has_blob(digest)));
        }
        let offered = self.offered.lock().get(digest).and_then(Weak::upgrade);
        if let Some(blob) = offered {
            return Ok(Some(blob[get_part_range(blob.len() as u64, offset)].to_vec()));
        }
        let Some(name) = self.find_name(digest) else { return Ok(None) };
        read_file_part(self.get_directory().get_path(&name), offset)
    }

    /// Stops offering the outputs that no step of `mixing` or of a later state reads, and returns the
    /// names of their files. It keeps the candidates for a hop until one is committed.
    pub fn take_obsolete_outputs(&self, mixing: &MixingState) -> Vec<String> {
        let is_obsolete = |digest: &Digest, hop: &mut HopId| match mixing.batches.get(&hop.batch) {
            Some(batch) => {
                *hop < batch.get_next_hop(hop.batch)
                    && batch.output.is_none_or(|output| output.digest != *digest)
            }
            None => hop.batch < mixing.get_first_unfinished_batch(),
        };
        self.outputs
            .lock()
            .extract_if(.., is_obsolete)
            .map(|(digest, hop)| format_name(&hop, &digest))
            .collect()
    }

    pub fn remove_files(&self, names: &[String]) -> Result<()> {
        names.iter().try_for_each(|name| self.get_directory().remove_file(name))
    }

    /// Also forgets those of the outputs that are gone.
    fn add_slice_digests(&self, rows: &RowList) {
        let mut lists = self.slice_digests.lock();
        lists.retain(|digest, _| self.has_blob(digest));
        lists.insert(
            rows.get_digest(),
            rows.get_slice_digests().iter().flat_map(|it| it.0).collect(),
        );
    }

    fn has_blob(&self, digest: &Digest) -> bool {
        let is_offered = self.offered.lock().get(digest).is_some_and(|it| it.strong_count() > 0);
        is_offered || self.outputs.lock().contains_key(digest)
    }

    fn find_name(&self, digest: &Digest) -> Option<String> {
        self.outputs.lock().get(digest).map(|hop| format_name(hop, digest))
    }

    fn open_directory(&self) -> Result<Arc<Directory>> {
        let path = self.data_directory.join(DIRECTORY_NAME);
        let directory = Arc::new(Directory::open(&path, &[OUTPUT_PREFIX])?);
        *self.directory.lock() = Some(directory.clone());
        Ok(directory)
    }

    fn get_directory(&self) -> Arc<Directory> {
        self.directory.lock().clone().expect("the mixer opens the directory first")
    }
}

impl<T> AsRef<[u8]> for BytesOwner<T> {
    fn as_ref(&self) -> &[u8] {
        self.1(&self.0)
    }
}

/// Returns `None` if the file is missing or damaged.
pub fn read_file_part(path: PathBuf, offset: u64) -> Result<Option<Vec<u8>>> {
    let read_part = || {
        let file = DataFile::open(path)?;
        let range = get_part_range(file.get_size()?, offset);
        let mut part = vec![0; range.len()];
        file.read(range.start as u64, &mut part).map(|()| Some(part))
    };
    omit_damaged(read_part())
}

fn get_part_range(size: u64, offset: u64) -> std::ops::Range<usize> {
    offset.min(size) as usize..size.min(offset.saturating_add(BLOB_PART_SIZE as u64)) as usize
}

fn format_name(hop: &HopId, digest: &Digest) -> String {
    format!("{OUTPUT_PREFIX}{}", hex::encode(encode(&(hop, digest))))
}

#[cfg(test)]
mod tests {
    use qcf_mixnet::ROW_SIZE;
    use qcf_protocol::mixing::BatchId;

    use super::*;

    #[test]
    fn output_is_saved_after_the_directory_was_removed() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::new(directory.path());
        store.open().unwrap();
        let hop = HopId { batch: BatchId::default(), attempt: 0, index: 0 };
        let [lost, output] = [0, 1].map(|byte| RowList::from_bytes(vec![byte; ROW_SIZE]).unwrap());
        store.save_output(hop, &lost).unwrap();
        std::fs::remove_dir_all(directory.path().join(DIRECTORY_NAME)).unwrap();
        assert_eq!(store.load_output(&lost.get_digest()).unwrap(), None);
        store.save_output(hop, &output).unwrap();
        assert_eq!(store.load_output(&output.get_digest()).unwrap(), Some(output));
    }

    /// Faulty authors can prove the same output for one hop, or repeat a hop's input as its output.
    #[test]
    fn concurrent_saves_of_one_output_succeed_and_keep_it_for_the_latest_hop() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::new(directory.path());
        store.open().unwrap();
        let output = RowList::from_bytes(vec![0; ROW_SIZE]).unwrap();
        let get_hop = |index| HopId { batch: BatchId::default(), attempt: 0, index };
        std::thread::scope(|scope| {
            for index in [0, 0, 1, 1] {
                let (store, output) = (&store, &output);
                scope.spawn(move || {
                    (0..10).for_each(|_| store.save_output(get_hop(index), output).unwrap())
                });
            }
        });
        store.save_output(get_hop(0), &output).unwrap();
        let digest = output.get_digest();
        assert_eq!(
            store.get_directory().list_names().unwrap(),
            [format_name(&get_hop(1), &digest)]
        );
        assert_eq!(store.load_output(&digest).unwrap(), Some(output));
    }
}
