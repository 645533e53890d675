//! A faulty server that withholds its finalize votes, and shows the checkpoints that it alone can
//! assemble to a server that is catching up.

use qcf_consensus::{Channel, votes::decode_vote};
use qcf_protocol::VoteSubject;
use qcf_server::replica::messages::{QueryResponse, RecoveryMessage, decode_message};
use qcf_testing::{
    cluster::{Cluster, Setup},
    network::Message,
};

const RESTARTED: usize = 2;
const FAULTY: usize = 3;
/// From the return of a quorum until it is active.
const RECOVERY_TIMEOUT_MS: u64 = 15_000;

#[test]
fn an_honest_quorum_resumes_after_one_member_has_seen_a_private_checkpoint() {
    // The second lead is beyond what a server fetches as blocks.
    for lead_block_count in [12, 70] {
        Setup::new(4).run(async |cluster| {
            let private_height = create_private_checkpoint(cluster, lead_block_count).await;
            // The faulty server's status arrives first.
            filter_responses(cluster, |sender, response| {
                sender == FAULTY && matches!(response, QueryResponse::Status(_))
            });
            cluster.start_server(RESTARTED).await;
            cluster.run_for(600).await;
            cluster.crash_server(FAULTY).await;
            cluster.peers.lock().conditions.filter = None;
            wait_for_honest_quorum(cluster, private_height).await;
        });
    }
}

#[test]
fn a_private_summary_whose_pages_are_withheld_does_not_stop_a_transfer() {
    Setup::new(4).run(async |cluster| {
        let private_height = create_private_checkpoint(cluster, 12).await;
        // The faulty server's summary always arrives first.
        filter_responses(cluster, |sender, response| {
            (sender == FAULTY) == matches!(response, QueryResponse::Summary(_))
        });
        cluster.start_server(RESTARTED).await;
        wait_for_honest_quorum(cluster, private_height).await;
    });
}

/// Stops one server until it needs a transfer. Returns the height that the faulty one then reaches.
async fn create_private_checkpoint(cluster: &mut Cluster, lead_block_count: u64) -> u64 {
    cluster.check_convergence().await;
    cluster.crash_server(RESTARTED).await;
    let min_height = cluster.get_height() + 100;
    cluster.wait_until("100 blocks", 60_000, |cluster| cluster.get_height() > min_height).await;
    filter_responses(cluster, |_, _| true);
    let has_lead =
        |cluster: &Cluster| cluster.get_height() >= cluster.get_status(0).height + lead_block_count;
    cluster.wait_until("the faulty server is ahead", 120_000, has_lead).await;
    cluster.get_height()
}

async fn wait_for_honest_quorum(cluster: &mut Cluster, private_height: u64) {
    let has_resumed = |cluster: &Cluster| {
        (0..FAULTY).all(|server| {
            cluster.is_active(server) && cluster.get_status(server).height > private_height + 3
        })
    };
    cluster.wait_until("the honest servers commit", RECOVERY_TIMEOUT_MS, has_resumed).await;
    assert_eq!(cluster.peers.lock().find_double_signing(), None);
}

/// Drops what would show the faulty server's finalizations, but for the responses to the restarted
/// server. Of those, from any sender, it drops the ones that fail `is_delivered`.
fn filter_responses(cluster: &Cluster, is_delivered: fn(usize, &QueryResponse) -> bool) {
    let is_kept = move |message: &Message| match message.channel {
        Channel::Recovery => match decode_message(&message.bytes) {
            Some(RecoveryMessage::Response(_, Some(response))) => match message.recipient {
                RESTARTED => is_delivered(message.sender, &response),
                _ => message.sender != FAULTY,
            },
            _ => true,
        },
        _ if message.sender != FAULTY => true,
        Channel::Votes => decode_vote(&message.bytes)
            .is_some_and(|vote| !matches!(vote.subject, VoteSubject::Finalize { .. })),
        Channel::Certificates => !is_finalization(message),
        Channel::Resolver => false,
        _ => true,
    };
    cluster.peers.lock().conditions.filter =
        Some(Box::new(move |message| is_kept(&message).then_some(message)));
}

/// A message of the certificate channel has an epoch of 8 bytes, and then its variant.
pub fn is_finalization(message: &Message) -> bool {
    message.channel == Channel::Certificates && message.bytes.get(8) == Some(&2)
}
