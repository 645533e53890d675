//! Records a client's TCP connections to its relay, as its provider or employer sees them.

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use anyhow::Result;
use qcf_protocol::{Network, RelayEntry};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::watch,
    task::JoinHandle,
    time::{Instant, timeout},
};

use super::classifier::summarize;

/// How long after its operation a connection may close and still be recorded.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// For each segment. A send has about 25, so most sends are delayed and one in five is cut.
const DELAY_PROBABILITY: f64 = 0.05;
const CUT_PROBABILITY: f64 = 0.01;
/// Longer than a slot of the audit.
const MAX_DELAY: Duration = Duration::from_millis(1200);
const BUFFER_SIZE: usize = 64 * 1024;
/// The times at which each of this many equal shares of a direction's bytes had passed are features.
const SHARE_COUNT: usize = 8;

/// Forwards connections to the first relay of a network, until it is dropped.
pub struct LinkTap {
    /// The network, with the tap as its only relay.
    pub network: Network,
    view: watch::Sender<LinkView>,
    listener_task: JoinHandle<()>,
}

/// What happened on a client's connections, in the order of time.
#[derive(Clone, Default)]
pub struct LinkView(Vec<Event>);

#[derive(Clone, Copy)]
struct Event {
    time: Instant,
    kind: EventKind,
    size: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum EventKind {
    Open,
    Upload,
    Download,
    ClientClose,
    RelayClose,
}

impl LinkTap {
    pub async fn start(network: &Network) -> Result<Self> {
        Self::start_with(network, false).await
    }

    /// With `is_interfering`, it delays some segments, and cuts the connection at some.
    pub async fn start_with(network: &Network, is_interfering: bool) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let relay = network.get_relays()[0].clone();
        let entry = RelayEntry { address: listener.local_addr()?.to_string(), key: relay.key };
        let mut tapped_network = Network::new(network.get_genesis().clone(), vec![entry])?;
        network
            .list_transitions()
            .into_iter()
            .try_for_each(|transition| tapped_network.add_transition(transition))?;
        let view = watch::Sender::default();
        let listener_task = tokio::spawn(accept_connections(
            listener,
            relay.get_endpoint().into(),
            view.clone(),
            is_interfering,
        ));
        Ok(Self { network: tapped_network, view, listener_task })
    }

    /// Waits for the client's connections to close, and returns the events since the last call.
    pub async fn take_view(&self) -> LinkView {
        let _ = timeout(CLOSE_TIMEOUT, self.view.subscribe().wait_for(LinkView::is_closed)).await;
        self.view.send_replace(LinkView::default())
    }
}

impl Drop for LinkTap {
    fn drop(&mut self) {
        self.listener_task.abort();
    }
}

impl LinkView {
    /// Returns the counts, sizes, times and gaps of each kind of event, and the progress of each
    /// direction. Every view gives the same number of features, with -1 for an absent one.
    pub fn extract_features(&self) -> Vec<f32> {
        use EventKind::*;
        let origin = self.0.first().map_or_else(Instant::now, |event| event.time);
        let to_seconds = |event: &Event| (event.time - origin).as_secs_f32();
        let mut features = Vec::new();
        for kind in [Open, Upload, Download, ClientClose, RelayClose] {
            features.extend(summarize(self.list_events(kind).map(to_seconds)));
            let gaps = self.0.windows(2).filter(|pair| pair[1].kind == kind);
            features
                .extend(summarize(gaps.map(|pair| (pair[1].time - pair[0].time).as_secs_f32())));
        }
        for kind in [Upload, Download] {
            features.extend(summarize(self.list_events(kind).map(|event| event.size as f32)));
            let total_size: usize = self.list_events(kind).map(|event| event.size).sum();
            for share in 1..=SHARE_COUNT {
                let mut passed_size = 0;
                let last_event = self.list_events(kind).find(|event| {
                    passed_size += event.size;
                    passed_size * SHARE_COUNT >= total_size * share
                });
                features.push(last_event.map_or(-1.0, to_seconds));
            }
        }
        let last_download = self.list_events(Download).next_back();
        let idle_times = self
            .list_events(ClientClose)
            .filter_map(|close| Some(to_seconds(close) - to_seconds(last_download?)));
        features.extend(summarize(idle_times));
        features
    }

    /// Returns this view as if the client had kept its connections open until `time`.
    pub fn postpone_closes(mut self, time: Instant) -> Self {
        let closes = self.0.iter_mut().filter(|event| event.kind == EventKind::ClientClose);
        closes.for_each(|close| close.time = close.time.max(time));
        self.0.sort_by_key(|event| event.time);
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn is_closed(&self) -> bool {
        let open_count = self.count_events(EventKind::Open);
        let closes = [EventKind::ClientClose, EventKind::RelayClose];
        closes.into_iter().all(|kind| self.count_events(kind) >= open_count)
    }

    fn list_events(&self, kind: EventKind) -> impl DoubleEndedIterator<Item = &Event> {
        self.0.iter().filter(move |event| event.kind == kind)
    }

    fn count_events(&self, kind: EventKind) -> usize {
        self.list_events(kind).count()
    }
}

async fn accept_connections(
    listener: TcpListener,
    relay_address: Arc<str>,
    view: watch::Sender<LinkView>,
    is_interfering: bool,
) {
    while let Ok((client, _)) = listener.accept().await {
        record_event(&view, EventKind::Open, 0);
        let (relay_address, view) = (relay_address.clone(), view.clone());
        tokio::spawn(async move {
            let relay = TcpStream::connect(&*relay_address).await?;
            client.set_nodelay(true)?;
            relay.set_nodelay(true)?;
            let ((from_client, to_client), (from_relay, to_relay)) =
                (client.into_split(), relay.into_split());
            tokio::join!(
                forward_bytes(
                    from_client,
                    to_relay,
                    &view,
                    [EventKind::Upload, EventKind::ClientClose],
                    is_interfering
                ),
                forward_bytes(
                    from_relay,
                    to_client,
                    &view,
                    [EventKind::Download, EventKind::RelayClose],
                    is_interfering
                ),
            );
            std::io::Result::Ok(())
        });
    }
}

/// Copies until `source` closes. Dropping `destination` then closes that direction.
async fn forward_bytes(
    mut source: OwnedReadHalf,
    mut destination: OwnedWriteHalf,
    view: &watch::Sender<LinkView>,
    [data_kind, close_kind]: [EventKind; 2],
    is_interfering: bool,
) {
    let mut buffer = vec![0; BUFFER_SIZE];
    while let Ok(size @ 1..) = source.read(&mut buffer).await {
        record_event(view, data_kind, size);
        if is_interfering && rand::random_bool(CUT_PROBABILITY) {
            break;
        }
        if is_interfering && rand::random_bool(DELAY_PROBABILITY) {
            tokio::time::sleep(MAX_DELAY.mul_f64(rand::random())).await;
        }
        // If `destination` has closed, the other direction records that.
        let _ = destination.write_all(&buffer[..size]).await;
    }
    record_event(view, close_kind, 0);
}

/// Wakes [`LinkTap::take_view`] only after the last event. A wake-up takes microseconds, so the next
/// event's time would show whether the operation had already returned.
fn record_event(view: &watch::Sender<LinkView>, kind: EventKind, size: usize) {
    view.send_if_modified(|view| {
        view.0.push(Event { time: Instant::now(), kind, size });
        size == 0 && view.is_closed()
    });
}
