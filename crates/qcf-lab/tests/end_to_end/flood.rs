//! Proof of work on a real cluster, at a tenth of the reference rates.

use serde_json::Value;

use crate::harness::{Lab, expect_exit};

#[test]
fn only_sends_past_the_allowance_pay_and_all_honest_sends_are_saved() {
    let output = Lab::create().run("flood --json --seconds 4 --divisor 10 --cores 1");
    // An honest send without a receipt gives exit code 1.
    expect_exit(&output, 0);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let get_number = |phase: &str, field: &str| report[phase][field].as_f64().unwrap();
    for phase in ["ordinary", "baseline", "bystanders"] {
        assert_eq!(get_number(phase, "paid"), 0.0, "{report}");
    }
    assert!(get_number("hot_spot", "paid") > 0.0, "{report}");
    // The burst of 10 s, and the refill during the 4 s of the phase and one more.
    let free_limit = report["mailbox_allowance_per_s"].as_f64().unwrap() * 15.0;
    assert!(get_number("priced", "free_per_s") * 4.0 <= free_limit, "{report}");
}
