//! TCP sockets and their options.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
};

/// Holds about a second of the connections of a reconnect storm. The kernel may lower it.
const LISTEN_BACKLOG: u32 = 8192;

/// Binds a listener with a backlog for bursts of connections. Needs a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to `address`, which has the form `host:port`.
pub async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let stream = qcf_dial::connect_endpoint(address).await?;
    configure_stream(&stream)?;
    Ok(stream)
}

pub fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    // A backlog stays in HTTP/2, where streams are interleaved, can be canceled and count against
    // the memory budget, instead of in the kernel's first-in, first-out queue.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(crate::MAX_FRAME_BYTES)?;
    stream.set_nodelay(true)
}

/// A stream that adds what it reads to `read_bytes`, which its owner resets.
pub struct MeteredStream<S> {
    pub stream: S,
    pub read_bytes: Arc<AtomicUsize>,
    /// While `read_bytes` is at or above this, a read yields to the owner.
    pub quota_bytes: usize,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_bytes.load(Ordering::Relaxed) >= self.quota_bytes {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled_before = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.read_bytes.fetch_add(buffer.filled().len() - filled_before, Ordering::Relaxed);
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
