//! Decides when an open stream is *late*. What it owes is then requested from other servers too.

use std::time::Duration;

use qcf_protocol::{ServerIndex, VerifyError, read::MAX_STREAM_RECORD_COUNT};
use tokio::time::Instant;

use super::{
    requests::CallId,
    verifier::{StreamItem, StreamVerifier, Verified},
};
use crate::core::{Conditions, RoundTrips, Stopwatch};

/// A server sends its ranges without a pause. A stream is late once the link has been idle for this
/// long since its last chunk.
const STALL_DELAY: RoundTrips = RoundTrips(3);
/// The limit on all idle time since the first chunk starts at [`STALL_DELAY`], and grows by this much
/// over a stream of the largest size. That allows for the slow start of a new connection between the
/// relay and the server.
const SLOW_START_DELAY: RoundTrips = RoundTrips(4);
/// An attestation takes 1.5 to 2.6 round trips from the server's first chunk, and a block 2.5 to 4.
const FRESH_DELAY: RoundTrips = RoundTrips(4);
/// A fresh checkpoint that has waited behind the stream's records follows them at their pace. It is late
/// after this plus the interval of the last chunks, or after a quarter of the sum on an idle link.
const FRESH_DELAY_AFTER_RECORDS: RoundTrips = RoundTrips(1);

pub struct Stream {
    pub server: ServerIndex,
    pub verifier: StreamVerifier,
    pub is_late: bool,
    pub owed_count_at_opening: u64,
    /// The latest call when this stream opened.
    last_id_at_opening: CallId,
    first_chunk: Stopwatch,
    last_chunk: Stopwatch,
    /// The time between the last two chunks.
    chunk_interval: Duration,
    delivered_count: u64,
}

impl Stream {
    pub fn new(
        server: ServerIndex,
        verifier: StreamVerifier,
        last_id: CallId,
        conditions: &Conditions,
    ) -> Self {
        Self {
            server,
            is_late: false,
            owed_count_at_opening: verifier.count_owed_records(),
            last_id_at_opening: last_id,
            first_chunk: conditions.start_stopwatch(),
            last_chunk: conditions.start_stopwatch(),
            chunk_interval: Duration::ZERO,
            delivered_count: 0,
            verifier,
        }
    }

    /// After an error the stream is of no further use.
    pub fn add_item(
        &mut self,
        item: StreamItem,
        conditions: &Conditions,
    ) -> Result<Option<Verified>, VerifyError> {
        self.chunk_interval = conditions.now - self.last_chunk.start;
        self.last_chunk = conditions.start_stopwatch();
        if !self.verifier.owes_records() {
            // The wait for the fresh checkpoint says nothing about the records that follow it.
            (self.first_chunk, self.is_late) = (self.last_chunk, false);
        }
        let output = self.verifier.verify_item(item)?;
        if let Some(Verified::Page(page)) = &output {
            self.delivered_count += page.get_records().len() as u64;
        }
        Ok(output)
    }

    /// Returns when this stream becomes late, unless it is. `factor` scales the limits on idle time.
    pub fn get_deadline(&self, factor: u32, conditions: &Conditions) -> Option<Instant> {
        let get_delay = |round_trips| conditions.get_hedge_delay(round_trips);
        let deadline = if self.verifier.owes_records() {
            let earned =
                u64::from(SLOW_START_DELAY.0) * self.delivered_count / MAX_STREAM_RECORD_COUNT;
            let trickle_delay = RoundTrips(STALL_DELAY.0 + earned as u32);
            Instant::min(
                conditions.get_expiry(self.last_chunk, factor * get_delay(STALL_DELAY)),
                conditions.get_expiry(self.first_chunk, factor * get_delay(trickle_delay)),
            )
        } else {
            let delay = self.chunk_interval + get_delay(FRESH_DELAY_AFTER_RECORDS);
            let after_records = conditions
                .get_expiry(self.last_chunk, delay / 4)
                .min(self.last_chunk.start + delay);
            after_records.max(self.first_chunk.start + get_delay(FRESH_DELAY))
        };
        (!self.is_late).then_some(deadline)
    }

    /// While other streams keep the link busy, a stalled one has no idle time. It is late once the
    /// stream `id` has delivered its `record_count`, if that was requested after this one opened and
    /// owed as much.
    pub fn mark_if_superseded(&mut self, id: CallId, record_count: u64) {
        self.is_late |= self.verifier.owes_records()
            && self.last_id_at_opening < id
            && self.owed_count_at_opening.max(1) <= record_count;
    }

    /// Returns whether the server has sent records, and all that it owed in time.
    pub fn has_delivered_in_time(&self) -> bool {
        self.delivered_count > 0 && !self.is_late && !self.verifier.owes_records()
    }
}
