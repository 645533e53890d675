//! Shows a fetch's messages as they are decrypted, before they are committed.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use parking_lot::Mutex;

use super::decryption::{DecryptedRecord, TriedPage};
use crate::{
    Digest, Message, MessageKind, Profile, ProfileError,
    profile::{StorageResult, Transaction},
};

pub(super) type MessageListener = Arc<dyn Fn(Vec<Message>) + Send + Sync>;

pub(super) struct Preview {
    profile: Profile,
    listener: MessageListener,
    /// The ids of the messages, and for notices those of their devices.
    shown_ids: Mutex<HashSet<Digest>>,
    /// The first request of each thread to be decrypted, which may not be committed yet.
    first_request_ids: Mutex<HashMap<Digest, Digest>>,
}

impl Preview {
    pub fn new(profile: Profile, listener: MessageListener) -> Self {
        Self { profile, listener, shown_ids: Mutex::default(), first_request_ids: Mutex::default() }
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
                let DecryptedRecord { entry: Some(entry), part, .. } = decrypted? else { continue };
                // Only a commit joins the parts of a note. What a revocation can change waits for the list of
                // the fetch's last checkpoint, and a follow-up for the mailbox that may hold its request.
                let is_final = !self.record_request(transaction, &entry.message)?
                    && !transaction.claims_thread(&entry)?
                    && part.is_none()
                    && !entry.message.has_revocable_sender()
                    && !entry.message.has_revoked_keys;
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

    /// Returns whether `message` is a request, and not the first of its thread to arrive.
    fn record_request(&self, transaction: &Transaction, message: &Message) -> StorageResult<bool> {
        let (MessageKind::Request { .. }, Some(thread_id)) = (&message.kind, message.thread_id)
        else {
            return Ok(false);
        };
        let first_id = *self.first_request_ids.lock().entry(thread_id).or_insert(message.id);
        Ok(first_id != message.id || transaction.has_request_of_thread(&thread_id)?)
    }
}
