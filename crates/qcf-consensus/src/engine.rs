//! One Simplex instance: the consensus of one epoch.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Epochable,
    simplex::{
        self, Floor, ForwardPolicy, SkipBudget, SkipPolicy, types::Certificate as EngineCertificate,
    },
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{certificate::Scheme as _, sha256};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Blob, Clock, Error, Handle, Metrics, Spawner, Storage, buffer::paged::CacheRef,
};
use commonware_utils::{NZU16, NZUsize, NonZeroDuration};
use parking_lot::Mutex;
use qcf_crypto::multisig::SigningKey;
use qcf_protocol::{Certificate, Digest, Network, ServerIndex, Signers, VoteSubject};
use rand::CryptoRng;
use tokio::sync::{mpsc, oneshot};

use crate::{
    Channel, MAX_ENGINE_MESSAGE_SIZE, PeerKey, PeerSender, Timeouts, VoteRouting,
    adapters::{Application, ChannelSender, GetTime},
    blocklist::{Blocklist, Misbehavior},
    held_votes::{HELD_VOTE_COUNT, HeldVotes},
    inbox::{InboxSender, create_inbox},
    leaders::Penalties,
    router::Router,
    scheme::Scheme,
    vote_journal::{PAGE_PAYLOAD_SIZE, count_votes, get_partition},
    votes::{
        DoubleVote, EngineVote, VoteSummary, encode_activity_marker, get_attestation, split_epoch,
        summarize_vote, to_finalization,
    },
};

const EVENT_QUEUE_CAPACITY: usize = 4096;
/// The views below its last finalization for which the engine keeps its state.
const RETAINED_VIEW_COUNT: u64 = 16;
/// Older votes are dropped. After a jump, the engine would allocate state for any view that it
/// skipped and that a vote names.
const MAX_VOTE_AGE_VIEWS: u64 = 64;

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
    /// Their views are skipped from the start. Every other peer counts as heard just now.
    pub disconnected_peers: Vec<ServerIndex>,
    pub routing: VoteRouting,
    pub timeouts: Timeouts,
    /// Multiplies every timeout but the heartbeat's interval, which peers with a lower factor rely on.
    pub timeout_factor: u32,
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
    /// `signers` have `block` and its ancestors, unless they lie.
    Notarized {
        view: u64,
        block: Digest,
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

/// What an engine has found in the vote journal.
#[derive(Clone, Copy, Debug)]
pub struct JournalState {
    /// The highest view in which an earlier run may have voted if the journal is intact, or 0.
    pub opened_view: u64,
    /// The same for the epoch before. Only a fenced engine without a certificate of its own epoch reads it.
    pub previous_opened_view: Option<u64>,
    /// Whether [`Engine::has_forgotten`] is final.
    pub is_replayed: bool,
}

/// A running engine. It stops when dropped.
pub struct Engine {
    scheme: Scheme,
    router: Arc<Mutex<Router>>,
    /// By channel.
    inboxes: Vec<InboxSender>,
    blocklist: Arc<Blocklist>,
    events: mpsc::Receiver<EngineEvent>,
    /// By roster index.
    held_votes: Vec<HeldVotes>,
    double_vote: Option<DoubleVote>,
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
            disconnected_peers,
            routing,
            timeouts,
            timeout_factor,
            peer_sender,
        } = config;
        let heartbeat_interval = timeouts.get_heartbeat_interval();
        let timeouts = Timeouts { round_trip: timeouts.round_trip * timeout_factor };
        let own_index = signer.as_ref().map(|(index, _)| *index);
        let epoch = network.get_config().epoch;
        // An engine without a signer has another journal, whose state must not carry over.
        let earlier_engine = predecessor.as_ref().filter(|engine| {
            engine.scheme.get_epoch() == epoch && engine.scheme.me().is_some() == signer.is_some()
        });
        let finalize_bound = earlier_engine
            .map(|engine| engine.scheme.get_finalize_bound().clone())
            .unwrap_or_default();
        // The replay skips the votes up to the floor, and the journal may lack those below the fence.
        finalize_bound.include_view(floor.1.as_ref().map_or(0, |certificate| certificate.view));
        finalize_bound.include_view(first_signable_view.map_or(0, |view| view.saturating_sub(1)));
        let cast_votes =
            earlier_engine.map(|engine| engine.scheme.get_cast_votes().clone()).unwrap_or_default();
        let scheme =
            Scheme::new(network, signer, first_signable_view, (finalize_bound, cast_votes));
        let mut router = Router::new(
            scheme.clone(),
            own_index,
            routing,
            timeouts,
            heartbeat_interval,
            peer_sender.clone(),
            context.current(),
        );
        router.penalties = penalties;
        disconnected_peers.into_iter().for_each(|peer| router.record_disconnection(peer));
        if let Some(engine) = earlier_engine.filter(|engine| engine.scheme.is_fenced()) {
            router.announce_view(&engine.router.lock(), context.current());
        }
        let router = Arc::new(Mutex::new(router));
        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let clock = context.child("clock");
        let clock: GetTime = Arc::new(move || clock.current());
        let blocklist = Arc::new(Blocklist::new(
            scheme.list_identity_keys(),
            peer_sender.clone(),
            clock.clone(),
            predecessor.as_ref().map(|engine| &*engine.blocklist),
        ));
        let application = Application {
            scheme: scheme.clone(),
            router: router.clone(),
            peer_sender,
            events: event_sender,
            blocklist: blocklist.clone(),
            clock,
            subscriptions: Arc::default(),
        };
        let floor = match floor {
            (block, Some(certificate)) => {
                Floor::Finalized(to_finalization(epoch, &block, &certificate))
            }
            (block, None) => Floor::Genesis(sha256::Digest(block.0)),
        };
        // A fenced engine's timeout only shows that it has replayed its journal, which should be
        // known by the time that the fence is lifted.
        let timeout_divisor = if scheme.is_fenced() { 2 } else { 1 };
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
            page_cache: CacheRef::new(NZU16!(PAGE_PAYLOAD_SIZE as u16), NZUsize!(16)),
            leader_timeout: timeouts.get_leader_timeout() / timeout_divisor,
            certification_timeout: timeouts.get_certification_timeout() / timeout_divisor,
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
                let (inbox, receiver) = create_inbox(channel, scheme.clone(), blocklist.clone());
                inboxes.push(inbox);
                (ChannelSender { application: application.clone(), channel }, receiver)
            });
        // A new engine takes every server that it has not heard for dead, once it has heard a
        // quorum. It would give up the view of an honest leader whose vote is merely not the fastest.
        for peer in
            (0..scheme.participants().len() as ServerIndex).filter(|&peer| Some(peer) != own_index)
        {
            inboxes[Channel::Votes as usize].enqueue(peer, encode_activity_marker(&scheme, peer));
        }
        let held_votes = match earlier_engine {
            Some(engine) => engine.held_votes.clone(),
            None => vec![HeldVotes::default(); scheme.participants().len()],
        };
        let task = context.spawn(move |context| async move {
            if let Some(predecessor) = predecessor {
                predecessor.stop().await;
            }
            let last_view = find_voted_view(&context, &config.partition).await;
            if epoch > 0 && config.scheme.is_fenced() && matches!(config.floor, Floor::Genesis(_)) {
                let view = find_voted_view(&context, &get_partition(epoch - 1, true)).await;
                let _ = config.scheme.get_cast_votes().previous_opened_view.set(view.unwrap_or(0));
            }
            // The journal of the epoch before stays until this epoch's start is certainly on disk.
            for old_epoch in epoch.saturating_sub(8)..epoch.saturating_sub(1) {
                for has_signer in [true, false] {
                    let _ = context.remove(&get_partition(old_epoch, has_signer), None).await;
                }
            }
            let _ = config.scheme.get_cast_votes().opened_view.set(last_view.unwrap_or(0));
            let _ = simplex::Engine::new(context.child("simplex"), config)
                .start(votes, certificates, resolver)
                .await;
        });
        Self { scheme, router, inboxes, blocklist, events, held_votes, double_vote: None, task }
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
    /// roster. One without content is a heartbeat. It verifies no signature.
    pub fn deliver(
        &mut self,
        channel: Channel,
        sender: ServerIndex,
        bytes: &Bytes,
        now: SystemTime,
    ) {
        let Some((epoch, content)) = split_epoch(bytes) else { return };
        if epoch != self.scheme.get_epoch() || self.blocklist.is_blocked(sender) {
            return;
        }
        self.router.lock().record_peer_message(sender, now);
        let is_needed = match channel {
            _ if bytes.len() > MAX_ENGINE_MESSAGE_SIZE => {
                Err(Misbehavior::Malformed { size: content.len() })
            }
            _ if content.is_empty() => {
                self.enqueue(Channel::Votes, sender, encode_activity_marker(&self.scheme, sender));
                Ok(false)
            }
            Channel::Votes => self.record_vote(sender, &content),
            _ => Ok(true),
        };
        match is_needed {
            Ok(true) => self.enqueue(channel, sender, content),
            Ok(false) => {}
            Err(misbehavior) => self.blocklist.block_peer(sender, misbehavior),
        }
    }

    /// Returns the votes for which [`Self::deliver`] has just blocked their sender.
    pub fn take_double_vote(&mut self) -> Option<DoubleVote> {
        self.double_vote.take()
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

    /// `penalties` are those of the committed state.
    pub fn set_penalties(&self, penalties: &Penalties) {
        self.router.lock().penalties.clone_from(penalties);
    }

    pub fn get_leader(&self, view: u64) -> ServerIndex {
        self.router.lock().get_leader(view)
    }

    /// Returns whether the engine would skip a view of `peer` at `now`, since it is silent.
    pub fn is_peer_down(&self, peer: ServerIndex, now: SystemTime) -> bool {
        self.router.lock().is_peer_down(peer, now)
    }

    pub fn list_down_peers(&self, now: SystemTime) -> Signers {
        let servers = 0..self.scheme.participants().len() as ServerIndex;
        servers.filter(|&peer| self.is_peer_down(peer, now)).collect()
    }

    /// Returns a view above which this server has cast no finalize vote in the epoch. Returns `None`
    /// behind the fence, and until the journal is replayed.
    pub fn get_finalize_bound(&self) -> Option<u64> {
        self.scheme.get_finalize_bound().get_view().filter(|_| !self.scheme.is_fenced())
    }

    /// Counts the peers whose own connections have brought a vote to notarize `block` in `view`.
    pub fn count_block_voters(&self, view: u64, block: &Digest) -> usize {
        self.held_votes.iter().filter(|votes| votes.has_voted_for(view, block)).count()
    }

    /// Returns the latest votes that `server` sent here.
    pub fn list_held_votes(&self, server: ServerIndex) -> Vec<Vec<u8>> {
        self.held_votes[usize::from(server)].list_votes()
    }

    /// Returns the votes among `held_votes` that are above `view`, carry this server's valid
    /// signature and are not in its journal. Any one proves that the journal was rolled back or
    /// is still replaying.
    ///
    /// `peer` holds only what this server sent to it, so an invalid signature blocks it.
    pub fn find_forgotten_votes(
        &self,
        peer: ServerIndex,
        held_votes: &[Vec<u8>],
        view: u64,
    ) -> Vec<VoteSummary> {
        let own_participant = self.scheme.me().map(|me| me.index());
        let votes = held_votes
            .iter()
            .take(HELD_VOTE_COUNT)
            .filter_map(|bytes| EngineVote::decode(Bytes::copy_from_slice(bytes)).ok());
        let check_vote = |vote: EngineVote| {
            let summary = summarize_vote(self.scheme.get_epoch(), &vote);
            let attestation = get_attestation(&vote);
            let is_unknown = Some(attestation.signer) == own_participant
                && vote.epoch().get() == summary.epoch
                && summary.view > view
                && !self.has_cast(&summary);
            // Ignoring a blocked peer is safe: it could have withheld the votes.
            if !is_unknown || self.blocklist.is_blocked(peer) {
                return None;
            }
            if !self.scheme.verify_vote(summary.view, summary.subject, attestation) {
                self.blocklist.block_peer(peer, Misbehavior::ForgedVote);
                return None;
            }
            Some(summary)
        };
        votes.filter_map(check_vote).collect()
    }

    /// Returns whether `vote` is among the latest votes in this server's journal.
    pub fn has_cast(&self, vote: &VoteSummary) -> bool {
        self.scheme.get_cast_votes().contains(vote.view, vote.subject)
    }

    /// Returns whether this server could still contradict its own `vote`: the journal lacks it, and
    /// its view is not final.
    pub fn has_forgotten(&self, vote: &VoteSummary) -> bool {
        !self.has_cast(vote) && vote.view > self.scheme.lock_certificates().get_finalized_view()
    }

    /// Keeps this engine and its successors from contradicting `vote`, which is this server's.
    pub fn adopt_vote(&self, vote: &VoteSummary) {
        if matches!(vote.subject, VoteSubject::Finalize { .. }) {
            self.scheme.get_finalize_bound().include_view(vote.view);
        }
        self.scheme.get_cast_votes().insert(vote.view, vote.subject);
    }

    /// Returns `None` until the engine has opened the journal.
    pub fn get_journal_state(&self) -> Option<JournalState> {
        Some(JournalState {
            opened_view: *self.scheme.get_cast_votes().opened_view.get()?,
            previous_opened_view: self.scheme.get_cast_votes().previous_opened_view.get().copied(),
            is_replayed: self.scheme.get_finalize_bound().get_view().is_some(),
        })
    }

    /// Returns once every task of the engine has ended.
    async fn stop(mut self) {
        self.task.abort();
        while self.events.recv().await.is_some() {}
    }

    /// Returns whether the engine needs the vote in `content`.
    fn record_vote(&mut self, sender: ServerIndex, content: &Bytes) -> Result<bool, Misbehavior> {
        let epoch = self.scheme.get_epoch();
        let vote = EngineVote::decode(content.clone())
            .ok()
            .filter(|vote| vote.epoch().get() == epoch)
            .ok_or(Misbehavior::Malformed { size: content.len() })?;
        let summary = summarize_vote(epoch, &vote);
        if self.scheme.get_index(get_attestation(&vote).signer) != Some(sender) {
            return Err(Misbehavior::WrongSigner { view: summary.view });
        }
        let earlier_votes = self.held_votes[usize::from(sender)].clone();
        (self.held_votes[usize::from(sender)].insert(&summary, content)).inspect_err(|_| {
            self.double_vote = earlier_votes.find_conflict(sender, &summary, content)
        })?;
        let mut router = self.router.lock();
        router.record_peer_vote(sender, &summary);
        Ok(summary.view >= router.entered_view.saturating_sub(MAX_VOTE_AGE_VIEWS))
    }

    fn enqueue(&self, channel: Channel, sender: ServerIndex, content: Bytes) {
        if let Some(inbox) = self.inboxes.get(channel as usize) {
            inbox.enqueue(sender, content);
        }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Opens each blob of `partition` once no earlier engine holds it. Returns the highest view that has a
/// vote or may have been pruned. A blob alone shows nothing, since a fenced engine stores certificates too.
async fn find_voted_view(context: &impl Runtime, partition: &str) -> Option<u64> {
    let views = parse_views(&context.scan(partition).await.unwrap_or_default());
    let mut voted_view = None;
    for &view in views.iter().rev() {
        let opened = loop {
            match context.open(partition, &view.to_be_bytes()).await {
                Err(Error::BlobAlreadyOpen(..)) => context.sleep(Duration::from_millis(1)).await,
                result => break result,
            }
        };
        if voted_view.is_none()
            && let Ok((blob, size)) = opened
            && let Ok(pages) = blob.read_at(0, size as usize, Default::default()).await
            && count_votes(pages.coalesce().as_ref()) > 0
        {
            voted_view = Some(view);
        }
    }
    voted_view.or(views.first().map(|view| view.saturating_sub(1)))
}

fn parse_views(names: &[Vec<u8>]) -> BTreeSet<u64> {
    names.iter().filter_map(|name| name[..].try_into().ok()).map(u64::from_be_bytes).collect()
}
