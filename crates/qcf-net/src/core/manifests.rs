//! Learns the outcome of a submission from manifests. What is downloaded depends on its batches and the
//! abandoned keys alone, and it is searched after the connection has closed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::StreamExt;
use parking_lot::Mutex;
use qcf_protocol::{
    ReadChunk, ReadRequest, Rejection, Request, ServerIndex, VerifiedPage, VerifyError,
    error::StreamError,
    mixing::{
        Manifest, ManifestMatch, ManifestProgress, ManifestQuery, ManifestRange, ManifestReader,
        ManifestState, MixingRequest, MixingResponse, SentSubmission, WORK_LIFETIME_MS,
    },
};
use tokio::sync::OnceCell;

use super::{
    Core, Fault, Operation, Outcome, Refusal, RoundTrips, TimeoutError, Traffic, UnknownCause,
    envelope_upload::to_mixing_response, hedge::READ_DELAY,
};
use crate::blocking::run_blocking;

/// A server whose checkpoint is older cannot say that a batch is unfinished, or lying servers could
/// withhold a receipt with an old state.
const MAX_CHECKPOINT_AGE_MS: u64 = 10_000;
/// The hedging delay of a download. Its first chunk may wait behind a fetch's responses on a slow link,
/// where a second stream would repeat every chunk.
const STREAM_DELAY: RoundTrips = RoundTrips(24);

/// The result of [`Core::resolve_submission`].
pub struct Resolution {
    /// One for each record. If one is [`Outcome::Unknown`], all are.
    pub outcomes: Vec<Outcome>,
    /// The submission with its acceptance, if only this call has got that.
    pub accepted: Option<SentSubmission>,
    /// Whether the servers have deleted a manifest, so that a record is [`Outcome::Unresolvable`].
    pub has_deleted_manifest: bool,
    pub traffic: Traffic,
}

/// The manifest of a query, or the outcome of its records if there is none yet, or no more.
type ManifestResult = Result<Manifest, Outcome>;
/// The error says why the outcome is unknown.
type SharedResult = Result<Arc<ManifestResult>, UnknownCause>;

/// Lets concurrent calls ask for each manifest once. It also keeps a failure, so a retry needs a new one.
#[derive(Default)]
pub struct SharedManifests(Mutex<Vec<(ManifestQuery, Arc<OnceCell<SharedResult>>)>>);

impl SharedManifests {
    fn get_cell(&self, query: &ManifestQuery) -> Arc<OnceCell<SharedResult>> {
        let mut cells = self.0.lock();
        if let Some((_, cell)) = cells.iter().find(|(other, _)| other == query) {
            return cell.clone();
        }
        let cell = Arc::<OnceCell<_>>::default();
        cells.push((*query, cell.clone()));
        cell
    }
}

impl Core {
    /// Asks once, on a connection of its own, and drops `guard` with it. `time_ms` is an agreed time that
    /// has passed. The outcomes are [`Outcome::Unknown`] only for reasons that apply to a whole batch, or
    /// for a missing acceptance, which the servers know of.
    ///
    /// It continues the downloads of `progress`, and adds each page as it arrives.
    pub async fn resolve_submission<G>(
        &self,
        sent: &SentSubmission,
        time_ms: u64,
        progress: &Mutex<ManifestProgress>,
        guard: G,
    ) -> Resolution {
        self.resolve_with_shared(sent, time_ms, progress, &SharedManifests::default(), guard).await
    }

    /// Like [`Self::resolve_submission`], and downloads nothing that another call with `shared` does.
    pub async fn resolve_with_shared<G>(
        &self,
        sent: &SentSubmission,
        time_ms: u64,
        progress: &Mutex<ManifestProgress>,
        shared: &SharedManifests,
        guard: G,
    ) -> Resolution {
        let (operation, end_ms) = (self.start_operation(), sent.get_first_slot().end_ms);
        // No block takes the submission any more, so this only asks whether one has.
        let is_stored = (end_ms..end_ms + WORK_LIFETIME_MS).contains(&time_ms);
        let (accepted, failure) = match is_stored && !sent.is_accepted() {
            true => match operation.request_acceptance(sent, &Default::default()).await {
                Ok(accepted) => (Some(accepted), None),
                Err(error) => (None, Some(error)),
            },
            false => (None, None),
        };
        let sent = accepted.as_ref().unwrap_or(sent).clone();
        let record_count = sent.get_record_count();
        let manifests = operation.download_manifests(&sent, time_ms, progress, shared).await;
        let traffic = operation.get_traffic();
        drop((operation, guard));
        let has_deleted_manifest =
            manifests.as_ref().is_ok_and(|results| results.values().any(|it| it.is_err()));
        let outcomes = match manifests {
            Ok(manifests) => {
                let core = self.clone();
                // On another thread, since this one may be the one that closes the connection.
                Ok(run_blocking(move || core.search_manifests(&sent, &manifests)).await)
            }
            Err(cause) => Err(cause),
        };
        let outcomes = outcomes.and_then(|outcomes| match failure {
            // The servers have its acceptance, without which a receipt would convince nobody else.
            Some(error) if outcomes.iter().any(|it| matches!(it, Outcome::Saved(_))) => {
                Err(UnknownCause::Collection(error))
            }
            _ => Ok(outcomes),
        });
        let outcomes = outcomes.unwrap_or_else(|cause| vec![Outcome::Unknown(cause); record_count]);
        Resolution { outcomes, accepted, has_deleted_manifest, traffic }
    }

    /// `manifests` has each slot of `sent`.
    fn search_manifests(
        &self,
        sent: &SentSubmission,
        manifests: &BTreeMap<u64, Arc<ManifestResult>>,
    ) -> Vec<Outcome> {
        let is_listed = |index| {
            let mut finished =
                manifests.values().filter_map(|result| result.as_ref().as_ref().ok());
            finished.any(|manifest| sent.is_listed(index, manifest))
        };
        let search_record = |index| match &*manifests[&sent.get_manifest_query(index).slot.number] {
            Ok(manifest) => match sent.search_manifest(index, manifest) {
                ManifestMatch::Saved(proof) => {
                    let checkpoint = manifest.get_view().get_checkpoint().clone();
                    let receipt = proof.verify_under(&self.get_network(), checkpoint);
                    receipt.map_or(Outcome::Unresolvable, |it| Outcome::Saved(Box::new(it)))
                }
                // Someone has submitted it again, so it is saved without a receipt.
                ManifestMatch::Absent if is_listed(index) => Outcome::Unresolvable,
                ManifestMatch::Absent if sent.is_accepted() => {
                    Outcome::Refused(Refusal::BatchAbandoned)
                }
                ManifestMatch::Absent => Outcome::Refused(Refusal::NotInSlot),
                ManifestMatch::Ambiguous | ManifestMatch::Uncertain => Outcome::Unresolvable,
            },
            Err(outcome) => outcome.clone(),
        };
        (0..sent.get_record_count()).map(search_record).collect()
    }
}

impl Operation {
    /// Returns the result of each slot that can have a record of `sent`, by its number, once all of them are finished.
    async fn download_manifests(
        &self,
        sent: &SentSubmission,
        time_ms: u64,
        progress: &Mutex<ManifestProgress>,
        shared: &SharedManifests,
    ) -> Result<BTreeMap<u64, Arc<ManifestResult>>, UnknownCause> {
        loop {
            let queries = sent.list_manifest_queries(&self.get_network());
            let mut manifests = BTreeMap::new();
            // Batches finish in the order of their slots, so nothing is downloaded before the last has.
            for query in queries.iter().rev() {
                let download = async || match self.download_manifest(query, time_ms, progress).await
                {
                    Ok(Err(Outcome::Unknown(cause))) => Err(cause),
                    Ok(result) => Ok(Arc::new(result)),
                    Err(error) => Err(UnknownCause::Collection(error.into())),
                };
                let result = shared.get_cell(query).get_or_init(download).await.clone()?;
                manifests.insert(query.slot.number, result);
            }
            // The checkpoint of a manifest can bring the change that abandons the key.
            if queries == sent.list_manifest_queries(&self.get_network()) {
                return Ok(manifests);
            }
        }
    }

    /// The inner error is the outcome if there is no whole manifest yet, or no more. For the other
    /// arguments, see [`Core::resolve_submission`].
    pub async fn download_manifest(
        &self,
        query: &ManifestQuery,
        time_ms: u64,
        progress: &Mutex<ManifestProgress>,
    ) -> Result<ManifestResult, TimeoutError> {
        let network = self.get_network();
        let periods = network.get_schedule().get_retained_periods(time_ms);
        let resumed = progress.lock().resume_download(&network, query);
        if let Some(reader) = resumed.filter(|_| query.slot.period >= *periods.start())
            && let Ok(manifest) = self.read_manifest(reader, query, progress).await?
        {
            return Ok(Ok(manifest));
        }
        // Each pass but the last adds a server that has lied.
        let mut faulty_servers = BTreeSet::new();
        loop {
            progress.lock().remove_download(query);
            let attempt = |server| {
                let is_faulty = faulty_servers.contains(&server);
                async move {
                    match is_faulty {
                        true => Err(Fault::UNEXPECTED_RESPONSE),
                        false => self.find_manifest(server, query, time_ms).await,
                    }
                }
            };
            let (server, (range, state)) =
                self.run_hedged("a manifest", READ_DELAY, attempt).await?;
            let reader = match state {
                ManifestState::Unfinished => {
                    return Ok(Err(Outcome::Unknown(UnknownCause::BatchUnfinished)));
                }
                ManifestState::Deleted => return Ok(Err(Outcome::Unresolvable)),
                ManifestState::Finished(reader) => *reader,
            };
            progress.lock().start_download(query, range);
            match self.read_manifest(reader, query, progress).await? {
                Ok(manifest) => return Ok(Ok(manifest)),
                Err(error) => self.record_fault(server, error.into()),
            }
            faulty_servers.insert(server);
        }
    }

    async fn find_manifest(
        &self,
        server: ServerIndex,
        query: &ManifestQuery,
        time_ms: u64,
    ) -> Result<(ManifestRange, ManifestState), Fault> {
        let batches = query.get_batches();
        let request =
            MixingRequest::FindManifests { first: *batches.start(), last: *batches.end() };
        let response = self.call(server, &Request::Mixing(Box::new(request))).await?;
        let MixingResponse::Manifests(range) = to_mixing_response(response)? else {
            return Err(Fault::UNEXPECTED_RESPONSE);
        };
        let checkpoint = self.verify_checkpoint(server, &range.checkpoint).await?;
        let is_old = checkpoint.get_header().time_ms + MAX_CHECKPOINT_AGE_MS < time_ms;
        match range.clone().verify_under(&self.get_network(), checkpoint, &query.slot, batches)? {
            ManifestState::Unfinished if is_old => Err(Rejection::Unavailable.into()),
            state => Ok((range, state)),
        }
    }

    /// The inner error shows that the positions which `reader` was created with are false.
    async fn read_manifest(
        &self,
        reader: ManifestReader,
        query: &ManifestQuery,
        progress: &Mutex<ManifestProgress>,
    ) -> Result<Result<Manifest, VerifyError>, TimeoutError> {
        // A manifest is large, so one server at a time sends it, from where the others have stopped.
        let (operation, reader) = (self.with_hedge_width(1), Mutex::new(reader));
        let on_page = |page: &VerifiedPage| progress.lock().add_page(query, page);
        while reader.lock().get_next_range().is_some() {
            let attempt = |server| operation.read_manifest_range(server, &reader, on_page);
            if let (_, Err(error)) =
                operation.run_hedged("a manifest", STREAM_DELAY, attempt).await?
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
        on_page: impl Fn(&VerifiedPage),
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
                    if let Err(error) = reader.lock().add_page(page.clone()) {
                        return Ok(Err(error));
                    }
                    on_page(&page);
                }
                (ReadChunk::Rejected(rejection), _) => return Err(rejection.into()),
                _ => return Err(Fault::UNEXPECTED_RESPONSE),
            }
        }
        Ok(Ok(()))
    }
}
