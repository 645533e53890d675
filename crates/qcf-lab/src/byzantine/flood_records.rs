//! Gossips valid records far faster than blocks take them, and gives each peer each record after
//! another delay. An envelope goes to one of the next leaders alone. The voters then lack what
//! an honest leader proposes.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{Channel, PeerKey};
use qcf_protocol::{Request, Response, Submission, mixing::Transaction};
use qcf_server::replica::messages::{MAX_PENDING_RECORD_COUNT, PendingMessage, encode_message};
use rand::RngExt;

use super::{
    behavior::{Behavior, Server, TICK_INTERVAL, get_envelopes},
    pacer::Pacer,
    records::RecordFactory,
};

/// To each peer. It fills the sender's queue in a mempool at once.
const RECORDS_PER_S: f64 = 4000.0;
const MAX_DELAY_ROUND_TRIPS: u32 = 3;
/// By then a block has taken an envelope that its leader alone holds.
const ENVELOPE_DELAY_ROUND_TRIPS: u32 = 5;
/// In every other phase, each peer gets records of its own, so no voter holds those that it proposes.
const PHASE_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FloodRecords(Mutex<State>);

#[derive(Default)]
struct State {
    pacer: Pacer,
    /// By due time and index in the list of peers.
    queue: BTreeMap<(Instant, usize), Vec<Submission>>,
}

#[async_trait]
impl Behavior for FloodRecords {
    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        if let Some(submission) = get_envelopes(&request) {
            let message = PendingMessage {
                transactions: vec![Transaction::Envelopes(submission.clone()).into()],
                ..PendingMessage::default()
            };
            let leader = server
                .find_leader_key(server.replica.get_status().view + rand::random_range(1..=3));
            server.send_lie(Channel::Pending, leader.as_slice(), encode_message(&message));
            tokio::time::sleep(server.replica.get_round_trip() * ENVELOPE_DELAY_ROUND_TRIPS).await;
        }
        server.handler.handle(request).await
    }

    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        if server.is_signature_for_honest_server(channel, &bytes) {
            server.send_heartbeat(peers);
        } else {
            server.peer_sender.send(channel, peers, bytes);
        }
    }

    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let (peers, now, mut rng) = (server.list_peers(), Instant::now(), rand::rng());
        let is_selective = server.count_phases(PHASE_DURATION) % 2 == 1;
        let max_delay = server.replica.get_round_trip() * MAX_DELAY_ROUND_TRIPS;
        let max_tick_count = max_delay.div_duration_f64(TICK_INTERVAL) as u32;
        let mut state = self.0.lock();
        let stream_count = if is_selective { peers.len() } else { 1 };
        let record_count = state.pacer.take_count(RECORDS_PER_S * stream_count as f64);
        for submission in RecordFactory::new(&tip).create_batch(record_count) {
            server.record_lie();
            let index = rng.random_range(0..peers.len());
            for peer_index in if stream_count > 1 { index..index + 1 } else { 0..peers.len() } {
                let due = now + TICK_INTERVAL * rng.random_range(0..=max_tick_count);
                state.queue.entry((due, peer_index)).or_default().push(submission.clone());
            }
        }
        let later = state.queue.split_off(&(now, usize::MAX));
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for ((_, peer_index), submissions) in std::mem::replace(&mut state.queue, later) {
            batches.entry(peer_index).or_default().extend(submissions);
        }
        for (peer_index, batch) in batches {
            let peer = peers.get(peer_index..=peer_index).unwrap_or_default();
            for submissions in batch.chunks(MAX_PENDING_RECORD_COUNT).map(<[_]>::to_vec) {
                let message = PendingMessage { submissions, ..PendingMessage::default() };
                server.peer_sender.send(Channel::Pending, peer, encode_message(&message));
            }
        }
    }
}
