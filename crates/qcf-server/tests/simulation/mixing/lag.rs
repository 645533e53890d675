//! A server that is short of CPU time mixes only if too few others can.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use qcf_server::replica::messages::{Query, QueryResponse, RecoveryMessage};
use qcf_testing::{
    byzantine::{
        Attack,
        mixing::{StalledMixer, decode_recovery_message},
    },
    cluster::{Cluster, Setup},
};

use super::evidence::start_batches;

/// Pauses this honest server for half of the time, as a busy host does.
struct BusyHost(usize);

impl Attack for BusyHost {
    fn run_step(&mut self, cluster: &mut Cluster, _server: usize) {
        cluster.set_paused(self.0, cluster.get_time_ms() % 46 < 23);
    }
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
