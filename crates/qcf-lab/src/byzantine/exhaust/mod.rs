//! Sends every type of message on every channel, each in the form that costs its receiver the most
//! and proves no fault, at the quota, so that it stays connected. In every other phase, it also
//! sends some servers far more than the quota.

mod messages;

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{Channel, PeerKey, p2p::get_peer_byte_rate, votes::decode_vote};
use qcf_server::replica::messages::QueryResponse;
use rand::{RngExt, seq::IndexedRandom};

use self::messages::{LOOKAHEAD_VIEW_COUNT, Large, MessageBuilder, Small};
use super::{
    behavior::{Behavior, Server},
    pacer::Pacer,
};

/// Longer than the stall that P6 allows, so that the costliest type alone can cause one.
const PHASE_DURATION: Duration = Duration::from_secs(4);
/// The share of a channel's messages that have the type of the phase. The rest have any type.
const FOCUS_PROBABILITY: f64 = 0.75;
/// 90% of the 2 MiB a second that a receiver drops before it disconnects their sender, divided among
/// the large and the small messages of the replica's three channels.
const QUOTA_BYTES_PER_S: f64 = 0.9 * 2.0 * 1024.0 * 1024.0 / 6.0;
/// A dropped message counts as at least this many bytes.
const MIN_DROPPED_SIZE: usize = 4 << 10;
const MAX_REMEMBERED_VIEW_COUNT: usize = 256;
/// Outlasts the views in which the engine voted before the server got this mode.
const VOTE_DELAY: Duration = Duration::from_secs(1);

const WORKLOADS: [Workload; 6] = {
    use {Large::*, Small::*};
    [
        Workload { channel: Channel::Votes, small: &[CurrentVote, DistantVote], large: &[] },
        Workload {
            channel: Channel::Certificates,
            small: &[OldFinalization, Heartbeat],
            large: &[],
        },
        Workload {
            channel: Channel::Resolver,
            small: &[CertificateRequest, CertificateResponse, CertificateError],
            large: &[],
        },
        Workload {
            channel: Channel::Proposals,
            small: &[EmptyProposal],
            large: &[CompactChange, WholeProposal, CompactRecords],
        },
        Workload {
            channel: Channel::Pending,
            small: &[EmptyPending, PaidRecords, OneRecord, NonceRoot],
            large: &[PendingChange, PendingRecords],
        },
        Workload {
            channel: Channel::Recovery,
            small: &[
                PagesQuery,
                SummaryQuery,
                BlocksQuery,
                StatusQuery,
                TransactionsQuery,
                ExtentQuery,
                AttestationQuery,
                OldEpochEnd,
                ReadinessStatement,
                EmptyResponse,
            ],
            large: &[
                StatusResponse,
                BlocksResponse,
                PagesResponse,
                TransactionsResponse,
                SummaryResponse,
                ExtentResponse,
            ],
        },
    ]
};

#[derive(Default)]
pub struct Exhaust {
    state: Mutex<State>,
    /// Whether the engine votes in each recent epoch and view, or this mode. Both would conflict.
    is_engine_view: Mutex<BTreeMap<(u64, u64), bool>>,
}

#[derive(Default)]
struct State {
    pacers: [Pacers; WORKLOADS.len()],
    phase_index: usize,
    /// Encoded once in each phase.
    large_messages: HashMap<Large, Bytes>,
    /// The epoch and view of the last proposal for an own view.
    last_proposal: (u64, u64),
}

/// The budgets of one channel.
#[derive(Default)]
struct Pacers {
    message_count: Pacer,
    /// The engine's channels have no limit on dropped bytes.
    small_bytes: Pacer,
    large_bytes: Pacer,
    /// The large messages beyond the quota.
    excess_bytes: Pacer,
}

/// The messages of one channel. The message quota limits the small ones, and the byte quota the
/// large ones.
struct Workload {
    channel: Channel,
    small: &'static [Small],
    large: &'static [Large],
}

impl Behavior for Exhaust {
    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        let Some(tip) = server.replica.get_tip() else { return };
        if channel == Channel::Votes
            && decode_vote(&bytes)
                .is_some_and(|vote| !self.is_engine_view(server, vote.epoch, vote.view))
        {
            return;
        }
        // A receiver decodes only responses to its queries. Other blocks or a transition would prove a fault.
        server.send_falsified_answer(channel, peers, bytes, |response| {
            let builder = MessageBuilder::new(server, &tip);
            match response {
                QueryResponse::Status(status) => {
                    status.held_votes = builder.forge_held_votes(peers)
                }
                QueryResponse::Pages(_) => {
                    *response = builder.create_response(Large::PagesResponse)
                }
                QueryResponse::Payloads(_) => {
                    *response = builder.create_response(Large::TransactionsResponse)
                }
                QueryResponse::Extent(_) => {
                    *response = builder.create_response(Large::ExtentResponse)
                }
                // No checkpoint reaches this bound, so the signature is never verified.
                QueryResponse::Attestation { view_bound, .. } => *view_bound = u64::MAX,
                _ => return false,
            }
            true
        });
    }

    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let (builder, state) = (MessageBuilder::new(server, &tip), &mut *self.state.lock());
        let phase_index = server.count_phases(PHASE_DURATION);
        if std::mem::replace(&mut state.phase_index, phase_index) != phase_index {
            state.large_messages.clear();
        }
        let (peers, targets) = (server.list_honest_peers(), server.list_targets(phase_index / 2));
        // On each of three channels, so three times what a target reads.
        let read_rate = get_peer_byte_rate(tip.network.get_config().roster.members.len());
        let excess_bytes_per_s = (phase_index % 2 * read_rate) as f64;
        let may_vote = server.control.get_mode_age() > VOTE_DELAY
            && !self.is_engine_view(server, builder.epoch, builder.view);
        let encode_small = |small| match small {
            Small::CurrentVote if !may_vote => builder.encode_small(Small::DistantVote),
            _ => builder.encode_small(small),
        };
        state.send_own_proposal(&builder, &peers);
        let mut send_large = |channel, large, peers: &[PeerKey], pacer: &mut Pacer| {
            let encode = || builder.encode_large(large, builder.view + 4 * LOOKAHEAD_VIEW_COUNT);
            let message = state.large_messages.entry(large).or_insert_with(encode).clone();
            pacer.charge(message.len().max(MIN_DROPPED_SIZE) as f64);
            server.send_lie(channel, peers, message);
        };
        for (&Workload { channel, small, large }, pacers) in WORKLOADS.iter().zip(&mut state.pacers)
        {
            pacers.small_bytes.refill(QUOTA_BYTES_PER_S);
            pacers.large_bytes.refill(QUOTA_BYTES_PER_S);
            pacers.excess_bytes.refill(excess_bytes_per_s);
            for _ in 0..pacers.message_count.take_count(Server::get_spare_message_rate(channel)) {
                if pacers.large_bytes.has_balance()
                    && let Some(large) = select_type(large, phase_index)
                {
                    send_large(channel, large, &peers, &mut pacers.large_bytes);
                } else if pacers.excess_bytes.has_balance()
                    && let Some(large) = select_type(large, phase_index / 2)
                {
                    send_large(channel, large, &targets, &mut pacers.excess_bytes);
                } else if let Some(message) = select_type(small, phase_index).and_then(encode_small)
                {
                    if !large.is_empty() {
                        if !pacers.small_bytes.has_balance() {
                            continue;
                        }
                        pacers.small_bytes.charge(message.len().max(MIN_DROPPED_SIZE) as f64);
                    }
                    server.send_lie(channel, &peers, message);
                }
            }
        }
    }
}

impl Exhaust {
    /// The engine votes in the views of Byzantine leaders. A later penalty changes no answer.
    fn is_engine_view(&self, server: &Server, epoch: u64, view: u64) -> bool {
        let mut views = self.is_engine_view.lock();
        if views.len() > MAX_REMEMBERED_VIEW_COUNT {
            views.pop_first();
        }
        *views.entry((epoch, view)).or_insert_with(|| server.has_byzantine_leader(view))
    }
}

impl State {
    /// Sends a proposal for this server's next view, the only kind that a voter decodes. In turn it
    /// is the largest whole block, and the largest compact one, whose transactions do not exist.
    fn send_own_proposal(&mut self, builder: &MessageBuilder, peers: &[PeerKey]) {
        let MessageBuilder { server, epoch, view, .. } = *builder;
        let is_new = |view: &u64| (epoch, *view) > self.last_proposal && server.is_own_view(*view);
        if let Some(view) = (view..view + LOOKAHEAD_VIEW_COUNT).find(is_new) {
            self.last_proposal = (epoch, view);
            let large = if view % 2 == 0 { Large::WholeProposal } else { Large::CompactRecords };
            server.send_lie(Channel::Proposals, peers, builder.encode_large(large, view));
        }
    }
}

/// Returns mostly the type at index `focus`, modulo their count.
fn select_type<T: Copy>(types: &[T], focus: usize) -> Option<T> {
    let mut rng = rand::rng();
    match rng.random_bool(FOCUS_PROBABILITY) {
        true => types.get(focus.checked_rem(types.len())?).copied(),
        false => types.choose(&mut rng).copied(),
    }
}
