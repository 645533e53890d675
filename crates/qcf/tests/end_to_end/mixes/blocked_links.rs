//! Mixes that get checkpoints and answer calls, but cannot deliver a slot.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use qcf::cluster::Endpoint;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
};

use super::{
    slow_links::{insert_mix_proxies, insert_server_proxies},
    *,
};

/// Above any call of a relay or a client, and below a group or a batch.
const LARGE_READ_SIZE: usize = 8192;

#[derive(Default)]
struct Faults {
    is_refusing_connections: AtomicBool,
    is_dropping_large_requests: AtomicBool,
    is_dropping_large_responses: AtomicBool,
}

/// Listens at the address of `endpoint`, and returns the one to which it forwards.
fn start_proxy(runtime: &Runtime, endpoint: &Endpoint, faults: Arc<Faults>) -> SocketAddr {
    let target = SocketAddr::new([127, 0, 0, 9].into(), endpoint.listen.port());
    let listener = runtime.block_on(TcpListener::bind(endpoint.listen)).unwrap();
    runtime.spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            if !faults.is_refusing_connections.load(Relaxed) {
                tokio::spawn(forward_connection(near, target, faults.clone()));
            }
        }
    });
    target
}

async fn forward_connection(
    mut near: TcpStream,
    target: SocketAddr,
    faults: Arc<Faults>,
) -> io::Result<u64> {
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((near_reader, near_writer), (far_reader, far_writer)) = (near.split(), far.split());
    tokio::select! {
        result = copy_bytes(near_reader, far_writer, &faults.is_dropping_large_requests) => result,
        result = copy_bytes(far_reader, near_writer, &faults.is_dropping_large_responses) => result,
    }
}

/// As with a wrong path MTU, a connection passes nothing behind the bytes that were dropped.
async fn copy_bytes(
    mut source: ReadHalf<'_>,
    mut target: WriteHalf<'_>,
    is_dropping: &AtomicBool,
) -> io::Result<u64> {
    let mut chunk = vec![0; LARGE_READ_SIZE];
    while let size @ 1.. = source.read(&mut chunk).await? {
        if size == LARGE_READ_SIZE && is_dropping.load(Relaxed) {
            break;
        }
        target.write_all(&chunk[..size]).await?;
    }
    io::copy(&mut source, &mut io::sink()).await
}

/// Each mix adds about 130 cover records to a slot.
fn launch_cluster_with_cover(mix_count: usize) -> (TestCluster, Sender, Arc<Faults>) {
    let (cluster, sender) = launch_cluster_with(mix_count, |spec| {
        (spec.slot_settings.slot_s, spec.slot_settings.cover_per_mailbox_per_hour) = (4, 7200);
    });
    (cluster, sender, Arc::default())
}

/// Asserts that no route makes an offer, and that sends get receipts again after `heal_fault`.
fn check_refusal_and_recovery(sender: &Sender, heal_fault: impl FnOnce()) {
    let find_offer = || {
        sender.runtime.block_on(async {
            let operation = sender.core.start_operation();
            SlotSearch::new(&operation).find_offer(|_| Duration::ZERO).await.is_ok()
        })
    };
    assert!(!find_offer(), "a route that cannot deliver made an offer");
    heal_fault();
    wait_until("a route makes an offer", find_offer);
    assert!(sender.collect_receipt(&sender.upload_record(false)));
}

fn check_blocked_exit(start_fault: impl FnOnce(&TestCluster, &Faults)) {
    let (cluster, sender, faults) = launch_cluster_with_cover(1);
    insert_server_proxies(&cluster, |gateway| {
        start_proxy(&sender.runtime, gateway, faults.clone())
    });
    assert!(sender.collect_receipt(&sender.upload_record(false)));
    start_fault(&cluster, &faults);
    wait_until("the exit is blocked", || fetch_mix_status(&cluster, 0)["state"] == "blocked");
    let mixes = sender.runtime.block_on(async {
        sender.core.start_operation().check_mixes(Duration::from_secs(60)).await
    });
    assert!(mixes[0].cause.as_ref().is_some_and(|it| it.contains("gateways")), "{mixes:?}");
    check_refusal_and_recovery(&sender, || {
        faults.is_refusing_connections.store(false, Relaxed);
        faults.is_dropping_large_requests.store(false, Relaxed);
    });
    assert_eq!(fetch_mix_status(&cluster, 0)["state"], "active");
}

#[test]
fn exit_that_cannot_connect_to_the_gateways_takes_no_senders_until_it_can() {
    check_blocked_exit(|cluster, faults| {
        // The relays keep their connections.
        faults.is_refusing_connections.store(true, Relaxed);
        cluster.list_mixes()[0].kill().unwrap();
        cluster.start_mix(0).unwrap();
    });
}

#[test]
fn exit_whose_uplink_passes_no_group_takes_no_senders_until_it_does() {
    check_blocked_exit(|_, faults| faults.is_dropping_large_requests.store(true, Relaxed));
}

/// One of the f + 1 gateways that the exit reaches is down, so only one names a pass count directly.
#[test]
fn restarted_exit_that_reaches_few_gateways_releases_the_slot_of_its_stored_key() {
    let (cluster, sender, faults) = launch_cluster_with_cover(1);
    let servers = &cluster.get_topology().servers;
    insert_server_proxies(&cluster, |gateway| {
        let is_firewalled = servers[2..].iter().any(|it| it.gateway.listen == gateway.listen);
        start_proxy(
            &sender.runtime,
            gateway,
            if is_firewalled { faults.clone() } else { Arc::default() },
        )
    });
    assert!(sender.collect_receipt(&sender.upload_record(false)));
    let upload = sender.upload_with_hook(Duration::from_secs(8), |_| true);
    cluster.list_mixes()[0].kill().unwrap();
    // The relays keep their connections.
    faults.is_refusing_connections.store(true, Relaxed);
    cluster.kill_servers(&[1]);
    cluster.list_mixes()[0]
        .spawn(&cluster.get_qcf_program().unwrap().with_arguments(&["mix"]))
        .unwrap();
    assert!(sender.collect_receipt(&upload));
}

fn check_blocked_entries(get_fault: fn(&Faults) -> &AtomicBool) {
    let (cluster, sender, faults) = launch_cluster_with_cover(2);
    insert_mix_proxies(&cluster, |_, gateway| {
        start_proxy(&sender.runtime, gateway, faults.clone())
    });
    get_fault(&faults).store(true, Relaxed);
    let wait_for_blocked_exits = |count: usize| {
        wait_until(&format!("each entry has {count} blocked exits"), || {
            (0..2).all(|index| fetch_mix_status(&cluster, index)["blocked_exits"] == count)
        });
    };
    wait_for_blocked_exits(1);
    check_refusal_and_recovery(&sender, || {
        get_fault(&faults).store(false, Relaxed);
        wait_for_blocked_exits(0);
    });
}

#[test]
fn entry_whose_link_passes_no_batch_takes_no_senders_until_it_does() {
    check_blocked_entries(|faults| &faults.is_dropping_large_requests);
}

#[test]
fn entry_whose_link_passes_no_answers_takes_no_senders_until_it_does() {
    check_blocked_entries(|faults| &faults.is_dropping_large_responses);
}
