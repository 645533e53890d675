//! Shows a fetch's messages as they are decrypted, before they are committed.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use parking_lot::Mutex;

use super::decryption::{DecryptedRecord, TriedPage};
use crate::{Digest, Message, MessageKind, Profile, ProfileError, profile::ThreadStart};

pub(super) type MessageListener = Arc<dyn Fn(Vec<Message>) + Send + Sync>;

pub(super) struct Preview {
    profile: Profile,
    listener: MessageListener,
    /// The ids of the messages, and for notices those of their devices.
    shown_ids: Mutex<HashSet<Digest>>,
    /// The earliest request of each thread, which may not be committed yet.
    thread_starts: Mutex<HashMap<Digest, ThreadStart>>,
}

impl Preview {
    pub fn new(profile: Profile, listener: MessageListener) -> Self {
        Self { profile, listener, shown_ids: Mutex::default(), thread_starts: Mutex::default() }
    }

    /// Blocks on the profile and on the listener.
    pub fn show_pages(&self, tried_pages: &[TriedPage]) -> Result<(), ProfileError> {
        if !tried_pages.iter().any(TriedPage::has_messages) {
            return Ok(());
        }
        let messages = self.profile.read(|transaction| {
            let mut messages = Vec::new();
            for decrypted in
                tried_pages.iter().flat_map(|it| it.iterate_decrypted_records(transaction, 0))
            {
                let DecryptedRecord { entry: Some(mut entry), part, .. } = decrypted? else {
                    continue;
                };
                let start = self.record_request(&entry.message);
                entry.message.is_follow_up |=
                    start.is_some() && transaction.claims_thread(&entry)?;
                // Only a commit joins the parts of a note, and has the whole thread of a follow-up.
                let is_final =
                    part.is_none() && !transaction.may_be_forgeable(&entry.message, start)?;
                messages.extend(is_final.then_some(entry.message));
            }
            Ok(messages)
        })?;
        self.show_messages(&messages);
        Ok(())
    }

    /// Passes on those of `messages` that have not been shown.
    pub fn show_messages<'a>(&self, messages: impl IntoIterator<Item = &'a Message>) {
        let is_new = |message: &&Message| {
            self.shown_ids.lock().insert(message.device.as_ref().map_or(message.id, |it| it.id))
        };
        let messages: Vec<_> = messages.into_iter().filter(is_new).cloned().collect();
        if !messages.is_empty() {
            (self.listener)(messages);
        }
    }

    /// If `message` is a request that follows one of its thread which has been shown, returns the earliest.
    fn record_request(&self, message: &Message) -> Option<ThreadStart> {
        let (MessageKind::Request { .. }, Some(thread_id)) = (&message.kind, message.thread_id)
        else {
            return None;
        };
        let (request, mut starts) = (ThreadStart::from(message), self.thread_starts.lock());
        let start = starts.entry(thread_id).or_insert(request);
        if request.position.precedes(start.position) {
            *start = request;
        }
        start.position.precedes(request.position).then_some(*start)
    }
}
