//! A sender's calls to an entry: for an offer, a reservation, an upload and its answer.
//!
//! None of them takes the recipient or opens an answer, so nothing on the link depends on either.

use std::time::Duration;

use qcf_crypto::{ed25519::PublicKey, work::Work};
use qcf_protocol::{
    Request, Response, Slot, SlotError, VerifyError,
    envelope::{
        Envelope, MixRejection, MixRequest, MixResponse, Reservation, SealedAnswer, Ticket,
        VerifiedOffer,
    },
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{
    Operation, RoundTrips, TimeoutError, device_sleep::SleepMeter, picker::create_retry_backoff,
};
use crate::transport::{ErrorKind, TransportError};

/// For an offer, a reservation or an upload. An entry waits 20 round trips for its exit.
const CALL_TIMEOUT: RoundTrips = RoundTrips(30);
/// Covers the age of a checkpoint at its arrival, and an upload's way to the entry.
pub(super) const UPLOAD_LEAD: RoundTrips = RoundTrips(10);
/// Exceeds the time to encrypt a record, which differs between requests and replies.
pub(super) const MIN_PREPARATION_TIME: Duration = Duration::from_millis(128);

/// Why a call to a mix had no result. None of them shows that an envelope will not be released.
#[derive(Clone, Debug, thiserror::Error)]
pub enum MixError {
    #[error(transparent)]
    Slot(#[from] SlotError),
    #[error(transparent)]
    NoRelay(#[from] TimeoutError),
    /// The servers mix, and none gave a verifiable response.
    #[error(transparent)]
    NoQuorum(Box<TimeoutError>),
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// The mix's own claim.
    #[error(transparent)]
    Rejected(#[from] MixRejection),
    /// The mix misbehaved.
    #[error("invalid response from the mix: {0}")]
    Invalid(#[from] VerifyError),
    /// The mix lies, or the relay withholds the epoch.
    #[error("cannot get epoch {epoch}, which the mix names for the slot's receipts: {cause}")]
    UnknownEpoch { epoch: u64, cause: ErrorKind },
    #[error("the mix did not answer within {0:.1?}")]
    TimedOut(Duration),
}

/// Neither an entry mix nor a quorum of servers has acknowledged an envelope.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the network did not acknowledge the envelope: {cause}")]
pub struct UploadError {
    /// False only if no byte of the envelope left the device in this call.
    pub was_sent: bool,
    pub cause: MixError,
}

/// What the entry says about a ticket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Collection {
    Answer(Box<SealedAnswer>),
    /// The whole slot is unanswered.
    Pending,
    /// The slot is closed, and the entry has no answer for the ticket.
    Absent,
}

impl UploadError {
    /// Returns whether the slot closed before any byte left, so that the record may take a later one.
    pub fn has_missed_slot(&self) -> bool {
        !self.was_sent && matches!(self.cause, MixError::Rejected(MixRejection::Closed))
    }
}

impl MixError {
    pub(super) const UNEXPECTED_RESPONSE: Self = Self::Invalid(VerifyError::UnexpectedResponse);

    pub(super) fn from_timeout(error: TimeoutError) -> Self {
        if error.is_link_failure() { Self::NoRelay(error) } else { Self::NoQuorum(Box::new(error)) }
    }

    /// Returns whether the device's link, the proxy or the relays failed, and not the mix.
    pub fn is_link_failure(&self) -> bool {
        match self {
            Self::Transport(error) => error.kind.is_link_failure(),
            error => matches!(error, Self::NoRelay(_)),
        }
    }
}

impl Operation {
    /// Asks the entry of `slot` once.
    pub async fn request_offer(&self, slot: &Slot) -> Result<VerifiedOffer, MixError> {
        let request = MixRequest::Offer { slot: slot.number };
        match self.call_mix(&slot.entry, request, || self.get_hedge_delay(CALL_TIMEOUT)).await? {
            MixResponse::Offer(offer) => Ok(offer.verify(&self.get_network(), slot)?),
            _ => Err(MixError::UNEXPECTED_RESPONSE),
        }
    }

    /// Asks the entry of `slot` once to wait for the envelope with `ticket`, whose challenge `work`
    /// solves.
    pub async fn request_reservation(
        &self,
        slot: &Slot,
        ticket: &Ticket,
        work: Work,
    ) -> Result<(), MixError> {
        let reservation =
            Reservation { slot: slot.number, ticket_hash: ticket.compute_hash(), work };
        self.request_acknowledgement(slot, MixRequest::Reserve(reservation)).await
    }

    /// Repeats `envelope`, through other relays too, until its entry has synced it, says that it
    /// never will, or `deadline` has passed. If a suspension has left no time for the first attempt,
    /// the error is [`MixRejection::Closed`] with nothing sent.
    pub async fn upload_envelope(
        &self,
        envelope: &Envelope,
        deadline: Instant,
    ) -> Result<(), UploadError> {
        use MixRejection::{Closed, Invalid, SlotFull};
        let sleep_meter = SleepMeter::start();
        let get_deadline =
            || deadline.checked_sub(sleep_meter.get_sleep_time()).unwrap_or_else(Instant::now);
        let connect = async {
            let slot = self.connect_for_slot(envelope.slot);
            timeout_at(deadline, slot).await.map_err(|_| Closed)?
        };
        let slot = connect.await.map_err(|cause| UploadError { was_sent: false, cause })?;
        let (mut backoff, mut rng) = (create_retry_backoff(self), self.core.create_schedule_rng());
        let mut error = UploadError { was_sent: false, cause: Closed.into() };
        loop {
            // A new connection may take longer than the timeout of a call, which reports any failure.
            let _ = timeout_at(get_deadline(), self.try_connect()).await;
            let deadline = get_deadline();
            if !error.was_sent && self.is_late_after_suspension(deadline) {
                return Err(UploadError { cause: Closed.into(), ..error });
            } else if Instant::now() >= deadline {
                break;
            }
            let request = MixRequest::Upload(Box::new(envelope.clone()));
            error.cause = match self.request_acknowledgement(&slot, request).await {
                Ok(()) => return Ok(()),
                Err(cause) => cause,
            };
            error.was_sent |=
                !matches!(&error.cause, MixError::Transport(cause) if !cause.was_sent);
            match error.cause {
                MixError::Rejected(Closed | Invalid | SlotFull) => break,
                // The relay may be withholding the envelope.
                MixError::TimedOut(_) => self.get_context().exclude_relay(),
                _ => sleep_until(deadline.min(Instant::now() + backoff.draw_delay(&mut rng))).await,
            }
        }
        Err(error)
    }

    /// Asks the entry of slot `number` once. The entry holds the request for a few seconds while the
    /// slot is unanswered. Open the answer only after dropping this operation: the network then has
    /// every epoch that a receipt of the slot needs.
    pub async fn collect_answer(
        &self,
        number: u64,
        ticket: &Ticket,
    ) -> Result<Collection, MixError> {
        let slot = self.connect_for_slot(number).await?;
        if self.get_network().find_mix(&slot.entry).is_none() {
            // A removed mix stays in the configuration for as long as it keeps answers.
            return Ok(Collection::Absent);
        }
        let request = MixRequest::Collect { slot: number, ticket: *ticket };
        match self.call_mix(&slot.entry, request, || self.get_timeout()).await {
            Ok(MixResponse::Answer { epoch, answer }) => {
                // Without the epoch, a valid receipt would look like a forged one.
                let result = self.follow_claimed_epoch(epoch).await;
                result.map_err(|cause| MixError::UnknownEpoch { epoch, cause })?;
                Ok(Collection::Answer(answer))
            }
            Ok(_) => Err(MixError::UNEXPECTED_RESPONSE),
            Err(MixError::Rejected(MixRejection::Pending)) => Ok(Collection::Pending),
            Err(MixError::Rejected(MixRejection::Absent)) => Ok(Collection::Absent),
            Err(error) => Err(error),
        }
    }

    /// Calls one mix. The response is not verified, and is never [`MixResponse::Rejected`].
    pub async fn call_mix(
        &self,
        mix: &PublicKey,
        request: MixRequest,
        get_timeout: impl Fn() -> Duration,
    ) -> Result<MixResponse, MixError> {
        let request = Request::Mix(Box::new(request));
        let call =
            self.count_call(self.core.0.transport.call_mix(mix, &request, self.get_context()));
        match self.run_with_timeout(self.start_stopwatch(), &get_timeout, call).await.transpose()? {
            Some(Response::Mix(MixResponse::Rejected(rejection))) => Err(rejection.into()),
            Some(Response::Mix(response)) => Ok(response),
            Some(_) => Err(MixError::UNEXPECTED_RESPONSE),
            None => Err(MixError::TimedOut(get_timeout())),
        }
    }

    /// Returns whether an envelope that leaves now, after a suspension, might miss `upload_deadline`.
    /// Its outcome would then be unknown, while one that stays can be sealed again for a later slot.
    pub(super) fn is_late_after_suspension(&self, upload_deadline: Instant) -> bool {
        self.was_suspended() && Instant::now() + self.get_delay(UPLOAD_LEAD) >= upload_deadline
    }

    async fn request_acknowledgement(
        &self,
        slot: &Slot,
        request: MixRequest,
    ) -> Result<(), MixError> {
        match self.call_mix(&slot.entry, request, || self.get_hedge_delay(CALL_TIMEOUT)).await? {
            MixResponse::Done => Ok(()),
            _ => Err(MixError::UNEXPECTED_RESPONSE),
        }
    }

    async fn connect_for_slot(&self, number: u64) -> Result<Slot, MixError> {
        self.connect("a connection to a mix", self.start_stopwatch()).await?;
        Ok(self.get_network().get_slot(number)?)
    }
}

/// Rounds the time since the offer up to a power of two, with half of the time until `deadline` at
/// most. The entry knows how many evaluations the work took, and could otherwise recognize a device
/// by its exact speed.
pub async fn pad_preparation_time(offer_time: Instant, deadline: Instant) {
    let elapsed = offer_time.elapsed();
    let padded = Duration::from_millis((elapsed.as_millis() as u64).next_power_of_two())
        .max(MIN_PREPARATION_TIME);
    let max_padding = MIN_PREPARATION_TIME.max((deadline - Instant::now()) / 2);
    sleep(padded.saturating_sub(elapsed).min(max_padding)).await;
}
