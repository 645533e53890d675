//! A simulated exit, which submits each of its groups to random servers until it has the receipts.

use std::collections::{BTreeSet, VecDeque};

use futures::{FutureExt, future::BoxFuture};
use qcf_crypto::ibe::G1Bytes;
use qcf_protocol::{
    Digest, GroupReceipts, LogId, Record, RecordGroup, Rejection, Slot,
    constants::MAX_GROUP_RECORD_COUNT, pass::get_group_window, testing::find_mix_key,
};
use rand::{RngExt, seq::IndexedRandom};

use crate::cluster::{Cluster, USED_MAILBOX_COUNT};

/// A group without receipts then goes to one more server.
const HEDGE_DELAY_MS: u64 = 1500;
const ATTEMPT_TIMEOUT_MS: u64 = 6000;

#[derive(Default)]
pub struct Exit {
    queue: VecDeque<RecordGroup>,
    requests: Vec<GroupRequest>,
    saved_group_ids: BTreeSet<Digest>,
    pub saved_record_count: usize,
}

struct GroupRequest {
    group: RecordGroup,
    server: usize,
    start_ms: u64,
    is_hedged: bool,
    response: BoxFuture<'static, Result<GroupReceipts, Rejection>>,
}

impl Cluster {
    /// Returns slot 0 until that has ended.
    pub fn get_last_ended_slot(&self) -> Slot {
        let number = self.network.get_slot_at(self.get_time_ms()).unwrap().number;
        self.network.get_slot(number.saturating_sub(1)).unwrap()
    }

    pub fn create_record(&mut self, period: u32, expiry_s: u32) -> (LogId, Record) {
        let log = LogId { period, mailbox: self.rng.random_range(0..USED_MAILBOX_COUNT) };
        (log, Record::create_cover(&G1Bytes(self.rng.random()), expiry_s, &mut self.rng))
    }

    pub fn create_group(&mut self, slot: &Slot, record_count: usize) -> RecordGroup {
        let records = (0..record_count).map(|_| self.create_record(slot.period, slot.expiry_s));
        let records = records.collect();
        self.sign_group(slot, records)
    }

    pub fn sign_group(&self, slot: &Slot, records: Vec<(LogId, Record)>) -> RecordGroup {
        RecordGroup::sign(&self.network, slot.number, records, &find_mix_key(&slot.exit))
    }

    /// Releases `count` new records of the slot that ended last.
    pub fn send_bulk_records(&mut self, count: usize) {
        let slot = self.get_last_ended_slot();
        for start in (0..count).step_by(MAX_GROUP_RECORD_COUNT) {
            let group = self.create_group(&slot, MAX_GROUP_RECORD_COUNT.min(count - start));
            self.release_group(group);
        }
    }

    pub fn release_group(&mut self, group: RecordGroup) {
        self.exit.queue.push_back(group);
    }

    pub fn run_exit(&mut self) {
        while !self.exit.queue.is_empty()
            && let Some(server) = self.choose_exit_server()
        {
            let group = self.exit.queue.pop_front().unwrap();
            let submitted = group.clone();
            let replica = self.get_replica(server).unwrap().clone();
            let response = async move { replica.submit_group(submitted).await }.boxed();
            let (start_ms, is_hedged) = (self.get_time_ms(), false);
            self.exit.requests.push(GroupRequest { group, server, start_ms, is_hedged, response });
        }
        for mut request in std::mem::take(&mut self.exit.requests) {
            match (&mut request.response).now_or_never() {
                Some(Ok(receipts)) => self.check_group_receipts(&request.group, receipts),
                Some(Err(Rejection::Expired)) => {}
                None if self.get_time_ms() < request.start_ms + ATTEMPT_TIMEOUT_MS => {
                    if !request.is_hedged && self.get_time_ms() >= request.start_ms + HEDGE_DELAY_MS
                    {
                        request.is_hedged = true;
                        self.exit.queue.push_back(request.group.clone());
                    }
                    self.exit.requests.push(request)
                }
                _ if request.is_hedged => {}
                _ => self.exit.queue.push_front(request.group),
            }
        }
    }

    /// Returns a random server that serves clients, and has less than a window of groups.
    fn choose_exit_server(&mut self) -> Option<usize> {
        let mut servers = self.list_members();
        let window = get_group_window(servers.len());
        servers.retain(|&server| {
            self.exit.requests.iter().filter(|request| request.server == server).count() < window
                && self.get_replica(server).is_some_and(|replica| replica.get_serving_tip().is_ok())
        });
        servers.choose(&mut self.rng).copied()
    }

    /// The history gets the first few receipts, which keeps a large release quick to simulate.
    fn check_group_receipts(&mut self, group: &RecordGroup, receipts: GroupReceipts) {
        let checkpoint = receipts.checkpoint.clone().verify(&self.network).unwrap();
        let receipts = receipts.verify_under(&self.network, checkpoint, group).unwrap();
        receipts.iter().take(8).for_each(|receipt| self.history.record_receipt(receipt));
        self.exit.queue.retain(|queued| queued.pass != group.pass);
        if self.exit.saved_group_ids.insert(group.compute_id()) {
            self.exit.saved_record_count += receipts.len();
        }
    }
}
