use qcf::cluster::{Layout, PortRange, count_running};
use qcf_lab::history::{Entry, FetchOutcome, SendOutcome};
use qcf_lab::replay::plan::Plan;
use serde_json::json;

use crate::harness::*;

fn expect_no_failure(replayed: &Replayed, expected_counts: &[(&str, usize)]) {
    let report = &replayed.report;
    for (operation, count) in expected_counts {
        let summary = &report[operation];
        assert_eq!(
            (&summary["count"], &summary["failed"]),
            (&json!(count), &json!(0)),
            "{operation}"
        );
    }
    assert_eq!(report["crashes"], json!([]));
    for entry in &replayed.entries {
        if let Entry::Server(server) = entry {
            assert_eq!(server.error, None);
        }
    }
}

#[test]
fn sampled_phones_decrypt_the_backlog_while_every_action_is_applied() {
    let lab = Lab::create();
    let mut events: Vec<_> = (0..30).map(|index| create_send(index * 200, index % 4)).collect();
    events.extend([
        create_fetch(0, 0, 100),
        create_fetch(0, 1, 25),
        create_register(0, 9),
        create_fetch(1, 9, 0),
        create_fault(500, "kill", json!("leader")),
        create_fault(600, "rollback", json!("leader")),
        create_fault(700, "restart", json!("leader")),
        create_fault(1500, "isolate", json!([6])),
        create_fault(2500, "heal", json!([6])),
        create_fault(3000, "pause", json!([6])),
        create_fault(4000, "resume", json!([6])),
        create_fault(4500, "kill", json!([6])),
        create_fault(4600, "wipe", json!([6])),
        create_fault(4700, "restart", json!([6])),
    ]);
    // With one user, the whole backlog is for user 0.
    let header = json!({"nodes": 7, "users": 1, "history_s": 100, "history_rate": 2});
    lab.write_trace("faults", header, events);
    let replayed = lab.replay("faults", "--rtt-ms 40 --relay-delay-ms 0");

    expect_no_failure(&replayed, &[("send", 30), ("fetch", 3), ("inbox", 3), ("register", 1)]);
    assert!(replayed.report["submit"]["p50_ms"].as_f64().unwrap() > 2.0 * 40.0);
    let faults = replayed.report["faults"].as_array().unwrap().iter();
    let actions: Vec<_> = (faults.filter(|fault| fault["scheduled_us"] != 0))
        .map(|fault| fault["action"].as_str().unwrap())
        .collect();
    assert_eq!(
        actions.join(" "),
        "kill rollback restart isolate heal pause resume kill wipe restart"
    );
    for entry in &replayed.entries {
        let Entry::Fetch(fetch) = entry else { continue };
        let messages = &fetch.inbox.as_ref().unwrap().messages;
        let notice_count = messages.iter().filter(|message| message.is_notice).count();
        match fetch.call.address.as_str() {
            "user0@example.org" => assert!(messages.len() - notice_count >= 200),
            "user1@example.org" => assert!(fetch.ranges[0].cursor >= 150),
            _ => assert_eq!(notice_count, 1),
        }
    }
    let layout = Layout::new(&lab.get_path("cluster")).unwrap();
    assert_eq!(count_running(&layout.list_processes()).unwrap(), 0);
}

#[test]
fn partition_without_a_quorum_refuses_sends_and_labels_fetches_stale() {
    let lab = Lab::create();
    let events = vec![
        create_fault(0, "isolate", json!([0, 1])),
        create_send(3000, 0),
        create_fetch(3000, 0, 9),
    ];
    lab.write_trace("partition", json!({"nodes": 4, "users": 10}), events);
    let replayed = lab.replay("partition", "");

    assert_eq!(replayed.report["send"]["p50_ms"], json!(null));
    expect_no_failure(&replayed, &[("fetch", 1)]);
    for entry in &replayed.entries {
        match entry {
            Entry::Send(send) => assert_eq!(send.outcome, SendOutcome::Refused),
            Entry::Fetch(fetch) => assert_eq!(fetch.outcome, FetchOutcome::Stale),
            _ => {}
        }
    }
}

#[test]
fn two_hosts_replay_two_traces_on_one_preloaded_cluster() {
    let lab = Lab::create();
    let header = json!({"nodes": 4, "users": 2000, "history_s": 100, "history_rate": 30});
    let mut events: Vec<_> = (0..8).map(|user| create_send(user * 100, user)).collect();
    events.extend((0..4).map(|user| create_fetch(1000, user, 50)));
    lab.write_trace("first", header.clone(), events.clone());
    events.push(create_fault(300, "kill", json!("leader")));
    lab.write_trace("second", header, events);
    let ports = PortRange::reserve(Plan::count_ports(4)).unwrap();
    let (names, both) = (["127.0.0.1", "localhost"], "127.0.0.1,localhost");
    let prepare = format!(
        "prepare --dir prepared --listen 127.0.0.1 --base-port {} --users 2000 \
        --server-hosts {both},{both} --relay-hosts {both} --load-hosts {both}",
        ports.get_base_port()
    );
    expect_exit(&lab.run(&prepare), 0);
    let hosts = names.map(|name| {
        let files = "--prepared prepared --reports . --histories . first.jsonl second.jsonl";
        lab.build_command(&format!("host --name {name} --dir host-{name} {files}")).spawn().unwrap()
    });
    for host in hosts {
        expect_exit(&host.wait_with_output().unwrap(), 0);
    }

    for (name, preloaded_count, fault_count) in [("first", 3000, 0), ("second", 0, 1)] {
        let replayed = lab.read_results(name);
        expect_no_failure(&replayed, &[("send", 8), ("inbox", 4)]);
        let report = &replayed.report;
        assert_eq!(report["generator"]["preloaded_record_count"], preloaded_count);
        assert_eq!(report["faults"].as_array().unwrap().len(), fault_count);
        assert_eq!(report["setting"]["overall_allowance_per_s"], 1000);
        // Half of the backlog of one of the two mailboxes is about 750 records of 328 bytes.
        assert!((200_000..600_000).contains(&report["fetch_bytes"]["p50"].as_u64().unwrap()));
    }
}

#[test]
fn bad_input_exits_with_2_and_names_the_cause() {
    let lab = Lab::create();
    lab.write_trace(
        "bad",
        json!({"nodes": 4, "users": 1}),
        vec![create_fault(0, "kill", json!([9]))],
    );
    lab.write_trace("good", json!({"nodes": 4, "users": 1}), Vec::new());
    for (arguments, cause) in [
        ("generate peak --scale 0", "above 0"),
        ("replay bad.jsonl --dir d --history h --report r", "line 2"),
        ("replay absent.jsonl --dir d --history h --report r", "absent.jsonl"),
        ("replay good.jsonl --dir d --history good.jsonl/h --report r", "cannot write"),
        ("replay good.jsonl --dir d --history h --report r --reuse", "lab.json"),
        ("replay good.jsonl --dir d --history h --report r --base-port 65530", "base port"),
    ] {
        let message = expect_exit(&lab.run(arguments), 2);
        assert!(message.contains(cause), "{arguments}: {message}");
    }
}
