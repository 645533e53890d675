//! HTTP proxies that block a relay, refuse a password or answer unusually.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_net::{
    core::{Core, FetchPlan, Timing},
    transport::{RelayTransport, Transport},
};
use qcf_protocol::Address;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
};

use crate::harness::Cluster;

const TUNNEL_RESPONSE: &str = "HTTP/1.1 200 OK\r\n\r\n";
const REFUSAL_RESPONSE: &str = "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n";

/// The targets of the requests that a proxy has had.
type Targets = Arc<Mutex<Vec<SocketAddr>>>;

/// Starts a proxy that answers the last of its targets with `select_response`, and opens a tunnel if that has
/// status 200.
async fn start_proxy(
    cluster: &Cluster,
    select_response: impl Fn(&[SocketAddr]) -> &'static str + Send + 'static,
) -> (RelayTransport, Targets) {
    let (listener, targets) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Targets::default());
    let address = format!("http://ada:secret@{}", listener.local_addr().unwrap());
    let result = (RelayTransport::with_proxy(&cluster.relay_entries, address), targets.clone());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut request = Vec::with_capacity(1 << 10);
            socket.read_buf(&mut request).await.unwrap();
            let request = String::from_utf8(request).unwrap();
            let Some(target) = request.split(' ').nth(1) else { continue };
            let target: SocketAddr = target.parse().unwrap();
            targets.lock().push(target);
            let response = select_response(&targets.lock());
            tokio::spawn(async move {
                socket.write_all(response.as_bytes()).await?;
                if response.contains(" 200 ") {
                    copy_bidirectional(&mut socket, &mut TcpStream::connect(target).await?).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    result
}

/// journal/bugs/fixed/transport/https-103.md
#[tokio::test]
async fn proxy_that_closes_the_request_for_one_relay_serves_the_next() {
    let cluster = Cluster::start(2);
    let block_first_relay = |targets: &[SocketAddr]| {
        if targets.last() == targets.first() { "" } else { TUNNEL_RESPONSE }
    };
    let (transport, _) = start_proxy(&cluster, block_first_relay).await;
    transport.connect(&cluster.create_context()).await.unwrap();
}

/// journal/bugs/fixed/transport/https-103.md
#[tokio::test]
async fn proxy_that_closes_every_request_is_named_after_each_relay_was_tried() {
    let cluster = Cluster::prepare(3);
    let (transport, targets) = start_proxy(&cluster, |_| "").await;
    let error = transport.connect(&cluster.create_context()).await.unwrap_err().to_string();
    let targets = std::collections::BTreeSet::from_iter(targets.lock().clone());
    assert!(targets.len() == 3 && error.contains("proxy closed"), "{targets:?}: {error}");
}

/// journal/bugs/fixed/transport/https-106.md
#[tokio::test]
async fn refused_password_is_not_sent_again_until_a_delay_has_passed() {
    let cluster = Cluster::start(1);
    let (transport, targets) = start_proxy(&cluster, |_| REFUSAL_RESPONSE).await;
    let (network, transport) = (cluster.keys.network.clone(), Arc::new(transport));
    let plan = FetchPlan::new(network.select_mailbox(&Address::parse("a@news.example").unwrap()));
    let core = Core::new(network, transport, Timing::default());
    for (delay_s, expected_count) in [(0, 1), (0, 1), (31, 2), (31, 2), (31, 3)] {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(delay_s)).await;
        tokio::time::resume();
        let error = core.start_operation().fetch(&plan, drop).await.unwrap_err().to_string();
        assert!(error.contains("refuses the user name or password"), "{error}");
        assert_eq!(targets.lock().len(), expected_count);
    }
}

/// journal/bugs/fixed/transport/https-108.md
#[tokio::test]
async fn interim_responses_and_folded_fields_do_not_fail_the_tunnel() {
    let cluster = Cluster::start(1);
    for response in [
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hints\r\nA: b\r\n\r\nHTTP/1.1 200 OK\r\n\r\n",
        "HTTP/1.1 200 OK\r\nVia: first,\r\n second\r\n\r\n",
    ] {
        let (transport, _) = start_proxy(&cluster, move |_| response).await;
        transport.connect(&cluster.create_context()).await.unwrap();
    }
}
