use std::net::Ipv4Addr;

use http::Request;
use qcf_protocol::RelayEntry;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    time::sleep,
};
use tokio_rustls::TlsAcceptor;

use super::*;
use crate::{
    Connection, ConnectionOptions, HttpsHandshake,
    greeting::{encode_greeting, read_greeting},
    tls_records::WAIT_NOTICE,
};

/// The client preface and an empty SETTINGS frame.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

struct NoService;

#[async_trait]
impl Service for NoService {
    fn get_greeting(&self) -> Bytes {
        Bytes::new()
    }

    async fn answer_request(
        &self,
        _: &str,
        _: Bytes,
        _: &mut Reservation,
        _: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        Err(StatusCode::NOT_FOUND)
    }
}

fn get_relay_entry() -> RelayEntry {
    let key = SigningKey::from_bytes(&[1; 32]).get_public_key();
    RelayEntry { address: "localhost:443".into(), key }
}

fn create_relay(memory_budget_bytes: usize) -> Arc<Listener> {
    let stall_timeout = Duration::from_secs(60);
    let limits =
        Limits { max_connections: 1, max_request_bytes: 1, memory_budget_bytes, stall_timeout };
    let website = Website::new(SigningKey::from_bytes(&[1; 32]), None).unwrap();
    Listener::create_https(website, limits, Arc::new(NoService)).unwrap()
}

/// Returns a socket, to which the relay has written `notice_bytes` of a wait notice, and the relay's task.
async fn connect_to_relay(
    notice_bytes: usize,
) -> (TcpStream, impl Future<Output = Result<(), ChannelError>>) {
    let listener = crate::bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let dialer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (mut stream, _) = listener.accept().await.unwrap();
    stream.write_all(&WAIT_NOTICE[..notice_bytes]).await.unwrap();
    (dialer, create_relay(1 << 20).serve_connection(Socket { stream, skip_bytes: notice_bytes }))
}

#[tokio::test]
async fn requests_of_one_session_share_its_part_of_the_budget_across_http1_connections() {
    let relay = create_relay(1 << 20);
    // Returns the connection, and whether the relay has refused the request without awaiting its body.
    let start_request = async |session: u128| {
        let (mut near_end, far_end) = tokio::io::duplex(1 << 10);
        let head = format!(
            "POST / HTTP/1.1\r\nX-Session-Id: {session:032x}\r\nX-Route: /\r\nContent-Length: 1\r\n\
             Expect: 100-continue\r\n\r\n"
        );
        near_end.write_all(head.as_bytes()).await.unwrap();
        let relay = relay.clone();
        tokio::spawn(async move { relay.serve_http1(far_end).await });
        let mut response = Vec::with_capacity(1 << 10);
        near_end.read_buf(&mut response).await.unwrap();
        (near_end, String::from_utf8(response).unwrap().contains("X-Status: 429"))
    };
    let mut connections = Vec::new();
    while let (connection, false) = start_request(1).await {
        connections.push(connection);
    }
    assert_eq!(relay.get_status().memory_used_bytes, 1 << 19);
    assert!(!start_request(2).await.1);
}

#[tokio::test]
async fn dialer_that_reads_none_of_its_error_responses_is_closed_as_stalled() {
    let stall_timeout = Duration::from_secs(2);
    let limits = Limits {
        max_connections: 1,
        max_request_bytes: 0,
        memory_budget_bytes: 1 << 30,
        stall_timeout,
    };
    let (key, socket) = (SigningKey::from_bytes(&[1; 32]), TcpSocket::new_v4().unwrap());
    let listener = crate::bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let stream = socket.connect(listener.local_addr().unwrap()).await.unwrap();
    let connector = tls::create_connector(&key.get_public_key()).unwrap();
    tokio::spawn(async move { serve(listener, &key, limits, Arc::new(NoService)).await });

    let mut stream = connector.connect(Ipv4Addr::UNSPECIFIED.into(), stream).await.unwrap();
    stream.write_all(PREFACE).await.unwrap();
    let flood = async {
        let mut stream_ids = (1u32..).step_by(2);
        // A complete request in one HEADERS frame: GET, https and / from HPACK's static table.
        let encode_request =
            |id: u32| [&[0, 0, 3, 1, 5][..], &id.to_be_bytes(), &[0x82, 0x87, 0x84]].concat();
        loop {
            let requests = Vec::from_iter(stream_ids.by_ref().take(500).flat_map(encode_request));
            if stream.write_all(&requests).await.is_err() {
                return;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let idle_timeout = stall_timeout * STALL_TIMEOUTS_PER_IDLE_TIMEOUT;
    timeout(idle_timeout, flood).await.expect("the connection stayed open until it was idle");
}

#[tokio::test]
async fn request_whose_body_stalls_gets_status_408() {
    let limits = Limits {
        max_connections: 1,
        max_request_bytes: 1 << 10,
        memory_budget_bytes: 1 << 20,
        stall_timeout: Duration::from_secs(3),
    };
    let key = SigningKey::from_bytes(&[1; 32]);
    let listener = crate::bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let connector = tls::create_connector(&key.get_public_key()).unwrap();
    tokio::spawn(async move { serve(listener, &key, limits, Arc::new(NoService)).await });

    let mut stream = connector.connect(Ipv4Addr::UNSPECIFIED.into(), stream).await.unwrap();
    read_greeting(&mut stream).await.unwrap();
    let (mut sender, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    let request = Request::post("https://qcf/request").body(()).unwrap();
    let (response, mut body) = sender.send_request(request, false).unwrap();
    body.send_data(Bytes::from_static(b"unfinished"), false).unwrap();
    assert_eq!(response.await.unwrap().status(), StatusCode::REQUEST_TIMEOUT);
}

#[tokio::test]
async fn client_of_version_4_learns_the_version_of_a_relay() {
    let (stream, server) = connect_to_relay(0).await;
    let connector = tls::create_connector(&get_relay_entry().key).unwrap();
    tokio::spawn(server);
    let mut stream = connector.connect(Ipv4Addr::UNSPECIFIED.into(), stream).await.unwrap();
    assert_eq!(read_greeting(&mut stream).await.unwrap(), "");
}

#[tokio::test]
async fn client_of_version_2_gets_status_426() {
    let limits = Limits {
        max_connections: 1,
        max_request_bytes: 0,
        memory_budget_bytes: 1 << 20,
        stall_timeout: Limits::DEFAULT_STALL_TIMEOUT,
    };
    let key = SigningKey::from_bytes(&[1; 32]);
    let listener = crate::bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let connector = tls::create_connector(&key.get_public_key()).unwrap();
    tokio::spawn(async move { serve_https(listener, &key, limits, Arc::new(NoService)).await });

    let connector = connector.with_alpn(vec![b"qcf/2".to_vec()]);
    let mut stream = connector.connect(Ipv4Addr::UNSPECIFIED.into(), stream).await.unwrap();
    let mut greeting = vec![0; stream.read_u32().await.unwrap() as usize];
    stream.read_exact(&mut greeting).await.unwrap();
    let (mut sender, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    let request = Request::post("https://qcf/key").body(()).unwrap();
    let response = sender.send_request(request, true).unwrap().0.await.unwrap();
    assert_eq!(response.status(), StatusCode::UPGRADE_REQUIRED);
}

#[tokio::test]
async fn listener_of_version_2_is_reported_as_a_mismatch() {
    let key = SigningKey::from_bytes(&[1; 32]);
    let mut config = tls::create_listener_config(&key, true).unwrap();
    Arc::make_mut(&mut config).alpn_protocols = vec![b"qcf/2".to_vec()];
    let (dialer_end, listener_end) = tokio::io::duplex(1 << 16);
    let options = ConnectionOptions::new(0, Duration::ZERO);
    let pinned_key = key.get_public_key();
    let (result, _) = tokio::join!(
        Connection::establish(dialer_end, &pinned_key, options),
        TlsAcceptor::from(config).accept(listener_end),
    );
    let error = result.err().unwrap().to_string();
    assert!(error.starts_with("version mismatch: it uses wire protocol 2"), "{error}");
}

#[tokio::test]
async fn dialer_counts_a_wait_notice_and_completes_its_handshake() {
    let (stream, server) = connect_to_relay(WAIT_NOTICE.len()).await;
    let meter = Arc::<crate::LinkMeter>::default();
    let observed_meter = meter.clone();
    let accept = tokio::spawn(async move {
        while observed_meter.get_wait_notice_count() == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        tokio::spawn(server);
        observed_meter.get_round_trip()
    });
    let handshake = HttpsHandshake::start(stream, &get_relay_entry(), meter.clone()).await.unwrap();
    handshake.finish(ConnectionOptions::new(0, Duration::ZERO)).await.unwrap();
    let notice_time = accept.await.unwrap();
    assert_eq!((meter.get_wait_notice_count(), meter.get_round_trip()), (1, notice_time));
}

#[tokio::test(start_paused = true)]
async fn canceled_stream_holds_no_incomplete_segment_and_is_checked_as_before() {
    let key = SigningKey::from_bytes(&[1; 32]);
    let acceptor = TlsAcceptor::from(tls::create_listener_config(&key, true).unwrap());
    let (dialer_end, listener_end) = tokio::io::duplex(1 << 16);
    tokio::spawn(async move {
        let mut stream = acceptor.accept(listener_end).await.unwrap();
        stream.write_all(&encode_greeting(b"").unwrap()).await.unwrap();
        let mut connection = h2::server::handshake(stream).await.unwrap();
        let (_request, mut responder) = connection.accept().await.unwrap().unwrap();
        let mut sender = responder.send_response(http::Response::new(()), false).unwrap();
        // Two segments and an invalid prefix, in three parts at intervals of 2 s.
        let segment = [&30_000u32.to_be_bytes()[..], &[1; 30_000]].concat();
        for part in [&segment[..], &segment, &[0, 1, 0, 0]].concat().chunks(25_000) {
            sender.send_data(Bytes::copy_from_slice(part), false).unwrap();
            let _ = timeout(Duration::from_secs(2), connection.accept()).await;
        }
    });
    let (start, options) = (Instant::now(), ConnectionOptions::new(0, Duration::from_secs(60)));
    let connection =
        Connection::establish(dialer_end, &key.get_public_key(), options).await.unwrap();
    let response = connection.open_stream("/", Bytes::new()).await.unwrap();
    let crate::StreamResponse::Opened(_, mut receiver) = response else { panic!("no stream") };
    let budget = Budget::new(1 << 20);
    receiver.set_reservation(Account::new(budget.clone()).create_reservation());

    let cancellation = async {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(budget.get_used_bytes(), 24_996);
    };
    let mut read = pin!(receiver.read_segment_until(cancellation));
    assert!(timeout(Duration::from_secs(3), &mut read).await.is_err());
    assert_eq!(budget.get_used_bytes(), 0);
    assert!(matches!(read.await, Err(ChannelError::TooLarge { .. })));
    assert_eq!(start.elapsed().as_secs(), 4);
}
