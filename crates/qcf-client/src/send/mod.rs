//! Requests and replies, through the durable outbox.

mod attempt;
mod deletion;
mod drafts;
mod outbox;

use std::{
    future::ready,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::{StreamExt, TryStreamExt, stream};
use qcf_protocol::{
    Address, Digest, LogId, Submission,
    registration::NamedSender,
    reply::{ReplyKey, SessionKey},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

pub use self::{
    deletion::Deletion,
    drafts::{Draft, DraftStatus, Recipient},
    outbox::{OutboxEntry, SendStatus},
};
use crate::{
    Client, CreateRecord, Error, InputError, Mailbox, MessageKind, Note,
    core::{FreshCheckpoint, MAX_CALL_DURATION, Outcome, Refusal, Traffic},
    profile::{Identity, InboxEntry, OpenRequest},
};

/// The unknown outcomes that are resolved at once.
const RESOLVE_CONCURRENCY: usize = 16;

/// The result of a request or reply.
#[derive(Clone, Debug)]
#[non_exhaustive]
#[must_use = "the record is saved only if `outcome` says so"]
pub struct SendReport {
    pub outcome: Outcome,
    /// The id under which the profile keeps the note, and sends it again after a refusal.
    pub draft_id: Digest,
    /// The record's id and log. `None` if no fresh checkpoint came, so that no record was created.
    pub id: Option<Digest>,
    pub log: Option<LogId>,
    /// The recipient; `None` for the reply to an anonymous request.
    pub address: Option<Address>,
    /// Present for a reply that was not refused.
    pub session_key: Option<SessionKey>,
    pub traffic: Traffic,
}

/// A record, with what the profile keeps about it.
enum SealedDraft {
    Request { submission: Submission, key: ReplyKey, is_named: bool },
    Reply { submission: Submission, session_key: SessionKey },
}

impl Client {
    /// Sends an anonymous request. It needs no registration, and replies arrive in
    /// [`Mailbox::Reply`].
    pub async fn send(&self, recipient: &Address, note: &Note) -> Result<SendReport, Error> {
        self.send_draft(&create_request_draft(recipient, note, false)).await
    }

    /// Sends a request that proves the profile's address. The proof leaves room for about 95 bytes
    /// of address and note together. Replies arrive in [`Mailbox::Own`].
    pub async fn send_named(&self, recipient: &Address, note: &Note) -> Result<SendReport, Error> {
        self.send_draft(&create_request_draft(recipient, note, true)).await
    }

    /// Answers the fetched request `id`. This tells its sender that the address is registered, so
    /// call it only at the user's command.
    pub async fn reply(&self, id: &Digest, note: &Note) -> Result<SendReport, Error> {
        self.send_draft(&Draft::new(Recipient::SenderOf { request_id: *id }, note.as_str())).await
    }

    /// Sends a request or a reply. The profile keeps `draft` from before the first network call,
    /// whatever the outcome. Fails if `draft.id` has another status than [`DraftStatus::Unsent`].
    pub async fn send_draft(&self, draft: &Draft) -> Result<SendReport, Error> {
        let note = Note::new(draft.note.as_str())?;
        match &draft.recipient {
            Recipient::Address { address, is_named } => {
                let recipient = Address::parse(address).map_err(InputError::from)?;
                if *is_named {
                    return self.send_named_request(draft, &recipient, &note).await;
                }
                self.send_record(draft, Some(recipient.clone()), |checkpoint| {
                    let (submission, key) = checkpoint.create_request(&recipient, &note);
                    Ok(SealedDraft::Request { submission, key, is_named: false })
                })
                .await
            }
            Recipient::SenderOf { request_id } => self.send_reply(draft, *request_id, &note).await,
        }
    }

    /// Tries to resolve every unknown outcome, and returns the whole outbox, oldest first. Once an
    /// attempt has timed out, or after [`MAX_CALL_DURATION`], the others wait for the next call.
    pub async fn resolve_outbox(&self) -> Result<Vec<OutboxEntry>, Error> {
        self.check_proxy().await?;
        let (deadline, has_timed_out) =
            (Instant::now() + MAX_CALL_DURATION, &AtomicBool::new(false));
        let unknown_entries = self.get_profile().run_blocking(|profile| {
            profile.write(|transaction| {
                let mut entries = transaction.list::<OutboxEntry>()?;
                entries.retain(|entry| entry.status == SendStatus::Unknown);
                for entry in entries.iter_mut().filter(|entry| !entry.is_resubmitted) {
                    entry.is_resubmitted = true;
                    transaction.put(entry)?;
                }
                Ok(entries)
            })
        });
        let resolve_entry = |entry: OutboxEntry| async move {
            let outcome = self.resolve_entry(&entry, deadline).await?;
            has_timed_out.fetch_or(matches!(outcome, None | Some(Outcome::Unknown(_))), Relaxed);
            match outcome {
                Some(outcome) => self.record_outcome(entry.get_id(), outcome).await.map(drop),
                None => Ok(()),
            }
        };
        let resolve_entries = stream::iter(unknown_entries.await?)
            .take_while(|_| ready(!has_timed_out.load(Relaxed)))
            .map(Ok)
            .try_for_each_concurrent(RESOLVE_CONCURRENCY, resolve_entry);
        self.store_links_during(resolve_entries).await?;
        Ok(self.get_profile().run_blocking(|profile| profile.list_outbox()).await?)
    }

    /// Returns `None` at `deadline`. The search of the log is stored as it advances, so that the
    /// next call continues it.
    async fn resolve_entry(
        &self,
        entry: &OutboxEntry,
        deadline: Instant,
    ) -> Result<Option<Outcome>, Error> {
        let id = entry.get_id();
        let search = self.get_profile().run_blocking(move |profile| {
            profile.read(|transaction| transaction.get_outcome_search(&id))
        });
        let search = search.await?;
        let (sender, mut receiver) = watch::channel(search);
        let resolve = async {
            let operation = self.get_core().start_operation();
            let on_step = move |search| _ = sender.send(search);
            let resolve = operation.resolve_from(&entry.submission, search, on_step);
            Ok(timeout_at(deadline, resolve).await.ok())
        };
        let store_steps = async {
            while receiver.changed().await.is_ok() {
                let search = *receiver.borrow_and_update();
                let stored = self.get_profile().run_blocking(move |profile| {
                    profile.write(|transaction| transaction.store_outcome_search(id, search))
                });
                stored.await?;
            }
            Ok(())
        };
        tokio::try_join!(resolve, store_steps).map(|(outcome, ())| outcome)
    }

    async fn send_named_request(
        &self,
        draft: &Draft,
        recipient: &Address,
        note: &Note,
    ) -> Result<SendReport, Error> {
        let identity = self
            .get_profile()
            .run_blocking(|profile| profile.read(|transaction| transaction.get::<Identity>(&())));
        let identity = identity.await?.ok_or(InputError::NotRegistered)?;
        let device_key = identity.get_device_key();
        let sender = NamedSender {
            address: &identity.address,
            certificate: &identity.certificate,
            device_key: &device_key,
        };
        sender.check_note_size(note.as_str().len()).map_err(InputError::from)?;
        self.send_record(draft, Some(recipient.clone()), |checkpoint| {
            let (submission, key) = checkpoint.create_named_request(sender, recipient, note)?;
            Ok(SealedDraft::Request { submission, key, is_named: true })
        })
        .await
    }

    async fn send_reply(
        &self,
        draft: &Draft,
        request_id: Digest,
        note: &Note,
    ) -> Result<SendReport, Error> {
        let entry = self.get_profile().run_blocking(move |profile| {
            profile.read(|transaction| transaction.get::<InboxEntry>(&request_id))
        });
        let entry = entry.await?.ok_or(InputError::UnknownId)?;
        let (MessageKind::Request { sender }, Some(ticket)) = (entry.message.kind, entry.ticket)
        else {
            return Err(InputError::NotARequest.into());
        };
        self.send_record(draft, sender.clone(), |checkpoint| {
            let (submission, session_key) =
                checkpoint.create_reply(&ticket, sender.as_ref(), note)?;
            Ok(SealedDraft::Reply { submission, session_key })
        })
        .await
    }

    async fn send_record(
        &self,
        draft: &Draft,
        address: Option<Address>,
        seal_draft: impl FnOnce(&FreshCheckpoint) -> Result<SealedDraft, InputError>,
    ) -> Result<SendReport, Error> {
        self.check_proxy().await?;
        let stored_draft = draft.clone();
        let attempt = self.get_profile().run_blocking(move |profile| {
            profile.write(|transaction| match &stored_draft.recipient {
                // A deletion of the request after this transaction cancels the reply.
                Recipient::SenderOf { request_id }
                    if transaction.get::<InboxEntry>(request_id)?.is_none() =>
                {
                    Ok(Err(InputError::UnknownId))
                }
                _ => transaction.start_sending(&stored_draft),
            })
        });
        let attempt = attempt.await??;
        let operation = self.get_core().start_operation();
        let checkpoint = tokio::select! {
            checkpoint = self.store_links_during(operation.get_fresh_checkpoint()) => checkpoint,
            () = attempt.wait_for_cancellation() => return Err(InputError::DraftDeleted.into()),
        };
        let checkpoint = match checkpoint {
            Ok(checkpoint) => checkpoint,
            Err(unanswered) => {
                let (outcome, traffic) =
                    (Outcome::Refused(Refusal::NeverSent(unanswered)), operation.get_traffic());
                return Ok(SendReport {
                    outcome,
                    draft_id: draft.id,
                    id: None,
                    log: None,
                    address,
                    session_key: None,
                    traffic,
                });
            }
        };
        let entry = self.store_record(draft.clone(), seal_draft(&checkpoint)?, address).await?;
        checkpoint.wait_for_submit_time().await;
        let outcome = operation.complete_send(&entry.submission).await;
        let traffic = operation.get_traffic();
        drop(operation);
        // If the profile fails now, the entry stays unknown and resolves later. An error would hide
        // a receipt, and make the user send the note twice.
        let outcome = match self.record_outcome(entry.get_id(), outcome.clone()).await {
            Ok(true) => outcome,
            Ok(false) | Err(_) => match outcome {
                Outcome::Refused(Refusal::NeverSent(unanswered)) => Outcome::Unknown(unanswered),
                outcome => outcome,
            },
        };
        Ok(SendReport {
            draft_id: draft.id,
            id: Some(entry.get_id()),
            log: Some(entry.get_log()),
            address: entry.address,
            session_key: entry.session_key.filter(|_| !matches!(outcome, Outcome::Refused(_))),
            outcome,
            traffic,
        })
    }

    /// Returns once the record is on disk.
    async fn store_record(
        &self,
        draft: Draft,
        sealed: SealedDraft,
        address: Option<Address>,
    ) -> Result<OutboxEntry, Error> {
        let (entry, request) = match sealed {
            SealedDraft::Request { submission, key, is_named } => {
                let id = submission.compute_id();
                let mailbox = if is_named { Mailbox::Own } else { Mailbox::Reply(id) };
                (
                    OutboxEntry::new(submission, address, None),
                    Some(OpenRequest { id, mailbox, key }),
                )
            }
            SealedDraft::Reply { submission, session_key } => {
                (OutboxEntry::new(submission, address, Some(session_key)), None)
            }
        };
        let network = self.get_core().get_network();
        let stored = self.get_profile().run_blocking(move |profile| {
            profile.write(|transaction| {
                if let Err(error) = transaction.attach_draft(draft, entry.get_id())? {
                    return Ok(Err(error));
                }
                transaction.store_network(&network)?;
                if let Some(request) = &request {
                    transaction.open_request(request, entry.get_log().period)?;
                }
                transaction.put(&entry).map(|()| Ok(entry))
            })
        });
        Ok(stored.await??)
    }

    async fn record_outcome(&self, id: Digest, outcome: Outcome) -> Result<bool, Error> {
        let network = self.get_core().get_network();
        let recorded = self.get_profile().run_blocking(move |profile| {
            profile.write(|transaction| {
                transaction.store_network(&network)?;
                transaction.record_outcome(&id, &outcome)
            })
        });
        Ok(recorded.await?)
    }
}

fn create_request_draft(recipient: &Address, note: &Note, is_named: bool) -> Draft {
    Draft::new(
        Recipient::Address { address: recipient.as_str().to_owned(), is_named },
        note.as_str(),
    )
}
