//! One step of a batch: a hop, or the decryption. It runs until a block ends it, takes this server's
//! turns, and does the jobs of the peers whose turn it is.

use std::{collections::BTreeMap, sync::Arc};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use qcf_ceremony::RosterKeys;
use qcf_consensus::{PeerKey, Runtime};
use qcf_mixnet::{BatchContext, DecodedKeySet, DecodedRows, KeySet, KeyShares, RowList, Slice};
use qcf_protocol::{
    Network, ServerIndex, Signers,
    mixing::{BatchId, HopId, Statement, get_threshold},
};
use tokio::sync::{Notify, OnceCell, mpsc};

use super::{
    AbortOnDrop, Environment, JobQuery, JobRequest,
    blobs::OfferedBlob,
    create_abortable,
    download::RowDownload,
    hop::OwnHop,
    jobs::{JobKey, JobOutput, JobTable},
    turns::{StepLoad, Turns, list_hop_order, list_slice_order},
};
use crate::{
    ledger::mixing::{Batch, Hashed, HopOutput},
    replica::{Tip, time::RoundTrips},
};

const TICK_INTERVAL: RoundTrips = RoundTrips(2.0);
/// Turns pass only within this time of a commit. Without blocks, every server would take its turn.
const MAX_COMMIT_INTERVAL: RoundTrips = RoundTrips(10.0);
/// The pause after every peer has failed to supply a hop's output.
const DOWNLOAD_RETRY_INTERVAL: RoundTrips = RoundTrips(20.0);
/// An output is lost after this many downloads in a row in which each attester denied it, sent wrong bytes
/// or was disconnected.
const DENIED_DOWNLOAD_COUNT: u32 = 3;
/// An attester that timed out may be honest, so the output is then lost only after this many downloads in a
/// row without a new slice. That takes two minutes, and one more download in each later attempt.
const STALLED_DOWNLOAD_COUNT: u32 = 5;
const MAX_STALLED_DOWNLOAD_COUNT: u32 = 8;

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
    pub encoded_key_set: Hashed<KeySet>,
    pub key_holders: Signers,
    pub share_number: u64,
    /// The attesters of a hop, or the shares of a slice. A key of a larger roster keeps its threshold.
    pub threshold: usize,
    /// That of the first turns.
    pub timeout_ms: u64,
    pub load: StepLoad,
    /// As the step began. A later report saves no server that stalls from its penalty.
    pub exempt_servers: Signers,
    /// The order of turns for the hop, or for each slice.
    orders: Vec<Vec<ServerIndex>>,
    previous_output: OnceCell<(RowList, OfferedBlob)>,
    pub decoded_input: OnceCell<Arc<DecodedRows>>,
    /// It is kept between this server's turns, so that it shuffles once.
    pub own_hop: OnceCell<OwnHop>,
    /// By index. A server mostly gives shares of a slice and then attests it.
    pub slices: Vec<OnceCell<Arc<Slice>>>,
    pub key_shares: OnceCell<Arc<KeyShares>>,
    pub output_verification: Notify,
    output_loss: Notify,
}

enum Completion {
    Nothing,
    Job(JobKey, Box<Option<JobOutput>>),
}

/// The hop, or one slice that is not appended.
struct Contest {
    turns: Turns,
    own_attempt: Option<AbortOnDrop>,
}

impl<E: Runtime> Step<E> {
    /// Returns `None` if this server has no keys in the roster.
    pub fn new(
        environment: Arc<Environment<E>>,
        tip: &Tip,
        id: BatchId,
        load: StepLoad,
    ) -> Option<Self> {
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
        environment.get_audit_cache().set_key_set(id, &key.public);
        let timeout_ms = environment.timeouts.lock().get_timeout_ms(load);
        let connected = environment.list_connected_servers(&tip.network, own_index);
        Some(Self {
            network: tip.network.clone(),
            own_index,
            roster_keys,
            id: hop,
            context: id.create_context(&tip.network, batch.key_number),
            key_set: key.public.decode().ok()?,
            encoded_key_set: key.public.clone(),
            key_holders: key.holders,
            share_number: key.share_number,
            threshold: match batch.is_shuffled(&tip.network) {
                true => key.public.commitments.len(),
                false => get_threshold(server_count),
            },
            timeout_ms,
            load,
            exempt_servers: environment.list_exempt_servers(&tip.network, connected),
            slices: orders.iter().map(|_| OnceCell::new()).collect(),
            orders,
            previous_output: OnceCell::new(),
            decoded_input: OnceCell::new(),
            own_hop: OnceCell::new(),
            key_shares: OnceCell::new(),
            output_verification: Notify::new(),
            output_loss: Notify::new(),
            batch,
            environment,
        })
    }

    /// Returns only after a storage error.
    pub async fn run(self, mut queries: mpsc::Receiver<JobQuery>) -> anyhow::Result<()> {
        let environment = &self.environment;
        let (mut jobs, mut contests) = (JobTable::default(), self.create_contests());
        let mut tasks = FuturesUnordered::<BoxFuture<anyhow::Result<Completion>>>::new();
        tasks.push(
            self.report_output_loss().map(|result| result.map(|()| Completion::Nothing)).boxed(),
        );
        let first_author = self.find_next_author(None);
        if first_author.and_then(|it| self.find_next_author(Some(it))) == Some(self.own_index) {
            let preparation = self.prepare_next_hop();
            tasks.push(preparation.map(|result| result.map(|()| Completion::Nothing)).boxed());
        }
        let (mut elapsed_ms, mut idle_ms, mut last_height, mut is_probing) = (0, 0, 0, false);
        let mut tick = environment.sleep(RoundTrips(0.0)).boxed();
        loop {
            let turn = elapsed_ms / self.timeout_ms;
            tokio::select! {
                biased;
                Some(completion) = tasks.next() => {
                    if let Completion::Job(key, output) = completion? {
                        jobs.finish_job(&environment.peers, key, *output);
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
                    jobs.remove_slices(&batch.appended_slices);
                    contests.retain(|index, _| !batch.appended_slices.contains(index));
                    let connected = self.list_connected_servers();
                    for (&index, Contest { turns, own_attempt }) in &mut contests {
                        self.advance_turns(turns, elapsed_ms, connected);
                        if !turns.is_active(self.own_index) {
                            *own_attempt = None;
                        } else if own_attempt.is_none() {
                            let (task, handle) = create_abortable(self.take_turn(index));
                            tasks.push(task.map(|result| result.transpose().map(|_| Completion::Nothing)).boxed());
                            *own_attempt = Some(handle);
                        }
                    }
                    // The download outlasts a turn. A restart needs the reports of a quorum, which would take
                    // as many turns.
                    let needs_output = contests.values().any(|contest| contest.own_attempt.is_some())
                        || (turn > 0 && batch.loss_reporters.get_count() > 0);
                    if needs_output && self.batch.output.is_some() && !std::mem::replace(&mut is_probing, true) {
                        tasks.push(self.load_previous_output().map(|result| result.map(|_| Completion::Nothing)).boxed());
                    }
                    let interval_ms = environment.convert_to_ms(TICK_INTERVAL);
                    idle_ms = if std::mem::replace(&mut last_height, height) == height { idle_ms + interval_ms } else { 0 };
                    let is_waiting = self.is_decryption() && !self.is_appendable(tip.as_deref());
                    if !is_waiting && idle_ms <= environment.convert_to_ms(MAX_COMMIT_INTERVAL) {
                        elapsed_ms += interval_ms;
                    }
                }
                Some(query) = queries.recv() => {
                    let Some(sender) = self.find_eligible_sender(&query, &contests) else {
                        environment.peers.send_response(query.peer, query.id, None);
                        continue;
                    };
                    let (request, key) = (*query.request, query.request.get_key(sender));
                    jobs.handle_query(&environment.peers, key, query, turn, || {
                        let (job, handle) = create_abortable(self.run_job(sender, request, turn));
                        let finish = move |result: Option<anyhow::Result<_>>| {
                            result.map_or(Ok(Completion::Nothing), |output| Ok(Completion::Job(key, Box::new(output?))))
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

    /// Returns this server, and then the others in the order in which it asks them for the hop or for the
    /// slice `index`. The last hop's attesters have just answered in time, and hold the next hop's input.
    /// The next hop's author precedes them, since it needs this hop's output in any case.
    pub fn list_responders(&self, index: u32) -> Vec<ServerIndex> {
        let mut order = self.orders[index as usize].clone();
        let own_position = order.iter().position(|server| *server == self.own_index);
        order.rotate_left(own_position.expect("an order has every server"));
        let next_author = self.find_next_author(Some(self.own_index));
        let exempt = self.list_exempt_servers();
        let (connected, penalties) =
            (self.list_connected_servers(), self.environment.penalties.lock());
        let [responders, authors, combiners] =
            [&penalties.responders, &penalties.authors, &penalties.combiners]
                .map(|it| it.list_servers());
        let is_preferred = |server| match self.is_decryption() {
            // A server that was not ready in time may hold shares all the same.
            true => self.key_holders.contains(server),
            false => self.batch.output.is_some_and(|output| output.attesters.contains(server)),
        };
        order[1..].sort_by_key(|&it| {
            let is_penalized = authors.contains(it) || combiners.contains(it);
            let preference = (Some(it) != next_author, !is_preferred(it), is_penalized);
            (!connected.contains(it), responders.contains(it), exempt.contains(it), preference)
        });
        order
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
            let blob = blobs.offer_rows(&rows);
            anyhow::Ok((rows, blob))
        };
        Ok(&self.previous_output.get_or_try_init(load).await?.0)
    }

    /// Returns whether the next block would take the slices of this batch.
    pub fn is_appendable(&self, tip: Option<&Tip>) -> bool {
        let find_batch = |tip: &Tip| {
            tip.ledger.get_mixing()?.find_decryptable_batch(&tip.network, tip.ledger.time_ms)
        };
        tip.and_then(find_batch) == Some(self.id.batch)
    }

    fn is_decryption(&self) -> bool {
        self.batch.is_shuffled(&self.network)
    }

    /// Returns the server whose turn comes first in this hop, or in the next one if `author` takes this one.
    fn find_next_author(&self, author: Option<ServerIndex>) -> Option<ServerIndex> {
        let (connected, exempt) = (self.list_connected_servers(), self.list_exempt_servers());
        let penalized = self.environment.penalties.lock().authors.list_servers();
        let authors = Vec::from_iter(self.batch.authors.iter().copied().chain(author));
        let server_count = self.network.get_config().roster.members.len();
        let order = (authors.len() < self.threshold)
            .then(|| list_hop_order(&self.id, &authors, server_count))?;
        order
            .into_iter()
            .filter(|&it| !exempt.contains(it))
            .find(|&it| connected.contains(it) && !penalized.contains(it) && !authors.contains(&it))
    }

    pub fn list_connected_servers(&self) -> Signers {
        self.environment.list_connected_servers(&self.network, self.own_index)
    }

    fn list_exempt_servers(&self) -> Signers {
        self.environment.list_exempt_servers(&self.network, self.list_connected_servers())
    }

    fn create_contests(&self) -> BTreeMap<u32, Contest> {
        let create_contest = |order: &Vec<ServerIndex>| {
            let mut order = order.clone();
            order.retain(|server| self.is_decryption() || !self.batch.authors.contains(server));
            Contest { turns: Turns::new(order), own_attempt: None }
        };
        (0..).zip(self.orders.iter().map(create_contest)).collect()
    }

    /// No block names a combiner, so each server penalizes those whose turn has timed out for it.
    fn advance_turns(&self, turns: &mut Turns, elapsed_ms: u64, connected: Signers) {
        let mut penalties = self.environment.penalties.lock();
        let mut penalized = penalties.authors.list_servers();
        self.exempt_servers.iter().for_each(|it| penalized.insert(it));
        if self.is_decryption() {
            penalties.combiners.list_servers().iter().for_each(|it| penalized.insert(it));
        }
        if let Some(server) = turns.advance(elapsed_ms, self.timeout_ms, connected, penalized)
            && self.is_decryption()
        {
            penalties.combiners.add_server(server, self.network.get_config().roster.members.len());
        }
    }

    fn find_eligible_sender(
        &self,
        query: &JobQuery,
        contests: &BTreeMap<u32, Contest>,
    ) -> Option<ServerIndex> {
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
        contests.get(&order_index)?.turns.is_eligible(sender).then_some(sender)
    }

    async fn take_turn(&self, order_index: u32) -> anyhow::Result<()> {
        match self.is_decryption() {
            true => self.combine_slice(order_index).await,
            false => self.author_hop().await,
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
            JobRequest::RecordLag { .. } => Ok(None),
        }
    }

    async fn download_output(&self, output: HopOutput) -> anyhow::Result<RowList> {
        let mut download = RowDownload::new(output.digest, self.batch.count_rows());
        let (mut denied_count, mut stalled_count) = (0, 0);
        let max_stalled_count =
            STALLED_DOWNLOAD_COUNT.saturating_add(self.id.attempt).min(MAX_STALLED_DOWNLOAD_COUNT);
        for failure_count in 0.. {
            let missing_count = download.count_missing_slices();
            let (mut servers, connected) =
                (self.list_responders(0).split_off(1), self.list_connected_servers());
            servers.retain(|&server| connected.contains(server));
            servers.sort_by_key(|&server| !output.attesters.contains(server));
            let sources =
                Vec::from_iter(servers.into_iter().map(|server| self.get_peer_key(server)));
            if let Some(rows) = download.run(&self.environment, &sources, failure_count).await? {
                return Ok(rows);
            }
            let is_late = |server| download.has_timed_out(&self.get_peer_key(server));
            denied_count = if output.attesters.iter().any(is_late) { 0 } else { denied_count + 1 };
            stalled_count += 1;
            if download.count_missing_slices() < missing_count {
                (denied_count, stalled_count) = (0, 0);
            }
            // A report cannot be withdrawn, and a quorum of them discards every hop.
            if denied_count >= DENIED_DOWNLOAD_COUNT || stalled_count >= max_stalled_count {
                self.output_loss.notify_one();
            }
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
