//! A small audit: no leak in the real code, and every control caught.

use serde_json::{Value, json};

use crate::harness::{Lab, expect_exit};

#[test]
fn audit_finds_no_leak_and_catches_every_control() {
    let lab = Lab::create();
    let output = lab.run("audit --json --pairs 400 --registration-pairs 100 --crafted-pairs 100 --crafted-records 600 --observer-pairs 40 --sync-pairs 50 --plot plot.svg");
    expect_exit(&output, 0);
    let audit: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(audit["failures"], json!([]));
    assert_eq!(audit["questions"].as_array().unwrap().len(), 18);
    assert_eq!(audit["observers"].as_array().unwrap().len(), 2);
    assert!(audit["seizure"]["scanned_bytes"].as_u64().unwrap() > 100_000, "{audit}");
    let get_largest_download =
        |index: usize| audit["desk_lists"][index]["download_bytes"][2].as_u64().unwrap();
    assert!(get_largest_download(3) * 5 < get_largest_download(0), "{audit}");
    assert!(std::fs::read_to_string(lab.get_path("plot.svg")).unwrap().contains("<polyline"));
}
