//! Clients whose clock is wrong, through libfaketime.

use std::{fs, net::TcpStream, process::Command};

use qcf::{
    cluster::{Program, ServerState},
    runtime::get_unix_time_ms,
};
use qcf_relay::RelayConfig;
use serde_json::Value;

use crate::harness::{TestClient, TestCluster, run_program, wait_until};

const DAY_S: i64 = 86_400;
/// Debian's, in which the loader expands `$LIB`. The program `faketime` fails if a killed process with
/// its id has left a semaphore.
const LIBRARY_PATH: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

/// The environment of a process whose wall clock is off by a fixed time.
pub struct WrongClock(pub [(&'static str, String); 3]);

impl WrongClock {
    pub fn new(offset_s: i64) -> Self {
        let variables = [
            ("LD_PRELOAD", LIBRARY_PATH.to_owned()),
            ("FAKETIME", format!("{offset_s:+}")),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".to_owned()),
        ];
        let time_s: i64 =
            read_output(Command::new("date").arg("+%s").envs(variables.clone())).parse().unwrap();
        let expected_s = (get_unix_time_ms() / 1000) as i64 + offset_s;
        assert!(time_s.abs_diff(expected_s) < 3600, "libfaketime has no effect");
        Self(variables)
    }

    #[track_caller]
    fn run(&self, client: &TestClient, arguments: &[&str]) -> Value {
        let mut command = client.build_command(arguments);
        command.0.envs(self.0.clone());
        command.run_json().expect_json(0)
    }
}

fn read_output(command: &mut Command) -> String {
    let output = command.output().expect("cannot run a program that .ci/install installs");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[test]
fn wrong_clock_fails_nothing_and_erases_no_key_or_cursor() {
    let cluster = TestCluster::launch(4);
    let maildir_root = cluster.get_layout().get_maildir_root();
    for (name, offset_s) in [("slow", -3 * DAY_S), ("fast", 36_525 * DAY_S)] {
        let (clock, address) = (WrongClock::new(offset_s), format!("{name}@news.example"));
        let reporter = cluster.create_client(&format!("{name}-reporter"));
        let source = cluster.create_client(&format!("{name}-source"));
        clock.run(
            &reporter,
            &["register", &address, "--maildir-root", maildir_root.to_str().unwrap()],
        );
        let sent = clock.run(&source, &["send", &address, "--note", "first"]);
        assert_eq!(clock.run(&reporter, &["fetch"])["messages"][1]["note"], "first");

        let id = sent["id"].as_str().unwrap();
        clock.run(&source, &["fetch"]);
        clock.run(&reporter, &["reply", id, "--note", "answer"]);
        assert_eq!(clock.run(&source, &["fetch"])["messages"][0]["note"], "answer");

        source.send(&address, "second");
        let fetched = reporter.run(&["fetch"]).expect_json(0);
        assert!(fetched["mailboxes"][0]["start"].as_u64() > sent["position"].as_u64());
        assert_eq!(fetched["messages"][0]["note"], "second");
    }
}

#[test]
fn registration_after_a_long_outage_reports_the_extended_period_that_its_keys_open() {
    let cluster = TestCluster::launch(4);
    cluster.create_client("source").send("ada@news.example", "before the outage");
    cluster.kill_servers(&[0, 1, 2, 3]);
    let variables = WrongClock::new(92 * DAY_S).0.map(|(name, value)| format!("{name}={value}"));
    let mut arguments = Vec::from_iter(variables.iter().map(String::as_str));
    arguments.extend([env!("CARGO_BIN_EXE_qcf"), "server", "run"]);
    for index in 0..4 {
        cluster.get_server(index).unwrap().spawn(&Program::new("env", &arguments)).unwrap();
    }
    (0..4).for_each(|index| cluster.wait_for_server(index, ServerState::Active));

    let reporter = cluster.create_client("reporter");
    let registered = reporter.register("ada@news.example");
    assert_eq!(reporter.fetch_notes(), ["before the outage"]);
    assert_eq!(registered["first_period"], 0);
}

#[test]
fn certificate_of_a_relay_is_accepted_whatever_the_clock_and_only_from_a_named_authority() {
    let cluster = TestCluster::launch(4);
    let relay = &cluster.list_relays()[0];
    let create_certificate = "openssl req -x509 -newkey rsa:2048 -nodes -days 30";
    let script = format!(
        "{create_certificate} -subj /CN=root -keyout root.key -out root.pem 2>&1 &&
        {create_certificate} -subj /CN=site -keyout key.pem -out chain.pem -CA root.pem -CAkey root.key \
            -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE 2>&1"
    );
    run_program(Command::new("sh").args(["-c", &script]).current_dir(relay.get_directory()));
    let config = RelayConfig {
        certificate_file: Some("chain.pem".into()),
        certificate_key_file: Some("key.pem".into()),
        ..RelayConfig::load(&relay.get_config_file()).unwrap()
    };
    fs::write(relay.get_config_file(), toml::to_string(&config).unwrap()).unwrap();
    relay.kill().unwrap();
    cluster.start_relay(0).unwrap();
    wait_until("the relay listens", || TcpStream::connect(config.listen).is_ok());

    let mut client = cluster.create_client("reader");
    let mut table: toml::Table = fs::read_to_string(&client.network_file).unwrap().parse().unwrap();
    table["relays"].as_array_mut().unwrap().truncate(1);
    table["relays"][0]["address"] = format!("https://localhost:{}/", config.listen.port()).into();
    client.network_file = cluster.get_path("url.toml");
    fs::write(&client.network_file, table.to_string()).unwrap();
    let run_status = |variable, offset_s| {
        let mut command = client.build_command(&["status"]);
        command.0.envs(WrongClock::new(offset_s).0);
        command.with_variable(variable, relay.get_directory().join("root.pem")).run_json()
    };
    for offset_s in [0, -3 * DAY_S, 36_525 * DAY_S] {
        assert_eq!(
            run_status("QCF_CA_FILE", offset_s).expect_json(0)["relays"][0]["state"],
            "active"
        );
    }
    let command = client.build_command(&["status"]).with_variable("HOME", relay.get_directory());
    let status = command.with_variable("QCF_CA_FILE", "~/root.pem").run_json().expect_json(0);
    assert_eq!(status["relays"][0]["state"], "active");
    // The system's roots are where an employer installs its authority.
    let status = run_status("SSL_CERT_FILE", 0).expect_json(1).to_string();
    assert!(status.contains("its certificate is not accepted"), "{status}");
}
