//! A SOCKS5 proxy on the phone that adds the delay of an anonymity network.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::Result;
use fast_socks5::server::Socks5ServerProtocol;
use qcf_io::testing::forward_with_delay;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
};

/// Dropping it closes every connection.
pub struct Proxy {
    pub address: SocketAddr,
    _runtime: Runtime,
}

impl Proxy {
    /// Listens and connects in the network namespace of the calling thread.
    pub fn start(ip: Ipv4Addr, round_trip: Duration) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((ip, 0)))?;
        let address = listener.local_addr()?;
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, round_trip));
            }
        });
        Ok(Self { address, _runtime: runtime })
    }
}

async fn forward_connection(client: TcpStream, round_trip: Duration) -> Result<()> {
    let (session, _) = Socks5ServerProtocol::accept_password_auth(client, |_, _| true).await?;
    let (session, _, target) = session.read_command().await?;
    tokio::time::sleep(round_trip).await;
    let relay = TcpStream::connect(target.to_string()).await?;
    let client = session.reply_success(relay.local_addr()?).await?;
    Ok(forward_with_delay(client, relay, round_trip / 2).await?)
}
