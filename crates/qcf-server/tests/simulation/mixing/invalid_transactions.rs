//! A leader breaks each rule for transactions in turn.

use std::sync::Arc;

use qcf_consensus::Channel;
use qcf_protocol::mixing::Transaction;
use qcf_server::{Executor, replica::messages::to_record_key};
use qcf_testing::{
    byzantine::{
        Attack, BlockDraft,
        mixing::TransactionViolation::{self, *},
    },
    cluster::{Cluster, Setup},
    network::Message,
};

use super::byzantine::stop_honest_turns;
use crate::block_validity::list_twin_voters;

#[test]
fn no_invalid_hop_or_loss_report_passes_the_checks_of_a_voter() {
    Setup::for_mixing(4).run(async |cluster| {
        stop_honest_turns(cluster, 1).await;
        assert_eq!(
            list_accepted(cluster, &TransactionViolation::OF_HOPS),
            [ValidHop, ValidLossReport]
        );
        let report = ValidLossReport.create_transaction(cluster, cluster.get_mixing_state());
        assert!(!passes_checks(cluster, &[&report, &report]));
    });
}

#[test]
fn no_invalid_slice_passes_the_checks_of_a_voter() {
    Setup::for_mixing(4).run(async |cluster| {
        stop_honest_turns(cluster, 2).await;
        assert_eq!(list_accepted(cluster, &TransactionViolation::OF_SLICES), [ValidSlice]);
    });
}

#[test]
fn the_certificate_of_a_slice_counts_once_and_for_no_other_slice() {
    // The batch has 2,048 rows of cover.
    Setup { cover_per_mailbox_per_hour: 1_474_560, ..Setup::for_mixing(4) }.run(async |cluster| {
        stop_honest_turns(cluster, 2).await;
        assert_eq!(cluster.get_mixing_state().batches.pop_first().unwrap().1.count_slices(), 3);
        let [slice, renamed] = [ValidSlice, SliceUnderOtherIndex]
            .map(|it| it.create_transaction(cluster, cluster.get_mixing_state()));
        let blocks: [&[_]; 3] = [&[&slice], &[&slice, &slice], &[&renamed]];
        assert_eq!(blocks.map(|block| passes_checks(cluster, block)), [true, false, false]);
    });
}

#[test]
fn no_invalid_step_of_a_dkg_passes_the_checks_of_a_voter() {
    Setup::for_mixing(4).run(async |cluster| {
        (1..4).for_each(|server| cluster.add_attack(server, WithheldDealing));
        let has_dealing = |cluster: &Cluster| {
            let dkg = cluster.get_mixing_state().keys.dkg;
            dkg.is_some_and(|dkg| dkg.dealings.len() == 1)
        };
        cluster.wait_until("a dealing is committed", 30_000, has_dealing).await;
        assert_eq!(list_accepted(cluster, &TransactionViolation::OF_DKGS), [ValidDealing]);
    });
}

/// The other tests call a voter's checks themselves. This one shows that voters make them.
#[test]
fn honest_servers_vote_for_a_leaders_transaction_only_if_its_proofs_are_valid() {
    for (violation, hop_count, expected_count) in
        [(ValidSlice, 2, 3), (SliceWithInventedPlaintexts, 2, 0), (HopUnderOtherName, 1, 0)]
    {
        let voters = Setup::for_mixing(4).run(async |cluster| {
            stop_honest_turns(cluster, hop_count).await;
            let transaction =
                Arc::new(violation.create_transaction(cluster, cluster.get_mixing_state()));
            let create_twin = move |_: &mut _, mut draft: BlockDraft| {
                draft.transactions.push(transaction.clone());
                draft.build_block()
            };
            list_twin_voters(cluster, create_twin).await
        });
        assert_eq!(voters.len(), expected_count, "{violation:?}");
    }
}

/// Keeps a server's dealing out of the ledger.
struct WithheldDealing;

impl Attack for WithheldDealing {
    fn alter_sent(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        let tip = cluster.get_replica(message.sender)?.get_tip();
        let dkg = tip.as_ref().and_then(|tip| tip.get_ledger().get_mixing()?.keys.dkg.as_ref());
        let is_dropped = matches!(message.channel, Channel::Pending | Channel::Proposals)
            && dkg.is_some_and(|dkg| dkg.is_dealing);
        (!is_dropped).then_some(message)
    }
}

fn list_accepted(
    cluster: &mut Cluster,
    violations: &[TransactionViolation],
) -> Vec<TransactionViolation> {
    let is_accepted = |violation: &TransactionViolation| {
        let transaction = violation.create_transaction(cluster, cluster.get_mixing_state());
        passes_checks(cluster, &[&transaction])
    };
    violations.iter().copied().filter(is_accepted).collect()
}

/// Executes a block of `transactions` after the latest committed one, and verifies their proofs.
fn passes_checks(cluster: &Cluster, transactions: &[&Transaction]) -> bool {
    let tips = cluster.list_honest_members().into_iter();
    let tips = tips.filter_map(|server| cluster.get_replica(server)?.get_tip());
    let tip = tips.max_by_key(|tip| tip.checkpoint.header.height).unwrap();
    let (network, parent) = (&cluster.network, tip.get_ledger());
    let mut executor = Executor::new(network, parent, parent.view + 1, parent.time_ms + 1).unwrap();
    let is_executed = transactions.iter().all(|transaction| {
        let key = to_record_key(&transaction.compute_id());
        executor.add_transaction(transaction, key, |_, _| None).is_ok()
    });
    let contexts = executor.build_block(Default::default()).unwrap().proof_contexts;
    is_executed
        && contexts
            .iter()
            .zip(transactions)
            .all(|(context, it)| context.verify(network, it).is_ok())
}
