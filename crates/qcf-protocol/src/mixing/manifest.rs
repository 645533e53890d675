//! Manifests: where each record of a batch was appended.
//!
//! A sender downloads all of her batch's manifest and searches it locally, so no server learns her
//! mailbox. The manifests of a period are one log, in the order of their batches.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_labeled};

use super::BatchId;
use crate::{Record, codec::read_value, constants::RECORD_SIZE};

const HEADER_SIZE: usize = 8;
/// Set in the header of a part that has a salt.
const SALTED_FLAG: u64 = 1 << 63;
const SALT_SIZE: usize = 12;
/// A sender without an acceptance takes a match for her record. Even among the 270,000 records that one
/// mailbox can get in a slot, another matches for only one such sender in 7 * 10^13.
const SALTED_SIZE: usize = 8;
const UNSALTED_SIZE: usize = 4;
const LOCATION_SIZE: usize = size_of::<u16>() + size_of::<u32>();
/// The entries in one record of the log.
pub const MANIFEST_PART_ENTRY_COUNT: usize =
    (RECORD_SIZE - HEADER_SIZE - SALT_SIZE) / (LOCATION_SIZE + SALTED_SIZE);
/// Fills the last part of a slice. No period has this many mailboxes.
const UNUSED_MAILBOX: u16 = u16::MAX;

/// Depends on every record of a slice. Nobody knows those before the batch has closed, so no sender can
/// choose two records with one fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestSalt([u8; SALT_SIZE]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fingerprint {
    /// The first bytes of the record's id, which blocks with a header of version 1 append.
    Unsalted([u8; UNSALTED_SIZE]),
    Salted(ManifestSalt, [u8; SALTED_SIZE]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestEntry {
    pub mailbox: u16,
    pub position: u32,
    pub fingerprint: Fingerprint,
}

/// One record of the log of manifests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestPart {
    pub batch: BatchId,
    /// They have one salt.
    pub entries: Vec<ManifestEntry>,
}

impl ManifestSalt {
    pub fn derive(record_ids: &[Digest]) -> Self {
        Self(truncate_digest(&hash_labeled("qcf-v4-manifest-salt", &record_ids)))
    }
}

impl Fingerprint {
    fn compute(record_id: &Digest, salt: Option<ManifestSalt>) -> Self {
        let Some(salt) = salt else { return Self::Unsalted(truncate_digest(record_id)) };
        Self::Salted(salt, truncate_digest(&hash_labeled("qcf-v4-fingerprint", &(salt, record_id))))
    }

    pub fn get_salt(&self) -> Option<ManifestSalt> {
        match self {
            Self::Unsalted(_) => None,
            Self::Salted(salt, _) => Some(*salt),
        }
    }

    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Unsalted(bytes) => bytes,
            Self::Salted(_, bytes) => bytes,
        }
    }
}

impl ManifestEntry {
    pub fn new(
        mailbox: u32,
        position: u64,
        record_id: &Digest,
        salt: Option<ManifestSalt>,
    ) -> Self {
        Self {
            mailbox: mailbox.try_into().expect("a period has at most 2^15 + 1 mailboxes"),
            // A log of 2^32 records has 1.4 TB.
            position: position.try_into().unwrap_or(u32::MAX),
            fingerprint: Fingerprint::compute(record_id, salt),
        }
    }

    /// Also true for one in 2^64 other records of `mailbox`, or one in 2^32 without a salt.
    pub fn matches(&self, mailbox: u32, record_id: &Digest) -> bool {
        u32::from(self.mailbox) == mailbox
            && self.fingerprint == Fingerprint::compute(record_id, self.fingerprint.get_salt())
    }
}

impl ManifestPart {
    /// Returns the parts of `entries`, which have one salt.
    pub fn encode_entries(batch: BatchId, entries: &[ManifestEntry]) -> Vec<Record> {
        let salt = get_salt(entries);
        let flag = if salt.is_some() { SALTED_FLAG } else { 0 };
        let mut header =
            Vec::from((flag | batch.slot << u16::BITS | u64::from(batch.index)).to_le_bytes());
        header.extend(salt.iter().flat_map(|salt| salt.0));
        let entry_size = LOCATION_SIZE + salt.map_or(UNSALTED_SIZE, |_| SALTED_SIZE);
        let encode_part = |entries: &[ManifestEntry]| {
            let mut bytes = header.clone();
            for entry in entries {
                bytes.extend(entry.mailbox.to_le_bytes());
                bytes.extend(entry.position.to_le_bytes());
                bytes.extend(entry.fingerprint.as_bytes());
            }
            while bytes.len() < RECORD_SIZE {
                bytes.extend(UNUSED_MAILBOX.to_le_bytes());
                bytes.resize(bytes.len() + entry_size - size_of::<u16>(), 0);
            }
            Record(bytes.try_into().expect("the entries of both sizes fill a record"))
        };
        entries.chunks((RECORD_SIZE - header.len()) / entry_size).map(encode_part).collect()
    }

    pub fn decode(record: &Record) -> Self {
        Self::read(&record.0).expect("every record is a part")
    }

    /// Returns the entries that match a record. It computes one hash, whatever `mailbox` is.
    pub fn find_entries(
        &self,
        mailbox: u32,
        record_id: &Digest,
    ) -> impl Iterator<Item = &ManifestEntry> {
        let expected = (mailbox, Fingerprint::compute(record_id, get_salt(&self.entries)));
        self.entries.iter().filter(move |it| (it.mailbox.into(), it.fingerprint) == expected)
    }

    fn read(mut bytes: &[u8]) -> std::io::Result<Self> {
        let header: u64 = read_value(&mut bytes)?;
        let salt = (header & SALTED_FLAG != 0).then(|| read_value(&mut bytes)).transpose()?;
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let (mailbox, position) = read_value(&mut bytes)?;
            let fingerprint = match salt {
                Some(salt) => Fingerprint::Salted(salt, read_value(&mut bytes)?),
                None => Fingerprint::Unsalted(read_value(&mut bytes)?),
            };
            entries.push(ManifestEntry { mailbox, position, fingerprint });
        }
        entries.retain(|entry| entry.mailbox != UNUSED_MAILBOX);
        let batch = BatchId { slot: (header & !SALTED_FLAG) >> u16::BITS, index: header as u16 };
        Ok(Self { batch, entries })
    }
}

fn get_salt(entries: &[ManifestEntry]) -> Option<ManifestSalt> {
    entries.first()?.fingerprint.get_salt()
}

fn truncate_digest<const SIZE: usize>(digest: &Digest) -> [u8; SIZE] {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::{LogId, record::compute_record_id};

    const BATCH: BatchId = BatchId { slot: 7, index: 3 };

    fn compute_numbered_id(number: u32) -> Digest {
        let mut bytes = [0; RECORD_SIZE];
        bytes[..4].copy_from_slice(&number.to_le_bytes());
        compute_record_id(LogId { period: 0, mailbox: 0 }, &Record(bytes).hash_leaf())
    }

    /// With 4 bytes, these records would have about 8 collisions.
    #[test]
    fn records_of_ten_full_batches_in_one_mailbox_have_distinct_fingerprints() {
        let (mut numbers, salt) = (HashMap::new(), Some(ManifestSalt::derive(&[])));
        for number in 0..270_000 {
            let fingerprint = Fingerprint::compute(&compute_numbered_id(number), salt);
            assert_eq!(
                numbers.insert(fingerprint.as_bytes().to_vec(), number),
                None,
                "record {number}"
            );
        }
    }

    /// Two ids with one prefix of 8 bytes cost their sender 2^32 hashes.
    #[test]
    fn fingerprints_of_chosen_records_differ_and_depend_on_the_other_records_of_their_slice() {
        let mut ids = [compute_numbered_id(0); 3];
        ids[1].0[31] ^= 1;
        let fingerprints = [1, 2].map(|cover_number| {
            ids[2] = compute_numbered_id(cover_number);
            let salt = Some(ManifestSalt::derive(&ids));
            let entries =
                [0, 1].map(|index| ManifestEntry::new(0, index as u64, &ids[index], salt));
            let part = ManifestPart::decode(&ManifestPart::encode_entries(BATCH, &entries)[0]);
            assert_eq!(Vec::from_iter(part.find_entries(0, &ids[1]).map(|it| it.position)), [1]);
            entries[0].fingerprint.as_bytes().to_vec()
        });
        assert_ne!(fingerprints[0], fingerprints[1]);
    }

    #[test]
    fn full_and_partial_parts_of_both_versions_decode_to_their_entries() {
        for (salt, capacity) in
            [(None, 32), (Some(ManifestSalt::derive(&[])), MANIFEST_PART_ENTRY_COUNT)]
        {
            let create_entry =
                |it| ManifestEntry::new(it, it.into(), &compute_numbered_id(it), salt);
            let entries = Vec::from_iter((0..=capacity as u32).map(create_entry));
            let expected = entries
                .chunks(capacity)
                .map(|it| ManifestPart { batch: BATCH, entries: it.to_vec() });
            let parts = ManifestPart::encode_entries(BATCH, &entries);
            assert_eq!(
                Vec::from_iter(parts.iter().map(ManifestPart::decode)),
                Vec::from_iter(expected)
            );
        }
    }
}
