use std::net::Ipv4Addr;

use tokio::{io::AsyncWriteExt, net::TcpSocket};

use super::*;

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
    ) -> Result<HttpResponse, StatusCode> {
        Err(StatusCode::NOT_FOUND)
    }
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
