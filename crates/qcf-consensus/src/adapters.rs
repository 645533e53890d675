//! The traits that the engine calls, implemented on channels to the replica and on the router.

use std::{num::NonZeroUsize, sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan, elector,
        types::{Activity, Certificate, Context, Vote},
    },
    types::Round,
};
use commonware_cryptography::{certificate::Scheme as _, ed25519::PublicKey, sha256};
use commonware_p2p::{BlockedSubscription, Blocker, CheckedSender, LimitedSender, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::{
    Participant,
    channel::{oneshot, ring},
    ordered::Set,
};
use parking_lot::Mutex;
use qcf_protocol::Digest;
use tokio::sync::mpsc;

use crate::{
    Channel, EngineEvent, PeerSender,
    blocklist::{Blocklist, Misbehavior},
    engine::{BlockReply, Slot},
    p2p::to_peer_key,
    router::Router,
    scheme::{Scheme, unpack_certificate},
    votes::{get_attestation, prefix_epoch, summarize_vote, to_certificate},
};

pub(crate) type GetTime = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// Everything that the engine calls, except its network channels.
#[derive(Clone)]
pub(crate) struct Application {
    pub(crate) scheme: Scheme,
    pub(crate) router: Arc<Mutex<Router>>,
    pub(crate) peer_sender: Arc<dyn PeerSender>,
    pub(crate) events: mpsc::Sender<EngineEvent>,
    pub(crate) blocklist: Arc<Blocklist>,
    pub(crate) clock: GetTime,
    /// Keeps the engine's subscriptions to the list of blocked peers open.
    pub(crate) subscriptions: Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>,
}

#[derive(Clone)]
pub(crate) struct ChannelSender {
    pub(crate) application: Application,
    pub(crate) channel: Channel,
}

pub(crate) struct AddressedSender<'a> {
    sender: &'a ChannelSender,
    recipients: Recipients<PublicKey>,
}

impl Application {
    /// An event that finds the queue full is lost, which costs a view or delays a commit until the
    /// next one.
    fn emit(&self, event: EngineEvent) -> Feedback {
        let _ = self.events.try_send(event);
        Feedback::Ok
    }
}

fn to_slot(context: &Context<sha256::Digest, PublicKey>) -> Slot {
    Slot {
        view: context.view().get(),
        leader: to_peer_key(&context.leader),
        parent: Digest(context.parent.1.0),
    }
}

impl Automaton for Application {
    type Context = Context<sha256::Digest, PublicKey>;
    type Digest = sha256::Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<sha256::Digest> {
        let (reply, receiver) = oneshot::channel();
        let view = context.view().get();
        if self.scheme.can_sign(view) && self.router.lock().is_own_view(view) {
            self.emit(EngineEvent::Propose { slot: to_slot(&context), reply: BlockReply(reply) });
        }
        receiver
    }

    async fn verify(
        &mut self,
        context: Self::Context,
        payload: sha256::Digest,
    ) -> oneshot::Receiver<bool> {
        let (reply, receiver) = oneshot::channel();
        self.emit(EngineEvent::Verify { slot: to_slot(&context), block: Digest(payload.0), reply });
        receiver
    }
}

/// A notarized block is valid and on the disks of a quorum, so certification has nothing to add.
impl CertifiableAutomaton for Application {}

/// The replica sends a block as soon as it has built it, before the engine asks.
impl Relay for Application {
    type Digest = sha256::Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, _payload: sha256::Digest, _plan: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Application {
    type Activity = Activity<Scheme, sha256::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let vote = match activity {
            Activity::Finalization(finalization) => {
                self.scheme.lock_certificates().record_finalization(finalization.view().get());
                let block = Digest(finalization.proposal.payload.0);
                let certificate = to_certificate(&finalization);
                self.router.lock().late_leaders.record_finalization(
                    certificate.view,
                    certificate.parent_view,
                    (self.clock)(),
                );
                return self.emit(EngineEvent::Finalized { block, certificate });
            }
            Activity::Notarization(notarization) => {
                let (signers, _) = unpack_certificate(&notarization.certificate);
                let (view, block) =
                    (notarization.view().get(), Digest(notarization.proposal.payload.0));
                self.router.lock().record_certificate(Certificate::Notarization(notarization));
                return self.emit(EngineEvent::Notarized { view, block, signers });
            }
            Activity::Nullification(nullification) => {
                let view = nullification.view().get();
                self.router.lock().record_certificate(Certificate::Nullification(nullification));
                return self.emit(EngineEvent::Nullified { view });
            }
            Activity::Notarize(vote) => Vote::Notarize(vote),
            Activity::Nullify(vote) => Vote::Nullify(vote),
            Activity::Finalize(vote) => Vote::Finalize(vote),
            _ => return Feedback::Ok,
        };
        // The engine reports the unverified votes of peers too.
        if self.scheme.me().is_some_and(|me| me.index() == get_attestation(&vote).signer) {
            if matches!(vote, Vote::Finalize(_)) {
                self.scheme.get_finalize_bound().include_view(vote.view().get());
            }
            let summary = summarize_vote(self.scheme.get_epoch(), &vote);
            self.scheme.get_cast_votes().insert(summary.view, summary.subject);
        }
        Feedback::Ok
    }
}

impl Blocker for Application {
    type PublicKey = PublicKey;

    /// The accusation is no evidence, but the engine makes one whenever a vote fails verification.
    fn block(&mut self, _accused: PublicKey) -> Feedback {
        for forger in self.scheme.take_forgers() {
            self.blocklist.block_peer(forger, Misbehavior::ForgedVote);
        }
        Feedback::Ok
    }

    /// The list stays empty: to the engine, a blocked peer is one that does not answer.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (sender, receiver) = ring::channel(NonZeroUsize::MIN);
        sender.send_lossy(Set::default());
        self.subscriptions.lock().push(sender);
        receiver
    }
}

impl elector::Config<Scheme> for Application {
    type Elector = Self;

    fn build(self, _participants: &Set<PublicKey>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for Application {
    /// The penalties change, so a leader is chosen as late as possible.
    type Mode = elector::Dynamic;

    fn terms(&self) -> elector::Terms {
        elector::Terms::rotating()
    }

    fn elect(&self, round: Round, _certificate: elector::Input<'_, Scheme, Self>) -> Participant {
        let leader = self.router.lock().elect_leader(round.view().get(), (self.clock)());
        self.scheme.get_participant(leader)
    }
}

impl LimitedSender for ChannelSender {
    type PublicKey = PublicKey;
    type Checked<'a> = AddressedSender<'a>;

    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<AddressedSender<'_>, SystemTime> {
        Ok(AddressedSender { sender: self, recipients })
    }
}

impl CheckedSender for AddressedSender<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        match &self.recipients {
            Recipients::All => {
                self.sender.application.scheme.participants().iter().cloned().collect()
            }
            Recipients::Some(keys) => keys.clone(),
            Recipients::One(key) => vec![key.clone()],
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let ChannelSender { application, channel } = self.sender;
        let content = Bytes::from(message.into().coalesce());
        if matches!(self.recipients, Recipients::All) {
            application.router.lock().broadcast(*channel, content, (application.clock)());
        } else {
            let recipients: Vec<_> = self.recipients().iter().map(to_peer_key).collect();
            application.peer_sender.send(
                *channel,
                &recipients,
                prefix_epoch(application.scheme.get_epoch(), &content),
            );
        }
        Unreliable::new(Feedback::Ok)
    }
}
