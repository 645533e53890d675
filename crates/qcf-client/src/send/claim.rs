//! The first step of a send, which stores the draft and makes this call its only sender.

use std::pin::pin;

use qcf_protocol::{Address, backup::BackupKey};

use super::{
    Draft, Recipient, SendOptions, SendReport, attempt::SendAttempt, content::CheckedDraft,
    delivery::Delivery,
};
use crate::{Client, Error, Profile, ProfileError, ProfileErrorKind, blocking::run_blocking};

/// A stored draft that no other call can send. Dropping it leaves the draft unsent.
pub struct ClaimedDraft {
    pub(super) draft: Draft,
    pub(super) checked_draft: CheckedDraft,
    pub(super) backup_key: Option<BackupKey>,
    pub(super) attempt: SendAttempt,
}

impl Client {
    /// Like [`Self::send_draft`]. Once `stop` is ready, the call returns what is true by then:
    /// refused if nothing has left the device, and unknown otherwise. Dropping the future loses
    /// nothing either, but leaves the caller to look the draft up.
    pub async fn send_with_options(
        &self,
        draft: &Draft,
        options: &SendOptions,
        stop: impl Future<Output = ()>,
    ) -> Result<SendReport, Error> {
        let (client, owned_draft, owned_options) = (self.clone(), draft.clone(), options.clone());
        let first_claim =
            run_blocking(move || client.try_claim_draft(&owned_draft, &owned_options));
        if let Some(claimed) = first_claim.await? {
            return self.send_claimed_draft(claimed, options, stop).await;
        }
        let (client, owned_draft, owned_options) = (self.clone(), draft.clone(), options.clone());
        let (profile, _cancellation) = self.profile.with_lock_cancellation();
        let claim =
            run_blocking(move || client.claim_draft_in(&profile, owned_draft, &owned_options));
        let mut stop = pin!(stop);
        tokio::select! {
            biased;
            () = &mut stop => {
                let address = match &draft.recipient {
                    Recipient::Address { address, .. } => Address::parse(address).ok(),
                    Recipient::SenderOf { .. } => None,
                };
                Ok(Delivery::new(self, options.clone(), draft.id, address).report)
            }
            claimed = claim => self.send_claimed_draft(claimed?, options, stop).await,
        }
    }

    /// Stores `draft` as being sent. It blocks on the disk, and on the profile's lock.
    pub fn claim_draft(&self, draft: Draft) -> Result<ClaimedDraft, Error> {
        self.claim_draft_in(&self.profile, draft, &SendOptions::default())
    }

    /// Like [`Self::claim_draft`], but if another call has the lock, it only puts the note on disk and
    /// returns `None`. A caller whose future may be dropped at once takes this step of a send by itself.
    pub fn try_claim_draft(
        &self,
        draft: &Draft,
        options: &SendOptions,
    ) -> Result<Option<ClaimedDraft>, Error> {
        let version = options.expected_version;
        match self.claim_draft_in(&self.profile.without_lock_wait(), draft.clone(), options) {
            Err(Error::Profile(ProfileError { kind: ProfileErrorKind::Locked, .. })) => {}
            result => return result.map(Some),
        }
        match self.profile.read(|transaction| transaction.find_send_error(draft, version))? {
            Some(error) => Err(error.into()),
            None => Ok(self.profile.defer_send(draft, version).map(|()| None)?),
        }
    }

    /// `profile` is a handle of this client's profile, and decides how long to wait for the lock.
    fn claim_draft_in(
        &self,
        profile: &Profile,
        draft: Draft,
        options: &SendOptions,
    ) -> Result<ClaimedDraft, Error> {
        // One transaction, so that a later deletion of the request which `draft` answers cancels it.
        let (checked_draft, backup_key, attempt) = profile.write(|transaction| {
            transaction.check_proxy(&self.core)?;
            if let Some(error) = transaction.find_send_error(&draft, options.expected_version)? {
                return Ok(Err(error));
            }
            transaction.claim_queue()?;
            match transaction.check_draft(&draft, options.allows_several_records)? {
                Ok(checked) => {
                    let backup_key = transaction.find_backup_key(&checked)?;
                    Ok(Ok((checked, backup_key, transaction.start_sending(&self.profile, &draft)?)))
                }
                Err(error) => Ok(Err(error)),
            }
        })??;
        Ok(ClaimedDraft { draft, checked_draft, backup_key, attempt })
    }
}
