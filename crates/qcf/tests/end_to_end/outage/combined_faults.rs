//! Several faults at once, at the size and the slot length of a real network.

use std::{thread, time::Duration};

use qcf_protocol::SlotSettings;

use crate::harness::{SlowProxy, TestCluster};

const REPORTER: &str = "ada@news.example";

#[test]
fn forty_servers_serve_without_13_and_a_relay_and_refuse_cleanly_without_14() {
    let cluster = TestCluster::launch(40);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    source.send(REPORTER, "40 servers");
    cluster.kill_servers(&Vec::from_iter(0..13));
    cluster.list_relays()[0].kill().unwrap();
    assert_eq!(reporter.register(REPORTER)["valid_shares"], 27);
    let signers = source.send(REPORTER, "27 servers")["signers"].clone();
    assert_eq!(signers, serde_json::Value::from_iter(13..40));
    assert_eq!(reporter.fetch_notes(), ["40 servers", "27 servers"]);

    let fourteenth = cluster.get_server(13).unwrap();
    fourteenth.pause().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| source.run(&["send", REPORTER, "--note", "26 servers"]).expect_json(3));
        assert_eq!(reporter.run(&["fetch"]).expect_json(5)["freshness"], "stale");
    });

    fourteenth.resume().unwrap();
    source.send(REPORTER, "27 servers again");
    assert_eq!(reporter.fetch_notes(), ["27 servers again"]);
}

#[test]
fn default_slot_takes_a_send_on_a_slow_link_without_a_relay_and_a_server() {
    let cluster = TestCluster::launch_with(4, |spec| {
        spec.slot_settings.slot_s = SlotSettings::DEFAULT.slot_s
    });
    cluster.list_relays()[0].kill().unwrap();
    cluster.kill_servers(&[0]);

    let proxy = SlowProxy::start(Duration::from_millis(600));
    let source = cluster.create_client("source").with_proxy(proxy.get_address());
    let sent = source.run(&["send", REPORTER, "--note", "tip", "--no-wait"]).expect_json(4);
    assert_eq!(sent["is_accepted"], true, "{sent}");
    let network = qcf_ceremony::load_network(&cluster.get_layout().get_network_file()).unwrap();
    let due_slot = network.get_open_slots(sent["receipt_due_ms"].as_u64().unwrap()).start;
    assert_eq!(due_slot, 1, "the receipt of slot 0 is due in slot 1");
}
