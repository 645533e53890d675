//! The SOCKS5 transport, against two servers of other authors: `fast-socks5` and `microsocks`.

use std::{collections::HashSet, net::SocketAddr};

use fast_socks5::{server::Socks5ServerProtocol, util::target_addr::TargetAddr};
use qcf_client::transport::{ErrorKind, LinkId, Socks5Transport};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
};

use crate::{
    harness::{Cluster, fetch_page},
    node::Node,
};

/// Reports the credentials and target of each connection, and connects it to `gateway`.
async fn serve_socks5(
    listener: TcpListener,
    gateway: SocketAddr,
    reports: mpsc::UnboundedSender<((String, String), TargetAddr)>,
) -> anyhow::Result<()> {
    loop {
        let (socket, _) = listener.accept().await?;
        let (session, credentials) =
            Socks5ServerProtocol::accept_password_auth(socket, |user_name, password| {
                Some((user_name, password))
            })
            .await?;
        let (session, _, target) = session.read_command().await?;
        reports.send((credentials.unwrap(), target))?;
        tokio::spawn(fast_socks5::server::transfer(
            session.reply_success(gateway).await?,
            TcpStream::connect(gateway).await?,
        ));
    }
}

#[tokio::test]
async fn proxy_gets_the_host_name_and_new_credentials_for_each_request() {
    let cluster = Cluster::start(0);
    let (mut proxy, (sender, mut reports)) = (Node::reserve_port(), mpsc::unbounded_channel());
    proxy.start(|listener| serve_socks5(listener, cluster.gateways[0].get_address(), sender));
    let mut server = cluster.get_server(0);
    server.gateway_address = "gateway.invalid:443".into();

    let (transport, link) =
        (Socks5Transport::new(proxy.get_address().to_string()), LinkId::generate());
    let mut credentials = HashSet::new();
    for _ in 0..3 {
        fetch_page(&transport, &server, link, 256).await.unwrap();
        let ((user_name, password), target) = reports.recv().await.unwrap();
        assert_eq!(target, TargetAddr::Domain("gateway.invalid".into(), 443));
        credentials.extend([user_name, password]);
    }
    assert_eq!(credentials.len(), 6);

    // The proxy connects this request to server 0, which cannot prove the identity of server 1.
    let error = fetch_page(&transport, &cluster.get_server(1), link, 1).await.unwrap_err();
    assert_eq!((error.kind, error.was_sent), (ErrorKind::ServerUnreachable, false));
}

#[cfg(feature = "interop-tests")]
#[tokio::test]
async fn microsocks_carries_requests_and_failures_name_their_party() {
    use std::process::Stdio;

    use tokio::process::Command;

    use crate::harness::wait_until;

    let mut cluster = Cluster::start(0);
    let (proxy, server) = (Node::reserve_port(), cluster.get_server(0));
    let transport = Socks5Transport::new(proxy.get_address().to_string());
    let fetch = async || fetch_page(&transport, &server, LinkId::generate(), 256).await;
    let error = fetch().await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::ProxyUnavailable(_)) && !error.was_sent, "{error:?}");

    let _process = Command::new("microsocks")
        .args(["-i", "127.0.0.1", "-p", &proxy.get_address().port().to_string()])
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("microsocks is on PATH; .ci/install installs it");
    wait_until("microsocks carries a request", async || fetch().await.is_ok()).await;

    cluster.gateways[0].kill();
    let error = fetch().await.unwrap_err();
    assert_eq!((error.kind, error.was_sent), (ErrorKind::ServerUnreachable, false));
}
