//! Sends every type of message on every channel, each in the form that costs its receiver the most
//! and proves no fault. Phases alternate between the byte quota and far more than that.

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{
    Channel, MAX_PEER_MESSAGE_SIZE, PeerKey,
    votes::{encode_certificate, encode_vote},
};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    Address, Block, Body, Certificate, Change, Digest, Header, Link, LogId, Page, PageRequest,
    Parameters, Submission, VoteSubject,
    constants::{MAX_BLOCK_RECORD_COUNT, RECORD_SIZE},
};
use qcf_server::{
    Tip,
    replica::messages::{
        CompactBlock, PeerStatus, PendingMessage, ProposalMessage, Query, QueryResponse,
        RecoveryMessage, encode_message, to_record_key,
    },
};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    behavior::{Behavior, Server},
    invalid_block::create_unapproved_change,
    pacer::Pacer,
    records::RecordFactory,
};

/// Longer than the stall that P6 allows, so that the costliest type alone can cause one.
const PHASE_DURATION: Duration = Duration::from_secs(4);
/// The share of a channel's messages that have the type of the phase. The rest have any type.
const FOCUS_PROBABILITY: f64 = 0.75;
const AT_QUOTA: Volume = Volume { bytes_per_s: 16 << 20, message_size: 160 << 10 };
const OVER_QUOTA: Volume =
    Volume { bytes_per_s: 64 << 20, message_size: MAX_PEER_MESSAGE_SIZE - (256 << 10) };
/// The views ahead in which a voter keeps a proposal.
const LOOKAHEAD_VIEW_COUNT: u64 = 8;
const MAX_PAGE_REQUEST_COUNT: usize = 128;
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
            large: &[WholeChange, CompactChange, WholeRecords, CompactRecords],
        },
        Workload {
            channel: Channel::Pending,
            small: &[EmptyPending, OneRecord, NonceRoot],
            large: &[PendingChange, PendingRecords],
        },
        Workload {
            channel: Channel::Recovery,
            small: &[
                PagesQuery,
                SummaryQuery,
                BlocksQuery,
                StatusQuery,
                RecordsQuery,
                OldEpochEnd,
                EmptyAnswer,
            ],
            large: &[StatusAnswer, BlocksAnswer, PagesAnswer, RecordsAnswer, SummaryAnswer],
        },
    ]
};

#[derive(Default)]
pub struct Exhaust(Mutex<State>);

#[derive(Default)]
struct State {
    /// For the messages and the bytes of each of [`WORKLOADS`].
    pacers: [(Pacer, Pacer); WORKLOADS.len()],
    phase_index: usize,
    /// Encoded once in each phase.
    large_messages: HashMap<Large, Bytes>,
    /// The record that an incomplete proposal names in all entries but one.
    resident_record: Option<Submission>,
    /// The epoch and view of the last incomplete proposal.
    last_proposal: (u64, u64),
}

/// The messages of one channel. The message quota limits the small ones, and the byte quota the
/// large ones.
struct Workload {
    channel: Channel,
    small: &'static [Small],
    large: &'static [Large],
}

/// Of the large messages on one channel.
#[derive(Clone, Copy)]
struct Volume {
    bytes_per_s: usize,
    message_size: usize,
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
    OneRecord,
    NonceRoot,
    /// As many one-record pages as a query holds.
    PagesQuery,
    SummaryQuery,
    BlocksQuery,
    StatusQuery,
    RecordsQuery,
    OldEpochEnd,
    EmptyAnswer,
}

/// A change, and the link of a status, are full of addresses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Large {
    WholeChange,
    CompactChange,
    WholeRecords,
    CompactRecords,
    PendingChange,
    PendingRecords,
    StatusAnswer,
    BlocksAnswer,
    /// Empty pages, which take six times their encoded size in memory.
    PagesAnswer,
    RecordsAnswer,
    SummaryAnswer,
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
        if server.is_vote_for_honest_leader(channel, &bytes) {
            return;
        }
        // A receiver may drop an answer to no query before it decodes it, but not this one.
        server.send_falsified_answer(channel, peers, bytes, |answer| {
            let large = match answer {
                QueryResponse::Status(_) => Large::StatusAnswer,
                QueryResponse::Blocks(_) => Large::BlocksAnswer,
                QueryResponse::Pages(_) | QueryResponse::Extent(_) => Large::PagesAnswer,
                QueryResponse::Records(_) => Large::RecordsAnswer,
                QueryResponse::Summary(_) => Large::SummaryAnswer,
            };
            *answer = MessageBuilder::new(server, &tip).create_answer(large, AT_QUOTA.message_size);
            true
        });
    }

    fn send_unsolicited(&self, server: &Server) {
        let Some(tip) = server.replica.get_tip() else { return };
        let (builder, state) = (MessageBuilder::new(server, &tip), &mut *self.0.lock());
        let phase_index = server.count_phases(PHASE_DURATION);
        if std::mem::replace(&mut state.phase_index, phase_index) != phase_index {
            (state.large_messages, state.resident_record) = Default::default();
        }
        let (volume, focus) = ([AT_QUOTA, OVER_QUOTA][phase_index % 2], phase_index / 2);
        let (peers, targets) = (server.list_honest_peers(), server.list_targets());
        state.send_incomplete_proposal(&builder, &peers);
        for (workload, (messages, bytes)) in WORKLOADS.iter().zip(&mut state.pacers) {
            messages.refill(Server::get_spare_message_rate(workload.channel));
            bytes.refill(volume.bytes_per_s as f64);
            while messages.has_balance() {
                messages.charge(1.0);
                if let Some(large) =
                    select_type(workload.large, focus).filter(|_| bytes.has_balance())
                {
                    let encode = || builder.encode_large(large, volume.message_size);
                    let message = state.large_messages.entry(large).or_insert_with(encode).clone();
                    bytes.charge(message.len() as f64);
                    server.send_lie(workload.channel, &targets, message);
                } else if let Some(message) =
                    select_type(workload.small, focus).and_then(|small| builder.encode_small(small))
                {
                    server.send_lie(workload.channel, &peers, message);
                }
            }
        }
    }
}

impl State {
    /// Sends, for this server's next view, a compact proposal whose first record does not exist. A
    /// voter that looks for its records from the end finds every other one.
    fn send_incomplete_proposal(&mut self, builder: &MessageBuilder, peers: &[PeerKey]) {
        let MessageBuilder { server, epoch, view, .. } = *builder;
        let resident = self.resident_record.get_or_insert_with(|| builder.factory.create_unpaid(0));
        // The other records use up the mailbox's allowance, so that this one stays pending.
        let submissions = vec![builder.factory.create_unpaid(0), resident.clone()];
        let pending = encode_message(&PendingMessage { submissions, ..PendingMessage::default() });
        server.send_lie(Channel::Pending, peers, pending);
        let is_new = |view: &u64| (epoch, *view) > self.last_proposal && server.is_own_view(*view);
        if let Some(view) = (view..view + LOOKAHEAD_VIEW_COUNT).find(is_new) {
            self.last_proposal = (epoch, view);
            let mut block = builder.create_compact_block(view);
            block.records =
                vec![(to_record_key(&resident.compute_id()), None); MAX_BLOCK_RECORD_COUNT];
            block.records[0].0 = rand::random();
            let message = encode_message(&ProposalMessage::Compact(block.into()));
            server.send_lie(Channel::Proposals, peers, message);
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
        let encode_query = |query| encode_message(&RecoveryMessage::Query(rand::random(), query));
        Some(match small {
            Small::CurrentVote if self.server.has_byzantine_leader(self.view) => return None,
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
                let submissions = vec![self.factory.create_unpaid(0)];
                encode_message(&PendingMessage { submissions, ..PendingMessage::default() })
            }
            Small::NonceRoot => {
                let nonce_root = Some(Digest(rng.random()));
                encode_message(&PendingMessage { nonce_root, ..PendingMessage::default() })
            }
            Small::PagesQuery => encode_query(Query::Pages(self.create_page_requests()?)),
            Small::SummaryQuery => encode_query(Query::Summary),
            Small::BlocksQuery => encode_query(Query::Blocks { digest, above_height: 0 }),
            // The answer holds the link to the latest epoch.
            Small::StatusQuery => {
                encode_query(Query::Status { epoch: self.epoch.saturating_sub(1) })
            }
            Small::RecordsQuery => encode_query(Query::Records { digest, indexes: vec![0] }),
            Small::OldEpochEnd => {
                encode_message(&RecoveryMessage::EpochEnd(checkpoint.clone().into()))
            }
            Small::EmptyAnswer => encode_message(&RecoveryMessage::Response(rng.random(), None)),
        })
    }

    /// Returns a message of about `size` bytes, or the largest of its type.
    fn encode_large(&self, large: Large, size: usize) -> Bytes {
        let view = self.view + LOOKAHEAD_VIEW_COUNT;
        match large {
            Large::WholeChange | Large::WholeRecords => {
                let block = self.create_block(large == Large::WholeChange, size);
                encode_message(&ProposalMessage::Whole(block.into()))
            }
            Large::CompactChange => {
                let change = Some(self.create_change(size).into());
                let block = CompactBlock { change, ..self.create_compact_block(view) };
                encode_message(&ProposalMessage::Compact(block.into()))
            }
            Large::CompactRecords => {
                let records = vec![(rand::random(), None); MAX_BLOCK_RECORD_COUNT];
                let block = CompactBlock { records, ..self.create_compact_block(view) };
                encode_message(&ProposalMessage::Compact(block.into()))
            }
            Large::PendingChange | Large::PendingRecords => {
                let Body { submissions, change, .. } =
                    self.create_block(large == Large::PendingChange, size).body;
                encode_message(&PendingMessage { submissions, change, nonce_root: None })
            }
            _ => {
                let answer = Some(self.create_answer(large, size));
                encode_message(&RecoveryMessage::Response(rand::random(), answer))
            }
        }
    }

    fn create_answer(&self, large: Large, size: usize) -> QueryResponse {
        match large {
            Large::StatusAnswer => {
                let mut config = self.tip.network.get_config().clone();
                config.parameters = self.create_parameters(size);
                let link = Some(Link { checkpoint: self.tip.checkpoint.clone(), config });
                let (epoch, held_votes) = (self.epoch, Vec::new());
                QueryResponse::Status(
                    PeerStatus { epoch, wall_clock_ms: 0, checkpoint: None, link, held_votes }
                        .into(),
                )
            }
            Large::PagesAnswer => {
                QueryResponse::Pages(vec![
                    Page { proof: Vec::new(), records: Vec::new() };
                    size / 8
                ])
            }
            Large::RecordsAnswer => {
                QueryResponse::Records(self.create_block(false, size).body.submissions)
            }
            Large::SummaryAnswer => QueryResponse::Summary(self.tip.create_summary().into()),
            _ => QueryResponse::Blocks(vec![self.create_block(true, size).into()]),
        }
    }

    /// Returns a block whose `size` bytes are addresses if `has_change`, and otherwise records.
    fn create_block(&self, has_change: bool, size: usize) -> Block {
        let mut body = Body::default();
        if has_change {
            body.change = Some(self.create_change(size).into());
        } else {
            let record_count = (size / RECORD_SIZE).min(MAX_BLOCK_RECORD_COUNT);
            body.submissions = self.factory.create_unpaid_batch(record_count);
        }
        let header = self.create_compact_block(self.view + LOOKAHEAD_VIEW_COUNT).header;
        Block { header: Header { body_digest: body.compute_digest(), ..header }, body }
    }

    fn create_compact_block(&self, view: u64) -> CompactBlock {
        let header = Header { epoch: self.epoch, view, ..self.tip.checkpoint.header.clone() };
        CompactBlock { header, records: Vec::new(), nonce_roots: Vec::new(), change: None }
    }

    /// Returns a change for a distant epoch, which a receiver ignores without blaming its sender.
    fn create_change(&self, size: usize) -> Change {
        let mut change = create_unapproved_change(&self.tip.network);
        change.proposal.epoch += 1000;
        change.proposal.parameters = self.create_parameters(size);
        change
    }

    fn create_parameters(&self, size: usize) -> Parameters {
        let address = Address::parse(COSTLY_ADDRESS).expect("COSTLY_ADDRESS is valid");
        let address_count = size / (size_of::<u32>() + address.as_str().len());
        let parameters = self.tip.network.get_config().parameters.clone();
        Parameters { intake_addresses: vec![address; address_count], ..parameters }
    }

    /// Asks for single records of mailbox 0, which [`Small::OneRecord`] fills. A length that is no
    /// multiple of a stored subtree makes each proof hash the records of the last one again.
    fn create_page_requests(&self) -> Option<Vec<PageRequest>> {
        let log = LogId { period: self.tip.get_ledger().list_periods().last()?, mailbox: 0 };
        let length = (self.tip.get_ledger().get_length(log) / 32 * 32).checked_sub(1)?;
        let starts = (0..MAX_PAGE_REQUEST_COUNT).map(|_| rand::rng().random_range(0..length));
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
