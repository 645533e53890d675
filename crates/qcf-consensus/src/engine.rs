//! One Simplex instance: the consensus of one epoch.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    simplex::{
        self, Floor, ForwardPolicy, SkipBudget, SkipPolicy,
        types::{Certificate as EngineCertificate, Vote},
    },
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{certificate::Scheme as _, ed25519::PublicKey, sha256};
use commonware_p2p::Message;
use commonware_parallel::Sequential;
use commonware_runtime::{
    Clock, Error, Handle, Metrics, Spawner, Storage, buffer::paged::CacheRef,
};
use commonware_utils::{NZU16, NZUsize, NonZeroDuration};
use parking_lot::Mutex;
use qcf_crypto::multisig::SigningKey;
use qcf_protocol::{Certificate, Digest, Network, ServerIndex, Signers, VoteSubject};
use rand::CryptoRng;
use tokio::sync::{mpsc, oneshot};

use crate::{
    Channel, PeerKey, PeerSender, Timeouts, VoteRouting,
    adapters::{Application, ChannelReceiver, ChannelSender},
    leaders::Penalties,
    router::Router,
    scheme::Scheme,
    votes::{EngineVote, VoteSummary, get_signer, split_epoch, summarize_vote, to_finalization},
};

/// Holds the votes of ten views at the largest roster.
const QUEUE_CAPACITY: usize = 4096;
/// The views below its last finalization in which the engine still takes certificates.
pub(crate) const RETAINED_VIEW_COUNT: u64 = 16;
/// No message of the engine is larger.
const MAX_MESSAGE_SIZE: usize = 1024;
/// The three votes of a view, and one of the view before.
const HELD_VOTE_COUNT: usize = 4;

/// The tokio runtime of a server, or the deterministic one of a simulation.
pub trait Runtime: Clock + CryptoRng + Spawner + Storage + Metrics {}

impl<E: Clock + CryptoRng + Spawner + Storage + Metrics> Runtime for E {}

pub struct EngineConfig {
    /// The engine runs the latest epoch.
    pub network: Arc<Network>,
    /// `None` follows the votes of others.
    pub signer: Option<(ServerIndex, SigningKey)>,
    /// `None` replays the journal and follows the votes of others without signing. Signing needs a
    /// new engine: this one would not journal a nullify vote that it had once been unable to
    /// sign.
    pub first_signable_view: Option<u64>,
    /// The last committed block, with its certificate if it belongs to this epoch.
    pub floor: (Digest, Option<Certificate>),
    pub penalties: Penalties,
    pub routing: VoteRouting,
    pub timeouts: Timeouts,
    pub peer_sender: Arc<dyn PeerSender>,
}

/// Where a block goes in the chain.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    pub view: u64,
    pub leader: PeerKey,
    pub parent: Digest,
}

/// Takes the digest of a block that is on disk. Dropping it gives up the view.
pub struct BlockReply(pub(crate) oneshot::Sender<sha256::Digest>);

pub enum EngineEvent {
    /// This server leads the view.
    Propose {
        slot: Slot,
        reply: BlockReply,
    },
    /// The reply is `true` once the block is valid and on disk, and `false` if it can never be
    /// valid.
    Verify {
        slot: Slot,
        block: Digest,
        reply: oneshot::Sender<bool>,
    },
    /// `signers` have a block of `view` and its ancestors, unless they lie.
    Notarized {
        view: u64,
        signers: Signers,
    },
    Nullified {
        view: u64,
    },
    /// The certificate is verified and in the vote journal.
    Finalized {
        block: Digest,
        certificate: Certificate,
    },
}

/// A running engine. It stops when dropped.
pub struct Engine {
    scheme: Scheme,
    router: Arc<Mutex<Router>>,
    /// By channel.
    inboxes: Vec<mpsc::Sender<Message<PublicKey>>>,
    events: mpsc::Receiver<EngineEvent>,
    /// The latest votes of each server by (view, kind), to return to it when it restarts.
    held_votes: Vec<BTreeMap<(u64, u8), Bytes>>,
    task: Handle<()>,
}

impl BlockReply {
    pub fn send(self, block: Digest) {
        let _ = self.0.send(sha256::Digest(block.0));
    }

    /// Returns whether the engine has left the view.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

impl Engine {
    /// Replays the epoch's vote journal from the runtime's storage, and follows the votes of the
    /// peers. Stops `predecessor` first.
    pub fn start(context: impl Runtime, config: EngineConfig, predecessor: Option<Self>) -> Self {
        let EngineConfig {
            network,
            signer,
            first_signable_view,
            floor,
            penalties,
            routing,
            timeouts,
            peer_sender,
        } = config;
        let own_index = signer.as_ref().map(|(index, _)| *index);
        let scheme = Scheme::new(network, signer, first_signable_view);
        let epoch = scheme.get_epoch();
        let mut router = Router::new(
            scheme.clone(),
            own_index,
            routing,
            timeouts,
            peer_sender.clone(),
            context.current(),
        );
        router.penalties = penalties;
        router.committed_view = floor.1.as_ref().map_or(0, |certificate| certificate.view);
        let router = Arc::new(Mutex::new(router));
        let (event_sender, events) = mpsc::channel(QUEUE_CAPACITY);
        let clock = context.child("clock");
        let application = Application {
            scheme: scheme.clone(),
            router: router.clone(),
            peer_sender,
            events: event_sender,
            clock: Arc::new(move || clock.current()),
            subscriptions: Arc::default(),
        };
        let floor = match floor {
            (block, Some(certificate)) => {
                Floor::Finalized(to_finalization(epoch, &block, &certificate))
            }
            (block, None) => Floor::Genesis(sha256::Digest(block.0)),
        };
        let config = simplex::Config {
            scheme: scheme.clone(),
            elector: application.clone(),
            blocker: application.clone(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application.clone(),
            track_historical_votes: false,
            strategy: Sequential,
            partition: get_partition(epoch, own_index.is_some()),
            mailbox_size: NZUsize!(1024),
            epoch: Epoch::new(epoch),
            floor,
            replay_buffer: NZUsize!(64 * 1024),
            write_buffer: NZUsize!(16 * 1024),
            page_cache: CacheRef::new(NZU16!(4084), NZUsize!(16)),
            leader_timeout: timeouts.get_leader_timeout(),
            certification_timeout: timeouts.get_certification_timeout(),
            timeout_retry: timeouts.get_retry_interval(),
            view_retention: ViewDelta::new(RETAINED_VIEW_COUNT),
            skip: SkipPolicy::Enabled {
                timeout: timeouts.get_skip_timeout(),
                budget: SkipBudget::Participants,
            },
            fetch_timeout: NonZeroDuration::new_panic(timeouts.get_retry_interval()),
            fetch_retry_delay: timeouts.round_trip,
            forward: ForwardPolicy::Disabled,
        };
        let mut inboxes = Vec::new();
        let [votes, certificates, resolver] =
            [Channel::Votes, Channel::Certificates, Channel::Resolver].map(|channel| {
                let (inbox, receiver) = mpsc::channel(QUEUE_CAPACITY);
                inboxes.push(inbox);
                (
                    ChannelSender { application: application.clone(), channel },
                    ChannelReceiver(receiver),
                )
            });
        let held_votes = match &predecessor {
            Some(engine) if engine.scheme.get_epoch() == epoch => engine.held_votes.clone(),
            _ => vec![BTreeMap::new(); scheme.participants().len()],
        };
        let task = context.spawn(move |context| async move {
            if let Some(predecessor) = predecessor {
                predecessor.stop(&context).await;
            }
            // The journal of the epoch before stays until this epoch's start is certainly on disk.
            for old_epoch in epoch.saturating_sub(8)..epoch.saturating_sub(1) {
                for has_signer in [true, false] {
                    let _ = context.remove(&get_partition(old_epoch, has_signer), None).await;
                }
            }
            let _ = simplex::Engine::new(context.child("simplex"), config)
                .start(votes, certificates, resolver)
                .await;
        });
        Self { scheme, router, inboxes, events, held_votes, task }
    }

    /// Returns `None` if the engine has stopped, as after an error of its journal.
    pub async fn receive_event(&mut self) -> Option<EngineEvent> {
        tokio::select! {
            biased;
            event = self.events.recv() => event,
            _ = &mut self.task => None,
        }
    }

    /// Passes on a message of the vote, certificate or resolver channel from a member of the
    /// roster. One without content is a heartbeat.
    pub fn deliver(
        &mut self,
        channel: Channel,
        sender: ServerIndex,
        bytes: &Bytes,
        now: SystemTime,
    ) {
        let Some((epoch, content)) = split_epoch(bytes) else { return };
        if epoch != self.scheme.get_epoch() || content.len() > MAX_MESSAGE_SIZE {
            return;
        }
        self.router.lock().record_peer_message(sender, now);
        if content.is_empty() {
            return;
        }
        if channel == Channel::Votes
            && let Ok(vote) = EngineVote::decode(content.clone())
        {
            self.hold_vote(sender, &summarize_vote(epoch, &vote), &content);
        }
        self.enqueue(channel, sender, content);
    }

    /// Moves the engine past a checkpoint of its epoch that `sender` supplied outside the engine.
    pub fn deliver_finalization(
        &self,
        sender: ServerIndex,
        block: &Digest,
        certificate: &Certificate,
    ) {
        let finalization = to_finalization(self.scheme.get_epoch(), block, certificate);
        self.enqueue(
            Channel::Certificates,
            sender,
            EngineCertificate::Finalization(finalization).encode(),
        );
    }

    /// Sends the heartbeat, and the votes and certificates that the router held back. Returns when
    /// to call this again.
    pub fn flush_deferred(&self, now: SystemTime) -> Option<SystemTime> {
        self.router.lock().flush_deferred(now)
    }

    /// `penalties` are those after the checkpoint of `committed_view`.
    pub fn set_penalties(&self, penalties: &Penalties, committed_view: u64) {
        let mut router = self.router.lock();
        router.penalties.clone_from(penalties);
        router.committed_view = committed_view;
    }

    pub fn get_leader(&self, view: u64) -> ServerIndex {
        self.router.lock().get_leader(view)
    }

    /// Returns the latest votes that `server` sent here.
    pub fn list_held_votes(&self, server: ServerIndex) -> Vec<Vec<u8>> {
        self.held_votes[usize::from(server)].values().map(|vote| vote.to_vec()).collect()
    }

    /// Returns the votes among `held_votes` that are above `view`, carry this server's valid
    /// signature and are not in its journal. Any one proves that the journal was rolled back or
    /// is still replaying.
    pub fn find_forgotten_votes(
        &self,
        held_votes: &[Vec<u8>],
        view: u64,
        rng: &mut impl CryptoRng,
    ) -> Vec<VoteSummary> {
        let own_participant = self.scheme.me().map(|me| me.index());
        let votes = held_votes
            .iter()
            .take(HELD_VOTE_COUNT)
            .filter_map(|bytes| EngineVote::decode(Bytes::copy_from_slice(bytes)).ok());
        let check_vote = |vote: EngineVote| {
            let summary = summarize_vote(self.scheme.get_epoch(), &vote);
            let is_own = Some(get_signer(&vote)) == own_participant;
            let is_forgotten = is_own
                && summary.view > view
                && !self.has_cast(&summary)
                && match &vote {
                    Vote::Notarize(vote) => vote.verify(rng, &self.scheme, &Sequential),
                    Vote::Nullify(vote) => {
                        vote.verify::<_, sha256::Digest>(rng, &self.scheme, &Sequential)
                    }
                    Vote::Finalize(vote) => vote.verify(rng, &self.scheme, &Sequential),
                };
            is_forgotten.then_some(summary)
        };
        votes.filter_map(check_vote).collect()
    }

    /// Returns whether `vote` is among the latest votes in this server's journal.
    pub fn has_cast(&self, vote: &VoteSummary) -> bool {
        self.router.lock().has_cast(vote)
    }

    /// Returns once every task of the engine has ended and its journal can be opened again.
    async fn stop(mut self, context: &impl Runtime) {
        self.task.abort();
        while self.events.recv().await.is_some() {}
        let partition = get_partition(self.scheme.get_epoch(), self.scheme.me().is_some());
        for name in context.scan(&partition).await.unwrap_or_default() {
            while let Err(Error::BlobAlreadyOpen(..)) = context.open(&partition, &name).await {
                context.sleep(Duration::from_millis(1)).await;
            }
        }
    }

    fn hold_vote(&mut self, sender: ServerIndex, vote: &VoteSummary, content: &[u8]) {
        self.router.lock().record_peer_vote(sender, vote);
        let kind = match vote.subject {
            VoteSubject::Notarize { .. } => 0,
            VoteSubject::Nullify => 1,
            VoteSubject::Finalize { .. } => 2,
        };
        let votes = &mut self.held_votes[usize::from(sender)];
        votes.insert((vote.view, kind), Bytes::copy_from_slice(content));
        if votes.len() > HELD_VOTE_COUNT {
            votes.pop_first();
        }
    }

    fn enqueue(&self, channel: Channel, sender: ServerIndex, content: Bytes) {
        let key =
            self.scheme.participants()[usize::from(self.scheme.get_participant(sender))].clone();
        if let Some(inbox) = self.inboxes.get(channel as usize) {
            let _ = inbox.try_send((key, content.into()));
        }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// A server that has lost its keys follows on a journal of its own, because the engine panics when
/// it replays a vote and has no signer.
fn get_partition(epoch: u64, has_signer: bool) -> String {
    format!("v1-epoch-{epoch}{}", if has_signer { "" } else { "-follower" })
}
