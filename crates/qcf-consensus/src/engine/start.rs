//! Configures and starts an engine, after its predecessor has released the vote journal.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use commonware_consensus::{
    simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy},
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{certificate::Scheme as _, sha256};
use commonware_parallel::Sequential;
use commonware_runtime::{Blob, Error, buffer::paged::CacheRef};
use commonware_utils::{NZU16, NZUsize, NonZeroDuration};
use parking_lot::Mutex;
use qcf_crypto::multisig::SigningKey;
use qcf_protocol::{Certificate, Digest, Network, ServerIndex};
use tokio::sync::mpsc;

use super::{Engine, Runtime};
use crate::{
    Channel, PeerSender, Timeouts, VoteRouting,
    adapters::{Application, ChannelSender, GetTime},
    blocklist::Blocklist,
    held_votes::HeldVotes,
    inbox::create_inbox,
    leaders::Penalties,
    router::Router,
    scheme::Scheme,
    vote_journal::{PAGE_PAYLOAD_SIZE, count_votes, get_partition},
    votes::{encode_activity_marker, to_finalization},
};

const EVENT_QUEUE_CAPACITY: usize = 4096;
/// The views below its last finalization for which the engine keeps its state.
const RETAINED_VIEW_COUNT: u64 = 16;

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

    /// Returns once every task of the engine has ended.
    async fn stop(mut self) {
        self.task.abort();
        while self.events.recv().await.is_some() {}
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
