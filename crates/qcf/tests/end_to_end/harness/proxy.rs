//! A SOCKS5 proxy with a long round trip, which records its connections.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use fast_socks5::server::Socks5ServerProtocol;
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    time::sleep,
};

/// Like Tor, it takes one round trip to connect. Dropping it closes every connection.
pub struct SlowProxy {
    address: SocketAddr,
    connections: Arc<Mutex<Vec<ProxyConnection>>>,
    _runtime: Runtime,
}

#[derive(Clone, Debug)]
pub struct ProxyConnection {
    pub target: String,
    /// The user name and the password.
    pub credentials: (String, String),
    pub is_open: bool,
}

impl SlowProxy {
    pub fn start(round_trip: Duration) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, connections) = (listener.local_addr().unwrap(), Arc::default());
        let records = Arc::clone(&connections);
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve_connection(socket, round_trip, Arc::clone(&records)));
            }
        });
        Self { address, connections, _runtime: runtime }
    }

    pub fn get_address(&self) -> String {
        self.address.to_string()
    }

    pub fn list_connections(&self) -> Vec<ProxyConnection> {
        self.connections.lock().clone()
    }
}

async fn serve_connection(
    socket: TcpStream,
    round_trip: Duration,
    records: Arc<Mutex<Vec<ProxyConnection>>>,
) -> anyhow::Result<()> {
    let accept_any = |user_name, password| Some((user_name, password));
    let (session, credentials) =
        Socks5ServerProtocol::accept_password_auth(socket, accept_any).await?;
    let (session, _, target) = session.read_command().await?;
    let (target, credentials) = (target.to_string(), credentials.unwrap());
    let address: SocketAddr = target.parse()?;
    anyhow::ensure!(address.ip().is_loopback(), "{target} is not of this test");
    let index = {
        let mut records = records.lock();
        records.push(ProxyConnection { target, credentials, is_open: true });
        records.len() - 1
    };
    sleep(round_trip / 2).await;
    let far = TcpStream::connect(address).await?;
    sleep(round_trip / 2).await;
    let _ = super::testing::forward_with_delay(
        session.reply_success(address).await?,
        far,
        round_trip / 2,
    )
    .await;
    records.lock()[index].is_open = false;
    Ok(())
}
