//! What crashes and faulty servers cost in time, at the longest delay that the timeouts allow for.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::FutureExt;
use qcf_consensus::{
    Channel,
    leaders::{LeaderSchedule, Penalties},
    votes::decode_vote,
};
use qcf_protocol::{Rejection, VoteSubject, testing::START_MS};
use qcf_server::replica::messages::{ProposalMessage, decode_message, encode_message};
use qcf_testing::{
    byzantine::decode_proposal_header,
    cluster::{Cluster, Setup},
    limits::MAX_STALL_MS,
    network::{Filter, Message},
};

const ONE_WAY_DELAY_MS: u64 = 50;

#[test]
fn a_server_that_missed_many_views_keeps_its_timeouts() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.peers.lock().conditions.delay_ms = ONE_WAY_DELAY_MS..=ONE_WAY_DELAY_MS;
        // Each return meets another phase of the view. The first status queries are lost, as they
        // are before a restarted server has connected.
        for down_ms in [2000, 2030, 2060, 2090, 2120] {
            cluster.crash_server(0).await;
            cluster.run_for(down_ms).await;
            cluster.peers.lock().conditions.cut_links = (1..4).map(|peer| (0, peer)).collect();
            cluster.start_server(0).await;
            cluster.run_for(60).await;
            cluster.peers.lock().conditions.cut_links.clear();

            cluster.check_convergence().await;
            assert_eq!(cluster.get_status(0).timeout_factor, 1, "after {down_ms} ms");
        }
    });
}

#[test]
fn resumed_servers_with_slow_disks_vote_without_working_through_the_missed_views() {
    Setup::new(7).run(async |cluster| {
        for server in [0, 1] {
            cluster.crash_server(server).await;
            cluster.servers[server].disk_latency.sync = Duration::from_millis(25);
            cluster.start_server(server).await;
        }
        cluster.check_convergence().await;
        for (is_paused, duration_ms) in [(true, 12_000), (false, 100)] {
            [0, 1].into_iter().for_each(|server| cluster.set_paused(server, is_paused));
            cluster.run_for(duration_ms).await;
        }

        // From here every quorum needs both resumed servers.
        let start_ms = cluster.get_time_ms();
        for server in [2, 3] {
            cluster.crash_server(server).await;
        }
        cluster.run_for(8000).await;
        let stall_ms = cluster.get_longest_stall_ms(start_ms);
        assert!(stall_ms <= MAX_STALL_MS, "no receipt for {stall_ms} ms");
    });
}

/// The engine takes a leader for an equivocator when another block of its view is notarized.
#[test]
fn servers_that_have_missed_a_penalty_block_no_honest_leader() {
    const PENALIZED_SERVER: usize = 0;
    Setup::new(7).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.run_for(1000).await;
        // A lagging server would not know that it is the substitute, and so would not propose.
        let seed = cluster.network.get_config().compute_digest();
        let (schedule, no_penalties) =
            (LeaderSchedule { seed, server_count: 7 }, Penalties::default());
        let turns = (cluster.get_status(0).view..).filter(|&view| {
            usize::from(schedule.get_leader(&no_penalties, view)) == PENALIZED_SERVER
        });
        let turns: Vec<_> = turns.take(4).collect();
        let penalties = schedule.record_block(&no_penalties, turns[0] - 1, turns[0] + 1);
        let is_substitute = |server| {
            turns.iter().any(|&view| usize::from(schedule.get_leader(&penalties, view)) == server)
        };
        let lagging_server = (1..7).find(|&server| !is_substitute(server)).unwrap();
        // Both follow the notarizations and commit nothing, and the first loses one turn.
        let proposed_views = Arc::new(Mutex::new(BTreeSet::new()));
        let views = proposed_views.clone();
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            let mut views = views.lock().unwrap();
            if message.sender == PENALIZED_SERVER {
                views.extend(decode_proposal_header(&message).map(|header| header.view));
            }
            let vote = decode_vote(&message.bytes).filter(|_| message.channel == Channel::Votes);
            let is_lagging = [PENALIZED_SERVER, lagging_server].contains(&message.recipient);
            let is_dropped = match vote.map(|vote| (vote.view, vote.subject)) {
                Some((view, VoteSubject::Notarize { .. })) => {
                    message.sender == PENALIZED_SERVER && views.first() == Some(&view)
                }
                Some((_, subject)) => is_lagging && subject != VoteSubject::Nullify,
                None => {
                    is_lagging && ![Channel::Proposals, Channel::Pending].contains(&message.channel)
                }
            };
            (!is_dropped).then_some(message)
        }));
        let is_substitute_committed = |cluster: &Cluster| {
            let tip = cluster.get_honest_tip();
            let view = tip.checkpoint.header.view;
            tip.get_penalties().excludes(PENALIZED_SERVER as u16, view)
                && proposed_views.lock().unwrap().contains(&view)
        };
        cluster.wait_until("two proposals in one view", 20_000, is_substitute_committed).await;

        cluster.peers.lock().conditions.filter = None;
        cluster.check_convergence().await;
    });
}

#[test]
fn a_server_that_follows_through_one_peer_while_the_others_block_it_is_not_active() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        for recipient in [1, 2] {
            let (channel, bytes) = (Channel::Recovery, encode_message(&u8::MAX));
            cluster.peers.lock().send_message(Message { sender: 0, recipient, channel, bytes });
        }
        let list_states = |cluster: &Cluster| {
            [0, 1, 2, 3]
                .map(|server| (cluster.is_active(server), cluster.get_status(server).peers_blocked))
        };
        cluster.run_for(2500).await;
        let height = cluster.get_status(0).height;
        for _ in 0..20 {
            assert_eq!(list_states(cluster), [(false, 0), (true, 1), (true, 1), (true, 0)]);
            cluster.run_for(200).await;
        }
        assert!(cluster.get_status(0).height > height && cluster.get_status(0).is_serving);
        let is_restored = |cluster: &Cluster| list_states(cluster) == [(true, 0); 4];
        cluster.wait_until("the end of the blocks", 25_000, is_restored).await;
    });
}

#[test]
fn timeouts_grow_until_a_slow_network_commits() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.peers.lock().conditions.delay_ms = 600..=600;
        cluster.run_for(2000).await;
        wait_for_blocks(cluster, 5).await;
        assert!(cluster.get_status(0).timeout_factor > 1);
    });
}

#[test]
fn leaders_that_crash_together_cost_one_timeout() {
    const SERVER_COUNT: usize = 10;
    // With fewer than three crashes a spare server remains; with three, every live server's vote is
    // needed.
    for crash_count in 1..=3 {
        Setup::new(SERVER_COUNT).run(async |cluster| {
            cluster.check_convergence().await;
            cluster.peers.lock().conditions.delay_ms = ONE_WAY_DELAY_MS - 10..=ONE_WAY_DELAY_MS;
            let view = 3 * SERVER_COUNT as u64;
            cluster
                .wait_until("a rotation", 20_000, |cluster| cluster.get_status(0).view >= view)
                .await;
            let seed = cluster.network.get_config().compute_digest();
            let schedule = LeaderSchedule { seed, server_count: SERVER_COUNT };
            let (first_height, tip) =
                (cluster.get_height(), cluster.get_replica(0).unwrap().get_tip().unwrap());
            for view in view + 1..=view + crash_count {
                cluster.crash_server(schedule.get_leader(tip.get_penalties(), view).into()).await;
            }
            wait_for_blocks(cluster, 30).await;

            let headers: Vec<_> =
                cluster.history.headers.range(first_height..).map(|(_, header)| header).collect();
            let gap_ms = headers.windows(2).map(|pair| pair[1].time_ms - pair[0].time_ms).max();
            // The block before, one leader timeout with its votes, the further crashed leaders, and
            // slack.
            let limit_ms = 100 + 450 + 50 * (crash_count - 1) + 150;
            assert!(gap_ms <= Some(limit_ms), "{gap_ms:?} ms after {crash_count} crashes");
            let (first, last) = (headers[0], headers[headers.len() - 1]);
            assert_eq!(last.view - first.view, last.height - first.height + crash_count);
        });
    }
}

#[test]
fn faulty_servers_that_withhold_blocks_and_votes_fail_no_view_of_an_honest_leader() {
    const FAULT_LIMIT: usize = 3;
    Setup::new(3 * FAULT_LIMIT + 1).run(async |cluster| {
        cluster.check_convergence().await;
        let leaders = Arc::default();
        {
            let conditions = &mut cluster.peers.lock().conditions;
            conditions.delay_ms = ONE_WAY_DELAY_MS..=ONE_WAY_DELAY_MS;
            conditions.filter = Some(create_withholding_filter(FAULT_LIMIT, Arc::clone(&leaders)));
        }
        wait_for_blocks(cluster, 3).await;
        let first_view = cluster.history.headers[&cluster.get_height()].view;
        wait_for_blocks(cluster, 100).await;

        let headers = cluster.history.headers.values();
        let committed_views: BTreeSet<_> = headers.map(|header| header.view).collect();
        let leaders = leaders.lock().unwrap();
        let is_faulty = |view| leaders.get(&view).is_some_and(|&leader| leader < FAULT_LIMIT);
        let views = first_view..*committed_views.last().unwrap();
        let failed_views: Vec<_> = views
            .clone()
            .filter(|view| !committed_views.contains(view) && !is_faulty(*view))
            .collect();
        assert_eq!(failed_views, [0; 0]);
        let withheld_count =
            views.filter(|view| committed_views.contains(view) && is_faulty(*view));
        assert!(withheld_count.count() >= 10, "too few withheld blocks were notarized");
    });
}

#[test]
fn a_record_that_is_not_yet_valid_does_not_wait_at_a_server() {
    const PERIOD_MS: u64 = 12_000;
    Setup { period_ms: PERIOD_MS, ..Setup::new(4) }.run(async |cluster| {
        cluster.check_convergence().await;
        cluster.run_for(START_MS + PERIOD_MS - 1000 - cluster.get_time_ms()).await;
        let terms = cluster.network.get_work_terms_at(START_MS + PERIOD_MS).unwrap();
        let (log, record) = cluster.create_record(terms.period, terms.expiry_s);
        let submission = cluster.add_work(qcf_protocol::Submission { log, record, work: None });
        let replica = cluster.get_replica(0).unwrap().clone();
        let outcome = replica.submit_record(submission.clone()).await;
        assert_eq!(outcome.err(), Some(Rejection::Unavailable));

        // Nobody can do the period's work before a block has fixed its beacon.
        let has_beacon = |_: &Cluster| {
            let tip = replica.get_serving_tip().unwrap();
            tip.checkpoint.header.time_ms >= START_MS + PERIOD_MS
        };
        cluster.wait_until("the period's beacon", 2000, has_beacon).await;
        let mut receipt = pin!(replica.submit_record(submission));
        assert!(receipt.as_mut().now_or_never().is_none());
        wait_for_blocks(cluster, 5).await;
        assert!(receipt.now_or_never().unwrap().is_ok());
    });
}

async fn wait_for_blocks(cluster: &mut Cluster, block_count: u64) {
    let height = cluster.get_height() + block_count;
    cluster.wait_until("more blocks", 60_000, |cluster| cluster.get_height() >= height).await;
}

/// The first `fault_limit` servers are faulty. They send nothing to as many honest ones, which so
/// lack their blocks and enter the next view late. They answer no query, and notarize only their
/// own blocks. `leaders` receives the proposer of each view.
fn create_withholding_filter(
    fault_limit: usize,
    leaders: Arc<Mutex<BTreeMap<u64, usize>>>,
) -> Filter {
    Box::new(move |message| {
        let mut leaders = leaders.lock().unwrap();
        if message.channel == Channel::Proposals
            && let Some(ProposalMessage::Compact(block)) = decode_message(&message.bytes)
        {
            leaders.insert(block.header.view, message.sender);
        }
        if message.sender >= fault_limit || message.recipient < fault_limit {
            return Some(message);
        }
        let is_sent = match message.channel {
            _ if message.recipient < 2 * fault_limit => false,
            Channel::Proposals | Channel::Pending => true,
            Channel::Votes => decode_vote(&message.bytes).is_some_and(|vote| {
                !matches!(vote.subject, VoteSubject::Notarize { .. })
                    || leaders.get(&vote.view).is_some_and(|&leader| leader < fault_limit)
            }),
            Channel::Certificates | Channel::Resolver | Channel::Recovery => false,
        };
        is_sent.then_some(message)
    })
}
