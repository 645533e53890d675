//! Where a relay gets the transitions to later epochs.

use std::{sync::Arc, time::Duration};

use qcf_channel::{HttpsHandshake, connect_tcp};
use qcf_protocol::{
    CompactTransition, EpochRange, RelayEntry, Request, Response, codec,
    constants::MAX_MESSAGE_SIZE, oblivious::TRANSITIONS_PATH,
};
use tokio::time::timeout;

use crate::upstream::{CONNECTION_OPTIONS, Session};

const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

pub enum TransitionSource {
    Server(Arc<Session>),
    /// Another relay knows the chain even if no server of this relay's roster is left.
    Relay(RelayEntry),
}

impl TransitionSource {
    /// Returns unverified transitions from `first_epoch` on, or none after any failure.
    pub async fn fetch_transitions(&self, first_epoch: u64) -> Vec<CompactTransition> {
        let fetch = async {
            match self {
                Self::Server(session) => fetch_from_server(session, first_epoch).await,
                Self::Relay(relay) => fetch_from_relay(relay, first_epoch).await,
            }
        };
        timeout(FETCH_TIMEOUT, fetch).await.ok().flatten().unwrap_or_default()
    }
}

async fn fetch_from_server(session: &Session, first_epoch: u64) -> Option<Vec<CompactTransition>> {
    let (sealed, opener) =
        session.get_key().seal_request(&Request::Transitions(first_epoch)).ok()?;
    match opener.open_response(&session.send_request(sealed.into(), None).await.ok()?).ok()? {
        Response::Transitions(transitions) => Some(transitions),
        _ => None,
    }
}

async fn fetch_from_relay(relay: &RelayEntry, first_epoch: u64) -> Option<Vec<CompactTransition>> {
    let stream = connect_tcp(&relay.get_endpoint()).await.ok()?;
    let handshake = HttpsHandshake::start(stream, relay, Arc::default()).await.ok()?;
    let connection = handshake.finish(CONNECTION_OPTIONS).await.ok()?;
    let body = codec::encode(&EpochRange::starting_at(first_epoch));
    let response = connection.post(TRANSITIONS_PATH, body.into()).await.ok()?;
    codec::decode(&response.body, MAX_MESSAGE_SIZE).ok()
}
