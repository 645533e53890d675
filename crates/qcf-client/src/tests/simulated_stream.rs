//! The read streams of the simulated servers.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use qcf_protocol::{
    FreshnessProof, Heads, LogId, ReadChunk, ReadRequest, Rejection, Request, Response,
    read::{CHUNK_RECORD_COUNT, MailboxRequest, RangeRequest, StreamProgress, find_start},
};
use tokio::time::{Instant, sleep, sleep_until};

use super::simulation::{Behavior, ROUND_TRIP, Simulation, State, get_delay};
use crate::transport::{ErrorKind, LinkMeter, TransportError, TransportStream};

struct SimulatedStream {
    simulation: Arc<Simulation>,
    meter: Arc<LinkMeter>,
    behavior: Behavior,
    request_time: Instant,
    ready_chunks: VecDeque<ReadChunk>,
    /// Present until the fresh checkpoint is ready.
    mailbox: Option<(MailboxRequest, StreamProgress)>,
    has_sent_records: bool,
}

/// Answers a request that reached the server at `request_time`.
pub fn open_stream(
    simulation: Arc<Simulation>,
    meter: Arc<LinkMeter>,
    behavior: Behavior,
    request: &ReadRequest,
    request_time: Instant,
) -> TransportStream {
    let (ready_chunks, mailbox) = match (behavior, request) {
        (Behavior::Reject(rejection), _) => (vec![ReadChunk::Rejected(rejection)], None),
        (_, ReadRequest::Range(range)) => (simulation.lock().create_range(behavior, range), None),
        (_, ReadRequest::Mailbox(request)) => {
            let (chunks, progress) = simulation.lock().create_first_chunks(behavior, request);
            (chunks, Some((request.clone(), progress)))
        }
    };
    let ready_chunks = ready_chunks.into();
    let source = SimulatedStream {
        simulation,
        meter,
        behavior,
        request_time,
        ready_chunks,
        mailbox,
        has_sent_records: false,
    };
    let send_chunk =
        |mut source: SimulatedStream| async { Some((source.send_chunk().await?, source)) };
    TransportStream {
        chunks: stream::unfold(source, send_chunk).fuse().boxed(),
        bytes_sent: Request::Read(request.clone()).encode().len() as u64,
        bytes_received: 0,
        is_congested: behavior == Behavior::Queued,
    }
}

impl SimulatedStream {
    async fn send_chunk(&mut self) -> Option<Result<(ReadChunk, u64), TransportError>> {
        if self.ready_chunks.is_empty() {
            self.wait_for_block().await?;
        }
        let chunk = self.ready_chunks.pop_front()?;
        if matches!(chunk, ReadChunk::Records(_)) {
            match (self.behavior, std::mem::replace(&mut self.has_sent_records, true)) {
                (Behavior::WithholdPages, _) | (Behavior::StallStream, true) => {
                    self.pause(Duration::MAX).await
                }
                (Behavior::SlowPages, _) => self.pause(Duration::from_secs(5)).await,
                (Behavior::TrickleStream, true) => self.pause(5 * ROUND_TRIP / 2).await,
                (Behavior::CutStream, true) => {
                    self.meter.record_response();
                    return Some(Err(TransportError {
                        kind: ErrorKind::ServerUnreachable,
                        was_sent: true,
                    }));
                }
                _ => {}
            }
        }
        let size = chunk.encode().len();
        self.simulation.cross_downlink(size, &self.meter).await;
        if self.ready_chunks.is_empty() {
            self.meter.record_response();
        }
        Some(Ok((chunk, size as u64)))
    }

    async fn pause(&self, duration: Duration) {
        self.meter.record_response();
        sleep(duration).await;
    }

    async fn wait_for_block(&mut self) -> Option<()> {
        let (request, mut progress) = self.mailbox.take()?;
        let fresh_request = Request::Fresh(request.nonce, request.query.clone());
        match get_delay(self.behavior, &fresh_request) {
            Some(delay) => sleep_until(self.request_time + delay).await,
            None => std::future::pending().await,
        }
        let mut state = self.simulation.lock();
        let (heads, proof) = match state.answer(self.behavior, &fresh_request)? {
            Response::Fresh(heads, proof, _) => (heads, proof),
            Response::Rejected(rejection) => {
                self.ready_chunks.push_back(ReadChunk::Rejected(rejection));
                return Some(());
            }
            _ => return None,
        };
        let ranges = state.create_ranges(self.behavior, &request, &heads, &mut progress);
        let proof = state.create_attestation.map_or(FreshnessProof::Block(proof), |create_proof| {
            let view = heads.checkpoint.certificate.view;
            FreshnessProof::Attested(create_proof(&state.ledger, &request.nonce, view))
        });
        self.ready_chunks.extend([ReadChunk::Fresh(heads, proof)].into_iter().chain(ranges));
        Some(())
    }
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        self.meter.record_response();
    }
}

impl State {
    fn create_first_chunks(
        &mut self,
        behavior: Behavior,
        request: &MailboxRequest,
    ) -> (Vec<ReadChunk>, StreamProgress) {
        let Some(Response::Heads(heads)) =
            self.answer(behavior, &Request::Head(request.query.clone()))
        else {
            panic!("{behavior:?} shows no heads");
        };
        let mut logs = self.list_lengths(request, &heads).into_iter();
        let first_log = logs.find(|(log, _)| log.period == request.origin.first_period);
        let start = request.origin.time_ms.zip(first_log).map_or(0, |(time_ms, (log, length))| {
            let read_record = |position| Ok::<_, ()>(self.ledger.logs[&log][position as usize]);
            let start = find_start(length, time_ms, read_record).unwrap();
            match behavior {
                Behavior::StartEarly => 0,
                Behavior::StartLate => start + CHUNK_RECORD_COUNT,
                _ => start,
            }
        });
        let mut progress = StreamProgress::new(&request.origin, start);
        let ranges = self.create_ranges(behavior, request, &heads, &mut progress);
        ([vec![ReadChunk::Heads { heads, start }], ranges].concat(), progress)
    }

    fn create_ranges(
        &self,
        behavior: Behavior,
        request: &MailboxRequest,
        heads: &Heads,
        progress: &mut StreamProgress,
    ) -> Vec<ReadChunk> {
        let logs = self.list_lengths(request, heads).into_iter();
        let ranges = logs.filter_map(|(log, length)| progress.take_range(log, length));
        ranges.flat_map(|range| self.create_range(behavior, &range)).collect()
    }

    fn create_range(&self, behavior: Behavior, range: &RangeRequest) -> Vec<ReadChunk> {
        assert!(range.is_valid(), "{range:?}");
        if !self.is_retained(range.log) {
            return vec![ReadChunk::Rejected(Rejection::Unavailable)];
        }
        let mut chunks = self.ledger.create_range(range);
        match (behavior, &mut chunks[1..]) {
            (
                Behavior::Forge,
                [_, ReadChunk::Records(records), ..] | [ReadChunk::Records(records)],
            ) => drop(records.pop()),
            (Behavior::ReorderStream, [_, second, third, ..]) => std::mem::swap(second, third),
            _ => {}
        }
        chunks
    }

    fn list_lengths(&self, request: &MailboxRequest, heads: &Heads) -> Vec<(LogId, u64)> {
        let periods = self.list_queried_periods(&request.query, heads.checkpoint.header.time_ms);
        let logs = periods
            .map(|period| LogId { period, mailbox: request.query.get_mailbox(period).unwrap() });
        logs.zip(heads.proofs.iter().map(|proof| proof.head.length)).collect()
    }
}
