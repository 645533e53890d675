//! The journal as the storage of a runtime.

use std::fs;

use commonware_runtime::{
    Blob, Runner as _, Storage, WriteOptions,
    tokio::{Config, Runner},
};
use qcf_consensus::ProcessContext;

use crate::fixture::*;

#[test]
fn storage_has_the_results_of_the_library() {
    async fn run_operations(storage: impl Storage) -> Vec<String> {
        let mut results = Vec::new();
        let mut record = |result: &dyn std::fmt::Debug| results.push(format!("{result:?}"));
        record(&storage.scan("a").await);
        record(&storage.remove("a", None).await);
        for name in [[1], [2], [1]] {
            let (blob, size) = storage.open("a", &name).await.unwrap();
            record(&(size, storage.open("a", &name).await.err()));
            blob.write_at(size, b"synced".to_vec(), Default::default()).await.unwrap();
            drop(blob.start_sync().await);
            blob.resize(size + 4).await.unwrap();
            for offset in [0, size / 2] {
                let result = blob.read_at(offset, 4, Default::default()).await;
                record(&result.map(|buffers| buffers.coalesce().as_ref().to_vec()));
                let result = blob.read_at_buf(offset, 4, vec![7; 9], Default::default()).await;
                record(&result.map(|buffers| buffers.coalesce().as_ref().to_vec()));
            }
        }
        let _removed_blob = storage.open("a", &[2]).await.unwrap();
        record(&storage.remove("a", Some(&[2])).await);
        record(&storage.remove("a", Some(&[2])).await);
        record(&storage.scan("a").await);
        record(&storage.open("a", &[2]).await.map(|(_, size)| size));
        results
    }
    let (keys, library) = (Keys::new(), tempfile::tempdir().unwrap());
    let expected =
        Runner::new(Config::new().with_storage_directory(library.path())).start(run_operations);
    let journal = keys.open_journal().unwrap().0;
    assert_eq!(ProcessContext::run(Some(journal), run_operations).unwrap(), expected);
}

/// A failed fsync leaves a vote readable and unwritten, and a later fsync alone would skip it.
#[test]
fn start_writes_new_files() {
    let [_, image] = create_images();
    let keys = Keys::from_image(&image);
    let old_files = COPIES.map(|name| fs::File::open(keys.get_path(name)).unwrap());
    keys.open_journal().unwrap();
    for file in old_files {
        assert_eq!(std::os::unix::fs::MetadataExt::nlink(&file.metadata().unwrap()), 0);
    }
}

/// The engine keeps the blob of each view since its last finalization.
#[test]
fn copies_grow_with_the_views_and_shrink_after_their_removal() {
    let (keys, names) = (Keys::new(), Vec::from_iter((1..=200).map(u64::to_be_bytes)));
    let get_sizes = || COPIES.map(|name| fs::metadata(keys.get_path(name)).unwrap().len());
    let write_blob = async |context: &ProcessContext, name: &[u8]| {
        let (blob, _) = context.open(PARTITION, name).await.unwrap();
        blob.write_at(0, vec![name[7]; 100], WriteOptions::SYNC).await.unwrap();
    };
    let write_blobs = async |context| {
        for name in &names {
            write_blob(&context, name).await;
        }
    };
    ProcessContext::run(Some(keys.open_journal().unwrap().0), write_blobs).unwrap();
    assert!(get_sizes().iter().all(|size| (20_000..40_000).contains(size)), "{:?}", get_sizes());
    let remove_blobs = async |context: ProcessContext| {
        assert_eq!(context.scan(PARTITION).await.unwrap(), names);
        for name in &names[2..] {
            context.remove(PARTITION, Some(name)).await.unwrap();
        }
        for name in &names[..2] {
            write_blob(&context, name).await;
        }
    };
    ProcessContext::run(Some(keys.open_journal().unwrap().0), remove_blobs).unwrap();
    assert_eq!((get_sizes(), keys.load_blob()), ([PAGE_SIZE as u64; 4], Ok(vec![1; 100])));
}
