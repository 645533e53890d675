//! A server that is short of CPU time mixes only if too few others can.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use qcf_consensus::Channel;
use qcf_server::replica::messages::{
    JobRequest, Query, QueryResponse, RecoveryMessage, encode_message,
};
use qcf_testing::{
    byzantine::{
        Attack,
        mixing::{BatchStep, StalledMixer, decode_recovery_message},
    },
    cluster::{Cluster, Setup},
    network::Message,
};

use super::evidence::start_batches;

/// Pauses this honest server for half of the time, as a busy host does.
struct BusyHost(usize);

impl Attack for BusyHost {
    fn run_step(&mut self, cluster: &mut Cluster, _server: usize) {
        cluster.set_paused(self.0, cluster.get_time_ms() % 46 < 23);
    }
}

/// Authors hops and answers jobs, but requests no shares in its turns as a combiner.
struct StalledCombiner;

impl Attack for StalledCombiner {
    fn alter_sent(&mut self, _cluster: &mut Cluster, message: Message) -> Option<Message> {
        let is_share_request = matches!(
            decode_recovery_message(&message),
            Some(RecoveryMessage::Query(_, Query::Mixing(job))) if matches!(*job, JobRequest::CreateShares { .. })
        );
        (!is_share_request).then_some(message)
    }
}

fn send_lag_report(cluster: &Cluster, sender: usize, lag_us: u32) {
    let query = Query::Mixing(Box::new(JobRequest::RecordLag { lag_us }));
    let bytes = encode_message(&RecoveryMessage::Query(u64::MAX, query));
    for recipient in cluster.list_honest_members() {
        let (channel, bytes) = (Channel::Recovery, bytes.clone());
        cluster.peers.lock().send_message(Message { sender, recipient, channel, bytes });
    }
}

/// The least timeout of a turn is 1,500 ms, and the faulty server reports its lag after 1,200 ms.
#[test]
fn a_lag_report_during_its_turn_saves_no_combiner_from_its_penalty() {
    Setup::for_mixing(4).run(async |cluster| {
        let faulty_server = 3;
        cluster.add_attack(faulty_server, StalledCombiner);
        let is_decrypting =
            |it: &Cluster| BatchStep::find_committed(it).is_some_and(|it| it.is_decryption);
        let mut stalled_batches = Vec::new();
        for index in 0..24 {
            start_batches(cluster, 1).await;
            cluster.wait_until("the batch is shuffled", 30_000, is_decrypting).await;
            cluster.run_for(1200).await;
            if is_decrypting(cluster) {
                stalled_batches.push(index);
                send_lag_report(cluster, faulty_server, u32::MAX);
            }
            cluster.wait_for_deliveries(30_000).await;
            send_lag_report(cluster, faulty_server, 0);
        }
        println!("stalled batches: {stalled_batches:?}");
        // It has the first turn in about 6 of the batches, and one batch in 16 ends its penalty.
        assert!((1..=2).contains(&stalled_batches.len()), "stalled batches: {stalled_batches:?}");
    });
}

/// journal/decisions/mixing-throughput.md
#[test]
fn lagging_servers_mix_nothing_until_too_few_others_remain() {
    Setup::for_mixing(7).run(async |cluster| {
        cluster.get_send_terms().await;
        for server in 3..5 {
            cluster.attacks.push((0, Box::new(BusyHost(server))));
        }
        for server in 5..7 {
            cluster.crash_server(server).await;
        }
        cluster.run_for(8000).await;
        start_batches(cluster, 1).await;
        cluster.wait_for_deliveries(30_000).await;

        let mixing_servers = Arc::new(Mutex::new(BTreeSet::new()));
        let servers = mixing_servers.clone();
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            let is_mixing = match decode_recovery_message(&message) {
                Some(RecoveryMessage::Query(_, Query::Mixing(job))) => job.find_hop().is_some(),
                Some(RecoveryMessage::Response(_, Some(QueryResponse::Mixing(_)))) => true,
                _ => false,
            };
            servers.lock().extend(is_mixing.then_some(message.sender));
            Some(message)
        }));
        start_batches(cluster, 6).await;
        cluster.wait_for_deliveries(30_000).await;
        assert_eq!(*mixing_servers.lock(), [0, 1, 2].into());

        cluster.add_attack(2, StalledMixer);
        start_batches(cluster, 2).await;
        cluster.wait_for_deliveries(60_000).await;
    });
}
