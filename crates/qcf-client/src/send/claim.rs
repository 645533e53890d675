//! The first step of a send, which stores the draft and makes this call its only sender.

use std::{pin::pin, time::Duration};

use futures::future::maybe_done;
use qcf_protocol::Address;
use tokio::{sync::oneshot, time::sleep};

use super::{
    Draft, DraftStatus, Recipient, SendOptions, SendReport, attempt::SendAttempt,
    content::CheckedDraft, delivery::Delivery,
};
use crate::{Client, Error};

/// How long a stopped send still waits to store its draft, which may be the only copy of the note.
const STOPPED_CLAIM_TIMEOUT: Duration = Duration::from_secs(3);

/// A stored draft that no other call can send. Dropping it leaves the draft unsent.
pub struct ClaimedDraft {
    pub(super) draft: Draft,
    pub(super) checked_draft: CheckedDraft,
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
        let (client, owned_draft) = (self.clone(), draft.clone());
        let expected_version = options.expected_version;
        let (status_sender, status) = oneshot::channel();
        let claim = crate::blocking::run_blocking(move || {
            // A read does not wait for a writer that has not begun its commit.
            let _ = status_sender.send(client.profile.get_draft_status(&owned_draft.id));
            client.claim_unchanged_draft(owned_draft, expected_version)
        });
        let mut stop = pin!(maybe_done(stop));
        let claim_timeout = async {
            stop.as_mut().await;
            sleep(STOPPED_CLAIM_TIMEOUT).await;
        };
        let claimed = tokio::select! {
            biased;
            claimed = claim => claimed?,
            () = claim_timeout => {
                match status.await.expect("the claim sends the status first")? {
                    None | Some(DraftStatus::Unsent(_)) => {}
                    Some(status) => return Err(status.into_send_error().into()),
                }
                let address = match &draft.recipient {
                    Recipient::Address { address, .. } => Address::parse(address).ok(),
                    Recipient::SenderOf { .. } => None,
                };
                let report = Delivery::new(self, options.clone(), draft.id, address).report;
                return Ok(SendReport { is_draft_stored: false, ..report });
            }
        };
        self.send_claimed_draft(claimed, options, stop).await
    }

    /// Stores `draft` as being sent, and blocks on the disk. A caller whose future may be dropped at
    /// once takes this first step of a send by itself, so that the profile has the note.
    pub fn claim_draft(&self, draft: Draft) -> Result<ClaimedDraft, Error> {
        self.claim_unchanged_draft(draft, None)
    }

    /// See [`SendOptions::with_expected_version`].
    fn claim_unchanged_draft(
        &self,
        draft: Draft,
        expected_version: Option<qcf_protocol::Digest>,
    ) -> Result<ClaimedDraft, Error> {
        // One transaction, so that a later deletion of the request which `draft` answers cancels it.
        let (checked_draft, attempt) = self.profile.write(|transaction| {
            transaction.check_proxy(&self.core)?;
            if let Some(conflict) = transaction.find_conflict(&draft, expected_version)? {
                return Ok(Err(conflict.cause));
            }
            match transaction.check_draft(&draft)? {
                Ok(checked) => Ok(Ok((checked, transaction.start_sending(&self.profile, &draft)?))),
                Err(error) => Ok(Err(error)),
            }
        })??;
        Ok(ClaimedDraft { draft, checked_draft, attempt })
    }
}
