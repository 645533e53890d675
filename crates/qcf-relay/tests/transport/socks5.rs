//! The SOCKS5 transport, against two servers of other authors: `fast-socks5` and `microsocks`.

use std::{collections::HashSet, net::SocketAddr, time::Duration};

use fast_socks5::{server::Socks5ServerProtocol, util::target_addr::TargetAddr};
use qcf_net::transport::{ErrorKind, RelayTransport, Transport};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::timeout,
};

use crate::{
    harness::{Cluster, SERVER_COUNT, read_records},
    node::Node,
};

/// Reports the credentials and target of each connection, and connects it to the next of `relays`.
pub async fn serve_socks5(
    listener: TcpListener,
    relays: Vec<SocketAddr>,
    reports: mpsc::UnboundedSender<((String, String), TargetAddr)>,
) -> anyhow::Result<()> {
    for &relay in relays.iter().cycle() {
        let (socket, _) = listener.accept().await?;
        let (session, credentials) =
            Socks5ServerProtocol::accept_password_auth(socket, |user_name, password| {
                Some((user_name, password))
            })
            .await?;
        let (session, _, target) = session.read_command().await?;
        reports.send((credentials.unwrap(), target))?;
        tokio::spawn(fast_socks5::server::transfer(
            session.reply_success(relay).await?,
            TcpStream::connect(relay).await?,
        ));
    }
    Ok(())
}

#[tokio::test]
async fn proxy_leads_to_a_relay_by_name_with_one_connection_and_credential_for_each_operation() {
    let mut cluster = Cluster::start(1);
    let (mut proxy, (sender, mut reports)) = (Node::reserve_port(), mpsc::unbounded_channel());
    proxy.start(|listener| serve_socks5(listener, vec![cluster.relays[0].get_address()], sender));
    cluster.relay_entries[0].address = "relay.invalid:443".into();

    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let mut credentials = HashSet::new();
    for _ in 0..3 {
        let context = cluster.create_context();
        for index in 0..SERVER_COUNT {
            read_records(&transport, &cluster.get_server(index), &context, 256).await.unwrap();
        }
        let ((user_name, password), target) = reports.recv().await.unwrap();
        assert_eq!(target, TargetAddr::Domain("relay.invalid".into(), 443));
        assert!(reports.is_empty(), "the operation made a second connection");
        credentials.extend([user_name, password]);
    }
    assert_eq!(credentials.len(), 6);
}

#[tokio::test]
async fn relay_that_hangs_behind_the_proxy_is_replaced_in_time_on_another_circuit() {
    let mut cluster = Cluster::start(1);
    let (mut proxy, (sender, mut reports)) = (Node::reserve_port(), mpsc::unbounded_channel());
    // The kernel accepts connections for it.
    let hanging_relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let targets = [hanging_relay.local_addr().unwrap(), cluster.relays[0].get_address()];
    proxy.start(|listener| serve_socks5(listener, targets.into(), sender));
    cluster.relay_entries.push(cluster.relay_entries[0].clone());
    // Equal entries count as one relay. The proxy ignores this name.
    cluster.relay_entries[1].address = "relay.invalid:443".into();

    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let (server, context) = (cluster.get_server(0), cluster.create_context());
    // The first handshake would fail after 12 s.
    let read = timeout(Duration::from_secs(11), read_records(&transport, &server, &context, 1));
    read.await.expect("no other relay was dialed").unwrap();
    assert_ne!(reports.recv().await.unwrap().0, reports.recv().await.unwrap().0);
}

#[cfg(feature = "interop-tests")]
#[tokio::test]
async fn microsocks_carries_requests_and_failures_name_their_party() {
    use std::process::Stdio;

    use tokio::process::Command;

    use crate::harness::wait_until;

    let mut cluster = Cluster::start(1);
    let (proxy, server) = (Node::reserve_port(), cluster.get_server(0));
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let context = cluster.create_context();
    let fetch = async || read_records(&transport, &server, &context, 256).await;
    let error = fetch().await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::ProxyUnavailable(_)) && !error.was_sent, "{error:?}");

    let _process = Command::new("microsocks")
        .args(["-i", "127.0.0.1", "-p", &proxy.get_address().port().to_string()])
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("microsocks is on PATH; .ci/install installs it");
    wait_until("microsocks carries a request", async || fetch().await.is_ok()).await;

    cluster.relays[0].kill();
    let error = fetch().await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::RelayUnavailable(_)), "{error:?}");
}

#[tokio::test]
async fn circuit_that_stalls_before_the_handshake_is_replaced_with_a_single_relay() {
    let cluster = Cluster::start(1);
    let (mut proxy, (sender, _reports)) = (Node::reserve_port(), mpsc::unbounded_channel());
    let relays = vec![cluster.relays[0].get_address()];
    proxy.start(|listener| async move {
        let _stalled = listener.accept().await?;
        serve_socks5(listener, relays, sender).await
    });
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    // Another relay would be dialed after 8 s.
    let result =
        timeout(Duration::from_secs(20), transport.connect(&cluster.create_context())).await;
    result.ok().and_then(Result::ok).expect("the only relay is not dialed on a new circuit");
}

#[tokio::test]
async fn concurrent_calls_dial_a_relay_that_never_greets_on_two_circuits_in_all() {
    let cluster = Cluster::start(1);
    let (mut proxy, (sender, reports)) = (Node::reserve_port(), mpsc::unbounded_channel());
    let paused_relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relays = vec![paused_relay.local_addr().unwrap()];
    proxy.start(|listener| serve_socks5(listener, relays, sender));
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let context = cluster.create_context();
    let results = futures::future::join_all([(); 4].map(|()| transport.connect(&context))).await;
    assert!(results.iter().all(Result::is_err));
    assert_eq!(reports.len(), 2);
}

#[tokio::test]
async fn slow_dial_succeeds_although_the_proxy_greets_no_second_dial() {
    let (cluster, mut proxy) = (Cluster::start(1), Node::reserve_port());
    let relay = cluster.relays[0].get_address();
    proxy.start(|listener| async move {
        let (socket, _) = listener.accept().await?;
        let (session, _) = Socks5ServerProtocol::accept_password_auth(socket, |_, _| true).await?;
        let (session, ..) = session.read_command().await?;
        let (mut second_socket, _) = listener.accept().await?;
        // The client closes it at the timeout of the greeting.
        tokio::io::copy(&mut second_socket, &mut tokio::io::sink()).await?;
        let stream = session.reply_success(relay).await?;
        fast_socks5::server::transfer(stream, TcpStream::connect(relay).await?).await;
        anyhow::Ok(())
    });
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let result = transport.connect(&cluster.create_context()).await;
    assert!(result.is_ok(), "{:?}", result.err());
}

/// journal/bugs/fixed/transport/upload-4.md
#[tokio::test]
async fn proxy_that_hangs_after_its_first_request_is_blamed() {
    let (cluster, mut proxy) = (Cluster::prepare(3), Node::reserve_port());
    proxy.start(|listener| async move {
        let (socket, _) = listener.accept().await?;
        let (session, _) = Socks5ServerProtocol::accept_password_auth(socket, |_, _| true).await?;
        let _request = session.read_command().await?;
        std::future::pending::<anyhow::Result<()>>().await
    });
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let error = transport.connect(&cluster.create_context()).await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::ProxyUnavailable(_)), "{error}");
}

/// journal/bugs/fixed/transport/upload-4.md
#[tokio::test]
async fn dial_that_the_proxy_closes_beside_a_stalled_one_is_repeated() {
    let cluster = Cluster::start(1);
    let (mut proxy, (sender, _reports)) = (Node::reserve_port(), mpsc::unbounded_channel());
    let relays = vec![cluster.relays[0].get_address()];
    proxy.start(|listener| async move {
        let (socket, _) = listener.accept().await?;
        let (session, _) = Socks5ServerProtocol::accept_password_auth(socket, |_, _| true).await?;
        let _request = session.read_command().await?;
        drop(listener.accept().await?);
        serve_socks5(listener, relays, sender).await
    });
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let result = transport.connect(&cluster.create_context()).await;
    result.expect("the stalled circuit is not replaced");
}

/// journal/bugs/fixed/transport/retool-1.md
#[tokio::test]
async fn ungreeted_dial_that_outlasts_a_stalled_one_is_repeated() {
    let cluster = Cluster::start(1);
    let (mut proxy, (sender, _reports)) = (Node::reserve_port(), mpsc::unbounded_channel());
    let relays = vec![cluster.relays[0].get_address()];
    proxy.start(|listener| async move {
        let (socket, _) = listener.accept().await?;
        let (session, _) = Socks5ServerProtocol::accept_password_auth(socket, |_, _| true).await?;
        let (session, ..) = session.read_command().await?;
        let stalled_stream = session.reply_success(relays[0]).await?;
        let _ungreeted = listener.accept().await?;
        // The first dial fails before the second, whatever the order of their timers.
        drop(stalled_stream);
        serve_socks5(listener, relays, sender).await
    });
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let result = transport.connect(&cluster.create_context()).await;
    result.expect("the ungreeted dial is not repeated");
}

/// The repeats must end, and must not blame a proxy that was only busy.
#[tokio::test]
async fn relays_that_a_busy_proxy_closed_are_each_dialed_again_before_the_call_fails() {
    let (cluster, mut proxy) = (Cluster::prepare(3), Node::reserve_port());
    let (sender, mut reports) = mpsc::unbounded_channel();
    proxy.start(|listener| async move {
        for index in 0.. {
            let (socket, _) = listener.accept().await?;
            let (session, _) =
                Socks5ServerProtocol::accept_password_auth(socket, |_, _| true).await?;
            let (_session, _, target) = session.read_command().await?;
            sender.send(target.to_string())?;
            if index == 0 {
                // Closes the dials of the other two relays while the first one runs.
                for _ in 0..2 {
                    let (mut socket, _) = listener.accept().await?;
                    socket.shutdown().await?;
                    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await?;
                }
            }
        }
        anyhow::Ok(())
    });
    let transport =
        RelayTransport::with_proxy(&cluster.relay_entries, proxy.get_address().to_string());
    let error = transport.connect(&cluster.create_context()).await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::RelayUnavailable(_)), "{error}");
    let targets: HashSet<_> = std::iter::from_fn(|| reports.try_recv().ok()).collect();
    assert_eq!(targets.len(), 3);
}
