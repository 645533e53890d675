//! What the rest of the process sees of the replica.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use qcf_ceremony::RosterKeys;
use qcf_consensus::leaders::Penalties;
use qcf_protocol::{
    AttestationProof, Change, Checkpoint, CompactTransition, Digest, FreshnessProof, Heads, LogId,
    MailboxQuery, Network, Nonce, NonceProof, Page, PageRequest, Rejection, ServerIndex,
    archive::is_deleted,
    beacon::BeaconProof,
    change::{readiness::ReadinessMap, reshare::ReshareReport},
    mixing::Transaction,
};
use qcf_store::Store;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::{
    State, Status,
    consensus::{candidate::Candidate, proof_cache::ProofCache},
    evidence::EvidenceStore,
    freshness::attester::AttestationReply,
    growth::GrowthMonitor,
    mixing::BlobStore,
    pending::{
        mempool::OutcomeReply,
        nonces::NonceReply,
        upload_batch::{EnvelopeQueueState, UploadBatches},
    },
    status::StatusTimer,
    storage::disk::{omit_damaged, read_page},
    watch,
};
use crate::ledger::{Ledger, StateProof, Summary};

/// The latest checkpoint whose records are readable from the store.
#[derive(Clone)]
pub struct Tip {
    /// Its latest configuration is the one after the checkpoint, or a later one.
    pub network: Arc<Network>,
    pub checkpoint: Checkpoint,
    /// This server's index and keys in the latest roster, if it has them.
    pub membership: Option<(ServerIndex, Arc<RosterKeys>)>,
    pub(crate) ledger: Arc<Ledger>,
    /// The cache of `get_upload_slots`.
    pub(super) upload_slots: OnceLock<Vec<u64>>,
}

/// Every method works on any runtime. The futures wait without a timeout; drop them to give up.
#[derive(Clone)]
pub struct ReplicaHandle {
    pub(super) commands: mpsc::Sender<Command>,
    pub(super) tip: watch::Receiver<Option<Arc<Tip>>>,
    pub(super) status: watch::Receiver<Status>,
    pub(super) status_timer: Arc<StatusTimer>,
    pub(super) store: Arc<Store>,
    pub(super) blobs: Arc<BlobStore>,
    pub(super) proof_cache: Arc<ProofCache>,
    pub(super) evidence: Arc<EvidenceStore>,
    pub(super) growth: Arc<parking_lot::Mutex<GrowthMonitor>>,
    /// Ends the process after a read has failed other than by damage. It is full only if it holds
    /// such an error already.
    pub(super) storage_errors: mpsc::Sender<qcf_store::Error>,
    pub(super) round_trip: Duration,
    /// The zero of the clock by which uploads are scheduled.
    pub(super) clock_origin: Instant,
    pub(super) upload_batches: Arc<UploadBatches>,
}

pub(super) enum Command {
    Submit(Box<Candidate>, OutcomeReply),
    CommitNonce(Nonce, NonceReply),
    AttestNonce(Nonce, AttestationReply),
    ReadEnvelopeQueue(oneshot::Sender<EnvelopeQueueState>),
    /// With the latest arrival time of those that are to be gossiped again.
    RepeatEnvelopes(u64),
    /// A verified change.
    ProposeChange(Box<Change>),
    ListReadiness(Digest, oneshot::Sender<ReadinessMap>),
    /// A verified network, whose latest epoch may be later than the replica's.
    AdoptNetwork(Box<Network>),
    /// The key directory has gained the keys of the current roster.
    ReloadKeys,
}

impl Tip {
    pub fn get_beacon_proof(&self) -> Option<BeaconProof> {
        self.ledger.beacon_proof
    }

    /// Returns whether the ledger has reached the latest configuration of the network.
    pub(crate) fn is_in_latest_epoch(&self) -> bool {
        self.network.get_config_digest(self.network.get_config().epoch)
            == Ok(self.ledger.config_digest)
    }

    /// Returns whether the rules permit `transaction` on this state, unless it repeats an envelope.
    pub(crate) fn takes_transaction(&self, transaction: &Transaction) -> bool {
        let Self { network, ledger, .. } = self;
        ledger.check_transaction(network, ledger.time_ms, transaction, |_, _| None).is_ok()
    }

    pub fn create_reshare_report(&self) -> Option<ReshareReport> {
        self.ledger.get_reshares().create_report(&self.network.get_config().roster)
    }

    /// Describes the pending reshare, or else the one that made the current roster.
    pub fn create_latest_reshare_report(&self) -> Option<ReshareReport> {
        self.create_reshare_report().or_else(|| self.ledger.get_reshares().create_applied_report())
    }

    pub(crate) fn prove_state(&self) -> StateProof {
        StateProof::new(&self.checkpoint, &self.ledger)
    }

    /// Returns what a state transfer starts from.
    pub fn create_summary(&self) -> Summary {
        Summary::new(&self.checkpoint, &self.ledger)
    }

    #[cfg(feature = "fault-injection")]
    pub fn get_ledger(&self) -> &Arc<Ledger> {
        &self.ledger
    }

    /// Returns the leader penalties after this checkpoint.
    pub fn get_penalties(&self) -> &Penalties {
        self.ledger.get_penalties()
    }

    /// Returns the log of `query` in each retained period, oldest first, with its length.
    pub fn list_lengths(&self, query: &MailboxQuery) -> Vec<(LogId, u64)> {
        let logs = self
            .ledger
            .list_tables(query.is_for_archives())
            .filter_map(|period| Some(LogId { period, mailbox: query.get_mailbox(period)? }));
        logs.map(|log| (log, self.ledger.get_length(log))).collect()
    }

    pub fn prove_heads(&self, query: &MailboxQuery) -> Heads {
        let prove_period =
            |period| self.ledger.prove_head(LogId { period, mailbox: query.get_mailbox(period)? });
        let proofs: Option<Vec<_>> =
            self.ledger.list_tables(query.is_for_archives()).map(prove_period).collect();
        Heads { checkpoint: self.checkpoint.clone(), proofs: proofs.unwrap_or_default() }
    }
}

impl ReplicaHandle {
    /// Returns `None` before the first checkpoint.
    pub fn get_tip(&self) -> Option<Arc<Tip>> {
        self.tip.borrow().clone()
    }

    /// Returns the tip unless the server is catching up.
    pub fn get_serving_tip(&self) -> Result<Arc<Tip>, Rejection> {
        let is_serving = self.status.borrow().is_serving;
        self.get_tip().filter(|_| is_serving).ok_or(Rejection::Unavailable)
    }

    pub fn get_status(&self) -> Status {
        let status = self.status.borrow().clone();
        let state = if self.status_timer.has_expired() { State::Recovering } else { status.state };
        Status { state, ..status }
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the first checkpoint that holds `nonce`. The nonce is queued before the future is
    /// polled.
    pub fn commit_nonce(
        &self,
        nonce: Nonce,
    ) -> impl Future<Output = Result<(Arc<Tip>, NonceProof), Rejection>> + use<> {
        let (reply, receiver) = oneshot::channel();
        // A full queue drops `reply`.
        let _ = self.send_command(Command::CommitNonce(nonce, reply));
        async { receiver.await.map_err(|_| Rejection::Overloaded) }
    }

    /// Returns a checkpoint that covers every receipt that is older than `nonce`, by an attestation
    /// or a block, whichever comes first. Both start before the future is polled.
    pub fn prove_freshness(
        &self,
        nonce: Nonce,
    ) -> impl Future<Output = Result<(Arc<Tip>, FreshnessProof), Rejection>> + use<> {
        let (commit, replica) = (self.commit_nonce(nonce), self.clone());
        let (reply, receiver) = oneshot::channel();
        let _ = self.send_command(Command::AttestNonce(nonce, reply));
        let attest_nonce = async move {
            let (in_root, verified) = receiver.await.ok()?;
            let tip =
                replica.wait_for_tip(|tip| verified.is_covered_by(&tip.checkpoint)).await.ok()?;
            Some((
                tip,
                AttestationProof { in_root, attestation: verified.get_attestation().clone() },
            ))
        };
        async move {
            tokio::select! {
                // A block's proof costs the client no pairing check of its own.
                biased;
                Ok((tip, proof)) = commit => Ok((tip, FreshnessProof::Block(proof))),
                Some((tip, proof)) = attest_nonce => Ok((tip, FreshnessProof::Attested(proof))),
                else => Err(Rejection::Overloaded),
            }
        }
    }

    /// Returns the records and the proof of the valid `request`, whose length is that of a tip.
    pub fn read_page(&self, request: &PageRequest) -> Result<Page, Rejection> {
        self.read_store(|store| read_page(store, request))
    }

    /// Returns the transition that starts the epoch of `change`, which another change may have won.
    pub async fn submit_change(&self, change: Box<Change>) -> Result<CompactTransition, Rejection> {
        let (tip, epoch) = (self.get_serving_tip()?, change.proposal.epoch);
        if tip.network.get_transition(epoch).is_none() {
            let is_valid = !change.is_legacy()
                && change.check_time(&tip.network, tip.ledger.time_ms).is_ok()
                && tip.ledger.get_reshares().check_handover(&change).is_ok()
                && change.check_consent(&tip.network.get_config().roster).is_ok()
                && change.verify(&tip.network).is_ok();
            if !is_valid {
                return Err(Rejection::Invalid);
            }
            if change.handover.is_some() && tip.ledger.get_mixing().is_some() {
                // The replica refuses a request that adds nothing to the pending one.
                self.submit_transaction(Arc::new(Transaction::Handover(change.clone())))?;
            }
            self.send_command(Command::ProposeChange(change))?;
        }
        let tip = self.wait_for_tip(|tip| tip.network.get_config().epoch >= epoch).await?;
        tip.network.get_transition(epoch).ok_or(Rejection::Invalid)
    }

    /// Queues the reshare that `change` needs for a block, unless it or a later one is pending.
    pub fn request_reshare(&self, change: Box<Change>) -> Result<(), Rejection> {
        self.submit_transaction(Arc::new(Transaction::Reshare(change))).map(drop)
    }

    /// Returns the latest statement, not verified, of each member of the roster that the proposal
    /// `digest` would hand over to. It is empty unless this server consents to that handover.
    pub async fn list_readiness(&self, digest: Digest) -> Result<ReadinessMap, Rejection> {
        let (reply, receiver) = oneshot::channel();
        self.send_command(Command::ListReadiness(digest, reply))?;
        receiver.await.map_err(|_| Rejection::Overloaded)
    }

    /// Passes on transitions that did not come from a peer. `network` has this server's genesis.
    pub async fn adopt_network(&self, network: Network) {
        let _ = self.commands.send(Command::AdoptNetwork(Box::new(network))).await;
    }

    pub(super) fn send_command(&self, command: Command) -> Result<(), Rejection> {
        self.commands.try_send(command).map_err(|_| Rejection::Overloaded)
    }

    /// Damage makes the read unavailable, and starts a repair. Any other error ends the process.
    pub(crate) fn read_store<T>(
        &self,
        read: impl FnOnce(&Store) -> qcf_store::Result<Option<T>>,
    ) -> Result<T, Rejection> {
        let value = omit_damaged(read(&self.store)).unwrap_or_else(|error| {
            let _ = self.storage_errors.try_send(error);
            None
        });
        value.ok_or(Rejection::Unavailable)
    }

    /// Also returns once the period of `log` is deleted.
    pub(crate) async fn wait_for_length(
        &self,
        log: LogId,
        length: u64,
    ) -> Result<Arc<Tip>, Rejection> {
        self.wait_for_tip(|tip| {
            tip.ledger.get_length(log) >= length
                || tip
                    .ledger
                    .list_periods()
                    .next()
                    .is_some_and(|first| is_deleted(log.period, first))
        })
        .await
    }

    pub(super) async fn wait_for_tip(
        &self,
        is_ready: impl Fn(&Tip) -> bool,
    ) -> Result<Arc<Tip>, Rejection> {
        let mut receiver = self.tip.clone();
        let tip = receiver.wait_for(|tip| tip.as_deref().is_some_and(&is_ready)).await;
        tip.ok().flatten().ok_or(Rejection::Unavailable)
    }
}
