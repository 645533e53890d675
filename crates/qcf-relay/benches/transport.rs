//! The CPU time that one call costs the client, the relay and the gateway, each on its own thread.
//! The client's and the gateway's figures include building or comparing the page.
//!
//! Usage: `cargo bench -p qcf-relay --bench transport`. `CALLS_IN_FLIGHT` sets the concurrency.

// The tests use the rest of these modules.
#![allow(dead_code)]

#[path = "../tests/transport/harness.rs"]
mod harness;
#[path = "../tests/transport/node.rs"]
mod node;

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use harness::{Cluster, SERVER_COUNT, fetch_page};
use node::Node;
use qcf_client::transport::{LinkId, Pooling};
use rustix::time::{ClockId, clock_gettime};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let calls_in_flight =
        std::env::var("CALLS_IN_FLIGHT").map_or(64, |value| value.parse().unwrap());
    let cluster = Cluster::start(1);
    let servers: Vec<_> = (0..SERVER_COUNT).map(|index| cluster.get_server(index)).collect();
    let shared = Pooling::Shared { connections_per_relay: 8 };
    println!(
        "{:<22} {:>8} {:>6} {:>10} {:>9} {:>11}",
        "call", "calls/s", "MB/s", "client us", "relay us", "gateway us"
    );
    for (name, pooling, record_count, call_count) in [
        ("warm-up", shared, 256, 5_000),
        ("small, pooled", shared, 1, 20_000),
        ("page, pooled", shared, 256, 20_000),
        ("small, new connection", Pooling::PerLink, 1, 2_000),
    ] {
        let transport = cluster.create_transport(pooling);
        let (start, cpu_before) = (Instant::now(), measure_cpu_times(&cluster).await);
        let byte_count: u64 = stream::iter(servers.iter().cycle().take(call_count))
            .map(|server| fetch_page(&transport, server, LinkId::generate(), record_count))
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
