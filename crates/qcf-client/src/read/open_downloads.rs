//! Keeps a watch from reporting a sender before the download of her message has ended.
//!
//! A page can come with the checkpoint of a lagging server, and only the end of its download brings the
//! revocations up to a fresh one.

use std::collections::{BTreeMap, BTreeSet};

use qcf_protocol::LogId;

use super::commit::Update;
use crate::{Mailbox, Message};

#[derive(Default)]
pub(super) struct OpenDownloads {
    /// The first position that a download without a committed end has stored in each log.
    starts: BTreeMap<LogId, (Mailbox, u64)>,
    /// Until then, the unreported messages may be those of a download that was killed.
    has_any_ended: bool,
}

impl OpenDownloads {
    /// `update` has been committed.
    pub fn record_update(&mut self, update: &Update) {
        match update {
            Update::Page(page, _) => {
                self.starts.entry(page.log).or_insert((page.mailbox, page.start));
            }
            Update::End(scope, _) => {
                self.starts.retain(|_, (mailbox, _)| *mailbox != scope.mailbox);
                self.has_any_ended = true;
            }
            _ => {}
        }
    }

    /// Removes each of `messages` whose sender is not final, and the later ones of its log, which would
    /// overtake it. A later commit lists them again.
    pub fn retain_final_messages(&self, messages: &mut Vec<Message>) {
        let mut waiting_logs = BTreeSet::new();
        messages.retain(|message| {
            let start = self.starts.get(&message.log);
            let is_open = !self.has_any_ended || start.is_some_and(|it| it.1 <= message.position);
            if is_open && message.has_revocable_sender() {
                waiting_logs.insert(message.log);
            }
            !waiting_logs.contains(&message.log)
        });
    }
}
