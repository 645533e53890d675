//! A client's [`Transport`] to the simulated servers' real request handlers. It replaces the relay
//! and the gateway, and encodes and decodes every message.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant as HostInstant},
};

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{
    StreamExt,
    executor::block_on,
    future::ready,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use qcf_client::{
    blocking::run_blocking,
    transport::{
        ErrorKind, LinkMeter, OperationContext, Transport, TransportError, TransportResponse,
        TransportStream,
    },
};
use qcf_crypto::ed25519::PublicKey;
use qcf_protocol::{Descriptor, EpochRange, Network, ReadRequest, Request, Response};
use qcf_server::{Handler, Service};
use rand::{RngExt, rngs::StdRng};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

use crate::machine::Machine;

/// The messages of one answer that may be in flight or unread.
const WINDOW_MESSAGE_COUNT: usize = 64;
/// The host's time within which the mail sink must accept a challenge mail.
const MAIL_TIMEOUT: Duration = Duration::from_secs(60);
const UNREACHABLE: TransportError =
    TransportError { kind: ErrorKind::ServerUnreachable, was_sent: true };

/// The path between one client and all servers.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub one_way_delay: Duration,
    /// The probability that a request, a response or a chunk is lost. Its call then stays silent.
    pub loss_rate: f64,
}

/// The gateway of each server that has a process, by server.
pub(crate) type Gateways = Mutex<BTreeMap<usize, Gateway>>;

/// Dropping it fails the calls in progress.
pub(crate) struct Gateway {
    pub machine: Arc<Machine>,
    identity_key: PublicKey,
    service: Arc<Service>,
    lifetime: watch::Sender<()>,
}

#[derive(Clone)]
pub(crate) struct SimulatedTransport {
    pub gateways: Arc<Gateways>,
    pub link: Arc<Mutex<Link>>,
    pub rng: Arc<Mutex<StdRng>>,
}

/// Each message with its encoded size.
type Answer<T> = BoxStream<'static, Result<(T, u64), TransportError>>;

impl Default for Link {
    fn default() -> Self {
        Self { one_way_delay: Duration::from_millis(25), loss_rate: 0.0 }
    }
}

impl Gateway {
    pub fn new(identity_key: PublicKey, service: Service, machine: Arc<Machine>) -> Self {
        Self { machine, identity_key, service: Arc::new(service), lifetime: watch::Sender::new(()) }
    }
}

#[async_trait]
impl Transport for SimulatedTransport {
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        if context.get_meter().get_round_trip().is_zero() {
            let round_trip = 2 * self.get_delay();
            sleep(round_trip).await;
            context.get_meter().record_round_trip(round_trip);
        }
        context.record_relay_epoch(self.get_relay_network(context).get_config().epoch);
        Ok(())
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.connect(context).await?;
        let bytes = request.encode();
        let request = Request::decode(&bytes).unwrap();
        let handle = |service| stream::once(handle_request(service, request)).boxed();
        let mut answer = self.start_call(server, context, handle);
        let (response, bytes_received) = answer.next().await.ok_or(UNREACHABLE)??;
        let bytes_sent = bytes.len() as u64;
        Ok(TransportResponse { response, bytes_sent, bytes_received, is_congested: false })
    }

    async fn open_stream(
        &self,
        server: &Descriptor,
        request: &ReadRequest,
        context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        self.connect(context).await?;
        let (request, bytes_sent) = copy_through_encoding(request);
        let mut answer = self.start_call(server, context, |service| service.read(request));
        let first_chunk = answer.next().await.ok_or(UNREACHABLE)??;
        let chunks = stream::once(ready(Ok(first_chunk))).chain(answer).boxed();
        Ok(TransportStream { chunks, bytes_sent, bytes_received: 0, is_congested: false })
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        sleep(2 * self.get_delay()).await;
        let transitions = epochs.collect_transitions(&self.get_relay_network(context));
        Ok(TransportResponse::from_response(Response::Transitions(transitions)))
    }
}

impl SimulatedTransport {
    fn get_delay(&self) -> Duration {
        self.link.lock().one_way_delay
    }

    fn draw_loss(&self) -> bool {
        self.rng.lock().random_bool(self.link.lock().loss_rate)
    }

    /// Returns the network with the latest epoch that a server with a process knows.
    fn get_relay_network(&self, context: &OperationContext) -> Arc<Network> {
        let gateways = self.gateways.lock();
        let tips = gateways.values().filter_map(|gateway| gateway.service.replica.get_tip());
        tips.map(|tip| tip.network.clone())
            .max_by_key(|network| network.get_config().epoch)
            .unwrap_or_else(|| context.get_network())
    }

    /// Runs `handle` on `server` after the link's delay, even if the caller has given up by then.
    fn start_call<T: BorshSerialize + BorshDeserialize + Send + 'static>(
        &self,
        server: &Descriptor,
        context: &OperationContext,
        handle: impl FnOnce(Arc<Service>) -> BoxStream<'static, T> + Send + 'static,
    ) -> Answer<T> {
        let (sender, receiver) = mpsc::channel(WINDOW_MESSAGE_COUNT);
        let (transport, identity_key) = (self.clone(), server.identity_key);
        tokio::spawn(async move {
            let send = async |result| {
                if transport.draw_loss() {
                    sender.closed().await;
                }
                sender.send((Instant::now() + transport.get_delay(), result)).await.is_ok()
            };
            if transport.draw_loss() {
                return sender.closed().await;
            }
            sleep(transport.get_delay()).await;
            let gateway = (transport.gateways.lock().values())
                .find(|gateway| gateway.identity_key == identity_key)
                .map(|it| (it.service.clone(), it.machine.clone(), it.lifetime.subscribe()));
            if let Some((service, machine, mut lifetime)) = gateway {
                let answer = async {
                    machine.wait_until_running().await;
                    let mut messages = handle(service);
                    while let Some(message) = messages.next().await {
                        machine.wait_until_running().await;
                        if !send(Ok(copy_through_encoding(&message))).await {
                            break;
                        }
                    }
                };
                tokio::select! {
                    biased;
                    _ = lifetime.changed() => {}
                    () = answer => return,
                }
            }
            send(Err(UNREACHABLE)).await;
        });
        let receive = async |(mut receiver, meter): (mpsc::Receiver<_>, Arc<LinkMeter>)| {
            let (arrival, result): (_, Result<(T, u64), _>) = receiver.recv().await?;
            sleep_until(arrival).await;
            if let Ok((_, size)) = &result {
                meter.record_read(*size as usize);
                meter.record_response();
            }
            Some((result, (receiver, meter)))
        };
        stream::unfold((receiver, context.get_meter().clone()), receive).fuse().boxed()
    }
}

/// The registrar computes on rayon's threads and sends mail over a real socket. A blocking task
/// stops the runtime's clock until both have finished.
async fn handle_request(service: Arc<Service>, request: Request) -> Response {
    if !matches!(request, Request::Registration(_)) {
        return service.handle(request).await;
    }
    run_blocking(move || {
        let (response, start) = (block_on(service.handle(request)), HostInstant::now());
        while service.registrar.get_mail_statistics().pending > 0 {
            assert!(start.elapsed() < MAIL_TIMEOUT, "the mail sink has not accepted a mail");
            std::thread::sleep(Duration::from_millis(1));
        }
        response
    })
    .await
}

/// Returns the decoded copy of `message`, and its encoded size.
fn copy_through_encoding<T: BorshSerialize + BorshDeserialize>(message: &T) -> (T, u64) {
    let bytes = borsh::to_vec(message).unwrap();
    (borsh::from_slice(&bytes).unwrap(), bytes.len() as u64)
}
