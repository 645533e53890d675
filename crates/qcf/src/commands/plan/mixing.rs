//! What mixing costs each server. `docs/operators/capacity.md` states the formulas.

use qcf_protocol::roster::{get_fault_limit, get_quorum};

use super::Arguments;

/// The threshold at which [`ROW_CPU_MS`] was measured: that of 40 servers.
const REFERENCE_THRESHOLD: f64 = 14.0;
/// For one row, over all servers, without AVX-512.
const ROW_CPU_MS: f64 = 43.0;
/// The part of that time which verifies hops, and so grows with the square of the threshold.
const VERIFICATION_FRACTION: f64 = 0.55;
/// Every server checks the work and the proof of each envelope.
const ENVELOPE_CPU_MS: f64 = 0.5;
const ROW_SIZE: f64 = 384.0;
const PROOF_BYTES_PER_ROW: f64 = 84.0;
/// A row's decryption shares, or its plaintext points.
const SHARE_BYTES_PER_ROW: f64 = 352.0;
/// A record with its mailbox, in the transaction of its slice.
const SLICE_BYTES_PER_ROW: f64 = 332.0;
const ENVELOPE_SIZE: f64 = 472.0;
/// A row's 12 decoded points of 160 bytes, for a hop's input and output, and their encodings.
const MEMORY_BYTES_PER_ROW: f64 = 2.0 * (12.0 * 160.0 + ROW_SIZE);
/// A batch is full at this many envelopes for each row of its cover, within the next two limits.
const ENVELOPES_PER_COVER_ROW: f64 = 4.0;
const MIN_BATCH_CAPACITY: f64 = 1024.0;
const MAX_BATCH_ROW_COUNT: f64 = (1 << 19) as f64;

/// The load of mixing at a steady rate of envelopes.
pub struct MixingLoad {
    pub envelopes_per_s: f64,
    pub cover_rows_per_s: f64,
    largest_batch_row_count: f64,
    server_count: usize,
}

impl MixingLoad {
    pub fn new(inputs: &Arguments, mailbox_count: u32, requests_per_s: f64) -> Self {
        let envelopes_per_s = requests_per_s * (1.0 + inputs.replies_per_request);
        let slot_s = f64::from(inputs.slot_s);
        let cover_count = inputs.cover_per_hour * f64::from(mailbox_count) * slot_s / 3600.0;
        let capacity = (ENVELOPES_PER_COVER_ROW * cover_count)
            .min(MAX_BATCH_ROW_COUNT - cover_count)
            .max(MIN_BATCH_CAPACITY);
        let envelope_count = envelopes_per_s * slot_s;
        // Arrivals are Poisson, and a slot without one has no batch.
        let batch_count = (envelope_count / capacity).ceil() * (1.0 - (-envelope_count).exp());
        Self {
            envelopes_per_s,
            cover_rows_per_s: batch_count * cover_count / slot_s,
            largest_batch_row_count: envelope_count.min(capacity) + cover_count,
            server_count: inputs.servers.into(),
        }
    }

    pub fn get_rows_per_s(&self) -> f64 {
        self.envelopes_per_s + self.cover_rows_per_s
    }

    /// Returns the mean for a server while only a quorum runs, like [`Self::get_bytes_per_s`].
    pub fn get_core_count(&self) -> f64 {
        let scale = self.get_threshold() / REFERENCE_THRESHOLD;
        let row_ms = ROW_CPU_MS * scale * (VERIFICATION_FRACTION * (scale - 1.0) + 1.0);
        let server_row_ms = row_ms / get_quorum(self.server_count) as f64;
        (self.get_rows_per_s() * server_row_ms + self.envelopes_per_s * ENVELOPE_CPU_MS) / 1000.0
    }

    /// Returns the egress, which equals the ingress. Every attester is assumed to lack a hop's input.
    pub fn get_bytes_per_s(&self) -> f64 {
        let (threshold, quorum) = (self.get_threshold(), get_quorum(self.server_count) as f64);
        let hop_size = (threshold - 1.0) * (2.0 * ROW_SIZE + PROOF_BYTES_PER_ROW);
        let decryption_size = (threshold - 1.0) * (ROW_SIZE + 2.0 * SHARE_BYTES_PER_ROW);
        let row_size = (threshold * hop_size + decryption_size) / quorum + SLICE_BYTES_PER_ROW;
        self.get_rows_per_s() * row_size + self.envelopes_per_s * ENVELOPE_SIZE
    }

    /// A server computes on one batch at a time.
    pub fn get_memory_bytes(&self) -> f64 {
        self.largest_batch_row_count * MEMORY_BYTES_PER_ROW
    }

    fn get_threshold(&self) -> f64 {
        (get_fault_limit(self.server_count) + 1) as f64
    }
}
