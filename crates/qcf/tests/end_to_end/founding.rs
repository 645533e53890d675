//! Operators found a network with the command line alone.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use crate::harness::{ClusterSlot, QcfCommand, wait_until};

/// Runs `qcf ARGUMENTS` in `directory`. The arguments are separated by spaces.
pub fn build_command(directory: &Path, arguments: &str) -> QcfCommand {
    let mut command = QcfCommand::new(&Vec::from_iter(arguments.split_whitespace()));
    command.0.current_dir(directory);
    command
}

/// Runs `qcf server init` for 4 operators, and returns their directories.
fn initialize_operators(slot: &ClusterSlot) -> Vec<PathBuf> {
    let initialize = |index: u16| {
        let directory = slot.get_directory().join(format!("operator-{index}"));
        let mut config = String::from(
            "network_file = 'network.toml'\ndata_directory = 'data'\nkey_directory = 'keys'\n",
        );
        let ports = slot.get_base_port() + 4 * index..;
        for (name, port) in ["peer", "gateway", "ceremony", "admin"].into_iter().zip(ports) {
            config += &format!("{name}_listen = '127.0.0.1:{port}'\n");
        }
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("server.toml"), config).unwrap();
        let arguments = format!(
            "server init --config server.toml --name group-{index} --host 127.0.0.1 \
            --operator-key operator.key --output ../{index}.toml"
        );
        build_command(&directory, &arguments).run_json().expect_json(0);
        directory
    };
    (0..4).map(initialize).collect()
}

#[test]
fn operators_get_the_same_network_file_although_one_is_killed() {
    let slot = ClusterSlot::acquire(4);
    let (root, operators) = (slot.get_directory(), initialize_operators(&slot));
    let assemble = "ceremony assemble 0.toml 1.toml 2.toml 3.toml --users 2000000 \
        --desk Tips@News.Example --dkim-domain NEWS.example";
    let assembled = build_command(root, assemble).run_json().expect_json(0);
    let inspected = build_command(root, "ceremony inspect founding.toml").run_json().expect_json(0);
    assert_eq!(assembled, inspected);
    assert_eq!(inspected["parameters"]["layouts"][0]["mailbox_bits"], 11);
    assert_eq!(inspected["parameters"]["layouts"][0]["desks"][0], "tips@news.example");
    assert_eq!(inspected["parameters"]["dkim_domains"][0], "news.example");
    assert_eq!(inspected["parameters"]["version"], 4, "the servers mix");
    assert_eq!(inspected["parameters"]["cover_per_mailbox_per_hour"], 24);
    assert_eq!(inspected["parameters"]["slot_s"], 1200);
    let digest = inspected["digest"].as_str().unwrap().to_uppercase();
    let build_join = |index: usize, timeout_s: u32| {
        let arguments = "ceremony join ../founding.toml --config server.toml";
        let arguments = format!("{arguments} --digest {digest} --timeout-s {timeout_s}");
        build_command(&operators[index], &arguments)
    };
    build_join(0, 0).run_json().expect_error(1, "group-1 (1), group-2 (2), group-3 (3)");

    let get_log_file = |index: usize| operators[index].join("join.log");
    let spawn_join = |index| {
        let log_file = fs::File::create(get_log_file(index)).unwrap();
        build_join(index, 120).0.stdout(Stdio::null()).stderr(log_file).spawn().unwrap()
    };
    let mut children: Vec<_> = (0..3).map(spawn_join).collect();
    wait_until("operator 0 waits for operator 3 alone", || {
        fs::read_to_string(get_log_file(0)).unwrap().contains("waiting for: group-3 (3);")
    });
    children[1].kill().unwrap();
    children[1].wait().unwrap();
    children.push(spawn_join(3));
    wait_until("operator 0 waits for the killed operator", || {
        let log = fs::read_to_string(get_log_file(0)).unwrap();
        log.lines().last().is_some_and(|line| line.ends_with("not connected: group-1 (1)"))
    });
    children[1] = spawn_join(1);
    assert!(children.iter_mut().all(|child| child.wait().unwrap().success()));

    let read_network =
        |operator: &PathBuf| fs::read_to_string(operator.join("network.toml")).unwrap();
    assert!(operators.iter().all(|operator| read_network(operator) == read_network(&operators[0])));
    qcf_protocol::Network::parse(&read_network(&operators[0])).unwrap();
    build_join(0, 0).run_json().expect_error(2, "network.toml exists");
}

#[test]
fn bad_input_is_named() {
    let slot = ClusterSlot::acquire(4);
    let root = slot.get_directory();
    initialize_operators(&slot);
    let edited = fs::read_to_string(root.join("3.toml")).unwrap().replace("127.0.0.1", "127.0.0.2");
    fs::write(root.join("edited.toml"), edited).unwrap();
    let assemble = "ceremony assemble 0.toml 1.toml 2.toml";
    build_command(root, &format!("{assemble} 3.toml --users 1")).run_json().expect_json(0);
    let join = "ceremony join founding.toml --config operator-0/server.toml --digest";
    let init = "server init --config operator-0/server.toml --name a --operator-key a.key";
    for (arguments, cause) in [
        (format!("{assemble} --users 1"), "servers is 3, and must be from 4 to 128"),
        (format!("{assemble} 2.toml --users 1"), "group-2 appears twice"),
        (format!("{assemble} edited.toml --users 1"), "group-3 did not sign"),
        (format!("{assemble} founding.toml --users 1"), "expected format"),
        (format!("{assemble} 3.toml --mailbox-bits 17"), "max_mailbox_bits"),
        (format!("{assemble} 3.toml --users 1 --relay relay.example:1=00"), "64 hexadecimal"),
        (format!("{assemble} 3.toml --users 1 --mix 0.toml"), "Upgrade from 0.3"),
        (format!("{assemble} 3.toml --users 1 --slot-s 0"), "slot_s is 0"),
        (format!("{assemble} 3.toml --users 1 --slot-s 61 --period-s 60"), "longer than a period"),
        (format!("{join} {}", "0".repeat(40)), "not the expected"),
        (format!("{init} --host server.example:7400"), "without a port"),
    ] {
        build_command(root, &arguments).run_json().expect_error(2, cause);
    }
}

#[test]
fn repeated_init_reports_a_new_operator_key() {
    let slot = ClusterSlot::acquire(4);
    let directory = initialize_operators(&slot).remove(0);
    let init = "server init --config server.toml --name a --host b --operator-key operator.key";
    let is_key_reported_as_new = || {
        let output = build_command(&directory, init).run_text();
        assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
        output.stdout.contains("operator.key is a new operator key")
    };
    assert!(!is_key_reported_as_new());
    fs::remove_file(directory.join("operator.key")).unwrap();
    build_command(&directory, &format!("{init} --output server.toml"))
        .run_json()
        .expect_error(2, "server.toml exists and is not");
    assert!(is_key_reported_as_new());
}
