//! A cluster in a temporary directory, and clients of it.

use std::{
    fs::{self, File},
    net::SocketAddr,
    ops::Deref,
    path::{Path, PathBuf},
    thread,
};

use qcf::cluster::{
    Cleanup, Cluster, ClusterSpec, Endpoint, Guard, MixEndpoints, PortRange, Program, ServerState,
    Topology, kill_processes,
};
use qcf_ceremony::{Document, Founding};
use qcf_client::{Client, Network, Profile};
use qcf_protocol::{Parameters, testing::create_mixes};
use serde_json::Value;
use tempfile::TempDir;

use super::{Output, QcfCommand, command::QCF_PATH, testing::acquire_slot, wait_until};

const RELAY_COUNT: usize = 2;
const MAILBOX_BITS: u8 = 4;
/// These clusters serve one command at a time.
const CORES_PER_CLUSTER: usize = 1;
const SLOT_PATH_PREFIX: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/qcf");
const LOG_TAIL_LINE_COUNT: usize = 15;

/// A directory, free ports and permission to run one cluster. Whatever runs in the directory is
/// killed when this is dropped or the test process dies. A test holds at most one at a time.
pub struct ClusterSlot {
    // Fields drop in order: the processes end before their ports and lock are released.
    _guard: Guard,
    directory: TempDir,
    ports: PortRange,
    _lock: File,
}

/// A cluster with 2 relays without delay and 16 mailboxes. It dereferences to the launcher's
/// [`Cluster`], and prints the end of its logs if the test fails.
pub struct TestCluster {
    cluster: Cluster,
    slot: ClusterSlot,
}

/// A profile of a [`TestCluster`].
#[derive(Clone)]
pub struct TestClient {
    pub profile: PathBuf,
    pub network_file: PathBuf,
    pub maildir_root: PathBuf,
    proxy_address: Option<String>,
}

impl ClusterSlot {
    /// Blocks while the machine runs as many test clusters as its cores allow.
    pub fn acquire(server_count: usize) -> Self {
        let lock = acquire_slot(SLOT_PATH_PREFIX, CORES_PER_CLUSTER);
        let directory = tempfile::Builder::new().prefix("qcf-test-").tempdir().unwrap();
        let qcf = Program::new(QCF_PATH, &[]);
        Self {
            _guard: Guard::spawn(&qcf, directory.path(), Cleanup::RemoveDirectory).unwrap(),
            directory,
            ports: PortRange::reserve(Topology::count_ports(server_count)).unwrap(),
            _lock: lock,
        }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_base_port(&self) -> u16 {
        self.ports.get_base_port()
    }

    /// Runs `qcf cluster ARGUMENTS --dir DIRECTORY --json`.
    pub fn run_cluster_command(&self, arguments: &[&str]) -> Output {
        let command = QcfCommand::new(&[&["cluster"], arguments].concat());
        command.with_option("--dir", self.get_directory()).run_json()
    }
}

impl TestCluster {
    /// Returns once the cluster serves.
    pub fn launch(server_count: usize) -> Self {
        Self::launch_with(server_count, |_| {})
    }

    pub fn launch_with(server_count: usize, edit_spec: impl FnOnce(&mut ClusterSpec)) -> Self {
        let cluster = Self::create(server_count, edit_spec);
        cluster.start_all();
        cluster
    }

    /// Runs `qcf cluster up` with `arguments`.
    pub fn launch_by_command(server_count: usize, arguments: &[&str]) -> Self {
        let slot = ClusterSlot::acquire(server_count);
        let (count, port) = (server_count.to_string(), slot.get_base_port().to_string());
        let arguments = [&["up", "--servers", &count, "--base-port", &port], arguments].concat();
        slot.run_cluster_command(&arguments).expect_json(0);
        Self { cluster: Cluster::open(slot.get_directory()).unwrap(), slot }
    }

    /// Starts nothing, so that the test can edit the configuration before [`Self::start_all`].
    pub fn create(server_count: usize, edit_spec: impl FnOnce(&mut ClusterSpec)) -> Self {
        let slot = ClusterSlot::acquire(server_count);
        let mut spec = ClusterSpec {
            relay_delay_ms: 0,
            qcf_program: Some(Program::new(QCF_PATH, &[])),
            parameters: Parameters::new(MAILBOX_BITS),
            ..ClusterSpec::default()
        };
        edit_spec(&mut spec);
        let topology = Topology::on_loopback(slot.get_base_port(), server_count, RELAY_COUNT);
        let cluster = Cluster::create(slot.get_directory(), spec, topology.unwrap()).unwrap();
        Self { cluster, slot }
    }

    /// Starts 4 servers with the parameters that release 0.3 founded a cluster with. No mix runs, and
    /// `mix_admin` is the admin endpoint of the one in the manifest.
    pub fn launch_before_upgrade(slot_s: u32, mix_admin: SocketAddr) -> Self {
        let mut cluster = Self::create(4, |spec| spec.slot_settings.slot_s = slot_s);
        let (layout, spec) = (cluster.get_layout(), cluster.get_spec());
        let mut founding = Founding::load(&layout.get_founding_file()).unwrap();
        founding.parameters = founding.parameters.with_mixes(create_mixes(2), spec.slot_settings);
        founding.save(&layout.get_founding_file()).unwrap();
        let path = layout.get_root().join("cluster.toml");
        let mut manifest: toml::Table =
            toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
        manifest["spec"]["parameters"] = toml::Value::try_from(&founding.parameters).unwrap();
        let gateway = Endpoint { listen: mix_admin, advertised: mix_admin.to_string() };
        let mixes = [MixEndpoints { gateway, admin: mix_admin }];
        manifest["topology"]["mixes"] = toml::Value::try_from(mixes).unwrap();
        fs::write(&path, toml::to_string(&manifest).unwrap()).unwrap();
        cluster.cluster = Cluster::open(layout.get_root()).unwrap();
        cluster.start_all();
        cluster
    }

    /// Starts every stopped process and waits until all servers are active.
    pub fn start_all(&self) {
        self.cluster.start(|_| Ok(())).unwrap();
    }

    /// Sends SIGKILL to the servers at once.
    pub fn kill_servers(&self, indexes: &[usize]) {
        let servers: Vec<_> = indexes.iter().map(|&i| self.get_server(i).unwrap()).collect();
        kill_processes(&servers).unwrap();
    }

    pub fn wait_for_server(&self, index: usize, state: ServerState) {
        wait_until(&format!("server {index} is {state:?}"), || {
            self.get_status().unwrap().servers[index].state == state
        });
    }

    pub fn run_cluster_command(&self, arguments: &[&str]) -> Output {
        self.slot.run_cluster_command(arguments)
    }

    /// Returns a path for a file of the test, which is removed with the cluster.
    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.slot.get_directory().join(file_name)
    }

    pub fn create_client(&self, profile_name: &str) -> TestClient {
        TestClient {
            profile: self.get_path(&format!("profile-{profile_name}")),
            network_file: self.get_layout().get_network_file(),
            maildir_root: self.get_layout().get_maildir_root(),
            proxy_address: None,
        }
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !thread::panicking() {
            return;
        }
        for process in self.get_layout().list_processes() {
            let log = fs::read_to_string(process.get_log_file()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
            eprintln!("--- log of {} ---\n{}", process.get_name(), tail.join("\n"));
        }
    }
}

impl TestClient {
    /// Makes every command use the SOCKS5 proxy at `address`.
    pub fn with_proxy(self, address: String) -> Self {
        Self { proxy_address: Some(address), ..self }
    }

    /// Opens this profile through the library.
    pub fn open_client(&self) -> Client {
        let network = Network::parse(&fs::read_to_string(&self.network_file).unwrap()).unwrap();
        Client::open(network, Profile::open(&self.profile, None).unwrap()).unwrap()
    }

    pub fn build_command(&self, arguments: &[&str]) -> QcfCommand {
        let mut command = QcfCommand::new(arguments);
        command.0.envs(self.proxy_address.iter().map(|address| ("QCF_SOCKS5", address)));
        command
            .with_variable("QCF_NETWORK", &self.network_file)
            .with_variable("QCF_PROFILE", &self.profile)
    }

    /// Runs `qcf ARGUMENTS --json` with this profile.
    pub fn run(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).run_json()
    }

    /// Asserts that the registration succeeds.
    #[track_caller]
    pub fn register(&self, address: &str) -> Value {
        let command = self.build_command(&["register", address]);
        command.with_option("--maildir-root", &self.maildir_root).run_json().expect_json(0)
    }

    /// Asserts that the request is saved.
    #[track_caller]
    pub fn send(&self, address: &str, note: &str) -> Value {
        self.run(&["send", address, "--note", note]).expect_json(0)
    }

    /// Returns the id of a request that has arrived, and whose outcome is unknown to its sender.
    #[track_caller]
    pub fn send_without_receipt(&self, address: &str, note: &str) -> String {
        let id = self.send(address, note)["id"].as_str().unwrap().to_owned();
        let profile = Profile::open(&self.profile, None).unwrap();
        profile.forget_outcome(&profile.find_id(&id).unwrap()).unwrap();
        id
    }

    /// Asserts that the fetch is fresh, and returns the notes of the new requests and replies.
    #[track_caller]
    pub fn fetch_notes(&self) -> Vec<String> {
        let fetch = self.run(&["fetch"]).expect_json(0);
        let messages = fetch["messages"].as_array().unwrap().iter();
        let messages = messages.filter(|message| message["kind"] != "notice");
        messages.map(|message| message["note"].as_str().unwrap().to_owned()).collect()
    }
}
