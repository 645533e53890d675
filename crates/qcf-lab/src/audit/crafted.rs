//! The experiment on crafted records: does a fetch's link show who can decrypt them?
//!
//! Anyone can write records that cost the holder of an address's key more than her neighbors: she
//! alone verifies their certificates and stores their notes. Each fetch is a `qcf` process of its
//! own, so the view includes what the end of the process does.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use qcf_client::{Credential, FetchOptions, Note, RecordBuilder};
use qcf_protocol::{
    Address, LogId, Network, Record,
    mixing::MixingSlot,
    registration::{NamedSender, Notice},
};
use rayon::prelude::*;
use tokio::time::Instant;

use super::{
    experiment::{Experiment, Results, TrialQueue, run_workers},
    link_tap::LinkTap,
    traffic::list_addresses,
};
use crate::record_writer::{get_work_slot, save_records};

const QUESTION: &str = "Key holder or neighbor? After crafted records";
/// The names of the two profiles, by class.
const PROFILE_NAMES: [&str; 2] = ["neighbor", "holder"];
/// The records cycle through a request, a forged notice and a request with a forged name.
const KIND_COUNT: usize = 3;
const SUBMISSION_WINDOW: usize = 256;
/// The decryption threads of each fetch, and the cores that it has to itself.
const THREAD_COUNT: usize = 4;

impl Experiment<'_> {
    /// Writes `record_count` records to one of two addresses of a mailbox, and compares their
    /// fetches. Returns the result and its control, a client that closes its connection by exiting.
    pub async fn observe_crafted_records(&self, record_count: usize) -> Result<[Results; 2]> {
        let [neighbor, holder] = self.register_neighbors().await?;
        self.write_records(&holder.address, &neighbor, record_count).await?;
        let expected_counts = [0, record_count.div_ceil(KIND_COUNT)];
        let queue = &TrialQueue::new(&[false, true], self.pair_count);
        let worker_count = std::thread::available_parallelism()?.get().div_ceil(THREAD_COUNT);
        let workers = vec![(); worker_count];
        let trials = tokio::task::block_in_place(|| {
            run_workers(&workers, |()| self.run_fetches(queue, expected_counts))
        })?;
        Ok([0, 1].map(|variant| {
            let samples =
                trials.iter().map(|(class, features)| (*class, features[variant].clone()));
            Results::from_trials(QUESTION, samples.collect())
        }))
    }

    /// Registers two addresses of one mailbox, whose profiles then have equal cursors.
    async fn register_neighbors(&self) -> Result<[Credential; 2]> {
        let mut addresses = list_addresses("target");
        let first = addresses.next().expect("the list is infinite");
        let mailbox = self.cluster.get_mailbox(&first);
        let second = addresses.find(|address| self.cluster.get_mailbox(address) == mailbox);
        let [neighbor, holder] =
            PROFILE_NAMES.map(|name| self.cluster.create_client(&self.core, name));
        let (neighbor, holder) = (neighbor?, holder?);
        let credentials = [
            self.cluster.register(&neighbor, &first).await?.credential,
            self.cluster
                .register(&holder, &second.expect("the list is infinite"))
                .await?
                .credential,
        ];
        for client in [neighbor, holder] {
            client.fetch(&FetchOptions::default()).await?;
        }
        Ok(credentials)
    }

    async fn write_records(
        &self,
        target: &Address,
        attacker: &Credential,
        count: usize,
    ) -> Result<()> {
        let (slot, network) = (get_work_slot(&self.core).await?, &self.cluster.network);
        let craft = |index| craft_record(network, &slot, target, attacker, index);
        let records = (0..count).into_par_iter().map(craft).collect::<Result<Vec<_>>>()?;
        for records in records.chunks(SUBMISSION_WINDOW) {
            save_records(&self.core, records.to_vec()).await?;
        }
        Ok(())
    }

    /// Returns the class of each trial, with its features and those of the control.
    async fn run_fetches(
        &self,
        queue: &TrialQueue<bool>,
        expected_counts: [usize; 2],
    ) -> Result<Vec<(bool, [Vec<f32>; 2])>> {
        let tap = LinkTap::start(&self.cluster.network).await?;
        let directory = tempfile::tempdir()?;
        fs::write(directory.path().join("network.toml"), tap.network.to_toml())?;
        let mut trials = Vec::new();
        while let Some(is_holder) = queue.pop() {
            let class = usize::from(is_holder);
            let profile = self.cluster.get_profile_directory(PROFILE_NAMES[class]);
            fs::copy(profile.join("profile.db"), directory.path().join("profile.db"))?;
            let message_count = self.run_fetch_command(directory.path())?;
            let exit_time = Instant::now();
            ensure!(
                message_count == expected_counts[class],
                "a fetch decrypted {message_count} messages instead of {}",
                expected_counts[class]
            );
            let view = tap.take_view().await;
            ensure!(!view.is_empty(), "a fetch did not pass the tap");
            let features = view.extract_features();
            trials
                .push((is_holder, [features, view.postpone_closes(exit_time).extract_features()]));
        }
        Ok(trials)
    }

    /// Fetches with the profile and the network file in `directory`, and counts the messages.
    fn run_fetch_command(&self, directory: &Path) -> Result<usize> {
        let mut command = self.cluster.program.build_command();
        command.args([
            "fetch",
            "--json",
            "--profile",
            ".",
            "--network",
            "network.toml",
            "--threads",
        ]);
        let output = command.arg(THREAD_COUNT.to_string()).current_dir(directory).output()?;
        ensure!(
            output.status.success(),
            "a fetch failed: {}",
            String::from_utf8_lossy(&output.stdout)
        );
        let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        Ok(report["messages"].as_array().context("a fetch listed no messages")?.len())
    }
}

/// Each forgery has the attacker's own certificate, which fails only at its pairing check.
fn craft_record(
    network: &Network,
    slot: &MixingSlot,
    target: &Address,
    attacker: &Credential,
    index: usize,
) -> Result<(LogId, Record)> {
    let note = Note::new(index.to_string())?;
    // The target has revoked no device.
    let revocations = Default::default();
    let builder = RecordBuilder::new(network, &revocations, slot);
    let (request, _) = builder.create_request(target, &note);
    let Credential { certificate, device_key, .. } = attacker;
    let submission = match index % KIND_COUNT {
        0 => request,
        1 => Notice::new(certificate.clone(), device_key, Default::default(), rand::random())
            .create_submission(network, target, request.log.period, request.record.get_expiry_s()),
        _ => {
            let sender = NamedSender { address: target, certificate, device_key };
            builder.create_named_request(sender, target, &note)?.0
        }
    };
    Ok((submission.log, submission.record))
}
