use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process,
    sync::atomic::{AtomicU8, Ordering},
    thread,
    time::{Duration, UNIX_EPOCH},
};

use qcf_ceremony::*;
use qcf_io::files::PathKind;
use qcf_protocol::{Network, Parameters, Schedule};
use tempfile::TempDir;

/// Reached only by a ceremony that is stuck.
const TEST_TIMEOUT: Duration = Duration::from_secs(300);

pub struct Server {
    directory: TempDir,
    pub keys: KeyDirectory,
    pub operator: OperatorKey,
    pub descriptor: SignedDescriptor,
    pub listen: SocketAddr,
}

impl Server {
    pub fn create(name: &str) -> Self {
        // A loopback address of its own keeps the port free of other tests and outgoing
        // connections.
        static SERVER_COUNT: AtomicU8 = AtomicU8::new(1);
        let [.., high, low] = process::id().to_be_bytes();
        let ip = Ipv4Addr::new(127, high | 0x80, low, SERVER_COUNT.fetch_add(1, Ordering::Relaxed));
        let listen = TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
        let directory = TempDir::new().unwrap();
        let keys = KeyDirectory::create(&directory.path().join("keys")).unwrap();
        let operator = OperatorKey::load_or_create(&directory.path().join("operator.key")).unwrap();
        let addresses = Addresses {
            peer: format!("{ip}:1"),
            gateway: format!("{ip}:2"),
            ceremony: listen.to_string(),
        };
        let identity = keys.load_identity().unwrap();
        let descriptor = SignedDescriptor::sign(name, addresses, &identity, &operator).unwrap();
        Self { directory, keys, operator, descriptor, listen }
    }

    pub fn get_options(&self) -> JoinOptions {
        JoinOptions { timeout: Some(TEST_TIMEOUT), ..JoinOptions::new(self.listen) }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns every file in the key directory.
    pub fn list_key_files(&self) -> Vec<PathBuf> {
        list_files(&self.get_path("keys"))
    }

    pub fn has_on_disk(&self, secret: &[u8; 32]) -> bool {
        let contains_secret = |path| fs::read(path).unwrap().windows(32).any(|part| part == secret);
        self.list_key_files().iter().any(contains_secret)
    }
}

pub fn create_servers(count: usize) -> Vec<Server> {
    (0..count).map(|index| Server::create(&format!("server-{index}"))).collect()
}

pub fn assemble_founding(servers: &[Server]) -> Founding {
    Founding {
        max_mailbox_bits: 11,
        schedule: Schedule { start_ms: 0, period_ms: 1_000_000 },
        parameters: Parameters { slot_s: 600, ..Parameters::new(2) },
        relays: Vec::new(),
        servers: servers.iter().map(|server| server.descriptor.clone()).collect(),
    }
}

/// Calls `action` for all of `servers` at the same time.
pub fn run_concurrently<T: Send>(
    servers: &[Server],
    action: impl Fn(&Server) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let threads: Vec<_> = servers.iter().map(|server| scope.spawn(|| action(server))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

pub fn run_founding(servers: &[Server]) -> Network {
    let founding = assemble_founding(servers);
    let mut networks = run_concurrently(servers, |server| {
        let (network, linger) = founding.join(&server.keys, server.get_options()).unwrap();
        linger.wait_for_peers();
        network
    });
    assert!(networks.iter().all(|network| network.to_toml() == networks[0].to_toml()));
    networks.remove(0)
}

/// Returns the Unix time that lies `lifetime` ahead.
pub fn compute_expiry_ms(lifetime: Duration) -> u64 {
    (UNIX_EPOCH.elapsed().unwrap() + lifetime).as_millis() as u64
}

/// Proposes `servers` as the next roster.
pub fn propose_roster(network: &Network, servers: &[Server]) -> Result<ChangeFile, Error> {
    propose_roster_until(network, servers, compute_expiry_ms(DEFAULT_PROPOSAL_LIFETIME))
}

pub fn propose_roster_until(
    network: &Network,
    servers: &[Server],
    expiry_ms: u64,
) -> Result<ChangeFile, Error> {
    let signed: Vec<_> = servers.iter().map(|server| server.descriptor.clone()).collect();
    let descriptors = signed.iter().map(|signed| signed.descriptor.clone()).collect();
    let parameters = network.get_config().parameters.clone();
    ChangeFile::propose(network, expiry_ms, parameters, Some(descriptors), signed)
}

pub fn add_approvals(file: &mut ChangeFile, network: &Network, approvers: &[Server]) {
    for server in approvers {
        file.add_approval(network, file.approve(network, &server.operator).unwrap()).unwrap();
    }
}

#[track_caller]
pub fn assert_error<T>(result: Result<T, Error>, expected: &str) {
    let message = result.err().expect("expected an error").to_string();
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    if path.try_is_file().unwrap() {
        return vec![path.into()];
    }
    fs::read_dir(path).unwrap().flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}
