//! One shard's part of a trace: the operations and backlog of its mailboxes, and its sampled
//! and reference phones.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use qcf_protocol::{Address, Network};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    generate::recipients::{RecipientModel, format_user_address},
    replay::clock::convert_ms_to_us,
    trace::{Operation, Trace},
};

/// At least one phone in this many decrypts, as a reference phone or a sampled one.
const SAMPLE_INTERVAL: usize = 300;
/// A trace with this many phones or fewer samples all of them.
const MIN_SAMPLE_SIZE: usize = 32;
/// Backlog records are encrypted for the addresses in this lowest fraction of ranks at least, which
/// covers the decrypting phones of the large traces that may follow on the same cluster.
const MIN_ENCRYPTED_RANK: u64 = u64::MAX / 140;

pub struct Workload {
    pub tasks: Vec<Task>,
    /// In order of time.
    pub backlog: Vec<BacklogRecord>,
    pub cover: BacklogCover,
    /// The mailboxes of this shard.
    pub mailboxes: Vec<u32>,
    pub phone_count: usize,
    /// The fraction of the trace's operations that this shard runs.
    pub share: f64,
    /// The sampled phones that count as registered before time 0.
    pub sampled_phones: Vec<Address>,
    pub reference_phones: Vec<Address>,
}

#[derive(Clone)]
pub struct Task {
    pub at_us: i64,
    pub address: Address,
    pub mailbox: u32,
    pub kind: TaskKind,
}

#[derive(Clone, Copy)]
pub enum TaskKind {
    Send { body_size: usize },
    Fetch(FetchTask),
    Register,
}

#[derive(Clone, Copy)]
pub struct FetchTask {
    pub since_us: i64,
    pub is_background: bool,
    pub has_upload: bool,
}

#[derive(Clone)]
pub struct BacklogRecord {
    /// When the record would have arrived, before time 0.
    pub at_us: i64,
    pub mailbox: u32,
    /// `None` if no sampled phone could read the record, so that cover can stand in for it.
    pub recipient: Option<Address>,
}

/// The cover of each mailbox before time 0. Its times are evenly spaced, so none is stored.
#[derive(Clone, Copy, Default)]
pub struct BacklogCover {
    pub count: u64,
    pub duration_us: i64,
}

/// Assigns each address a mailbox, a shard, and a rank that orders the phones for sampling.
struct Placement<'a> {
    network: &'a Network,
    shard: usize,
    shard_count: usize,
}

impl Workload {
    /// If `phone_shard_count` is not 0, that many last shards run the reference phones, and have no
    /// mailbox.
    pub fn new(
        trace: &Trace,
        network: &Network,
        (shard, shard_count): (usize, usize),
        phone_shard_count: usize,
    ) -> Result<Self> {
        let shard_count = shard_count - phone_shard_count;
        let placement = Placement { network, shard, shard_count };
        let mut tasks = Vec::new();
        let mut phones = HashMap::new();
        let mut registered = HashSet::new();
        for event in &trace.events {
            let at_us = convert_ms_to_us(event.at_ms);
            let (text, kind) = match &event.operation {
                Operation::Send { to, body_bytes } => {
                    (to, TaskKind::Send { body_size: *body_bytes })
                }
                Operation::Register { address } => (address, TaskKind::Register),
                &Operation::Fetch { ref address, offline_s, is_background, has_upload } => {
                    let since_us = at_us - convert_ms_to_us(offline_s.saturating_mul(1000));
                    (address, TaskKind::Fetch(FetchTask { since_us, is_background, has_upload }))
                }
                Operation::Fault(_) | Operation::MixFault {} => continue,
            };
            let address = Address::parse(text)?;
            let (mailbox, rank) = placement.locate_address(&address);
            match kind {
                TaskKind::Register => drop(registered.insert(text)),
                // An address that registers before it fetches gets its keys within the trace.
                TaskKind::Fetch(_) if !registered.contains(text) => {
                    phones.entry(address.clone()).or_insert((tasks.len(), rank));
                }
                _ => {}
            }
            tasks.push((placement.is_local(mailbox), Task { at_us, address, mailbox, kind }));
        }

        let phone_count = phones.values().filter(|(task_index, _)| tasks[*task_index].0).count();
        let mut sample = Vec::from_iter(phones);
        sample.sort_unstable_by_key(|(_, (_, rank))| *rank);
        // A reference phone runs `qcf fetch`, for which a person waits.
        let is_foreground = |task_index: usize| {
            matches!(
                tasks[task_index].1.kind,
                TaskKind::Fetch(FetchTask { is_background: false, .. })
            )
        };
        let requested_count = trace.header.reference_phones.unwrap_or_default().count;
        let references = sample.extract_if(.., |(_, (task_index, _))| is_foreground(*task_index));
        let references = Vec::from_iter(references.take(requested_count));
        let reference_count = references.len();
        sample.splice(..0, references);
        let sample_size = sample.len().div_ceil(SAMPLE_INTERVAL);
        sample.truncate(sample_size.max(reference_count + MIN_SAMPLE_SIZE));
        // Phones that reconnect one after another get different shards.
        sample[..reference_count].sort_unstable_by_key(|(_, (task_index, _))| *task_index);
        let sampled: HashSet<&str> = (sample.iter().map(|(address, _)| address.as_str()))
            .chain(registered.iter().map(|text| text.as_str()))
            .collect();
        let backlog = draw_backlog(trace, &placement, &sampled)?;
        let phone_shards = (shard_count..shard_count + phone_shard_count).cycle();
        for ((_, (task_index, _)), phone_shard) in
            sample[..reference_count].iter().zip(phone_shards)
        {
            tasks[*task_index].0 = phone_shard == shard;
        }
        let is_local =
            |(address, (task_index, _)): (_, (usize, _))| tasks[task_index].0.then_some(address);
        let reference_phones = sample.drain(..reference_count).filter_map(is_local).collect();
        let sampled_phones = sample.into_iter().filter_map(is_local).collect();
        let tasks = Vec::from_iter(
            tasks.into_iter().filter_map(|(is_local, task)| is_local.then_some(task)),
        );
        let share = tasks.len() as f64 / trace.events.len().max(1) as f64;
        let cover = BacklogCover {
            count: trace.header.count_mailbox_cover(),
            duration_us: convert_ms_to_us(trace.header.history_s.saturating_mul(1000)),
        };
        let mailbox_count = network.get_config().parameters.get_layout(0).get_mailbox_count();
        let mailboxes = (0..mailbox_count).filter(|mailbox| placement.is_local(*mailbox)).collect();
        Ok(Self {
            tasks,
            backlog,
            cover,
            mailboxes,
            phone_count,
            share,
            sampled_phones,
            reference_phones,
        })
    }

    /// Returns the records of the backlog that use the write path, in order of time.
    pub fn list_preloaded_records(&self, is_backlog_direct: bool) -> Vec<BacklogRecord> {
        let mut records = self.backlog.clone();
        if is_backlog_direct {
            records.retain(|record| record.recipient.is_some());
            return records;
        }
        for at_us in self.cover.list_times_us() {
            let create_record = |&mailbox| BacklogRecord { at_us, mailbox, recipient: None };
            records.extend(self.mailboxes.iter().map(create_record));
        }
        records.sort_by_key(|record| record.at_us);
        records
    }
}

impl BacklogCover {
    pub fn list_times_us(self) -> impl Iterator<Item = i64> {
        (1..=self.count).rev().map(move |age| {
            -(i128::from(self.duration_us) * i128::from(age) / i128::from(self.count)) as i64
        })
    }

    /// Returns how many of a mailbox's records arrived at `time_us` or later.
    pub fn count_since(self, time_us: i64) -> u64 {
        let age_us = time_us.saturating_neg().clamp(0, self.duration_us);
        (i128::from(self.count) * i128::from(age_us) / i128::from(self.duration_us.max(1))) as u64
    }
}

impl Placement<'_> {
    /// Returns the mailbox of `address`, and its rank. The rank comes
    /// from other bits of the address's hash, so it is random and independent of the mailbox.
    fn locate_address(&self, address: &Address) -> (u32, u64) {
        let selector = self.network.select_mailbox(address);
        let layout = self.network.get_config().parameters.get_layout(0);
        let mailbox = layout.get_mailbox(&selector);
        let rank = u64::from_be_bytes(std::array::from_fn(|index| selector.hash.0[24 + index]));
        (mailbox, rank)
    }

    fn is_local(&self, mailbox: u32) -> bool {
        mailbox as usize % self.shard_count == self.shard
    }
}

/// Every shard draws the same whole backlog and keeps its own part.
fn draw_backlog(
    trace: &Trace,
    placement: &Placement,
    sampled: &HashSet<&str>,
) -> Result<Vec<BacklogRecord>> {
    let header = &trace.header;
    // The trace's own generator started from the same seed.
    let mut rng = StdRng::seed_from_u64(!header.seed);
    let model = header
        .reporters
        .map(|count| RecipientModel::sample_ranks(header.users, count, header.ranks_per_reporter));
    let recipients: Vec<&String> = (trace.events.iter())
        .filter_map(|event| match &event.operation {
            Operation::Send { to, .. } => Some(to),
            _ => None,
        })
        .collect();
    let record_count = header.count_backlog_records();
    let mut backlog = Vec::new();
    for index in 0..record_count {
        let text = match (header.history_skewed, &model, recipients.choose(&mut rng)) {
            (true, Some(model), _) => model.draw_address(&mut rng),
            (true, None, Some(recipient)) => String::clone(recipient),
            _ => format_user_address(rng.random_range(0..header.users)),
        };
        let address = Address::parse(&text)?;
        let (mailbox, rank) = placement.locate_address(&address);
        if placement.is_local(mailbox) {
            let age_s = (record_count - index) as f64 / header.history_rate;
            let is_encrypted = (rank < MIN_ENCRYPTED_RANK && !header.desks.contains(&text))
                || sampled.contains(text.as_str());
            let recipient = is_encrypted.then_some(address);
            backlog.push(BacklogRecord { at_us: (-age_s * 1e6) as i64, mailbox, recipient });
        }
    }
    Ok(backlog)
}
