use qcf::cluster::{Layout, count_running};
use qcf_lab::{
    history::{Entry, FetchOutcome, SendOutcome},
    phone::Phone,
};
use serde_json::json;

use crate::harness::*;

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
    expect_holds(
        &replayed,
        &["P1", "P2", "P4", "P5", "P6", "P8", "P10", "Time", "Servers", "Votes"],
    );
    assert!(replayed.report["submit"]["p50_ms"].as_f64().unwrap() > 2.0 * 40.0);
    let faults = replayed.report["faults"].as_array().unwrap().iter();
    let actions: Vec<_> = (faults.filter(|fault| fault["scheduled_us"] != 0))
        .map(|fault| fault["action"].as_str().unwrap())
        .collect();
    assert_eq!(
        actions.join(" "),
        "kill rollback restart isolate heal pause resume kill wipe restart"
    );
    assert_eq!(replayed.report["restarts"].as_array().unwrap().len(), 2);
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
fn reference_phones_read_a_direct_backlog_over_their_link() {
    let lab = Lab::create();
    let mut events: Vec<_> = (1..=4).map(|user| create_fetch(0, user, 100)).collect();
    events.push(create_send(0, 0));
    // Of the 750 records, about 150 go to the desks, and 75 to each phone.
    let desks = ["User0@Example.org", "user5@example.org"];
    let header = json!({"nodes": 4, "users": 10, "history_s": 100, "history_rate": 7.5,
        "desks": desks, "reference_phones": {"count": 2, "proxy_rtt_ms": 200}});
    lab.write_trace("phones", header, events);
    let replayed = lab.replay("phones", "--direct-backlog");

    // Without root, the replay simulates every phone.
    let phone_count = Phone::create(Default::default()).map_or(0, |_| 2);
    expect_no_failure(
        &replayed,
        &[("phone", phone_count), ("fetch", 4 - phone_count), ("inbox", 2)],
    );
    expect_holds(&replayed, &["P1", "P2", "P5"]);
    let report = &replayed.report;
    assert!(report["generator"]["preloaded_record_count"].as_u64() < Some(375), "{report}");
    for entry in &replayed.entries {
        match entry {
            Entry::Phone(phone) => {
                assert!(phone.ranges[0].end > 550 && phone.messages.len() > 50, "{phone:?}");
                // Three round trips of 300 ms, and 180 kB at 5 Mbit/s.
                assert!(phone.call.end_us - phone.call.start_us > 1_180_000, "{:?}", phone.call);
            }
            Entry::Send(send) if !send.call.is_setup => {
                assert_eq!(send.receipt.as_ref().unwrap().log.mailbox, 1);
            }
            _ => {}
        }
    }
}

#[test]
fn simulated_and_reference_phones_upload_beside_their_fetch() {
    let lab = Lab::create();
    let mut events: Vec<_> = (1..=6).map(|user| create_fetch(user * 100, user, 100)).collect();
    events.iter_mut().for_each(|event| event["has_upload"] = true.into());
    events[5]["is_background"] = true.into();
    let header = json!({"nodes": 4, "users": 10, "reference_phones": {"count": 2}});
    lab.write_trace("uploads", header, events);
    let replayed = lab.replay("uploads", "");

    // Without root, the replay simulates every phone.
    let phone_count = Phone::create(Default::default()).map_or(0, |_| 2);
    expect_no_failure(
        &replayed,
        &[("phone", phone_count), ("fetch", 6 - phone_count), ("terms", 6), ("upload", 6)],
    );
    assert_eq!(replayed.report["upload_outcomes"]["settled_count"], 6);
    let find_upload = |address: &str| {
        let upload = replayed.entries.iter().find_map(|entry| match entry {
            Entry::Upload(upload) if upload.call.address == address => Some(upload),
            _ => None,
        });
        upload.unwrap()
    };
    for entry in &replayed.entries {
        let call = match entry {
            Entry::Fetch(fetch) if !fetch.call.is_setup => &fetch.call,
            Entry::Phone(phone) => &phone.call,
            _ => continue,
        };
        // The pause for a commit, the release and the hold are no part of the wait for the inbox.
        let upload = find_upload(&call.address);
        assert!(upload.call.end_us - call.end_us > 4_750_000, "{upload:?}, {call:?}");
        assert!(upload.bytes_received > 13_312, "{upload:?}");
        if let Entry::Phone(phone) = entry {
            assert!(phone.link_bytes > upload.bytes_received + 2432, "{phone:?}");
        }
    }
}

#[test]
fn slots_of_5_s_cross_the_end_of_a_period_without_a_server() {
    let lab = Lab::create();
    let mut events: Vec<_> =
        (0..70).map(|index| create_send(2000 + index * 500, index % 4)).collect();
    events.extend((0..10).map(|index| create_fetch(index * 5000, index % 4, 100)));
    events.push(create_fault(6000, "kill", json!("leader")));
    lab.write_trace("periods", json!({"nodes": 4, "users": 4, "slot_s": 5}), events);
    let replayed = lab.replay("periods", "--period-s 20");

    expect_holds(&replayed, &["P1", "P2", "P5", "P6"]);
    expect_no_failure(&replayed, &[("send", 70), ("fetch", 10), ("inbox", 10)]);
    let periods = replayed.entries.iter().filter_map(|entry| match entry {
        Entry::Send(send) if !send.call.is_setup => Some(send.receipt.as_ref()?.log.period),
        _ => None,
    });
    assert!(std::collections::BTreeSet::from_iter(periods).len() > 1);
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
    expect_holds(&replayed, &["P2", "P5"]);
    for entry in &replayed.entries {
        match entry {
            Entry::Send(send) => assert_eq!(send.outcome, SendOutcome::Refused),
            Entry::Fetch(fetch) => assert_eq!(fetch.outcome, FetchOutcome::Stale),
            _ => {}
        }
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
        ("generate storm --loss-percent 101", "loss_percent 101"),
        ("phone absent", "executable file"),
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
