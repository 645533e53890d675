//! Decides who receives the engine's votes and certificates, and when.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::{Viewable, simplex::types::Certificate};
use commonware_cryptography::sha256;
use qcf_protocol::{Digest, ServerIndex, VoteSubject};

use crate::{
    Channel, PeerKey, PeerSender, Timeouts, VoteRouting,
    failure_detector::FailureDetector,
    late_leaders::LateLeaders,
    leaders::{LeaderSchedule, Penalties},
    scheme::Scheme,
    votes::{EngineVote, VoteSummary, decode_vote, prefix_epoch, summarize_vote},
};

const COLLECTOR_COUNT: u64 = 3;
/// How many of its certificates a server remembers.
const HISTORY_LENGTH: usize = 512;

pub(crate) struct Router {
    pub(crate) scheme: Scheme,
    pub(crate) schedule: LeaderSchedule,
    pub(crate) penalties: Penalties,
    pub(crate) late_leaders: LateLeaders,
    /// The highest view that the engine has entered.
    pub(crate) entered_view: u64,
    own_index: Option<ServerIndex>,
    routing: VoteRouting,
    timeouts: Timeouts,
    peer_sender: Arc<dyn PeerSender>,
    keys: Vec<PeerKey>,
    /// The highest view that each server has shown by its votes to have entered.
    entered_views: Vec<u64>,
    /// The (view, is a finalization) of the notarizations and finalizations that the engine has
    /// sent.
    certificates: BTreeSet<(u64, bool)>,
    /// The notarization or nullification of the highest view, from the journal or since.
    last_certificate: Option<Certificate<Scheme, sha256::Digest>>,
    /// In order of their deadline.
    deferred: VecDeque<Deferred>,
    /// `None` with collectors, where most servers never hear each other.
    failure_detector: Option<FailureDetector>,
}

struct Deferred {
    deadline: SystemTime,
    channel: Channel,
    view: u64,
    is_final: bool,
    bytes: Bytes,
}

impl Router {
    pub(crate) fn new(
        scheme: Scheme,
        own_index: Option<ServerIndex>,
        routing: VoteRouting,
        timeouts: Timeouts,
        heartbeat_interval: Duration,
        peer_sender: Arc<dyn PeerSender>,
        now: SystemTime,
    ) -> Self {
        let config = scheme.get_network().get_config();
        let keys = scheme.list_identity_keys();
        Self {
            schedule: LeaderSchedule { seed: config.compute_digest(), server_count: keys.len() },
            penalties: Penalties::default(),
            late_leaders: LateLeaders::new(timeouts.get_finalization_timeout()),
            entered_view: 0,
            entered_views: vec![0; keys.len()],
            certificates: BTreeSet::new(),
            last_certificate: None,
            deferred: VecDeque::new(),
            failure_detector: (routing != VoteRouting::Collectors).then(|| {
                FailureDetector::new(
                    keys.len(),
                    timeouts.get_silence_timeout(),
                    heartbeat_interval,
                    now,
                )
            }),
            scheme,
            own_index,
            routing,
            timeouts,
            peer_sender,
            keys,
        }
    }

    pub(crate) fn get_leader(&self, view: u64) -> ServerIndex {
        self.schedule.get_leader(&self.penalties, view)
    }

    pub(crate) fn is_own_view(&self, view: u64) -> bool {
        Some(self.get_leader(view)) == self.own_index
    }

    /// Returns the leader that the engine then expects in `view`. If that one is down or was late, it
    /// is this server, which proposes nothing and so votes to nullify the view at once. A nullify vote
    /// names no leader, and is safe at any time before a finalize vote.
    pub(crate) fn elect_leader(&mut self, view: u64, now: SystemTime) -> ServerIndex {
        self.entered_view = view.max(self.entered_view);
        let leader = self.get_leader(view);
        self.late_leaders.remove_excluded(&self.penalties, view);
        let was_late = view == self.entered_view && self.late_leaders.enter_view(view, leader, now);
        self.own_index.filter(|_| was_late || self.is_peer_down(leader, now)).unwrap_or(leader)
    }

    pub(crate) fn is_peer_down(&self, peer: ServerIndex, now: SystemTime) -> bool {
        Some(peer) != self.own_index
            && self.failure_detector.as_ref().is_some_and(|detector| detector.is_down(peer, now))
    }

    pub(crate) fn record_peer_message(&mut self, sender: ServerIndex, now: SystemTime) {
        if let Some(detector) = &mut self.failure_detector {
            detector.record_message(sender, now);
        }
    }

    pub(crate) fn record_disconnection(&mut self, peer: ServerIndex) {
        if let Some(detector) = &mut self.failure_detector {
            detector.record_disconnection(peer);
        }
    }

    pub(crate) fn record_certificate(&mut self, certificate: Certificate<Scheme, sha256::Digest>) {
        if self.last_certificate.as_ref().is_none_or(|last| last.view() < certificate.view()) {
            self.last_certificate = Some(certificate);
        }
    }

    /// Sends the certificate with which the fenced `predecessor` entered its view. After a power
    /// loss everywhere, the peers that lack it would wait for a timeout and a retry.
    pub(crate) fn announce_view(&mut self, predecessor: &Self, now: SystemTime) {
        if let Some(certificate) = &predecessor.last_certificate {
            let bytes = prefix_epoch(self.scheme.get_epoch(), &certificate.encode());
            self.send_to_all(Channel::Certificates, bytes, now);
        }
    }

    pub(crate) fn record_peer_vote(&mut self, sender: ServerIndex, vote: &VoteSummary) {
        let entered_view =
            vote.view.saturating_add(matches!(vote.subject, VoteSubject::Finalize { .. }).into());
        let known_view = &mut self.entered_views[usize::from(sender)];
        *known_view = entered_view.max(*known_view);
    }

    /// Routes a message that the engine addressed to every server.
    pub(crate) fn broadcast(&mut self, channel: Channel, content: Bytes, now: SystemTime) {
        let bytes = prefix_epoch(self.scheme.get_epoch(), &content);
        // The engine may be stopped before it reports this vote.
        if let Some(vote) = (channel == Channel::Votes).then(|| decode_vote(&bytes)).flatten() {
            self.scheme.get_cast_votes().insert(vote.view, vote.subject);
        }
        let deferral = match (self.routing, channel) {
            (VoteRouting::Collectors, Channel::Votes) => {
                self.route_vote_to_collectors(content, &bytes)
            }
            (VoteRouting::Collectors | VoteRouting::LazyCertificates, Channel::Certificates) => {
                self.defer_certificate(content, &bytes)
            }
            _ => None,
        };
        match deferral {
            Some((view, is_final)) => {
                let delay = self.timeouts.scale(if channel == Channel::Votes { 2.0 } else { 1.0 });
                self.deferred.push_back(Deferred {
                    deadline: now + delay,
                    channel,
                    view,
                    is_final,
                    bytes,
                });
            }
            None => self.send_to_all(channel, bytes, now),
        }
    }

    /// Sends the heartbeat and the deferred messages that are due and still needed. Returns the
    /// next deadline.
    pub(crate) fn flush_deferred(&mut self, now: SystemTime) -> Option<SystemTime> {
        while let Some(Deferred { channel, view, is_final, bytes, .. }) =
            self.deferred.pop_front_if(|next| next.deadline <= now)
        {
            match (channel, self.routing) {
                // The collectors did not answer, so the vote goes to everyone.
                (Channel::Votes, _) if !self.certificates.contains(&(view, is_final)) => {
                    self.send(channel, bytes, |_| true)
                }
                (Channel::Certificates, VoteRouting::LazyCertificates) => {
                    self.send(channel, bytes, |server| {
                        self.entered_views[usize::from(server)] <= view
                    });
                }
                _ => {}
            }
        }
        if self.get_heartbeat_time().is_some_and(|time| time <= now) {
            self.send_to_all(
                Channel::Certificates,
                prefix_epoch(self.scheme.get_epoch(), &[]),
                now,
            );
        }
        let deadlines =
            [self.deferred.front().map(|next| next.deadline), self.get_heartbeat_time()];
        deadlines.into_iter().flatten().min()
    }

    fn get_heartbeat_time(&self) -> Option<SystemTime> {
        self.failure_detector.as_ref().map(FailureDetector::get_heartbeat_time)
    }

    fn route_vote_to_collectors(&self, content: Bytes, bytes: &Bytes) -> Option<(u64, bool)> {
        let VoteSummary { view, subject, .. } =
            summarize_vote(0, &EngineVote::decode(content).ok()?);
        let is_final = match subject {
            VoteSubject::Notarize { .. } if !self.is_own_view(view) => false,
            VoteSubject::Finalize { .. } => true,
            // The leader's vote is its proposal, and nullify votes are the fallback.
            _ => return None,
        };
        let collectors = self.list_collectors(view);
        self.send(Channel::Votes, bytes.clone(), |server| collectors.contains(&server));
        Some((view, is_final))
    }

    fn defer_certificate(&mut self, content: Bytes, bytes: &Bytes) -> Option<(u64, bool)> {
        let certificate = Certificate::<Scheme, sha256::Digest>::decode_cfg(content, &()).ok()?;
        let (key, replaces_own_vote) = match certificate {
            Certificate::Notarization(notarization) => ((notarization.view().get(), false), false),
            Certificate::Finalization(finalization) => {
                let (view, proposal) = (finalization.view().get(), finalization.proposal);
                let (parent_view, block) = (proposal.parent.get(), Digest(proposal.payload.0));
                let vote = VoteSubject::Finalize { parent_view, block };
                let has_voted = self.scheme.get_cast_votes().contains(view, vote);
                ((view, true), self.own_index.is_some() && !has_voted)
            }
            Certificate::Nullification(_) => return None,
        };
        // The engine repeats a certificate only when it is stuck; then everyone gets it.
        let is_first = self.certificates.insert(key);
        if self.certificates.len() > HISTORY_LENGTH {
            self.certificates.pop_first();
        }
        let is_collector = self.routing == VoteRouting::Collectors
            && self.own_index.is_some_and(|index| self.list_collectors(key.0).contains(&index));
        // If the faulty servers withhold their finalize votes, the peers need this server's or the certificate.
        if !is_first || is_collector || replaces_own_vote {
            return None;
        }
        // Faulty servers can withhold their votes from the next leader, which must not enter its
        // view late.
        if let (view, false) = key {
            let next_leader = self.get_leader(view + 1);
            self.send(Channel::Certificates, bytes.clone(), |server| server == next_leader);
        }
        Some(key)
    }

    fn list_collectors(&self, view: u64) -> Vec<ServerIndex> {
        (1..=COLLECTOR_COUNT).map(|offset| self.get_leader(view + offset)).collect()
    }

    fn send_to_all(&mut self, channel: Channel, bytes: Bytes, now: SystemTime) {
        if let Some(detector) = &mut self.failure_detector {
            detector.record_broadcast(now);
        }
        self.send(channel, bytes, |_| true);
    }

    fn send(&self, channel: Channel, bytes: Bytes, is_recipient: impl Fn(ServerIndex) -> bool) {
        // Any message makes the peers wait for this server's turn, which it cannot take behind the
        // fence.
        if self.scheme.is_fenced() {
            return;
        }
        let servers = self
            .keys
            .iter()
            .zip(0..)
            .filter(|&(_, server)| Some(server) != self.own_index && is_recipient(server));
        let recipients: Vec<_> = servers.map(|(key, _)| *key).collect();
        if !recipients.is_empty() {
            self.peer_sender.send(channel, &recipients, bytes);
        }
    }
}
