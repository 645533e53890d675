//! Drives the exit: submits each release until every group has receipts or the slot expires.

use std::{collections::BTreeMap, convert::Infallible, ops::Range, sync::Arc};

use qcf_protocol::{
    RecordGroup,
    envelope::{Role, SignedCount},
};
use tokio::task::JoinSet;

use super::Service;
use crate::{Release, Result};

/// A release whose answers are not fixed.
struct Progress {
    release: Arc<Release>,
    unsent_groups: Range<usize>,
    running_count: usize,
    is_finishing: bool,
}

impl Service {
    /// Keeps a window of groups in flight, from the oldest slot first.
    pub(super) async fn run_releases(&self) -> Result<Infallible> {
        let mut releases = BTreeMap::<u64, Progress>::new();
        let (mut groups, mut finishes) = (JoinSet::new(), JoinSet::new());
        self.new_release.notify_one();
        loop {
            tokio::select! {
                () = self.new_release.notified() => for release in self.exit.list_releases() {
                    let (number, unsent_groups) = (release.get_slot().number, 0..release.count_groups());
                    let progress = Progress { release, unsent_groups, running_count: 0, is_finishing: false };
                    releases.entry(number).or_insert(progress);
                },
                Some(number) = super::join_next(&mut groups) => {
                    releases.get_mut(&number?).expect("a release outlasts its groups").running_count -= 1;
                }
                Some(number) = super::join_next(&mut finishes) => drop(releases.remove(&number?)),
            }
            let mut unfinished =
                Vec::from_iter(releases.values_mut().filter(|progress| !progress.is_finishing));
            unfinished.sort_by_key(|progress| progress.release.get_slot().end_ms);
            for progress in unfinished {
                let free_count = self.submitter.get_group_window().saturating_sub(groups.len());
                for index in progress.unsent_groups.by_ref().take(free_count) {
                    progress.running_count += 1;
                    groups.spawn(self.clone().release_group(progress.release.clone(), index));
                }
                if progress.unsent_groups.is_empty() && progress.running_count == 0 {
                    progress.is_finishing = true;
                    finishes.spawn(self.clone().finish_release(progress.release.clone()));
                }
            }
        }
    }

    /// Returns the slot's number.
    async fn release_group(self, release: Arc<Release>, index: usize) -> Result<u64> {
        let slot = *release.get_slot();
        let time = self.clock.wait_for_time().await;
        let records = release.get_group(index);
        let group =
            RecordGroup::sign(&time.network, slot.get_base_number(), records, &self.identity_key);
        let receipts = tokio::select! {
            biased;
            _ = self.clock.sleep_until(time.get_release_deadline_ms(&slot) + 1) => None,
            receipts = self.submitter.submit_group(&group) => receipts,
        };
        match receipts {
            Some(receipts) => {
                self.counters.saved_records_total.add(receipts.len());
                self.run_step(move |_| release.answer_group(index, &receipts)).await?;
            }
            None => {
                self.submitter.get_reach().record_expired_group();
                self.counters.expired_records_total.add(group.records.len());
                tracing::warn!(
                    slot = slot.get_base_number(),
                    "a group of records expired without receipts"
                );
            }
        }
        Ok(slot.number)
    }

    /// Returns the slot's number.
    async fn finish_release(self, release: Arc<Release>) -> Result<u64> {
        let slot = *release.get_slot();
        self.log_stage(&slot, "release_saved");
        let time = self.clock.wait_for_time().await;
        self.run_step(move |service| {
            release.complete_answers()?;
            service.new_answers.notify_waiters();
            let (count, key) = (release.count_records() as u32, &service.identity_key);
            let own_count = SignedCount::sign(&time.network, &slot, Role::Exit, count, key);
            service.counts.append(time.now_ms, release.get_batch_count())?;
            service.counts.append(time.now_ms, &own_count)?;
            service.exit.finish_release(&release)
        })
        .await?;
        self.log_stage(&slot, "answers_written");
        self.counters.releases_total.add(1);
        self.new_answers.notify_waiters();
        Ok(slot.number)
    }
}
