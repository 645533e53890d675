//! The steps of a sync's upload that need no profile: the terms, and the waits before its plan.

use std::time::Duration;

use qcf_protocol::mixing::UploadAnswer;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::sync_schedule::{PauseInputs, UploadPlan, get_reserved_time};
use crate::{
    core::{FreshTerms, MAX_CALL_DURATION, Operation, PaddedUploadError, TimeoutError},
    read::has_slow_link,
};

/// Longer than the device's own work between a response and the next request.
const STEP_INTERVAL: Duration = Duration::from_millis(250);
/// A sync waits this long at most for its downloads, whose pace the sealing of a note could change.
const MAX_DOWNLOAD_WAIT: Duration = Duration::from_secs(5);
/// The same on a slow link, where the upload and a download would both miss their timeouts.
const MAX_SLOW_DOWNLOAD_WAIT: Duration = Duration::from_secs(60);

/// What [`upload_padding`] has done after it got the terms.
#[derive(Clone, Debug)]
pub struct PaddingReport {
    /// When the terms were verified.
    pub terms_time: Instant,
    /// Whether the terms offered a slot that a note could have taken.
    pub has_slot: bool,
    pub answer: Result<UploadAnswer, PaddedUploadError>,
}

/// The other downloads of a sync. Each holds a receiver until its last connection has closed.
#[derive(Default)]
pub(crate) struct DownloadGuards {
    pub read: watch::Sender<()>,
    pub collection: watch::Sender<()>,
}

pub(super) struct UploadSteps<'a> {
    /// When the first connection was established.
    pub origin: Instant,
    pub deadline: Instant,
    pub download_guards: &'a DownloadGuards,
}

/// Makes the requests of a sync's upload on the new `operation`, as for a profile without a queue, a time
/// budget or an earlier sync. It is for load generators. Call it when the sync's read has connected, with a
/// `download` that is ready once that read has its last page.
pub async fn upload_padding(
    operation: &Operation,
    download: impl Future,
) -> Result<PaddingReport, TimeoutError> {
    let (origin, download_guards) = (Instant::now(), &DownloadGuards::default());
    let steps = UploadSteps { origin, deadline: origin + MAX_CALL_DURATION, download_guards };
    let read_guard = download_guards.read.subscribe();
    let release_guard = async {
        download.await;
        drop(read_guard);
        std::future::pending().await
    };
    let upload = async {
        let (terms, terms_time) = (steps.get_terms(operation).await?, Instant::now());
        let UploadPlan { slot_keys, schedule, .. } =
            steps.wait_for_plan(operation, &terms, PauseInputs::default()).await;
        sleep_until(schedule.start).await;
        let schedule = schedule.restart_if_late();
        let answer = operation.upload_padded(&terms, &schedule, &slot_keys, None).await;
        Ok(PaddingReport { terms_time, has_slot: !slot_keys.is_empty(), answer })
    };
    tokio::select! {
        result = upload => result,
        never = release_guard => never,
    }
}

impl DownloadGuards {
    pub(super) async fn wait_for_all(&self) {
        tokio::join!(self.read.closed(), self.collection.closed());
    }
}

impl UploadSteps<'_> {
    pub async fn get_terms(&self, operation: &Operation) -> Result<FreshTerms, TimeoutError> {
        // The server that gives the terms gets the upload, and a race would favor lying ones.
        let operation = operation.with_hedge_width(1);
        let get_terms = async {
            operation.connect_for_terms().await?;
            self.wait_for_next_step().await;
            operation.get_sync_terms().await
        };
        let result = timeout_at(self.deadline, get_terms).await;
        result.unwrap_or_else(|_| Err(operation.describe_timeout("a fresh checkpoint")))
    }

    /// Returns at the first step after the downloads. `terms` have just arrived.
    pub async fn wait_for_plan(
        &self,
        operation: &Operation,
        terms: &FreshTerms,
        pauses: PauseInputs,
    ) -> UploadPlan {
        let terms_time = Instant::now();
        self.wait_for_downloads(operation).await;
        let start = self.wait_for_next_step().await;
        pauses.plan_upload(operation, terms, terms_time, start, self.deadline)
    }

    /// Leaves the time for the upload, whatever the downloads do.
    async fn wait_for_downloads(&self, operation: &Operation) {
        let spare_time =
            (self.deadline - Instant::now()).saturating_sub(get_reserved_time(operation));
        let (guards, max_wait) = (self.download_guards, spare_time / 2);
        let _ = match has_slow_link(operation) {
            true => timeout(MAX_SLOW_DOWNLOAD_WAIT.min(max_wait), guards.wait_for_all()).await,
            false => timeout(MAX_DOWNLOAD_WAIT.min(max_wait), guards.read.closed()).await,
        };
    }

    /// Returns the time of that step.
    pub async fn wait_for_next_step(&self) -> Instant {
        let step_count = self.origin.elapsed().div_duration_f64(STEP_INTERVAL) as u32 + 1;
        let time = self.origin + STEP_INTERVAL * step_count;
        sleep_until(time).await;
        time
    }
}
