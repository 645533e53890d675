//! Keeps a watch from reporting a sender before the download of her message has ended.
//!
//! A page can come with the checkpoint of a lagging server, and only the end of its download brings the
//! revocations up to a fresh one. A follow-up can also precede its request, if that is in the other mailbox
//! of a listed address. No poll depends on either.

use std::collections::{BTreeMap, BTreeSet};

use qcf_protocol::{Digest, LogId};

use super::commit::{Summary, Update};
use crate::{Freshness, Mailbox};

#[derive(Default)]
pub(super) struct OpenDownloads {
    /// The first position that a download without a committed end has stored in each log.
    starts: BTreeMap<LogId, (Mailbox, u64)>,
    /// Until then, the unreported messages may be those of a download that was killed.
    has_any_ended: bool,
    /// The agreed time of the first summary that had each of [`Summary::unproven_ids`].
    unproven_times_ms: BTreeMap<Digest, Option<u64>>,
    /// The time of the last fresh head of each mailbox. Its checked time can stand still behind that.
    head_times_ms: BTreeMap<Mailbox, u64>,
}

impl OpenDownloads {
    /// `update` has been committed.
    pub fn record_update(&mut self, update: &Update) {
        match update {
            Update::Page(page, _) => {
                self.starts.entry(page.log).or_insert((page.mailbox, page.start));
            }
            Update::End(scope, end) => {
                let fresh_end = end.iter().filter(|it| it.freshness == Freshness::Fresh);
                self.head_times_ms.extend(fresh_end.map(|it| (scope.mailbox, it.get_time_ms())));
                self.starts.retain(|_, (mailbox, _)| *mailbox != scope.mailbox);
                self.has_any_ended = true;
            }
            _ => {}
        }
    }

    /// Removes each message of `summary` whose sender is not final, and the later ones of its log, which would
    /// overtake it. A later commit lists them again.
    pub fn retain_final_messages(&mut self, summary: &mut Summary) {
        let Summary { messages, unproven_ids, completeness, .. } = summary;
        let get_time_ms =
            |id| *self.unproven_times_ms.get(id).unwrap_or(&completeness.latest_time_ms);
        self.unproven_times_ms = unproven_ids.iter().map(|id| (*id, get_time_ms(id))).collect();
        let own_statuses =
            completeness.mailboxes.iter().filter(|it| it.mailbox.to_canonical() == Mailbox::Own);
        let head_times_ms = own_statuses.map(|it| self.head_times_ms.get(&it.mailbox).copied());
        let tried_time_ms =
            head_times_ms.min().flatten().filter(|_| completeness.untried_record_count == 0);
        let mut waiting_logs = BTreeSet::new();
        messages.retain(|message| {
            let start = self.starts.get(&message.log);
            let is_open = !self.has_any_ended || start.is_some_and(|it| it.1 <= message.position);
            let may_have_request =
                self.unproven_times_ms.get(&message.id).is_some_and(|it| tried_time_ms < *it);
            if is_open && message.has_revocable_sender() || may_have_request {
                waiting_logs.insert(message.log);
            }
            !waiting_logs.contains(&message.log)
        });
    }
}
