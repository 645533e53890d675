//! The CPU time that one call costs the client, the relay and the gateway, each on its own thread.
//! The client's and the gateway's figures include building or comparing the records.
//!
//! Usage: `cargo bench -p qcf-relay --bench transport`. `CALLS_IN_FLIGHT` sets the concurrency.
//! `ROUND_TRIP_MS` delays both hops in a proxy, which models neither TCP's handshake nor its
//! window.

// The tests use the rest of these modules.
#![allow(dead_code)]

#[path = "../tests/transport/harness.rs"]
mod harness;
#[path = "../tests/transport/node.rs"]
mod node;

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream};
use harness::{Cluster, SERVER_COUNT, read_records};
use node::Node;
use qcf_io::testing::forward_with_delay;
use qcf_net::transport::{ErrorKind, Pooling};
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    net::{TcpListener, TcpStream},
    time::Instant,
};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let read_variable = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().unwrap());
    let calls_in_flight = read_variable("CALLS_IN_FLIGHT").unwrap_or(64) as usize;
    let mut cluster = Cluster::prepare(1);
    let mut proxies = Vec::new();
    if let Some(round_trip) = read_variable("ROUND_TRIP_MS").map(Duration::from_millis) {
        for target in cluster.gateways.iter().chain(&cluster.relays) {
            let mut proxy = Node::reserve_port();
            proxy.start(|listener| serve_proxy(listener, target.get_address(), round_trip / 2));
            proxies.push(proxy);
        }
        cluster.redirect_gateways(|index| proxies[index].get_address());
        cluster.relay_entries[0].address = proxies[SERVER_COUNT].get_address().to_string();
    }
    cluster.start_all();
    let servers: Vec<_> = (0..SERVER_COUNT).map(|index| cluster.get_server(index)).collect();
    let shared = Pooling::Shared { connections_per_relay: 8 };
    println!(
        "{:<22} {:>8} {:>6} {:>10} {:>9} {:>11}",
        "call", "calls/s", "MB/s", "client us", "relay us", "gateway us"
    );
    for (name, pooling, record_count, call_count) in [
        ("warm-up", shared, 256, 5_000),
        ("small, pooled", shared, 1, 20_000),
        ("970, pooled", shared, 970, 5_000),
        ("small, new connection", Pooling::PerOperation, 1, 2_000),
        ("970, new connection", Pooling::PerOperation, 970, 2_000),
    ] {
        let transport = cluster.create_transport(pooling);
        let (start, cpu_before) = (Instant::now(), measure_cpu_times(&cluster).await);
        let byte_count: u64 = stream::iter(servers.iter().cycle().take(call_count))
            .map(async |server| {
                loop {
                    match read_records(&transport, server, &cluster.create_context(), record_count)
                        .await
                    {
                        // A pause of this thread backs up the pooled connections.
                        Err(error) if error.kind == ErrorKind::RelayOverloaded => {}
                        result => return result,
                    }
                }
            })
            .buffer_unordered(calls_in_flight)
            .fold(0, async |sum, reply| sum + reply.unwrap().bytes_received)
            .await;
        let (elapsed_s, cpu_after) =
            (start.elapsed().as_secs_f64(), measure_cpu_times(&cluster).await);
        let [client_us, relay_us, gateway_us] = std::array::from_fn(|index| {
            (cpu_after[index] - cpu_before[index]).as_micros() / call_count as u128
        });
        let (call_rate, megabyte_rate) =
            (call_count as f64 / elapsed_s, byte_count as f64 / elapsed_s / 1e6);
        println!(
            "{name:<22} {call_rate:>8.0} {megabyte_rate:>6.0} {client_us:>10} {relay_us:>9} {gateway_us:>11}"
        );
    }

    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    for name in ["first", "second"] {
        let start = Instant::now();
        read_records(&transport, &servers[0], &context, 256).await.unwrap();
        println!("{name} read on a new connection: {:.1?}", start.elapsed());
    }
}

async fn serve_proxy(listener: TcpListener, target: SocketAddr, delay: Duration) -> io::Result<()> {
    loop {
        let (near, far) = (listener.accept().await?.0, TcpStream::connect(target).await?);
        tokio::spawn(forward_with_delay(near, far, delay));
    }
}

/// Returns the CPU time so far of the client, the relay and all gateways.
async fn measure_cpu_times(cluster: &Cluster) -> [Duration; 3] {
    [
        get_thread_cpu_time(),
        sum_cpu_times(&cluster.relays).await,
        sum_cpu_times(&cluster.gateways).await,
    ]
}

async fn sum_cpu_times(nodes: &[Node]) -> Duration {
    let mut sum = Duration::ZERO;
    for node in nodes {
        sum += node.get_runtime().spawn(async { get_thread_cpu_time() }).await.unwrap();
    }
    sum
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
