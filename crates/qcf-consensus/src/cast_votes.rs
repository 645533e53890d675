//! The latest votes that this server is known to have cast in one epoch. Every engine of that epoch
//! shares them, so that nothing that happens to the journal of a running server makes it sign twice.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use qcf_protocol::VoteSubject;

/// More than the views in which an engine can still vote. Earlier ones count as lost.
const MAX_VIEW_COUNT: usize = 1024;

#[derive(Clone, Default)]
pub(crate) struct CastVotes(Arc<Mutex<BTreeMap<u64, Vec<VoteSubject>>>>);

impl CastVotes {
    pub(crate) fn insert(&self, view: u64, subject: VoteSubject) {
        let mut views = self.0.lock();
        let subjects = views.entry(view).or_default();
        if !subjects.contains(&subject) {
            subjects.push(subject);
        }
        if views.len() > MAX_VIEW_COUNT {
            views.pop_first();
        }
    }

    /// Returns whether an honest server may cast `subject` in `view` beside the known votes.
    pub(crate) fn permits(&self, view: u64, subject: VoteSubject) -> bool {
        use VoteSubject::{Finalize, Notarize, Nullify};
        let is_conflicting = |&known: &VoteSubject| match (known, subject) {
            (Notarize { .. }, Notarize { .. }) | (Finalize { .. }, Finalize { .. }) => {
                known != subject
            }
            (Finalize { .. }, Nullify) | (Nullify, Finalize { .. }) => true,
            _ => false,
        };
        let views = self.0.lock();
        let is_evicted = views.len() == MAX_VIEW_COUNT && views.range(..=view).next().is_none();
        !is_evicted && !views.get(&view).is_some_and(|known| known.iter().any(is_conflicting))
    }
}
