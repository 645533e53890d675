//! Takes a posted draft through its checks to the outbox. It is in the profile before anything else
//! can fail, and is delivered once however often its form is posted.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use qcf_client::{Address, Digest, Draft, DraftStatus, Error, InputError, Outcome, Recipient};

use super::{App, form::TRUNCATION_WARNING, layout::PageError};

/// What this process knows of each draft that was posted to it, by the draft's id.
#[derive(Default)]
pub struct Drafts(Mutex<HashMap<Digest, PostState>>);

#[derive(Default)]
struct PostState {
    /// Serializes the posts of one form, as of a double click. Holds the id of the record that they
    /// created, which the profile forgets when that outbox entry is deleted.
    record_id: Arc<tokio::sync::Mutex<Option<Digest>>>,
    problem: Option<Problem>,
}

/// Why the latest post of a draft sent nothing.
#[derive(Clone, PartialEq, Eq)]
pub enum Problem {
    EmptyNote,
    Other(String),
}

pub struct Post {
    pub draft: Draft,
    pub is_truncated: bool,
    pub allows_empty_note: bool,
}

impl Drafts {
    pub fn get_problem(&self, draft_id: &Digest) -> Option<Problem> {
        self.0.lock().get(draft_id)?.problem.clone()
    }

    fn set_problem(&self, draft_id: Digest, problem: Option<Problem>) {
        self.0.lock().entry(draft_id).or_default().problem = problem;
    }
}

impl App {
    /// Returns where the text of `post` is now. An error means that the profile could not store it.
    pub(super) async fn submit_draft(&self, mut post: Post) -> Result<DraftStatus, PageError> {
        let lock = self.drafts.0.lock().entry(post.draft.id).or_default().record_id.clone();
        let mut created_record_id = lock.lock().await;
        let problem = check_post(&mut post);
        let draft = post.draft;
        let status = match *created_record_id {
            Some(record_id) if self.load_sent_draft(record_id).await?.is_none() => {
                DraftStatus::Sent { record_id }
            }
            _ => self.save_draft(draft.clone()).await?,
        };
        if let DraftStatus::Sent { record_id } = status {
            return self.handle_repeated_post(draft, record_id).await;
        }
        let result = match problem {
            Some(problem) => Err(problem),
            None => self.send_draft(&draft).await,
        };
        self.drafts.set_problem(draft.id, result.clone().err());
        *created_record_id = result.clone().ok();
        Ok(result.map_or(status, |record_id| DraftStatus::Sent { record_id }))
    }

    /// Keeps the text as a new draft if it differs from what the record `record_id` holds.
    async fn handle_repeated_post(
        &self,
        draft: Draft,
        record_id: Digest,
    ) -> Result<DraftStatus, PageError> {
        if self.load_sent_draft(record_id).await?.as_ref() == Some(&draft) {
            return Ok(DraftStatus::Sent { record_id });
        }
        let draft = Draft { id: Draft::generate_id(), ..draft };
        let text = "This form had been sent before, so nothing was sent now. Look under Sent. To send the text below as one more message, press Send.";
        self.drafts.set_problem(draft.id, Some(Problem::Other(text.to_owned())));
        self.save_draft(draft).await
    }

    /// Returns the id of a record that has arrived or still may.
    async fn send_draft(&self, draft: &Draft) -> Result<Digest, Problem> {
        let text = match self.client.send_draft(draft).await {
            Ok(report) => match (report.outcome, report.id) {
                (Outcome::Refused(cause), _) => {
                    format!("Refused: {cause}. Nothing will arrive, so it is safe to send again.")
                }
                (_, Some(record_id)) => return Ok(record_id),
                (_, None) => "Nothing was sent.".to_owned(),
            },
            Err(Error::Input(InputError::DraftAlreadySent { record_id })) => return Ok(record_id),
            Err(Error::Input(InputError::UnknownId)) => {
                "Nothing was sent: the message that this answers has been deleted.".to_owned()
            }
            Err(error) => format!("Nothing was sent: {error}."),
        };
        Err(Problem::Other(text))
    }

    async fn save_draft(&self, draft: Draft) -> Result<DraftStatus, PageError> {
        self.use_profile(move |profile| Ok(profile.save_draft(&draft)?)).await
    }

    pub(super) async fn load_sent_draft(
        &self,
        record_id: Digest,
    ) -> Result<Option<Draft>, PageError> {
        self.use_profile(move |profile| Ok(profile.get_sent_draft(&record_id)?)).await
    }
}

/// Puts the address into its canonical form, and returns what the writer must see before a send.
fn check_post(post: &mut Post) -> Option<Problem> {
    if post.is_truncated {
        return Some(Problem::Other(format!("Nothing was sent. {TRUNCATION_WARNING}")));
    }
    if let Recipient::Address { address, .. } = &mut post.draft.recipient {
        let canonical = match Address::parse(address) {
            Ok(canonical) => canonical.as_str().to_owned(),
            Err(error) => {
                return Some(Problem::Other(format!("The address is not valid: {error}.")));
            }
        };
        let is_canonical = address.trim() == canonical;
        *address = canonical;
        if !is_canonical {
            let text = "Nothing was sent yet. The address below is now in the form that the network uses; check it and send again.";
            return Some(Problem::Other(text.to_owned()));
        }
    }
    (post.draft.note.trim().is_empty() && !post.allows_empty_note).then_some(Problem::EmptyNote)
}
