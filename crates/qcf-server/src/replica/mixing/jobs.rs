//! The work that a hop's author or a slice's combiner asks of its peers, on both sides.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use qcf_consensus::{PeerKey, PeerSender, Runtime};
use qcf_crypto::multisig::Signature;
use qcf_mixnet::CheckShare;
use qcf_protocol::{
    Digest, ServerIndex,
    mixing::{HopId, SignedHop},
};

use super::{AbortOnDrop, blobs::OfferedBlob, step::Step};
use crate::replica::{
    peers::{
        Peers,
        messages::{Query, QueryResponse},
    },
    time::RoundTrips,
};

/// A query is repeated after this long, in case it was lost or its peer has restarted.
const QUERY_TIMEOUT: RoundTrips = RoundTrips(20.0);
/// A peer refuses until it has committed the step's block, and sees that it is the sender's turn.
const RETRY_INTERVAL: RoundTrips = RoundTrips(2.0);
/// More peers are asked this many times within the timeout of a turn.
const HEDGE_COUNT: u64 = 3;
/// Once most have answered, the others get as long again, this much more, and the time of their queues.
const STRAGGLER_DELAY: RoundTrips = RoundTrips(10.0);
/// How long slow transfers can postpone asking more peers, for each row. A link of 1 Mbit/s carries a hop in
/// that time.
const MAX_ROW_TRANSFER_MS: u64 = 4;
const TRANSFER_POLL_INTERVAL: RoundTrips = RoundTrips(5.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JobRequest {
    /// The sender is the author, and offers the output and the proof as blobs.
    AttestHop(SignedHop),
    CreateShares {
        hop: HopId,
        slice_index: u32,
    },
    /// The sender is the combiner, and offers the plaintexts as a blob.
    AttestSlice {
        hop: HopId,
        slice_index: u32,
        plaintexts: BlobReference,
    },
    /// The sender's average lag. It starts no job, and gets no response.
    RecordLag {
        lag_us: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JobResult {
    HopAttested(Signature),
    Shares(BlobReference),
    /// The second signature is that of the claim of the share.
    SliceAttested(Signature, CheckShare, Signature),
}

/// A list of shares or of plaintexts, in Borsh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlobReference {
    pub digest: Digest,
    pub size: u32,
    /// Of the sender's [`SliceClaim`](super::SliceClaim) with that digest.
    pub signature: Signature,
}

pub struct JobQuery {
    pub peer: PeerKey,
    pub id: u64,
    pub request: Box<JobRequest>,
}

/// One job runs for each key, which bounds what a liar can ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKey {
    Hop { author: ServerIndex },
    Shares { slice_index: u32 },
    Slice { slice_index: u32, combiner: ServerIndex },
}

/// The result of a job that has succeeded, with the blob that it refers to.
pub type JobOutput = (JobResult, Option<OfferedBlob>);

/// The jobs of one step that peers have asked for.
#[derive(Default)]
pub struct JobTable(BTreeMap<JobKey, Job>);

struct Job {
    request: JobRequest,
    /// The turn in which it started.
    turn: u64,
    /// The turns until another job may replace it.
    lifetime: u64,
    state: JobState,
    /// The latest query of each peer that waits for the result.
    waiters: BTreeMap<PeerKey, u64>,
}

enum JobState {
    Running { _task: AbortOnDrop },
    Finished(Option<JobOutput>),
}

impl JobRequest {
    pub fn find_hop(&self) -> Option<HopId> {
        match self {
            Self::AttestHop(signed) => Some(signed.statement.hop),
            Self::CreateShares { hop, .. } | Self::AttestSlice { hop, .. } => Some(*hop),
            Self::RecordLag { .. } => None,
        }
    }

    pub fn get_key(&self, sender: ServerIndex) -> JobKey {
        match *self {
            Self::AttestHop(_) => JobKey::Hop { author: sender },
            Self::CreateShares { slice_index, .. } => JobKey::Shares { slice_index },
            Self::AttestSlice { slice_index, .. } => {
                JobKey::Slice { slice_index, combiner: sender }
            }
            Self::RecordLag { .. } => unreachable!("no step gets a request without a hop"),
        }
    }
}

impl JobTable {
    /// Answers `query` now or once its job ends, and calls `start_job` if that is needed. A job that has
    /// failed or is for another request is replaced only in a later `turn`, and that wait doubles each time.
    /// Otherwise f liars could keep this server's threads busy.
    pub fn handle_query(
        &mut self,
        peers: &Peers,
        key: JobKey,
        query: JobQuery,
        turn: u64,
        start_job: impl FnOnce() -> AbortOnDrop,
    ) {
        let request = *query.request;
        let is_replaced = |job: &Job| {
            job.turn + job.lifetime <= turn
                && (job.request != request || matches!(job.state, JobState::Finished(None)))
        };
        if self.0.get(&key).is_none_or(is_replaced) {
            let lifetime = self.0.get(&key).map_or(1, |job| 2 * job.lifetime);
            let state = JobState::Running { _task: start_job() };
            self.0.insert(key, Job { request, turn, lifetime, state, waiters: BTreeMap::new() });
        }
        match self.0.get_mut(&key).filter(|job| job.request == request) {
            Some(Job { state: JobState::Running { .. }, waiters, .. }) => {
                _ = waiters.insert(query.peer, query.id)
            }
            Some(Job { state: JobState::Finished(output), .. }) => {
                send_result(peers, query.peer, query.id, output.as_ref())
            }
            None => send_result(peers, query.peer, query.id, None),
        }
    }

    /// Ends the jobs for the slices `indexes`, and frees their blobs.
    pub fn remove_slices(&mut self, indexes: &BTreeSet<u32>) {
        self.0.retain(|key, _| match key {
            JobKey::Hop { .. } => true,
            JobKey::Shares { slice_index } | JobKey::Slice { slice_index, .. } => {
                !indexes.contains(slice_index)
            }
        });
    }

    pub fn finish_job(&mut self, peers: &Peers, key: JobKey, output: Option<JobOutput>) {
        let job = self.0.get_mut(&key).expect("a job that was replaced is aborted");
        for (peer, id) in std::mem::take(&mut job.waiters) {
            send_result(peers, peer, id, output.as_ref());
        }
        job.state = JobState::Finished(output);
    }
}

impl<E: Runtime> Step<E> {
    /// Returns the result, which is not verified. It never returns if `server` keeps refusing.
    pub async fn request_job(&self, server: ServerIndex, request: JobRequest) -> JobResult {
        let (environment, peer) = (&self.environment, self.get_peer_key(server));
        let timeout = Duration::from_millis(environment.convert_to_ms(QUERY_TIMEOUT));
        loop {
            let (query, pause) =
                (Query::Mixing(Box::new(request)), environment.sleep(RETRY_INTERVAL));
            match environment.peers.send_query(&environment.context, peer, query, timeout).await {
                Some(QueryResponse::Mixing(result)) => return *result,
                _ => pause.await,
            }
        }
    }

    /// Returns the values of f + 1 of `servers`. It asks that many, one more for each that yields `None`,
    /// and twice as many as are missing whenever some are late. Those that fail or are late are penalized.
    /// While no peer has answered, the time of transfers with them counts twice before any is late: on a slow
    /// link, further peers would only divide its rate.
    /// `obtain_value` also gets the number of times that the server has failed.
    pub async fn collect_values<T, F: Future<Output = anyhow::Result<Option<T>>>>(
        &self,
        servers: Vec<ServerIndex>,
        obtain_value: impl Fn(ServerIndex, u32) -> F,
    ) -> anyhow::Result<Vec<(ServerIndex, T)>> {
        let (environment, server_count) = (&self.environment, servers.len());
        let mut unasked = VecDeque::from_iter(servers.into_iter().map(|server| (server, 0)));
        let (mut values, mut running, mut failed) =
            (Vec::new(), FuturesUnordered::new(), Vec::new());
        let create_timer =
            |delay_ms| environment.context.sleep(Duration::from_millis(delay_ms)).boxed();
        let penalize =
            |server| environment.penalties.lock().responders.add_server(server, server_count);
        let (start_ms, interval_ms) = (environment.get_now_ms(), self.timeout_ms / HEDGE_COUNT);
        let (mut timer, mut start_count) = (create_timer(interval_ms), self.threshold);
        let mut awaited = BTreeSet::new();
        let max_transfer_ms = MAX_ROW_TRANSFER_MS * self.batch.count_rows() as u64;
        let (mut poll_timer, mut transfer_ms) =
            (environment.sleep(TRANSFER_POLL_INTERVAL).boxed(), 0);
        while values.len() < self.threshold {
            for (server, failure_count) in
                unasked.drain(..std::mem::take(&mut start_count).min(unasked.len()))
            {
                let value = obtain_value(server, failure_count);
                running.push(async move { (server, failure_count, value.await) });
                awaited.insert(server);
            }
            tokio::select! {
                biased;
                Some((server, failure_count, value)) = running.next() => {
                    awaited.remove(&server);
                    let Some(value) = value? else {
                        penalize(server);
                        failed.push((server, failure_count + 1));
                        start_count = 1;
                        continue;
                    };
                    environment.penalties.lock().responders.remove_server(server);
                    values.push((server, value));
                    let elapsed_ms = environment.get_now_ms().saturating_sub(start_ms);
                    let delay_ms = elapsed_ms + environment.convert_to_ms(STRAGGLER_DELAY) + self.load.get_queue_ms();
                    if values.len() == self.threshold / 2 + 1 && elapsed_ms + delay_ms < interval_ms {
                        timer = create_timer(delay_ms);
                    }
                }
                () = &mut poll_timer => {
                    poll_timer = environment.sleep(TRANSFER_POLL_INTERVAL).boxed();
                    if awaited.iter().any(|&server| self.has_transfer(server)) {
                        transfer_ms = environment.get_now_ms().saturating_sub(start_ms);
                    }
                }
                () = &mut timer => {
                    let elapsed_ms = environment.get_now_ms().saturating_sub(start_ms);
                    if elapsed_ms < max_transfer_ms.min(2 * transfer_ms)
                        && values.iter().all(|(server, _)| *server == self.own_index)
                    {
                        timer = environment.sleep(TRANSFER_POLL_INTERVAL).boxed();
                        continue;
                    }
                    std::mem::take(&mut awaited).into_iter().for_each(penalize);
                    unasked.extend(failed.drain(..));
                    (timer, start_count) = (create_timer(interval_ms), 2 * (self.threshold - values.len()));
                }
            }
        }
        Ok(values)
    }

    /// Returns whether bulk data is on its way to or from `server`.
    fn has_transfer(&self, server: ServerIndex) -> bool {
        let (peers, peer) = (&self.environment.peers, self.get_peer_key(server));
        server != self.own_index
            && (peers.has_unsent_response(&peer) || peers.is_transferring(&peer))
    }
}

fn send_result(peers: &Peers, peer: PeerKey, id: u64, output: Option<&JobOutput>) {
    peers.send_response(
        peer,
        id,
        output.map(|(result, _)| QueryResponse::Mixing(Box::new(*result))),
    );
}
