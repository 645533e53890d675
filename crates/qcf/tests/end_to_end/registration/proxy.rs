//! A profile that gets a proxy while its client runs, or from a command that only checks the network.

use std::{net::TcpListener, time::Duration};

use qcf_client::{
    Address, Client, Network, Profile,
    register::{
        Event, ImapCodes, ImapConfig, ImapCredential, MaildirCodes, Proof, RegisterOptions, TlsMode,
    },
};
use tokio::{
    runtime::Runtime,
    time::{sleep, timeout},
};

use super::REPORTER;
use crate::harness::{SlowProxy, TestClient, TestCluster};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn open_client(files: &TestClient) -> Client {
    let network = Network::parse(&std::fs::read_to_string(&files.network_file).unwrap()).unwrap();
    Client::open(network, Profile::open(&files.profile, None).unwrap()).unwrap()
}

fn set_proxy(files: &TestClient) {
    let profile = Profile::open(&files.profile, None).unwrap();
    profile.set_proxy_address(Some("127.0.0.1:9")).unwrap();
}

#[test]
fn no_path_connects_directly_once_the_profile_has_a_proxy() {
    let cluster = TestCluster::launch(4);
    let files = cluster.create_client("owner");
    let client = open_client(&files);
    Runtime::new().unwrap().block_on(async {
        let operation = client.get_core().start_operation();
        operation.get_fresh_checkpoint().await.unwrap();

        // No code arrives in this Maildir, so the registration waits.
        let (address, options) = (Address::parse(REPORTER).unwrap(), RegisterOptions::default());
        let mut codes = MaildirCodes::new(cluster.get_path("empty"));
        let on_event = |event| {
            if matches!(event, Event::Progress(progress) if progress.challenged_count == 4) {
                set_proxy(&files);
            }
        };
        let register = client.register(&address, Proof::Challenge(&mut codes), &options, on_event);
        let error = timeout(TEST_TIMEOUT, register).await.expect("it continues").err().unwrap();
        assert!(error.to_string().contains("opened without one"), "{error}");

        let relays = client.get_core().check_relays().await;
        assert!(relays.iter().all(|relay| relay.server_count.is_none()), "a relay was dialed");
        let wait_until_closed = async {
            while operation.get_fresh_checkpoint().await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait_until_closed).await.expect("the open connection still works");

        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let config = ImapConfig {
            host: "127.0.0.1".into(),
            port: server.local_addr().unwrap().port(),
            tls: TlsMode::None,
            ca_file: None,
            username: REPORTER.into(),
            credential: ImapCredential::Password("secret".to_owned().into()),
            folders: Vec::new(),
        };
        assert!(ImapCodes::connect(config, client.get_core()).await.is_err());
        server.set_nonblocking(true).unwrap();
        assert!(server.accept().is_err(), "the IMAP server was dialed");
    });
}

#[test]
fn profile_keeps_the_proxy_that_status_names() {
    let (cluster, proxy) = (TestCluster::launch(4), SlowProxy::start(Duration::ZERO));
    let [existing, new] = ["existing", "new"].map(|name| cluster.create_client(name));
    existing.run(&["proxy"]).expect_json(0);
    for client in [existing, new] {
        client.run(&["status", "--socks5", &proxy.get_address()]);
        assert_eq!(client.run(&["proxy"]).expect_json(0)["socks5"], proxy.get_address());
    }
}
