//! Reshares of the master key through the ledger, beside dead and lying dealers and members.

use std::ops::Range;

use qcf_crypto::threshold::{MasterShare, PublicPolynomial, ShareVerifier};
use qcf_protocol::change::reshare::{ReshareStage, ReshareStep};
use qcf_server::MixingFault;
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    byzantine::{StepFilter, WithheldSteps},
    cluster::{Cluster, Setup},
    operators::{add_reshare_result, set_readiness},
};

use crate::mixing::evidence::{check_evidence, list_faults};

/// Allows for an attempt without proofs that times out, and for the reshare of a mixing key.
const CHANGE_TIMEOUT_MS: u64 = 60_000;

#[test]
fn the_roster_is_replaced_grown_and_shrunk_with_new_keys_and_the_same_master_key() {
    Setup { spare_count: 4, ..Setup::for_mixing(4) }.run(async |cluster| {
        cluster.get_send_terms().await;
        for members in [vec![4, 1, 2, 3], vec![1, 2, 3, 4, 5, 6, 7], vec![7, 6, 5, 4, 3]] {
            let old = cluster.network.get_config().roster.clone();
            cluster.wait_for_members().await;
            let old_shares = list_shares(cluster);
            cluster.start_sends(1).await;
            cluster.wait_for_acceptances(5000).await;
            start_reshare(cluster, members).await;
            let duration_ms = wait_for_handover(cluster).await;
            assert!(duration_ms < 15_000, "the change took {duration_ms} ms");
            check_shares(cluster).await;
            assert!(list_shares(cluster).iter().all(|share| !old_shares.contains(share)));
            let mut members = cluster.network.get_config().roster.members.iter();
            assert!(
                members.all(|new| old.members.iter().all(|it| it.signing_key != new.signing_key))
            );
        }
        cluster.wait_for_deliveries(90_000).await;
    });
}

#[test]
fn f_servers_that_die_at_any_stage_stop_nothing_and_get_their_shares_when_they_return() {
    let stages: [fn(Option<ReshareStage>) -> bool; 4] = [
        |_| true,
        |stage| matches!(stage, Some(ReshareStage::Dealing(_))),
        |stage| matches!(stage, Some(ReshareStage::Confirming(_))),
        |stage| matches!(stage, Some(ReshareStage::Finished(_))),
    ];
    for is_reached in stages {
        Setup::for_mixing(4).run(async |cluster| {
            cluster.get_send_terms().await;
            start_reshare(cluster, vec![0, 1, 4, 3]).await;
            cluster.wait_until("the stage", 20_000, |it| is_reached(find_stage(it))).await;
            cluster.crash_server(0).await;
            wait_for_handover(cluster).await;
            cluster.start_server(0).await;
            check_shares(cluster).await;
        });
    }
}

#[test]
fn f_liars_do_not_stop_a_reshare_at_any_step() {
    let attacks: [fn(&mut Cluster, usize); 4] = [
        |it, server| it.add_attack(server, WithheldSteps(|_| true)),
        |it, server| it.add_attack(server, WithheldSteps(is_dealing)),
        |it, server| it.add_attack(server, WithheldSteps(is_confirmation)),
        |it, server| it.add_attack(server, MixingFault::InvalidDealing),
    ];
    for (index, add_attack) in attacks.into_iter().enumerate() {
        println!("attack {index}");
        Setup::for_mixing(4).run(async |cluster| {
            cluster.get_send_terms().await;
            add_attack(cluster, 0);
            start_reshare(cluster, vec![0, 4, 2, 3]).await;
            wait_for_handover(cluster).await;
            check_shares(cluster).await;
        });
    }
}

/// With such statements, the liar could make `qcf change submit` wait for a roster that no block takes.
#[test]
fn no_member_signs_readiness_for_an_attempt_that_a_liar_leaves_unfinished() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.add_attack(0, WithheldSteps(is_confirmation));
        start_reshare(cluster, (0..4).collect()).await;
        let digest = cluster.clients.change.as_ref().unwrap().proposal.compute_digest();
        let is_stalled =
            |it: &Cluster| find_stage(it) == Some(ReshareStage::Confirming((1..4).collect()));
        cluster.wait_until("the honest confirmations", 20_000, is_stalled).await;
        while is_stalled(cluster) {
            let statements = cluster.get_replica(3).unwrap().list_readiness(digest).await.unwrap();
            assert!(statements.is_empty(), "{} statements", statements.len());
            cluster.run_for(100).await;
        }
        wait_for_handover(cluster).await;
        check_shares(cluster).await;
    });
}

/// Two liars deal invalid evaluations to the absent server 6 alone, so only the proofs reveal them. Servers
/// 5 and 6 still deal, and the other honest dealings wait until a block has taken a faulty one.
#[test]
fn dealings_that_cheat_an_absent_member_are_rejected_and_replaced() {
    Setup::for_mixing(7).run(async |cluster| {
        cluster.get_send_terms().await;
        (0..2).for_each(|server| cluster.add_attack(server, MixingFault::InvalidDealing));
        let withhold_steps = |cluster: &Cluster, servers: Range<usize>, filter: StepFilter| {
            servers.for_each(|it| *cluster.servers[it].hooks.withheld_steps.lock() = Some(filter));
        };
        withhold_steps(cluster, 2..5, is_dealing);
        withhold_steps(cluster, 5..7, |step| !is_dealing(step) && !is_rejection(step));
        start_reshare(cluster, (0..7).collect()).await;
        let has_dealt = |it: &Cluster| {
            matches!(find_stage(it), Some(ReshareStage::Dealing(done)) if done.contains(0) || done.contains(1))
        };
        cluster.wait_until("a faulty dealing", 20_000, has_dealt).await;
        withhold_steps(cluster, 2..5, |_| false);
        wait_for_handover(cluster).await;
        check_shares(cluster).await;
        let tip = cluster.get_replica(2).unwrap().get_tip().unwrap();
        let dealings = &tip.get_ledger().get_reshares().applied.as_ref().unwrap().dealings;
        assert!(dealings.iter().map(|(share_index, _)| *share_index).eq(2..7));
        let faults = list_faults(cluster);
        assert!(faults.iter().all(|(server, _)| *server < 2), "{faults:?}");
        check_evidence(cluster, *faults.first().unwrap());
    });
}

/// One of the three servers that took part stops before the absent one returns, as a liar would.
#[test]
fn an_absent_server_gets_its_share_without_a_quorum_even_after_two_reshares() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.crash_server(1).await;
        for _ in 0..2 {
            start_reshare(cluster, (0..4).collect()).await;
            wait_for_handover(cluster).await;
        }
        cluster.run_for(3000).await;
        cluster.add_attack(0, WithheldSteps(|_| true));
        cluster.crash_server(0).await;
        cluster.start_server(1).await;
        check_shares(cluster).await;
    });
}

/// No block follows the failed read, since the returning server is needed for a quorum.
#[test]
fn a_returning_server_reads_its_signing_key_again_without_a_restart() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.crash_server(1).await;
        start_reshare(cluster, (0..4).collect()).await;
        wait_for_handover(cluster).await;
        cluster.servers[1].disk.keys.lock().is_unreadable = true;
        cluster.start_server(1).await;
        let is_following = |it: &Cluster| {
            let tip = it.get_replica(1).unwrap().get_tip();
            tip.is_some_and(|tip| tip.checkpoint.header.epoch == 1)
        };
        cluster.wait_until("server 1 follows the new epoch", 20_000, is_following).await;
        cluster.add_attack(0, WithheldSteps(|_| true));
        cluster.crash_server(0).await;
        cluster.run_for(5000).await;
        assert!(!cluster.is_active(1));
        cluster.servers[1].disk.keys.lock().is_unreadable = false;
        check_shares(cluster).await;
    });
}

#[test]
fn a_reshare_repairs_f_lost_shares() {
    Setup::for_mixing(7).run(async |cluster| {
        cluster.get_send_terms().await;
        for server in 0..2 {
            cluster.crash_server(server).await;
            cluster.servers[server].disk.keys.lock().first_version = 1;
            cluster.start_server(server).await;
        }
        cluster.run_for(3000).await;
        assert!(!cluster.is_active(0) && !cluster.is_active(1));
        start_reshare(cluster, (0..7).collect()).await;
        wait_for_handover(cluster).await;
        check_shares(cluster).await;
    });
}

/// The same proposal then succeeds once one of the three has its keys again.
#[test]
fn no_reshare_repairs_more_than_f_lost_shares() {
    Setup::for_mixing(7).run(async |cluster| {
        cluster.get_send_terms().await;
        let set_keys_lost = async |cluster: &mut Cluster, server: usize, is_lost: bool| {
            cluster.crash_server(server).await;
            cluster.servers[server].disk.keys.lock().first_version = is_lost.into();
            cluster.start_server(server).await;
        };
        for server in 0..3 {
            set_keys_lost(cluster, server, true).await;
        }
        start_reshare(cluster, (0..7).collect()).await;
        cluster.run_for(CHANGE_TIMEOUT_MS).await;
        assert_eq!(cluster.network.get_config().epoch, 0);
        assert!(cluster.servers.iter().all(|it| it.disk.keys.lock().reshared_keys.is_empty()));
        set_keys_lost(cluster, 2, false).await;
        wait_for_handover(cluster).await;
        check_shares(cluster).await;
    });
}

#[test]
fn a_reshare_survives_a_power_loss_everywhere_at_every_stage() {
    let stages: [fn(Option<ReshareStage>) -> bool; 4] = [
        |stage| matches!(stage, Some(ReshareStage::Announcing(done)) if done.get_count() > 0),
        |stage| matches!(stage, Some(ReshareStage::Dealing(_))),
        |stage| matches!(stage, Some(ReshareStage::Confirming(_))),
        |stage| matches!(stage, Some(ReshareStage::Finished(_))),
    ];
    for is_reached in stages {
        Setup::for_mixing(4).run(async |cluster| {
            cluster.get_send_terms().await;
            start_reshare(cluster, vec![4, 1, 2, 3]).await;
            cluster.wait_until("the stage", 20_000, |it| is_reached(find_stage(it))).await;
            cluster.stop_server(4, PowerLoss::DropAll).await;
            cluster.restart_founders(PowerLoss::DropAll).await;
            cluster.start_server(4).await;
            wait_for_handover(cluster).await;
            check_shares(cluster).await;
        });
    }
}

#[test]
fn nothing_is_dealt_while_more_than_f_operators_have_abandoned_the_proposal() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        start_reshare(cluster, vec![0, 1, 2, 3]).await;
        let digest = cluster.clients.change.as_ref().unwrap().proposal.compute_digest();
        for server in &cluster.servers[..2] {
            server.disk.keys.lock().abandoned_proposals.insert(digest);
        }
        cluster.run_for(12_000).await;
        assert_eq!(
            find_stage(cluster),
            Some(ReshareStage::Announcing([2, 3].into_iter().collect()))
        );
        cluster.servers[0].disk.keys.lock().abandoned_proposals.clear();
        wait_for_handover(cluster).await;
        // The last operator cannot keep the others from the change, and its server stays a member.
        check_shares(cluster).await;
    });
}

/// The new roster's quorum is ready in each case. In the second, both servers that abandon it depart.
#[test]
fn no_handover_follows_once_more_than_f_members_have_abandoned_a_finished_reshare() {
    for members in [vec![0, 1, 2, 3, 4, 5, 6], vec![4, 5, 2, 3]] {
        Setup { spare_count: 3, ..Setup::for_mixing(4) }.run(async |cluster| {
            cluster.get_send_terms().await;
            start_reshare(cluster, members).await;
            let is_finished =
                |it: &Cluster| matches!(find_stage(it), Some(ReshareStage::Finished(_)));
            cluster.wait_until("the reshare", 20_000, is_finished).await;
            let mut change = cluster.clients.change.take().unwrap();
            let digest = change.proposal.compute_digest();
            for server in &cluster.servers[..2] {
                server.disk.keys.lock().abandoned_proposals.insert(digest);
            }
            cluster.run_for(62_000).await;

            let (replica, current) = (
                cluster.get_replica(3).unwrap().clone(),
                cluster.network.get_config().roster.clone(),
            );
            add_reshare_result(&mut change, &replica).unwrap();
            let mut statements = replica.list_readiness(digest).await.unwrap();
            statements.retain(|_, it| it.get_deadline_ms() > Some(cluster.get_true_time_ms()));
            set_readiness(&mut change, &current, statements);
            change.verify(&cluster.network).unwrap();
            for _ in 0..10 {
                cluster.run_request(replica.submit_change(Box::new(change.clone()))).await;
                cluster.run_for(1000).await;
            }
            assert_eq!(cluster.network.get_config().epoch, 0);
            assert!(cluster.get_mixing_state().keys.find_next_roster().is_none());

            cluster.servers[0].disk.keys.lock().abandoned_proposals.clear();
            cluster.clients.change = Some(change);
            wait_for_handover(cluster).await;
        });
    }
}

/// Server 3 has keys of the first reshare and departs in the second, which needs its consent.
#[test]
fn a_departing_server_consents_although_it_holds_the_keys_of_a_replaced_reshare() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        start_reshare(cluster, vec![0, 1, 2, 3]).await;
        let is_finished = |it: &Cluster| matches!(find_stage(it), Some(ReshareStage::Finished(_)));
        cluster.wait_until("the reshare", 20_000, is_finished).await;
        cluster.clients.change = None;
        cluster.run_for(2000).await;
        assert!(cluster.get_replica(3).unwrap().get_status().is_handover_pending);
        cluster.crash_server(0).await;
        start_reshare(cluster, vec![0, 1, 2, 4]).await;
        wait_for_handover(cluster).await;
    });
}

#[test]
fn a_retry_replaces_a_reshare_whose_new_server_never_runs() {
    Setup { spare_count: 2, ..Setup::for_mixing(4) }.run(async |cluster| {
        cluster.get_send_terms().await;
        cluster.propose_reshare(vec![4, 1, 2, 3]);
        cluster.run_for(8000).await;
        assert_eq!(find_stage(cluster), Some(ReshareStage::Announcing((1..4).collect())));
        let first = Box::new(cluster.clients.change.clone().unwrap());
        start_reshare(cluster, vec![5, 1, 2, 3]).await;
        let start_ms = cluster.get_time_ms();
        while cluster.network.get_config().epoch == 0 {
            assert!(cluster.get_time_ms() < start_ms + 15_000, "timeout: the handover");
            let _ = cluster.get_replica(0).unwrap().request_reshare(first.clone());
            cluster.run_for(300).await;
        }
        assert_eq!(cluster.list_members(), [5, 1, 2, 3]);
    });
}

#[test]
fn thirteen_of_forty_are_replaced_beside_thirteen_liars() {
    Setup { spare_count: 13, ..Setup::for_mixing(40) }.run(async |cluster| {
        cluster.get_send_terms().await;
        (0..7).for_each(|server| cluster.add_attack(server, MixingFault::InvalidDealing));
        (27..33).for_each(|server| cluster.add_attack(server, WithheldSteps(|_| true)));
        start_reshare(cluster, (40..53).chain(13..40).collect()).await;
        println!("the change took {} ms", wait_for_handover(cluster).await);
        check_shares(cluster).await;
    });
}

async fn start_reshare(cluster: &mut Cluster, members: Vec<usize>) {
    let roster_size = cluster.setup.roster_size;
    for &server in members.iter().filter(|&&server| server >= roster_size) {
        cluster.start_server(server).await;
    }
    cluster.propose_reshare(members);
}

async fn wait_for_handover(cluster: &mut Cluster) -> u64 {
    let epoch = cluster.clients.change.as_ref().unwrap().proposal.epoch;
    let has_started = |cluster: &Cluster| cluster.network.get_config().epoch == epoch;
    cluster.wait_until("the handover", CHANGE_TIMEOUT_MS, has_started).await
}

/// Returns the stage that server 3 has committed.
fn find_stage(cluster: &Cluster) -> Option<ReshareStage> {
    Some(cluster.get_replica(3)?.get_tip()?.create_reshare_report()?.stage)
}

/// Returns the share of each member of the latest roster.
fn list_shares(cluster: &Cluster) -> Vec<[u8; 32]> {
    let get_share = |server| {
        let tip = cluster.get_replica(server).unwrap().get_tip().unwrap();
        *tip.membership.as_ref().unwrap().1.share
    };
    cluster.list_members().into_iter().map(get_share).collect()
}

/// Checks that every honest member votes, and that their shares yield a key of the founding master key.
async fn check_shares(cluster: &mut Cluster) {
    cluster.wait_for_members().await;
    let (roster, identities) = (&cluster.network.get_config().roster, [b"identity"]);
    assert_eq!(roster.polynomial.len(), roster.get_quorum());
    let polynomial = PublicPolynomial::decode(&roster.polynomial).unwrap();
    let verifier = ShareVerifier::new(polynomial, &identities, &mut cluster.rng);
    let shares = cluster.list_honest_members().into_iter().map(|server| {
        let tip = cluster.get_replica(server).unwrap().get_tip().unwrap();
        let (index, keys) = tip.membership.as_ref().unwrap();
        let bytes = MasterShare::from_bytes(&keys.share).unwrap().issue_key_shares(&identities);
        verifier
            .decode_share(roster.members[usize::from(*index)].share_index.into(), &bytes)
            .unwrap()
    });
    let (valid, invalid) = verifier.verify_shares(shares.collect(), &mut cluster.rng);
    assert!(invalid.is_empty(), "invalid shares: {invalid:?}");
    assert!(verifier.combine_shares(&valid).is_some());
    assert_eq!(roster.polynomial[0], cluster.keys.network.get_config().roster.polynomial[0]);
    assert_eq!(cluster.peers.lock().find_double_signing(), None);
}

fn is_dealing(step: &ReshareStep) -> bool {
    matches!(step, ReshareStep::Dealing(_))
}

fn is_rejection(step: &ReshareStep) -> bool {
    matches!(step, ReshareStep::Rejection { .. })
}

fn is_confirmation(step: &ReshareStep) -> bool {
    matches!(step, ReshareStep::Confirmation { .. })
}
