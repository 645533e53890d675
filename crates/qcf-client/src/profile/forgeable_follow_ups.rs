//! Decides [`Message::is_unverified_follow_up`] whenever a message is loaded.
//!
//! A revoked device that could open a thread's first request knows its token. It does not know the session
//! key of a reply that this profile has sent since, so the answer to such a reply still proves its sender.
//! It can also seal another request under the first one's secret, which joins the thread without a token.

use std::collections::{HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, Schedule, registration::Generation};

use super::{
    AnsweredReply, Entry, Identity, InboxEntry, Message, MessageKind, ProfileErrorKind,
    StorageResult, Transaction,
    message_store::{MessageSummary, SummaryKind, get_thread_tag},
    thread_origin::ThreadOrigin,
};

/// The generation of this profile's registration when it sent reply `id`. Without one there is no row.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplyGeneration {
    id: Digest,
    request_id: Digest,
    generation: Generation,
}

impl Entry for ReplyGeneration {
    const TABLE: &'static str = "reply_generation";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Transaction<'_> {
    /// `id` is the new reply to the request `request_id`.
    pub(crate) fn record_reply_generation(
        &self,
        id: Digest,
        request_id: Digest,
    ) -> StorageResult<()> {
        let generation =
            self.get::<Identity>(&())?.and_then(|it| it.certificate.get_key_generation());
        generation
            .map_or(Ok(()), |generation| self.put(&ReplyGeneration { id, request_id, generation }))
    }

    /// `answered_replies` is the result of [`Self::list_answered_replies`].
    pub(super) fn mark_forgeable_follow_ups(
        &self,
        messages: &mut [Message],
        answered_replies: &HashMap<Digest, AnsweredReply>,
    ) -> StorageResult<()> {
        let is_request = |it: &&mut Message| matches!(it.kind, MessageKind::Request { .. });
        let mut candidates = Vec::from_iter(messages.iter_mut().filter(is_request));
        if candidates.is_empty() || !self.has_revocations()? {
            return Ok(());
        }
        let get_tag = |message: &Message| message.thread_id.as_ref().map(get_thread_tag);
        let tags = HashSet::<_>::from_iter(candidates.iter().filter_map(|it| get_tag(it)));
        let mut summaries = self.select_summaries(|it| {
            it.kind == SummaryKind::Request && tags.contains(&it.thread_tag)
        })?;
        // The only request of a thread needs no read.
        let mut seen_tags = HashSet::new();
        let repeated_tags = HashSet::<_>::from_iter(
            summaries.iter().map(|it| it.thread_tag).filter(|tag| !seen_tags.insert(*tag)),
        );
        candidates.retain(|it| {
            it.is_follow_up || get_tag(it).is_some_and(|tag| repeated_tags.contains(&tag))
        });
        if candidates.is_empty() {
            return Ok(());
        }
        let tags = HashSet::<_>::from_iter(candidates.iter().filter_map(|it| get_tag(it)));
        summaries.retain(|it| tags.contains(&it.thread_tag));
        let requests = self.load_intact_threads(summaries)?;
        let verified_ids = self.list_verified_ids(&requests, answered_replies)?;
        for message in candidates.into_iter().filter(|it| !verified_ids.contains(&it.id)) {
            (message.is_follow_up, message.is_unverified_follow_up) = (false, true);
        }
        Ok(())
    }

    /// Returns the requests of `summaries`, without each thread that has a damaged one. That one may be the
    /// thread's first, so no other can be verified. The damage must not hide them, so it is no error.
    fn load_intact_threads(
        &self,
        mut summaries: Vec<MessageSummary>,
    ) -> StorageResult<Vec<InboxEntry>> {
        let load_if_intact = |summaries: &[MessageSummary]| match self
            .scan_entries(summaries, |_, entry| Some(entry))
        {
            Err(ProfileErrorKind::Damaged(_)) if !self.is_rolled_back() => Ok(None),
            result => result.map(Some),
        };
        if let Some(requests) = load_if_intact(&summaries)? {
            return Ok(requests);
        }
        // The sort is stable, so each thread stays in the order of arrival.
        summaries.sort_by_key(|it| it.thread_tag);
        let mut requests = Vec::new();
        for thread in summaries.chunk_by(|a, b| a.thread_tag == b.thread_tag) {
            requests.extend(load_if_intact(thread)?.unwrap_or_default());
        }
        Ok(requests)
    }

    /// Returns those of `requests` that no revoked device can have added to their threads. `requests` are
    /// whole threads, each in the order of arrival.
    fn list_verified_ids(
        &self,
        requests: &[InboxEntry],
        answered_replies: &HashMap<Digest, AnsweredReply>,
    ) -> StorageResult<HashSet<Digest>> {
        let (generation, time) = (self.get_last_generation()?, self.get_agreed_time()?);
        let schedule = time.as_ref().map(|time| &time.schedule);
        // Without its first request, nothing shows that a thread began after the revocation.
        let mut secret_thread_ids = HashSet::new();
        for request in requests.iter().filter(|it| !it.message.is_follow_up) {
            let is_exposed = generation.is_some_and(|it| is_exposed(request, it, schedule));
            if !is_exposed && !self.claims_thread(request)? {
                secret_thread_ids.insert(request.message.thread_id);
            }
        }
        let (mut seized_thread_ids, revocation_count) =
            (HashSet::new(), self.get_revocation_count()?);
        let last_unchecked_period = self.get_last_unchecked_period()?;
        for InboxEntry { message, .. } in requests {
            let origin = self.get_thread_origin(
                message.thread_id.as_ref().map(get_thread_tag).unwrap_or_default(),
            )?;
            if message.revoked_sender.is_some()
                || Some(message.log.period) <= last_unchecked_period
                || origin.verified_revocation_count.is_some_and(|it| it < revocation_count)
            {
                seized_thread_ids.insert(message.thread_id);
            }
            if generation.is_some() && origin.generation == generation {
                secret_thread_ids.insert(message.thread_id);
            }
        }
        let mut first_requests = HashMap::new();
        for request in requests {
            let first = first_requests.entry(request.message.thread_id).or_insert(request);
            if self.precedes(request, first)? {
                *first = request;
            }
        }
        // Without a thread's first request or a row for it, its sender may be named and revoked.
        for (thread_id, first) in &first_requests {
            let tag = thread_id.as_ref().map(get_thread_tag).unwrap_or_default();
            if self.claims_thread(first)? && self.get::<ThreadOrigin>(&tag)?.is_none() {
                seized_thread_ids.insert(*thread_id);
            }
        }
        let mut verified_ids = HashSet::new();
        for request @ InboxEntry { message, .. } in requests {
            let reply = match answered_replies.get(&message.id) {
                Some(AnsweredReply::Own(id)) => self.get::<ReplyGeneration>(id)?,
                _ => None,
            };
            let is_first = !message.is_follow_up
                && !self.precedes(first_requests[&message.thread_id], request)?;
            let is_verified = generation.is_none()
                || secret_thread_ids.contains(&message.thread_id)
                || reply.is_some_and(|it| {
                    Some(it.generation) == generation && verified_ids.contains(&it.request_id)
                });
            if is_first || (is_verified && !seized_thread_ids.contains(&message.thread_id)) {
                verified_ids.insert(message.id);
            }
        }
        Ok(verified_ids)
    }
}

/// Returns whether a device that `current` has revoked can open `request`.
fn is_exposed(request: &InboxEntry, current: Generation, schedule: Option<&Schedule>) -> bool {
    request.generations.recipient != Some(current)
        && schedule.is_none_or(|it| current.applies_to(it, request.message.log.period))
}
