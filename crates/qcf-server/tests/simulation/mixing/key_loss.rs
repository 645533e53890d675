//! Servers lose their shares of a key, or fail during its generation.

use qcf_protocol::{
    Change, Rejection,
    mixing::{BatchId, ShareReport, Statement},
    record::compute_record_id,
};
use qcf_server::{
    Executor,
    replica::messages::{JobRequest, Query, RecoveryMessage, decode_message},
};
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::DiskImage,
    network::Conditions,
};

use super::{
    evidence::start_batches,
    roster::{list_share_numbers, send_into_last_slot},
    step_clocks,
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart,
    Pause,
    Partition,
    Wipe,
    PowerLossEverywhere,
}

#[derive(Clone, Copy, Debug)]
enum DkgStage {
    Receivers,
    Dealings,
    Readiness,
}

#[test]
fn every_server_gets_shares_of_the_first_key_after_a_fault_at_each_stage_of_its_dkg() {
    use {DkgStage::*, Fault::*};
    for fault in [Restart, Pause, Partition, Wipe, PowerLossEverywhere] {
        for stage in [Receivers, Dealings, Readiness] {
            println!("{fault:?} during the {stage:?}");
            Setup::for_mixing(4).run(async |cluster| {
                let has_begun = |cluster: &Cluster| {
                    cluster.get_mixing_state().keys.dkg.is_some_and(|dkg| match stage {
                        Receivers => true,
                        Dealings => dkg.is_dealing,
                        Readiness => dkg.dealings.len() == 2,
                    })
                };
                cluster.wait_until("the stage begins", 10_000, has_begun).await;
                inject_fault(cluster, fault).await;
                cluster.start_sends(1).await;
                cluster.set_paused(1, false);
                cluster.peers.lock().conditions = Conditions::default();
                wait_for_all_shares(cluster).await;
                cluster.crash_server(0).await;
                cluster.wait_for_deliveries(60_000).await;
            });
        }
    }
}

#[test]
fn a_key_survives_the_loss_of_every_share_one_after_another() {
    Setup::for_mixing(4).run(async |cluster| {
        send_into_last_slot(cluster).await;
        for server in 0..4 {
            lose_shares(cluster, &[server]).await;
            wait_for_all_shares(cluster).await;
        }
        let keys = cluster.get_mixing_state().keys;
        assert_eq!(Vec::from_iter(keys.list_keys().iter().map(|key| key.number)), [0]);
        step_clocks(cluster, 125_000);
        cluster.wait_for_deliveries(30_000).await;
    });
}

#[test]
fn a_repair_that_applies_between_two_shuffled_batches_stalls_neither() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let is_share_request = matches!(
                decode_message(&message.bytes),
                Some(RecoveryMessage::Query(_, Query::Mixing(job)))
                    if matches!(*job, JobRequest::CreateShares { .. })
            );
            (!is_share_request).then_some(message)
        }));
        start_batches(cluster, 3).await;
        let are_shuffled = |it: &Cluster| {
            it.get_mixing_state().batches.values().all(|batch| batch.is_shuffled(&it.network))
        };
        cluster.wait_until("the batches are shuffled", 30_000, are_shuffled).await;
        lose_shares(cluster, &[3]).await;
        let has_reshare = |it: &Cluster| {
            let keys = it.get_mixing_state().keys;
            keys.dkg.is_none() && keys.list_numbers().len() == 2
        };
        cluster.wait_until("the repair waits for the oldest batch", 30_000, has_reshare).await;
        cluster.peers.lock().conditions.filter = None;
        cluster.wait_for_deliveries(120_000).await;
        assert_eq!(cluster.get_mixing_state().keys.list_keys()[0].share_number, 1);
    });
}

#[test]
fn servers_whose_shares_return_count_as_holders_again_and_no_old_report_removes_them() {
    Setup::for_mixing(4).run(async |cluster| {
        send_into_last_slot(cluster).await;
        let files = [0, 1, 2].map(|it| cluster.servers[it].disk.keys.lock().mixing_shares.clone());
        let count_holders =
            |it: &Cluster| it.get_mixing_state().keys.find_key(0).unwrap().holders.get_count();
        let time_ms = cluster.get_true_time_ms();
        lose_shares(cluster, &[0, 1, 2]).await;
        cluster.wait_until("one holder is left", 10_000, |it| count_holders(it) == 1).await;
        for (server, files) in files.into_iter().enumerate() {
            cluster.servers[server].disk.keys.lock().mixing_shares.extend(files);
        }
        cluster.wait_until("all count again", 10_000, |it| count_holders(it) == 4).await;
        cluster.start_sends(1).await;
        cluster.wait_for_acceptances(3000).await;

        step_clocks(cluster, 31_000);
        cluster.run_for(1000).await;
        let tip = cluster.get_replica(3).unwrap().get_tip().unwrap();
        let ledger = tip.get_ledger();
        let share_number = cluster.get_mixing_state().keys.find_key(0).unwrap().share_number;
        let create_report = |has_shares, time_ms| {
            Statement::Shares(ShareReport { share_number, has_shares, time_ms })
        };
        let mut executor =
            Executor::new(&tip.network, ledger, ledger.view + 1, ledger.time_ms + 1).unwrap();
        for (statement, is_valid) in [
            (create_report(false, time_ms), false),
            (Statement::SharesMissing { share_number }, false),
            (create_report(false, ledger.time_ms), true),
            (create_report(true, ledger.time_ms), false),
        ] {
            let transaction = statement.sign(&tip.network, 0, &cluster.keys.servers[0].signing_key);
            let result = executor.add_transaction(&transaction, [0; _], |_, _| None);
            assert_eq!(result.is_ok(), is_valid, "{transaction:?}");
        }
        step_clocks(cluster, 125_000);
        cluster.wait_for_deliveries(90_000).await;
    });
}

#[test]
fn a_lost_key_takes_no_envelope_and_its_batches_end_when_the_operators_abandon_it() {
    Setup::for_mixing(4).run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let start = terms.get_open_slots(&cluster.network).start;
        let (send, refused) = (
            cluster.create_send(&terms, &[start + 8, start + 60]),
            cluster.create_send(&terms, &[start + 60]),
        );
        cluster.sends.push(send);
        cluster.wait_for_acceptances(3000).await;
        let abandoned = cluster.sends.pop().unwrap();
        lose_shares(cluster, &[0, 1, 2]).await;
        let has_new_key = |it: &Cluster| it.get_mixing_state().keys.list_keys().len() == 2;
        cluster.wait_until("a new key is generated at once", 20_000, has_new_key).await;
        let replica = cluster.get_replica(3).unwrap().clone();
        let answer = cluster.run_request(replica.submit_envelopes(refused.submission)).await;
        assert_eq!(answer, Some(Err(Rejection::Unavailable)));
        cluster.run_for(15_000).await;
        assert_eq!(cluster.get_mixing_state().get_first_unfinished_batch().slot, start + 8);

        abandon_first_key(cluster).await;
        let terms = cluster.get_send_terms().await;
        let send = cluster.create_send(&terms, &[start + 60]);
        cluster.sends.push(send);
        cluster.wait_for_acceptances(3000).await;
        assert_eq!(cluster.sends[0].batches, Some(vec![BatchId { slot: start + 60, index: 1 }]));
        cluster.wait_for_deliveries(90_000).await;
        for (batch, (log, _)) in abandoned.batches.unwrap().into_iter().zip(abandoned.records) {
            assert_eq!(
                cluster.read_manifest(cluster.get_replica(3).unwrap(), batch, log.period),
                []
            );
        }
        assert!(!list_share_numbers(cluster, 3).contains(&0));
    });
}

#[test]
fn the_manifest_of_an_abandoned_batch_lists_exactly_the_records_that_were_appended() {
    Setup { slot_s: 20, ..Setup::for_mixing(4) }.run(async |cluster| {
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let Some(RecoveryMessage::Query(_, Query::Mixing(job))) =
                decode_message(&message.bytes)
            else {
                return Some(message);
            };
            (!matches!(*job, JobRequest::CreateShares { slice_index: 0, .. })).then_some(message)
        }));
        cluster.start_sends(1024).await;
        let has_slice = |cluster: &Cluster| {
            cluster.get_mixing_state().batches.values().any(|it| !it.appended_slices.is_empty())
        };
        cluster.wait_until("the second slice is appended", 60_000, has_slice).await;
        let (id, batch) = cluster.get_mixing_state().batches.pop_first().unwrap();
        abandon_first_key(cluster).await;
        let is_over = |it: &Cluster| it.get_mixing_state().get_first_unfinished_batch() > id;
        cluster.wait_until("the batch has ended", 5000, is_over).await;
        cluster.check_convergence().await;

        let replica = cluster.get_replica(0).unwrap();
        let manifest = cluster.read_manifest(replica, id, batch.slot.period);
        assert_eq!(manifest.len(), batch.count_rows() - 1024);
        let mut listed_count = 0;
        for (log, record) in cluster.sends.iter().map(|send| send.records[0]) {
            let record_id = compute_record_id(log, &record.hash_leaf());
            let is_listed = manifest.iter().any(|entry| entry.matches(log.mailbox, &record_id));
            assert_eq!(is_listed, cluster.is_delivered(replica, log, &record));
            listed_count += usize::from(is_listed);
        }
        assert!((1..1024).contains(&listed_count), "{listed_count} records are listed");
    });
}

async fn inject_fault(cluster: &mut Cluster, fault: Fault) {
    match fault {
        Fault::Pause => cluster.set_paused(1, true),
        Fault::Partition => {
            let links = [0, 2, 3].into_iter().flat_map(|peer| [(1, peer), (peer, 1)]);
            cluster.peers.lock().conditions.cut_links = links.collect();
        }
        Fault::Restart | Fault::Wipe => {
            cluster.crash_server(1).await;
            if matches!(fault, Fault::Wipe) {
                cluster.servers[1].disk = DiskImage::create_empty();
            }
            cluster.start_server(1).await;
        }
        Fault::PowerLossEverywhere => cluster.restart_founders(PowerLoss::DropAll).await,
    }
}

async fn lose_shares(cluster: &mut Cluster, servers: &[usize]) {
    for &server in servers {
        cluster.crash_server(server).await;
        cluster.servers[server].disk.keys.lock().mixing_shares.clear();
    }
    for &server in servers {
        cluster.start_server(server).await;
    }
}

async fn wait_for_all_shares(cluster: &mut Cluster) {
    let have_shares = |cluster: &Cluster| {
        cluster.get_mixing_state().keys.list_keys().iter().all(|key| {
            (0..4).all(|server| list_share_numbers(cluster, server).contains(&key.share_number))
        })
    };
    cluster.wait_until("every server has shares of every key", 60_000, have_shares).await;
}

async fn abandon_first_key(cluster: &mut Cluster) {
    let mut proposal = cluster.create_change(None).proposal;
    proposal.parameters.min_key_number = 1;
    let change = Change::create_approved(proposal, &cluster.keys.servers[..4]);
    cluster.clients.change = Some(change);
    cluster.wait_until("the change applies", 10_000, |it| it.network.get_config().epoch == 1).await;
}
