//! The part of a backlog that every server writes into its own logs before block 1.

use std::collections::BTreeMap;

use anyhow::Result;
use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{
    Network, Record,
    constants::{RECORD_SIZE, SLOT_LIFETIME_MS},
};
use qcf_server::InitialLogs;
use rand::{SeedableRng, rngs::StdRng};

use super::workload::Workload;
use crate::trace::Trace;

/// A phone pairs each record's point, whether or not it repeats.
const POINT_COUNT: usize = 64;
/// The mailboxes take turns with this many old records, so their extents alternate on disk as those
/// of a real log do.
const EXTENT_RECORD_COUNT: usize = 32;
const OLD_RECORD_AGE_S: u64 = 86_400;

/// Returns the old records of `trace`, its cover, and cover for each backlog record that no phone
/// decrypts. Each expires as if it had arrived at its time before the founding.
/// The result depends only on the arguments.
pub fn generate_initial_logs(trace: &Trace, network: &Network) -> Result<InitialLogs> {
    let last_expiry_ms = network.get_schedule().start_ms + SLOT_LIFETIME_MS;
    let get_expiry_s =
        move |at_us: i64| (last_expiry_ms.saturating_add_signed(at_us / 1000) / 1000) as u32;
    let Workload { backlog, cover, mailboxes, .. } = Workload::new(trace, network, (0, 1), 0)?;
    let mut send_expiries_s = BTreeMap::<u32, Vec<u32>>::new();
    for record in backlog.into_iter().filter(|record| record.recipient.is_none()) {
        send_expiries_s.entry(record.mailbox).or_default().push(get_expiry_s(record.at_us));
    }
    let expiries_s = mailboxes.into_iter().filter_map(move |mailbox| {
        let mut expiries_s = send_expiries_s.remove(&mailbox).unwrap_or_default();
        expiries_s.extend(cover.list_times_us().map(get_expiry_s));
        expiries_s.sort();
        (!expiries_s.is_empty()).then_some((mailbox, expiries_s))
    });
    let mut rng = StdRng::from_seed(network.get_id().0);
    let points = [(); POINT_COUNT].map(|()| Ephemeral::generate(&mut rng).get_point());
    let mailbox_count = network.get_config().parameters.get_layout(0).get_mailbox_count();
    let old_expiry_s =
        (network.get_schedule().start_ms / 1000 - trace.header.history_s - OLD_RECORD_AGE_S) as u32;
    let extent_count = trace.header.old_records.unwrap_or(0).div_ceil(EXTENT_RECORD_COUNT);
    let mut old_record = Record::create_cover(&points[0], old_expiry_s, &mut rng);
    let mut old_records = (0_u64..).map(move |number| {
        old_record.0[RECORD_SIZE - 8..].copy_from_slice(&number.to_le_bytes());
        old_record
    });
    let old_extents = (0..extent_count)
        .flat_map(move |_| 0..mailbox_count)
        .map(move |mailbox| (mailbox, old_records.by_ref().take(EXTENT_RECORD_COUNT).collect()));
    Ok(Box::new(old_extents.chain(expiries_s.map(move |(mailbox, expiries_s)| {
        let create = |(point, expiry_s)| Record::create_cover(point, expiry_s, &mut rng);
        (mailbox, points.iter().cycle().zip(expiries_s).map(create).collect())
    }))))
}
