//! Decides which polls of a watch may use the link.
//!
//! On a slow link, concurrent polls would make each other and every send miss their timeouts. So one
//! runs at a time, and each mailbox once in a round. A refused poll is skipped and not queued, which
//! keeps the order of the mailboxes and the gaps between them random.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
};

use tokio::time::Instant;

use super::admission::{Admission, MAX_COUNTED_AGE};
use crate::Mailbox;

#[derive(Default)]
pub(super) struct PollAdmission {
    /// The result of the last poll that has shown the link's speed.
    is_link_slow: bool,
    /// Each with its start.
    running_polls: Vec<(Instant, Weak<Admission>)>,
    /// Those that have had their poll in this round.
    polled_mailboxes: BTreeSet<Mailbox>,
    /// Those that have been refused in this round, and have had no poll in it.
    waiting_mailboxes: BTreeSet<Mailbox>,
}

impl PollAdmission {
    /// Returns `None` if the poll is skipped. Otherwise it counts as running until the result is dropped.
    pub fn admit_poll(&mut self, mailbox: Mailbox) -> Option<Arc<Admission>> {
        let (mut is_link_slow, mut is_link_busy) = (self.is_link_slow, false);
        self.running_polls.retain(|(start, admission)| {
            let Some(admission) = admission.upgrade() else { return false };
            is_link_slow |= admission.is_link_slow();
            is_link_busy |= start.elapsed() < MAX_COUNTED_AGE;
            true
        });
        let is_polled = self.polled_mailboxes.contains(&mailbox);
        if is_link_slow && (is_link_busy || (is_polled && !self.waiting_mailboxes.is_empty())) {
            self.waiting_mailboxes.extend((!is_polled).then_some(mailbox));
            return None;
        }
        if is_polled {
            self.polled_mailboxes.clear();
        }
        self.polled_mailboxes.insert(mailbox);
        self.waiting_mailboxes.remove(&mailbox);
        let admission = Arc::new(Admission::new());
        self.running_polls.push((Instant::now(), Arc::downgrade(&admission)));
        Some(admission)
    }

    pub fn finish_poll(&mut self, admission: Arc<Admission>) {
        self.is_link_slow =
            admission.is_link_slow() || (self.is_link_slow && !admission.has_fresh_checkpoint());
    }
}
