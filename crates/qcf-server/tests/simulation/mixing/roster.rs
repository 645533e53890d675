//! Changes of the roster while batches are unfinished and senders use the announced keys.

use std::{collections::BTreeSet, sync::Arc};

use qcf_consensus::Channel;
use qcf_protocol::mixing::{DkgStep, Statement, Transaction, get_threshold};
use qcf_server::{
    MixingFault,
    replica::messages::{PendingMessage, decode_message},
};
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    network::Message,
};

use super::{HOUR_MS, step_clocks};

/// Each of a reshare's two waits for a silent server takes 5 s.
const CHANGE_TIMEOUT_MS: u64 = 30_000;

#[test]
fn replacing_growing_and_shrinking_under_steady_sends_loses_none_and_changes_no_announced_key() {
    for (roster_size, members) in
        [(4, vec![4, 1, 2, 3]), (4, vec![0, 1, 2, 3, 4, 5, 6]), (7, vec![1, 3, 4, 5, 6])]
    {
        println!("{roster_size} servers, then {members:?}");
        Setup { spare_count: 3, ..Setup::for_mixing(roster_size) }.run(async |cluster| {
            let early_terms = cluster.get_send_terms().await;
            let last_slot = early_terms.get_open_slots(&cluster.network).end - 1;
            let late_send = cluster.create_send(&early_terms, &[last_slot]);
            start_steady_sends(cluster, 5).await;
            start_change(cluster, members.clone()).await;
            let duration_ms = send_until_epoch(cluster, 1).await;
            assert!(duration_ms < 8000, "the change took {duration_ms} ms");
            assert!(!cluster.get_mixing_state().batches.is_empty());
            cluster.sends.push(late_send);
            cluster.wait_for_acceptances(5000).await;
            cluster.wait_for_members().await;
            let removed = Vec::from_iter((0..roster_size).filter(|it| !members.contains(it)));
            let are_erased = |cluster: &Cluster| {
                removed.iter().all(|&server| list_share_numbers(cluster, server).is_empty())
            };
            cluster.wait_until("the removed servers erase their shares", 5000, are_erased).await;
            assert!(!list_share_numbers(cluster, members[1]).contains(&0));

            // The last servers are those that remain, so the new ones must decrypt.
            let fault_limit = get_threshold(members.len()) - 1;
            let continuing = members.iter().filter(|&&server| server < roster_size);
            for &server in removed.iter().chain(continuing.take(fault_limit)) {
                cluster.crash_server(server).await;
            }
            step_clocks(cluster, 125_000);
            cluster.wait_for_deliveries(90_000).await;
        });
    }
}

/// Servers 0 and 1 leave. Of the servers that continue, only 2 and 3 hold the key, and 2 is silent.
#[test]
fn a_key_reaches_the_new_roster_although_too_few_of_its_holders_continue() {
    Setup { spare_count: 2, ..Setup::for_mixing(7) }.run(async |cluster| {
        cluster.start_sends(1).await;
        cluster.wait_for_acceptances(3000).await;
        start_change(cluster, vec![7, 8, 2, 3, 4, 5, 6]).await;
        cluster.crash_server(2).await;
        for server in [4, 5, 6] {
            cluster.servers[server].disk.keys.lock().mixing_shares.clear();
        }
        send_until_epoch(cluster, 1).await;
        let are_active = |cluster: &Cluster| (3..9).all(|server| cluster.is_active(server));
        cluster.wait_until("the new roster votes", 10_000, are_active).await;
        for server in [0, 1] {
            cluster.crash_server(server).await;
        }
        // The last send is for the last open slot.
        step_clocks(cluster, 125_000);
        cluster.wait_for_deliveries(90_000).await;
    });
}

#[test]
fn thirteen_dead_servers_of_forty_are_replaced_with_two_keys_in_use() {
    Setup { spare_count: 13, ..Setup::for_mixing(40) }.run(async |cluster| {
        cluster.get_send_terms().await;
        for server in 0..13 {
            cluster.crash_server(server).await;
        }
        step_clocks(cluster, HOUR_MS);
        let has_two_keys = |it: &Cluster| it.get_mixing_state().keys.list_keys().len() == 2;
        cluster.wait_until("the second key is active", 60_000, has_two_keys).await;
        cluster.start_sends(2).await;
        cluster.wait_for_acceptances(10_000).await;
        start_change(cluster, (40..53).chain(13..40).collect()).await;
        let has_changed = |cluster: &Cluster| cluster.network.get_config().epoch == 1;
        let duration_ms = cluster.wait_until("the handover", CHANGE_TIMEOUT_MS, has_changed).await;
        println!("the change took {duration_ms} ms");
        let state = cluster.get_mixing_state();
        assert!(!state.batches.is_empty());
        assert!(state.keys.list_keys().iter().all(|key| key.holders.get_count() == 40));
        cluster.wait_for_deliveries(90_000).await;
    });
}

#[test]
fn faulty_dealers_delay_neither_their_own_removal_nor_that_of_others() {
    for members in [vec![7, 8, 2, 3, 4, 5, 6], vec![0, 1, 7, 8, 4, 5, 6]] {
        Setup { spare_count: 2, ..Setup::for_mixing(7) }.run(async |cluster| {
            send_into_last_slot(cluster).await;
            (0..2).for_each(|server| cluster.add_attack(server, MixingFault::InvalidDealing));
            cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
                let is_dropped = message.sender >= 2 && holds_dealing(&message);
                (!is_dropped).then_some(message)
            }));
            start_change(cluster, members).await;
            let mut dealers = BTreeSet::new();
            let start_ms = cluster.get_time_ms();
            while cluster.network.get_config().epoch == 0 {
                assert!(cluster.get_time_ms() < start_ms + 10_000, "timeout: the handover");
                let dkg = cluster.get_mixing_state().keys.dkg;
                dealers.extend(dkg.into_iter().flat_map(|dkg| dkg.dealings.into_keys()));
                // Honest dealings are gossiped only once a block holds a faulty one.
                if dealers.first().is_some_and(|&dealer| dealer < 2) {
                    cluster.peers.lock().conditions.filter = None;
                }
                cluster.run_for(10).await;
            }
            assert!(dealers.contains(&0) || dealers.contains(&1), "the dealers were {dealers:?}");
            assert!(cluster.get_mixing_state().keys.list_keys()[0].holders.get_count() >= 5);
            step_clocks(cluster, 125_000);
            cluster.wait_for_deliveries(60_000).await;
        });
    }
}

/// The authors of the old roster may all be faulty by the new one's count, and have other indexes there.
#[test]
fn a_handover_between_hops_starts_the_batch_again_with_the_hops_of_the_new_roster() {
    Setup { spare_count: 3, ..Setup::for_mixing(4) }.run(async |cluster| {
        let get_batch = |cluster: &Cluster| cluster.get_mixing_state().batches.pop_first().unwrap();
        let terms = cluster.get_send_terms().await;
        // A full batch of a later slot is shuffled, and then waits for that slot.
        let slot = terms.get_open_slots(&cluster.network).start + 40;
        for _ in 0..256 {
            let send = cluster.create_send(&terms, &[slot; 4]);
            cluster.sends.push(send);
        }
        cluster.wait_for_acceptances(10_000).await;
        cluster.wait_until("two hops", 20_000, |it| get_batch(it).1.authors.len() == 2).await;
        start_change(cluster, (0..7).rev().collect()).await;
        cluster.wait_until("the handover", 10_000, |it| it.network.get_config().epoch == 1).await;
        cluster.wait_until("three hops", 20_000, |it| get_batch(it).1.authors.len() == 3).await;
        let (id, batch) = get_batch(cluster);
        assert_eq!(batch.get_next_hop(id).attempt, 1);
        cluster.wait_for_deliveries(90_000).await;
    });
}

#[test]
fn a_handover_survives_a_power_loss_everywhere_at_every_step_of_its_reshare() {
    for delay_ms in [0, 300, 600, 900, 1200] {
        Setup::for_mixing(4).run(async |cluster| {
            send_into_last_slot(cluster).await;
            start_change(cluster, vec![4, 1, 2, 3]).await;
            wait_for_pending_handover(cluster).await;
            cluster.run_for(delay_ms).await;
            cluster.stop_server(4, PowerLoss::DropAll).await;
            cluster.restart_founders(PowerLoss::DropAll).await;
            cluster.start_server(4).await;
            let has_changed = |cluster: &Cluster| cluster.network.get_config().epoch == 1;
            cluster.wait_until("the handover", 2 * CHANGE_TIMEOUT_MS, has_changed).await;
            step_clocks(cluster, 125_000);
            cluster.wait_for_deliveries(60_000).await;
        });
    }
}

#[test]
fn a_handover_that_is_withdrawn_or_superseded_leaves_the_keys_with_the_current_roster() {
    for successor in [None, Some(None), Some(Some(vec![0, 5, 2, 3]))] {
        println!("then {successor:?}");
        Setup { spare_count: 2, ..Setup::for_mixing(4) }.run(async |cluster| {
            send_into_last_slot(cluster).await;
            start_change(cluster, vec![4, 1, 2, 3]).await;
            wait_for_pending_handover(cluster).await;
            // The reshare finishes without it, after the grace period, and its statement expires first.
            cluster.crash_server(4).await;
            cluster.clients.change = None;
            step_clocks(cluster, 65_000);
            cluster.run_for(12_000).await;
            assert_eq!(cluster.network.get_config().epoch, 0);
            assert_eq!(list_share_numbers(cluster, 1).len(), 2);
            match successor.clone() {
                None => step_clocks(cluster, 190_000),
                Some(None) => cluster.propose_change(None),
                Some(Some(members)) => start_change(cluster, members).await,
            }
            let is_over = |cluster: &Cluster| {
                let keys = cluster.get_mixing_state().keys;
                keys.find_next_roster().is_none()
                    && keys.get_latest_key().unwrap().number > 0
                    && cluster.clients.change.is_none()
            };
            cluster.wait_until("a key replaces the reshared one", CHANGE_TIMEOUT_MS, is_over).await;
            assert_eq!(cluster.network.get_config().epoch, u64::from(successor.is_some()));
            assert!(!list_share_numbers(cluster, 2).contains(&1));
            step_clocks(cluster, 190_000);
            cluster.wait_for_deliveries(60_000).await;
        });
    }
}

/// Server 0 is stopped or cut off during a batch or a DKG, and never commits the handover.
#[test]
fn a_server_that_missed_its_removal_erases_its_shares_and_drops_its_keys_when_it_learns_of_it() {
    for (is_stopped, has_batch) in [(true, true), (false, true), (false, false)] {
        println!("is_stopped: {is_stopped}, has_batch: {has_batch}");
        Setup::for_mixing(5).run(async |cluster| {
            cluster.get_send_terms().await;
            match has_batch {
                true => cluster.start_sends(1).await,
                false => step_clocks(cluster, HOUR_MS),
            }
            let get_tip = |it: &Cluster| it.get_replica(0).unwrap().get_tip().unwrap();
            let is_working = |it: &Cluster| {
                let tip = get_tip(it);
                let mixing = tip.get_ledger().get_mixing().unwrap();
                mixing.batches.values().any(|batch| batch.closing_ms.is_some())
                    || mixing.keys.dkg.as_ref().is_some_and(|dkg| dkg.is_dealing)
            };
            cluster.wait_until("server 0 uses its keys", 130_000, is_working).await;
            let roster_keys = Arc::downgrade(&get_tip(cluster).membership.as_ref().unwrap().1);
            cluster.peers.lock().conditions.cut_links =
                (1..5).flat_map(|server| [(0, server), (server, 0)]).collect();
            if is_stopped {
                cluster.crash_server(0).await;
            }
            cluster.run_for(30_000).await;
            start_change(cluster, (1..5).collect()).await;
            send_until_epoch(cluster, 1).await;
            assert!(!list_share_numbers(cluster, 0).is_empty());

            cluster.peers.lock().conditions.cut_links.clear();
            if is_stopped {
                cluster.start_server(0).await;
            }
            let are_erased = |it: &Cluster| list_share_numbers(it, 0).is_empty();
            cluster.wait_until("the shares are erased", 20_000, are_erased).await;
            let are_dropped = |_: &Cluster| roster_keys.strong_count() == 0;
            cluster.wait_until("the roster keys are dropped", 5000, are_dropped).await;
        });
    }
}

#[test]
fn a_withdrawn_change_to_a_smaller_roster_lowers_no_threshold() {
    Setup::for_mixing(7).run(async |cluster| {
        send_into_last_slot(cluster).await;
        start_change(cluster, vec![7, 1, 2, 3, 4, 5]).await;
        wait_for_pending_handover(cluster).await;
        // The reshare finishes without it, after the grace period, and its statement expires first.
        cluster.crash_server(7).await;
        cluster.clients.change = None;
        step_clocks(cluster, 65_000);
        let find_reshare = |it: &Cluster| it.get_mixing_state().keys.dkg.filter(|it| it.is_dealing);
        cluster.wait_until("the dealings", 20_000, |it| find_reshare(it).is_some()).await;
        let reshare = find_reshare(cluster).unwrap();
        cluster.run_for(12_000).await;

        let keys = cluster.get_mixing_state().keys;
        assert_eq!(cluster.network.get_config().epoch, 0);
        assert!(keys.find_key(reshare.source.as_ref().unwrap().key_number).is_some());
        let has_shares =
            |server: &usize| list_share_numbers(cluster, *server).contains(&reshare.number);
        let share_count = (1..get_threshold(7)).filter(has_shares).count();
        assert!(
            share_count < reshare.get_threshold(),
            "f servers of the current roster can decrypt"
        );
    });
}

/// An expected failure: see journal/bugs/open/mixing/roster-202.md.
#[test]
#[should_panic(expected = "timeout: the smaller roster begins")]
fn a_large_removal_applies_beside_the_dead_servers_that_the_new_roster_tolerates() {
    Setup::for_mixing(10).run(async |cluster| {
        cluster.get_send_terms().await;
        for server in 0..2 {
            cluster.crash_server(server).await;
        }
        start_change(cluster, (0..7).collect()).await;
        wait_for_pending_handover(cluster).await;
        let has_changed = |cluster: &Cluster| cluster.network.get_config().epoch == 1;
        cluster.wait_until("the smaller roster begins", CHANGE_TIMEOUT_MS, has_changed).await;
    });
}

pub async fn start_change(cluster: &mut Cluster, members: Vec<usize>) {
    let roster_size = cluster.setup.roster_size;
    for &server in members.iter().filter(|&&server| server >= roster_size) {
        cluster.start_server(server).await;
    }
    cluster.propose_change(Some(members));
}

/// Sends into the next slots and into the last open one, as a faulty server would to delay its removal.
/// Returns the time until `epoch` began.
pub async fn send_until_epoch(cluster: &mut Cluster, epoch: u64) -> u64 {
    let start_ms = cluster.get_time_ms();
    while cluster.network.get_config().epoch < epoch {
        let duration_ms = cluster.get_time_ms() - start_ms;
        assert!(duration_ms < CHANGE_TIMEOUT_MS, "timeout: epoch {epoch} begins");
        start_steady_sends(cluster, 1).await;
    }
    cluster.get_time_ms() - start_ms
}

pub async fn send_into_last_slot(cluster: &mut Cluster) {
    let terms = cluster.get_send_terms().await;
    let send = cluster.create_send(&terms, &[terms.get_open_slots(&cluster.network).end - 1]);
    cluster.sends.push(send);
    cluster.wait_for_acceptances(3000).await;
}

pub fn list_share_numbers(cluster: &Cluster, server: usize) -> BTreeSet<u64> {
    cluster.servers[server].disk.keys.lock().mixing_shares.keys().copied().collect()
}

fn holds_dealing(message: &Message) -> bool {
    let is_dealing = |transaction: &Transaction| {
        let Transaction::Statement(signed) = transaction else { return false };
        matches!(signed.statement, Statement::Dkg { step: DkgStep::Dealing(_), .. })
    };
    message.channel == Channel::Pending
        && decode_message::<PendingMessage>(&message.bytes)
            .is_some_and(|pending| pending.transactions.iter().any(|it| is_dealing(it)))
}

async fn start_steady_sends(cluster: &mut Cluster, round_count: usize) {
    for _ in 0..round_count {
        let terms = cluster.get_send_terms().await;
        let slots = terms.get_open_slots(&cluster.network);
        let send = cluster.create_send(&terms, &[slots.start + 4, slots.end - 1]);
        cluster.sends.push(send);
        cluster.run_for(700).await;
    }
}

async fn wait_for_pending_handover(cluster: &mut Cluster) {
    let is_pending = |it: &Cluster| it.get_mixing_state().keys.find_next_roster().is_some();
    cluster.wait_until("the handover is pending", 10_000, is_pending).await;
}
