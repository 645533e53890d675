//! `qcf status` names a server that one peer proves faulty, and that proof verifies offline.

use std::fs;

use qcf::cluster::ServerState;
use qcf_ceremony::{KeyDirectory, load_network};
use qcf_consensus::votes::DoubleVote;
use qcf_protocol::{Digest, VoteSubject};
use qcf_server::replica::Evidence;
use serde_json::{Value, json};

use crate::{
    changes::run_in_cluster,
    harness::{TestCluster, wait_until},
};

/// Server 0 holds two votes of server 2. Server 1 claims that the same votes are those of server 3.
#[test]
fn one_valid_file_names_a_server_and_a_forged_one_names_only_its_reporter() {
    let cluster = TestCluster::launch(4);
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let roster = &network.get_config().roster;
    let keys = KeyDirectory::open(&cluster.load_server_config(2).unwrap().key_directory).unwrap();
    let signing_key = keys.load_roster_keys(roster).unwrap().unwrap().signing_key;
    let finalize = VoteSubject::Finalize { parent_view: 0, block: Digest([1; 32]) };
    let votes = [VoteSubject::Nullify, finalize].map(|subject| {
        (subject, signing_key.sign(&subject.encode_message(network.get_id(), 0, 1)))
    });
    let paths = [(0, 2), (1, 3)].map(|(reporter, signer)| {
        cluster.kill_servers(&[reporter]);
        let directory =
            cluster.load_server_config(reporter).unwrap().data_directory.join("evidence");
        let identity_key = roster.members[usize::from(signer)].descriptor.identity_key;
        let path = directory.join(format!("{identity_key}-double_vote"));
        let evidence = Evidence::DoubleVote(DoubleVote { signer, view: 1, votes });
        fs::create_dir_all(directory).unwrap();
        fs::write(&path, evidence.encode(&network)).unwrap();
        cluster.start_server(reporter).unwrap();
        cluster.wait_for_server(reporter, ServerState::Active);
        path
    });
    // A relay takes a moment to connect to a restarted server.
    wait_until("every server answers through the relay", || {
        let status: Value =
            serde_json::from_str(&run_in_cluster(&cluster, "status").stdout).unwrap();
        status["servers"].as_array().unwrap().iter().all(|server| server["state"] == "active")
    });
    let mixing = &run_in_cluster(&cluster, "status").expect_json(0)["mixing"];
    let expected = json!([{ "index": 2, "reporter_count": 1, "proof": "double_vote" }]);
    assert_eq!(
        (&mixing["faulty_servers"], &mixing["unconfirmed_reporters"]),
        (&expected, &json!([1]))
    );

    cluster.kill_servers(&[0, 1, 2, 3]);
    let [valid, forged] = paths.map(|path| format!("server verify-evidence {}", path.display()));
    let verdict = run_in_cluster(&cluster, &valid).expect_json(0);
    assert_eq!((&verdict["index"], &verdict["proof"]), (&json!(2), &json!("double_vote")));
    run_in_cluster(&cluster, &forged).expect_error(1, "proves nothing");
    run_in_cluster(&cluster, "server verify-evidence network.toml")
        .expect_error(1, "not an evidence file");
}
