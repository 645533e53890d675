//! A relay whose link from the servers is slow.

use std::{
    fs, io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use qcf_protocol::Network;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use crate::harness::{Cluster, wait_until};

/// Returns the address of a proxy whose connections each pass 50 kB/s from `target` at most, and the
/// count of those bytes.
async fn start_proxy(target: SocketAddr) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, byte_count) = (listener.local_addr().unwrap(), Arc::<AtomicUsize>::default());
    let shared_byte_count = byte_count.clone();
    tokio::spawn(async move {
        while let Ok((relay, _)) = listener.accept().await {
            tokio::spawn(forward_slowly(relay, target, shared_byte_count.clone()));
        }
    });
    (address.to_string(), byte_count)
}

async fn forward_slowly(
    relay: TcpStream,
    target: SocketAddr,
    byte_count: Arc<AtomicUsize>,
) -> io::Result<()> {
    let (mut relay_reader, mut relay_writer) = relay.into_split();
    let (mut reader, mut writer) = TcpStream::connect(target).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut relay_reader, &mut writer).await });
    let mut chunk = [0; 1024];
    while let size @ 1.. = reader.read(&mut chunk).await? {
        byte_count.fetch_add(size, SeqCst);
        relay_writer.write_all(&chunk[..size]).await?;
        sleep(Duration::from_micros(20 * size as u64)).await;
    }
    Ok(())
}

#[tokio::test]
async fn relay_stops_fetching_padding_over_a_slow_link() {
    let mut cluster = Cluster::prepare(1);
    let (server_address, server_byte_count) = start_proxy(cluster.gateways[0].get_address()).await;
    let mut genesis = cluster.keys.network.get_genesis().clone();
    genesis.config.roster.members[0].descriptor.gateway_address = server_address;
    let network = Network::new(genesis, Vec::new()).unwrap();
    fs::write(&cluster.relay_configs[0].network_file, network.to_toml()).unwrap();
    cluster.start_all();

    wait_until("the padding has begun", async || server_byte_count.load(SeqCst) > 20_000).await;
    // The padding of one connection has 256 KiB, and that of both would take 11 s. Polls add about 70 kB.
    sleep(Duration::from_secs(12)).await;
    let server_size = server_byte_count.load(SeqCst);
    assert!(server_size < 2 * (256 << 10), "the server has sent {server_size} bytes");

    cluster.gateways[0].kill();
    cluster.start_gateway(0);
    sleep(Duration::from_secs(8)).await;
    let size = server_byte_count.load(SeqCst);
    assert!((server_size + 1..2 * (256 << 10)).contains(&size), "{size} bytes in two sessions");
}
