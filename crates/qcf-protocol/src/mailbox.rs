//! Reading a mailbox log: its head under a checkpoint, and pages under a head.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    MailboxSelector, Network, ReceiptProof, Record, VerifiedCheckpoint, VerifyError,
    archive::is_archive,
    codec::encode,
    constants::PAGE_RECORD_COUNT,
    error::{Field, StreamError, require_equal},
    merkle::{PartialTree, hash_leaf},
    read::{CHUNK_RECORD_COUNT, RangeRequest, VerifiedIndex, align_position},
};

/// The log of one mailbox in one period.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct LogId {
    pub period: u32,
    pub mailbox: u32,
}

/// A leaf of a period's table of mailboxes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub length: u64,
    pub root: Digest,
    /// The agreed time, in microseconds, at which the mailbox's allowance is full again. It changes
    /// only under parameters of version 1.
    pub allowance_full_us: u64,
}

/// A head with its proof in the table of mailboxes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadProof {
    pub head: Head,
    pub path: Vec<Digest>,
}

/// A head that a checkpoint commits to.
#[derive(Clone, Debug)]
pub struct VerifiedHead {
    log: LogId,
    checkpoint: VerifiedCheckpoint,
    proof: HeadProof,
}

/// A mailbox under each layout, by the layout's first period, for a client that does not know the
/// time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MailboxQuery(pub Vec<LogId>);

/// Asks for the records at `start..end` and their proof in the log as it was at `length` records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRequest {
    pub log: LogId,
    pub length: u64,
    pub start: u64,
    pub end: u64,
}

/// The answer to a [`PageRequest`], not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub proof: Vec<Digest>,
    pub records: Vec<Record>,
}

/// Consecutive records of an agreed log.
#[derive(Clone, Debug)]
pub struct VerifiedPage {
    proof: PageProof,
    start: u64,
    records: Vec<Record>,
    leaves: Vec<Digest>,
    /// The leading records that only the proof still needs.
    skipped_count: usize,
}

/// What proves a [`VerifiedPage`].
#[derive(Clone, Debug)]
enum PageProof {
    Path(VerifiedHead, Vec<Digest>),
    Index(VerifiedIndex),
}

/// Cuts `positions` at every multiple of [`PAGE_RECORD_COUNT`].
pub fn split_into_pages(positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let page_indexes =
        positions.start / PAGE_RECORD_COUNT..positions.end.div_ceil(PAGE_RECORD_COUNT);
    page_indexes
        .map(move |index| {
            positions.start.max(index * PAGE_RECORD_COUNT)
                ..positions.end.min((index + 1) * PAGE_RECORD_COUNT)
        })
        .filter(|page| !page.is_empty())
}

impl Head {
    pub fn hash_leaf(&self) -> Digest {
        hash_leaf(&encode(self))
    }
}

impl HeadProof {
    pub fn verify(
        self,
        network: &Network,
        checkpoint: &VerifiedCheckpoint,
        log: LogId,
    ) -> Result<VerifiedHead, VerifyError> {
        let header = checkpoint.get_header();
        let mut period_roots =
            header.list_tables(network.get_schedule()).into_iter().zip(&header.period_roots);
        let (_, period_root) = period_roots.find(|(period, _)| *period == log.period).ok_or(
            VerifyError::PeriodNotRetained { period: log.period, time_ms: header.time_ms },
        )?;
        let mailbox_count = network.get_table_layout(header.epoch, log.period)?.get_mailbox_count();
        self.verify_in_table(checkpoint, log, period_root, mailbox_count)
    }

    /// `checkpoint` commits to `table_root` as the root of the `log_count` heads of the table of `log`.
    pub(crate) fn verify_in_table(
        self,
        checkpoint: &VerifiedCheckpoint,
        log: LogId,
        table_root: &Digest,
        log_count: u32,
    ) -> Result<VerifiedHead, VerifyError> {
        let leaves = [self.head.hash_leaf()];
        PartialTree::new(log_count.into(), log.mailbox.into(), &leaves, &self.path)?
            .verify(table_root)?;
        Ok(VerifiedHead { log, checkpoint: checkpoint.clone(), proof: self })
    }
}

/// Verifies that `proofs` are the heads of the mailbox of `selector` in every retained period or
/// archive, oldest first.
pub fn verify_heads(
    network: &Network,
    checkpoint: &VerifiedCheckpoint,
    selector: &MailboxSelector,
    proofs: Vec<HeadProof>,
) -> Result<Vec<VerifiedHead>, VerifyError> {
    let header = checkpoint.get_header();
    let tables = header.list_tables(network.get_schedule()).into_iter();
    let periods = tables.filter(|period| is_archive(*period) == selector.is_for_archives);
    require_equal(Field::HeadCount, proofs.len(), periods.clone().count())?;
    let verify_head = |(period, proof): (u32, HeadProof)| {
        let mailbox = network.get_table_layout(header.epoch, period)?.get_mailbox(selector);
        proof.verify(network, checkpoint, LogId { period, mailbox })
    };
    periods.zip(proofs).map(verify_head).collect()
}

impl VerifiedHead {
    pub fn get_log(&self) -> LogId {
        self.log
    }

    pub fn get_length(&self) -> u64 {
        self.proof.head.length
    }

    pub fn get_proof(&self) -> &HeadProof {
        &self.proof
    }

    pub fn get_checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    /// Returns the request for the whole chunks that hold `positions`.
    pub fn create_range_request(&self, positions: Range<u64>) -> RangeRequest {
        let (length, start) = (self.get_length(), align_position(positions.start));
        let end = length.min(positions.end.next_multiple_of(CHUNK_RECORD_COUNT));
        RangeRequest { log: self.log, length, start, end }
    }

    /// Verifies that `page` holds exactly the records at `positions`.
    pub fn verify_page(
        &self,
        positions: Range<u64>,
        page: Page,
    ) -> Result<VerifiedPage, VerifyError> {
        let expected_count =
            positions.end.checked_sub(positions.start).ok_or(StreamError::InvalidRange)?;
        require_equal(Field::PageRecordCount, page.records.len() as u64, expected_count)?;
        let leaves: Vec<_> = page.records.iter().map(Record::hash_leaf).collect();
        PartialTree::new(self.get_length(), positions.start, &leaves, &page.proof)?
            .verify(&self.proof.head.root)?;
        let (proof, records) = (PageProof::Path(self.clone(), page.proof), page.records);
        Ok(VerifiedPage { proof, start: positions.start, records, leaves, skipped_count: 0 })
    }
}

impl MailboxQuery {
    pub fn get_mailbox(&self, period: u32) -> Option<u32> {
        self.0
            .iter()
            .rfind(|entry| entry.period <= period)
            .or(self.0.first())
            .map(|entry| entry.mailbox)
    }
}

impl PageRequest {
    /// Returns whether the range is not empty, lies within the log and crosses no page boundary.
    pub fn is_valid(&self) -> bool {
        self.start < self.end
            && self.end <= self.length
            && self.start / PAGE_RECORD_COUNT == (self.end - 1) / PAGE_RECORD_COUNT
    }
}

impl VerifiedPage {
    pub(crate) fn from_chunk(
        index: VerifiedIndex,
        start: u64,
        records: Vec<Record>,
        leaves: Vec<Digest>,
    ) -> Self {
        Self { proof: PageProof::Index(index), start, records, leaves, skipped_count: 0 }
    }

    pub fn get_head(&self) -> &VerifiedHead {
        match &self.proof {
            PageProof::Path(head, _) => head,
            PageProof::Index(index) => index.get_head(),
        }
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.start + self.skipped_count as u64..self.start + self.leaves.len() as u64
    }

    pub fn get_records(&self) -> &[Record] {
        &self.records[self.skipped_count..]
    }

    /// Returns [`Record::hash_leaf`] of each record.
    pub fn get_leaves(&self) -> &[Digest] {
        &self.leaves[self.skipped_count..]
    }

    /// Returns the page without its records before `position`.
    pub fn skip_to(self, position: u64) -> Self {
        let positions = self.get_positions();
        let skipped_count = (position.clamp(positions.start, positions.end) - self.start) as usize;
        Self { skipped_count, ..self }
    }

    /// Returns a receipt for `record` if this page holds it.
    pub fn find_receipt(&self, record: &Record) -> Option<ReceiptProof> {
        let position = self.start + self.records.iter().position(|held| held == record)? as u64;
        let head = self.get_head();
        let path = self.to_path();
        let tree = PartialTree::new(head.get_length(), self.start, &self.leaves, &path).ok()?;
        Some(ReceiptProof {
            checkpoint: head.checkpoint.get_checkpoint().clone(),
            log: head.log,
            head: head.proof.clone(),
            position,
            record: *record,
            path: tree.prove_leaf(position),
        })
    }

    /// Returns the first position and the page that [`VerifiedHead::verify_page`] takes, with the
    /// records that [`Self::skip_to`] has skipped.
    pub fn to_page(&self) -> (u64, Page) {
        (self.start, Page { proof: self.to_path(), records: self.records.clone() })
    }

    fn to_path(&self) -> Vec<Digest> {
        match &self.proof {
            PageProof::Path(_, path) => path.clone(),
            PageProof::Index(index) => index.prove_chunk(self.start),
        }
    }
}
