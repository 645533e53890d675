//! The replica's state that lasts for one epoch, and the start of an epoch.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use qcf_ceremony::RosterKeys;
use qcf_consensus::{Engine, EngineConfig, PeerKey, PeerSender, Runtime, Timeouts};
use qcf_protocol::{Change, Digest, Network, Rejection, ServerIndex, Signers};

use super::{
    Replica,
    agreement::Duties,
    dissemination::{LOOKAHEAD_VIEW_COUNT, Sent},
    messages::CompactBlock,
};

#[derive(Default)]
pub struct Epoch {
    pub config_digest: Option<Digest>,
    /// This server's index in the roster.
    pub index: Option<ServerIndex>,
    pub keys: Option<Arc<RosterKeys>>,
    /// By roster index.
    pub peers: Vec<Peer>,
    pub indexes: HashMap<PeerKey, ServerIndex>,
    /// The highest view that the engine has entered.
    pub view: u64,
    /// The view and the signers of the highest notarization.
    pub last_notarization: (u64, Signers),
    /// The views whose leader has sent a proposal, with the proposal while some of its records are
    /// missing.
    pub proposals: BTreeMap<u64, Option<Box<CompactBlock>>>,
    pub duties: Duties,
    /// A verified change that waits for a block.
    pub change: Option<Box<Change>>,
}

pub struct Peer {
    pub key: PeerKey,
    pub heard_ms: u64,
    /// Its records and changes are ignored until then, since it sent an invalid one.
    pub muted_until_ms: u64,
    pub sent: Sent,
}

impl Epoch {
    pub fn get_membership(&self) -> Option<(ServerIndex, Arc<RosterKeys>)> {
        self.index.zip(self.keys.clone())
    }

    /// Returns the other members of the roster.
    pub fn list_peers(&self) -> impl Iterator<Item = (ServerIndex, &Peer)> {
        (0..).zip(&self.peers).filter(|(index, _)| Some(*index) != self.index)
    }

    pub fn list_peer_keys(&self) -> Vec<PeerKey> {
        self.list_peers().map(|(_, peer)| peer.key).collect()
    }

    /// Returns the first view whose proposal has not arrived.
    pub fn get_open_view(&self) -> u64 {
        self.view + u64::from(self.proposals.contains_key(&self.view))
    }
}

impl<E: Runtime> Replica<E> {
    /// Switches to the latest epoch of `network`. The engine follows in [`Self::start_engine`].
    pub(super) fn enter_epoch(&mut self, network: Network) -> anyhow::Result<()> {
        let config = network.get_config();
        let identity_keys =
            config.roster.members.iter().map(|member| member.descriptor.identity_key);
        let create_peer = |key| {
            let heard_ms = self
                .epoch
                .indexes
                .get(&key)
                .map_or(0, |&index| self.epoch.peers[usize::from(index)].heard_ms);
            Peer { key, heard_ms, muted_until_ms: 0, sent: Sent::default() }
        };
        let epoch = Epoch {
            config_digest: Some(config.compute_digest()),
            index: config.roster.find_index(&self.identity_key),
            keys: self.keys.load_roster_keys(&config.roster)?.map(Arc::new),
            peers: identity_keys.clone().map(create_peer).collect(),
            indexes: identity_keys.zip(0..).collect(),
            view: 1,
            ..Epoch::default()
        };
        match (epoch.index, &epoch.keys) {
            (Some(index), Some(_)) => {
                tracing::info!(epoch = config.epoch, index, "entered an epoch")
            }
            (Some(index), None) => tracing::warn!(
                epoch = config.epoch,
                index,
                "no keys for this roster; following without voting"
            ),
            (None, _) => {
                tracing::warn!(epoch = config.epoch, "not in this roster; following without voting")
            }
        }
        if self.epoch.config_digest.is_none()
            || config.roster.version != self.network.get_config().roster.version
        {
            self.peers.track_roster(&config.roster);
        }
        // Work was verified at the difficulty of the epoch before, which may have been lower.
        self.mempool.resolve_all(|entry| {
            entry.candidate.submission.work.map(|_| Err(Rejection::Unavailable))
        });
        self.nonces.remove_abandoned(u64::MAX);
        self.finalizations.retain(|&(epoch, _), _| epoch >= config.epoch);
        self.fence.enter_epoch();

        self.epoch = epoch;
        self.network = Arc::new(network);
        Ok(())
    }

    /// Returns whether the committed state has reached the latest known epoch.
    pub(super) fn is_in_latest_epoch(&self) -> bool {
        Some(self.chain.get_committed().config_digest) == self.epoch.config_digest
    }

    /// After a pause, the engine would work through every queued view, with a sync for each, and
    /// vote in none that matters. A new one starts at the committed state and ignores them.
    pub(super) fn replace_lagging_engine(&mut self) {
        if self.engine.is_some()
            && self.get_committed_view() > self.epoch.view + LOOKAHEAD_VIEW_COUNT
        {
            self.start_engine();
        }
    }

    /// The engine's timeouts are fixed, so new ones take a new engine.
    pub(super) fn adjust_timeouts(&mut self) {
        let fault_limit = self.network.get_config().roster.get_fault_limit();
        if self.backoff.adjust_factor(fault_limit) {
            tracing::warn!(
                factor = self.backoff.get_factor(),
                "changed the consensus timeouts; round_trip_ms may be too low"
            );
            self.start_engine();
        }
    }

    /// Replaces the engine with one that starts at the committed state, or with none while that
    /// state is of an earlier epoch.
    pub(super) fn start_engine(&mut self) {
        let predecessor = self.engine.take();
        if !self.is_in_latest_epoch() {
            return;
        }
        let (committed, epoch) = (self.chain.get_committed(), self.network.get_config().epoch);
        let certificate = self
            .checkpoint
            .as_ref()
            .filter(|checkpoint| checkpoint.header.epoch == epoch)
            .map(|checkpoint| checkpoint.certificate.clone());
        self.epoch.view =
            self.epoch.view.max(certificate.as_ref().map_or(1, |certificate| certificate.view + 1));
        let signer =
            self.epoch.get_membership().map(|(index, keys)| (index, keys.signing_key.clone()));
        let config = EngineConfig {
            network: self.network.clone(),
            first_signable_view: self.fence.get_first_signable_view().filter(|_| signer.is_some()),
            signer,
            floor: (committed.digest, certificate),
            penalties: committed.get_penalties().clone(),
            routing: self.tuning.vote_routing,
            timeouts: Timeouts { round_trip: self.timeouts.round_trip * self.backoff.get_factor() },
            peer_sender: self.peers.clone(),
        };
        // The runtime refuses two metrics of one name, and the predecessor's still exist.
        self.engine_count += 1;
        let context = self.context.child("engine").with_attribute("instance", self.engine_count);
        self.engine = Some(Engine::start(context, config, predecessor));
    }
}
