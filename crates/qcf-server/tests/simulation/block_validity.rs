//! A leader breaks each validity rule in turn, and no honest server votes for its block.

use std::collections::BTreeSet;

use qcf_consensus::{Channel, votes::decode_vote};
use qcf_protocol::{Block, VoteSubject};
use qcf_testing::{
    byzantine::{BlockDraft, TwinLeader, Violation},
    cluster::{Cluster, Setup},
};

const LEADER: usize = 0;

/// Shows that the other tests' blocks reach the voters, and that their votes would be seen.
#[test]
fn every_honest_server_votes_for_a_valid_twin() {
    let voters = Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        list_twin_voters(cluster, |cluster, mut draft| {
            draft.add_submission(cluster.create_submission());
            draft.build_block()
        })
        .await
    });
    assert_eq!(voters, BTreeSet::from([1, 2, 3]));
}

#[test]
fn no_honest_server_votes_for_a_block_that_breaks_a_rule() {
    let is_accepted = |&violation: &Violation| {
        println!("{violation:?}");
        let setup = Setup { pass_limit_per_s: 100, ..Setup::new(4) };
        setup.run(async |cluster| {
            cluster.check_convergence().await;
            if matches!(violation, Violation::OtherParent | Violation::RepeatedParent) {
                drop_finalize_votes(cluster).await;
            }
            let create_twin = move |cluster: &mut _, draft| violation.create_block(cluster, draft);
            !list_twin_voters(cluster, create_twin).await.is_empty()
        })
    };
    assert_eq!(Violation::ALL.into_iter().filter(is_accepted).collect::<Vec<_>>(), []);
}

#[test]
fn no_honest_server_votes_for_a_record_that_an_uncommitted_ancestor_holds() {
    let voters = Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        drop_finalize_votes(cluster).await;
        let submission = cluster.create_submission();
        let create_twin = move |_: &mut _, mut draft: BlockDraft| {
            draft.add_submission(submission.clone());
            draft.build_block()
        };
        // The first twin is valid, and the second one extends it.
        let leader = TwinLeader::new(vec![1, 2, 3], create_twin);
        let twins = leader.twins.clone();
        cluster.add_attack(LEADER, leader);
        cluster.wait_until("two twins", 20_000, |_| twins.borrow().len() == 2).await;
        cluster.run_for(1000).await;
        let twins = twins.borrow();
        twins.iter().map(|(&round, twin)| list_voters(cluster, round, twin)).collect::<Vec<_>>()
    });
    assert_eq!(voters[..2], [BTreeSet::from([1, 2, 3]), BTreeSet::new()]);
}

/// Returns the honest servers that vote for the first twin that `create_twin` returns.
pub async fn list_twin_voters(
    cluster: &mut Cluster,
    create_twin: impl FnMut(&mut Cluster, BlockDraft) -> Option<Block> + 'static,
) -> BTreeSet<usize> {
    let leader = TwinLeader::new(vec![1, 2, 3], create_twin);
    let twins = leader.twins.clone();
    cluster.add_attack(LEADER, leader);
    cluster.wait_until("a twin", 20_000, |_| !twins.borrow().is_empty()).await;
    let (round, twin) =
        twins.borrow().first_key_value().map(|(&round, twin)| (round, twin.clone())).unwrap();
    let have_voted = |cluster: &Cluster| {
        (1..4)
            .all(|server| cluster.peers.lock().votes.contains_key(&(server, round.0, round.1 + 1)))
    };
    cluster.wait_until("the next view", 3000, have_voted).await;
    list_voters(cluster, round, &twin)
}

fn list_voters(cluster: &Cluster, round: (u64, u64), twin: &Block) -> BTreeSet<usize> {
    cluster.peers.lock().list_voters(round, twin.header.compute_digest())
}

/// From here on, blocks are notarized and none is committed.
async fn drop_finalize_votes(cluster: &mut Cluster) {
    cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
        let vote = decode_vote(&message.bytes).filter(|_| message.channel == Channel::Votes);
        let is_final =
            vote.is_some_and(|vote| matches!(vote.subject, VoteSubject::Finalize { .. }));
        (!is_final).then_some(message)
    }));
    cluster.run_for(300).await;
}
