//! The gateway treats the uploads of syncs alike, whatever they hold.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use qcf_channel::{
    Connection, ConnectionOptions, bind_listener,
    gateway::{self, Handler},
};
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{
    Nonce, Rejection, Request, Response, codec,
    mixing::{EnvelopeSubmission, MixingRequest, PaddedUpload, TermsRequest},
    oblivious::{PROBE_PATH, REQUEST_PATH, SendBacklog, VerifiedGatewayKey},
};
use tokio::{
    net::TcpStream,
    sync::{Notify, watch},
};

const OPTIONS: ConnectionOptions = ConnectionOptions::new(1 << 20, Duration::from_secs(600));
/// More than the least count of waiting requests that makes a backlog.
const REQUEST_COUNT: usize = 150;

/// Counts its requests, and answers them once `is_open` is set.
#[derive(Default)]
struct CountingHandler {
    request_count: AtomicUsize,
    arrival: Notify,
    is_open: watch::Sender<bool>,
}

#[async_trait]
impl Handler for CountingHandler {
    async fn handle(&self, _: Request) -> Response {
        self.request_count.fetch_add(1, Relaxed);
        self.arrival.notify_one();
        let _ = self.is_open.subscribe().wait_for(|is_open| *is_open).await;
        Response::Rejected(Rejection::NoQuorum)
    }
}

async fn start_gateway() -> (Arc<CountingHandler>, Connection, VerifiedGatewayKey) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, key) = (listener.local_addr().unwrap(), SigningKey::from_bytes(&[1; 32]));
    let (public_key, handler) = (key.get_public_key(), Arc::new(CountingHandler::default()));
    let round_trip = Duration::from_micros(1);
    tokio::spawn(gateway::serve(listener, key, handler.clone(), round_trip, gateway::KEY_LIFETIME));
    let stream = TcpStream::connect(address).await.unwrap();
    let connection = Connection::establish(stream, &public_key, OPTIONS).await.unwrap();
    let gateway_key = VerifiedGatewayKey::decode(connection.get_greeting(), &public_key).unwrap();
    (handler, connection, gateway_key)
}

fn create_upload(submission: Option<EnvelopeSubmission>) -> Request {
    Request::Mixing(Box::new(MixingRequest::Upload(PaddedUpload {
        submission,
        ..PaddedUpload::default()
    })))
}

/// journal/bugs/fixed/server/sync-5.md
#[tokio::test]
async fn only_the_first_copy_of_a_sealed_upload_reaches_the_handler() {
    let (handler, connection, gateway_key) = start_gateway().await;
    handler.is_open.send_replace(true);
    let note = EnvelopeSubmission { beacon_number: 0, envelopes: Vec::new() };
    // A client that repeats an upload seals it again.
    for request in [Some(note.clone()), Some(note), None].map(create_upload) {
        let sealed = Bytes::from(gateway_key.seal_request(&request).unwrap().0);
        let copies = (0..REQUEST_COUNT).map(|_| connection.post(REQUEST_PATH, sealed.clone()));
        assert!(join_all(copies).await.into_iter().all(|it| it.unwrap().status.is_success()));
        assert_eq!(handler.request_count.swap(0, Relaxed), 1);
    }
}

/// Every upload is held for longer than the target of the backlog, so relays would shed sends for it. A storm
/// has ten times as many terms of syncs as sends.
#[tokio::test]
async fn waiting_uploads_are_no_backlog() {
    let create_terms = |max_revocation_count| {
        let request =
            TermsRequest { nonce: Nonce([0; 32]), revocation_start: 0, max_revocation_count };
        Request::Mixing(Box::new(MixingRequest::Terms(request)))
    };
    for (request, is_backlog) in
        [(create_terms(u32::MAX), true), (create_terms(0), false), (create_upload(None), false)]
    {
        let (handler, connection, gateway_key) = start_gateway().await;
        let seal = || gateway_key.seal_request(&request).unwrap().0.into();
        let requests = (0..REQUEST_COUNT).map(|_| connection.post(REQUEST_PATH, seal()));
        let probe = async {
            while handler.request_count.load(Relaxed) < REQUEST_COUNT {
                handler.arrival.notified().await;
            }
            let response = connection.post(PROBE_PATH, Bytes::new()).await.unwrap();
            handler.is_open.send_replace(true);
            codec::decode::<SendBacklog>(&response.body, response.body.len()).unwrap()
        };
        let (_, backlog) = tokio::join!(join_all(requests), probe);
        assert_eq!(backlog.get_ratio() > 1.0, is_backlog);
    }
}
