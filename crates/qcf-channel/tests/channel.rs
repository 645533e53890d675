//! The handshake, the limits and the shedding of a listener, over loopback sockets.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use qcf_channel::{
    ChannelError, Connection, ConnectionOptions, HttpResponse, HttpsHandshake, Limits, LinkMeter,
    Reservation, Responder, Segment, SegmentReceiver, Service, StatusCode, StreamResponse,
};
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::RelayEntry;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, duplex, split},
    net::{TcpSocket, TcpStream},
    time::{Instant, sleep, sleep_until, timeout},
};

const LIMITS: Limits = Limits {
    max_connections: 64,
    max_request_bytes: 1 << 10,
    memory_budget_bytes: 256 << 20,
    stall_timeout: Duration::from_secs(30),
};
const OPTIONS: ConnectionOptions = ConnectionOptions::new(1 << 20, Duration::from_secs(600));
const SEGMENT_BYTES: usize = 10_000;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Each `/large` response and each segment shares this buffer, so its reference count shows how many
/// are queued.
struct TestService(Arc<[u8]>);

#[async_trait]
impl Service for TestService {
    fn get_greeting(&self) -> Bytes {
        "greeting".into()
    }

    async fn answer_request(
        &self,
        path: &str,
        body: Bytes,
        reservation: &mut Reservation,
        responder: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        Ok(match path {
            "/large" => HttpResponse::from_body(Bytes::from_owner(self.0.clone())),
            "/stream" => {
                for _ in 0..body[0] {
                    let bytes = Bytes::from_owner(self.0.clone()).slice(..SEGMENT_BYTES);
                    responder.send_segment(StatusCode::OK, Segment::new(bytes, reservation)?);
                }
                HttpResponse::from_status(StatusCode::OK)
            }
            "/pending" => std::future::pending().await,
            _ => HttpResponse::from_body(body),
        })
    }
}

fn get_key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

fn start_listener(limits: Limits) -> (SocketAddr, Weak<[u8]>) {
    let listener = qcf_channel::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let service = TestService(vec![0; 1 << 20].into());
    let handles = (listener.local_addr().unwrap(), Arc::downgrade(&service.0));
    tokio::spawn(async move {
        qcf_channel::serve_https(listener, &get_key(), limits, Arc::new(service)).await
    });
    handles
}

async fn establish_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    key: &SigningKey,
    options: ConnectionOptions,
    meter: Arc<LinkMeter>,
) -> Result<Connection, ChannelError> {
    let relay = RelayEntry { address: "localhost:443".into(), key: key.get_public_key() };
    HttpsHandshake::start(stream, &relay, meter).await?.finish(options).await
}

async fn connect(
    address: SocketAddr,
    options: ConnectionOptions,
) -> Result<Connection, ChannelError> {
    establish_connection(TcpStream::connect(address).await?, &get_key(), options, Arc::default())
        .await
}

/// Connects through a link that carries the dialer's first `upload_writes` writes and the
/// listener's first `download_bytes`, and then stays open.
async fn connect_with_quota(
    address: SocketAddr,
    mut upload_writes: usize,
    download_bytes: u64,
) -> Connection {
    let (near_end, far_end) = duplex(1 << 16);
    let (mut from_dialer, mut to_dialer) = split(far_end);
    let (from_listener, mut to_listener) = TcpStream::connect(address).await.unwrap().into_split();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while upload_writes > 0 {
            let byte_count = from_dialer.read(&mut buffer).await.unwrap();
            if byte_count == 0 || to_listener.write_all(&buffer[..byte_count]).await.is_err() {
                break;
            }
            upload_writes -= 1;
        }
        std::future::pending::<()>().await;
    });
    tokio::spawn(async move {
        let mut from_listener = from_listener.take(download_bytes);
        let _ = copy(&mut from_listener, &mut to_dialer).await;
        std::future::pending::<()>().await;
    });
    let key = get_key();
    timeout(TEST_TIMEOUT, establish_connection(near_end, &key, OPTIONS, Arc::default()))
        .await
        .unwrap()
        .unwrap()
}

#[tokio::test]
async fn greeting_arrives_in_answer_to_the_first_flight() {
    let (address, _) = start_listener(LIMITS);
    assert_eq!(connect_with_quota(address, 1, u64::MAX).await.get_greeting(), "greeting");
}

#[tokio::test]
async fn listener_with_another_key_is_refused() {
    let (address, _) = start_listener(LIMITS);
    let other_key = SigningKey::from_bytes(&[2; 32]);
    assert!(
        establish_connection(
            TcpStream::connect(address).await.unwrap(),
            &other_key,
            OPTIONS,
            Arc::default()
        )
        .await
        .is_err()
    );
}

#[tokio::test]
async fn gateway_is_pinned_and_looks_to_a_client_like_a_relay_of_an_earlier_release() {
    let listener = qcf_channel::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, service) = (listener.local_addr().unwrap(), Arc::new(TestService([].into())));
    tokio::spawn(async move { qcf_channel::serve(listener, &get_key(), LIMITS, service).await });
    for (seed, expected) in [(1, Some(Bytes::from("greeting"))), (2, None)] {
        let key = SigningKey::from_bytes(&[seed; 32]).get_public_key();
        let result =
            Connection::establish(TcpStream::connect(address).await.unwrap(), &key, OPTIONS);
        assert_eq!(result.await.ok().map(|it| it.get_greeting().clone()), expected);
    }
    let error = connect(address, OPTIONS).await.err().unwrap();
    assert!(matches!(error, ChannelError::OutdatedRelay), "{error}");
}

#[tokio::test]
async fn oversized_bodies_fail_only_their_own_request() {
    let (address, _) = start_listener(LIMITS);
    let connection = connect(address, ConnectionOptions { max_response_bytes: 100_000, ..OPTIONS })
        .await
        .unwrap();
    let answer =
        connection.post("/echo", vec![0; LIMITS.max_request_bytes + 1].into()).await.unwrap();
    assert_eq!(answer.status, StatusCode::PAYLOAD_TOO_LARGE);
    assert!(matches!(
        connection.post("/large", Bytes::new()).await,
        Err(ChannelError::TooLarge { .. })
    ));
    assert_eq!(
        connection.post("/echo", "text".into()).await.unwrap(),
        HttpResponse::from_body("text")
    );
}

#[tokio::test]
async fn noise_closes_only_its_own_connection() {
    let (address, _) = start_listener(LIMITS);
    let connection = connect(address, OPTIONS).await.unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    for size in 0..200 {
        let mut noise = vec![0x16, 3, 1, 0, size];
        noise.extend((0..size).map(|_| rng.random::<u8>()));
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(&noise).await.unwrap();
        let _ = socket.shutdown().await;
        let _ = timeout(TEST_TIMEOUT, socket.read_to_end(&mut noise)).await.unwrap();
    }
    assert_eq!(
        connection.post("/echo", "text".into()).await.unwrap(),
        HttpResponse::from_body("text")
    );
}

#[tokio::test]
async fn flooding_connection_is_shed_and_others_are_served() {
    let (address, _) = start_listener(Limits { memory_budget_bytes: 4 << 20, ..LIMITS });
    let flooder = connect(address, OPTIONS).await.unwrap();
    let mut flood: FuturesUnordered<_> =
        (0..1000).map(|_| flooder.post("/pending", Bytes::new())).collect();
    for _ in 0..500 {
        assert_eq!(flood.next().await.unwrap().unwrap().status, StatusCode::TOO_MANY_REQUESTS);
    }
    let connection = connect(address, OPTIONS).await.unwrap();
    assert_eq!(
        connection.post("/echo", "text".into()).await.unwrap(),
        HttpResponse::from_body("text")
    );
}

#[tokio::test]
async fn connection_beyond_the_limit_is_closed() {
    let (address, _) = start_listener(Limits { max_connections: 1, ..LIMITS });
    let _first = connect(address, OPTIONS).await.unwrap();
    assert!(connect(address, OPTIONS).await.is_err());
}

#[tokio::test]
async fn new_connection_replaces_a_silent_one_and_no_busy_one() {
    let stall_timeout = Duration::from_secs(5);
    let (address, _) = start_listener(Limits { max_connections: 2, stall_timeout, ..LIMITS });
    let busy = connect(address, OPTIONS).await.unwrap();
    let replace_silent_connection = async {
        let mut silent = TcpStream::connect(address).await.unwrap();
        sleep(stall_timeout / 2).await;
        let new = connect(address, OPTIONS).await.unwrap();
        assert!(silent.read_u8().await.is_err());
        for connection in [&new, &busy] {
            assert_eq!(connection.post("/echo", "text".into()).await.unwrap().body, "text");
        }
    };
    tokio::select! {
        result = busy.post("/pending", Bytes::new()) => panic!("the request ended: {result:?}"),
        () = replace_silent_connection => {}
    }
}

#[tokio::test]
async fn responses_of_a_stalled_reader_are_released() {
    let (address, buffer) =
        start_listener(Limits { stall_timeout: Duration::from_secs(2), ..LIMITS });
    let connection = connect_with_quota(address, usize::MAX, 4096).await;
    let watch_queue = async {
        while buffer.strong_count() < 16 {
            sleep(Duration::from_millis(10)).await;
        }
        while buffer.strong_count() > 1 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        _ = join_all((0..64).map(|_| connection.post("/large", Bytes::new()))) => panic!("the requests ended"),
        result = timeout(TEST_TIMEOUT, watch_queue) => result.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sustained_cancellation_and_shedding_keep_the_connection_open() {
    let (address, _) = start_listener(Limits { memory_budget_bytes: 32 << 20, ..LIMITS });
    let connection = connect(address, OPTIONS).await.unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    stream::iter(0..60_000)
        .map(|index| {
            let path = if index % 100 == 0 { "/large" } else { ["/echo", "/pending"][index % 2] };
            let lifetime = Duration::from_millis(rng.random_range(0..100));
            timeout(lifetime, connection.post(path, vec![0; 500].into()))
        })
        .buffer_unordered(6000)
        .for_each(async |result| assert!(!matches!(result, Ok(Err(_))), "{result:?}"))
        .await;
    // The flow-control windows of the canceled requests have been returned.
    while timeout(TEST_TIMEOUT, connection.post("/large", "text".into()))
        .await
        .unwrap()
        .unwrap()
        .status
        != StatusCode::OK
    {}
}

async fn open_stream(connection: &Connection, segment_count: u8) -> SegmentReceiver {
    match connection.open_stream("/stream", vec![segment_count].into()).await.unwrap() {
        StreamResponse::Opened(_, receiver) => receiver,
        StreamResponse::Refused(response) => panic!("refused with {response:?}"),
    }
}

/// Returns the number of segments, and the error that follows them.
async fn count_segments(mut receiver: SegmentReceiver) -> (usize, Option<ChannelError>) {
    let mut segment_count = 0;
    loop {
        match timeout(TEST_TIMEOUT, receiver.read_segment()).await.unwrap() {
            Ok(Some(segment)) => assert_eq!(segment.len(), SEGMENT_BYTES),
            result => return (segment_count, result.err()),
        }
        segment_count += 1;
    }
}

#[tokio::test]
async fn unread_stream_stops_at_its_window_blocks_no_other_and_is_released_on_drop() {
    let (address, buffer) = start_listener(LIMITS);
    let connection = connect(address, OPTIONS).await.unwrap();
    let unread = open_stream(&connection, 70).await;
    assert!(matches!(count_segments(open_stream(&connection, 70).await).await, (70, None)));
    // 39 segments fit in the window.
    assert_eq!(buffer.strong_count() - 1, 70 - 39);
    drop(unread);
    connection.post("/echo", Bytes::new()).await.unwrap();
    assert_eq!(buffer.strong_count(), 1);
}

#[tokio::test]
async fn older_stream_is_written_before_a_newer_one() {
    let (address, _) = start_listener(LIMITS);
    // The link carries 30 of the 40 segments.
    let connection = connect_with_quota(address, usize::MAX, 305_000).await;
    let (older, _newer) =
        tokio::join!(biased; open_stream(&connection, 20), open_stream(&connection, 20));
    assert!(matches!(count_segments(older).await, (20, None)));
}

#[tokio::test]
async fn stream_beyond_the_budget_or_the_size_limit_fails_after_its_earlier_segments() {
    let (address, _) = start_listener(Limits { memory_budget_bytes: 2 << 20, ..LIMITS });
    let connection = connect(address, OPTIONS).await.unwrap();
    let result = count_segments(open_stream(&connection, 90).await).await;
    assert!(matches!(result, (79, Some(ChannelError::TooLarge { .. }))), "{result:?}");

    let (address, _) = start_listener(Limits { memory_budget_bytes: 256 << 10, ..LIMITS });
    let connection = connect(address, OPTIONS).await.unwrap();
    let result = count_segments(open_stream(&connection, 20).await).await;
    let status = StatusCode::TOO_MANY_REQUESTS;
    assert!(
        matches!(result, (11, Some(ChannelError::Aborted { status: actual })) if actual == status),
        "{result:?}"
    );
}

/// Carries 16 kB/s toward the listener, behind a buffer that takes any amount, as a proxy does.
async fn connect_over_slow_uplink(address: SocketAddr, meter: Arc<LinkMeter>) -> Connection {
    let (near_end, far_end) = duplex(1 << 20);
    let (mut from_dialer, mut to_dialer) = split(far_end);
    let (mut from_listener, mut to_listener) =
        TcpStream::connect(address).await.unwrap().into_split();
    tokio::spawn(async move { copy(&mut from_listener, &mut to_dialer).await });
    tokio::spawn(async move {
        let mut buffer = [0; 1600];
        while let Ok(byte_count @ 1..) = from_dialer.read(&mut buffer).await {
            sleep(Duration::from_secs(byte_count as u64) / 16_000).await;
            to_listener.write_all(&buffer[..byte_count]).await?;
        }
        std::io::Result::Ok(())
    });
    let options = ConnectionOptions { silence_timeout: Duration::from_secs(2), ..OPTIONS };
    establish_connection(near_end, &get_key(), options, meter).await.unwrap()
}

/// Each case takes 10 s, which is twice the stall timeout and five times the silence timeout.
#[tokio::test]
async fn uploads_that_make_progress_on_a_slow_link_finish_and_count_as_transfer_time() {
    let limits =
        Limits { max_request_bytes: 1 << 20, stall_timeout: Duration::from_secs(5), ..LIMITS };
    let (address, _) = start_listener(limits);
    join_all([(1, 160_000), (40, 4000)].map(async |(count, size)| {
        let meter = Arc::new(LinkMeter::default());
        let connection = connect_over_slow_uplink(address, meter.clone()).await;
        let body = Bytes::from(vec![7; size]);
        let responses = tokio::select! {
            responses = join_all((0..count).map(|_| connection.post("/", body.clone()))) => responses,
            () = connection.wait_until_silent() => panic!("silent during {count} uploads"),
        };
        for response in responses {
            assert!(response.unwrap() == HttpResponse::from_body(body.clone()));
        }
        assert!(meter.get_transfer_time() > Duration::from_secs(8), "{meter:?}");
    }))
    .await;
}

/// Carries the first `slow_bytes` from the listener at `bytes_per_s`, and the rest without a limit.
async fn connect_over_slow_downlink(
    address: SocketAddr,
    bytes_per_s: u32,
    slow_bytes: u64,
) -> Connection {
    let (near_end, far_end) = duplex(1 << 16);
    let (mut from_dialer, mut to_dialer) = split(far_end);
    let socket = TcpSocket::new_v4().unwrap();
    // A fixed size, so that the kernel cannot grow the buffer to hold the whole response.
    socket.set_recv_buffer_size(32 << 10).unwrap();
    let (mut from_listener, mut to_listener) = socket.connect(address).await.unwrap().into_split();
    tokio::spawn(async move { copy(&mut from_dialer, &mut to_listener).await });
    tokio::spawn(async move {
        let (start, mut read_bytes, mut buffer) = (Instant::now(), 0, [0; 1400]);
        while let Ok(byte_count @ 1..) = from_listener.read(&mut buffer).await {
            to_dialer.write_all(&buffer[..byte_count]).await?;
            read_bytes = slow_bytes.min(read_bytes + byte_count as u64);
            sleep_until(start + Duration::from_secs(read_bytes) / bytes_per_s).await;
        }
        to_dialer.shutdown().await
    });
    establish_connection(near_end, &get_key(), OPTIONS, Arc::default()).await.unwrap()
}

/// The default stall timeout and 32 kbit/s, at five times the speed.
#[tokio::test]
async fn downloads_larger_than_the_socket_buffers_finish_on_a_slow_link() {
    let (address, _) =
        start_listener(Limits { stall_timeout: Limits::DEFAULT_STALL_TIMEOUT / 5, ..LIMITS });
    let connect = || connect_over_slow_downlink(address, 5 * 4000, 300_000);
    let read_response = async { connect().await.post("/large", Bytes::new()).await };
    let read_stream = async { count_segments(open_stream(&connect().await, 70).await).await };
    let results = tokio::join!(read_response, read_stream);
    let results = (results.0.map(|response| response.body.len()), results.1);
    assert!(matches!(results, (Ok(0x10_0000), (70, None))), "{results:?}");
}
