//! One engine of seven servers on the deterministic runtime. The test plays its peers, and counts
//! the pairing checks that their messages cost.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::FutureExt;
use parking_lot::Mutex;
use qcf_consensus::{
    BLOCK_DURATION, Channel, Engine, EngineConfig, EngineEvent, PeerKey, PeerSender, Timeouts,
    VoteRouting,
    leaders::Penalties,
    votes::{decode_vote, encode_certificate, encode_vote},
};
use qcf_crypto::{
    meter::{Meter, Operation},
    multisig,
};
use qcf_protocol::{Digest, Roster, ServerIndex, Signers, VoteSubject, testing::TestNetwork};

const SERVER_COUNT: ServerIndex = 7;
const OWN_INDEX: ServerIndex = 0;
/// No view times out unless a test waits for it.
const ROUND_TRIP: Duration = Duration::from_secs(100);
const DISTANT_VIEW: u64 = 1 << 30;
const NOTARIZE: VoteSubject = VoteSubject::Notarize { parent_view: 0, block: Digest([1; 32]) };
const OTHER_NOTARIZE: VoteSubject =
    VoteSubject::Notarize { parent_view: 0, block: Digest([2; 32]) };
const FINALIZE: VoteSubject = VoteSubject::Finalize { parent_view: 0, block: Digest([1; 32]) };

#[test]
fn forger_costs_one_pairing_check_even_if_it_was_elected_far_above_the_committed_view() {
    for channel in [Channel::Certificates, Channel::Resolver] {
        run_test(async |fixture| {
            let view = fixture.enter_view_of_peer(100).await;
            let forger = fixture.engine.get_leader(view);
            let forged = fixture.forge_certificate(channel, DISTANT_VIEW);
            let check_count = fixture.deliver_all(vec![(channel, forger, forged); 100]).await;
            assert_eq!((check_count, fixture.list_blocked()), (1, vec![forger]));
        });
    }
}

#[test]
fn block_outlasts_a_restart_of_the_engine_and_ends_on_time() {
    run_test(async |fixture| {
        let channel = Channel::Certificates;
        let flood = vec![(channel, 1, fixture.forge_certificate(channel, DISTANT_VIEW)); 10];
        assert_eq!(fixture.deliver_all(flood.clone()).await, 1);
        fixture.restart_engine(None);
        assert_eq!(fixture.deliver_all(flood.clone()).await, 0);
        fixture.context.sleep(BLOCK_DURATION).await;
        assert_eq!(fixture.deliver_all(flood).await, 1);
    });
}

#[test]
fn valid_certificates_cost_one_pairing_check_for_each_subject_above_the_finalized_view() {
    run_test(async |fixture| {
        let create_copies = |fixture: &Fixture, view, subject| {
            let create_copy = |peer| {
                let certificate = fixture.certify(view, subject, peer);
                [
                    (Channel::Resolver, peer, to_resolver_response(&certificate)),
                    (Channel::Certificates, peer, certificate),
                ]
            };
            (1..SERVER_COUNT).flat_map(create_copy).collect()
        };
        assert_eq!(fixture.deliver_all(create_copies(fixture, 20, FINALIZE)).await, 1);
        assert_eq!(fixture.list_ended_views(), [20]);
        for view in 10..=20 {
            assert_eq!(fixture.deliver_all(create_copies(fixture, view, NOTARIZE)).await, 0);
        }
        assert!(fixture.list_blocked().is_empty());
    });
}

#[test]
fn unrequested_resolver_response_does_not_hide_the_same_certificate() {
    run_test(async |fixture| {
        let certificate = fixture.certify(5, VoteSubject::Nullify, 1);
        fixture.deliver_all(vec![(Channel::Resolver, 1, to_resolver_response(&certificate))]).await;
        assert!(fixture.list_ended_views().is_empty());
        fixture.deliver_all(vec![(Channel::Certificates, 2, certificate)]).await;
        assert_eq!(fixture.list_ended_views(), [5]);
    });
}

/// Four peers vote to finalize, and lack one vote. The faulty ones complete the certificate and show it
/// only to this server, before its vote. See `journal/bugs/fixed/server/stall-2.md`.
#[test]
fn finalization_from_a_faulty_peer_does_not_keep_the_other_peers_from_theirs() {
    let is_sent_to_peer = |channel| {
        let mut is_sent = false;
        run_test(async |fixture| {
            fixture.restart_engine(Some(0));
            let finalization = fixture.certify(1, FINALIZE, OWN_INDEX);
            let mut messages =
                Vec::from_iter((1..5).map(|peer| fixture.create_vote(peer, 1, FINALIZE)));
            messages.push(match channel {
                Channel::Resolver => (channel, 6, to_resolver_response(&finalization)),
                _ => (channel, 6, finalization.clone()),
            });
            fixture.deliver_all(messages).await;
            let notarization = fixture.certify(1, NOTARIZE, OWN_INDEX);
            fixture.deliver_all(vec![(Channel::Certificates, 1, notarization)]).await;
            fixture.engine.flush_deferred(fixture.context.current() + 2 * ROUND_TRIP);

            let sufficient_messages = [finalization, fixture.create_vote(OWN_INDEX, 1, FINALIZE).2];
            let peer = fixture.keys.network.get_config().roster.members[1].descriptor.identity_key;
            is_sent = fixture.peers.messages.lock().iter().any(|(recipients, bytes)| {
                recipients.contains(&peer) && sufficient_messages.contains(bytes)
            });
        });
        is_sent
    };
    assert_eq!([Channel::Resolver, Channel::Certificates].map(is_sent_to_peer), [true, true]);
}

#[test]
fn flood_of_one_peer_displaces_no_vote_of_another() {
    run_test(async |fixture| {
        let mut messages = vec![fixture.create_vote(6, DISTANT_VIEW, VoteSubject::Nullify); 10_000];
        messages.extend((1..6).map(|peer| fixture.create_vote(peer, 1, VoteSubject::Nullify)));
        fixture.deliver_all(messages).await;
        assert_eq!(fixture.list_ended_views(), [1]);
    });
}

#[test]
fn invalid_signature_in_a_batch_blocks_its_signer_alone() {
    run_test(async |fixture| {
        let create_vote = |peer| fixture.create_vote(peer, 1, VoteSubject::Nullify);
        let mut votes = Vec::from_iter((1..SERVER_COUNT).map(create_vote));
        let (network, other_key) = (&fixture.keys.network, &fixture.keys.servers[2].signing_key);
        votes[0].2 = encode_vote(Arc::new(network.clone()), 1, other_key, 1, VoteSubject::Nullify);
        fixture.deliver_all(votes).await;
        assert_eq!((fixture.list_ended_views(), fixture.list_blocked()), (vec![1], vec![1]));
    });
}

#[test]
fn malformed_and_conflicting_messages_block_their_sender_without_a_pairing_check() {
    run_test(async |fixture| {
        let vote = |peer, subject| fixture.create_vote(peer, 1, subject);
        let create_garbage = |size| Bytes::from([vec![0; 8], vec![9; size]].concat());
        let messages = vec![
            vote(1, NOTARIZE),
            vote(1, OTHER_NOTARIZE),
            vote(2, FINALIZE),
            vote(2, VoteSubject::Nullify),
            (Channel::Votes, 3, vote(6, NOTARIZE).2),
            (Channel::Certificates, 4, create_garbage(10)),
            (Channel::Resolver, 5, create_garbage(1 << 20)),
            // An honest server repeats votes, and finalizes a block that it did not vote for.
            vote(6, OTHER_NOTARIZE),
            vote(6, OTHER_NOTARIZE),
            vote(6, FINALIZE),
        ];
        assert_eq!(fixture.deliver_all(messages).await, 0);
        assert_eq!(fixture.list_blocked(), [1, 2, 3, 4, 5]);
    });
}

/// The elected server is not the true leader, and votes for a block that the true leader showed
/// only to it.
#[test]
fn wrongly_elected_leader_is_not_blocked_when_another_block_is_notarized() {
    run_test(async |fixture| {
        let view = fixture.enter_view_of_peer(2).await;
        let elected = fixture.engine.get_leader(view);
        fixture.deliver_all(vec![fixture.create_vote(elected, view, OTHER_NOTARIZE)]).await;
        let notarization = fixture.certify(view, NOTARIZE, elected);
        fixture.deliver_all(vec![(Channel::Certificates, elected, notarization)]).await;
        assert_eq!((fixture.list_ended_views(), fixture.list_blocked()), (vec![view], vec![]));
    });
}

#[test]
fn new_engine_waits_for_a_leader_that_it_has_not_heard_yet() {
    run_test(async |fixture| {
        fixture.restart_engine(Some(0));
        check_wait_for_leader(fixture, None).await;
    });
}

/// A leader with longer timeouts casts no vote for longer than this engine's limit of silence.
#[test]
fn engine_waits_for_a_leader_that_sends_only_heartbeats() {
    run_test(async |fixture| {
        fixture.restart_engine(Some(0));
        fixture.deliver_all(Vec::new()).await;
        fixture.context.sleep(7 * ROUND_TRIP).await;
        check_wait_for_leader(fixture, Some(vec![0; 8].into())).await;
    });
}

#[test]
fn longer_timeouts_do_not_delay_the_heartbeat() {
    run_test(async |fixture| {
        let config = create_config(&fixture.keys, &fixture.peers);
        let (now, interval) = (fixture.context.current(), config.timeouts.get_heartbeat_interval());
        let config = EngineConfig { signer: None, timeout_factor: 4, ..config };
        let engine = Engine::start(fixture.context.child("scaled"), config, None);
        assert_eq!(engine.flush_deferred(now), Some(now + interval));
    });
}

#[test]
fn forged_held_vote_blocks_the_peer_that_shows_it() {
    run_test(async |fixture| {
        let create_held_votes = |signer: usize| {
            let (network, key) = (&fixture.keys.network, &fixture.keys.servers[signer].signing_key);
            let vote = encode_vote(Arc::new(network.clone()), OWN_INDEX, key, 9, NOTARIZE);
            vec![vote[8..].to_vec(); 4]
        };
        let (genuine, forged, meter) = (create_held_votes(0), create_held_votes(1), Meter::start());
        for _ in 0..10 {
            assert_eq!(fixture.engine.find_forgotten_votes(1, &forged, 0), []);
        }
        assert_eq!((count_pairing_checks(meter), fixture.list_blocked()), (1, vec![1]));
        assert_eq!(fixture.engine.find_forgotten_votes(2, &genuine, 0)[0].view, 9);
    });
}

/// A read waits for a block at the bound, so a faulty peer must not be able to raise it.
#[test]
fn finalize_bound_follows_own_votes_and_no_vote_of_a_peer() {
    run_test(async |fixture| {
        fixture.restart_engine(Some(0));
        let notarization = fixture.certify(1, NOTARIZE, 1);
        fixture.deliver_all(vec![(Channel::Certificates, 1, notarization)]).await;
        assert_eq!(fixture.engine.get_finalize_bound(), Some(1));
        let votes = [2, 3, DISTANT_VIEW].map(|view| fixture.create_vote(1, view, FINALIZE));
        fixture.deliver_all(votes.into()).await;
        assert_eq!(fixture.engine.get_finalize_bound(), Some(1));
    });
}

/// Every server but the next leader ends a view. That leader sends only `heartbeat`.
async fn check_wait_for_leader(fixture: &mut Fixture, heartbeat: Option<Bytes>) {
    let view = (2..).find(|&view| fixture.engine.get_leader(view) != OWN_INDEX).unwrap();
    let leader = fixture.engine.get_leader(view);
    let heartbeat = heartbeat.map(|bytes| (Channel::Certificates, leader, bytes));
    let others = (1..SERVER_COUNT).filter(|&peer| peer != leader);
    let votes = others.map(|peer| fixture.create_vote(peer, view - 1, VoteSubject::Nullify));
    fixture.deliver_all(heartbeat.into_iter().chain(votes).collect()).await;
    assert_eq!(fixture.list_ended_views(), [view - 1]);
    assert!(!fixture.peers.vote_views.lock().contains(&view), "the engine gave up the view");
}

struct Fixture {
    context: deterministic::Context,
    keys: TestNetwork,
    peers: Arc<PeerRecorder>,
    engine: Engine,
}

#[derive(Default)]
struct PeerRecorder {
    blocked: Mutex<Vec<PeerKey>>,
    vote_views: Mutex<Vec<u64>>,
    messages: Mutex<Vec<(Vec<PeerKey>, Bytes)>>,
}

type Message = (Channel, ServerIndex, Bytes);

impl PeerSender for PeerRecorder {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        self.messages.lock().push((recipients.to_vec(), bytes.clone()));
        if channel == Channel::Votes {
            self.vote_views.lock().push(decode_vote(&bytes).unwrap().view);
        }
    }

    fn track_roster(&self, _: &Roster) {}

    fn block_peer(&self, peer: &PeerKey) {
        self.blocked.lock().push(*peer);
    }
}

fn run_test(test: impl AsyncFnOnce(&mut Fixture)) {
    let config = deterministic::Config::new().with_cycle(Duration::from_micros(10));
    deterministic::Runner::new(config).start(|context| async move {
        let (keys, peers) = (TestNetwork::new(SERVER_COUNT.into(), 2, 1), Arc::default());
        let engine = Engine::start(context.child("first"), create_config(&keys, &peers), None);
        context.sleep(Duration::from_millis(10)).await;
        test(&mut Fixture { context, keys, peers, engine }).await;
    });
}

/// The engine signs nothing, so that only the peers' messages cost anything.
fn create_config(keys: &TestNetwork, peers: &Arc<PeerRecorder>) -> EngineConfig {
    EngineConfig {
        network: Arc::new(keys.network.clone()),
        signer: Some((OWN_INDEX, keys.servers[usize::from(OWN_INDEX)].signing_key.clone())),
        first_signable_view: None,
        floor: (Digest([0; 32]), None),
        disconnected_peers: Vec::new(),
        penalties: Penalties::default(),
        routing: VoteRouting::default(),
        timeouts: Timeouts { round_trip: ROUND_TRIP },
        timeout_factor: 1,
        peer_sender: peers.clone(),
    }
}

impl Fixture {
    fn restart_engine(&mut self, first_signable_view: Option<u64>) {
        let create_config =
            || EngineConfig { first_signable_view, ..create_config(&self.keys, &self.peers) };
        let placeholder_config = EngineConfig { signer: None, ..create_config() };
        let placeholder =
            Engine::start(self.context.child("placeholder"), placeholder_config, None);
        let predecessor = std::mem::replace(&mut self.engine, placeholder);
        self.engine =
            Engine::start(self.context.child("second"), create_config(), Some(predecessor));
    }

    /// Moves the engine to the first view from `min_view` on that another server leads.
    async fn enter_view_of_peer(&mut self, min_view: u64) -> u64 {
        let view = (min_view..).find(|&view| self.engine.get_leader(view) != OWN_INDEX).unwrap();
        let nullification = self.certify(view - 1, VoteSubject::Nullify, 1);
        self.deliver_all(vec![(Channel::Certificates, 1, nullification)]).await;
        assert_eq!(self.list_ended_views(), [view - 1]);
        view
    }

    /// Returns the pairing checks that `messages` cost.
    async fn deliver_all(&mut self, messages: Vec<Message>) -> u32 {
        let meter = Meter::start();
        for (channel, sender, bytes) in messages {
            self.engine.deliver(channel, sender, &bytes, self.context.current());
        }
        self.context.sleep(Duration::from_millis(500)).await;
        count_pairing_checks(meter)
    }

    fn create_vote(&self, signer: ServerIndex, view: u64, subject: VoteSubject) -> Message {
        let key = &self.keys.servers[usize::from(signer)].signing_key;
        let vote = encode_vote(Arc::new(self.keys.network.clone()), signer, key, view, subject);
        (Channel::Votes, signer, vote)
    }

    /// Returns a certificate of all servers but `absent`.
    fn certify(&self, view: u64, subject: VoteSubject, absent: ServerIndex) -> Bytes {
        let (signers, signature) = self.sign_subject(view, subject, absent);
        encode_certificate(0, view, subject, signers, signature)
    }

    /// Returns a certificate that fails only in the pairing check.
    fn forge_certificate(&self, channel: Channel, view: u64) -> Bytes {
        let (signers, signature) = self.sign_subject(view + 1, VoteSubject::Nullify, 1);
        let bytes = encode_certificate(0, view, VoteSubject::Nullify, signers, signature);
        if channel == Channel::Resolver { to_resolver_response(&bytes) } else { bytes }
    }

    fn sign_subject(
        &self,
        view: u64,
        subject: VoteSubject,
        absent: ServerIndex,
    ) -> (Signers, multisig::Signature) {
        let message = subject.encode_message(self.keys.network.get_id(), 0, view);
        let (mut signers, mut signatures) = (Signers::default(), Vec::new());
        for index in (0..SERVER_COUNT).filter(|&index| index != absent) {
            signers.insert(index);
            signatures.push(self.keys.servers[usize::from(index)].signing_key.sign(&message));
        }
        (signers, multisig::aggregate(&signatures).unwrap())
    }

    /// Returns the views with a certificate since the last call.
    fn list_ended_views(&mut self) -> Vec<u64> {
        let events = std::iter::from_fn(|| self.engine.receive_event().now_or_never().flatten());
        let get_view = |event| match event {
            EngineEvent::Notarized { view, .. } | EngineEvent::Nullified { view } => Some(view),
            EngineEvent::Finalized { certificate, .. } => Some(certificate.view),
            _ => None,
        };
        events.filter_map(get_view).collect()
    }

    fn list_blocked(&self) -> Vec<ServerIndex> {
        let (roster, keys) = (&self.keys.network.get_config().roster, self.peers.blocked.lock());
        let is_blocked = |index: &ServerIndex| {
            keys.contains(&roster.members[usize::from(*index)].descriptor.identity_key)
        };
        (0..SERVER_COUNT).filter(is_blocked).collect()
    }
}

/// Inserts a request id, the tag of a response and a one-byte length after the epoch.
fn to_resolver_response(certificate: &[u8]) -> Bytes {
    let (epoch, content) = certificate.split_at(8);
    [epoch, &[0; 8], &[1, content.len().try_into().unwrap()], content].concat().into()
}

fn count_pairing_checks(meter: Meter) -> u32 {
    meter.get_cost().div_duration_f64(Operation::BlsVerification.get_cost(1)) as u32
}
