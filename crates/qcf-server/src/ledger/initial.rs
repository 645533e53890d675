//! A genesis state that already holds records, so that a benchmark need not agree on its backlog.

use std::sync::Arc;

use qcf_protocol::{LogId, Network, Record};
use qcf_store::Store;

use super::{Ledger, PeriodState};

/// Pairs of a mailbox and its records in period 0.
pub type InitialLogs = Box<dyn Iterator<Item = (u32, Vec<Record>)>>;

impl Ledger {
    /// Appends `logs` to the empty `store`, and returns the genesis state with them. Servers agree
    /// on block 1 only if they have the same `logs`.
    pub(crate) fn write_initial_logs(
        network: &Network,
        store: &Store,
        logs: InitialLogs,
    ) -> qcf_store::Result<Self> {
        let layout = network.get_genesis().config.parameters.get_layout(0);
        let mut mailboxes = PeriodState::create_empty(0, layout.get_mailbox_count()).mailboxes;
        for (index, records) in logs {
            let mailbox = Arc::make_mut(&mut mailboxes[index as usize]);
            let leaves = Vec::from_iter(records.iter().map(Record::hash_leaf));
            store.append_hashed(
                LogId { period: 0, mailbox: index },
                mailbox.head.length,
                &records,
                &leaves,
            )?;
            leaves.into_iter().for_each(|leaf| mailbox.frontier.push(leaf));
            mailbox.head.length = mailbox.frontier.get_length();
            mailbox.head.root = mailbox.frontier.compute_root();
        }
        let periods = vec![Arc::new(PeriodState::new(0, mailboxes))];
        Ok(Self { periods, ..Self::create_genesis(network) })
    }
}
