//! The experiments on syncs: did this one send a note, and does this profile await a reply?
//!
//! They record what the link and the relay see. A server that gets the upload can tell.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, ensure};
use qcf::outcome::print_diagnostic;
use qcf_client::{Client, Draft, FetchOptions, Recipient, SendOptions};
use rand::distr::{Alphanumeric, SampleString};

use super::experiment::{Experiment, Results, TrialQueue, run_workers};

/// Longer than two blocks, so that a sync starts at a random phase of their cycle.
const MAX_IDLE_TIME: Duration = Duration::from_millis(300);
/// Random letters and digits of this length take four records.
const MAX_NOTE_LENGTH: usize = 1100;
/// Each waits for most of a sync.
const MAX_WORKER_COUNT: usize = 200;

/// One source or reader.
struct Trial {
    is_source: bool,
    /// The features of the sync in which a source sends.
    second_sync: Vec<f32>,
    /// Those of a source's next sync, or of the first one of a new profile.
    later_sync: Vec<f32>,
    is_sent: bool,
}

impl Experiment<'_> {
    /// In the control, a source sends her note directly beside the sync, whose successor collects its receipt.
    pub fn observe_syncs(&self) -> Result<Results> {
        let (queue, profile_count) =
            (TrialQueue::new(&[false, true], self.pair_count), AtomicUsize::new(0));
        let create_client = || {
            let name = format!("sync-{}-{}", self.is_leaky, profile_count.fetch_add(1, Relaxed));
            anyhow::Ok((
                self.cluster.create_client(&self.core, &name)?,
                self.cluster.get_profile_directory(&name),
            ))
        };
        let workers = vec![(); self.pair_count.min(MAX_WORKER_COUNT)];
        let trials = run_workers(&workers, async |()| {
            let mut trials = Vec::new();
            while let Some(is_source) = queue.pop() {
                let ((client, directory), (new_client, new_directory)) =
                    (create_client()?, create_client()?);
                let later_client = if is_source { &client } else { &new_client };
                trials.push(self.run_sync_trial(&client, later_client, is_source).await?);
                drop((client, new_client));
                [directory, new_directory].iter().try_for_each(std::fs::remove_dir_all)?;
            }
            Ok::<_, anyhow::Error>(trials)
        })?;
        // A note that misses its sync stays in the sample, since dropping it would bias that class.
        let sent_count = trials.iter().filter(|trial| trial.is_sent).count();
        ensure!(
            2 * sent_count >= self.pair_count,
            "only {sent_count} of {} syncs have sent their note",
            self.pair_count
        );
        print_diagnostic(&format!(
            "        {sent_count} of {} syncs have sent their note",
            self.pair_count
        ));
        let select = |get_features: fn(&Trial) -> &Vec<f32>| {
            Vec::from_iter(trials.iter().map(|it| (it.is_source, get_features(it).clone())))
        };
        let mut results = Results::from_trials(
            "Did this sync send a note? Link and relay",
            select(|it| &it.second_sync),
        );
        let question = "Awaits a reply, or new? From a sync's link and relay";
        results.0.extend(Results::from_trials(question, select(|it| &it.later_sync)).0);
        Ok(results)
    }

    async fn run_sync_trial(
        &self,
        client: &Client,
        later_client: &Client,
        is_source: bool,
    ) -> Result<Trial> {
        client.sync(&FetchOptions::default()).await?;
        let note =
            Alphanumeric.sample_string(&mut rand::rng(), rand::random_range(1..=MAX_NOTE_LENGTH));
        let recipient = Recipient::Address { address: "tips@example.org".into(), is_named: false };
        let (draft, options) =
            (Draft::new(recipient, note), SendOptions::default().with_several_records());
        if is_source && !self.is_leaky {
            client.queue_draft(&draft, &options)?;
        }
        let mut is_sent = false;
        let sync = async {
            let upload = client.sync(&FetchOptions::default()).await?.upload;
            is_sent = upload.is_some_and(|upload| !upload.accepted_ids.is_empty());
            if is_source && self.is_leaky {
                let options = options.without_waiting();
                is_sent = client
                    .send_with_options(&draft, &options, std::future::pending())
                    .await?
                    .is_accepted;
            }
            Ok(())
        };
        let second_sync = self.record_sync(sync).await?;
        let sync = async { Ok(later_client.sync(&FetchOptions::default()).await.map(drop)?) };
        Ok(Trial { is_source, second_sync, later_sync: self.record_sync(sync).await?, is_sent })
    }

    async fn record_sync(&self, sync: impl Future<Output = Result<()>>) -> Result<Vec<f32>> {
        let idle_time = MAX_IDLE_TIME.mul_f64(rand::random());
        Ok(self
            .tap
            .record_operation(idle_time, Duration::ZERO, sync)
            .await?
            .extract_relay_features())
    }
}
