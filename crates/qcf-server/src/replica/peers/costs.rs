//! The prices of the replica's own work. `qcf_crypto::meter` counts the primitives below it, such
//! as hashes and signatures. The test `message_costs` prints the totals beside the real time.

use std::time::Duration;

use qcf_crypto::meter;
use qcf_protocol::CompactTransition;

/// Receiving, decrypting and queueing one message, and the step of the event loop that takes it.
const MESSAGE_COST: Duration = Duration::from_micros(8);
/// Handing one item to a worker thread and taking its result.
const JOB_COST: Duration = Duration::from_micros(30);
/// Copying one record and entering it in the tables of the mempool or a ledger.
const RECORD_COST: Duration = Duration::from_nanos(600);
/// One lookup in a table that may exceed the CPU's caches.
const TABLE_ACCESS_COST: Duration = Duration::from_nanos(100);
/// The reads for the proof and the records of one page, from the page cache.
const PAGE_READ_COST: Duration = Duration::from_micros(20);
const DISK_KIB_COST: Duration = Duration::from_nanos(300);
/// Encrypting and copying 1 KiB in the peer network, in either direction.
const TRANSPORT_KIB_COST: Duration = Duration::from_nanos(1000);

/// Returns what the peer network spent on a message of `size` bytes. That happened on its own
/// tasks, so the cost is charged to the peer without being added to this thread's meter.
pub fn get_transport_cost(size: usize) -> Duration {
    MESSAGE_COST + TRANSPORT_KIB_COST * (size / 1024) as u32
}

pub fn record_response(size: usize) {
    meter::add(get_transport_cost(size));
}

pub fn record_job() {
    meter::add(JOB_COST);
}

pub fn record_records(record_count: usize) {
    meter::add(RECORD_COST * record_count as u32);
}

pub fn record_table_accesses(access_count: usize) {
    meter::add(TABLE_ACCESS_COST * access_count as u32);
}

/// Reading `page_count` pages that hold `size` bytes of records.
pub fn record_disk_reads(page_count: usize, size: usize) {
    meter::add(PAGE_READ_COST * page_count as u32 + DISK_KIB_COST * (size / 1024) as u32);
}

/// Each of its strings is an allocation.
pub fn record_transition_copy(transition: &CompactTransition) {
    record_table_accesses(transition.delta.count_entries());
}
