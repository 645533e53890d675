//! Tests of a whole replica against single messages. They call the steps of its event loop
//! themselves, so that they can measure each.

mod admission;
mod message_costs;
mod mixing;
mod uploads;

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::StreamExt;
use qcf_ceremony::{PendingHandover, RestoreMark, RosterKeys, Terms};
use qcf_consensus::{Channel, Inbound, PeerKey, Tuning};
use qcf_crypto::{Digest, multisig};
use qcf_crypto::{
    ed25519::SigningKey,
    meter::{self, Meter},
};
use qcf_mixnet::KeyShares;
use qcf_protocol::{CompactTransition, Config, Network, Roster, ServerIndex};
use tempfile::TempDir;

use super::{
    KeySource, Replica, ReplicaConfig,
    peers::messages::{Query, RecoveryMessage, decode_message},
    testing::{Fixture, RecordingSender, create_roster_keys},
};
use crate::ledger::Executed;

/// Server 0 of `fixture`, behind its fence. Its clocks stand still.
struct Harness {
    fixture: Fixture,
    replica: Replica<deterministic::Context>,
    sender: Arc<RecordingSender>,
    _directory: TempDir,
}

/// By `qcf_crypto::meter`.
#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    on_loop: Duration,
    on_workers: Duration,
}

struct FixedKeys(RosterKeys);

impl Harness {
    fn run(fixture: Fixture, test: impl AsyncFnOnce(&mut Self)) {
        let start_time = UNIX_EPOCH + Duration::from_millis(fixture.time.now_ms);
        let wall_time = UNIX_EPOCH + Duration::from_millis(fixture.time.wall_ms);
        let runner =
            deterministic::Runner::new(deterministic::Config::new().with_start_time(start_time));
        runner.start(|context| async move {
            let (directory, sender) =
                (TempDir::new().unwrap(), Arc::new(RecordingSender::default()));
            let config = ReplicaConfig {
                check_pool: None,
                network: fixture.test.network.clone(),
                identity_key: fixture.get_key(0),
                keys: Arc::new(FixedKeys(create_roster_keys(&fixture.test))),
                data_directory: directory.path().to_owned(),
                timeouts: fixture.time.timeouts,
                tuning: Tuning::default(),
                wall_clock: Arc::new(move || wall_time),
                peer_sender: sender.clone(),
            };
            let mut replica = Replica::open(context.child("replica"), config).unwrap();
            replica.reconcile_engine();
            test(&mut Self { fixture, replica, sender, _directory: directory }).await;
        });
    }

    /// Commits `executed`, which follows the committed block, and waits until it is stored.
    async fn commit_block(&mut self, executed: &Executed) {
        let replica = &mut self.replica;
        replica.chain.insert_block(executed.block.clone());
        let checkpoint = self.fixture.test.certify(executed.block.header.clone());
        replica.finalizer.add_checkpoint(&replica.epoch, checkpoint);
        replica.poll_finalizer().unwrap();
        while replica.handle.get_tip().is_none_or(|tip| tip.ledger.height < executed.ledger.height)
        {
            replica.context.sleep(Duration::from_millis(1)).await;
        }
    }

    /// Returns the id of the query.
    fn send_query(&mut self, peer: ServerIndex, query: Query) -> u64 {
        self.replica.peers.send_loop_query(self.fixture.get_key(peer), query, &self.replica.time);
        let (.., bytes) = self.sender.messages.lock().pop().unwrap();
        let Some(RecoveryMessage::Query(id, _)) = decode_message(&bytes) else { unreachable!() };
        id
    }

    fn get_leader(&self, view: u64) -> ServerIndex {
        self.replica.supervisor.get_engine(&self.replica.epoch).unwrap().get_leader(view)
    }

    fn is_blocked(&self, peer: ServerIndex) -> bool {
        self.sender.blocked_peers.lock().contains(&self.fixture.get_key(peer))
    }

    async fn receive_message(&mut self, peer: ServerIndex, channel: Channel, bytes: Bytes) -> Cost {
        self.receive_messages(self.fixture.get_key(peer), channel, vec![bytes]).await
    }

    /// Admits `messages`, and runs the work classes and the voter until they have nothing left to do.
    async fn receive_messages(
        &mut self,
        sender: PeerKey,
        channel: Channel,
        messages: Vec<Bytes>,
    ) -> Cost {
        let (replica, total) = (&mut self.replica, Meter::start());
        let idle_task_count = replica.tasks.len();
        let ((), mut on_loop) = meter::measure(|| {
            messages
                .into_iter()
                .for_each(|bytes| replica.admit_message(Inbound { channel, sender, bytes }))
        });
        loop {
            let meter = Meter::start();
            while replica.serve_work_queues().unwrap() {}
            replica.poll_voter();
            on_loop += meter.get_cost();
            if replica.tasks.len() == idle_task_count {
                return Cost { on_loop, on_workers: total.get_cost() - on_loop };
            }
            let completion = replica.tasks.next().await.unwrap().unwrap();
            on_loop += meter::measure(|| replica.handle_completion(completion).unwrap()).1;
        }
    }
}

/// The committer runs on another thread, so it can fail at any time before `publish_commit`.
#[test]
fn a_commit_after_the_committer_has_failed_leaves_its_error_to_be_reported() {
    Harness::run(Fixture::new(4), async |harness| {
        let executed = harness.fixture.build_branch(1).remove(0);
        harness.commit_block(&executed).await;
        let checkpoint = harness.fixture.test.certify(executed.block.header.clone());
        let replica = &mut harness.replica;
        replica.context.sleep(Duration::from_millis(100)).await;
        // A commit without blocks takes a snapshot, which fails without its directory.
        std::fs::remove_dir_all(harness._directory.path().join("mailboxes")).unwrap();
        replica.publish_commit(checkpoint.clone(), Vec::new()).unwrap();
        replica.commits.closed().await;
        replica.publish_commit(checkpoint, Vec::new()).unwrap();
        let error = replica.tasks.next().await.unwrap().err().unwrap();
        assert!(matches!(error.downcast_ref(), Some(qcf_store::Error::Io { .. })), "{error:#}");
    });
}

impl Cost {
    fn get_total(self) -> Duration {
        self.on_loop + self.on_workers
    }
}

impl KeySource for FixedKeys {
    fn load_roster_keys(&self, _roster: &Roster) -> anyhow::Result<Option<RosterKeys>> {
        Ok(Some(self.0.clone()))
    }

    fn erase_retired_keys(&self, _current: &Roster) -> anyhow::Result<()> {
        Ok(())
    }

    fn refresh_handover(
        &self,
        _config: &Config,
        _time_ms: u64,
    ) -> anyhow::Result<Option<PendingHandover>> {
        Ok(None)
    }

    fn load_identity(&self) -> anyhow::Result<SigningKey> {
        unreachable!("no reshare is pending")
    }

    fn is_abandoned(&self, _: &Digest) -> anyhow::Result<bool> {
        unreachable!("no reshare is pending")
    }

    fn load_or_create_signing_key(
        &self,
        _: &Terms,
        _: u32,
    ) -> anyhow::Result<multisig::SigningKey> {
        unreachable!("no reshare is pending")
    }

    fn find_signing_key(
        &self,
        _: &multisig::PublicKeyBytes,
    ) -> anyhow::Result<Option<multisig::SigningKey>> {
        unreachable!("no reshare is pending")
    }

    fn has_saved_keys(&self, _: &Roster) -> anyhow::Result<bool> {
        unreachable!("no reshare is pending")
    }

    fn save_attempt_keys(&self, _: &Terms, _: &Roster, _: &RosterKeys) -> anyhow::Result<()> {
        unreachable!("no reshare is pending")
    }

    fn save_roster_keys(&self, _: &Terms, _: &Roster, _: &RosterKeys) -> anyhow::Result<()> {
        unreachable!("no reshare is pending")
    }

    fn load_loss_height(&self) -> Option<u64> {
        None
    }

    fn save_loss_height(&self, _height: Option<u64>) -> anyhow::Result<()> {
        Ok(())
    }

    fn load_mixing_shares(&self, _key_number: u64) -> anyhow::Result<Option<KeyShares>> {
        Ok(None)
    }

    fn save_mixing_shares(&self, _key_number: u64, _shares: &KeyShares) -> anyhow::Result<()> {
        Ok(())
    }

    fn erase_mixing_shares(&self, _is_unused: &dyn Fn(u64) -> bool) -> anyhow::Result<()> {
        Ok(())
    }

    fn load_restore_mark(&self) -> anyhow::Result<Option<RestoreMark>> {
        Ok(None)
    }

    fn save_restore_mark(&self, _mark: RestoreMark) -> anyhow::Result<()> {
        Ok(())
    }

    fn load_transitions(&self) -> anyhow::Result<Vec<CompactTransition>> {
        Ok(Vec::new())
    }

    fn save_transitions(&self, _network: &Network) -> anyhow::Result<()> {
        Ok(())
    }
}
