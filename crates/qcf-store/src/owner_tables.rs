//! Reads the owner tables of a period file, and reconstructs damaged entries without a peer.
//!
//! A record frame's checksum is seeded with its mailbox and position, so the content of an extent
//! identifies its owner. The snapshot's checksum of all entries confirms the result.

use std::collections::{BTreeMap, BTreeSet};

use qcf_protocol::LogId;

use crate::{
    checksum::{compute_checksum, is_erased, verify_frame},
    error::{Error, Result},
    file::DataFile,
    index::IndexSnapshot,
    layout::{
        EXTENT_RECORD_COUNT, GROUP_EXTENT_COUNT, OWNER_SIZE, RECORD_FRAME_SIZE, RECORDS_SIZE,
        compute_log_seed, get_extent_offset, get_owner_offset, get_record_seed,
    },
};

/// The mailbox of each extent, as stored.
pub(crate) type Owners = Vec<[u8; OWNER_SIZE]>;

/// Returns the owner of each extent that `snapshot` covers, and whether a table was rewritten.
pub(crate) fn load_owners(
    file: &DataFile,
    period: u32,
    snapshot: &IndexSnapshot,
) -> Result<(Owners, bool)> {
    if get_owner_offset(snapshot.extent_count.saturating_sub(1)) > file.get_size()? {
        return Err(Error::corrupt(file.get_path(), "extent_count exceeds the file"));
    }
    let mut stored = vec![[0; OWNER_SIZE]; snapshot.extent_count as usize];
    let offsets = || (0..).step_by(GROUP_EXTENT_COUNT as usize).map(get_owner_offset);
    let tables = stored.chunks_mut(GROUP_EXTENT_COUNT as usize).map(<[_]>::as_flattened_mut);
    file.read_batch(offsets().zip(tables).collect())?;
    let is_intact =
        |owners: &Owners| compute_checksum(0, owners.as_flattened()) == snapshot.owner_checksum;
    if is_intact(&stored) {
        return Ok((stored, false));
    }
    for is_exhaustive in [false, true] {
        let owners = reconstruct_owners(file, period, snapshot, &stored, is_exhaustive)?;
        if is_intact(&owners) {
            let [tables, stored] =
                [&owners, &stored].map(|o| o.chunks(GROUP_EXTENT_COUNT as usize));
            for (offset, (table, _)) in
                offsets().zip(tables.zip(stored)).filter(|(_, (a, b))| a != b)
            {
                file.write(offset, table.as_flattened())?;
            }
            return Ok((owners, true));
        }
    }
    Err(Error::corrupt(file.get_path(), "checksum mismatch in the owner tables"))
}

/// Unless `is_exhaustive`, reads only the extents of the mailboxes that `stored` names more often
/// than their lengths allow. That finds every wrong entry, except where two cancel out.
fn reconstruct_owners(
    file: &DataFile,
    period: u32,
    snapshot: &IndexSnapshot,
    stored: &Owners,
    is_exhaustive: bool,
) -> Result<Owners> {
    let mut surpluses = BTreeMap::<u32, i64>::new();
    for &(mailbox, length) in &snapshot.lengths {
        surpluses.insert(mailbox, -(length.div_ceil(EXTENT_RECORD_COUNT) as i64));
    }
    stored.iter().for_each(|&owner| *surpluses.entry(u32::from_le_bytes(owner)).or_default() += 1);
    let candidates = surpluses.iter().filter(|&(_, &surplus)| is_exhaustive || surplus < 0);
    let candidates: BTreeSet<u32> = candidates.map(|(&mailbox, _)| mailbox).collect();

    let (mut owners, mut next_positions) = (Vec::new(), BTreeMap::<u32, u64>::new());
    let mut records = vec![0; RECORDS_SIZE as usize];
    for (extent, &owner) in (0..).zip(stored) {
        let mut owner = u32::from_le_bytes(owner);
        if is_exhaustive || surpluses[&owner] > 0 {
            file.read(get_extent_offset(extent), &mut records)?;
            let frames = (0..).zip(records.chunks(RECORD_FRAME_SIZE));
            let found = frames.filter(|(_, frame)| !is_erased(frame)).find_map(|(index, frame)| {
                [owner].iter().chain(&candidates).copied().find(|&mailbox| {
                    let position = next_positions.get(&mailbox).unwrap_or(&0) + index;
                    let seed =
                        get_record_seed(compute_log_seed(LogId { period, mailbox }), position);
                    verify_frame(seed, frame).is_some()
                })
            });
            owner = found.unwrap_or(owner);
        }
        *next_positions.entry(owner).or_default() += EXTENT_RECORD_COUNT;
        owners.push(owner.to_le_bytes());
    }
    Ok(owners)
}
