//! Direct calls to the gateways of servers and other mixes. A mix is public, so it needs no relay.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use qcf_channel::{
    Connection, ConnectionOptions, HttpResponse, StatusCode, connect_tcp, select_bbr,
};
use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{
    Request, Response,
    oblivious::{MAX_SEALED_SIZE, PADDING_PATH, PROBE_PATH, REQUEST_PATH, VerifiedGatewayKey},
};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A large probe takes 15 s at 256 kbit/s.
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);
const OPTIONS: ConnectionOptions = ConnectionOptions::new(MAX_SEALED_SIZE, CONNECT_TIMEOUT);

type Session = Arc<(Connection, VerifiedGatewayKey)>;
/// Locked while it is dialed.
type SessionCell = Arc<tokio::sync::Mutex<Option<Session>>>;

/// Connections are opened on demand, and close themselves when they are idle.
#[derive(Default)]
pub(super) struct Gateways {
    cells: Mutex<HashMap<(PublicKey, u32), SessionCell>>,
    has_zero_linger: bool,
}

impl Gateways {
    /// Makes the kernel discard the unsent bytes of each connection that closes. With one connection for
    /// each server, those of abandoned calls would otherwise fill a slow link for minutes.
    pub fn with_zero_linger() -> Self {
        Self { has_zero_linger: true, ..Self::default() }
    }

    /// Calls with different `connection_index` use different connections. The caller sets the
    /// timeout.
    pub async fn call(
        &self,
        identity_key: &PublicKey,
        address: &str,
        connection_index: u32,
        request: &Request,
    ) -> Result<Response> {
        let cell = self.get_cell(identity_key, connection_index);
        if let Some(response) =
            call_once(&cell, identity_key, address, self.has_zero_linger, request).await?
        {
            return Ok(response);
        }
        // The gateway has replaced its key, and greets a new connection with the next one.
        cell.lock().await.take();
        let response =
            call_once(&cell, identity_key, address, self.has_zero_linger, request).await?;
        response.context("the gateway does not open a request to its own key")
    }

    /// Like [`Self::call`] on connection 0, which it closes after `duration`, with the other calls on it.
    pub async fn call_with_timeout(
        &self,
        identity_key: &PublicKey,
        address: &str,
        request: &Request,
        duration: Duration,
    ) -> Result<Response> {
        let result = timeout(duration, self.call(identity_key, address, 0, request)).await;
        if result.is_err()
            && let Ok(mut cell) = self.get_cell(identity_key, 0).try_lock()
            && let Some(session) = cell.take()
        {
            session.0.close_after(async {});
        }
        result?
    }

    /// Returns whether the gateway answers, and its server does not say that it is catching up.
    pub async fn send_probe(&self, identity_key: &PublicKey, address: &str) -> bool {
        let status = self.post_zeros(identity_key, address, PROBE_PATH, 0).await;
        status.is_some_and(|status| status != StatusCode::SERVICE_UNAVAILABLE)
    }

    /// Returns whether the link passes a request of `size` bytes, and the gateway's padding back.
    pub async fn send_large_probe(
        &self,
        identity_key: &PublicKey,
        address: &str,
        size: usize,
    ) -> bool {
        self.post_zeros(identity_key, address, PADDING_PATH, size).await == Some(StatusCode::OK)
    }

    async fn post_zeros(
        &self,
        identity_key: &PublicKey,
        address: &str,
        path: &'static str,
        size: usize,
    ) -> Option<StatusCode> {
        let session =
            connect(&self.get_cell(identity_key, 0), identity_key, address, self.has_zero_linger)
                .await
                .ok()?;
        let response = timeout(PROBE_TIMEOUT, post_body(&session.0, path, vec![0; size])).await;
        Some(response.ok()?.ok()?.status)
    }

    fn get_cell(&self, identity_key: &PublicKey, connection_index: u32) -> SessionCell {
        self.cells.lock().entry((*identity_key, connection_index)).or_default().clone()
    }
}

/// Returns `None` if the gateway cannot open the request.
async fn call_once(
    cell: &SessionCell,
    identity_key: &PublicKey,
    address: &str,
    has_zero_linger: bool,
    request: &Request,
) -> Result<Option<Response>> {
    let (connection, key) = &*connect(cell, identity_key, address, has_zero_linger).await?;
    let (sealed, opener) = key.seal_request(request)?;
    let response = post_body(connection, REQUEST_PATH, sealed).await?;
    match response.status {
        StatusCode::OK => Ok(Some(opener.open_response(&response.body)?)),
        StatusCode::UNPROCESSABLE_ENTITY => Ok(None),
        status => bail!("the gateway answered with status {status}"),
    }
}

async fn post_body(
    connection: &Connection,
    path: &'static str,
    body: Vec<u8>,
) -> Result<HttpResponse> {
    tokio::select! {
        response = connection.post(path, body.into()) => Ok(response?),
        () = connection.wait_until_silent() => bail!("the connection is silent"),
    }
}

async fn connect(
    cell: &SessionCell,
    identity_key: &PublicKey,
    address: &str,
    has_zero_linger: bool,
) -> Result<Session> {
    let session =
        timeout(CONNECT_TIMEOUT, open_session(cell, identity_key, address, has_zero_linger)).await;
    session.context("the handshake timed out")?
}

async fn open_session(
    cell: &SessionCell,
    identity_key: &PublicKey,
    address: &str,
    has_zero_linger: bool,
) -> Result<Session> {
    let mut session = cell.lock().await;
    if let Some(session) = session.as_ref().filter(|session| session.0.is_responsive()) {
        return Ok(session.clone());
    }
    let stream = connect_tcp(address).await?;
    // The listener has logged any refusal.
    let _ = select_bbr(&stream);
    if has_zero_linger {
        stream.set_zero_linger()?;
    }
    let connection = Connection::establish(stream, identity_key, OPTIONS).await?;
    let key = VerifiedGatewayKey::decode(connection.get_greeting(), identity_key)?;
    Ok(session.insert(Arc::new((connection, key))).clone())
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use qcf_channel::gateway::{Handler, KEY_LIFETIME};
    use qcf_protocol::testing::create_mix_key;
    use tokio::{
        io::copy_bidirectional,
        net::{TcpListener, TcpStream},
        sync::Notify,
    };

    use super::*;

    /// Reports each request, and answers none.
    struct SilentHandler(Notify);

    #[async_trait::async_trait]
    impl Handler for SilentHandler {
        async fn handle(&self, _: Request) -> Response {
            self.0.notify_one();
            std::future::pending().await
        }
    }

    #[tokio::test]
    async fn timeout_resets_the_connection_although_another_call_uses_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (target, address) = (listener.local_addr().unwrap(), proxy.local_addr().unwrap());
        let (key, handler) = (create_mix_key(0), Arc::new(SilentHandler(Notify::new())));
        let (public_key, round_trip) = (key.get_public_key(), Duration::from_millis(100));
        tokio::spawn(qcf_channel::gateway::serve(
            listener,
            key,
            handler.clone(),
            round_trip,
            KEY_LIFETIME,
        ));
        let forward_connection = async || {
            let (mut near, _) = proxy.accept().await?;
            copy_bidirectional(&mut near, &mut TcpStream::connect(target).await?).await
        };
        let (gateways, address, request) =
            (Gateways::with_zero_linger(), address.to_string(), Request::Transitions(0));
        let time_out_call = async {
            handler.0.notified().await;
            gateways.call_with_timeout(&public_key, &address, &request, round_trip).await
        };
        let other_call = gateways.call(&public_key, &address, 0, &request);
        let calls = async { tokio::join!(forward_connection(), other_call, time_out_call) };
        let (forwarding, other_result, result) =
            timeout(Duration::from_secs(20), calls).await.expect("the connection stayed open");
        assert!(result.is_err() && other_result.is_err());
        assert_eq!(forwarding.unwrap_err().kind(), ErrorKind::ConnectionReset);
        tokio::select! {
            result = forward_connection() => panic!("the next connection closed: {result:?}"),
            is_answered = gateways.send_probe(&public_key, &address) => assert!(is_answered),
        }
    }
}
