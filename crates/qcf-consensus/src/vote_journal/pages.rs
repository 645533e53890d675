//! The format of the engine's blobs. A page ends with two (length, CRC-32C of that prefix) slots, which
//! the engine's writes use in turn.

use bytes::Bytes;
use commonware_codec::{Decode, Read};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::{Crc32, sha256};

use crate::scheme::Scheme;

pub(super) const PAGE_SIZE: usize = 4096;
pub(super) const SLOT_SIZE: usize = 6;
pub(crate) const PAGE_PAYLOAD_SIZE: usize = PAGE_SIZE - 2 * SLOT_SIZE;

/// The engine stores only its own votes.
pub(crate) fn count_votes(pages: &[u8]) -> usize {
    let mut entries = concatenate_payloads(pages);
    let is_vote = |entry: &Artifact<_, _>| {
        matches!(entry, Artifact::Notarize(_) | Artifact::Nullify(_) | Artifact::Finalize(_))
    };
    std::iter::from_fn(|| read_entry(&mut entries)).filter(is_vote).count()
}

/// Returns the entries of `pages` that must be on disk before the engine continues: all but those that only
/// end a view. A server that loses one is where it would be had the power failed before its arrival, and
/// the write of its next vote includes them. Returns `None` unless all of `pages` is understood.
pub(super) fn extract_urgent_entries(pages: &[u8]) -> Option<Vec<u8>> {
    let (whole_pages, partial_page) = pages.as_chunks();
    if !partial_page.is_empty() || whole_pages.iter().any(|page| get_payload(page).is_empty()) {
        return None;
    }
    let (mut entries, mut urgent) = (concatenate_payloads(pages), Vec::new());
    while !entries.is_empty() {
        let start = entries.clone();
        match read_entry(&mut entries)? {
            Artifact::Notarization(_)
            | Artifact::Nullification(_)
            | Artifact::Certification(..) => {}
            _ => urgent.extend(&start[..start.len() - entries.len()]),
        }
    }
    Some(urgent)
}

fn concatenate_payloads(pages: &[u8]) -> Bytes {
    Bytes::from_iter(pages.as_chunks().0.iter().flat_map(get_payload).copied())
}

pub(super) fn read_entry(entries: &mut Bytes) -> Option<Artifact<Scheme, sha256::Digest>> {
    Artifact::decode_cfg(Bytes::read_cfg(entries, &(..).into()).ok()?, &()).ok()
}

/// Returns the longest prefix of `page` that a valid slot covers.
pub(super) fn get_payload(page: &[u8; PAGE_SIZE]) -> &[u8] {
    let valid_slots = list_slots(page).filter(|&slot| is_slot_valid(page, slot));
    &page[..valid_slots.map(|(size, _)| size).max().unwrap_or(0)]
}

pub(super) fn is_slot_valid(page: &[u8; PAGE_SIZE], (size, checksum): (usize, u32)) -> bool {
    page[..PAGE_PAYLOAD_SIZE].get(..size).map(Crc32::checksum) == Some(checksum)
}

pub(super) fn list_slots(page: &[u8; PAGE_SIZE]) -> impl Iterator<Item = (usize, u32)> {
    page[PAGE_PAYLOAD_SIZE..].as_chunks::<SLOT_SIZE>().0.iter().map(|[high, low, checksum @ ..]| {
        (u16::from_be_bytes([*high, *low]).into(), u32::from_be_bytes(*checksum))
    })
}
