//! One batch on its way to the exit, and its answers on their way back.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use qcf_protocol::{
    Slot,
    envelope::{
        EntryCredential, InnerEnvelope, MixRejection, MixRequest, MixResponse, PartItem, Role,
        SealedAnswer, SignedCount,
    },
};
use tokio::sync::{OnceCell, Semaphore};

use super::{
    Service,
    exit_reach::TransferMonitor,
    link_window::{LinkWindow, WindowLimits},
};
use crate::{AnswerDownload, Batch, Error, Result};

/// The most parts in flight: 18 MiB, or 190 MB/s at a round trip of 100 ms.
const MAX_PART_WINDOW: usize = 96;
const INITIAL_PART_WINDOW: usize = 16;
/// An exit gives a request's body 10 s, and a connection that receives nothing for 5 s is silent.
const TARGET_PART_DURATION: Duration = Duration::from_secs(3);
/// After an outage, this many slots are delivered to one exit at once, oldest first.
const MAX_DELIVERY_COUNT: usize = 16;

/// What the deliveries to one exit share.
pub(super) struct ExitLink {
    pub slots: Semaphore,
    /// Whether the link passes only small calls.
    pub is_blocked: AtomicBool,
    /// The running transfers that have failed, and moved no part since.
    pub stalled_transfer_count: AtomicUsize,
    batch_parts: LinkWindow,
    answer_parts: LinkWindow,
}

/// The parts that have yet to be moved, so that a failed call costs only its own part.
pub(super) struct Transfer<'a> {
    calls: Calls<'a>,
    unsent_indexes: BTreeSet<u32>,
    missing_indexes: BTreeSet<u32>,
}

struct Calls<'a> {
    service: &'a Service,
    link: &'a ExitLink,
    slot: &'a Slot,
    batch: Arc<Batch>,
    credential: EntryCredential,
    download: OnceCell<Arc<AnswerDownload>>,
    /// That of the first verified part.
    exit_count: OnceLock<SignedCount>,
}

impl ExitLink {
    pub fn new(round_trip: Duration) -> Self {
        let limits = WindowLimits {
            min_size: 1,
            initial_size: INITIAL_PART_WINDOW,
            max_size: MAX_PART_WINDOW,
            target_duration: TARGET_PART_DURATION.max(10 * round_trip),
        };
        let [batch_parts, answer_parts] = [limits; 2].map(LinkWindow::new);
        let (slots, is_blocked) = (Semaphore::new(MAX_DELIVERY_COUNT), AtomicBool::new(false));
        Self {
            slots,
            is_blocked,
            stalled_transfer_count: AtomicUsize::new(0),
            batch_parts,
            answer_parts,
        }
    }

    /// Returns whether no delivery is running.
    pub fn is_idle(&self) -> bool {
        self.slots.available_permits() == MAX_DELIVERY_COUNT
    }
}

impl<'a> Transfer<'a> {
    /// A batch from before a restart is sent only if the exit asks for it.
    pub fn new(
        service: &'a Service,
        link: &'a ExitLink,
        slot: &'a Slot,
        batch: Arc<Batch>,
    ) -> Self {
        let credential =
            EntryCredential::sign(&service.core.get_network(), slot, &service.identity_key);
        let (download, exit_count) = Default::default();
        Self {
            unsent_indexes: if batch.is_recovered {
                BTreeSet::new()
            } else {
                list_batch_indexes(&batch)
            },
            missing_indexes: (0..SealedAnswer::count_parts(batch.count_envelopes())).collect(),
            calls: Calls { service, link, slot, batch, credential, download, exit_count },
        }
    }

    pub fn count_remaining_parts(&self) -> usize {
        self.unsent_indexes.len() + self.missing_indexes.len()
    }

    /// Continues until the answers are durable at the entry, or a call fails.
    pub async fn resume(&mut self, monitor: &mut TransferMonitor<'_>) -> Result<()> {
        let calls = &self.calls;
        move_parts(&calls.link.batch_parts, &mut self.unsent_indexes, monitor, |index| {
            calls.send_part(index)
        })
        .await?;
        let download = calls.get_download().await?;
        let copy_part = |index| calls.copy_part(download.clone(), index);
        // The exit holds a whole window of requests, so those parts take half a round trip.
        let result =
            move_parts(&calls.link.answer_parts, &mut self.missing_indexes, monitor, copy_part)
                .await;
        if matches!(result, Err(Error::Rejected(MixRejection::Absent))) {
            self.unsent_indexes = list_batch_indexes(&calls.batch);
        }
        result?;
        calls.finish(download).await
    }
}

impl Calls<'_> {
    async fn send_part(&self, index: u32) -> Result<MixResponse> {
        let Self { service, slot, batch, .. } = self;
        let part = batch.sign_part(&service.core.get_network(), index, &service.identity_key);
        let has_late_batch =
            !slot.is_late_batch() && service.entry.is_unanswered(slot.to_late_batch().number);
        service.call_exit(slot, Some(index), MixRequest::Batch { part, has_late_batch }).await
    }

    async fn copy_part(&self, download: Arc<AnswerDownload>, index: u32) -> Result<()> {
        let request = MixRequest::Answers { credential: self.credential, index };
        let (epoch, part) = match self.service.call_exit(self.slot, Some(index), request).await? {
            MixResponse::Answers { epoch, part } if part.index == index => (epoch, part),
            _ => return Err(MixRejection::Invalid.into()),
        };
        let add_part = move |service: &Service| {
            download.add_part(&service.core.get_network(), epoch, &part).map(|()| part.count)
        };
        let _ = self.exit_count.set(self.service.run_step(add_part).await?);
        Ok(())
    }

    async fn finish(&self, download: Arc<AnswerDownload>) -> Result<()> {
        let (service, slot) = (self.service, *self.slot);
        service.entry.publish_answers(&download);
        service.new_answers.notify_waiters();
        service.log_stage(&slot, "answers_copied");
        let exit_count = *self.exit_count.get().expect("the answers have one part at least");
        let (time, count) =
            (service.clock.wait_for_time().await, self.batch.count_envelopes() as u32);
        let own_count =
            SignedCount::sign(&time.network, &slot, Role::Entry, count, &service.identity_key);
        let checked_download = download.clone();
        let finish_download = move |service: &Service| {
            service.counts.append(time.now_ms, &own_count)?;
            service.counts.append(time.now_ms, &exit_count)?;
            service.entry.finish_download(&download)
        };
        service.run_step(finish_download).await?;
        // If this fails, the exit removes the answers after the slot's expiry.
        let _ = service.call_exit(&slot, None, MixRequest::Finish(self.credential)).await;
        service.start_step(move |service| {
            if !checked_download.verify_cover(&service.core.get_network()) {
                tracing::error!(slot = slot.get_base_number(), exit = %slot.exit, "the exit returned no receipt for a cover record");
                service.counters.incomplete_batches_total.add(1);
            }
            Ok(())
        });
        Ok(())
    }

    async fn get_download(&self) -> Result<Arc<AnswerDownload>> {
        let batch = self.batch.clone();
        let start = move |service: &Service| service.entry.start_download(&batch).map(Arc::new);
        self.download.get_or_try_init(|| self.service.run_step(start)).await.cloned()
    }
}

fn list_batch_indexes(batch: &Batch) -> BTreeSet<u32> {
    (0..InnerEnvelope::count_parts(batch.count_envelopes())).collect()
}

/// Calls `move_part` for as many of `indexes` at a time as `window` allows, and removes each index
/// that succeeds. After a failure it starts no call, and lets the running ones end.
async fn move_parts<T, F: Future<Output = Result<T>>>(
    window: &LinkWindow,
    indexes: &mut BTreeSet<u32>,
    monitor: &mut TransferMonitor<'_>,
    move_part: impl Fn(u32) -> F,
) -> Result<()> {
    let (mut unstarted, mut moves, mut failure) = (indexes.clone(), FuturesUnordered::new(), None);
    loop {
        tokio::select! {
            biased;
            Some((index, result)) = moves.next() => match result {
                Ok(_) => {
                    indexes.remove(&index);
                    monitor.record_progress();
                }
                // The exit's own word says more than a failed call.
                Err(error) if is_call_failure(&error) => drop(failure.get_or_insert(error)),
                Err(error) => failure = Some(error),
            },
            permit = window.acquire_permit(), if failure.is_none() && !unstarted.is_empty() => {
                let index = unstarted.pop_first().expect("an index remains");
                let call = move_part(index);
                moves.push(async move {
                    let result = call.await;
                    match &result {
                        Ok(_) => permit.record_success(),
                        Err(error) if is_call_failure(error) => permit.record_failure(),
                        Err(_) => drop(permit),
                    }
                    (index, result)
                });
            }
            else => return failure.map_or(Ok(()), Err),
        }
    }
}

pub(super) fn is_call_failure(error: &Error) -> bool {
    matches!(error, Error::Rejected(MixRejection::ExitUnavailable))
}

#[cfg(test)]
mod tests {
    use std::{fs::File, os::unix::fs::MetadataExt, pin::pin, sync::atomic::Ordering::Relaxed};

    use futures::FutureExt;
    use qcf_protocol::{
        Parameters, Schedule, SlotSettings,
        constants::DEFAULT_PERIOD_MS,
        envelope::Part,
        testing::{START_MS, TestNetwork, create_mix_key, create_mixes},
    };
    use tokio::time::sleep;

    use super::*;
    use crate::{AgreedTime, Mix, MixConfig};

    /// Lets every blocking step end between two polls, so that all parts' responses arrive together.
    async fn resume_in_lockstep(transfer: &mut Transfer<'_>) -> Result<()> {
        let mut monitor = TransferMonitor::new(transfer.calls.link);
        let mut resume = pin!(transfer.resume(&mut monitor));
        loop {
            let result = resume.as_mut().now_or_never();
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            if let Some(result) = result {
                return result;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn first_moved_part_unblocks_the_link_while_later_parts_are_running() {
        let (link, exit) =
            (ExitLink::new(Duration::from_millis(100)), create_mix_key(0).get_public_key());
        let (mut monitor, mut indexes) = (TransferMonitor::new(&link), BTreeSet::from([1, 100]));
        monitor.record_failure(&exit);
        sleep(Duration::from_secs(30)).await;
        monitor.record_failure(&exit);
        let move_part = |index: u32| sleep(Duration::from_secs(index.into())).map(Ok);
        assert!(link.is_blocked.load(Relaxed));
        tokio::select! {
            _ = move_parts(&link.batch_parts, &mut indexes, &mut monitor, move_part) => {
                panic!("part 100 has moved")
            }
            () = sleep(Duration::from_secs(2)) => assert!(!link.is_blocked.load(Relaxed)),
        }
    }

    #[test]
    fn file_of_answers_is_created_before_any_part_and_no_failed_part_replaces_it() {
        let settings =
            SlotSettings { cover_per_mailbox_per_hour: 1000, ..SlotSettings::SEPARATE_MIXES };
        let parameters = Parameters::new(1).with_mixes(create_mixes(1), settings);
        let schedule = Schedule { start_ms: START_MS, period_ms: DEFAULT_PERIOD_MS };
        let network = TestNetwork::with_parameters(4, parameters, schedule, 1).network;
        let (directory, key, rng) =
            (tempfile::tempdir().unwrap(), create_mix_key(0), &mut rand::rng());
        let example = toml::from_str(include_str!("../../../../packaging/mix.example.toml"));
        let config = MixConfig { data_directory: directory.path().into(), ..example.unwrap() };
        let service = Mix::open(config, key.clone(), network.clone()).unwrap().service;
        let slot = network.get_slot(0).unwrap();
        let [start, end] = [slot.start_ms, slot.end_ms].map(|now_ms| AgreedTime {
            network: network.clone().into(),
            checkpoint_ms: now_ms,
            now_ms,
        });
        let exit_key =
            service.exit.issue_key(&start, &EntryCredential::sign(&network, &slot, &key), rng);
        service.entry.open_slot(&start, 0, exit_key.unwrap(), rng).unwrap();
        let mut batch = service.entry.fix_batch(&end, &slot, rng).unwrap();
        batch.is_recovered = true;

        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.max_blocking_threads(1).enable_time().build().unwrap().block_on(async {
            service.clock.set_time(end.clone());
            let link = ExitLink::new(Duration::from_millis(100));
            let mut transfer = Transfer::new(&service, &link, &slot, batch.into());
            let path = directory.path().join("entry/.answers-0");
            assert!(resume_in_lockstep(&mut transfer).await.is_err());
            let is_created_first = path.try_exists().unwrap();

            // An exit with a batch of one envelope serves part 0, and rejects the others.
            let part = Part::sign(&network, &slot, 1, 0, vec![InnerEnvelope([0; _])], &key);
            let exit_batch = service.exit.add_part(&end, part).unwrap().unwrap();
            service
                .exit
                .fix_release(&network, exit_batch, rng)
                .unwrap()
                .complete_answers()
                .unwrap();
            assert!(resume_in_lockstep(&mut transfer).await.is_err());
            let file = File::open(&path).unwrap();
            assert!(resume_in_lockstep(&mut transfer).await.is_err());
            assert_eq!(file.metadata().unwrap().nlink(), 1, "a retry unlinked the answers' file");
            assert!(is_created_first, "a part's transfer created the answers' file");
        });
    }
}
