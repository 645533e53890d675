//! Drives the entry: opens its slots, sends each batch to its exit, and copies the answers.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use qcf_net::retry::Backoff;
use qcf_protocol::{
    Request, Response, Slot,
    envelope::{EntryCredential, MixRejection, MixRequest, MixResponse},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    Service,
    exit_reach::TransferMonitor,
    handler::MAX_WAIT,
    transfer::{ExitLink, Transfer, is_call_failure},
};
use crate::{Batch, Entry, Error, Result};

/// The entry opens every slot of its own that begins within this time, since each gets cover.
const OPENING_LEAD_MS: u64 = 2000;
const OPENING_INTERVAL: Duration = Duration::from_millis(500);
/// How often a late batch is checked while it waits for an envelope.
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// With Linux's default buffers, one connection carries 10 MB/s of a batch, or about 20 MB/s of
/// answers, at a round trip of 100 ms.
pub(super) const CONNECTION_COUNT: u32 = 8;
/// For one call to the exit: one part at 32 kbit/s, after the exit's own wait.
const CALL_TIMEOUT: Duration = MAX_WAIT.saturating_add(Duration::from_secs(55));

impl Service {
    pub(super) async fn open_upcoming_slots(&self) -> Infallible {
        loop {
            let time = self.clock.wait_for_time().await;
            let first = time.network.get_slot_at(time.now_ms).ok();
            let slots =
                std::iter::successors(first, |slot| time.network.get_slot(slot.number + 1).ok());
            let unopened = slots
                .take_while(|slot| slot.start_ms <= time.now_ms + OPENING_LEAD_MS)
                .filter(|slot| slot.entry == self.identity_key.get_public_key())
                .filter(|slot| !self.entry.is_unanswered(slot.number));
            // A slot that does not open has no offer, and so no envelope to cover.
            join_all(unopened.map(|slot| self.open_slot(slot.number))).await;
            sleep(OPENING_INTERVAL).await;
        }
    }

    /// Runs one task for each unanswered slot.
    pub(super) async fn run_deliveries(&self) -> Result<Infallible> {
        let (mut tasks, mut running_numbers) = (JoinSet::new(), BTreeSet::new());
        loop {
            for slot in self.entry.list_unanswered_slots() {
                if running_numbers.insert(slot.number) {
                    tasks.spawn(self.clone().deliver_slot(slot));
                }
            }
            tokio::select! {
                () = self.new_slot.notified() => {}
                Some(number) = super::join_next(&mut tasks) => drop(running_numbers.remove(&number?)),
            }
        }
    }

    /// Any failure but the exit's own rejection is [`MixRejection::ExitUnavailable`]. Calls that move
    /// no part have a connection of their own, so that they wait behind none.
    pub(super) async fn call_exit(
        &self,
        slot: &Slot,
        part_index: Option<u32>,
        request: MixRequest,
    ) -> Result<MixResponse> {
        let call = async {
            if slot.exit == self.identity_key.get_public_key() {
                return Ok(Response::Mix(self.answer_request(request).await));
            }
            let (network, request) = (self.core.get_network(), Request::Mix(Box::new(request)));
            let exit = network.find_mix(&slot.exit).ok_or(MixRejection::UnknownSlot)?;
            let index = part_index.map_or(CONNECTION_COUNT, |index| index % CONNECTION_COUNT);
            self.exits.call(&slot.exit, &exit.address, index, &request).await
        };
        match timeout(CALL_TIMEOUT, call).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(Response::Mix(MixResponse::Rejected(rejection))) => Err(rejection.into()),
            Ok(Response::Mix(response)) => Ok(response),
            result => {
                tracing::debug!(
                    slot = slot.get_base_number(),
                    "a call to the exit failed: {:?}",
                    result.err()
                );
                Err(MixRejection::ExitUnavailable.into())
            }
        }
    }

    /// Returns the slot's number once it is answered or erased.
    async fn deliver_slot(self, slot: Slot) -> Result<u64> {
        let mut time = self.clock.sleep_until(slot.end_ms).await;
        while !self.entry.poll_batch_due(&time, &slot) {
            sleep(UPLOAD_POLL_INTERVAL).await;
            time = self.clock.wait_for_time().await;
        }
        let fix_batch =
            move |service: &Self| service.entry.fix_batch(&time, &slot, &mut rand::rng());
        let batch = self.run_step(fix_batch).await;
        // That step may have opened a late batch.
        self.new_slot.notify_one();
        if slot.is_late_batch() {
            self.wait_for_first_batch(&slot).await;
            if matches!(batch, Err(Error::Rejected(MixRejection::Closed))) {
                return self.cancel_late_batch(slot).await.map(|()| slot.number);
            }
        }
        let deliver = async { self.deliver_batch(&slot, Arc::new(batch?)).await };
        match deliver.await {
            Ok(()) => {
                let delay_ms = self.clock.wait_for_time().await.now_ms.saturating_sub(slot.end_ms);
                self.counters.last_answer_delay_ms.set(delay_ms);
                self.counters.answered_batches_total.add(1);
            }
            Err(Error::Rejected(rejection)) => {
                tracing::warn!(
                    slot = slot.get_base_number(),
                    "a batch gets no answers: {rejection}"
                );
                self.counters.lost_batches_total.add(1);
                self.run_step(move |service| service.entry.erase_slot(slot.number)).await?;
            }
            Err(error) => return Err(error),
        }
        self.new_answers.notify_waiters();
        Ok(slot.number)
    }

    /// The exit has a key for the late batch `slot` only after the first batch.
    async fn wait_for_first_batch(&self, slot: &Slot) {
        while self.entry.is_unanswered(slot.get_base_number()) {
            sleep(self.core.get_timing().round_trip / 2).await;
        }
    }

    /// Has the exit erase its key for the empty late batch `slot`.
    async fn cancel_late_batch(&self, slot: Slot) -> Result<()> {
        self.run_step(move |service| service.entry.erase_slot(slot.number)).await?;
        let credential = EntryCredential::sign(&self.core.get_network(), &slot, &self.identity_key);
        while !Entry::is_expired(&self.clock.wait_for_time().await, &slot) {
            match self.call_exit(&slot, None, MixRequest::Finish(credential)).await {
                Ok(_) | Err(Error::Rejected(MixRejection::Closed)) => break,
                Err(_) => sleep(MAX_WAIT).await,
            }
        }
        Ok(())
    }

    /// Retries until the answers are stored, the exit refuses the slot for good, or it has erased it.
    async fn deliver_batch(&self, slot: &Slot, batch: Arc<Batch>) -> Result<()> {
        self.log_stage(slot, "batch_written");
        let round_trip = self.core.get_timing().round_trip;
        let create_link = || Arc::new(ExitLink::new(round_trip));
        let link = self.deliveries.lock().entry(slot.exit).or_insert_with(create_link).clone();
        let _permit = link.slots.acquire().await;
        let (mut backoff, mut transfer) = (
            Backoff::new(round_trip / 2, 10 * round_trip),
            Transfer::new(self, &link, slot, batch),
        );
        let (mut rejection, mut monitor) = (MixRejection::Closed, TransferMonitor::new(&link));
        while !Entry::is_expired(&self.clock.wait_for_time().await, slot) {
            let remaining_count = transfer.count_remaining_parts();
            let result = transfer.resume(&mut monitor).await;
            if transfer.count_remaining_parts() >= remaining_count
                && result.as_ref().is_err_and(is_call_failure)
            {
                // An exit that is down confirms no key anyway, and must get offers once it is back.
                let status = self.call_exit(slot, None, MixRequest::Status).await;
                if !status.as_ref().is_err_and(is_call_failure) {
                    monitor.record_failure(&slot.exit);
                }
            }
            rejection = match result {
                Err(Error::Rejected(rejection)) if rejection != MixRejection::Closed => rejection,
                result => return result,
            };
            let delay = match rejection {
                MixRejection::Pending => round_trip / 4,
                _ => backoff.draw_delay(&mut rand::rng()),
            };
            sleep(delay).await;
        }
        Err(rejection.into())
    }
}
