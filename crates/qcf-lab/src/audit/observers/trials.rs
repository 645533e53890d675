//! Runs the watched sends, and collects what the observer sees of each.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use qcf_client::{Note, Outcome};
use qcf_mixnet::SLICE_ROW_COUNT;
use qcf_protocol::mixing::{BatchId, ENVELOPE_RECORD_COUNT};
use tokio::{runtime::Handle, task::JoinSet};

use super::{Setup, Source, advantage::Advantage};
use crate::{
    audit::{
        classifier::{Samples, summarize},
        experiment::run_workers,
    },
    history::BatchEntry,
    serve::control::KnownHops,
};

/// A whole slot, so that a source does not fall into step with one order of authors.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// The observer's records for each trial. They span her slot and the next, since her plan may come later.
const FLOOD_RECORD_COUNT: u32 = 6;
const FLOOD_INTERVAL: Duration = Duration::from_millis(333);
/// Her link is delayed and cut, so her envelope can miss the flooded slots.
const MAX_TRIALS_PER_FLOODED_TRIAL: usize = 10;

/// A send that was saved. The observer would know of any other, and loses nothing by it.
struct Trial {
    is_to_suspect: bool,
    /// The suspect's.
    mailbox: u32,
    batch: BatchId,
    /// Of her envelope in the log of its slot.
    position: u64,
    link_features: Vec<f32>,
}

impl Setup<'_> {
    /// Lets the sources send until each class has `pair_count` trials.
    pub(super) fn measure_advantage(
        &self,
        known_hops: KnownHops,
        pair_count: usize,
    ) -> Result<Advantage> {
        let _lies = JoinSet::from_iter([self.servers.clone().cycle_modes(known_hops)]);
        let trials = self.run_rounds(pair_count)?;
        let batches = Handle::current().block_on(async {
            let fresh = self.core.start_operation().get_fresh_checkpoint().await?;
            self.servers
                .read_batches(fresh.get_mailbox_heads().checkpoint.get_header().height)
                .await
        })?;
        let (mut samples, trial_count, mut flooded_count) = (Samples::default(), trials.len(), 0);
        for trial in trials {
            let (batch_features, own_count) = self.describe_batch(&batches, &trial)?;
            flooded_count += usize::from(own_count > 1);
            let features = [batch_features, trial.link_features].concat();
            samples[usize::from(trial.is_to_suspect)].push(features);
        }
        ensure!(
            flooded_count * MAX_TRIALS_PER_FLOODED_TRIAL >= trial_count,
            "only {flooded_count} of {trial_count} watched sends shared a batch with several records of the flood"
        );
        Ok(Advantage::measure(&samples))
    }

    /// Every source sends once in each round. A slot costs the servers its cover however few send in it, so
    /// sources that each kept their own pace would spread over ever more slots.
    fn run_rounds(&self, pair_count: usize) -> Result<Vec<Trial>> {
        let mut trials: Vec<Trial> = Vec::new();
        while [false, true].into_iter().any(|class| {
            trials.iter().filter(|trial| trial.is_to_suspect == class).count() < pair_count
        }) {
            let round = run_workers(&self.sources, async |source| {
                Ok(Vec::from_iter(self.watch_send(source).await?))
            })?;
            ensure!(
                !round.is_empty(),
                "none of the {} sends of a round was saved",
                self.sources.len()
            );
            trials.extend(round);
        }
        Ok(trials)
    }

    async fn watch_send(&self, source: &Source) -> Result<Option<Trial>> {
        let (is_to_suspect, note, mut is_saved) =
            (rand::random(), Note::new("Can we talk?")?, false);
        let recipient = if is_to_suspect { &source.suspect } else { &self.unsuspected };
        let send = async {
            is_saved =
                matches!(source.client.send(recipient, &note).await?.outcome, Outcome::Saved(_));
            Ok(())
        };
        let idle_time = MAX_IDLE_TIME.mul_f64(rand::random());
        let mailbox = self.cluster.get_mailbox(&source.suspect);
        let flood = join_all((0..FLOOD_RECORD_COUNT).map(|index| async move {
            tokio::time::sleep(idle_time + FLOOD_INTERVAL * index).await;
            // One record may fail. `measure_advantage` counts those in the manifests.
            self.flood.submit_record(mailbox).await.ok()
        }));
        let (view, _) =
            tokio::join!(self.tap.record_operation(idle_time, Duration::ZERO, send), flood);
        let view = view?;
        Ok(view.find_acceptance().filter(|_| is_saved).map(|(batch, position)| Trial {
            is_to_suspect,
            mailbox,
            batch,
            position,
            link_features: view.extract_features(),
        }))
    }

    /// Counts the records of the trial's batch in the suspect's mailbox that are not the observer's, and
    /// compares their indexes in the output with those of his own, and with that of her envelope in the input.
    /// Also returns the number of his own.
    fn describe_batch(
        &self,
        batches: &BTreeMap<BatchId, BatchEntry>,
        trial: &Trial,
    ) -> Result<(Vec<f32>, usize)> {
        let get_log = |id: &BatchId| {
            self.cluster.network.get_mixing_slot(id.slot).map(|it| it.get_envelope_log())
        };
        let earlier =
            batches.range(..trial.batch).filter(|(id, _)| get_log(id) == get_log(&trial.batch));
        let earlier_count: u64 = earlier.filter_map(|(_, batch)| batch.envelope_count).sum();
        let input_index = (trial.position / ENVELOPE_RECORD_COUNT - earlier_count) as usize;
        let entries = &batches.get(&trial.batch).context("a saved send has no batch")?.manifest.0;
        let indexes =
            (0..entries.len()).filter(|&index| u32::from(entries[index].mailbox) == trial.mailbox);
        let (own, others): (Vec<_>, Vec<_>) =
            indexes.partition(|&index| self.flood.has_entry(trial.batch.slot, &entries[index]));
        // Slices are appended in any order, and only the last has fewer rows.
        let remainders = [0, entries.len()].map(|offset| (input_index + offset) % SLICE_ROW_COUNT);
        let measure_distance = |index: &usize| {
            let distances = remainders.map(|remainder| remainder.abs_diff(index % SLICE_ROW_COUNT));
            distances[0].min(distances[1]) as f32
        };
        let before_count =
            others.iter().filter(|index| own.first().is_some_and(|own| *index < own)).count();
        let has_her_index = others.iter().any(|index| measure_distance(index) == 0.0);
        let features = [
            &summarize(others.iter().map(measure_distance))[..],
            &summarize(others.iter().map(|&index| index as f32 / entries.len() as f32)),
            &[f32::from(has_her_index), own.len() as f32, before_count as f32],
        ]
        .concat();
        Ok((features, own.len()))
    }
}
