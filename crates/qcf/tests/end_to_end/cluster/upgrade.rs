//! Upgrades of running networks with separate mixes. `fixtures/upgrade.rs` has one that needs no mix.

use serde_json::json;

use crate::{
    changes::{approve_proposal, run_in_cluster},
    harness::TestCluster,
};

const ADDRESS: &str = "ada@news.example";

#[test]
fn up_delivers_the_sends_in_the_mixes_before_it_stops_them() {
    let cluster = TestCluster::create_with_mixes(4, 2, |spec| spec.slot_settings.slot_s = 6);
    cluster.start_all();
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(ADDRESS);
    source.run(&["send", ADDRESS, "--note", "in a mix", "--no-wait"]).expect_json(4);
    assert_eq!(cluster.run_cluster_command(&["up"]).expect_json(0)["mixes"], json!([]));
    assert!(cluster.list_mixes().iter().all(|mix| !mix.is_running().unwrap()));
    assert_eq!(reporter.fetch_notes(), ["in a mix"]);
    cluster.run_cluster_command(&["up"]).expect_error(2, "already running");
}

#[test]
fn proposal_without_options_makes_the_servers_mix_with_the_new_default_slot() {
    let cluster = TestCluster::create_with_mixes(4, 2, |spec| spec.slot_settings.slot_s = 600);
    cluster.start_all();
    let apply_change = |options: &str| {
        let propose = format!("change propose --output proposal.toml {options}");
        let proposal = run_in_cluster(&cluster, &propose).expect_json(0);
        approve_proposal(&cluster, &proposal, &[0, 1, 2]);
        run_in_cluster(&cluster, "change submit proposal.toml").expect_json(0);
        proposal["added"].as_array().unwrap().clone()
    };
    let added = apply_change("");
    for expected in ["mixing: by the servers", "slot: 1200 s"] {
        assert!(added.contains(&json!(expected)), "{added:?}");
    }
    cluster.list_mixes().iter().for_each(|mix| mix.kill().unwrap());

    // Its network file is the founding's, and its slot still has 600 s.
    let sent =
        cluster.create_client("source").run(&["send", ADDRESS, "--note", "tip", "--no-wait"]);
    assert!(!sent.stderr.contains("too short"), "{sent:?}");
    assert!(sent.expect_json(4)["signers"].as_array().unwrap().len() >= 3);
    run_in_cluster(&cluster, "change propose").expect_error(2, "change nothing");
    run_in_cluster(&cluster, "change propose --remove-mix mix-0").expect_error(2, "servers mix");
}
