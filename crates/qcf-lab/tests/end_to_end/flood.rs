//! Proof of work on a real cluster, at a tenth of the reference rates.

use serde_json::Value;

use crate::harness::{Lab, expect_exit};

#[test]
fn flooder_gets_only_what_it_pays_for_and_all_honest_sends_are_saved() {
    let output = Lab::create().run("flood --json --seconds 4 --divisor 10 --cores 1");
    // An honest send without a receipt gives exit code 1.
    expect_exit(&output, 0);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let get_number = |phase: &str, field: &str| report[phase][field].as_f64().unwrap();
    assert_eq!(get_number("priced", "free_per_s"), 0.0, "{report}");
    assert!(get_number("priced", "paid_per_s") > 0.0, "{report}");
    assert!(get_number("hot_spot", "saved") > 50.0, "{report}");
}
