//! One step of a batch: a hop, or the decryption. It runs until a block ends it, takes this server's
//! turns, and does the jobs of the peers whose turn it is.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use qcf_ceremony::RosterKeys;
use qcf_consensus::{PeerKey, Runtime};
use qcf_mixnet::{BatchContext, DecodedKeySet, DecodedRows, KeyShares, RowList};
use qcf_protocol::{
    Network, ServerIndex, Signers,
    mixing::{BatchId, HopId, Statement, get_threshold},
};
use tokio::sync::{Notify, OnceCell, mpsc};

use super::{
    Environment, JobQuery, JobRequest,
    blobs::OfferedBlob,
    create_abortable,
    jobs::{JobKey, JobOutput, JobTable},
    turns::{list_hop_order, list_slice_order, prefer_connected},
    workers::Priority,
};
use crate::{
    ledger::mixing::{Batch, HopOutput},
    replica::{Tip, time::RoundTrips},
};

const TICK_INTERVAL: RoundTrips = RoundTrips(2.0);
/// Turns pass only within this time of a commit. Without blocks, every server would take its turn.
const MAX_COMMIT_INTERVAL: RoundTrips = RoundTrips(10.0);
/// The pause after every peer has failed to supply a hop's output.
const DOWNLOAD_RETRY_INTERVAL: RoundTrips = RoundTrips(20.0);

pub struct Step<E: Runtime> {
    pub environment: Arc<Environment<E>>,
    pub network: Arc<Network>,
    pub own_index: ServerIndex,
    pub roster_keys: Arc<RosterKeys>,
    pub id: HopId,
    /// As committed when the step began.
    pub batch: Batch,
    pub context: BatchContext,
    pub key_set: DecodedKeySet,
    pub key_holders: Signers,
    pub threshold: usize,
    /// After each, one more server may take its turn.
    pub timeout_ms: u64,
    /// The order of turns for the hop, or for each slice.
    orders: Vec<Vec<ServerIndex>>,
    previous_output: OnceCell<(RowList, OfferedBlob)>,
    pub decoded_input: OnceCell<Arc<DecodedRows>>,
    pub key_shares: OnceCell<Arc<KeyShares>>,
    output_loss: Notify,
}

enum Completion {
    Nothing,
    Job(JobKey, Option<JobOutput>),
}

/// Lends the bytes of a row list or a proof to [`Bytes`].
pub struct BytesOwner<T>(pub T, pub fn(&T) -> &[u8]);

impl<E: Runtime> Step<E> {
    /// Returns `None` if this server has no keys in the roster.
    pub fn new(environment: Arc<Environment<E>>, tip: &Tip, id: BatchId) -> Option<Self> {
        let ((own_index, roster_keys), mixing) =
            (tip.membership.clone()?, tip.ledger.get_mixing()?);
        let batch = mixing.batches.get(&id)?.clone();
        let key = mixing.keys.find_key(batch.key_number)?;
        let (hop, server_count) =
            (batch.get_next_hop(id), tip.network.get_config().roster.members.len());
        let orders = match batch.is_shuffled(&tip.network) {
            true => (0..batch.count_slices())
                .map(|index| list_slice_order(&hop, index, server_count))
                .collect(),
            false => vec![list_hop_order(&hop, &batch.authors, server_count)],
        };
        let timeout_ms = environment.timeouts.lock().get_timeout_ms(batch.count_rows());
        Some(Self {
            network: tip.network.clone(),
            own_index,
            roster_keys,
            id: hop,
            context: id.create_context(&tip.network, batch.key_number),
            key_set: key.public.decode().ok()?,
            key_holders: key.holders,
            threshold: get_threshold(server_count),
            timeout_ms,
            orders,
            previous_output: OnceCell::new(),
            decoded_input: OnceCell::new(),
            key_shares: OnceCell::new(),
            output_loss: Notify::new(),
            batch,
            environment,
        })
    }

    /// Returns only after a storage error.
    pub async fn run(self, mut queries: mpsc::Receiver<JobQuery>) -> anyhow::Result<()> {
        let environment = &self.environment;
        let (mut jobs, mut started_orders) = (JobTable::default(), BTreeSet::new());
        let mut tasks = FuturesUnordered::<BoxFuture<anyhow::Result<Completion>>>::new();
        tasks.push(
            self.report_output_loss().map(|result| result.map(|()| Completion::Nothing)).boxed(),
        );
        let (mut elapsed_ms, mut idle_ms, mut last_height, mut is_probing) = (0, 0, 0, false);
        let mut tick = environment.sleep(RoundTrips(0.0)).boxed();
        loop {
            let turn = elapsed_ms / self.timeout_ms;
            tokio::select! {
                biased;
                Some(completion) = tasks.next() => {
                    if let Completion::Job(key, output) = completion? {
                        jobs.finish_job(&environment.peers, key, output);
                    }
                }
                () = &mut tick => {
                    tick = environment.sleep(TICK_INTERVAL).boxed();
                    let tip = environment.replica.get_tip();
                    let Some((height, batch)) = tip.as_ref().and_then(|tip| {
                        Some((tip.ledger.height, tip.ledger.get_mixing()?.batches.get(&self.id.batch)?))
                    }) else {
                        continue;
                    };
                    for index in (0..self.orders.len() as u32).filter(|index| !batch.appended_slices.contains(index)) {
                        if !started_orders.contains(&index) && self.has_turn(self.own_index, index, turn) {
                            started_orders.insert(index);
                            tasks.push(self.take_turn(index).map(|result| result.map(|()| Completion::Nothing)).boxed());
                        }
                    }
                    // A restart needs the reports of a quorum, which would take as many turns.
                    if turn > 0 && batch.loss_reporters.get_count() > 0 && !std::mem::replace(&mut is_probing, true) {
                        tasks.push(self.load_previous_output().map(|result| result.map(|_| Completion::Nothing)).boxed());
                    }
                    let interval_ms = environment.convert_to_ms(TICK_INTERVAL);
                    idle_ms = if std::mem::replace(&mut last_height, height) == height { idle_ms + interval_ms } else { 0 };
                    if idle_ms <= environment.convert_to_ms(MAX_COMMIT_INTERVAL) {
                        elapsed_ms += interval_ms;
                    }
                }
                Some(query) = queries.recv() => {
                    let Some(sender) = self.find_eligible_sender(&query, turn) else {
                        environment.peers.send_response(query.peer, query.id, None);
                        continue;
                    };
                    let (request, key) = (*query.request, query.request.get_key(sender));
                    jobs.handle_query(&environment.peers, key, query, turn, || {
                        let (job, handle) = create_abortable(self.run_job(sender, request, turn));
                        let finish = move |result: Option<anyhow::Result<_>>| {
                            result.map_or(Ok(Completion::Nothing), |output| Ok(Completion::Job(key, output?)))
                        };
                        tasks.push(job.map(finish).boxed());
                        handle
                    });
                }
            }
        }
    }

    pub fn get_peer_key(&self, server: ServerIndex) -> PeerKey {
        self.network.get_config().roster.members[usize::from(server)].descriptor.identity_key
    }

    pub fn get_priority(&self, is_own: bool) -> Priority {
        Priority::Batch { batch: self.id.batch, is_own }
    }

    /// Returns the servers of the order `index` from this one on, with the connected ones first.
    pub fn list_servers_from_own(&self, index: u32) -> Vec<ServerIndex> {
        let mut order = self.orders[index as usize].clone();
        let own_position = order.iter().position(|server| *server == self.own_index);
        order.rotate_left(own_position.expect("an order has every server"));
        prefer_connected(order, self.list_connected_servers())
    }

    /// Returns the output of the last committed hop, from the disk or from a peer. It waits for as long as
    /// no peer has it.
    pub async fn load_previous_output(&self) -> anyhow::Result<&RowList> {
        let (output, blobs) =
            (self.batch.output.expect("a hop is committed"), &self.environment.replica.blobs);
        let load = async || {
            let store = blobs.clone();
            let rows = match self
                .environment
                .run_blocking(move || Ok(store.load_output(&output.digest)?))
                .await?
            {
                Some(rows) => rows,
                None => self.download_output(output).await?,
            };
            let blob = blobs.offer_blob(
                output.digest,
                Bytes::from_owner(BytesOwner(rows.clone(), RowList::as_bytes)),
            );
            anyhow::Ok((rows, blob))
        };
        Ok(&self.previous_output.get_or_try_init(load).await?.0)
    }

    /// Returns the rows with `digest` that `server` supplies.
    pub async fn download_rows(
        &self,
        server: ServerIndex,
        digest: qcf_protocol::Digest,
        failure_count: u32,
    ) -> anyhow::Result<Option<RowList>> {
        let (peer, size) = (self.get_peer_key(server), RowList::get_size(self.batch.count_rows()));
        let Some(bytes) = self.environment.download_blob(peer, digest, size, failure_count).await
        else {
            return Ok(None);
        };
        self.environment
            .run_blocking(move || {
                Ok(RowList::from_bytes(bytes).ok().filter(|rows| rows.get_digest() == digest))
            })
            .await
    }

    pub fn report_invalid_proof(&self, server: ServerIndex, error: impl std::fmt::Display) {
        tracing::warn!(index = server, batch = %self.id.batch, hop = self.id.index, %error, "a peer sent an invalid proof");
    }

    fn is_decryption(&self) -> bool {
        self.batch.is_shuffled(&self.network)
    }

    fn list_connected_servers(&self) -> Signers {
        let (roster, peers) =
            (&self.network.get_config().roster, self.environment.connected_peers.borrow());
        peers.iter().filter_map(|peer| roster.find_index(peer)).chain([self.own_index]).collect()
    }

    /// Returns whether `server` may be the author, or the combiner of the slice `index`, in `turn`.
    fn has_turn(&self, server: ServerIndex, index: u32, turn: u64) -> bool {
        let Some(order) = self.orders.get(index as usize) else { return false };
        let candidates = order
            .iter()
            .copied()
            .filter(|server| self.is_decryption() || !self.batch.authors.contains(server));
        let candidates = prefer_connected(candidates.collect(), self.list_connected_servers());
        candidates
            .iter()
            .position(|candidate| *candidate == server)
            .is_some_and(|rank| rank as u64 <= turn)
    }

    fn find_eligible_sender(&self, query: &JobQuery, turn: u64) -> Option<ServerIndex> {
        let sender = self.network.get_config().roster.find_index(&query.peer)?;
        // Shares for any rows but those of the last hop would decrypt rows that are not mixed.
        let order_index = match (*query.request, self.is_decryption()) {
            (JobRequest::AttestHop(_), false) => 0,
            (
                JobRequest::CreateShares { slice_index, .. }
                | JobRequest::AttestSlice { slice_index, .. },
                true,
            ) => slice_index,
            _ => return None,
        };
        self.has_turn(sender, order_index, turn).then_some(sender)
    }

    async fn take_turn(&self, order_index: u32) -> anyhow::Result<()> {
        if !self.is_decryption() {
            return self.author_hop().await;
        }
        let mut tips = self.environment.replica.tip.clone();
        let is_appended = |tip: &Option<Arc<Tip>>| {
            let batch =
                tip.as_ref().and_then(|tip| tip.ledger.get_mixing()?.batches.get(&self.id.batch));
            batch.is_none_or(|batch| batch.appended_slices.contains(&order_index))
        };
        tokio::select! {
            biased;
            () = tips.wait_for(is_appended).map(drop) => Ok(()),
            result = self.combine_slice(order_index) => result,
        }
    }

    async fn run_job(
        &self,
        sender: ServerIndex,
        request: JobRequest,
        turn: u64,
    ) -> anyhow::Result<Option<JobOutput>> {
        let failure_count = turn.try_into().unwrap_or(u32::MAX);
        match request {
            JobRequest::AttestHop(hop) => self.attest_hop(sender, hop, failure_count).await,
            JobRequest::CreateShares { slice_index, .. } => self.offer_shares(slice_index).await,
            JobRequest::AttestSlice { slice_index, plaintexts, .. } => {
                self.attest_offered_slice(sender, slice_index, plaintexts, failure_count).await
            }
        }
    }

    async fn download_output(&self, output: HopOutput) -> anyhow::Result<RowList> {
        for failure_count in 0.. {
            let mut sources = self.list_servers_from_own(0).split_off(1);
            let connected = self.list_connected_servers();
            sources.retain(|&server| connected.contains(server));
            sources.sort_by_key(|&server| !output.attesters.contains(server));
            for server in sources {
                if let Some(rows) = self.download_rows(server, output.digest, failure_count).await?
                {
                    return Ok(rows);
                }
            }
            self.output_loss.notify_one();
            self.environment.sleep(DOWNLOAD_RETRY_INTERVAL).await;
        }
        unreachable!("2^32 attempts outlast any step")
    }

    async fn report_output_loss(&self) -> anyhow::Result<()> {
        self.output_loss.notified().await;
        tracing::warn!(batch = %self.id.batch, hop = self.id.index, "no peer supplies the output of the last hop");
        let report = Statement::OutputLost(self.id).sign(
            &self.network,
            self.own_index,
            &self.roster_keys.signing_key,
        );
        self.environment.submit_until_obsolete(report).await
    }
}

impl<T> AsRef<[u8]> for BytesOwner<T> {
    fn as_ref(&self) -> &[u8] {
        self.1(&self.0)
    }
}
