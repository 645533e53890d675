//! What a shard does before time 0: register its sampled phones, and save its part of the backlog.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use qcf_client::{
    Credential,
    core::{Core, FetchPlan, FreshCheckpoint, Outcome},
};
use qcf_protocol::{Address, LogId, Network, Receipt, Submission};
use tokio::{sync::watch, task::JoinSet};

use super::{
    cover::CoverPool,
    register::register_address,
    send::encrypt_note,
    workload::{BacklogRecord, Task},
};
use crate::{
    history::{
        Call, Encoded, Entry, HistoryWriter, RegisterEntry, SendEntry, SendOutcome,
        SubmissionEvidence,
    },
    replay::{Host, exchange::Exchange},
};

/// The records in flight from all shards: two full blocks.
const TOTAL_RECORD_WINDOW: usize = 16384;
/// The records in flight for each core of a shard, which limits a small machine that also runs the
/// servers.
const RECORD_WINDOW_PER_CORE: usize = 256;
/// A registration lasts about 2 s, of which 0.2 s is proof of work.
const REGISTRATION_WINDOW_PER_CORE: usize = 4;
const HEAD_WINDOW: usize = 256;
const ATTEMPT_COUNT: usize = 8;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const BACKLOG_NOTE_SIZE: usize = 120;

pub struct Preloader<'a> {
    shared: Arc<Shared>,
    exchange: &'a Exchange,
    record_window: usize,
    core_count: usize,
    /// Dropping it stops the task that renews the checkpoint.
    _renewal: JoinSet<()>,
}

struct Shared {
    shard: usize,
    core: Core,
    writer: Arc<HistoryWriter>,
    cover: Arc<CoverPool>,
    checkpoint: watch::Receiver<FreshCheckpoint>,
}

impl<'a> Preloader<'a> {
    pub async fn start(
        host: &Host,
        network: &Network,
        shard: usize,
        exchange: &'a Exchange,
        writer: &Arc<HistoryWriter>,
        cover: &Arc<CoverPool>,
    ) -> Result<Self> {
        let core = host.create_setup_core(network);
        let first =
            retry(|| async { Ok(core.start_operation().get_fresh_checkpoint().await?) }).await?;
        let (sender, checkpoint) = watch::channel(first);
        let mut renewal = JoinSet::new();
        renewal.spawn(renew_checkpoint(core.clone(), sender));
        let core_count = std::thread::available_parallelism()?.get();
        let record_window = (TOTAL_RECORD_WINDOW / host.plan.hosts.shards.len())
            .clamp(1, RECORD_WINDOW_PER_CORE * core_count);
        let shared = Arc::new(Shared {
            shard,
            core,
            writer: writer.clone(),
            cover: cover.clone(),
            checkpoint,
        });
        Ok(Self { shared, exchange, record_window, core_count, _renewal: renewal })
    }

    pub fn get_network(&self) -> Arc<Network> {
        self.shared.core.get_network()
    }

    pub fn get_period(&self) -> u32 {
        self.shared.checkpoint.borrow().get_period()
    }

    pub async fn register_phones(&self, addresses: &[Address]) -> Result<Vec<Credential>> {
        let register = |address: Address| {
            let (shared, exchange) = (self.shared.clone(), self.exchange.clone());
            async move { retry(|| shared.register_phone(&exchange, &address)).await }
        };
        let registrations = run_in_window(
            addresses.iter().cloned().map(register),
            REGISTRATION_WINDOW_PER_CORE * self.core_count,
        );
        registrations.await.context("cannot register a sampled phone")
    }

    pub async fn save_backlog(&self, backlog: &[BacklogRecord]) -> Result<()> {
        let save = |record: &BacklogRecord| {
            let (shared, record) = (self.shared.clone(), record.clone());
            async move { retry(|| shared.save_record(&record)).await }
        };
        let saves = run_in_window(backlog.iter().map(save), self.record_window);
        saves.await.map(drop).context("cannot preload the backlog")
    }

    /// Returns the current length of every log of the mailboxes of `tasks`.
    pub async fn read_lengths(&self, tasks: &[Task]) -> Result<Vec<(LogId, u64)>> {
        let mut mailboxes = BTreeSet::new();
        let read = |task: &Task| {
            let (shared, address) = (self.shared.clone(), task.address.clone());
            async move { retry(|| shared.read_heads(&address)).await }
        };
        let reads = tasks.iter().filter(|task| mailboxes.insert(task.mailbox)).map(read);
        Ok(run_in_window(reads, HEAD_WINDOW)
            .await
            .context("cannot read a mailbox's head")?
            .concat())
    }
}

impl Shared {
    async fn register_phone(&self, exchange: &Exchange, address: &Address) -> Result<Credential> {
        let operation = self.core.start_operation();
        let (credential, evidence) =
            register_address(&operation, exchange, &self.writer, address).await?;
        let entry = RegisterEntry { call: self.describe_call(address), credential: Some(evidence) };
        self.writer.write_entry(&Entry::Register(entry));
        Ok(credential)
    }

    /// Only really encrypted records get a line in the history.
    async fn save_record(&self, record: &BacklogRecord) -> Result<()> {
        let checkpoint = self.checkpoint.borrow().clone();
        let Some(recipient) = &record.recipient else {
            return self
                .submit(&self.cover.create_submission(&checkpoint, record.mailbox))
                .await
                .map(drop);
        };
        let (submission, note_digest) =
            encrypt_note(checkpoint, recipient.clone(), BACKLOG_NOTE_SIZE).await;
        let receipt = self.submit(&submission).await?;
        let (log, record) = (submission.log, Encoded(submission.record));
        self.writer.write_entry(&Entry::Send(SendEntry {
            call: self.describe_call(recipient),
            submission: Some(SubmissionEvidence { start_us: -1, log, record, note_digest }),
            outcome: SendOutcome::Saved,
            receipt: Some(self.writer.write_receipt(receipt.get_proof())),
            resolution: None,
        }));
        Ok(())
    }

    async fn submit(&self, submission: &Submission) -> Result<Box<Receipt>> {
        let operation = self.core.start_operation();
        let mut outcome = operation.submit(submission).await;
        for _ in 0..ATTEMPT_COUNT {
            let Outcome::Unknown(_) = outcome else { break };
            outcome = operation.resolve(submission).await;
        }
        match outcome {
            Outcome::Saved(receipt) => Ok(receipt),
            Outcome::Refused(refusal) => Err(refusal.into()),
            Outcome::Unknown(unanswered) => Err(unanswered.into()),
            Outcome::Unresolvable => bail!("the record's period was deleted"),
        }
    }

    async fn read_heads(&self, address: &Address) -> Result<Vec<(LogId, u64)>> {
        let selector = self.core.get_network().select_mailbox(address);
        // No log of the last period exists, so nothing is downloaded.
        let plan = FetchPlan { periods: u32::MAX..=u32::MAX, ..FetchPlan::new(selector) };
        let mailbox_heads = self.core.start_operation().fetch(&plan, drop).await?.mailbox_heads;
        mailbox_heads.nonce.ok_or(anyhow!("the head is stale"))?;
        Ok(mailbox_heads.heads.iter().map(|head| (head.get_log(), head.get_length())).collect())
    }

    fn describe_call(&self, address: &Address) -> Call {
        let (shard, address) = (self.shard, address.as_str().to_owned());
        Call {
            shard,
            address,
            is_setup: true,
            scheduled_us: -1,
            start_us: -1,
            end_us: -1,
            ..Call::default()
        }
    }
}

async fn renew_checkpoint(core: Core, sender: watch::Sender<FreshCheckpoint>) {
    loop {
        tokio::time::sleep(CHECKPOINT_INTERVAL).await;
        if let Ok(checkpoint) = core.start_operation().get_fresh_checkpoint().await {
            sender.send_replace(checkpoint);
        }
    }
}

/// Returns the first success, or the last error of [`ATTEMPT_COUNT`] attempts.
async fn retry<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..ATTEMPT_COUNT {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) => tracing::warn!("Retrying a call before time 0: {error:#}"),
        }
    }
    attempt().await
}

/// Runs `futures` as tasks, `window` at a time, and returns their outputs in order of completion.
async fn run_in_window<T: Send + 'static>(
    futures: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
    window: usize,
) -> Result<Vec<T>> {
    let (mut running, mut outputs) = (JoinSet::new(), Vec::new());
    for future in futures {
        if running.len() == window {
            outputs.extend(running.join_next().await.transpose()?.transpose()?);
        }
        running.spawn(future);
    }
    while let Some(result) = running.join_next().await {
        outputs.push(result??);
    }
    Ok(outputs)
}
