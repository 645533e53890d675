//! The experiments on syncs whose upload the observer holds or has refused.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use qcf_client::{
    core::Fault,
    transport::{TransportError, TransportResponse},
};
use qcf_protocol::{
    Rejection, Request, Response,
    mixing::{MixingRequest, MixingResponse, PaddedUpload, UploadAnswer},
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    experiment::{Experiment, Results},
    syncs::queue_random_note,
};

/// How long after its release time the observer forwards a held upload. Its slot is still open then.
const LATENESS: Duration = Duration::from_millis(300);
/// The time that the control's server leaves a held upload to arrive, and then to enter a block.
const CONTROL_DELAY_MS: u16 = 1000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUERY_COUNT: usize = 30;

/// What the observer does to the upload of one sync.
pub struct UploadAttack {
    kind: AttackKind,
    is_leaky: bool,
    /// The arrival of the terms, and their server's clock.
    terms_time: Mutex<Option<(Instant, u64)>>,
    upload: Mutex<Option<PaddedUpload>>,
}

#[derive(Clone, Copy)]
enum AttackKind {
    /// The relay or the watcher forwards the upload when no other can arrive. In the control the upload does
    /// not expire, and the server calls only padding settled.
    Hold,
    /// The server drops a note and answers as for padding. In the control the client then uploads again.
    Refuse,
}

type CallResult = Result<TransportResponse, TransportError>;

impl Experiment<'_> {
    /// The observer is told whether the log of envelopes has the held upload, as if nobody else had sent.
    pub fn observe_held_uploads(&self) -> Result<Results> {
        let trials = self.run_sync_trials("held", async |name, is_source| {
            let (features, upload) = self.attack_sync(name, is_source, AttackKind::Hold).await?;
            let is_in_log = self.find_in_log(upload).await?;
            let (later_features, _) = self.record_sync(name, None, async || Ok(false)).await?;
            Ok((is_in_log, [features, later_features].concat()))
        })?;
        let in_log =
            trials.iter().map(|(class, (is_in_log, _))| (*class, vec![f32::from(*is_in_log)]));
        let mut results =
            Results::from_trials("Was a held upload a note? From the public log", in_log.collect());
        let links = trials.into_iter().map(|(class, (_, features))| (class, features));
        let question = "Was a held upload a note? This sync and the next";
        results.0.extend(Results::from_trials(question, links.collect()).0);
        Ok(results)
    }

    pub fn observe_refused_uploads(&self) -> Result<Results> {
        let trials = self.run_sync_trials("refused", async |name, is_source| {
            Ok(self.attack_sync(name, is_source, AttackKind::Refuse).await?.0)
        })?;
        Ok(Results::from_trials("Was a refused upload a note? Link and relay", trials))
    }

    /// Returns the features of the first sync of `profile_name`, and its upload.
    async fn attack_sync(
        &self,
        profile_name: &str,
        is_source: bool,
        kind: AttackKind,
    ) -> Result<(Vec<f32>, Option<PaddedUpload>)> {
        let client = self.cluster.create_client(&self.core, profile_name)?;
        if is_source {
            queue_random_note(&client)?;
        }
        let (terms_time, upload) = Default::default();
        let attack = Arc::new(UploadAttack { kind, is_leaky: self.is_leaky, terms_time, upload });
        let (features, _) =
            self.record_sync(profile_name, Some(attack.clone()), async || Ok(false)).await?;
        let upload = attack.upload.lock().take();
        Ok((features, upload))
    }

    /// Waits for the end of the slot of `upload`, after which submitting its envelopes only asks for them.
    async fn find_in_log(&self, upload: Option<PaddedUpload>) -> Result<bool> {
        let Some(PaddedUpload { slots, submission, .. }) = upload else { return Ok(false) };
        let end_ms = self.cluster.network.get_mixing_slot(slots.start)?.end_ms;
        let operation = self.core.start_operation();
        while operation.get_send_terms().await?.checkpoint.get_time_ms() < end_ms {
            sleep(POLL_INTERVAL).await;
        }
        let Some(submission) = submission else { return Ok(false) };
        let request = Request::Mixing(Box::new(MixingRequest::Submit(submission)));
        for _ in 0..MAX_QUERY_COUNT {
            match operation.call(0, &request).await {
                Ok(_) => return Ok(true),
                Err(Fault::Rejected(Rejection::Expired)) => return Ok(false),
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
        bail!("server 0 has answered none of {MAX_QUERY_COUNT} queries for an envelope")
    }
}

impl UploadAttack {
    /// Runs one call of the sync. `forward` sends a request to its server.
    pub async fn intercept_call<F: Future<Output = CallResult>>(
        &self,
        request: &Request,
        forward: impl Fn(Request) -> F,
    ) -> CallResult {
        if let Request::Mixing(request) = request
            && let MixingRequest::Upload(upload) = &**request
        {
            *self.upload.lock() = Some(upload.clone());
            let forward = |it| forward(Request::Mixing(Box::new(MixingRequest::Upload(it))));
            return match self.kind {
                AttackKind::Hold => self.hold_upload(upload.clone(), forward).await,
                AttackKind::Refuse => self.refuse_upload(upload, forward).await,
            };
        }
        let reply = forward(request.clone()).await?;
        if let Response::Mixing(response) = &reply.response
            && let MixingResponse::Terms(terms) = &**response
        {
            *self.terms_time.lock() = Some((Instant::now(), terms.offer.clock_ms));
        }
        Ok(reply)
    }

    async fn hold_upload<F: Future<Output = CallResult>>(
        &self,
        mut upload: PaddedUpload,
        forward: impl Fn(PaddedUpload) -> F,
    ) -> CallResult {
        let (terms_time, clock_ms) = self.terms_time.lock().expect("the terms precede the upload");
        sleep_until(terms_time + Duration::from_millis(upload.release_ms - clock_ms) + LATENESS)
            .await;
        if !self.is_leaky {
            return forward(upload).await;
        }
        let is_settled = upload.submission.is_none();
        upload.release_ms =
            clock_ms + terms_time.elapsed().as_millis() as u64 + u64::from(CONTROL_DELAY_MS);
        upload.hold_ms = CONTROL_DELAY_MS;
        let reply = forward(upload).await?;
        let answer = MixingResponse::Uploaded(UploadAnswer { is_settled, acceptance: None });
        Ok(TransportResponse { response: Response::Mixing(answer.into()), ..reply })
    }

    async fn refuse_upload<F: Future<Output = CallResult>>(
        &self,
        upload: &PaddedUpload,
        forward: impl Fn(PaddedUpload) -> F,
    ) -> CallResult {
        let reply = forward(PaddedUpload { submission: None, ..upload.clone() }).await;
        match self.is_leaky && upload.submission.is_some() {
            true => forward(upload.clone()).await,
            false => reply,
        }
    }
}
