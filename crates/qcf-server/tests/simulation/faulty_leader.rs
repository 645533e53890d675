//! Leaders that try to make a voter keep forged blocks, or to fail the views of honest leaders.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc},
};

use qcf_consensus::{
    Channel,
    votes::{decode_vote, encode_vote},
};
use qcf_protocol::{Block, Body, Digest, Header, VoteSubject, constants::MAX_CLOCK_LEAD_MS};
use qcf_server::replica::messages::{
    Query, QueryResponse, RecoveryMessage, decode_message, encode_message,
};
use qcf_testing::{
    cluster::{Cluster, Setup},
    network::Message,
};

const FAULTY_SERVER: usize = 0;
const VOTER: usize = 1;

#[test]
fn a_voter_keeps_no_forged_ancestor_of_a_proposal() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let template = cluster.history.headers[&cluster.get_height()].clone();
        let ancestor = create_empty_block(Header { epoch: u64::MAX, ..template.clone() });
        let ancestor_digest = ancestor.header.compute_digest();

        // The faulty server's votes as leader name a forged block, which it supplies on request.
        let (network, key) = (
            Arc::new(cluster.network.clone()),
            cluster.keys.servers[FAULTY_SERVER].signing_key.clone(),
        );
        let (supply_sender, supplies) = mpsc::channel();
        let (answer_sender, answers) = mpsc::channel();
        let (mut is_leading, mut forged_block, mut query_id) = (false, None, None);
        cluster.peers.lock().conditions.filter = Some(Box::new(move |mut message| {
            match (message.sender, message.recipient, message.channel) {
                (FAULTY_SERVER, VOTER, Channel::Proposals) => is_leading = forged_block.is_none(),
                (FAULTY_SERVER, VOTER, Channel::Votes) if is_leading => {
                    let vote = decode_vote(&message.bytes)?;
                    if let VoteSubject::Notarize { parent_view, .. } = vote.subject {
                        let header =
                            Header { view: vote.view, parent: ancestor_digest, ..template.clone() };
                        let block = forged_block.insert(create_empty_block(header));
                        let block = block.header.compute_digest();
                        let subject = VoteSubject::Notarize { parent_view, block };
                        message.bytes = encode_vote(network.clone(), 0, &key, vote.view, subject);
                        is_leading = false;
                    }
                }
                (VOTER, FAULTY_SERVER, Channel::Recovery) => {
                    match decode_message(&message.bytes)? {
                        RecoveryMessage::Query(id, Query::Blocks { .. }) => query_id = Some(id),
                        RecoveryMessage::Response(u64::MAX, answer) => {
                            answer_sender.send(answer).ok()?
                        }
                        _ => {}
                    }
                }
                (FAULTY_SERVER, VOTER, Channel::Recovery) => {
                    if let Some((id, block)) = query_id.take().zip(forged_block.clone()) {
                        let answer = QueryResponse::Blocks(vec![block, ancestor.clone()]);
                        message.bytes =
                            encode_message(&RecoveryMessage::Response(id, Some(answer)));
                        supply_sender.send(()).ok()?;
                    }
                }
                _ => {}
            }
            Some(message)
        }));
        cluster.wait_until("the forged answer", 20_000, |_| supplies.try_recv().is_ok()).await;
        cluster.run_for(200).await;

        cluster.peers.lock().end_blocks();
        send_block_query(cluster, ancestor_digest);
        cluster.run_for(200).await;
        assert!(answers.try_recv().unwrap().is_none(), "the voter holds the forged ancestor");
    });
}

#[test]
fn a_block_time_at_the_limit_of_the_fastest_clocks_fails_no_later_view() {
    Setup::new(4).run(async |cluster| {
        for (server, skew_ms) in [(FAULTY_SERVER, MAX_CLOCK_LEAD_MS + 1900), (1, 2000), (2, 2000)] {
            cluster.crash_server(server).await;
            cluster.set_clock_offset(server, skew_ms as i64);
            cluster.start_server(server).await;
        }
        cluster.check_convergence().await;
        // The faulty server notarizes only its own blocks, so the others need the slowest clock's
        // vote.
        let (mut own_views, mut is_leading) = (BTreeSet::new(), false);
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            is_leading |= (message.sender, message.channel) == (FAULTY_SERVER, Channel::Proposals);
            if (message.sender, message.channel) == (FAULTY_SERVER, Channel::Votes)
                && let Some(vote) = decode_vote(&message.bytes)
                && matches!(vote.subject, VoteSubject::Notarize { .. })
            {
                if std::mem::take(&mut is_leading) {
                    own_views.insert(vote.view);
                }
                return own_views.contains(&vote.view).then_some(message);
            }
            // Its certificates would carry the withheld votes.
            let has_certificate =
                matches!(message.channel, Channel::Certificates | Channel::Resolver);
            (message.sender != FAULTY_SERVER || !has_certificate).then_some(message)
        }));
        let first = cluster.history.headers[&cluster.get_height()].clone();
        let last_height = first.height + 60;
        cluster
            .wait_until("60 blocks", 60_000, |cluster| cluster.get_height() >= last_height)
            .await;
        let last = &cluster.history.headers[&cluster.get_height()];
        assert_eq!(last.view - first.view, last.height - first.height, "some views failed");
    });
}

fn create_empty_block(header: Header) -> Arc<Block> {
    let body = Body::default();
    Arc::new(Block { header: Header { body_digest: body.compute_digest(), ..header }, body })
}

fn send_block_query(cluster: &Cluster, digest: Digest) {
    let query = Query::Blocks { digest, above_height: u64::MAX, known_block: None };
    cluster.peers.lock().deliver_message(Message {
        sender: FAULTY_SERVER,
        recipient: VOTER,
        channel: Channel::Recovery,
        bytes: encode_message(&RecoveryMessage::Query(u64::MAX, query)),
    });
}
