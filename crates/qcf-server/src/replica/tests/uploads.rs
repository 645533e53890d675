//! What the terms and the uploads of syncs cost a replica.

use std::time::Duration;

use qcf_crypto::meter;
use qcf_protocol::{Parameters, SlotSettings};

use super::Harness;
use crate::replica::testing::Fixture;

/// Runs `test` on a replica that mixes and has a tip.
fn run_with_tip(test: impl FnOnce(&mut Harness)) {
    let parameters = Parameters::new(2).with_server_mixing(SlotSettings::LOCAL);
    Harness::run(Fixture::with_parameters(4, parameters), async |harness| {
        let executed = harness.fixture.build_branch(1).remove(0);
        harness.commit_block(&executed).await;
        test(harness);
    });
}

#[test]
fn only_the_first_terms_under_a_tip_apply_the_rules_to_its_slots() {
    run_with_tip(|harness| {
        let handle = &harness.replica.handle;
        let tip = handle.get_tip().unwrap();
        let measure_offer = || meter::measure(|| handle.create_upload_offer(&tip)).1;
        assert!(measure_offer() > Duration::ZERO);
        assert_eq!(measure_offer(), Duration::ZERO);
    });
}
