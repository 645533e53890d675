//! Measures the challenge mails of 40 servers, from `SmtpClient::send` to the sink's reply.
//!
//! Arguments: registrations a second (default 100), and the round trip in ms (default 100).

use std::{
    error::Error,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use qcf_mail::{
    challenge::build_challenge_mail,
    code::Code,
    outbound::{SmtpClient, SmtpConfig},
};
use qcf_mailsink::{MailSink, SinkConfig};
use qcf_protocol::address::Address;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream, tcp},
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const SERVER_COUNT: u16 = 40;
const LISTEN_BACKLOG: u32 = 4096;
const DURATION_S: u32 = 10;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument = |index| std::env::args().nth(index).map_or(Ok(100), |text| text.parse());
    let (rate, round_trip_ms): (u32, u32) = (parse_argument(1)?, parse_argument(2)?);
    let (directory, any_port) = (tempfile::tempdir()?, SocketAddr::from(([127, 0, 0, 1], 0)));
    let sink = MailSink::bind(SinkConfig::new(any_port, directory.path().into())).await?;
    let socket = TcpSocket::new_v4()?;
    socket.bind(any_port)?;
    let proxy = socket.listen(LISTEN_BACKLOG)?;
    let config = SmtpConfig::for_plaintext(proxy.local_addr()?);
    let delay = Duration::from_millis(round_trip_ms.into()) / 2;
    tokio::spawn(run_proxy(proxy, sink.get_smtp_address(), delay));
    tokio::spawn(sink.serve());
    let sender = Address::parse("qcf@server.example")?;
    let clients =
        (0..SERVER_COUNT).map(|_| SmtpClient::new(&config, "server.example").map(Arc::new));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;

    let (start, mut mails) = (Instant::now(), JoinSet::new());
    for user_index in 0..rate * DURATION_S {
        let due_time = start + Duration::from_secs(user_index.into()) / rate;
        sleep_until(due_time).await;
        let recipient = Address::parse(&format!("user{user_index}@example.org"))?;
        for (server_index, client) in (0..).zip(&clients) {
            let code = Code { server_index, tag: [0; 8], mac: [0; 12] };
            let now = SystemTime::now();
            let mail = build_challenge_mail(&sender, &recipient, &code, clients.len(), now);
            let (client, sender, recipient) = (client.clone(), sender.clone(), recipient.clone());
            mails.spawn(async move {
                client.send(&sender, &recipient, &mail).await.map(|()| due_time.elapsed())
            });
        }
    }
    let mut latencies = mails.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    latencies.sort();
    let mail_rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{mail_rate:.0} mails/s, p50 {p50:.0?}, p99 {p99:.0?}");
    Ok(())
}

/// Forwards each connection to `target`, with `delay` in each direction.
async fn run_proxy(listener: TcpListener, target: SocketAddr, delay: Duration) -> io::Result<()> {
    loop {
        let client = listener.accept().await?.0;
        tokio::spawn(async move {
            // Stands for the TCP handshake.
            sleep(3 * delay).await;
            let server = TcpStream::connect(target).await?;
            client.set_nodelay(true).and(server.set_nodelay(true))?;
            let (client, server) = (client.into_split(), server.into_split());
            tokio::try_join!(forward(client.0, server.1, delay), forward(server.0, client.1, delay))
        });
    }
}

async fn forward(
    mut input: tcp::OwnedReadHalf,
    mut output: tcp::OwnedWriteHalf,
    delay: Duration,
) -> io::Result<()> {
    let (sender, mut segments) = mpsc::channel(64);
    let read = async move {
        loop {
            let mut bytes = Vec::with_capacity(4096);
            if input.read_buf(&mut bytes).await? == 0 {
                return Ok(());
            }
            sender.send((Instant::now() + delay, bytes)).await.map_err(io::Error::other)?;
        }
    };
    let write = async {
        while let Some((due_time, bytes)) = segments.recv().await {
            sleep_until(due_time).await;
            output.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}
