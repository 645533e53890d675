//! Slots whose transfers take several timeouts on a link that all their connections share.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use qcf::cluster::Endpoint;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    sync::Mutex,
    time::{Instant, sleep_until},
};

use super::*;

/// With it, each mix adds about 4,100 cover records to a slot: 1.6 MB of a batch, 8.4 MB of answers.
const COVER_PER_MAILBOX_PER_HOUR: u32 = 29_000;
const SLOT_S: u32 = 30;
const CHUNK_SIZE: usize = 4096;
/// A link makes up for this much delay of its own task.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);
/// From the slot's end to its receipt, without the time in which the host stalled the link.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

/// One direction of a link, which serves its connections in turn.
struct Link {
    bytes_per_s: Option<u32>,
    idle_time: Mutex<Instant>,
    /// How long bytes that were due have waited for a core, beyond [`MAX_BURST_DURATION`].
    stall_ms: AtomicU64,
}

impl Link {
    fn create(bytes_per_s: Option<u32>) -> Arc<Self> {
        Arc::new(Self { bytes_per_s, idle_time: Instant::now().into(), stall_ms: 0.into() })
    }

    async fn copy_bytes(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut target: impl AsyncWrite + Unpin,
    ) -> std::io::Result<()> {
        let mut chunk = [0; CHUNK_SIZE];
        while let size @ 1.. = source.read(&mut chunk).await? {
            if let Some(bytes_per_s) = self.bytes_per_s {
                let arrival_time = Instant::now();
                let mut idle_time = self.idle_time.lock().await;
                let start = (*idle_time).max(Instant::now() - MAX_BURST_DURATION);
                let stall = start - arrival_time.max(*idle_time);
                *idle_time = start + Duration::from_secs(size as u64) / bytes_per_s;
                sleep_until(*idle_time).await;
                let overrun = idle_time.elapsed().saturating_sub(MAX_BURST_DURATION);
                *idle_time += overrun;
                self.stall_ms.fetch_add((stall + overrun).as_millis() as u64, Relaxed);
            }
            target.write_all(&chunk[..size]).await?;
        }
        Ok(())
    }
}

/// Listens at the address of `endpoint`, and returns the one to which it forwards. Its receive buffers
/// are small, so that a canceled transfer leaves little in them.
fn start_proxy(runtime: &Runtime, endpoint: &Endpoint, links: &[Arc<Link>; 2]) -> SocketAddr {
    let target = SocketAddr::new([127, 0, 0, 9].into(), endpoint.listen.port());
    let create_socket = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        socket.set_recv_buffer_size(4 * CHUNK_SIZE as u32).map(|()| socket)
    };
    let _context = runtime.enter();
    let socket = create_socket().unwrap();
    socket.bind(endpoint.listen).unwrap();
    let (listener, links): (TcpListener, _) = (socket.listen(128).unwrap(), links.clone());
    runtime.spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let [requests, responses] = links.clone();
            tokio::spawn(async move {
                let mut far = create_socket()?.connect(target).await?;
                let ((near_reader, near_writer), (far_reader, far_writer)) =
                    (near.split(), far.split());
                tokio::select! {
                    result = requests.copy_bytes(near_reader, far_writer) => result,
                    result = responses.copy_bytes(far_reader, near_writer) => result,
                }
            });
        }
    });
    target
}

/// Restarts each mix at the address that `start_proxy` returns for its index and endpoint.
pub(super) fn insert_mix_proxies(
    cluster: &TestCluster,
    start_proxy: impl Fn(usize, &Endpoint) -> SocketAddr,
) {
    for (index, mix) in cluster.list_mixes().iter().enumerate() {
        let endpoints = &cluster.get_topology().mixes[index];
        mix.stop().unwrap();
        let mut config: toml::Table =
            std::fs::read_to_string(mix.get_config_file()).unwrap().parse().unwrap();
        let listen = start_proxy(index, &endpoints.gateway);
        config["listen"] = listen.to_string().into();
        std::fs::write(mix.get_config_file(), config.to_string()).unwrap();
        mix.spawn(&cluster.get_qcf_program().unwrap().with_arguments(&["mix"])).unwrap();
        wait_until("the mix is active", || fetch_mix_status(cluster, index)["state"] == "active");
    }
}

/// Restarts each server with its gateway at the address that `start_proxy` returns.
pub(super) fn insert_server_proxies(
    cluster: &TestCluster,
    start_proxy: impl Fn(&Endpoint) -> SocketAddr,
) {
    for (index, server) in cluster.get_topology().servers.iter().enumerate() {
        cluster.get_server(index).unwrap().stop().unwrap();
        let listen = start_proxy(&server.gateway);
        cluster.edit_server_config(index, |config| config.gateway_listen = listen).unwrap();
        let program = cluster.get_qcf_program().unwrap().with_arguments(&["server", "run"]);
        cluster.get_server(index).unwrap().spawn(&program).unwrap();
        cluster.wait_for_server(index, qcf::cluster::ServerState::Active);
    }
}

/// Asserts that a send gets its receipt although `insert_proxies` has slowed down its slot's links. Each
/// mix has a pair of those, with the rates `bytes_per_s` of requests and of responses.
fn check_send(
    mix_count: usize,
    bytes_per_s: [Option<u32>; 2],
    insert_proxies: impl FnOnce(&TestCluster, &Runtime, &[[Arc<Link>; 2]]),
) {
    let (cluster, sender) = launch_cluster_with(mix_count, |spec| {
        spec.slot_settings.slot_s = SLOT_S;
        spec.slot_settings.cover_per_mailbox_per_hour = COVER_PER_MAILBOX_PER_HOUR;
    });
    let links = Vec::from_iter((0..mix_count).map(|_| bytes_per_s.map(Link::create)));
    insert_proxies(&cluster, &sender.runtime, &links);
    let upload = sender.upload_record(false);
    let [entry, exit] = sender.get_route(&upload.slot);
    let batch_file = cluster.load_mix_config(entry).unwrap().data_directory.join("entry");
    let batch_file = batch_file.join(format!("batch-{}", upload.slot.number));
    wait_until("the slot has ended", || batch_file.try_exists().unwrap());
    let get_stall_ms = || links[exit].iter().map(|link| link.stall_ms.load(Relaxed)).sum::<u64>();
    let (start, initial_stall_ms) = (Instant::now(), get_stall_ms());
    let check_timeout = || {
        let (elapsed, stall) =
            (start.elapsed(), Duration::from_millis(get_stall_ms() - initial_stall_ms));
        assert!(
            elapsed < TRANSFER_TIMEOUT + stall,
            "no receipt within {elapsed:?}, of which the link stalled {stall:?}"
        );
    };
    while batch_file.try_exists().unwrap() {
        check_timeout();
        std::thread::sleep(MAX_BURST_DURATION);
    }
    assert!(sender.collect_receipt(&upload));
    check_timeout();
}

fn check_send_between_mixes(bytes_per_s: [Option<u32>; 2]) {
    check_send(2, bytes_per_s, |cluster, runtime, links| {
        insert_mix_proxies(cluster, |index, gateway| start_proxy(runtime, gateway, &links[index]));
    });
}

#[test]
fn batch_arrives_over_a_slow_link() {
    check_send_between_mixes([Some(80_000), None]);
}

#[test]
fn answers_return_over_a_slow_link() {
    check_send_between_mixes([None, Some(180_000)]);
}

#[test]
fn release_is_saved_over_a_slow_uplink() {
    check_send(1, [Some(125_000), None], |cluster, runtime, links| {
        insert_server_proxies(cluster, |gateway| start_proxy(runtime, gateway, &links[0]));
    });
}
