//! The goodput of a relay on one thread, when clients with their own connections offer it more reads
//! than that thread can serve.
//!
//! Usage: `cargo bench -p qcf-relay --bench overload`. It needs about 12 idle cores.

// The tests use the rest of these modules.
#![allow(dead_code)]

#[path = "../tests/transport/harness.rs"]
mod harness;
#[path = "../tests/transport/node.rs"]
mod node;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use harness::{Cluster, SERVER_COUNT, read_records};
use qcf_net::transport::Pooling;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const RECORD_COUNT: u64 = 560;
const LOAD_DURATION_S: u32 = 5;

#[derive(Default)]
struct Counters {
    finished_count: AtomicU32,
    retry_count: AtomicU32,
}

#[tokio::main]
async fn main() {
    println!("offered/s  served/s  retries  drained after");
    for reads_per_s in [1000, 3000, 4500] {
        let mut cluster = Cluster::prepare(1);
        cluster.relay_configs[0].delay_ms = 50;
        cluster.start_all();
        cluster.wait_for_complete_greeting().await;
        let transport = Arc::new(cluster.create_transport(Pooling::PerOperation));
        let (start, counters) = (Instant::now(), Arc::new(Counters::default()));
        let mut clients = JoinSet::new();
        for index in 0..reads_per_s * LOAD_DURATION_S {
            sleep_until(start + Duration::from_secs(index.into()) / reads_per_s).await;
            let (server, context) =
                (cluster.get_server(index as usize % SERVER_COUNT), cluster.create_context());
            let (transport, counters) = (transport.clone(), counters.clone());
            clients.spawn(async move {
                while read_records(&*transport, &server, &context, RECORD_COUNT).await.is_err() {
                    counters.retry_count.fetch_add(1, Relaxed);
                    sleep(Duration::from_millis(rand::random_range(0..1000))).await;
                }
                counters.finished_count.fetch_add(1, Relaxed);
            });
        }
        let served_per_s =
            f64::from(counters.finished_count.load(Relaxed)) / start.elapsed().as_secs_f64();
        clients.join_all().await;
        let retry_count = counters.retry_count.load(Relaxed);
        println!(
            "{reads_per_s:>9} {served_per_s:>9.0} {retry_count:>8} {:>14.1?}",
            start.elapsed()
        );
    }
}
