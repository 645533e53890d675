//! One voter in view 1, and the files of its key directory.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_runtime::{Blob, Clock, Storage, Supervisor};
use qcf_consensus::{
    Channel, Engine, EngineConfig, EngineEvent, PeerKey, PeerSender, ProcessContext, Timeouts,
    VoteRouting,
    leaders::{LeaderSchedule, Penalties},
    vote_journal::{JournalError, JournalLock, LostVotes, VoteJournal},
    votes::{decode_vote, encode_vote},
};
use qcf_protocol::{Digest, Roster, VoteSubject, testing::TestNetwork};
use tempfile::TempDir;
use tokio::{sync::mpsc, time::timeout};

pub const PAGE_SIZE: usize = 4096;
pub const PARTITION: &str = "v1-epoch-0";
pub const COPIES: [&str; 4] = [
    "votes/journal/copy-0",
    "votes/journal/copy-1",
    "votes/journal/copy-2",
    "votes/journal/copy-3",
];
/// In [`create_images`], the pairs that the notarize vote and the nullify vote were written to.
pub const PAIRS: [[&str; 2]; 2] = [[COPIES[0], COPIES[1]], [COPIES[2], COPIES[3]]];
pub const SEQUENCE: &str = "votes.sequence";
pub const FILES: [&str; 5] = [COPIES[0], COPIES[1], COPIES[2], COPIES[3], SEQUENCE];
/// The engine nullifies after 5.5 of these.
const ROUND_TRIP: Duration = Duration::from_millis(250);

/// The content of each of [`FILES`].
pub type Image = BTreeMap<&'static str, Vec<u8>>;

pub struct Keys(TempDir);

/// The votes that an engine has sent, and the files at the moment of each.
#[derive(Default)]
pub struct Run {
    pub votes: Vec<VoteSubject>,
    pub images: Vec<Image>,
}

struct VoteRecorder {
    key_directory: PathBuf,
    sender: mpsc::UnboundedSender<(VoteSubject, Image)>,
}

impl PeerSender for VoteRecorder {
    fn send(&self, channel: Channel, _: &[PeerKey], bytes: Bytes) {
        if channel == Channel::Votes {
            let read_file =
                |name| (name, fs::read(self.key_directory.join(name)).unwrap_or_default());
            let _ = self
                .sender
                .send((decode_vote(&bytes).unwrap().subject, FILES.map(read_file).into()));
        }
    }

    fn track_roster(&self, _: &Roster) {}

    fn block_peer(&self, _: &PeerKey) {}
}

pub fn notarize(block: u8) -> VoteSubject {
    VoteSubject::Notarize { parent_view: 0, block: Digest([block; 32]) }
}

/// Returns the files at the notarize vote for block 1, and at the nullify vote after it.
pub fn create_images() -> [Image; 2] {
    let run = Keys::new().run_engine(1).unwrap();
    assert_eq!(run.votes, [notarize(1), VoteSubject::Nullify]);
    run.images.try_into().unwrap()
}

impl Keys {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn from_image(image: &Image) -> Self {
        let keys = Self::new();
        image.iter().for_each(|(name, content)| keys.write_file(name, content));
        keys
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: &[u8]) {
        fs::create_dir_all(self.get_path(name).parent().unwrap()).unwrap();
        fs::write(self.get_path(name), content).unwrap();
    }

    pub fn damage_file(&self, name: &str, damage: impl FnOnce(&mut Vec<u8>)) {
        let mut content = fs::read(self.get_path(name)).unwrap();
        damage(&mut content);
        self.write_file(name, &content);
    }

    pub fn acquire_lock(&self) -> JournalLock {
        JournalLock::try_acquire(&self.get_path("votes")).unwrap().unwrap()
    }

    pub fn open_journal(&self) -> Result<(VoteJournal, Option<LostVotes>), JournalError> {
        let mut lost_votes = None;
        let record_loss = |lost| {
            lost_votes = Some(lost);
            Ok::<_, JournalError>(())
        };
        VoteJournal::open(self.acquire_lock(), record_loss).map(|journal| (journal, lost_votes))
    }

    /// Starts a process, and returns the blob of view 1 unless the start reports a loss.
    pub fn load_blob(&self) -> Result<Vec<u8>, LostVotes> {
        let (journal, lost_votes) = self.open_journal().unwrap();
        let read_blob = async |context: ProcessContext| {
            let (blob, size) = context.open(PARTITION, &1u64.to_be_bytes()).await.unwrap();
            let buffers = blob.read_at(0, size as usize, Default::default()).await.unwrap();
            buffers.coalesce().as_ref().to_vec()
        };
        lost_votes.map_or_else(|| Ok(ProcessContext::run(Some(journal), read_blob).unwrap()), Err)
    }

    /// Runs a voter to which the leader of view 1 proposes `block`, up to its nullify vote. Its start
    /// must report no loss. Fails with the error of its storage.
    pub fn run_engine(&self, block: u8) -> Result<Run, String> {
        self.run_engines(&[block], |_| ()).map(|mut runs| runs.remove(0))
    }

    /// Like [`Self::run_engine`], with one engine of the same process for each of `blocks`. `inject_fault`
    /// gets the index of each before its start.
    pub fn run_engines(
        &self,
        blocks: &[u8],
        inject_fault: impl Fn(usize),
    ) -> Result<Vec<Run>, String> {
        let keys = TestNetwork::new(4, 2, 1);
        let (network, seed) =
            (Arc::new(keys.network.clone()), keys.network.get_config().compute_digest());
        let leader = LeaderSchedule { seed, server_count: 4 }.get_leader(&Penalties::default(), 1);
        let get_key = |index| keys.servers[usize::from(index)].signing_key.clone();
        let voter = (leader + 1) % 4;
        let create_config = |sender| EngineConfig {
            network: network.clone(),
            signer: Some((voter, get_key(voter))),
            first_signable_view: Some(0),
            floor: (Digest([0; 32]), None),
            disconnected_peers: Vec::new(),
            penalties: Penalties::default(),
            routing: VoteRouting::default(),
            timeouts: Timeouts { round_trip: ROUND_TRIP },
            timeout_factor: 1,
            peer_sender: Arc::new(VoteRecorder { key_directory: self.0.path().into(), sender }),
        };
        let (journal, lost_votes) = self.open_journal().map_err(|error| error.to_string())?;
        assert_eq!(lost_votes, None);
        ProcessContext::run(Some(journal), async |context| {
            let (mut predecessor, mut results) = (None, Vec::new());
            for &block in blocks {
                inject_fault(results.len());
                let (sender, mut sent_votes) = mpsc::unbounded_channel();
                let context = context.child("engine").with_attribute("block", block);
                let now = context.current();
                let engine = Engine::start(context, create_config(sender), predecessor.take());
                let engine = predecessor.insert(engine);
                // These displace the leader's first proposal, which would expose its second.
                for view in (100..104).filter(|_| !results.is_empty()) {
                    let (network, key) = (network.clone(), get_key(leader));
                    let vote = encode_vote(network, leader, &key, view, VoteSubject::Nullify);
                    engine.deliver(Channel::Votes, leader, &vote, now);
                }
                let proposal =
                    encode_vote(network.clone(), leader, &get_key(leader), 1, notarize(block));
                engine.deliver(Channel::Votes, leader, &proposal, now);
                let mut run = Run::default();
                let collect_votes = async {
                    while run.votes.last() != Some(&VoteSubject::Nullify) {
                        tokio::select! {
                            Some((vote, image)) = sent_votes.recv() => {
                                run.votes.push(vote);
                                run.images.push(image);
                            }
                            event = engine.receive_event() => {
                                if let EngineEvent::Verify { reply, .. } = event.unwrap() {
                                    let _ = reply.send(true);
                                }
                            }
                        }
                    }
                };
                let _ = timeout(16 * ROUND_TRIP, collect_votes).await;
                results.push(run);
            }
            results
        })
        .map_err(|error| error.to_string())
    }
}
