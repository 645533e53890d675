//! The session's decisions, with scripted items and times.

use std::{collections::BTreeSet, time::Duration};

use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{
    Address, FreshnessProof, LogId, MailboxQuery, MailboxSelector, Nonce, ReadChunk, Record,
    Rejection, ServerIndex,
    mailbox::verify_heads,
    read::{Origin, RangeRequest, StreamProgress},
    testing::TestNetwork,
};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use super::{
    FetchPlan, Freshness,
    requests::{Call, CallId},
    session::{Action, ReadSession},
    verifier::StreamItem,
};
use crate::core::{Conditions, MAX_CALL_DURATION, MailboxHeads, Timing};

const LOG: LogId = LogId { period: 0, mailbox: 0 };
/// The heads, the index and one chunk of records.
const OPENING_ITEM_COUNT: usize = 3;

/// A session among 40 servers, and what it has asked for.
struct Fixture {
    ledger: TestNetwork,
    selector: MailboxSelector,
    session: ReadSession,
    conditions: Conditions,
    start: Instant,
    calls: Vec<StartedCall>,
    relay_exclusion_times_ms: Vec<u128>,
    is_finished: bool,
}

#[derive(Debug)]
struct StartedCall {
    id: CallId,
    time_ms: u128,
    server: ServerIndex,
    call: Call,
    is_canceled: bool,
}

impl Fixture {
    fn new(record_count: usize) -> Self {
        let ledger = TestNetwork::new(4, 0, 0);
        let selector = ledger.network.select_mailbox(&Address::parse("a@example.org").unwrap());
        let conditions = Conditions {
            now: Instant::now(),
            link_time: Duration::ZERO,
            suspended_time: Duration::ZERO,
            queue_time: Duration::ZERO,
            timing: Timing::default(),
            excess: Duration::ZERO,
            is_congested: false,
            has_seen_outage: false,
            server_count: 40,
            fault_limit: 13,
            relay_generation: Some(0),
        };
        let session = ReadSession::new(
            FetchPlan::new(selector.clone()),
            *ledger.network.get_schedule(),
            conditions.start_stopwatch(),
            conditions.now + MAX_CALL_DURATION,
            StdRng::seed_from_u64(0),
        );
        let mut fixture = Self {
            ledger,
            selector,
            session,
            conditions,
            start: conditions.now,
            calls: Vec::new(),
            relay_exclusion_times_ms: Vec::new(),
            is_finished: false,
        };
        fixture.add_records(record_count);
        fixture.run_actions();
        fixture
    }

    fn add_records(&mut self, count: usize) {
        let mut rng = rand::rng();
        let point = Ephemeral::generate(&mut rng).get_point();
        let records = (0..count).map(|_| Record::create_cover(&point, u32::MAX, &mut rng));
        self.ledger.logs.entry(LOG).or_default().extend(records);
        self.ledger.time_ms += 1;
    }

    fn get_time_ms(&self) -> u128 {
        (self.conditions.now - self.start).as_millis()
    }

    fn run_actions(&mut self) {
        let time_ms = self.get_time_ms();
        while !self.is_finished
            && let Some(action) = self.session.take_action(&self.conditions)
        {
            match action {
                Action::Start(id, server, call) => {
                    self.calls.push(StartedCall { id, time_ms, server, call, is_canceled: false })
                }
                Action::Cancel(id) => {
                    self.calls.iter_mut().for_each(|call| call.is_canceled |= call.id == id)
                }
                Action::ExcludeRelay => {
                    self.relay_exclusion_times_ms.push(time_ms);
                    self.conditions.relay_generation = Some(self.relay_exclusion_times_ms.len());
                }
                Action::RecordCongestion => self.conditions.is_congested = true,
                Action::Finish { .. } => self.is_finished = true,
                Action::Report(_) | Action::RecordFault(..) => {}
            }
        }
    }

    /// Lets the link be idle until `time_ms`, or until the session finishes.
    fn wait_until(&mut self, time_ms: u64) {
        let end = self.start + Duration::from_millis(time_ms);
        while !self.is_finished && self.conditions.now < end {
            self.conditions.now = self.session.get_wake_time(&self.conditions).min(end);
            self.session.handle_timeout(&self.conditions);
            self.run_actions();
        }
    }

    /// Returns an honest server's answer to the call at `index`.
    fn create_items(&self, index: usize) -> Vec<StreamItem> {
        let create_range = |range: RangeRequest| {
            self.ledger.create_range(&range).into_iter().map(|chunk| match chunk {
                ReadChunk::Index(index) => StreamItem::Index(index),
                ReadChunk::Records(records) => StreamItem::Records(records),
                chunk => panic!("unexpected {chunk:?}"),
            })
        };
        let (network, nonce) = (&self.ledger.network, Nonce([0; 32]));
        let query = MailboxQuery::new(network, &self.selector);
        let (response, proof) = self.ledger.create_heads(&nonce, &query);
        let checkpoint = response.checkpoint.verify(network).unwrap();
        let heads = verify_heads(network, &checkpoint, &self.selector, response.proofs).unwrap();
        let (length, heads) =
            (heads[0].get_length(), MailboxHeads { checkpoint, heads, nonce: None });
        let mut items = vec![StreamItem::Heads { heads: heads.clone(), start: 0 }];
        match &self.calls[index].call {
            Call::Mailbox(origin) => {
                let range = StreamProgress::new(origin, 0).take_range(LOG, length);
                items.extend(range.into_iter().flat_map(create_range));
                let nonce = Some((nonce, FreshnessProof::Block(proof)));
                items.push(StreamItem::Fresh(MailboxHeads { nonce, ..heads }));
            }
            Call::Range(range) => return create_range(*range).collect(),
            Call::Heads => {}
        }
        items
    }

    fn add_item(&mut self, index: usize, item: Result<StreamItem, Rejection>) {
        assert!(!self.calls[index].is_canceled, "{:?}", self.calls[index]);
        self.session.add_item(self.calls[index].id, item.map_err(Into::into), &self.conditions);
        self.run_actions();
    }

    /// Passes the first `count` items of the honest answer to the call at `index`.
    fn answer_call(&mut self, index: usize, count: usize) {
        for item in self.create_items(index).into_iter().take(count) {
            self.add_item(index, Ok(item));
        }
    }

    fn answer_without_fresh_checkpoint(&mut self, index: usize) {
        self.answer_call(index, self.create_items(index).len() - 1);
    }

    fn list_call_times_ms(&self) -> Vec<u128> {
        self.calls.iter().map(|call| call.time_ms).collect()
    }

    fn list_open_calls(&self) -> Vec<usize> {
        (0..self.calls.len()).filter(|index| !self.calls[*index].is_canceled).collect()
    }

    /// Returns the freshness and the new cursor.
    fn finish(self) -> (Freshness, u64) {
        assert!(self.is_finished);
        let fetched = self.session.finish().unwrap();
        (fetched.freshness, fetched.logs[0].positions.end)
    }
}

fn create_mailbox_call(cursor: u64) -> Call {
    Call::Mailbox(Origin { cursors: [(0, cursor)].into(), ..Origin::default() })
}

#[test]
fn healthy_fetch_makes_one_call() {
    let mut fixture = Fixture::new(100);
    fixture.wait_until(440);
    fixture.answer_call(0, usize::MAX);
    assert_eq!((fixture.calls.len(), fixture.finish()), (1, (Freshness::Fresh, 100)));
}

#[test]
fn server_without_records_is_hedged_by_three_of_which_the_first_with_records_is_kept() {
    let mut fixture = Fixture::new(100);
    fixture.answer_call(0, OPENING_ITEM_COUNT - 1);
    fixture.wait_until(550);
    fixture.answer_call(1, OPENING_ITEM_COUNT - 1);
    assert_eq!(fixture.list_open_calls(), [0, 1, 2, 3]);
    fixture.answer_call(2, OPENING_ITEM_COUNT);
    assert_eq!(fixture.list_open_calls(), [2]);
}

#[test]
fn withheld_fresh_checkpoint_comes_from_the_first_of_three_streams_behind_the_known_head() {
    let mut fixture = Fixture::new(100);
    fixture.answer_without_fresh_checkpoint(0);
    fixture.wait_until(600);
    assert_eq!(fixture.list_call_times_ms(), [0, 400, 400, 400]);
    assert!(fixture.calls[1..].iter().all(|started| started.call == create_mailbox_call(100)));
    assert_eq!(BTreeSet::from_iter(fixture.calls.iter().map(|call| call.server)).len(), 4);

    // Two more servers that withhold it cost no time, although they answer first.
    fixture.add_records(5);
    fixture.answer_without_fresh_checkpoint(1);
    fixture.answer_without_fresh_checkpoint(2);
    fixture.answer_call(3, usize::MAX);
    assert_eq!((fixture.calls.len(), fixture.finish()), (4, (Freshness::Fresh, 105)));
}

#[test]
fn fresh_checkpoint_is_overdue_soon_after_the_records_that_a_slow_link_put_before_it() {
    let mut fixture = Fixture::new(100);
    for item in fixture.create_items(0).into_iter().take(6) {
        fixture.conditions.link_time += Duration::from_secs(3);
        fixture.wait_until(fixture.conditions.link_time.as_millis() as u64);
        fixture.add_item(0, Ok(item));
    }
    fixture.wait_until(19_000);
    assert_eq!(fixture.list_call_times_ms(), [0, 18_775, 18_775, 18_775]);
}

#[test]
fn records_behind_an_old_checkpoint_come_once_and_with_the_fresh_one() {
    let mut fixture = Fixture::new(0);
    fixture.answer_without_fresh_checkpoint(0);
    fixture.add_records(100);
    fixture.add_item(0, Err(Rejection::NoQuorum));
    let mut items = fixture.create_items(2).into_iter().map(Ok);
    items.by_ref().take(OPENING_ITEM_COUNT).for_each(|item| fixture.add_item(2, item));
    assert_eq!(fixture.list_open_calls(), [2]);
    items.for_each(|item| fixture.add_item(2, item));
    assert_eq!((fixture.calls.len(), fixture.finish()), (4, (Freshness::Fresh, 100)));
}

#[test]
fn trickling_stream_is_late_as_soon_as_a_stalled_one_and_stays_until_it_is_replaced() {
    for chunk_times_ms in [&[][..], &[140, 280]] {
        let mut fixture = Fixture::new(200);
        let mut items = fixture.create_items(0).into_iter().map(Ok);
        for time_ms in [0; OPENING_ITEM_COUNT].iter().chain(chunk_times_ms) {
            fixture.wait_until(*time_ms);
            fixture.add_item(0, items.next().unwrap());
        }
        fixture.wait_until(400);
        assert_eq!(fixture.list_call_times_ms(), [0, 300, 300, 300, 300]);
        let start = 32 + 32 * chunk_times_ms.len() as u64;
        let expected_range = RangeRequest { log: LOG, length: 200, start, end: 200 };
        assert_eq!(fixture.calls[1].call, Call::Range(expected_range));
        assert_eq!(fixture.list_open_calls(), [0, 1, 2, 3, 4]);
        fixture.answer_call(1, OPENING_ITEM_COUNT - 1);
        assert_eq!(fixture.list_open_calls(), [1, 2, 3, 4]);
    }
}

#[test]
fn slow_round_trip_and_congestion_lengthen_the_delays() {
    for (excess_ms, is_congested, expected_times_ms) in
        [(5900, false, &[0, 12_200, 12_200, 12_200][..]), (0, true, &[0, 1200, 1200])]
    {
        let mut fixture = Fixture::new(0);
        fixture.conditions.excess = Duration::from_millis(excess_ms);
        fixture.conditions.is_congested = is_congested;
        fixture.answer_without_fresh_checkpoint(0);
        fixture.wait_until(expected_times_ms[1] as u64);
        assert_eq!(fixture.list_call_times_ms(), expected_times_ms);
    }
}

#[test]
fn slow_link_requests_the_next_range_before_a_loss_recovery_can_drain_the_first() {
    let mut fixture = Fixture::new(4096);
    fixture.conditions.excess = Duration::from_millis(500);
    // At 1 Mbit/s, the first stream ends after 5,896 ms.
    for item in fixture.create_items(0) {
        fixture.conditions.now += Duration::from_millis(88);
        fixture.conditions.link_time += Duration::from_millis(88);
        fixture.add_item(0, Ok(item));
    }
    assert_eq!(fixture.list_call_times_ms(), [0, 1496]);
}

#[test]
fn fetch_without_a_quorum_asks_14_servers_for_their_heads_and_ends_stale() {
    let mut fixture = Fixture::new(10);
    fixture.conditions.relay_generation = None;
    fixture.answer_without_fresh_checkpoint(0);
    fixture.wait_until(9000);
    let head_calls = fixture.calls.iter().filter(|started| started.call == Call::Heads);
    assert_eq!(Vec::from_iter(head_calls.map(|call| call.time_ms)), [9000; 14]);
    fixture.add_records(5);
    // The later head, and then its records.
    (0..2).for_each(|_| fixture.answer_call(fixture.calls.len() - 1, usize::MAX));
    fixture.wait_until(60_000);
    assert_eq!((fixture.get_time_ms(), fixture.finish()), (12_000, (Freshness::Stale, 15)));
}

#[test]
fn fetch_without_a_quorum_makes_no_more_calls_on_a_slow_link_than_on_a_fast_one() {
    // The 6 kB of a stream without records take 1.5 s at 32 kbit/s.
    let [fast_count, slow_count] = [0, 1500].map(|transfer_ms| {
        let mut fixture = Fixture::new(0);
        (fixture.conditions.server_count, fixture.conditions.fault_limit) = (7, 2);
        fixture.conditions.relay_generation = None;
        while !fixture.is_finished {
            let Some(&index) = fixture.list_open_calls().first() else {
                fixture.wait_until(fixture.get_time_ms() as u64 + 10);
                continue;
            };
            fixture.conditions.link_time += Duration::from_millis(transfer_ms);
            fixture.wait_until(fixture.get_time_ms() as u64 + transfer_ms);
            fixture.answer_call(index, 1);
            if !fixture.calls[index].is_canceled {
                fixture.add_item(index, Err(Rejection::NoQuorum));
            }
        }
        fixture.calls.len()
    });
    assert!(slow_count <= fast_count, "{slow_count} calls against {fast_count}");
}

#[test]
fn wait_for_admission_extends_the_deadline_and_wait_for_the_servers_does_not() {
    for (has_seen_outage, expected_time_ms) in [(false, 11_000 + 18_000), (true, 12_000)] {
        let mut fixture = Fixture::new(0);
        for queue_time in [6, 11].map(Duration::from_secs) {
            fixture.conditions = Conditions {
                link_time: queue_time,
                queue_time,
                is_congested: true,
                has_seen_outage,
                ..fixture.conditions
            };
            fixture.wait_until(queue_time.as_millis() as u64);
        }
        fixture.wait_until(60_000);
        assert_eq!(fixture.get_time_ms(), expected_time_ms);
    }
}

#[test]
fn relay_is_left_before_it_gets_more_than_f_plus_1_silent_calls() {
    let mut fixture = Fixture::new(0);
    fixture.conditions.fault_limit = 2;
    fixture.wait_until(2600);
    let (first_ms, second_ms) = (fixture.calls[1].time_ms, fixture.calls[1].time_ms + 2000);
    assert_eq!(fixture.relay_exclusion_times_ms, [second_ms]);
    assert_eq!(fixture.list_call_times_ms(), [0, first_ms, first_ms, second_ms, second_ms]);
}
