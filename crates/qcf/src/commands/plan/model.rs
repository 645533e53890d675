//! The cost model behind `qcf plan`. `docs/operators/capacity.md` states its formulas.

use qcf_protocol::{
    constants::{CURSOR_ALIGNMENT, RECORD_SIZE, RESPONSE_SIZE},
    mixing::MANIFEST_PART_ENTRY_COUNT,
    read::{INDEX_SIZE, MAX_STREAM_RECORD_COUNT},
    roster::get_quorum,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::Serialize;

use super::{Arguments, mixing::MixingLoad};

/// The fraction of sends that go to reporters, by Zipf(1). The rest are uniform.
const REPORTER_FRACTION: f64 = 0.5;
/// Assignments of reporters to mailboxes are drawn until this many mailboxes are sampled.
const MIN_SAMPLE_COUNT: usize = 16_384;
const MAX_DRAW_COUNT: usize = 64;
/// Stored bytes for each byte of a record: see `docs/development/storage.md`.
const DISK_OVERHEAD: f64 = 1.02;
const RETAINED_PERIOD_COUNT: f64 = 2.0;
const MANIFEST_RECORDS_PER_ROW: f64 = 1.0 / MANIFEST_PART_ENTRY_COUNT as f64;
/// An envelope takes two records, for 140 minutes after its slot at most.
const STORED_ENVELOPE_RECORD_COUNT: f64 = 2.0;
const ENVELOPE_RETENTION_S: f64 = 140.0 * 60.0;
/// For everything but mixing and the page cache.
const SERVER_BASE_MEMORY_BYTES: f64 = 2e9;
/// TCP and TLS to the relay.
const CONNECT_ROUND_TRIPS: f64 = 2.0;
/// From a nonce's arrival at a server to its attestation.
const FRESHNESS_ROUND_TRIPS: f64 = 2.0;
/// A fetch's handshake, request and proofs take the CPU time of this many more bytes.
const FETCH_OVERHEAD_BYTES: f64 = 100e3;
/// The reads, with that overhead, that one core of a server and one relay with 2 cores are planned
/// for. `docs/operators/capacity.md` compares them with measured loads.
const SERVER_CORE_BYTES_PER_S: f64 = 200e6;
const RELAY_BYTES_PER_S: f64 = 150e6;
/// For agreement, attestations, writes and registrations.
const SERVER_BASE_CORE_COUNT: u64 = 1;
const MIN_SERVER_CORE_COUNT: u64 = 2;
/// A client can leave two relays that hide servers.
const MIN_RELAY_COUNT: u64 = 3;

/// The costs of one choice of `mailbox_bits`.
#[derive(Debug, Serialize)]
pub struct Estimate {
    pub mailbox_bits: u8,
    pub mailboxes: u32,
    pub users_per_mailbox: u64,
    pub download_bytes: Percentiles,
    /// Summed over the phone's cores.
    pub phone_cpu_ms: Percentiles,
    pub inbox_wait_ms: Percentiles,
    pub disk_bytes_per_server: u64,
    pub memory_bytes_per_server: u64,
    /// While the phones reconnect, with only a quorum of servers running.
    pub egress_bits_per_s_per_server: u64,
    pub cores_per_server: u64,
    /// Envelopes and cover, at the peak.
    pub mixed_rows_per_s: u64,
    /// The parts of the egress and of the cores that those rows take.
    pub mixing_bits_per_s_per_server: u64,
    pub mixing_cores_per_server: f64,
    /// With 2 cores each.
    pub relay_count: u64,
    pub relay_egress_bits_per_s: u64,
    /// What one desk downloads and decrypts after the time offline. 0 without desks.
    pub desk_download_bytes: u64,
    /// At the peak, while each desk keeps one device online. The other egress figures omit it.
    pub desk_egress_bits_per_s: u64,
}

/// Percentiles over phones, which are uniform over mailboxes.
#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
}

pub fn estimate_costs(inputs: &Arguments, mailbox_bits: u8) -> Estimate {
    let mailbox_count = 1_u32 << mailbox_bits;
    let backlogs = sample_backlogs(inputs, mailbox_count as usize);
    let get_percentiles = |cost: &dyn Fn(f64) -> f64| {
        let get_at = |percent: usize| cost(backlogs[backlogs.len() * percent / 100]).round() as u64;
        Percentiles { p50: get_at(50), p99: get_at(99) }
    };

    let total_download: f64 = backlogs.iter().copied().map(compute_download_bytes).sum();
    let fetches_per_s =
        inputs.get_reconnecting_count() * (1.0 + inputs.reply_mailboxes) / inputs.reconnect_s;
    let read_bytes_per_s = fetches_per_s * total_download / backlogs.len() as f64;
    let quorum = get_quorum(inputs.servers.into()) as f64;
    let cost_bytes_per_s = read_bytes_per_s + fetches_per_s * FETCH_OVERHEAD_BYTES;
    let [peak, mean] = [inputs.send_rate, inputs.get_mean_send_rate()]
        .map(|rate| MixingLoad::new(inputs, mailbox_count, rate));
    let busy_core_count =
        (cost_bytes_per_s / quorum / SERVER_CORE_BYTES_PER_S).ceil() + peak.get_core_count().ceil();
    let egress_bytes_per_s = read_bytes_per_s / quorum + peak.get_bytes_per_s();

    let retention_s = RETAINED_PERIOD_COUNT * inputs.period_days * 86_400.0;
    let envelope_retention_s = ENVELOPE_RETENTION_S + f64::from(inputs.slot_s);
    let stored_count = mean.get_rows_per_s() * retention_s * (1.0 + MANIFEST_RECORDS_PER_ROW)
        + peak.envelopes_per_s * envelope_retention_s * STORED_ENVELOPE_RECORD_COUNT;

    let desk_records_per_s =
        compute_desk_send_rate(inputs) + peak.cover_rows_per_s / f64::from(mailbox_count);
    let desk_download_bytes = compute_download_bytes(desk_records_per_s * inputs.offline_s);
    let desk_bytes_per_s = f64::from(inputs.desks) * desk_records_per_s * RECORD_SIZE as f64;

    Estimate {
        mailbox_bits,
        mailboxes: mailbox_count,
        users_per_mailbox: (inputs.users as f64 / f64::from(mailbox_count)).round() as u64,
        download_bytes: get_percentiles(&compute_download_bytes),
        phone_cpu_ms: get_percentiles(&|record_count| record_count * inputs.pairing_ms),
        inbox_wait_ms: get_percentiles(&|record_count| compute_wait_ms(inputs, record_count)),
        disk_bytes_per_server: (stored_count * RECORD_SIZE as f64 * DISK_OVERHEAD) as u64,
        memory_bytes_per_server: (SERVER_BASE_MEMORY_BYTES + peak.get_memory_bytes()) as u64,
        egress_bits_per_s_per_server: (egress_bytes_per_s * 8.0) as u64,
        cores_per_server: MIN_SERVER_CORE_COUNT
            .max((busy_core_count as u64).saturating_add(SERVER_BASE_CORE_COUNT)),
        mixed_rows_per_s: peak.get_rows_per_s().round() as u64,
        mixing_bits_per_s_per_server: (peak.get_bytes_per_s() * 8.0) as u64,
        mixing_cores_per_server: peak.get_core_count(),
        relay_count: MIN_RELAY_COUNT.max((cost_bytes_per_s / RELAY_BYTES_PER_S).ceil() as u64),
        relay_egress_bits_per_s: (read_bytes_per_s * 8.0) as u64,
        desk_download_bytes: if inputs.desks == 0 { 0 } else { desk_download_bytes as u64 },
        desk_egress_bits_per_s: (desk_bytes_per_s * 8.0) as u64,
    }
}

/// Returns the requests a second to all desks at the peak.
fn compute_desk_send_rate(inputs: &Arguments) -> f64 {
    let reporter_count = inputs.get_reporter_count();
    let desk_fraction = compute_harmonic_sum(inputs.desks.min(reporter_count))
        / compute_harmonic_sum(reporter_count.max(1));
    inputs.send_rate * REPORTER_FRACTION * desk_fraction
}

fn compute_harmonic_sum(count: u32) -> f64 {
    (1..=count).map(|rank| 1.0 / f64::from(rank)).sum()
}

/// Returns the expected number of new records in each sampled mailbox, in ascending order.
fn sample_backlogs(inputs: &Arguments, mailbox_count: usize) -> Vec<f64> {
    let send_count = inputs.send_rate * inputs.offline_s;
    let reporter_count = inputs.get_reporter_count();
    let reporter_sends = if reporter_count == 0 { 0.0 } else { send_count * REPORTER_FRACTION };
    let reply_count = send_count * inputs.replies_per_request;
    let load = MixingLoad::new(inputs, mailbox_count as u32, inputs.send_rate);
    let cover_count = load.cover_rows_per_s * inputs.offline_s;
    let uniform_backlog =
        (send_count - reporter_sends + reply_count + cover_count) / mailbox_count as f64;
    let harmonic_sum = compute_harmonic_sum(reporter_count);

    let draw_count = MIN_SAMPLE_COUNT.div_ceil(mailbox_count).min(MAX_DRAW_COUNT);
    let mut backlogs = vec![uniform_backlog; draw_count * mailbox_count];
    let mut rng = StdRng::seed_from_u64(0);
    for draw in backlogs.chunks_mut(mailbox_count) {
        for rank in inputs.desks.saturating_add(1)..=reporter_count {
            draw[rng.random_range(0..mailbox_count)] +=
                reporter_sends / harmonic_sum / f64::from(rank);
        }
    }
    backlogs.sort_by(f64::total_cmp);
    backlogs
}

/// Counts the records, their alignment and padding, one index for each stream, and two heads.
fn compute_download_bytes(record_count: f64) -> f64 {
    let padded_count = record_count + CURSOR_ALIGNMENT as f64;
    let index_count = (padded_count / MAX_STREAM_RECORD_COUNT as f64).ceil();
    padded_count * RECORD_SIZE as f64 + index_count * INDEX_SIZE as f64 + 2.0 * RESPONSE_SIZE as f64
}

/// Download and decryption overlap each other and the wait for the fresh checkpoint.
fn compute_wait_ms(inputs: &Arguments, record_count: f64) -> f64 {
    let request_ms = 2.0 * (inputs.round_trip_ms + inputs.relay_delay_ms);
    let download_ms = compute_download_bytes(record_count) * 8.0 / (inputs.phone_mbit_s * 1000.0);
    let decryption_ms = record_count * inputs.pairing_ms / f64::from(inputs.phone_cores);
    let freshness_ms = FRESHNESS_ROUND_TRIPS * inputs.round_trip_ms;
    CONNECT_ROUND_TRIPS * inputs.round_trip_ms
        + request_ms
        + download_ms.max(decryption_ms).max(freshness_ms)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Wrapper {
        #[command(flatten)]
        arguments: Arguments,
    }

    fn parse_inputs(options: &str) -> Arguments {
        Wrapper::parse_from(["plan"].into_iter().chain(options.split_whitespace())).arguments
    }

    #[test]
    fn backlogs_sum_to_the_number_of_sends() {
        let backlogs = sample_backlogs(&parse_inputs("--cover-per-hour 0"), MIN_SAMPLE_COUNT);
        assert_eq!(backlogs.iter().sum::<f64>().round(), 1_800_000.0);
    }

    /// The 21st busiest mailbox holds the 21st reporter, 900,000 / (9.5 * 21) records, and more.
    #[test]
    fn reference_deployment_has_a_skewed_download() {
        let estimate = estimate_costs(&parse_inputs(""), 11);
        assert_eq!(estimate.users_per_mailbox, 977);
        assert!((255_000..305_000).contains(&estimate.download_bytes.p50), "{estimate:?}");
        assert!((1_700_000..2_000_000).contains(&estimate.download_bytes.p99), "{estimate:?}");
    }

    #[test]
    fn desks_shorten_the_tail_and_replies_add_to_the_load() {
        let listed = estimate_costs(&parse_inputs("--desks 300"), 11);
        assert!((365_000..425_000).contains(&listed.download_bytes.p99), "{listed:?}");
        let polled = estimate_costs(&parse_inputs("--desks 300 --reply-mailboxes 1"), 11);
        assert_eq!(polled.relay_egress_bits_per_s / 2, listed.relay_egress_bits_per_s);
        assert_eq!((listed.relay_count, polled.relay_count), (14, 27));
        let longer = estimate_costs(&parse_inputs("--desks 300 --offline-s 28800"), 11);
        assert_eq!((listed.cores_per_server, longer.cores_per_server), (4, 6));
        let answered = estimate_costs(&parse_inputs("--desks 300 --replies-per-request 1"), 11);
        // 1.8 million replies in 2,048 mailboxes, and 27 more batches with 8 cover records for each, at 2 ms.
        assert!((answered.phone_cpu_ms.p50 - listed.phone_cpu_ms.p50).abs_diff(1758 + 432) <= 1);
    }

    /// Of 1,800,000 requests, the one reporter gets half, and the first of two a third.
    #[test]
    fn the_desk_mailbox_has_the_requests_to_the_listed_reporters() {
        for (options, expected_count) in [("1 --desks 5", 900_000.0), ("2 --desks 1", 600_000.0)] {
            let inputs = parse_inputs(&format!("--cover-per-hour 0 --reporters {options}"));
            let estimate = estimate_costs(&inputs, 11);
            let expected_bytes = compute_download_bytes(expected_count) as u64;
            assert!(estimate.desk_download_bytes.abs_diff(expected_bytes) <= 1, "{estimate:?}");
            let expected_bits = f64::from(inputs.desks) * expected_count / 3600.0 * 328.0 * 8.0;
            assert!(estimate.desk_egress_bits_per_s.abs_diff(expected_bits as u64) <= 1);
        }
        assert_eq!(estimate_costs(&parse_inputs(""), 11).desk_download_bytes, 0);
    }

    #[test]
    fn uniform_traffic_matches_the_formulas() {
        let inputs = parse_inputs(
            "--reporters 0 --send-rate 1 --offline-s 4096 --cover-per-hour 0 --pairing-ms 2 \
             --phone-cores 1 --relay-delay-ms 0 --mean-send-rate 1 --period-days 1",
        );
        let estimate = estimate_costs(&inputs, 2);
        assert_eq!((estimate.phone_cpu_ms.p50, estimate.phone_cpu_ms.p99), (2048, 2048));
        assert_eq!(estimate.inbox_wait_ms.p99, 400 + 2048);
        let record_count = 2.0 * 86_400.0 * 23.0 / 22.0 + 2.0 * (8400.0 + 1200.0);
        assert_eq!(estimate.disk_bytes_per_server, (record_count * 328.0 * 1.02) as u64);
    }

    /// A slot has 600,000 envelopes in 10 batches, each with 16,384 rows of cover.
    #[test]
    fn reference_peak_is_mixed_on_two_of_four_cores() {
        let estimate = estimate_costs(&parse_inputs(""), 11);
        assert_eq!((estimate.mixed_rows_per_s, estimate.cores_per_server), (637, 4));
        let expected_cores = 636.5 * 0.043 / 27.0 + 500.0 * 0.0005;
        assert!((estimate.mixing_cores_per_server - expected_cores).abs() < 1e-3);
    }

    #[test]
    fn idle_network_mixes_and_stores_nothing() {
        let estimate = estimate_costs(&parse_inputs("--send-rate 0"), 11);
        let Estimate { mixed_rows_per_s, disk_bytes_per_server, cores_per_server, .. } = estimate;
        assert_eq!((mixed_rows_per_s, disk_bytes_per_server, cores_per_server), (0, 0, 2));
    }
}
