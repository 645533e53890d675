//! Gossips valid records far faster than blocks take them, and gives each peer each record after
//! another delay. The voters then lack, or have evicted, records that an honest leader proposes.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{Channel, PeerKey};
use qcf_protocol::Submission;
use qcf_server::replica::messages::{MAX_PENDING_RECORD_COUNT, PendingMessage, encode_message};
use rand::RngExt;

use super::{
    behavior::{Behavior, Server, TICK_INTERVAL},
    pacer::Pacer,
    records::RecordFactory,
};

/// To each peer: four times the default overall allowance. It fills the sender's share of a mempool
/// in a second.
const UNPAID_RECORDS_PER_S: f64 = 4000.0;
/// To all peers together: what 64 cores solve at the default difficulty. Sent only while work is free.
const PAID_RECORDS_PER_S: f64 = 250.0;
/// Few enough that the flood uses up their allowances, and leaves the overall one.
const MAX_HOT_MAILBOX_COUNT: u32 = 10;
const MAX_DELAY_ROUND_TRIPS: u32 = 3;
const PHASE_DURATION: Duration = Duration::from_secs(5);
const PHASES: [Phase; 4] = [
    Phase { mailboxes: Mailboxes::Hot, recipients: Recipients::All, has_paid_records: false },
    Phase { mailboxes: Mailboxes::All, recipients: Recipients::One, has_paid_records: true },
    Phase { mailboxes: Mailboxes::All, recipients: Recipients::All, has_paid_records: true },
    Phase { mailboxes: Mailboxes::Hot, recipients: Recipients::One, has_paid_records: false },
];

#[derive(Default)]
pub struct FloodRecords(Mutex<State>);

#[derive(Default)]
struct State {
    unpaid_pacer: Pacer,
    paid_pacer: Pacer,
    /// By due time and index in the list of peers.
    queue: BTreeMap<(Instant, usize), Vec<Submission>>,
}

struct Phase {
    mailboxes: Mailboxes,
    recipients: Recipients,
    has_paid_records: bool,
}

#[derive(PartialEq)]
enum Recipients {
    All,
    /// Each peer gets records of its own, so that no voter holds those that it proposes.
    One,
}

enum Mailboxes {
    Hot,
    All,
}

impl Behavior for FloodRecords {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        if server.is_vote_for_honest_leader(channel, &bytes) {
            server.send_heartbeat(peers);
        } else {
            server.peer_sender.send(channel, peers, bytes);
        }
    }

    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let (peers, now, mut rng) = (server.list_peers(), Instant::now(), rand::rng());
        let phase = &PHASES[server.count_phases(PHASE_DURATION) % PHASES.len()];
        let max_delay = server.replica.get_round_trip() * MAX_DELAY_ROUND_TRIPS;
        let max_tick_count = max_delay.div_duration_f64(TICK_INTERVAL) as u32;
        let mut state = self.0.lock();
        let stream_count = if phase.recipients == Recipients::One { peers.len() } else { 1 };
        for submission in state.create_submissions(&RecordFactory::new(&tip), phase, stream_count) {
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

impl State {
    fn create_submissions(
        &mut self,
        factory: &RecordFactory,
        phase: &Phase,
        stream_count: usize,
    ) -> Vec<Submission> {
        let mailbox_count = match phase.mailboxes {
            Mailboxes::Hot => (factory.mailbox_count / 4).clamp(1, MAX_HOT_MAILBOX_COUNT),
            Mailboxes::All => factory.mailbox_count,
        };
        let is_paying = phase.has_paid_records && factory.is_work_free();
        let paid_count =
            self.paid_pacer.take_count(if is_paying { PAID_RECORDS_PER_S } else { 0.0 });
        let unpaid = (0..self.unpaid_pacer.take_count(UNPAID_RECORDS_PER_S * stream_count as f64))
            .map(|_| factory.create_unpaid(rand::rng().random_range(0..mailbox_count)));
        (0..paid_count).map(|_| factory.create_paid()).chain(unpaid).collect()
    }
}
