//! Slow links, proxies and old network files.

use std::{
    collections::HashSet,
    thread,
    time::{Duration, Instant},
};

use qcf_ceremony::load_network;
use qcf_client::{
    Address, Client, Core, FetchOptions, Note, Outcome, Profile,
    register::{MaildirCodes, Proof, RegisterOptions},
};
use qcf_mail::read::get_maildir_path;

use crate::harness::{SlowProxy, TestClient, TestCluster, wait_until};

const REPORTER: &str = "ada@news.example";

/// Returns the ids of the requests in the inbox.
fn list_request_ids(client: &TestClient) -> Vec<String> {
    let inbox = client.run(&["inbox"]).expect_json(0);
    let messages = inbox["messages"].as_array().unwrap().iter();
    let requests = messages.filter(|message| message["kind"] == "request");
    requests.map(|message| message["id"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn every_command_works_at_a_6_s_round_trip_on_one_relay_connection_for_each_operation() {
    let cluster = TestCluster::launch(4);
    let proxy = SlowProxy::start(Duration::from_secs(6));
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    cluster.create_client("first source").send(REPORTER, "first");
    assert_eq!(reporter.fetch_notes(), ["first"]);
    cluster.create_client("second source").send(REPORTER, "second");
    let request_id = list_request_ids(&reporter).remove(0);

    let create_client = |name| cluster.create_client(name).with_proxy(proxy.get_address());
    let reporter = create_client("reporter");
    thread::scope(|scope| {
        scope.spawn(|| create_client("colleague").register("bo@news.example"));
        scope.spawn(|| create_client("third source").send(REPORTER, "third"));
        scope.spawn(|| assert_eq!(reporter.fetch_notes()[0], "second"));
        scope.spawn(|| reporter.run(&["reply", &request_id, "--note", "reply"]).expect_json(0));
        let send = ["send", REPORTER, "--note", "fourth", "--no-wait"];
        cluster.create_client("fourth source").run(&send).expect_json(4);
        let source = create_client("fourth source");
        assert_eq!(source.run(&["outbox"]).expect_json(0)["entries"][0]["outcome"], "saved");
    });

    let (network, connections) =
        (load_network(&reporter.network_file).unwrap(), proxy.list_connections());
    let is_relay = |target: &str| network.get_relays().iter().any(|relay| relay.address == target);
    assert!(connections.iter().all(|connection| is_relay(&connection.target)), "{connections:?}");
    let credentials: HashSet<_> =
        connections.iter().map(|connection| &connection.credentials).collect();
    // The send, the reply and the outbox each collect a receipt on a second connection, on which the
    // registration reads the notice archive.
    assert_eq!((connections.len(), credentials.len()), (9, 9), "{connections:?}");
}

#[test]
fn founding_file_works_on_a_slow_link_after_every_server_is_replaced() {
    let cluster = TestCluster::launch(4);
    let relays = cluster.list_relays();
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    relays[1].kill().unwrap();
    for index in 0..4 {
        cluster.replace_servers(&[index], |_| Ok(())).unwrap();
        cluster.change_parameters(|parameters| parameters.record_difficulty += 1).unwrap();
    }
    // Relay 1 knows no server that is still in the roster, and is then the only relay.
    cluster.start_all();
    wait_until("relay 1 has caught up", || {
        std::fs::read_to_string(relays[1].get_log_file()).unwrap().contains("epoch=8")
    });
    relays[0].kill().unwrap();

    assert_eq!(load_network(&reporter.network_file).unwrap().get_config().epoch, 0);
    let proxy = SlowProxy::start(Duration::from_secs(1));
    cluster.create_client("source").with_proxy(proxy.get_address()).send(REPORTER, "note");
    assert_eq!(reporter.with_proxy(proxy.get_address()).fetch_notes(), ["note"]);
}

/// An idle connection would close after 30 s, at a time that depends on the client's other work.
#[test]
fn connection_closes_with_its_operation_while_the_client_lives() {
    const CLOSE_TIMEOUT: Duration = Duration::from_secs(15);
    let cluster = TestCluster::launch(4);
    let (proxy, files) = (SlowProxy::start(Duration::ZERO), cluster.create_client("reporter"));
    let network = load_network(&files.network_file).unwrap();
    let core = Core::with_standard_transport(network, Some(proxy.get_address()), None);
    let client = Client::new(core, Profile::open(&files.profile, None).unwrap()).unwrap();
    let expect_closed = |call_name: &str| {
        let start = Instant::now();
        wait_until("every connection is closed", || {
            proxy.list_connections().iter().all(|connection| !connection.is_open)
        });
        assert!(start.elapsed() < CLOSE_TIMEOUT, "{call_name} left its connection open");
    };

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (address, options) = (Address::parse(REPORTER).unwrap(), RegisterOptions::default());
    let mut codes =
        MaildirCodes::new(get_maildir_path(&cluster.get_layout().get_maildir_root(), &address));
    runtime
        .block_on(client.register(&address, Proof::Challenge(&mut codes), &options, drop))
        .unwrap();
    expect_closed("register");
    let report =
        runtime.block_on(client.send_named(&address, &Note::new("note").unwrap())).unwrap();
    assert!(matches!(report.outcome, Outcome::Saved(_)), "{report:?}");
    expect_closed("send");
    runtime.block_on(client.fetch(&FetchOptions::default())).unwrap();
    expect_closed("fetch");
    // The one mailbox is fetched at once, and then rarely.
    let (sender, events) = std::sync::mpsc::channel();
    let on_event = move |_| _ = sender.send(());
    runtime.spawn(async move { client.watch(Duration::from_secs(1 << 20), on_event).await });
    events.recv_timeout(Duration::from_secs(120)).unwrap();
    expect_closed("watch");
    assert!(proxy.list_connections().len() >= 4);
}

#[test]
fn real_outage_gives_a_stale_read_and_each_error_names_its_party() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    cluster.create_client("source").send(REPORTER, "before the outage");
    // Every server then holds the record.
    cluster.create_client("source").send("bo@news.example", "");
    cluster.kill_servers(&[0, 1]);

    let send = ["send", REPORTER, "--note", "refused"];
    let get_reason = |client: TestClient| client.run(&send).expect_json(3)["reason"].to_string();
    // Bound but not listening, so it refuses connections.
    let closed_port = tokio::net::TcpSocket::new_v4().unwrap();
    closed_port.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let dead_proxy = closed_port.local_addr().unwrap().to_string();
    thread::scope(|scope| {
        scope.spawn(|| {
            let reason = get_reason(cluster.create_client("direct"));
            assert!(reason.contains("no server gave a fresh checkpoint"), "{reason}");
        });
        scope.spawn(|| {
            let reason =
                get_reason(cluster.create_client("proxied").with_proxy(dead_proxy.clone()));
            assert!(
                reason.contains("proxy is unavailable") && !reason.contains("server"),
                "{reason}"
            );
        });
        let fetch = reporter.run(&["fetch"]).expect_json(5);
        assert_eq!(fetch["freshness"], "stale");
        assert_eq!(
            fetch["messages"].as_array().unwrap().last().unwrap()["note"],
            "before the outage"
        );
    });
}
