//! A network whose keys one test holds, with logs in memory. Its master key has a dealer, so no
//! shipped code may enable the `testing` feature.

use std::{collections::BTreeMap, ops::Range};

use blstrs::{G1Projective, Scalar};
use group::{Group, ff::Field};
use qcf_crypto::{
    Digest, ed25519,
    ibe::{G1Bytes, IdentityKey, hash_identity},
    multisig,
};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    Address, AttestationProof, Certificate, Change, Checkpoint, Config, Descriptor,
    EpochTransition, Genesis, Head, HeadProof, Header, Heads, LogId, MailboxQuery, Member,
    MixDescriptor, Network, Nonce, NonceProof, Page, Parameters, Proposal, Record, Roster,
    Schedule, SlotSettings, VerifyError, VoteSubject,
    archive::is_archive,
    attestation::{Attestation, AttestationPart, Statement},
    beacon::{Beacon, BeaconProof},
    constants::{DEFAULT_PERIOD_MS, MAX_MAILBOX_BITS, PROTOCOL_VERSION},
    merkle::{Tree, compute_root, hash_leaf, list_proof_subtrees},
    read::{CHUNK_RECORD_COUNT, Index, RangeRequest, ReadChunk},
    registration::{Claim, OwnershipCertificate},
    roster::get_quorum,
};

/// The start of period 0 of [`TestNetwork::new`].
pub const START_MS: u64 = 1_800_000_000_000;

pub struct TestServer {
    pub identity_key: ed25519::SigningKey,
    pub operator_key: ed25519::SigningKey,
    pub signing_key: multisig::SigningKey,
    /// The master share as a big-endian scalar.
    pub share: [u8; 32],
}

pub struct TestNetwork {
    pub network: Network,
    pub servers: Vec<TestServer>,
    pub logs: BTreeMap<LogId, Vec<Record>>,
    /// The agreed time of the next checkpoint. It is also the source of its height.
    pub time_ms: u64,
    master_secret: Scalar,
}

/// Returns the identity key of the mix at `index` of [`create_mixes`].
pub fn create_mix_key(index: usize) -> ed25519::SigningKey {
    ed25519::SigningKey::from_bytes(&[index as u8; 32])
}

/// Returns the signing key of one of the mixes of [`create_mixes`].
pub fn find_mix_key(identity_key: &ed25519::PublicKey) -> ed25519::SigningKey {
    let mut keys = (0..=u8::MAX.into()).map(create_mix_key);
    keys.find(|key| key.get_public_key() == *identity_key).expect("the key is a test mix's")
}

pub fn create_mixes(count: usize) -> Vec<MixDescriptor> {
    let create_mix = |index| MixDescriptor {
        name: format!("mix-{index}"),
        identity_key: create_mix_key(index).get_public_key(),
        address: format!("127.0.0.1:{}", 400 + index),
    };
    (0..count).map(create_mix).collect()
}

impl TestNetwork {
    pub fn new(server_count: usize, mailbox_bits: u8, seed: u64) -> Self {
        Self::with_mixes(server_count, mailbox_bits, 0, seed)
    }

    /// Has the mixes of [`create_mixes`], and [`SlotSettings::LOCAL`].
    pub fn with_mixes(server_count: usize, mailbox_bits: u8, mix_count: usize, seed: u64) -> Self {
        let parameters =
            Parameters::new(mailbox_bits).with_mixes(create_mixes(mix_count), SlotSettings::LOCAL);
        let schedule = Schedule { start_ms: START_MS, period_ms: DEFAULT_PERIOD_MS };
        Self::with_parameters(server_count, parameters, schedule, seed)
    }

    pub fn with_parameters(
        server_count: usize,
        parameters: Parameters,
        schedule: Schedule,
        seed: u64,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let coefficients: Vec<_> =
            (0..get_quorum(server_count)).map(|_| Scalar::random(&mut rng)).collect();
        let evaluate = |x: u64| {
            coefficients
                .iter()
                .rfold(Scalar::ZERO, |sum, coefficient| sum * Scalar::from(x) + coefficient)
        };
        let servers: Vec<_> = (1..=server_count as u64)
            .map(|x| TestServer {
                identity_key: ed25519::SigningKey::generate(&mut rng),
                operator_key: ed25519::SigningKey::generate(&mut rng),
                signing_key: multisig::SigningKey::generate(&mut rng),
                share: evaluate(x).to_bytes_be(),
            })
            .collect();
        let members = servers.iter().zip(0..).map(|(server, index)| Member {
            descriptor: Descriptor {
                name: format!("server-{index}"),
                identity_key: server.identity_key.get_public_key(),
                operator_key: server.operator_key.get_public_key(),
                peer_address: format!("127.0.0.1:{}", 1 + 3 * index),
                gateway_address: format!("127.0.0.1:{}", 2 + 3 * index),
                ceremony_address: format!("127.0.0.1:{}", 3 + 3 * index),
            },
            signing_key: server.signing_key.get_public_key(),
            proof_of_possession: server.signing_key.prove_possession(),
            share_index: index,
        });
        let polynomial = coefficients
            .iter()
            .map(|coefficient| G1Bytes((G1Projective::generator() * coefficient).to_compressed()));
        let roster =
            Roster { version: 0, polynomial: polynomial.collect(), members: members.collect() };
        let genesis = Genesis {
            max_mailbox_bits: MAX_MAILBOX_BITS,
            schedule,
            config: Config::create_genesis(parameters, roster),
        };
        let network = Network::new(genesis, Vec::new()).expect("the test genesis is valid");
        Self {
            network,
            servers,
            logs: BTreeMap::new(),
            time_ms: schedule.start_ms + 1,
            master_secret: coefficients[0],
        }
    }

    pub fn extract_key(&self, period: u32, address: &Address) -> IdentityKey {
        self.extract_identity_key(&self.network.encode_identity(period, address))
    }

    pub fn extract_identity_key(&self, identity: &[u8]) -> IdentityKey {
        let point = hash_identity(identity) * self.master_secret;
        IdentityKey::from_bytes(&point.to_compressed()).expect("the master secret is not zero")
    }

    /// Signs `header` with the keys of the first quorum of servers.
    pub fn certify(&self, header: Header) -> Checkpoint {
        let (view, parent_view) = (header.view, header.view.saturating_sub(1));
        let subject = VoteSubject::Finalize { parent_view, block: header.compute_digest() };
        let message = subject.encode_message(self.network.get_id(), header.epoch, view);
        let quorum = &self.servers[..get_quorum(self.servers.len())];
        let votes: Vec<_> = quorum.iter().map(|server| server.signing_key.sign(&message)).collect();
        let signature = multisig::aggregate(&votes).expect("the votes are valid points");
        let signers = (0..quorum.len() as u16).collect();
        Checkpoint { header, certificate: Certificate { view, parent_view, signers, signature } }
    }

    /// Returns the certificate of `claim` with every server's signature on `message`.
    pub fn certify_claim(&self, claim: &Claim, message: &[u8]) -> OwnershipCertificate {
        let tokens: Vec<_> = self.servers.iter().map(|it| it.signing_key.sign(message)).collect();
        OwnershipCertificate {
            roster_version: self.network.get_config().roster.version,
            device_key: claim.device_key,
            time_s: claim.time_s,
            signature: multisig::aggregate(&tokens).expect("the tokens are valid points"),
            signers: (0..tokens.len() as u16).collect(),
            scope: claim.scope,
        }
    }

    /// Returns a different beacon for each expiry.
    pub fn get_beacon(&self, terms: &crate::WorkTerms) -> Beacon {
        let digest = hash_leaf(&terms.expiry_s.to_le_bytes());
        Beacon(terms.needs_beacon(self.network.get_schedule()).then_some(digest))
    }

    /// Returns the proof under a checkpoint of [`Self::create_heads`].
    pub fn prove_beacon(&self) -> Option<BeaconProof> {
        let beacon = self.get_beacon(&self.network.get_work_terms_at(self.time_ms)?).0?;
        Some(BeaconProof { beacon, state_digest: Digest([0; 32]) })
    }

    pub fn has_valid_work(&self, submission: &crate::Submission) -> bool {
        submission.work.zip(submission.find_terms(&self.network).ok()).is_some_and(
            |(work, terms)| {
                work.verify(
                    &self.get_beacon(&terms).compute_challenge(submission.compute_id()),
                    terms.difficulty,
                )
            },
        )
    }

    /// Returns what a server answers to `Request::Fresh`, for `logs` at `time_ms`.
    pub fn create_heads(&self, nonce: &Nonce, query: &MailboxQuery) -> (Heads, NonceProof) {
        let server_tree = Tree::new(vec![hash_leaf(&nonce.0)]);
        let block_tree = Tree::new(vec![hash_leaf(&server_tree.get_root().0)]);
        let config = self.network.get_config();
        let (mut period_roots, mut proofs) = (Vec::new(), Vec::new());
        let tables = self.network.get_schedule().list_tables(self.time_ms);
        for period in tables.filter(|period| query.is_for_archives() || !is_archive(*period)) {
            let mailboxes = 0..self.network.get_latest_layout(period).get_mailbox_count();
            let table = Tree::new(
                mailboxes
                    .map(|mailbox| self.compute_head(LogId { period, mailbox }).hash_leaf())
                    .collect(),
            );
            let mailbox = query.get_mailbox(period).expect("the query is not empty");
            period_roots.push(table.get_root());
            if is_archive(period) != query.is_for_archives() {
                continue;
            }
            proofs.push(HeadProof {
                head: self.compute_head(LogId { period, mailbox }),
                path: table.prove_leaf(mailbox.into()).path,
            });
        }
        let height = self.time_ms - self.network.get_schedule().start_ms;
        let checkpoint = self.certify(Header {
            version: PROTOCOL_VERSION,
            epoch: config.epoch,
            view: height,
            height,
            time_ms: self.time_ms,
            parent: Digest([0; 32]),
            body_digest: Digest([0; 32]),
            config_digest: config.compute_digest(),
            nonce_root: block_tree.get_root(),
            control_digest: self
                .prove_beacon()
                .map_or(Digest([0; 32]), |it| it.compute_control_digest()),
            period_roots,
            delay: None,
            revocations: None,
        });
        (
            Heads { checkpoint, proofs },
            NonceProof { in_server: server_tree.prove_leaf(0), in_block: block_tree.prove_leaf(0) },
        )
    }

    /// Signs with the first quorum of servers: the last with `view_bound`, and the others with the
    /// view before.
    pub fn attest_nonce(&self, nonce: &Nonce, view_bound: u64) -> AttestationProof {
        let tree = Tree::new(vec![hash_leaf(&nonce.0)]);
        let (epoch, nonce_root) = (self.network.get_config().epoch, tree.get_root());
        let sign_part = |signers: Range<u16>, view_bound| {
            let message =
                Statement { epoch, nonce_root, view_bound }.encode_message(self.network.get_id());
            let sign_message = |index| self.servers[usize::from(index)].signing_key.sign(&message);
            let signature = multisig::aggregate(&Vec::from_iter(signers.clone().map(sign_message)));
            let signature = signature.expect("the signatures are valid points");
            AttestationPart { view_bound, signers: signers.collect(), signature }
        };
        let quorum = get_quorum(self.servers.len()) as u16;
        let parts = vec![
            sign_part(0..quorum - 1, view_bound - 1),
            sign_part(quorum - 1..quorum, view_bound),
        ];
        AttestationProof {
            in_root: tree.prove_leaf(0),
            attestation: Attestation { epoch, nonce_root, parts },
        }
    }

    /// Returns the records at `positions` with their proof in the first `length` records of `log`.
    pub fn create_page(&self, log: LogId, length: u64, positions: Range<u64>) -> Page {
        let leaves = self.hash_leaves(log);
        let subtrees = list_proof_subtrees(length, &positions).into_iter();
        Page {
            proof: subtrees
                .map(|subtree| compute_root(&leaves[subtree.start as usize..subtree.end as usize]))
                .collect(),
            records: self.logs[&log][positions.start as usize..positions.end as usize].to_vec(),
        }
    }

    /// Returns the chunks with which a server answers `range`.
    pub fn create_range(&self, range: &RangeRequest) -> Vec<ReadChunk> {
        let Page { proof, records } =
            self.create_page(range.log, range.length, range.start..range.end);
        let chunks = records.chunks(CHUNK_RECORD_COUNT as usize);
        let hash_chunk =
            |chunk: &[Record]| compute_root(&Vec::from_iter(chunk.iter().map(Record::hash_leaf)));
        let index = Index { roots: chunks.clone().map(hash_chunk).collect(), proof };
        let chunks = chunks.map(|chunk| ReadChunk::Records(chunk.to_vec()));
        std::iter::once(ReadChunk::Index(index)).chain(chunks).collect()
    }

    /// Starts an epoch with `parameters` by a change at `time_ms`.
    pub fn change_parameters(&mut self, parameters: Parameters) -> Result<(), VerifyError> {
        let proposal = Proposal {
            network_id: *self.network.get_id(),
            epoch: self.network.get_config().epoch + 1,
            attempt: Digest([0; 32]),
            expiry_ms: Some(self.time_ms),
            parameters,
            descriptors: None,
        };
        let config =
            Change::create_approved(proposal, &self.servers).apply(&self.network, self.time_ms)?;
        let header = self.prove_mailbox(0).checkpoint.header;
        let checkpoint = self.certify(Header { config_digest: config.compute_digest(), ..header });
        self.network.add_transition(EpochTransition { checkpoint, config })
    }

    pub fn prove_mailbox(&self, mailbox: u32) -> Heads {
        self.create_heads(&Nonce([0; 32]), &MailboxQuery(vec![LogId { period: 0, mailbox }])).0
    }

    fn compute_head(&self, log: LogId) -> Head {
        let leaves = self.hash_leaves(log);
        Head { length: leaves.len() as u64, root: compute_root(&leaves), allowance_full_us: 0 }
    }

    fn hash_leaves(&self, log: LogId) -> Vec<Digest> {
        self.logs.get(&log).into_iter().flatten().map(Record::hash_leaf).collect()
    }
}

/// Asserts that a result is an error that matches a pattern.
#[macro_export]
macro_rules! assert_refused {
    ($result:expr, $expected:pat $(,)?) => {
        match $result.err() {
            Some($expected) => {}
            error => panic!("expected {}, got {error:?}", stringify!($expected)),
        }
    };
}
