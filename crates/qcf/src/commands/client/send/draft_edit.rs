//! Keeps the text of a send in the profile, whatever stops the command.

use anyhow::anyhow;
use qcf_client::{
    Digest, Draft, DraftConflict, DraftStatus, InputError, Profile, ProfileError, ProfileErrorKind,
    QueueState, SendStatus,
};

use crate::{
    commands::client::{context::convert_error, outbox::get_named_option},
    describe::format_short_id,
    outcome::CommandError,
};

/// The text of a command, which another editor may change in the profile while the command waits.
pub struct DraftEdit {
    pub draft: Draft,
    /// The version that the command has last read or stored.
    pub expected_version: Digest,
    /// Whether an outbox entry holds the note, so that the command need not store it.
    pub is_resend: bool,
    /// Whether a signal has ended its send before the upload.
    pub is_interrupted: bool,
}

impl From<Draft> for DraftEdit {
    fn from(draft: Draft) -> Self {
        Self {
            expected_version: draft.get_version(),
            draft,
            is_resend: false,
            is_interrupted: false,
        }
    }
}

impl DraftEdit {
    /// Stores a draft that has a note. A new one takes the id of a draft with its text, as after a repeated
    /// command, so that a deletion, edit, send or sync of that copy stops this command.
    fn store_in(&mut self, profile: &Profile) -> Result<Option<DraftConflict>, ProfileError> {
        if !self.is_storable(profile) {
            return Ok(None);
        }
        let draft = &mut self.draft;
        if profile.get_draft_status(&draft.id)?.is_none() {
            draft.id = profile.find_draft_with_text(draft)?.unwrap_or(draft.id);
        }
        let conflict = profile.save_edit(draft, Some(self.expected_version))?;
        if conflict.is_none() {
            self.expected_version = draft.get_version();
        }
        Ok(conflict)
    }

    /// Like [`Self::store_in`], and fails if another editor has made the send impossible.
    pub fn store_before_send(&mut self, profile: &Profile) -> Result<(), CommandError> {
        let conflict = self.store_in(profile).map_err(convert_error)?;
        conflict.map_or(Ok(()), |conflict| Err(convert_error(conflict.cause)))
    }

    fn is_storable(&self, profile: &Profile) -> bool {
        !profile.is_temporary() && !self.draft.note.trim().is_empty()
    }
}

/// Returns the draft whose id starts with `prefix`, or that sends the note of such an outbox entry again.
pub fn find_draft(profile: &Profile, prefix: &str) -> Result<DraftEdit, CommandError> {
    let id = profile.find_id(prefix).map_err(convert_error)?;
    let get_sent_draft = |id| profile.get_sent_draft(&id).map_err(convert_error);
    match profile.get_draft_status(&id).map_err(convert_error)? {
        Some(DraftStatus::Unsent(draft) | DraftStatus::Sending(draft)) => return Ok(draft.into()),
        // Its send fails, and an edited note is then kept.
        Some(DraftStatus::Sent { record_id }) => {
            let error = || convert_error(InputError::DraftAlreadySent { record_id });
            return get_sent_draft(record_id)?.map(Into::into).ok_or_else(error);
        }
        Some(DraftStatus::Deleted) => return Err(convert_error(InputError::DraftDeleted)),
        None => {}
    }
    let sent_draft = get_sent_draft(id)?.ok_or_else(|| convert_error(InputError::UnknownId))?;
    match profile.get_outbox_entry(&id).map_err(convert_error)?.map(|entry| entry.status) {
        Some(SendStatus::Saved(_)) => return Ok(sent_draft.into()),
        Some(SendStatus::KeyAbandoned(_)) => {}
        Some(status) if status.awaits_manifest() => {
            let error = InputError::DraftAlreadySent { record_id: id };
            return Err(CommandError::bad_input(anyhow!("{error}. `qcf outbox` shows its state.")));
        }
        _ => {}
    }
    let draft = profile.begin_resend(&id).map_err(convert_error)?;
    if draft.get_version() != sent_draft.get_version() {
        return Err(CommandError::bad_input(anyhow!(
            "nothing was sent: the note of that entry has been edited since, as the draft {}, \
             which `qcf outbox` shows",
            format_short_id(&draft.id)
        )));
    }
    Ok(DraftEdit { is_resend: true, ..draft.into() })
}

/// Keeps `edit`, whose send has failed with `error`, and adds where it is to that error.
pub fn keep_draft_after(
    error: CommandError,
    profile: &Profile,
    mut edit: DraftEdit,
) -> CommandError {
    let id = match edit.store_in(profile) {
        Ok(None) if edit.is_storable(profile) => edit.draft.id,
        Err(ProfileError { kind: ProfileErrorKind::Locked, .. }) => edit.draft.id,
        Ok(Some(DraftConflict { copy_id: Some(copy_id), .. })) => copy_id,
        _ => return error,
    };
    let is_queued = matches!(profile.get_queue_state(&id), Ok(Some(QueueState::Waiting)));
    let (cause, id, option) = (&error.cause, format_short_id(&id), get_named_option(&edit.draft));
    if matches!(profile.is_unanswerable_reply(&edit.draft), Ok(true)) {
        let cause = anyhow!(
            "{cause:#}\nThe note is kept as a draft, which cannot be sent: it answers a notice, or a \
             message or request that the profile lacks. `qcf outbox` shows it, and `qcf delete {id}` erases it."
        );
        return CommandError { cause, ..error };
    }
    if is_queued {
        let cause = anyhow!(
            "{cause:#}\nThe note is still queued, so `qcf sync` sends it. `qcf delete {id}` cancels it."
        );
        return CommandError { cause, ..error };
    }
    let cause = anyhow!(
        "{cause:#}\nThe note is kept as a draft: `qcf outbox` shows it, `qcf send [ADDRESS] --draft {id}{option} \
         [--edit]` sends it, and `qcf delete {id}` erases it."
    );
    CommandError { cause, ..error }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qcf_client::{
        Client, Core, Network, Outcome, Recipient, SendOptions,
        transport::{Pooling, RelayTransport},
    };

    use super::*;

    /// journal/bugs/fixed/client/direct-301.md
    #[tokio::test]
    async fn send_that_waits_at_a_warning_has_the_id_of_the_queued_note_with_its_text() {
        let network =
            Network::parse(include_str!("../../../../../../vectors/network.toml")).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::open(directory.path().join("profile"), None).unwrap();
        let transport = Arc::new(RelayTransport::new(&[], Pooling::PerOperation));
        let client =
            Client::new(Core::new(network, transport, Default::default()), profile).unwrap();
        let (profile, options) = (client.get_profile(), SendOptions::default());
        let recipient = Recipient::Address { address: "ada@news.example".into(), is_named: false };
        let create_draft = || Draft::new(recipient.clone(), "tip");
        let queued_id = client.queue_draft(&create_draft(), &options).unwrap().draft_id;

        let mut edits = [(); 2].map(|()| DraftEdit::from(create_draft()));
        for edit in &mut edits {
            assert!(edit.store_before_send(profile).is_ok());
        }
        assert_eq!(edits.each_ref().map(|edit| edit.draft.id), [queued_id; 2]);
        assert_eq!(profile.get_queue_state(&queued_id).unwrap(), Some(QueueState::Waiting));
        let report = client.send_with_options(&edits[0].draft, &options, async {}).await.unwrap();
        assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
        let expected_state = QueueState::Rejected(InputError::DirectSendFailed);
        assert_eq!(profile.get_queue_state(&queued_id).unwrap(), Some(expected_state));
    }
}
