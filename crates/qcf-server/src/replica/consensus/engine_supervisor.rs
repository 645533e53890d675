//! Owns the consensus engine: starts and replaces it, follows its view, and holds its requests.

use std::sync::Arc;

use futures::future::OptionFuture;
use qcf_consensus::{
    BlockReply, Engine, EngineConfig, EngineEvent, PeerKey, PeerSender, Runtime, Slot, VoteRouting,
    votes::VoteSummary,
};
use qcf_protocol::{Certificate, Digest, Signers, VoteSubject};
use tokio::sync::oneshot;

use super::{assembler::LOOKAHEAD_VIEW_COUNT, timeout_scaler::TimeoutScaler};
use crate::ledger::Ledger;
use crate::replica::{
    membership::epoch::Epoch,
    time::{Time, to_ms, to_system_time, to_unix_ms},
};

pub struct EngineSupervisor {
    routing: VoteRouting,
    peer_sender: Arc<dyn PeerSender>,
    engine: Option<(EngineSettings, Engine)>,
    start_count: u64,
    is_lagging: bool,
    timeout_scaler: TimeoutScaler,
    /// The highest view that an engine of this epoch has entered.
    view: u64,
    /// When `view` began, and when its proposal arrived.
    view_start_ms: Option<u64>,
    proposal_arrival_ms: Option<u64>,
    /// That of the highest view of this epoch.
    last_notarization: Option<Notarization>,
    requests: PendingEngineRequests,
}

/// What an engine is fixed to. A change of any field takes a new engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct EngineSettings {
    epoch: u64,
    has_keys: bool,
    first_signable_view: Option<u64>,
    timeout_factor: u32,
}

/// The committed state, from which a new engine starts.
pub struct Floor<'a> {
    pub ledger: &'a Ledger,
    /// `None` unless the last committed block is of the latest epoch.
    pub certificate: Option<&'a Certificate>,
}

#[derive(Clone, Copy, Debug)]
pub struct ProposalRequest {
    pub slot: Slot,
    pub request_ms: u64,
    /// When the engine last asked for a verification, which is about when the parent arrived.
    pub parent_arrival_ms: u64,
}

#[derive(Clone, Copy)]
pub struct Notarization {
    pub view: u64,
    pub block: Digest,
    pub signers: Signers,
}

#[derive(Default)]
struct PendingEngineRequests {
    proposal: Option<(ProposalRequest, BlockReply)>,
    verification: Option<(Slot, Digest, oneshot::Sender<bool>)>,
    last_verification_ms: u64,
}

impl EngineSupervisor {
    pub fn new(routing: VoteRouting, peer_sender: Arc<dyn PeerSender>) -> Self {
        Self {
            routing,
            peer_sender,
            engine: None,
            start_count: 0,
            is_lagging: false,
            timeout_scaler: TimeoutScaler::default(),
            view: 1,
            view_start_ms: None,
            proposal_arrival_ms: None,
            last_notarization: None,
            requests: PendingEngineRequests::default(),
        }
    }

    /// Returns the engine, unless none runs in `epoch`.
    pub fn get_engine(&self, epoch: &Epoch) -> Option<&Engine> {
        let running = self.engine.as_ref();
        running.filter(|(settings, _)| settings.epoch == epoch.number).map(|(_, engine)| engine)
    }

    pub fn get_engine_mut(&mut self, epoch: &Epoch) -> Option<&mut Engine> {
        let running = self.engine.as_mut();
        running.filter(|(settings, _)| settings.epoch == epoch.number).map(|(_, engine)| engine)
    }

    pub fn get_view(&self) -> u64 {
        self.view
    }

    pub fn get_timeout_factor(&self) -> u32 {
        self.timeout_scaler.get_factor()
    }

    /// Returns the views that have ended since the last finalization.
    pub fn get_failed_view_count(&self) -> u64 {
        self.timeout_scaler.get_failed_view_count()
    }

    pub fn get_last_notarization(&self) -> Option<Notarization> {
        self.last_notarization
    }

    /// [`Self::reconcile_engine`] must follow before the next event is received.
    pub fn enter_epoch(&mut self) {
        self.view = 1;
        (self.view_start_ms, self.proposal_arrival_ms) = (None, None);
        self.last_notarization = None;
        self.requests = PendingEngineRequests::default();
    }

    /// Starts, replaces or stops the engine, so that it matches the arguments. No engine runs while
    /// `floor` is of an earlier epoch.
    pub fn reconcile_engine(
        &mut self,
        context: &impl Runtime,
        epoch: &Epoch,
        floor: Floor,
        first_signable_view: Option<u64>,
        list_connected_peers: impl FnOnce() -> Vec<PeerKey>,
        time: &Time,
    ) {
        if floor.ledger.config_digest != epoch.config_digest {
            self.engine = None;
            return;
        }
        let settings = EngineSettings {
            epoch: epoch.number,
            has_keys: epoch.keys.is_some(),
            first_signable_view: first_signable_view
                .filter(|_| epoch.index.is_some() && epoch.keys.is_some()),
            timeout_factor: self.timeout_scaler.get_factor(),
        };
        if let Some((running, _)) = &self.engine {
            if *running == settings && !self.is_lagging {
                return;
            }
            assert!(running.epoch <= settings.epoch, "{running:?} precedes {settings:?}");
            assert!(
                running.epoch < settings.epoch
                    || running.first_signable_view.is_none()
                    || running.first_signable_view == settings.first_signable_view,
                "the signing fence moved from {running:?} to {settings:?}"
            );
        }
        self.view = self.view.max(floor.certificate.map_or(1, |certificate| certificate.view + 1));
        let connected_peers = list_connected_peers();
        let disconnected_peers =
            epoch.list_peers().filter(|(_, key)| !connected_peers.contains(key));
        let config = EngineConfig {
            network: epoch.network.clone(),
            signer: epoch.get_membership().map(|(index, keys)| (index, keys.signing_key.clone())),
            first_signable_view: settings.first_signable_view,
            floor: (floor.ledger.digest, floor.certificate.cloned()),
            penalties: floor.ledger.get_penalties().clone(),
            disconnected_peers: disconnected_peers.map(|(index, _)| index).collect(),
            routing: self.routing,
            timeouts: time.timeouts,
            timeout_factor: settings.timeout_factor,
            peer_sender: self.peer_sender.clone(),
        };
        // The runtime refuses two metrics of one name, and the predecessor's still exist.
        self.start_count += 1;
        let context = context.child("engine").with_attribute("instance", self.start_count);
        let predecessor = self.engine.take().map(|(_, engine)| engine);
        self.engine = Some((settings, Engine::start(context, config, predecessor)));
        self.is_lagging = false;
    }

    /// No engine may start in this process afterwards.
    pub fn stop_engine(&mut self) {
        self.engine = None;
    }

    /// Decides whether the next [`Self::reconcile_engine`] replaces an engine that lags behind
    /// `committed_view` or whose timeouts do not suit the network.
    pub fn check_progress(&mut self, committed_view: u64, fault_limit: usize, time: &Time) {
        // After a pause, the engine would work through every queued view, with a sync for each, and
        // vote in none that matters. A new one starts at the committed state and ignores them.
        self.is_lagging = committed_view > self.view + LOOKAHEAD_VIEW_COUNT;
        let engine = self.engine.as_ref().map(|(_, engine)| engine);
        let down_servers = engine.map(|it| it.list_down_peers(to_system_time(time.now_ms)));
        let (down_servers, round_trip_ms) =
            (down_servers.unwrap_or_default(), to_ms(time.timeouts.round_trip));
        if self.timeout_scaler.adjust_factor(fault_limit, down_servers, round_trip_ms) {
            tracing::warn!(
                factor = self.timeout_scaler.get_factor(),
                "changed the consensus timeouts; round_trip_ms may be too low"
            );
        }
    }

    /// Yields `None` at once if no engine runs, and `Some(None)` if the engine has failed.
    pub async fn receive_event(&mut self) -> Option<Option<EngineEvent>> {
        OptionFuture::from(self.engine.as_mut().map(|(_, engine)| engine.receive_event())).await
    }

    /// Returns the block and the certificate of a finalization.
    pub fn handle_event(
        &mut self,
        event: EngineEvent,
        time: &Time,
    ) -> Option<(Digest, Certificate)> {
        match event {
            EngineEvent::Propose { slot, reply } => {
                let parent_arrival_ms = self.requests.last_verification_ms;
                let request = ProposalRequest { slot, request_ms: time.now_ms, parent_arrival_ms };
                self.requests.proposal = Some((request, reply));
            }
            EngineEvent::Verify { slot, block, reply } => {
                self.requests.verification = Some((slot, block, reply));
                self.requests.last_verification_ms = time.now_ms;
                self.proposal_arrival_ms = Some(time.now_ms);
            }
            EngineEvent::Notarized { view, block, signers } => {
                if self.has_nullified(view) {
                    self.record_timeout(view, true, time);
                }
                self.leave_view(view, time);
                if self.last_notarization.is_none_or(|last| last.view < view) {
                    self.last_notarization = Some(Notarization { view, block, signers });
                    self.timeout_scaler.record_notarization(view, time.now_ms);
                }
            }
            EngineEvent::Nullified { view } => {
                self.record_timeout(view, false, time);
                self.leave_view(view, time);
            }
            EngineEvent::Finalized { block, certificate } => {
                self.leave_view(certificate.view, time);
                self.timeout_scaler.record_finalization(certificate.view, time.now_ms);
                return Some((block, certificate));
            }
        }
        None
    }

    /// Returns `None` unless the engine still waits for a proposal.
    pub fn get_proposal_request(&self) -> Option<ProposalRequest> {
        let pending = self.requests.proposal.as_ref();
        pending.filter(|(_, reply)| !reply.is_closed()).map(|(request, _)| *request)
    }

    /// Follows a [`Self::get_proposal_request`] that returned a request.
    pub fn take_proposal_reply(&mut self) -> BlockReply {
        self.requests.proposal.take().expect("the engine asked for a proposal").1
    }

    /// Returns `None` unless the engine still waits for the verdict on a block.
    pub fn get_verification_request(&self) -> Option<(Slot, Digest)> {
        let pending = self.requests.verification.as_ref();
        pending.filter(|(.., reply)| !reply.is_closed()).map(|(slot, digest, _)| (*slot, *digest))
    }

    /// Follows a [`Self::get_verification_request`] that returned a request.
    pub fn take_verification_reply(&mut self) -> oneshot::Sender<bool> {
        self.requests.verification.take().expect("the engine asked for a verification").2
    }

    /// Lets the engine send the messages that it deferred. Returns when to call this again.
    pub fn flush_deferred(&self, time: &Time) -> Option<u64> {
        let (_, engine) = self.engine.as_ref()?;
        // A deadline is rounded down to milliseconds, so it may lie up to 1 ms after `now_ms`.
        engine.flush_deferred(to_system_time(time.now_ms + 1)).map(to_unix_ms)
    }

    fn has_nullified(&self, view: u64) -> bool {
        self.engine.as_ref().is_some_and(|(settings, engine)| {
            engine.has_cast(&VoteSummary {
                epoch: settings.epoch,
                view,
                subject: VoteSubject::Nullify,
            })
        })
    }

    /// Records the end of the current view after a timeout, unless its leader is down. With `is_notarized`,
    /// this server was too slow to vote for its finalization.
    fn record_timeout(&mut self, view: u64, is_notarized: bool, time: &Time) {
        let Some(((_, engine), start_ms)) = self.engine.as_ref().zip(self.view_start_ms) else {
            return;
        };
        let leader = engine.get_leader(view);
        if view == self.view && !engine.is_peer_down(leader, to_system_time(time.now_ms)) {
            // A view that ends sooner was replayed from the journal, or had failed before this server came.
            if time.now_ms >= start_ms + to_ms(time.timeouts.round_trip) {
                self.timeout_scaler.record_timeout(leader);
            }
            tracing::info!(
                view,
                leader,
                is_notarized,
                duration_ms = time.now_ms.saturating_sub(start_ms),
                proposal_delay_ms = self.proposal_arrival_ms.map(|it| it.saturating_sub(start_ms)),
                is_check_pending =
                    self.requests.verification.as_ref().is_some_and(|it| it.0.view == view),
                "a view failed"
            );
        }
    }

    fn leave_view(&mut self, view: u64, time: &Time) {
        if view >= self.view {
            (self.view_start_ms, self.proposal_arrival_ms) = (Some(time.now_ms), None);
            self.view = view + 1;
            self.timeout_scaler.record_view();
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic};

    use super::*;
    use crate::replica::testing::{Fixture, RecordingSender};

    struct Scenario {
        context: deterministic::Context,
        fixture: Fixture,
        supervisor: EngineSupervisor,
    }

    impl Scenario {
        fn run(test: impl FnOnce(&mut Self)) {
            deterministic::Runner::default().start(|context| async move {
                let sender = Arc::new(RecordingSender::default());
                let supervisor = EngineSupervisor::new(VoteRouting::default(), sender);
                test(&mut Self { context, fixture: Fixture::new(4), supervisor });
            });
        }

        /// Returns the number of engines that were started so far.
        fn reconcile_engine(&mut self, first_signable_view: Option<u64>) -> u64 {
            let Fixture { epoch, chain, time, .. } = &self.fixture;
            let floor = Floor { ledger: chain.get_committed(), certificate: None };
            self.supervisor.reconcile_engine(
                &self.context,
                epoch,
                floor,
                first_signable_view,
                || epoch.list_peer_keys(),
                time,
            );
            self.supervisor.start_count
        }
    }

    #[test]
    fn the_engine_is_replaced_exactly_when_the_fence_lifts_it_lags_or_its_timeouts_change() {
        Scenario::run(|scenario| {
            assert_eq!(
                [None, None, Some(3), Some(3)].map(|view| scenario.reconcile_engine(view)),
                [1, 1, 2, 2]
            );
            scenario.supervisor.check_progress(1 + LOOKAHEAD_VIEW_COUNT, 1, &scenario.fixture.time);
            assert_eq!(scenario.reconcile_engine(Some(3)), 2);
            scenario.supervisor.check_progress(2 + LOOKAHEAD_VIEW_COUNT, 1, &scenario.fixture.time);
            assert_eq!(
                [scenario.reconcile_engine(Some(3)), scenario.reconcile_engine(Some(3))],
                [3, 3]
            );
            // Views that end at once, as in a replay, lengthen no timeout.
            for (views, duration_ms) in [(1..=8, 0), (9..=16, 100)] {
                scenario.supervisor.check_progress(0, 1, &scenario.fixture.time);
                assert_eq!(scenario.reconcile_engine(Some(3)), 3);
                for view in views {
                    scenario.fixture.time.now_ms += duration_ms;
                    let event = EngineEvent::Nullified { view };
                    scenario.supervisor.handle_event(event, &scenario.fixture.time);
                }
            }
            scenario.supervisor.check_progress(0, 1, &scenario.fixture.time);
            assert_eq!(scenario.reconcile_engine(Some(3)), 4);
            assert_eq!(
                (scenario.supervisor.get_view(), scenario.supervisor.get_timeout_factor()),
                (17, 2)
            );
        });
    }

    #[test]
    fn views_that_are_notarized_in_time_and_never_finalized_lengthen_no_timeout() {
        Scenario::run(|scenario| {
            scenario.reconcile_engine(Some(0));
            let Scenario { supervisor, fixture, .. } = scenario;
            for view in 1..=70 {
                let (block, signers) = (Digest([1; 32]), Signers::default());
                supervisor
                    .handle_event(EngineEvent::Notarized { view, block, signers }, &fixture.time);
                supervisor.check_progress(0, 1, &fixture.time);
            }
            assert_eq!(
                (supervisor.get_timeout_factor(), supervisor.get_failed_view_count()),
                (1, 70)
            );
        });
    }

    #[test]
    fn no_engine_runs_while_the_committed_state_is_of_an_earlier_epoch() {
        Scenario::run(|scenario| {
            scenario.reconcile_engine(Some(0));
            let fixture = &mut scenario.fixture;
            let last_block = fixture.build_last_block(fixture.get_parameters());
            fixture.epoch = fixture.create_next_epoch(&last_block);
            scenario.supervisor.enter_epoch();
            assert!(scenario.supervisor.get_engine(&scenario.fixture.epoch).is_none());
            assert_eq!(scenario.reconcile_engine(Some(0)), 1);
            assert!(scenario.supervisor.engine.is_none());

            scenario.fixture.chain.commit_transfer(last_block.ledger.clone(), Default::default());
            assert_eq!(scenario.reconcile_engine(Some(0)), 2);
            assert!(scenario.supervisor.get_engine(&scenario.fixture.epoch).is_some());
        });
    }

    #[test]
    #[should_panic(expected = "the signing fence moved")]
    fn an_engine_never_signs_below_the_fence_of_its_predecessor() {
        Scenario::run(|scenario| {
            scenario.reconcile_engine(Some(5));
            scenario.reconcile_engine(Some(0));
        });
    }

    #[test]
    fn a_verification_request_lapses_when_the_engine_drops_its_receiver() {
        Scenario::run(|Scenario { fixture, supervisor, .. }| {
            let executed = fixture.build_branch(1).remove(0);
            let (reply, receiver) = oneshot::channel();
            let (slot, block) = (fixture.create_slot(&executed), executed.ledger.digest);
            supervisor.handle_event(EngineEvent::Verify { slot, block, reply }, &fixture.time);
            assert_eq!(
                supervisor.get_verification_request().map(|(_, digest)| digest),
                Some(block)
            );
            drop(receiver);
            assert!(supervisor.get_verification_request().is_none());
        });
    }
}
