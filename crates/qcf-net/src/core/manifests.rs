//! Learns the outcome of an envelope from manifests. What is downloaded depends on the batch alone,
//! and it is searched after the connection has closed.

use std::collections::BTreeSet;

use futures::StreamExt;
use parking_lot::Mutex;
use qcf_protocol::{
    ReadChunk, ReadRequest, Rejection, Request, ServerIndex, VerifyError,
    error::StreamError,
    mixing::{
        Manifest, ManifestMatch, ManifestReader, ManifestState, MixingRequest, MixingResponse,
        SentEnvelope, WORK_LIFETIME_MS,
    },
};

use super::{
    Core, Fault, MixError, Operation, Outcome, Refusal, TimeoutError, Traffic, UnknownCause,
    envelope_upload::to_mixing_response,
    hedge::{COMMIT_DELAY, READ_DELAY},
};
use crate::blocking::run_blocking;

/// A server whose checkpoint is older cannot say that a batch is unfinished, or lying servers could
/// withhold a receipt with an old state.
const MAX_CHECKPOINT_AGE_MS: u64 = 10_000;

/// The result of [`Core::resolve_envelope`].
pub struct Resolution {
    pub outcome: Outcome,
    /// The envelope with its acceptance, if only this call has got that.
    pub accepted: Option<SentEnvelope>,
    pub traffic: Traffic,
}

impl Core {
    /// Asks once, on a connection of its own, and drops `guard` with it. `time_ms` is an agreed time that
    /// has passed. The outcome is [`Outcome::Unknown`] only for reasons that apply to the whole batch, or
    /// for a missing acceptance, which the servers know of.
    pub async fn resolve_envelope<G>(
        &self,
        envelope: &SentEnvelope,
        time_ms: u64,
        guard: G,
    ) -> Resolution {
        let (operation, end_ms) = (self.start_operation(), envelope.get_slot().end_ms);
        // No block takes the envelope any more, so this only asks whether one has.
        let is_stored = (end_ms..end_ms + WORK_LIFETIME_MS).contains(&time_ms);
        let (accepted, failure) = match is_stored && !envelope.is_accepted() {
            true => match operation.request_acceptance(envelope, &Default::default()).await {
                Ok(accepted) => (Some(accepted), None),
                Err(error) => (None, Some(error)),
            },
            false => (None, None),
        };
        let envelope = accepted.as_ref().unwrap_or(envelope).clone();
        let manifest = operation.download_manifest(&envelope, time_ms).await;
        let traffic = operation.get_traffic();
        drop((operation, guard));
        let outcome = match manifest {
            Ok(Ok(manifest)) => {
                let core = self.clone();
                // On another thread, since this one may be the one that closes the connection.
                run_blocking(move || core.search_manifest(&envelope, &manifest)).await
            }
            Ok(Err(outcome)) => outcome,
            Err(error) => Outcome::Unknown(UnknownCause::Collection(MixError::from_timeout(error))),
        };
        let outcome = match (outcome, failure) {
            // The servers have its acceptance, without which the receipt would convince nobody else.
            (Outcome::Saved(_), Some(error)) => Outcome::Unknown(UnknownCause::Collection(error)),
            (outcome, _) => outcome,
        };
        Resolution { outcome, accepted, traffic }
    }

    fn search_manifest(&self, envelope: &SentEnvelope, manifest: &Manifest) -> Outcome {
        match envelope.search_manifest(manifest) {
            ManifestMatch::Saved(proof) => {
                let checkpoint = manifest.get_view().get_checkpoint().clone();
                let receipt = proof.verify_under(&self.get_network(), checkpoint);
                receipt.map_or(Outcome::Unresolvable, |it| Outcome::Saved(Box::new(it)))
            }
            ManifestMatch::Absent => Outcome::Refused(Refusal::NotInSlot),
            ManifestMatch::Ambiguous => Outcome::Unresolvable,
        }
    }
}

impl Operation {
    /// The inner error is the outcome if there is no whole manifest yet, or no more.
    async fn download_manifest(
        &self,
        envelope: &SentEnvelope,
        time_ms: u64,
    ) -> Result<Result<Manifest, Outcome>, TimeoutError> {
        // Each pass but the last adds a server that has lied.
        let mut faulty_servers = BTreeSet::new();
        loop {
            let attempt = |server| {
                let is_faulty = faulty_servers.contains(&server);
                async move {
                    match is_faulty {
                        true => Err(Fault::UNEXPECTED_RESPONSE),
                        false => self.find_manifest(server, envelope, time_ms).await,
                    }
                }
            };
            let (server, state) = self.run_hedged("a manifest", READ_DELAY, attempt).await?;
            let reader = match state {
                ManifestState::Unfinished => {
                    return Ok(Err(Outcome::Unknown(UnknownCause::BatchUnfinished)));
                }
                ManifestState::Deleted => return Ok(Err(Outcome::Unresolvable)),
                ManifestState::Finished(reader) => *reader,
            };
            match self.read_manifest(reader).await? {
                Ok(manifest) => return Ok(Ok(manifest)),
                Err(error) => self.record_fault(server, error.into()),
            }
            faulty_servers.insert(server);
        }
    }

    async fn find_manifest(
        &self,
        server: ServerIndex,
        envelope: &SentEnvelope,
        time_ms: u64,
    ) -> Result<ManifestState, Fault> {
        let batches = envelope.get_batches();
        let request =
            MixingRequest::FindManifests { first: *batches.start(), last: *batches.end() };
        let response = self.call(server, &Request::Mixing(Box::new(request))).await?;
        let MixingResponse::Manifests(range) = to_mixing_response(response)? else {
            return Err(Fault::UNEXPECTED_RESPONSE);
        };
        let checkpoint = self.verify_checkpoint(server, &range.checkpoint).await?;
        let is_old = checkpoint.get_header().time_ms + MAX_CHECKPOINT_AGE_MS < time_ms;
        match range.verify_under(&self.get_network(), checkpoint, envelope.get_slot(), batches)? {
            ManifestState::Unfinished if is_old => Err(Rejection::Unavailable.into()),
            state => Ok(state),
        }
    }

    /// The inner error shows that the positions which `reader` was created with are false.
    async fn read_manifest(
        &self,
        reader: ManifestReader,
    ) -> Result<Result<Manifest, VerifyError>, TimeoutError> {
        // A manifest is large, so one server at a time sends it, from where the others have stopped.
        let (operation, reader) = (self.with_hedge_width(1), Mutex::new(reader));
        while reader.lock().get_next_range().is_some() {
            let attempt = |server| operation.read_manifest_range(server, &reader);
            if let (_, Err(error)) =
                operation.run_hedged("a manifest", COMMIT_DELAY, attempt).await?
            {
                return Ok(Err(error));
            }
        }
        Ok(Ok(reader.into_inner().finish().expect("no range is left")))
    }

    async fn read_manifest_range(
        &self,
        server: ServerIndex,
        reader: &Mutex<ManifestReader>,
    ) -> Result<Result<(), VerifyError>, Fault> {
        let Some((head, range)) = reader.lock().get_next_range() else { return Ok(Ok(())) };
        let mut chunks = self.open_stream(server, &ReadRequest::Range(range)).await?;
        let (mut index, mut position) = (None, range.start);
        while position < range.end {
            match (chunks.next().await.ok_or(VerifyError::Stream(StreamError::EarlyEnd))??, &index)
            {
                (ReadChunk::Index(received), None) => index = Some(received.verify(&head, range)?),
                (ReadChunk::Records(records), Some(index)) => {
                    let page = index.verify_chunk(position, records)?;
                    position = page.get_positions().end;
                    if let Err(error) = reader.lock().add_page(page) {
                        return Ok(Err(error));
                    }
                }
                (ReadChunk::Rejected(rejection), _) => return Err(rejection.into()),
                _ => return Err(Fault::UNEXPECTED_RESPONSE),
            }
        }
        Ok(Ok(()))
    }
}
