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
    /// Those of the polls that have ended since the last fast one.
    slow_relays: SlowRelays,
    /// Each with its start.
    running_polls: Vec<(Instant, Weak<Admission>)>,
    /// Those that have had their poll in this round.
    polled_mailboxes: BTreeSet<Mailbox>,
    /// Those that have been refused in this round, and have had no poll in it.
    waiting_mailboxes: BTreeSet<Mailbox>,
}

/// The relays through which polls were slow.
#[derive(Clone, Default)]
struct SlowRelays {
    relay_indexes: BTreeSet<usize>,
    /// Whether a slow poll had no other relay to choose.
    has_single_route: bool,
}

impl PollAdmission {
    /// Returns whether the poll may start now. If not, `mailbox` waits for its turn in this round.
    pub fn check_poll(&mut self, mailbox: Mailbox) -> bool {
        let (mut slow_relays, mut is_link_busy) = (self.slow_relays.clone(), false);
        self.running_polls.retain(|(start, admission)| {
            let Some(admission) = admission.upgrade() else { return false };
            slow_relays.record_poll(&admission);
            is_link_busy |= start.elapsed() < MAX_COUNTED_AGE;
            true
        });
        let is_polled = self.polled_mailboxes.contains(&mailbox);
        let is_skipped = slow_relays.is_link_slow()
            && (is_link_busy || (is_polled && !self.waiting_mailboxes.is_empty()));
        self.waiting_mailboxes.extend((is_skipped && !is_polled).then_some(mailbox));
        !is_skipped
    }

    /// Returns `None` if the poll is skipped. Otherwise it counts as running until the result is dropped.
    pub fn admit_poll(&mut self, mailbox: Mailbox) -> Option<Arc<Admission>> {
        if !self.check_poll(mailbox) {
            return None;
        }
        if self.polled_mailboxes.contains(&mailbox) {
            self.polled_mailboxes.clear();
        }
        self.polled_mailboxes.insert(mailbox);
        self.waiting_mailboxes.remove(&mailbox);
        let admission = Arc::new(Admission::new());
        self.running_polls.push((Instant::now(), Arc::downgrade(&admission)));
        Some(admission)
    }

    pub fn finish_poll(&mut self, admission: Arc<Admission>) {
        if !admission.is_link_slow() && admission.has_fresh_checkpoint() {
            self.slow_relays = SlowRelays::default();
        }
        self.slow_relays.record_poll(&admission);
    }

    /// Keeps a round from waiting for a mailbox that the profile no longer reads.
    pub fn remove_mailbox(&mut self, mailbox: Mailbox) {
        self.waiting_mailboxes.remove(&mailbox);
    }
}

impl SlowRelays {
    /// A poll counts for its first relay, since leaving a slow relay must not blame the next one.
    fn record_poll(&mut self, admission: &Admission) {
        if admission.is_link_slow() {
            match admission.get_first_relay().filter(|relay| relay.relay_count > 1) {
                Some(relay) => drop(self.relay_indexes.insert(relay.relay_index)),
                None => self.has_single_route = true,
            }
        }
    }

    /// One relay among several must not control the polls that use the others.
    fn is_link_slow(&self) -> bool {
        self.has_single_route || self.relay_indexes.len() > 1
    }
}
