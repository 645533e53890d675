//! f servers are killed, paused, cut off or wiped at each stage of a batch, alone and after a power loss
//! everywhere. They are those that the batch needs most.

use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::DiskImage,
};
use rand::RngExt;

use crate::random_faults::{list_seeds, run_listed_seeds};

const FAULTS: [Fault; 4] = [Fault::Kill, Fault::Pause, Fault::CutOff, Fault::Wipe];
/// Longer than a step takes, so that a fault can hit any of its messages.
const MAX_DELAY_MS: u64 = 600;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    CutOff,
    Wipe,
}

/// A batch among 7 servers has 5 stages, so 20 seeds give each of them every fault.
#[test]
fn a_batch_finishes_without_f_servers_from_any_stage_on() {
    run_listed_seeds(list_seeds(0..20), |seed| run_seed(seed, 7));
}

/// It has 16 stages, and a seed takes a minute. These seeds give each stage one fault, and
/// `QCF_SIMULATION_SEEDS=0..64` gives it all four.
#[test]
fn a_batch_finishes_without_thirteen_of_forty_servers_from_any_stage_on() {
    let seeds = (0..16).map(|stage| 4 * stage + stage % 4);
    run_listed_seeds(list_seeds(seeds), |seed| run_seed(seed, 40));
}

fn run_seed(seed: u64, server_count: usize) {
    Setup { seed, ..Setup::for_mixing(server_count) }.run(async |cluster| {
        let fault_count = cluster.network.get_config().roster.get_fault_limit();
        // The batch is open, or closed with 0 to f + 1 hops.
        let stage = seed as usize / FAULTS.len() % (fault_count + 3);
        let (fault, has_power_loss) = (FAULTS[seed as usize % FAULTS.len()], cluster.rng.random());
        println!("seed {seed}: {fault:?} at stage {stage}, power loss {has_power_loss}");
        cluster.start_sends(3).await;
        cluster.wait_for_acceptances(3000).await;
        let find_batch =
            |cluster: &Cluster| cluster.get_mixing_state().batches.into_values().next();
        let is_reached = |cluster: &Cluster| {
            find_batch(cluster)
                .is_some_and(|it| usize::from(it.closing_ms.is_some()) + it.authors.len() >= stage)
        };
        cluster.wait_until("the batch has reached the stage", 60_000, is_reached).await;
        let output = find_batch(cluster).unwrap().output;
        let mut servers = Vec::from_iter(0..server_count);
        servers.rotate_left(cluster.rng.random_range(0..server_count));
        servers
            .sort_by_key(|&it| !output.is_some_and(|output| output.attesters.contains(it as u16)));
        servers.truncate(fault_count);
        let delay_ms = cluster.rng.random_range(0..MAX_DELAY_MS);
        cluster.run_for(delay_ms).await;
        if has_power_loss {
            cluster.restart_founders(PowerLoss::DropAll).await;
        }
        for &server in &servers {
            start_fault(cluster, server, fault).await;
        }
        let slot = cluster.sends[0].submission.envelopes[0].slot;
        let is_finished =
            |it: &Cluster| it.get_mixing_state().get_first_unfinished_batch().slot > slot;
        let duration_ms = cluster.wait_until("the batch is finished", 60_000, is_finished).await;
        println!("seed {seed}: {duration_ms} ms");
        cluster.peers.lock().conditions.cut_links.clear();
        for &server in &servers {
            match fault {
                Fault::Kill => cluster.start_server(server).await,
                Fault::Pause => cluster.set_paused(server, false),
                Fault::CutOff | Fault::Wipe => {}
            }
        }
        cluster.wait_for_deliveries(60_000).await;
    });
}

async fn start_fault(cluster: &mut Cluster, server: usize, fault: Fault) {
    match fault {
        Fault::Kill => cluster.crash_server(server).await,
        Fault::Pause => cluster.set_paused(server, true),
        Fault::CutOff => {
            let links =
                (0..cluster.servers.len()).flat_map(|peer| [(server, peer), (peer, server)]);
            cluster.peers.lock().conditions.cut_links.extend(links);
        }
        // It also loses its shares of the mixing key.
        Fault::Wipe => {
            cluster.crash_server(server).await;
            cluster.servers[server].disk = DiskImage::create_empty();
            cluster.start_server(server).await;
        }
    }
}
