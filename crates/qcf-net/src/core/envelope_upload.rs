//! A sender's calls to the servers: for the terms of a send, and for the acceptance of her envelopes.

use std::time::Duration;

use qcf_protocol::{
    Header, Nonce, Request, Response, ServerIndex,
    mixing::{
        MixingRequest, MixingResponse, SentSubmission, SlotKey, TermsRequest, UploadOffer,
        VerifiedSendTerms, WorkBeacon,
    },
    registration::RevocationList,
};
use rand::RngExt;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{
    Fault, FreshCheckpoint, Operation, RoundTrips, SendFailure, TimeoutError, UploadError,
    device_sleep::SleepMeter,
    hedge::COMMIT_DELAY,
    picker::create_retry_backoff,
    revocation_pages::{MAX_UNPAGED_COUNT, needs_pages},
    submit::Attempts,
};

/// Covers the age of a checkpoint at its arrival, and an upload's way to a server.
const UPLOAD_LEAD: RoundTrips = RoundTrips(10);
/// A slot must stay open for this long after the upload starts: three hedge rounds or a leader's crash,
/// and a block. An envelope that has left and misses its slot is refused, and costs the user a new send.
/// Congestion does not triple it like a hedging delay, since one late timer would then cost a send 6 s.
pub(super) const MIN_SLOT_LEAD: RoundTrips = RoundTrips(30);
/// And for this many times the duration of the call for the terms, which waits for a block too.
const TERMS_DURATION_FACTOR: u32 = 3;
/// And for half of a long slot. Each of the two counts for this many timeouts at most.
pub(super) const MAX_LEAD_TIMEOUT_COUNT: u32 = 2;

/// Terms that are provably newer than the call that asked for them.
pub struct FreshTerms {
    pub checkpoint: FreshCheckpoint,
    terms: VerifiedSendTerms,
    pub(super) call_duration: Duration,
    /// The server that has given them, and its offer.
    pub(super) server: ServerIndex,
    pub(super) offer: UploadOffer,
}

enum TermsAnswer {
    Terms(Box<FreshTerms>),
    /// The terms have omitted the revocations up to this header, which are too many.
    ListNeeded(Box<Header>),
}

impl FreshTerms {
    pub fn get_beacon(&self) -> WorkBeacon {
        self.terms.get_view().get_view().beacon
    }

    pub fn get_revocations(&self) -> &RevocationList {
        self.terms.get_revocations()
    }

    /// The batches of every earlier slot are appended or abandoned.
    pub fn get_first_unfinished_slot(&self) -> u64 {
        self.terms.get_view().get_view().first_unfinished_batch.slot
    }

    pub fn has_key(&self) -> bool {
        !self.terms.get_view().get_view().keys.is_empty()
    }

    pub fn find_latest_key_number(&self) -> Option<u64> {
        self.terms.get_view().get_view().keys.last().map(|key| key.number)
    }

    /// Returns how long a slot of `length` must stay open after an upload of `operation` starts.
    pub fn compute_lead(&self, operation: &Operation, length: Duration) -> Duration {
        let max_lead = MAX_LEAD_TIMEOUT_COUNT * operation.get_timeout();
        let lead = (TERMS_DURATION_FACTOR * self.call_duration).max(length / 2).min(max_lead);
        lead.max(operation.get_delay(MIN_SLOT_LEAD))
    }

    /// Returns the first `count` consecutive slots with keys that leave their lead to an upload at
    /// `upload_time`.
    pub fn select_slots(
        &self,
        operation: &Operation,
        upload_time: Instant,
        count: usize,
    ) -> Option<Vec<SlotKey>> {
        let slot_keys =
            self.list_slots_with_lead(upload_time, |it| self.compute_lead(operation, it));
        Some(Vec::from_iter(slot_keys.take(count))).filter(|it| it.len() == count)
    }

    /// Returns the consecutive slots with keys, from the first that stays open for `get_lead(its length)` after
    /// `upload_time`.
    pub(super) fn list_slots_with_lead(
        &self,
        upload_time: Instant,
        get_lead: impl Fn(Duration) -> Duration,
    ) -> impl Iterator<Item = SlotKey> {
        let network = self.checkpoint.get_network();
        let get_slot_key = move |number| self.terms.get_slot_key(network, number).ok();
        let mut slot_keys = self.terms.get_open_slots(network).filter_map(get_slot_key);
        let first = slot_keys.find(|SlotKey { slot, .. }| {
            let lead = get_lead(Duration::from_millis(slot.end_ms - slot.start_ms));
            upload_time + lead <= self.checkpoint.to_instant(slot.end_ms)
        });
        first.into_iter().flat_map(|first| first.slot.number..).map_while(get_slot_key)
    }
}

impl Operation {
    /// The request is the same for every sender and recipient.
    pub async fn get_send_terms(&self) -> Result<FreshTerms, TimeoutError> {
        self.get_terms(false).await
    }

    /// Like [`Self::get_send_terms`], without the revocations that the client's reads have brought. It is
    /// for a call that also reads, and so shows how many those are already.
    pub async fn get_sync_terms(&self) -> Result<FreshTerms, TimeoutError> {
        self.get_terms(true).await
    }

    async fn get_terms(&self, is_sync: bool) -> Result<FreshTerms, TimeoutError> {
        loop {
            let known = is_sync.then(|| self.core.get_revocations());
            let watch = self.state.suspension.start_watch();
            let attempt = |server| self.request_terms(server, known.as_ref());
            let (_, terms) = self.run_hedged("a fresh checkpoint", COMMIT_DELAY, attempt).await?;
            match terms {
                // The sync's read needs the same pages, and they are downloaded once.
                TermsAnswer::ListNeeded(header) => drop(self.update_revocations(&header).await?),
                // A response that waited through a suspension would make agreed time lag by as much.
                TermsAnswer::Terms(_) if watch.was_suspended() => {}
                TermsAnswer::Terms(terms) => return Ok(*terms),
            }
        }
    }

    /// Repeats `sent` until a quorum has accepted it, and returns it with that acceptance. No attempt
    /// starts after `deadline`. If no time is left for the first one, the error is
    /// [`SendFailure::SlotClosed`] with nothing sent.
    pub async fn submit_envelopes(
        &self,
        sent: &SentSubmission,
        deadline: Instant,
    ) -> Result<SentSubmission, UploadError> {
        let sleep_meter = SleepMeter::start();
        let get_deadline =
            || deadline.checked_sub(sleep_meter.get_sleep_time()).unwrap_or_else(Instant::now);
        let (mut backoff, mut rng) = (create_retry_backoff(self), self.core.create_schedule_rng());
        let (attempts, mut cause) = (Attempts::default(), None);
        loop {
            let _ = timeout_at(get_deadline(), self.try_connect()).await;
            let was_sent = attempts.was_sent();
            let lead = if was_sent { Duration::ZERO } else { self.get_delay(UPLOAD_LEAD) };
            if Instant::now() + lead >= get_deadline() {
                return Err(UploadError {
                    was_sent,
                    cause: cause.unwrap_or(SendFailure::SlotClosed),
                });
            }
            cause = match self.request_acceptance(sent, &attempts).await {
                Ok(accepted) => return Ok(accepted),
                Err(cause @ SendFailure::SlotClosed) => {
                    return Err(UploadError { was_sent: true, cause });
                }
                Err(cause) => Some(cause),
            };
            sleep_until(get_deadline().min(Instant::now() + backoff.draw_delay(&mut rng))).await;
        }
    }

    /// Tries for one timeout. The error is [`SendFailure::SlotClosed`] once more servers than can lie have
    /// said so. That proves nothing, because an honest server may lag or have deleted the envelope.
    pub(super) async fn request_acceptance(
        &self,
        sent: &SentSubmission,
        attempts: &Attempts,
    ) -> Result<SentSubmission, SendFailure> {
        let request =
            &Request::Mixing(Box::new(MixingRequest::Submit(sent.get_submission().clone())));
        let attempt = |server| async move {
            let Some(response) = self.call_with_expiry(server, request, attempts).await? else {
                return Ok(None);
            };
            let MixingResponse::Accepted(acceptance) = to_mixing_response(response)? else {
                return Err(Fault::UNEXPECTED_RESPONSE);
            };
            let checkpoint = self.verify_checkpoint(server, &acceptance.checkpoint).await?;
            Ok(Some(sent.with_acceptance(&self.get_network(), acceptance, checkpoint)?))
        };
        let result = self.run_hedged("an acceptance", COMMIT_DELAY, attempt).await;
        result?.1.ok_or(SendFailure::SlotClosed)
    }

    /// Without `known`, the terms bring the whole list of revocations.
    async fn request_terms(
        &self,
        server: ServerIndex,
        known: Option<&RevocationList>,
    ) -> Result<TermsAnswer, Fault> {
        // Each call has its own nonce, so that servers cannot match the calls of one client by it.
        let (nonce, start) = (Nonce(rand::rng().random()), Instant::now());
        let sleep_meter = SleepMeter::start();
        let request = TermsRequest {
            nonce,
            revocation_start: known.map_or(0, RevocationList::get_suffix_start),
            max_revocation_count: known.map_or(u32::MAX, |_| MAX_UNPAGED_COUNT),
        };
        let response =
            self.call(server, &Request::Mixing(Box::new(MixingRequest::Terms(request)))).await?;
        let MixingResponse::Terms(terms) = to_mixing_response(response)? else {
            return Err(Fault::UNEXPECTED_RESPONSE);
        };
        let checkpoint = self.verify_checkpoint(server, &terms.checkpoint).await?;
        if known.is_some_and(|known| needs_pages(known, checkpoint.get_header())) {
            return Ok(TermsAnswer::ListNeeded(Box::new(checkpoint.get_header().clone())));
        }
        let (nonce_proof, offer) = (terms.nonce_proof.clone(), terms.offer.clone());
        let terms =
            terms.verify_under(checkpoint, &nonce, known.unwrap_or(&RevocationList::default()))?;
        let checkpoint = FreshCheckpoint::from_view(
            self.get_network(),
            terms.get_view(),
            (nonce, nonce_proof),
            sleep_meter,
        )?;
        Ok(TermsAnswer::Terms(Box::new(FreshTerms {
            checkpoint,
            terms,
            call_duration: start.elapsed(),
            server,
            offer,
        })))
    }
}

pub(super) fn to_mixing_response(response: Response) -> Result<MixingResponse, Fault> {
    match response {
        Response::Mixing(response) => Ok(*response),
        _ => Err(Fault::UNEXPECTED_RESPONSE),
    }
}
