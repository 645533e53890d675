//! Gives each new message to one call, and to another if that one ends before it has shown it.
//!
//! A commit *claims* the unreported messages for a listing, by marking them with the number of a
//! [`DirectoryLock`] that the listing holds. They count as reported once the listing confirms them.
//! If the lock is released before that, as by a kill, the next listing claims them again.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::Digest;

use super::{
    DirectoryLock, Message, Profile, ProfileError, ProfileErrorKind, StorageResult, Transaction,
    deferred::DeferredChange, message_store::MessageSummary,
};

/// Whether a fetch, sync or watch has shown a message. Any value but the two constants is a claim.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(super) struct ReportMark(u8);

/// The messages that a [client](crate::Client::with_listing) has returned and nobody has confirmed.
/// No other call reports them until its last clone is dropped. Use it for one call at a time.
#[derive(Clone)]
pub struct Listing {
    profile: Profile,
    state: Arc<Mutex<ListingState>>,
}

#[derive(Default)]
struct ListingState {
    claim: Option<(ReportMark, DirectoryLock)>,
    returned_ids: HashSet<Digest>,
}

/// Makes reported messages unreported again if it is dropped before [`Self::keep`], which blocks on
/// the disk. It covers a result that is cancelled on its way to the caller.
#[must_use]
pub struct ReportGuard {
    profile: Profile,
    ids: Vec<Digest>,
}

impl ReportMark {
    pub const UNREPORTED: Self = Self(0);
    pub const REPORTED: Self = Self(1);
}

impl Listing {
    pub fn new(profile: &Profile) -> Self {
        Self { profile: profile.clone(), state: Arc::default() }
    }

    /// Records that the user has been shown the messages `ids`. Blocks on the disk, and for half a
    /// second at most on the lock of another process.
    pub fn confirm_messages(&self, ids: &[Digest]) -> Result<(), ProfileError> {
        self.profile.set_report_marks(ids, ReportMark::REPORTED)?;
        let returned_ids = &mut self.state.lock().returned_ids;
        for id in ids {
            returned_ids.remove(id);
        }
        Ok(())
    }

    /// Keeps later commits from returning `messages` again.
    pub(crate) fn record_return(&self, messages: &[Message]) {
        self.state.lock().returned_ids.extend(messages.iter().map(|message| message.id));
    }

    pub(crate) fn list_returned_ids(&self) -> Vec<Digest> {
        self.state.lock().returned_ids.iter().copied().collect()
    }
}

impl ReportGuard {
    pub fn new(profile: &Profile, messages: &[Message]) -> Self {
        Self { profile: profile.clone(), ids: messages.iter().map(|message| message.id).collect() }
    }

    pub fn keep(mut self) {
        self.ids.clear();
    }
}

impl Drop for ReportGuard {
    fn drop(&mut self) {
        // No caller is left to get the error. The messages are in the inbox.
        let _ = self.profile.set_report_marks(&self.ids, ReportMark::UNREPORTED);
    }
}

impl Profile {
    fn set_report_marks(&self, ids: &[Digest], mark: ReportMark) -> Result<(), ProfileError> {
        if ids.is_empty() {
            return Ok(());
        }
        self.storage.write_or_defer(&DeferredChange::SetReportMarks(ids.to_vec(), mark))
    }
}

impl Transaction<'_> {
    /// Returns the messages that no call has reported and no running one has claimed, oldest first.
    pub(crate) fn list_unreported_messages(&self) -> StorageResult<Vec<Message>> {
        let marks = self.list_free_marks()?;
        self.load_messages(&self.select_summaries(|it| marks.contains(&it.marks.report))?)
    }

    /// Like [`Self::list_unreported_messages`], with those that an abandoned commit has claimed for
    /// `listing`. Claims them all.
    pub(crate) fn claim_messages(&self, listing: &Listing) -> StorageResult<Vec<Message>> {
        let free_marks = self.list_free_marks()?;
        let (own_mark, summaries) = {
            let ListingState { claim, returned_ids } = &mut *listing.state.lock();
            let (own_mark, _) = match claim {
                Some(claim) => claim,
                None => claim.insert(self.acquire_claim()?),
            };
            let is_new = |it: &MessageSummary| {
                (it.marks.report == *own_mark || free_marks.contains(&it.marks.report))
                    && !returned_ids.contains(&it.id)
            };
            (*own_mark, self.select_summaries(is_new)?)
        };
        self.set_report_marks(&Vec::from_iter(summaries.iter().map(|it| it.id)), own_mark)?;
        self.load_messages(&summaries)
    }

    /// After the commit, the caller holds a [`ReportGuard`] until it returns `messages`.
    pub(crate) fn confirm_messages(&self, messages: &[Message]) -> StorageResult<()> {
        self.set_report_marks(
            &Vec::from_iter(messages.iter().map(|it| it.id)),
            ReportMark::REPORTED,
        )
    }

    pub(super) fn set_report_marks(&self, ids: &[Digest], mark: ReportMark) -> StorageResult<()> {
        ids.iter().try_for_each(|id| self.edit_marks(id, |marks| marks.report = mark).map(drop))
    }

    /// Returns those marks of the inbox that stand for an unreported message or an ended claim.
    fn list_free_marks(&self) -> StorageResult<Vec<ReportMark>> {
        let mut marks = BTreeSet::new();
        marks.extend(self.get_summaries()?.iter().map(|summary| summary.marks.report));
        let mut free_marks = Vec::new();
        for mark in marks.into_iter().filter(|mark| *mark != ReportMark::REPORTED) {
            if mark == ReportMark::UNREPORTED || !self.is_locked(&self.get_lock_id(mark))? {
                free_marks.push(mark);
            }
        }
        Ok(free_marks)
    }

    fn acquire_claim(&self) -> StorageResult<(ReportMark, DirectoryLock)> {
        for mark in (ReportMark::REPORTED.0 + 1..=u8::MAX).map(ReportMark) {
            if !self.is_locked(&self.get_lock_id(mark))? {
                return Ok((mark, self.acquire_lock(self.get_lock_id(mark))?));
            }
        }
        Err(ProfileErrorKind::Locked)
    }

    /// The id must outlast a change of key. Profiles in memory have one directory, so their own id
    /// tells them apart; it is fixed while a [`Listing`] holds the profile.
    fn get_lock_id(&self, mark: ReportMark) -> Digest {
        let is_in_memory = self.get_directory().as_os_str().is_empty();
        let address = is_in_memory.then(|| self.get_profile_id());
        hash_labeled("qcf-v1-listing-lock", &(address, mark))
    }
}
