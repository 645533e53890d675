//! A history in memory, with every certificate and proof verified once.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, anyhow, ensure};
use qcf_protocol::{
    Address, Checkpoint, Digest, Head, Header, LogId, Network, Record, Slot, VerifiedCheckpoint,
    VerifyError,
};
use rayon::prelude::*;

use super::{logs::AgreedLogs, mix_timeline::MixTimeline, timeline::Timeline};
use crate::history::{
    BatchEntry, Call, CheckpointId, CrashEntry, Entry, FaultEntry, FetchEntry, InvalidBlockEntry,
    LogEntry, PhoneEntry, ProcessKind, ReceiptEvidence, RegisterEntry, Run, SampleEntry, SendEntry,
    SendOutcome, ServerEntry, VotesEntry,
};

/// An entry with its line number in the history file.
pub struct Line<T> {
    pub number: usize,
    pub entry: T,
}

pub struct Evidence {
    pub run: Run,
    pub network: Network,
    pub checkpoints: HashMap<CheckpointId, Line<Result<VerifiedCheckpoint, VerifyError>>>,
    pub sends: Vec<Line<SendEntry>>,
    pub fetches: Vec<Line<FetchEntry>>,
    pub phones: Vec<Line<PhoneEntry>>,
    pub registrations: Vec<Line<RegisterEntry>>,
    pub faults: Vec<Line<FaultEntry>>,
    pub crashes: Vec<Line<CrashEntry>>,
    pub servers: BTreeMap<usize, ServerEntry>,
    /// By server.
    pub samples: BTreeMap<usize, Vec<Line<SampleEntry>>>,
    pub votes: Vec<Line<VotesEntry>>,
    pub invalid_blocks: Vec<InvalidBlockEntry>,
    pub batches: Vec<Line<BatchEntry>>,
    /// When each height was first committed by a server, in order.
    pub commits_us: Vec<i64>,
    /// Every server's logs, without their leaves.
    pub dumps: HashMap<(usize, LogId), Line<LogEntry>>,
    /// Records below these lengths may have no line of their own.
    pub initial_lengths: HashMap<LogId, u64>,
    pub logs: AgreedLogs,
    pub timeline: Timeline,
    pub mix_timeline: MixTimeline,
}

/// A length of a log that a client was shown. Its checkpoint is verified.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    pub line_number: usize,
    pub shard: usize,
    pub at_us: i64,
    pub header: &'a Header,
    pub log: LogId,
    pub length: u64,
    /// `None` for a position from a manifest, where `length` is a lower bound.
    pub root: Option<&'a Digest>,
}

impl<T> Line<T> {
    pub fn add_context<U>(&self, result: Result<U>) -> Result<U> {
        result.with_context(|| format!("line {}", self.number))
    }
}

impl Evidence {
    pub fn load(run: Run, entries: impl Iterator<Item = Result<(usize, Entry)>>) -> Result<Self> {
        let network = Network::parse(&run.network).context("the network of history line 1")?;
        let server_count = network.get_config().roster.members.len();
        let mut evidence = Self {
            mix_timeline: MixTimeline::new(&run, &network),
            run,
            network,
            checkpoints: HashMap::new(),
            sends: Vec::new(),
            fetches: Vec::new(),
            phones: Vec::new(),
            registrations: Vec::new(),
            faults: Vec::new(),
            crashes: Vec::new(),
            servers: BTreeMap::new(),
            samples: BTreeMap::new(),
            votes: Vec::new(),
            invalid_blocks: Vec::new(),
            batches: Vec::new(),
            commits_us: Vec::new(),
            dumps: HashMap::new(),
            initial_lengths: HashMap::new(),
            logs: AgreedLogs::default(),
            timeline: Timeline::default(),
        };
        let (mut checkpoints, mut leaves, mut commits) = (Vec::new(), Vec::new(), Vec::new());
        for entry in entries {
            let (number, entry) = entry?;
            let is_in_roster = get_server(&entry).is_none_or(|server| server < server_count);
            ensure!(is_in_roster, "history line {number} names a server outside the roster");
            match entry {
                Entry::Run(_) => anyhow::bail!("history line {number} starts a second run"),
                Entry::Checkpoint { id, checkpoint } => checkpoints.push((id, number, checkpoint)),
                Entry::Send(entry) => evidence.sends.push(Line { number, entry }),
                Entry::Fetch(entry) => evidence.fetches.push(Line { number, entry }),
                Entry::Phone(entry) => evidence.phones.push(Line { number, entry }),
                Entry::Register(entry) => evidence.registrations.push(Line { number, entry }),
                Entry::Fault(entry) => evidence.faults.push(Line { number, entry }),
                Entry::Crash(entry) => evidence.crashes.push(Line { number, entry }),
                Entry::Shard(entry) => evidence.initial_lengths.extend(entry.initial_lengths),
                Entry::Server(entry) => drop(evidence.servers.insert(entry.server, entry)),
                Entry::Commit(commit) => commits.push((commit.height, commit.unix_ms)),
                Entry::Votes(entry) => evidence.votes.push(Line { number, entry }),
                Entry::InvalidBlock(entry) => evidence.invalid_blocks.push(entry),
                Entry::Sample(entry) if entry.process == ProcessKind::Server => {
                    evidence.samples.entry(entry.index).or_default().push(Line { number, entry });
                }
                Entry::Sample(_) | Entry::Upload(_) => {}
                Entry::Batch(entry) => evidence.batches.push(Line { number, entry }),
                Entry::Log(mut entry) => {
                    leaves.extend(entry.leaves.take().map(|leaves| (entry.log, leaves.0)));
                    evidence.dumps.insert((entry.server, entry.log), Line { number, entry });
                }
            }
        }
        evidence.verify_checkpoints(checkpoints);
        evidence.logs = AgreedLogs::new(leaves, &evidence.network, &evidence.run);
        evidence.commits_us = list_first_commits_us(commits, evidence.run.start_unix_ms);
        let activity = evidence.samples.values().flatten().filter_map(|Line { entry, .. }| {
            Some((entry.index, entry.at_us, entry.status.as_ref()?.is_active))
        });
        let faults = evidence.faults.iter().map(|line| &line.entry);
        let crashes = evidence.crashes.iter().map(|line| &line.entry);
        evidence.timeline = Timeline::new(server_count, faults, crashes, &Vec::from_iter(activity));
        Ok(evidence)
    }

    /// Returns the slot of the separate mixes to which `send` uploaded its envelope.
    pub fn find_slot(&self, send: &SendEntry) -> Option<Slot> {
        self.network.get_slot(send.get_upload()?.slot).ok()
    }

    pub fn get_checkpoint(&self, id: &CheckpointId) -> Result<&VerifiedCheckpoint> {
        let line = self.checkpoints.get(id).context("its checkpoint has no line")?;
        line.entry.as_ref().map_err(|error| anyhow!("its checkpoint is invalid: {error}"))
    }

    /// Returns the header of each valid checkpoint with its line number, sorted by height.
    pub fn list_headers(&self) -> Vec<(usize, &Header)> {
        let mut headers: Vec<_> = (self.checkpoints.values())
            .filter_map(|line| Some((line.number, line.entry.as_ref().ok()?.get_header())))
            .collect();
        headers.sort_unstable_by_key(|(line_number, header)| (header.height, *line_number));
        headers
    }

    /// Verifies that `receipt` proves `record` in the mailbox of the call's address, and that the
    /// honest servers hold it there.
    pub fn verify_receipt(
        &self,
        call: &Call,
        receipt: &ReceiptEvidence,
        record: &Record,
    ) -> Result<()> {
        let checkpoint = self.get_checkpoint(&receipt.checkpoint)?;
        let proof = receipt.to_proof(checkpoint.get_checkpoint().clone(), *record);
        proof.verify_under(&self.network, checkpoint.clone()).context("the receipt is invalid")?;
        let layout =
            self.network.get_table_layout(checkpoint.get_header().epoch, receipt.log.period)?;
        let selector = self.network.select_mailbox(&parse_address(call)?);
        let mailbox = layout.get_mailbox(&selector);
        ensure!(receipt.log.mailbox == mailbox, "the receipt is not for mailbox {mailbox}");
        let ReceiptEvidence { log, position, .. } = *receipt;
        match receipt.get_head() {
            Some(head) => self.logs.check_prefix(log, head.length, &head.root),
            None if self.logs.is_deleted(log) => Ok(()),
            None => {
                let leaves = self.logs.get_leaves(log, position..position + 1)?;
                ensure!(
                    leaves == [record.hash_leaf()],
                    "{log:?} has another record at position {position}"
                );
                Ok(())
            }
        }
    }

    /// Returns every head in a receipt or a fetch, sorted by log and height.
    pub fn list_observations(&self) -> Vec<Observation<'_>> {
        let mut observations = Vec::new();
        let mut add = |line_number, call: &Call, at_us, id, log, (length, root)| {
            if let Ok(checkpoint) = self.get_checkpoint(id) {
                let (shard, header) = (call.shard, checkpoint.get_header());
                observations.push(Observation {
                    line_number,
                    shard,
                    at_us,
                    header,
                    log,
                    length,
                    root,
                });
            }
        };
        let send_receipts = self.sends.iter().filter_map(|Line { number, entry }| {
            let at_us = entry.resolution.as_ref().map_or(entry.call.end_us, |end| end.end_us);
            Some((*number, &entry.call, at_us, get_final_outcome(entry).1?))
        });
        let notice_receipts = self.registrations.iter().filter_map(|Line { number, entry }| {
            let receipt = &entry.credential.as_ref()?.notice_receipt;
            Some((*number, &entry.call, entry.call.end_us, receipt))
        });
        for (number, call, at_us, receipt) in send_receipts.chain(notice_receipts) {
            let head = receipt.get_head().map_or((receipt.position + 1, None), split_head);
            add(number, call, at_us, &receipt.checkpoint, receipt.log, head);
        }
        for Line { number, entry } in &self.fetches {
            let Some(id) = &entry.checkpoint else { continue };
            for range in &entry.ranges {
                add(
                    *number,
                    &entry.call,
                    entry.call.end_us,
                    id,
                    range.log,
                    split_head(&range.head.0.head),
                );
            }
        }
        observations.par_sort_by_key(|observation| (observation.log, observation.header.height));
        observations
    }

    /// Returns whether `server` never had a Byzantine mode.
    pub fn is_honest(&self, server: usize) -> bool {
        self.servers.get(&server).is_none_or(|entry| entry.is_honest)
    }

    fn verify_checkpoints(&mut self, checkpoints: Vec<(CheckpointId, usize, Checkpoint)>) {
        // Several shards may write the same checkpoint.
        let mut distinct = HashMap::new();
        for (id, number, checkpoint) in checkpoints {
            distinct.entry(id).or_insert((number, checkpoint));
        }
        let verify = |(id, (number, checkpoint)): (_, (_, Checkpoint))| {
            (id, Line { number, entry: checkpoint.verify(&self.network) })
        };
        self.checkpoints = distinct.into_par_iter().map(verify).collect();
    }
}

/// Returns the outcome of `send` after its resolution, with the receipt.
pub fn get_final_outcome(send: &SendEntry) -> (SendOutcome, Option<&ReceiptEvidence>) {
    match &send.resolution {
        Some(resolution) => (resolution.outcome, resolution.receipt.as_ref()),
        None => (send.outcome, send.receipt.as_ref()),
    }
}

pub fn parse_address(call: &Call) -> Result<Address> {
    Address::from_canonical(&call.address).context("the address is not canonical")
}

/// `commits` holds pairs of a height and a Unix time in milliseconds.
pub fn list_first_commits_us(mut commits: Vec<(u64, u64)>, start_unix_ms: u64) -> Vec<i64> {
    commits.sort_unstable();
    commits.dedup_by_key(|(height, _)| *height);
    let convert =
        |(_, unix_ms): (_, u64)| (unix_ms.wrapping_sub(start_unix_ms) as i64).saturating_mul(1000);
    let mut times_us = Vec::from_iter(commits.into_iter().map(convert));
    times_us.sort_unstable();
    times_us
}

fn split_head(head: &Head) -> (u64, Option<&Digest>) {
    (head.length, Some(&head.root))
}

fn get_server(entry: &Entry) -> Option<usize> {
    match entry {
        Entry::Fault(FaultEntry { server, .. })
        | Entry::Crash(CrashEntry { server, .. })
        | Entry::Server(ServerEntry { server, .. })
        | Entry::Votes(VotesEntry { server, .. })
        | Entry::Log(LogEntry { server, .. }) => Some(*server),
        _ => None,
    }
}
