//! Repairs an extent from the copies of peers, which may be damaged too, or forged.
//!
//! A *copy* is the stored bytes of every frame on the path from one extent to the root of its log,
//! intact or not. A Merkle proof would not do: a peer cannot compute one while any frame on that
//! path is damaged, and all peers may have damage in the same extent.

use std::{collections::HashMap, convert::Infallible, ops::Range};

use qcf_protocol::{
    Digest, Head,
    merkle::{compute_root, compute_subtree_root, get_split, hash_node, list_proof_subtrees},
};

use super::Period;
use crate::{
    checksum::{CHECKSUM_SIZE, correct_frame, is_erased, verify_frame, write_frame},
    damage::ExtentId,
    error::Result,
    layout::{EXTENT_RECORD_COUNT, NODE_FRAME_SIZE, RECORD_FRAME_SIZE, Span, compute_log_seed},
};

/// The size of the largest copy: the extent, the log's last extent, and two nodes for each level.
pub const MAX_COPY_SIZE: usize =
    2 * EXTENT_RECORD_COUNT as usize * RECORD_FRAME_SIZE + 2 * u64::BITS as usize * NODE_FRAME_SIZE;

/// One frame, and its offsets in a copy.
type Frame = (Span, Range<usize>);

impl Period {
    /// Returns the copy of `extent` in a log of `length` records. `extent` starts before `length`.
    /// Frames that this log lacks are zeros. A damaged node is computed from what lies below it, if
    /// that is intact.
    pub fn read_copy(&self, extent: ExtentId, length: u64) -> Result<Vec<u8>> {
        let (mailbox, spans) = (extent.log.mailbox, list_path(extent, length));
        let stored_length = self.get_length(mailbox);
        let stored_spans = spans.iter().map(|span| span.truncate(stored_length));
        let stored_spans: Vec<_> = stored_spans.collect();
        let to_read: Vec<_> = stored_spans.iter().flatten().cloned().collect();
        let mut buffers = self.read_unverified(mailbox, &to_read)?.into_iter();
        let mut copy = Vec::new();
        for (span, stored_span) in spans.iter().zip(&stored_spans) {
            let end = copy.len() + span.get_size();
            let mut bytes = stored_span.as_ref().and_then(|_| buffers.next()).unwrap_or_default();
            if let Some(Span::Node(subtree)) = stored_span
                && verify_frame(span.get_seed(compute_log_seed(extent.log)), &bytes).is_none()
                && let Some(root) = self.compute_from_children(mailbox, subtree)?
            {
                bytes = self.encode_node(mailbox, span, Some(root));
            }
            copy.extend(bytes);
            copy.resize(end, 0);
        }
        Ok(copy)
    }

    /// Returns the root of the complete, stored `subtree` without reading its own node. Returns `None`
    /// at the first record that it needs and that is damaged beyond one bit.
    fn compute_from_children(&self, mailbox: u32, subtree: &Range<u64>) -> Result<Option<Digest>> {
        if subtree.end - subtree.start == EXTENT_RECORD_COUNT {
            return self.read_corrected_root(mailbox, Span::Records(subtree.clone()));
        }
        let get_root = |child: Range<u64>| match self
            .read_corrected_root(mailbox, Span::Node(child.clone()))?
        {
            None => self.compute_from_children(mailbox, &child),
            root => Ok(root),
        };
        let split = get_split(subtree);
        let Some(left) = get_root(subtree.start..split)? else { return Ok(None) };
        Ok(get_root(split..subtree.end)?.map(|right| hash_node(&left, &right)))
    }

    /// Returns `None` if a frame of `span` has more than one flipped bit.
    fn read_corrected_root(&self, mailbox: u32, span: Span) -> Result<Option<Digest>> {
        let spans = [span];
        let bytes = self.read_unverified(mailbox, &spans)?.concat();
        let log_seed = compute_log_seed(self.get_log(mailbox));
        let hash_frame = |(span, offsets): Frame| {
            let (seed, frame) = (span.get_seed(log_seed), &bytes[offsets]);
            let corrected = correct_frame(seed, frame);
            verify_frame(seed, corrected.as_deref().unwrap_or(frame)).map(|it| span.hash_frame(it))
        };
        let digests: Option<Vec<_>> = locate_frames(&spans).into_iter().map(hash_frame).collect();
        Ok(digests.map(|digests| compute_root(&digests)))
    }

    /// Returns whether `extent` is intact afterwards. `extent` starts before the length of `head`.
    pub fn repair_extent(&self, extent: ExtentId, head: &Head, copies: &[Vec<u8>]) -> Result<bool> {
        let frames = locate_frames(&list_path(extent, head.length));
        let own_copy = self.read_copy(extent, head.length)?;
        let seed = compute_log_seed(extent.log);
        let is_bad = |(span, offsets): &&Frame| {
            verify_frame(span.get_seed(seed), &own_copy[offsets.clone()]).is_none()
        };
        let bad_frames: Vec<_> = frames.iter().filter(is_bad).collect();
        let peer_copies = copies.iter().filter(|copy| copy.len() == own_copy.len());
        let copies: Vec<&[u8]> =
            [&own_copy].into_iter().chain(peer_copies).map(|c| &c[..]).collect();

        // Each copy alone, and then the vote of all, supplies the frames that are bad here.
        for sources in copies.chunks(1).chain([&copies[..]]) {
            let mut candidate = own_copy.clone();
            for (span, offsets) in &bad_frames {
                let frame = &mut candidate[offsets.clone()];
                write_plurality(frame, sources.iter().map(|source| &source[offsets.clone()]));
                // Every server may have the same flipped bit.
                if let Some(corrected) = correct_frame(span.get_seed(seed), frame) {
                    frame.copy_from_slice(&corrected);
                }
            }
            let roots = frames.iter().map(|(span, offsets)| {
                (span.get_positions().clone(), span.hash_frame(get_content(&candidate, offsets)))
            });
            let roots: HashMap<_, _> = roots.collect();
            if compute_root_from(&roots, 0..head.length) == head.root {
                return self.write_path(extent, head.length, &frames, &candidate, &roots);
            }
        }
        Ok(false)
    }

    /// Writes the verified `copy` and the ancestors of `extent`. Intact frames are written too,
    /// since the page cache may hold a good version of a frame that is bad on the disk.
    fn write_path(
        &self,
        extent: ExtentId,
        length: u64,
        frames: &[Frame],
        copy: &[u8],
        roots: &HashMap<Range<u64>, Digest>,
    ) -> Result<bool> {
        let (mailbox, seed) = (extent.log.mailbox, compute_log_seed(extent.log));
        let _guard = self.append_lock.lock();
        let stored_length = self.get_length(mailbox);
        for (span, offsets) in frames {
            if span.get_positions().end <= stored_length {
                let mut frame = Vec::new();
                write_frame(&mut frame, span.get_seed(seed), get_content(copy, offsets));
                self.write_span(mailbox, span, &frame)?;
            }
        }
        let sizes = std::iter::successors(Some(EXTENT_RECORD_COUNT), |size| size.checked_mul(2));
        let ancestors = sizes.map(|size| {
            let start = extent.get_start() / size * size;
            start..start + size
        });
        for subtree in ancestors.take_while(|subtree| subtree.end <= length.min(stored_length)) {
            let root = compute_root_from(roots, subtree.clone());
            let node = Span::Node(subtree);
            self.write_span(mailbox, &node, &self.encode_node(mailbox, &node, Some(root)))?;
        }
        // The extent may also hold frames past `length`, which a later head will cover.
        match self.read_spans(mailbox, &Span::list_extent(extent.index, stored_length), |_, _| ()) {
            Ok(()) => {
                self.damage.mark_repaired(extent);
                Ok(true)
            }
            Err(error) if error.is_corrupt() => Ok(false),
            Err(error) => Err(error),
        }
    }
}

/// Returns the records of `extent`, and the spans that prove them in a log of `length` records.
fn list_path(extent: ExtentId, length: u64) -> Vec<Span> {
    let positions = extent.get_start()..length.min(extent.get_start() + EXTENT_RECORD_COUNT);
    let proof = list_proof_subtrees(length, &positions).into_iter().flat_map(Span::list_subtree);
    [Span::Records(positions)].into_iter().chain(proof).collect()
}

fn locate_frames(spans: &[Span]) -> Vec<Frame> {
    let mut end = 0;
    let locate = |frame: Span| {
        let start = end;
        end += frame.get_size();
        (frame, start..end)
    };
    spans.iter().flat_map(Span::list_frames).map(locate).collect()
}

fn get_content<'a>(copy: &'a [u8], frame_offsets: &Range<usize>) -> &'a [u8] {
    &copy[frame_offsets.start..frame_offsets.end - CHECKSUM_SIZE]
}

/// Sets each byte of `frame` to its most frequent value in the `versions` that are not erased.
fn write_plurality<'a>(frame: &mut [u8], versions: impl Iterator<Item = &'a [u8]>) {
    let versions: Vec<_> = versions.filter(|version| !is_erased(version)).collect();
    for (index, byte) in frame.iter_mut().enumerate() {
        let (mut counts, mut highest_count) = ([0u16; 256], 0);
        for value in versions.iter().map(|version| version[index]) {
            counts[usize::from(value)] += 1;
            if counts[usize::from(value)] > highest_count {
                (*byte, highest_count) = (value, counts[usize::from(value)]);
            }
        }
    }
}

/// The subtrees in `roots` cover `subtree`.
fn compute_root_from(roots: &HashMap<Range<u64>, Digest>, subtree: Range<u64>) -> Digest {
    let get_root = &mut |subtree: &Range<u64>| Ok::<_, Infallible>(roots.get(subtree).copied());
    let Ok(root) = compute_subtree_root(subtree, get_root);
    root
}
