//! Takes a posted draft through its checks to the outbox. It is in the profile before anything else
//! can fail, and is delivered once however often its form is posted.

use std::{collections::HashMap, future::pending, sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_client::{
    Address, Client, Digest, Draft, DraftConflict, DraftStatus, Error, InputError, Outcome,
    QueueReport, QueueState, Recipient, SendOptions, SendProgress, blocking::run_blocking,
    explanation::describe_outcome,
};

use super::{App, form::TRUNCATION_WARNING, layout::PageError};
use crate::describe_send::describe_send_warnings;

/// A post waits this long for its send to end. After that, the browser gets a page of its progress.
const RESPONSE_DELAY: Duration = Duration::from_secs(1);

/// What this process knows of the drafts that were posted to it.
#[derive(Default)]
pub struct Drafts {
    /// Held from saving a draft until its send has started, so that the second post of a double
    /// click finds it being sent.
    post_lock: tokio::sync::Mutex<()>,
    feedback_by_id: Mutex<HashMap<Digest, Feedback>>,
    progress_by_id: Mutex<HashMap<Digest, SendProgress>>,
}

/// Why the latest post of a draft sent nothing.
#[derive(Clone, PartialEq, Eq)]
pub enum Feedback {
    DraftSaved,
    /// The writer may send the draft all the same, or with `is_queued` queue it. It ends with an edit that
    /// changes the warning.
    SendWarning {
        text: String,
        is_queued: bool,
    },
    /// It ends with the next edit.
    InvalidInput(String),
    /// It says that the draft can be sent again.
    Refused(String),
    Problem(String),
}

pub struct Post {
    pub draft: Draft,
    /// The [`Draft::get_version`] of the text from which the form's edits started.
    pub expected_version: Option<Digest>,
    pub is_truncated: bool,
    pub is_save_only: bool,
    /// Whether the writer has pressed Queue in place of Send.
    pub is_queued: bool,
    /// The [`Feedback::SendWarning`] that the writer has seen and overruled.
    pub confirmed_warning: String,
}

impl Drafts {
    /// Returns why the text of a form is now draft `copy_id`, and keeps that for its page.
    fn report_copy(&self, copy_id: Digest, cause: &InputError) -> &'static str {
        let text = match cause {
            InputError::DraftChanged => {
                "This draft had been changed in another tab, so nothing was sent or overwritten. The text of this form is now a second draft, and Write lists both."
            }
            InputError::DraftDeleted => {
                "This form had been sent before or deleted, so nothing was sent now. Its text is a new draft: send it or delete it."
            }
            _ => {
                "This form had been sent before, so nothing was sent now. Look under Sent. To send the text of this form as one more message, press Send."
            }
        };
        self.set_feedback(copy_id, Some(Feedback::Problem(text.to_owned())));
        text
    }

    pub fn report_change(&self, draft_id: Digest) {
        let text = "This draft has been changed in another tab, so nothing was sent or deleted. Its newer text is below.";
        self.set_feedback(draft_id, Some(Feedback::Problem(text.to_owned())));
    }

    pub fn get_feedback(&self, draft_id: &Digest) -> Option<Feedback> {
        self.feedback_by_id.lock().get(draft_id).cloned()
    }

    /// Returns `None` unless this process is sending the draft, and its uploads have not ended.
    pub fn get_progress(&self, draft_id: &Digest) -> Option<SendProgress> {
        self.progress_by_id.lock().get(draft_id).copied()
    }

    /// A send that only waits for its receipt does not count: it sends no further backup.
    pub fn has_running_send(&self) -> bool {
        !self.progress_by_id.lock().is_empty()
    }

    pub fn set_feedback(&self, draft_id: Digest, feedback: Option<Feedback>) {
        match feedback {
            Some(feedback) => self.feedback_by_id.lock().insert(draft_id, feedback),
            None => self.feedback_by_id.lock().remove(&draft_id),
        };
    }
}

impl Post {
    /// Returns false if the form holds nothing that its writer has typed since it was stored.
    pub fn is_edited(&self) -> bool {
        self.expected_version != Some(self.draft.get_version())
    }
}

impl App {
    /// Returns the id of the draft that the writer must see now. An error means that the profile
    /// could not store the text of `post`.
    pub(super) async fn submit_draft(self: Arc<Self>, mut post: Post) -> Result<Digest, PageError> {
        let _post_guard = self.drafts.post_lock.lock().await;
        let is_edited = post.is_edited();
        let feedback = check_post(&self.client, &mut post);
        let id = post.draft.id;
        match self.save_edit(&post.draft, post.expected_version).await? {
            None => {
                self.drafts.set_feedback(id, feedback.clone());
                match feedback {
                    None if post.is_queued => self.queue_draft(post.draft).await,
                    None => self.start_send(post.draft).await?,
                    Some(_) => {}
                }
            }
            Some(DraftConflict { is_repeat: true, .. }) => {}
            Some(DraftConflict { copy_id: Some(copy_id), cause, .. }) => {
                self.drafts.report_copy(copy_id, &cause);
                return Ok(copy_id);
            }
            Some(DraftConflict { cause: InputError::DraftChanged, .. }) if !is_edited => {
                self.drafts.report_change(id);
            }
            // The writer has pressed a button for this text, so it needs a form.
            Some(DraftConflict { cause, .. }) => {
                let copy = Draft { id: Draft::generate_id(), ..post.draft };
                self.save_edit(&copy, None).await?;
                self.drafts.report_copy(copy.id, &cause);
                return Ok(copy.id);
            }
        }
        Ok(id)
    }

    /// Returns the id of the draft that has stored the text of `post`, and why that is a new one.
    /// Returns `None` if the draft has changed elsewhere, and `post` has no edit to keep.
    pub(super) async fn autosave_draft(
        &self,
        post: Post,
    ) -> Result<Option<(Digest, Option<&'static str>)>, PageError> {
        let id = post.draft.id;
        if let Some(conflict) = self.save_edit(&post.draft, post.expected_version).await? {
            let report_copy = |id| (id, Some(self.drafts.report_copy(id, &conflict.cause)));
            return Ok(conflict.copy_id.map(report_copy));
        }
        let is_outdated = match self.drafts.get_feedback(&id).filter(|_| post.is_edited()) {
            Some(Feedback::InvalidInput(_)) => true,
            Some(Feedback::SendWarning { text, .. }) => {
                let client = self.client.clone();
                let describe = move || describe_send_warnings(&client, &post.draft, false);
                run_blocking(describe).await != Some(text)
            }
            _ => false,
        };
        if is_outdated {
            self.drafts.set_feedback(id, None);
        }
        Ok(Some((id, None)))
    }

    async fn save_edit(
        &self,
        draft: &Draft,
        expected_version: Option<Digest>,
    ) -> Result<Option<DraftConflict>, PageError> {
        let draft = draft.clone();
        self.use_profile(move |profile| Ok(profile.save_edit(&draft, expected_version)?)).await
    }

    pub(super) async fn load_draft_status(
        &self,
        draft_id: Digest,
    ) -> Result<Option<DraftStatus>, PageError> {
        self.use_profile(move |profile| Ok(profile.get_draft_status(&draft_id)?)).await
    }

    pub(super) async fn load_queue_state(
        &self,
        draft_id: Digest,
    ) -> Result<Option<QueueState>, PageError> {
        self.use_profile(move |profile| Ok(profile.get_queue_state(&draft_id)?)).await
    }

    pub(super) async fn load_sent_draft(
        &self,
        record_id: Digest,
    ) -> Result<Option<Draft>, PageError> {
        self.use_profile(move |profile| Ok(profile.get_sent_draft(&record_id)?)).await
    }

    async fn queue_draft(&self, draft: Draft) {
        let (client, id) = (self.client.clone(), draft.id);
        // The writer has confirmed the send warnings of this text, which include its records.
        let options = SendOptions::default().with_several_records();
        let options = options.with_expected_version(draft.get_version());
        let feedback = match run_blocking(move || client.queue_draft(&draft, &options)).await {
            Ok(report) => (report.needs_extra_mailbox)
                .then(|| Feedback::Problem(QueueReport::EXTRA_MAILBOX_TEXT.to_owned())),
            Err(error) => Some(Feedback::InvalidInput(format!("Nothing was queued: {error}."))),
        };
        self.drafts.set_feedback(id, feedback);
    }

    /// Returns once the send has ended, or the profile shows that it has started.
    async fn start_send(self: &Arc<Self>, draft: Draft) -> Result<(), PageError> {
        let (app, id) = (self.clone(), draft.id);
        let mut task = tokio::spawn(async move {
            app.drafts.set_feedback(id, app.send_draft(&draft).await.err());
        });
        while tokio::time::timeout(RESPONSE_DELAY, &mut task).await.is_err()
            && matches!(self.load_draft_status(id).await?, Some(DraftStatus::Unsent(_)))
        {}
        Ok(())
    }

    /// Fails with the reason if `draft` stays unsent.
    async fn send_draft(self: &Arc<Self>, draft: &Draft) -> Result<(), Feedback> {
        let (app, id) = (self.clone(), draft.id);
        // The writer has confirmed the send warnings of this text, which include its records.
        let options = SendOptions::default().with_several_records();
        let options = options.with_expected_version(draft.get_version());
        let options = options.with_progress(move |progress| {
            app.drafts.progress_by_id.lock().insert(id, progress);
        });
        let app = self.clone();
        let options =
            options.with_upload_end(move || _ = app.drafts.progress_by_id.lock().remove(&id));
        let result = self.client.send_with_options(draft, &options, pending()).await;
        self.drafts.progress_by_id.lock().remove(&id);
        match result {
            Ok(report) if matches!(report.outcome, Outcome::Refused(_)) => {
                Err(Feedback::Refused(format!(
                    "Not sent. {}",
                    describe_outcome(&report, &self.client.get_core().get_network())
                )))
            }
            Ok(_)
            | Err(Error::Input(
                InputError::DraftAlreadySent { .. }
                | InputError::DraftBeingSent
                | InputError::DraftDeleted,
            )) => Ok(()),
            Err(Error::Input(InputError::UnknownId)) => Err(Feedback::Problem(
                "Nothing was sent: the message that this answers has been deleted.".to_owned(),
            )),
            Err(error @ Error::Input(_)) => {
                Err(Feedback::InvalidInput(format!("Nothing was sent: {error}.")))
            }
            Err(error) => Err(Feedback::Problem(format!("Nothing was sent: {error}."))),
        }
    }
}

/// Puts the address into its canonical form, and returns what the writer must see before a send.
fn check_post(client: &Client, post: &mut Post) -> Option<Feedback> {
    if post.is_truncated {
        return Some(Feedback::InvalidInput(format!("Nothing was sent. {TRUNCATION_WARNING}")));
    }
    if post.is_save_only {
        return Some(Feedback::DraftSaved);
    }
    if let Recipient::Address { address, .. } = &mut post.draft.recipient {
        let canonical = match Address::parse(address) {
            Ok(canonical) => canonical.as_str().to_owned(),
            Err(error) => {
                return Some(Feedback::InvalidInput(format!("The address is not valid: {error}.")));
            }
        };
        let is_canonical = address.trim() == canonical;
        *address = canonical;
        if !is_canonical {
            let text = "Nothing was sent yet. The address below is now in the form that the network uses; check it and send again.";
            return Some(Feedback::Problem(text.to_owned()));
        }
    }
    describe_send_warnings(client, &post.draft, false)
        .filter(|text| *text != post.confirmed_warning)
        .map(|text| Feedback::SendWarning { text, is_queued: post.is_queued })
}
