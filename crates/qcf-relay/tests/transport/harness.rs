//! Four gateways with a scripted handler, and relays in front of them.

use std::{
    fs,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use qcf_channel::gateway::Handler;
use qcf_channel::{Connection, ConnectionOptions, HttpsHandshake, MAX_GREETING_BYTES};
use qcf_net::transport::{
    ErrorKind, OperationContext, Pooling, RelayTransport, Transport, TransportError,
    TransportStream,
};
use qcf_protocol::{
    CompactTransition, Descriptor, EpochRange, LogId, MailboxQuery, Network, Nonce, ReadChunk,
    ReadRequest, Record, RelayEntry, Request, Response, codec,
    constants::RECORD_SIZE,
    oblivious::{MAX_SEALED_SIZE, RelayGreeting},
    read::{CHUNK_RECORD_COUNT, RangeRequest},
    testing::TestNetwork,
};
use qcf_relay::{Relay, RelayConfig};
use tempfile::TempDir;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::node::Node;

pub const SERVER_COUNT: usize = 4;
pub const ROUND_TRIP: Duration = Duration::from_millis(100);
/// The handler never answers this request, or the upload of a sync.
pub const WITHHELD_REQUEST: Request = Request::Transitions(u64::MAX);
/// Nor does it answer a request with this nonce.
pub const WITHHELD_NONCE: Nonce = Nonce([0; 32]);
/// Nor does it end a stream of this period.
const WITHHELD_PERIOD: u32 = 1;

#[derive(Debug)]
pub struct ReadTraffic {
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

pub struct Cluster {
    pub keys: TestNetwork,
    pub script: Arc<Script>,
    pub gateways: Vec<Node>,
    pub relays: Vec<Node>,
    pub relay_configs: Vec<RelayConfig>,
    pub relay_entries: Vec<RelayEntry>,
    pub key_lifetime: Duration,
    _directory: TempDir,
}

/// The handler of every gateway.
pub struct Script {
    /// Signs fresh checkpoints, and supplies transitions.
    pub ledger: Mutex<TestNetwork>,
    /// What every gateway returns for an epoch that `ledger` lacks.
    pub transitions: Mutex<Vec<CompactTransition>>,
    pub transition_request_count: AtomicUsize,
    pub read_count: AtomicUsize,
    pub is_serving: AtomicBool,
    /// Each withheld request holds a clone until it is canceled.
    withheld: Arc<()>,
}

impl Cluster {
    pub fn start(relay_count: usize) -> Self {
        let mut cluster = Self::prepare(relay_count);
        cluster.start_all();
        cluster
    }

    /// Writes the files and reserves the ports. The relays have no delay.
    pub fn prepare(relay_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let gateways: Vec<_> = (0..SERVER_COUNT).map(|_| Node::reserve_port()).collect();
        let mut keys = TestNetwork::new(SERVER_COUNT, 0, 1);
        let mut genesis = keys.network.get_genesis().clone();
        for (member, gateway) in genesis.config.roster.members.iter_mut().zip(&gateways) {
            member.descriptor.gateway_address = gateway.get_address().to_string();
        }
        keys.network = Network::new(genesis, Vec::new()).unwrap();
        let network_file = directory.path().join("network.toml");
        fs::write(&network_file, keys.network.to_toml()).unwrap();

        let relays: Vec<_> = (0..relay_count).map(|_| Node::reserve_port()).collect();
        let configure_relay = |(index, relay): (usize, &Node)| {
            let key_file = directory.path().join(format!("relay-{index}.key"));
            let key = qcf_relay::create_key_file(&key_file).unwrap();
            let config = RelayConfig::new(relay.get_address(), network_file.clone(), key_file);
            (
                RelayConfig { delay_ms: 0, ..config },
                RelayEntry { address: relay.get_address().to_string(), key },
            )
        };
        let (relay_configs, relay_entries) = relays.iter().enumerate().map(configure_relay).unzip();
        let mut ledger = TestNetwork::new(SERVER_COUNT, 0, 1);
        ledger.network = keys.network.clone();
        let script = Arc::new(Script {
            ledger: Mutex::new(ledger),
            transitions: Mutex::default(),
            transition_request_count: AtomicUsize::new(0),
            read_count: AtomicUsize::new(0),
            is_serving: AtomicBool::new(true),
            withheld: Arc::default(),
        });
        Self {
            keys,
            script,
            gateways,
            relays,
            relay_configs,
            relay_entries,
            key_lifetime: qcf_channel::gateway::KEY_LIFETIME,
            _directory: directory,
        }
    }

    pub fn start_all(&mut self) {
        (0..SERVER_COUNT).for_each(|index| self.start_gateway(index));
        (0..self.relays.len()).for_each(|index| self.start_relay(index));
    }

    pub fn start_gateway(&mut self, index: usize) {
        let (key, handler) = (self.keys.servers[index].identity_key.clone(), self.script.clone());
        let key_lifetime = self.key_lifetime;
        self.gateways[index].start(|listener| {
            qcf_channel::gateway::serve(listener, key, handler, ROUND_TRIP, key_lifetime)
        });
    }

    pub fn start_relay(&mut self, index: usize) {
        let relay = Relay::open(self.relay_configs[index].clone()).unwrap();
        self.relays[index].start(|listener| relay.serve(listener));
    }

    /// Makes relay 0, from its next start, dial `get_address(index)` for each server.
    pub fn redirect_gateways(&mut self, get_address: impl Fn(usize) -> SocketAddr) {
        let mut genesis = self.keys.network.get_genesis().clone();
        for (index, member) in genesis.config.roster.members.iter_mut().enumerate() {
            member.descriptor.gateway_address = get_address(index).to_string();
        }
        let network_file = &mut self.relay_configs[0].network_file;
        network_file.set_file_name("redirected.toml");
        fs::write(network_file, Network::new(genesis, Vec::new()).unwrap().to_toml()).unwrap();
    }

    /// Lets each relay, from its next start, know the others.
    pub fn list_relays_in_network_file(&self) {
        let network =
            Network::new(self.keys.network.get_genesis().clone(), self.relay_entries.clone());
        fs::write(&self.relay_configs[0].network_file, network.unwrap().to_toml()).unwrap();
    }

    /// Returns the greeting of relay 0 once it has a valid key for every server.
    pub async fn wait_for_complete_greeting(&self) -> RelayGreeting {
        let mut greeting = RelayGreeting::default();
        wait_until("the greeting is complete", async || {
            greeting = codec::decode(self.connect_relay().await.get_greeting(), MAX_GREETING_BYTES)
                .unwrap();
            (0..SERVER_COUNT)
                .all(|index| greeting.keys.find_key(&self.get_server(index).identity_key).is_some())
        })
        .await;
        greeting
    }

    pub fn get_server(&self, index: usize) -> Descriptor {
        self.keys.network.get_config().roster.members[index].descriptor.clone()
    }

    pub fn create_transport(&self, pooling: Pooling) -> RelayTransport {
        RelayTransport::new(&self.relay_entries, pooling)
    }

    pub fn create_context(&self) -> OperationContext {
        OperationContext::new(watch::channel(Arc::new(self.keys.network.clone())).1)
    }

    /// Opens a connection to relay 0, for requests that the client would not send.
    pub async fn connect_relay(&self) -> Connection {
        let relay = &self.relay_entries[0];
        let options = ConnectionOptions::new(MAX_SEALED_SIZE, Duration::from_secs(60));
        let stream = qcf_channel::connect_tcp(&relay.get_endpoint()).await.unwrap();
        let handshake = HttpsHandshake::start(stream, relay, Arc::default()).await.unwrap();
        handshake.finish(options).await.unwrap()
    }
}

impl Script {
    pub fn get_withheld_count(&self) -> usize {
        Arc::strong_count(&self.withheld) - 1
    }
}

#[async_trait]
impl Handler for Script {
    async fn handle(&self, request: Request) -> Response {
        match request {
            request
                if request == WITHHELD_REQUEST
                    || request.is_sync_upload()
                    || matches!(request, Request::Fresh(WITHHELD_NONCE, _)) =>
            {
                let _withheld = self.withheld.clone();
                std::future::pending().await
            }
            Request::Fresh(nonce, _) => {
                let (heads, proof) = self.ledger.lock().create_heads(&nonce, &create_query());
                Response::Fresh(heads, proof, None)
            }
            Request::Transitions(first_epoch) => {
                self.transition_request_count.fetch_add(1, SeqCst);
                let transitions = EpochRange::starting_at(first_epoch)
                    .collect_transitions(&self.ledger.lock().network);
                Response::Transitions(if transitions.is_empty() {
                    self.transitions.lock().clone()
                } else {
                    transitions
                })
            }
            request => panic!("unexpected {request:?}"),
        }
    }

    fn is_serving(&self) -> bool {
        self.is_serving.load(SeqCst)
    }

    fn read(self: Arc<Self>, request: ReadRequest) -> BoxStream<'static, ReadChunk> {
        let ReadRequest::Range(range) = request else { panic!("unexpected {request:?}") };
        self.read_count.fetch_add(1, SeqCst);
        let withheld = (range.log.period == WITHHELD_PERIOD).then(|| self.withheld.clone());
        let end = stream::iter(withheld).then(async |_withheld| std::future::pending().await);
        stream::iter(create_chunks(range)).chain(end).boxed()
    }
}

/// Returns a request for `record_count` records whose content is random for each call.
pub fn create_range(record_count: u64, is_withheld: bool) -> RangeRequest {
    let log =
        LogId { period: if is_withheld { WITHHELD_PERIOD } else { 0 }, mailbox: rand::random() };
    RangeRequest { log, length: record_count, start: 0, end: record_count }
}

/// Reads `record_count` records and checks them.
pub async fn read_records(
    transport: &dyn Transport,
    server: &Descriptor,
    context: &OperationContext,
    record_count: u64,
) -> Result<ReadTraffic, TransportError> {
    let range = create_range(record_count, false);
    let request = ReadRequest::Range(range);
    let TransportStream { mut chunks, bytes_sent, mut bytes_received, .. } =
        match transport.open_stream(server, &request, context).await {
            // The greeting of a relay that is starting may omit the server.
            Err(TransportError { kind: ErrorKind::ServerUnreachable, was_sent: false }) => {
                transport.open_stream(server, &request, context).await?
            }
            result => result?,
        };
    let mut expected_chunks = create_chunks(range);
    while let Some((chunk, size)) = chunks.try_next().await? {
        assert!(Some(chunk) == expected_chunks.next(), "the chunk is for another request");
        bytes_received += size;
    }
    assert_eq!(expected_chunks.count(), 0, "chunks are missing");
    Ok(ReadTraffic { bytes_sent, bytes_received })
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep(Duration::from_millis(20)).await;
    }
}

pub fn create_query() -> MailboxQuery {
    MailboxQuery(vec![LogId { period: 0, mailbox: 0 }])
}

fn create_chunks(range: RangeRequest) -> impl Iterator<Item = ReadChunk> {
    let record = Record([range.log.mailbox as u8; RECORD_SIZE]);
    (0..range.end).step_by(CHUNK_RECORD_COUNT as usize).map(move |start| {
        ReadChunk::Records(vec![record; CHUNK_RECORD_COUNT.min(range.end - start) as usize])
    })
}
