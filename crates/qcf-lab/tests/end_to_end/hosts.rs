//! `qcf-lab host` on several hosts, which are all this machine.

use std::process::Output;

use qcf::cluster::PortRange;
use qcf_lab::{
    history::{Entry, FetchEntry, PhoneEntry},
    replay::plan::Plan,
    trace::Mode,
};
use serde_json::json;

use crate::harness::*;

/// The first is the collector. The last runs only a shard, so it needs no address and exits first.
pub const HOST_NAMES: [&str; 3] = ["localhost", "127.0.0.1", "load"];

pub fn prepare_hosts(lab: &Lab) -> PortRange {
    let ports = PortRange::reserve(Plan::count_ports(4)).unwrap();
    let both = HOST_NAMES[..2].join(",");
    let prepare = format!(
        "prepare --dir prepared --listen 127.0.0.1 --base-port {} --users 2000 \
        --server-hosts {both},{both} --relay-hosts {both} --load-hosts localhost,load",
        ports.get_base_port()
    );
    expect_exit(&lab.run(&prepare), 0);
    ports
}

pub fn run_host(lab: &Lab, name: &str, traces: &str) -> Output {
    lab.run(&format!(
        "host --name {name} --dir host-{name} --prepared prepared --reports . --histories . {traces}"
    ))
}

#[test]
fn traces_share_one_preload_and_no_penalties_within_and_across_invocations() {
    let lab = Lab::create();
    let mut header = json!({"nodes": 4, "users": 2000, "history_s": 100, "history_rate": 30});
    let mut events: Vec<_> = (0..8).map(|user| create_send(user * 400, user)).collect();
    events.extend((0..4).map(|user| create_fetch(1000, user, 50)));
    let kill = create_fault(300, "kill", json!("leader"));
    let crash_events = [&events[..], &[kill]].concat();
    lab.write_trace("crash", header.clone(), crash_events.clone());
    lab.write_trace("warm", header.clone(), crash_events);
    header["cold_start"] = true.into();
    header["reference_phones"] = json!({"count": 1});
    events.push(create_fetch(1000, 4, 50));
    lab.write_trace("cold", header, events);
    let _ports = prepare_hosts(&lab);
    std::thread::scope(|scope| {
        for name in HOST_NAMES {
            scope.spawn(|| {
                expect_exit(&run_host(&lab, name, "crash.jsonl warm.jsonl"), 0);
                expect_exit(&run_host(&lab, name, "--phone-hosts 1 cold.jsonl"), 0);
            });
        }
    });

    for (name, preloaded_count, fault_count) in [("crash", 3000, 1), ("warm", 0, 1), ("cold", 0, 0)]
    {
        let replayed = lab.read_results(name);
        expect_no_failure(&replayed, &[("send", 8), ("inbox", 4)]);
        expect_holds(&replayed, &["P1", "P2", "P5", "Votes"]);
        if fault_count > 0 {
            expect_holds(&replayed, &["P6"]);
        }
        let report = &replayed.report;
        assert_eq!(report["generator"]["preloaded_record_count"], preloaded_count);
        assert_eq!(report["faults"].as_array().unwrap().len(), fault_count);
        assert_eq!(report["setting"]["slot_s"], 1);
        assert!(report["setting"]["initial_record_count"].as_u64().unwrap() >= 3000);
        // Half of the backlog of one of the two mailboxes is about 750 records of 328 bytes.
        assert!((200_000..600_000).contains(&report["fetch_bytes"]["p50"].as_u64().unwrap()));
    }
    let is_on_phone_host = |entry: &&Entry| match entry {
        Entry::Phone(PhoneEntry { call, .. }) | Entry::Fetch(FetchEntry { call, .. }) => {
            call.shard == 1
        }
        _ => false,
    };
    assert_eq!(lab.read_results("cold").entries.iter().filter(is_on_phone_host).count(), 1);
    // Penalties start empty in each epoch.
    let get_last_epoch = |name| lab.read_results(name).list_commits().last().unwrap().epoch;
    assert_eq!(["crash", "warm", "cold"].map(get_last_epoch), [1, 2, 3]);
}

#[test]
fn hosts_restart_all_servers_together_and_keep_their_modes() {
    let lab = Lab::create_in_memory();
    let mut events: Vec<_> = (0..110).map(|user| create_send(user * 100, user)).collect();
    events.extend([
        create_fault(1000, "kill", json!([0, 1, 2, 3])),
        create_mode_fault(1000, Mode::ForgeCertificate, json!([3])),
        create_fault(1500, "restart", json!([0, 1, 2, 3])),
    ]);
    lab.write_trace("restart", json!({"nodes": 4, "users": 2000}), events);
    let _ports = prepare_hosts(&lab);
    std::thread::scope(|scope| {
        for name in HOST_NAMES {
            scope.spawn(|| expect_exit(&run_host(&lab, name, "restart.jsonl"), 0));
        }
    });

    let replayed = lab.read_results("restart");
    expect_holds(&replayed, &["P1", "P5", "P6", "P10", "Votes"]);
    assert_eq!(replayed.list_servers_that_lied(Mode::ForgeCertificate), [3]);
    let report = &replayed.report;
    assert_eq!(report["setting"]["record_difficulty"], 4);
    assert!(report["outages"][0]["recovery_ms"].is_i64(), "{}", report["outages"]);
    assert!(report["in_service"]["accept"]["count"].as_u64() < report["accept"]["count"].as_u64());
}

#[test]
fn every_host_fails_if_one_has_other_traces() {
    let lab = Lab::create();
    lab.write_trace("empty", json!({"nodes": 4, "users": 2000}), Vec::new());
    lab.write_trace("other", json!({"nodes": 4, "users": 2000}), vec![create_send(0, 0)]);
    let _ports = prepare_hosts(&lab);
    std::thread::scope(|scope| {
        for (name, trace) in [(HOST_NAMES[0], "empty.jsonl"), (HOST_NAMES[2], "other.jsonl")] {
            let lab = &lab;
            scope.spawn(move || {
                let message = expect_exit(&run_host(lab, name, trace), 1);
                assert!(message.contains("differ from those of the collector"), "{message}");
            });
        }
    });
}
