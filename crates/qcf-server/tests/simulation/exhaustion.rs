//! f Byzantine servers try to use up the CPU, memory or disk of the others. They also withhold
//! their votes, so one exhausted server stalls the network.
//!
//! `QCF_SIMULATION_SERVER_COUNT=40` runs them on the reference roster.

use std::{ops::Range, time::Duration};

use qcf_consensus::{Channel, leaders::LeaderSchedule};
use qcf_crypto::ed25519::Signature;
use qcf_protocol::{Digest, Header, constants::MAX_BLOCK_GROUP_COUNT, roster::get_fault_limit};
use qcf_server::replica::messages::{
    CompactBlock, PendingMessage, ProposalMessage, encode_message,
};
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    byzantine::{
        CostlyResponses, Flood,
        FloodKind::{self, *},
        RandomDelays, Replay, SelectiveGossip, StaggeredGossip, TwinLeader, WithheldVotes,
    },
    cluster::{Cluster, Setup},
    network::Message,
};

const DEFAULT_SERVER_COUNT: usize = 7;
const ATTACK_DURATION_MS: u64 = 6000;

#[test]
fn unsolicited_responses_full_of_addresses_stay_within_the_limits() {
    run_floods(&[AddressesInResponses]);
}

#[test]
fn changes_full_of_addresses_stay_within_the_limits() {
    run_floods(&[AddressesInChanges]);
}

#[test]
fn large_proposals_stay_within_the_limits() {
    run_floods(&[LargeProposals]);
}

#[test]
fn paid_records_stay_within_the_limits() {
    run_floods(&[PaidRecords]);
}

#[test]
fn small_groups_stay_within_the_limits() {
    run_floods(&[SmallGroups]);
}

#[test]
fn votes_for_distant_views_stay_within_the_limits() {
    run_floods(&[FutureVotes]);
}

#[test]
fn forged_votes_and_changes_stay_within_the_limits() {
    run_floods(&[ForgedVotes, ForgedChanges]);
}

#[test]
fn queries_stay_within_the_limits() {
    for kind in [SummaryQueries, BlockQueries, StatusQueries, AttestationQueries] {
        Setup { mailbox_bits: 11, ..Setup::new(get_server_count()) }.run(async |cluster| {
            settle_cluster(cluster).await;
            add_floods(cluster, &[kind]);
            check_attack(cluster).await;
        });
    }
}

/// No server is blocked for any of these, so they last.
#[test]
fn floods_on_every_channel_at_peak_load_stay_within_the_limits() {
    Setup { mailbox_bits: 11, ..Setup::new(get_server_count()) }.run(async |cluster| {
        settle_cluster(cluster).await;
        cluster.clients.bulk_records_per_s = 500;
        add_floods(cluster, &[FutureVotes, PaidRecords, SummaryQueries]);
        list_byzantine_servers().for_each(|server| cluster.add_attack(server, Replay::default()));
        check_attack(cluster).await;
    });
}

/// The next leader, or its voters, must fetch and execute the block within that leader's view.
#[test]
fn full_blocks_that_f_honest_servers_lack_cost_no_honest_leader_its_turns() {
    Setup::new(get_server_count()).run(async |cluster| {
        settle_cluster(cluster).await;
        let fault_limit = list_byzantine_servers().len();
        for server in list_byzantine_servers() {
            let leader =
                TwinLeader::new((0..get_server_count()).collect(), |cluster, mut draft| {
                    draft.fill_with_groups(cluster);
                    draft.build_block()
                });
            cluster.add_attack(
                server,
                leader.withholding_from((fault_limit..2 * fault_limit).collect()),
            );
        }
        add_floods(cluster, &[]);
        check_attack(cluster).await;
    });
}

#[test]
fn page_queries_that_miss_the_page_cache_delay_no_vote() {
    Setup::new(get_server_count()).run(async |cluster| {
        cluster
            .servers
            .iter_mut()
            .for_each(|server| server.disk_latency.read = Duration::from_micros(500));
        cluster.restart_founders(PowerLoss::DropAll).await;
        settle_cluster(cluster).await;
        cluster.send_bulk_records(2000);
        cluster.run_for(1500).await;
        add_floods(cluster, &[OneRecordPageQueries]);
        check_attack(cluster).await;
    });
}

#[test]
fn a_replaced_server_that_floods_stays_within_the_limits() {
    Setup::new(4).run(async |cluster| {
        cluster.start_server(4).await;
        cluster.propose_change(Some(vec![1, 2, 3, 4]));
        cluster.wait_until("the roster changes", 10_000, |cluster| cluster.is_active(4)).await;
        settle_cluster(cluster).await;
        for kind in [AddressesInResponses, AddressesInChanges] {
            cluster.add_attack(0, Flood::new(kind));
        }
        check_attack(cluster).await;
    });
}

#[test]
fn forged_certificates_after_a_restart_of_all_stay_within_the_limits() {
    Setup::new(get_server_count()).run(async |cluster| {
        settle_cluster(cluster).await;
        cluster.restart_founders(PowerLoss::DropAll).await;
        settle_cluster(cluster).await;
        add_floods(cluster, &[ForgedCertificates, ForgedEpochEnds]);
        check_attack(cluster).await;
    });
}

#[test]
fn a_network_restarts_while_servers_forge_certificates_and_responses() {
    Setup::new(get_server_count()).run(async |cluster| {
        settle_cluster(cluster).await;
        cluster.restart_founders(PowerLoss::DropAll).await;
        add_floods(cluster, &[ForgedCertificates, ForgedEpochEnds]);
        list_byzantine_servers().for_each(|server| cluster.add_attack(server, CostlyResponses));
        let saved_count = cluster.history.count_saved_records();
        let has_saved = |cluster: &Cluster| cluster.history.count_saved_records() > saved_count;
        cluster.wait_until("a new record is saved", 5000, has_saved).await;
        cluster.run_within_limits(ATTACK_DURATION_MS).await;
        cluster.check_convergence().await;
    });
}

#[test]
fn staggered_gossip_costs_no_honest_leader_its_turns() {
    let setup = Setup { mailbox_bits: 6, ..Setup::new(get_server_count()) };
    setup.run(async |cluster| {
        settle_cluster(cluster).await;
        cluster.add_attack(0, StaggeredGossip::default());
        add_floods(cluster, &[]);
        check_attack(cluster).await;
    });
}

#[test]
fn paid_records_that_only_some_voters_hold_cost_no_honest_leader_its_turns() {
    Setup { mailbox_bits: 3, ..Setup::new(get_server_count()) }.run(async |cluster| {
        settle_cluster(cluster).await;
        let byzantine_count = list_byzantine_servers().len();
        for server in list_byzantine_servers() {
            cluster.add_attack(
                server,
                SelectiveGossip::new(1200 / byzantine_count, 300 / byzantine_count),
            );
        }
        add_floods(cluster, &[]);
        check_attack(cluster).await;
    });
}

#[test]
fn randomly_delayed_messages_cost_no_honest_leader_its_turns() {
    Setup::new(get_server_count()).run(async |cluster| {
        settle_cluster(cluster).await;
        list_byzantine_servers()
            .for_each(|server| cluster.add_attack(server, RandomDelays::default()));
        check_attack(cluster).await;
    });
}

#[test]
fn invalid_twins_full_of_paid_records_stay_within_the_limits() {
    run_paid_twins(|header| header.control_digest = Digest([0; 32]));
}

/// The twin is never committed, so its work serves again in each of the leader's turns.
#[test]
fn valid_twins_full_of_paid_records_stay_within_the_limits() {
    run_paid_twins(|_| ());
}

/// The scan of a proposal calls no primitive, so this compares the host's CPU time for two floods.
#[test]
fn incomplete_proposals_do_not_raise_the_cost_of_a_pending_message() {
    const SERVER_COUNT: usize = 7;
    const VOTER: usize = 6;
    Setup::new(SERVER_COUNT).run(async |cluster| {
        settle_cluster(cluster).await;
        // The voter stays in its view, and its mempool keeps the record.
        cluster.peers.lock().conditions.cut_links = (0..VOTER).map(|peer| (peer, VOTER)).collect();
        cluster.run_for(200).await;
        let send = |cluster: &Cluster, sender, channel, bytes| {
            cluster.peers.lock().deliver_message(Message {
                sender,
                recipient: VOTER,
                channel,
                bytes,
            })
        };
        let measure_flood = async |cluster: &mut Cluster| {
            let start_time = cluster.get_usage(VOTER).host_cpu_time;
            for index in 0..1000 {
                let bytes = encode_message(&PendingMessage::default());
                send(cluster, index % VOTER, Channel::Pending, bytes);
                cluster.run_for(1).await;
            }
            cluster.get_usage(VOTER).host_cpu_time - start_time
        };
        let baseline_time = measure_flood(cluster).await;

        let keys = (0..MAX_BLOCK_GROUP_COUNT).map(|index| [index as u8; 16]);
        let groups = Vec::from_iter(keys.map(|key| (key, Signature([0; 64]))));
        let tip = cluster.get_replica(VOTER).unwrap().get_tip().unwrap();
        let seed = cluster.network.get_config().compute_digest();
        let schedule = LeaderSchedule { seed, server_count: SERVER_COUNT };
        for view in (cluster.get_status(VOTER).view + 1..).take(6) {
            let header = Header { view, ..tip.checkpoint.header.clone() };
            let block = CompactBlock {
                header,
                submissions: Vec::new(),
                groups: groups.clone(),
                transactions: Vec::new(),
                nonce_roots: Vec::new(),
                change: None,
            };
            let leader = schedule.get_leader(tip.get_penalties(), view).into();
            send(
                cluster,
                leader,
                Channel::Proposals,
                encode_message(&ProposalMessage::Compact(block.into())),
            );
        }
        cluster.run_for(100).await;
        let time = measure_flood(cluster).await;
        println!("{time:?} with the proposals, {baseline_time:?} without");
        assert!(time < 4 * baseline_time, "{time:?} with the proposals, {baseline_time:?} without");
    });
}

/// Each Byzantine leader shows f honest servers a twin, and gets its real block notarized.
fn run_paid_twins(alter_header: fn(&mut Header)) {
    Setup::new(get_server_count()).run(async |cluster| {
        settle_cluster(cluster).await;
        let fault_limit = list_byzantine_servers().len();
        for server in list_byzantine_servers() {
            let victims = (fault_limit + server..).take(fault_limit).collect();
            let leader = TwinLeader::new(victims, move |cluster, mut draft| {
                draft.fill_with_paid_records(cluster);
                let mut block = draft.build_block()?;
                alter_header(&mut block.header);
                Some(block)
            });
            cluster.add_attack(server, leader);
        }
        add_floods(cluster, &[]);
        check_attack(cluster).await;
    });
}

fn run_floods(kinds: &[FloodKind]) {
    Setup::new(get_server_count()).run(async |cluster| {
        settle_cluster(cluster).await;
        add_floods(cluster, kinds);
        check_attack(cluster).await;
    });
}

/// Waits until the views that failed during the start are committed past, and sets nearly the
/// longest delay that the timeouts allow for.
pub async fn settle_cluster(cluster: &mut Cluster) {
    cluster.check_convergence().await;
    cluster.run_for(1000).await;
    cluster.peers.lock().conditions.delay_ms = 35..=45;
}

pub fn get_server_count() -> usize {
    let count = std::env::var("QCF_SIMULATION_SERVER_COUNT");
    count.map_or(DEFAULT_SERVER_COUNT, |count| count.parse().unwrap())
}

pub fn list_byzantine_servers() -> Range<usize> {
    0..get_fault_limit(get_server_count())
}

fn add_floods(cluster: &mut Cluster, kinds: &[FloodKind]) {
    for server in list_byzantine_servers() {
        cluster.add_attack(server, WithheldVotes::default());
        kinds.iter().for_each(|&kind| cluster.add_attack(server, Flood::new(kind)));
    }
}

async fn check_attack(cluster: &mut Cluster) {
    let earlier_tip = cluster.get_honest_tip();
    cluster.run_within_limits(ATTACK_DURATION_MS).await;
    cluster.check_honest_leaders(&earlier_tip);
    cluster.check_convergence().await;
}
