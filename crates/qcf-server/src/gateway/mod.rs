//! The Oblivious HTTP gateway: opens sealed requests, passes them to the handler, and seals the
//! responses. Relays connect to it, and so do clients behind an anonymity network.

mod backlog;
mod keys;

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use backlog::WaitingSends;
use bytes::Bytes;
use keys::KeyRing;
use qcf_channel::{Answer, Limits, Reservation, Service, StatusCode};
use qcf_crypto::ed25519;
use qcf_protocol::{
    Rejection, Request, Response, codec,
    oblivious::{KEY_PATH, MAX_SEALED_SIZE, PROBE_PATH, REQUEST_PATH},
};
use tokio::net::TcpListener;

/// Whoever seizes a running server can open the recorded requests of this long at most.
pub const KEY_LIFETIME: Duration = Duration::from_secs(3600);

const LIMITS: Limits = Limits {
    max_connections: 4096,
    max_request_bytes: MAX_SEALED_SIZE,
    // 16,000 waiting requests, or 2,500 pages.
    memory_budget_bytes: 256 << 20,
    stall_timeout: Limits::DEFAULT_STALL_TIMEOUT,
};

/// Answers opened requests. The future is dropped if the client cancels.
#[async_trait]
pub trait Handler: Send + Sync {
    async fn handle(&self, request: Request) -> Response;
}

/// Serves `handler` on `listener` until the future is dropped. `round_trip` is that between
/// servers, and a new gateway key is generated every `key_lifetime`.
pub async fn serve(
    listener: TcpListener,
    identity_key: ed25519::SigningKey,
    handler: Arc<dyn Handler>,
    round_trip: Duration,
    key_lifetime: Duration,
) -> anyhow::Result<()> {
    let (keys, sends) = (KeyRing::generate(&identity_key)?, WaitingSends::new(round_trip));
    let gateway = Arc::new(Gateway { keys, sends, handler });
    tokio::select! {
        result = qcf_channel::serve(listener, &identity_key, LIMITS, gateway.clone()) => match result? {},
        result = gateway.keys.rotate_keys(&identity_key, key_lifetime) => match result? {},
    }
}

struct Gateway {
    keys: KeyRing,
    sends: WaitingSends,
    handler: Arc<dyn Handler>,
}

impl Gateway {
    async fn answer_sealed_request(
        &self,
        sealed: &[u8],
        reservation: &mut Reservation,
    ) -> Result<Answer, StatusCode> {
        let opened =
            self.keys.find_secret(sealed).and_then(|secret| secret.open_request(sealed).ok());
        let (request, sealer) = opened.ok_or(StatusCode::UNPROCESSABLE_ENTITY)?;
        let response = match request {
            Ok(request) => {
                let _waiting = request.is_send().then(|| self.sends.track_request());
                self.handler.handle(request).await
            }
            Err(_) => Response::Rejected(Rejection::Invalid),
        };
        let sealed =
            sealer.seal_response(&response).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
        reservation.reserve_bytes(sealed.len()).map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
        Ok(Answer::from_body(sealed))
    }
}

#[async_trait]
impl Service for Gateway {
    fn get_greeting(&self) -> Bytes {
        codec::encode(&self.keys.get_signed_key()).into()
    }

    async fn answer_request(
        &self,
        path: &str,
        body: Bytes,
        reservation: &mut Reservation,
    ) -> Result<Answer, StatusCode> {
        match path {
            REQUEST_PATH => self.answer_sealed_request(&body, reservation).await,
            KEY_PATH => Ok(Answer::from_body(self.get_greeting())),
            PROBE_PATH => Ok(Answer::from_body(codec::encode(&self.sends.get_backlog()))),
            _ => Err(StatusCode::BAD_REQUEST),
        }
    }
}
