//! The Python verifier, which shares no code with qcf, against the vectors and a live cluster.

use std::{fs, process::Command};

use qcf_client::Profile;
use serde_json::Value;

use crate::harness::{TestCluster, run_program};

fn create_python_command(module: &str) -> Command {
    let mut command = Command::new("python3");
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).args(["-m", module]);
    command
}

#[test]
fn verifier_agrees_with_the_vectors() {
    run_program(create_python_command("unittest").arg("verifier.test_vectors"));
}

#[test]
fn verifier_agrees_with_the_mixing_vectors() {
    run_program(create_python_command("unittest").arg("verifier.test_mixing"));
}

#[test]
fn verifier_follows_a_transition_and_decrypts_a_live_record() {
    let (address, note) = ("ada@news.example", "Können wir reden?");
    let cluster = TestCluster::launch(4);
    let [network_file, receipt_file, key_file] =
        ["genesis.toml", "receipt", "key"].map(|name| cluster.get_path(name));
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    fs::copy(&source.network_file, &network_file).unwrap();
    reporter.register(address);
    cluster.run_cluster_command(&["replace", "1"]).expect_json(0);
    let relays = qcf_ceremony::load_network(&network_file).unwrap().get_relays().to_vec();
    cluster.change_parameters(|parameters| parameters.relays = relays).unwrap();
    let send = source.build_command(&["send", address, "--note", note]);
    let sent = send.with_option("--receipt", &receipt_file).run_json().expect_json(0);
    let key = Profile::open(&reporter.profile, None).unwrap().export_identity_key(0);
    fs::write(&key_file, hex::encode(key.unwrap().unwrap().as_bytes())).unwrap();

    let run_verifier = || {
        let mut command = create_python_command("verifier");
        command.args([&network_file, &receipt_file]).args(["--address", address, "--key-file"]);
        let output = command.arg(&key_file).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let report = run_verifier();
    for field in ["id", "period", "mailbox", "position", "signers"] {
        assert_eq!(report[field], sent[field], "{field}");
    }
    assert_eq!((&report["epoch"], &report["note"]), (&2.into(), &note.into()));

    reporter.fetch_notes();
    let reply = reporter.run(&["reply", sent["id"].as_str().unwrap(), "--note", "Yes."]);
    source.fetch_notes();
    fs::remove_file(&receipt_file).unwrap();
    let reply_id = reply.expect_json(0)["id"].take();
    let follow_up = source.build_command(&["reply", reply_id.as_str().unwrap(), "--note", "Now."]);
    follow_up.with_option("--receipt", &receipt_file).run_json().expect_json(0);
    assert_eq!(run_verifier()["kind"], "follow-up");
}
