//! The shedding of new sends while the servers have a backlog.

use std::sync::Arc;

use futures::future::join_all;
use qcf_net::{
    core::{Core, Timing},
    transport::{ErrorKind, OperationContext, Pooling, RelayTransport, Transport},
};
use qcf_protocol::{MailboxQuery, Nonce, Request};
use tokio::task::JoinSet;

use crate::harness::{Cluster, SERVER_COUNT, WITHHELD_NONCE, read_records, wait_until};

/// Above the count from which a gateway reports a backlog.
const WAITING_SEND_COUNT: usize = 150;

fn create_send_request(nonce: Nonce) -> Request {
    Request::Fresh(nonce, MailboxQuery(Vec::new()))
}

/// Makes sends wait at every server until the result is dropped.
async fn create_backlog(cluster: &Cluster, transport: &Arc<RelayTransport>) -> JoinSet<()> {
    let mut sends = JoinSet::new();
    for index in (0..SERVER_COUNT).cycle().take(SERVER_COUNT * WAITING_SEND_COUNT) {
        let (transport, server) = (transport.clone(), cluster.get_server(index));
        let context = cluster.create_context();
        sends.spawn(async move {
            let request = create_send_request(WITHHELD_NONCE);
            // On a loaded machine, the relay may refuse before the backlog is complete.
            while read_records(&*transport, &server, &context, 1).await.is_err() {}
            while transport.call(&server, &request, &context).await.is_err() {}
        });
    }
    let is_complete = async || cluster.script.get_withheld_count() == sends.len();
    wait_until("every send waits", is_complete).await;
    sends
}

#[tokio::test]
async fn backlog_refuses_new_sends_but_neither_admitted_ones_nor_fetches() {
    let cluster = Cluster::start(1);
    let transport =
        Arc::new(cluster.create_transport(Pooling::Shared { connections_per_relay: 2 }));
    let (server, admitted_context) = (cluster.get_server(0), cluster.create_context());
    let request = create_send_request(Nonce([1; 32]));
    let send = async |context: &OperationContext| transport.call(&server, &request, context).await;
    assert!(!send(&admitted_context).await.unwrap().is_congested);

    let sends = create_backlog(&cluster, &transport).await;
    let is_refused = async || {
        // Some new sends are always admitted.
        let results = join_all((0..100).map(async |_| send(&cluster.create_context()).await)).await;
        results
            .into_iter()
            .any(|result| result.is_err_and(|error| error.kind == ErrorKind::RelayOverloaded))
    };
    wait_until("a new send is refused", is_refused).await;
    send(&admitted_context).await.unwrap();
    let is_served =
        async || read_records(&*transport, &server, &cluster.create_context(), 1).await.is_ok();
    wait_until("a new fetch is served", is_served).await;

    drop(sends);
    let has_recovered =
        async || send(&cluster.create_context()).await.is_ok_and(|reply| !reply.is_congested);
    wait_until("the limit is lifted", has_recovered).await;
}

#[tokio::test]
async fn surge_of_reads_defers_background_reads_and_is_served_itself() {
    let cluster = Cluster::start(1);
    let transport = cluster.create_transport(Pooling::Shared { connections_per_relay: 2 });
    let (server, network) = (cluster.get_server(0), cluster.keys.network.clone());
    let cold_transport = Arc::new(cluster.create_transport(Pooling::PerOperation));
    let core = Core::new(network, cold_transport, Timing::default());
    cluster.wait_for_complete_greeting().await;
    assert_eq!(core.start_operation().check_deferral().await.unwrap(), None);
    let is_deferred = async || {
        // Fewer reads at once than make the relay probe the servers, so it limits none.
        let read = async |_| read_records(&transport, &server, &cluster.create_context(), 1).await;
        for _ in 0..10 {
            assert!(join_all((0..7).map(read)).await.iter().all(Result::is_ok));
        }
        core.start_operation().check_deferral().await.unwrap().is_some()
    };
    wait_until("a background read is deferred", is_deferred).await;
    assert!(!cluster.wait_for_complete_greeting().await.is_congested);
}
