//! Requests and replies, through the durable outbox.

use futures::{StreamExt, TryStreamExt, stream};
use qcf_protocol::{
    Address, Digest, LogId, Submission,
    registration::NamedSender,
    reply::{ReplyKey, SessionKey},
};
use tokio::time::{Instant, timeout_at};

use super::Client;
use crate::{
    Error, InputError, Mailbox, MessageKind, Note, OutboxEntry, SendStatus,
    core::{FreshCheckpoint, Operation, Outcome, Refusal, Traffic, Unanswered},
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
enum Draft {
    Request { submission: Submission, key: ReplyKey, is_named: bool },
    Reply { submission: Submission, session_key: SessionKey },
}

impl Client {
    /// Sends an anonymous request. It needs no registration, and replies arrive in
    /// [`Mailbox::Reply`].
    pub async fn send(&self, recipient: &Address, note: &Note) -> Result<SendReport, Error> {
        self.send_draft(Some(recipient.clone()), |checkpoint| {
            let (submission, key) = checkpoint.create_request(recipient, note);
            Ok(Draft::Request { submission, key, is_named: false })
        })
        .await
    }

    /// Sends a request that proves the profile's address. The proof leaves room for about 95 bytes
    /// of address and note together. Replies arrive in [`Mailbox::Own`].
    pub async fn send_named(&self, recipient: &Address, note: &Note) -> Result<SendReport, Error> {
        let identity = self
            .profile
            .run_blocking(|profile| profile.read(|transaction| transaction.get::<Identity>(&())));
        let identity = identity.await?.ok_or(InputError::NotRegistered)?;
        let device_key = identity.get_device_key();
        let sender = NamedSender {
            address: &identity.address,
            certificate: &identity.certificate,
            device_key: &device_key,
        };
        sender.check_note_size(note.as_str().len()).map_err(InputError::from)?;
        self.send_draft(Some(recipient.clone()), |checkpoint| {
            let (submission, key) = checkpoint.create_named_request(sender, recipient, note)?;
            Ok(Draft::Request { submission, key, is_named: true })
        })
        .await
    }

    /// Answers the fetched request `id`. This tells its sender that the address is registered, so
    /// call it only at the user's command.
    pub async fn reply(&self, id: &Digest, note: &Note) -> Result<SendReport, Error> {
        let id = *id;
        let entry = self.profile.run_blocking(move |profile| {
            profile.read(|transaction| transaction.get::<InboxEntry>(&id))
        });
        let entry = entry.await?.ok_or(InputError::UnknownId)?;
        let (MessageKind::Request { sender }, Some(ticket)) = (entry.message.kind, entry.ticket)
        else {
            return Err(InputError::NotARequest.into());
        };
        self.send_draft(sender.clone(), |checkpoint| {
            let (submission, session_key) =
                checkpoint.create_reply(&ticket, sender.as_ref(), note)?;
            Ok(Draft::Reply { submission, session_key })
        })
        .await
    }

    /// Tries to resolve every unknown outcome, and returns the whole outbox, oldest first.
    pub async fn resolve_outbox(&self) -> Result<Vec<OutboxEntry>, Error> {
        let deadline = self.get_send_deadline();
        let unknown_entries = self.profile.run_blocking(|profile| {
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
            match timeout_at(deadline, self.core.start_operation().resolve(&entry.submission)).await
            {
                Ok(outcome) => self.record_outcome(entry.get_id(), outcome).await.map(drop),
                Err(_) => Ok(()),
            }
        };
        stream::iter(unknown_entries.await?)
            .map(Ok)
            .try_for_each_concurrent(RESOLVE_CONCURRENCY, resolve_entry)
            .await?;
        Ok(self.profile.run_blocking(|profile| profile.list_outbox()).await?)
    }

    async fn send_draft(
        &self,
        address: Option<Address>,
        create_draft: impl FnOnce(&FreshCheckpoint) -> Result<Draft, InputError>,
    ) -> Result<SendReport, Error> {
        let deadline = self.get_send_deadline();
        let operation = self.core.start_operation();
        let checkpoint = match operation.get_fresh_checkpoint().await {
            Ok(checkpoint) => checkpoint,
            Err(unanswered) => {
                let (outcome, traffic) =
                    (Outcome::Refused(Refusal::NeverSent(unanswered)), operation.get_traffic());
                return Ok(SendReport {
                    outcome,
                    id: None,
                    log: None,
                    address,
                    session_key: None,
                    traffic,
                });
            }
        };
        let entry = self.store_draft(create_draft(&checkpoint)?, address).await?;
        checkpoint.wait_for_submit_time().await;
        let outcome = submit_until(&operation, &entry.submission, deadline).await;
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
            id: Some(entry.get_id()),
            log: Some(entry.get_log()),
            address: entry.address,
            session_key: entry.session_key.filter(|_| !matches!(outcome, Outcome::Refused(_))),
            outcome,
            traffic: operation.get_traffic(),
        })
    }

    /// Returns once the record is on disk.
    async fn store_draft(
        &self,
        draft: Draft,
        address: Option<Address>,
    ) -> Result<OutboxEntry, Error> {
        let (entry, request) = match draft {
            Draft::Request { submission, key, is_named } => {
                let id = submission.compute_id();
                let mailbox = if is_named { Mailbox::Own } else { Mailbox::Reply(id) };
                (
                    OutboxEntry::new(submission, address, None),
                    Some(OpenRequest { id, mailbox, key }),
                )
            }
            Draft::Reply { submission, session_key } => {
                (OutboxEntry::new(submission, address, Some(session_key)), None)
            }
        };
        let network = self.core.get_network();
        let stored = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                transaction.store_network(&network)?;
                if let Some(request) = &request {
                    transaction.open_request(request, entry.get_log().period)?;
                }
                transaction.put(&entry).map(|()| entry)
            })
        });
        Ok(stored.await?)
    }

    async fn record_outcome(&self, id: Digest, outcome: Outcome) -> Result<bool, Error> {
        let network = self.core.get_network();
        let recorded = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                transaction.store_network(&network)?;
                transaction.record_outcome(&id, &outcome)
            })
        });
        Ok(recorded.await?)
    }

    /// Allows both steps their timeout, and a little for a search of the log: 27 s by default.
    fn get_send_deadline(&self) -> Instant {
        Instant::now() + self.core.get_timing().timeout * 9 / 4
    }
}

async fn submit_until(
    operation: &Operation,
    submission: &Submission,
    deadline: Instant,
) -> Outcome {
    let timeout = deadline.saturating_duration_since(Instant::now());
    let outcome = timeout_at(deadline, operation.submit(submission)).await;
    outcome.unwrap_or(Outcome::Unknown(Unanswered {
        subject: "a receipt",
        timeout,
        last_fault: None,
    }))
}
