//! The input edits the files of a valid store and block log. Damage never reads as other data.

#![no_main]

use std::fs;
use std::path::Path;

use qcf_protocol::Record;
use qcf_store::{BlockLog, Store};

const FILES: [&str; 3] = ["store/snapshot", "store/period-0", "blocks/segment-0000000000"];
const RECORD_COUNT: u8 = 70;

// An edit is a file index, an offset, and the new byte or `None` to truncate. With `fix_checksum`
// the snapshot's fields reach the code behind its checksum, and only panics count.
libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u8, u16, Option<u8>)>)| {
    let (fix_checksum, edits) = input;
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let records: Vec<_> = (0..RECORD_COUNT).map(|index| Record([index; _])).collect();
    let entries: Vec<_> = (0..3).map(|index| vec![index; 20]).collect();
    create_files(root, &records, &entries).unwrap();
    for (file_index, offset, byte) in edits {
        edit_file(&root.join(FILES[usize::from(file_index) % FILES.len()]), |bytes| {
            let offset = usize::from(offset) % bytes.len().max(1);
            match (bytes.get_mut(offset), byte) {
                (Some(target), Some(byte)) => *target = byte,
                _ => bytes.truncate(offset),
            }
        });
    }
    if fix_checksum {
        edit_file(&root.join(FILES[0]), |bytes| {
            bytes.truncate(bytes.len().saturating_sub(4));
            bytes.extend(crc32fast::hash(bytes).to_le_bytes());
        });
    }

    if let Ok((block_log, found)) = BlockLog::open(root.join("blocks")) {
        assert!(found == entries || block_log.get_damage_count() > 0);
    }
    let Ok((store, _)) = Store::open(root.join("store")) else { return };
    let length = store.get_length(0, 1);
    assert!(fix_checksum || length == u64::from(RECORD_COUNT));
    if let Ok(found) = store.read_records(0, 1, 0..length) {
        assert!(fix_checksum || found.as_ref() == Some(&records));
    }
    let _ = store.get_frontier(0, 1, length);
    let _ = store.append(0, 1, length, &records);
});

fn create_files(root: &Path, records: &[Record], entries: &[Vec<u8>]) -> qcf_store::Result<()> {
    let (store, _) = Store::open(root.join("store"))?;
    store.append(0, 1, 0, records)?;
    store.append(0, 2, 0, &records[..1])?;
    store.snapshot(0, b"metadata")?;
    let (block_log, _) = BlockLog::open(root.join("blocks"))?;
    entries.iter().try_for_each(|entry| block_log.append(1, entry))?;
    block_log.sync()
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}
