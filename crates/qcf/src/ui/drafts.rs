//! Takes a posted draft through its checks to the outbox. It is in the profile before anything else
//! can fail, and is delivered once however often its form is posted.

use std::{collections::HashMap, future::pending, sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_client::{
    Address, Client, Deletion, Digest, Draft, DraftStatus, Error, InputError, Outcome, Recipient,
    SendOptions, SendProgress, explanation::describe_outcome,
};
use qcf_crypto::hash::hash_labeled;

use super::{App, form::TRUNCATION_WARNING, layout::PageError};
use crate::describe_send::describe_doubts;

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
    /// The writer may send the draft all the same.
    Doubt(String),
    /// It ends with the next edit.
    InvalidInput(String),
    /// It says that the draft can be sent again.
    Refused(String),
    Problem(String),
}

pub struct Post {
    pub draft: Draft,
    /// The [`compute_version`] of the text from which the form's edits started.
    pub base_version: Option<Digest>,
    pub is_truncated: bool,
    pub is_save_only: bool,
    /// The [`Feedback::Doubt`] that the writer has seen and overruled.
    pub confirmed_doubt: String,
}

enum Storage {
    Stored,
    /// The draft is being sent, or has been, with the same text.
    Repeated,
    Conflict(Conflict),
}

/// What another tab or command has done to the draft of a form.
#[derive(Clone, Copy)]
enum Conflict {
    Changed,
    Sent,
    SentOrDeleted,
}

impl Conflict {
    fn describe(self) -> &'static str {
        match self {
            Self::Changed => {
                "This draft had been changed in another tab, so nothing was sent or overwritten. The text of this form is now a second draft, and Write lists both."
            }
            Self::Sent => {
                "This form had been sent before, so nothing was sent now. Look under Sent. To send the text of this form as one more message, press Send."
            }
            Self::SentOrDeleted => {
                "This form had been sent before or deleted, so nothing was sent now. Its text is a new draft: send it or delete it."
            }
        }
    }
}

impl Drafts {
    fn report_change(&self, draft_id: Digest) {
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
        self.base_version != Some(compute_version(&self.draft))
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
        match self.store_post(&post).await? {
            Storage::Stored => {
                self.drafts.set_feedback(id, feedback.clone());
                if feedback.is_none() {
                    self.start_send(post.draft).await?;
                }
            }
            Storage::Repeated => {}
            Storage::Conflict(Conflict::Changed) if !is_edited => self.drafts.report_change(id),
            Storage::Conflict(conflict) => return self.copy_draft(post.draft, conflict).await,
        }
        Ok(id)
    }

    /// Returns the id of the draft that has stored the text of `post`, and why that is a new one.
    /// Returns `None` if the draft has changed elsewhere, and `post` has no edit to keep.
    pub(super) async fn autosave_draft(
        &self,
        post: Post,
    ) -> Result<Option<(Digest, Option<&'static str>)>, PageError> {
        let _post_guard = self.drafts.post_lock.lock().await;
        let id = post.draft.id;
        Ok(match self.store_post(&post).await? {
            Storage::Stored => {
                let feedback = self.drafts.get_feedback(&id);
                if post.is_edited() && matches!(feedback, Some(Feedback::InvalidInput(_))) {
                    self.drafts.set_feedback(id, None);
                }
                Some((id, None))
            }
            Storage::Conflict(conflict) if post.base_version.is_some() && post.is_edited() => {
                Some((self.copy_draft(post.draft, conflict).await?, Some(conflict.describe())))
            }
            Storage::Conflict(_) | Storage::Repeated => None,
        })
    }

    /// Returns `None`, and deletes nothing, if the draft's text is no longer that of `shown_version`.
    pub(super) async fn delete_shown_draft(
        &self,
        id: Digest,
        shown_version: Option<Digest>,
    ) -> Result<Option<Result<Deletion, Error>>, PageError> {
        let _post_guard = self.drafts.post_lock.lock().await;
        if let Some(DraftStatus::Unsent(draft) | DraftStatus::Sending(draft)) =
            self.load_draft_status(id).await?
            && shown_version.is_some_and(|version| version != compute_version(&draft))
        {
            self.drafts.report_change(id);
            return Ok(None);
        }
        self.drafts.set_feedback(id, None);
        self.use_profile(move |profile| Ok(Some(profile.delete_draft(&id)))).await
    }

    async fn store_post(&self, post: &Post) -> Result<Storage, PageError> {
        let (draft, base_version) = (post.draft.clone(), post.base_version);
        let is_base = move |it: &Draft| base_version.is_none_or(|base| base == compute_version(it));
        let save = self.use_profile(move |profile| Ok(profile.save_draft_if(&draft, is_base)?));
        let sent_draft = match save.await? {
            DraftStatus::Unsent(stored) if stored == post.draft => return Ok(Storage::Stored),
            DraftStatus::Unsent(_) => return Ok(Storage::Conflict(Conflict::Changed)),
            DraftStatus::Sending(draft) => Some(draft),
            DraftStatus::Sent { record_id } => self.load_sent_draft(record_id).await?,
            DraftStatus::Deleted => None,
        };
        Ok(match sent_draft {
            Some(draft) if draft == post.draft => Storage::Repeated,
            Some(_) => Storage::Conflict(Conflict::Sent),
            None => Storage::Conflict(Conflict::SentOrDeleted),
        })
    }

    async fn copy_draft(&self, draft: Draft, conflict: Conflict) -> Result<Digest, PageError> {
        let draft = Draft { id: Draft::generate_id(), ..draft };
        self.drafts.set_feedback(draft.id, Some(Feedback::Problem(conflict.describe().to_owned())));
        self.use_profile(move |profile| Ok(profile.save_draft(&draft).map(|_| draft.id)?)).await
    }

    pub(super) async fn load_draft_status(
        &self,
        draft_id: Digest,
    ) -> Result<Option<DraftStatus>, PageError> {
        self.use_profile(move |profile| Ok(profile.get_draft_status(&draft_id)?)).await
    }

    pub(super) async fn load_sent_draft(
        &self,
        record_id: Digest,
    ) -> Result<Option<Draft>, PageError> {
        self.use_profile(move |profile| Ok(profile.get_sent_draft(&record_id)?)).await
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
        let options = SendOptions::default().with_progress(move |progress| {
            app.drafts.progress_by_id.lock().insert(id, progress);
        });
        let app = self.clone();
        let options =
            options.with_upload_end(move || _ = app.drafts.progress_by_id.lock().remove(&id));
        let result = self.client.send_with_options(draft, &options, pending()).await;
        self.drafts.progress_by_id.lock().remove(&id);
        match result {
            Ok(report) if matches!(report.outcome, Outcome::Refused(_)) => {
                Err(Feedback::Refused(format!("Not sent. {}", describe_outcome(&report))))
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

/// Identifies the text of `draft`.
pub fn compute_version(draft: &Draft) -> Digest {
    hash_labeled("qcf-v1-draft-version", &(&draft.recipient, &draft.note))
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
    describe_doubts(client, &post.draft, false)
        .filter(|text| *text != post.confirmed_doubt)
        .map(Feedback::Doubt)
}
