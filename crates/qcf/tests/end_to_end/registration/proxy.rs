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
use crate::harness::{QcfCommand, SlowProxy, TestClient, TestCluster};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn set_proxy(files: &TestClient) {
    let profile = Profile::open(&files.profile, None).unwrap();
    profile.set_proxy_address(Some("127.0.0.1:9")).unwrap();
}

#[test]
fn no_path_connects_directly_once_the_profile_has_a_proxy() {
    let cluster = TestCluster::launch(4);
    let files = cluster.create_client("owner");
    let client = files.open_client();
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

#[test]
fn profile_keeps_the_proxy_variable_of_the_command_that_creates_it() {
    let directory = tempfile::tempdir().unwrap();
    for command in ["passphrase", "inbox", "devices"] {
        let profile = directory.path().join(command);
        let build_command = |name| QcfCommand::new(&[name]).with_variable("QCF_PROFILE", &profile);
        let create_profile = |proxy_address| {
            let command = build_command(command).with_variable("QCF_NEW_PASSPHRASE", "secret");
            command.with_variable("QCF_SOCKS5", proxy_address).run_json()
        };
        create_profile("9050").expect_json(2);
        assert!(!Profile::exists(&profile), "{command}");
        create_profile("127.0.0.1:9").expect_json(0);
        let output = build_command("proxy").with_variable("QCF_PASSPHRASE", "secret").run_json();
        assert_eq!(output.expect_json(0)["socks5"], "127.0.0.1:9", "{command}");
    }
}

#[test]
fn commands_that_need_no_profile_use_their_proxy_beside_a_locked_one() {
    let (cluster, proxy) = (TestCluster::launch(4), SlowProxy::start(Duration::ZERO));
    let client = cluster.create_client("locked").with_proxy(proxy.get_address());
    Profile::open(&client.profile, Some("secret")).unwrap();
    for arguments in [&["send", REPORTER, "--note", "tip", "--temporary"][..], &["status"]] {
        let output = client.run(arguments);
        output.expect_json(0);
        assert!(output.stderr.contains("proxy was not stored"), "{}", output.stderr);
    }
}

#[test]
fn no_path_uses_a_proxy_that_the_profile_has_replaced() {
    let cluster = TestCluster::launch(4);
    let [old_proxy, new_proxy] = [(); 2].map(|()| SlowProxy::start(Duration::ZERO));
    let files = cluster.create_client("source");
    let open_client = |proxy: &SlowProxy| {
        let network = Network::parse(&std::fs::read_to_string(&files.network_file).unwrap());
        let profile = Profile::open(&files.profile, None).unwrap();
        Client::open_with_transport(network.unwrap(), profile, Some(proxy.get_address()), None)
            .unwrap()
    };
    let old_client = open_client(&old_proxy);
    Runtime::new().unwrap().block_on(async {
        let operation = old_client.get_core().start_operation();
        operation.get_fresh_checkpoint().await.unwrap();

        let new_client = open_client(&new_proxy);
        let error = old_client.check_proxy().await.expect_err("the old proxy is accepted");
        assert!(error.to_string().contains("with another"), "{error}");
        let relays = old_client.get_core().check_relays().await;
        assert!(relays.iter().all(|relay| relay.server_count.is_none()), "a relay was dialed");
        let wait_until_closed = async {
            while operation.get_fresh_checkpoint().await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait_until_closed).await.expect("the old connection still works");

        new_client.get_core().start_operation().get_fresh_checkpoint().await.unwrap();
        new_client.get_profile().set_proxy_address(None).unwrap();
        new_client.get_core().start_operation().get_fresh_checkpoint().await.unwrap();
    });
}

#[test]
fn client_that_names_no_proxy_undoes_no_concurrent_change() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let network = Network::parse(&std::fs::read_to_string(&source.network_file).unwrap()).unwrap();
    let [profile, other] = [(); 2].map(|()| Profile::open(&source.profile, None).unwrap());
    std::thread::scope(|scope| {
        let changes = scope.spawn(|| {
            for index in 0..300 {
                let address = (index % 3 > 0).then(|| format!("127.0.0.1:{index}"));
                profile.set_proxy_address(address.as_deref()).unwrap();
                std::thread::sleep(Duration::from_millis(10));
                assert_eq!(profile.get_proxy_address().unwrap(), address, "the change was undone");
            }
        });
        while !changes.is_finished() {
            Client::open(network.clone(), other.clone()).unwrap();
            // Lets the other thread take the database's lock.
            std::thread::sleep(Duration::from_micros(100));
        }
    });
}
