//! The Python verifier, which shares no code with qcf, against the vectors and a live cluster.

use std::{fs, process::Command};

use qcf_client::Profile;
use serde_json::{Value, json};

use crate::harness::{QcfCommand, TestCluster, run_program, wait_until};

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

/// The batch has two slices. Of 4 servers, 2 attest a step, so some server exports what only its peers have.
#[test]
fn verifier_audits_a_batch_that_each_server_of_a_live_cluster_exports() {
    let arguments = ["--users", "10000000", "--slot-s", "20"];
    let cluster = TestCluster::launch_by_command(4, &arguments);
    let source = cluster.create_client("source");
    let export = |server: usize, arguments: &[&str]| {
        let path = cluster.get_path(&format!("batch-{server}.json"));
        let command = QcfCommand::new(&[&["server", "export-batch"], arguments].concat());
        let config_file = cluster.get_server(server).unwrap().get_config_file();
        (
            command.with_option("--config", &config_file).with_option("--output", &path).run_json(),
            path,
        )
    };
    export(0, &[]).0.expect_error(1, "no such batch has finished");
    source.run(&["send", "ada@news.example", "--note", "hello", "--no-wait"]).expect_json(4);
    let mixing = source.run(&["status"]).expect_json(0)["mixing"].take();
    assert!(mixing["key_age_ms"].is_u64() && mixing["faulty_servers"] == json!([]), "{mixing}");
    assert_eq!(mixing["batches"][0]["slice_count"], 2, "{mixing}");
    source.send("ada@news.example", "first contact");
    let has_no_batch = || source.run(&["status"]).expect_json(0)["mixing"]["batches"] == json!([]);
    wait_until("every slice is appended", has_no_batch);

    let (output, path) = export(0, &[]);
    let exported = output.expect_json(0);
    for server in 1..4 {
        let (output, other_path) = export(server, &["--slot", &exported["slot"].to_string()]);
        assert_eq!(output.expect_json(0), exported);
        assert!(fs::read(other_path).unwrap() == fs::read(&path).unwrap());
    }
    let output = create_python_command("verifier.mixing").arg(&path).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let report = serde_json::from_slice::<Value>(&output.stdout).unwrap()["batches"][0].take();
    for (field, value) in exported.as_object().unwrap() {
        assert_eq!(&report[field], value, "{field}");
    }
    assert!(report["cover_count"].as_u64() > Some(1024), "{report}");
}
