//! Verifies the checksums of a period file in the order of its offsets.

use std::ops::Range;

use super::Period;
use crate::{
    error::Result,
    layout::{EXTENT_SIZE, OWNER_SIZE, Span, get_extent_offset, get_owner_offset},
};

impl Period {
    pub fn get_extent_count(&self) -> u32 {
        self.index.read().get_extent_count()
    }

    /// Reads `extents`, which lie in one group, from the disk. Lists those that are damaged, and
    /// rewrites their owner table entries if one is wrong.
    pub fn scrub_extents(&self, extents: Range<u32>) -> Result<()> {
        let owners = self.scrub_owners(extents.clone())?;
        // The lengths are read first, so that they cover only frames that are completely written.
        let index = self.index.read();
        let list_spans = |(extent, mailbox)| {
            let number = index.find_extent(mailbox, extent).expect("an extent keeps its owner");
            let spans = Span::list_extent(number, index.get_length(mailbox)).into_iter();
            let offsets = index.get_extents(mailbox);
            spans.map(move |span| (mailbox, span.get_offset(offsets), span))
        };
        let spans: Vec<_> = extents.clone().zip(owners).flat_map(list_spans).collect();
        drop(index);
        let start = get_extent_offset(extents.start);
        let bytes =
            self.file.get_current().read_uncached(start, extents.len() * EXTENT_SIZE as usize)?;
        for (mailbox, offset, span) in spans {
            let frames = &bytes[(offset - start) as usize..][..span.get_size()];
            self.verify_span(mailbox, &span, frames, |_| ());
        }
        Ok(())
    }

    /// Returns the mailbox of each of `extents`.
    fn scrub_owners(&self, extents: Range<u32>) -> Result<Vec<u32>> {
        let offset = get_owner_offset(extents.start);
        let bytes = self.file.get_current().read_uncached(offset, extents.len() * OWNER_SIZE)?;
        let stored: Vec<_> = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        let index = self.index.read();
        if extents.clone().zip(&stored).all(|(e, &owner)| index.find_extent(owner, e).is_some()) {
            return Ok(stored);
        }
        let owners = index.list_owners(extents);
        drop(index);
        tracing::warn!(path = %self.file.get_current().get_path().display(), offset, "rewriting a damaged owner table");
        self.write(offset, &owners.iter().flat_map(|o| o.to_le_bytes()).collect::<Vec<_>>())?;
        self.damage.count_local_repair();
        Ok(owners)
    }
}
