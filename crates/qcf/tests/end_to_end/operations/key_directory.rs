//! The commands that read a server's key directory.

use std::fs;

use qcf::cluster::ServerState;

use crate::harness::{QcfCommand, TestCluster};

#[test]
fn check_names_a_flipped_bit_of_the_share_and_a_restart_corrects_it() {
    let cluster = TestCluster::launch(4);
    let server = cluster.get_server(0).unwrap();
    let check = || {
        let command = QcfCommand::new(&["server", "check"]);
        command.with_option("--config", server.get_config_file()).run_json()
    };
    let rosters = cluster.load_server_config(0).unwrap().key_directory.join("rosters");
    let attempt = rosters.read_dir().unwrap().next().unwrap().unwrap().path();
    for name in ["endorsements", "roster.key"] {
        let mut content = fs::read(attempt.join(name)).unwrap();
        content[60] ^= 1;
        fs::write(attempt.join(name), content).unwrap();
        check().expect_error(1, &format!("{name} is damaged"));
        server.stop().unwrap();
        cluster.start_server(0).unwrap();
        cluster.wait_for_server(0, ServerState::Active);
    }
    check().expect_json(0);
}

#[test]
fn export_fails_without_the_key_directory_that_holds_the_changes() {
    let cluster = TestCluster::launch(4);
    cluster.stop().unwrap();
    fs::remove_dir_all(cluster.load_server_config(0).unwrap().key_directory).unwrap();
    let command = QcfCommand::new(&["server", "export-network"])
        .with_option("--config", cluster.get_server(0).unwrap().get_config_file())
        .with_option("--output", cluster.get_path("exported.toml"));
    command.run_json().expect_error(1, "cannot open key_directory");
    assert!(!cluster.get_path("exported.toml").exists());
}
