//! The client through real Tor: a private network on loopback, with its own directory authorities.

use std::{
    fs,
    io::{self, Read, Write},
    net::{TcpListener, UdpSocket},
    os::unix::{fs::DirBuilderExt, net::UnixStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use qcf::cluster::PortRange;
use qcf_ceremony::load_network;

use crate::harness::{TestCluster, run_program, wait_until};

/// Each is also a relay and an exit, and a circuit of an onion service needs four.
const AUTHORITY_COUNT: u16 = 5;
/// Tor treats a destination at the address of one of its relays as an enclave, and then builds no
/// circuit in so small a network.
const NODE_HOST: &str = "127.0.0.2";
const REPORTER: &str = "ada@news.example";

/// The authorities and one client. They end when this is dropped or the test process dies.
struct TorNetwork {
    processes: Vec<Child>,
    socks_address: String,
    /// The settings that every node needs.
    common_config: String,
    _ports: PortRange,
    /// The exits' name server, which is never asked.
    _name_server: UdpSocket,
}

impl TorNetwork {
    /// Returns once the client has a circuit. The exits connect to the ports of `targets` only.
    fn launch(directory: &Path, targets: &[&str]) -> Self {
        let ports = PortRange::reserve(2 * AUTHORITY_COUNT + 1).unwrap();
        let name_server = UdpSocket::bind("127.0.0.1:0").unwrap();
        let resolver_file = directory.join("resolv.conf");
        fs::create_dir(directory).unwrap();
        fs::write(&resolver_file, format!("nameserver {}\n", name_server.local_addr().unwrap()))
            .unwrap();

        let mut common = format!(
            "TestingTorNetwork 1\nUseDefaultFallbackDirs 0\nNumCPUs 1\n__OwningControllerProcess {}\n",
            std::process::id()
        );
        let exit_policy: String = targets
            .iter()
            .map(|target| format!("accept *:{},", target.rsplit(':').next().unwrap()))
            .collect();
        let mut nodes = Vec::new();
        for index in 0..AUTHORITY_COUNT {
            let node = directory.join(format!("authority{index}"));
            let (relay_port, directory_port) =
                (ports.get_base_port() + 2 * index, ports.get_base_port() + 2 * index + 1);
            let (identity, fingerprint) = create_authority_keys(&node, relay_port, directory_port);
            common += &format!(
                "DirAuthority authority{index} orport={relay_port} no-v2 v3ident={identity} \
                 {NODE_HOST}:{directory_port} {fingerprint}\n"
            );
            let config = format!(
                "Nickname authority{index}\nContactInfo none\nSocksPort 0\nAddress {NODE_HOST}\n\
                 AddressDisableIPv6 1\nORPort {NODE_HOST}:{relay_port}\nDirPort {NODE_HOST}:{directory_port}\n\
                 AssumeReachable 1\nAuthoritativeDirectory 1\nV3AuthoritativeDirectory 1\n\
                 TestingV3AuthInitialVotingInterval 5\nTestingV3AuthInitialVoteDelay 2\n\
                 TestingV3AuthInitialDistDelay 2\nV3AuthVotingInterval 10\nV3AuthVoteDelay 2\n\
                 V3AuthDistDelay 2\nTestingDirAuthVoteExit *\nTestingDirAuthVoteGuard *\nTestingDirAuthVoteHSDir *\n\
                 ExitRelay 1\nExitPolicy {exit_policy}reject *:*\nServerDNSDetectHijacking 0\n\
                 ServerDNSResolvConfFile {}\n",
                resolver_file.display()
            );
            nodes.push((node, config));
        }
        let socks_address = format!("127.0.0.1:{}", ports.get_base_port() + 2 * AUTHORITY_COUNT);
        let client = directory.join("client");
        // The policy summary of a microdescriptor excludes loopback addresses.
        nodes.push((client.clone(), format!("SocksPort {socks_address}\nUseMicrodescriptors 0\n")));

        let processes =
            nodes.iter().map(|(node, config)| start_node(node, &(common.clone() + config)));
        let network = Self {
            processes: processes.collect(),
            common_config: common.clone(),
            socks_address,
            _ports: ports,
            _name_server: name_server,
        };
        wait_until("Tor has bootstrapped", || {
            fs::read_to_string(get_log_file(&client))
                .is_ok_and(|log| log.contains("Bootstrapped 100%"))
        });
        network
    }

    fn add_node(&mut self, node: &Path, config: &str) {
        // Vanguards need more relays than this network has.
        let config = format!(
            "{}UseMicrodescriptors 0\nVanguardsLiteEnabled 0\n{config}",
            self.common_config
        );
        self.processes.push(start_node(node, &config));
    }
}

impl Drop for TorNetwork {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

/// Returns a `tor` command that reads no system-wide configuration.
fn build_tor_command(node: &Path, config: &str) -> Command {
    fs::create_dir_all(node).unwrap();
    let config_file = node.join("torrc");
    fs::write(&config_file, format!("DataDirectory {}\n{config}", node.display())).unwrap();
    let mut command = Command::new("tor");
    command.args(["--quiet", "--defaults-torrc", "/dev/null", "-f"]).arg(config_file);
    command
}

/// Returns the authority's directory identity and its relay fingerprint.
fn create_authority_keys(node: &Path, relay_port: u16, directory_port: u16) -> (String, String) {
    // This run only writes the keys, and opens no socket.
    let config = format!("DisableNetwork 1\nORPort {NODE_HOST}:{relay_port}\n");
    run_program(build_tor_command(node, &config).arg("--list-fingerprint"));
    let mut create_certificate = Command::new("tor-gencert");
    create_certificate.current_dir(node.join("keys")).stdin(Stdio::null());
    create_certificate.args(["--create-identity-key", "--passphrase-fd", "0", "-a"]);
    run_program(create_certificate.arg(format!("{NODE_HOST}:{directory_port}")));

    let read_second_word = |file_name: &str, line_prefix: &str| {
        let text = fs::read_to_string(node.join(file_name)).unwrap();
        let line = text.lines().find(|line| line.starts_with(line_prefix)).unwrap();
        line.split(' ').nth(1).unwrap().to_owned()
    };
    (
        read_second_word("keys/authority_certificate", "fingerprint"),
        read_second_word("fingerprint", ""),
    )
}

fn start_node(node: &Path, config: &str) -> Child {
    let config = format!("Log notice file {}\n{config}", get_log_file(node).display());
    build_tor_command(node, &config).stdin(Stdio::null()).spawn().unwrap()
}

fn get_log_file(node: &Path) -> PathBuf {
    node.join("notice.log")
}

/// Runs the commands of `docs/users/reporters.md` with the reporter's and the source's session keys.
fn follow_next_channel_guide(
    tor: &mut TorNetwork,
    directory: &Path,
    [reporter_key, source_key]: [&str; 2],
) {
    let service_directory = directory.join("onion");
    let run_block = |index: usize, session_key: &str| {
        let guide = include_str!("../../../../docs/users/reporters.md");
        let (_, section) = guide.split_once("\n## Move to a messenger").unwrap();
        let block = section.split("```sh").nth(index + 1);
        let mut command = Command::new("sh");
        command.args(["-ec", block.unwrap().split_once("```").unwrap().0]);
        command.envs([("SESSION_KEY", session_key), ("SAFETY_NUMBER", "12345")]);
        let output = command.env("SERVICE_DIRECTORY", &service_directory).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    assert_eq!(run_block(0, reporter_key), run_block(0, source_key));
    assert_ne!(run_block(0, reporter_key), run_block(0, &"0".repeat(64)));

    let (key_directory, socket_directory) = (directory.join("onion-keys"), directory.join("socks"));
    for path in [&service_directory.join("authorized_clients"), &key_directory, &socket_directory] {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path).unwrap();
    }
    run_block(1, reporter_key);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = format!(
        "SocksPort 0\nHiddenServiceDir {}\nHiddenServicePort 80 {}\n",
        service_directory.display(),
        listener.local_addr().unwrap()
    );
    tor.add_node(&directory.join("service"), &config);
    let mut host = String::new();
    wait_until("the onion service has an address", || {
        host = fs::read_to_string(service_directory.join("hostname"))
            .unwrap_or_default()
            .trim()
            .into();
        !host.is_empty()
    });

    let credential = format!(
        "{}:descriptor:x25519:{}",
        host.trim_end_matches(".onion"),
        run_block(2, source_key)
    );
    fs::write(key_directory.join("reporter.auth_private"), credential).unwrap();
    let socket = socket_directory.join("socket");
    let config = format!(
        "SocksPort unix:{}\nClientOnionAuthDir {}\n",
        socket.display(),
        key_directory.display()
    );
    tor.add_node(&directory.join("source"), &config);
    wait_until("the source reaches the onion service", || {
        connect_to_port_80(&socket, &host).unwrap_or(false)
    });
}

/// Returns whether the SOCKS4a proxy at `socket` grants a connection to `host`.
fn connect_to_port_80(socket: &Path, host: &str) -> io::Result<bool> {
    const GRANTED: u8 = 90;
    let (mut stream, mut response) = (UnixStream::connect(socket)?, [0; 8]);
    stream.set_read_timeout(Some(Duration::from_secs(10)))?;
    stream.write_all(&[&[4, 1, 0, 80, 0, 0, 0, 1, 0], host.as_bytes(), &[0]].concat())?;
    stream.read_exact(&mut response)?;
    Ok(response[1] == GRANTED)
}

#[test]
fn source_and_reporter_exchange_notes_through_tor_with_an_old_network_file() {
    let cluster = TestCluster::launch(4);
    cluster.replace_servers(&[0], |_| Ok(())).unwrap();
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let relays: Vec<_> = network.get_relays().iter().map(|relay| relay.address.as_str()).collect();
    let mut start = Instant::now();
    let mut print_time =
        |step| eprintln!("{step}: {:.1?}", std::mem::replace(&mut start, Instant::now()).elapsed());
    let mut tor = TorNetwork::launch(&cluster.get_path("tor"), &relays);
    print_time("bootstrap");

    let [reporter, source] = ["reporter", "source"]
        .map(|name| cluster.create_client(name).with_proxy(tor.socks_address.clone()));
    reporter.register(REPORTER);
    print_time("register");
    let request = source.send(REPORTER, "through Tor");
    print_time("send");
    assert_eq!(reporter.fetch_notes(), ["through Tor"]);
    print_time("fetch");
    let reply = reporter
        .run(&["reply", request["id"].as_str().unwrap(), "--note", "received"])
        .expect_json(0);
    print_time("reply");
    assert_eq!(source.fetch_notes(), ["received"]);
    print_time("fetch of the reply");
    let inbox = source.run(&["inbox"]).expect_json(0);
    let keys = [&reply, &inbox["messages"][0]].map(|it| it["session_key"].as_str().unwrap());
    follow_next_channel_guide(&mut tor, &cluster.get_path("tor"), keys);
    print_time("onion service");
}
