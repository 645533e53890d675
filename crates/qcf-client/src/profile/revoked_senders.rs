//! Keeps the senders of the stored named requests in step with the stored list of revocations.
//!
//! A name is verified against the list of the moment, which can be that of a lagging server. So each later
//! list is applied again, in the transaction that stores it.

use qcf_protocol::{Address, Network, registration::RevocationList};

use super::{
    InboxEntry, Message, MessageKind, ProfileErrorKind, StorageResult, Transaction,
    message_store::{MessageSummary, SummaryKind},
};

impl Message {
    /// Returns whether a later list of revocations can withdraw what this says about its sender.
    pub(crate) fn has_revocable_sender(&self) -> bool {
        self.is_follow_up || self.get_sender().is_some()
    }

    pub(super) fn get_sender(&self) -> Option<&Address> {
        match &self.kind {
            MessageKind::Request { sender } => sender.as_ref(),
            _ => None,
        }
    }

    /// The encoding keeps its size.
    pub(super) fn revoke_sender(&mut self) {
        if let MessageKind::Request { sender: sender @ Some(_) } = &mut self.kind {
            self.revoked_sender = sender.take();
        }
    }
}

impl InboxEntry {
    /// Removes the sender if her address has had a revocation since the name was verified. `list` must be no
    /// older than the one that verified it.
    pub(crate) fn apply_revocations(&mut self, network: &Network, list: &RevocationList) {
        if self.has_revoked_sender(network, list) {
            self.message.revoke_sender();
        }
    }

    fn has_revoked_sender(&self, network: &Network, list: &RevocationList) -> bool {
        let generation = self.message.get_sender().and_then(|it| list.get_generation(network, it));
        generation.is_some() && generation != self.generations.sender
    }
}

impl Transaction<'_> {
    /// Applies the entries that `list` has and `earlier_list` lacks.
    pub(super) fn apply_new_revocations(
        &self,
        network: &Network,
        earlier_list: &RevocationList,
        list: &RevocationList,
    ) -> StorageResult<()> {
        // An entry of format version 5 does not have the generation of its sender.
        self.revoke_senders(|entry, sender| {
            entry.has_revoked_sender(network, list)
                && list.get_generation(network, sender)
                    != earlier_list.get_generation(network, sender)
        })
    }

    /// Removes the sender of each named request, or waiting part of one, that passes `is_revoked`.
    pub(super) fn revoke_senders(
        &self,
        is_revoked: impl Fn(&InboxEntry, &Address) -> bool + Sync,
    ) -> StorageResult<()> {
        let is_revoked =
            |it: &InboxEntry| it.message.get_sender().is_some_and(|sender| is_revoked(it, sender));
        self.revoke_senders_of_parts(is_revoked)?;
        // A damaged segment shows no sender, and must not keep the list from being stored.
        let revoke_if_intact = |summaries: &[MessageSummary]| match self
            .scan_entries(summaries, |it, entry| is_revoked(&entry).then_some(it.id))
        {
            Err(ProfileErrorKind::Damaged(_)) if !self.is_rolled_back() => Ok(false),
            ids => ids?
                .iter()
                .try_for_each(|id| self.edit_message(id, Message::revoke_sender))
                .map(|()| true),
        };
        let summaries = self.select_summaries(|it| it.kind == SummaryKind::Request)?;
        if !revoke_if_intact(&summaries)? {
            for segment in summaries.chunk_by(MessageSummary::has_same_segment) {
                revoke_if_intact(segment)?;
            }
        }
        Ok(())
    }
}
