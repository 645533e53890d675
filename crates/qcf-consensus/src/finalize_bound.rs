//! An upper bound on the views of one epoch in which this server has voted to finalize, in this run
//! or an earlier one. Every engine of that epoch shares it.

use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(crate) struct FinalizeBound(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    view: u64,
    is_journal_replayed: bool,
}

impl FinalizeBound {
    /// Called before a finalize vote in `view` is signed, and for each view that may have one.
    pub(crate) fn include_view(&self, view: u64) {
        let mut state = self.0.lock();
        state.view = state.view.max(view);
    }

    pub(crate) fn mark_journal_replayed(&self) {
        self.0.lock().is_journal_replayed = true;
    }

    /// Returns `None` while the journal may hold votes that are not included.
    pub(crate) fn get_view(&self) -> Option<u64> {
        let state = self.0.lock();
        state.is_journal_replayed.then_some(state.view)
    }
}
