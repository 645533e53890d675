//! A route to the servers that becomes longer while the relay is in use.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use qcf_io::testing::forward_with_variable_delay;
use qcf_net::transport::{Pooling, Transport};
use qcf_protocol::{MailboxQuery, Nonce, Request};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::harness::{Cluster, SERVER_COUNT, wait_until};

const CLIENT_COUNT: usize = 40;

async fn start_proxy(target: SocketAddr, delay_ms: Arc<AtomicU64>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let delay_ms = delay_ms.clone();
            tokio::spawn(async move {
                let get_delay = move || Duration::from_millis(delay_ms.load(Relaxed));
                forward_with_variable_delay(near, TcpStream::connect(target).await?, get_delay)
                    .await
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_stops_limiting_after_its_route_has_become_longer() {
    let (mut cluster, delay_ms) = (Cluster::prepare(1), Arc::new(AtomicU64::new(0)));
    let mut proxies = Vec::new();
    for gateway in &cluster.gateways {
        proxies.push(start_proxy(gateway.get_address(), delay_ms.clone()).await);
    }
    cluster.redirect_gateways(|index| proxies[index]);
    cluster.start_all();
    cluster.wait_for_complete_greeting().await;
    let transport = cluster.create_transport(Pooling::Shared { connections_per_relay: 2 });
    let shared = Arc::new((cluster, transport));
    // The result is whether the relay is limiting, or `None` for a failed call.
    let call_server = move |index: usize| {
        let shared = shared.clone();
        async move {
            let (cluster, transport) = &*shared;
            let request = Request::Fresh(Nonce([1; 32]), MailboxQuery(Vec::new()));
            let (server, context) =
                (cluster.get_server(index % SERVER_COUNT), cluster.create_context());
            transport.call(&server, &request, &context).await.ok().map(|reply| reply.is_congested)
        }
    };
    // Each session's first probe ends on the short route.
    for index in 0..100 {
        wait_until("a call succeeds", async || call_server(index).await.is_some()).await;
    }

    let mut clients = JoinSet::new();
    for index in 0..CLIENT_COUNT {
        let call_server = call_server.clone();
        clients.spawn(async move {
            loop {
                call_server(index).await;
                sleep(Duration::from_millis(50)).await;
            }
        });
    }
    delay_ms.store(250, Relaxed);
    wait_until("the relay limits", async || call_server(0).await == Some(true)).await;
    wait_until("the limit is lifted", async || call_server(0).await == Some(false)).await;
}
