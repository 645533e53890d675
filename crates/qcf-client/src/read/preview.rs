//! Shows a fetch's messages as they are decrypted, before they are committed.

use std::{collections::HashSet, sync::Arc};

use parking_lot::Mutex;

use super::decryption::TriedPage;
use crate::{Digest, Message, Profile, ProfileError};

pub(super) type MessageListener = Arc<dyn Fn(Vec<Message>) + Send + Sync>;

pub(super) struct Preview {
    profile: Profile,
    listener: MessageListener,
    shown_ids: Mutex<HashSet<Digest>>,
}

impl Preview {
    pub fn new(profile: Profile, listener: MessageListener) -> Self {
        Self { profile, listener, shown_ids: Mutex::default() }
    }

    /// Blocks on the profile and on the listener.
    pub fn show_pages(&self, tried_pages: &[TriedPage]) -> Result<(), ProfileError> {
        if !tried_pages.iter().any(TriedPage::has_messages) {
            return Ok(());
        }
        let entries: Vec<_> = self.profile.read(|transaction| {
            tried_pages.iter().map(|tried| tried.list_new_entries(transaction, 0)).collect()
        })?;
        self.show_messages(entries.iter().flatten().map(|entry| &entry.message));
        Ok(())
    }

    /// Passes on those of `messages` that have not been shown.
    pub fn show_messages<'a>(&self, messages: impl IntoIterator<Item = &'a Message>) {
        let is_new = |message: &&Message| self.shown_ids.lock().insert(message.id);
        let messages: Vec<_> = messages.into_iter().filter(is_new).cloned().collect();
        if !messages.is_empty() {
            (self.listener)(messages);
        }
    }
}
