//! What a relay sees of the syncs around the end of a request, when the random mailbox is replaced.
//!
//! Both mailboxes get equally many records, so the syncs of a source and of a reader who has never written
//! must have equal requests, times and response sizes.

use std::sync::Arc;

use qcf_protocol::{LogId, Record, Schedule, constants::RECORD_SIZE, testing::START_MS};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    queue::{SLOT_MS, SYNC_INTERVAL_MS, empty_queue, queue, record_sync, run_sync},
    simulation::Simulation,
    user::{DAY_MS, PERIOD_MS, User, create_draft},
};
use crate::{
    Mailbox,
    profile::{OpenRequest, Transaction},
    read::Subscription,
};

/// Its periods end at midnight (UTC), as requests do.
fn create_simulation() -> Arc<Simulation> {
    let schedule = Schedule { start_ms: START_MS.next_multiple_of(DAY_MS), period_ms: PERIOD_MS };
    Simulation::with_schedule((SLOT_MS / 1000) as u32, schedule)
}

/// The syncs before the request's end, and after it.
const SYNC_COUNT: u64 = 8;

struct Observation {
    simulation: Arc<Simulation>,
    reader: User,
    source: User,
    rng: StdRng,
    /// From the end of a slot until its batch is appended.
    mixing_time_ms: u64,
    next_slot: u64,
    /// The source's mailbox has been replaced this often.
    replacement_count: usize,
}

impl Observation {
    /// Starts `SYNC_COUNT` syncs before the time that `select_time_ms` returns for the end of a request that
    /// is sent `send_delay_ms` after the start of the network.
    async fn new(seed: u64, send_delay_ms: u64, select_time_ms: impl Fn(u64) -> u64) -> Self {
        let (simulation, mut rng) = (create_simulation(), StdRng::seed_from_u64(seed));
        let (reader, source) = (User::new(&simulation), User::new(&simulation));
        simulation.advance_time(send_delay_ms);
        queue(&source, &create_draft("tip"));
        empty_queue(&simulation, &source).await;
        let request = source.get_profile().read(|it| it.list::<OpenRequest>()).unwrap().remove(0);
        let end_ms = select_time_ms(request.key.get_capability().get_polling_window().end);
        let next_slot = {
            let mut state = simulation.lock();
            // The request would make one mailbox longer.
            state.finish_batches();
            state.ledger.logs.clear();
            state.ledger.time_ms =
                end_ms - SYNC_COUNT * SYNC_INTERVAL_MS + rng.random_range(0..SYNC_INTERVAL_MS);
            state.ledger.network.get_open_slots(state.ledger.time_ms).start
        };
        for user in [&reader, &source, &reader, &source] {
            run_sync(user).await;
        }
        let mixing_time_ms = rng.random_range(0..2 * SLOT_MS);
        Self { simulation, reader, source, rng, mixing_time_ms, next_slot, replacement_count: 0 }
    }

    /// Half of the batches fill a chunk exactly.
    fn append_batches(&mut self) {
        let ledger = &mut self.simulation.lock().ledger;
        loop {
            let slot = ledger.network.get_mixing_slot(self.next_slot).unwrap();
            if slot.end_ms + self.mixing_time_ms > ledger.time_ms {
                return;
            }
            let mut record = Record([0xff; RECORD_SIZE]);
            record.0[..4].copy_from_slice(&slot.expiry_s.to_le_bytes());
            let (count, step) =
                (self.rng.random_range(1..40), [1, 32][self.rng.random_range(0..2)]);
            for mailbox in 0..2 {
                let log = ledger.logs.entry(LogId { period: slot.period, mailbox }).or_default();
                log.resize((log.len() + count).next_multiple_of(step), record);
            }
            self.next_slot += 1;
        }
    }

    /// Returns the number of syncs in which the two profiles differ.
    async fn count_differences(&mut self) -> usize {
        let mut difference_count = 0;
        for _ in 0..SYNC_COUNT {
            self.simulation.advance_time(SYNC_INTERVAL_MS);
            self.append_batches();
            let mailboxes = self.source.get_profile().list_mailboxes().unwrap();
            let (expected_shape, _) = record_sync(&self.simulation, &self.reader).await;
            let (shape, upload) = record_sync(&self.simulation, &self.source).await;
            assert_eq!(upload.differences, []);
            difference_count += usize::from(shape != expected_shape);
            self.replacement_count +=
                usize::from(self.source.get_profile().list_mailboxes().unwrap() != mailboxes);
        }
        difference_count
    }

    fn delete_request(&self) {
        let profile = self.source.get_profile();
        let mailboxes = profile.list_mailboxes().unwrap();
        profile.delete(&profile.list_outbox().unwrap()[0].get_id()).unwrap();
        assert_ne!(profile.list_mailboxes().unwrap(), mailboxes);
    }
}

/// journal/bugs/fixed/client/clients-3.md
#[tokio::test(start_paused = true)]
async fn syncs_before_and_after_the_end_of_a_request_equal_those_of_an_old_reader() {
    for seed in 0..8 {
        let mut observation = Observation::new(seed, DAY_MS, |end_ms| end_ms).await;
        for _ in 0..2 {
            assert_eq!(observation.count_differences().await, 0, "seed {seed}");
        }
        assert_eq!(observation.replacement_count, 1, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn syncs_after_the_deletion_of_a_request_equal_those_of_an_old_reader() {
    for seed in 0..8 {
        let mut observation = Observation::new(seed, DAY_MS, |end_ms| end_ms - 9 * DAY_MS).await;
        assert_eq!(observation.count_differences().await, 0, "seed {seed}");
        observation.delete_request();
        assert_eq!(observation.count_differences().await, 0, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn request_that_ends_with_a_period_changes_no_sync() {
    for seed in 0..4 {
        let mut observation = Observation::new(seed, 29 * DAY_MS, |end_ms| end_ms).await;
        for _ in 0..2 {
            assert_eq!(observation.count_differences().await, 0, "seed {seed}");
        }
        assert_eq!(observation.replacement_count, 1, "seed {seed}");
    }
}

/// journal/bugs/open/client/replacement-1.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the size of a sync shows another mailbox")]
async fn sync_after_a_replacement_has_the_size_that_the_old_mailbox_would_give() {
    loop {
        let observation = Observation::new(0, DAY_MS, |end_ms| end_ms - 9 * DAY_MS).await;
        let (simulation, source) = (&observation.simulation, &observation.source);
        let get_index = || match source.get_profile().list_mailboxes().unwrap()[..] {
            [Mailbox::Random(prefix)] => {
                simulation.initial_network.get_latest_layout(0).get_mailbox(&prefix.to_selector())
            }
            _ => unreachable!("the source has one mailbox"),
        };
        let mailbox = get_index();
        observation.delete_request();
        if get_index() != mailbox {
            run_sync(source).await;
            simulation.add_invalid_records(LogId { period: 0, mailbox }, 320);
            let ((_, size), _) = record_sync(simulation, source).await;
            return assert!(
                size > 320 * RECORD_SIZE as u64,
                "the size of a sync shows another mailbox"
            );
        }
    }
}

/// The control: the new mailbox is read from the hour of the last check.
#[tokio::test(start_paused = true)]
async fn observer_detects_a_replacement_that_starts_an_hour_early() {
    let mut observation = Observation::new(0, DAY_MS, |end_ms| end_ms - 9 * DAY_MS).await;
    assert_eq!(observation.count_differences().await, 0);
    // A mailbox that a request names starts early enough for any reply.
    let drop_cursors = |transaction: &Transaction| {
        let subscription = transaction.list::<Subscription>()?.remove(0);
        transaction.put(&Subscription { cursors: Default::default(), ..subscription })
    };
    observation.source.get_profile().write(drop_cursors).unwrap();
    assert_eq!(observation.count_differences().await, 1);
}
