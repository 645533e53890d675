use std::collections::BTreeSet;

use proptest::prelude::*;
use qcf_crypto::ibe::G1Bytes;
use qcf_protocol::{
    ChangeError, Layout, LogId, Network, Parameters, Record, RecordGroup, Schedule, Slot,
    SlotError, SlotHistory, SlotSettings, VerifyError, assert_refused,
    codec::{decode, encode},
    constants::{MIX_DRAIN_MS, SLOT_LIFETIME_MS},
    error::Field,
    testing::{START_MS, TestNetwork, create_mix_key, create_mixes},
};
use rand::{SeedableRng, rngs::StdRng};

fn create_network(period_s: u64, mix_count: usize, slot_s: u32) -> TestNetwork {
    let settings = SlotSettings { slot_s, ..SlotSettings::DEFAULT };
    let parameters = Parameters::new(2).with_mixes(create_mixes(mix_count), settings);
    let schedule = Schedule { start_ms: START_MS + 123, period_ms: period_s * 1000 };
    TestNetwork::with_parameters(4, parameters, schedule, 1)
}

fn create_records(slot: &Slot, count: usize) -> Vec<(LogId, Record)> {
    let mut rng = StdRng::seed_from_u64(1);
    let create_record = |mailbox| {
        let record = Record::create_cover(&G1Bytes([0; 48]), slot.expiry_s, &mut rng);
        (LogId { period: slot.period, mailbox }, record)
    };
    (0..slot.mailbox_count).cycle().take(count).map(create_record).collect()
}

#[test]
fn every_ordered_pair_of_mixes_is_a_route_and_one_of_four_is_on_two_in_a_row_at_most() {
    for (mix_count, expected_count) in [(1, 1), (2, 2), (3, 6), (4, 12)] {
        let network = create_network(86_400, mix_count, 600).network;
        let slots = (0..36).map(|number| network.get_slot(number).unwrap());
        let routes: Vec<_> = slots.map(|slot| [slot.entry, slot.exit]).collect();
        assert_eq!(BTreeSet::from_iter(&routes).len(), expected_count);
        assert!(routes.iter().all(|[entry, exit]| (entry == exit) == (mix_count == 1)));
        if mix_count == 4 {
            let has_common_mix = |run: &[[_; 2]]| {
                run[0].iter().any(|key| run.iter().all(|route| route.contains(key)))
            };
            assert!(!routes.windows(3).any(has_common_mix));
        }
    }
}

#[test]
fn a_slot_has_the_period_of_its_end_and_expires_when_that_period_closes_at_the_latest() {
    let network = create_network(86_400, 2, 600).network;
    let describe_slot = |number| {
        let slot = network.get_slot(number).unwrap();
        (slot.period, u64::from(slot.expiry_s) - START_MS / 1000)
    };
    assert_eq!([0, 142, 143].map(describe_slot), [(0, 4200), (0, 86_580), (1, 90_000)]);
    let last_ms = network.get_slot(143).unwrap().end_ms - 1;
    let terms = network.get_work_terms_at(last_ms).unwrap();
    assert_eq!((terms.period, terms.expiry_s), (0, network.get_slot(142).unwrap().expiry_s));
    assert_eq!(network.find_work_terms(0, terms.expiry_s - 1), None);
    assert_eq!(network.get_slot(u64::MAX), Err(SlotError::Unknown { number: u64::MAX }));
}

#[test]
fn upgrade_keeps_the_open_slots_and_gives_every_batch_the_cover_of_both_mixes() {
    for mix_count in [0, 4] {
        let mut test = create_network(86_400, mix_count, 600);
        test.time_ms += 1_000_000;
        let (old, parameters) =
            (test.network.clone(), test.network.get_config().parameters.clone());
        let settings = parameters.get_slot_settings().upgrade_cover(86_400_000);
        let parameters = parameters.with_server_mixing(settings);
        test.change_parameters(parameters.clone()).unwrap();
        let list_slots = |network: &Network| {
            Vec::from_iter((1..9).map(|number| network.get_mixing_slot(number).unwrap()))
        };
        let slots = list_slots(&test.network);
        let lengths_s = Vec::from_iter(slots.iter().map(|it| (it.end_ms - it.start_ms) / 1000));
        assert_eq!(lengths_s, [600, 600, 600, 600, 600, 1200, 1200, 1200]);
        assert!(slots.array_windows().all(|[first, second]| first.end_ms == second.start_ms));
        assert!(slots.iter().all(|it| it.cover_count == 8 * it.mailbox_count), "{slots:?}");
        // A pass of an open slot still counts, and no later slot has a route.
        assert!((1..6).all(|number| test.network.get_slot(number) == old.get_slot(number)));
        assert_eq!(test.network.get_slot(6), Err(SlotError::NoMix));

        test.time_ms += 86_400_000;
        test.change_parameters(Parameters { slot_s: 1800, ..parameters }).unwrap();
        assert_eq!(list_slots(&test.network), slots);
    }
}

#[test]
fn upgrade_keeps_the_privacy_of_any_slot_settings() {
    for (old, period_s, expected) in [
        ((600, 24), 86_400, (1200, 24)),
        ((600, 24), 900, (600, 48)),
        ((300, 60), 86_400, (300, 120)),
        ((1200, 24), 86_400, (1200, 24)),
        ((1, 24), 86_400, (1, 24)),
    ] {
        let create_settings = |(slot_s, cover_per_mailbox_per_hour)| SlotSettings {
            slot_s,
            cover_per_mailbox_per_hour,
            ..SlotSettings::LOCAL
        };
        assert_eq!(create_settings(old).upgrade_cover(period_s * 1000), create_settings(expected));
    }
}

#[test]
fn the_first_mixes_serve_at_once_and_a_removed_one_stays_in_the_history_for_7_days() {
    let legacy = Parameters::create_legacy(1000, 30, 2048);
    let schedule = Schedule { start_ms: START_MS, period_ms: 86_400_000 };
    for mut test in
        [TestNetwork::with_parameters(4, legacy, schedule, 1), create_network(86_400, 0, 600)]
    {
        test.time_ms += 1_000_000;
        assert_eq!(test.network.get_slot_at(test.time_ms), Err(SlotError::NoMix));
        let parameters = test.network.get_config().parameters.clone();
        let with_mixes = |count| {
            parameters.clone().with_mixes(create_mixes(count), SlotSettings::SEPARATE_MIXES)
        };
        test.change_parameters(with_mixes(2)).unwrap();
        assert_eq!(test.network.get_slot_at(test.time_ms).unwrap().number, 1);

        test.change_parameters(with_mixes(1)).unwrap();
        let slots = [5, 6].map(|number| test.network.get_slot(number).unwrap());
        assert_eq!(slots.map(|slot| slot.entry == slot.exit), [false, true]);
        let drained_ms = slots[0].end_ms + SLOT_LIFETIME_MS + MIX_DRAIN_MS;
        for (time_ms, expected_count) in [(drained_ms, 2), (drained_ms + 1, 1)] {
            test.time_ms = time_ms;
            test.change_parameters(with_mixes(1)).unwrap();
            assert_eq!(
                1 + test.network.get_config().slot_history.draining_mixes.len(),
                expected_count
            );
        }
        assert_eq!(test.network.get_slot(5), Ok(slots[0]));
        let history = &test.network.get_config().slot_history;
        assert_eq!(encode(history).len(), encode(&SlotHistory::default()).len());

        let parsed = Network::parse(&test.network.to_toml()).unwrap();
        assert_eq!(parsed.list_transitions(), test.network.list_transitions());
        assert_eq!(
            decode(&encode(&parsed.list_transitions()), usize::MAX),
            Ok(parsed.list_transitions())
        );
    }
}

#[test]
fn a_layout_changes_only_for_a_period_that_no_offered_slot_has() {
    for (lead_s, is_allowed) in [(3001, true), (3000, false)] {
        let mut test = create_network(86_400, 2, 600);
        test.time_ms = test.network.get_schedule().get_period_start_ms(1) - lead_s * 1000;
        let mut parameters = test.network.get_config().parameters.clone();
        parameters.layouts.push(Layout {
            first_period: 1,
            mailbox_bits: 3,
            desks: Default::default(),
        });
        let expected = (!is_allowed).then(|| ChangeError::PeriodStarted { period: 1 }.into());
        assert_eq!(test.change_parameters(parameters).err(), expected);
    }
}

#[test]
fn invalid_slot_parameters_are_refused_with_their_cause() {
    let change = |edit: fn(&mut Parameters)| {
        let mut test = create_network(1000, 2, 600);
        let mut parameters = test.network.get_config().parameters.clone();
        edit(&mut parameters);
        test.change_parameters(parameters)
    };
    assert_refused!(
        change(|parameters| parameters.slot_s = 3601),
        VerifyError::OutOfRange { field: Field::SlotLength, value: 3601, .. }
    );
    assert_refused!(
        change(|parameters| parameters.slot_s = 1001),
        VerifyError::SlotTooLong { slot_s: 1001, period_ms: 1_000_000 }
    );
    assert_refused!(
        change(|parameters| parameters.cover_per_mailbox_per_hour = 200_000),
        VerifyError::OutOfRange { field: Field::PassLimit, value: 1000, .. }
    );
    assert_refused!(
        change(|parameters| parameters.mixes[1] = parameters.mixes[0].clone()),
        VerifyError::Duplicate(Field::MixKey)
    );
    assert_refused!(
        change(|parameters| parameters.mixes[0].address = "mix.example".into()),
        VerifyError::InvalidEndpoint { field: Field::MixAddress, .. }
    );
    assert_refused!(
        change(|parameters| parameters.mixes = create_mixes(17)),
        VerifyError::OutOfRange { field: Field::MixCount, value: 17, .. }
    );
    let mut test = create_network(1000, 2, 600);
    let layouts = test.network.get_config().parameters.layouts.clone();
    let error =
        test.change_parameters(Parameters { layouts, ..Parameters::create_legacy(1, 1, 1) });
    assert_refused!(error, VerifyError::LegacyAfterSlots { epoch: 1 });
    let error = Network::parse(&test.network.to_toml().replace("slot_s = 600\n", "")).unwrap_err();
    assert!(error.to_string().contains("need the field `slot_s`"), "{error}");
}

#[test]
fn a_pass_counts_only_from_the_exit_for_its_network_slot_and_records() {
    let [network, other] = [1, 2].map(|seed| TestNetwork::with_mixes(4, 2, 2, seed).network);
    let records = create_records(&network.get_slot(0).unwrap(), 3);
    let sign_group =
        |index| RecordGroup::sign(&network, 0, records.clone(), &create_mix_key(index));
    let is_valid =
        |group: RecordGroup, network| group.verify_pass(network, &group.compute_id()).is_ok();
    assert!(is_valid(sign_group(1), &network));
    assert!(!is_valid(sign_group(0), &network));
    assert!(!is_valid(sign_group(1), &other));
    assert!(!is_valid(RecordGroup { slot: 2, ..sign_group(1) }, &network));
    assert!(!is_valid(RecordGroup { records: records[1..].to_vec(), ..sign_group(1) }, &network));
}

proptest! {
    #![proptest_config(proptest::test_runner::Config { cases: 48, ..crate::get_seeded_config() })]

    #[test]
    fn no_sequence_of_changes_alters_an_offered_slot_or_the_price_of_an_unexpired_record(
        period_s in prop_oneof![6..400u64, 400..20_000u64],
        changes in prop::collection::vec(
            (prop_oneof![1..200_000u64, 1..5_000_000u64], prop_oneof![1..10u32, 1..3600u32], 1..4usize),
            1..8,
        ),
    ) {
        let mut test = create_network(period_s, 2, 5);
        let (mut slots, mut prices) = (Vec::new(), Vec::new());
        for (delay_ms, slot_s, mix_count) in changes {
            test.time_ms += delay_ms;
            let (network, time_ms) = (&test.network, test.time_ms);
            let current = network.get_slot_at(time_ms).unwrap();
            prop_assert!((current.start_ms..current.end_ms).contains(&time_ms));
            let horizon_ms = network.get_offer_horizon_ms(time_ms);
            let later_slots = (current.number..).map(|number| network.get_slot(number).unwrap());
            let offered: Vec<_> = later_slots.take_while(|slot| slot.end_ms <= horizon_ms).collect();
            prop_assert!(offered.len() >= 2);
            prop_assert!(offered.windows(2).all(|pair| pair[0].end_ms == pair[1].start_ms));
            slots.extend(offered);
            let terms = network.get_work_terms_at(time_ms).unwrap();
            prop_assert!(terms.start_ms <= time_ms && time_ms + 5000 <= u64::from(terms.expiry_s) * 1000);
            prop_assert!(u64::from(terms.expiry_s) * 1000 - terms.start_ms <= network.get_max_record_lifetime_ms());
            prices.push(terms);

            let parameters = network.get_config().parameters.clone();
            let settings = SlotSettings {
                slot_s: slot_s.min(period_s as u32),
                record_difficulty: parameters.record_difficulty + 1,
                ..SlotSettings::DEFAULT
            };
            test.change_parameters(parameters.with_mixes(create_mixes(mix_count), settings)).unwrap();
            for slot in slots.iter().filter(|slot| slot.get_expiry_ms() >= time_ms) {
                prop_assert_eq!(test.network.get_slot(slot.number), Ok(*slot));
            }
            for terms in prices.iter().filter(|terms| u64::from(terms.expiry_s) * 1000 >= time_ms) {
                prop_assert_eq!(test.network.find_work_terms(terms.period, terms.expiry_s), Some(*terms));
            }
        }
    }
}

#[test]
fn largest_layout_has_the_default_cover_for_each_mailbox() {
    let parameters = Parameters::new(15).with_server_mixing(SlotSettings::DEFAULT);
    let schedule = Schedule { start_ms: START_MS, period_ms: 86_400_000 };
    let network = TestNetwork::with_parameters(4, parameters, schedule, 1).network;
    let slot = network.get_mixing_slot(network.get_open_slots(START_MS).start).unwrap();
    assert_eq!((slot.mailbox_count, slot.cover_count), (32_769, 8 * 32_769));
}
