//! The latest votes that this server is known to have cast in one epoch. Every engine of that epoch
//! shares them, and the votes that peers show join those of the journal here.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use qcf_protocol::VoteSubject;

use crate::votes::are_conflicting;

/// More than the views in which an engine can still vote. Earlier ones count as lost.
const MAX_VIEW_COUNT: usize = 1024;

#[derive(Clone, Default)]
pub(crate) struct CastVotes {
    views: Arc<Mutex<BTreeMap<u64, Vec<VoteSubject>>>>,
    /// [`crate::JournalState::opened_view`], as the first engine found it.
    pub(crate) opened_view: Arc<OnceLock<u64>>,
    /// Likewise [`crate::JournalState::previous_opened_view`].
    pub(crate) previous_opened_view: Arc<OnceLock<u64>>,
}

impl CastVotes {
    pub(crate) fn insert(&self, view: u64, subject: VoteSubject) {
        let mut views = self.views.lock();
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
        let is_conflicting = |&known: &VoteSubject| are_conflicting(known, subject);
        let views = self.views.lock();
        !is_evicted(&views, view)
            && !views.get(&view).is_some_and(|known| known.iter().any(is_conflicting))
    }

    /// A vote of an evicted view counts as known, since none is signed there.
    pub(crate) fn contains(&self, view: u64, subject: VoteSubject) -> bool {
        let views = self.views.lock();
        is_evicted(&views, view) || views.get(&view).is_some_and(|known| known.contains(&subject))
    }
}

fn is_evicted(views: &BTreeMap<u64, Vec<VoteSubject>>, view: u64) -> bool {
    views.len() == MAX_VIEW_COUNT && views.range(..=view).next().is_none()
}
