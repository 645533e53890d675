//! What a shard does before time 0: register its sampled phones, and save its part of the backlog.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, anyhow};
use qcf::runtime::get_unix_time_ms;
use qcf_client::{
    Credential,
    blocking::run_blocking,
    core::{Core, FetchPlan},
};
use qcf_protocol::{Address, LogId, Network};
use tokio::task::JoinSet;

use super::{
    register::register_address,
    send::{draw_note, encrypt_note},
    workload::{BacklogRecord, Task},
};
use crate::{
    cover_pool::CoverPool,
    history::{
        Call, Encoded, Entry, HistoryWriter, RegisterEntry, SendEntry, SendOutcome,
        SubmissionEvidence, digest_note,
    },
    record_writer::{get_work_slot, retry, save_records},
    replay::{Host, exchange::Exchange},
};

/// The records that share one fresh checkpoint.
const GROUP_RECORD_COUNT: usize = 32;
/// The groups in flight from all shards.
const TOTAL_GROUP_WINDOW: usize = 128;
/// The groups in flight for each core of a shard, which limits a small machine that also runs the
/// servers.
const GROUP_WINDOW_PER_CORE: usize = 4;
/// A registration lasts about 2 s, of which 0.2 s is proof of work.
const REGISTRATION_WINDOW_PER_CORE: usize = 4;
const HEAD_WINDOW: usize = 256;
const BACKLOG_NOTE_SIZE: usize = 120;

pub struct Preloader<'a> {
    shared: Arc<Shared>,
    exchange: &'a Exchange,
    group_window: usize,
    core_count: usize,
}

struct Shared {
    shard: usize,
    core: Core,
    writer: Arc<HistoryWriter>,
    cover: Arc<CoverPool>,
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
        let core_count = std::thread::available_parallelism()?.get();
        let group_window = (TOTAL_GROUP_WINDOW / host.plan.hosts.shards.len())
            .clamp(1, GROUP_WINDOW_PER_CORE * core_count);
        let shared = Arc::new(Shared { shard, core, writer: writer.clone(), cover: cover.clone() });
        Ok(Self { shared, exchange, group_window, core_count })
    }

    pub fn get_network(&self) -> Arc<Network> {
        self.shared.core.get_network()
    }

    pub fn get_period(&self) -> u32 {
        self.get_network().get_schedule().get_period(get_unix_time_ms())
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
        let save = |group: &[BacklogRecord]| {
            let (shared, group) = (self.shared.clone(), group.to_vec());
            async move { shared.save_group(group).await }
        };
        let saves = run_in_window(backlog.chunks(GROUP_RECORD_COUNT).map(save), self.group_window);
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
    async fn save_group(self: Arc<Self>, group: Vec<BacklogRecord>) -> Result<()> {
        let slot = get_work_slot(&self.core).await?;
        let (network, cover) = (self.core.get_network(), self.cover.clone());
        let create_record = move |BacklogRecord { mailbox, recipient, .. }| {
            let note = recipient.map(|recipient| (recipient, draw_note(BACKLOG_NOTE_SIZE)));
            let record = match &note {
                Some((recipient, note)) => encrypt_note(&network, &slot, recipient, note),
                None => cover.create_record(slot.period, slot.expiry_s, mailbox),
            };
            (record, note)
        };
        let (records, notes): (_, Vec<_>) =
            run_blocking(|| group.into_iter().map(create_record).unzip()).await;
        for (receipt, note) in save_records(&self.core, records).await?.iter().zip(&notes) {
            let Some((recipient, note)) = note else { continue };
            let proof = receipt.get_proof();
            self.writer.write_entry(&Entry::Send(SendEntry {
                call: self.describe_call(recipient),
                submission: Some(SubmissionEvidence {
                    start_us: -1,
                    log: proof.log,
                    record: Encoded(proof.record),
                    note_digest: Some(digest_note(note.as_str().as_bytes())),
                    upload: None,
                }),
                outcome: SendOutcome::Saved,
                receipt: Some(self.writer.write_receipt(proof)),
                resolution: None,
            }));
        }
        Ok(())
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
