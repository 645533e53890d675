//! Searching a recipient's mailbox for a record that has no receipt, at the user's command.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, Header};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{Draft, DraftStatus, OutboxEntry, SendStatus, SentDraft, status::SendEvent};
use crate::{
    Client, Error, InputError, Profile, ProfileError,
    core::{MAX_CALL_DURATION, Outcome},
    profile::{Entry, StorageResult, Transaction},
};

/// What a search has learned of one outbox entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SearchResult {
    /// The entry is saved with a receipt, or refused.
    Resolved,
    /// The receipt is not due yet, so the mailbox was not read.
    NotDue,
    /// The manifest of the record's batch will tell, so the mailbox was not read.
    NotNeeded,
    /// The mailbox lacks the record, which may still arrive until this agreed time, in Unix milliseconds.
    NotExpired { expiry_ms: u64 },
    /// The servers no longer hold the record's period, so nothing can tell.
    PeriodDeleted,
    /// The call ran out of time. The next one continues the search.
    Unfinished,
}

/// How far the log has been searched for a record.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OutcomeSearch {
    id: Digest,
    /// No earlier position holds the record. `None` until the search is near its time.
    cursor: Option<u64>,
}

impl Entry for OutcomeSearch {
    const TABLE: &'static str = "outcome search";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Client {
    /// Collects the due receipts, and then looks in its recipient's mailbox for each record that is
    /// still neither saved nor refused. That finds its receipt, or after its expiry proves it refused.
    /// It shows the mailbox to a server, and hints at it to an observer of the connection, so call it
    /// only at the user's command.
    ///
    /// Returns the result for each such entry. Fails without a fresh checkpoint. After
    /// [`MAX_CALL_DURATION`] it leaves the rest to the next call.
    pub async fn search_unknown_records(&self) -> Result<Vec<(Digest, SearchResult)>, Error> {
        self.search_entries(None).await
    }

    /// Like [`Self::search_unknown_records`], and shows only the mailbox of the outbox entry `id`.
    /// It also replaces a receipt that is not [transferable](qcf_protocol::SavedProof::is_transferable).
    pub async fn search_unknown_record(&self, id: &Digest) -> Result<SearchResult, Error> {
        let id = *id;
        let entry = self.profile.run_blocking(move |profile| profile.get_outbox_entry(&id));
        entry.await?.ok_or(InputError::UnknownId)?;
        Ok(self.search_entries(Some(id)).await?.pop().map_or(SearchResult::Resolved, |it| it.1))
    }

    async fn search_entries(
        &self,
        only_id: Option<Digest>,
    ) -> Result<Vec<(Digest, SearchResult)>, Error> {
        let deadline = Instant::now() + MAX_CALL_DURATION;
        let mut entries = self.resolve_outbox().await?;
        entries.retain(|entry| match (&entry.status, only_id) {
            (SendStatus::Saved(proof), Some(id)) => {
                id == entry.get_id() && !proof.is_transferable()
            }
            (status, _) => !status.is_resolved() && only_id.is_none_or(|id| id == entry.get_id()),
        });
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        // It names no mailbox, and tells which searches would show one in vain.
        let get_checkpoint =
            async { Ok::<_, Error>(self.core.start_operation().get_fresh_checkpoint().await?) };
        let fresh = self.store_transitions_during(get_checkpoint).await?;
        let header = fresh.get_mailbox_heads().checkpoint.get_header();
        let mut results = Vec::new();
        for entry in entries {
            results.push((entry.get_id(), self.search_entry(&entry, header, deadline).await?));
        }
        Ok(results)
    }

    /// `header` is that of a verified checkpoint.
    async fn search_entry(
        &self,
        entry: &OutboxEntry,
        header: &Header,
        deadline: Instant,
    ) -> Result<SearchResult, Error> {
        let schedule = *self.core.get_network().get_schedule();
        let time_ms = header.time_ms;
        let outcome = if entry.get_log().period < header.get_first_period(&schedule) {
            Some(Outcome::Unresolvable)
        } else if entry.status.get_pending_receipt().is_some_and(|it| time_ms < it.due_ms) {
            return Ok(SearchResult::NotDue);
        } else if entry.status.awaits_manifest() {
            // Such a record may be appended after its expiry, so no log shows that it never will be.
            return Ok(SearchResult::NotNeeded);
        } else if Instant::now() < deadline {
            self.check_proxy().await?;
            self.store_transitions_during(self.search_record(entry, deadline)).await?
        } else {
            None
        };
        // Only the collection of its manifest ends a pending send.
        let is_deleted = matches!(outcome, Some(Outcome::Unresolvable));
        let event = outcome.as_ref().and_then(SendEvent::from_outcome);
        if let Some(event) = event.filter(|_| !is_deleted || entry.status == SendStatus::Unknown) {
            self.record_event(entry.get_id(), event).await?;
        }
        Ok(match outcome {
            Some(_) if is_deleted => SearchResult::PeriodDeleted,
            Some(_) => SearchResult::Resolved,
            None if Instant::now() >= deadline => SearchResult::Unfinished,
            None => SearchResult::NotExpired { expiry_ms: entry.get_expiry_ms(&schedule) },
        })
    }

    /// Returns `None` at `deadline`, and for an absent record that has not expired. The search is stored
    /// as it advances, so that the next call continues it.
    async fn search_record(
        &self,
        entry: &OutboxEntry,
        deadline: Instant,
    ) -> Result<Option<Outcome>, Error> {
        let id = entry.get_id();
        let stored = self.profile.run_blocking(move |profile| {
            profile.read(|transaction| transaction.get::<OutcomeSearch>(&id))
        });
        let cursor = match &entry.status {
            SendStatus::Saved(proof) => Some(proof.position),
            _ => stored.await?.and_then(|stored| stored.cursor),
        };
        let (sender, mut receiver) = watch::channel(cursor);
        let run_search = async {
            let operation = self.core.start_operation();
            let on_progress = move |position| _ = sender.send(Some(position));
            let result =
                timeout_at(deadline, operation.search_log(&entry.submission, cursor, on_progress))
                    .await;
            Ok::<_, Error>(result.unwrap_or(Ok(None)))
        };
        let store_steps = async {
            while receiver.changed().await.is_ok() {
                let cursor = *receiver.borrow_and_update();
                let stored = self.profile.run_blocking(move |profile| {
                    profile.write(|transaction| transaction.store_outcome_search(id, cursor))
                });
                stored.await?;
            }
            Ok(())
        };
        Ok(tokio::try_join!(run_search, store_steps)?.0?)
    }
}

impl Profile {
    /// Returns the id of an outbox entry with the recipient and the note of `draft` that may have
    /// arrived, and has no receipt. Offer a search for it before sending `draft`.
    pub fn find_unknown_copy(&self, draft: &Draft) -> Result<Option<Digest>, ProfileError> {
        self.read(|transaction| {
            for SentDraft { record_id, draft: sent } in transaction.list()? {
                if sent.has_same_text(draft)
                    && let Some(OutboxEntry { status, .. }) = transaction.get(&record_id)?
                    && !status.is_resolved()
                    // A repeat of a pending draft sends nothing.
                    && (sent.id != draft.id || status.get_pending_receipt().is_none())
                {
                    return Ok(Some(record_id));
                }
            }
            Ok(None)
        })
    }

    /// Returns whether `draft` is stored and unsent, and a saved entry has its recipient and note. The
    /// original of a failed or declined resend can be saved at any time. Ask before sending such a draft.
    pub fn has_saved_copy(&self, draft: &Draft) -> Result<bool, ProfileError> {
        self.read(|transaction| {
            if !matches!(transaction.get_draft_status(&draft.id)?, Some(DraftStatus::Unsent(_))) {
                return Ok(false);
            }
            for SentDraft { record_id, draft: sent } in transaction.list()? {
                if sent.has_same_text(draft)
                    && let Some(OutboxEntry { status: SendStatus::Saved(_), .. }) =
                        transaction.get(&record_id)?
                {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    /// If outbox entry `id` is refused, returns a later one with its recipient and note that is not. That
    /// one has a draft of its own if it was sent before a search refused `id`.
    pub fn find_resent_copy(&self, id: &Digest) -> Result<Option<Digest>, ProfileError> {
        self.read(|transaction| transaction.find_resent_copy(id))
    }
}

impl Transaction<'_> {
    pub(super) fn find_resent_copy(&self, id: &Digest) -> StorageResult<Option<Digest>> {
        let is_refused = |id: &Digest| {
            let entry = self.get::<OutboxEntry>(id)?;
            StorageResult::Ok(entry.is_some_and(|it| it.status == SendStatus::Refused))
        };
        if !is_refused(id)? {
            return Ok(None);
        }
        let drafts = self.list::<SentDraft>()?.into_iter();
        let mut later_drafts = drafts.skip_while(|sent| sent.record_id != *id);
        let Some(SentDraft { draft, .. }) = later_drafts.next() else { return Ok(None) };
        for SentDraft { record_id, draft: sent } in later_drafts {
            if sent.has_same_text(&draft) && !is_refused(&record_id)? {
                return Ok(Some(record_id));
            }
        }
        Ok(None)
    }

    /// Does nothing if entry `id` has been resolved or deleted meanwhile.
    fn store_outcome_search(&self, id: Digest, cursor: Option<u64>) -> StorageResult<()> {
        match self.get::<OutboxEntry>(&id)? {
            Some(entry) if !entry.status.is_resolved() => self.put(&OutcomeSearch { id, cursor }),
            _ => Ok(()),
        }
    }
}
