//! The costliest form of each type of message that proves no fault.

use bytes::Bytes;
use qcf_consensus::{
    PeerKey,
    votes::{encode_certificate, encode_vote},
};
use qcf_crypto::{ed25519::Signature, hash::hash_labeled};
use qcf_protocol::{
    Address, Block, Body, Certificate, Change, CompactTransition, Digest, Header, LogId, Page,
    PageRequest, Parameters, VoteSubject,
    attestation::Statement,
    change::readiness::{MemberState, Readiness},
    constants::{MAX_BLOCK_RECORD_COUNT, MAX_CHANGE_SIZE},
    mixing::{Envelope, EnvelopeSubmission, MAX_BLOCK_TRANSACTION_COUNT, Transaction},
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
use rand::RngExt;

use crate::{
    byzantine::{
        behavior::{MODE_QUERY_ID, Server},
        invalid_block::create_unapproved_change,
        records::RecordFactory,
    },
    send::FREE_WORK,
};

/// Leaves room for the parts of a change or a transition that are no addresses.
const ADDRESS_LIST_SIZE: usize = MAX_CHANGE_SIZE - 8192;
/// The records that the store keeps together, with their subtree's root.
const EXTENT_RECORD_COUNT: u64 = 32;
const PAID_RECORD_COUNT: usize = 8;
/// The votes that a restarted server verifies in one status.
const HELD_VOTE_COUNT: usize = 4;
/// The views ahead in which a voter keeps a proposal.
pub const LOOKAHEAD_VIEW_COUNT: u64 = 8;
/// Decoding checks that an address is canonical, which is slowest for each byte with this one.
const COSTLY_ADDRESS: &str = "a@b.c";

#[derive(Clone, Copy)]
pub enum Small {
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
    TransactionsQuery,
    ExtentQuery,
    AttestationQuery,
    OldEpochEnd,
    ReadinessStatement,
    EmptyResponse,
}

/// Each is as large as its receiver accepts. A change, and the transition of a status, are full of
/// addresses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Large {
    CompactChange,
    WholeProposal,
    CompactRecords,
    PendingChange,
    PendingRecords,
    StatusResponse,
    BlocksResponse,
    PagesResponse,
    TransactionsResponse,
    SummaryResponse,
    ExtentResponse,
}

/// Builds the messages of one tick.
pub struct MessageBuilder<'a> {
    pub server: &'a Server,
    tip: &'a Tip,
    factory: RecordFactory,
    pub epoch: u64,
    pub view: u64,
}

impl<'a> MessageBuilder<'a> {
    pub fn new(server: &'a Server, tip: &'a Tip) -> Self {
        let (epoch, view) = (tip.network.get_config().epoch, server.replica.get_status().view);
        Self { server, tip, factory: RecordFactory::new(tip), epoch, view }
    }

    /// Returns `None` if no message of this type is possible now without proving a fault.
    pub fn encode_small(&self, small: Small) -> Option<Bytes> {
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
            Small::BlocksQuery => {
                encode_query(Query::Blocks { digest, above_height: 0, known_block: None })
            }
            // The response holds the transition to the latest epoch.
            Small::StatusQuery => {
                encode_query(Query::Status { epoch: self.epoch.saturating_sub(1) })
            }
            Small::TransactionsQuery => encode_query(Query::Payloads { digest, indexes: vec![0] }),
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
    pub fn encode_large(&self, large: Large, view: u64) -> Bytes {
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
                let submissions = (0..MAX_COMPACT_SUBMISSION_COUNT)
                    .map(|_| (rand::random(), Some(FREE_WORK)))
                    .collect();
                let transactions =
                    (0..MAX_BLOCK_TRANSACTION_COUNT).map(|_| rand::random()).collect();
                encode_compact(CompactBlock {
                    submissions,
                    transactions,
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

    pub fn create_response(&self, large: Large) -> QueryResponse {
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
            Large::TransactionsResponse => {
                let sealed = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(1));
                let envelope = Envelope {
                    slot: 0,
                    sealed: sealed.expect("any bytes are a sealed row"),
                    work: FREE_WORK,
                };
                let submission =
                    EnvelopeSubmission { beacon_number: 0, envelopes: vec![envelope; 3] };
                let transactions =
                    vec![Transaction::Envelopes(submission).into(); MAX_BLOCK_TRANSACTION_COUNT];
                QueryResponse::Payloads(Box::new(Body { transactions, ..Body::default() }))
            }
            Large::ExtentResponse => QueryResponse::Extent(vec![0; MAX_COPY_SIZE]),
            Large::SummaryResponse => QueryResponse::Summary(self.tip.create_summary().into()),
            _ => QueryResponse::Blocks(vec![self.create_block(self.view).into()]),
        }
    }

    /// Returns votes under the index of the peer in `peers` with this server's signature, which only
    /// a pairing check rejects.
    pub fn forge_held_votes(&self, peers: &[PeerKey]) -> Vec<Vec<u8>> {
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
