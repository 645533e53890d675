//! Sends every type of message on every channel, each in the form that costs its receiver the most
//! and proves no fault, at the quota, so that it stays connected. In every other phase, it also
//! sends some servers far more than the quota.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{
    Channel, PeerKey,
    p2p::get_peer_byte_rate,
    votes::{decode_vote, encode_certificate, encode_vote},
};
use qcf_crypto::{ed25519::Signature, hash::hash_labeled};
use qcf_protocol::{
    Address, Block, Body, Certificate, Change, CompactTransition, Digest, Header, LogId, Page,
    PageRequest, Parameters, RecordGroup, Submission, VoteSubject,
    attestation::Statement,
    change::readiness::{MemberState, Readiness},
    constants::{
        MAX_BLOCK_GROUP_COUNT, MAX_BLOCK_RECORD_COUNT, MAX_CHANGE_SIZE, MAX_GROUP_RECORD_COUNT,
    },
};
use qcf_server::{
    Tip,
    replica::messages::{
        CompactBlock, MAX_BATCH_PAGE_COUNT, MAX_COMPACT_SUBMISSION_COUNT, MAX_PENDING_RECORD_COUNT,
        PeerStatus, PendingMessage, ProposalMessage, Query, QueryResponse, RecoveryMessage,
        encode_message,
    },
};
use qcf_store::{ExtentId, MAX_COPY_SIZE};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    behavior::{Behavior, MODE_QUERY_ID, Server},
    invalid_block::create_unapproved_change,
    pacer::Pacer,
    records::RecordFactory,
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
/// Leaves room for the parts of a change or a transition that are no addresses.
const ADDRESS_LIST_SIZE: usize = MAX_CHANGE_SIZE - 8192;
const MAX_REMEMBERED_VIEW_COUNT: usize = 256;
/// Outlasts the views in which the engine voted before the server got this mode.
const VOTE_DELAY: Duration = Duration::from_secs(1);
/// The records that the store keeps together, with their subtree's root.
const EXTENT_RECORD_COUNT: u64 = 32;
const PAID_RECORD_COUNT: usize = 8;
/// The votes that a restarted server verifies in one status.
const HELD_VOTE_COUNT: usize = 4;
/// The views ahead in which a voter keeps a proposal.
const LOOKAHEAD_VIEW_COUNT: u64 = 8;
/// Decoding checks that an address is canonical, which is slowest for each byte with this one.
const COSTLY_ADDRESS: &str = "a@b.c";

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
                GroupsQuery,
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
                GroupsResponse,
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

#[derive(Clone, Copy)]
enum Small {
    /// A validly signed vote of the current view, for a block that does not exist.
    CurrentVote,
    DistantVote,
    OldFinalization,
    Heartbeat,
    CertificateRequest,
    CertificateResponse,
    CertificateError,
    EmptyProposal,
    EmptyPending,
    /// Sent only while work is free.
    PaidRecords,
    OneRecord,
    NonceRoot,
    /// As many one-record pages as a query holds.
    PagesQuery,
    SummaryQuery,
    BlocksQuery,
    StatusQuery,
    GroupsQuery,
    ExtentQuery,
    AttestationQuery,
    OldEpochEnd,
    ReadinessStatement,
    EmptyResponse,
}

/// Each is as large as its receiver accepts. A change, and the transition of a status, are full of
/// addresses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Large {
    CompactChange,
    WholeProposal,
    CompactRecords,
    PendingChange,
    PendingRecords,
    StatusResponse,
    BlocksResponse,
    PagesResponse,
    GroupsResponse,
    SummaryResponse,
    ExtentResponse,
}

/// Builds the messages of one tick.
struct MessageBuilder<'a> {
    server: &'a Server,
    tip: &'a Tip,
    factory: RecordFactory,
    epoch: u64,
    view: u64,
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
                QueryResponse::Groups(..) => {
                    *response = builder.create_response(Large::GroupsResponse)
                }
                QueryResponse::Extent(_) => {
                    *response = builder.create_response(Large::ExtentResponse)
                }
                QueryResponse::Blocks(_)
                | QueryResponse::Summary(_)
                | QueryResponse::Transactions(_)
                | QueryResponse::Mixing(_)
                | QueryResponse::Blob(_) => return false,
                // No checkpoint reaches this bound, so the signature is never verified.
                QueryResponse::Attestation { view_bound, .. } => *view_bound = u64::MAX,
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
    /// is the largest whole block, and the largest compact one, whose groups do not exist.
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

impl<'a> MessageBuilder<'a> {
    fn new(server: &'a Server, tip: &'a Tip) -> Self {
        let (epoch, view) = (tip.network.get_config().epoch, server.replica.get_status().view);
        Self { server, tip, factory: RecordFactory::new(tip), epoch, view }
    }

    /// Returns `None` if no message of this type is possible now without proving a fault.
    fn encode_small(&self, small: Small) -> Option<Bytes> {
        let (checkpoint, mut rng) = (&self.tip.checkpoint, rand::rng());
        let digest = checkpoint.header.compute_digest();
        let encode_query = |query| encode_message(&RecoveryMessage::Query(MODE_QUERY_ID, query));
        Some(match small {
            Small::CurrentVote => {
                let block = hash_labeled("qcf-lab-absent-block", &self.view);
                let parent_view = self.view.checked_sub(1)?;
                self.sign_vote(self.view, VoteSubject::Notarize { parent_view, block })?
            }
            Small::DistantVote => {
                let view = self.view + rng.random_range(1 << 20..1 << 40);
                self.sign_vote(view, VoteSubject::Nullify)?
            }
            Small::OldFinalization => self.encode_finalization(),
            Small::Heartbeat => self.epoch.to_le_bytes().to_vec().into(),
            Small::CertificateRequest => {
                let view = self.view.saturating_sub(rng.random_range(0..16));
                self.encode_resolver_message(&[&[0], &view.to_be_bytes()[..]].concat())
            }
            Small::CertificateResponse => {
                // A finalization is shorter than 128 bytes, so its length takes one byte.
                let certificate = self.encode_finalization().slice(size_of_val(&self.epoch)..);
                let payload = [&[1, certificate.len() as u8], &certificate[..]].concat();
                self.encode_resolver_message(&payload)
            }
            Small::CertificateError => self.encode_resolver_message(&[2]),
            Small::EmptyProposal => {
                let view = self.view + rng.random_range(0..2 * LOOKAHEAD_VIEW_COUNT);
                let view = Some(view).filter(|view| !self.server.is_own_view(*view))?;
                encode_message(&ProposalMessage::Compact(self.create_compact_block(view).into()))
            }
            Small::EmptyPending => encode_message(&PendingMessage::default()),
            Small::OneRecord => {
                let submissions = vec![self.factory.create_submission(0)];
                encode_message(&PendingMessage { submissions, ..PendingMessage::default() })
            }
            Small::PaidRecords if !self.factory.is_work_free() => return None,
            Small::PaidRecords => {
                let submissions =
                    (0..PAID_RECORD_COUNT).map(|_| self.factory.create_paid()).collect();
                encode_message(&PendingMessage { submissions, ..PendingMessage::default() })
            }
            Small::NonceRoot => {
                let nonce_root = Some(Digest(rng.random()));
                encode_message(&PendingMessage { nonce_root, ..PendingMessage::default() })
            }
            Small::PagesQuery => encode_query(Query::Pages(self.create_page_requests()?)),
            Small::SummaryQuery => encode_query(Query::Summary),
            Small::BlocksQuery => encode_query(Query::Blocks { digest, above_height: 0 }),
            // The response holds the transition to the latest epoch.
            Small::StatusQuery => {
                encode_query(Query::Status { epoch: self.epoch.saturating_sub(1) })
            }
            Small::GroupsQuery => encode_query(Query::Groups { digest, indexes: vec![0] }),
            Small::ExtentQuery => {
                let PageRequest { log, length, start, .. } = self.create_page_requests()?.pop()?;
                let extent = ExtentId { log, index: (start / EXTENT_RECORD_COUNT) as u32 };
                encode_query(Query::Extent { extent, length })
            }
            Small::AttestationQuery => encode_query(Query::Attestation(Statement {
                epoch: self.epoch,
                nonce_root: digest,
                view_bound: 0,
            })),
            Small::OldEpochEnd => {
                encode_message(&RecoveryMessage::EpochEnd(checkpoint.clone().into()))
            }
            Small::ReadinessStatement => {
                let state =
                    MemberState::CatchingUp { copied_record_count: 0, total_record_count: 0 };
                let readiness = Readiness { state, signature: Signature(rng.random()) };
                encode_message(&RecoveryMessage::Readiness(digest, readiness))
            }
            Small::EmptyResponse => encode_message(&RecoveryMessage::Response(rng.random(), None)),
        })
    }

    /// `view` is that of a proposal.
    fn encode_large(&self, large: Large, view: u64) -> Bytes {
        let encode_compact =
            |block: CompactBlock| encode_message(&ProposalMessage::Compact(block.into()));
        match large {
            Large::WholeProposal => {
                encode_message(&ProposalMessage::Whole(self.create_block(view).into()))
            }
            Large::CompactChange => {
                let change = Some(self.create_change().into());
                encode_compact(CompactBlock { change, ..self.create_compact_block(view) })
            }
            Large::CompactRecords => {
                let submissions = self.factory.create_batch(MAX_COMPACT_SUBMISSION_COUNT);
                let create_reference = |_| (rand::random(), Signature(rand::random()));
                let groups = (0..MAX_BLOCK_GROUP_COUNT).map(create_reference).collect();
                encode_compact(CompactBlock {
                    submissions,
                    groups,
                    ..self.create_compact_block(view)
                })
            }
            Large::PendingChange => {
                let change = Some(self.create_change().into());
                encode_message(&PendingMessage { change, ..PendingMessage::default() })
            }
            Large::PendingRecords => {
                let submissions = self.factory.create_batch(MAX_PENDING_RECORD_COUNT);
                encode_message(&PendingMessage { submissions, ..PendingMessage::default() })
            }
            _ => {
                let response = Some(self.create_response(large));
                encode_message(&RecoveryMessage::Response(rand::random(), response))
            }
        }
    }

    fn create_response(&self, large: Large) -> QueryResponse {
        match large {
            Large::StatusResponse => {
                let mut config = self.tip.network.get_config().clone();
                config.parameters = self.create_parameters();
                let transition = Some(CompactTransition::new(
                    self.tip.checkpoint.clone(),
                    self.tip.network.get_config(),
                    &config,
                ));
                let (epoch, held_votes) = (self.epoch, Vec::new());
                let status = PeerStatus {
                    stalled_height: None,
                    epoch,
                    wall_clock_ms: 0,
                    checkpoint: None,
                    transition,
                    held_votes,
                };
                QueryResponse::Status(status.into())
            }
            Large::PagesResponse => {
                let records = vec![self.factory.create_submission(0).record; 8];
                let page = Page { proof: vec![Digest(rand::random()); 64], records };
                QueryResponse::Pages(vec![page; MAX_BATCH_PAGE_COUNT])
            }
            Large::GroupsResponse => {
                let Submission { log, record, .. } = self.factory.create_submission(0);
                let records = vec![(log, record); MAX_GROUP_RECORD_COUNT];
                let group = RecordGroup { slot: 0, records, pass: Signature(rand::random()) };
                QueryResponse::Groups(vec![group.into(); MAX_BLOCK_GROUP_COUNT])
            }
            Large::ExtentResponse => QueryResponse::Extent(vec![0; MAX_COPY_SIZE]),
            Large::SummaryResponse => QueryResponse::Summary(self.tip.create_summary().into()),
            _ => QueryResponse::Blocks(vec![self.create_block(self.view).into()]),
        }
    }

    /// Returns votes under the index of the peer in `peers` with this server's signature, which only
    /// a pairing check rejects.
    fn forge_held_votes(&self, peers: &[PeerKey]) -> Vec<Vec<u8>> {
        let roster = &self.tip.network.get_config().roster;
        let forge = |view| {
            let (index, (_, keys)) =
                (roster.find_index(peers.first()?)?, self.tip.membership.as_ref()?);
            let network = self.tip.network.clone();
            Some(
                encode_vote(network, index, &keys.signing_key, view, VoteSubject::Nullify).to_vec(),
            )
        };
        (self.view + 1..).take(HELD_VOTE_COUNT).filter_map(forge).collect()
    }

    fn create_block(&self, view: u64) -> Block {
        let body = Body {
            submissions: self.factory.create_batch(MAX_BLOCK_RECORD_COUNT),
            groups: Vec::new(),
            transactions: Vec::new(),
            nonce_roots: Vec::new(),
            change: Some(self.create_change().into()),
        };
        let header = self.create_compact_block(view).header;
        Block { header: Header { body_digest: body.compute_digest(), ..header }, body }
    }

    fn create_compact_block(&self, view: u64) -> CompactBlock {
        let header = Header { epoch: self.epoch, view, ..self.tip.checkpoint.header.clone() };
        CompactBlock {
            header,
            submissions: Vec::new(),
            groups: Vec::new(),
            transactions: Vec::new(),
            nonce_roots: Vec::new(),
            change: None,
        }
    }

    /// Returns a change for a distant epoch, which a receiver ignores without blaming its sender.
    fn create_change(&self) -> Change {
        let mut change = create_unapproved_change(&self.tip.network);
        change.proposal.epoch += 1000;
        change.proposal.parameters = self.create_parameters();
        change
    }

    fn create_parameters(&self) -> Parameters {
        let address = Address::parse(COSTLY_ADDRESS).expect("COSTLY_ADDRESS is valid");
        let address_count = ADDRESS_LIST_SIZE / (size_of::<u32>() + address.as_str().len());
        let parameters = self.tip.network.get_config().parameters.clone();
        Parameters { intake_addresses: vec![address; address_count], ..parameters }
    }

    /// Asks for single records of mailbox 0, which [`Small::OneRecord`] fills. A length that is no
    /// multiple of a stored subtree makes each proof hash the records of the last one again.
    fn create_page_requests(&self) -> Option<Vec<PageRequest>> {
        let log = LogId { period: self.tip.get_ledger().list_periods().last()?, mailbox: 0 };
        let extent_count = self.tip.get_ledger().get_length(log) / EXTENT_RECORD_COUNT;
        let length = (extent_count * EXTENT_RECORD_COUNT).checked_sub(1)?;
        let starts = (0..MAX_BATCH_PAGE_COUNT).map(|_| rand::rng().random_range(0..length));
        Some(starts.map(|start| PageRequest { log, length, start, end: start + 1 }).collect())
    }

    /// The history gets none of these votes, since they would outnumber all others.
    fn sign_vote(&self, view: u64, subject: VoteSubject) -> Option<Bytes> {
        let (index, keys) = self.tip.membership.as_ref()?;
        Some(encode_vote(self.tip.network.clone(), *index, &keys.signing_key, view, subject))
    }

    fn encode_finalization(&self) -> Bytes {
        let header = &self.tip.checkpoint.header;
        let Certificate { view, parent_view, signers, signature } = self.tip.checkpoint.certificate;
        let subject = VoteSubject::Finalize { parent_view, block: header.compute_digest() };
        encode_certificate(header.epoch, view, subject, signers, signature)
    }

    /// The engine's resolver does not export its format: a request id, a tag and the tag's fields.
    fn encode_resolver_message(&self, payload: &[u8]) -> Bytes {
        [&self.epoch.to_le_bytes(), &rand::random::<[u8; 8]>(), payload].concat().into()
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
