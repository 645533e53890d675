//! A ledger without its logs: what a snapshot stores and what a state transfer starts from.

use std::sync::Arc;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::MAX_PEER_MESSAGE_SIZE;
use qcf_protocol::{
    Checkpoint, Digest, Frontier, Head, LogId, Network, VerifyError,
    codec::{read_limited, read_list},
    error::{Field, require_digest, require_equal},
    merkle::compute_root,
};
use qcf_store::Store;

use super::{Control, Ledger, Mailbox, PeriodState};

/// Holds the dealings of the largest reshare with proofs, beside the result of the previous one, a DKG and
/// the revocations. The rest of a message holds the checkpoint. With the next limit, it keeps a peer's
/// summary from costing more to decode than an honest one.
pub(super) const MAX_CONTROL_SIZE: usize = MAX_PEER_MESSAGE_SIZE - (16 << 10);
/// The periods with their manifests, the archives, and tables of envelopes: one at most for each of
/// 256 batches of slots that have begun and of 121 open slots, and a few recent ones.
const MAX_TABLE_COUNT: usize = 512;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub checkpoint: Checkpoint,
    #[borsh(deserialize_with = "read_limited::<_, _, MAX_CONTROL_SIZE>")]
    control: Control,
    /// The heads of each table, by mailbox. A list is empty if a peer has [omitted](Self::omit_heads) it.
    #[borsh(deserialize_with = "read_list::<_, _, MAX_TABLE_COUNT>")]
    heads: Vec<Vec<Head>>,
}

impl Summary {
    /// `checkpoint` certifies the last block of `ledger`.
    pub fn new(checkpoint: &Checkpoint, ledger: &Ledger) -> Self {
        let heads = ledger.periods.iter().map(|state| state.list_heads());
        Self {
            checkpoint: checkpoint.clone(),
            control: ledger.control.clone(),
            heads: heads.collect(),
        }
    }

    /// Verifies the certificate, and that its header commits to everything else.
    pub fn verify(&self, network: &Network) -> Result<(), VerifyError> {
        self.verify_partial(network)?;
        let table_count = self.heads.iter().filter(|heads| !heads.is_empty()).count();
        require_equal(Field::PeriodRootCount, table_count, self.heads.len())
    }

    /// Like [`Self::verify`], but accepts omitted heads.
    pub fn verify_partial(&self, network: &Network) -> Result<(), VerifyError> {
        let header = &self.checkpoint.header;
        self.checkpoint.clone().verify(network)?;
        require_digest(Field::ControlDigest, self.control.compute_digest(), header.control_digest)?;
        self.control.get_revocations().verify(header)?;
        require_equal(Field::PeriodRootCount, self.heads.len(), self.list_roots().count())?;
        let mut tables = self.heads.iter().zip(self.list_roots());
        tables.try_for_each(|(heads, root)| match heads.is_empty() {
            true => Ok(()),
            false => require_digest(Field::PeriodRoot, compute_table_root(heads), root),
        })
    }

    /// Omits the heads of the oldest tables until the encoding has `max_size` bytes at most. Those tables
    /// have stopped growing, so any peer can supply them later.
    pub fn omit_heads(&mut self, max_size: usize) {
        let mut size = borsh::object_length(self).expect("a summary has a size");
        for heads in &mut self.heads {
            if size > max_size {
                size -= std::mem::take(heads).len() * size_of::<Head>();
            }
        }
    }

    /// Returns the root of each table whose heads are omitted.
    pub fn list_omitted_roots(&self) -> Vec<Digest> {
        let tables = self.heads.iter().zip(self.list_roots());
        tables.filter(|(heads, _)| heads.is_empty()).map(|(_, root)| root).collect()
    }

    /// Fills in each table whose root is that of `heads`.
    pub fn insert_heads(&mut self, heads: &[Head]) {
        let (root, roots) = (compute_table_root(heads), Vec::from_iter(self.list_roots()));
        for (table, _) in self.heads.iter_mut().zip(roots).filter(|(_, it)| *it == root) {
            *table = heads.to_vec();
        }
    }

    pub fn list_heads<'a>(
        &'a self,
        network: &Network,
    ) -> impl Iterator<Item = (LogId, &'a Head)> + use<'a> {
        let periods = self.list_tables(network);
        let list_period = |(period, heads): (u32, &'a Vec<Head>)| {
            (0..).zip(heads).map(move |(mailbox, head)| (LogId { period, mailbox }, head))
        };
        periods.zip(&self.heads).flat_map(list_period)
    }

    pub fn get_head(&self, network: &Network, log: LogId) -> Option<&Head> {
        let mut periods = self.list_tables(network);
        self.heads.get(periods.position(|period| period == log.period)?)?.get(log.mailbox as usize)
    }

    pub fn get_expiry_cutoff_ms(&self, network: &Network) -> u64 {
        self.control.get_expiry_cutoff_ms(network, self.checkpoint.header.time_ms)
    }

    /// Rebuilds the ledger of a verified summary from `store`, which holds every record up to its
    /// heads. Reads only the logs that have grown since the earlier state `base`.
    pub fn read_ledger(
        &self,
        network: &Network,
        store: &Store,
        base: &Ledger,
    ) -> anyhow::Result<Ledger> {
        self.build_ledger(network, |log, length| {
            let known = base
                .get_period(log.period)
                .and_then(|state| state.mailboxes.get(log.mailbox as usize));
            match known.filter(|mailbox| mailbox.head.length == length) {
                Some(mailbox) => Ok(Some(mailbox.frontier.clone())),
                None => store.get_frontier(log.period, log.mailbox, length),
            }
        })
    }

    /// Rebuilds the ledger of a verified summary from its [`Ledger::list_peaks`].
    pub fn restore_ledger(&self, network: &Network, peaks: &[Digest]) -> anyhow::Result<Ledger> {
        let mut peaks = peaks.iter().copied();
        self.build_ledger(network, |_, length| {
            Ok(Frontier::build(length, |_| peaks.next().ok_or(())).ok())
        })
    }

    /// Returns the table of each list of `heads`.
    pub fn list_tables<'a>(&'a self, network: &Network) -> impl Iterator<Item = u32> + use<'a> {
        let header = &self.checkpoint.header;
        let periods = header.list_tables(network.get_schedule());
        let periods = periods.into_iter().take(header.period_roots.len());
        periods.chain(self.list_mixing_tables().map(|(&table, _)| table))
    }

    fn list_roots(&self) -> impl Iterator<Item = Digest> {
        let mixing_roots = self.list_mixing_tables().map(|(_, root)| root);
        self.checkpoint.header.period_roots.iter().chain(mixing_roots).copied()
    }

    fn list_mixing_tables(&self) -> impl Iterator<Item = (&u32, &Digest)> {
        self.control.mixing.iter().flat_map(|mixing| &mixing.tables)
    }

    /// Asks for all frontiers of a period before it fails, so that a store lists all their damage.
    fn build_ledger(
        &self,
        network: &Network,
        mut get_frontier: impl FnMut(LogId, u64) -> qcf_store::Result<Option<Frontier>>,
    ) -> anyhow::Result<Ledger> {
        let header = &self.checkpoint.header;
        let mut restore_mailbox = |period, mailbox, head: &Head| {
            let frontier = get_frontier(LogId { period, mailbox }, head.length)?
                .filter(|frontier| frontier.compute_root() == head.root);
            let frontier = frontier
                .with_context(|| format!("a log of period {period} differs from the checkpoint"))?;
            anyhow::Ok(Arc::new(Mailbox { frontier, head: *head }))
        };
        let mut periods = Vec::new();
        for (period, heads) in self.list_tables(network).zip(&self.heads) {
            let mailboxes: Vec<_> = (0..)
                .zip(heads)
                .map(|(mailbox, head)| restore_mailbox(period, mailbox, head))
                .collect();
            let mailboxes = mailboxes.into_iter().collect::<Result<_, _>>()?;
            periods.push(Arc::new(PeriodState::new(period, mailboxes)));
        }
        let (beacon_proof, mixing_proof) = self.control.create_proofs();
        Ok(Ledger {
            digest: header.compute_digest(),
            version: header.version,
            epoch: header.epoch,
            view: header.view,
            height: header.height,
            time_ms: header.time_ms,
            expiry_cutoff_ms: self.get_expiry_cutoff_ms(network),
            config_digest: header.config_digest,
            control: self.control.clone(),
            beacon_proof,
            mixing_proof,
            periods,
        })
    }
}

fn compute_table_root(heads: &[Head]) -> Digest {
    compute_root(&Vec::from_iter(heads.iter().map(Head::hash_leaf)))
}

impl PeriodState {
    fn list_heads(&self) -> Vec<Head> {
        self.mailboxes.iter().map(|mailbox| mailbox.head).collect()
    }
}

impl Ledger {
    /// Returns the heads of a table with `root`.
    pub fn find_heads(&self, root: &Digest) -> Option<Vec<Head>> {
        Some(self.periods.iter().find(|state| state.table.get_root() == *root)?.list_heads())
    }

    /// Returns the frontiers of all logs, concatenated in the order of `Summary::list_heads`.
    pub fn list_peaks(&self) -> Vec<Digest> {
        let mailboxes = self.periods.iter().flat_map(|state| &state.mailboxes);
        mailboxes.flat_map(|mailbox| mailbox.frontier.get_peaks()).copied().collect()
    }
}
