//! A slot or a record is judged by the epoch that was in force for it, whatever later ones have dropped.

use qcf_protocol::{
    Layout, Parameters, Record, Schedule, SlotSettings,
    constants::{RECORD_SIZE, SLOT_LIFETIME_MS},
    mixing::MixingSlot,
    testing::{START_MS, TestNetwork},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const PERIOD_MS: u64 = 12 * SLOT_LIFETIME_MS;

fn create_network() -> TestNetwork {
    let parameters = Parameters::new(3).with_server_mixing(SlotSettings::DEFAULT);
    let schedule = Schedule { start_ms: START_MS, period_ms: PERIOD_MS };
    TestNetwork::with_parameters(4, parameters, schedule, 1)
}

fn create_record(expiry_s: u32) -> Record {
    let mut record = Record([0; RECORD_SIZE]);
    record.0[..4].copy_from_slice(&expiry_s.to_le_bytes());
    record
}

/// Returns the slot at `time_ms`, the mailbox count of its period, and the time of its records.
fn describe_slot(test: &TestNetwork, time_ms: u64) -> (MixingSlot, u32, Option<u64>) {
    let network = &test.network;
    let slot = network.get_mixing_slot(network.get_open_slots(time_ms).start).unwrap();
    let mailbox_count = network.get_latest_layout(slot.period).get_mailbox_count();
    (slot, mailbox_count, create_record(slot.expiry_s).estimate_time_ms(network, slot.period))
}

/// Changes the slots or a future layout, and drops the layouts of deleted periods or replaces them.
fn apply_random_change(test: &mut TestNetwork, rng: &mut StdRng) {
    let mut parameters = test.network.get_config().parameters.clone();
    let periods = test.network.get_schedule().get_retained_periods(test.time_ms);
    let first_period = periods.end() + 2;
    if rng.random() {
        parameters.slot_s = 300 * rng.random_range(1..=6);
    } else if parameters.layouts.last().unwrap().first_period <= *periods.end() {
        let (mailbox_bits, desks) = (rng.random_range(0..6), Default::default());
        parameters.layouts.push(Layout { first_period, mailbox_bits, desks });
    }
    let oldest_period = parameters.get_layout(*periods.start()).first_period;
    parameters.layouts.retain(|layout| layout.first_period >= oldest_period);
    if rng.random() {
        parameters.layouts[0].first_period = 0;
    }
    test.change_parameters(parameters).unwrap();
}

/// journal/bugs/fixed/client/core-103.md, journal/bugs/fixed/client/history-105.md
#[test]
fn later_changes_alter_no_earlier_slot_layout_or_record_time() {
    for seed in 0..8 {
        let (mut test, mut rng) = (create_network(), StdRng::seed_from_u64(seed));
        let mut expected_slots = Vec::new();
        for _ in 0..16 {
            test.time_ms += rng.random_range(0..PERIOD_MS);
            expected_slots.push((test.time_ms, describe_slot(&test, test.time_ms)));
            apply_random_change(&mut test, &mut rng);
            for (time_ms, expected) in &expected_slots {
                assert!(expected.2.is_some_and(|start_ms| start_ms <= *time_ms), "seed {seed}");
                assert_eq!(describe_slot(&test, *time_ms), *expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn record_whose_expiry_no_slot_gives_has_no_time() {
    let test = create_network();
    let (slot, ..) = describe_slot(&test, test.time_ms);
    assert_eq!(create_record(slot.expiry_s + 1).estimate_time_ms(&test.network, 0), None);
}
