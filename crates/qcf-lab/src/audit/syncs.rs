//! The experiments on syncs: did this one send a note, and does this profile await a reply?
//!
//! They record what the link and the relay see. A server that gets the upload can tell.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use qcf::outcome::print_diagnostic;
use qcf_client::{Client, Draft, FetchOptions, Recipient, SendOptions};
use rand::distr::{Alphanumeric, SampleString};

use super::{
    experiment::{Experiment, Results, TrialQueue, run_workers},
    upload_attacks::UploadAttack,
};

/// Longer than two blocks, so that a sync starts at a random phase of their cycle.
const MAX_IDLE_TIME: Duration = Duration::from_millis(300);
/// About the duration of a sync.
const MAX_START_DELAY: Duration = Duration::from_secs(8);
/// Random letters and digits of this length take four records.
const MAX_NOTE_LENGTH: usize = 1100;
/// Each waits for most of a sync.
const MAX_WORKER_COUNT: usize = 700;

/// One source or reader.
struct Trial {
    /// The features of the sync in which a source sends.
    second_sync: Vec<f32>,
    /// Those of a source's next sync, or of the first one of a new profile.
    later_sync: Vec<f32>,
    is_sent: bool,
}

impl Experiment<'_> {
    /// In the control, a source sends her note directly beside the sync, whose successor collects its receipt.
    pub fn observe_syncs(&self) -> Result<Results> {
        let trials = self.run_sync_trials("sync", async |name, is_source| {
            self.run_sync_trial(name, is_source).await
        })?;
        // A note that misses its sync stays in the sample, since dropping it would bias that class.
        let sent_count = trials.iter().filter(|(_, trial)| trial.is_sent).count();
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
            Vec::from_iter(
                trials.iter().map(|(is_source, it)| (*is_source, get_features(it).clone())),
            )
        };
        let mut results = Results::from_trials(
            "Did this sync send a note? Link and relay",
            select(|it| &it.second_sync),
        );
        let question = "Awaits a reply, or new? From a sync's link and relay";
        results.0.extend(Results::from_trials(question, select(|it| &it.later_sync)).0);
        Ok(results)
    }

    /// Calls `run_trial` with a new profile name and a class, for each class of each pair. Returns each result
    /// with its class.
    pub(super) fn run_sync_trials<T: Send>(
        &self,
        name_prefix: &str,
        run_trial: impl AsyncFn(&str, bool) -> Result<T> + Sync,
    ) -> Result<Vec<(bool, T)>> {
        let (queue, profile_count) =
            (TrialQueue::new(&[false, true], self.pair_count), AtomicUsize::new(0));
        let workers = vec![(); (2 * self.pair_count).min(MAX_WORKER_COUNT)];
        run_workers(&workers, async |()| {
            let mut trials = Vec::new();
            while let Some(is_source) = queue.pop() {
                let index = profile_count.fetch_add(1, Relaxed);
                let name = format!("{name_prefix}-{}-{index}", self.is_leaky);
                trials.push((is_source, run_trial(&name, is_source).await?));
                std::fs::remove_dir_all(self.cluster.get_profile_directory(&name))?;
            }
            Ok::<_, anyhow::Error>(trials)
        })
    }

    async fn run_sync_trial(&self, profile_name: &str, is_source: bool) -> Result<Trial> {
        let client = self.start_client(profile_name).await?;
        client.sync(&FetchOptions::default()).await?;
        if is_source && !self.is_leaky {
            queue_random_note(&client)?;
        }
        let send_directly = async || {
            let options = SendOptions::default().with_several_records().without_waiting();
            Ok(client
                .send_with_options(&create_random_draft(), &options, pending())
                .await?
                .is_accepted)
        };
        let (second_sync, is_sent) = match is_source && self.is_leaky {
            true => self.record_sync(profile_name, None, send_directly).await?,
            false => self.record_sync(profile_name, None, async || Ok(false)).await?,
        };
        drop(client);
        if !is_source {
            std::fs::remove_dir_all(self.cluster.get_profile_directory(profile_name))?;
        }
        let (later_sync, _) = self.record_sync(profile_name, None, async || Ok(false)).await?;
        Ok(Trial { second_sync, later_sync, is_sent })
    }

    /// Opens a profile at a random time, as an app's wake-up does. The workers would otherwise load the
    /// cluster in waves, in which each class has its own phase.
    async fn start_client(&self, profile_name: &str) -> Result<Client> {
        let client = self.cluster.create_client(&self.core, profile_name)?;
        tokio::time::sleep(MAX_START_DELAY.mul_f64(rand::random())).await;
        Ok(client)
    }

    /// Returns the features of a sync that `send` follows, and whether either has sent a note. A sync that a
    /// busy relay defers makes no request, whatever is queued, so the next one is recorded.
    pub(super) async fn record_sync(
        &self,
        profile_name: &str,
        upload_attack: Option<Arc<UploadAttack>>,
        send: impl AsyncFn() -> Result<bool>,
    ) -> Result<(Vec<f32>, bool)> {
        let client = self.start_client(profile_name).await?;
        loop {
            let (idle_time, mut is_sent) = (MAX_IDLE_TIME.mul_f64(rand::random()), None);
            let sync = async {
                let report = client.sync(&FetchOptions::default()).await?;
                if !report.is_deferred() {
                    let has_note = report.upload.is_some_and(|it| !it.accepted_ids.is_empty());
                    is_sent = Some(send().await? || has_note);
                }
                Ok(())
            };
            let view = self
                .tap
                .record_under_attack(idle_time, Duration::ZERO, upload_attack.clone(), sync)
                .await?;
            if let Some(is_sent) = is_sent {
                return Ok((view.extract_relay_features(), is_sent));
            }
        }
    }
}

pub(super) fn queue_random_note(client: &Client) -> Result<()> {
    client.queue_draft(&create_random_draft(), &SendOptions::default().with_several_records())?;
    Ok(())
}

fn create_random_draft() -> Draft {
    let note =
        Alphanumeric.sample_string(&mut rand::rng(), rand::random_range(1..=MAX_NOTE_LENGTH));
    Draft::new(Recipient::Address { address: "tips@example.org".into(), is_named: false }, note)
}
