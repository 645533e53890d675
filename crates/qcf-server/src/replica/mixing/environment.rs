//! What all of the mixer's work shares: the clock, the workers, the peers and the replica.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use qcf_consensus::{PeerKey, Runtime};
use qcf_mixnet::DecodedRows;
use qcf_protocol::{
    Network, ServerIndex, Signers,
    mailbox::split_into_pages,
    mixing::{BatchId, ENVELOPE_RECORD_COUNT, HopId, StoredEnvelope, Transaction},
};
use rand::{SeedableRng, rngs::StdRng};
use tokio::sync::Semaphore;

use super::{
    audit_cache::AuditCache,
    claims::SignedClaim,
    download::WINDOW_PART_COUNT,
    lag::LagReports,
    preparation::PreparedHop,
    turns::{Penalties, TimeoutEstimator},
    workers::{Priority, WorkerQueue},
};
use crate::replica::{
    KeySource, ReplicaHandle, Tip,
    evidence::Evidence,
    peers::Peers,
    storage::disk::{omit_damaged, spawn_blocking_task},
    time::{RoundTrips, to_ms, to_unix_ms},
    watch,
};
use crate::{hooks::Hooks, ledger::mixing::Batch};

/// The replica ignores a repeat of what it still holds, until that is due to be gossiped again.
pub const RESUBMISSION_INTERVAL: RoundTrips = RoundTrips(12.0);

pub struct Environment<E: Runtime> {
    pub(super) context: E,
    pub(super) replica: ReplicaHandle,
    pub(super) peers: Arc<Peers>,
    pub(super) keys: Arc<dyn KeySource>,
    /// The members that the replica has heard recently.
    pub(super) connected_peers: watch::Receiver<Vec<PeerKey>>,
    pub(super) timeouts: Mutex<TimeoutEstimator>,
    pub(super) penalties: Mutex<RolePenalties>,
    pub(super) lag_reports: Mutex<LagReports>,
    /// The latest plaintexts that each combiner has claimed for a slice that is not yet committed.
    pub(super) combinations: Mutex<BTreeMap<(BatchId, u32, ServerIndex), SignedClaim>>,
    /// The output that this server has last made or verified for each batch, which the next hop is likely
    /// to read.
    pub(super) decoded_outputs: Mutex<BTreeMap<BatchId, Arc<DecodedRows>>>,
    /// For the hops that this server expects to author.
    pub(super) prepared_hops: Mutex<BTreeMap<HopId, PreparedHop>>,
    pub(super) audit_cache: OnceLock<Arc<AuditCache>>,
    pub(super) hooks: Arc<dyn Hooks>,
    download_windows: Mutex<BTreeMap<PeerKey, Arc<Semaphore>>>,
    workers: WorkerQueue,
}

#[derive(Default)]
pub struct RolePenalties {
    /// The epoch whose indexes they hold.
    pub epoch: u64,
    /// These follow from the committed hops, so the servers mostly agree on them.
    pub authors: Penalties,
    pub combiners: Penalties,
    /// Attesters and share holders that this server has waited for.
    pub responders: Penalties,
}

impl<E: Runtime> Environment<E> {
    /// Returns whether new work may start from `tip`. A server that is catching up would work on steps
    /// that have ended, and under a later, smaller roster it would decrypt after too few hops.
    pub fn is_current(&self, tip: &Tip) -> bool {
        let config_digest = tip.network.get_config_digest(tip.network.get_config().epoch);
        self.replica.get_serving_tip().is_ok()
            && config_digest.is_ok_and(|digest| digest == tip.ledger.config_digest)
    }

    pub fn new(
        context: E,
        replica: ReplicaHandle,
        peers: Arc<Peers>,
        keys: Arc<dyn KeySource>,
        connected_peers: watch::Receiver<Vec<PeerKey>>,
        hooks: Arc<dyn Hooks>,
    ) -> Self {
        let timeouts = Mutex::new(TimeoutEstimator::new(to_ms(replica.get_round_trip())));
        Self {
            context,
            replica,
            peers,
            keys,
            connected_peers,
            timeouts,
            hooks,
            audit_cache: OnceLock::new(),
            penalties: Mutex::default(),
            lag_reports: Mutex::default(),
            combinations: Mutex::default(),
            decoded_outputs: Mutex::default(),
            prepared_hops: Mutex::default(),
            download_windows: Mutex::default(),
            workers: WorkerQueue::default(),
        }
    }

    /// Includes `own_index`.
    pub(super) fn list_connected_servers(
        &self,
        network: &Network,
        own_index: ServerIndex,
    ) -> Signers {
        let (roster, peers) = (&network.get_config().roster, self.connected_peers.borrow());
        peers.iter().filter_map(|peer| roster.find_index(peer)).chain([own_index]).collect()
    }

    pub(super) fn get_audit_cache(&self) -> &Arc<AuditCache> {
        self.audit_cache.get().expect("the mixer opens the cache first")
    }

    /// Returns `None` if an envelope is damaged.
    pub(super) async fn read_envelopes(
        &self,
        batch: &Batch,
    ) -> anyhow::Result<Option<Vec<StoredEnvelope>>> {
        let (store, log, positions) =
            (self.replica.store.clone(), batch.slot.get_envelope_log(), batch.get_positions());
        let read = move || {
            let (mut envelopes, mut is_complete) = (Vec::new(), true);
            // It continues after damage, so that the store lists all of it for repair.
            for page in split_into_pages(positions) {
                let records = omit_damaged(store.read_records(log.period, log.mailbox, page))?;
                is_complete &= records.is_some();
                let chunks =
                    records.iter().flat_map(|it| it.chunks(ENVELOPE_RECORD_COUNT as usize));
                envelopes.extend(chunks.filter_map(StoredEnvelope::decode));
            }
            Ok(is_complete.then_some(envelopes))
        };
        self.run_blocking(read).await
    }

    pub(super) fn get_download_window(&self, peer: PeerKey) -> Arc<Semaphore> {
        let create_window = || Arc::new(Semaphore::new(WINDOW_PART_COUNT));
        self.download_windows.lock().entry(peer).or_insert_with(create_window).clone()
    }

    pub(super) fn report_evidence(
        &self,
        network: &Arc<Network>,
        evidence: Evidence,
    ) -> impl Future<Output = anyhow::Result<()>> + Send + use<E> {
        let (store, network) = (self.replica.evidence.clone(), network.clone());
        self.run_blocking(move || {
            store.add_evidence(&network, &evidence);
            Ok(())
        })
    }

    pub(super) fn get_now_ms(&self) -> u64 {
        to_unix_ms(self.context.current())
    }

    pub(super) fn convert_to_ms(&self, duration: RoundTrips) -> u64 {
        to_ms(self.replica.get_round_trip().mul_f64(duration.0))
    }

    pub(super) fn sleep(&self, duration: RoundTrips) -> impl Future<Output = ()> + Send + use<E> {
        self.context.sleep(self.replica.get_round_trip().mul_f64(duration.0))
    }

    /// Runs `operation`, which uses the disk or a few milliseconds of CPU time, on a thread that may block.
    pub(super) fn run_blocking<
        T: Send + 'static,
        F: FnOnce() -> anyhow::Result<T> + Send + 'static,
    >(
        &self,
        operation: F,
    ) -> impl Future<Output = anyhow::Result<T>> + Send + use<E, T, F> {
        spawn_blocking_task(&self.context, operation)
    }

    /// Runs `operation` on the threads of low priority, after all that waits with a higher `priority`.
    /// It has the price `cost` on the meter. Dropping the future cancels it unless it has started.
    pub(super) async fn compute<T: Send + 'static>(
        &self,
        priority: Priority,
        cost: std::time::Duration,
        operation: impl FnOnce(&mut StdRng) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let mut rng = StdRng::from_rng(&mut self.context.child("random"));
        let permit = self.workers.acquire(priority).await;
        self.run_blocking(move || Ok(permit.run(cost, || operation(&mut rng)))).await
    }

    /// Submits `transaction` once. A block may never take it.
    pub(super) async fn submit_transaction(
        &self,
        transaction: Arc<Transaction>,
    ) -> anyhow::Result<()> {
        let replica = self.replica.clone();
        let submit = move || {
            if let Err(rejection) = replica.submit_transaction(transaction) {
                tracing::debug!(%rejection, "a transaction of this server was refused");
            }
            Ok(())
        };
        self.run_blocking(submit).await
    }

    /// Submits `transaction` again and again, for as long as the committed state would take it.
    pub(super) async fn submit_until_obsolete(
        &self,
        transaction: Transaction,
    ) -> anyhow::Result<()> {
        let transaction = Arc::new(transaction);
        while let Some(tip) = self.replica.get_tip()
            && (tip.ledger)
                .check_transaction(&tip.network, tip.ledger.time_ms, &transaction, |_, _| None)
                .is_ok()
        {
            drop(tip);
            self.submit_transaction(transaction.clone()).await?;
            self.sleep(RESUBMISSION_INTERVAL).await;
        }
        Ok(())
    }
}
