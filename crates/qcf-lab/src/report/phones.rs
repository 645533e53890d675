//! The bytes of the reference phones, and their waits beside the floor of their link.

use qcf_protocol::constants::RECORD_SIZE;
use serde::Serialize;

use super::{Percentiles, compute_percentiles};
use crate::{
    history::{FetchOutcome, PhoneEntry, Run},
    phone::PhoneLink,
};

/// TCP, TLS and the request.
const LINK_ROUND_TRIP_COUNT: u64 = 3;
/// A packet of 1,500 bytes carries 1,448 bytes of TCP payload.
const PACKET_BYTES_PER_PAYLOAD_BYTE: f64 = 1500.0 / 1448.0;

/// Of the fresh fetches.
#[derive(Debug, Serialize)]
pub struct PhoneDownloads {
    pub phone_records: Percentiles,
    pub phone_record_bytes: Percentiles,
    /// Of IP packets in both directions, the lost ones included.
    pub phone_link_bytes: Percentiles,
    pub phone_floor_ms: Percentiles,
    /// Each phone's wait, in percent of its own floor.
    pub phone_floor_percent: Percentiles,
}

pub fn summarize_downloads(run: &Run, phones: &[PhoneEntry]) -> PhoneDownloads {
    let link = run.trace.reference_phones.unwrap_or_default().link;
    let servers = 0..run.trace.nodes;
    let nearest_ms =
        servers.filter_map(|server| run.trace.regions.get_relay_round_trip_ms(server)).min();
    let server_round_trip_ms = nearest_ms.unwrap_or(run.added_round_trip_ms);
    let get_floor_ms =
        |phone: &PhoneEntry| compute_floor_ms(link, server_round_trip_ms, count_records(phone));
    let summarize = |get_value: &dyn Fn(&PhoneEntry) -> i64| {
        let fresh = phones.iter().filter(|phone| phone.outcome == FetchOutcome::Fresh);
        compute_percentiles(fresh.map(get_value).collect())
    };
    PhoneDownloads {
        phone_records: summarize(&count_records),
        phone_record_bytes: summarize(&|phone| count_records(phone) * RECORD_SIZE as i64),
        phone_link_bytes: summarize(&|phone| phone.link_bytes as i64),
        phone_floor_ms: summarize(&get_floor_ms),
        phone_floor_percent: summarize(&|phone| {
            (phone.call.end_us - phone.call.scheduled_us) / 10 / get_floor_ms(phone).max(1)
        }),
    }
}

fn count_records(phone: &PhoneEntry) -> i64 {
    phone.ranges.iter().map(|range| range.end.saturating_sub(range.start)).sum::<u64>() as i64
}

fn compute_floor_ms(link: PhoneLink, server_round_trip_ms: u64, record_count: i64) -> i64 {
    let bits = record_count as f64 * RECORD_SIZE as f64 * PACKET_BYTES_PER_PAYLOAD_BYTE * 8.0;
    let link_ms = LINK_ROUND_TRIP_COUNT * (link.rtt_ms + link.proxy_rtt_ms);
    (link_ms + server_round_trip_ms) as i64 + (bits / link.mbit_s / 1e3) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floor_is_the_round_trips_and_the_records_at_the_link_rate() {
        assert_eq!(compute_floor_ms(PhoneLink::REFERENCE, 100, 560), 400 + 304);
        assert_eq!(compute_floor_ms(PhoneLink::SLOW, 20, 9000), 1820 + 24_464);
    }
}
