//! Sends every honest server one kind of costly message, as fast as its connection takes them.

use bytes::Bytes;
use qcf_consensus::{Channel, votes::encode_certificate};
use qcf_crypto::ed25519;
use qcf_protocol::{
    Address, Block, Body, Change, Checkpoint, CompactTransition, Digest, Header, LogId,
    PageRequest, Parameters, VoteSubject,
    attestation::Statement,
    constants::MAX_BLOCK_RECORD_COUNT,
    mixing::{Attestations, HopCertificate, HopStatement, SignedHop, Transaction},
};
use qcf_server::replica::messages::{
    JobRequest, PeerStatus, PendingMessage, ProposalMessage, Query, QueryResponse, RecoveryMessage,
    encode_message,
};
use rand::RngExt;

use super::Attack;
use crate::cluster::Cluster;

/// More than any quota admits, and little enough to simulate quickly.
const MAX_BYTES_PER_S: u64 = 24 << 20;
/// A larger message is built once in this interval, and repeated.
const MAX_UNIQUE_SIZE: usize = 4096;
const REFRESH_INTERVAL_MS: u64 = 500;
/// How far ahead of the chain the forged views lie.
const FUTURE_VIEW_OFFSET: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloodKind {
    /// Responses to no query, of 1 MiB of addresses each.
    AddressesInResponses,
    /// Changes of the largest size that is decoded, which is all addresses.
    AddressesInChanges,
    /// Changes whose last approval is forged.
    ForgedChanges,
    ForgedCertificates,
    ForgedEpochEnds,
    /// Correctly signed votes, each for another distant view.
    FutureVotes,
    /// Votes for the current views whose signature is that of another vote.
    ForgedVotes,
    /// Blocks of the largest size for the current views, whoever leads them.
    LargeProposals,
    /// New records with valid work, which only a difficulty of 4 makes free for the sender.
    PaidRecords,
    /// Groups of one record, which a lying exit signs.
    SmallGroups,
    EmptyPendingMessages,
    OneRecordPageQueries,
    SummaryQueries,
    BlockQueries,
    StatusQueries,
    AttestationQueries,
    /// Each for another hop of the oldest batch, whose output does not exist.
    HopQueries,
    /// For a blob that does not exist.
    BlobQueries,
    /// Hops that the rules take, and whose attestations are forged.
    ForgedHops,
}

pub struct Flood {
    kind: FloodKind,
    next_send_us: u64,
    /// With the time at which it was built.
    last_message: Option<(u64, Channel, Bytes)>,
}

impl FloodKind {
    pub const ALL: [Self; 16] = [
        Self::AddressesInResponses,
        Self::AddressesInChanges,
        Self::ForgedChanges,
        Self::ForgedCertificates,
        Self::ForgedEpochEnds,
        Self::FutureVotes,
        Self::ForgedVotes,
        Self::LargeProposals,
        Self::PaidRecords,
        Self::SmallGroups,
        Self::EmptyPendingMessages,
        Self::OneRecordPageQueries,
        Self::SummaryQueries,
        Self::BlockQueries,
        Self::StatusQueries,
        Self::AttestationQueries,
    ];

    pub const OF_MIXING: [Self; 3] = [Self::HopQueries, Self::BlobQueries, Self::ForgedHops];

    fn create_message(self, cluster: &mut Cluster, server: usize) -> Option<(Channel, Bytes)> {
        let Checkpoint { header, mut certificate } = cluster.find_latest_checkpoint()?;
        let (epoch, id) = (cluster.network.get_config().epoch, cluster.rng.random());
        let current_view = certificate.view + cluster.rng.random_range(1..=4);
        let future_view = certificate.view + FUTURE_VIEW_OFFSET + id % FUTURE_VIEW_OFFSET;
        let (parent_view, block) = (certificate.view, Digest(cluster.rng.random()));
        let pending = |message: PendingMessage| (Channel::Pending, encode_message(&message));
        let recovery = |message: RecoveryMessage| (Channel::Recovery, encode_message(&message));
        let query = |query| recovery(RecoveryMessage::Query(id, query));
        Some(match self {
            Self::AddressesInResponses => {
                let status = create_costly_status(cluster, 1 << 20)?;
                recovery(RecoveryMessage::Response(id, Some(QueryResponse::Status(status))))
            }
            Self::AddressesInChanges | Self::ForgedChanges => {
                let mut change = create_forged_change(cluster);
                if self == Self::AddressesInChanges {
                    add_addresses(&mut change.proposal.parameters, 180 << 10);
                }
                pending(PendingMessage { change: Some(change), ..PendingMessage::default() })
            }
            Self::ForgedCertificates => {
                let subject = VoteSubject::Finalize { parent_view, block };
                let (signers, signature) = (certificate.signers, certificate.signature);
                let bytes = encode_certificate(epoch, future_view, subject, signers, signature);
                (Channel::Certificates, bytes)
            }
            Self::ForgedEpochEnds => {
                certificate.view = future_view;
                let header = Header { epoch, view: future_view, ..header };
                recovery(RecoveryMessage::EpochEnd(Box::new(Checkpoint { header, certificate })))
            }
            Self::FutureVotes => {
                (Channel::Votes, cluster.sign_vote(server, future_view, VoteSubject::Nullify)?)
            }
            Self::ForgedVotes => {
                let mut vote =
                    cluster.sign_vote(server, current_view, VoteSubject::Nullify)?.to_vec();
                *vote.last_chunk_mut()? = certificate.signature.0;
                (Channel::Votes, vote.into())
            }
            Self::LargeProposals => {
                let submissions = vec![cluster.create_submission(); MAX_BLOCK_RECORD_COUNT];
                let body = Body { submissions, ..Body::default() };
                let header = Header {
                    epoch,
                    view: current_view + 4,
                    height: u64::MAX,
                    body_digest: body.compute_digest(),
                    ..header
                };
                let message = ProposalMessage::Whole(Block { header, body }.into());
                (Channel::Proposals, encode_message(&message))
            }
            Self::PaidRecords => {
                let submissions = (0..8).map(|_| cluster.create_submission()).collect();
                pending(PendingMessage { submissions, ..PendingMessage::default() })
            }
            Self::SmallGroups => {
                let slot = cluster.get_last_ended_slot();
                let groups = (0..8).map(|_| cluster.create_group(&slot, 1).into()).collect();
                pending(PendingMessage { groups, ..PendingMessage::default() })
            }
            Self::EmptyPendingMessages => pending(PendingMessage::default()),
            Self::OneRecordPageQueries => query(Query::Pages(create_page_requests(cluster)?)),
            Self::SummaryQueries => query(Query::Summary),
            Self::BlockQueries => query(Query::Blocks {
                digest: header.compute_digest(),
                above_height: 0,
                known_block: None,
            }),
            Self::AttestationQueries => query(Query::Attestation(Statement {
                epoch: header.epoch,
                nonce_root: header.parent,
                view_bound: 0,
            })),
            Self::StatusQueries => query(Query::Status { epoch: 0 }),
            Self::HopQueries => query(Query::Mixing(Box::new(JobRequest::AttestHop(
                create_forged_hop(cluster, server)?,
            )))),
            Self::BlobQueries => query(Query::Blob { digest: block, offset: id }),
            Self::ForgedHops => {
                let hop = create_forged_hop(cluster, server)?;
                let attestations =
                    Attestations { signers: certificate.signers, signature: hop.signature };
                let transactions =
                    vec![Transaction::Hop(Box::new(HopCertificate { hop, attestations })).into()];
                pending(PendingMessage { transactions, ..PendingMessage::default() })
            }
        })
    }
}

impl Flood {
    pub fn new(kind: FloodKind) -> Self {
        Self { kind, next_send_us: 0, last_message: None }
    }
}

impl Attack for Flood {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        let now_ms = cluster.get_time_ms();
        self.next_send_us = self.next_send_us.max(now_ms.saturating_sub(10) * 1000);
        while self.next_send_us <= now_ms * 1000 {
            let reusable = self.last_message.take().filter(|(build_ms, _, bytes)| {
                bytes.len() > MAX_UNIQUE_SIZE && now_ms < build_ms + REFRESH_INTERVAL_MS
            });
            self.last_message = reusable.or_else(|| {
                let (channel, bytes) = self.kind.create_message(cluster, server)?;
                Some((now_ms, channel, bytes))
            });
            let Some((_, channel, bytes)) = &self.last_message else { return };
            cluster.send_to_honest_members(server, *channel, bytes);
            // Just below the rate at which the connection would hold up the server's other messages.
            let message_us = 1_100_000 / u64::from(channel.get_message_rate_per_s());
            self.next_send_us += message_us.max(bytes.len() as u64 * 1_000_000 / MAX_BYTES_PER_S);
        }
    }
}

/// Returns a status whose transition is forged, and holds about `address_size` bytes of addresses.
pub fn create_costly_status(cluster: &Cluster, address_size: usize) -> Option<Box<PeerStatus>> {
    let (mut checkpoint, mut config) =
        (cluster.find_latest_checkpoint()?, cluster.network.get_config().clone());
    config.epoch += 1;
    // Desks are the only addresses that the decoder of a transition parses.
    let desk_count = address_size / (4 + create_costly_address(0).as_str().len());
    config.parameters.layouts[0].desks = (0..desk_count).map(create_costly_address).collect();
    checkpoint.header.config_digest = config.compute_digest();
    let epoch = config.epoch;
    let transition =
        Some(CompactTransition::new(checkpoint, cluster.network.get_config(), &config));
    Some(Box::new(PeerStatus {
        stalled_height: None,
        epoch,
        wall_clock_ms: 0,
        checkpoint: None,
        transition,
        held_votes: Vec::new(),
    }))
}

/// The domain needs Punycode, which is the slowest to check.
fn add_addresses(parameters: &mut Parameters, size: usize) {
    let address = create_costly_address(0);
    parameters.intake_addresses = vec![address.clone(); size / (4 + address.as_str().len())];
}

fn create_costly_address(index: usize) -> Address {
    let domain = vec!["\u{4e00}\u{4e8c}\u{4e09}\u{56db}\u{4e94}".repeat(5); 4].join(".");
    Address::parse(&format!("{index:04x}@{domain}")).unwrap()
}

fn create_forged_hop(cluster: &mut Cluster, server: usize) -> Option<SignedHop> {
    let (id, batch) = cluster.get_mixing_state().batches.pop_first()?;
    let digest = Digest(cluster.rng.random());
    let statement = HopStatement {
        key_number: batch.key_number,
        hop: batch.get_next_hop(id),
        author: cluster.find_roster_index(server)?,
        input_digest: batch.output.map_or(digest, |output| output.digest),
        output_digest: digest,
        proof_digest: digest,
    };
    Some(statement.sign_as_author(&cluster.network, &cluster.keys.servers[server].signing_key))
}

fn create_forged_change(cluster: &mut Cluster) -> Box<Change> {
    let mut change = Box::new(cluster.create_change(None));
    let last_approval = change.approvals.values_mut().next_back().unwrap();
    *last_approval = ed25519::SigningKey::from_bytes(&[0; 32]).sign("", &0);
    change
}

/// Returns seven requests, which are the most that cost the sender's quota no more than one.
fn create_page_requests(cluster: &mut Cluster) -> Option<Vec<PageRequest>> {
    let tip = cluster.get_replica(cluster.list_honest_members()[0])?.get_tip()?;
    let log = LogId { period: tip.get_ledger().list_periods().last()?, mailbox: 0 };
    // The other servers may be a block behind.
    let length = Some(tip.get_ledger().get_length(log) * 3 / 4).filter(|&length| length > 0)?;
    let create_request = |_| {
        let start = cluster.rng.random_range(0..length);
        PageRequest { log, length, start, end: start + 1 }
    };
    Some((0..7).map(create_request).collect())
}
