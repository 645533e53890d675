//! The gateway under a flood of requests that hold a thread.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use qcf_channel::gateway::Handler;
use qcf_channel::{Connection, ConnectionOptions, StatusCode, bind_listener};
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::{
    Address, Change, Digest, LogId, MailboxQuery, Parameters, Proposal, Rejection, Request,
    Response,
    constants::REGISTRATION_REQUEST_SIZE,
    oblivious::{REQUEST_PATH, VerifiedGatewayKey},
};
use tokio::net::TcpStream;

const OPTIONS: ConnectionOptions = ConnectionOptions::new(1 << 20, Duration::from_secs(600));
const BLOCK_TIMEOUT: Duration = Duration::from_secs(20);
const HANDLER_RESPONSE: Response = Response::Rejected(Rejection::Invalid);

/// Blocks its thread on a change until the sender is dropped, as a costly verification would.
struct BlockingHandler(Mutex<std::sync::mpsc::Receiver<()>>);

#[async_trait]
impl Handler for BlockingHandler {
    async fn handle(&self, request: Request) -> Response {
        if matches!(request, Request::SubmitChange(_)) {
            let result = self.0.lock().recv_timeout(BLOCK_TIMEOUT);
            assert_eq!(result, Err(std::sync::mpsc::RecvTimeoutError::Disconnected));
        }
        HANDLER_RESPONSE
    }
}

/// The test and the gateway share one thread.
#[tokio::test]
async fn flood_of_changes_is_shed_and_delays_no_other_request() {
    for address_count in [0, 1000] {
        let (release, receiver) = std::sync::mpsc::channel();
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, key) = (listener.local_addr().unwrap(), SigningKey::from_bytes(&[1; 32]));
        let (public_key, handler) =
            (key.get_public_key(), Arc::new(BlockingHandler(receiver.into())));
        let round_trip = Duration::from_millis(100);
        tokio::spawn(qcf_channel::gateway::serve(
            listener,
            key,
            handler,
            round_trip,
            qcf_channel::gateway::KEY_LIFETIME,
        ));
        let stream = TcpStream::connect(address).await.unwrap();
        let connection = Connection::establish(stream, &public_key, OPTIONS).await.unwrap();
        let gateway_key =
            VerifiedGatewayKey::decode(connection.get_greeting(), &public_key).unwrap();
        let post = async |request: Request| {
            let (sealed, opener) = gateway_key.seal_request(&request).unwrap();
            let response = connection.post(REQUEST_PATH, sealed.into()).await.unwrap();
            match response.status {
                StatusCode::TOO_MANY_REQUESTS => Response::Rejected(Rejection::Overloaded),
                _ => opener.open_response(&response.body).unwrap(),
            }
        };

        let mut changes: FuturesUnordered<_> =
            (0..100).map(|_| post(create_change(address_count))).collect();
        assert_eq!(changes.next().await, Some(Response::Rejected(Rejection::Overloaded)));
        assert_eq!(post(Request::Head(MailboxQuery(Vec::new()))).await, HANDLER_RESPONSE);
        assert_eq!(post(create_large_request()).await, HANDLER_RESPONSE);
        drop(release);
        assert!(changes.collect::<Vec<_>>().await.contains(&HANDLER_RESPONSE));
    }
}

/// Panics on every request but one for a head.
struct PanickingHandler;

#[async_trait]
impl Handler for PanickingHandler {
    async fn handle(&self, request: Request) -> Response {
        assert!(matches!(request, Request::Head(_)), "a deliberate panic");
        HANDLER_RESPONSE
    }
}

/// The hook would end this test's process, and so fail it.
#[tokio::test]
async fn panic_in_a_request_of_either_pool_fails_only_that_request() {
    qcf_io::panics::exit_on_panic();
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, key) = (listener.local_addr().unwrap(), SigningKey::from_bytes(&[1; 32]));
    let (public_key, round_trip) = (key.get_public_key(), Duration::from_millis(100));
    let handler = Arc::new(PanickingHandler);
    tokio::spawn(qcf_channel::gateway::serve(
        listener,
        key,
        handler,
        round_trip,
        qcf_channel::gateway::KEY_LIFETIME,
    ));
    let stream = TcpStream::connect(address).await.unwrap();
    let connection = Connection::establish(stream, &public_key, OPTIONS).await.unwrap();
    let gateway_key = VerifiedGatewayKey::decode(connection.get_greeting(), &public_key).unwrap();
    let requests =
        [create_large_request(), create_change(0), Request::Head(MailboxQuery(Vec::new()))];
    for (request, is_answered) in requests.into_iter().zip([false, false, true]) {
        let (sealed, opener) = gateway_key.seal_request(&request).unwrap();
        let response = connection.post(REQUEST_PATH, sealed.into()).await.ok();
        let response = response.and_then(|it| opener.open_response(&it.body).ok());
        assert_eq!(response == Some(HANDLER_RESPONSE), is_answered);
    }
}

/// Returns a request that has the size of a costly one, and is cheap.
fn create_large_request() -> Request {
    let query = MailboxQuery(vec![LogId { period: 0, mailbox: 0 }; REGISTRATION_REQUEST_SIZE]);
    Request::Fresh(qcf_protocol::Nonce([0; 32]), query)
}

fn create_change(address_count: usize) -> Request {
    let intake_addresses = vec![Address::parse("intake@example.org").unwrap(); address_count];
    let proposal = Proposal {
        network_id: Digest([0; 32]),
        epoch: 1,
        attempt: Digest([0; 32]),
        expiry_ms: Some(0),
        parameters: Parameters { intake_addresses, ..Parameters::new(2) },
        descriptors: None,
    };
    Request::SubmitChange(Box::new(Change {
        proposal,
        approvals: Default::default(),
        handover: None,
        readiness: Default::default(),
    }))
}
