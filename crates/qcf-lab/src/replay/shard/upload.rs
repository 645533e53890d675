//! The terms and the padded upload that a sync makes beside its fetch, on a second connection.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use qcf_client::{Core, Network, PaddingReport, core::Operation, upload_padding};
use tokio::sync::oneshot;

use super::{Shard, workload::Task};
use crate::{
    history::{Entry, UploadEntry, UploadOutcome},
    phone::{PhoneLink, ProcessContext},
};

/// Those of TCP and TLS, after which the read has connected.
const HANDSHAKE_ROUND_TRIP_COUNT: u64 = 2;

impl Shard {
    /// The sender of `download_end` is dropped when the fetch has its last page.
    pub(super) async fn run_upload(
        self: Arc<Self>,
        task: Task,
        download_end: oneshot::Receiver<()>,
    ) {
        let _permit = self.fetch_permits.acquire().await;
        self.record_upload(&task, self.fetch_core.start_operation(), download_end).await;
    }

    /// Uploads over `link` beside the process of a reference phone, which has just started. It blocks the
    /// calling thread, which is in that phone's network namespace.
    pub(super) fn run_phone_upload(
        &self,
        task: &Task,
        link: PhoneLink,
        process: ProcessContext,
    ) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let handshake_ms = HANDSHAKE_ROUND_TRIP_COUNT * (link.rtt_ms + link.proxy_rtt_ms);
            let handshake = tokio::time::sleep(Duration::from_millis(handshake_ms));
            let network = Network::clone(&self.core.get_network());
            let proxy_address = process.proxy_address.map(|address| address.to_string());
            let core = Core::with_standard_transport(network, proxy_address, None);
            handshake.await;
            self.record_upload(task, core.start_operation(), process.exit).await;
        });
        Ok(())
    }

    async fn record_upload(&self, task: &Task, operation: Operation, download: impl Future) {
        let mut call = self.start_call(task);
        let result = upload_padding(&operation, download).await;
        self.end_call(&mut call, &operation);
        let bytes_received = operation.get_traffic().bytes_received;
        drop(operation);
        let (outcome, error) = match &result {
            Ok(PaddingReport { answer: Ok(answer), .. }) => match answer.is_settled {
                true => (UploadOutcome::Settled, None),
                false => (UploadOutcome::Unsettled, None),
            },
            Ok(_) => (UploadOutcome::Failed, Some("no server answered the upload")),
            Err(_) => (UploadOutcome::Failed, Some("no server gave the terms of an upload")),
        };
        call.error = error.map(Into::into);
        let report = result.ok();
        self.writer.write_entry(&Entry::Upload(UploadEntry {
            call,
            outcome,
            terms_us: report
                .as_ref()
                .map(|it| self.clock.convert_instant(it.terms_time.into_std())),
            has_slot: report.is_some_and(|it| it.has_slot),
            bytes_received,
        }));
    }
}
