//! Commits the last blocks of the previous epoch on a server that has already entered the next.
//!
//! Such a server otherwise needs a state transfer. If the only servers that committed those blocks are
//! stopped or removed, no peer has that state, while the blocks are spread over their voters.

use std::sync::Arc;

use anyhow::{Context, bail};
use qcf_consensus::Runtime;
use qcf_protocol::{Checkpoint, Network};

use super::epoch::Epoch;
use crate::ledger::Ledger;
use crate::replica::{
    Mode, Replica,
    consensus::chain::ChainError,
    recovery::{block_fetcher::Holders, transfer::MAX_FETCHED_BLOCK_COUNT},
};

/// The epoch before the latest one, while the committed state is near its end.
pub struct UnfinishedEpoch {
    /// Its latest configuration is that of the unfinished epoch.
    network: Arc<Network>,
    /// Of that epoch's last block.
    pub checkpoint: Checkpoint,
}

impl UnfinishedEpoch {
    /// Returns `None` unless `ledger` lacks only blocks of the previous epoch that can be fetched.
    fn find(epoch: &Epoch, ledger: &Ledger) -> anyhow::Result<Option<Self>> {
        let Some(transition) = epoch.network.get_transition(epoch.number) else { return Ok(None) };
        let header = &transition.checkpoint.header;
        if header.height > ledger.height + MAX_FETCHED_BLOCK_COUNT
            || epoch.network.get_config_digest(header.epoch)? != ledger.config_digest
        {
            return Ok(None);
        }
        let network = epoch.network.truncate(header.epoch)?;
        Ok(Some(Self { network: network.into(), checkpoint: transition.checkpoint }))
    }
}

impl<E: Runtime> Replica<E> {
    /// Follows each change of the epoch, and each state that does not come from blocks.
    pub(in crate::replica) fn update_unfinished_epoch(&mut self) -> anyhow::Result<()> {
        self.unfinished_epoch = UnfinishedEpoch::find(&self.epoch, self.chain.get_committed())
            .context("cannot rebuild the previous epoch")?;
        Ok(())
    }

    /// Fetches the blocks beside the state transfers, and commits them between two of those.
    pub(in crate::replica) fn poll_unfinished_epoch(&mut self) -> anyhow::Result<()> {
        let Some(UnfinishedEpoch { network, checkpoint }) = &self.unfinished_epoch else {
            return Ok(());
        };
        let branch = match self.chain.execute_branch(network, checkpoint.header.compute_digest()) {
            Ok(branch) => branch,
            Err(ChainError::Missing(missing)) => {
                self.fetcher.request_block(missing, Holders::Unknown, &self.time);
                return Ok(());
            }
            Err(ChainError::Invalid(error)) => {
                bail!(
                    "the last block of epoch {} is invalid here: {error}",
                    checkpoint.header.epoch
                )
            }
        };
        if self.get_mode() != Mode::Outdated || !self.can_publish_commit() {
            return Ok(());
        }
        let checkpoint = checkpoint.clone();
        self.unfinished_epoch = None;
        self.chain.commit_branch(&branch);
        self.finalizer.set_checkpoint(checkpoint.clone(), &self.chain, &self.time);
        branch.blocks.iter().for_each(|executed| self.record_commit(executed));
        self.publish_commit(checkpoint, branch.blocks)
    }
}
