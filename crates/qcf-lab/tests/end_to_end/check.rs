use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn exit_code_tells_a_valid_history_from_a_violation_and_a_damaged_file() {
    let lab = Lab::create();
    let events = vec![create_send(0, 0), create_fetch(1500, 0, 9)];
    lab.write_trace("run", json!({"nodes": 4, "users": 1}), events);
    lab.replay("run", "--relay-delay-ms 0");
    let history = std::fs::read_to_string(lab.get_path("run.history.jsonl")).unwrap();
    let check = |text: &str, exit_code| -> Value {
        std::fs::write(lab.get_path("edited.jsonl"), text).unwrap();
        let output = lab.run("check edited.jsonl --json");
        expect_exit(&output, exit_code);
        serde_json::from_slice(&output.stdout).unwrap()
    };

    assert_eq!(check(&history.replace('\n', "\r\n"), 0)["verdicts"][0]["status"], "holds");
    let verdicts = check(&history.replace(r#""outcome":"saved""#, r#""outcome":"refused""#), 1);
    let p5 = &verdicts["verdicts"][4];
    assert_eq!((&p5["promise"], &p5["status"]), (&json!("P5"), &json!("violated")));
    expect_exit(&lab.run("report edited.jsonl --report edited.json"), 1);
    assert!(check(&history[..history.len() - 20], 2).to_string().contains("history line"));
}

/// Release 0.1 wrote this history of four servers, in which one was killed.
#[test]
fn history_of_version_1_is_checked_and_reported() {
    let lab = Lab::create();
    std::fs::write(lab.get_path("old.history.jsonl"), include_str!("version_1.history.jsonl"))
        .unwrap();
    expect_exit(&lab.run("report old.history.jsonl --report old.report.json"), 0);
    let replayed = lab.read_results("old");
    assert_eq!(replayed.run.version, 1);
    expect_no_failure(&replayed, &[("send", 1), ("fetch", 1)]);
    expect_holds(&replayed, &["P1", "P2", "P4", "P5", "P6", "P8", "Time", "Servers"]);
    assert_eq!(replayed.get_verdict("Votes")["status"], "not_exercised");
}
