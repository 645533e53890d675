//! How soon a bare quorum finalizes a new block after a power loss everywhere.

use qcf_consensus::{Channel, leaders::LeaderSchedule, votes::decode_vote};
use qcf_protocol::VoteSubject;
use qcf_testing::cluster::{Cluster, Setup};

const SERVER_COUNT: usize = 7;
/// The connections and the status responses, and one tick.
const FENCE_MS: u64 = 500;
/// The three hops of a block, and the time for signatures and syncs.
const BLOCK_MS: u64 = 200;
/// A certificate, or the nullify votes of a view.
const HOP_MS: u64 = 60;
const CERTIFICATION_TIMEOUT_MS: u64 = 550;

#[test]
fn servers_in_different_views_and_dead_leaders_cost_no_timeout_after_a_restart() {
    let recovery_ms = measure_recovery_ms(2);
    assert!(recovery_ms <= FENCE_MS + 3 * HOP_MS + BLOCK_MS, "{recovery_ms} ms");
}

#[test]
fn a_view_whose_votes_were_all_lost_costs_one_timeout_after_a_restart() {
    let recovery_ms = measure_recovery_ms(0);
    let limit_ms = FENCE_MS + CERTIFICATION_TIMEOUT_MS + 3 * HOP_MS + BLOCK_MS;
    assert!(recovery_ms <= limit_ms, "{recovery_ms} ms");
}

/// The power fails when `notarized_count` servers have received the votes of the last view. All but
/// the next two leaders restart.
fn measure_recovery_ms(notarized_count: usize) -> u64 {
    Setup::new(SERVER_COUNT).run(async |cluster| {
        cluster.check_convergence().await;
        let last_view = (cluster.get_status(0).view + 4).next_multiple_of(SERVER_COUNT as u64);
        let seed = cluster.network.get_config().compute_digest();
        let (schedule, tip) =
            (LeaderSchedule { seed, server_count: SERVER_COUNT }, cluster.get_honest_tip());
        let dead_servers = [1, 2].map(|offset| {
            usize::from(schedule.get_leader(tip.get_penalties(), last_view + offset))
        });
        let survivors =
            Vec::from_iter((0..SERVER_COUNT).filter(|server| !dead_servers.contains(server)));
        let recipients = survivors[..notarized_count].to_vec();
        cluster.peers.lock().conditions.delay_ms = 50..=50;
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            let is_delivered = match message.channel {
                Channel::Votes => decode_vote(&message.bytes).is_some_and(|vote| {
                    let is_notarize = matches!(vote.subject, VoteSubject::Notarize { .. });
                    vote.view < last_view
                        || (is_notarize && recipients.contains(&message.recipient))
                        || (is_notarize
                            && usize::from(schedule.get_leader(tip.get_penalties(), vote.view))
                                == message.sender)
                }),
                channel => channel != Channel::Certificates,
            };
            is_delivered.then_some(message)
        }));
        let have_all_voted = |cluster: &Cluster| {
            (0..SERVER_COUNT)
                .all(|server| cluster.peers.lock().votes.contains_key(&(server, 0, last_view)))
        };
        cluster.wait_until("the votes of the last view", 10_000, have_all_voted).await;
        cluster.run_for(2 * HOP_MS).await;
        for server in 0..SERVER_COUNT {
            cluster.crash_server(server).await;
        }
        cluster.peers.lock().conditions.filter = None;
        cluster.run_for(3000).await;

        let start_ms = cluster.get_time_ms();
        for server in survivors {
            cluster.start_server(server).await;
        }
        let has_new_block =
            |cluster: &Cluster| cluster.history.headers[&cluster.get_height()].time_ms > start_ms;
        let recovery_ms = cluster.wait_until("a new block", 10_000, has_new_block).await;
        for server in dead_servers {
            cluster.start_server(server).await;
        }
        cluster.check_convergence().await;
        recovery_ms
    })
}
